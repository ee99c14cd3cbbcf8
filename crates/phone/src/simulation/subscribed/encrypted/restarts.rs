//! Relays that restart with their disks whole.

use super::super::faults::FAILS_MS;
use super::*;

fn after(world: &World, seed: u64, faults: &[(RelayId, Fault, Range<u64>)]) -> Trial {
    let mut trial = Trial::new(world, seed);
    for (relay, fault, during) in faults.iter().cloned() {
        trial.suffer(relay, fault, during);
    }
    trial.run_to_the_last_page(world);
    trial.assert_has_all_once(world);
    trial
}

fn is_same([one, other]: [RelayId; 2], pair: [RelayId; 2]) -> bool {
    pair == [one, other] || pair == [other, one]
}

#[test]
fn after_an_outage_of_all_she_asks_her_own_pair_and_uploads_nothing() {
    read_encrypted();
    let world = with_pages(1, 20);
    let (mut needless_lines, runs) = (0, 24);
    for seed in 0..runs {
        let back_ms = FAILS_MS + 3000 + 900 * seed;
        let faults = Vec::from_iter((0..6).map(|it| (RelayId(it), Fault::Dead, FAILS_MS..back_ms)));
        let trial = after(&world, seed, &faults);
        let asks = trial.asks();
        let is_free = |it: &Asked| !it.has_bytes && is_same(it.pair, asks[0].pair);
        assert!(asks[1..].iter().all(is_free), "{seed}: {asks:?}");
        assert!(trial.longest_wait_ms(&world, back_ms..u64::MAX) <= PROMISED_MS);
        let answered = trial.link.dials.iter().filter(|it| it.0 >= back_ms);
        needless_lines += answered.filter(|it| !asks[0].pair.contains(&it.1)).count() as u64;
    }
    assert!(needless_lines <= runs / 4, "{needless_lines}");
}

#[test]
fn she_does_not_wait_for_a_pair_that_stays_away_or_holds_her_up() {
    read_encrypted();
    let world = with_pages(1, 20);
    let faults = [
        [Fault::Dead, Fault::Dead],
        [Fault::Paused, Fault::Paused],
        [Fault::Frozen, Fault::Dead],
        [Fault::WithholdsNewPages, Fault::Dead],
        [Fault::Cuts, Fault::Cuts],
    ];
    for (seed, faults) in (0..3).flat_map(|seed| faults.map(|it| (seed, it))) {
        let (pair, back_ms) = (first_pair(&world, seed), FAILS_MS + 10_000 + 700 * seed);
        let all = (0..6).map(|it| (RelayId(it), Fault::Dead, FAILS_MS..back_ms));
        let hers = (pair.into_iter().zip(faults)).map(|(id, it)| (id, it, back_ms..u64::MAX));
        let trial = after(&world, seed, &Vec::from_iter(all.chain(hers)));
        let first_ms = trial.read_ms.values().filter(|it| **it >= back_ms).min();
        let wait_ms = first_ms.unwrap() - back_ms;
        assert!(wait_ms <= PROMISED_MS, "{seed}, {faults:?}: {wait_ms} ms");
    }
}

#[test]
fn she_goes_back_to_her_pair_soon_after_either_has_restarted() {
    read_encrypted();
    let world = with_pages(1, 50);
    for (seed, which) in seeds(6).flat_map(|it| [(it, 0), (it, 1)]) {
        let pair = first_pair(&world, seed);
        let trial = after(
            &world,
            seed,
            &[(pair[which], Fault::Dead, FAILS_MS..FAILS_MS + 2000)],
        );
        let asks = trial.asks();
        let [_, away, back] = &asks[..] else {
            panic!("{asks:?}");
        };
        assert!(
            back.pair == pair && back.at_ms < FAILS_MS + 15_000,
            "{asks:?}"
        );
        assert!(!away.has_bytes && !back.has_bytes);
        assert!(trial.longest_wait_ms(&world, 0..u64::MAX) < 4000);
    }
}

#[test]
fn but_not_to_one_that_was_late_or_wrong_before_it_restarted() {
    read_encrypted();
    let (world, dies_ms) = (with_pages(1, 30), FAILS_MS + 15_000);
    for fault in [Fault::WithholdsNewPages, Fault::Frozen, Fault::FlipsABit] {
        let [front, _] = first_pair(&world, 0);
        let faults = [
            (front, fault, FAILS_MS..dies_ms),
            (front, Fault::Dead, dies_ms..dies_ms + 2000),
        ];
        let asks = after(&world, 0, &faults).asks();
        assert!(
            asks[1..].iter().all(|it| !it.pair.contains(&front)),
            "{asks:?}"
        );
    }
}

#[test]
fn going_back_gives_her_front_no_second_stand_in() {
    read_encrypted();
    let world = with_pages(1, 30);
    for seed in seeds(6) {
        let pair @ [front, partner] = first_pair(&world, seed);
        let faults = [FAILS_MS, FAILS_MS + 30_000].map(|ms| (partner, Fault::Dead, ms..ms + 2000));
        let asks = after(&world, seed, &faults).asks();
        let stand_ins = asks
            .iter()
            .filter(|it| it.pair[0] == front && it.pair != pair);
        assert!(
            stand_ins.count() == 1 && asks.last().unwrap().pair == pair,
            "{asks:?}"
        );
    }
}

#[test]
fn one_that_restarts_again_and_again_gets_her_back_only_a_few_times() {
    read_encrypted();
    let world = with_pages(1, 70);
    let [front, _] = first_pair(&world, 0);
    let dies_ms = (0..10).map(|it| FAILS_MS + 20_000 * it);
    let faults = Vec::from_iter(dies_ms.map(|ms| (front, Fault::Dead, ms..ms + 1000)));
    let asks = after(&world, 0, &faults).asks();
    assert_eq!(asks.iter().filter(|it| it.pair[0] == front).count(), 5);
}
