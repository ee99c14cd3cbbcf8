//! What one liar can still do.

use bytes::Bytes;

use super::leader::Liar;
use super::stalls::idle;
use crate::chain::Command;
use crate::simulation::world::ROUND_MS;

#[test]
#[should_panic(expected = "open bug: held-rounds-in-a-partition")]
fn rounds_held_past_a_revocation_are_refused_by_followers_that_cannot_hear_each_other() {
    hold_rounds_in_a_partition(5);
}

#[test]
#[should_panic(expected = "open bug: held-rounds-in-a-partition")]
fn rounds_held_past_a_revocation_are_refused_among_six_that_cannot_hear_each_other() {
    hold_rounds_in_a_partition(6);
}

fn hold_rounds_in_a_partition(replicas: u8) {
    let (mut liar, count) = (Liar::among(replicas, 1), usize::from(replicas));
    let before = liar.world.checker.pages();
    let pairs = (1..count).flat_map(|from| (1..count).map(move |to| (from, to)));
    liar.world.network.cut.extend(pairs);
    let mut held = Vec::new();
    for _ in 0..8 {
        held.push(Command::Publish(liar.proposal(0, 1, Bytes::new())));
        idle(&mut liar, ROUND_MS);
    }
    liar.denounce(0);
    idle(&mut liar, 3_500);
    held.into_iter().for_each(|it| liar.commit(it).unwrap());
    liar.world.network.heal();
    idle(&mut liar, 3_000);
    let published = liar.world.checker.pages() - before;
    assert_eq!(published, 0, "open bug: held-rounds-in-a-partition");
}
