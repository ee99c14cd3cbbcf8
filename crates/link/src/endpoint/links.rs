//! The sessions of one endpoint, and the task that feeds them datagrams and the time.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::{HashMap, HashMapExt};
use futures_util::future::OptionFuture;
use lantern_protocol::{PublicKey, Stretch};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::backlog::{Backlog, LINKS_PER_TURN, MOST_WAITING, Waits};
use super::socket::{Held, Socket};
use crate::Credentials;
use crate::session::{
    Arrival, Delivery, Fault, LinkId, Order, Outlet, Port, Room, Route, Session, Side, TcpFrame,
    Traffic, Uplink,
};

/// Unread datagrams may hold the acknowledgements that a timer waits for, so they go first. A flood
/// of them delays timers by this much.
const READ_AHEAD: Duration = Duration::from_millis(100);
/// Calls that read the socket between two looks at the other tasks.
const READS_PER_TURN: usize = 32;
/// A wake this far off is not put back, since it will nearly always be replaced before it comes.
const FAR_WAKE: Duration = Duration::from_millis(750);
/// Messages that may wait for company at once.
const MOST_GATHERED: usize = 64;

/// Told of the bytes that an endpoint sends, headers included. It must not block or use the endpoint.
pub type Meter = Arc<dyn Fn(usize) + Send + Sync>;

/// Returns whether it took the message.
pub type Shortcut = Box<dyn FnMut(&[u8]) -> bool + Send>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Dialler,
    Acceptor,
}

pub struct Links {
    pub socket: Option<Socket>,
    meter: Option<Meter>,
    /// A dialler's links start out sharing this.
    uplink: Option<Uplink>,
    table: Mutex<Table>,
    /// Has the task look at the table again.
    changed: Notify,
    paused_until: Mutex<Option<Instant>>,
}

struct Table {
    entries: HashMap<LinkId, Box<Entry>>,
    inserted: u64,
    shared: Shared,
}

struct Shared {
    port: Option<Port>,
    wakes: BTreeSet<(Instant, LinkId)>,
    /// When the task will wake by itself.
    alarm: Option<Instant>,
    held: Held,
    backlog: Backlog,
    stretch: Stretch,
}

impl Shared {
    fn queue(&mut self, entry: &mut Entry, now: Instant) {
        if !std::mem::replace(&mut entry.is_queued, true) {
            self.backlog.push(now, entry.key.id);
        }
    }

    fn set_wake(&mut self, entry: &mut Entry, wake: Option<Instant>) {
        if wake != entry.wake {
            (entry.wake).map(|old| self.wakes.remove(&(old, entry.key.id)));
            self.wakes.extend(wake.map(|wake| (wake, entry.key.id)));
            entry.wake = wake;
        }
    }
}

pub struct Entry {
    pub session: Session,
    pub sent_bytes: u64,
    pub shortcut: Option<Shortcut>,
    /// The link's reader has dealt with all earlier messages, and has not been woken since.
    is_awaited: bool,
    /// Datagrams that wait in the [`Backlog`].
    waiting: Vec<Arrival>,
    /// It has a place there, for those or for a timer.
    is_queued: bool,
    /// Messages that wait for company. The session would send them as soon as an acknowledgement came.
    gathered: Vec<(Order, Bytes)>,
    /// When those must go.
    gathers_until: Option<Instant>,
    wake: Option<Instant>,
    key: Arc<Key>,
}

impl Entry {
    fn release_gathered(&mut self, now: Instant) {
        self.gathers_until = None;
        for (order, message) in self.gathered.drain(..) {
            self.session.push(now, Room::Live, order, message);
        }
    }

    /// Whatever else happens to the link comes after its datagrams, as if they had not waited.
    /// Returns whether there were any.
    fn catch_up(&mut self, port: Option<&mut Port>, now: Instant) -> bool {
        let Some(port) = port.filter(|_| !self.waiting.is_empty()) else {
            return false;
        };
        (std::mem::take(&mut self.waiting).into_iter())
            .for_each(|it| self.session.handle_datagram(now, port, it));
        true
    }
}

/// Names one link, and wakes those who wait on it.
pub struct Key {
    id: LinkId,
    pub readable: Notify,
    pub stream_owed: Notify,
    pub room: Notify,
    pub doubted: Notify,
    pub closed: CancellationToken,
    pub displaced: AtomicBool,
}

