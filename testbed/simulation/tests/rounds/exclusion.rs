//! One altered relay that tries to choose which agents are in a page, or to probe without end.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lantern_protocol::Round;
use lantern_relay_core::{Body, ToPeer};
use lantern_round::{Refusal, ToAgent, ToRelay};
use lantern_simulation::{Alteration, Frame};

use super::altered::{Sending, one_shard};
use super::review::{follower, published, relays, round_of_step};
use super::*;

fn offered(world: &World, agent: usize) -> BTreeSet<Round> {
    BTreeSet::from_iter(world.agents[agent].offered.iter().map(|it| it.round()))
}

/// Keeps its comparison of keys from all seats but one until offers have closed, and never invites agent 0.
fn run_with_late_comparison(world: &mut World, liar: RelayId, rounds: u64) {
    let (clock, directory) = (Rc::new(Cell::new(0)), world.keys.directory.clone());
    let (now_ms, leader) = (Rc::clone(&clock), first_leader(world).0.into());
    let (mut held, mut told) = (Vec::new(), BTreeSet::new());
    let holding = Sending(move |to, mut frame| {
        let closed_ms = |round| directory.offer_time_ms(Shard(0), round) + 3 * ROUND_MS / 4 + 20;
        if let Frame::Round(ToPeer {
            body: Body::Ready(ready),
            ..
        }) = &mut frame
        {
            ready.took_ms = 0;
        }
        match (to, &frame, round_of_step(&frame, "Compare")) {
            (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(_)), _) => {}
            (_, _, Some(round)) if to != Party::Relay(leader) && !told.insert(round) => {
                held.push((closed_ms(round), to, frame))
            }
            _ => held.push((0, to, frame)),
        }
        let due = held.extract_if(.., |it| it.0 <= now_ms.get());
        Vec::from_iter(due.map(|(_, to, frame)| (to, frame)))
    });
    world.alter(liar, holding);
    for _ in 0..rounds * ROUND_MS / 10 {
        clock.set(world.now_ms);
        world.run(10);
    }
}

/// Rule 5.
#[test]
fn a_helper_cannot_keep_one_agent_from_being_invited() {
    let mut world = one_shard(26);
    let liar = follower(&world);
    run_with_late_comparison(&mut world, liar, 20);
    let with_others = &published(&world) & &offered(&world, 1);
    assert!(with_others.len() >= 20);
    assert_eq!(&with_others - &offered(&world, 0), BTreeSet::new());
}

/// Rules 4 and 5.
#[test]
fn a_leader_cannot_get_a_page_by_making_every_offer_late() {
    let mut world = one_shard(27);
    world.run(ROUND_MS / 10);
    let (liar, before) = (first_leader(&world), published(&world));
    world.agents[1].send("Bailiffs at six", Priority::Express, [0], world.now_ms);
    run_with_late_comparison(&mut world, liar, 10);
    let pages = (&published(&world) - &before).len();
    assert!(pages >= 8);
    assert!(world.drains_within(0), "{pages} pages left her out");
}

/// An agent halves her lanes if two relays call her offers late, and the liar is one.
#[test]
fn a_seat_that_stops_a_round_cannot_make_honest_seats_call_offers_late() {
    let (mut world, late) = (one_shard(29), Rc::new(Cell::new(0)));
    for relay in relays(&world) {
        let late = Rc::clone(&late);
        let counting = Sending(move |to, frame| {
            if let Frame::ToAgent(ToAgent::Refused { refusal, .. }) = frame {
                late.set(late.get() + u32::from(refusal == Refusal::Late));
            }
            vec![(to, frame)]
        });
        world.alter(relay, counting);
    }
    let spoiling = Sending(|to, mut frame| {
        if round_of_step(&frame, "Orders(3)").is_some()
            && let Frame::Round(ToPeer { body, .. }) = &mut frame
        {
            *body = Body::Committee(postcard::from_bytes(&[2]).unwrap());
        }
        vec![(to, frame)]
    });
    world.alter(first_leader(&world), spoiling);
    world.run(3 * ROUND_MS);
    assert_eq!(late.get(), 0);
}

