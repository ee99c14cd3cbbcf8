//! The rosters that an earlier release's lanes stood for. Its directories give only their total.

use lantern_protocol::{Directory, sizing};

/// In the list's order. Call it before the record format changes.
pub(crate) fn estimated_rosters(directory: &Directory) -> Vec<u32> {
    let settings = &directory.settings;
    let members = settings.members.unwrap_or(settings.peak.into()) as f64;
    let lanes = directory.organizers.iter().map(|it| it.lanes);
    let (fewest, most) = (sizing::lone_alert_columns(settings), lanes.clone().max());
    // A rota of release 0.5.0 gave a lane for each column of a list to her whole roster.
    let in_a_column = f64::from(settings.column_bytes) / sizing::bucket_bytes(settings, 1.0, 0.0);
    let follow_lists = !directory.is_on_a_committee()
        && (most > Some(settings.pace)
            || directory.total_lanes() as f64 >= (members / in_a_column).floor());
    // Otherwise they were a power of two that covered twice her roster's part of the pace, up to a cap.
    let for_a_lane = members.min(settings.peak.into()) / f64::from(settings.pace) / 2.0;
    let usual = |lanes: u16| match (follow_lists, lanes <= fewest) {
        (true, true) => 0.5 * f64::from(lanes) * in_a_column,
        (true, false) => (f64::from(lanes) - 0.5) * in_a_column,
        (false, true) => 0.75 * f64::from(lanes) * for_a_lane.min(in_a_column),
        (false, false) => 0.75 * f64::from(lanes) * for_a_lane,
    };
    let is_capped = |lanes: u16| !follow_lists && Some(lanes) == most;
    let capped = lanes.clone().filter(|it| is_capped(*it)).count();
    let left_over = (members - lanes.clone().map(usual).sum::<f64>()).max(0.0);
    let roster = |lanes: u16| match is_capped(lanes) {
        true => usual(lanes) + left_over / capped as f64,
        false => usual(lanes),
    };
    Vec::from_iter(lanes.map(|it| roster(it).min(members) as u32))
}
