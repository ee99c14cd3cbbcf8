//! What encrypted reads cost on one core: `cargo bench -p lantern-encrypted-read [-- city|country]`.
//!
//! Every answer that is timed is then read, and compared with its row.

use std::time::Instant;

use lantern_encrypted_read::{
    Answers, Processor, PublicHalves, Question, Secret, Table, own_bytes, shared_bytes,
};
use rand::{Rng, RngExt};

/// A column of 204 bytes, and its absent mark.
const ROW_BYTES: usize = 205;
/// The phones of one bucket that a relay answers, as front or partner. Each has two slots.
const PHONES: usize = 2600;
/// Eight hours of pages, and how many of them make one table.
const NIGHT_PAGES: usize = 7200;
const RUN_PAGES: usize = 32;
/// The phones of one bucket that open at one relay within two minutes, if a fifth of all do in an hour.
const CROWD_PHONES: usize = 18;
/// Pages are taken in turn from so many, which are more than the cache holds.
const STORED_PAGES: usize = 1024;

struct Slot {
    channel: usize,
    secret: Secret,
    question: Question,
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = Instant::now();
    (work(), began.elapsed().as_secs_f64())
}

fn median(mut seconds: Vec<f64>) -> f64 {
    seconds.sort_by(f64::total_cmp);
    seconds[seconds.len() / 2]
}

fn questions(slots: &[Slot]) -> Vec<&Question> {
    slots.iter().map(|it| &it.question).collect()
}

/// Returns the seconds that one slot took to read.
fn check(slots: &[Slot], head: &[u8; 32], pages: &[&[u8]], answers: &Answers) -> f64 {
    let seconds = slots.iter().zip(&answers.own).map(|(slot, own)| {
        let (row, seconds) = timed(|| {
            slot.secret
                .read(head, ROW_BYTES * pages.len(), &answers.shared, own)
        });
        let rows = pages
            .iter()
            .flat_map(|it| &it[slot.channel * ROW_BYTES..][..ROW_BYTES]);
        assert!(
            row.unwrap().iter().eq(rows),
            "channel {} was read wrongly",
            slot.channel
        );
        seconds
    });
    median(seconds.collect())
}

/// Half of the slots are for the four busiest channels.
fn ask(public: &PublicHalves, channels: usize) -> Vec<Slot> {
    let (mut random, mut asking, mut decoding) = (rand::rng(), Vec::new(), Vec::new());
    let slots = Vec::from_iter((0..2 * PHONES).map(|slot| {
        let channel = random.random_range(0..[4, channels][slot % 2]);
        let ((secret, bytes), seconds) =
            timed(|| Secret::ask(public, channel as u16, &mut random).unwrap());
        asking.push(2e6 * seconds);
        let (question, seconds) = timed(|| Question::decode(public, &bytes).unwrap());
        decoding.push(2e6 * seconds);
        Slot {
            channel,
            secret,
            question,
        }
    }));
    println!(
        "  a phone's question: {} bytes, {:.0} µs to make, {:.0} µs to decode, {} bytes in memory",
        2 * public.shape().question_bytes(),
        median(asking),
        median(decoding),
        2 * slots[0].question.memory_bytes()
    );
    slots
}

fn live(public: &PublicHalves, slots: &[Slot], pages: &[&[u8]], processor: Processor) {
    let [mut preparing, mut answering, mut alone, mut reading] = [(); 4].map(|()| Vec::new());
    for page in pages {
        let head = rand::random();
        let table = || {
            Table::new(public, &head, ROW_BYTES, &[page])
                .unwrap()
                .on(processor)
        };
        let (part, seconds) = timed(|| table().prepare().next().unwrap());
        preparing.push(1e6 * seconds);
        for (slots, times) in [(slots, &mut answering), (&slots[..2], &mut alone)] {
            let (questions, mut answers) = (questions(slots), Answers::new(slots.len()));
            let seconds = timed(|| part.answer(&questions, &mut answers).unwrap()).1;
            times.push(2e6 * seconds / slots.len() as f64);
            reading.push(2e6 * check(slots, &head, &[page], &answers));
        }
    }
    let [preparing, answering, alone, reading] = [preparing, answering, alone, reading].map(median);
    println!(
        "    a new page: {preparing:.0} µs to prepare, {answering:.1} µs for each of {PHONES} phones, \
         {alone:.0} µs for one alone, {reading:.0} µs to read"
    );
}

fn night(public: &PublicHalves, slots: &[Slot], pages: &[&[u8]], processor: Processor) {
    let (questions, mut answering, mut reading) = (questions(slots), 0.0, 0.0);
    for run in pages
        .chunks(RUN_PAGES)
        .cycle()
        .take(NIGHT_PAGES / RUN_PAGES)
    {
        let head = rand::random();
        let table = || {
            Table::new(public, &head, ROW_BYTES, run)
                .unwrap()
                .on(processor)
        };
        let (answers, seconds) = timed(|| table().answer(&questions).unwrap());
        answering += seconds;
        reading += 2.0 * check(slots, &head, run, &answers);
    }
    println!(
        "    a night for {} phones: {answering:.2} s to answer, {reading:.3} s for each to read",
        slots.len() / 2
    );
}

fn main() {
    let chosen = std::env::args().nth(1).filter(|it| !it.starts_with('-'));
    let answer_bytes = |pages| shared_bytes(pages * ROW_BYTES) + 2 * own_bytes(pages * ROW_BYTES);
    let night_bytes = answer_bytes(RUN_PAGES) * NIGHT_PAGES / RUN_PAGES;
    println!(
        "a phone's page: {} bytes; its night: {night_bytes} bytes",
        answer_bytes(1)
    );
    for (name, channels) in [("city", 545), ("country", 2542)] {
        if chosen.as_ref().is_some_and(|it| it != name) {
            continue;
        }
        println!("{name}, {channels} channels");
        let public = PublicHalves::new(&rand::random(), 0, &rand::random(), channels).unwrap();
        let slots = ask(&public, channels);
        let mut stored = vec![0; STORED_PAGES * channels * ROW_BYTES];
        rand::rng().fill_bytes(&mut stored);
        let pages = Vec::from_iter(stored.chunks(channels * ROW_BYTES));
        for (name, processor) in Processor::all().into_iter().rev() {
            println!("  {name}");
            live(&public, &slots, &pages[..7], processor);
            if name != "portable" {
                night(&public, &slots[..2], &pages, processor);
                night(&public, &slots[..2 * CROWD_PHONES], &pages, processor);
            }
        }
    }
}
