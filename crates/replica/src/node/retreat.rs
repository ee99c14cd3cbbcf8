//! Taking back a commit that was only a lying leader's word.
//!
//! Among an even number, half of the replicas have honestly signed a certified page, and none of them ever
//! takes it back. The other half is too few to confirm a rival. So a replica that has not signed may drop
//! its page, and does once half have another. It then goes on as if its disk were old.

use super::state::{Node, start_raft};
use crate::certify::Certifier;
use crate::store::Store;

impl<S: Store> Node<S> {
    pub(super) fn tick_retreat(&mut self) {
        let outvoted = self.certifier.outvoted();
        let Some(index) = outvoted.filter(|it| *it > self.maybe_signed_until) else {
            return;
        };
        let leader = (self.certifier.dissent.first).and_then(|it| it.sent_by.map(|it| it.0));
        let shard = self.setup.shard;
        tracing::error!(%shard, leader, "half of the replicas were told of another page; dropping ours");
        self.forget_from(index, index - 1);
    }

    /// Drops the entries from `index` on, and passes the gate again. Those up to `commit` stay committed.
    pub(super) fn forget_from(&mut self, index: u64, commit: u64) {
        let mut log = self.log().clone();
        log.replace_after(index - 1, Vec::new());
        self.chain = log.base.clone();
        self.raft = start_raft(self.setup.me, log, self.raft.raft.term, commit);
        (self.certifier, self.maybe_signed_until) = (Certifier::default(), commit);
        self.checkpoints.clear();
        self.outgoing.clear();
        (self.writes.must_rewrite, self.following_ms) = (true, None);
        self.begin_again();
    }
}
