//! Everything that a relay can see of an agent: links, offers and the following of receipts.
//!
//! This half runs on its own threads and never waits for the worker. It takes columns from the
//! [`Handoff`] and reports through [`Notice`]s, and does both whether or not anything is real.

mod lease;
mod link;
mod offers;
mod peers;
mod shared;
mod stamps;

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use lantern_budget::Claimant;
use lantern_link::dial::Proxy;
use lantern_protocol::{
    CertifiedReceipt, Directories, Identity, PageNumber, RelayId, Shard, fresh,
};
use lantern_round::{ToAgent, ToRelay};
use lantern_sending::{Follower, Followers, Handoff};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Duration, Instant, sleep_until};

use crate::store::Stamps;
use crate::{Error, now_ms};
use lease::{Lease, LeaseFile};
use link::LinkEvent;
use offers::Offers;
use peers::Peers;
pub use shared::{Notice, Shared};
use shared::{count, outage_ms};
use stamps::Stamper;

/// Some twenty rounds of all shards, at Lantern Mutual's size.
const QUEUED_NOTICES: usize = 2048;

pub struct Links {
    shared: Arc<Shared>,
    directories: Directories,
    /// The last version that the worker has been given.
    told_version: u32,
    offers: Offers,
    claimant: Claimant,
    followers: Followers,
    peers: Peers,
    stamper: Stamper,
    started: Instant,
}

/// Records that a new agent has never offered, so that it may start at once.
pub fn create(dir: &Path) -> Result<(), Error> {
    Ok(LeaseFile::new(dir).create(Lease::default())?)
}

