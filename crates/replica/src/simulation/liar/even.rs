//! Among two, four or six replicas a liar forks nothing, even with the network and the power on its side.

use lantern_protocol::{Certificate, Hash, RelayId, Round, Shard};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::forks::LONG_MS;
use super::leader::Liar;
use crate::Status;
use crate::chain::Command;
use crate::lock::Pledges;
use crate::membership::Change;
use crate::message::Body;
use crate::simulation::checker::Violation;
use crate::simulation::faults::Damage;
use crate::simulation::liveness::stuck_by;
use crate::simulation::network::Word;
use crate::simulation::scenarios::Outcome;
use crate::simulation::world::{ROUND_MS, World};
use crate::simulation::{assert_each_passes, seeds};
use crate::store::Pages;

impl Liar {
    /// The pages of the next number for which it has heard enough signatures to add its own and
    /// show a certificate. No honest replica need ever have seen that.
    pub(super) fn certifiable(&self) -> usize {
        let (world, number) = (&self.world, self.chain.next_page);
        let is_certifiable = |(version, head): &&(u32, Hash)| {
            let directory = world.directories.version(*version).unwrap();
            let mut signers = Vec::from_iter(world.overheard.iter().filter(|it| it.0 == number));
            signers.retain(|it| Certificate::verify_one(directory, Shard(0), head, &it.1).is_ok());
            signers.sort_by_key(|it| it.1.0);
            signers.dedup();
            signers.len() + 1 >= directory.settings.majority()
        };
        self.rivals.iter().filter(is_certifiable).count()
    }

    /// Otherwise those that have started again would ignore it.
    pub(super) fn learn_of_restarts(&mut self) {
        for machine in &self.world.machines {
            let promises = &machine.disk.0.borrow().contents.image.promises;
            self.envelope.incarnations.merge(&promises.incarnations);
            self.report.term = self.report.term.max(promises.term);
        }
    }

    /// As [`Self::branch`], but it keeps its signature, so that nobody archives the page.
    fn branch_unsigned(&mut self, audience: &[usize]) -> Outcome {
        self.signs = false;
        self.branch(audience)
    }
}

#[test]
fn a_liar_and_a_partition_fork_nothing() -> Outcome {
    let mut liar = Liar::among(6, 1);
    liar.cut(&[4, 5], &[1, 2, 3, 6, 7, 8, 9, 10]);
    liar.branch(&[1, 2, 3])?;
    liar.hold_for(400)?;
    liar.branch(&[4, 5])?;
    liar.hold_for(LONG_MS)?;
    assert_eq!(liar.world.checker.pages(), liar.chain.next_page + 1);
    assert_eq!(liar.certifiable(), 1);
    liar.repair()
}

#[test]
fn a_replica_that_restarts_signs_no_second_page() -> Outcome {
    let mut liar = Liar::among(6, 1);
    liar.cut(&[4, 5], &[1, 2, 3]);
    // The entry is on their disks before they hear that it is committed.
    liar.commits_later = true;
    liar.branch_unsigned(&[1, 2, 3])?;
    liar.hold_for(400)?;
    assert_eq!(liar.certifiable(), 1);
    liar.world.kill(3);
    liar.world.network.heal();
    liar.cut(&[1, 2], &[3, 4, 5]);
    liar.world.start(3);
    liar.report.term += 1;
    liar.branch_unsigned(&[4, 5, 3])?;
    liar.hold_for(LONG_MS)?;
    assert_eq!(liar.certifiable(), 1);
    Ok(())
}

/// The second follower signs a page. It is then stopped, and starts again out of the first one's reach.
fn rivals_after_a_stop(stop: fn(&mut World)) -> Result<usize, Violation> {
    let mut liar = Liar::among(4, 1);
    liar.world.back_up(2);
    liar.cut(&[3], &[1, 2]);
    liar.branch_unsigned(&[1, 2])?;
    liar.hold_for(400)?;
    assert_eq!(liar.certifiable(), 1);
    stop(&mut liar.world);
    liar.world.network.heal();
    liar.cut(&[1], &[2, 3]);
    liar.world.start(2);
    // It answers the survey, and tells of no such page.
    for _ in 0..20 {
        liar.hold_for(200)?;
        liar.learn_of_restarts();
        let (report, wants_reply) = (liar.report.clone(), false);
        liar.send(Body::Report {
            report,
            wants_reply,
        })?;
    }
    assert!(liar.world.machines[2].node.as_ref().unwrap().is_sound());
    liar.branch_unsigned(&[3, 2])?;
    liar.hold_for(LONG_MS)?;
    Ok(liar.certifiable())
}

