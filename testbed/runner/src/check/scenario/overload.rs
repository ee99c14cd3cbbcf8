//! Six times the peak from the organizers, and meanwhile garbage offers and a flood of slow and
//! reconnecting phones.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lantern_cluster::Usage;
use lantern_link::tls;
use lantern_protocol::RelayEntry;
use lantern_subscription::frames::UPGRADE;
use parking_lot::Mutex;
use rand::RngExt;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tokio_rustls::TlsConnector;

use super::load::under_load;
use super::rogue;
use crate::check::Options;
use crate::check::testbed::{Organizer, Shape, Testbed};
use crate::time::now_ms;
use lantern_judge::Rule;
use lantern_judge::record::{Node, Outcome, Overload, Record};

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Timely,
    Rule::Genuine,
    Rule::Settled,
    Rule::Refused,
    Rule::Running,
    Rule::Bounded,
    Rule::Fair,
    Rule::Lone,
    Rule::Shed,
    Rule::Flowing,
    Rule::PageSizes,
];

const TIMES_PEAK: f64 = 6.0;
/// In each bucket, as many as a citywide alert from 300 organizers has.
const RECIPIENTS_A_BUCKET: usize = 8;
/// The relays that are flooded: a majority of some shards.
const FLOODED: usize = 4;
/// For each of them. Together they are well past the 256 connections that it is set to take.
const SLOW_PHONES: usize = 400;
const RECONNECTING_PHONES: usize = 20;
const CONNECTIONS: usize = 256;

/// Counts of answers, by status and by whether they had a `Retry-After`.
type Answers = Arc<Mutex<BTreeMap<(u16, bool), u64>>>;

pub fn run(options: &Options, folder: &Path, length: Duration) -> Result<Record> {
    let (relays, peak) = (options.relays, 600 * u32::from(options.relays));
    let shape = Shape {
        relays,
        round_ms: 2_000,
        peak,
        organizers: 4,
        members: 2_000,
        extra_members: 0,
        phones: 4,
    };
    let mut testbed = Testbed::found(options, folder, shape)?;
    testbed.relay_argument = Some(format!("--max-phones={CONNECTIONS}"));
    testbed.agent_argument = Some(format!("--outbox-bound={}", peak / 8));
    testbed.start_all()?;
    let mut overload = Overload::default();
    let work = |testbed: &mut Testbed| flood(testbed, length).map(|seen| overload = seen);
    let organizers = under_load(&mut testbed, || crush(shape), work)?;
    let progress = |organizer: Organizer| (organizer.index, organizer.progress_ms);
    overload.progress_ms = organizers.into_iter().map(progress).collect();
    let sends = &testbed.record.sends;
    overload.lone_sends = (0..sends.len())
        .filter(|&send| sends[send].recipients.len() == 1)
        .collect();
    let mut recipients = sends.iter().flat_map(|send| &send.recipients);
    ensure!(
        recipients.any(|recipient| recipient.outcome == Outcome::Refused),
        "no outbox filled up, so this was no overload"
    );
    testbed.record.overload = Some(overload);
    testbed.stop()
}

