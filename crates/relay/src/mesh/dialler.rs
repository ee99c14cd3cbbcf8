//! The links that this relay dials, one to every other relay.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Dialler, Link, Receiver, Sender, Traffic};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, PublicKey, RelayId};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{interval, sleep};

use super::{Mesh, hear};
use crate::message::{PING_PERIOD, Reply};
use crate::peers::Peer;

/// How often the list of relays is compared with the directory in force.
const REVIEW_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Target {
    id: RelayId,
    address: String,
    key: PublicKey,
}

/// Keeps a link to every relay that is listed now or soon will be, or whose vote is still needed.
/// `addresses` overrides the directory.
pub async fn dial_all(mesh: Arc<Mesh>, dialler: Dialler, addresses: BTreeMap<RelayId, String>) {
    let mut tasks = JoinSet::new();
    let mut dialling: BTreeMap<Target, AbortHandle> = BTreeMap::new();
    let mut review = interval(REVIEW_PERIOD);
    loop {
        review.tick().await;
        let directories = mesh.versions.get();
        dialler.set_directories(directories.current_and_coming(now_ms()));
        let mut wanted = BTreeMap::new();
        for relay in directories
            .current_and_coming(now_ms())
            .flat_map(|version| &version.relays)
            .chain(mesh.departing_voters(&directories))
        {
            wanted.entry(relay.id).or_insert_with(|| Target {
                id: relay.id,
                address: (addresses.get(&relay.id).unwrap_or(&relay.mesh_address)).clone(),
                key: relay.card.signing,
            });
        }
        wanted.remove(&mesh.me);
        for (gone, task) in dialling.extract_if(.., |old, _| wanted.get(&old.id) != Some(old)) {
            task.abort();
            mesh.peers.remove(gone.id);
        }
        for target in wanted.into_values() {
            let start = |target: &Target| {
                tasks.spawn(keep_linked(mesh.clone(), dialler.clone(), target.clone()))
            };
            dialling.entry(target).or_insert_with_key(start);
        }
        while tasks.try_join_next().is_some() {}
    }
}

async fn keep_linked(mesh: Arc<Mesh>, dialler: Dialler, target: Target) {
    let called = mesh.peers.called(target.id);
    let carry = |link| converse(&mesh, target.id, link);
    (dialler.keep_linked(&target.address, target.key, &called, carry)).await;
}

async fn converse(mesh: &Mesh, relay: RelayId, link: Link) -> io::Error {
    link.carry(Traffic::Relay);
    let is_detour = link.go_between.is_some();
    if is_detour {
        tracing::info!(%relay, "reached a relay only through another");
    }
    mesh.peers.move_to(relay, &link.sender);
    let pings = async {
        loop {
            mesh.ping(&link.sender);
            sleep(PING_PERIOD).await;
        }
    };
    let Err(cause) = tokio::select! {
        ending = read_replies(mesh, (relay, is_detour), link.receiver, &link.sender) => ending,
        never = pings => never,
    };
    if mesh.peers.remove(relay) {
        tracing::info!(%relay, %cause, "lost a relay");
        mesh.shards.peer_down(relay);
    }
    cause
}

async fn read_replies(
    mesh: &Mesh,
    (relay, is_detour): (RelayId, bool),
    mut link: Receiver,
    sender: &Sender,
) -> io::Result<Infallible> {
    let mut given = 0;
    loop {
        match hear(&mut link, sender).await? {
            // The first pong shows that the other relay has admitted this one.
            Reply::Pong { clock_ms, load } => {
                let peer = Peer {
                    sender: sender.clone(),
                    clock_offset_ms: clock_ms.wrapping_sub(now_ms()) as i64,
                    load,
                    is_detour,
                };
                mesh.peers.insert(relay, peer);
            }
            Reply::Directory(passed) => {
                match mesh.take_version(passed, Directories::verify_passed).await {
                    Ok(()) => mesh.ping(sender),
                    Err(error) => tracing::warn!(%relay, %error, "cannot take a directory"),
                }
            }
            Reply::Lacks(version) => mesh.give_version(version, &mut given, sender),
        }
    }
}
