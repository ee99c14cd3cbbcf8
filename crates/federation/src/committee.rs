//! Taking a federation of an earlier release from a committee to the rota.

use lantern_protocol::{Directory, Selection};

/// Does nothing on a rota. Lanes are sized again by the upgrade, whether that comes before or after.
pub(crate) fn leave(directory: &mut Directory) {
    if directory.is_on_a_committee() {
        directory.settings.selection = Some(Selection::Rota);
    }
}

#[cfg(test)]
mod tests {
    use lantern_local_federation::founding::{self, Local};
    use lantern_protocol::{Directories, RecordFormat, Round, Settings, sizing};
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
            directories = amendment.sign(&survey, &signers).unwrap();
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
        assert!(!city.is_on_a_committee());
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
            assert!(!after(&city, &[(rota, 10)]).is_on_a_committee());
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
    fn the_upgrade_sizes_the_lanes_of_a_rota_too() {
        let mut city = Directory::clone(&city(RecordFormat::Bundled).directory);
        leave(&mut city);
        for (entry, roster) in city.organizers.iter_mut().zip(rosters()) {
            entry.lanes = roster.div_ceil(2611).max(2) as u16;
        }
        Fit::default()
            .move_to_current_format(&[], &mut city)
            .unwrap();
        for (entry, roster) in city.organizers.iter().zip(rosters()) {
            let right = sizing::lanes(&city.settings, roster);
            assert!(
                entry.lanes.abs_diff(right) <= 1,
                "{} for {right}",
                entry.lanes
            );
        }
    }

    #[test]
    fn a_recovery_does_not_go_back_to_the_committee() {
        let recovery = Change::Recover(Recovery {
            back_to: Some(1),
            ..Recovery::default()
        });
        let changes = [
            (&to_rota(), 10),
            (&Change::Upgrade(Fit::default()), 10),
            (&recovery, 10),
        ];
        assert_is_sized(&after(&city(RecordFormat::Bundled), &changes));
    }
}
