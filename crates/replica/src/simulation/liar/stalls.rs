//! A leader that keeps its heartbeats going, and publishes nothing or publishes late.

use bytes::Bytes;
use lantern_protocol::planted::{self, Flaw};

use super::leader::{Liar, SIZES};
use crate::chain::Command;
use crate::message::{Body, Envelope, RaftMessage};
use crate::planted::{BUG, Bug};
use crate::position::Position;
use crate::simulation::network::Packet;
use crate::simulation::scenarios::{Outcome, running_among};
use crate::simulation::world::ROUND_MS;

pub fn idle(liar: &mut Liar, for_ms: u64) {
    for _ in 0..for_ms / 100 {
        liar.say(RaftMessage::Heartbeat { commit: 0 }).unwrap();
        liar.world.run_for(80).unwrap();
    }
}

/// Of 16 rounds from before a new directory, how many are published after it. `early` of the
/// followers were given them in time.
fn held_rounds_published(replicas: u8, flaws: &[Flaw], early: usize) -> u64 {
    planted::with(flaws, || {
        let mut liar = Liar::among(replicas, 1);
        let (before, last) = (liar.world.checker.pages(), liar.report.last);
        let mut held = Vec::new();
        for _ in 0..16 {
            let proposal = liar.proposal(0, 1, Bytes::new());
            held.push(Command::Publish(proposal));
            liar.audience = (1..=early).collect();
            liar.append(held.last().unwrap().clone(), 0).unwrap();
            liar.audience = (1..replicas.into()).collect();
            idle(&mut liar, ROUND_MS);
        }
        liar.denounce(0);
        idle(&mut liar, 3_500);
        liar.report.last = last;
        held.into_iter().for_each(|it| liar.commit(it).unwrap());
        idle(&mut liar, 3_000);
        let published = liar.world.checker.pages() - before;
        // A follower that was told of a false commit needs a repair, which `forks` has.
        if early == 0 {
            liar.world.settle().unwrap();
        }
        published
    })
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn rounds_that_were_held_past_a_revocation_are_not_published() {
    for replicas in SIZES {
        let as_released = [Flaw::KeepsIdleLeader, Flaw::TakesHeldRounds];
        assert_eq!(held_rounds_published(replicas, &as_released, 0), 16);
        // A majority must be left that lacks them.
        for early in 0..=usize::from(replicas > 4) {
            assert_eq!(held_rounds_published(replicas, &[], early), 0);
            // The liar is also passed over, which could hide that its rounds would be taken.
            assert_eq!(held_rounds_published(replicas, &as_released[..1], early), 0);
        }
    }
}

#[test]
fn rounds_that_hide_a_revocation_are_never_published() {
    for replicas in SIZES {
        let committed = |flaws: &[Flaw]| {
            planted::with(flaws, || {
                let mut liar = Liar::among(replicas, 1);
                liar.denounce(0);
                let before = liar.chain_of(1).next_page;
                for _ in 0..4 {
                    liar.publish(1, 1).unwrap();
                    idle(&mut liar, ROUND_MS);
                }
                liar.chain_of(1).next_page - before
            })
        };
        assert_eq!(committed(&[Flaw::TakesHeldRounds]), 4);
        assert_eq!(committed(&[]), 0);
    }
}

#[test]
fn an_honest_leader_drops_a_round_that_went_stale_while_it_was_cut_off() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut world = running_among(replicas, 1);
        let count = world.machines.len();
        (0..replicas.into()).for_each(|index| world.network.isolate(&[index], count));
        world.run_for(20_000)?;
        world.network.heal();
        world.publish(3, 5_000)?;
        world.settle()
    })
}

#[test]
fn a_leader_that_publishes_nothing_is_replaced_and_cannot_take_the_lead_back() {
    for replicas in SIZES {
        let pages = |flaws: &[Flaw]| {
            planted::with(flaws, || {
                let mut liar = Liar::among(replicas, 1);
                liar.world.proposing = true;
                idle(&mut liar, 7_000);
                let before = liar.world.checker.pages();
                for _ in 0..10 {
                    liar.report.term += 5;
                    let last = Position {
                        index: u32::MAX.into(),
                        term: liar.report.term - 1,
                    };
                    let (trial, handover, commit) = (false, true, Position::default());
                    liar.say(RaftMessage::Canvass {
                        trial,
                        handover,
                        last,
                        commit,
                    })
                    .unwrap();
                    idle(&mut liar, 2 * ROUND_MS);
                }
                liar.world.checker.pages() - before
            })
        };
        assert!(pages(&[]) >= 20);
        // The limits on terms could hide that it is not passed over.
        BUG.set(Some(Bug::BelievesAnyTerm));
        assert_eq!(pages(&[Flaw::KeepsIdleLeader]), 0);
        assert!(pages(&[]) >= 20);
        BUG.set(None);
    }
}

#[test]
fn replicas_that_were_passed_over_lead_again_when_no_other_can() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut world = running_among(replicas, 1);
        world.proposing = false;
        world.run_for(16_000)?;
        assert_eq!(world.leader(), Some(2));
        world.proposing = true;
        (2..2 + usize::from(replicas - 1) / 2).for_each(|index| world.kill(index));
        world.publish(3, 8_000)?;
        world.settle()
    })
}

/// Its term is then above the leader's, so it ignores the leader, and only an election can bring it back.
#[test]
fn a_replica_that_was_passed_over_and_stood_in_vain_follows_again() -> Outcome {
    SIZES.into_iter().try_for_each(|replicas| {
        let mut world = running_among(replicas, 1);
        world.proposing = false;
        world.run_for(16_000)?;
        assert_eq!(world.leader(), Some(2));
        world.proposing = true;
        let mut envelope = loop {
            world.run_for(1)?;
            if let Some(packet) = world.network.receive(u64::MAX).filter(|it| it.from == 2) {
                break Envelope::decode(&packet.bytes).unwrap();
            }
        };
        let term = world.machines[2].node.as_ref().unwrap().report().term;
        let message = RaftMessage::TakeOver;
        envelope.body = Body::Raft { term, message };
        // Of four, only the last leader is passed over.
        let (from, to, bytes) = (2, usize::from(replicas == 4), envelope.encode());
        world.network.deliver_at(Packet { from, to, bytes }, 0);
        world.run_for(5_000)?;
        assert!(!world.status(to).unwrap().current);
        let before = world.checker.pages();
        world.run_for(30_000)?;
        assert!(world.status(to).unwrap().current);
        assert_ne!(world.leader(), Some(to));
        assert!(world.checker.pages() - before >= 28_000 / ROUND_MS);
        Ok(())
    })
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_that_was_passed_over_can_force_an_election_only_twice_a_minute() {
    for replicas in SIZES {
        let mut liar = Liar::among(replicas, 1);
        liar.world.proposing = true;
        idle(&mut liar, 7_000);
        let (mut leader, mut elections) = (liar.world.leader(), 0);
        for _ in 0..1_000 {
            liar.report.term += 5;
            let (index, commit) = (0, 0);
            liar.say(RaftMessage::Appended { index, commit }).unwrap();
            liar.world.run_for(100).unwrap();
            let now = liar.world.leader().or(leader);
            elections += usize::from(std::mem::replace(&mut leader, now) != now);
        }
        assert!((1..=4).contains(&elections), "{elections}");
    }
}
