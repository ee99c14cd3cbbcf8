//! Which relays hold which shards: at founding, and as relays come and go.

use std::cmp::Reverse;
use std::collections::HashSet;

use crate::{Directory, RelayEntry, RelayId, Settings, sizing};

/// Spaces each shard's replicas evenly around the list of relays. A relay's shards are then evenly
/// spaced over the round, and neighbours in the list, which often fail together, share few shards.
pub(super) fn first(settings: &Settings, relays: &[RelayEntry]) -> Vec<Vec<RelayId>> {
    let replicas = usize::from(settings.replicas);
    let place_shard = |shard: usize| {
        let first = shard * relays.len() / usize::from(settings.shards);
        let mut chosen: Vec<&RelayEntry> = Vec::new();
        for replica in 0..replicas {
            let wanted = first + replica * relays.len() / replicas;
            let free = (0..relays.len())
                .map(|step| &relays[(wanted + step) % relays.len()])
                .filter(|relay| chosen.iter().all(|c| c.id != relay.id))
                .min_by_key(|relay| chosen.iter().any(|c| c.cooperative == relay.cooperative));
            chosen.extend(free);
        }
        chosen.iter().map(|relay| relay.id).collect()
    };
    (0..usize::from(settings.shards)).map(place_shard).collect()
}

/// The directory one step nearer to a placement that fits its relays, or `None` if it has one.
///
/// Joining relays are put to work, so they must be running. Each step adds or drops up to two replicas
/// of each shard, or moves one: off a retiring relay, or from a full one to an empty one. The last takes
/// retiring relays off the list.
///
/// Shards leave retiring relays before they grow, since a larger majority is harder to reach while relays
/// are gone. They shrink last if they can, since the administrator may say no to that.
pub fn step(directory: &Directory) -> Option<Directory> {
    let (replicas, wanted) = (directory.settings.replicas, wanted_replicas(directory));
    let is_retiring = |id: &RelayId| directory.relay(*id).is_none_or(|it| it.retiring);
    // Only a shard of two may have two relays of one cooperative.
    let is_shared = |it: &Vec<RelayId>| matches!(it[..], [one, other] if !directory.are_independent(one, other));
    let moves_first = usize::from(replicas) <= staying_cooperatives(directory)
        && (replicas > wanted
            || directory.shards.iter().flatten().any(is_retiring)
            || directory.shards.iter().any(is_shared));
    let moved = moves_first.then(|| step_towards(directory, replicas));
    moved.flatten().or_else(|| step_towards(directory, wanted))
}

/// How many replicas each shard has after the last [`step`].
pub fn wanted_replicas(directory: &Directory) -> u8 {
    sizing::replicas(staying_cooperatives(directory))
}

/// What [`Directory::colluders`] is then.
pub fn wanted_colluders(directory: &Directory) -> usize {
    staying_cooperatives(directory).min(usize::from(wanted_replicas(directory)) / 2 + 1)
}

fn staying_cooperatives(directory: &Directory) -> usize {
    let staying = directory.relays.iter().filter(|relay| !relay.retiring);
    HashSet::<&String>::from_iter(staying.map(|relay| &relay.cooperative)).len()
}

fn step_towards(directory: &Directory, wanted: u8) -> Option<Directory> {
    let mut next = directory.clone();
    next.relays
        .iter_mut()
        .for_each(|relay| relay.joining &= relay.retiring);
    let replicas = directory.settings.replicas;
    // Every size on the way is even.
    let stride = 2 - replicas % 2;
    next.settings.replicas = match replicas.abs_diff(wanted) {
        0..=2 => wanted,
        _ if replicas < wanted => replicas + stride,
        _ => replicas - stride,
    };
    let count = next.settings.replicas;
    for shard in 0..next.shards.len() {
        (replicas..count).try_for_each(|_| add(&mut next, shard))?;
        (count..replicas).try_for_each(|_| remove(&mut next, shard).map(drop))?;
        if count == replicas {
            swap(&mut next, shard);
        }
    }
    spread_leaders(&mut next, directory);
    if next == *directory {
        next.relays.retain(|relay| !relay.retiring);
    }
    (next != *directory).then_some(next)
}

/// Shards held. A retiring relay counts as fuller than any other, and one that has no duty as the
/// fullest: it may be dead, so a majority must not come to rest on it.
fn load(directory: &Directory, relay: RelayId) -> usize {
    match directory.relay(relay).map(|it| (it.retiring, it.joining)) {
        None | Some((true, true)) => usize::MAX,
        Some((true, false)) => usize::MAX - 1,
        Some((false, _)) => directory.shards_held_by(relay).count(),
    }
}

/// Adds the emptiest relay of another cooperative, or any other relay if there is only one cooperative.
/// Among equals, it is the one whose other shards are furthest away in the round.
fn add(directory: &mut Directory, shard: usize) -> Option<()> {
    let (held, shards) = (&directory.shards[shard], directory.shards.len());
    let nearest = |relay: RelayId| {
        let gaps = directory
            .shards_held_by(relay)
            .map(|it| shard.abs_diff(it.0.into()));
        gaps.map(|gap| gap.min(shards - gap)).min()
    };
    let staying = directory.relays.iter().filter(|relay| !relay.retiring);
    let free = staying.map(|relay| relay.id);
    let is_one = staying_cooperatives(directory) == 1;
    let may_join = |old, new| is_one && old != new || directory.are_independent(old, new);
    let free = free.filter(|relay| held.iter().all(|it| may_join(*it, *relay)));
    let chosen = free.min_by_key(|relay| (load(directory, *relay), Reverse(nearest(*relay))))?;
    directory.shards[shard].push(chosen);
    Some(())
}

/// Removes the fullest replica. Among equals, the leader stays.
fn remove(directory: &mut Directory, shard: usize) -> Option<RelayId> {
    let held = directory.shards[shard].iter().copied();
    let fullest = held.max_by_key(|relay| load(directory, *relay))?;
    directory.shards[shard].retain(|relay| *relay != fullest);
    Some(fullest)
}

/// Replaces one replica, if that leaves the relays more even, or brings a second cooperative.
fn swap(directory: &mut Directory, shard: usize) {
    let before = directory.shards[shard].clone();
    let needs_another = matches!(before[..], [one, other] if !directory.are_independent(one, other))
        && staying_cooperatives(directory) > 1;
    let mut fullest_first = before.clone();
    fullest_first.reverse();
    fullest_first.sort_by_cached_key(|relay| Reverse(load(directory, *relay)));
    for old in fullest_first {
        directory.shards[shard].retain(|relay| *relay != old);
        let new = add(directory, shard).and(directory.shards[shard].last().copied());
        let is_better = |new| needs_another || load(directory, new) <= load(directory, old);
        if new.is_some_and(|new| new != old && is_better(new)) {
            return;
        }
        directory.shards[shard].clone_from(&before);
    }
}

/// Evens out the preferred leaders, among replicas that held the shard `before`.
fn spread_leaders(directory: &mut Directory, before: &Directory) {
    for shard in 0..directory.shards.len() {
        let led = |relay: RelayId| match directory.relay(relay).is_none_or(|it| it.retiring) {
            true => usize::MAX,
            false => directory
                .shards
                .iter()
                .filter(|held| held[0] == relay)
                .count(),
        };
        let held = &directory.shards[shard];
        let settled = (0..held.len()).filter(|place| before.shards[shard].contains(&held[*place]));
        if let Some(idlest) = settled.min_by_key(|place| led(held[*place]))
            && led(held[idlest]) < led(held[0]) - 1
        {
            directory.shards[shard].swap(0, idlest);
        }
    }
}