impl Links {
    pub fn new(me: &Credentials, role: Role, socket: Option<Socket>, meter: Option<Meter>) -> Self {
        let accepts = role == Role::Acceptor;
        let port = |socket: &Socket| Port::new(me, accepts, socket.most_segments(), rand::random());
        let table = Table {
            entries: HashMap::new(),
            inserted: 0,
            shared: Shared {
                port: socket.as_ref().map(port),
                wakes: BTreeSet::new(),
                alarm: None,
                held: Held::default(),
                backlog: Backlog::default(),
                stretch: Stretch::NONE,
            },
        };
        Self {
            socket,
            meter,
            uplink: (!accepts).then(|| Uplink::new(Instant::now())),
            table: table.into(),
            changed: Notify::new(),
            paused_until: Mutex::new(None),
        }
    }

    pub fn insert(&self, peer: PublicKey, side: Side) -> Arc<Key> {
        let (table, now) = (&mut *self.table.lock(), Instant::now());
        table.inserted += 1;
        let key = Arc::new(Key {
            id: LinkId(table.inserted),
            readable: Notify::new(),
            stream_owed: Notify::new(),
            room: Notify::new(),
            doubted: Notify::new(),
            closed: CancellationToken::new(),
            displaced: AtomicBool::new(false),
        });
        let uplink = self.uplink.clone().unwrap_or_else(|| Uplink::new(now));
        let entry = Entry {
            session: Session::new(now, key.id, peer, side, &uplink),
            sent_bytes: 0,
            shortcut: None,
            is_awaited: false,
            waiting: Vec::new(),
            is_queued: false,
            gathered: Vec::new(),
            gathers_until: None,
            wake: None,
            key: key.clone(),
        };
        table.entries.insert(key.id, entry.into());
        key
    }

    pub fn remove(&self, key: &Key) {
        let Table {
            entries, shared, ..
        } = &mut *self.table.lock();
        let Some(entry) = entries.remove(&key.id) else {
            return;
        };
        (entry.wake).map(|wake| shared.wakes.remove(&(wake, key.id)));
        key.closed.cancel();
        key.readable.notify_one();
        if let Some(port) = &mut shared.port {
            let displaced = key.displaced.load(Ordering::Relaxed);
            self.sending(&mut shared.held, &mut 0, |outlet| {
                entry.session.close(Instant::now(), port, displaced, outlet);
            });
        }
    }

    /// For a look, or a change that leaves nothing new to send.
    pub fn inspect<T>(&self, key: &Key, look: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        Some(look(self.table.lock().entries.get_mut(&key.id)?))
    }

    /// Changes a link, and sends whatever follows from that on the calling thread.
    pub fn update<T>(&self, key: &Key, change: impl FnOnce(&mut Entry, Instant) -> T) -> Option<T> {
        self.change(key, |entry, _, now| {
            entry.release_gathered(now);
            (change(entry, now), true)
        })
    }

    /// The message goes with the link's next [`Self::update`], or else after `wait`.
    pub fn gather(&self, (key, wait): (&Key, Duration), order: Order, message: Bytes) {
        self.change(key, |entry, _, now| {
            entry.gathered.push((order, message));
            let is_full = entry.gathered.len() >= MOST_GATHERED;
            let until = if is_full { now } else { now + wait };
            entry.gathers_until = entry.gathers_until.into_iter().chain([until]).min();
            ((), is_full)
        });
    }

    pub fn set_stretch(&self, stretch: Stretch) {
        self.table.lock().shared.stretch = stretch;
    }

    pub fn take_waits(&self) -> Waits {
        self.table.lock().shared.backlog.take_waits(Instant::now())
    }

    pub fn handle_tcp(&self, key: &Key, frame: TcpFrame) {
        self.change(key, |entry, port, now| {
            (entry.session.handle_tcp(now, port, frame), true)
        });
    }

    pub fn poll_message(&self, key: &Key) -> Option<Result<Option<Delivery>, Fault>> {
        self.change(key, |entry, port, now| {
            let must_flush = entry.session.begin(now, port.is_some()) || entry.session.has_unread();
            let polled = entry.session.poll_message();
            entry.is_awaited = polled == Ok(None);
            (polled, must_flush)
        })
    }

