//! Listing, retiring and replacing relays, and moving shards among them.

use std::collections::BTreeSet;

use lantern_protocol::founding::{Request, placement};
use lantern_protocol::{Directory, RelayEntry, RelayId};

use super::tuning::{self, Kbit};
use crate::doubt::{Doubt, Remark};
use crate::error::Error;
use crate::outline::Outline;
use crate::survey::Survey;
use crate::{health, request};

pub fn add(
    next: &mut Directory,
    requests: &[Request],
    uplink: Option<Kbit>,
    outline: &Outline,
) -> Result<(), Error> {
    for request in requests {
        let new = list(next, request, outline)?;
        (new.joining, new.uplink_kbit) = (true, uplink.map(|it| it.0));
    }
    Ok(())
}

pub fn retire(next: &mut Directory, relays: &[RelayId], outline: &Outline) -> Result<(), Error> {
    for id in relays {
        entry(next, *id)?.retiring = true;
    }
    if next.relays.iter().filter(|relay| !relay.retiring).count() < 2 {
        return Err(Error::TooFewRelays);
    }
    relieve(next, outline.survey);
    tuning::refit(next)
}

/// One step of a rebalance.
pub fn step(next: &mut Directory, outline: &mut Outline) -> Result<(), Error> {
    relieve(next, outline.survey);
    let Some(stepped) = placement::step(next) else {
        return Ok(());
    };
    let was = std::mem::replace(next, stepped);
    let replicas = [&was, next].map(|it| it.settings.replicas);
    if replicas[0] == replicas[1] {
        return Ok(());
    }
    let failures = [&was, next].map(failures_survived);
    if failures[1] < failures[0] {
        (outline.doubts).push(Doubt::FewerFailures { replicas, failures });
    } else if replicas == [1, 2] && placement::wanted_replicas(next) == 2 {
        outline.doubts.push(Doubt::NeedsBoth);
    }
    // Pages may now have another signature, or come from fewer relays.
    tuning::refit(next)
}

/// How many more relays can fail before some shard stops. One that was retired for dead has failed already.
fn failures_survived(directory: &Directory) -> usize {
    let is_dead =
        |id: &&RelayId| (directory.relay(**id)).is_none_or(|it| it.retiring && it.joining);
    let alive = (directory.shards.iter()).map(|it| it.len() - it.iter().filter(is_dead).count());
    (alive.min().unwrap_or(0)).saturating_sub(directory.settings.majority())
}

/// Takes all duties from the relays that are retiring and silent. Their shards then move first.
/// One that is back must not lose its shards ahead of the dead.
fn relieve(next: &mut Directory, survey: &Survey) {
    let holders = BTreeSet::from_iter(next.shards.iter().flatten());
    for relay in next.relays.iter_mut().filter(|it| it.retiring) {
        let is_back = holders.contains(&relay.id) && survey.answer(relay.id).is_some();
        relay.joining = !is_back && (relay.joining || survey.is_silent(relay.id));
    }
}

pub fn replace(
    next: &mut Directory,
    old: RelayId,
    (request, uplink): (&Request, Option<Kbit>),
    outline: &mut Outline,
) -> Result<(), Error> {
    let was = entry(next, old)?.clone();
    let asking = request::relay(old, request, &next.relays)?;
    if asking.card == was.card {
        let moved = entry(next, old)?;
        moved.cooperative = asking.cooperative.clone();
        moved.mesh_address = asking.mesh_address.clone();
        moved.public_address = asking.public_address.clone();
        moved.uplink_kbit = uplink.map(|it| it.0).or(was.uplink_kbit);
        outline.remarks.push(Remark::RestartRelay(old));
        return uplink.map_or(Ok(()), |_| tuning::refit(next));
    }
    let sibling = (next.relays.iter()).find(|it| it.cooperative == asking.cooperative);
    if let Some(sibling) = sibling.filter(|it| it.cooperative != was.cooperative) {
        outline.doubts.push(Doubt::OtherCooperative {
            relay: old,
            run_by: was.cooperative.clone(),
            asking: asking.cooperative.clone(),
            sibling: sibling.id,
        });
    }
    let new = list(next, request, outline)?;
    (new.joining, new.uplink_kbit) = (was.joining && !was.retiring, uplink.map(|it| it.0));
    let new = new.id;
    outline.doubts.extend(last_copies(old, outline));
    let replicas = next.shards.iter_mut().flatten();
    replicas
        .filter(|replica| **replica == old)
        .for_each(|replica| *replica = new);
    // Where a majority is all, the old one must stay in reach to vote its successor in.
    if next.settings.replicas <= 2 {
        entry(next, old)?.retiring = true;
        let is_stranded = next.settings.replicas == 2 && outline.survey.is_silent(old);
        outline.remarks.push(match is_stranded {
            true => Remark::RepairWithout(old),
            false => Remark::KeepRunning(old),
        });
    } else {
        next.relays.retain(|relay| relay.id != old);
    }
    match uplink.is_some() || was.uplink_kbit.is_some() {
        true => tuning::refit(next),
        false => Ok(()),
    }
}

fn entry(next: &mut Directory, id: RelayId) -> Result<&mut RelayEntry, Error> {
    let relay = next.relays.iter_mut().find(|relay| relay.id == id);
    relay.ok_or(Error::NoSuchId)
}

/// Replacing a sound replica while others still lack pages could replace every copy away.
fn last_copies(relay: RelayId, outline: &Outline) -> Option<Doubt> {
    let survey = outline.survey;
    survey.in_force().shards_held_by(relay).find_map(|shard| {
        let missing = health::shard_health(survey, shard).missing;
        (!missing.is_empty() && !missing.contains(&relay)).then_some(Doubt::LastCopies {
            relay,
            shard,
            missing,
        })
    })
}

/// Adds a relay that holds no shard.
fn list<'a>(
    next: &'a mut Directory,
    request: &Request,
    outline: &Outline,
) -> Result<&'a mut RelayEntry, Error> {
    let key = request.card.signing;
    if (outline.effective()).any(|past| past.relay_with_key(&key).is_some()) {
        return Err(Error::OldRelayKey);
    }
    let past = outline.directories().iter().flat_map(|past| &past.relays);
    let mut used = past.chain(&next.relays);
    let highest = used.clone().map(|relay| relay.id.0).max().unwrap_or(0);
    // A relay whose listing was withdrawn may be running under the id that it had.
    let id = match used.find(|relay| relay.card.signing == key) {
        Some(withdrawn) => withdrawn.id,
        None => RelayId(highest.checked_add(1).ok_or(Error::NoIdLeft)?),
    };
    let entry = request::relay(id, request, &next.relays)?;
    let place = next.relays.partition_point(|relay| relay.id < id);
    next.relays.insert(place, entry);
    Ok(&mut next.relays[place])
}
