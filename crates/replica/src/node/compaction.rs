//! Keeping the log short, in entries and in bytes.
//!
//! Large rounds leave memory one by one. The file is rewritten no more often for that, and then with few
//! of them, so a page is written little more than twice: to the log and to the archive.

use super::state::Node;
use crate::chain::Chain;
use crate::log::Entry;
use crate::proposal::Proposal;
use crate::store::Store;

/// For slow followers the log keeps no more than these bytes, unless that is fewer entries than these.
const KEPT_BYTES: usize = 2 << 20;
const LEAST_KEPT: usize = 2;

fn bytes(entry: &Entry) -> usize {
    entry.proposal().map_or(0, Proposal::bytes)
}

/// What a round counts for against [`Node::max_logged_rounds`].
pub(super) fn weight(proposal: &Proposal) -> u64 {
    (proposal.bytes() / (KEPT_BYTES / 16)).clamp(1, 4) as u64
}

impl<S: Store> Node<S> {
    /// `entry` has just been applied.
    pub(super) fn note_checkpoint(&mut self, entry: &Entry) {
        let is_large = bytes(entry) as u64 * self.setup.compact_every > KEPT_BYTES as u64;
        if is_large || self.is_rewritten_at(&self.chain) {
            self.checkpoints.push_back(self.chain.clone());
        }
    }

    /// Drops old entries whose pages are all in the archive.
    pub(super) fn compact(&mut self) {
        while self
            .checkpoints
            .front()
            .is_some_and(|it| self.has_passed(it))
            && let Some(checkpoint) = self.checkpoints.pop_front()
        {
            self.writes.must_rewrite |= self.is_rewritten_at(&checkpoint);
            self.raft.mut_store().compact(checkpoint);
        }
    }

    #[cfg(test)]
    pub fn logged_bytes(&self) -> usize {
        self.log().after(0).iter().map(bytes).sum()
    }

    /// Shards take turns, so that a relay's compactions do not all sync at once.
    fn is_rewritten_at(&self, checkpoint: &Chain) -> bool {
        let shifted = checkpoint.applied.index + u64::from(self.setup.shard.0);
        shifted.is_multiple_of(self.setup.compact_every)
    }

    fn has_passed(&self, checkpoint: &Chain) -> bool {
        let applied = self
            .chain
            .applied
            .index
            .saturating_sub(checkpoint.applied.index);
        let kept = self
            .log()
            .after(checkpoint.applied.index)
            .iter()
            .take(applied as usize);
        let is_full = kept.len() >= LEAST_KEPT && kept.map(bytes).sum::<usize>() >= KEPT_BYTES;
        (is_full || applied >= self.setup.compact_every)
            && checkpoint.next_page <= self.certifier.oldest().unwrap_or(u64::MAX)
    }
}
