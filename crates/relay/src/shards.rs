//! The replicas that this relay runs, and where their events go.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, Identity, RelayId, Shard};
use lantern_replica::{Config, Event, Receipts, Replica, Role, Status, last_repair};
use lantern_round::Refusal;
use lantern_serve::Server;
use parking_lot::RwLock;
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::Instant;

use crate::following::Following;
use crate::message::Call;
use crate::peers::Peers;
use crate::versions::Versions;
use crate::witness::Witness;
use crate::{Error, Home};

/// More than an agent goes back for.
const KEPT_RECEIPTS: usize = 12;

#[derive(Clone)]
pub struct Shards {
    versions: Versions,
    peers: Peers,
    held: Arc<RwLock<BTreeMap<Shard, Arc<Held>>>>,
    pub witness: Witness,
}

/// Starts and stops the replicas.
pub struct Keeper {
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub home: Home,
    pub runtime_dir: Option<PathBuf>,
    pub shards: Shards,
    pub following: Following,
    pub server: Arc<Server>,
}

pub struct Held {
    pub replica: Replica,
    pub progress: watch::Receiver<Progress>,
    repaired_by: u32,
    /// One round.
    grace: Duration,
}

/// What the agents that follow a shard wait on.
#[derive(Clone)]
pub struct Progress {
    /// Of the newest pages, worked out once for all agents.
    pub receipts: VecDeque<Arc<Receipts>>,
    /// Why the replica is not up to date, and when to start saying so. That is a round later, so that
    /// an election does not send every reader looking for another replica.
    pub trouble: Option<(Refusal, Instant)>,
}

/// A replica that has left its shard, or has failed.
type Ended = (Shard, Result<(), lantern_replica::Error>);

/// Runs on a replica's thread, so it never waits.
struct Router {
    versions: Versions,
    peers: Peers,
    shard: Shard,
    following: Following,
    server: Arc<Server>,
    progress: watch::Sender<Progress>,
    ended: mpsc::UnboundedSender<Ended>,
}

impl Held {
    /// A certified page is right however stale its replica is, and may be the only copy in reach.
    /// `None` if there is none, and the replica cannot tell whether there should be.
    pub fn pages(&self) -> Option<Range<u64>> {
        Some(self.extent()?.0)
    }

    /// Those pages, and whether they are current.
    pub fn extent(&self) -> Option<(Range<u64>, bool)> {
        extent(|| self.is_current(), || self.replica.archive().pages())
    }

    pub fn is_current(&self) -> bool {
        self.lag().is_none()
    }

    pub fn is_copying(&self) -> bool {
        self.replica.status().copying
    }

    /// Why the replica is not doing its part, if it is not.
    pub fn problem(&self) -> Option<Refusal> {
        let full = self.replica.status().refusal == Some(lantern_replica::Refusal::DiskFull);
        full.then_some(Refusal::DiskFull).or_else(|| self.lag())
    }

    fn lag(&self) -> Option<Refusal> {
        let trouble = self.progress.borrow().trouble;
        // Trouble that is noticed late, as after a pause, has had its grace.
        let is_old = !self.replica.may_be_current(self.grace);
        match trouble {
            Some((refusal, from)) => (is_old || Instant::now() >= from).then_some(refusal),
            None => is_old.then_some(Refusal::CatchingUp),
        }
    }
}

impl Shards {
    pub fn new(versions: Versions, peers: Peers, witness: Witness) -> Self {
        Self {
            versions,
            peers,
            held: Arc::default(),
            witness,
        }
    }

    pub fn get(&self, shard: Shard) -> Option<Arc<Held>> {
        self.held.read().get(&shard).cloned()
    }

    /// The number of the page to come, if the replica holds any or knows that there is none.
    pub fn next_page(&self, shard: Shard) -> Option<u64> {
        Some(self.get(shard)?.pages()?.end)
    }

    pub fn all(&self) -> BTreeMap<Shard, Arc<Held>> {
        self.held.read().clone()
    }

    pub fn peer_down(&self, relay: RelayId) {
        (self.held.read().values()).for_each(|held| held.replica.peer_down(relay));
    }

    pub fn clear(&self) -> BTreeMap<Shard, Arc<Held>> {
        std::mem::take(&mut self.held.write())
    }

    /// Takes another relay's message about a shard, which this relay may hold, or only witness.
    pub fn deliver(&self, from: RelayId, shard: Shard, message: Bytes) {
        if let Some(answers) = self.witness.handle(shard, from, &message) {
            for (to, message) in answers {
                self.peers.send(to, &Call::Raft { shard, message });
            }
        } else if let Some(held) = self.get(shard) {
            held.replica.deliver(from, message);
        }
    }
}

impl Keeper {
    /// Runs a replica for every shard that the directory gives this relay now or later, and for any that it has
    /// not yet been relieved of. Returns only when one fails.
    pub async fn keep(self: Arc<Self>) -> Result<(), Error> {
        let mut changes = self.shards.versions.watch();
        changes.mark_changed();
        let (ended, mut endings) = mpsc::unbounded_channel();
        loop {
            tokio::select! {
                _ = changes.changed() => {
                    let (keeper, ended) = (self.clone(), ended.clone());
                    let review = spawn_blocking(move || keeper.review(&ended));
                    review.await.map_err(std::io::Error::from)??;
                }
                Some((shard, outcome)) = endings.recv() => {
                    outcome.map_err(|error| Error::Replica(shard, error))?;
                    tracing::info!(%shard, "another relay has taken over this shard");
                    let held = self.shards.held.write().remove(&shard);
                    let dir = self.home.shard(shard);
                    let retire = spawn_blocking(move || {
                        drop(held);
                        std::fs::remove_dir_all(&dir).map_err(|error| Error::File(dir, error))
                    });
                    retire.await.map_err(std::io::Error::from)??;
                    // A version that came meanwhile may have given the shard back.
                    changes.mark_changed();
                }
            }
        }
    }

