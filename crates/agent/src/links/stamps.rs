//! Leaving the store's stamps with relays, and taking them back.
//!
//! One stamp goes at each tick, to the next relay in turn, whether or not the store has changed.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use lantern_protocol::RelayId;
use lantern_round::ToRelay;
use lantern_sending::Transport;
use tokio::time::{Duration, Instant, sleep};

use super::peers::Peers;
use crate::store::{Stamp, Stamps};

/// How long after the first link a silent relay holds up a start. A later answer still counts.
const TIMEOUT: Duration = Duration::from_secs(2);
/// At a stop, for the worker to mark its last change, and again for the stamps to leave. It is
/// fixed, or the end of a link would show whether there was a change.
const PARTING: Duration = Duration::from_millis(100);

pub struct Stamper {
    stamps: Arc<Stamps>,
    /// Those that have answered on their present link. No other's stamp may be replaced.
    answered: BTreeSet<RelayId>,
    last: Bound<RelayId>,
    first_linked: Option<Instant>,
}

impl Stamper {
    pub fn new(stamps: Arc<Stamps>) -> Self {
        Self {
            stamps,
            answered: BTreeSet::new(),
            last: Bound::Unbounded,
            first_linked: None,
        }
    }

    pub fn handle_welcome(&mut self, relay: RelayId, stamp: Option<Stamp>) {
        stamp.inspect(|it| self.stamps.handle_stamp(it));
        self.answered.insert(relay);
    }

    pub fn handle_loss(&mut self, relay: RelayId) {
        self.answered.remove(&relay);
    }

    /// So that a change just before a clean stop is witnessed too.
    pub async fn stop(&self, peers: &Peers) {
        if self.answered.is_empty() {
            return;
        }
        sleep(PARTING).await;
        self.answered.iter().for_each(|it| self.send(*it, peers));
        sleep(PARTING).await;
    }

    fn send(&self, relay: RelayId, peers: &Peers) {
        peers.send(relay, &ToRelay::Stamp(self.stamps.seal()));
    }

    pub fn tick(&mut self, peers: &Peers) {
        self.answered.retain(|relay| peers.is_linked(*relay));
        if let (1.., relays) = peers.counts() {
            let first_linked = self.first_linked.get_or_insert_with(Instant::now);
            if self.answered.len() == relays || first_linked.elapsed() >= TIMEOUT {
                self.stamps.handle_all_heard();
            }
        }
        let mut later = self.answered.range((self.last, Bound::Unbounded));
        if let Some(relay) = later.next().or(self.answered.first()) {
            self.last = Bound::Excluded(*relay);
            self.send(*relay, peers);
        }
    }
}
