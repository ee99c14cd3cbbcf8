//! Answering invites: an offer is made a little early, and released by the clock.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use lantern_link::encode;
use lantern_protocol::{Directories, PublicKey, Receipt, RelayId, Round, Shard, fresh};
use lantern_round::{Invite, Refusal, Task, ToRelay};
use lantern_sending::{Assignment, CLOCK_TOLERANCE_MS, Invites, LaneLimit, Rejection};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Duration, Instant};

use super::lease::{self, Lease, LeaseFile};
use super::peers::Peers;
use super::shared::{Shared, count};
use crate::{Error, now_ms};

/// An offer is dropped if its link has yet to send this many like it.
const QUEUED_OFFERS: usize = 4;

pub struct Offers {
    shared: Arc<Shared>,
    key: PublicKey,
    invites: Invites,
    lanes: LaneLimit,
    /// Oldest first.
    made: VecDeque<Made>,
    lease: LeaseFile,
    renewal: Option<JoinHandle<()>>,
}

struct Made {
    task: Task,
    frames: Vec<(RelayId, ToRelay)>,
    due: Instant,
}

/// The lease on disk, or else a new one that covers any round that a lost one may have.
pub fn read_lease(dir: &Path, directories: &Directories) -> Result<Lease, Error> {
    let file = LeaseFile::new(dir);
    if let Some(lease) = file.read() {
        return Ok(lease);
    }
    let settings = &directories.latest().settings;
    let lease = Lease {
        through: settings.round_at(now_ms() + CLOCK_TOLERANCE_MS).next(),
        offered_ms: 0,
    };
    file.create(lease)?;
    Ok(lease)
}

impl Offers {
    pub fn new(dir: &Path, key: PublicKey, shards: u16, shared: Arc<Shared>) -> Self {
        let leased = Round(shared.leased_through.load(Ordering::Acquire));
        Self {
            shared,
            key,
            invites: Invites::new(key, shards, leased),
            lanes: LaneLimit::default(),
            made: VecDeque::new(),
            lease: LeaseFile::new(dir),
            renewal: None,
        }
    }

    pub fn handle_invite(
        &mut self,
        from: (RelayId, u64),
        invite: Invite,
        directories: &Directories,
    ) {
        match self
            .invites
            .handle_invite(from, invite, directories, now_ms())
        {
            Ok(()) => self.renew_lease(invite.task.round(), directories),
            Err(rejection) => {
                let mut traffic = self.shared.traffic.lock();
                traffic.clock_is_off |= rejection == Rejection::Untimely;
                count(&mut traffic.invites_rejected, rejection.to_string());
            }
        }
    }

    pub fn handle_receipt(&mut self, receipt: &Receipt) {
        self.invites.handle_receipt(receipt);
    }

    pub fn handle_shared(&mut self, shard: Shard, round: Round) {
        self.invites.handle_shared(shard, round);
    }

    pub fn handle_crowded(&mut self) {
        self.lanes.handle_crowded();
    }

    pub fn handle_refusal(&mut self, from: RelayId, shard: Shard, round: Round, refusal: Refusal) {
        if refusal == Refusal::Late {
            self.lanes.handle_late(from, shard, round);
        }
        let mut traffic = self.shared.traffic.lock();
        if let Some(shard) = traffic.shards.get_mut(usize::from(shard.0)) {
            shard.note_refusal(round, from, refusal.to_string());
        }
        count(&mut traffic.offers_refused, refusal.to_string());
    }

    /// When [`Self::poll`] next has something to do.
    pub fn next_due(&self) -> Option<Instant> {
        let wait_ms = self
            .invites
            .next_due_ms()
            .map(|due_ms| due_ms.saturating_sub(now_ms()));
        let making = wait_ms.map(|wait_ms| Instant::now() + Duration::from_millis(wait_ms));
        making
            .into_iter()
            .chain(self.made.front().map(|it| it.due))
            .min()
    }

    /// Makes and sends what is due, and returns the tasks that it has answered.
    pub fn poll(&mut self, directories: &Directories, peers: &Peers) -> Vec<Task> {
        let (mut sent, now) = (Vec::new(), Instant::now());
        while let Some(made) = self.made.pop_front_if(|it| it.due <= now) {
            sent.push(made.task);
            self.send(made, peers);
        }
        while let Some(assignment) = self.invites.poll(directories, now_ms()) {
            let (task, due) = (*assignment.task(), now + Assignment::MAKING);
            if task.round().0 > self.shared.leased_through.load(Ordering::Acquire) {
                continue;
            }
            let entry = directories.at(task.round()).organizer_with_key(&self.key);
            let lanes = self
                .lanes
                .lanes(task.round(), entry.map_or(1, |it| it.lanes));
            let frames = assignment.offers(lanes, &self.shared.handoff, &mut fresh::rng());
            self.made.push_back(Made { task, frames, due });
            // One at a time, so that an offer that is due never waits behind the making of many.
            if self.made.front().is_some_and(|it| it.due <= Instant::now()) {
                break;
            }
        }
        sent
    }

