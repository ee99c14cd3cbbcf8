//! One altered relay against the rules of docs/privacy.md. The committee's own tests have rules 1, 2 and 7.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use lantern_protocol::committee::{Duty, SignedDuty};
use lantern_relay_core::{Body, Output, Ready, ToPeer};
use lantern_round::{Invite, Refusal, Task, ToAgent};
use lantern_simulation::{Alteration, Frame};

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
        ..Plan::default()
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

/// Rule 3.
#[test]
fn a_leader_that_loses_pages_never_sees_a_column_come_back() {
    catches(Flaw::BelievesAborts, || {
        let mut world = one_shard(1);
        discarding(&mut world, 3);
        surge(&mut world, &mut StdRng::seed_from_u64(1));
        assert!(world.drains_within(100 * ROUND_MS));
        assert_saved_is_shown(&world);
        !world.has_repeated_a_column()
    });
}

/// Rule 3.
#[test]
fn a_leader_cannot_publish_anything_but_what_its_committee_chose() {
    for trick in 0..3 {
        let mut world = one_shard(2);
        let mut last = None;
        world.alter(
            first_leader(&world),
            Deciding(move |mut output| {
                if let Output::Propose {
                    pages, attestation, ..
                } = &mut output
                {
                    match trick {
                        0 => pages[1] = Bytes::from(vec![7; pages[1].len()]),
                        1 => *attestation = None,
                        _ => {
                            (*pages, *attestation) = last
                                .replace((pages.clone(), attestation.clone()))
                                .unwrap_or_default()
                        }
                    }
                }
                vec![output]
            }),
        );
        world.run(ROUND_MS);
        let published = |world: &World| world.logs.values().map(Vec::len).sum::<usize>();
        let before = published(&world);
        world.run(2 * ROUND_MS);
        assert_eq!(published(&world), before, "trick {trick}");
    }
}

/// Rule 4.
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

/// Rule 4. A helper cannot read a page and then lose it, because it is never shown one.
#[test]
fn no_column_reaches_a_helper_before_it_is_published() {
    struct Listening(Rc<RefCell<Vec<u8>>>);
    impl Alteration for Listening {
        fn receive(&mut self, _: Party, frame: Frame) -> Option<Frame> {
            if !matches!(frame, Frame::Raft(..)) {
                self.0
                    .borrow_mut()
                    .extend(postcard::to_stdvec(&frame).unwrap());
            }
            Some(frame)
        }
    }
    let (mut world, heard) = (one_shard(4), Rc::default());
    let helpers = (0..7)
        .map(RelayId)
        .filter(|relay| *relay != first_leader(&world));
    Vec::from_iter(helpers)
        .into_iter()
        .for_each(|it| world.alter(it, Listening(Rc::clone(&heard))));
    surge(&mut world, &mut StdRng::seed_from_u64(4));
    world.run(2 * ROUND_MS);
    let heard = heard.borrow();
    let heard = std::collections::HashSet::<&[u8]>::from_iter(heard.windows(16));
    assert!(heard.len() > 50_000);
    let mut columns = world
        .logs
        .values()
        .flatten()
        .flat_map(|page| page.columns());
    assert!(columns.all(|column| !heard.contains(&column[..16])));
}

