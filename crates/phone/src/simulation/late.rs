//! Alerts that are hard to show in time.

use lantern_protocol::RelayId;

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::light::{light_trial, longest_wait_ms};
use super::world::{BEGINS_MS, ORDINARY, World};
use crate::{Event, Light, Reads};

const PROMISED_MS: u64 = 10_000;

fn world_with(texts: &[usize]) -> World {
    let mut world = World::new(1, |_| {});
    world.publish(20);
    texts.iter().for_each(|bytes| _ = world.send(*bytes));
    world.publish(100);
    world
}

fn longest_light_wait_ms(texts: &[usize]) -> u64 {
    let world = world_with(texts);
    let mut trial = light_trial(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    longest_wait_ms(&world, &trial)
}

#[test]
#[should_panic(expected = "open bug: light-long-text")]
fn a_light_reader_shows_the_longest_text_in_time() {
    let wait_ms = longest_light_wait_ms(&[4096]);
    assert!(
        wait_ms <= PROMISED_MS,
        "open bug: light-long-text, {wait_ms} ms"
    );
}

/// journal/light-limits.md has these prices.
#[test]
fn the_longest_text_is_in_time_from_seven_columns_a_tick_at_nearly_three_times_the_bytes() {
    let mut world = super::light::bundled_world();
    for _ in 0..6 {
        world.publish(31);
        world.send(4096);
    }
    world.publish(40);
    let [one, six, seven] = [1, 6, 7].map(|columns| {
        let light = Light {
            columns,
            ..Light::default()
        };
        let mut trial = Trial::new(&world, 0);
        trial.reads = Reads::Light(light);
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        let price = light.wire_bytes_per_s(&world.local.directory.settings, 22, 2000);
        (longest_wait_ms(&world, &trial), price)
    });
    assert!(seven.0 <= PROMISED_MS && six.0 > PROMISED_MS);
    assert!((2.5..3.0).contains(&(seven.1 / one.1)));
}

#[test]
#[should_panic(expected = "open bug: light-burst")]
fn a_light_reader_shows_a_burst_in_time() {
    let wait_ms = longest_light_wait_ms(&[ORDINARY; 12]);
    assert!(
        wait_ms <= PROMISED_MS,
        "open bug: light-burst, {wait_ms} ms"
    );
}

#[test]
fn a_light_reader_says_that_alerts_are_waiting_by_the_time_that_one_is_late() {
    for (texts, seed) in [&[ORDINARY; 12][..], &[4096], &[ORDINARY]]
        .into_iter()
        .cycle()
        .zip(0..24)
    {
        let world = world_with(texts);
        let mut trial = light_trial(&world, seed);
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        assert_eq!(trial.shown().len(), texts.len());
        for (shown_ms, id) in trial.shown() {
            let late_ms = world.pages[world.sent[&id].page.unwrap()].saved_ms + PROMISED_MS;
            assert!(!(late_ms..shown_ms).any(|ms| trial.seemed_current(ms)));
        }
        match &trial.verdicts[..] {
            [(_, Event::Current)] => assert_eq!(texts, [ORDINARY]),
            [_, (_, Event::Fetching), .., (_, Event::Current)] => assert_ne!(texts, [ORDINARY]),
            other => panic!("{other:?}"),
        }
        assert!(
            !trial
                .verdicts
                .iter()
                .any(|it| matches!(it.1, Event::CutOff))
        );
    }
}

/// Every relay falls ever further behind, until the phone takes it for a full network. Then only its own does.
/// Returns when each later page was saved and when it was read.
fn read_from_a_relay_that_lags() -> (Vec<(u64, u64)>, Trial) {
    let mut world = World::with_relays(48, 1, |_| {});
    world.publish(120);
    let full_ms = BEGINS_MS + 20_000..BEGINS_MS + 90_000;
    let lag = |relay, during| FaultPeriod {
        relay,
        during,
        fault: Fault::Creeps,
    };
    let run = |liar: Option<RelayId>| {
        let mut trial = Trial::with_trusted_clock(&world, 0);
        trial
            .periods
            .extend(liar.map(|it| lag(it, full_ms.start..u64::MAX)));
        (trial.periods).extend((0..48).map(|it| lag(RelayId(it), full_ms.clone())));
        trial.run(&world, BEGINS_MS..world.now_ms() + 120_000, 0);
        let times = |page: u64| (world.pages[page as usize].saved_ms, trial.read_ms[&page]);
        (Vec::from_iter((46..120).map(times)), trial)
    };
    let (honest, control) = run(None);
    assert!(honest.iter().all(|it| it.1 - it.0 <= PROMISED_MS));
    let sender = control.link.senders.iter().find(|it| it.0 > full_ms.end);
    run(Some(sender.unwrap().1))
}

#[test]
#[should_panic(expected = "open bug: lagging-relay")]
fn a_relay_that_lags_just_after_the_network_was_full_makes_no_page_late() {
    let (pages, _) = read_from_a_relay_that_lags();
    let longest_ms = pages.iter().map(|it| it.1 - it.0).max().unwrap();
    assert!(
        longest_ms <= PROMISED_MS,
        "open bug: lagging-relay, {longest_ms} ms"
    );
}

#[test]
fn a_phone_says_that_it_is_cut_off_while_a_relay_that_lags_makes_a_page_late() {
    let (pages, trial) = read_from_a_relay_that_lags();
    assert!(trial.seemed_current(BEGINS_MS + 20_000));
    for (saved_ms, read_ms) in pages {
        let unwarned = (saved_ms + PROMISED_MS..read_ms).find(|ms| trial.seemed_current(*ms));
        assert_eq!(unwarned, None, "saved at {saved_ms}");
    }
}

/// Every follower is dead, and so many replicas are frozen and dead, from 20 s on. Counts the phones, of 400, that read a page late.
fn late_with_only_replicas((frozen, dead): (usize, usize)) -> usize {
    let mut world = World::with_relays(48, 1, |_| {});
    world.publish(40);
    let replicas = world.directories.latest().shards[0].clone();
    let fault_of = |relay: RelayId| {
        let fault = match replicas.iter().position(|it| *it == relay) {
            None => Fault::Dead,
            Some(nth) if nth < frozen => Fault::Frozen,
            Some(nth) if nth < frozen + dead => Fault::Dead,
            Some(_) => return None,
        };
        let during = BEGINS_MS + 20_000..u64::MAX;
        Some(FaultPeriod {
            relay,
            during,
            fault,
        })
    };
    let is_late = |seed: &u64| {
        let mut trial = Trial::with_trusted_clock(&world, *seed);
        (trial.periods).extend((0..48).map(RelayId).filter_map(fault_of));
        trial.run(&world, BEGINS_MS..world.now_ms() + 60_000, 0);
        (5..40).any(|page| trial.read_ms[&page] > world.pages[page as usize].saved_ms + PROMISED_MS)
    };
    (0..400).filter(is_late).count()
}

#[test]
fn replicas_alone_serve_phones_in_time() {
    assert_eq!(late_with_only_replicas((0, 0)), 0);
}

#[test]
fn so_they_do_while_two_are_frozen() {
    assert_eq!([(1, 0), (2, 0)].map(late_with_only_replicas), [0, 0]);
}

#[test]
#[should_panic(expected = "open bug: dead-replicas")]
fn so_they_do_while_two_are_dead() {
    let late = [(1, 1), (0, 2)].map(late_with_only_replicas);
    assert_eq!(late, [0, 0], "open bug: dead-replicas");
}

#[test]
fn a_phone_on_a_link_below_the_pace_gets_an_early_alert_in_the_end() {
    let mut world = World::new(1, |settings| settings.pace = 25);
    for _ in 0..80 {
        world.send(ORDINARY);
        world.publish(1);
    }
    // The link could carry those pages twice over.
    world.publish(320);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    let round_ms = u64::from(world.local.directory.settings.round_ms);
    trial.link.bytes_per_s = Some(world.pages[0].bytes.len() as u64 * 500 / round_ms);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert!(trial.read_ms.len() > 150);
    assert_eq!(trial.shown().len(), 80);
}
