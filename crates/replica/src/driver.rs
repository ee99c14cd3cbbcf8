//! The thread that runs one shard's [`Node`] on a real disk and real clocks.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{
    CertifiedReceipt, Directories, Identity, RelayId, Shard, SignedDirectory, Stretch,
};
use parking_lot::Mutex;

use crate::certified::receipt_stands;
use crate::chain::Chain;
use crate::clock::Now;
use crate::clock_note::ClockNote;
use crate::error::Error;
use crate::forgotten::{SavedPage, Unchecked};
use crate::latest_round::LatestRound;
use crate::node::{COMPACT_EVERY, LEADERLESS_MS, Node};
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::setup::Setup;
use crate::status::{Event, Refusal, Role, Status};
use crate::store::{Archive, DiskStore, Folder, Image, StoreError};

/// Inputs that may wait while the thread is busy, in all and from one peer. Later ones are
/// dropped, so a peer that floods loses only its own.
const QUEUED_INPUTS: usize = 512;
const QUEUED_FROM_PEER: usize = 64;
/// How often the status is checked for its age, the shard's time is noted, and a shown receipt is checked.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);

pub struct Config {
    /// The shard's own folder. If it is missing, the replica recovers everything from its peers.
    pub dir: PathBuf,
    /// A file on a memory filesystem, such as systemd's runtime directory. With it, a replica whose
    /// process alone was restarted need not wait for its peers. It must never be on a disk that
    /// could be rolled back together with `dir`.
    pub bookmark: Option<PathBuf>,
    pub shard: Shard,
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub directories: Directories,
}

/// A running replica. Only stopping it blocks, which dropping it does too.
pub struct Replica {
    shard: Shard,
    /// `None` once it has been stopped.
    running: Mutex<Option<Running>>,
    shared: Arc<Mutex<Shared>>,
    archive: Archive,
    /// When this process first opened the folder.
    opened: Instant,
}

type Running = (Arc<SyncSender<Input>>, JoinHandle<()>);

enum Input {
    /// A job of the disk has a result.
    Disk,
    Message(RelayId, Bytes),
    Propose(Proposal),
    PeerDown(RelayId),
}

struct Shared {
    status: Status,
    refreshed: Instant,
    /// When the status was last found to be current.
    current_at: Option<Instant>,
    /// Kept out of the queue, which may drop things.
    directories: Directories,
    stretch: Stretch,
    behind_percent: u8,
    /// One past the newest page whose receipt an agent has shown.
    shown_end: u64,
    unchecked: Unchecked,
    queued: BTreeMap<RelayId, usize>,
}

/// Fails if the folder holds a log that this federation's replica could not start on.
pub fn check_folder(dir: &Path, directories: &Directories, shard: Shard) -> Result<(), Error> {
    Folder::open(dir, None, directories, shard).map(drop)
}

/// Creates the empty log of a new federation's shard. Nothing else ever starts a log afresh.
pub fn found(dir: &Path, directory: &SignedDirectory, shard: Shard) -> Result<(), Error> {
    let directories = Directories::new(directory.clone()).or(Err(Error::PastFounding))?;
    let (folder, _) = Folder::open(dir, None, &directories, shard)?;
    if Folder::exists(dir) {
        return Err(Error::AlreadyFounded(dir.to_owned()));
    }
    let written = folder.found(&Image::founding(Chain::founding(directory, shard)));
    written.map_err(|error| match error {
        StoreError::Full => Error::disk(dir)(std::io::ErrorKind::StorageFull.into()),
        StoreError::Failed(error) => Error::disk(dir)(error),
    })
}

impl Replica {
    /// `on_event` runs on one of the replica's threads, and must neither block nor drop the replica.
    pub fn start(
        config: Config,
        on_event: impl FnMut(Event) + Send + 'static,
    ) -> Result<Self, Error> {
        Self::start_after(None, config, on_event)
    }

