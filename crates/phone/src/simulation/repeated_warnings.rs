//! What each run tells the app again.

use super::interrupted::pages;
use super::repaired_clocks::{DAY, repair, world_in};
use super::{Trial, at};
use crate::report::Report;
use crate::{Event, Reads};

#[test]
fn a_run_that_finds_no_new_page_still_says_unreadable() {
    let (mut void, mut repaired, events) = (
        world_in(lantern_protocol::RecordFormat::Bundled),
        world_in(lantern_protocol::RecordFormat::Bundled),
        &mut Vec::new(),
    );
    let mut state = Trial::new(&void, 0).state;
    void.round.0 += 3 * DAY;
    void.publish(DAY as usize + 1);
    let report = pages(&void, 0..void.pages.len());
    state.apply(report, at(void.now_ms()), events).unwrap();
    repair(&mut repaired, 0);
    repaired.publish(2);
    let now = at(repaired.now_ms());
    let directory = Report::Directory(repaired.directories.latest().clone());
    for report in [directory, pages(&repaired, 5..7)] {
        state.apply(report, now, events).unwrap();
    }
    state.end_run();

    events.clear();
    state.begin_run(Reads::Stream, now);
    state.apply(Report::Level, now, events).unwrap();
    assert!(
        matches!(events[..], [Event::Unreadable { .. }]),
        "{events:?}"
    );
}
