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
    /// The relays whose links have ended since. They may be back before a page is missed.
    lost: BTreeSet<RelayId>,
    /// On their present links.
    shown_to: BTreeSet<RelayId>,
}

impl Testimony {
    pub fn handle_receipt(&mut self, receipt: CertifiedReceipt, now_ms: u64) {
        let newest = Newest {
            receipt,
            heard_ms: now_ms,
            is_wanted: false,
            lost: BTreeSet::new(),
            shown_to: BTreeSet::new(),
        };
        self.0.insert(newest.receipt.receipt.shard, newest);
    }

    pub fn handle_catching_up(&mut self, shard: Shard) {
        self.0.entry(shard).and_modify(|it| it.is_wanted = true);
    }

    pub fn handle_loss(&mut self, relay: RelayId) {
        for newest in self.0.values_mut() {
            newest.shown_to.remove(&relay);
            newest.lost.insert(relay);
        }
    }

    /// The frames to send now.
    pub fn poll(
        &mut self,
        directory: &Directory,
        is_linked: impl Fn(RelayId) -> bool,
        now_ms: u64,
    ) -> Vec<(RelayId, ToRelay)> {
        let (silence_ms, mut frames) = (silence_ms(&directory.settings), Vec::new());
        for (shard, newest) in self.0.iter_mut().filter(|it| it.1.is_wanted) {
            for &relay in directory.replicas(*shard) {
                let is_due = now_ms > newest.heard_ms + silence_ms || newest.lost.contains(&relay);
                if is_due && is_linked(relay) && newest.shown_to.insert(relay) {
                    frames.push((relay, ToRelay::Show(newest.receipt.clone().into())));
                }
            }
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use lantern_local_federation::founding;
    use lantern_protocol::{Certificate, PageNumber, Receipt, Round, Settings};

    use super::*;

    #[test]
    fn a_replica_that_has_restarted_is_shown_at_once_and_the_rest_when_pages_stop() {
        let addresses = [0, 1].map(|n| (format!("r{n}:1"), format!("r{n}:2")));
        let local = founding::local(
            Settings::sized_for(2, 1000),
            &addresses,
            &[2],
            &mut rand::rng(),
        )
        .unwrap();
        let receipt = Receipt {
            shard: Shard(0),
            number: PageNumber(9),
            round: Round(9),
            previous_round: Round(8),
            directory: 1,
            buckets: Vec::new(),
            key: None,
            seats: None,
            absent: None,
        };
        let mut testimony = Testimony::default();
        testimony.handle_receipt(
            CertifiedReceipt {
                receipt,
                certificate: Certificate(Vec::new()),
                offers: None,
            },
            0,
        );
        testimony.handle_loss(RelayId(1));
        testimony.handle_catching_up(Shard(0));
        let shown = [1, 2, 60_000].map(|now_ms| {
            let frames = testimony.poll(&local.directory, |_| true, now_ms);
            Vec::from_iter(frames.iter().map(|it| it.0.0))
        });
        assert_eq!(shown, [vec![1], vec![], vec![0]]);
    }
}