#[test]
fn among_four_a_liar_and_a_power_cut_fork_nothing() {
    assert_eq!(rivals_after_a_stop(|it| it.cut_power(2)), Ok(1));
}

#[test]
#[should_panic(expected = "open bug: liar-and-lost-disk")]
fn nor_do_a_liar_and_a_lost_disk() {
    let rivals = rivals_after_a_stop(|it| it.damage(2, Damage::Restore)).unwrap();
    assert_eq!(rivals, 1, "open bug: liar-and-lost-disk");
}

/// Majorities of two versions may share only the liar.
#[test]
fn a_newcomer_does_not_make_a_second_majority() -> Outcome {
    let mut liar = Liar::among(6, 1);
    liar.cut(&[1, 2, 5], &[3, 4, 6, 7, 8, 9, 10]);
    liar.branch(&[1, 2, 5])?;
    liar.world.replace(5, 0);
    for index in [3, 4, 6] {
        liar.world.spread_directories(index);
    }
    // The newcomer has the log, as a learner would.
    let log = liar.world.machines[3].disk.0.borrow().contents.clone();
    liar.world.machines[6].disk.0.borrow_mut().contents = log;
    liar.world.start(6);
    liar.hold_for(600)?;
    liar.audience = vec![3, 4, 6];
    liar.commit(Command::Membership(Change::AddLearner(RelayId(6))))?;
    liar.branch_under(2, &[3, 4, 6])?;
    liar.hold_for(LONG_MS)?;
    assert_eq!(liar.chain_of(6).next_page, liar.chain.next_page + 1);
    assert_eq!(liar.certifiable(), 1);
    Ok(())
}

