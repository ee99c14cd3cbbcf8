//! An administrator's random life: any commands in any order, from folders of any age, while relays
//! die and come back, her clock is wrong, her fetches fail and she lingers over questions.
//! `LANTERN_SEEDS=0..5000` lives more of them.
//!
//! She says no to every question that warns of harm. So whatever harm comes was done unasked.

mod administrator;
mod cluster;
mod paces;
mod repairs;
mod rules;
mod whims;

use std::collections::BTreeMap;

use administrator::Administrator;
use rand::RngExt;
use rayon::prelude::*;

const COMMANDS: usize = 40;

fn live(seed: u64, has_paces: bool) -> Result<(), (String, Vec<String>)> {
    live_as(Administrator::new(seed, has_paces), has_paces)
}

fn live_as(mut life: Administrator, has_paces: bool) -> Result<(), (String, Vec<String>)> {
    let lived = (0..COMMANDS).try_for_each(|_| {
        if has_paces && life.rng.random_bool(0.5) {
            paces::act(&mut life)?;
        }
        whims::act(&mut life)
    });
    (lived.and_then(|()| life.tidy_up())).map_err(|rule| (rule, life.diary))
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_order_of_commands_makes_things_worse_unasked() {
    live_many(false);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nor_does_any_while_paces_and_layouts_change() {
    live_many(true);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "open bug: revocation-comes-early")]
fn a_revocation_takes_effect_when_she_asked_unless_she_agreed() {
    for seed in 0..60 {
        let mut life = Administrator::new(seed, false);
        life.counts_on_delays = true;
        if let Err((rule, _)) = live_as(life, false) {
            assert_eq!(rule, "a revocation loses its delay unasked");
            panic!("open bug: revocation-comes-early, with seed {seed}");
        }
    }
}

fn live_many(has_paces: bool) {
    let seeds = std::env::var("LANTERN_SEEDS").unwrap_or("0..60".into());
    let (first, end) = seeds.split_once("..").expect("LANTERN_SEEDS is FIRST..END");
    let mut broken: BTreeMap<String, Vec<(u64, Vec<String>)>> = BTreeMap::new();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    for (seed, lived) in seeds
        .map(|seed| (seed, live(seed, has_paces)))
        .collect::<Vec<_>>()
    {
        if let Err((rule, diary)) = lived {
            broken.entry(rule).or_default().push((seed, diary));
        }
    }
    for (rule, lives) in &broken {
        let (seed, diary) = lives.iter().min_by_key(|(_, it)| it.len()).unwrap();
        let (count, diary) = (lives.len(), diary.join("\n    "));
        println!("BROKEN in {count} lives: {rule}. The shortest is seed {seed}:\n    {diary}");
    }
    assert!(broken.is_empty(), "{:?}", broken.keys());
}

/// In one a retired relay comes back while another is dead. In the other five cooperatives keep three replicas.
#[test]
fn shards_shrink_to_the_living_and_keep_lanes_within_a_page() {
    for seed in [594, 1143] {
        assert_eq!(live(seed, false).map_err(|it| it.0), Ok(()));
    }
}

#[test]
fn a_shard_on_two_relays_of_one_cooperative_can_grow() {
    for has_paces in [false, true] {
        assert_eq!(live(295, has_paces).map_err(|it| it.0), Ok(()));
    }
}
