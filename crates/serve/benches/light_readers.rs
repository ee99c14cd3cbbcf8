//! A relay's CPU for one light reader's tick: new digests and a fetch, over real TLS.
//!
//! A relay is a partner as often as a source, so here it is its own, over a real link. Fewer
//! connections tick faster, to make up the rate of a relay's full share of phones.
//! `cargo bench -p lantern-serve --bench light_readers`

#[path = "../tests/archive/mod.rs"]
mod archive;

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Reader};
use clap::Parser;
use lantern_protocol::Bucket;
use lantern_protocol::light::{Ask, Follow};
use lantern_serve::Limits;
use rand::RngExt;

/// One relay's share of Lantern Mutual.
const BUCKETS: u16 = 27;
const PHONES: f64 = 41_667.0;
/// For each connection in one pass.
const TICKS: u32 = 8;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 20)]
    pace: usize,
    /// Pages that a query covers.
    #[arg(long, default_value_t = 152)]
    reach: u64,
    /// Fetched in each tick.
    #[arg(long, default_value_t = 1)]
    columns: u8,
    #[arg(long, default_value_t = 2.5)]
    tick_s: f64,
    #[arg(long, default_value_t = 2000)]
    connections: usize,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let (archive, _servers) = Archive::serve(BUCKETS, args.reach, args.pace, Limits::default())?;
    let connect = |index| archive.reader(0, 0, Bucket(index as u16 % BUCKETS));
    let mut clients = (0..args.connections)
        .map(connect)
        .collect::<Result<Vec<_>>>()?;
    for reader in &mut clients {
        reader.client.head(reader.bucket)?;
    }
    tick(&mut clients[0], &archive, &args)?;
    let gap = Duration::from_secs_f64(args.tick_s / PHONES);
    for pass in 0..4 {
        let (before_s, began) = (server_cpu_s()?, Instant::now());
        let (archive, args, connections) = (&archive, &args, args.connections as u32);
        let play = |index: u32, client: &mut Reader| {
            (0..TICKS).try_for_each(|count| {
                let due = began + gap * (count * connections + index);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                tick(client, archive, args)
            })
        };
        thread::scope(|scope| {
            let start = |(index, client)| scope.spawn(move || play(index, client));
            let threads: Vec<_> = (0..).zip(&mut clients).map(start).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("no client panics"))
        })?;
        let ticks = f64::from(TICKS * connections);
        let tick_s = (server_cpu_s()? - before_s) / ticks;
        // The first pass prepares the pages.
        if pass > 0 {
            println!(
                "{:.0} ticks a second, {:.0} µs each: {:.2} cores for {PHONES} phones",
                ticks / began.elapsed().as_secs_f64(),
                tick_s * 1e6,
                tick_s / gap.as_secs_f64(),
            );
        }
    }
    Ok(())
}

fn tick(reader: &mut Reader, archive: &Archive, args: &Args) -> Result<()> {
    let follow = Follow {
        from: args.reach - (args.tick_s / 2.0).ceil() as u64,
        pages: 32,
        check: false,
    };
    reader.client.ask(reader.bucket, &Ask::Follow(follow))?;
    let random = |_| rand::rng().random_range(0..args.reach as usize * args.pace);
    let chosen: Vec<usize> = (0..args.columns).map(random).collect();
    let refusal = archive.fetch(reader, &chosen)?;
    ensure!(refusal.is_none(), "{refusal:?}");
    Ok(())
}

fn server_cpu_s() -> Result<f64> {
    let mut total_ns = 0.0;
    for thread in fs::read_dir("/proc/self/task")? {
        let read = |file| fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        if let (Some("serve\n"), Some(times)) = (read("comm").as_deref(), read("schedstat")) {
            total_ns += times
                .split(' ')
                .next()
                .context("no run time")?
                .parse::<f64>()?;
        }
    }
    Ok(total_ns / 1e9)
}