    /// `change` says whether anything may follow from it.
    fn change<T>(
        &self,
        key: &Key,
        change: impl FnOnce(&mut Entry, Option<&mut Port>, Instant) -> (T, bool),
    ) -> Option<T> {
        let (
            Table {
                entries, shared, ..
            },
            now,
        ) = (&mut *self.table.lock(), Instant::now());
        let (entry, was_held) = (entries.get_mut(&key.id)?, !shared.held.is_empty());
        entry.session.set_stretch(shared.stretch);
        let has_caught_up = entry.catch_up(shared.port.as_mut(), now);
        let (outcome, must_flush) = change(entry, shared.port.as_mut(), now);
        if must_flush || has_caught_up {
            self.flush(entry, shared, now);
        } else if let Some(until) = entry.gathers_until {
            shared.set_wake(entry, Some(entry.wake.map_or(until, |it| it.min(until))));
        }
        let sooner = |wake| shared.alarm.is_none_or(|alarm| wake < alarm);
        if entry.wake.is_some_and(sooner) || !(was_held || shared.held.is_empty()) {
            shared.alarm = entry.wake.into_iter().chain(shared.alarm).min();
            self.changed.notify_one();
        }
        Some(outcome)
    }

    pub fn count_sent(&self, sent_bytes: &mut u64, bytes: usize) {
        *sent_bytes += bytes as u64;
        if let Some(meter) = &self.meter {
            meter(bytes);
        }
    }

