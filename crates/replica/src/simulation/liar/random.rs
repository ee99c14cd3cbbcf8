//! A liar that tells all its followers the same random lies, each close to the truth or extreme.

use lantern_protocol::{RelayId, Round};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::prelude::*;

use super::leader::{DAY_ROUNDS, Liar};
use crate::chain::Command;
use crate::membership::{Change, Membership};
use crate::message::{Body, RaftMessage};
use crate::position::{MAX_COUNTER, Position};
use crate::simulation::checker::Violation;
use crate::simulation::scenarios::Outcome;
use crate::simulation::seeds;

const LIES: usize = 30;

impl Liar {
    fn near(&mut self, truth: u64) -> u64 {
        let today = self.world.clock_of(0).wall_ms * 1_000;
        let (less, more) = (truth.saturating_sub(1), truth.saturating_add(1));
        let false_ones = [0, less, more, more % 1_000 + 50, today, MAX_COUNTER - 1];
        match self.world.rng.random_bool(0.3) {
            true => *false_ones.choose(&mut self.world.rng).unwrap(),
            false => truth,
        }
    }

    fn near_position(&mut self, truth: Position) -> Position {
        Position {
            term: self.near(truth.term),
            index: self.near(truth.index),
        }
    }

    fn some_membership(&mut self) -> Membership {
        let spare = self.chain.membership.voters.len() as u16;
        let led_by = |first| Vec::from_iter([first].into_iter().chain(1..spare));
        let sets = [vec![], vec![0], vec![spare], led_by(0), led_by(spare)];
        let mut set = |choices: &[usize]| {
            let set = &sets[*choices.choose(&mut self.world.rng).unwrap()];
            set.iter().copied().map(RelayId).collect()
        };
        Membership {
            voters: set(&[1, 3, 4]),
            outgoing: set(&[0, 0, 1, 3]),
            learners: set(&[0, 2]),
            version: self.world.rng.random_range(0..4),
        }
    }

    fn some_change(&mut self) -> Change {
        let relay = RelayId(self.world.rng.random_range(0..8));
        let Membership {
            version, voters, ..
        } = self.some_membership();
        match self.world.rng.random_range(0..4) {
            0 => Change::AddLearner(relay),
            1 => Change::DropLearner(relay),
            2 => Change::BeginSwap { version, voters },
            _ => Change::FinishSwap,
        }
    }

    fn lie_in_a_snapshot(&mut self) -> Outcome {
        let mut chain = self.chain_of(1);
        chain.applied = self.near_position(self.report.last);
        chain.first_page = self.near(chain.first_page);
        chain.next_page = self.near(chain.next_page);
        chain.last_round = chain.last_round.map(|round| Round(self.near(round.0)));
        if self.world.rng.random() {
            chain.membership = self.some_membership();
        }
        self.say(RaftMessage::Snapshot(chain))
    }

    fn lie_in_a_report(&mut self) -> Outcome {
        let mut report = self.report.clone();
        report.last = self.near_position(report.last);
        report.commit = self.near_position(report.commit);
        report.pages_archived = self.near(report.pages_archived);
        report.membership = self.some_membership();
        let wants_reply = true;
        self.send(Body::Report {
            report,
            wants_reply,
        })
    }

    fn lie(&mut self) -> Outcome {
        self.report = self.world.machines[1].node.as_ref().unwrap().report();
        self.report.term = self.near(self.report.term);
        let last = self.near_position(self.report.last);
        match self.world.rng.random_range(0..12) {
            0..3 => {
                let ahead = *[0, 1, 8, DAY_ROUNDS].choose(&mut self.world.rng).unwrap();
                let version = self.world.rng.random_range(1..4);
                self.publish(ahead, version)
            }
            3..6 => {
                let change = self.some_change();
                self.commit(Command::Membership(change))
            }
            6..8 => self.lie_in_a_snapshot(),
            8 => self.lie_in_a_report(),
            9 => self.say(RaftMessage::Heartbeat { commit: last.index }),
            10 => self.say(RaftMessage::Canvass {
                trial: false,
                handover: true,
                last,
                commit: last,
            }),
            _ => {
                let (relay, count) = (self.world.rng.random_range(0..7), self.near(1));
                self.forge_starts([(relay, count)])
            }
        }
    }
}

/// Whether the shard needed a repair. One message can leave followers in different states, as when
/// it comes during an election.
fn run(replicas: u8, seed: u64) -> Result<bool, Violation> {
    let mut liar = Liar::among(replicas, seed);
    let denounced_at = liar.world.rng.random_range(0..LIES);
    for lie in 0..LIES {
        if lie == denounced_at {
            liar.denounce(seed % 3);
        }
        liar.lie()?;
    }
    match liar.world.settle() {
        Err(Violation::Stuck(_)) => {
            let end = liar.world.checker.pages();
            for index in 1..replicas.into() {
                let node = liar.world.machines[index].node.as_ref();
                for round in node.map_or(Vec::new(), |it| it.disputed_rounds_from(RelayId(0))) {
                    liar.world.checker.note_deceived(index, round);
                }
            }
            liar.world.repair(end, 0);
            liar.world.settle().map(|()| true)
        }
        // The checker looks for this last. An even number may end a dispute by themselves.
        Err(Violation::Dissent) if replicas.is_multiple_of(2) => {
            let mut statuses = (1..=replicas.into()).filter_map(|index| liar.world.status(index));
            let is_over = statuses.all(|it| it.dissenters.is_empty());
            is_over.then_some(false).ok_or(Violation::Dissent)
        }
        outcome => outcome.map(|()| false),
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_that_were_told_random_lies_lose_nothing_and_seldom_need_a_repair() {
    assert_little_harm(5);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_of_six_that_were_told_random_lies_lose_nothing_and_seldom_need_a_repair() {
    assert_little_harm(6);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_of_four_that_were_told_random_lies_lose_nothing_and_seldom_need_a_repair() {
    assert_little_harm(4);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn shards_of_two_that_were_told_random_lies_lose_nothing() {
    crate::simulation::assert_each_passes(seeds(), |seed| run(2, seed).map(drop));
}

fn assert_little_harm(replicas: u8) {
    let outcomes = Vec::from_par_iter(seeds().into_par_iter().map(|it| (it, run(replicas, it))));
    let failures = Vec::from_iter(outcomes.iter().filter(|(_, outcome)| outcome.is_err()));
    assert!(
        failures.is_empty(),
        "{} failed: {failures:?}",
        failures.len()
    );
    let repaired = outcomes.iter().filter(|(_, it)| *it == Ok(true)).count();
    println!("{repaired} of {} needed a repair", outcomes.len());
    assert!(repaired <= outcomes.len().div_ceil(20));
}

/// In each, one follower alone is told that a round is committed, and the rest certify another.
#[test]
fn a_follower_that_alone_was_deceived_is_mended_by_a_repair() {
    assert_eq!(
        [3124, 10786].map(|it| run(5, it).map(drop)),
        [Ok(()), Ok(())]
    );
}

#[test]
fn a_follower_of_six_that_alone_was_deceived_needs_no_repair() {
    assert_eq!(run(6, 424), Ok(false));
}
