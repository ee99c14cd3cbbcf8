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

use lantern_protocol::RelayId;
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
    /// Waits for room, so a flood slows its sender and nothing else.
    async fn pass_on(&self, input: Input) {
        self.rounds.send(Arrival::Input(input)).await.ok();
    }
}
