//! Runs the relay's [`Counter`], which knows the pace. At ε = 0 it sends and stores nothing.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_budget::{Counter, Outgoing, Recipient, Sums};
use lantern_link::{Sender, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Directories, PublicKey, RelayId, Round, files, fresh};
use lantern_round::ToAgent;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Home;
use crate::message::{Call, IN_ORDER};
use crate::peers::Peers;
use crate::versions::Versions;

const SUMS_FORMAT: u8 = 1;

#[derive(Clone)]
pub struct Pacing {
    versions: Versions,
    peers: Peers,
    sums_path: PathBuf,
    counter: Arc<Mutex<Counter>>,
    /// The newest frame for all agents.
    for_agents: watch::Sender<Bytes>,
}

impl Pacing {
    /// Saved sums let a surge go on after every relay has been down. Without them the relay learns
    /// the sums from the others, so a missing or damaged file is no error.
    pub fn load(me: RelayId, home: &Home, versions: Versions, peers: Peers) -> Self {
        let sums_path = home.path().join("sums");
        let saved = std::fs::read(&sums_path).unwrap_or_default();
        let sums = match postcard::from_bytes(&saved) {
            Ok((SUMS_FORMAT, sums)) => sums,
            _ => Sums::default(),
        };
        Self {
            versions,
            peers,
            sums_path,
            counter: Arc::new(Counter::new(me, sums, &mut fresh::rng()).into()),
            for_agents: watch::Sender::default(),
        }
    }

    /// Columns in each page of `round`, or 0 to sit it out.
    pub fn pace(&self, directories: &Directories, round: Round) -> u16 {
        self.counter
            .lock()
            .sums()
            .pace(directories.at(round), round)
    }

    pub fn sums(&self) -> Sums {
        self.counter.lock().sums().clone()
    }

    /// Tells the counter when each round starts.
    pub async fn keep_time(self) {
        loop {
            let directories = self.versions.get();
            if let Some(scale) = (self.counter.lock()).wanted_noise(&directories, now_ms()) {
                let counter = self.counter.clone();
                spawn_blocking(move || {
                    let noise = scale.draw(&mut fresh::rng());
                    counter.lock().handle_noise(noise);
                });
            }
            self.sleep_until_next_round().await;
            let outgoing = (self.counter.lock()).handle_round(&directories, now_ms());
            self.send(outgoing);
        }
    }

    /// Saves the sums whenever they change. It has its own task so that a slow disk delays no turn.
    pub async fn keep_sums(self) {
        let mut saved = self.sums();
        loop {
            self.sleep_until_next_round().await;
            let sums = self.sums();
            if sums != saved {
                let file = postcard::to_stdvec(&(SUMS_FORMAT, &sums)).expect("sums are numbers");
                let path = self.sums_path.clone();
                if let Ok(Err(error)) = spawn_blocking(move || files::replace(&path, &file)).await {
                    tracing::warn!(%error, "could not save the noisy sums");
                }
                saved = sums;
            }
        }
    }

    /// Runs for as long as one agent's link.
    pub async fn feed_agent(self, sender: Sender) {
        let mut frames = self.for_agents.subscribe();
        while frames.changed().await.is_ok() {
            sender.push(IN_ORDER, frames.borrow_and_update().clone());
        }
    }

    pub fn handle_agent(&self, agent: &PublicKey, message: &[u8]) {
        let directories = self.versions.get();
        if let Some(organizer) = directories.at_time(now_ms()).organizer_with_key(agent) {
            (self.counter.lock()).handle_agent(&directories, organizer.id, message);
        }
    }

    pub fn handle_relay(&self, from: RelayId, message: &[u8]) {
        let directories = self.versions.get();
        let outgoing = (self.counter.lock()).handle_relay(&directories, from, message, now_ms());
        self.send(outgoing);
    }

    fn send(&self, outgoing: Vec<Outgoing>) {
        for Outgoing { to, bytes } in outgoing {
            let message = Bytes::from(bytes);
            match to {
                Recipient::Relay(relay) => self.peers.send(relay, &Call::Budget(message)),
                Recipient::OtherRelays => {
                    let call = Call::Budget(message);
                    for relay in &self.versions.get().at_time(now_ms()).relays {
                        self.peers.send(relay.id, &call);
                    }
                }
                Recipient::Agents => {
                    (self.for_agents).send_replace(encode(&ToAgent::Budget(message)));
                }
            }
        }
    }

    async fn sleep_until_next_round(&self) {
        let round_ms = u64::from(self.versions.get().latest().settings.round_ms);
        sleep(Duration::from_millis(round_ms - now_ms() % round_ms)).await;
    }
}
