//! A leader that tells different followers that different pages are committed.

use std::ops::RangeInclusive;

use bytes::Bytes;
use lantern_protocol::planted::{self, Flaw};
use lantern_protocol::{Certificate, Hash, PageNumber, RelayId, Round, Shard};
use rand::RngExt;
use rand::seq::SliceRandom;
use rayon::prelude::*;

use super::leader::Liar;
use crate::agreement::{ALONE_MS, Agreement};
use crate::certified::Certified;
use crate::chain::Command;
use crate::lock::{Backing, Stand, digest};
use crate::message::{Body, WitnessRequest};
use crate::planted::{BUG, Bug};
use crate::position::Position;
use crate::simulation::checker::Violation;
use crate::simulation::faults::Damage;
use crate::simulation::liveness::stuck_by;
use crate::simulation::lost_majority::forked_by;
use crate::simulation::network::{Network, Packet};
use crate::simulation::scenarios::{Outcome, running};
use crate::simulation::seeds;
use crate::simulation::world::{ROUND_MS, World};
use crate::store::Pages;

const MACHINES: usize = 10;
pub const LONG_MS: u64 = 5 * ALONE_MS;
/// Longer than replicas wait before they sign alone, and too short for them to elect another leader.
const UNREPLACED_MS: u64 = 3_000;

impl Liar {
    /// Tells `audience` of a next page that nobody else gets. It confirms the page to them and to
    /// every witness, and signs it.
    pub fn branch(&mut self, audience: &[usize]) -> Outcome {
        self.branch_under(1, audience)
    }

    pub fn branch_under(&mut self, version: u32, audience: &[usize]) -> Outcome {
        let directory = self.world.directories.version(version).unwrap().clone();
        let columns = vec![audience[0] as u8; directory.settings.column_bytes.into()];
        let proposal = self.proposal(1, version, columns.into());
        let mut chain = self.chain.clone();
        let hashes = chain
            .publish(
                &crate::chain::Command::Publish(proposal.clone()),
                &directory,
                Shard(0),
                u64::MAX,
            )
            .unwrap()
            .hashes;
        let (number, hash) = (
            self.chain.next_page,
            Agreement::new(&hashes, directory, Shard(0)).hash,
        );
        let sign = |hash| Certificate::sign(&self.world.local.relays[0], hash);
        let signatures = hashes.iter().map(sign).collect();
        for to in self.world.listed().len()..self.world.machines.len() {
            let bytes = WitnessRequest {
                directory: 1,
                number,
                hash,
            }
            .encode();
            self.world
                .network
                .deliver_at(Packet { from: 0, to, bytes }, 0);
        }
        self.audience = audience.to_vec();
        if !self.rivals.contains(&(version, hashes[0])) {
            self.rivals.push((version, hashes[0]));
        }
        if self.commits_later {
            self.append(Command::Publish(proposal.clone()), 0)?;
            self.report.last.index -= 1;
        }
        self.commit(Command::Publish(proposal))?;
        self.report.last.index -= 1;
        (self.audience).retain(|it| self.confirms_to.is_none_or(|only| *it == only));
        let (term, index) = (self.report.term, self.report.last.index + 1);
        chain.applied = Position { term, index };
        self.back(number, digest(Shard(0), hash, &chain));
        self.send(Body::Confirm { number, hash })?;
        match self.signs {
            true => self.send(Body::Signatures { number, signatures }),
            false => Ok(()),
        }
    }

    /// Says that it has backed and locked a page. No time passes.
    pub fn back(&mut self, number: u64, digest: Hash) {
        let mut backing = Backing::new(number, self.report.term, digest);
        let signature = backing.sign(&self.world.local.relays[0]);
        backing.signatures.insert(RelayId(0), signature);
        let is_locked = true;
        self.post(Body::Back(Stand { backing, is_locked }));
    }

    /// Speaks against whatever next page its audience has.
    pub fn contradict(&mut self) -> Outcome {
        let (number, hash) = (self.chain.next_page, Hash::default());
        self.back(number, hash);
        self.send(Body::Confirm { number, hash })
    }

    /// Keeps its followers from electing another leader.
    pub fn hold_for(&mut self, duration_ms: u64) -> Outcome {
        self.audience = (1..self.world.listed().len()).collect();
        (0..duration_ms / 200).try_for_each(|_| {
            self.say(crate::message::RaftMessage::Heartbeat { commit: 0 })?;
            self.world.run_for(180)
        })
    }