/// Keeps up the flood and the garbage offers, and watches every process's memory.
fn flood(testbed: &Testbed, length: Duration) -> Result<Overload> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let (directory, answers) = (testbed.directory(), Answers::default());
    for (relay, entry) in directory.relays.iter().enumerate().take(FLOODED) {
        let bucket = testbed
            .record
            .replicas
            .iter()
            .position(|held| held.contains(&relay));
        let bucket = bucket.context("a relay holds no bucket")?;
        for phone in 0..SLOW_PHONES + RECONNECTING_PHONES {
            runtime.spawn(pester(
                entry.clone(),
                request(testbed, bucket, phone),
                phone,
                answers.clone(),
            ));
        }
    }
    let rogue = runtime.spawn(rogue::play(
        testbed.cluster.federation().clone(),
        rogue::garbage,
    ));
    let (from_ms, mut memory) = (now_ms(), BTreeMap::<Node, u64>::new());
    while now_ms() < from_ms + length.as_millis() as u64 {
        for &node in testbed.shims.keys() {
            let mib = testbed
                .pid(node)
                .map_or(0, |pid| Usage::of(pid).memory_bytes >> 20);
            let peak = memory.entry(node).or_default();
            *peak = mib.max(*peak);
        }
        std::thread::sleep(Duration::from_secs(1));
    }
    if rogue.is_finished() {
        runtime
            .block_on(rogue)?
            .context("the garbage offers stopped")?;
    }
    let answers = std::mem::take(&mut *answers.lock());
    let flatten = |((status, retry_after), count)| (status, retry_after, count);
    Ok(Overload {
        from_ms,
        to_ms: now_ms(),
        memory_mib: memory.into_iter().collect(),
        flood_answers: answers.into_iter().map(flatten).collect(),
        round_ms: directory.settings.round_ms.into(),
        ..Overload::default()
    })
}

/// The first organizer sends half of the load. Each also alerts one live phone every 4 s.
fn crush(shape: Shape) -> impl FnMut(&mut Organizer) {
    let (start, mut bulk, mut lone) = (Instant::now(), 0, 0);
    move |organizer| {
        let share = if organizer.index == 0 {
            0.5
        } else {
            0.5 / (shape.organizers - 1) as f64
        };
        let seconds = start.elapsed().as_secs_f64();
        while (bulk as f64) < share * TIMES_PEAK * f64::from(shape.peak) * seconds / 120.0 {
            let draw = |_| organizer.rng.random_range(0..shape.members);
            let members: BTreeSet<usize> = (0..RECIPIENTS_A_BUCKET * usize::from(shape.relays))
                .map(draw)
                .collect();
            bulk += members.len();
            organizer.write(members, 280);
        }
        if f64::from(lone) < seconds / 4.0 - 1.0 {
            organizer.write([(lone as usize + organizer.index * 11) % shape.phones], 100);
            lone += 1;
        }
    }
}

/// At the light pace, two phones of the flood in three ask to subscribe.
fn request(testbed: &Testbed, bucket: usize, phone: usize) -> String {
    let (path, headers) = match testbed.options.subscribes() && !phone.is_multiple_of(3) {
        true => (
            "subscription",
            format!("connection: upgrade\r\nupgrade: {UPGRADE}\r\n"),
        ),
        false => ("stream?from=0", String::new()),
    };
    format!("GET /v1/buckets/{bucket}/{path} HTTP/1.1\r\nhost: relay\r\n{headers}\r\n")
}

/// One phone of the flood. A slow one stops before the handshake or after the answer's headers.
async fn pester(relay: RelayEntry, request: String, phone: usize, answers: Answers) {
    let connector = TlsConnector::from(tls::anonymous_client(relay.card.signing));
    let slow = phone < SLOW_PHONES;
    let visit = || async {
        let socket = TcpStream::connect(&relay.public_address).await?;
        if slow && phone.is_multiple_of(4) {
            return socket.readable().await;
        }
        let mut stream = BufReader::new(connector.connect(tls::server_name(), socket).await?);
        stream.write_all(request.as_bytes()).await?;
        let mut head = String::new();
        while stream.read_line(&mut head).await? > "\r\n".len() {}
        let status = head
            .split(' ')
            .nth(1)
            .and_then(|status| status.parse().ok())
            .unwrap_or(0);
        *answers
            .lock()
            .entry((status, head.to_lowercase().contains("retry-after:")))
            .or_default() += 1;
        if slow && matches!(status, 101 | 200) {
            std::future::pending::<()>().await;
        }
        Ok(())
    };
    loop {
        // A failed handshake is not an answer. The live phones show whether service goes on.
        let _: std::io::Result<()> = visit().await;
        tokio::time::sleep(Duration::from_millis(if slow { 2_000 } else { 200 })).await;
    }
}
