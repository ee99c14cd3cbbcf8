//! What an organizer who also runs a seat learns from whether her own columns get in.
//!
//! `cargo run --release -p lantern-simulation --example probes -- COLUMNS`
//!
//! A page is modelled by a plain sort, which the committee's tests hold it to. Other organizers'
//! columns arrive at random, and each figure is for the rate that suits her best. An advantage is how
//! much more often she says "yes" when that is right than when it is wrong.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const LANES: usize = 650;
const TRIALS: usize = 4000;
const PROBES: usize = 60;

/// The chance of each count of a Poisson variable.
fn poisson(mean: f64) -> impl Iterator<Item = f64> {
    (1..200).scan((-mean).exp(), move |chance, next| {
        Some(std::mem::replace(chance, *chance * mean / f64::from(next)))
    })
}

/// She offers `lanes` columns in the last class and counts those that get in. Did `extra` more come?
fn notices(columns: usize, lanes: usize, extra: usize, others: f64) -> f64 {
    let mut difference = vec![0.0; lanes + 1];
    for (count, chance) in poisson(others).enumerate() {
        let hers = |ahead: usize| columns.saturating_sub(ahead).min(lanes);
        difference[hers(count)] += chance;
        difference[hers(count + extra)] -= chance;
    }
    difference.iter().map(|it| it.abs()).sum::<f64>() / 2.0
}

/// One of two suspects has a column in her class in every probe. She sees the public order. Which?
fn names(columns: usize, tie_bits: u32, others: f64, rng: &mut StdRng) -> f64 {
    let probe = |rng: &mut StdRng| {
        let mut lane = || (rng.random_range(0..1 << tie_bits), rng.random::<f64>());
        let (hers, sender, innocent) = (lane(), lane(), lane());
        let mut ahead = usize::from(sender < hers);
        let ahead_fraction = (f64::from(hers.0) + hers.1) / f64::from(1 << tie_bits);
        ahead += (0..LANES)
            .filter(|_| rng.random_bool(others * ahead_fraction / LANES as f64))
            .count();
        let hint = i32::from(innocent.1 < hers.1) - i32::from(sender.1 < hers.1);
        ((hers.1 * 20.0) as usize, hint, ahead < columns)
    };
    let mut usual = [(0.0, 0.0); 20];
    for (position, _, won) in (0..40_000).map(|_| probe(rng)) {
        usual[position] = (usual[position].0 + f64::from(won), usual[position].1 + 1.0);
    }
    let mut trial = || {
        let probes = (0..PROBES).map(|_| probe(rng));
        let score = |(position, hint, won): (usize, i32, bool)| {
            f64::from(hint) * (f64::from(won) - usual[position].0 / usual[position].1)
        };
        probes.map(score).sum::<f64>().signum()
    };
    (0..TRIALS).map(|_| trial()).sum::<f64>() / TRIALS as f64
}

fn main() {
    let columns: usize = (std::env::args().nth(1).and_then(|it| it.parse().ok())).expect("COLUMNS");
    let most = lantern_protocol::committee::most_lanes(columns as u16).into();
    println!("One probe, with others offering from none to twice a page:");
    for lanes in [2, most] {
        let worst = |extra| {
            let rates = (0..=8 * columns).map(|quarters| quarters as f64 / 4.0);
            rates
                .map(|others| notices(columns, lanes, extra, others))
                .fold(0.0, f64::max)
        };
        let quiet = |extra| notices(columns, lanes, extra, 0.1);
        println!(
            "  {lanes:2} lanes: a lone alert {:.2} ({:.2} when quiet), half a page of columns {:.2} ({:.2})",
            worst(1),
            quiet(1),
            worst(columns / 2),
            quiet(columns / 2),
        );
    }
    println!("Which of two senders, after {PROBES} probes:");
    for tie_bits in [0, 2] {
        let rng = &mut StdRng::seed_from_u64(1);
        let rates = [0.75, 1.0, 1.25, 1.5, 2.0, 4.0].map(|pages| pages * columns as f64);
        let worst = rates.map(|others| names(columns, tie_bits, others, rng));
        println!(
            "  {tie_bits} secret bits: {:.2}",
            worst.into_iter().fold(0.0, f64::max)
        );
    }
}