    pub fn cut(&mut self, one: &[usize], other: &[usize]) {
        for (&a, &b) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
            self.world.network.cut.extend([(a, b), (b, a)]);
        }
    }

    fn tell_both_pairs(&mut self) -> Outcome {
        self.split_into_pairs()?;
        self.hold_for(LONG_MS - UNREPLACED_MS)
    }

    fn split_into_pairs(&mut self) -> Outcome {
        self.branch(&[1, 2])?;
        self.hold_for(400)?;
        self.branch(&[3, 4])?;
        self.hold_for(UNREPLACED_MS)
    }

    fn is_replaced(&self) -> bool {
        let mut followers = 1..self.world.listed().len();
        followers.any(|it| self.chain_of(it).applied.term > self.report.term)
    }

    /// Requires that no page is certified before another leader has committed an entry.
    fn hold_with_no_page(&mut self, duration_ms: u64) -> Outcome {
        for _ in 0..duration_ms / 200 {
            self.hold_for(200)?;
            assert!(self.is_replaced() || self.world.checker.pages() == self.chain.next_page);
        }
        Ok(())
    }

    pub fn repair(mut self) -> Outcome {
        self.world.repair(self.chain.next_page, 0);
        self.world.settle()
    }
}

#[test]
fn a_leader_that_tells_each_pair_another_page_gets_at_most_one_certified() -> Outcome {
    let mut liar = Liar::new();
    liar.split_into_pairs()?;
    for (index, others) in [(1, [3, 4]), (2, [3, 4]), (3, [1, 2]), (4, [1, 2])] {
        let status = liar.world.status(index).unwrap();
        let honest = status.dissenters.iter().filter(|id| id.0 != 0);
        assert!(honest.eq(&others.map(RelayId)), "{status:?}");
        let dispute = status.dispute.unwrap();
        assert_eq!(
            (dispute.page, dispute.sent_by),
            (PageNumber(liar.chain.next_page), Some(RelayId(0)))
        );
    }
    liar.hold_for(LONG_MS - UNREPLACED_MS)?;
    liar.repair()
}

#[test]
fn replicas_that_sign_on_their_leaders_word_certify_both() {
    BUG.set(Some(Bug::SignsAtOnce));
    assert!(matches!(
        Liar::new().tell_both_pairs(),
        Err(Violation::Fork(_))
    ));
}

#[test]
fn the_witnesses_stop_a_fork_between_pairs_that_cannot_hear_each_other() -> Outcome {
    let mut liar = Liar::new();
    liar.cut(&[1, 2], &[3, 4]);
    liar.tell_both_pairs()?;
    assert_eq!(liar.world.checker.pages(), liar.chain.next_page + 1);
    liar.repair()
}

#[test]
fn without_witnesses_pairs_that_hear_each_other_certify_neither_while_the_liar_leads() -> Outcome {
    for flaws in [&[][..], &[Flaw::KeepsIdleLeader]] {
        let mut liar = Liar::new();
        liar.cut(&[1, 2, 3, 4], &[5, 6, 7, 8, 9]);
        planted::with(flaws, || {
            liar.split_into_pairs()?;
            liar.hold_with_no_page(LONG_MS - UNREPLACED_MS)
        })?;
        assert_eq!(liar.is_replaced(), flaws.is_empty());
        liar.world.proposing = true;
        liar.world.publish(8, 20_000)?;
        liar.repair()?;
    }
    Ok(())
}

#[test]
fn pairs_that_are_never_up_together_do_not_fork() -> Outcome {
    let mut liar = Liar::new();
    (3..5).for_each(|index| liar.world.machines[index].busy_until_ms = liar.world.now_ms + 3_000);
    liar.world.network.isolate(&[3, 4], MACHINES);
    liar.branch(&[1, 2])?;
    liar.hold_for(3_000)?;
    assert_eq!(liar.world.checker.pages(), liar.chain.next_page + 1);
    (1..3).for_each(|index| liar.world.kill(index));
    liar.world.network.heal();
    liar.branch(&[3, 4])?;
    liar.hold_for(LONG_MS)?;
    liar.repair()
}

#[test]
fn a_pair_that_hears_only_the_liar_signs_a_fork_and_a_repair_ends_it() -> Outcome {
    let mut liar = Liar::new();
    liar.cut(&[3, 4], &[1, 2, 5, 6, 7, 8, 9]);
    assert!(matches!(liar.tell_both_pairs(), Err(Violation::Fork(_))));
    while liar.world.run_for(500).is_err() {}
    liar.repair()
}

#[test]
fn followers_that_were_each_told_another_page_say_so_and_can_be_repaired() -> Outcome {
    let mut liar = Liar::new();
    (1..5).try_for_each(|follower| liar.branch(&[follower]))?;
    planted::with(&[Flaw::KeepsIdleLeader], || liar.hold_for(30_000))?;
    let world = &liar.world;
    assert_eq!(world.checker.pages(), liar.chain.next_page);
    assert!((1..5).all(|index| world.status(index).unwrap().dissenters.len() == 3));
    liar.repair()
}

