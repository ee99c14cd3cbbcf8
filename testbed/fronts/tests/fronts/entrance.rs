//! Crowds that come faster than relays can take them in.

mod open;

use lantern_fronts::Simulation;
use lantern_subscription::frames::{Reply, Request};

use crate::scene::{Member, pages, shard};

const TICK_MS: u64 = 100;
const PAGE_MS: u64 = 4000;

/// What came of a crowd at relay 0.
struct Outcome {
    last_in_ms: u64,
    /// The longest that a page can have waited.
    longest_busy_ms: u64,
}

/// Each newcomer takes all relays `each_us` in which they answer nobody, as if her bytes filled their networks.
fn play_crowd(phones: usize, each_us: u64) -> Outcome {
    let shard = &mut shard(1, 100_000);
    let mut first = Member::following(shard);
    let keys = crate::scene::offered(shard, 0);
    (0..phones).for_each(|it| _ = shard.call(0, it as u32 % 50));
    let (mut members, mut owed_us, mut busy_ms, mut now_ms) = (Vec::new(), 0, 0, 0);
    let mut longest_busy_ms = 0;
    while members.len() < phones || owed_us > 0 {
        let let_in = std::mem::take(&mut shard.let_in);
        owed_us += let_in.len() as u64 * each_us;
        owed_us = owed_us.saturating_sub(1000 * TICK_MS);
        shard.rations = (0..6).filter(|_| owed_us > 0).map(|it| (it, 0)).collect();
        busy_ms = if owed_us > 0 { busy_ms + TICK_MS } else { 0 };
        longest_busy_ms = longest_busy_ms.max(busy_ms);
        for (_, caller) in let_in {
            let phone = shard.connect(0, 0);
            shard.fronts[0].handle_caller_gone(caller, Some(phone.1));
            let member = Member::subscribe_with(shard, (phone, 0), &keys[..4]);
            shard.send(phone, member.subscriber.follow(shard.archive.end() - 1));
            members.push(member);
        }
        shard.wait(TICK_MS);
        now_ms += TICK_MS;
        if now_ms % PAGE_MS == 0 {
            shard.publish(&[]);
        }
        assert!(now_ms < 300_000, "{} are in", members.len());
    }
    let end = shard.archive.end();
    assert_eq!(first.hear(shard), pages(1..end));
    for member in &mut members {
        let (pages, troubles) = member.hear(shard);
        assert_eq!((pages.last(), &troubles[..]), (Some(&(end - 1)), &[][..]));
    }
    Outcome {
        last_in_ms: now_ms,
        longest_busy_ms,
    }
}

#[test]
fn a_crowd_comes_in_as_fast_as_slow_relays_can_take_it_and_nobody_is_dropped_for_it() {
    let outcome = play_crowd(2000, 8000);
    assert!(
        outcome.longest_busy_ms <= 4000,
        "{}",
        outcome.longest_busy_ms
    );
    assert!(outcome.last_in_ms <= 24_000, "{}", outcome.last_in_ms);
}

#[test]
fn the_queue_speeds_up_where_relays_are_quick() {
    let outcome = play_crowd(3000, 0);
    assert!(outcome.last_in_ms <= 3000, "{}", outcome.last_in_ms);
}

#[test]
fn neither_another_network_nor_a_connected_phone_waits_behind_one_networks_crowd() {
    let shard = &mut shard(1, 1000);
    (0..5000).for_each(|_| _ = shard.call(0, 0));
    shard.settle();
    let other = shard.call(0, 1);
    let connected = shard.connect(0, 0);
    shard.send(connected, Request::Keys);
    let (_, first) = shard.let_in[0];
    shard.fronts[0].handle_caller_gone(first, None);
    shard.wait(100);
    assert!(shard.let_in.len() < 1000 && shard.let_in.contains(&(0, other)));
    assert!(matches!(shard.receive(connected)[..], [Reply::Keys { .. }]));
}

