//! Alerts that are hard to show in time.

use lantern_protocol::RelayId;

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, World};

const PROMISED_MS: u64 = 10_000;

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
fn a_relay_that_lags_just_after_the_network_was_full_makes_no_page_late() {
    let (pages, _) = read_from_a_relay_that_lags();
    let longest_ms = pages.iter().map(|it| it.1 - it.0).max().unwrap();
    assert!(longest_ms <= PROMISED_MS, "{longest_ms} ms");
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
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_they_do_while_two_are_frozen() {
    assert_eq!([(1, 0), (2, 0)].map(late_with_only_replicas), [0, 0]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_they_do_while_two_are_dead() {
    let late = [(1, 1), (0, 2)].map(late_with_only_replicas);
    assert_eq!(late, [0, 0]);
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
