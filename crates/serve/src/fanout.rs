//! One thread that writes each new page to every phone that streams its bucket.
//!
//! These sockets are in no poller and have no task. A stream never reads, so a phone that has gone
//! is noticed at the next write, and one whose socket is full is tried again on a timer. Pages go
//! out in the order of their publishing, so on a full uplink all phones lag alike.

use std::collections::HashMap;
use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use lantern_protocol::clock::now_ms;
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_protocol::{Bucket, PageNumber, egress};
use rustls::ServerConnection;
use tokio::sync::OwnedSemaphorePermit;

use crate::Counters;
use crate::shelf::{Recent, Shelf};
use crate::uplink::Uplink;

const REVIEW: Duration = Duration::from_millis(100);
/// A phone this many pages behind is cut off. It comes back with its cursor.
const MAX_LAG_PAGES: u64 = 16;

/// A stream that has caught up.
pub(crate) struct Subscriber {
    pub socket: TcpStream,
    pub tls: ServerConnection,
    /// The page to send next.
    pub next: u64,
    /// Whether pages go without their context.
    pub chained: bool,
    pub _place: OwnedSemaphorePermit,
}

/// The thread ends when this is dropped. Its queue holds at most one entry for each connection and
/// each page published while it was busy.
pub(crate) struct Fanout(mpsc::Sender<Work>);

enum Work {
    Join(Bucket, Box<Subscriber>),
    Published(Bucket, PageNumber, Instant),
}

#[derive(Default)]
struct Audience {
    subscribers: Vec<Subscriber>,
    /// Pages before this one have had their turn.
    end: u64,
    /// Some subscriber's socket was full.
    stalled: bool,
}

struct Worker {
    shelf: Arc<Shelf>,
    uplink: Arc<Uplink>,
    counters: Arc<Counters>,
    audiences: HashMap<Bucket, Audience>,
    /// How long the last page waited for its turn.
    lag: Duration,
    /// The fraction of a stream that is due to be moved on.
    moves_due: f64,
}

impl Fanout {
    pub fn start(
        shelf: Arc<Shelf>,
        uplink: Arc<Uplink>,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let worker = Worker {
            shelf,
            uplink,
            counters,
            audiences: HashMap::new(),
            lag: Duration::ZERO,
            moves_due: 0.0,
        };
        std::thread::Builder::new()
            .name("fanout".into())
            .spawn(move || worker.run(&receiver))?;
        Ok(Self(sender))
    }

    pub fn join(&self, bucket: Bucket, subscriber: Subscriber) {
        self.send(Work::Join(bucket, Box::new(subscriber)));
    }

    pub fn published(&self, bucket: Bucket, number: PageNumber) {
        self.send(Work::Published(bucket, number, Instant::now()));
    }

    fn send(&self, work: Work) {
        self.0.send(work).expect("the thread outlives its handle");
    }
}

impl Worker {
    fn run(mut self, work: &mpsc::Receiver<Work>) {
        let mut review_at = Instant::now() + REVIEW;
        loop {
            match work.recv_timeout(review_at.saturating_duration_since(Instant::now())) {
                Ok(Work::Join(bucket, subscriber)) => {
                    let subscribers = &mut self.audiences.entry(bucket).or_default().subscribers;
                    let newcomer = subscribers.len();
                    subscribers.push(*subscriber);
                    self.feed(bucket, newcomer);
                }
                Ok(Work::Published(bucket, number, at)) => {
                    self.lag = at.elapsed();
                    self.audiences.entry(bucket).or_default().end = number.next().0;
                    self.feed(bucket, 0);
                    self.move_on(bucket);
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
            if Instant::now() >= review_at {
                self.review();
                review_at = Instant::now() + REVIEW;
            }
        }
    }

    fn review(&mut self) {
        // Ending the streams of a replica that has fallen behind sends its phones to another.
        let source = &self.shelf.source;
        let mut streams = 0;
        let mut stalled = Vec::new();
        for (bucket, audience) in &mut self.audiences {
            if !source.is_current(*bucket) {
                audience.subscribers.clear();
            }
            streams += audience.subscribers.len();
            stalled.extend(std::mem::take(&mut audience.stalled).then_some(*bucket));
        }
        let each = egress::stream_bytes_per_s(&source.directories().at_time(now_ms()).settings);
        self.uplink.observe(streams as f64 * each, self.lag);
        stalled.into_iter().for_each(|bucket| self.feed(bucket, 0));
    }

    /// Feeds the bucket's subscribers from this index on.
    fn feed(&mut self, bucket: Bucket, index: usize) {
        let (Some(audience), Some(recent)) =
            (self.audiences.get_mut(&bucket), self.shelf.recent(bucket))
        else {
            return;
        };
        // A copy, so that publishing never waits for these writes.
        let recent = recent.borrow().clone();
        let is_gone = |subscriber: &mut Subscriber| {
            match subscriber.feed(&recent, audience.end, &self.uplink, &self.counters) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => audience.stalled = true,
                Err(_) => return true,
                Ok(()) => {}
            }
            false
        };
        (audience.subscribers.extract_if(index.., is_gone)).for_each(drop);
    }

    /// Ends the oldest streams if there are too many. They have just had a page, so their phones
    /// have a whole round to find another replica.
    fn move_on(&mut self, bucket: Bucket) {
        let round_s = f64::from(self.shelf.source.directories().latest().settings.round_ms) / 1e3;
        let subscribers = &mut self.audiences.entry(bucket).or_default().subscribers;
        self.moves_due += self.uplink.moves_per_s() * round_s * subscribers.len() as f64;
        let moved = subscribers.len().min(self.moves_due as usize);
        subscribers.drain(..moved);
        self.moves_due = self.moves_due.fract();
        self.counters.moved_on.fetch_add(moved as u64, Relaxed);
    }
}

impl Subscriber {
    /// Writes until the phone has every page before `end`. At most one page waits outside the kernel.
    fn feed(
        &mut self,
        recent: &Recent,
        end: u64,
        uplink: &Uplink,
        counters: &Counters,
    ) -> io::Result<()> {
        if recent.end().saturating_sub(self.next) > MAX_LAG_PAGES {
            counters.count_shed();
            return Err(io::ErrorKind::TimedOut.into());
        }
        loop {
            while self.tls.wants_write() {
                self.tls.write_tls(&mut self.socket)?;
            }
            if self.next >= end {
                return Ok(());
            }
            let page = recent.get(self.next).ok_or(io::ErrorKind::NotFound)?;
            let page = &page[if self.chained { CONTEXT_BYTES } else { 0 }..];
            uplink.stream(page.len());
            self.tls.writer().write_all(page)?;
            counters.count_served(page.len());
            self.next += 1;
        }
    }
}
