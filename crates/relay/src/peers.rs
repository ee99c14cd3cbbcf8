//! The links that this relay has dialled and that are up, through which any thread can send.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lantern_feed::Load;
use lantern_link::{Sender, encode};
use lantern_protocol::{Directory, RelayId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::message::Call;

#[derive(Clone, Default)]
pub struct Peers {
    linked: Arc<Mutex<BTreeMap<RelayId, Peer>>>,
    called: Arc<Mutex<BTreeMap<RelayId, Arc<Notify>>>>,
}

pub struct Peer {
    pub sender: Sender,
    /// Its clock minus ours, give or take the time that a frame takes.
    pub clock_offset_ms: i64,
    pub load: Load,
    pub is_detour: bool,
}

impl Peers {
    /// Never waits. The frame is lost if the link is down or behind; Raft and rounds allow for that.
    pub fn send(&self, to: RelayId, call: &Call) {
        if let Some(sender) = self.sender(to) {
            match call.leeway_ms() {
                0 => _ = sender.push(call.order(), encode(call)),
                ms => sender.push_within(Duration::from_millis(ms), call.order(), encode(call)),
            }
        }
    }

    /// The relays that are linked directly, and that datagrams do not reach.
    pub fn over_tcp(&self) -> usize {
        let direct = |peer: &Peer| (!peer.is_detour).then(|| peer.sender.clone());
        let links = Vec::from_iter(self.linked.lock().values().filter_map(direct));
        links.iter().filter(|it| !it.stats().over_udp).count()
    }

    /// The relays that are linked only through another.
    pub fn by_detour(&self) -> usize {
        self.linked
            .lock()
            .values()
            .filter(|it| it.is_detour)
            .count()
    }

    /// For each linked relay that `directory` lists, how far its clock is ahead of ours.
    pub fn clock_offsets_ms(&self, directory: &Directory) -> Vec<i64> {
        let linked = self.linked.lock();
        let listed = linked.iter().filter(|it| directory.relay(*it.0).is_some());
        listed.map(|(_, peer)| peer.clock_offset_ms).collect()
    }

    /// Of each relay that is linked.
    pub fn loads(&self) -> Vec<(RelayId, Load)> {
        Vec::from_iter(self.linked.lock().iter().map(|(id, peer)| (*id, peer.load)))
    }

    pub fn insert(&self, relay: RelayId, peer: Peer) {
        self.linked.lock().insert(relay, peer);
    }

    /// A link has taken the place of one that had not ended, so the relay stays linked.
    pub fn move_to(&self, relay: RelayId, sender: &Sender) {
        if let Some(peer) = self.linked.lock().get_mut(&relay) {
            peer.sender = sender.clone();
        }
    }

    /// Whether it was linked.
    pub fn remove(&self, relay: RelayId) -> bool {
        self.linked.lock().remove(&relay).is_some()
    }

    /// A relay that dials this one may have restarted. So it is dialled back at once, and a link to
    /// it that only seems to be up is found out.
    pub fn called_by(&self, relay: RelayId) {
        self.called(relay).notify_one();
        self.sender(relay).inspect(|sender| sender.request_echo());
    }

    /// Rung when `relay` dials this one.
    pub fn called(&self, relay: RelayId) -> Arc<Notify> {
        self.called.lock().entry(relay).or_default().clone()
    }

    fn sender(&self, relay: RelayId) -> Option<Sender> {
        Some(self.linked.lock().get(&relay)?.sender.clone())
    }
}
