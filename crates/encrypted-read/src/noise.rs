//! A bound on the chance that a value is read wrongly, and a check of its model against real answers.
//!
//! The model takes the rows' values, the digits and all that rounding drops to be independent and uniform.
//! They come from hashed rows and hashed public halves. Given those, Chernoff's bound is computed from the
//! exact distributions, over the secret and the noise too.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::modular::Q;
use crate::ring::N;
use crate::shape::{
    NOISE_ETA, OWN_BITS, SCALE, SECRET_ETA, SELECTOR_BITS, SHARED_BITS, VALUE_BITS,
};
use crate::stream::Stream;
use crate::{MAX_CHANNELS, PART_BYTES, PublicHalves, Question, Secret, Shape, Table};

/// The width of one step of a number that keeps so many bits.
fn step(bits: usize) -> f64 {
    f64::from(Q) / f64::from(1 << bits)
}

/// E[exp(λx)] for x uniform in an interval of this width around zero. It bounds that of whole numbers too.
fn uniform(lambda: f64, width: f64) -> f64 {
    match lambda * width / 2.0 {
        0.0 => 1.0,
        half => half.sinh() / half,
    }
}

/// E[f(x)] for x centred binomial.
fn binomial(eta: usize, f: impl Fn(f64) -> f64) -> f64 {
    let mut chance = 0.25f64.powi(eta as i32);
    let terms = (0..=2 * eta).map(|ones| {
        let term = chance * f(ones as f64 - eta as f64);
        chance *= (2 * eta - ones) as f64 / (ones + 1) as f64;
        term
    });
    terms.sum()
}

/// ln E[exp(λx)] for the error x of one value, in units of 1 modulo q.
fn log_moment(shape: Shape, lambda: f64) -> f64 {
    let switches = shape.fold as i32 - 1;
    // Each number of the selector meets one value. Its error is noise, rounding, and rounding again to widen it.
    let selected = (-8..8).map(|value| {
        let lambda = lambda * f64::from(value);
        binomial(NOISE_ETA, |it| (lambda * it).exp()) * uniform(lambda, step(SELECTOR_BITS) + 1.0)
    });
    let selector = (selected.sum::<f64>() / 16.0).ln() * (shape.channels * shape.blocks()) as f64;
    // Each coefficient of the key's noise meets one digit in each switch.
    let ranges = std::iter::once(&Q)
        .chain(shape.digit_worths)
        .zip(shape.digit_worths);
    let keys = ranges.map(|(&range, &worth)| {
        let base = (f64::from(range) / f64::from(worth)).ceil();
        binomial(NOISE_ETA, |it| uniform(lambda * it, base).powi(switches)).ln()
    });
    // Each coefficient of the secret meets what each switch drops, and what the shared half drops.
    let dropped = f64::from(shape.digit_worths[shape.digits() - 1]);
    let secret = binomial(SECRET_ETA, |it| {
        uniform(lambda * it, dropped).powi(switches) * uniform(lambda * it, step(SHARED_BITS))
    });
    selector + (keys.sum::<f64>() + secret.ln()) * N as f64 + uniform(lambda, step(OWN_BITS)).ln()
}

fn log2_chance_of_a_wrong_value(shape: Shape) -> f64 {
    let margin = step(VALUE_BITS) / 2.0 - 8.0 * (f64::from(SCALE) - step(VALUE_BITS)).abs();
    let lambdas = (1..100).map(|it| f64::from(it) * 1e-5);
    let logs = lambdas.map(|lambda| log_moment(shape, lambda) - lambda * margin);
    // It can be wrong in either direction.
    1.0 + logs.fold(0.0, f64::min) / 2f64.ln()
}

#[test]
fn a_value_is_wrong_less_than_once_in_two_to_the_72() {
    // Within one fold the error only grows with the channels, and a row's length does not change it.
    let shapes = (1..=MAX_CHANNELS).map(|it| Shape::new(it).unwrap());
    let is_last = |it: &Shape| Shape::new(it.channels + 1).map(|it| it.fold) != Ok(it.fold);
    for shape in shapes.filter(|it| is_last(it) || [545, 2542].contains(&it.channels)) {
        let chance = log2_chance_of_a_wrong_value(shape);
        println!("{} channels: 2^{chance:.1}", shape.channels);
        assert!(chance < -72.0, "{shape:?}: 2^{chance}");
    }
}

#[test]
fn real_errors_are_as_large_as_the_model_says_even_for_rows_that_are_all_alike() {
    const SLOTS: u16 = 96;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for channels in [192, 384, 768, MAX_CHANNELS] {
        let public = PublicHalves::new(&[1; 32], 2, &[3; 16], channels).unwrap();
        let (secrets, questions): (Vec<_>, Vec<_>) = (0..SLOTS)
            .map(|channel| Secret::ask(&public, channel, &mut random).unwrap())
            .map(|(secret, bytes)| (secret, Question::decode(&public, &bytes).unwrap()))
            .unzip();
        let mut head = [0; 32];
        random.fill_bytes(&mut head);
        let table = Table::new(
            &public,
            &head,
            PART_BYTES,
            &[&vec![0; channels * PART_BYTES]],
        )
        .unwrap();
        let answers = table.answer(&Vec::from_iter(&questions)).unwrap();
        let mut errors = Vec::new();
        for ((channel, secret), own) in (0..SLOTS).zip(&secrets).zip(&answers.own) {
            let row = Stream::of_row(&head, channel).take(PART_BYTES);
            let values = row.iter().flat_map(|it| [it & 0xf, it >> 4]);
            for (noisy, value) in secret
                .noisy_values(PART_BYTES, &answers.shared, own)
                .iter()
                .zip(values)
            {
                let error = (noisy - (i32::from(value) << (SHARED_BITS - VALUE_BITS)))
                    << (32 - SHARED_BITS);
                errors.push(f64::from(error >> (32 - SHARED_BITS)) * step(SHARED_BITS));
            }
        }
        // The own half's rounding is bounded, so it is the rest that decides the tails.
        let rest = |variance: f64| (variance - step(OWN_BITS).powi(2) / 12.0).sqrt();
        let measured = rest(errors.iter().map(|it| it * it).sum::<f64>() / errors.len() as f64);
        let modelled = rest(2.0 * log_moment(public.shape, 1e-7) / 1e-14);
        println!(
            "{channels} channels: a deviation of {measured:.0}, and {modelled:.0} in the model"
        );
        assert!(
            (measured / modelled - 1.0).abs() < 0.03,
            "{channels}: {measured} against {modelled}"
        );
    }
}
