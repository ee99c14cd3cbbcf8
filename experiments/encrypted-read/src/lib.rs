//! Times a phone's side in WebAssembly. browser.cjs supplies the clock and prints the reports.

use lantern_encrypted_read::{PublicHalves, Question, Secret, Table};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};

#[link(wasm_import_module = "page")]
unsafe extern "C" {
    safe fn now_ms() -> f64;
    safe fn report(step: u32, first_ms: f64, mean_ms: f64);
}

fn timed<T>(step: u32, times: u32, mut work: impl FnMut() -> T) -> T {
    let began = now_ms();
    let first = work();
    let warm = now_ms();
    (0..times).for_each(|_| drop(std::hint::black_box(work())));
    report(step, warm - began, (now_ms() - warm) / f64::from(times));
    first
}

#[unsafe(no_mangle)]
pub extern "C" fn run(channels: usize) {
    let (mut random, head) = (ChaCha20Rng::seed_from_u64(1), [4; 32]);
    let wanted = [3, channels - 1];
    let (public, slots) = timed(0, 20, || {
        let public = PublicHalves::new(&[1; 32], 2, &[3; 16], channels).unwrap();
        let slots = wanted.map(|it| Secret::ask(&public, it as u16, &mut random).unwrap());
        (public, slots)
    });
    for (step, count, times) in [(1, 1, 10), (3, 32, 1)] {
        let mut rows = vec![0; count * channels * 205];
        random.fill_bytes(&mut rows);
        let pages = Vec::from_iter(rows.chunks(channels * 205));
        let answers = timed(step, times, || {
            let questions = slots
                .each_ref()
                .map(|it| Question::decode(&public, &it.1).unwrap());
            Table::new(&public, &head, 205, &pages)
                .unwrap()
                .answer(&questions.each_ref())
                .unwrap()
        });
        let read = |slot: usize| {
            slots[slot]
                .0
                .read(&head, count * 205, &answers.shared, &answers.own[slot])
                .unwrap()
        };
        for (row, channel) in timed(step + 1, 200, || [0, 1].map(read)).iter().zip(wanted) {
            assert!(
                row.iter()
                    .eq(pages.iter().flat_map(|it| &it[channel * 205..][..205]))
            );
        }
    }
}
