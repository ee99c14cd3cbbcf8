//! Making a change before others that are planned, or taking a planned one back.
//!
//! A version that takes effect before a planned one makes that void. So whatever should still happen
//! is signed again, on top of the change.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::founding::placement::wanted_replicas;
use lantern_protocol::{
    Directories, Directory, OrganizerEntry, RelayEntry, RelayId, Round, Settings, sizing,
};

use crate::error::Error;
use crate::timeline::Timeline;

/// What the next versions are to say, in order: `changed`, and the plans that come after it.
pub fn followed_by_plans(directories: &Directories, changed: Directory) -> Vec<Directory> {
    let timeline = timeline(directories, changed.activation);
    let keys = timeline[0].organizers.iter().map(|it| it.card.signing);
    let revoked = Vec::from_iter(keys.filter(|key| changed.organizer_with_key(key).is_none()));
    let mut versions = carry_over(changed, timeline.array_windows().copied());
    // A plan may give a device to another organizer, and so list its key as if it were new.
    for next in &mut versions {
        (next.organizers).retain(|it| !revoked.contains(&it.card.signing));
    }
    versions
}

/// The same, for planned `version` never to take effect. The withdrawal does in round `from`, or
/// sooner if a plan would, so that nobody is left with the plan alone.
pub fn withdraw(
    directories: &Directories,
    now: Round,
    from: Round,
    version: u32,
) -> Result<Vec<Directory>, Error> {
    let timeline = timeline(directories, now);
    let planned = &timeline[1..];
    let withdrawn = planned.iter().find(|it| it.version == version);
    let activation = withdrawn.ok_or(Error::NotPlanned(version))?.activation;
    let unchanged = timeline[0].taking_effect(from.min(planned[0].activation));
    let steps = timeline.array_windows().copied();
    let kept = steps.filter(|[_, after]| after.version != version);
    let mut restored = forestalled(directories, activation);
    restored.extend(needless(directories, activation));
    let mut steps = Vec::from_iter(restored.iter().map(|it| it.each_ref()).chain(kept));
    steps.sort_by_key(|[_, after]| after.activation);
    let mut versions = carry_over(unchanged, steps.into_iter());
    // The two parts of a plan become one version again.
    let plans = versions.split_off(1);
    let plans = plans.chunk_by(|one, other| one.activation == other.activation);
    versions.extend(plans.filter_map(|parts| parts.last().cloned()));
    Ok(versions)
}

/// The parts of plans that were dropped because the one for this round made the same change sooner.
fn forestalled(directories: &Directories, round: Round) -> Vec<[Directory; 2]> {
    let mut versions = Timeline::of(directories).0.into_iter();
    let Some(sooner) = versions.find(|it| it.activation == round) else {
        return Vec::new();
    };
    let plans = Timeline::up_to(directories, sooner.version - 1).effective();
    let (mut now, mut parts) = (sooner.taking_effect(round), Vec::new());
    for &[before, after] in plans.array_windows().filter(|it| it[1].activation > round) {
        let next = redone(&now, [before, after]);
        let with_the_rest = redone(before, [&now, &next]);
        if !is_withdrawn(directories, after.activation) {
            parts.push([with_the_rest, after.clone()]);
        }
        now = next;
    }
    parts
}

/// The parts of plans after this round that change nothing as things stand, and so may have been dropped at any
/// signing. Those from before a recovery may be a thief's.
fn needless(directories: &Directories, round: Round) -> Vec<[Directory; 2]> {
    let versions = Timeline::of(directories).0;
    let recovery = (versions.array_windows())
        .rposition(|[last, next]| last.keys().recovery == Some(next.keys().signed_by));
    let trusted = versions[recovery.unwrap_or(0) + 1..].iter();
    let mut rounds = BTreeSet::new();
    let plans = trusted.filter(|it| it.activation > round && rounds.insert(it.activation));
    let part = |&after: &&Directory| {
        let before = Timeline::up_to(directories, after.version - 1).at(after.activation);
        let now = directories.at(Round(after.activation.0 - 1));
        let with_the_rest = redone(before, [now, &redone(now, [before, after])]);
        [with_the_rest, after.clone()]
    };
    let standing = plans.filter(|it| !is_withdrawn(directories, it.activation));
    standing.map(part).collect()
}

