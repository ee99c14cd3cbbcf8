//! Keeping the log short, in entries and in bytes.
//!
//! Large rounds leave memory one by one. The file is rewritten no more often for that, and then with few
//! of them, so a page is written little more than twice: to the log and to the archive.

use std::collections::VecDeque;

use super::group::Group;
use super::writer::Writer;
use crate::chain::Chain;
use crate::log::Entry;
use crate::proposal::Proposal;

/// For slow followers the log keeps no more than these bytes, unless that is fewer entries than these.
const KEPT_BYTES: usize = 2 << 20;
const LEAST_KEPT: usize = 2;
/// A leader keeps this many times more for a peer in touch, or its snapshot could be stale before it is proven.
const AWAITED_TIMES: usize = 4;

/// Earlier states of the chain, oldest first, to which the log may be compacted.
#[derive(Default)]
pub(super) struct Checkpoints(VecDeque<Chain>);

pub(super) fn bytes(entry: &Entry) -> usize {
    entry.proposal().map_or(0, Proposal::bytes)
}

/// What a round counts for against [`Group::max_logged_rounds`].
pub(super) fn weight(proposal: &Proposal) -> u64 {
    (proposal.bytes() / (KEPT_BYTES / 16)).clamp(1, 4) as u64
}

impl Checkpoints {
    pub fn note_applied(&mut self, group: &Group, entry: &Entry) {
        let is_large = bytes(entry) as u64 * group.setup.compact_every > KEPT_BYTES as u64;
        if is_large || is_rewritten_at(group, &group.chain) {
            self.0.push_back(group.chain.clone());
        }
    }

    /// Drops old entries whose pages all come before `first_unarchived`.
    pub fn compact(&mut self, group: &mut Group, first_unarchived: u64, writer: &mut Writer) {
        while let Some(mut checkpoint) =
            (self.0).pop_front_if(|it| it.next_page <= first_unarchived && is_old(group, it))
        {
            if is_rewritten_at(group, &checkpoint) {
                writer.note_compaction();
            }
            // It was taken before young pages were spared.
            checkpoint.first_page = checkpoint.first_page.min(group.chain.first_page);
            group.raft.mut_store().compact(checkpoint);
        }
    }
}

/// Shards take turns, so that a relay's compactions do not all sync at once.
fn is_rewritten_at(group: &Group, checkpoint: &Chain) -> bool {
    let shifted = checkpoint.applied.index + u64::from(group.setup.shard.0);
    shifted.is_multiple_of(group.setup.compact_every)
}

fn is_old(group: &Group, checkpoint: &Chain) -> bool {
    let index = checkpoint.applied.index;
    let applied = group.chain.applied.index.saturating_sub(index);
    let kept = group.log().after(index).iter().take(applied as usize);
    let is_awaited = group.leads() && group.gate.reports().any(|(_, it)| it.last.index < index);
    let times = if is_awaited { AWAITED_TIMES } else { 1 };
    let is_full =
        kept.len() >= times * LEAST_KEPT && kept.map(bytes).sum::<usize>() >= times * KEPT_BYTES;
    is_full || applied >= group.setup.compact_every
}
