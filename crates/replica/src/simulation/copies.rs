//! A replica that copies the pages that it missed.

use super::faults::Damage;
use super::scenarios::running_among;
use super::world::{ROUND_MS, World};
use crate::store::Pages;

const MISSED: u64 = 300;

#[test]
fn a_restarted_replica_is_current_only_with_every_page_from_before_its_start() {
    let mut world = running_among(4, 1);
    world.amend(|next| next.settings.uplink_mbit = Some(1));
    world.kill(3);
    world.publish(MISSED, 2 * MISSED * ROUND_MS).unwrap();
    let announced = world.checker.pages();
    world.start(3);
    let is_current = |it: &World| it.status(3).unwrap().current;
    world.run_until(300_000, "currency", is_current).unwrap();
    let hole = world.hole(3, announced);
    assert_eq!(hole, None);
}

#[test]
fn a_copy_takes_a_small_part_of_an_uplink_that_is_slower_than_the_usual() {
    const SLOW_KBIT: u32 = 1_000;
    let mut world = running_among(2, 1);
    world.amend(|next| {
        next.settings.uplink_mbit = Some(1_000);
        next.relays[0].uplink_kbit = Some(SLOW_KBIT);
    });
    world.publish(MISSED, 2 * MISSED * ROUND_MS).unwrap();
    // The newest may come with the log instead.
    let copied = MISSED - 2 * world.compact_every;
    let bits = 8 * copied * world.machines[0].disk.get(9).unwrap().bytes() as u64;
    world.damage(1, Damage::Wipe);
    world.start(1);
    let is_whole = |it: &World| it.hole(1, MISSED).is_none();
    let took_ms = world.run_until(300_000, "its pages", is_whole).unwrap();
    let percent = 100 * bits / took_ms / u64::from(SLOW_KBIT);
    assert!(percent <= 4, "{percent}%");
}
