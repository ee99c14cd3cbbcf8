//! A link to each relay of the directory in force, and of the versions to come.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use lantern_link::dial::Proxy;
use lantern_link::{Credentials, Dialler, Order, Sender, encode};
use lantern_protocol::{Directories, Identity, RelayEntry, RelayId};
use lantern_round::ToRelay;
use lantern_sending::{LinkState, Transport};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use super::link::{LinkEvent, RelayLink};
use crate::now_ms;

const QUEUED_EVENTS: usize = 64;
/// A frame may be this much longer than the latest directory. The longest receipt is under half.
const FRAME_SLACK_BYTES: usize = 1 << 20;

struct Peer {
    address: String,
    task: JoinHandle<()>,
    sender: Option<Sender>,
    is_detour: bool,
}

pub struct Peers {
    credentials: Credentials,
    proxy: Option<Proxy>,
    /// Made on the runtime that dials.
    dialler: Option<Dialler>,
    peers: HashMap<RelayId, Peer>,
    /// The versions, in force and latest, that `peers` was drawn from.
    versions: (u32, u32),
    events: mpsc::Receiver<(RelayId, LinkEvent)>,
    event_sender: mpsc::Sender<(RelayId, LinkEvent)>,
}

impl Peers {
    pub fn new(identity: &Identity, proxy: Option<Proxy>) -> Self {
        let (event_sender, events) = mpsc::channel(QUEUED_EVENTS);
        Self {
            credentials: Credentials::new(identity),
            proxy,
            dialler: None,
            peers: HashMap::new(),
            versions: (0, 0),
            events,
            event_sender,
        }
    }

    pub fn dial(&mut self, directories: &Directories, in_force: u32) {
        let latest = directories.latest();
        let versions = (in_force, latest.version);
        if std::mem::replace(&mut self.versions, versions) == versions {
            return;
        }
        // The version in force comes last, so its addresses win.
        let current = directories.current_and_coming(now_ms()).rev();
        let relays = current.flat_map(|directory| &directory.relays);
        let wanted: BTreeMap<RelayId, &RelayEntry> =
            relays.map(|relay| (relay.id, relay)).collect();
        self.peers.retain(|id, peer| {
            wanted
                .get(id)
                .is_some_and(|relay| relay.mesh_address == peer.address)
        });
        let open = || Dialler::new(&self.credentials, self.proxy.clone(), None).staggered();
        let dialler = self.dialler.get_or_insert_with(open);
        dialler.set_directories(directories.current_and_coming(now_ms()));
        for (id, relay) in wanted {
            self.peers.entry(id).or_insert_with(|| {
                let link = RelayLink {
                    relay: id,
                    address: relay.mesh_address.clone(),
                    key: relay.card.signing,
                    dialler: dialler.clone(),
                    max_frame_bytes: latest.bytes().len() + FRAME_SLACK_BYTES,
                    events: self.event_sender.clone(),
                };
                Peer {
                    address: relay.mesh_address.clone(),
                    task: tokio::spawn(link.run()),
                    sender: None,
                    is_detour: false,
                }
            });
        }
    }

    pub fn pause_until(&self, until: Instant) {
        self.dialler.as_ref().inspect(|it| it.pause_until(until));
    }

    /// Safe to cancel.
    pub async fn next_event(&mut self) -> (RelayId, LinkEvent) {
        let (relay, event) = self.events.recv().await.expect("a sender is kept here");
        match (&event, self.peers.get_mut(&relay)) {
            (LinkEvent::Up(sender, go_between), Some(peer)) => {
                (peer.sender, peer.is_detour) = (Some(sender.clone()), go_between.is_some())
            }
            (LinkEvent::Down, Some(peer)) => (peer.sender, peer.is_detour) = (None, false),
            _ => {}
        }
        (relay, event)
    }

    /// In order with all but offers. The frame is lost if the link is down or far behind.
    pub fn send(&self, relay: RelayId, frame: &ToRelay) {
        (self.sender(relay)).map(|it| it.push(Order::Within(0), encode(frame)));
    }

    pub fn offer(&self, relay: RelayId, frame: &ToRelay) {
        (self.sender(relay)).map(|it| it.push(Order::Any, encode(frame)));
    }

    fn sender(&self, relay: RelayId) -> Option<&Sender> {
        self.peers.get(&relay)?.sender.as_ref()
    }
}

impl Transport for Peers {
    fn is_linked(&self, relay: RelayId) -> bool {
        self.sender(relay).is_some()
    }

    fn state(&self, relay: RelayId) -> LinkState {
        let state = self.sender(relay).map(Sender::stats).map(|it| LinkState {
            round_trip_ms: it.round_trip.unwrap_or_default().as_millis() as u64,
            queued_bytes: it.queued_bytes,
            stretch: it.stretch,
        });
        state.unwrap_or_default()
    }

    fn counts(&self) -> (usize, usize) {
        let linked = self.peers.values().filter(|peer| peer.sender.is_some());
        (linked.count(), self.peers.len())
    }

    fn detours(&self) -> usize {
        self.peers.values().filter(|peer| peer.is_detour).count()
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.task.abort();
    }
}