#[test]
fn a_front_that_has_just_started_waits_a_second_for_its_last_partners_key() {
    for (links, count) in [(true, 6), (false, 5)] {
        let shard = &mut shard(1, 1000);
        shard.unlink(0, 5);
        let phone = shard.connect(0, 0);
        shard.send(phone, Request::Keys);
        assert!(shard.receive(phone).is_empty());
        if links {
            shard.link(0, 5);
        }
        shard.wait(1100);
        assert!(
            matches!(&shard.receive(phone)[..], [Reply::Keys { keys, .. }] if keys.len() == count)
        );
    }
}

fn crowded_relays(shard: &Simulation, front: usize) -> Option<Vec<u16>> {
    let (notice, _) = shard.notice(front)?;
    let mut relays = Vec::from_iter(notice.words.iter().map(|it| it.relay.0));
    relays.sort();
    Some(relays)
}

#[test]
fn callers_get_a_notice_only_while_a_majority_is_crowded() {
    let shard = &mut shard(1, 1000);
    (0..3).for_each(|front| _ = shard.call(front, 0));
    shard.wait(1500);
    assert_eq!(crowded_relays(shard, 0), None);
    let last = shard.call(3, 0);
    shard.wait(1500);
    assert_eq!(crowded_relays(shard, 0), Some(vec![0, 1, 2, 3]));
    shard.fronts[3].handle_caller_gone(last, None);
    shard.wait(2000);
    assert_eq!(crowded_relays(shard, 0), None);
}

/// What becomes of callers who are let in. Their relays go on shaking hands with others.
#[derive(Clone, Copy, PartialEq)]
enum Stall {
    /// They send nothing once their handshake has begun.
    InHandshake,
    /// They wait behind their own network's other handshakes.
    BeforeHandshake,
}

/// For one tick. Returns how many were let in.
fn stall(shard: &mut Simulation, how: Stall) -> usize {
    shard.wait(TICK_MS);
    let let_in = std::mem::take(&mut shard.let_in);
    (0..6).for_each(|front| shard.shake_hands(front, None));
    for &(front, caller) in let_in.iter().filter(|_| how == Stall::InHandshake) {
        shard.shake_hands(front, Some(caller));
    }
    let_in.len()
}

fn call_everywhere(shard: &mut Simulation, callers: u32, networks: u32) {
    for front in 0..6 {
        (0..callers).for_each(|it| _ = shard.call(front, it % networks));
    }
}

#[test]
fn no_relay_says_that_it_is_crowded_for_a_few_networks_callers() {
    for how in [Stall::InHandshake, Stall::BeforeHandshake] {
        for networks in [1, 15] {
            let shard = &mut shard(1, 1000);
            call_everywhere(shard, 1000, networks);
            for _ in 0..100 {
                stall(shard, how);
                assert!((0..6).all(|front| shard.notice(front).is_none()));
            }
        }
    }
}

#[test]
fn a_crowd_from_60_networks_gets_notices_and_no_more_places_than_the_window() {
    let shard = &mut shard(1, 1000);
    call_everywhere(shard, 6000, 60);
    let let_in: usize = (0..15).map(|_| stall(shard, Stall::InHandshake)).sum();
    assert_eq!(let_in, 6 * 256);
    assert_eq!(crowded_relays(shard, 0), Some(vec![0, 1, 2, 3, 4, 5]));
}

fn least_waits_ms(shard: &Simulation) -> Vec<u32> {
    let words = shard.notice(0).unwrap().0.words;
    words.iter().map(|it| it.least_wait_ms).collect()
}

#[test]
fn a_crowd_from_few_networks_is_said_to_be_in_the_way_of_those_alone() {
    let shard = &mut shard(1, 1000);
    call_everywhere(shard, 6000, 60);
    (0..15).for_each(|_| _ = stall(shard, Stall::InHandshake));
    assert!(least_waits_ms(shard).iter().all(|it| *it < 2000));
    let callers = [60, 0].map(|network| shard.call(0, network));
    assert_eq!(callers.map(|it| shard.fronts[0].is_near(it)), [true, false]);
}

