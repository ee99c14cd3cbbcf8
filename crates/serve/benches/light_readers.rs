//! A relay's CPU for one light reader's tick: new digests and a fetch, over real TLS.
//!
//! A relay is a partner as often as a source, so here it is its own, over real links. Fewer
//! connections tick faster, to make up the rate of a relay's full part of the phones.
//! `cargo bench -p lantern-serve --bench light_readers`

#[allow(dead_code, reason = "its blocking reader is for tests")]
#[path = "../tests/archive/mod.rs"]
mod archive;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, Reader};
use clap::Parser;
use lantern_link::tls;
use lantern_phone::Light;
use lantern_protocol::Bucket;
use lantern_protocol::light::{Frame, Reply, UPGRADE};
use lantern_serve::{Limits, Source};
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// One relay's part of Lantern Mutual.
const BUCKETS: u16 = 27;
const PHONES: f64 = 41_667.0;
const PASS: Duration = Duration::from_secs(4);
/// Threads that make the connections.
const OPENERS: u32 = 16;

type Stream = TlsStream<TcpStream>;

static TICKS: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Parser)]
struct Args {
    #[arg(long, default_value_t = 22)]
    pace: usize,
    /// Pages that a query covers.
    #[arg(long, default_value_t = 152)]
    reach: usize,
    /// Fetched in each tick.
    #[arg(long, default_value_t = 1)]
    columns: u8,
    #[arg(long, default_value_t = Light::default().tick.as_secs_f64())]
    tick_s: f64,
    /// Each takes two open files.
    #[arg(long, default_value_t = 8500)]
    connections: u32,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let pages = args.reach as u64 + (args.tick_s / 2.0).round() as u64;
    let limits = Limits {
        uplink_bits_per_s: Some(1_000_000_000),
        ..Limits::default()
    };
    let (archive, _servers) = Archive::serve(BUCKETS, pages, args.pace, limits)?;
    let mut phones = tokio::runtime::Builder::new_multi_thread();
    // Phones are on other machines, so the relay must not pay for waking their threads.
    phones.on_thread_park(|| thread::sleep(Duration::from_millis(1)));
    let phones = phones.worker_threads(2).enable_all().build()?;
    let open = |index: u32| {
        let reader = archive.reader(0, 0, Bucket(index as u16 % BUCKETS))?;
        anyhow::Ok((phones.block_on(connect(&archive, reader.bucket))?, reader))
    };
    let readers = thread::scope(|scope| {
        let part = |first| (first..args.connections).step_by(OPENERS as usize);
        let start = |first| scope.spawn(move || Vec::from_iter(part(first).map(open)));
        let openers = Vec::from_iter((0..OPENERS).map(start)).into_iter();
        Result::from_iter(openers.flat_map(|it| it.join().expect("no opener panics")))
    })?;
    phones.block_on(measure(args, archive, readers))
}

async fn measure(args: Args, archive: Arc<Archive>, readers: Vec<(Stream, Reader)>) -> Result<()> {
    let (gap, began) = (
        Duration::from_secs_f64(args.tick_s / PHONES),
        Instant::now(),
    );
    let (period, mut playing) = (gap * args.connections, JoinSet::new());
    for (index, (mut stream, mut reader)) in (0..).zip(readers) {
        let (archive, mut clock) = (archive.clone(), interval_at(began + gap * index, period));
        // A source pushes digests a little before the connection's next fetch.
        reader.push_after_ms = Some(period.as_millis() as u16 * 4 / 5);
        playing.spawn(async move {
            loop {
                clock.tick().await;
                if let Err(error) = tick(&mut stream, &mut reader, &archive, args).await {
                    return error;
                }
            }
        });
    }
    // The readers are introduced, and the pages prepared.
    sleep(PASS).await;
    for _ in 0..3 {
        let (before_s, ticks_before) = (server_cpu_s()?, TICKS.load(Relaxed));
        tokio::select! {
            () = sleep(PASS) => {}
            Some(error) = playing.join_next() => return Err(error?),
        }
        let ticks = (TICKS.load(Relaxed) - ticks_before) as f64;
        let tick_s = (server_cpu_s()? - before_s) / ticks;
        println!(
            "{:.0} ticks a second, {:.1} µs each: {:.2} cores for {PHONES} phones",
            ticks / PASS.as_secs_f64(),
            tick_s * 1e6,
            tick_s / gap.as_secs_f64(),
        );
    }
    Ok(())
}

/// The phone library's own client would take a thread for each.
async fn connect(archive: &Archive, bucket: Bucket) -> Result<Stream> {
    let relay = archive.directories().latest().relays[0].clone();
    let socket = TcpStream::connect(&relay.public_address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(tls::anonymous_client(relay.card.signing));
    let mut stream = connector.connect(tls::server_name(), socket).await?;
    let request = format!("GET /v1/buckets/{bucket}/light HTTP/1.1\r\nUpgrade: {UPGRADE}\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await?);
    }
    Ok(stream)
}

async fn tick(
    stream: &mut Stream,
    reader: &mut Reader,
    archive: &Archive,
    args: Args,
) -> Result<()> {
    let random = |_| rand::rng().random_range(0..args.reach * args.pace);
    let chosen: Vec<usize> = (0..args.columns).map(random).collect();
    let is_pushed = reader.introduction.is_none();
    let (ask, check) = archive.next_fetch(args.reach, reader, &chosen);
    stream.write_all(&ask.frame()).await?;
    match receive(stream).await? {
        Reply::Sums(sums) => check(&sums)?,
        other => bail!("{other:?}"),
    }
    if is_pushed {
        let reply = receive(stream).await?;
        ensure!(matches!(reply, Reply::Digests { .. }), "{reply:?}");
    }
    TICKS.fetch_add(1, Relaxed);
    Ok(())
}

async fn receive(stream: &mut Stream) -> Result<Reply> {
    let mut prefix = Vec::new();
    loop {
        prefix.push(stream.read_u8().await?);
        if let Some(length) = Reply::length(&prefix)? {
            let mut body = vec![0; length];
            stream.read_exact(&mut body).await?;
            return Ok(Reply::decode(&body)?);
        }
    }
}

fn server_cpu_s() -> Result<f64> {
    let mut total_ns = 0.0;
    for thread in fs::read_dir("/proc/self/task")? {
        let read = |file| fs::read_to_string(thread.as_ref().ok()?.path().join(file)).ok();
        if let (Some(name), Some(times)) = (read("comm"), read("schedstat"))
            && (name.starts_with("serve") || name.starts_with("fanout"))
        {
            let run_ns = times.split(' ').next().context("no run time")?;
            total_ns += run_ns.parse::<f64>()?;
        }
    }
    Ok(total_ns / 1e9)
}