impl Links {
    /// Blocks on the disk.
    pub fn new(
        dir: &Path,
        identity: &Identity,
        directories: Directories,
        proxy: Option<Proxy>,
        stamps: Arc<Stamps>,
    ) -> Result<(Self, mpsc::Receiver<Notice>), Error> {
        let (directory, key) = (directories.at_time(now_ms()), identity.public_key());
        let (worker, notices) = mpsc::channel(QUEUED_NOTICES);
        let (lease, settings) = (offers::read_lease(dir, &directories)?, &directory.settings);
        let shared = Arc::new(Shared::new(
            directory,
            lease,
            Handoff::new(settings).into(),
            worker,
        ));
        let links = Self {
            told_version: directories.latest().version,
            offers: Offers::new(dir, key, settings.shards, shared.clone()),
            shared,
            claimant: Claimant::new(key),
            followers: Followers::new(settings),
            peers: Peers::new(
                identity,
                Duration::from_millis(2 * outage_ms(directory)),
                proxy,
            ),
            stamper: Stamper::new(stamps),
            directories,
            started: Instant::now(),
        };
        Ok((links, notices))
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    /// Runs until the sender of `stop` is dropped.
    pub async fn run(mut self, mut stop: oneshot::Receiver<()>) {
        let period = Duration::from_millis(self.directories.latest().settings.round_ms.into()) / 8;
        let mut tick_due = Instant::now();
        let mut timer = pin!(sleep_until(tick_due));
        loop {
            tokio::select! {
                biased;
                _ = &mut stop => break,
                () = &mut timer => {
                    for task in self.offers.poll(&self.directories, &self.peers) {
                        if let Some(follower) = self.followers.of(task.shard()) {
                            follower.handle_offer(task.round());
                        }
                    }
                    if Instant::now() >= tick_due {
                        tick_due = Instant::now() + period;
                        self.tick();
                    }
                    timer.as_mut().reset(tick_due);
                }
                (relay, event) = self.peers.next_event() => self.handle(relay, event),
            }
            if let Some(due) = self.offers.next_due().filter(|due| *due < timer.deadline()) {
                timer.as_mut().reset(due);
            }
        }
        self.offers.stop().await;
    }

    fn tick(&mut self) {
        self.tell_directories();
        let directory = self.directories.at_time(now_ms());
        if self.shared.may_dial.load(Ordering::Relaxed) {
            self.peers.dial(&self.directories, directory.version);
        }
        self.stamper.tick(&self.peers);
        let (steady_ms, rng) = (self.steady_ms(), &mut fresh::rng());
        let is_linked = |relay| self.peers.is_linked(relay);
        for (relay, frame) in self.followers.poll(directory, is_linked, steady_ms, rng) {
            self.peers.send(relay, &frame);
        }
        if self.followers.is_crowded() {
            self.offers.handle_crowded();
        }
        (self.claimant).add(self.shared.claims.swap(0, Ordering::Relaxed));
        let shares = self.claimant.poll_shares(&self.directories, now_ms(), rng);
        for (relay, share) in shares.into_iter().flatten() {
            self.peers.send(relay, &ToRelay::Budget(share.into()));
        }
        let mut traffic = self.shared.traffic.lock();
        traffic.note_links(self.peers.counts(), now_ms());
        traffic.longest_gap_ms = outage_ms(directory);
    }

    fn handle(&mut self, relay: RelayId, event: LinkEvent) {
        let latest = self.directories.latest();
        match event {
            LinkEvent::Up(_) => self.peers.send(
                relay,
                &ToRelay::Hello {
                    directory: latest.version,
                    release: lantern_protocol::Release::this(),
                },
            ),
            LinkEvent::Displaced => {
                _ = self.shared.traffic.lock().displaced.insert(relay, now_ms())
            }
            LinkEvent::Down => {
                self.stamper.handle_loss(relay);
                self.followers.handle_loss(relay, &latest.settings);
            }
            LinkEvent::Frame(frame) => self.handle_frame(relay, frame),
        }
    }

    fn handle_frame(&mut self, relay: RelayId, frame: ToAgent) {
        match frame {
            ToAgent::Invite(invite) => {
                let from = (relay, self.peers.round_trip_ms(relay));
                self.offers.handle_invite(from, invite, &self.directories);
            }
            ToAgent::Refused {
                shard,
                round,
                refusal,
            } => self.offers.handle_refusal(relay, shard, round, refusal),
            ToAgent::Receipt(receipt) => self.handle_receipt(relay, receipt),
            ToAgent::Published { shard, number } => self.handle_published(relay, shard, number),
            ToAgent::Directory(file) => self.handle_directory(relay, file),
            ToAgent::CannotFollow { shard, refusal } => {
                count(
                    &mut self.shared.traffic.lock().receipts_refused,
                    refusal.to_string(),
                );
                if let Some(follower) = self.followers.of(shard) {
                    follower.handle_loss(relay, &self.directories.latest().settings);
                }
            }
            ToAgent::Welcome { stamp } => self.stamper.handle_welcome(relay, stamp),
            ToAgent::Budget(ready) => {
                (self.claimant).handle_relay(&self.directories, relay, &ready, now_ms())
            }
        }
    }

    fn handle_receipt(&mut self, relay: RelayId, certified: CertifiedReceipt) {
        let (shard, steady_ms) = (certified.receipt.shard, self.steady_ms());
        let Some(follower) = self.followers.of(shard) else {
            return;
        };
        if follower.handle_receipt(&certified, relay, &self.directories, steady_ms) {
            self.offers.handle_receipt(&certified.receipt);
            let bytes = postcard::experimental::serialized_size(&certified);
            let mut traffic = self.shared.traffic.lock();
            count(
                &mut traffic.receipt_sizes,
                bytes.expect("receipts have sized parts"),
            );
            traffic.shards[usize::from(shard.0)].note_receipt(now_ms());
            self.shared.tell_worker(Notice::Receipt(certified.receipt));
        }
        self.restore_credit(shard);
    }

    fn handle_published(&mut self, relay: RelayId, shard: Shard, number: PageNumber) {
        let steady_ms = self.steady_ms();
        if let Some(follower) = self.followers.of(shard) {
            follower.handle_published(number, relay, &self.directories, steady_ms);
            self.restore_credit(shard);
        }
    }

    fn restore_credit(&mut self, shard: Shard) {
        let settings = &self.directories.at_time(now_ms()).settings;
        if let Some(round) = self
            .followers
            .of(shard)
            .and_then(|it| it.shared_round(settings))
        {
            self.offers.handle_shared(shard, round);
        }
    }

    fn handle_directory(&mut self, relay: RelayId, file: Bytes) {
        match (self.directories.verify(file)).and_then(|next| self.directories.add(next)) {
            Ok(true) => {
                for repair in &self.directories.latest().repairs {
                    let follower = self.followers.of(repair.shard);
                    follower.map(Follower::handle_repair);
                }
                self.tell_directories();
            }
            Ok(false) => {}
            Err(error) => tracing::debug!(%relay, %error, "a directory was not taken"),
        }
    }

    fn tell_directories(&mut self) {
        while let Some(next) = self.directories.version(self.told_version + 1)
            && (self.shared.worker.try_send(Notice::Directory(next.clone()))).is_ok()
        {
            self.told_version += 1;
        }
    }

    fn steady_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }
}
