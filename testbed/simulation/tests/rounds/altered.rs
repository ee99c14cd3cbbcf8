//! One altered relay against the rules of docs/privacy.md.

use lantern_relay_core::Output;
use lantern_round::{Refusal, ToAgent, ToRelay};
use lantern_simulation::{Alteration, Frame};

use super::review::Receiving;
use super::*;

pub struct Deciding<F>(pub F);
pub struct Sending<F>(pub F);

impl<F: FnMut(Output) -> Vec<Output>> Alteration for Deciding<F> {
    fn decide(&mut self, output: Output) -> Vec<Output> {
        self.0(output)
    }
}

impl<F: FnMut(Party, Frame) -> Vec<(Party, Frame)>> Alteration for Sending<F> {
    fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
        self.0(to, frame)
    }
}

/// Asserts that `holds` is true of the real code, and false with the flaw planted in it.
pub fn catches(flaw: Flaw, holds: impl Fn() -> bool) {
    assert!(holds());
    let is_blind = planted::with(&[flaw], holds);
    assert!(!is_blind, "the test is blind to {flaw:?}");
}

pub fn one_shard(seed: u64) -> World {
    let plan = Plan {
        shards: 1,
        ..every_round()
    };
    running(&plan, seed)
}

/// A leader that reads each page, and tells the agents that the round failed. It
/// publishes one page in `publishes`.
pub fn discarding(world: &mut World, publishes: u64) {
    world.alter(
        first_leader(world),
        Deciding(move |output| match output {
            Output::Propose { shard, round, .. } if round.0 % publishes != 0 => {
                vec![Output::Agents(ToAgent::Refused {
                    shard,
                    round,
                    refusal: Refusal::Aborted,
                })]
            }
            output => vec![output],
        }),
    );
}

#[test]
fn a_leader_that_loses_pages_never_sees_a_column_come_back() {
    let mut world = one_shard(1);
    discarding(&mut world, 3);
    surge(&mut world, &mut StdRng::seed_from_u64(1));
    assert!(world.drains_within(100 * ROUND_MS));
    assert_saved_is_shown(&world);
    assert!(!world.has_repeated_a_column());

    // An offer that did come twice would be noticed.
    let mut first = None;
    let repeating = Receiving(move |from, mut frame| {
        if let (Party::Agent(0), Frame::ToRelay(ToRelay::Offer { offer, .. })) = (from, &mut frame)
        {
            *offer = first.get_or_insert(offer.clone()).clone();
        }
        Some(frame)
    });
    world.alter(world.leader(Shard(0)).unwrap(), repeating);
    world.run(3 * ROUND_MS);
    assert!(world.has_repeated_a_column());
}

#[test]
fn a_leader_cannot_lose_just_the_rounds_that_have_real_columns() {
    for publishes in [2, 3] {
        let mut world = one_shard(9);
        // Past midnight, across which no copy can be made.
        world.run(20 * ROUND_MS);
        discarding(&mut world, publishes);
        for person in 0..6 {
            world.agents[0].send("Meeting at six", Priority::Bulk, [person], world.now_ms);
            assert!(world.drains_within(5 * ROUND_MS));
            world.run(ROUND_MS * u64::from(person));
        }
    }
}

#[test]
fn a_replica_that_holds_back_one_agents_receipts_changes_nothing_that_she_does() {
    let liar = first_leader(&one_shard(6));
    catches(Flaw::HearsOneReplica, || {
        (6..10).all(|seed| {
            let mut world = one_shard(seed);
            world.alter(
                liar,
                Sending(|to, frame| match (to, &frame) {
                    (Party::Agent(0), Frame::ToAgent(ToAgent::Receipt(_))) => Vec::new(),
                    _ => vec![(to, frame)],
                }),
            );
            let is_prompt = (0..5).all(|_| lone_wait_ms(&mut world, 0) <= 3 * ROUND_MS / 2);
            let agent = &world.agents[0];
            is_prompt && agent.fates.keys().all(|it| agent.shown(it).1 == 1)
        })
    });
}

#[test]
fn a_relay_that_damages_its_frames_at_random_costs_only_time() {
    for_each_seed("0..6", |seed| {
        let (mut world, mut rng) = (one_shard(seed), StdRng::seed_from_u64(seed));
        surge(&mut world, &mut rng);
        world.alter(
            RelayId(seed as u16 % 7),
            Sending(move |to, frame| {
                let mut damage = |mut bytes: Vec<u8>| {
                    let near_the_start = bytes.len().min([24, usize::MAX][rng.random_range(0..2)]);
                    if rng.random_ratio(1, 40) {
                        bytes[rng.random_range(0..near_the_start)] = rng.random();
                    }
                    bytes
                };
                let damaged = match &frame {
                    Frame::ToAgent(it) => {
                        postcard::from_bytes(&damage(postcard::to_stdvec(it).unwrap()))
                            .map(Frame::ToAgent)
                    }
                    _ => Ok(frame),
                };
                Vec::from_iter(damaged.map(|frame| (to, frame)))
            }),
        );
        assert!(world.drains_within(200 * ROUND_MS));
        assert_saved_is_shown(&world);
        assert!(!world.has_repeated_a_column());
    });
}
