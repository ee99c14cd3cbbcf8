//! Whether a version's pages fit the relays' uplinks.

use lantern_protocol::{Directory, PaceFor, costs};

use crate::doubt::Doubt;
use crate::error::Error;

/// A few new members take a fitted uplink past its part, and that needs no warning.
pub const TOO_FULL: f64 = 0.87;

/// A new version, after the one that it displaces.
type Pair<'a> = (Option<&'a Directory>, &'a Directory);

pub(crate) fn overfull<'a>(versions: impl IntoIterator<Item = Pair<'a>>) -> Option<Doubt> {
    fullest(versions, TOO_FULL).map(|percent| Doubt::Overfull { percent })
}

/// Refuses to change to a pace that the uplinks cannot carry, or to add to the light one beyond that.
pub(crate) fn check<'a>(versions: impl IntoIterator<Item = Pair<'a>>) -> Result<(), Error> {
    let is_light = |it: &Directory| it.settings.pace_for == PaceFor::Light;
    let light =
        (versions.into_iter()).filter(|(was, is)| is_light(is) || was.is_some_and(is_light));
    fullest(light, 1.0).map_or(Ok(()), |percent| Err(Error::Uplinks { percent }))
}

/// In percent, the fullest of the versions that pass `limit`, and are fuller than the one that each
/// displaces. So a fault that is there already stops no revocation.
fn fullest<'a>(versions: impl IntoIterator<Item = Pair<'a>>, limit: f64) -> Option<u64> {
    let worse = versions.into_iter().filter_map(|(displaced, next)| {
        let allowed = displaced.and_then(costs::uplink_filled).unwrap_or(0.0);
        costs::uplink_filled(next).filter(|it| *it > allowed.max(limit))
    });
    worse.map(|it| (it * 100.0).round() as u64).max()
}
