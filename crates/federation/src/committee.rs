//! Taking a federation of an earlier release from a committee to the rota.

use lantern_protocol::{Directory, Selection, sizing};

/// Does nothing on a rota. A committee capped lanes at three tenths of a page, where a rota gives them in
/// proportion to rosters, so they are sized again.
pub(crate) fn leave(directory: &mut Directory) {
    if !directory.is_on_a_committee() {
        return;
    }
    directory.settings.selection = Some(Selection::Rota);
    let rosters = estimated_rosters(directory);
    let all = rosters.iter().sum::<f64>() as u64;
    for (entry, roster) in directory.organizers.iter_mut().zip(rosters) {
        entry.lanes = sizing::lanes_among(&directory.settings, roster as u32, all);
    }
}

/// Such a directory gives only the rosters' total. So each is taken for three quarters of the most that
/// her lanes stood for, and the members who are left over go to those with the most lanes.
fn estimated_rosters(directory: &Directory) -> Vec<f64> {
    let settings = &directory.settings;
    let members = settings.members.unwrap_or(settings.peak.into()) as f64;
    // Lanes covered twice a roster's part of the pace.
    let for_a_lane = members.min(settings.peak.into()) / f64::from(settings.pace) / 2.0;
    // Most rosters were far too small for the fewest lanes, and are taken to fit those of a rota.
    let in_a_column = f64::from(settings.column_bytes) / sizing::bucket_bytes(settings, 1.0, 0.0);
    let usual = |lanes: u16| match lanes <= sizing::lone_alert_columns(settings) {
        true => 0.75 * f64::from(lanes) * for_a_lane.min(in_a_column),
        false => 0.75 * f64::from(lanes) * for_a_lane,
    };
    let lanes = directory.organizers.iter().map(|it| it.lanes);
    let (counted, most) = (lanes.clone().map(usual).sum::<f64>(), lanes.clone().max());
    let largest = lanes.clone().filter(|it| Some(*it) == most).count();
    let left_over = (members - counted).max(0.0) / largest as f64;
    Vec::from_iter(lanes.map(|it| usual(it) + if Some(it) == most { left_over } else { 0.0 }))
}

#[cfg(test)]
mod tests {
    use lantern_local_federation::founding::{self, Local};
    use lantern_protocol::{Directories, RecordFormat, Round, Settings};
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::amendment::{Amendment, Signers};
    use crate::change::{Change, Chosen, Fit, Recovery, Tuning};
    use crate::survey::Survey;

    const MEMBERS: u32 = 2_000_000;

    /// The nth largest has an nth of the largest.
    fn rosters() -> impl Iterator<Item = u32> {
        (1..=300).map(|nth| 318_000 / nth)
    }

    /// As release 0.5.0 founded it, or 0.3.0 with its shorter pages.
    fn city(format: RecordFormat) -> Local {
        let (pace, width) = match format {
            RecordFormat::Short => (20, 224),
            _ => (22, 204),
        };
        let mut settings = Settings {
            pace,
            members: Some(MEMBERS.into()),
            selection: Some(Selection::Committee),
            ..Settings::sized_for(48, 600_000)
        };
        settings.set_columns(format, width);
        let wanted = |roster: u32| (2 * roster * u32::from(pace)).div_ceil(600_000) as u16;
        let lanes = Vec::from_iter(rosters().map(|it| wanted(it).next_power_of_two().clamp(2, 6)));
        let addresses = Vec::from_iter((0..48).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
        founding::local(settings, &addresses, &lanes, &mut StdRng::seed_from_u64(1)).unwrap()
    }

    /// What is in force in the end, after changes that were all signed at one time, each with its delay.
    fn after(city: &Local, changes: &[(&Change, u32)]) -> Directory {
        let mut directories = Directories::new(city.directory.clone()).unwrap();
        let signers = Signers {
            first: city.federation.clone(),
            signing: city.federation.clone(),
            keys: None,
        };
        for &(change, delay_s) in changes {
            // A recovery comes once the others are in force.
            let now_ms = 1_000_000 * (1 + u64::from(matches!(change, Change::Recover(_))));
            let survey = Survey::offline(directories, now_ms);
            let amendment = Amendment::new(&survey, change.clone(), Some(delay_s)).unwrap();
            assert_eq!(amendment.doubts, []);
            directories = amendment.sign(&survey.directories, &signers).unwrap();
        }
        Directory::clone(directories.at(Round(u64::MAX)))
    }

    fn to_rota() -> Change {
        Change::Set(Tuning {
            selection: Some(Chosen::Rota),
            ..Tuning::default()
        })
    }

    /// Those whom the committee's lanes told apart have, together, within a third of a new city's lanes.
    fn assert_is_sized(city: &Directory) {
        assert!(!city.is_on_a_committee() && !sizing::has_few_lanes(city));
        let right = rosters().map(|it| sizing::lanes_among(&city.settings, it, MEMBERS.into()));
        let right = Vec::from_iter(right);
        for class in [0..5, 5..11, 11..300] {
            let given: u16 = city.organizers[class.clone()]
                .iter()
                .map(|it| it.lanes)
                .sum();
            let right: u16 = right[class].iter().sum();
            assert!(3 * given.abs_diff(right) <= right, "{given} for {right}");
        }
    }

    #[test]
    fn the_rota_and_the_upgrade_may_be_signed_and_take_effect_in_either_order() {
        let (rota, upgrade) = (&to_rota(), &Change::Upgrade(Fit::default()));
        for city in [RecordFormat::Short, RecordFormat::Bundled].map(city) {
            assert_is_sized(&after(&city, &[(rota, 10)]));
            assert!(after(&city, &[(upgrade, 10)]).is_on_a_committee());
            for [first, second] in [[rota, upgrade], [upgrade, rota]] {
                for second_s in [10, 120, 600] {
                    let last = after(&city, &[(first, 120), (second, second_s)]);
                    assert_eq!(last.settings.record_format, sizing::FORMAT);
                    assert_is_sized(&last);
                }
            }
        }
    }

    #[test]
    fn a_recovery_does_not_go_back_to_the_committee() {
        let recovery = Change::Recover(Recovery {
            back_to: Some(1),
            ..Recovery::default()
        });
        let changes = [(&to_rota(), 10), (&recovery, 10)];
        assert_is_sized(&after(&city(RecordFormat::Bundled), &changes));
    }
}
