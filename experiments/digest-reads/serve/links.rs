//! A source's connections to partners. Each carries the fetches of all readers who chose that partner.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::Duration;

use bytes::Bytes;
use lantern_link::{dial, tls};
use lantern_protocol::clock::now_ms;
use lantern_protocol::light::{Ask, Frame, Pass, Refused, Reply, UPGRADE};
use lantern_protocol::{Bucket, RelayEntry, RelayId, egress};
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, BufReader};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

use super::frames::{IDLE_LIMIT, MAX_ASK_BYTES, receive, send};
use super::sources::{SOURCE_FETCHES, SOURCE_HEADER};
use super::sums::WAIT_LIMIT;
use crate::shared::Shared;

/// Lets the partner wait for a page, and still leaves the phone time to hear whose fault it was.
pub(super) const ANSWER_LIMIT: Duration = WAIT_LIMIT.saturating_add(Duration::from_millis(200));
/// A link that owes answers and is silent for this long is made anew.
pub(super) const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// Fetches gather for this long, so that they share a packet and a system call.
const LINGER: Duration = Duration::from_millis(10);
/// From the oldest fetch that has had no answer to the newest. One that waits its limit for a page
/// must not hold up those behind it.
const MAX_OWED: usize = 2 * SOURCE_FETCHES;
/// Room for that many ticks.
const MAX_UNSENT_BYTES: usize = 4 << 20;
const NO_ANSWER: Refused = Refused {
    status: 502,
    retry_s: 0,
};
/// The least between two looks for answers that are overdue.
const WATCH_GAP: Duration = Duration::from_millis(20);

type Answer = oneshot::Sender<Result<Bytes, Refused>>;

pub(super) struct Links {
    shared: Arc<Shared>,
    /// Each thread has its own, so that no fetch wakes another.
    open: Mutex<HashMap<(ThreadId, RelayId), Arc<Link>>>,
}

#[derive(Default)]
struct Link {
    queue: Mutex<Queue>,
    has_unsent: Notify,
}

#[derive(Default)]
struct Queue {
    unsent: Vec<u8>,
    /// By id, from the oldest that has had no answer. A reader's end is gone once it has been told.
    owed: VecDeque<Option<(Instant, Option<Answer>)>>,
    first_id: u64,
    has_ended: bool,
}

impl Links {
    pub fn new(shared: Arc<Shared>) -> Self {
        let open = Mutex::default();
        Self { shared, open }
    }

    /// Whether a partner would read this pass under any id. It ends a link at a frame that is too long.
    pub fn can_carry(pass: &Pass) -> bool {
        let longest = Ask::Pass(Pass {
            id: u64::MAX,
            ..pass.clone()
        });
        longest.encoded_bytes() <= MAX_ASK_BYTES
    }

    /// The link gives the pass its id. It is on its way before the answer is awaited.
    pub fn pass(
        &self,
        partner: RelayId,
        pass: Pass,
    ) -> impl Future<Output = Result<Bytes, Refused>> + use<> {
        let (answer, answered) = oneshot::channel();
        if let Some(link) = self.link(partner, pass.bucket) {
            link.add(pass, answer);
        }
        async { answered.await.unwrap_or(Err(NO_ANSWER)) }
    }

    /// A reader can have this relay dial only a replica of the reader's own bucket.
    fn link(&self, partner: RelayId, bucket: Bucket) -> Option<Arc<Link>> {
        let (key, mut open) = ((thread::current().id(), partner), self.open.lock());
        if let Some(link) = open.get(&key).filter(|link| !link.queue.lock().has_ended) {
            return Some(link.clone());
        }
        let directories = self.shared.cache.source.directories();
        let shard = directories.latest().settings.shard_of(bucket)?;
        let version = (directories.current_and_coming(now_ms()))
            .find(|version| version.replicas(shard).contains(&partner))?;
        let (shared, partner) = (self.shared.clone(), version.relay(partner)?.clone());
        let link = Arc::new(Link::default());
        open.insert(key, link.clone());
        tokio::spawn(link.clone().run(shared, partner, bucket));
        Some(link)
    }
}

