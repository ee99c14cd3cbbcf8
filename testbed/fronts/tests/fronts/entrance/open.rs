//! Bugs of the queue at the door that are still open.

use std::collections::BTreeSet;

use super::*;

#[test]
#[should_panic(expected = "open bug: strangers-stall-the-door")]
fn a_newcomer_is_let_in_within_10_s_though_thousands_of_networks_stall() {
    let wait_ms = newcomers_wait_ms(2000);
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