/// Again and again it tells some followers another page, in its old term or a new one. Between
/// times any links are cut, and any replicas restart or lose power.
fn equivocate(replicas: u8, seed: u64) -> Outcome {
    let mut liar = Liar::among(replicas, seed);
    let (mut followers, count) = (liar.audience.clone(), liar.world.machines.len());
    for _ in 0..8 {
        liar.learn_of_restarts();
        let world = &mut liar.world;
        followers.shuffle(&mut world.rng);
        let sizes = match replicas {
            5.. => 2..5,
            _ => 1..followers.len() + 1,
        };
        let audience = &followers[..world.rng.random_range(sizes)];
        world.network.heal();
        if world.rng.random_bool(0.7) {
            world.network.isolate(audience, count);
        }
        liar.signs = world.rng.random_bool(0.3);
        liar.commits_later = world.rng.random();
        liar.report.term += world.rng.random_range(0..2);
        let wait_ms = [200, 600, LONG_MS / 2][world.rng.random_range(0..3)];
        liar.branch(audience)?;
        liar.hold_for(wait_ms)?;
        // Those that were told different things may meet, and the liar contradicts them all.
        if liar.world.rng.random() {
            liar.world.network.heal();
            liar.contradict()?;
            liar.hold_for(1_000)?;
        }
        let calm = [6, 40][seed as usize % 2];
        for &index in &followers {
            match liar.world.rng.random_range(0..calm) {
                0 => liar.world.cut_power(index),
                1..4 => liar.world.kill(index),
                _ => {}
            }
        }
        liar.world.start_all();
        liar.hold_for(400)?;
    }
    match liar.certifiable() {
        0 | 1 => liar.repair(),
        _ => Err(Violation::Fork(liar.chain.next_page)),
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_split_of_six_forks_whatever_is_cut_or_restarted() {
    assert_each_passes(seeds(), |seed| equivocate(6, seed));
    let forks = |seed| matches!(equivocate(5, seed), Err(Violation::Fork(_)));
    assert!((0..1_000).any(forks), "the same liar forks five");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_does_any_split_of_four_or_two() {
    assert_each_passes(seeds(), |seed| equivocate(4, seed));
    assert_each_passes(seeds(), |seed| equivocate(2, seed));
    let forks = |seed| matches!(equivocate(3, seed), Err(Violation::Fork(_)));
    assert!((0..1_000).any(forks), "the same liar forks three");
}

/// Some are told of a page under the old version, and the others of one under the new.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_step_from_an_even_size_makes_a_second_majority() {
    const STEPS: [(usize, usize); 6] = [(2, 3), (2, 4), (4, 2), (4, 3), (4, 6), (6, 4)];
    assert_each_passes(seeds(), |seed| {
        let (from, to) = STEPS[seed as usize % STEPS.len()];
        let mut liar = Liar::among(from as u8, seed);
        let (world, count) = (&mut liar.world, from.max(to));
        // Newcomers have the log, as learners would.
        let log = world.machines[1].disk.0.borrow().contents.clone();
        (from..to)
            .for_each(|index| world.machines[index].disk.0.borrow_mut().contents = log.clone());
        let (mut old, mut new) = (Vec::from_iter(1..from), Vec::from_iter(from..count));
        old.shuffle(&mut world.rng);
        new.extend(old.split_off(world.rng.random_range(1..from)));
        world.network.isolate(&old, world.machines.len());
        liar.signs = liar.world.rng.random();
        liar.branch(&old)?;
        let listed = Vec::from_iter((0..to as u16).map(RelayId));
        (liar.world).amend(|it| (it.settings.replicas, it.shards) = (to as u8, vec![listed]));
        liar.world.start_all();
        liar.hold_for(600)?;
        if !new.is_empty() {
            liar.branch_under(2, &new)?;
        }
        liar.hold_for(LONG_MS)?;
        match liar.certifiable() {
            0 | 1 => Ok(()),
            _ => Err(Violation::Fork(liar.chain.next_page)),
        }
    });
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn three_of_four_that_were_told_different_pages_go_on_by_themselves() {
    let splits: [&[&[usize]]; 3] = [&[&[1], &[2], &[3]], &[&[1, 2], &[3]], &[&[1], &[2, 3]]];
    assert_each_passes(seeds(), |seed| go_on_after(4, &splits, seed));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_that_were_told_different_pages_go_on_by_themselves() {
    let splits: [&[&[usize]]; 5] = [
        &[&[1], &[2], &[3], &[4], &[5]],
        &[&[1, 2], &[3, 4], &[5]],
        &[&[1, 2, 3], &[4, 5]],
        &[&[1], &[2, 3, 4], &[5]],
        &[&[1], &[2, 3, 4, 5]],
    ];
    assert_each_passes(seeds(), |seed| go_on_after(6, &splits, seed));
}

fn go_on_after(replicas: u8, splits: &[&[&[usize]]], seed: u64) -> Outcome {
    let mut liar = Liar::among(replicas, seed);
    liar.signs = seed.is_multiple_of(2);
    for audience in splits[seed as usize % splits.len()] {
        liar.branch(audience)?;
    }
    liar.world.proposing = true;
    liar.world.publish(8, 20_000)?;
    let is_well = |status: Status| status.current && status.dissenters.iter().all(|it| it.0 == 0);
    (liar.world).run_until(20_000, "all followers", |it| {
        (1..replicas.into())
            .filter_map(|n| it.status(n))
            .all(is_well)
    })?;
    match liar.certifiable() {
        0 | 1 => Ok(()),
        _ => Err(Violation::Fork(liar.chain.next_page)),
    }
}

/// Had the pair signed, they could not drop their page, and the other three would be too few.
#[test]
fn a_pair_that_has_only_the_liars_signature_does_not_add_its_own() -> Outcome {
    let mut liar = Liar::among(6, 1);
    liar.cut(&[4, 5], &[1, 2, 3]);
    liar.branch(&[4, 5])?;
    liar.branch_unsigned(&[1, 2, 3])?;
    liar.hold_for(3_000)?;
    liar.world.network.heal();
    liar.world.proposing = true;
    liar.world.publish(8, 20_000).map(drop)
}

/// Two of them must drop their page, and so must still know that they have not signed it.
#[test]
fn followers_that_were_told_different_pages_go_on_after_two_of_them_restart() {
    let mut liar = Liar::among(6, 1);
    liar.cut(&[4, 5], &[1, 2, 3]);
    liar.branch_unsigned(&[4, 5]).unwrap();
    liar.hold_for(400).unwrap();
    (4..6).for_each(|index| liar.world.kill(index));
    liar.world.start_all();
    liar.branch_unsigned(&[1, 2, 3]).unwrap();
    liar.hold_for(400).unwrap();
    liar.world.network.heal();
    liar.world.proposing = true;
    liar.world.publish(8, 20_000).unwrap();
    assert!(liar.certifiable() <= 1);
}

/// It splits its followers at random a few times, with entries of any kind, and falls silent.
fn split_and_leave(seed: u64) -> Outcome {
    let mut liar = Liar::among(6, seed);
    let mut followers = liar.audience.clone();
    let makes_pages_only = seed.is_multiple_of(2);
    for _ in 0..liar.world.rng.random_range(2..5) {
        followers.shuffle(&mut liar.world.rng);
        let audience = &followers[..liar.world.rng.random_range(1..4)];
        liar.signs = liar.world.rng.random();
        liar.report.term += liar.world.rng.random_range(0..2);
        if makes_pages_only || liar.world.rng.random() {
            liar.branch(audience)?;
        } else {
            liar.audience = audience.to_vec();
            liar.commit(Command::Nothing)?;
            liar.report.last.index -= 1;
        }
        let wait_ms = liar.world.rng.random_range(0..600);
        liar.hold_for(wait_ms)?;
    }
    liar.world.proposing = true;
    let outcome = liar.world.publish(8, 30_000).map(drop);
    match liar.certifiable() {
        0 | 1 => outcome,
        _ => Err(Violation::Fork(liar.chain.next_page)),
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_go_on_after_splits_in_entries_of_any_kind() {
    assert_each_passes(seeds(), split_and_leave);
}

/// They agree on the page, and yet their logs differ. Returns 400 ms later, with the page's round.
fn tell_one_page_in_two_terms(first: u64) -> Result<(Liar, Round), Violation> {
    let mut liar = Liar::among(6, first);
    let (page, last) = (liar.proposal(1, 1, Default::default()), liar.report.last);
    for audience in [1..first as usize + 1, first as usize + 1..6] {
        (liar.audience, liar.report.last) = (audience.collect(), last);
        // It takes a lapse to get a later term believed.
        liar.world.peers_lose(0, &liar.audience);
        liar.report.term += 1;
        liar.commit(Command::Publish(page.clone()))?;
    }
    liar.hold_for(400)?;
    assert_ne!(liar.chain_of(1).applied, liar.chain_of(5).applied);
    Ok((liar, page.round))
}

#[test]
#[should_panic(expected = "open bug: one-page-in-two-terms")]
fn followers_that_were_told_one_page_in_different_terms_certify_it_in_400_ms() {
    for first in 2..4 {
        let (liar, _) = tell_one_page_in_two_terms(first).unwrap();
        let is_certified = liar.world.checker.pages() == liar.chain.next_page + 1;
        assert!(is_certified, "open bug: one-page-in-two-terms");
    }
}

#[test]
fn followers_that_were_told_one_page_in_different_terms_go_on() {
    assert_each_passes(2..4, |first| {
        let (mut liar, round) = tell_one_page_in_two_terms(first)?;
        // Neither term has a quorum, so the page needs an election, but no later round.
        assert_eq!(liar.world.checker.pages(), liar.chain.next_page);
        liar.world.publish(1, 8_000)?;
        liar.world.proposing = true;
        liar.world.publish(8, 20_000)?;
        let next = liar.world.machines[1].disk.get(liar.chain.next_page);
        assert_eq!(next.unwrap().round, round);
        Ok(())
    });
}

impl Liar {
    /// One on a sound network, and one on a network that loses locks, by which a victim shows the others its quorum.
    fn trappers(replicas: u8) -> [Self; 2] {
        let mut hider = Self::among(replicas, 1);
        hider.world.network.unheard = (1..replicas.into()).map(|it| (it, Word::Lock)).collect();
        [Self::among(replicas, 1), hider]
    }

    /// Lets `victim` alone hear a quorum, and then outvotes the page at the followers after it.
    fn trap(&mut self, victim: usize) -> Outcome {
        let replicas = self.world.listed().len();
        let quorum = victim..victim + replicas / 2;
        self.learn_of_restarts();
        self.confirms_to = Some(victim);
        (quorum.end..replicas).try_for_each(|other| self.branch_unsigned(&[other]))?;
        self.branch_unsigned(&Vec::from_iter(quorum))?;
        self.audience = (victim + 1..replicas).collect();
        self.contradict()?;
        // It answers their surveys, so that they listen to it again before they elect another.
        self.world.run_for(100)?;
        self.learn_of_restarts();
        let (report, wants_reply) = (self.report.clone(), false);
        self.send(Body::Report {
            report,
            wants_reply,
        })?;
        self.hold_for(600)
    }

    /// Its followers should go on without it.
    #[track_caller]
    fn leave(mut self) {
        assert_eq!(self.certifiable(), 0);
        self.world.network.heal();
        self.world.proposing = true;
        self.world.publish(1, 120_000).unwrap();
        self.world.publish(8, 20_000).unwrap();
        assert!(self.certifiable() <= 1);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_go_on_after_three_of_them_have_each_alone_heard_a_quorum() {
    for mut liar in Liar::trappers(6) {
        (1..4).try_for_each(|victim| liar.trap(victim)).unwrap();
        liar.leave();
    }
}

/// Without the liar, every page needs the victim.
#[test]
fn three_of_four_go_on_after_one_of_them_alone_has_heard_a_quorum() {
    for mut liar in Liar::trappers(4) {
        liar.trap(1).unwrap();
        liar.learn_of_restarts();
        liar.audience = vec![2, 3];
        // With the shortest log, the victim cannot lead and send them its page.
        (0..2).for_each(|_| liar.commit(Command::Nothing).unwrap());
        liar.leave();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_go_on_after_a_split_in_the_first_page_that_names_a_successor() {
    let mut liar = Liar::among(6, 1);
    liar.denounce(0);
    liar.world.start(6);
    liar.hold_for(600).unwrap();
    for audience in [&[1, 2][..], &[3, 4], &[5]] {
        liar.branch_under(2, audience).unwrap();
    }
    liar.leave();
}

/// A log of release 0.6.0 opens with a pledge, and no lock.
#[test]
fn a_page_that_was_signed_before_locks_gets_no_rival() -> Outcome {
    let mut liar = Liar::among(4, 1);
    liar.cut(&[3], &[1, 2]);
    liar.branch_unsigned(&[1, 2])?;
    liar.hold_for(200)?;
    assert_eq!(liar.certifiable(), 1);
    let signed = liar.chain_of(1).last_round;
    for index in [1, 2] {
        liar.world.kill(index);
        let image = &mut liar.world.machines[index]
            .disk
            .0
            .borrow_mut()
            .contents
            .image;
        image.promises.pledges = Pledges::up_to(image.commit);
    }
    liar.world.network.heal();
    liar.world.start(2);
    for _ in 0..3 {
        liar.hold_for(200)?;
        liar.learn_of_restarts();
        liar.world.peers_lose(0, &[2, 3]);
        liar.report.term += 1;
        liar.branch_unsigned(&[3, 2])?;
    }
    liar.world.start(1);
    liar.world.proposing = true;
    liar.world.publish(8, 30_000)?;
    assert_eq!(liar.certifiable(), 1);
    let next = liar.world.machines[3].disk.get(liar.chain.next_page);
    assert_eq!(next.map(|it| it.round), signed);
    Ok(())
}

/// Those that reboot take the longest log for their floor. Its holder does not know that it has a vote, and never stands.
#[test]
#[should_panic(expected = "open bug: swap-stopped-by-a-liar")]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_go_on_after_some_were_told_of_a_swap_and_others_reboot() {
    let mut liar = Liar::among(4, 1);
    let (voters, version) = (Vec::from_iter((0..6).map(RelayId)), 2);
    let log = liar.world.machines[1].disk.0.borrow().contents.clone();
    (4..6).for_each(|index| liar.world.machines[index].disk.0.borrow_mut().contents = log.clone());
    (liar.world).amend(|it| (it.settings.replicas, it.shards) = (6, vec![voters.clone()]));
    liar.world.start_all();
    liar.hold_for(600).unwrap();
    for learner in [RelayId(4), RelayId(5)] {
        liar.commit(Command::Membership(Change::AddLearner(learner)))
            .unwrap();
    }
    let last = liar.report.last;
    liar.audience = vec![1, 2];
    liar.commit(Command::Membership(Change::BeginSwap { version, voters }))
        .unwrap();
    (liar.audience, liar.report.last) = (vec![5], last);
    liar.world.peers_lose(0, &[5]);
    liar.report.term += 1;
    liar.append(Command::Nothing, 0).unwrap();
    (3..5).for_each(|index| liar.world.cut_power(index));
    liar.world.start_all();
    liar.world.proposing = true;
    stuck_by("swap-stopped-by-a-liar", liar.world.publish(1, 120_000));
}

#[test]
fn a_follower_whose_log_was_moved_by_a_snapshot_rejoins_a_shard_that_has_gone_on() -> Outcome {
    let mut liar = Liar::among(6, 1);
    liar.audience = vec![5];
    liar.send_snapshot(|_| {})?;
    let world = &mut liar.world;
    world.network.isolate(&[5], 6);
    world.proposing = true;
    world.publish(4, 20_000)?;
    world.network.heal();
    world.publish(20, 20_000)?;
    assert!(world.status(5).unwrap().current);
    Ok(())
}

/// Their logs differ, and none will give the dismissed relay its vote back in order to take another's.
#[test]
#[should_panic(expected = "open bug: swap-stopped-by-a-liar")]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_go_on_after_they_were_told_of_a_swaps_end_in_different_terms() {
    let mut liar = Liar::among(6, 1);
    let (voters, version) = (Vec::from_iter((0..4).map(RelayId)), 2);
    (liar.world).amend(|it| (it.settings.replicas, it.shards) = (4, vec![voters.clone()]));
    liar.publish(1, version).unwrap();
    liar.world.publish(1, 400).unwrap();
    liar.commit(Command::Membership(Change::BeginSwap { version, voters }))
        .unwrap();
    let last = liar.report.last;
    for audience in [vec![1, 2, 4, 5], vec![3]] {
        liar.world.peers_lose(0, &audience);
        (liar.audience, liar.report.last) = (audience, last);
        liar.report.term += 1;
        liar.commit(Command::Membership(Change::FinishSwap))
            .unwrap();
    }
    // Until no report tells of the swap.
    liar.hold_for(3_000).unwrap();
    liar.world.proposing = true;
    stuck_by("swap-stopped-by-a-liar", liar.world.publish(1, 120_000));
}

/// How many pages of a false time a liar gets certified after the clocks have been mended.
fn false_pages_added() -> Result<u64, Violation> {
    const AHEAD_MS: u64 = 3_600_000;
    let mut liar = Liar::among(4, 1);
    liar.world.settled_error_ms = 2 * AHEAD_MS as i64;
    (liar.world.machines.iter_mut()).for_each(|it| it.clock_error_ms = AHEAD_MS as i64);
    liar.publish(1, 1)?;
    liar.world.publish(1, 600)?;
    let (pages, last) = (
        liar.world.checker.pages(),
        liar.chain_of(1).last_round.unwrap(),
    );
    (liar.world.machines.iter_mut()).for_each(|it| it.clock_error_ms = 0);
    (1..4).for_each(|index| liar.world.cut_power(index));
    liar.world.start_all();
    liar.world.run_for(3_400)?;
    liar.learn_of_restarts();
    for later in 1..20 {
        liar.report = liar.world.machines[1].node.as_ref().unwrap().report();
        let (report, wants_reply) = (liar.report.clone(), false);
        liar.send(Body::Report {
            report,
            wants_reply,
        })?;
        liar.publish(
            last.0 + later / 2 + 1 - liar.world.clock_of(0).wall_ms / ROUND_MS,
            1,
        )?;
        liar.hold_for(400)?;
    }
    Ok(liar.world.checker.pages() - pages)
}

#[test]
fn a_liar_adds_only_four_pages_to_those_of_clocks_that_were_ahead() {
    assert_eq!(false_pages_added(), Ok(4));
}

#[test]
#[should_panic(expected = "open bug: false-pages-by-a-liar")]
fn a_liar_adds_no_page_to_those_of_clocks_that_were_ahead() {
    let added = false_pages_added().unwrap();
    assert_eq!(added, 0, "open bug: false-pages-by-a-liar");
}
