//! A backlog comes to the same, in whatever order it is read.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::*;

const PER_HOUR: usize = 2;
const HOUR_MS: u64 = 60 * MINUTE_MS;

fn rule() -> Rule {
    Rule {
        per_hour: PER_HOUR as u32,
        kinds: vec![Kind::Safety],
        ..Rule::default()
    }
}

/// Eight alerts in three hours, with their corrections, and the texts that are to go and to wait.
fn backlog(bench: &Bench, rng: &mut StdRng) -> (Vec<Heard>, [Vec<String>; 2]) {
    let (mut all, mut outcome, mut counted) = (Vec::new(), [Vec::new(), Vec::new()], Vec::new());
    let mut first_ms = bench.enrolled_ms - 10 * HOUR_MS;
    for alert in 0..8 {
        first_ms += rng.random_range(1..45) * MINUTE_MS;
        let kind = [Kind::Safety, Kind::Vote][usize::from(rng.random_bool(0.2))];
        let version = |it: u16| Heard {
            kind,
            published_ms: first_ms + u64::from(it) * HOUR_MS,
            ..bench.written(alert, it)
        };
        let mut versions = Vec::from_iter((0..rng.random_range(1..4)).map(version));
        let last_word = versions.last().unwrap().text.clone();
        // A script handed its first correction in again, after the desk had been restored.
        if let [_, repeat, last] = &mut versions[..] {
            (repeat.revision, repeat.published_ms) = (last.revision + 256, last.published_ms + 1);
            last.outranks = vec![repeat.id.tag()];
        }
        all.extend(versions);
        counted.retain(|ms| ms + HOUR_MS > first_ms);
        if kind == Kind::Safety {
            let is_past = counted.len() == PER_HOUR;
            counted.extend((!is_past).then_some(first_ms));
            outcome[usize::from(is_past)].push(last_word);
        }
    }
    (all, outcome)
}

#[test]
fn the_rate_and_the_last_word_go_by_the_order_of_publication() {
    let mut waited = 0;
    for seed in 0..8 {
        let (mut bench, mut rng) = (bench(1, rule()), StdRng::seed_from_u64(seed));
        let (mut all, expected) = backlog(&bench, &mut rng);
        match seed % 2 {
            0 => all.sort_by_key(|it| std::cmp::Reverse(it.published_ms)),
            _ => all.shuffle(&mut rng),
        }
        bench.worker().follower.is_current = None;
        for (place, heard) in all.into_iter().enumerate() {
            bench.read(heard);
            if place == 5 {
                bench.restart();
                bench.round(|_| true);
            }
        }
        bench.catch_up();
        bench.drain();
        let shown = Vec::from_iter(bench.texts("0").into_iter().map(String::from));
        let mut outcome = [
            shown,
            Vec::from_iter(bench.holds().into_iter().map(|it| it.0)),
        ];
        outcome.iter_mut().for_each(|it| it.sort());
        assert_eq!(outcome, expected, "seed {seed}");
        waited += expected[1].len();
    }
    assert!(waited > 5);
}

#[test]
fn live_warnings_wait_only_a_moment_for_a_backlog_and_take_nothing_from_it() {
    let mut bench = bench(1, rule());
    bench.worker().follower.is_current = Some(false);
    let now_ms = bench.worker().books.clock.now_ms();
    let at = |bench: &Bench, alert, published_ms| Heard {
        published_ms,
        ..bench.written(alert, 0)
    };
    // They are dated ahead, so that they are fresh however slowly this runs.
    for alert in (2..6).rev() {
        bench.read(at(&bench, alert, now_ms + (10 + alert) * MINUTE_MS));
    }
    let it = bench.worker();
    it.books.clock.advance(6_000);
    following::settle(&mut it.dispatch, &mut it.books, &mut it.follower).unwrap();
    bench.drain();
    assert_eq!(bench.texts("0").len(), PER_HOUR);
    (0..2).for_each(|alert| bench.read(at(&bench, alert, now_ms - 10 * MINUTE_MS)));
    bench.catch_up();
    bench.drain();
    assert_eq!(bench.texts("0")[PER_HOUR..], ["en 0.0", "en 1.0"]);
    assert!(matches!(
        &bench.holds()[..],
        [(_, Some(Hold::Rate)), (_, Some(Hold::Rate))]
    ));
}
