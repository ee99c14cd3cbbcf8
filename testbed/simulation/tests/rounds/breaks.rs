//! A leader that loses chosen rounds, to single out one organizer. The breaks are those of journal/full-pages.md.

use std::collections::BTreeSet;

use lantern_protocol::{Bucket, Round};
use lantern_simulation::Puppet;

use super::altered::catches;
use super::review::published;
use super::*;

/// The organizer who is singled out, and one who is not.
const SUSPECT: usize = 0;
const OTHER: usize = 1;
/// Their pending alerts fill what the adversary's lanes leave of a page.
const PADDING: [usize; 2] = [2, 3];
const HER_ORGANIZER: usize = 7;

/// A page of 20 columns, and her relay as the leader.
fn federation(seed: u64) -> (World, Puppet) {
    let plan = Plan {
        shards: 1,
        buckets: 1,
        pace: 20,
        lanes: [vec![2; HER_ORGANIZER], vec![6]].concat(),
        members: 12,
        conditions: Conditions::LOOPBACK,
        ..Plan::default()
    };
    let mut world = running(&plan, seed);
    let puppet = Puppet::default();
    world.alter(first_leader(&world), puppet.clone());
    world.probe_as(HER_ORGANIZER);
    (world, puppet)
}

/// A text that takes two columns.
fn send(world: &mut World, agent: usize, priority: Priority) {
    let text = noise(240, &mut StdRng::seed_from_u64(world.now_ms));
    world.agents[agent].send(&text, priority, [0], world.now_ms);
}

/// Runs until the next round's pages would be out, and returns that round.
fn play_round(world: &mut World) -> Round {
    let round = world.next_round(Shard(0));
    let end_ms = world.keys.directory.offer_time_ms(Shard(0), round) + ROUND_MS / 8;
    world.run(end_ms - world.now_ms);
    round
}

/// The leader loses two rounds, publishes one that the victims missed, and loses one more. From then on
/// it loses every round that is a multiple of ten.
fn lock_out(world: &mut World, puppet: &Puppet, victims: &[usize]) {
    while !play_round(world).0.is_multiple_of(10) {}
    let first = world.next_round(Shard(0)).0;
    let trials = (1..20).map(|nth| first - 1 + 10 * nth);
    puppet.orders().lost = trials
        .chain([first, first + 1, first + 3])
        .map(Round)
        .collect();
    for nth in 0..4 {
        (victims.iter()).for_each(|it| world.cut_off(Party::Agent(*it), nth == 2));
        play_round(world);
    }
}

/// How many of her organizer's columns were in each page that her relay has read.
fn her_view(world: &World, puppet: &Puppet) -> Vec<(Round, usize)> {
    let orders = puppet.orders();
    let seen = orders.read.iter();
    Vec::from_iter(seen.map(|it| (it.round, world.probes_in(Bucket(0), it.round, &it.pages[0]))))
}

#[test]
fn break_10_a_leader_cannot_lock_one_agent_out() {
    let (mut world, puppet) = federation(1);
    lock_out(&mut world, &puppet, &[SUSPECT]);
    let before = published(&world);
    send(&mut world, SUSPECT, Priority::Express);
    world.run(50 * ROUND_MS);
    let pages = &published(&world) - &before;
    let offered = BTreeSet::from_iter(world.agents[SUSPECT].offered.iter().map(|it| it.round()));
    assert_eq!([(&pages & &offered).len(), pages.len()], [45; 2]);
    assert!(world.drains_within(0));
}

#[test]
fn break_10_a_leader_cannot_name_a_lone_sender_by_padding_the_page() {
    let names = |seed: u64| {
        let [suspect, other] = [SUSPECT, OTHER].map(|sender| {
            let (mut world, puppet) = federation(seed);
            lock_out(&mut world, &puppet, &[SUSPECT, PADDING[0], PADDING[1]]);
            (PADDING.into_iter()).for_each(|it| send(&mut world, it, Priority::Express));
            world.run((8 + seed) * ROUND_MS);
            send(&mut world, sender, Priority::Express);
            world.run(10 * ROUND_MS);
            her_view(&world, &puppet)
        });
        suspect != other
    };
    assert_eq!((0..4).filter(|it| names(*it)).count(), 0);
}

/// Her only key is a member's. She sees in each lost page whether the suspect's alert to her is there.
#[test]
fn break_12_an_alert_to_the_operator_is_no_lasting_probe() {
    let [suspect, other] = [SUSPECT, OTHER].map(|sender| {
        let (mut world, puppet) = federation(3);
        lock_out(&mut world, &puppet, &[SUSPECT]);
        world.agents[SUSPECT].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
        for _ in 0..4 {
            while play_round(&mut world).0 % 10 != 9 {}
            let text = noise(600, &mut StdRng::seed_from_u64(world.now_ms));
            world.agents[sender].send(&text, Priority::Urgent, 1..12, world.now_ms);
        }
        world.run(2 * ROUND_MS);
        let orders = puppet.orders();
        let has_hers =
            |it: &&lantern_simulation::Read| world.opens((SUSPECT, 0), it.round, &it.pages[0]);
        Vec::from_iter(orders.read.iter().filter(has_hers).map(|it| it.round))
    });
    assert!(suspect == other && suspect.len() <= 1);
}

/// Her alert is in each of the first eight pages, so it has to lose them all.
#[test]
fn break_12_a_leader_that_holds_one_alert_is_replaced_in_ten_seconds() {
    catches(Flaw::KeepsIdleLeader, || {
        let (mut world, puppet) = federation(4);
        play_round(&mut world);
        let next = world.next_round(Shard(0)).0;
        puppet.orders().lost = (next..next + 100).map(Round).collect();
        let (sent_ms, liar) = (world.now_ms, first_leader(&world));
        world.agents[SUSPECT].send("Meeting on Friday", Priority::Bulk, [0], sent_ms);
        world.run(5 * ROUND_MS);
        let is_replaced = world.leader(Shard(0)) != Some(liar);
        let is_saved = world.drains_within(2 * ROUND_MS);
        println!("held for {} ms; saved: {is_saved}", world.now_ms - sent_ms);
        world.run(30 * ROUND_MS);
        is_replaced && is_saved && world.leader(Shard(0)) != Some(liar)
    });
}
