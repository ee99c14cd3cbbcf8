//! Links that have room for each round once, and for no copy of its pages.

use super::assert_each_passes;
use super::scenarios::running_among;
use super::world::ROUND_MS;

#[test]
fn links_that_are_nearly_full_lose_no_round() {
    assert_each_passes(2..7, |replicas| {
        let mut world = running_among(replicas as u8, 1);
        world.network.trip_ms = Some(25);
        world.network.round_takes_ms = ROUND_MS * 9 / 10;
        world.publish(40, 43 * ROUND_MS).map(drop)
    });
}