    fn review(&self, ended: &mpsc::UnboundedSender<Ended>) -> Result<(), Error> {
        let directories = self.shards.versions.get();
        for shard in directories.latest().settings.all_shards() {
            let dir = self.home.shard(shard);
            let repaired_by = last_repair(&directories, shard);
            let void = (self.shards.get(shard)).filter(|held| held.repaired_by != repaired_by);
            if let Some(void) = &void {
                self.shards.held.write().remove(&shard);
                void.replica.stop();
                self.server
                    .forget(directories.latest().settings.buckets_of(shard));
            }
            let mut versions = directories.current_and_coming(now_ms());
            if let Some(held) = self.shards.get(shard) {
                held.replica
                    .set_directories(Directories::clone(&directories));
            } else if versions.any(|each| each.replicas(shard).contains(&self.me)) || dir.exists() {
                let (progress, watcher) = watch::channel(Progress {
                    receipts: VecDeque::new(),
                    trouble: Some((Refusal::CatchingUp, Instant::now())),
                });
                let router = Router {
                    versions: self.shards.versions.clone(),
                    peers: self.shards.peers.clone(),
                    shard,
                    following: self.following.clone(),
                    server: self.server.clone(),
                    progress,
                    ended: ended.clone(),
                };
                let config = Config {
                    dir,
                    bookmark: (self.runtime_dir.as_ref())
                        .map(|dir| dir.join(format!("shard-{shard}"))),
                    shard,
                    me: self.me,
                    identity: self.identity.clone(),
                    directories: Directories::clone(&directories),
                };
                let stopped = void.as_ref().map(|it| &it.replica);
                let grace = Duration::from_millis(directories.latest().settings.round_ms.into());
                let held = Held {
                    replica: Replica::start_after(stopped, config, move |event| {
                        router.route(event)
                    })
                    .map_err(|error| Error::Replica(shard, error))?,
                    progress: watcher,
                    repaired_by,
                    grace,
                };
                self.shards.held.write().insert(shard, Arc::new(held));
            }
        }
        Ok(())
    }
}

impl Router {
    fn route(&self, event: Event) {
        let shard = self.shard;
        match event {
            Event::Send { to, message } => self.peers.send(to, &Call::Raft { shard, message }),
            Event::Certified(certified) => {
                let number = certified.number;
                let pages = certified.pages.iter().map(|(_, page)| page.clone());
                (self.following).handle_certified(
                    shard,
                    (number.0, certified.round),
                    pages.collect(),
                );
                for (bucket, page) in &certified.pages {
                    self.server.publish(*bucket, number, page.clone());
                }
                let newest = certified.receipts(&self.versions.get()).map(Arc::new);
                self.progress.send_modify(|Progress { receipts, .. }| {
                    receipts.extend(newest);
                    receipts.drain(..receipts.len().saturating_sub(KEPT_RECEIPTS));
                });
            }
            Event::Status(status) => {
                let round_ms = self.versions.get().latest().settings.round_ms;
                let soon = Instant::now() + Duration::from_millis(round_ms.into());
                self.progress.send_if_modified(|progress| {
                    let from = progress.trouble.map_or(soon, |(_, from)| from);
                    let now = trouble(&status).map(|refusal| (refusal, from));
                    std::mem::replace(&mut progress.trouble, now) != now
                });
            }
            Event::Removed => drop(self.ended.send((shard, Ok(())))),
            Event::Fatal(error) => drop(self.ended.send((shard, Err(error)))),
        }
    }
}

/// The replica's thread runs on meanwhile. If the pages were read first, it could catch up in between,
/// and what it held before would pass for current.
fn extent(
    is_current: impl FnOnce() -> bool,
    pages: impl FnOnce() -> Range<u64>,
) -> Option<(Range<u64>, bool)> {
    let is_current = is_current();
    let pages = pages();
    (!pages.is_empty() || is_current).then_some((pages, is_current))
}

fn trouble(status: &Status) -> Option<Refusal> {
    match status.role {
        _ if status.keeps_up() => None,
        _ if status.refusal == Some(lantern_replica::Refusal::DiskFull) => Some(Refusal::DiskFull),
        _ if status.refusal == Some(lantern_replica::Refusal::Stuck) => Some(Refusal::CatchingUp),
        Role::Recovering | Role::Learner => Some(Refusal::CatchingUp),
        _ if status.leader.is_some() => Some(Refusal::CatchingUp),
        _ => Some(Refusal::NoMajority),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn what_a_replica_held_before_it_caught_up_is_not_current() {
        for (before, expected) in [(59, Some((0..59, false))), (0, None)] {
            let next = Cell::new(before);
            let ask = || extent(|| next.get() == 67, || 0..next.replace(67));
            assert_eq!(ask(), expected);
            assert_eq!(ask(), Some((0..67, true)));
        }
    }
}
