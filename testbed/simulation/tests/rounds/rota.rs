//! A rota with more lanes than fit in a page, against one altered replica.

use lantern_protocol::{Round, SignedDirectory};
use lantern_relay_core::Output;
use lantern_round::{Invite, Offer, Refusal, Task, ToAgent, ToRelay};
use lantern_sending::Trouble;
use lantern_simulation::{Alteration, Frame};

use super::review::follower;
use super::*;

/// Each organizer's two lanes come round in so many rounds.
const CYCLE: u64 = 4;

fn rota(shards: u16) -> World {
    let plan = Plan {
        shards,
        buckets: shards,
        pace: 4,
        lanes: vec![2; 8],
        ..Plan::default()
    };
    let mut world = running(&plan, 1);
    world.run(4 * CYCLE * ROUND_MS);
    world
}

fn troubles(world: &World) -> Vec<Vec<Trouble>> {
    Vec::from_iter(world.agents.iter().map(|it| it.troubles(world.now_ms)))
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Theft {
    Offer,
    LastColumn,
    Round,
    Lanes,
    None,
}

/// A leader that robs agent 0 and says nothing. It remembers the round of her last offer.
struct Thief(Theft, Round);

impl Alteration for Thief {
    fn receive(&mut self, from: Party, mut frame: Frame) -> Option<Frame> {
        if let (Party::Agent(0), Frame::ToRelay(ToRelay::Offer { round, offer, .. })) =
            (from, &mut frame)
            && let Offer::Columns(columns) = offer
        {
            self.1 = *round;
            let mut bytes = columns.to_vec();
            match self.0 {
                Theft::Offer => bytes.clear(),
                Theft::LastColumn => *bytes.last_mut().unwrap() ^= 1,
                _ => {}
            }
            *columns = bytes.into();
        }
        Some(frame)
    }

    fn decide(&mut self, output: Output) -> Vec<Output> {
        match output {
            Output::Propose { round, .. } if (self.0, self.1) == (Theft::Round, round) => vec![],
            _ => vec![output],
        }
    }

    fn send(&mut self, to: Party, mut frame: Frame) -> Vec<(Party, Frame)> {
        if let Frame::ToAgent(ToAgent::Invite(Invite { task, .. })) = &mut frame
            && (to, self.0) == (Party::Agent(0), Theft::Lanes)
        {
            task.lanes = 0;
        }
        vec![(to, frame)]
    }
}

#[test]
#[should_panic(expected = "open bug: leader-drops-an-organizer")]
fn an_organizer_whose_columns_a_leader_drops_gets_her_alert_out_through_another() {
    let drains_despite = |theft| {
        let mut world = rota(1);
        world.alter(first_leader(&world), Thief(theft, Round(0)));
        world.agents[0].send("Meeting", Priority::Bulk, 0..1, world.now_ms);
        world.drains_within(40 * CYCLE * ROUND_MS)
    };
    assert!(drains_despite(Theft::None));
    assert!(
        drains_despite(Theft::Offer),
        "open bug: leader-drops-an-organizer"
    );
}

#[test]
fn an_organizer_whose_columns_a_leader_drops_is_told_so_while_it_lasts() {
    for theft in [Theft::Offer, Theft::LastColumn, Theft::Round, Theft::Lanes] {
        let mut world = rota(1);
        world.alter(first_leader(&world), Thief(theft, Round(0)));
        world.run(4 * CYCLE * ROUND_MS);
        let expected = match theft {
            Theft::Lanes => [Trouble::Stalled(vec![Shard(0)])],
            _ => [Trouble::LeftOut(vec![Shard(0)])],
        };
        for _ in 0..2 * CYCLE {
            assert_eq!(troubles(&world)[0], expected, "{theft:?}");
            world.run(ROUND_MS);
        }
        if theft != Theft::Round {
            assert!(troubles(&world)[1..].iter().all(Vec::is_empty));
        }
        world.alter(first_leader(&world), Thief(Theft::None, Round(0)));
        world.run(5 * CYCLE * ROUND_MS);
        assert!(troubles(&world).iter().all(Vec::is_empty), "{theft:?}");
    }
}

#[test]
fn a_stall_and_changes_of_leader_blame_nobody_afterwards() {
    let mut world = rota(1);
    let replicas = world.keys.directory.replicas(Shard(0)).to_vec();
    for relay in &replicas[1..] {
        world.pause((*relay).into(), 10 * ROUND_MS);
    }
    world.run(11 * ROUND_MS);
    for _ in 0..3 {
        for _ in 0..4 * CYCLE {
            world.run(ROUND_MS);
            let mut all = troubles(&world).into_iter().flatten();
            assert!(all.all(|it| matches!(it, Trouble::Stalled(_))));
        }
        assert!(troubles(&world).iter().all(Vec::is_empty));
        world.crash(world.leader(Shard(0)).unwrap().into(), ROUND_MS);
    }
}

/// It invites agent 0 to each round of shard 0 long before the leader does, and calls her offers late.
struct Luring(SignedDirectory, Round);

impl Alteration for Luring {
    fn act(&mut self, now_ms: u64) -> Vec<Output> {
        let round = self.0.next_round(Shard(0), now_ms + 2 * ROUND_MS);
        if std::mem::replace(&mut self.1, round) == round {
            return Vec::new();
        }
        let task = Task {
            shard: Shard(0),
            round,
            directory: 1,
            lanes: 2,
        };
        let late = ToAgent::Refused {
            shard: Shard(0),
            round: Round(round.0 - 1),
            refusal: Refusal::Late,
        };
        let frames = [late, ToAgent::Invite(Invite { task, wait_ms: 0 })];
        Vec::from(frames.map(|it| Output::Agent(self.0.organizers[0].card.signing, it)))
    }
}

fn lured(shards: u16) -> World {
    let mut world = rota(shards);
    let luring = Luring(world.keys.directory.clone(), Round(0));
    world.alter(follower(&world), luring);
    world
}

#[test]
fn a_replica_that_does_not_lead_cannot_take_her_turns_by_inviting_her_first() {
    let mut world = lured(1);
    world.run(4 * CYCLE * ROUND_MS);
    for _ in 0..10 {
        assert!(lone_wait_ms(&mut world, 0) <= (CYCLE + 1) * ROUND_MS);
    }
    assert_eq!(troubles(&world)[0], []);
}

#[test]
fn one_relays_word_that_her_offers_are_late_takes_none_of_her_lanes() {
    let mut world = lured(2);
    for _ in 0..8 * CYCLE {
        world.run(ROUND_MS);
        assert_eq!(world.agents[0].lanes_in_use(), None);
    }
}

#[test]
fn a_change_of_leader_that_puts_off_her_turn_is_no_stall() {
    let plan = Plan {
        shards: 1,
        buckets: 1,
        pace: 1,
        lanes: vec![1; 12],
        members: 1,
        ..Plan::default()
    };
    let mut world = running(&plan, 1);
    (0..7).for_each(|relay| world.sever(11, RelayId(relay)));
    for rounds in [40, 60, 80] {
        for _ in 0..rounds {
            world.run(ROUND_MS);
            let mut all = troubles(&world).into_iter().take(11).flatten();
            assert_eq!(all.find(|it| *it != Trouble::Starting), None);
        }
        world.pause(world.leader(Shard(0)).unwrap().into(), ROUND_MS);
    }
}
