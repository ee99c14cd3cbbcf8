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
