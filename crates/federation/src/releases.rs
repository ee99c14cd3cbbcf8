//! Whether everyone can read what this release signs.

use lantern_protocol::{Directory, RelayId, Release};

use crate::doubt::Doubt;
use crate::error::Error;
use crate::survey::Survey;

/// Earlier releases need fields that are no longer written. Raise it with any change of that kind.
const OLDEST_READER: Release = Release(0, 3, 0);

/// `is_upgrade` means that the administrator has asked to leave the old releases behind.
pub fn check(survey: &Survey, is_upgrade: bool) -> Result<Vec<Doubt>, Error> {
    // An upgrade names this series' record format, which no earlier one knows.
    let Release(major, minor, _) = Release::this();
    let oldest = if is_upgrade {
        Release(major, minor, 0)
    } else {
        OLDEST_READER
    };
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

/// Releases before 0.5.0 refuse a version with six replicas, and so all that follow it.
pub fn sixth_replica(survey: &Survey, versions: &[Directory]) -> Option<Doubt> {
    let has_six = |it: &Directory| it.settings.replicas == 6;
    let is_first = versions.iter().any(has_six) && !survey.directories.iter().any(|it| has_six(it));
    is_first.then_some(Doubt::SixthReplica)
}
