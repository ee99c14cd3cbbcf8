//! A phone that comes back just as the pages that it lacks are pruned.

use std::time::Duration;

use lantern_protocol::RelayEntry;

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, World};
use super::{Trial, at};
use crate::{AlertId, Light, Reads};

/// The phone cannot reach anyone from page 300 until `back`, and relays keep 400 pages.
fn away_until(back: usize, reads: Reads, detour_ms: u64) -> (Trial, [AlertId; 2], u64) {
    let mut world = World::read_by(reads, |settings| settings.retention_rounds = Some(400));
    world.publish(back - 100);
    let missed = world.send(ORDINARY);
    world.publish(110);
    let later = world.send(ORDINARY);
    world.publish(40);
    let mut trial = Trial::new(&world, 0);
    (trial.reads, trial.link.prunes) = (reads, true);
    trial.link.detour_ms = detour_ms;
    let away = |relay: &RelayEntry| FaultPeriod {
        relay: relay.id,
        during: world.pages[300].saved_ms..world.pages[back].saved_ms,
        fault: Fault::Dead,
    };
    trial.periods = world.local.directory.relays.iter().map(away).collect();
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    (trial, [missed, later], world.now_ms())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_phone_that_returns_as_its_last_pages_are_pruned_shows_all_that_relays_still_hold() {
    let dozing = Light::dozing(Duration::from_secs(20));
    for reads in [
        Reads::Light(Light::default()),
        Reads::Light(dozing),
        Reads::Stream,
        Reads::Poll,
    ] {
        let backs = [560, 600, 680, 700, 710, 900];
        for (back, detour_ms) in backs.into_iter().flat_map(|back| [(back, 0), (back, 700)]) {
            let (trial, sent, end_ms) = away_until(back, reads, detour_ms);
            let status = trial.state.status(at(end_ms));
            let shown = trial.shown_ids();
            assert!(
                sent.iter().all(|id| shown.contains(id)),
                "{reads:?} {back} {detour_ms}"
            );
            assert!(
                !status.cut_off && !status.overflowed,
                "{reads:?} {back} {detour_ms}"
            );
            assert!(
                back > 600 + 80 * usize::from(detour_ms == 0) || status.pruned_pages == 0,
                "{reads:?} {back} {detour_ms}"
            );
        }
    }
}
