//! Whether a version's pages fit the relays' uplinks.

use lantern_protocol::{CertifiedPage, Directory, PaceFor, RelayId, Shard};
use lantern_subscription::encrypted::Cost;

use crate::doubt::Doubt;
use crate::error::Error;

/// A few new members take a fitted uplink past its part, and that needs no warning.
pub const TOO_FULL: f64 = 0.87;
/// A leader's heartbeats wait behind a round's pages, and after this long its followers start an election.
const LONGEST_LEADING_MS: u64 = 500;

/// A new version, after the one that it displaces.
type Pair<'a> = (Option<&'a Directory>, &'a Directory);

pub(crate) fn overfull<'a>(versions: impl IntoIterator<Item = Pair<'a>> + Clone) -> Option<Doubt> {
    let overfull = fullest(versions.clone(), TOO_FULL).map(|percent| Doubt::Overfull { percent });
    overfull.or_else(|| slow_leader(versions).map(Doubt::SlowLeader))
}

/// Refuses to change to a pace that the uplinks cannot carry, or to add to the light one beyond that.
pub(crate) fn check<'a>(versions: impl IntoIterator<Item = Pair<'a>> + Clone) -> Result<(), Error> {
    let is_light = |it: &Directory| it.settings.pace_for == PaceFor::Light;
    let light = (versions.clone().into_iter())
        .filter(|(was, is)| is_light(is) || was.is_some_and(is_light));
    if let Some(percent) = fullest(light, 1.0) {
        return Err(Error::Uplinks { percent });
    }
    slow_leader(versions).map_or(Ok(()), |relay| Err(Error::SlowLeader(relay)))
}

/// A relay that would take too long over a round of light pages, and longer than before.
fn slow_leader<'a>(versions: impl IntoIterator<Item = Pair<'a>>) -> Option<RelayId> {
    versions.into_iter().find_map(|(displaced, next)| {
        let mut staying = next.relays.iter().filter(|it| !it.retiring).map(|it| it.id);
        staying.find(|id| {
            let was = displaced.and_then(|it| leading_ms(it, *id));
            leading_ms(next, *id) > was.max(Some(LONGEST_LEADING_MS))
        })
    })
}

/// At the light pace, how long it takes to send a shard's round to the other replicas.
fn leading_ms(directory: &Directory, relay: RelayId) -> Option<u64> {
    directory.layout.as_ref()?;
    let settings = &directory.settings;
    let pages = usize::from(settings.replicas - 1) * settings.buckets_of(Shard(0)).len();
    let bytes = pages * CertifiedPage::wire_bytes(settings, settings.pace);
    Some(8 * bytes as u64 / directory.uplink_kbit(directory.relay(relay)?)?)
}

/// In percent, the fullest of the versions that pass `limit`, and are fuller than the one that each
/// displaces. So a fault that is there already stops no revocation.
fn fullest<'a>(versions: impl IntoIterator<Item = Pair<'a>>, limit: f64) -> Option<u64> {
    let worse = versions.into_iter().filter_map(|(displaced, next)| {
        let allowed = displaced.and_then(Cost::uplink_filled).unwrap_or(0.0);
        Cost::uplink_filled(next).filter(|it| *it > allowed.max(limit))
    });
    worse.map(|it| (it * 100.0).round() as u64).max()
}
