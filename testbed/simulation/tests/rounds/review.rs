//! Attempts on the argument of docs/privacy.md, which journal/round-review.md goes through.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashSet};
use std::rc::Rc;

use lantern_protocol::{Bucket, Round};
use lantern_relay_core::Output;
use lantern_round::{Refusal, ToAgent, ToRelay};
use lantern_simulation::{Agent, Alteration, Frame};

use super::altered::{Deciding, catches, discarding, one_shard};
use super::*;

pub struct Receiving<F>(pub F);

impl<F: FnMut(Party, Frame) -> Option<Frame>> Alteration for Receiving<F> {
    fn receive(&mut self, from: Party, frame: Frame) -> Option<Frame> {
        self.0(from, frame)
    }
}

pub fn relays(world: &World) -> Vec<RelayId> {
    Vec::from_iter(world.keys.directory.relays.iter().map(|it| it.id))
}

pub fn follower(world: &World) -> RelayId {
    world.keys.directory.replicas(Shard(0))[1]
}

pub fn published(world: &World) -> BTreeSet<Round> {
    BTreeSet::from_iter(world.logs[&Bucket(0)].iter().map(|it| it.header.round))
}

/// A copy that kept its proof or its text's ciphertext would be as telling as a whole column.
#[test]
fn no_part_of_a_lost_column_comes_back() {
    let (mut world, seen) = (one_shard(21), Rc::new(RefCell::new(Vec::new())));
    let read = Rc::clone(&seen);
    let losing = Deciding(move |output| {
        if let Output::Propose { round, pages, .. } = &output {
            read.borrow_mut().extend(pages.concat());
            if round.0 % 3 == 0 {
                return Vec::new();
            }
        }
        vec![output]
    });
    world.alter(first_leader(&world), losing);
    surge(&mut world, &mut StdRng::seed_from_u64(21));
    world.run(30 * ROUND_MS);
    assert!(world.drains_within(0));
    let (seen, mut runs) = (seen.borrow(), HashSet::new());
    assert!(seen.len() > 50_000);
    assert!(seen.windows(8).all(|run| runs.insert(run)));
}

/// The leader gets a damaged or stale copy of what one agent sent.
#[test]
fn an_agent_that_garbles_her_offers_stops_no_round() {
    for_each_seed("0..3", |seed| {
        let mut world = one_shard(seed);
        for relay in relays(&world) {
            let mut rng = StdRng::seed_from_u64(seed << 8 | u64::from(relay.0));
            let mut last = None;
            let garbling = Receiving(move |from, mut frame| {
                if let (Party::Agent(0), Frame::ToRelay(ToRelay::Offer { offer, .. })) =
                    (from, &mut frame)
                {
                    let mut bytes = postcard::to_stdvec(offer).unwrap();
                    let at = rng.random_range(0..bytes.len());
                    match rng.random_range(0..8) {
                        0 => bytes[at] = rng.random(),
                        1 => bytes[at % 24] = rng.random_range(0..4),
                        2 => bytes = last.replace(bytes)?,
                        _ => {}
                    }
                    *offer = postcard::from_bytes(&bytes).ok()?;
                }
                Some(frame)
            });
            world.alter(relay, garbling);
        }
        surge(&mut world, &mut StdRng::seed_from_u64(seed));
        world.run(30 * ROUND_MS);
        let rounds = published(&world);
        assert!(rounds.len() >= 30);
        assert_eq!(
            rounds.last().unwrap().0 - rounds.first().unwrap().0 + 1,
            rounds.len() as u64
        );
        let mut others = world.agents[1..].iter().flat_map(|it| it.fates.values());
        assert!(others.all(|fate| fate.1.is_some()));
    });
}

/// Lost pages and false aborts reach the half of an agent that knows what is real.
#[test]
fn an_altered_leader_sees_the_same_traffic_with_and_without_alerts() {
    catches(Flaw::SlowWhenBusy, || {
        let [idle, busy] = [false, true].map(|is_busy| {
            let mut world = one_shard(23);
            discarding(&mut world, 3);
            if is_busy {
                surge(&mut world, &mut StdRng::seed_from_u64(23));
            }
            world.run(15 * ROUND_MS);
            world.traffic().to_vec()
        });
        idle == busy
    });
}

/// The leader delays every receipt, and tells one agent that the round failed.
#[test]
fn a_false_abort_does_not_make_one_chosen_agent_offer_again() {
    struct Delaying(Option<Output>);
    impl Alteration for Delaying {
        fn decide(&mut self, output: Output) -> Vec<Output> {
            let Output::Propose { shard, round, .. } = output else {
                return vec![output];
            };
            let abort = Output::Agents(ToAgent::Refused {
                shard,
                round,
                refusal: Refusal::Aborted,
            });
            Vec::from_iter(self.0.replace(output).into_iter().chain([abort]))
        }

        fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
            let is_abort = matches!(frame, Frame::ToAgent(ToAgent::Refused { .. }));
            Vec::from_iter((!is_abort || to == Party::Agent(0)).then_some((to, frame)))
        }
    }
    let mut world = one_shard(24);
    world.alter(first_leader(&world), Delaying(None));
    for agent in &mut world.agents[..2] {
        agent.send("Meeting at six", Priority::Bulk, [0], world.now_ms);
    }
    world.run(6 * ROUND_MS);
    let times_shown = |agent: &Agent| agent.shown(agent.fates.keys().next().unwrap()).1;
    let [chosen, other] = [0, 1].map(|agent| times_shown(&world.agents[agent]));
    assert!(chosen == other && other > 0, "{chosen} and {other}");
}

/// What still shows: the Raft entry holds the pages in the clear.
#[test]
fn a_follower_reads_a_page_before_it_is_published() {
    let (mut world, heard) = (one_shard(25), Rc::new(RefCell::new(Vec::new())));
    let entries = Rc::clone(&heard);
    let listening = Receiving(move |_, frame| {
        if let Frame::Raft(_, message) = &frame {
            entries.borrow_mut().extend_from_slice(message);
        }
        Some(frame)
    });
    world.alter(follower(&world), listening);
    world.run(ROUND_MS);
    let (before, mut known) = (published(&world), 0);
    while published(&world) == before {
        known = heard.borrow().len();
        world.run(10);
    }
    let start = &world.logs[&Bucket(0)].last().unwrap().body[..16];
    assert!(heard.borrow()[..known].windows(16).any(|it| it == start));
}

#[test]
fn an_agent_that_offers_at_once_stops_no_round() {
    let mut world = one_shard(26);
    world.set_conditions(Conditions::LOOPBACK);
    world.probe_as(0);
    world.run(ROUND_MS / 2);
    let before = published(&world).len();
    world.run(9 * ROUND_MS);
    assert_eq!(published(&world).len() - before, 9);
}
