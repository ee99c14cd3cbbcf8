//! Bugs of the queue at the door that are still open.

use std::collections::BTreeSet;

use super::*;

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
#[should_panic(expected = "open bug: strangers-stall-the-door")]
fn a_newcomer_is_let_in_within_10_s_though_many_networks_stall() {
    assert!(newcomers_wait_ms(8) <= 1000);
    let wait_ms = newcomers_wait_ms(128);
    assert!(
        wait_ms <= 10_000,
        "open bug: strangers-stall-the-door: {wait_ms} ms"
    );
}

/// The replicas whose word of a crowd a phone can get, from all six together.
fn words_of_a_crowd(are_linked: bool) -> usize {
    let shard = &mut shard(1, 1000);
    for pair in (0..36).filter(|it| !are_linked && it / 6 != it % 6) {
        shard.unlink(pair / 6, pair % 6);
    }
    call_everywhere(shard, 6000, 60);
    (0..15).for_each(|_| _ = stall(shard, Stall::InHandshake));
    let words = (0..6).filter_map(|front| crowded_relays(shard, front));
    BTreeSet::from_iter(words.flatten()).len()
}

#[test]
#[should_panic(expected = "open bug: crowd-without-notices")]
fn a_crowd_is_told_to_wait_though_the_links_between_partners_are_down() {
    assert_eq!(words_of_a_crowd(true), 6);
    assert!(
        words_of_a_crowd(false) >= 4,
        "open bug: crowd-without-notices"
    );
}
