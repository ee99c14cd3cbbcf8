//! One altered relay that tries to choose which agents are in a page.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lantern_protocol::{Round, Signature};
use lantern_round::{Refusal, ToAgent};
use lantern_simulation::Frame;

use super::altered::{Sending, one_shard};
use super::review::published;
use super::*;

fn offered(world: &World, agent: usize) -> BTreeSet<Round> {
    BTreeSet::from_iter(world.agents[agent].offered.iter().map(|it| it.round()))
}

/// The leader keeps entries from two followers and its signatures from the other two, so that it
/// alone has the receipts. It sends them to all but agent 0.
#[test]
fn a_leader_cannot_keep_certified_receipts_from_one_agent() {
    let mut world = one_shard(30);
    let replicas = world.keys.directory.replicas(Shard(0)).to_vec();
    let starved = Vec::from_iter(replicas[3..].iter().map(|it| Party::Relay(it.0.into())));
    let withheld = Rc::new(Cell::new(0));
    let count = Rc::clone(&withheld);
    let hoarding = Sending(move |to, frame| {
        let is_kept = match &frame {
            Frame::Raft(_, message) => match raft_kind(message) {
                Some((0, 0 | 3)) => starved.contains(&to),
                Some((4 | 6, _)) => true,
                _ => false,
            },
            Frame::ToAgent(ToAgent::Receipt(_)) => to == Party::Agent(0),
            _ => false,
        };
        count.set(count.get() + u32::from(is_kept && matches!(frame, Frame::Raft(..))));
        Vec::from_iter((!is_kept).then_some((to, frame)))
    });
    world.alter(first_leader(&world), hoarding);
    world.run(30 * ROUND_MS);
    assert!(withheld.get() > 0);
    let pages = published(&world);
    let with_others = &pages & &offered(&world, 1);
    assert_eq!(&with_others - &offered(&world, 0), BTreeSet::new());
}

/// The tags of a replica's message and of the Raft message in it.
fn raft_kind(message: &[u8]) -> Option<(u8, u8)> {
    type Header = (
        u32,
        BTreeMap<RelayId, (u64, u64, Option<Signature>)>,
        u64,
        u8,
    );
    let ((.., kind), rest) = postcard::take_from_bytes::<Header>(message.get(1..)?).ok()?;
    let (_term, inner) = postcard::from_bytes::<(u64, u8)>(rest).unwrap_or_default();
    Some((kind, inner))
}

/// The liar is one of her sources of receipts. Every three seconds it says that it is two
/// rounds behind her last offer, which keeps its place. It tells of each receipt two pages late.
#[test]
fn a_replica_that_lags_on_purpose_cannot_keep_one_agent_from_offering() {
    for liar in 0..5 {
        let (mut world, claim) = (one_shard(31), Rc::new(Cell::new(None)));
        let (due, mut newest) = (Rc::clone(&claim), None);
        let lagging = Sending(move |to, frame| {
            let mut frames = Vec::new();
            match (to, frame) {
                (Party::Agent(0), Frame::ToAgent(ToAgent::Receipt(it))) => newest = Some(it),
                (Party::Agent(0), Frame::ToAgent(ToAgent::Published { shard, mut number })) => {
                    number.0 = number.0.saturating_sub(2);
                    frames.push((to, Frame::ToAgent(ToAgent::Published { shard, number })));
                }
                other => frames.push(other),
            }
            if let Some((round, mut it)) = due.take().zip(newest.clone()) {
                it.receipt.round = round;
                frames.push((Party::Agent(0), Frame::ToAgent(ToAgent::Receipt(it))));
            }
            frames
        });
        world.alter(world.keys.directory.replicas(Shard(0))[liar], lagging);
        world.run(1500);
        for _ in 0..20 {
            claim.set(offered(&world, 0).last().map(|last| Round(last.0 - 2)));
            world.run(3000);
        }
        let with_others = &published(&world) & &offered(&world, 1);
        let without = (&with_others - &offered(&world, 0)).len();
        assert_eq!(without, 0, "of {}", with_others.len());
    }
}

#[test]
fn a_leader_whose_clock_is_ahead_still_waits_for_a_resent_offer() {
    let plan = Plan {
        shards: 1,
        pace: 40,
        lanes: vec![2; 20],
        ..Plan::default()
    };
    let (mut world, late) = (running(&plan, 33), Rc::new(Cell::new(0)));
    let (leader, count) = (first_leader(&world), Rc::clone(&late));
    let counting = Sending(move |to, frame| {
        if let Frame::ToAgent(ToAgent::Refused { refusal, .. }) = frame {
            count.set(count.get() + u32::from(refusal == Refusal::Late));
        }
        vec![(to, frame)]
    });
    world.alter(leader, counting);
    world.set_clock(Party::Relay(leader.0.into()), 400);
    world.set_conditions(Conditions::LOSSY);
    world.run(30 * ROUND_MS);
    assert!(published(&world).len() >= 30);
    assert_eq!(late.get(), 0);
}
