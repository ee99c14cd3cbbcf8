//! The product's figures for a city's page, to set beside a rival's.

use std::time::Instant;

use lantern_encrypted_read::{
    Answers, PublicHalves, Question, Secret, Table, own_bytes, shared_bytes,
};

pub const CHANNELS: usize = 545;
pub const ROW_BYTES: usize = 205;
pub const SLOTS: usize = 1920;

/// With the microseconds that it took.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = Instant::now();
    (work(), 1e6 * began.elapsed().as_secs_f64())
}

pub fn median(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

pub fn print_ours(page: &[u8]) {
    let public = PublicHalves::new(&rand::random(), 0, &rand::random(), CHANNELS).unwrap();
    let ask = |slot| Secret::ask(&public, (slot % CHANNELS) as u16, &mut rand::rng()).unwrap();
    let asked = Vec::from_iter((0..SLOTS).map(ask));
    let questions = Vec::from_iter(
        asked
            .iter()
            .map(|it| Question::decode(&public, &it.1).unwrap()),
    );
    let (questions, mut preparing, mut answering) = (Vec::from_iter(&questions), vec![], vec![]);
    for head in (0..9).map(|it| [it; 32]) {
        let table = || Table::new(&public, &head, ROW_BYTES, &[page]).unwrap();
        let (part, time) = timed(|| table().prepare().next().unwrap());
        let mut answers = Answers::new(SLOTS);
        preparing.push(time);
        answering.push(timed(|| part.answer(&questions, &mut answers).unwrap()).1 / SLOTS as f64);
        for (slot, ((secret, _), own)) in asked.iter().zip(&answers.own).enumerate() {
            let row = secret.read(&head, ROW_BYTES, &answers.shared, own).unwrap();
            assert_eq!(row[..], page[slot % CHANNELS * ROW_BYTES..][..ROW_BYTES]);
        }
    }
    println!(
        "lantern: {:.0} µs a page, {:.1} µs a slot, {} bytes to ask, {} to answer",
        median(preparing),
        median(answering),
        asked[0].1.len(),
        shared_bytes(ROW_BYTES) + own_bytes(ROW_BYTES),
    );
}
