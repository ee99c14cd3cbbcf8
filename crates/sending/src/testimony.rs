//! Showing replicas how far their shard had got, in case their disks have forgotten.
//!
//! Old disks look like current ones, and would give a saved page's number to another. Every agent has the
//! same receipts whatever she sent, so showing one tells a relay nothing.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{CertifiedReceipt, Directory, RelayId, Shard};
use lantern_round::ToRelay;

use crate::follow::silence_ms;

/// Times are on a clock that never jumps.
#[derive(Default)]
pub(crate) struct Testimony(BTreeMap<Shard, Newest>);

struct Newest {
    receipt: CertifiedReceipt,
    heard_ms: u64,
    /// A replica has since said that it is catching up.
    is_wanted: bool,
    /// On their present links.
    shown_to: BTreeSet<RelayId>,
}

impl Testimony {
    pub fn handle_receipt(&mut self, receipt: CertifiedReceipt, now_ms: u64) {
        let newest = Newest {
            receipt,
            heard_ms: now_ms,
            is_wanted: false,
            shown_to: BTreeSet::new(),
        };
        self.0.insert(newest.receipt.receipt.shard, newest);
    }

    pub fn handle_catching_up(&mut self, shard: Shard) {
        self.0.entry(shard).and_modify(|it| it.is_wanted = true);
    }

    pub fn handle_loss(&mut self, relay: RelayId) {
        (self.0.values_mut()).for_each(|it| _ = it.shown_to.remove(&relay));
    }

    /// The frames to send now. There are none for a shard whose pages keep coming.
    pub fn poll(
        &mut self,
        directory: &Directory,
        is_linked: impl Fn(RelayId) -> bool,
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let (silence_ms, mut frames) = (silence_ms(&directory.settings), Vec::new());
        let is_due = |it: &Newest| it.is_wanted && now_ms > it.heard_ms + silence_ms;
        for (shard, newest) in self.0.iter_mut().filter(|it| is_due(it.1)) {
            for &relay in directory.replicas(*shard) {
                if is_linked(relay) && newest.shown_to.insert(relay) {
                    frames.push((relay, ToRelay::Show(newest.receipt.clone().into())));
                }
            }
        }
        frames
    }
}
