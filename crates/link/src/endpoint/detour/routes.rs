//! A dialler's direct links, and which of them to try as a go-between.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lantern_protocol::{PublicKey, SignedDirectory};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::time::{Instant, timeout};

use super::pipes::Pipes;
use crate::endpoint::link::Link;

/// A younger link carries no detour. One of its ends may just have come back, and its other links are
/// then about to be made directly.
pub const SETTLING: Duration = Duration::from_secs(3);
/// With four of the first link's round trips, for the target to answer through a go-between.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Routes {
    /// The newest to each peer, and when it was made.
    direct: Mutex<BTreeMap<PublicKey, (Arc<Pipes>, Instant)>>,
    pub directories: Mutex<Vec<SignedDirectory>>,
}

impl Routes {
    pub fn add(&self, link: &mut Link) {
        let route = (Pipes::on(link, |_, _| {}), Instant::now());
        self.direct.lock().insert(link.peer, route);
    }

    /// The direct link to `peer`, if it may carry a detour.
    pub(super) fn to(&self, peer: &PublicKey) -> Option<Arc<Pipes>> {
        let (pipes, made) = self.direct.lock().get(peer)?.clone();
        (made.elapsed() >= SETTLING && !pipes.link.is_doubtful()).then_some(pipes)
    }

    /// Of the linked relays that share a shard with `target`, the one whose turn follows `last`.
    pub fn next_go_between(&self, target: &PublicKey, last: &PublicKey) -> Option<PublicKey> {
        let mut fellows = BTreeSet::new();
        for directory in self.directories.lock().iter() {
            let listed = directory.relay_with_key(target).into_iter();
            let shards = listed.flat_map(|it| directory.shards_held_by(it.id));
            let replicas = shards.flat_map(|shard| directory.replicas(shard));
            fellows.extend(replicas.filter_map(|id| Some(directory.relay(*id)?.card.signing)));
        }
        fellows.retain(|it| it != target && self.to(it).is_some());
        let later = fellows.iter().find(|it| *it > last);
        later.or(fellows.first()).copied()
    }

    /// A stream to `target`, once that has answered with a byte. So a relay that is down costs no handshake.
    pub async fn reach(&self, go_between: &PublicKey, target: PublicKey) -> Option<DuplexStream> {
        let pipes = self.to(go_between)?;
        let limit = ANSWER_LIMIT + 4 * pipes.link.stats().round_trip.unwrap_or_default();
        let mut stream = pipes.open(target)?;
        timeout(limit, stream.read_u8()).await.ok()?.ok()?;
        Some(stream)
    }
}
