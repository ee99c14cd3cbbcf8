//! Shards whose replicas are well, and whose rounds fail or carry no offer.

use lantern_fake_network::Flights;
use lantern_protocol::{Bucket, PageHashes, Round};
use lantern_relay_core::{Body, Output, ToPeer};
use lantern_simulation::{Alteration, Frame};

use super::*;

fn one_shard(relays: u16, selection: Selection) -> World {
    running(&plan_of_one_shard(relays, selection), 1)
}

fn plan_of_one_shard(relays: u16, selection: Selection) -> Plan {
    Plan {
        relays,
        selection,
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
    let mut world = one_shard(3, Selection::Rota);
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
    let mut world = one_shard(3, Selection::Rota);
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
    let mut plan = plan_of_one_shard(2, Selection::Rota);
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
fn a_committee_sits_with_two_wrong_clocks_of_five() {
    for errors_ms in [[30_000, 30_000], [-30_000, -30_000], [86_400_000, -5_000]] {
        let mut world = one_shard(5, Selection::Committee);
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

/// The fewest pages in 30 rounds, whichever helper it is.
fn pages_beside_a_dawdler(replicas: u8, seed: u64) -> usize {
    struct Delaying(u64, Flights<Output>);
    impl Alteration for Delaying {
        fn decide(&mut self, output: Output) -> Vec<Output> {
            let is_step = |it: &ToPeer| matches!(it.body, Body::Committee(_));
            if matches!(&output, Output::Peer(_, it) if is_step(it)) {
                self.1.push(self.0 + 2_600, output);
                return Vec::new();
            }
            vec![output]
        }

        fn act(&mut self, now_ms: u64) -> Vec<Output> {
            self.0 = now_ms;
            self.1.take(now_ms, |_| true)
        }
    }
    let fewest = (1..6).map(|after| {
        let plan = Plan {
            replicas: Some(replicas),
            ..plan_of_one_shard(6, Selection::Committee)
        };
        let mut world = running(&plan, seed);
        let helper = RelayId((first_leader(&world).0 + after) % 6);
        world.alter(helper, Delaying(world.now_ms, Flights::default()));
        pages_in(&mut world, 30)
    });
    fewest.min().unwrap()
}

#[test]
fn a_helper_that_delays_every_message_costs_one_round_in_ten_at_most() {
    for replicas in [5, 6] {
        for seed in 1..=6 {
            let pages = pages_beside_a_dawdler(replicas, seed);
            assert!(pages >= 27, "{pages} of {replicas}, seed {seed}");
        }
    }
}

/// Two seats that collude can try pages until one has a column with the hash of one that was left out.
fn receipt_bits(replicas: u8) -> usize {
    let plan = Plan {
        replicas: Some(replicas),
        ..plan_of_one_shard(6, Selection::Committee)
    };
    let mut world = running(&plan, 1);
    assert!(lone_wait_ms(&mut world, 0) <= 3 * ROUND_MS);
    8 * PageHashes::wire_bytes(&world.keys.directory.settings, Selection::Committee, 1)
}

#[test]
fn a_receipts_hashes_are_too_long_to_search_among_six() {
    assert!(receipt_bits(6) >= 96);
}

#[test]
#[should_panic(expected = "open bug: short-receipt-hashes")]
fn a_receipts_hashes_are_too_long_to_search_among_five() {
    assert!(receipt_bits(5) >= 96, "open bug: short-receipt-hashes");
}