/// Rule 5. The leader keeps entries from two followers and its signatures from the other two, so that it
/// alone has the receipts. It sends them to all but agent 0.
#[test]
fn a_leader_cannot_keep_certified_receipts_from_one_agent() {
    let mut world = one_shard(30);
    let replicas = world.keys.directory.replicas(Shard(0)).to_vec();
    let starved = Vec::from_iter(replicas[3..].iter().map(|it| Party::Relay(it.0.into())));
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
        Vec::from_iter((!is_kept).then_some((to, frame)))
    });
    world.alter(first_leader(&world), hoarding);
    world.run(30 * ROUND_MS);
    let pages = published(&world);
    let with_others = &pages & &offered(&world, 1);
    assert_eq!(&with_others - &offered(&world, 0), BTreeSet::new());
}

/// The tags of a replica's message and of the Raft message in it.
fn raft_kind(message: &[u8]) -> Option<(u8, u8)> {
    type Header = (u32, BTreeMap<RelayId, (u64, u64)>, u64, u8);
    let ((.., kind), rest) =
        postcard::take_from_bytes::<Header>(message.strip_prefix(&[3])?).ok()?;
    let (_term, inner) = postcard::from_bytes::<(u64, u8)>(rest).unwrap_or_default();
    Some((kind, inner))
}

/// Rule 5. One helper is seated just after the offer time, and closes at once. The leader's own report
/// then decides for each agent. The clocks stand in for a leader that times each message.
#[test]
fn a_leader_cannot_make_one_helper_close_before_the_offers_come() {
    struct Deaf;
    impl Alteration for Deaf {
        fn receive(&mut self, from: Party, mut frame: Frame) -> Option<Frame> {
            if let (Party::Agent(0), Frame::ToRelay(ToRelay::Offer { offer, .. })) =
                (from, &mut frame)
            {
                *offer = lantern_round::Offer::Columns(Default::default());
            }
            Some(frame)
        }
    }
    let mut world = one_shard(32);
    let (leader, helper) = (first_leader(&world), follower(&world));
    world.set_conditions(Conditions::LOOPBACK);
    world.alter(leader, Deaf);
    world.set_clock(Party::Relay(leader.0.into()), -1450);
    world.set_clock(Party::Relay(helper.0.into()), 20);
    world.run(2 * ROUND_MS);
    for _ in 0..12 {
        for agent in &mut world.agents[..2] {
            agent.send("Bailiffs at six", Priority::Express, [0], world.now_ms);
        }
        world.run(3 * ROUND_MS);
    }
    let [victim, other] = [0, 1].map(|agent| {
        let agent = &world.agents[agent];
        Vec::from_iter(agent.fates.keys().map(|it| agent.shown(it).0))
    });
    let apart = victim.iter().zip(&other).filter(|(a, b)| a != b).count();
    assert_eq!(apart, 0, "of {}", other.iter().flatten().count());
}

/// Rule 5. The liar is one of her sources of receipts. Every three seconds it says that it is two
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

/// Rule 5. If an honest helper left the slowest agents behind, a leader that seats it would have the
/// deciding report for each of them.
#[test]
fn a_helper_whose_clock_is_ahead_still_waits_for_a_resent_offer() {
    let plan = Plan {
        shards: 1,
        lanes: vec![2; 20],
        ..Plan::default()
    };
    let (mut world, late) = (running(&plan, 33), Rc::new(Cell::new(0)));
    let (helper, count) = (follower(&world), Rc::clone(&late));
    let counting = Sending(move |to, frame| {
        if let Frame::ToAgent(ToAgent::Refused { refusal, .. }) = frame {
            count.set(count.get() + u32::from(refusal == Refusal::Late));
        }
        vec![(to, frame)]
    });
    world.alter(helper, counting);
    world.set_clock(Party::Relay(helper.0.into()), 400);
    world.set_conditions(Conditions::LOSSY);
    world.run(30 * ROUND_MS);
    assert!(published(&world).len() >= 30);
    assert_eq!(late.get(), 0);
}