/// Whether the plan for this round was left out although it still had something to change.
fn is_withdrawn(directories: &Directories, round: Round) -> bool {
    let versions = Timeline::of(directories).0;
    let Some(place) = versions.iter().rposition(|it| it.activation == round) else {
        return true;
    };
    let last = versions[place];
    let before = Timeline::up_to(directories, last.version - 1).at(round);
    let Some(first) = (place..versions.len()).find(|it| versions[*it].activation < round) else {
        return false;
    };
    // The plans before it were signed again in the same command.
    let is_carried = |[one, next]: &&[&Directory; 2]| {
        (one.activation.next()..round).contains(&next.activation)
            && versions[..first]
                .iter()
                .any(|it| it.activation == next.activation)
    };
    let carried = versions[first..].array_windows().take_while(is_carried);
    let then = carried.last().map_or(versions[first], |it| it[1]);
    redone(then, [before, last]) != then.taking_effect(round)
}

/// `now` after the step.
fn redone(now: &Directory, step: [&Directory; 2]) -> Directory {
    let mut versions = carry_over(now.taking_effect(step[1].activation), [step].into_iter());
    versions.pop().expect("it has the first")
}

/// The version in force in `round`, and those planned after it.
fn timeline(directories: &Directories, round: Round) -> Vec<&Directory> {
    let start_ms = directories.latest().settings.round_start_ms(round);
    Vec::from_iter(directories.current_and_coming(start_ms).map(|it| &**it))
}

/// `first`, and then each step that still changes something.
fn carry_over<'a>(
    first: Directory,
    steps: impl Iterator<Item = [&'a Directory; 2]>,
) -> Vec<Directory> {
    let mut versions = vec![first];
    for step in steps {
        let activation = step[1].activation;
        let [before, mut after] = step.map(|it| it.taking_effect(activation));
        let now = versions[versions.len() - 1].taking_effect(activation);
        let mut next = now.clone();
        // Shards that were to shrink for lack of relays need not, once others have come.
        let shrunk = after.settings.replicas;
        if shrunk < before.settings.replicas
            && (wanted_replicas(&before)..wanted_replicas(&now)).contains(&shrunk)
        {
            (after.shards, after.relays) = (before.shards.clone(), before.relays.clone());
            after.settings.replicas = before.settings.replicas;
        }
        next.redo(&before, &after);
        versions.extend((next != now).then_some(next));
    }
    versions
}

/// Makes the change from `before` to `after` again, in something that has changed meanwhile. Where
/// both changes set one value, the plan has the last word.
trait Redo {
    fn redo(&mut self, before: &Self, after: &Self);
}

/// Redoes the named fields, each as one value.
macro_rules! redo {
    ($now:ident, $before:ident, $after:ident: $($field:ident),+) => {
        $(if $before.$field != $after.$field {
            $now.$field = $after.$field.clone();
        })+
    };
}

impl Redo for Directory {
    fn redo(&mut self, before: &Self, after: &Self) {
        let rosters = |it: &Self| Vec::from_iter(it.organizers.iter().map(|it| (it.id, it.roster)));
        let counted = (self.settings.members, rosters(self));
        redo!(self, before, after: name, app_address);
        self.oldest_named = self.oldest_named.max(after.oldest_named);
        self.settings.redo(&before.settings, &after.settings);
        let relays = [&before.relays[..], &after.relays];
        redo_list(&mut self.relays, relays, |it| (it.id, it.card));
        let organizers = [&before.organizers[..], &after.organizers];
        redo_list(&mut self.organizers, organizers, |it| (it.id, it.card));
        for (now, (before, after)) in
            (self.shards.iter_mut()).zip(before.shards.iter().zip(&after.shards))
        {
            now.redo(before, after);
        }
        // New members add to those that have been counted in meanwhile.
        if rosters(before) != rosters(after)
            && let (Some(now), Some(was), Some(is)) =
                (counted.0, before.settings.members, after.settings.members)
        {
            let more = is.saturating_sub(was) * u64::from(rosters(self) != counted.1);
            self.settings.members = Some(now.saturating_add(more));
        }
        redo_pace(self, before, after);
        if self.layout.is_none() {
            let most = sizing::most_listed_lanes(&self.settings).max(self.settings.pace);
            (self.organizers.iter_mut()).for_each(|it| it.lanes = it.lanes.min(most));
        }
    }
}

