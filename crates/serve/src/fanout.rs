//! One thread that drives the dispatcher, and writes what it says to every phone that streams.
//!
//! These sockets are in no poller and have no task. A stream never reads, so a phone that has gone
//! is noticed at its bucket's next page, or on a timer if none comes. One whose socket is full is tried
//! again on a timer too.

use std::collections::HashMap;
use std::io::{self, IoSlice, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::Duration;

use lantern_feed::{Output, StreamId};
use lantern_protocol::Bucket;
use lantern_protocol::clock::now_ms;
use lantern_protocol::feed::Request;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustls::ServerConnection;

use crate::admission::Place;
use crate::shared::{Room, Shared, lower_priority};

const REVIEW_US: u64 = 100_000;
/// While a shard is stalled its phones tour the relays, and the feeds that they leave would take every place.
const QUIET_US: u64 = 4_000_000;
/// Shorter waits are put off until they add up.
const SHORTEST_SLEEP_US: u64 = 2000;
/// Writes for each time that the dispatcher is locked.
const BATCH: usize = 32;

pub(crate) struct Subscriber {
    pub socket: TcpStream,
    pub tls: ServerConnection,
    pub place: Place,
}

pub(crate) enum Subscription {
    /// With the milliseconds that its handshake took.
    Feed(Request, u64),
    /// Page `next` is in memory, or still to come. Pages from `chained_from` on go without their context.
    Stream { next: u64, chained_from: u64 },
}

/// The thread's queue holds at most one entry for each connection and each page published while it
/// was busy.
pub(crate) struct Fanout {
    work: mpsc::Sender<Work>,
    shared: Arc<Shared>,
}

/// Dropping it ends every stream, and waits until each phone has been told.
pub(crate) struct FanoutThread {
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

enum Work {
    Join(Bucket, Subscription, Box<Subscriber>),
    Published(Bucket),
    Forget(Bucket),
}

struct Worker {
    shared: Arc<Shared>,
    subscribers: HashMap<StreamId, Box<Subscriber>>,
    /// Those whose sockets were full, with the memory that their unsent bytes take.
    blocked: HashMap<StreamId, Room>,
    /// Whether it has lowered its priority, which it cannot raise again.
    has_yielded: bool,
    /// When each bucket was last searched for closed ones.
    searched_us: HashMap<Bucket, u64>,
}

impl Fanout {
    pub fn start(shared: Arc<Shared>) -> io::Result<(Self, FanoutThread)> {
        let stopping = Arc::<AtomicBool>::default();
        let (work, queue) = mpsc::channel();
        let worker = Worker {
            shared: shared.clone(),
            subscribers: HashMap::new(),
            blocked: HashMap::new(),
            has_yielded: false,
            searched_us: HashMap::new(),
        };
        let is_stopping = stopping.clone();
        let thread = std::thread::Builder::new()
            .name("fanout".into())
            .spawn(move || worker.run(&queue, &is_stopping))?;
        shared
            .uplink
            .driver
            .thread
            .get_or_init(|| thread.thread().clone());
        let thread = Some(thread);
        Ok((Self { work, shared }, FanoutThread { stopping, thread }))
    }

    pub fn join(&self, bucket: Bucket, subscription: Subscription, subscriber: Subscriber) {
        self.send(Work::Join(bucket, subscription, Box::new(subscriber)));
    }

    pub fn published(&self, bucket: Bucket) {
        self.send(Work::Published(bucket));
    }

    /// Ends the bucket's streams.
    pub fn forget(&self, bucket: Bucket) {
        self.send(Work::Forget(bucket));
    }

    fn send(&self, work: Work) {
        // It fails only once the server is stopping.
        _ = self.work.send(work);
        self.shared.uplink.wake_driver();
    }
}

impl Drop for FanoutThread {
    fn drop(&mut self) {
        self.stopping.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Worker {
    fn run(mut self, work: &mpsc::Receiver<Work>, stopping: &AtomicBool) {
        let mut review_at_us = 0;
        while !stopping.load(Relaxed) {
            work.try_iter()
                .take(BATCH)
                .for_each(|work| self.handle(work));
            if self.shared.uplink.now_us() >= review_at_us {
                self.review();
                review_at_us = self.shared.uplink.now_us() + REVIEW_US;
            }
            if let Some(due_us) = self.write_batch() {
                let wait_us = due_us
                    .min(review_at_us)
                    .saturating_sub(self.shared.uplink.now_us());
                match work.try_recv() {
                    Ok(work) => self.handle(work),
                    Err(_) => std::thread::park_timeout(Duration::from_micros(
                        wait_us.max(SHORTEST_SLEEP_US),
                    )),
                }
            }
        }
    }

    fn handle(&mut self, work: Work) {
        if let Work::Published(bucket) = work {
            self.drop_closed(bucket);
        }
        let Shared { uplink, cache, .. } = &*self.shared;
        let (mut dispatcher, pages, now_us) = (uplink.dispatcher(), &**cache, uplink.now_us());
        match work {
            Work::Join(bucket, subscription, subscriber) => {
                let place = (bucket, subscriber.place.network());
                let id = match subscription {
                    Subscription::Feed(request, waited_ms) => {
                        dispatcher.handle_feed(place, (&request, waited_ms), pages, now_us)
                    }
                    Subscription::Stream { next, chained_from } => {
                        dispatcher.handle_stream(place, (next, chained_from), pages, now_us)
                    }
                };
                self.subscribers.insert(id, subscriber);
                self.searched_us.entry(bucket).or_insert(now_us);
            }
            Work::Published(bucket) => dispatcher.handle_page(bucket, pages, now_us),
            Work::Forget(bucket) => dispatcher.handle_void(bucket),
        }
    }

    fn review(&mut self) {
        let shared = self.shared.clone();
        let (uplink, pages) = (&shared.uplink, &*shared.cache);
        if !self.has_yielded
            && pages
                .source
                .directories()
                .at_time(now_ms())
                .layout
                .is_some()
        {
            self.has_yielded = true;
            lower_priority(5);
        }
        for id in std::mem::take(&mut self.blocked).into_keys() {
            if self.write(id, &[]) {
                uplink
                    .dispatcher()
                    .handle_writable(id, pages, uplink.now_us());
            }
        }
        let now_us = uplink.now_us();
        let quiet = (self.searched_us.iter()).filter(|(_, at_us)| **at_us + QUIET_US <= now_us);
        for bucket in Vec::from_iter(quiet.map(|(bucket, _)| *bucket)) {
            self.drop_closed(bucket);
        }
        shared.review();
    }

    /// Returns when there will be more to write, unless there is now.
    fn write_batch(&mut self) -> Option<u64> {
        let Shared { uplink, cache, .. } = &*self.shared;
        let (mut dispatcher, now_us) = (uplink.dispatcher(), uplink.now_us());
        let outputs = std::iter::from_fn(|| dispatcher.poll(&**cache, now_us));
        let outputs: Vec<_> = outputs.take(BATCH).collect();
        let due_us = (outputs.len() < BATCH).then(|| dispatcher.due_us().unwrap_or(u64::MAX));
        drop(dispatcher);
        for output in outputs {
            match output {
                Output::Write(id, signals, page) => _ = self.write(id, &[&signals, &page]),
                Output::End(id) => drop(self.subscribers.remove(&id)),
                Output::Grant(waiting) => waiting.grant(),
            }
        }
        due_us
    }

    /// Returns whether the socket took it all.
    fn write(&mut self, id: StreamId, parts: &[&[u8]]) -> bool {
        let Some(subscriber) = self.subscribers.get_mut(&id) else {
            return false;
        };
        match subscriber.write(parts) {
            Ok(()) => return true,
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && let Ok(state) = subscriber.tls.process_new_packets()
                    && let Ok(room) = self.shared.reserve(state.tls_bytes_to_write()) =>
            {
                self.blocked.insert(id, room);
                self.shared.uplink.dispatcher().handle_blocked(id);
            }
            Err(_) => self.close(id),
        }
        false
    }

    fn close(&mut self, id: StreamId) {
        self.subscribers.remove(&id);
        self.shared.uplink.dispatcher().handle_closed(id);
    }

    /// A write notices a closed stream only after a page has gone out on it. When many phones
    /// reconnect together, a full uplink has no room for those pages.
    fn drop_closed(&mut self, bucket: Bucket) {
        self.searched_us.insert(bucket, self.shared.uplink.now_us());
        let ids: Vec<_> = self.shared.uplink.dispatcher().streams(bucket).collect();
        let socket = |id| PollFd::new(&self.subscribers[id].socket, PollFlags::RDHUP);
        let mut sockets: Vec<_> = ids.iter().map(socket).collect();
        // If it fails, no socket is marked.
        let _ = poll(&mut sockets, Some(&Timespec::default()));
        let closed = (ids.iter().zip(sockets)).filter(|(_, socket)| !socket.revents().is_empty());
        Vec::from_iter(closed.map(|(id, _)| *id))
            .into_iter()
            .for_each(|id| self.close(id));
    }
}

impl Drop for Subscriber {
    /// Without `close_notify`, a client must take the end of a stream for an attack or a fault.
    fn drop(&mut self) {
        self.tls.send_close_notify();
        _ = self.tls.write_tls(&mut self.socket);
    }
}

impl Subscriber {
    /// At most one batch's pages wait outside the kernel.
    fn write(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let parts: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        // The connection has no limit on its buffer, so it takes them whole, as one record.
        let _taken = self.tls.writer().write_vectored(&parts)?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.socket)?;
        }
        Ok(())
    }
}
