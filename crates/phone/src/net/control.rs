//! The handle by which other threads stop, wake and meter a running phone.

use std::net::Shutdown;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lantern_link::dial::Proxy;
use lantern_protocol::Directories;
use lantern_protocol::clock::now_ms;
use mio::net::TcpStream;
use parking_lot::{Condvar, Mutex};

use super::event_loop::Waker;
use crate::system_clock::uptime_ms;

/// A thread's sleep does not count the time for which the phone is suspended, so it looks at the
/// clock this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(2);
/// A mobile radio stays in its costly state for about this long after its last packet.
const RADIO_TAIL_MS: u64 = 10_000;

/// Stops, wakes and meters one run of a phone. Clones share everything.
#[derive(Clone, Default)]
pub struct Control(Arc<Shared>);

#[derive(Default)]
struct Shared {
    clock: Clock,
    signals: Mutex<Signals>,
    signalled: Condvar,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    active_ms: AtomicU64,
    wake_ups: AtomicU64,
    dials: AtomicU64,
}

#[derive(Default)]
struct Signals {
    stopped: bool,
    pushed: bool,
    failed_to_announce: bool,
    has_new_network: bool,
    proxy: Option<Proxy>,
    /// The keeper's, until the reader has taken them, and the newest version ever put here.
    directories: Option<Directories>,
    offered_version: u32,
    reader: Option<Waker>,
    sockets: Vec<Weak<TcpStream>>,
}

impl Signals {
    fn change_network(&mut self) {
        self.has_new_network = self.reader.is_some();
        self.cut_sockets();
        self.wake_reader();
    }

    fn wake_reader(&self) {
        self.reader.iter().for_each(Waker::wake);
    }

    fn cut_sockets(&self) {
        for socket in self.sockets.iter().filter_map(Weak::upgrade) {
            // This fails only if the peer has closed the socket already.
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

/// Unix time that never jumps.
struct Clock {
    began_uptime_ms: u64,
    began_ms: u64,
}

impl Default for Clock {
    fn default() -> Self {
        Self {
            began_uptime_ms: uptime_ms(),
            began_ms: now_ms(),
        }
    }
}

impl Control {
    /// Ends the run, cutting its connections wherever they are. It cannot be undone.
    pub fn stop(&self) {
        let mut signals = self.0.signals.lock();
        signals.stopped = true;
        signals.cut_sockets();
        signals.wake_reader();
        self.0.signalled.notify_all();
    }

    /// Whether [`Control::stop`] has been called.
    pub fn is_stopped(&self) -> bool {
        self.0.signals.lock().stopped
    }

    /// Call this from the callback if an alert could not be put before the member. The run goes on,
    /// and the next announces that alert again, and those after it.
    pub fn could_not_announce(&self) {
        self.0.signals.lock().failed_to_announce = true;
    }

    pub(crate) fn has_failed_to_announce(&self) -> bool {
        self.0.signals.lock().failed_to_announce
    }

    /// Delivers the wake-up push to a dozing phone.
    ///
    /// The push must go to the whole bucket on a clock: one that depends on real traffic names
    /// the recipient.
    pub fn push(&self) {
        let mut signals = self.0.signals.lock();
        signals.pushed = true;
        signals.wake_reader();
    }

    /// Call this when the phone has moved to another network. It hangs up, and tries the relays in a
    /// new order, so that its choice does not link its two addresses.
    pub fn network_changed(&self) {
        self.0.signals.lock().change_network();
    }

    /// TCP payload in both directions, TLS included.
    pub fn wire_bytes(&self) -> u64 {
        self.received_bytes() + self.0.sent_bytes.load(Ordering::Relaxed)
    }

    /// The part of [`Control::wire_bytes`] that relays sent.
    pub fn received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Ordering::Relaxed)
    }

    /// How often bytes moved after 10 s without any, which is when a mobile radio has to wake.
    pub fn radio_wake_ups(&self) -> u64 {
        self.0.wake_ups.load(Ordering::Relaxed)
    }

    /// How many connections it has tried to make.
    pub fn dials(&self) -> u64 {
        self.0.dials.load(Ordering::Relaxed)
    }

    pub(crate) fn count_dial(&self) {
        self.0.dials.fetch_add(1, Ordering::Relaxed);
    }

    /// For a shell of its own: a [`crate::Phone`] goes by its preferences. A change cuts the connections that were made the other way.
    pub fn set_proxy(&self, proxy: Option<Proxy>) {
        let mut signals = self.0.signals.lock();
        if signals.proxy != proxy {
            signals.proxy = proxy;
            signals.change_network();
        }
    }

    /// Another handle may have stored versions that the reader cannot get from any relay.
    pub(crate) fn offer_directories(&self, directories: &Directories) {
        let (mut signals, version) = (self.0.signals.lock(), directories.latest().version);
        if std::mem::replace(&mut signals.offered_version, version) != version {
            signals.directories = Some(directories.clone());
            signals.wake_reader();
        }
    }

    pub(crate) fn take_directories(&self) -> Option<Directories> {
        self.0.signals.lock().directories.take()
    }

    pub(crate) fn proxy(&self) -> Option<Proxy> {
        self.0.signals.lock().proxy.clone()
    }

    pub(crate) fn now_ms(&self) -> u64 {
        self.0.clock.began_ms + (uptime_ms() - self.0.clock.began_uptime_ms)
    }

    /// A stop or a push wakes this reader, until it is taken away again.
    pub(crate) fn set_reader(&self, reader: Option<Waker>) {
        self.0.signals.lock().reader = reader;
    }

    pub(crate) fn take_new_network(&self) -> bool {
        std::mem::take(&mut self.0.signals.lock().has_new_network)
    }

    pub(crate) fn take_push(&self) -> bool {
        std::mem::take(&mut self.0.signals.lock().pushed)
    }

    /// No longer than a thread may sleep at once.
    pub(crate) fn time_until(&self, at_ms: u64) -> Duration {
        Duration::from_millis(at_ms.saturating_sub(self.now_ms())).min(LONGEST_SLEEP)
    }

    pub(crate) fn count_sent(&self, bytes: usize) {
        self.count(&self.0.sent_bytes, bytes);
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.count(&self.0.received_bytes, bytes);
    }

    fn count(&self, total: &AtomicU64, bytes: usize) {
        total.fetch_add(bytes as u64, Ordering::Relaxed);
        let now_ms = self.now_ms();
        if now_ms > self.0.active_ms.swap(now_ms, Ordering::Relaxed) + RADIO_TAIL_MS {
            self.0.wake_ups.fetch_add(1, Ordering::Relaxed);
        }
    }

    /// Lets `stop` or a new proxy cut `socket`, which was made through `proxy`. Returns false if it
    /// is too late for that.
    pub(crate) fn watch(&self, socket: &Arc<TcpStream>, proxy: &Option<Proxy>) -> bool {
        let mut signals = self.0.signals.lock();
        signals.sockets.retain(|socket| socket.strong_count() > 0);
        signals.sockets.push(Arc::downgrade(socket));
        !signals.stopped && signals.proxy == *proxy
    }

    /// Returns early if the run is stopped.
    pub(crate) fn sleep_until(&self, at_ms: u64) {
        let mut signals = self.0.signals.lock();
        while !signals.stopped && self.now_ms() < at_ms {
            (self.0.signalled).wait_for(&mut signals, self.time_until(at_ms));
        }
    }
}