#[test]
fn one_from_many_networks_is_said_to_be_in_everybodys_way() {
    let shard = &mut shard(1, 1000);
    call_everywhere(shard, 1000, 1000);
    (0..15).for_each(|_| _ = stall(shard, Stall::InHandshake));
    assert_eq!(least_waits_ms(shard), [(1000 - 256) * 1000 / 32; 6]);
    let caller = shard.call(0, 1000);
    assert!(!shard.fronts[0].is_near(caller));
}

#[test]
fn one_network_that_holds_every_place_neither_keeps_others_out_nor_narrows_the_window() {
    for how in [Stall::InHandshake, Stall::BeforeHandshake] {
        let shard = &mut shard(1, 1000);
        (0..5000).for_each(|_| _ = shard.call(0, 0));
        (0..60).for_each(|_| _ = stall(shard, how));
        let others = Vec::from_iter((1..=20).map(|network| (0, shard.call(0, network))));
        shard.wait(2 * TICK_MS);
        assert_eq!(shard.let_in, others);
    }
}

#[test]
fn nor_does_one_that_holds_every_place_for_keys() {
    let shard = &mut shard(1, 1000);
    for _ in 0..2000 {
        let phone = shard.connect(0, 0);
        shard.send(phone, Request::Keys);
    }
    let other = shard.connect(0, 1);
    shard.send(other, Request::Keys);
    shard.wait(2 * TICK_MS);
    assert!(matches!(shard.receive(other)[..], [Reply::Keys { .. }]));
}

/// At a relay where so many networks have callers who stall.
fn newcomers_wait_ms(networks: u32) -> u64 {
    let shard = &mut shard(1, 1000);
    (0..5 * networks).for_each(|it| _ = shard.call(0, it % networks));
    (0..10).for_each(|_| _ = stall(shard, Stall::InHandshake));
    let newcomer = (0, shard.call(0, networks));
    let is_in = |_: &u64| {
        shard.settle();
        shard.wait(TICK_MS);
        let is_in = shard.let_in.contains(&newcomer);
        for (front, caller) in std::mem::take(&mut shard.let_in) {
            shard.shake_hands(front, Some(caller));
        }
        shard.shake_hands(0, None);
        is_in
    };
    let mut waits_ms = (TICK_MS..60_000).step_by(TICK_MS as usize);
    waits_ms.find(is_in).unwrap_or(60_000)
}

#[test]
fn a_newcomer_is_let_in_within_10_s_though_many_networks_stall() {
    assert!(newcomers_wait_ms(8) <= 1000);
    assert!(newcomers_wait_ms(128) <= 2000);
    assert!(newcomers_wait_ms(1000) <= 10_000);
}

#[test]
fn networks_whose_handshakes_crawl_get_no_more_callers_for_a_while_and_keep_no_other_out() {
    let shard = &mut shard(1, 1000);
    (0..5000).for_each(|it| _ = shard.call(0, it % 16));
    let let_in: usize = (0..90).map(|_| stall(shard, Stall::InHandshake)).sum();
    assert_eq!(let_in, 256);
    let other = (0, shard.call(0, 16));
    shard.wait(TICK_MS);
    assert_eq!(shard.let_in, [other]);
}

#[test]
fn a_thin_uplink_has_places_for_no_more_uploads_than_it_passes_on_in_a_second() {
    let shard = &mut shard(1, 1000);
    shard.uplink_kbit = Some(30_400);
    shard.wait(TICK_MS);
    (0..1000).for_each(|it| _ = shard.call(0, it));
    assert_eq!(stall(shard, Stall::InHandshake), 100);
}

#[test]
fn a_relay_that_has_just_started_lets_callers_in_once_it_has_recovered_or_after_3_s() {
    let shard = &mut shard(1, 1000);
    shard.recovering.extend([0, 1]);
    let callers = [0, 1].map(|front| (front, shard.call(front, 0)));
    shard.wait(1000);
    assert_eq!(shard.let_in, []);
    shard.recovering.remove(&0);
    shard.wait(TICK_MS);
    assert_eq!(shard.let_in, callers[..1]);
    shard.wait(2000);
    assert_eq!(shard.let_in, callers);
}