/// The size of pages at one pace says nothing of those at the other.
fn redo_pace(now: &mut Directory, before: &Directory, after: &Directory) {
    let (was, is) = (&before.settings, &after.settings);
    let is_alike = now.settings.pace_for == is.pace_for;
    if was.pace_for != is.pace_for {
        let settings = &mut now.settings;
        (settings.pace_for, settings.page_rounds, settings.pace) =
            (is.pace_for, is.page_rounds, is.pace);
        now.layout.clone_from(&after.layout);
    } else if is_alike {
        let settings = &mut now.settings;
        redo!(settings, was, is: pace, page_rounds);
        if let Some(layout) = after
            .layout
            .clone()
            .filter(|_| before.layout != after.layout)
        {
            now.set_layout(layout);
        }
    }
}

/// A shard's replicas.
impl Redo for Vec<RelayId> {
    fn redo(&mut self, before: &Self, after: &Self) {
        let left = before.iter().find(|it| !after.contains(it));
        let joined = after.iter().find(|it| !before.contains(it));
        let place = self.iter().position(|it| Some(it) == left);
        match place.zip(joined) {
            // Steps since have made this move, or another in its place.
            _ if left
                .zip(joined)
                .is_some_and(|(_, it)| place.is_none() || self.contains(it)) => {}
            Some((place, joined)) if self != before => self[place] = *joined,
            _ if before != after => self.clone_from(after),
            _ => {}
        }
    }
}

impl Redo for Settings {
    fn redo(&mut self, before: &Self, after: &Self) {
        // Without `..`, so that a new setting does not compile until it is carried over too.
        let Self {
            buckets: _,
            shards: _,
            round_ms: _,
            parcel_buckets: _,
            ticket_format: _,
            replicas: _,
            column_bytes: _,
            digest_bytes: _,
            peak: _,
            pace: _,
            express_per_minute: _,
            retention_rounds: _,
            budget: _,
            record_format: _,
            selection: _,
            uplink_mbit: _,
            members: _,
            page_lag_ms: _,
            pace_for: _,
            page_rounds: _,
        } = after;
        redo!(self, before, after: replicas, column_bytes, digest_bytes, peak, express_per_minute);
        redo!(self, before, after: retention_rounds, budget, record_format);
        redo!(self, before, after: uplink_mbit, members, page_lag_ms);
    }
}

impl Redo for RelayEntry {
    fn redo(&mut self, before: &Self, after: &Self) {
        redo!(self, before, after: cooperative, mesh_address, public_address, web_address);
        redo!(self, before, after: retiring, joining, uplink_kbit);
    }
}

impl Redo for OrganizerEntry {
    fn redo(&mut self, before: &Self, after: &Self) {
        redo!(self, before, after: name, card, lanes, roster);
    }
}

/// Entries merge one by one. One that has been removed comes back only if the plan gives it a new key.
fn redo_list<Entry: Redo + Clone, Id: Ord + Copy, Key: PartialEq>(
    now: &mut Vec<Entry>,
    step: [&[Entry]; 2],
    name: impl Fn(&Entry) -> (Id, Key),
) {
    let [before, after] =
        step.map(|list| BTreeMap::from_iter(list.iter().map(|it| (name(it).0, it))));
    let mut entries = BTreeMap::from_iter(now.drain(..).map(|it| (name(&it).0, it)));
    for id in BTreeSet::from_iter(before.keys().chain(after.keys())) {
        match (before.get(id), after.get(id), entries.get_mut(id)) {
            (_, None, _) => drop(entries.remove(id)),
            (Some(before), Some(after), Some(entry)) => entry.redo(before, after),
            (Some(before), Some(after), None) if name(before).1 == name(after).1 => {}
            (_, Some(&after), _) => drop(entries.insert(*id, after.clone())),
        }
    }
    now.extend(entries.into_values());
}

#[cfg(test)]
mod tests {
    use lantern_local_federation::founding::{self, Local};
    use lantern_protocol::{Identity, OrganizerId, Settings};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    struct Administrator {
        key: Identity,
        directories: Directories,
    }

