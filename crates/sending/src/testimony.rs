//! Keeping each shard's newest receipt, in case its replicas' disks forget it.
//!
//! Old disks look like current ones, and would give a saved page's number to another. So the receipt is shown
//! to replicas that are starting, and if they have gone on already it reveals the [`Loss`], to her and to them.
//! Every agent has the same receipts whatever she sent, so keeping and showing them tells a relay nothing.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{CertifiedReceipt, Directories, Directory, Receipt, RelayId, Shard};
use lantern_round::ToRelay;
use serde::{Deserialize, Serialize};

use crate::follow::silence_ms;
use crate::losses::{Found, Loss, Searches};

/// What must outlast the agent's process.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    receipts: Vec<CertifiedReceipt>,
    /// Each shard's last, until a repair. It is told again at each start, since the links never learn what became of it.
    losses: Vec<Found>,
}

/// Times are on a clock that never jumps.
#[derive(Default)]
pub(crate) struct Testimony {
    newest: BTreeMap<Shard, Newest>,
    searches: Searches,
    /// Each with the relays that have been shown it on their present links.
    losses: BTreeMap<Shard, (Found, BTreeSet<RelayId>)>,
    untold: Vec<Loss>,
    has_changed: bool,
}

struct Newest {
    receipt: CertifiedReceipt,
    /// `None` if it is from before this start.
    heard_ms: Option<u64>,
    /// A replica has since said that it is catching up.
    is_wanted: bool,
    /// The relays whose links have ended since. They may be back before a page is missed.
    lost: BTreeSet<RelayId>,
    /// On their present links.
    shown_to: BTreeSet<RelayId>,
}

impl Testimony {
    pub fn starting_from(evidence: Evidence, directories: &Directories) -> Self {
        let mut testimony = Self::default();
        for certified in evidence.receipts {
            let receipt = &certified.receipt;
            let named = directories.named_in(receipt.shard, receipt.directory, receipt.round);
            if named.is_ok_and(|it| certified.verify(it).is_ok()) {
                testimony.keep(certified, None);
            }
        }
        testimony.note_losses(evidence.losses);
        testimony.drop_void(directories);
        testimony
    }

    /// For a verified receipt that a follower has taken.
    pub fn handle_receipt(&mut self, certified: CertifiedReceipt, now_ms: u64) {
        let next = certified.receipt.clone();
        // After a start, the first can come from a replica that is behind.
        let is_old = |it: &Newest| {
            next.number < it.receipt.receipt.number && next.round < it.receipt.receipt.round
        };
        if !self.newest.get(&next.shard).is_some_and(is_old) {
            let last = self.keep(certified, Some(now_ms));
            let loss = last.and_then(|it| self.searches.handle_next(it, &next));
            self.note_losses(loss);
        }
    }

    pub fn wants(&self, receipt: &Receipt) -> bool {
        self.searches.wants(receipt)
    }

    /// For a verified receipt.
    pub fn handle_recalled(&mut self, receipt: &Receipt) {
        let loss = self.searches.handle_recalled(receipt);
        self.note_losses(loss);
    }

    pub fn handle_catching_up(&mut self, shard: Shard) {
        (self.newest.entry(shard)).and_modify(|it| it.is_wanted = true);
    }

    pub fn handle_unlinked(&mut self, relay: RelayId) {
        for newest in self.newest.values_mut() {
            newest.shown_to.remove(&relay);
            newest.lost.insert(relay);
        }
        for (_, shown_to) in self.losses.values_mut() {
            shown_to.remove(&relay);
        }
    }

    pub fn drop_void(&mut self, directories: &Directories) {
        let stands = |it: &Receipt| !directories.is_void(it.shard, it.number, it.directory);
        self.newest.retain(|_, it| stands(&it.receipt.receipt));
        self.losses.retain(|_, it| stands(&it.0.proof.receipt));
        self.searches.retain(stands);
    }

    /// The frames to send now. `choice` spreads agents over the replicas.
    pub fn poll(
        &mut self,
        directory: &Directory,
        (is_linked, choice): (impl Fn(RelayId) -> bool, usize),
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let losses = self.searches.give_up(directory);
        self.note_losses(losses);
        let mut frames = self.searches.poll(directory, (&is_linked, choice), now_ms);
        let silence_ms = silence_ms(&directory.settings);
        for (shard, newest) in self.newest.iter_mut().filter(|it| it.1.is_wanted) {
            let is_silent = newest.heard_ms.is_none_or(|it| now_ms > it + silence_ms);
            for &relay in directory.replicas(*shard) {
                let is_due = is_silent || newest.lost.contains(&relay);
                if is_due && is_linked(relay) && newest.shown_to.insert(relay) {
                    frames.push((relay, ToRelay::Show(newest.receipt.clone().into())));
                }
            }
        }
        for (shard, (found, shown_to)) in &mut self.losses {
            for &relay in directory.replicas(*shard) {
                if is_linked(relay) && shown_to.insert(relay) {
                    frames.push((relay, ToRelay::Show(found.proof.clone().into())));
                }
            }
        }
        frames
    }

    pub fn take_losses(&mut self) -> Vec<Loss> {
        std::mem::take(&mut self.untold)
    }

    /// `None` if there is nothing new since the last call.
    pub fn take_evidence(&mut self) -> Option<Evidence> {
        let receipts = (self.newest.iter())
            .map(|(shard, it)| self.searches.doubted(*shard).unwrap_or(&it.receipt));
        std::mem::take(&mut self.has_changed).then(|| Evidence {
            receipts: receipts.cloned().collect(),
            losses: self.losses.values().map(|it| it.0.clone()).collect(),
        })
    }

    /// Returns the receipt that this replaces.
    fn keep(
        &mut self,
        receipt: CertifiedReceipt,
        heard_ms: Option<u64>,
    ) -> Option<CertifiedReceipt> {
        let newest = Newest {
            receipt,
            heard_ms,
            is_wanted: false,
            lost: BTreeSet::new(),
            shown_to: BTreeSet::new(),
        };
        self.has_changed = true;
        let last = self.newest.insert(newest.receipt.receipt.shard, newest);
        last.map(|it| it.receipt)
    }

    fn note_losses(&mut self, losses: impl IntoIterator<Item = Found>) {
        for found in losses {
            let loss = found.loss();
            self.losses.insert(loss.shard, (found, BTreeSet::new()));
            self.untold.push(loss);
            self.has_changed = true;
        }
    }
}

#[cfg(test)]
mod tests;
