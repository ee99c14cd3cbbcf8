//! Whether everyone can read what this release signs.

use lantern_protocol::{Directory, RecordFormat, RelayId, Release, sizing};

use crate::doubt::Doubt;
use crate::error::Error;
use crate::survey::Survey;

/// Earlier releases need fields that are no longer written. Raise it with any change of that kind.
const OLDEST_READER: Release = Release(0, 3, 0);

fn has_six(version: &Directory) -> bool {
    version.settings.replicas == 6
}

/// An earlier release refuses this version, and so all that follow it.
pub fn oldest_reader(version: &Directory) -> Release {
    let settings = &version.settings;
    if settings.record_format >= RecordFormat::Revised || matches!(settings.replicas, 2 | 4) {
        Release(0, 6, 0)
    } else if has_six(version) {
        Release(0, 5, 0)
    } else if settings.record_format >= RecordFormat::Bundled {
        Release(0, 4, 0)
    } else {
        OLDEST_READER
    }
}

/// The release that a relay needs to read the newest version, if it says that it runs an earlier one.
pub fn needed_by(survey: &Survey, relay: RelayId) -> Option<Release> {
    let release: Release = survey.answer(relay)?.report.release.parse().ok()?;
    Some(oldest_reader(survey.directories.latest())).filter(|it| release < *it)
}

/// `is_upgrade` means that the administrator has asked to leave the old releases behind.
pub fn check(
    survey: &Survey,
    versions: &[Directory],
    is_upgrade: bool,
) -> Result<Vec<Doubt>, Error> {
    let oldest = versions
        .iter()
        .map(oldest_reader)
        .fold(OLDEST_READER, Ord::max);
    let is_old = |relay: &RelayId| {
        let release = survey
            .answer(*relay)
            .map(|it| it.report.release.parse::<Release>());
        release.is_some_and(|it| it.is_ok_and(|it| it < oldest))
    };
    let old = Vec::from_iter(survey.answers.keys().copied().filter(is_old));
    // A few get only a question, so that no relay can stop a revocation by what it claims to be.
    if !old.is_empty() && old.len() == survey.answered().count() {
        return Err(Error::OldRelays(oldest));
    }
    let mut doubts = Vec::from_iter((!old.is_empty()).then_some(Doubt::OldRelays(old)));
    let latest = survey.directories.latest();
    let are_all_heard = latest
        .relays
        .iter()
        .all(|it| survey.answer(it.id).is_some());
    if latest.settings.parcel_buckets.is_some() && !(is_upgrade && are_all_heard) {
        doubts.push(Doubt::LocksOut(OLDEST_READER));
    }
    Ok(doubts)
}

/// Earlier releases know fewer even sizes, and no survey sees the phones. Those that read the current
/// records know them all.
pub fn new_size(survey: &Survey, next: &Directory) -> Option<Doubt> {
    let (settings, mut earlier) = (&next.settings, survey.directories.iter());
    let is_new = settings.replicas.is_multiple_of(2)
        && settings.record_format < sizing::FORMAT
        && earlier.all(|it| it.settings.replicas != settings.replicas);
    is_new.then_some(Doubt::NewSize(settings.replicas))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::amendment::Amendment;
    use crate::change::Change;

    /// Six relays, of which the first `old` run 0.5.0, and five replicas.
    fn step_to_six(old: usize) -> Result<Amendment, Error> {
        let mut survey = crate::health::tests::sound_with(6, 5);
        for (n, answer) in survey.answers.values_mut().flatten().enumerate() {
            answer.report.release = if n < old { "0.5.0" } else { "0.6.0" }.into();
        }
        Amendment::new(&survey, Change::Step, Some(10))
    }

    #[test]
    fn a_new_even_size_is_a_question_until_the_phones_have_the_current_records() {
        let survey = crate::health::tests::sound_with(6, 5);
        for replicas in [2, 4, 6] {
            let mut next = Directory::clone(survey.in_force());
            next.settings.replicas = replicas;
            assert_eq!(new_size(&survey, &next), None);
            next.settings.record_format = RecordFormat::Short;
            assert_eq!(new_size(&survey, &next), Some(Doubt::NewSize(replicas)));
        }
    }

    #[test]
    fn a_relay_that_cannot_read_the_newest_version_is_to_be_upgraded() {
        let mut survey = crate::health::tests::sound_with(6, 5);
        for (n, answer) in survey.answers.values_mut().flatten().enumerate() {
            answer.report.release = ["0.5.0", "0.6.0"][n.min(1)].into();
        }
        let needed = [0, 1].map(|it| needed_by(&survey, RelayId(it)));
        assert_eq!(needed, [Some(Release(0, 6, 0)), None]);
    }

    #[test]
    fn a_version_is_refused_while_no_relay_could_read_it() {
        let sound = step_to_six(0).unwrap();
        assert_eq!(sound.versions[0].settings.replicas, 6);
        assert_eq!(sound.doubts, []);
        let one_is_old = step_to_six(1).unwrap().doubts;
        assert_eq!(one_is_old, [Doubt::OldRelays(vec![RelayId(0)])]);
        let all_are_old = step_to_six(6).map(|it| it.doubts);
        assert!(matches!(
            all_are_old,
            Err(Error::OldRelays(Release(0, 6, 0)))
        ));
    }
}