    impl Administrator {
        fn new() -> Self {
            let addresses = Vec::from_iter((0..6).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
            let (settings, rng) = (Settings::sized_for(6, 1000), &mut StdRng::seed_from_u64(1));
            let Local {
                federation,
                directory,
                ..
            } = founding::local(settings, &addresses, &[2; 8], rng).unwrap();
            Self {
                key: federation,
                directories: Directories::new(directory).unwrap(),
            }
        }

        fn sign(&mut self, versions: Vec<Directory>) {
            for contents in versions {
                let next = self.directories.latest().successor_with(contents);
                self.directories.add(next.sign(&self.key).unwrap()).unwrap();
            }
        }

        fn change(&mut self, round: u64, edit: impl FnOnce(&mut Directory)) {
            let mut next = self.at(round).taking_effect(Round(round));
            edit(&mut next);
            self.sign(followed_by_plans(&self.directories, next));
        }

        fn revoke(&mut self, round: u64, id: u32) {
            self.change(round, |next| next.organizers.retain(|it| it.id.0 != id));
        }

        fn at(&self, round: u64) -> &Directory {
            self.directories.at(Round(round))
        }
    }

    #[test]
    fn a_plan_that_touches_a_revoked_organizer_does_not_bring_her_back() {
        let mut admin = Administrator::new();
        admin.change(1000, |next| {
            next.settings.pace += 1;
            next.organizers.iter_mut().for_each(|it| it.lanes = 3);
        });
        admin.revoke(10, 0);
        assert!(admin.at(9).organizer(OrganizerId(0)).is_some());
        assert!(admin.at(10).organizer(OrganizerId(0)).is_none());
        assert_eq!(admin.at(999).settings, admin.at(0).settings);
        assert_eq!(admin.at(1000).settings.pace, admin.at(0).settings.pace + 1);
        assert_eq!(
            Vec::from_iter(admin.at(1000).organizers.iter().map(|it| it.lanes)),
            [3; 7]
        );
    }

    #[test]
    fn withdrawing_a_change_leaves_the_plan_that_it_had_forestalled() {
        let mut admin = Administrator::new();
        admin.revoke(1000, 0);
        admin.revoke(100, 0);
        admin.revoke(50, 1);
        let slip = admin.at(100).version;
        admin.sign(withdraw(&admin.directories, Round(1), Round(5), slip).unwrap());
        let listed = [49, 50, 999, 1000].map(|round| admin.at(round).organizers.len());
        assert_eq!(listed, [8, 7, 7, 6]);
    }

    #[test]
    fn it_leaves_its_part_of_a_plan_that_changes_more_unless_that_is_withdrawn_too() {
        for withdrawn in [&[100][..], &[1000, 100], &[100, 1000]] {
            let mut admin = Administrator::new();
            let settings = |it: &Directory| (it.settings.pace, it.settings.express_per_minute);
            let was = settings(admin.at(0));
            admin.change(1000, |next| {
                next.settings.pace += 1;
                next.settings.express_per_minute += 1;
            });
            admin.change(100, |next| next.settings.pace += 1);
            for &round in withdrawn {
                let version = admin.at(round).version;
                admin.sign(withdraw(&admin.directories, Round(1), Round(5), version).unwrap());
            }
            let planned = if withdrawn == [100] {
                (was.0 + 1, was.1 + 1)
            } else {
                was
            };
            assert_eq!([999, 1000].map(|it| settings(admin.at(it))), [was, planned]);
        }
    }

