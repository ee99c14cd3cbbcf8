//! Who gets what new pages leave of the uplink.
//!
//! Three kinds of frame share it equally, by bytes: questions on their way to partners, a partner's answers for
//! other fronts' fetches, and what phones have fetched. Within the last, networks share it in the same way.

use std::collections::HashMap;

use lantern_feed::Network;
use lantern_front::FairQueue;

use super::{Peer, Rank, Waiting};

/// No more of the backlog is worked out while this much waits.
const BACKLOG_BYTES: usize = 2 << 20;
/// A network counts for no more than this, so that a few cannot stop the work on others' fetches. The front
/// limits their memory.
const NETWORK_BYTES: usize = BACKLOG_BYTES / 16;

#[derive(Default)]
pub(super) struct Spare {
    kinds: [Kind; 3],
    /// The turn of the kind that was served last.
    served: u64,
    /// What waits for each network's phones.
    fetched_bytes: HashMap<Network, usize>,
    /// As it counts against [`BACKLOG_BYTES`].
    backlog_bytes: usize,
}

#[derive(Default)]
struct Kind {
    queue: FairQueue<Waiting>,
    turn: u64,
}

impl Spare {
    pub fn push(&mut self, waiting: Waiting) {
        let bytes = waiting.2.len();
        let (kind, network) = match (waiting.0, waiting.1.peer) {
            (Rank::Question, _) => (0, Network(0)),
            (_, Peer::Phone(network)) => (2, network),
            _ => (1, Network(0)),
        };
        self.count(&waiting, |it| it + bytes);
        let kind = &mut self.kinds[kind];
        // A kind that was idle has saved nothing up.
        kind.turn = kind.turn.max(self.served);
        kind.queue.push(network, bytes as u64, waiting);
    }

    pub fn pop(&mut self) -> Option<Waiting> {
        let kinds = self.kinds.iter_mut().filter(|it| !it.queue.is_empty());
        let kind = kinds.min_by_key(|it| it.turn)?;
        let waiting = kind.queue.pop()?;
        let bytes = waiting.2.len();
        self.served = kind.turn;
        kind.turn += bytes as u64;
        self.count(&waiting, |it| it - bytes);
        Some(waiting)
    }

    pub fn is_empty(&self) -> bool {
        self.kinds.iter().all(|it| it.queue.is_empty())
    }

    pub fn has_enough_backlog(&self) -> bool {
        self.backlog_bytes > BACKLOG_BYTES
    }

    fn count(&mut self, (rank, outbox, _): &Waiting, change: impl Fn(usize) -> usize) {
        match (rank, outbox.peer) {
            (Rank::Question, _) => {}
            (_, Peer::Phone(network)) => {
                let before = self.fetched_bytes.remove(&network).unwrap_or(0);
                let after = change(before);
                (self.fetched_bytes).extend((after > 0).then_some((network, after)));
                self.backlog_bytes += after.min(NETWORK_BYTES);
                self.backlog_bytes -= before.min(NETWORK_BYTES);
            }
            _ => self.backlog_bytes = change(self.backlog_bytes),
        }
    }
}