    fn sending(&self, held: &mut Held, sent_bytes: &mut u64, send: impl FnOnce(Outlet<'_>)) {
        send(&mut |transmit, run| {
            if let Some(socket) = &self.socket {
                self.count_sent(sent_bytes, socket.send(transmit, run, held));
            }
        });
    }

    fn flush(&self, entry: &mut Entry, shared: &mut Shared, now: Instant) {
        entry.catch_up(shared.port.as_mut(), now);
        if entry.gathers_until.is_some_and(|until| until <= now) {
            entry.release_gathered(now);
        }
        let session = &mut entry.session;
        session.set_stretch(shared.stretch);
        let wake = self.pause_after(now).or_else(|| {
            self.sending(&mut shared.held, &mut entry.sent_bytes, |outlet| {
                session.poll(now, shared.port.as_mut(), outlet);
            });
            session.next_wake(now)
        });
        let wake = wake.into_iter().chain(entry.gathers_until).min();
        let will_do = |old| old > now + FAR_WAKE && Some(old) < wake;
        if !entry.wake.is_some_and(will_do) {
            shared.set_wake(entry, wake);
        }
        let Entry { session, key, .. } = entry;
        if let Some(shortcut) = entry.shortcut.as_mut().filter(|_| entry.is_awaited) {
            session.drain(shortcut);
        }
        if session.is_readable() {
            entry.is_awaited = false;
            key.readable.notify_one();
        }
        if session.owes_tcp() {
            key.stream_owed.notify_one();
        }
        if session.is_doubtful(now) {
            key.doubted.notify_one();
        }
        if session.has_backlog_room() {
            key.room.notify_waiters();
        }
    }

    pub fn pause_until(&self, until: Instant) {
        *self.paused_until.lock() = Some(until);
    }

    /// A pause that begins meanwhile is waited out too.
    pub async fn wait_out_pause(&self) {
        while let Some(until) = self.pause_after(Instant::now()) {
            sleep_until(until.into()).await;
        }
    }

    /// Runs `work`, but never during a pause.
    pub async fn between_pauses<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            let unless_paused = poll_fn(|context| match self.pause_after(Instant::now()) {
                Some(_) => Poll::Ready(None),
                None => work.as_mut().poll(context).map(Some),
            });
            match unless_paused.await {
                Some(outcome) => return outcome,
                None => self.wait_out_pause().await,
            }
        }
    }

    /// When the pause ends, if there is one.
    fn pause_after(&self, now: Instant) -> Option<Instant> {
        self.paused_until.lock().filter(|until| *until > now)
    }

    pub async fn run(self: Arc<Self>) {
        let mut alarm = pin!(sleep_until(Instant::now().into()));
        let socket = self.socket.as_ref();
        loop {
            self.wait_out_pause().await;
            let handle = |route, run: &[u8], length| self.handle_run(route, run, length);
            let reads =
                (0..READS_PER_TURN).take_while(|_| socket.is_some_and(|it| it.receive(handle)));
            let has_unread = reads.count() == READS_PER_TURN;
            self.handle_time(has_unread);
            if self.serve_backlog() || has_unread {
                tokio::task::yield_now().await;
                continue;
            }
            let (wake, holds) = self.set_alarm();
            if let Some(wake) = wake.filter(|wake| *wake != alarm.deadline().into_std()) {
                alarm.as_mut().reset(wake.into());
            }
            let readable = OptionFuture::from(socket.map(Socket::readable));
            let writable = OptionFuture::from(socket.map(Socket::writable));
            tokio::select! {
                biased;
                Some(()) = readable => tokio::task::consume_budget().await,
                () = self.changed.notified() => {}
                Some(()) = writable, if holds => {}
                () = &mut alarm, if wake.is_some() => {}
            }
        }
    }

    /// A run is from one address, and nearly always for one link, which is flushed once.
    fn handle_run(&self, route: Route, run: &[u8], length: usize) {
        let (
            Table {
                entries, shared, ..
            },
            now,
        ) = (&mut *self.table.lock(), Instant::now());
        let mut unflushed = None;
        for datagram in run.chunks(length.max(1)) {
            let Some(port) = &mut shared.port else { return };
            let Some((id, arrival)) = port.sort(now, route, datagram) else {
                continue;
            };
            let entry = entries.get_mut(&id).expect("a link leaves its port too");
            if self.must_queue(entry) && arrival.may_wait() && entry.waiting.len() < MOST_WAITING {
                shared.queue(entry, now);
                entry.waiting.push(arrival);
                continue;
            }
            entry.catch_up(Some(port), now);
            entry.session.handle_datagram(now, port, arrival);
            let earlier = unflushed.replace(id).filter(|earlier| *earlier != id);
            if let Some(entry) = earlier.and_then(|id| entries.get_mut(&id)) {
                self.flush(entry, shared, now);
            }
        }
        if let Some(entry) = unflushed.and_then(|id| entries.get_mut(&id)) {
            self.flush(entry, shared, now);
        }
    }

    /// Whether it is a relay's link from an agent.
    fn must_queue(&self, entry: &Entry) -> bool {
        self.uplink.is_none() && entry.session.traffic() == Traffic::Agent
    }

    /// Serves the links that have waited longest. Returns whether others are left.
    fn serve_backlog(&self) -> bool {
        let Table {
            entries, shared, ..
        } = &mut *self.table.lock();
        for _ in 0..LINKS_PER_TURN {
            let now = Instant::now();
            let Some(id) = shared.backlog.pop(now) else {
                break;
            };
            if let Some(entry) = entries.get_mut(&id) {
                entry.is_queued = false;
                self.flush(entry, shared, now);
            }
        }
        !shared.backlog.is_empty()
    }

    fn handle_time(&self, behind: bool) {
        let (
            Table {
                entries, shared, ..
            },
            now,
        ) = (&mut *self.table.lock(), Instant::now());
        self.socket
            .as_ref()
            .inspect(|it| it.send_held(&mut shared.held));
        let due_by = if behind { now - READ_AHEAD } else { now };
        if let Some((wake, _)) = shared.wakes.first() {
            shared.backlog.note_wait(*wake, due_by);
        }
        let due = shared.wakes.iter().take_while(|(wake, _)| *wake <= due_by);
        for id in due.map(|(_, id)| *id).collect::<Vec<_>>() {
            let entry = entries.get_mut(&id).expect("a link's wake leaves with it");
            if self.must_queue(entry) {
                shared.set_wake(entry, None);
                shared.queue(entry, now);
            } else {
                self.flush(entry, shared, now);
            }
        }
    }

    /// Returns when to come again, and whether datagrams wait for the kernel.
    fn set_alarm(&self) -> (Option<Instant>, bool) {
        let shared = &mut self.table.lock().shared;
        shared.alarm = shared.wakes.first().map(|(wake, _)| *wake);
        (shared.alarm, !shared.held.is_empty())
    }
}

/// Its task runs while any link or maker of links has it.
#[derive(Clone)]
pub(super) struct Endpoint {
    pub(super) links: Arc<Links>,
    _task: Arc<AbortOnDropHandle<()>>,
}

impl Endpoint {
    pub(super) fn without_udp(me: &Credentials) -> Self {
        Self::new(Links::new(me, Role::Acceptor, None, None))
    }

    pub(super) fn new(links: Links) -> Self {
        let links = Arc::new(links);
        Self {
            _task: Arc::new(AbortOnDropHandle::new(tokio::spawn(links.clone().run()))),
            links,
        }
    }
}
