//! The links that this relay dials, one to every other relay.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Link, Receiver, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{PublicKey, RelayId};
use lantern_serve::Share;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::{Instant, interval, sleep, timeout};

use super::message::{PING_PERIOD, SILENCE_LIMIT};
use super::{Call, Outbox, Reply};
use crate::node::{Node, current_and_coming};
use crate::rounds::Input;

const QUEUE_BYTES: usize = 8 << 20;
const FIRST_RETRY: Duration = Duration::from_millis(100);
const SLOWEST_RETRY: Duration = Duration::from_secs(1);
/// How often the list of relays is compared with the directory in force.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

/// The dialled links that are up.
#[derive(Default)]
pub struct Peers {
    linked: Mutex<BTreeMap<RelayId, Peer>>,
    /// The last relay that dialled this one, and so is worth dialling back at once.
    last_caller: watch::Sender<RelayId>,
}

struct Peer {
    outbox: Outbox,
    /// Its clock minus ours, give or take the time that a frame takes.
    clock_offset_ms: i64,
    share: Share,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    id: RelayId,
    address: String,
    key: PublicKey,
}

impl Peers {
    /// Never waits. The frame is lost if the link is down or behind; Raft and rounds allow for that.
    pub fn send(&self, to: RelayId, call: &Call) {
        let outbox = self.linked.lock().get(&to).map(|peer| peer.outbox.clone());
        if let Some(outbox) = outbox {
            outbox.push(encode(call));
        }
    }

    /// For each linked relay, how far its clock is ahead of ours.
    pub fn clock_offsets_ms(&self) -> Vec<i64> {
        let linked = self.linked.lock();
        linked.values().map(|peer| peer.clock_offset_ms).collect()
    }

    /// What each of these relays can carry, for those that are linked.
    pub fn shares(&self, relays: &[RelayId]) -> Vec<Share> {
        let linked = self.linked.lock();
        let shares = relays.iter().filter_map(|id| Some(linked.get(id)?.share));
        shares.collect()
    }

    pub(super) fn called_by(&self, relay: RelayId) {
        self.last_caller.send_replace(relay);
    }
}

/// Keeps a link to every relay that is listed now or soon will be. `addresses` overrides the directory.
pub async fn dial_all(node: Arc<Node>, addresses: BTreeMap<RelayId, String>) {
    let mut tasks = JoinSet::new();
    let mut dialling: BTreeMap<Target, AbortHandle> = BTreeMap::new();
    let mut review = interval(REVIEW_PERIOD);
    loop {
        review.tick().await;
        let directories = node.directories();
        let mut wanted = BTreeMap::new();
        for relay in current_and_coming(&directories).flat_map(|version| &version.relays) {
            wanted.entry(relay.id).or_insert_with(|| Target {
                id: relay.id,
                address: (addresses.get(&relay.id).unwrap_or(&relay.mesh_address)).clone(),
                key: relay.card.signing,
            });
        }
        wanted.remove(&node.me);
        for (gone, task) in dialling.extract_if(.., |old, _| wanted.get(&old.id) != Some(old)) {
            task.abort();
            node.peers.linked.lock().remove(&gone.id);
        }
        for target in wanted.into_values() {
            let start = |target: &Target| tasks.spawn(keep_linked(node.clone(), target.clone()));
            dialling.entry(target).or_insert_with_key(start);
        }
        while tasks.try_join_next().is_some() {}
    }
}

async fn keep_linked(node: Arc<Node>, target: Target) {
    let mut retry = FIRST_RETRY;
    let mut callers = node.peers.last_caller.subscribe();
    loop {
        let began = Instant::now();
        let link = lantern_link::connect(&target.address, &node.credentials, target.key).await;
        let outcome = async { converse(&node, target.id, link?).await }.await;
        let cause = outcome.err().unwrap_or(io::ErrorKind::BrokenPipe.into());
        if node.peers.linked.lock().remove(&target.id).is_some() {
            tracing::info!(relay = %target.id, %cause, "lost a relay");
            node.shards.peer_down(target.id);
            retry = FIRST_RETRY;
        } else {
            tracing::debug!(relay = %target.id, %cause, "cannot reach a relay");
        }
        let called_back = async {
            while callers.changed().await.is_ok() && *callers.borrow() != target.id {}
            sleep(FIRST_RETRY.saturating_sub(began.elapsed())).await;
        };
        timeout(retry, called_back).await.ok();
        retry = SLOWEST_RETRY.min(2 * retry);
    }
}

async fn converse(node: &Arc<Node>, relay: RelayId, link: Link) -> io::Result<()> {
    let (outbox, drain) = Outbox::new(QUEUE_BYTES);
    let pings = async {
        loop {
            ping(node, &outbox);
            sleep(PING_PERIOD).await;
        }
    };
    tokio::select! {
        outcome = drain.write_to(link.sender) => outcome,
        outcome = read_replies(node, relay, link.receiver, &outbox) => outcome,
        never = pings => never,
    }
}

fn ping(node: &Node, outbox: &Outbox) {
    let directory = node.directories().latest().version;
    outbox.push(encode(&Call::Ping { directory }));
}

async fn read_replies(
    node: &Arc<Node>,
    relay: RelayId,
    mut link: Receiver,
    outbox: &Outbox,
) -> io::Result<()> {
    loop {
        match timeout(SILENCE_LIMIT, link.receive()).await?? {
            // The first pong shows that the other relay has admitted this one.
            Reply::Pong {
                clock_ms,
                short_share,
            } => {
                let peer = Peer {
                    outbox: outbox.clone(),
                    clock_offset_ms: clock_ms.wrapping_sub(now_ms()) as i64,
                    share: short_share.map_or(Share::FULL, |percent| Share { percent }),
                };
                node.peers.linked.lock().insert(relay, peer);
            }
            Reply::Directory(file) => {
                let accepting = node.clone();
                match spawn_blocking(move || accepting.accept_directory(file)).await? {
                    Ok(()) => ping(node, outbox),
                    Err(error) => tracing::warn!(%relay, %error, "cannot take a directory"),
                }
            }
            Reply::Duty(message) => {
                let input = Input::FromGatherer(relay, message);
                node.rounds.send(input).await.ok();
            }
        }
    }
}