    /// Takes over the folder from a replica of this process that has been stopped, as for a repair.
    /// No disk was swapped in between, so one that was sound needs no survey, which a bare majority
    /// could never finish.
    pub fn start_after(
        stopped: Option<&Self>,
        config: Config,
        on_event: impl FnMut(Event) + Send + 'static,
    ) -> Result<Self, Error> {
        let Config {
            dir,
            bookmark,
            shard,
            me,
            identity,
            directories,
        } = config;
        let (folder, mut image) = Folder::open(&dir, bookmark.as_deref(), &directories, shard)?;
        let was_sound = stopped.is_some_and(|it| it.status().role != Role::Recovering);
        if was_sound && image.promises.trust == Trust::Unproven {
            image.promises.trust = Trust::Sound;
        }
        let opened = stopped.map_or_else(Instant::now, |it| it.opened);
        let times_ms = (now_ms(), opened.elapsed().as_millis() as u64);
        crate::repair::excuse(&directories, shard, &mut image, times_ms);
        if !image.promises.trust.looks_intact() {
            tracing::warn!(%shard, "the log is missing, damaged or a copy; recovering from peers");
        }
        let archive = folder.archive().clone();
        let (inputs, queue) = mpsc::sync_channel(QUEUED_INPUTS);
        let inputs = Arc::new(inputs);
        let waker = Arc::downgrade(&inputs);
        // If the queue is full, the thread is awake.
        let wake = move || _ = waker.upgrade().map(|it| it.try_send(Input::Disk).is_ok());
        let store = DiskStore::new(folder, wake).map_err(Error::Thread)?;
        let setup = Setup {
            shard,
            me,
            identity,
            directories: directories.clone(),
            compact_every: COMPACT_EVERY,
        };
        let started = Instant::now();
        // A repair may be the end of a time that was wrong.
        let is_restart = stopped.is_none() && image.promises.trust == Trust::Sound;
        let mut node = Node::new(setup, store, image, rand::make_rng(), now(started));
        let note = bookmark.as_deref().map(ClockNote::beside);
        if let Some(wall_ms) = note
            .as_ref()
            .filter(|_| is_restart)
            .and_then(ClockNote::read)
        {
            node.inherit_time(wall_ms);
        }
        let repaired_by = crate::last_repair(&directories, shard);
        let shared = Arc::new(Mutex::new(Shared {
            status: node.status(),
            refreshed: started,
            current_at: None,
            stretch: Stretch::NONE,
            behind_percent: 0,
            shown_end: 0,
            unchecked: Unchecked::default(),
            queued: BTreeMap::new(),
            directories,
        }));
        let worker = Worker {
            node,
            archive: archive.clone(),
            queue,
            shared: shared.clone(),
            started,
            note,
            latest_round: LatestRound::in_folder(&dir),
            repaired_by,
        };
        let outlet = Outlet {
            shared: shared.clone(),
            on_event: Mutex::new(on_event),
        };
        let run = move || match catch_unwind(AssertUnwindSafe(|| worker.run_watched(&outlet))) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => outlet.emit(Event::Fatal(Error::Disk(dir, error))),
            Err(_) => outlet.emit(Event::Fatal(Error::Panicked)),
        };
        let thread = thread::Builder::new()
            .name(format!("shard-{shard}"))
            .spawn(run)
            .map_err(Error::Thread)?;
        Ok(Self {
            shard,
            opened,
            running: Mutex::new(Some((inputs, thread))),
            shared,
            archive,
        })
    }

    /// Hands over a message from an authenticated peer.
    pub fn deliver(&self, from: RelayId, message: Bytes) {
        let mut shared = self.shared.lock();
        let queued = shared.queued.entry(from).or_default();
        if *queued < QUEUED_FROM_PEER && self.enqueue(Input::Message(from, message)) {
            *queued += 1;
        }
    }

    /// `Ok` is no promise, and only a receipt shows that the round was committed.
    pub fn propose(&self, proposal: Proposal) -> Result<(), Refusal> {
        let shared = self.shared.lock();
        shared.status.refusal.map_or(Ok(()), Err)?;
        let directory = shared.directories.at(proposal.round);
        let is_in_force = proposal.directory == directory.version;
        if is_in_force && !proposal.fits(directory, self.shard) {
            return Err(Refusal::Malformed);
        }
        if !is_in_force
            || Some(proposal.round) <= shared.status.last_round.min(shared.status.logged_round)
        {
            return Err(Refusal::StaleRound);
        }
        self.enqueue(Input::Propose(proposal))
            .then_some(())
            .ok_or(Refusal::Overloaded)
    }

    /// Takes an agent's proof that a page was saved. A replica that is recovering waits for a log that has it.
    /// If the shard has gone on without it, the status says so.
    pub fn show(&self, certified: &CertifiedReceipt) {
        let (page, round) = (certified.receipt.number, certified.receipt.round);
        let saved = SavedPage { page, round };
        // When a shard stalls, every agent shows the same page. Checking each would prolong the stall.
        if !self.shared.lock().unchecked.is_proved(saved) {
            let directories = self.shared.lock().directories.clone();
            if !receipt_stands(&directories, self.shard, certified) {
                return;
            }
        }
        let mut shared = self.shared.lock();
        shared.unchecked.insert(saved);
        if shared.status.role == Role::Recovering && shared.status.last_round <= Some(round) {
            shared.shown_end = page.0.saturating_add(1).max(shared.shown_end);
        }
    }

    /// Says that the link to `peer` has closed. If it led, the election starts without waiting.
    pub fn peer_down(&self, peer: RelayId) {
        self.enqueue(Input::PeerDown(peer));
    }

    /// A version that [repairs](crate::last_repair) the shard takes effect only in a new replica.
    pub fn set_directories(&self, directories: Directories) {
        self.shared.lock().directories = directories;
    }

    /// Says how slow the relay is, and for how much of the last seconds it has kept something waiting.
    pub fn set_slowness(&self, stretch: Stretch, behind_percent: u8) {
        let mut shared = self.shared.lock();
        (shared.stretch, shared.behind_percent) = (stretch, behind_percent);
    }

    /// It goes stale by itself if the replica stands still.
    pub fn status(&self) -> Status {
        self.shared.lock().status.clone()
    }

    /// Whether it was current so lately that it could have lost touch at most `grace` ago. Unlike the
    /// status, this is right from the moment that a paused process resumes.
    pub fn may_be_current(&self, grace: Duration) -> bool {
        let limit = Duration::from_millis(LEADERLESS_MS) + grace;
        (self.shared.lock().current_at).is_some_and(|it| it.elapsed() < limit)
    }

    pub fn archive(&self) -> Archive {
        self.archive.clone()
    }

    /// Waits for the thread to end, after which another replica may open the folder.
    pub fn stop(&self) {
        let running = self.running.lock().take();
        if let Some((inputs, thread)) = running {
            drop(inputs);
            // A panic on the thread has been reported as an event.
            _ = thread.join();
        }
    }

    fn enqueue(&self, input: Input) -> bool {
        let running = self.running.lock();
        (running.as_ref()).is_some_and(|(inputs, _)| inputs.try_send(input).is_ok())
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.stop();
    }
}

