//! Uplinks that are all as full as each other, so that no switch can help.

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, SHARD, World};

fn world() -> World {
    let mut world = World::new(1, |settings| settings.pace = 25);
    world.publish(200);
    world
}

/// A phone whose part of the link is `percent` of what its pages need.
fn squeezed(world: &World, percent: u64) -> Trial {
    let mut trial = Trial::new(world, 0);
    let round_ms = u64::from(world.local.directory.settings.round_ms);
    trial.link.bytes_per_s = Some(world.pages[0].bytes.len() as u64 * 10 * percent / round_ms);
    trial
}

/// New pages go before a backlog, so the cursor of a phone whose link has no room stays behind.
fn pages_read(trial: &Trial) -> u64 {
    trial.read_ms.len() as u64
}

#[test]
fn on_a_full_link_a_phone_lags_and_wastes_little() {
    let world = world();
    for percent in [50, 80, 90, 95, 100, 110] {
        for away_ms in [0, 60_000] {
            let mut trial = squeezed(&world, percent);
            trial.run(&world, BEGINS_MS + away_ms..world.now_ms(), 0);
            let useful_bytes = pages_read(&trial) * world.pages[0].bytes.len() as u64;
            let wasted = 1.0 - useful_bytes as f64 / trial.link.carried_bytes as f64;
            println!(
                "{percent}%, away {away_ms} ms: {} pages, {wasted:.3} wasted",
                pages_read(&trial)
            );
            assert!(wasted < 0.1, "{percent}% after {away_ms} ms");
            if percent >= 100 && away_ms == 0 {
                assert_eq!(trial.state.next_page().unwrap().0, pages_read(&trial));
            }
            assert!(
                pages_read(&trial) >= (percent.min(100) * (400_000 - away_ms) / 200_000) * 9 / 10
            );
        }
    }
}

#[test]
fn on_a_full_link_a_phone_still_leaves_a_paused_replica() {
    let world = world();
    for &relay in world.local.directory.replicas(SHARD) {
        let mut trial = squeezed(&world, 95);
        let during = BEGINS_MS + 200_000..u64::MAX;
        trial.periods.push(FaultPeriod {
            relay,
            during,
            fault: Fault::Paused,
        });
        trial.run(&world, BEGINS_MS..world.now_ms(), 0);
        let mut times = Vec::from_iter(trial.read_ms.values().copied().chain([world.now_ms()]));
        times.sort_unstable();
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < 10_000));
        // The link carries 190 of the 200 pages, and the switch may cost 10.
        assert!(pages_read(&trial) >= 180);
    }
}

#[test]
fn a_phone_that_is_far_behind_reads_the_newest_pages_as_soon_as_its_link_clears() {
    for replicas in [5, 6] {
        let mut world = World::new(1, |settings| settings.replicas = replicas);
        world.publish(1000);
        let old = world.send(100);
        world.publish(200);
        let new = world.send(100);
        world.publish(1);
        // The link clears at any point of the phone's dials, which come 10 s apart.
        for slow_ms in (60_000..70_000).step_by(1000) {
            let (mut trial, now_ms) = (squeezed(&world, 100), world.now_ms());
            trial.link.clears_ms = Some(now_ms);
            trial.run(&world, now_ms - slow_ms..now_ms + 4000, 0);
            assert_eq!(trial.shown_ids(), [new, old], "{replicas}, {slow_ms} ms");
        }
    }
}
