//! Making a change while a shard still needs the relay that a late newcomer replaces.
//!
//! That shard's pages can name only a version which lists its old replicas, and none may hide a change from
//! phones. So the change is signed twice for one round. The first version, the bridge, has the old replicas. The
//! second makes it void, so a bridge is never in force and gives the old relay nothing that it did not have.

use lantern_protocol::{Directories, Directory, Shard};

use crate::doubt::Doubt;
use crate::health;
use crate::survey::Survey;

/// No command moves a shard in the round of another version.
pub fn is_bridge(directories: &Directories, version: u32) -> bool {
    let pair = (directories.version(version)).zip(directories.version(version + 1));
    pair.is_some_and(|(it, next)| {
        it.activation == next.activation
            && it.shards != next.shards
            && it.repairs.is_empty()
            && it.differs_only_in_relays(next)
    })
}

/// Whether a shard that is waiting for a newcomer loses its old relay's help under `next`, unless that has a bridge.
pub fn is_needed(next: &Directory, survey: &Survey) -> bool {
    !next.differs_only_in_relays(survey.in_force()) && before(next, survey).is_some()
}

/// The shards that go on only with a dropped relay, and for which `next` can have no bridge. Keys pass on from
/// the first version, and no version may replace two replicas.
pub(crate) fn stopped_shards(
    next: &Directory,
    changes_keys: bool,
    survey: &Survey,
) -> Option<Doubt> {
    let is_news = !next.differs_only_in_relays(survey.in_force());
    let stops = |&shard: &Shard| {
        let Some(named) = stayed_on(survey, shard) else {
            return false;
        };
        let (old, new) = (named.replicas(shard), next.replicas(shard));
        let dropped = old.iter().filter(|it| !new.contains(it)).count();
        let reports = new.iter().filter_map(|it| survey.replica(*it, shard));
        (changes_keys && old != new || is_news && dropped > 1)
            && health::goes_on(survey, shard)
            && reports.filter(|it| it.keeps_up()).count() < next.settings.majority()
    };
    let shards = Vec::from_iter(next.settings.all_shards().filter(stops));
    let relays = next.relays.iter().map(|it| it.id);
    let silent = relays.filter(|it| survey.is_silent(*it)).collect();
    (!shards.is_empty()).then_some(Doubt::StopsShards { shards, silent })
}

/// The bridge to sign before `next`, if any shard needs one.
pub(crate) fn before(next: &Directory, survey: &Survey) -> Option<Directory> {
    let mut bridge = None;
    for shard in next.settings.all_shards() {
        let named = stayed_on(survey, shard);
        let Some(named) = named.filter(|it| it.replicas(shard) != next.replicas(shard)) else {
            continue;
        };
        let bridge = bridge.get_or_insert_with(|| next.clone());
        bridge.shards[usize::from(shard.0)] = named.replicas(shard).to_vec();
        bridge.settings.replicas = named.settings.replicas;
        for &id in named.replicas(shard) {
            if let Err(place) = bridge.relays.binary_search_by_key(&id, |it| it.id) {
                bridge.relays.insert(place, named.relay(id)?.clone());
            }
        }
    }
    bridge.map(|it| it.taking_effect(next.activation))
}

/// The version that the shard's pages have gone on naming, for lack of a newcomer that is still down or cut off.
fn stayed_on(survey: &Survey, shard: Shard) -> Option<&Directory> {
    let listed = survey.in_force().replicas(shard);
    let reports = listed.iter().filter_map(|it| survey.replica(*it, shard));
    let pages = reports.filter_map(|it| it.page_directory.zip(it.last_round));
    let (version, round) = pages.max()?;
    let named = survey.directories.named(version, survey.round()).ok()?;
    let mut newcomers = listed
        .iter()
        .filter(|it| !named.replicas(shard).contains(it));
    let has_stayed = survey.directories.at(round).replicas(shard) != named.replicas(shard);
    (has_stayed && newcomers.any(|it| survey.replica(*it, shard).is_none_or(|it| !it.keeps_up())))
        .then_some(named)
}
