//! A relay's CPU for one light reader's tick: new digests and a fetch, over real TLS.
//!
//! A relay is a partner as often as a source, so here it is its own, over a real link. Fewer
//! connections tick faster, to make up the rate of a relay's full load of phones.
//! `cargo bench -p lantern-serve --bench light_readers`

#[path = "../tests/archive/mod.rs"]
mod archive;

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Reader};
use clap::Parser;
use lantern_protocol::Bucket;
use lantern_protocol::light::Reply;
use lantern_serve::Limits;
use rand::RngExt;

/// One relay's load of Lantern Mutual.
const BUCKETS: u16 = 27;
const PHONES: f64 = 41_667.0;
/// For each connection in one pass.
const TICKS: u32 = 8;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 22)]
    pace: usize,
    /// Pages that a query covers.
    #[arg(long, default_value_t = 152)]
    reach: u64,
    /// Fetched in each tick.
    #[arg(long, default_value_t = 1)]
    columns: u8,
    #[arg(long, default_value_t = 2.5)]
    tick_s: f64,
    #[arg(long, default_value_t = 3500)]
    connections: usize,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let pages = args.reach + (args.tick_s / 2.0).ceil() as u64;
    let (archive, _servers) = Archive::serve(BUCKETS, pages, args.pace, Limits::default())?;
    let connect = |index| archive.reader(0, 0, Bucket(index as u16 % BUCKETS));
    let mut clients = (0..args.connections)
        .map(connect)
        .collect::<Result<Vec<_>>>()?;
    for reader in &mut clients {
        reader.client.head(reader.bucket)?;
    }
    // Opens the link to the partner.
    archive.fetch(&mut clients[0], &[0])?;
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
        // A source pushes digests a little before the connection's next fetch.
        let after_ms = (gap * connections).as_millis() as u16 * 9 / 10;
        (clients.iter_mut()).for_each(|reader| reader.push_after_ms = Some(after_ms));
        let ticks = f64::from(TICKS * connections);
        let tick_s = (server_cpu_s()? - before_s) / ticks;
        // The first pass introduces the readers and prepares the pages.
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
    let random = |_| rand::rng().random_range(0..args.reach as usize * args.pace);
    let chosen: Vec<usize> = (0..args.columns).map(random).collect();
    let refusal = archive.fetch_before(args.reach as usize, reader, &chosen)?;
    ensure!(refusal.is_none(), "{refusal:?}");
    if reader.push_after_ms.is_some() {
        let reply = reader.client.pushed()?;
        ensure!(matches!(reply, Reply::Digests { .. }), "{reply:?}");
    }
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
