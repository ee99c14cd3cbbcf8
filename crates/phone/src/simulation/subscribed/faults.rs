//! Replicas that fail or lie, against the promised 10 s.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone subscribed::faults` runs more of them.

use lantern_subscription::frames::SILENT_WITHIN_MS;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Reads;
use crate::simulation::world::READS_ENCRYPTED;

const SILENCES: [Fault; 6] = [
    Fault::Dead,
    Fault::Paused,
    Fault::Frozen,
    Fault::Busy,
    Fault::OutOfTouch,
    Fault::HasNoPartners,
];
const LIES: [Fault; 17] = [
    Fault::RefusesScans,
    Fault::FlipsABit,
    Fault::Stale,
    Fault::Late { ms: 2500 },
    Fault::Late { ms: 5000 },
    Fault::Late { ms: 20_000 },
    Fault::Trickles,
    Fault::Creeps,
    Fault::SkipsAPage,
    Fault::ClaimsPruning,
    Fault::ClaimsMorePages,
    Fault::BlamesPartners,
    Fault::WithholdsBacklog,
    Fault::GivesOldKeys,
    Fault::NamesVersion(0),
    Fault::NamesVersion(1),
    Fault::NamesVersion(9),
];
pub const FAILS_MS: u64 = BEGINS_MS + 20_000;

fn suffering(world: &World, seed: u64, faults: &[(RelayId, Fault)]) -> Trial {
    let mut trial = Trial::new(world, seed);
    let from_ms = FAILS_MS + seed * 997 % 4000;
    (faults.iter()).for_each(|(relay, fault)| trial.suffer(*relay, *fault, from_ms..u64::MAX));
    trial.run_through(world);
    trial
}

