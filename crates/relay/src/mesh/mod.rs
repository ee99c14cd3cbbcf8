//! Links to agents and to other relays.
//!
//! Every relay dials every other, so each pair has two links. A link carries its dialler's calls one
//! way and the replies the other way.

mod agent;
mod dialler;
mod listener;
mod peer;
mod receipts;

use std::sync::Arc;

use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, RelayEntry, RelayId};
use lantern_relay_core::Input;
use lantern_serve::Server;
use tokio::sync::mpsc;

use crate::contacts::Contacts;
use crate::following::Following;
use crate::peers::Peers;
use crate::rounds::Arrival;
use crate::shards::Shards;
use crate::versions::Versions;
pub use dialler::dial_all;
pub use listener::listen;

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

    /// Waits for room, so a flood slows its sender and nothing else.
    async fn pass_on(&self, input: Input) {
        self.rounds.send(Arrival::Input(input)).await.ok();
    }
}
