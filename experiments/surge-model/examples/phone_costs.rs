//! What a record format costs a phone's processor and memory. Run it once for each: `phone_costs 3`.

use std::sync::Arc;
use std::time::Instant;

use ed25519_dalek::SigningKey;
use lantern_notification::*;
use lantern_protocol::{RecordFormat, sizing};

const MEMBERS: u64 = 1200;

fn main() -> anyhow::Result<()> {
    let number: u8 = std::env::args().nth(1).unwrap_or_default().parse()?;
    let format = RecordFormat::try_from(number).map_err(anyhow::Error::msg)?;
    let column_bytes = sizing::column_bytes(format).into();
    let layout = Layout {
        format,
        column_bytes,
    };
    let device = Arc::new(SigningKey::from_bytes(&[1; 32]));
    let (public, key) = (device.verifying_key(), MemberKey::from_seed([1; 32]));
    let pair = |nth: u64| {
        let secret = std::array::from_fn(|at| nth.to_le_bytes()[at % 8]);
        Pair::from_shared_secret(&secret, [9; 32], &public, 0)
    };
    let pairs = Vec::from_iter((0..MEMBERS).map(pair));
    let text =
        "The boiler will be repaired on Friday, so there is no hot water until six. ".repeat(3);
    let alert = Alert::new(Content::new(AlertId(1), Kind::Safety, 0, text))?;
    let resident = || -> anyhow::Result<usize> {
        let pages = std::fs::read_to_string("/proc/self/statm")?;
        Ok(4 * pages
            .split(' ')
            .nth(1)
            .unwrap_or_default()
            .parse::<usize>()?)
    };
    let (before, start) = (resident()?, Instant::now());
    alert.estimated_columns(1, layout);
    println!(
        "the text model: {:?}, {} KiB",
        start.elapsed(),
        resident()? - before
    );

    let (mut packer, start) = (Packer::new(device, layout), Instant::now());
    packer.push(&alert, Priority::Bulk, (0..).zip(&pairs));
    let drafts = Vec::from_iter(std::iter::from_fn(|| packer.pack(0, &mut rand::rng())));
    println!(
        "drafting, for a member: {:?}",
        start.elapsed() / MEMBERS as u32
    );
    let page = |drafts: &[PackedColumn]| {
        Columns::new(
            0,
            0,
            layout,
            drafts.iter().flat_map(|it| it.column.clone()).collect(),
        )
    };
    let (all, usual) = (page(&drafts), page(&drafts[..4528 / column_bytes]));
    let start = Instant::now();
    let shown = |it: &&Pair| {
        Contact::new((*it).clone())
            .scan(&key, &public, &all, &[])
            .len()
            == 1
    };
    anyhow::ensure!(pairs.iter().filter(shown).count() == pairs.len());
    println!(
        "finding and verifying: {:?}",
        start.elapsed() / MEMBERS as u32
    );
    let (mut stranger, start) = (Contact::new(pair(MEMBERS)), Instant::now());
    (0..100_000).for_each(|_| _ = stranger.scan(&key, &public, &usual, &[]));
    println!(
        "a page with nothing for her: {:?}",
        start.elapsed() / 100_000
    );
    Ok(())
}
