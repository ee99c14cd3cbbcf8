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
/// Or this long after the last answer, once most have answered. Some relay is nearly always down, and a
/// turn that passes meanwhile carries only cover.
const LULL: Duration = Duration::from_millis(250);
/// At a stop, for the worker to mark its last change, and again for the stamps to leave. It is
/// fixed, or the end of a link would show whether there was a change.
const PARTING: Duration = Duration::from_millis(100);

pub struct Stamper {
    stamps: Arc<Stamps>,
    /// Those that have answered on their present link. No other's stamp may be replaced.
    answered: BTreeSet<RelayId>,
    last: Bound<RelayId>,
    first_linked: Option<Instant>,
    last_answered: Option<Instant>,
    has_heard_all: bool,
}

impl Stamper {
    pub fn new(stamps: Arc<Stamps>) -> Self {
        Self {
            stamps,
            answered: BTreeSet::new(),
            last: Bound::Unbounded,
            first_linked: None,
            last_answered: None,
            has_heard_all: false,
        }
    }

    pub fn handle_welcome(&mut self, relay: RelayId, stamp: Option<Stamp>, peers: &impl Transport) {
        stamp.inspect(|it| self.stamps.handle_stamp(it));
        self.answered.insert(relay);
        self.last_answered = Some(Instant::now());
        self.note_if_all_heard(peers);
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
        (self.answered.iter()).for_each(|it| peers.send(*it, &self.stamp()));
        sleep(PARTING).await;
    }

    fn note_if_all_heard(&mut self, peers: &impl Transport) {
        if let ((1.., relays), false) = (peers.counts(), self.has_heard_all) {
            let linked = self.first_linked.get_or_insert_with(Instant::now).elapsed();
            let lull = self
                .last_answered
                .map(|it| it.elapsed())
                .unwrap_or_default();
            if has_heard_enough((self.answered.len(), relays), linked, lull) {
                self.has_heard_all = true;
                self.stamps.handle_all_heard();
            }
        }
    }

    fn stamp(&self) -> ToRelay {
        ToRelay::Stamp(self.stamps.seal())
    }

    /// Returns the stamp to send.
    pub fn tick(&mut self, peers: &impl Transport) -> Option<(RelayId, ToRelay)> {
        self.answered.retain(|relay| peers.is_linked(*relay));
        self.note_if_all_heard(peers);
        let mut later = self.answered.range((self.last, Bound::Unbounded));
        let relay = *later.next().or(self.answered.first())?;
        self.last = Bound::Excluded(relay);
        Some((relay, self.stamp()))
    }
}

/// So long after the first link, and after the last answer.
fn has_heard_enough((answered, relays): (usize, usize), linked: Duration, lull: Duration) -> bool {
    answered >= relays || (2 * answered > relays && lull >= LULL) || linked >= TIMEOUT
}

#[test]
fn a_start_waits_for_every_relay_that_is_answering_and_hardly_for_a_dead_one() {
    let ms = Duration::from_millis;
    let wait_ms = |answered| (0..).find(|it| has_heard_enough((answered, 48), ms(*it), ms(*it)));
    assert_eq!([48, 47, 25, 24].map(wait_ms), [0, 250, 250, 2000].map(Some));
    assert!(!has_heard_enough((47, 48), ms(1900), ms(100)));
}
