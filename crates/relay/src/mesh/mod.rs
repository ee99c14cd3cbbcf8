//! Links to agents and to other relays.
//!
//! Every relay dials every other, so each pair has two links. A link carries its dialler's calls one
//! way and the replies the other way.

mod agent;
mod dialler;
mod listener;
mod peer;
mod receipts;
mod unlisted;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_link::{Order, Receiver, Sender, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{
    Directories, DirectoryError, RelayEntry, RelayId, Release, SignedDirectory,
};
use lantern_relay_core::Input;
use lantern_serve::Server;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::contacts::Contacts;
use crate::following::Following;
use crate::message::{Call, IN_ORDER, PING_PERIOD, SILENCE_LIMIT};
use crate::peers::Peers;
use crate::rounds::Arrival;
use crate::shards::Shards;
use crate::versions::Versions;
pub use dialler::dial_all;
pub use listener::listen;
pub use unlisted::call_on_former;

/// Another relay's next frame, unless it falls silent. While either end is slow that takes longer.
async fn hear<T: DeserializeOwned>(link: &mut Receiver, sender: &Sender) -> io::Result<T> {
    if let Ok(heard) = timeout(SILENCE_LIMIT, link.receive()).await {
        return heard;
    }
    let extra_ms = sender
        .stats()
        .stretch
        .extra_ms(PING_PERIOD.as_millis() as u64);
    timeout(Duration::from_millis(extra_ms), link.receive()).await?
}

/// Where the messages that arrive go, and what their answers need.
pub struct Mesh {
    pub me: RelayId,
    pub versions: Versions,
    pub peers: Peers,
    pub contacts: Contacts,
    pub shards: Shards,
    pub rounds: mpsc::Sender<Arrival>,
    pub following: Following,
    pub server: Arc<Server>,
}

impl Mesh {
    /// The relays that the directory has dropped, and without whose votes a shard here cannot go on.
    fn departing_voters<'a>(&self, directories: &'a Directories) -> Vec<&'a RelayEntry> {
        let held = self.shards.all().into_values();
        let needed = held.flat_map(|it| it.replica.status().needed);
        let is_dropped = |id: &RelayId| {
            (directories.current_and_coming(now_ms())).all(|it| it.relay(*id).is_none())
        };
        let last_entry = |id| directories.iter().rev().find_map(|it| it.relay(id));
        needed.filter(is_dropped).filter_map(last_entry).collect()
    }

    fn ping(&self, sender: &Sender) {
        let (directory, release) = (self.versions.get().latest().version, Release::this());
        sender.push(Order::Any, encode(&Call::Ping { directory, release }));
    }

    async fn take_version(
        &self,
        bytes: Bytes,
        verify: fn(&Directories, Bytes) -> Result<SignedDirectory, DirectoryError>,
    ) -> io::Result<()> {
        let versions = self.versions.clone();
        let taken = spawn_blocking(move || versions.accept(verify(&versions.get(), bytes)?));
        taken.await?.map_err(io::Error::other)
    }

    /// To a relay that this one has dialled, once on each link: `given` is the last that the link carried.
    /// One without pages gives none, since a newcomer's own may be unpublished. A link proves nothing: newcomers admit each other.
    fn give_version(&self, version: u32, given: &mut u32, sender: &Sender) {
        let mut held = self.shards.all().into_values();
        let has_pages = held.any(|it| !it.replica.archive().pages().is_empty());
        if let Some(next) = self.versions.get().version(version)
            && has_pages
            && version > *given
            && sender.push(IN_ORDER, encode(&Call::Directory(next.file())))
        {
            *given = version;
        }
    }

    /// Waits for room, so a flood slows its sender and nothing else.
    async fn pass_on(&self, input: Input) {
        self.rounds.send(Arrival::Input(input)).await.ok();
    }
}
