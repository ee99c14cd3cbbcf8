//! Faults that go on for minutes, judged by how many rounds still get a page while they last.

use rand::RngExt;

use super::checker::Violation;
use super::scenarios::{Outcome, running};
use super::world::{DAY_MS, ROUND_MS, World};

/// Several times as long as a replica stays reluctant.
const SPELL_MS: u64 = 150_000;
/// Half of the 10 s in which a lone alert should arrive.
const LONGEST_GAP_MS: u64 = 5_000;

/// Repeats `fault`, which says how long to wait for its next step, and requires a page for nine
/// rounds in ten.
fn keeps_publishing(world: &mut World, mut fault: impl FnMut(&mut World) -> u64) -> Outcome {
    let (start_ms, first) = (world.now_ms, world.checker.pages());
    let (mut page_ms, mut longest_ms, mut step_ms) = (start_ms, 0, start_ms);
    while world.now_ms < start_ms + SPELL_MS {
        if world.now_ms >= step_ms {
            step_ms = world.now_ms + fault(world);
        }
        let before = world.checker.pages();
        world.run_for(50)?;
        longest_ms = longest_ms.max(world.now_ms - page_ms);
        if world.checker.pages() > before {
            page_ms = world.now_ms;
        }
    }
    let (pages, rounds) = (world.checker.pages() - first, SPELL_MS / ROUND_MS);
    let figures = format!("{pages} pages in {rounds} rounds, longest gap {longest_ms} ms");
    println!("{figures}");
    if pages * 10 < rounds * 9 || longest_ms > LONGEST_GAP_MS {
        return Err(Violation::Stuck(figures));
    }
    world.settle()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_first_replica_whose_links_keep_flapping_costs_few_rounds() -> Outcome {
    let rhythms_ms = [
        (200..2_000, 100..1_000),
        (200..2_000, 1_000..5_000),
        (300..700, 100..400),
    ];
    for (seed, (cut_ms, whole_ms)) in (0..).zip(rhythms_ms) {
        keeps_publishing(&mut running(seed), |world| {
            if world.network.cut.is_empty() {
                world.network.isolate(&[0], 5);
                world.rng.random_range(cut_ms.clone())
            } else {
                world.network.heal();
                world.rng.random_range(whole_ms.clone())
            }
        })?;
    }
    Ok(())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn two_wrong_clocks_of_five_cost_few_rounds() -> Outcome {
    for errors_ms in [
        [DAY_MS, DAY_MS],
        [-DAY_MS, -DAY_MS],
        [DAY_MS, -DAY_MS],
        [3_000, 3_000],
    ] {
        keeps_publishing(&mut running(4), |world| {
            for (machine, error_ms) in world.machines.iter_mut().zip(errors_ms) {
                machine.clock_error_ms = error_ms;
            }
            SPELL_MS
        })?;
    }
    Ok(())
}
