//! Phones behind a proxy, which may be slow, and does not say that a relay is silent.

use std::time::Duration;

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, SHARD, World};
use super::{Trial, at};
use crate::keeper::{Record, State};
use crate::verdict::Verdict;
use crate::{Event, Light, Reads};

#[test]
fn after_a_restart_a_slow_proxy_costs_an_alert_no_more_dials_in_a_row_than_in_any_run() {
    const PROXY_MS: u64 = 6000;
    let every = Duration::from_secs(20);
    // A backlog that is polled for takes a second connection.
    let light = Reads::Light(Light::default());
    let ways = [
        (Reads::Stream, 1),
        (Reads::Doze { every }, 1),
        (Reads::Poll, 2),
        (light, 2),
    ];
    for (seed, (reads, dials)) in (0..20).zip(ways.into_iter().cycle()) {
        let mut world = World::read_by(reads, |_| {});
        let alert = world.send(ORDINARY);
        world.publish(12);
        let from_ms = world.now_ms();
        world.publish(30);
        let mut trial = Trial::new(&world, seed);
        (trial.reads, trial.link.proxy_ms) = (reads, Some(PROXY_MS));
        trial.run(&world, from_ms..from_ms + 2 * PROXY_MS + 2000, 0);
        assert_eq!(trial.shown_ids(), [alert], "{reads:?}, seed {seed}");
        assert!(trial.shown()[0].0 < from_ms + dials * PROXY_MS + 2000);
        assert!(trial.state.has_caught_up(), "{reads:?}, seed {seed}");
        let is_warning = |(_, event): &(_, Event)| matches!(event, Event::WrongClock { .. });
        assert!(!trial.events.iter().any(is_warning));
    }
}

#[test]
fn two_dark_replicas_make_no_light_reader_late() {
    let mut world = World::light(1, &[3, 3], |_| {});
    world.publish(12);
    world.send(ORDINARY);
    world.publish(30);
    let (replicas, saved_ms) = (
        world.local.directory.replicas(SHARD),
        world.pages[12].saved_ms,
    );
    for (seed, first) in (0..).zip(replicas) {
        for second in replicas.iter().filter(|it| *it > first) {
            // The run begins after they have gone dark, or before.
            for from_ms in [saved_ms, BEGINS_MS + 4000] {
                let mut trial = Trial::new(&world, seed);
                trial.link.proxy_ms = Some(300);
                trial
                    .periods
                    .extend([*first, *second].map(|relay| FaultPeriod {
                        relay,
                        during: saved_ms..u64::MAX,
                        fault: Fault::Paused,
                    }));
                trial.run(&world, from_ms..world.now_ms(), 0);
                let wait_ms = trial.longest_alert_wait_ms(&world);
                assert!(wait_ms <= 10_000, "{first} and {second}: {wait_ms} ms");
            }
        }
    }
}

#[test]
fn a_new_phone_that_waits_for_a_slow_proxy_twice_is_not_called_cut_off() {
    let mut world = World::new(1, |_| {});
    world.publish(10);
    let (joined_ms, alert) = (world.now_ms(), world.send(ORDINARY));
    world.publish(40);
    let from_ms = joined_ms + 20_000;
    for after_ms in (2000..=40_000).step_by(2000) {
        let mut trial = Trial::new(&world, 0);
        let record = Record::new(None, at(joined_ms));
        trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
        trial.link.proxy_ms = Some(10_000);
        trial.run(&world, from_ms..from_ms + after_ms, 0);
        let (said, _) = Verdict::default().review(&trial.state, at(from_ms + after_ms));
        assert!(!matches!(said, Some(Event::CutOff)), "after {after_ms} ms");
        assert!(after_ms < 40_000 || (said.is_some() && trial.shown_ids() == [alert]));
    }
}