    #[test]
    fn of_three_plans_for_one_value_the_one_that_is_not_withdrawn_happens() {
        const ROUNDS: [u64; 3] = [100, 500, 1000];
        let triples = || (0..27).map(|it: usize| [it % 3, it / 3 % 3, it / 9]);
        let orders = || triples().filter(|[a, b, c]| a != b && b != c && a != c);
        let mut admin = Administrator::new();
        let (founded, was) = (admin.directories.clone(), admin.at(0).settings.pace);
        let mut tried = 0;
        for (more, signed) in triples().flat_map(|it| orders().map(move |order| (it, order))) {
            let paces = more.map(|it| was + it as u16);
            admin.directories = founded.clone();
            // A version records only what it changes.
            let all_change = signed.into_iter().all(|plan| {
                let changes = admin.at(ROUNDS[plan]).settings.pace != paces[plan];
                admin.change(ROUNDS[plan], |next| next.settings.pace = paces[plan]);
                changes
            });
            let planned = admin.directories.clone();
            for [one, other, left] in orders().filter(|_| all_change) {
                admin.directories = planned.clone();
                let both_go = [one, other].into_iter().all(|plan| {
                    let it = admin.at(ROUNDS[plan]).clone();
                    let signed = withdraw(&admin.directories, Round(1), Round(5), it.version);
                    admin.sign(signed.unwrap_or_default());
                    it.activation.0 == ROUNDS[plan]
                });
                if both_go {
                    let found =
                        [ROUNDS[left] - 1, ROUNDS[left], 2000].map(|it| admin.at(it).settings.pace);
                    let case = (more, signed, one, other);
                    assert_eq!(found, [was, paces[left], paces[left]], "{case:?}");
                    tried += 1;
                }
            }
        }
        assert!(tried > 100);
    }

    #[test]
    fn a_withdrawal_brings_back_no_plan_that_was_withdrawn() {
        let mut admin = Administrator::new();
        admin.change(500, |next| next.settings.pace += 1);
        admin.change(1000, |next| next.settings.pace -= 1);
        admin.revoke(100, 0);
        for round in [1000, 100] {
            let version = admin.at(round).version;
            admin.sign(withdraw(&admin.directories, Round(1), Round(5), version).unwrap());
        }
        assert_eq!(admin.at(1000).settings.pace, admin.at(0).settings.pace + 1);
    }

    #[test]
    fn members_that_a_plan_brings_add_to_those_that_came_meanwhile() {
        let mut admin = Administrator::new();
        admin.change(5, |next| next.settings.members = Some(100));
        for (round, id, more) in [(1000, 0, 800), (10, 1, 80)] {
            admin.change(round, |next| {
                next.organizers[id].roster = Some(more);
                next.settings.members = Some(100 + u64::from(more));
            });
        }
        assert_eq!(admin.at(1000).settings.members, Some(980));
    }

    #[test]
    fn a_repair_is_made_by_one_version_only() {
        let mut admin = Administrator::new();
        admin.revoke(1000, 0);
        admin.change(10, |next| {
            let (shard, page, last_round) = Default::default();
            let heads = vec![Default::default(); next.settings.buckets_of(shard).len()];
            next.repairs = vec![lantern_protocol::Repair {
                shard,
                page,
                last_round,
                heads,
            }];
        });
        admin.revoke(20, 1);
        admin.revoke(5, 2);
        assert_eq!(admin.directories.repairs(Default::default()).count(), 1);
    }

    #[test]
    fn a_handover_outlives_the_old_devices_revocation() {
        let (mut admin, card) = (Administrator::new(), Identity::from_seed(&[9; 32]).card());
        admin.change(1000, |next| next.organizers[0].card = card);
        admin.revoke(10, 0);
        assert!(admin.at(999).organizer(OrganizerId(0)).is_none());
        assert_eq!(admin.at(1000).organizers[0].card, card);
    }

    #[test]
    fn changes_and_withdrawals_in_any_order_each_happen_at_their_own_time() {
        for seed in 0..20 {
            let (mut admin, mut rng) = (Administrator::new(), StdRng::seed_from_u64(seed));
            let mut revoked = Vec::new();
            for id in 0..8 {
                let round = 10 * rng.random_range(1..20) + u64::from(id);
                admin.revoke(round, id);
                revoked.push((id, round));
                if rng.random_ratio(1, 3) {
                    let (_, round) = revoked.remove(rng.random_range(0..revoked.len()));
                    let version = admin.at(round).version;
                    admin.sign(withdraw(&admin.directories, Round(1), Round(5), version).unwrap());
                }
            }
            for round in 0..220 {
                let is_listed = |id: &u32| revoked.iter().all(|it| it.0 != *id || it.1 > round);
                let listed = admin.at(round).organizers.iter().map(|it| it.id.0);
                assert!(
                    listed.eq((0..8).filter(is_listed)),
                    "seed {seed}, round {round}"
                );
            }
        }
    }
}