/// Where events leave, from the worker and from the thread that watches it.
struct Outlet<F> {
    shared: Arc<Mutex<Shared>>,
    on_event: Mutex<F>,
}

impl<F: FnMut(Event)> Outlet<F> {
    fn emit(&self, event: Event) {
        self.on_event.lock()(event);
    }

    /// Changes are announced in the order in which they are made.
    fn update_status(&self, update: impl FnOnce(&mut Shared) -> Option<Status>) {
        let (mut on_event, mut shared) = (self.on_event.lock(), self.shared.lock());
        if let Some(status) = update(&mut shared).filter(|it| *it != shared.status) {
            shared.status = status.clone();
            drop(shared);
            on_event(Event::Status(status.into()));
        }
    }

    /// The few reads that the worker makes itself may never return, and it could not say so.
    fn watch(&self, worker: Receiver<()>) {
        while worker.recv_timeout(REVIEW_PERIOD) == Err(RecvTimeoutError::Timeout) {
            self.update_status(|shared| {
                let is_stale = shared.refreshed.elapsed() >= Duration::from_millis(LEADERLESS_MS);
                is_stale.then(|| shared.status.clone().stuck())
            });
        }
    }
}

struct Worker {
    node: Node<DiskStore>,
    archive: Archive,
    queue: Receiver<Input>,
    shared: Arc<Mutex<Shared>>,
    started: Instant,
    note: Option<ClockNote>,
    latest_round: LatestRound,
    repaired_by: u32,
}

