//! Data, speed and load.

use std::time::Duration;

use lantern_subscription::{KEY_LIFE_MS, Sealed};

use super::*;
use crate::{Light, Reads};

pub const DOZING: Reads = Reads::Doze {
    every: Duration::from_secs(30),
};
const CITY_CHANNELS: u16 = 543;
const DAY_MS: u64 = 86_400_000;

/// TCP payload, both ways. Only the front's share grows with the layout.
fn bytes_in_the_city(trial: &Trial, world: &World) -> u64 {
    let more =
        Sealed::long_bytes(CITY_CHANNELS) - Sealed::long_bytes(world.local.directory.settings.pace);
    trial.link.carried_bytes + trial.link.sent_bytes + (more * trial.sharings().len()) as u64
}

fn days_bytes(page_rounds: u16, reads: &[Reads]) -> Vec<u64> {
    let mut world = World::light(1, &[1, 1], |settings| {
        settings.page_rounds = Some(page_rounds)
    });
    world.follow(OrganizerId(1));
    world.publish((DAY_MS / world.local.directory.settings.page_gap_ms()) as usize);
    let bytes = |reads: &Reads| {
        let mut trial = Trial::new(&world, 0);
        trial.reads = *reads;
        trial.run(
            &world,
            BEGINS_MS..world.now_ms() + reads.pause().as_millis() as u64,
            0,
        );
        trial.assert_has_all_once(&world);
        assert!(
            trial.longest_wait_ms(&world, 0..u64::MAX) < 1000 + reads.pause().as_millis() as u64
        );
        let sharings = trial.sharings();
        assert!(
            sharings.len() > 6
                && sharings
                    .windows(2)
                    .all(|it| it[1].at_ms < it[0].at_ms + KEY_LIFE_MS)
        );
        bytes_in_the_city(&trial, &world)
    };
    let bytes = Vec::from_iter(reads.iter().map(bytes));
    println!("{bytes:?} bytes a day for {reads:?}, with a page in every {page_rounds} rounds");
    bytes
}

#[test]
fn a_day_with_pages_every_4_s_takes_at_most_10_5_mb_live_or_dozing() {
    assert!(
        days_bytes(2, &[Reads::Stream, DOZING])
            .iter()
            .all(|it| *it <= 10_500_000)
    );
}

#[test]
fn a_day_with_pages_every_12_s_takes_at_most_3_5_mb() {
    assert!(days_bytes(6, &[Reads::Stream])[0] <= 3_500_000);
}

#[test]
fn a_nights_backlog_takes_under_10_s_on_10_mbit_and_the_newest_alert_comes_first() {
    let mut world = World::light(1, &[1, 1], |_| {});
    let old = world.send(ORDINARY);
    world.publish(7150);
    let recent = world.send(ORDINARY);
    world.publish(48);
    let new = world.send(20);
    world.publish(2);
    let (mut trial, back_ms) = (Trial::new(&world, 0), world.now_ms());
    world.publish(5);
    (trial.link.bytes_per_s, trial.link.detour_ms) = (Some(1_250_000), 40);
    trial.run(&world, back_ms..world.now_ms(), 0);
    trial.assert_has_all_once(&world);
    assert_eq!(trial.shown_ids(), [new, recent, old]);
    assert_eq!(trial.sharings().len(), 1);
    assert!(trial.longest_wait_ms(&world, back_ms..u64::MAX) < 1500);
    let current_ms = trial.verdicts[0].0 - back_ms;
    println!(
        "current after {current_ms} ms and {} bytes",
        trial.link.carried_bytes
    );
    assert!(trial.seemed_current(back_ms + PROMISED_MS));
}

#[test]
pub fn a_dozing_phone_keeps_its_sharing_and_hears_nothing_between_wake_ups() {
    let world = with_pages(1, 90);
    for reads in [DOZING, Reads::Light(Light::dozing(DOZING.pause()))] {
        let mut trial = Trial::with_trusted_clock(&world, 0);
        trial.reads = reads;
        trial.run(&world, BEGINS_MS..world.now_ms() + 1000, 0);
        trial.assert_has_all_once(&world);
        assert_eq!((trial.link.dials.len(), trial.sharings().len()), (1, 1));
        assert!(trial.read_ms.values().skip(1).all(|ms| ms % 30_000 < 500));
    }
}

#[test]
fn fronts_are_chosen_in_proportion_to_their_uplinks() {
    let mut world = following(1);
    world.amend(|directory| {
        (directory.relays.iter_mut())
            .for_each(|it| it.uplink_kbit = Some(if it.id.0 == 0 { 5_000_000 } else { 1_000_000 }));
    });
    world.publish(10);
    let is_at_the_large = |seed: &u64| {
        let mut trial = Trial::with_trusted_clock(&world, *seed);
        trial.run(&world, BEGINS_MS..BEGINS_MS + 5000, 0);
        trial.run(&world, BEGINS_MS + 5000..BEGINS_MS + 6000, 0);
        trial.sharings().last().unwrap().to == RelayId(0)
    };
    let at_the_large = (0..300).filter(is_at_the_large).count();
    assert!((125..175).contains(&at_the_large), "{at_the_large}");
}

#[test]
pub fn a_phone_goes_back_to_its_front_once_that_has_been_restarted() {
    let world = with_pages(1, 200);
    for seed in seeds(6) {
        let (mut trial, (front, _)) = (Trial::new(&world, seed), first_team(&world, seed));
        trial.suffer(front, Fault::Dead, BEGINS_MS + 20_000..BEGINS_MS + 40_000);
        trial.run_to_the_last_page(&world);
        assert!(
            matches!(&trial.sharings()[..], [_, away, back] if away.to != front && back.to == front)
        );
        assert!(trial.longest_wait_ms(&world, BEGINS_MS + 40_000..u64::MAX) < 500);
    }
}