#[track_caller]
pub fn assert_in_time(world: &World, seed: u64, faults: &[(RelayId, Fault)]) -> Trial {
    let trial = suffering(world, seed, faults);
    let wait_ms = trial.longest_wait_ms(world, 0..u64::MAX);
    assert!(
        wait_ms <= PROMISED_MS,
        "{wait_ms} ms with seed {seed} and {faults:?}"
    );
    trial.assert_has_all_once(world);
    trial
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
pub fn the_front_and_any_other_replica_may_fall_silent() {
    for world in [with_pages(1, 20), with_pages(25, 20)] {
        for (seed, fault) in seeds(2).flat_map(|seed| SILENCES.map(|it| (seed, it))) {
            let (front, _) = first_team(&world, seed);
            let shares = if READS_ENCRYPTED.get() { 2 } else { 4 };
            for other in (0..6).map(RelayId) {
                let trial = assert_in_time(&world, seed, &[(front, fault), (other, fault)]);
                assert!(
                    trial.sharings().iter().all(|it| it.team.len() == shares),
                    "{seed} {fault:?}"
                );
            }
        }
    }
}

#[test]
pub fn any_replica_may_lie_or_dawdle_at_either_interval() {
    for page_rounds in [2, 6] {
        let mut world = World::light(1, &[3], |settings| settings.page_rounds = Some(page_rounds));
        publish(&mut world, 30);
        for (seed, fault) in seeds(4).flat_map(|seed| LIES.map(|it| (seed, it))) {
            let (front, partners) = first_team(&world, seed);
            for liar in [front, partners[0]] {
                let trial = assert_in_time(&world, seed, &[(liar, fault)]);
                let sharings = trial.sharings();
                assert!(
                    sharings.len() <= 4 && sharings.iter().all(|it| !it.is_direct),
                    "{seed} {fault:?} {sharings:?}"
                );
            }
        }
    }
}

#[test]
pub fn replicas_that_restart_two_by_two_neither_make_a_phone_late_nor_all_see_her_address() {
    let world = with_pages(1, 20);
    for (seed, fault) in seeds(8).flat_map(|it| [(it, Fault::Dead), (it, Fault::Paused)]) {
        let mut trial = Trial::new(&world, seed);
        let wave_ms = if fault == Fault::Dead { 5000 } else { 9000 };
        for relay in 0..6 {
            let from_ms = FAILS_MS + seed * 997 % 4000 + u64::from(relay / 2) * wave_ms;
            trial.suffer(RelayId(relay), fault, from_ms..from_ms + wave_ms - 500);
        }
        trial.run_through(&world);
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        let is_direct = trial.sharings().iter().any(|it| it.is_direct);
        assert!(
            wait_ms <= PROMISED_MS && !is_direct,
            "{wait_ms} ms with seed {seed} and {fault:?}"
        );
        trial.assert_has_all_once(&world);
    }
}

#[test]
fn a_dead_partners_seed_goes_to_another_with_no_new_sharing() {
    let world = with_pages(1, 20);
    let (_, partners) = first_team(&world, 0);
    let trial = assert_in_time(
        &world,
        0,
        &[(partners[0], Fault::Paused), (partners[1], Fault::Dead)],
    );
    let replaced = trial
        .link
        .frames
        .iter()
        .filter(|it| matches!(it.2, Request::Replace { .. }));
    assert_eq!((trial.sharings().len(), replaced.count()), (1, 2));
}

#[test]
fn a_failed_check_is_followed_by_two_sharings_that_leave_out_disjoint_pairs() {
    let world = with_pages(1, 20);
    for seed in seeds(8) {
        let (front, _) = first_team(&world, seed);
        let sharings = assert_in_time(&world, seed, &[(front, Fault::FlipsABit)]).sharings();
        let [failed, one, other] = &sharings[..] else {
            panic!("{sharings:?}");
        };
        let left_out = [one, other].map(|it| &failed.team - &it.team);
        assert_eq!(&left_out[0] | &left_out[1], failed.team, "{sharings:?}");
        assert_eq!(one.at_ms, other.at_ms);
    }
}

#[test]
pub fn with_one_replica_silent_every_four_that_remain_are_tried() {
    let world = with_pages(1, 20);
    for seed in seeds(2) {
        for (liar, silent) in (0..36).map(|it| (RelayId(it / 6), RelayId(it % 6))) {
            assert_in_time(
                &world,
                seed,
                &[(liar, Fault::FlipsABit), (silent, Fault::Paused)],
            );
        }
    }
}

#[test]
pub fn two_liars_are_left_out_too() {
    let world = with_pages(1, 20);
    for pair in (0..36).map(|it| [it / 6, it % 6]) {
        assert_in_time(&world, 0, &pair.map(|it| (RelayId(it), Fault::FlipsABit)));
    }
}

#[test]
fn a_majority_is_asked_directly_while_no_front_has_partners() {
    for (organizers, dead) in [(1, 0), (1, 2), (25, 0), (40, 0)] {
        let world = with_pages(organizers, 100);
        for seed in seeds(2) {
            let mut trial = Trial::new(&world, seed);
            (0..dead).for_each(|id| trial.suffer(RelayId(id), Fault::Dead, BEGINS_MS..u64::MAX));
            (0..6).for_each(|id| {
                trial.suffer(
                    RelayId(id),
                    Fault::HasNoPartners,
                    FAILS_MS..FAILS_MS + 60_000,
                )
            });
            trial.run_to_the_last_page(&world);
            trial.assert_has_all_once(&world);
            let (sharings, wait_ms) =
                (trial.sharings(), trial.longest_wait_ms(&world, 0..u64::MAX));
            assert!(
                wait_ms <= PROMISED_MS,
                "{wait_ms} ms for {organizers}, {dead}, {seed}"
            );
            assert!(sharings.iter().any(|it| it.is_direct));
            assert!(
                !sharings.last().unwrap().is_direct,
                "it goes back to a front"
            );
        }
    }
}

/// Each link between replicas is cut by the toss of a coin.
fn among_cut_links(world: &World, seed: u64) -> Trial {
    let rng = &mut StdRng::seed_from_u64(seed);
    let cuts = |id| (RelayId(id), Fault::IsCutFrom(rng.random_range(0..1 << id)));
    suffering(world, seed, &Vec::from_iter((0..6).map(cuts)))
}

#[test]
pub fn links_that_are_cut_between_replicas_lose_no_alert() {
    let world = with_pages(1, 20);
    seeds(16).for_each(|seed| among_cut_links(&world, seed).assert_has_all_once(&world));
}

#[test]
pub fn links_that_are_cut_between_replicas_make_no_page_late() {
    let world = with_pages(1, 20);
    for seed in seeds(16) {
        let wait_ms = among_cut_links(&world, seed).longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn without_a_majority_a_phone_says_so_asks_for_nothing_less_and_is_back_in_time() {
    // No page is saved meanwhile. Survivors would give her any that she lacked.
    let mut world = following(1);
    world.send(ORDINARY);
    world.publish(4);
    world.round.0 += 154;
    publish(&mut world, 20);
    for (seed, fault) in seeds(4).flat_map(|seed| [Fault::Dead, Fault::Paused].map(|it| (seed, it)))
    {
        let (mut trial, back_ms) = (Trial::new(&world, seed), FAILS_MS + 300_000 + 700 * seed);
        trial.suffer(RelayId(0), fault, FAILS_MS..back_ms);
        (1..3).for_each(|id| trial.suffer(RelayId(id), fault, FAILS_MS..u64::MAX));
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert!(!trial.seemed_current(FAILS_MS + 15_000) && !trial.seemed_current(back_ms));
        assert!(
            trial
                .read_ms
                .values()
                .all(|ms| !(FAILS_MS..back_ms).contains(ms))
        );
        assert!(
            trial.seemed_current(back_ms + PROMISED_MS),
            "{seed} {fault:?}"
        );
        assert!(trial.sharings().len() < 20, "{:?}", trial.sharings());
        assert_eq!(trial.link.page_count, 0);
    }
}

#[test]
pub fn a_majoritys_words_keep_a_phone_from_dialling_while_its_shard_is_stalled() {
    let mut world = with_pages(1, 10);
    world.round.0 += 100;
    publish(&mut world, 10);
    let mut trial = Trial::with_trusted_clock(&world, 0);
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    assert_eq!((trial.link.dials.len(), trial.sharings().len()), (1, 1));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
pub fn random_faults_restarts_and_clocks_lose_nothing() {
    let worlds = [with_pages(1, 100), with_pages(5, 100), paces::changing()];
    let faults = [&SILENCES[..], &LIES].concat();
    for seed in seeds(60) {
        let world = &worlds[seed as usize % worlds.len()];
        let (mut trial, mut at_ms) = (paces::agreeing(world, seed), BEGINS_MS);
        while at_ms < world.now_ms() {
            let during = at_ms..at_ms + trial.rng.random_range(1000..40_000);
            at_ms = during.end;
            for _ in 0..*[1, 2, 2, 5].choose(&mut trial.rng).unwrap() {
                let (relay, fault) = (
                    trial.rng.random_range(0..6),
                    *faults.choose(&mut trial.rng).unwrap(),
                );
                trial.suffer(RelayId(relay), fault, during.clone());
            }
        }
        trial.phone_ahead_ms = *[0, 0, 5000, -5000, 86_400_000, -86_400_000]
            .choose(&mut trial.rng)
            .unwrap();
        trial.reads = *[Reads::Stream, Reads::Poll, costs::DOZING]
            .choose(&mut trial.rng)
            .unwrap();
        trial.link.proxy_ms = *[None, None, Some(2000)].choose(&mut trial.rng).unwrap();
        at_ms = BEGINS_MS;
        while at_ms < world.now_ms() {
            at_ms += trial.rng.random_range(0..2) * trial.rng.random_range(0..120_000);
            let until_ms = at_ms + trial.rng.random_range(100..120_000);
            let until_ms = until_ms + 180_000 * u64::from(until_ms >= world.now_ms());
            trial.run(
                world,
                std::mem::replace(&mut at_ms, until_ms)..until_ms,
                300,
            );
        }
        println!("seed {seed}");
        trial.assert_has_all_once(world);
        privacy::assert_no_second_share(&trial);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
pub fn no_replica_keeps_a_backlog_from_a_phone_that_returns() {
    let faults = [
        &LIES[..],
        &SILENCES,
        &[0, 1, 9].map(Fault::NamesVersionOfBacklog),
    ]
    .concat();
    let mut world = with_pages(1, 200);
    let back_ms = world.now_ms();
    world.publish(10);
    for (seed, fault) in seeds(2).flat_map(|seed| faults.iter().map(move |it| (seed, *it))) {
        for liar in (0..6).map(RelayId) {
            let mut trial = Trial::new(&world, seed);
            trial.suffer(liar, fault, back_ms - 9000..u64::MAX);
            trial.run(&world, back_ms..world.now_ms() + PROMISED_MS, 0);
            let waits_ms = [199, 190, 0]
                .map(|page| trial.read_ms.get(&page).map_or(u64::MAX, |ms| ms - back_ms));
            assert!(
                waits_ms[0].max(waits_ms[1]) <= PROMISED_MS && waits_ms[2] <= 2 * PROMISED_MS,
                "{waits_ms:?} {seed} {liar} {fault:?}"
            );
            trial.assert_has_all_once(&world);
        }
    }
}

#[test]
pub fn on_a_slow_path_or_behind_a_proxy_a_phone_settles_on_one_sharing() {
    let world = with_pages(1, 300);
    for (detour_ms, proxy_ms, bytes_per_s) in [
        (600, None, None),
        (1500, None, Some(4000)),
        (500, Some(6000), None),
    ] {
        for seed in seeds(4) {
            let mut trial = Trial::new(&world, seed);
            (
                trial.link.detour_ms,
                trial.link.proxy_ms,
                trial.link.bytes_per_s,
            ) = (detour_ms, proxy_ms, bytes_per_s);
            trial.run_to_the_last_page(&world);
            trial.assert_has_all_once(&world);
            assert!(trial.longest_wait_ms(&world, BEGINS_MS + 30_000..u64::MAX) < 1000);
            assert!(
                trial.sharings().len() <= 2
                    && trial.link.dials.iter().all(|it| it.0 < BEGINS_MS + 30_000),
                "{detour_ms} {:?} {:?}",
                trial.sharings(),
                trial.link.dials
            );
            assert!(trial.seemed_current(BEGINS_MS + 40_000), "{detour_ms}");
        }
    }
}

#[test]
pub fn two_fronts_in_a_row_that_get_no_more_pages_cost_only_their_silences() {
    let world = with_pages(1, 20);
    for (seed, fault) in seeds(4).flat_map(|it| [(it, Fault::Stale), (it, Fault::OutOfTouch)]) {
        let (front, _) = first_team(&world, seed);
        for other in (0..6).map(RelayId) {
            let trial = assert_in_time(&world, seed, &[(front, fault), (other, fault)]);
            let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
            assert!(
                wait_ms < 2 * SILENT_WITHIN_MS + 1000,
                "{wait_ms} ms with seed {seed} and {other:?}"
            );
        }
    }
}

#[test]
pub fn a_phone_is_in_time_if_replicas_restart_before_the_last_ones_have_partners() {
    let world = with_pages(1, 20);
    for seed in seeds(60) {
        let mut trial = Trial::new(&world, seed);
        for relay in (0..6).map(RelayId) {
            let from_ms = FAILS_MS + seed * 997 % 4000 + u64::from(relay.0 / 2) * 5000;
            trial.suffer(relay, Fault::Dead, from_ms..from_ms + 4000);
            trial.suffer(relay, Fault::HasNoPartners, from_ms + 4000..from_ms + 7000);
        }
        trial.run_through(&world);
        let wait_ms = trial.longest_wait_ms(&world, 0..u64::MAX);
        assert!(wait_ms <= PROMISED_MS, "{wait_ms} ms with seed {seed}");
    }
}

#[test]
fn keys_are_asked_for_again_once_one_has_proved_to_be_gone() {
    let mut world = World::light(1, &[3], |settings| settings.replicas = 2);
    publish(&mut world, 10);
    let (mut trial, (front, partners)) = (Trial::new(&world, 0), first_team(&world, 0));
    for relay in [front, partners[0]] {
        trial.suffer(relay, Fault::GivesOldKeys, BEGINS_MS..u64::MAX);
    }
    trial.run_to_the_last_page(&world);
    trial.assert_has_all_once(&world);
    let to_front = trial.link.frames.iter().filter(|it| it.1 == front);
    let asked = to_front.filter_map(|it| match it.2 {
        Request::Keys => Some("keys"),
        Request::Subscribe { .. } => Some("share"),
        _ => None,
    });
    assert_eq!(Vec::from_iter(asked.take(3)), ["keys", "share", "keys"]);
}
