//! A relay's CPU for one light reader's tick: new digests and two sums, over real TLS.
//!
//! In a federation the two queries go to different relays, so this is the mean for one. Fewer
//! connections tick faster, to make up the rate of a relay's full share of phones.
//! `cargo bench -p lantern-serve --bench light_readers`

#[path = "../tests/archive/mod.rs"]
mod archive;

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use archive::Archive;
use clap::Parser;
use lantern_phone::Client;
use lantern_protocol::Bucket;
use lantern_protocol::light::{Ask, Branch, Check, Fetch, Follow, Reply, Seed};
use lantern_serve::Limits;
use rand::RngExt;

/// One relay's share of Lantern Mutual.
const BUCKETS: u16 = 27;
const PHONES: f64 = 41_667.0;
/// For each connection in one pass.
const TICKS: u32 = 8;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 13)]
    pace: usize,
    /// Pages that a query covers.
    #[arg(long, default_value_t = 71)]
    reach: u64,
    /// Fetched in each tick.
    #[arg(long, default_value_t = 1)]
    columns: u8,
    #[arg(long, default_value_t = 4.7)]
    tick_s: f64,
    #[arg(long, default_value_t = 2000)]
    connections: usize,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A connection, and the seed that it used last.
type Reader = (Client, Option<Seed>);

fn main() -> Result<()> {
    let args = Args::parse();
    let (archive, _server) = Archive::serve(BUCKETS, args.reach, args.pace, Limits::default())?;
    let connect = |_| (archive.client(), None);
    let mut clients: Vec<Reader> = (0..args.connections).map(connect).collect();
    let gap = Duration::from_secs_f64(args.tick_s / PHONES);
    for pass in 0..4 {
        let (before_s, began) = (server_cpu_s()?, Instant::now());
        let (archive, args, connections) = (&archive, &args, args.connections as u32);
        let play = |index: u32, client: &mut Reader| {
            (0..TICKS).try_for_each(|turn| {
                let due = began + gap * (turn * connections + index);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                tick(client, index as u16 % BUCKETS, archive, args)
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
        // The first pass has the handshakes.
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

fn tick(
    (client, last_seed): &mut Reader,
    bucket: u16,
    archive: &Archive,
    args: &Args,
) -> Result<()> {
    let rng = &mut rand::rng();
    let heads = &archive.heads[usize::from(bucket)];
    let from = args.reach - (args.tick_s / 2.0).ceil() as u64;
    let seed = last_seed.map_or_else(|| Seed(rng.random()), Seed::next);
    let branch = Branch::of(&heads[from as usize - 1]);
    let follow = Follow {
        from,
        pages: 32,
        back: from.try_into()?,
        fetches: args.columns,
        check: (last_seed.replace(seed).is_none()).then_some(Check { seed, branch }),
    };
    let Reply::Digests { sums: one, .. } = client.ask(Bucket(bucket), &Ask::Follow(follow))? else {
        bail!("no digests");
    };
    let all = args.reach as usize * args.pace;
    let chosen: Vec<usize> = (0..args.columns)
        .map(|_| rng.random_range(0..all))
        .collect();
    let fetch = Fetch {
        first: 0,
        pages: args.reach.try_into()?,
        fetches: args.columns,
        branch: Branch::of(&heads[heads.len() - 1]),
        subsets: seed.subsets_but_for(all, &chosen),
    };
    let Reply::Sums(other) = client.ask(Bucket(bucket), &Ask::Fetch(fetch))? else {
        bail!("no sums");
    };
    let block: Vec<u8> = one.iter().zip(other).map(|(a, b)| a ^ b).collect();
    let rest = archive.rest_of_column(Bucket(bucket), chosen[0]);
    ensure!(block.starts_with(rest), "a wrong answer");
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
