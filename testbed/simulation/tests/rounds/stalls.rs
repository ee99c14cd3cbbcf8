//! Shards whose replicas are well, and whose rounds fail or carry no offer.

use lantern_protocol::{Bucket, Round};
use lantern_simulation::{Alteration, Frame};

use super::*;

fn one_shard(relays: u16) -> World {
    running(&plan_of_one_shard(relays), 1)
}

fn plan_of_one_shard(relays: u16) -> Plan {
    Plan {
        relays,
        shards: 1,
        buckets: 1,
        lanes: vec![2, 2, 2],
        ..Plan::default()
    }
}

fn pages_in(world: &mut World, rounds: u64) -> usize {
    let before = world.logs[&Bucket(0)].len();
    world.run(rounds * ROUND_MS);
    world.logs[&Bucket(0)].len() - before
}

#[test]
fn an_agent_that_cannot_reach_the_leader_directly_is_served() {
    let mut world = one_shard(3);
    world.sever(0, first_leader(&world));
    let wait_ms = lone_wait_ms(&mut world, 0);
    assert!(wait_ms <= 10 * ROUND_MS);
    for _ in 0..20 {
        assert!(lone_wait_ms(&mut world, 0) <= 3 * ROUND_MS);
        world.run(ROUND_MS);
    }
}

#[test]
fn agents_that_are_each_cut_from_another_replica_are_all_served() {
    let mut world = one_shard(3);
    (0..3).for_each(|it| world.sever(it, RelayId(it as u16)));
    for agent in [0, 1, 2, 2, 1, 0] {
        let wait_ms = lone_wait_ms(&mut world, agent);
        assert!(wait_ms <= 20 * ROUND_MS);
    }
}

#[test]
fn alerts_are_saved_while_a_lone_replicas_successor_copies_the_archive() {
    /// Never gets the oldest page.
    struct Copying(Vec<u8>);
    impl Alteration for Copying {
        fn receive(&mut self, _: Party, frame: Frame) -> Option<Frame> {
            let has_it = |bytes: &[u8]| bytes.windows(self.0.len()).any(|it| it == self.0);
            (!matches!(&frame, Frame::Raft(_, it) if has_it(it))).then_some(frame)
        }
    }
    let mut plan = plan_of_one_shard(2);
    plan.replicas = Some(1);
    let mut world = running(&plan, 1);
    world.run(110 * ROUND_MS);
    let old = first_leader(&world);
    let (new, directory) = (RelayId(1 - old.0), world.keys.directory.clone());
    let mut next = directory.successor(Round(world.next_round(Shard(0)).0 + 4));
    next.shards[0] = vec![new];
    world.alter(new, Copying(world.logs[&Bucket(0)][0].body[..32].to_vec()));
    world.amend(next);
    world.run(6 * ROUND_MS);
    assert!(pages_in(&mut world, 3) >= 2 && world.leader(Shard(0)) == Some(old));
    let wait_ms = lone_wait_ms(&mut world, 0);
    assert!(wait_ms <= 3 * ROUND_MS);
}

#[test]
fn rounds_go_on_with_two_wrong_clocks_of_five() {
    for errors_ms in [[30_000, 30_000], [-30_000, -30_000], [86_400_000, -5_000]] {
        let mut world = one_shard(5);
        assert!(pages_in(&mut world, 4) >= 3);
        for errors_ms in [errors_ms, [0, 0]] {
            (3..5)
                .zip(errors_ms)
                .for_each(|(relay, ms)| world.set_clock(Party::Relay(relay), ms));
            world.run(7 * ROUND_MS);
            assert!(pages_in(&mut world, 30) >= 28, "{errors_ms:?}");
        }
    }
}