/// Rule 5. As soon as it is seated, it invites one agent to a committee that does not exist.
#[test]
fn a_helper_cannot_draw_one_agent_away_from_the_committee() {
    struct Luring(Option<Duty>);
    impl Alteration for Luring {
        fn receive(&mut self, _: Party, frame: Frame) -> Option<Frame> {
            if let Frame::Round(ToPeer {
                body: Body::Seat(SignedDuty { mut duty, .. }),
                ..
            }) = frame
            {
                // Of two duties, agents take the one that sorts first.
                duty.seats.0[1..].sort();
                self.0 = Some(duty);
            }
            Some(frame)
        }

        fn send(&mut self, to: Party, frame: Frame) -> Vec<(Party, Frame)> {
            let is_true_invite = matches!(
                (to, &frame),
                (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(_)))
            );
            let lure = self.0.take().map(|duty| {
                ToAgent::Invite(Invite {
                    task: Task::Committee(duty),
                    wait_ms: 0,
                })
            });
            Vec::from_iter(
                lure.map(|it| (Party::Agent(0), Frame::ToAgent(it)))
                    .into_iter()
                    .chain((!is_true_invite).then_some((to, frame))),
            )
        }
    }
    catches(Flaw::TrustsOneHelper, || {
        let mut world = one_shard(5);
        world.alter(RelayId((first_leader(&world).0 + 1) % 7), Luring(None));
        world.run(ROUND_MS);
        world
            .agents
            .iter_mut()
            .for_each(|agent| agent.offered.clear());
        world.run(14 * ROUND_MS);
        let [victim, other] = [0, 1].map(|agent| &world.agents[agent].offered[..12]);
        victim == other
    });
}

/// Rule 5. This is the second half of the attack on tickets: the leader delays one agent's receipts.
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

/// Rule 6. A duty that it signs again unchanged is taken.
#[test]
fn a_leader_cannot_make_a_page_smaller_than_its_helpers_do() {
    let seated = |columns| {
        let (mut world, dealt) = (one_shard(7), Rc::new(RefCell::new(0)));
        let (leader, heard) = (first_leader(&world), Rc::clone(&dealt));
        let key = world.keys.relays[usize::from(leader.0)].clone();
        struct Shrinking(lantern_protocol::Identity, u16, Rc<RefCell<usize>>);
        impl Alteration for Shrinking {
            fn send(&mut self, to: Party, mut frame: Frame) -> Vec<(Party, Frame)> {
                if let Frame::Round(ToPeer {
                    body: Body::Seat(signed),
                    ..
                }) = &mut frame
                {
                    *signed = Duty {
                        columns: self.1,
                        ..signed.duty
                    }
                    .sign(&self.0);
                }
                vec![(to, frame)]
            }

            fn receive(&mut self, _: Party, frame: Frame) -> Option<Frame> {
                if let Frame::Round(ToPeer {
                    body: Body::Seated(it),
                    ..
                }) = &frame
                {
                    *self.2.borrow_mut() += usize::from(it.duty.columns == self.1);
                }
                Some(frame)
            }
        }
        world.alter(leader, Shrinking(key, columns, heard));
        world.run(10 * ROUND_MS);
        assert!(
            world
                .logs
                .values()
                .flatten()
                .all(|page| page.columns().len() == 6)
        );
        dealt.take()
    };
    assert_eq!(seated(4), 0);
    assert!(seated(6) >= 27);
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
                    Frame::Round(it) => {
                        postcard::from_bytes(&damage(postcard::to_stdvec(it).unwrap()))
                            .map(Frame::Round)
                    }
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

#[test]
fn a_helper_that_spoils_every_round_is_soon_passed_over() {
    let mut world = one_shard(8);
    let liar = RelayId((first_leader(&world).0 + 1) % 7);
    world.alter(
        liar,
        Deciding(|output| match output {
            Output::Peer(
                _,
                ToPeer {
                    body: Body::Committee(_),
                    ..
                },
            ) => Vec::new(),
            Output::Peer(
                to,
                ToPeer {
                    shard,
                    round,
                    body: Body::Ready(ready),
                },
            ) => {
                let body = Body::Ready(Ready {
                    took_ms: 0,
                    ..ready
                });
                vec![Output::Peer(to, ToPeer { shard, round, body })]
            }
            output => vec![output],
        }),
    );
    world.run(20 * ROUND_MS);
    let pages = |world: &World| world.logs.values().next().unwrap().len();
    let before = pages(&world);
    world.run(20 * ROUND_MS);
    assert_eq!(pages(&world) - before, 20);
}
