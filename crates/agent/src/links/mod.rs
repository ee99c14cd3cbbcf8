//! The sockets and clocks around [`lantern_sending::Links`], which decides all that a relay
//! can see of an agent.
//!
//! This half runs on its own threads and never waits for the worker.

pub mod drops;
mod evidence;
mod last_offer;
mod link;
mod peers;
pub mod reading;
mod stamps;

use std::collections::VecDeque;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lantern_link::dial::Proxy;
use lantern_protocol::{Directories, Identity, RelayId, fresh};
use lantern_round::ToAgent;
pub use lantern_sending::{Notice, Shared};
use lantern_sending::{Now, Output};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Duration, Instant, sleep_until};

use crate::now_ms;
use crate::store::Stamps;
use drops::Drops;
use evidence::EvidenceFile;
use last_offer::LastOffer;
use link::LinkEvent;
use peers::Peers;
pub use stamps::Stamper;

/// Some twenty rounds of all shards, at Lantern Mutual's size.
const QUEUED_NOTICES: usize = 2048;
/// Making an offer takes some microseconds longer if it is real, and holds up the links' answers. So
/// they wait for this long from its start.
const MAKING_PAUSE: Duration = Duration::from_millis(2);

pub struct Links {
    core: lantern_sending::Links,
    peers: Peers,
    pub drops: Option<Drops>,
    last_offer: LastOffer,
    evidence: EvidenceFile,
    stamper: Stamper,
    worker: mpsc::Sender<Notice>,
    /// Directories and losses that the worker has had no room for.
    untold: VecDeque<Notice>,
    started: Instant,
}

impl Links {
    /// Blocks on the disk.
    pub fn new(
        dir: &Path,
        identity: &Identity,
        directories: Directories,
        proxy: Option<Proxy>,
        stamps: Arc<Stamps>,
    ) -> (Self, mpsc::Receiver<Notice>) {
        let started = Instant::now();
        let (worker, notices) = mpsc::channel(QUEUED_NOTICES);
        let last_offer = LastOffer::open(dir);
        let (evidence, remembered) = EvidenceFile::open(dir);
        let mut links = Self {
            core: lantern_sending::Links::new(
                identity.public_key(),
                directories,
                last_offer.noted_ms(),
                now(started),
            ),
            peers: Peers::new(identity, proxy),
            drops: None,
            last_offer,
            evidence,
            stamper: Stamper::new(stamps),
            worker,
            untold: VecDeque::new(),
            started,
        };
        links.core.remember(remembered);
        (links, notices)
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.core.shared().clone()
    }

    /// The parts that need no socket and no thread.
    #[cfg(feature = "simulation")]
    pub fn into_decisions(self) -> (lantern_sending::Links, Stamper) {
        (self.core, self.stamper)
    }

    /// Runs until the sender of `stop` is dropped.
    pub async fn run(mut self, mut stop: oneshot::Receiver<()>) {
        let mut timer = pin!(sleep_until(self.started));
        loop {
            tokio::select! {
                biased;
                _ = &mut stop => break,
                () = &mut timer => {
                    self.poll();
                    timer.as_mut().reset(self.next_due());
                }
                (relay, event) = self.peers.next_event() => self.handle(relay, event),
            }
            let due = self.next_due();
            if due < timer.deadline() {
                timer.as_mut().reset(due);
            }
        }
        self.stamper.stop(&self.peers).await;
        if let Some(offered_ms) = self.offered_ms() {
            self.last_offer.close(offered_ms).await;
        }
        self.evidence.close(self.core.take_evidence()).await;
    }

    fn poll(&mut self) {
        let began = Instant::now();
        while (self.core).poll(&self.peers, now(self.started), &mut fresh::rng()) {
            if self.core.is_making() {
                self.peers.pause_until((began + MAKING_PAUSE).into_std());
            }
            self.carry_out();
        }
        self.carry_out();
    }

    fn tick(&mut self) {
        let directories = self.core.directories();
        if self.core.shared().may_dial.load(Ordering::Relaxed) {
            (self.peers).dial(directories, directories.at_time(now_ms()).version);
            (self.drops.iter_mut()).for_each(|it| it.follow(directories, now_ms()));
        }
        if let Some((relay, stamp)) = self.stamper.tick(&self.peers) {
            self.peers.send(relay, &stamp);
        }
        self.evidence.handle_tick(|| self.core.take_evidence());
        if let Some(offered_ms) = self.offered_ms() {
            self.last_offer.handle_tick(offered_ms);
        }
    }

    fn handle(&mut self, relay: RelayId, event: LinkEvent) {
        let now = now(self.started);
        match event {
            LinkEvent::Up(..) => self.core.handle_linked(relay),
            LinkEvent::Displaced => self.core.handle_displaced(relay, now),
            LinkEvent::Down => {
                self.stamper.handle_loss(relay);
                self.core.handle_unlinked(relay);
            }
            LinkEvent::Frame(ToAgent::Welcome { stamp }) => {
                self.stamper.handle_welcome(relay, stamp, &self.peers)
            }
            LinkEvent::Frame(frame) => self.core.handle_frame(relay, frame, &self.peers, now),
        }
        self.carry_out();
    }

    fn carry_out(&mut self) {
        while let Some(output) = self.core.next_output() {
            match output {
                Output::Frame(relay, frame) => self.peers.send(relay, &frame),
                Output::Offer(relay, frame) => self.peers.offer(relay, &frame),
                Output::Notice(it @ (Notice::Directory(_) | Notice::Loss(_))) => {
                    self.untold.push_back(it)
                }
                Output::Notice(notice) => _ = self.worker.try_send(notice),
                Output::Tick => self.tick(),
            }
        }
        while !self.untold.is_empty()
            && let Ok(room) = self.worker.try_reserve()
        {
            room.send(self.untold.pop_front().expect("it is not empty"));
        }
    }

    fn next_due(&self) -> Instant {
        let now = now(self.started);
        self.started + Duration::from_millis(now.steady_ms + self.core.wait_ms(now))
    }

    fn offered_ms(&self) -> Option<u64> {
        self.core.traffic().last_offer_ms
    }
}

fn now(started: Instant) -> Now {
    Now {
        unix_ms: now_ms(),
        steady_ms: started.elapsed().as_millis() as u64,
    }
}