impl Link {
    /// Drops the `answer` if the link is full or has ended.
    fn add(&self, pass: Pass, answer: Answer) {
        let mut queue = self.queue.lock();
        if queue.has_ended || queue.owed.len() >= MAX_OWED || queue.unsent.len() >= MAX_UNSENT_BYTES
        {
            return;
        }
        if queue.unsent.is_empty() {
            self.has_unsent.notify_one();
        }
        let id = queue.first_id + queue.owed.len() as u64;
        Ask::Pass(Pass { id, ..pass }).append_to(&mut queue.unsent);
        queue.owed.push_back(Some((Instant::now(), Some(answer))));
    }

    /// Whatever still waits when this ends gets no answer, and the next fetch opens a new link.
    async fn run(self: Arc<Self>, shared: Arc<Shared>, partner: RelayEntry, bucket: Bucket) {
        tokio::select! {
            _ = self.carry(&shared, partner, bucket) => {}
            () = self.watch() => {}
        }
        *self.queue.lock() = Queue {
            has_ended: true,
            ..Queue::default()
        };
    }

    async fn carry(&self, shared: &Shared, partner: RelayEntry, bucket: Bucket) -> io::Result<()> {
        let socket = dial::tcp(&partner.public_address, None, SILENCE_LIMIT).await?;
        let connector = TlsConnector::from(tls::anonymous_client(partner.card.signing));
        let mut stream = BufReader::new(connector.connect(tls::server_name(), socket).await?);
        let source = shared.sources.header_for(&partner.card.signing);
        upgrade(&mut stream, bucket, &source).await?;
        let (reading, writing) = tokio::io::split(stream);
        tokio::select! {
            ended = self.ask(shared, writing) => ended,
            ended = tokio::task::coop::unconstrained(self.hear(reading)) => ended,
        }
    }

    async fn ask(&self, shared: &Shared, mut stream: impl AsyncWrite + Unpin) -> io::Result<()> {
        loop {
            // It hangs up well before the partner would.
            timeout(IDLE_LIMIT / 2, self.has_unsent.notified()).await?;
            sleep(LINGER).await;
            let frames = std::mem::take(&mut self.queue.lock().unsent);
            shared.uplink.make_way(egress::with_packets(frames.len()));
            send(&mut stream, &frames).await?;
        }
    }

    async fn hear(&self, mut stream: impl AsyncRead + Unpin) -> io::Result<()> {
        while let Reply::Passed(id, sums) = receive(&mut stream, Reply::MAX_BYTES).await? {
            // The reader may have gone.
            _ = self.queue.lock().take(id).map(|answer| answer.send(sums));
        }
        Err(io::ErrorKind::InvalidData.into())
    }

    async fn watch(&self) {
        while let Some(wait) = { self.queue.lock().expire(Instant::now()) } {
            sleep(wait.max(WATCH_GAP)).await;
        }
    }
}

impl Queue {
    /// Gives up on answers that are overdue, and returns the time until the next may be. `None` once
    /// one has been owed for the silence limit.
    fn expire(&mut self, now: Instant) -> Option<Duration> {
        for (asked, answer) in self.owed.iter_mut().flatten() {
            match now.duration_since(*asked) {
                waited if waited >= SILENCE_LIMIT => return None,
                waited if waited >= ANSWER_LIMIT => *answer = None,
                waited => return Some(ANSWER_LIMIT - waited),
            }
        }
        Some(ANSWER_LIMIT)
    }

    fn take(&mut self, id: u64) -> Option<Answer> {
        let index = usize::try_from(id.checked_sub(self.first_id)?).ok()?;
        let (_, answer) = self.owed.get_mut(index)?.take()?;
        while self.owed.front().is_some_and(Option::is_none) {
            self.owed.pop_front();
            self.first_id += 1;
        }
        answer
    }
}

async fn upgrade(
    stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
    bucket: Bucket,
    source: &str,
) -> io::Result<()> {
    let request = format!(
        "GET /v1/buckets/{bucket}/light HTTP/1.1\r\nHost: lantern\r\n\
         Connection: upgrade\r\nUpgrade: {UPGRADE}\r\n{SOURCE_HEADER}: {source}\r\n\r\n"
    );
    send(stream, request.as_bytes()).await?;
    let (mut head, mut stream) = (Vec::new(), stream.take(1024));
    while !head.ends_with(b"\r\n\r\n") && stream.read_until(b'\n', &mut head).await? > 0 {}
    match head.starts_with(b"HTTP/1.1 101") {
        true => Ok(()),
        false => Err(io::ErrorKind::ConnectionRefused.into()),
    }
}