impl Worker {
    fn run_watched(self, outlet: &Outlet<impl FnMut(Event) + Send>) -> std::io::Result<()> {
        thread::scope(|scope| {
            let (_running, worker) = mpsc::channel();
            thread::Builder::new().spawn_scoped(scope, || outlet.watch(worker))?;
            self.run(outlet)
        })
    }

    fn run(mut self, outlet: &Outlet<impl FnMut(Event)>) -> std::io::Result<()> {
        let mut review_due = Instant::now();
        let (mut directory_version, mut forgotten) = (0, None);
        while !self.node.is_removed() {
            let wake = self.started + Duration::from_millis(self.node.next_wake_ms());
            let first = match self.queue.recv_timeout(wake - Instant::now()) {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                received => received.ok(),
            };
            self.node.handle_wake(now(self.started));
            let shared = self.shared.lock();
            if shared.directories.latest().version != directory_version {
                directory_version = shared.directories.latest().version;
                self.node.set_directories(shared.directories.clone());
            }
            self.node.note_saved(shared.shown_end);
            self.node.set_stretch(shared.stretch);
            self.node.set_behind(shared.behind_percent);
            drop(shared);
            for input in first
                .into_iter()
                .chain(self.queue.try_iter().take(QUEUED_INPUTS))
            {
                if let Input::Message(from, _) = &input {
                    self.shared
                        .lock()
                        .queued
                        .entry(*from)
                        .and_modify(|queued| *queued -= 1);
                }
                handle(&mut self.node, input, now(self.started));
            }
            for number in self.archive.take_damaged() {
                self.node.repair(number);
            }
            self.node.handle_time(now(self.started));
            (self.node).flush(now(self.started), &mut |event| outlet.emit(event))?;
            let flushed = Instant::now();
            let mut status = self.node.status_at(now(self.started));
            // Pages from before a repair are judged by what was closed at the repair.
            let archived = self.archive.latest_round(self.repaired_by);
            status.latest_round = self.latest_round.with(status.last_round, archived);
            let is_review_due = Instant::now() >= review_due;
            if is_review_due && status.keeps_up() {
                let shown = forgotten.or_else(|| self.shared.lock().unchecked.pop());
                forgotten = shown.filter(|it| it.is_forgotten_by(&self.archive));
            }
            status.forgotten = forgotten;
            outlet.update_status(|shared| {
                shared.refreshed = Instant::now();
                shared.current_at = status.keeps_up().then_some(flushed).or(shared.current_at);
                Some(status)
            });
            if is_review_due {
                review_due = Instant::now() + REVIEW_PERIOD;
                (self.note.iter()).for_each(|it| it.write(self.node.known_time_ms()));
            }
        }
        // The relay deletes the folder next, so the disk's threads must have ended.
        drop(self.node);
        outlet.emit(Event::Removed);
        Ok(())
    }
}

fn handle(node: &mut Node<DiskStore>, input: Input, now: Now) {
    match input {
        Input::Disk => {}
        Input::Message(from, message) => node.handle_message(from, &message, now),
        Input::Propose(proposal) => {
            let round = proposal.round;
            if let Err(refusal) = node.propose(proposal, now) {
                tracing::info!(%round, %refusal, "dropped a round");
            }
        }
        Input::PeerDown(peer) => node.peer_down(peer),
    }
}

fn now(started: Instant) -> Now {
    Now {
        steady_ms: started.elapsed().as_millis() as u64,
        wall_ms: now_ms(),
    }
}