#[test]
fn a_bare_majority_with_no_witness_goes_on_after_one_wait() -> Outcome {
    let mut world = running(1);
    world.network.isolate(&[0, 1, 2], MACHINES);
    world.publish(3, ALONE_MS + 4 * ROUND_MS)?;
    world.publish(40, 41 * ROUND_MS)?;
    assert!((0..3).all(|index| world.status(index).unwrap().current));
    world.settle()
}

/// The liar splits its followers at random, and cuts any links among them and to two of the
/// witnesses. Then the shard is repaired while replicas lose power and one loses its disk.
fn equivocate(seed: u64) -> Result<bool, Violation> {
    let mut liar = Liar::seeded(seed);
    let mut followers = [1, 2, 3, 4];
    followers.shuffle(&mut liar.world.rng);
    for (from, to) in (1..7).flat_map(|from| (1..7).map(move |to| (from, to))) {
        if liar.world.rng.random_bool(0.6) {
            liar.world.network.cut.insert((from, to));
        }
    }
    let (first, second) = followers.split_at([1, 2, 2, 2, 3][seed as usize % 5]);
    liar.branch(first)?;
    let gap_ms = [0, 200, 600, 2 * ALONE_MS][liar.world.rng.random_range(0..4)];
    liar.hold_for(gap_ms)?;
    liar.branch(second)?;
    liar.hold_for(LONG_MS)?;
    let (world, first_void) = (&mut liar.world, liar.chain.next_page);
    let certified_one = world.checker.pages() > first_void;
    world.network.heal();
    world.repair(first_void, 0);
    world.proposing = true;
    for (step, index) in followers.into_iter().chain([5]).enumerate() {
        world.spread_directories(index);
        let (wait_ms, victim) = (
            world.rng.random_range(0..1_500),
            world.rng.random_range(1..6),
        );
        world.run_for(wait_ms)?;
        match step == seed as usize % 5 {
            true => world.damage(victim, Damage::Wipe),
            false => world.cut_power(victim),
        }
        world.start_all();
    }
    world.settle().map(|()| certified_one)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_split_forks_while_most_witnesses_answer_and_a_repair_survives_crashes() {
    let run = |bug| {
        let run = |seed| {
            BUG.set(bug);
            let outcome = equivocate(seed);
            BUG.set(None);
            (seed, outcome)
        };
        Vec::from_par_iter(seeds().into_par_iter().map(run))
    };
    let outcomes = run(None);
    let failures = Vec::from_iter(outcomes.iter().filter(|(_, it)| it.is_err()));
    assert!(
        failures.is_empty(),
        "{} failed: {failures:?}",
        failures.len()
    );
    let one = outcomes.iter().filter(|(_, it)| *it == Ok(true)).count();
    let control = run(Some(Bug::SignsAtOnce)).into_iter();
    let forks = control
        .filter(|(_, it)| matches!(it, Err(Violation::Fork(_))))
        .count();
    println!(
        "of {}, {one} certified one page; signing at once, {forks} fork",
        outcomes.len()
    );
    assert!(forks > 0 || outcomes.len() < 8);
}

/// Each follower hears the same as when the leader is honest and the other follower is dead, and must then sign.
fn tell_each_of_two_apart(liar: &mut Liar) -> Outcome {
    let count = liar.world.machines.len();
    liar.world.network.isolate(&[1], count);
    liar.world.network.isolate(&[2], count);
    liar.branch(&[1])?;
    liar.branch(&[2])?;
    liar.hold_for(LONG_MS)
}

#[test]
#[should_panic(expected = "open bug: fork-by-a-liar")]
fn a_liar_and_a_partition_fork_nothing_among_three() {
    forked_by(
        "fork-by-a-liar",
        tell_each_of_two_apart(&mut Liar::among(3, 1)),
    );
}

#[test]
#[should_panic(expected = "open bug: fork-by-a-liar")]
fn a_liar_and_a_partition_fork_nothing_among_five() {
    let mut liar = Liar::new();
    liar.cut(&[3, 4], &[1, 2, 5, 6, 7, 8, 9]);
    forked_by("fork-by-a-liar", liar.tell_both_pairs());
}

#[test]
fn among_three_a_liar_and_a_partition_fork_a_shard_and_a_repair_ends_it() -> Outcome {
    let mut liar = Liar::among(3, 1);
    let outcome = tell_each_of_two_apart(&mut liar);
    assert!(matches!(outcome, Err(Violation::Fork(_))));
    while liar.world.run_for(500).is_err() {}
    liar.repair()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_that_were_each_told_another_page_go_on_by_themselves() {
    let mut liar = Liar::new();
    (1..5).for_each(|follower| liar.branch(&[follower]).unwrap());
    liar.world.proposing = true;
    liar.world.publish(1, 120_000).unwrap();
    liar.world.run_for(30_000).unwrap();
    assert!(liar.certifiable() <= 1);
}

/// Each side hears the same as when the leader is honest and the other side is dead, and must then give its final word.
fn go_on_after_a_lie_and_a_cut(replicas: u8, one: &[usize], other: &[usize]) {
    let mut liar = Liar::among(replicas, 1);
    liar.cut(one, other);
    liar.signs = false;
    for side in [one, other] {
        liar.branch(side).unwrap();
        liar.hold_for(1_000).unwrap();
    }
    liar.world.network.heal();
    liar.world.proposing = true;
    stuck_by(
        "odd-shard-stopped-by-a-liar",
        liar.world.publish(1, 120_000),
    );
}

#[test]
#[should_panic(expected = "open bug: odd-shard-stopped-by-a-liar")]
fn two_of_three_that_were_told_different_pages_go_on_by_themselves() {
    go_on_after_a_lie_and_a_cut(3, &[1], &[2]);
}

#[test]
#[should_panic(expected = "open bug: odd-shard-stopped-by-a-liar")]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn pairs_of_five_that_were_cut_apart_and_told_different_pages_go_on_by_themselves() {
    go_on_after_a_lie_and_a_cut(5, &[1, 2], &[3, 4]);
}

/// What the liar does about the pages that could prove the fork.
type Dodge = fn(&mut Network, RangeInclusive<u64>);

/// The liar serves one pair, forgets it, and serves the other until that is so many pages ahead. Then the
/// first pair comes back. Returns whether it has kept to its branch, and tells of the other.
fn keeps_its_branch(seed: u64, lead: u64, dodge: Dodge) -> bool {
    let mut world = running(seed);
    let stop = |world: &mut World| (0..MACHINES).for_each(|it| world.kill(it));
    let start = |world: &mut World, these: &[usize]| these.iter().for_each(|it| world.start(*it));
    let end = |world: &World, index: usize| world.machines[index].disk.pages().end;
    stop(&mut world);
    world.back_up(0);
    let common = end(&world, 0);
    start(&mut world, &[0, 1, 2]);
    world.publish(8, 30_000).unwrap();
    world.run_for(seed * 61).unwrap();
    stop(&mut world);

    let own = world.checker.pages();
    world.checker.void_from(common);
    world.machines[0].disk.0.borrow_mut().contents = world.machines[0].backup.clone();
    start(&mut world, &[0, 3, 4]);
    world.publish(own - common + lead, 120_000).unwrap();
    dodge(&mut world.network, own - 1..=own + 1);
    start(&mut world, &[1, 2]);
    let until_ms = world.now_ms + 15_000;
    while let Err(violation) = world.run_for(until_ms.saturating_sub(world.now_ms)) {
        assert!(matches!(violation, Violation::Fork(_)), "{violation:?}");
    }
    // They may yet certify between them what the liar had signed.
    let tells = |it| !world.status(it).unwrap().dissenters.is_empty();
    (1..=2).all(|it| end(&world, it) <= own + 1 && tells(it))
}

/// A pair that went on from the other branch would hide the fork, and the liar, from a repair.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_pair_with_the_shorter_branch_keeps_it_and_tells_of_the_fork() {
    // At the longer lead the leader has only a snapshot to offer.
    let runs = Vec::from_iter((1..=8).flat_map(|seed| [(seed, 3), (seed, 70)]));
    let kept = |bug| {
        let is_kept = |run: &&(u64, u64)| {
            BUG.set(bug);
            let is_kept = keeps_its_branch(run.0, run.1, |_, _| ());
            BUG.set(None);
            is_kept
        };
        Vec::from_par_iter(runs.par_iter().filter(is_kept).copied())
    };
    assert_eq!(kept(None), runs);
    assert!(kept(Some(Bug::JoinsAnotherHistory)).len() < runs.len() / 2);
}

/// The seeds and leads at which the pair takes the other branch.
fn spliced(dodge: Dodge) -> Vec<(u64, u64)> {
    let runs = Vec::from_iter((1..=4).flat_map(|seed| [(seed, 3), (seed, 70)]));
    Vec::from_par_iter(
        runs.into_par_iter()
            .filter(|it| !keeps_its_branch(it.0, it.1, dodge)),
    )
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn it_keeps_its_branch_though_the_liar_sends_junk_for_the_next_page() {
    let send_junk: Dodge = |network, numbers| {
        let junk = |number| Certified {
            number: PageNumber(number),
            round: Round(0),
            pages: Vec::new(),
            receipt: Bytes::new(),
        };
        network.slips_in = Some((0, numbers.map(junk).collect()));
    };
    assert_eq!(spliced(send_junk), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: withheld-page-hides-a-fork")]
fn it_keeps_its_branch_though_the_liar_withholds_that_page() {
    let runs = spliced(|network, numbers| network.withholds = Some((0, numbers)));
    assert_eq!(runs, [], "open bug: withheld-page-hides-a-fork");
}
