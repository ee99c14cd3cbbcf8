//! What a phone spends on a page with nothing for her, and on an alert, and what the alert costs its writer.
//!
//! `cargo bench -p lantern-notification`

use std::sync::Arc;
use std::time::Instant;

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::RecordFormat;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// A night at the whole pace.
const PAGES: u64 = 14_400;
const COLUMN_BYTES: usize = 204;

/// The least of five times.
fn micros(mut work: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        work();
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..5).map(time).fold(f64::MAX, f64::min)
}

fn main() {
    let (device, rng) = (
        Arc::new(SigningKey::from_bytes(&[1; 32])),
        &mut ChaCha8Rng::seed_from_u64(1),
    );
    let (member, public) = (MemberKey::generate(rng), device.verifying_key());
    let [hers, other] =
        [2, 3].map(|it| Pair::from_shared_secret(&[it; 32], member.public(), &public, 0));
    let layout = |format| Layout {
        format,
        column_bytes: COLUMN_BYTES,
    };
    let read = |pages: &[Columns], alerts: usize| {
        let mut contact = Contact::new(hers.clone());
        let scan = |nth: usize| {
            let earlier = &pages[nth.saturating_sub(LOOKBACK_PAGES as usize)..nth];
            contact.scan(&member, &public, &pages[nth], earlier).len()
        };
        assert_eq!((0..pages.len()).map(scan).sum::<usize>(), alerts);
    };
    for (format, columns) in [RecordFormat::Bundled, RecordFormat::Revised]
        .into_iter()
        .flat_map(|it| [0, 1, 28].map(|n| (it, n)))
    {
        let page = |number| {
            let mut bytes = vec![0; columns * COLUMN_BYTES];
            rng.fill_bytes(&mut bytes);
            Columns::new(number, 0, layout(format), bytes.into())
        };
        let pages = Vec::from_iter((0..PAGES).map(page));
        let night = micros(|| read(&pages, 0));
        let (format, page, night) = (format as u8, night / PAGES as f64, night / 1e3);
        println!("format {format}, {columns} columns: {page:.2} µs a page, {night:.1} ms a night");
    }
    let layout = layout(RecordFormat::Revised);
    let alert = Alert::new(Content::new(AlertId(1), Kind::Safety, 0, "Q7")).expect("it is short");
    for records in [1, 32, 512] {
        let mut columns = Vec::new();
        let write = micros(|| {
            let mut writer = Writer::new(device.clone(), layout);
            let list = (1..records).map(|it| (it, &other)).chain([(0, &hers)]);
            writer.push(&alert, Priority::Bulk, list);
            columns = writer.write_page(64, 0, 0, rng).0;
        });
        let open = micros(|| read(&[Columns::new(0, 0, layout, columns.concat().into())], 1));
        println!("a run of {records}: {write:.0} µs to write, {open:.0} µs to open");
    }
}
