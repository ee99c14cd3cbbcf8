//! Links between two relays of which one does not list the other. They carry only versions of the directory.
//!
//! A relay that was down when it was replaced would otherwise go on with its old log. And one that is restored
//! from an old backup may know none of today's relays.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Dialler, Link, MAX_FRAME_BYTES, Traffic, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, PublicKey, RelayEntry, RelayId};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, timeout};

use super::Mesh;
use crate::message::{Call, IN_ORDER, PING_PERIOD, Reply};

/// How long such a link may last. The next one goes on from the versions that were stored.
pub const VISIT: Duration = Duration::from_secs(10);
/// Room for any frame but a directory.
const SMALL_FRAME_BYTES: usize = 256;
/// A former relay is called this many times less often than it has been gone.
const AGE_PER_PAUSE: u32 = 1_000;

/// For a caller that is not listed here. Takes the versions that this relay lacks, and if the caller
/// `was_listed`, gives those that it lacks. Ends once neither has more to pass on.
pub async fn receive(mesh: Arc<Mesh>, mut link: Link, was_listed: bool) -> io::Result<()> {
    link.carry(Traffic::Relay);
    link.receiver.limit_frames(SMALL_FRAME_BYTES);
    let mut call = timeout(PING_PERIOD, link.receiver.receive()).await??;
    let (mut theirs, mut given, mut asked) = (0, 0, 0);
    loop {
        match call {
            Call::Ping { directory, .. } => theirs = directory.max(theirs),
            Call::Directory(file) => mesh.take_version(file, Directories::verify).await?,
            _ => return Ok(()),
        }
        let directories = mesh.versions.get();
        let ours = directories.latest().version;
        if theirs > ours {
            link.receiver.limit_frames(MAX_FRAME_BYTES);
            if std::mem::replace(&mut asked, ours + 1) <= ours {
                link.sender.push(IN_ORDER, encode(&Reply::Lacks(asked)));
            }
        } else if let Some(next) = directories.version(theirs + 1).filter(|_| was_listed) {
            if std::mem::replace(&mut given, next.version) < next.version {
                let frame = encode(&Reply::Directory(next.file()));
                link.sender.feed(IN_ORDER, frame).await;
            }
        } else {
            return Ok(());
        }
        call = link.receiver.receive().await?;
    }
}

/// Calls on the relays that have left the directory, since all that one of them knows may have left too.
/// `addresses` overrides the directory.
pub async fn call_on_former(
    mesh: Arc<Mesh>,
    dialler: Dialler,
    addresses: BTreeMap<RelayId, String>,
) {
    let (mut visits, mut called) = (JoinSet::new(), BTreeMap::<RelayId, Instant>::new());
    let mut review = interval(PING_PERIOD);
    loop {
        review.tick().await;
        let directories = mesh.versions.get();
        let (voters, relays) = (
            mesh.departing_voters(&directories),
            directories.latest().relays.len(),
        );
        for (id, (relay, gone)) in former_relays(&directories, now_ms()) {
            let last = called.entry(id).or_insert_with(Instant::now);
            // A second link would displace the one that carries its vote.
            let is_linked = id == mesh.me || voters.iter().any(|it| it.id == id);
            if !is_linked && last.elapsed() >= pause(relays, gone) {
                *last = Instant::now();
                let address = addresses.get(&id).unwrap_or(&relay.mesh_address).clone();
                let visit = visit(mesh.clone(), dialler.clone(), address, relay.card.signing);
                visits.spawn(timeout(VISIT, visit));
            }
        }
        while visits.try_join_next().is_some() {}
    }
}

/// Between one relay's calls. All of them call, and the address may be someone else's by now.
fn pause(relays: usize, gone: Duration) -> Duration {
    VISIT.max((gone / AGE_PER_PAUSE + Duration::from_secs(1)).saturating_mul(relays as u32))
}

/// The last entry of each relay that is listed neither now nor later, and how long it has been gone.
fn former_relays(
    directories: &Directories,
    now_ms: u64,
) -> BTreeMap<RelayId, (&RelayEntry, Duration)> {
    let mut former = BTreeMap::new();
    for (version, next) in directories.iter().zip(directories.iter().skip(1)) {
        let gone_ms = now_ms.saturating_sub(next.settings.round_start_ms(next.activation));
        let dropped = (version.relays.iter()).filter(|it| next.relay(it.id).is_none());
        former.extend(dropped.map(|it| (it.id, (it, Duration::from_millis(gone_ms)))));
    }
    let coming = directories.current_and_coming(now_ms);
    former.retain(|id, _| coming.clone().all(|it| it.relay(*id).is_none()));
    former
}

async fn visit(
    mesh: Arc<Mesh>,
    dialler: Dialler,
    address: String,
    key: PublicKey,
) -> io::Result<()> {
    let mut link = dialler.connect(&address, key).await?;
    link.carry(Traffic::Relay);
    link.receiver.limit_frames(SMALL_FRAME_BYTES);
    let (mut pings, mut given) = (interval(PING_PERIOD), 0);
    loop {
        tokio::select! {
            _ = pings.tick() => mesh.ping(&link.sender),
            reply = link.receiver.receive() => if let Reply::Lacks(version) = reply? {
                mesh.give_version(version, &mut given, &link.sender);
            },
        }
    }
}
