//! A minority of wrong clocks, beside a reboot or a planned revocation.

use lantern_protocol::Identity;

use super::scenarios::{Outcome, running_among};
use super::world::ROUND_MS;

const HOUR_MS: i64 = 3_600_000;

#[test]
fn clocks_that_are_or_were_fast_do_not_stop_a_shard_before_a_planned_revocation() -> Outcome {
    for (count, fast, down) in [(6, 4..6, 0..0), (6, 4..6, 2..4), (4, 3..4, 2..3)] {
        for error_ms in [0, HOUR_MS] {
            let mut world = running_among(count, 1);
            (fast.clone()).for_each(|it| world.machines[it].clock_error_ms = HOUR_MS);
            world.run_for(4_000)?;
            (fast.clone()).for_each(|it| world.machines[it].clock_error_ms = error_ms);
            down.clone().for_each(|it| world.kill(it));
            let card = Identity::generate(&mut world.rng).card().signing.into();
            world.amend(|next| {
                next.activation.0 += 600_000 / ROUND_MS;
                next.organizers[0].card = card;
            });
            world.publish(20, 30_000)?;
        }
    }
    Ok(())
}

/// A bare majority is up, and one of it is off for a minute.
fn reboot_with_a_slow_clock(count: usize, slow_ms: i64) -> Outcome {
    let (mut world, needed) = (running_among(count as u8, 1), count / 2);
    (needed + 1..count).for_each(|it| world.kill(it));
    world.publish(4, 10_000).unwrap();
    world.cut_power(needed);
    world.run_for(60_000)?;
    world.machines[needed].clock_error_ms = -slow_ms;
    world.start(needed);
    world.publish(20, 25_000).map(drop)
}

#[test]
fn a_needed_replica_that_reboots_with_a_slow_clock_does_not_stop_the_shard() -> Outcome {
    for slow_ms in [HOUR_MS, 65_000] {
        reboot_with_a_slow_clock(4, slow_ms)?;
        reboot_with_a_slow_clock(6, slow_ms)?;
    }
    Ok(())
}

/// Its log cannot show that its clock is the wrong one.
#[test]
fn nor_does_one_whose_clock_is_slow_by_less_than_it_was_off() -> Outcome {
    for slow_ms in [10_000, 30_000, 60_000] {
        reboot_with_a_slow_clock(4, slow_ms)?;
        reboot_with_a_slow_clock(6, slow_ms)?;
    }
    Ok(())
}

/// The power fails everywhere. So many replicas stay down, and so many others come back with slow clocks.
fn power_cut(count: usize, (down, slow): (usize, usize), slow_ms: i64, seed: u64) -> Outcome {
    let mut world = running_among(count as u8, seed);
    world.publish(4, 10_000).unwrap();
    (0..count).for_each(|it| world.cut_power(it));
    world.run_for(15_000)?;
    for nth in down..count {
        let machine = (nth + seed as usize) % count;
        world.machines[machine].clock_error_ms = if nth < down + slow { -slow_ms } else { 0 };
        world.start(machine);
        world.run_for(300)?;
    }
    world.publish(20, 40_000).map(drop)
}

#[test]
fn nor_does_a_minority_of_slow_clocks_after_a_power_cut_everywhere() -> Outcome {
    for (count, faults) in [(4, (1, 1)), (6, (2, 1)), (6, (1, 2))] {
        for (slow_ms, seed) in [(8_000, 0), (20_000, 1), (HOUR_MS, 2), (HOUR_MS, 3)] {
            power_cut(count, faults, slow_ms, seed)?;
        }
    }
    Ok(())
}

#[test]
#[should_panic(expected = "open bug: pair-stops-beside-slow-clock")]
fn a_pair_goes_on_beside_a_slow_clock_when_the_other_reboots() {
    let mut world = running_among(2, 1);
    world.machines[1].clock_error_ms = -HOUR_MS;
    world.publish(20, 40_000).unwrap();
    world.cut_power(0);
    world.run_for(15_000).unwrap();
    world.start(0);
    let goes_on = world.publish(20, 60_000).is_ok();
    assert!(goes_on, "open bug: pair-stops-beside-slow-clock");
}

#[test]
fn two_slow_clocks_of_six_hold_nothing_up_once_a_fifth_replica_is_back() -> Outcome {
    let mut world = running_among(6, 1);
    world.publish(4, 10_000).unwrap();
    (0..6).for_each(|it| world.cut_power(it));
    world.run_for(15_000)?;
    (2..4).for_each(|it| world.machines[it].clock_error_ms = -HOUR_MS);
    (0..4).for_each(|it| world.start(it));
    world.run_for(8_000)?;
    world.start(4);
    world.publish(2, 10_000).map(drop)
}