    /// Handing back the unused rounds lets the next start offer at once.
    pub async fn stop(mut self) {
        if let Some(renewal) = self.renewal.take() {
            let _ended = renewal.await;
        }
        let _ended = self.write_lease(self.invites.last_answered()).await;
    }

    fn send(&mut self, Made { task, frames, .. }: Made, peers: &Peers) {
        let (shard, round, mut bytes) = (task.shard(), task.round(), 0);
        self.lanes
            .handle_offer(shard, round, frames.iter().map(|(relay, _)| *relay));
        let relays = frames.len();
        let frames = Vec::from_iter(frames.iter().map(|(relay, it)| (*relay, encode(it))));
        let largest = frames.iter().map(|(_, it)| it.len()).max().unwrap_or(0);
        for (relay, frame) in frames {
            bytes += frame.len();
            if peers.is_behind(relay, QUEUED_OFFERS * largest) {
                self.lanes.handle_late(relay, shard, round);
            } else {
                peers.offer(relay, frame);
            }
        }
        self.shared.traffic.lock().lanes_in_use = self.lanes.limit();
        self.shared.note_offer(shard, round, relays, bytes);
    }

    fn renew_lease(&mut self, round: Round, directories: &Directories) {
        let through = Round(self.shared.leased_through.load(Ordering::Acquire));
        if let Some(wanted) = lease::renewal(through, round, &directories.latest().settings)
            && self.renewal.as_ref().is_none_or(JoinHandle::is_finished)
        {
            self.renewal = Some(self.write_lease(wanted));
        }
    }

    fn write_lease(&self, through: Round) -> JoinHandle<()> {
        let (file, shared) = (self.lease.clone(), self.shared.clone());
        let offered_ms = shared.traffic.lock().last_offer_ms.unwrap_or(0);
        spawn_blocking(move || {
            match file.write(Lease {
                through,
                offered_ms,
            }) {
                Ok(()) => shared.leased_through.store(through.0, Ordering::Release),
                Err(error) => tracing::error!(%error, "offers stop until the lease can be written"),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use lantern_protocol::{Selection, Settings, founding};
    use lantern_sending::Handoff;

    use super::*;

    /// Whether an agent that starts on `dir` offers in the round that is `ahead` of this one.
    async fn offers(dir: &Path, ahead: u64, has_disk: bool) -> bool {
        let settings = Settings {
            selection: Some(Selection::Rota),
            ..Settings::sized_for(1, 100)
        };
        let addresses = [("relay:1".to_owned(), "relay:2".to_owned())];
        let keys = founding::local(settings.clone(), &addresses, &[1], &mut rand::rng()).unwrap();
        let directories = Directories::new(keys.directory.clone()).unwrap();
        let (lease, handoff) = (
            read_lease(dir, &directories).unwrap(),
            Handoff::new(&settings),
        );
        let shared = Shared::new(
            &keys.directory,
            lease,
            handoff.into(),
            tokio::sync::mpsc::channel(9).0,
        );
        let mut offers = Offers::new(dir, keys.organizers[0].public_key(), 1, shared.into());
        if !has_disk {
            offers.lease = LeaseFile::new(&dir.join("gone"));
        }
        let round = Round(settings.round_at(now_ms()).0 + ahead);
        let task = Task::Rota {
            shard: Shard(0),
            round,
            directory: 1,
            lanes: 1,
        };
        offers.handle_invite((RelayId(0), 0), Invite { task, wait_ms: 0 }, &directories);
        if let Some(renewal) = offers.renewal.take() {
            renewal.await.unwrap();
        }
        offers.poll(
            &directories,
            &Peers::new(&keys.organizers[0], Duration::MAX, None),
        );
        !offers.made.is_empty()
    }

    #[tokio::test]
    async fn a_restarted_agent_refuses_every_round_that_it_may_have_offered_in() {
        let dir = tempfile::tempdir().unwrap();
        crate::links::create(dir.path()).unwrap();
        assert!(
            !offers(dir.path(), 1, false).await,
            "an offer went before its lease was written"
        );
        assert!(offers(dir.path(), 1, true).await);
        assert!(!offers(dir.path(), 1, true).await && !offers(dir.path(), 4, true).await);
        std::fs::write(dir.path().join("offers.lease"), b"torn").unwrap();
        assert!(!offers(dir.path(), 4, true).await);
    }
}
