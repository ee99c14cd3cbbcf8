//! The real [`crate::node`] under a seeded clock, network and disk, judged from outside.
//!
//! `LANTERN_SIM_SEEDS=0..10000` widens the random schedules, and `LANTERN_SIM_SEEDS=7..8` with
//! `LANTERN_SIM_TRACE=1` replays one of them.

mod administered;
mod checker;
mod copies;
mod dropped;
mod durability;
mod even;
mod faults;
mod forgotten_swaps;
mod forgotten_words;
mod full_links;
mod late_deaths;
mod liar;
mod light;
mod liveness;
mod lost_majority;
mod mended_clocks;
mod network;
mod scenarios;
mod sizes;
mod slow_disks;
mod slow_processors;
mod stars;
mod unsteady;
mod world;
mod wrong_clocks;

use std::ops::Range;
use std::panic::catch_unwind;

use rayon::prelude::*;

use self::checker::Violation;
use self::faults::Clocks;
use crate::planted::{BUG, Bug};

const QUICK_SEEDS: Range<u64> = 0..64;

fn seeds() -> Range<u64> {
    std::env::var("LANTERN_SIM_SEEDS").map_or(QUICK_SEEDS, |range| {
        let (first, end) = range
            .split_once("..")
            .expect("LANTERN_SIM_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

#[track_caller]
fn assert_each_passes(seeds: Range<u64>, run: impl Fn(u64) -> Result<(), Violation> + Sync) {
    let outcomes = seeds.into_par_iter().map(|it| (it, run(it)));
    let failures = Vec::from_par_iter(outcomes.filter(|(_, it)| it.is_err()));
    assert!(failures.is_empty(), "{failures:?}");
}

/// The pages that a seed's schedule certified.
fn outcome(seed: u64, clocks: Clocks, bug: Option<Bug>) -> Result<u64, Violation> {
    BUG.set(bug);
    let outcome = catch_unwind(|| faults::run(seed, clocks).map(|world| world.checker.pages()));
    BUG.set(None);
    outcome.unwrap_or_else(|panic| {
        Err(Violation::Panic(
            panic.downcast().map_or(String::new(), |text| *text),
        ))
    })
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_fault_schedules_lose_nothing_and_end_healthy() {
    assert_all_pass(Clocks::Minority, None);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn schedules_with_any_clocks_wrong_lose_nothing_and_end_healthy() {
    assert_all_pass(Clocks::Any, None);
}

/// Confirmations could mask a broken recovery gate, and no replica lies in these schedules.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_fault_schedules_lose_nothing_without_confirmations() {
    assert_all_pass(Clocks::Minority, Some(Bug::SignsAtOnce));
}

fn assert_all_pass(clocks: Clocks, bug: Option<Bug>) {
    let outcomes: Vec<_> = seeds()
        .into_par_iter()
        .map(|seed| (seed, outcome(seed, clocks, bug)))
        .collect();
    let failures: Vec<_> = outcomes
        .iter()
        .filter(|(_, outcome)| outcome.is_err())
        .collect();
    let pages: u64 = outcomes.iter().flat_map(|(_, outcome)| outcome).sum();
    println!("{} schedules certified {pages} pages", outcomes.len());
    for (seed, failure) in &failures {
        println!(
            "seed {seed}: {}",
            format!("{failure:?}").replace("\\n", "\n")
        );
    }
    assert!(failures.is_empty(), "{} schedules failed", failures.len());
}

#[test]
fn random_fault_schedules_catch_a_replica_that_trusts_its_disk() {
    let loses_data = |&seed: &u64| {
        let outcome = outcome(seed, Clocks::Minority, Some(Bug::TrustsItsDisk));
        matches!(outcome, Err(Violation::Fork(_) | Violation::LostRound(_)))
    };
    let seed = (0..2_000)
        .find(loses_data)
        .expect("some schedule loses data");
    println!("seed {seed} loses data without the gate");
    assert!(outcome(seed, Clocks::Minority, None).is_ok());
    assert!(outcome(seed, Clocks::Minority, Some(Bug::SignsAtOnce)).is_ok());
}

#[test]
fn a_seed_replays_byte_for_byte() {
    let trace = |seed| {
        faults::run(seed, Clocks::Minority)
            .unwrap()
            .trace
            .finalize()
    };
    assert_eq!(trace(1), trace(1));
    assert_ne!(trace(1), trace(2));
}
