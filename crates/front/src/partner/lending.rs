//! Lending pages to a replica that lacks them. A loan takes its turn with that front's recent fetches.

use bytes::Bytes;
use lantern_protocol::Bucket;
use lantern_subscription::partner_frames::{MAX_FRAME_BYTES, ToFront};

use super::Partner;
use super::job::LinkId;
use crate::replica::{Replica, holds};

/// One front's requests that may wait. An honest one has fewer.
const MOST_LOANS: usize = 2048;
/// A request for a page to come waits this long for it.
pub(super) const LOAN_WAIT_MS: u64 = 1000;

impl Partner {
    pub(super) fn take_request(
        &mut self,
        link: LinkId,
        place @ (bucket, page): (Bucket, u64),
        until_ms: u64,
        replica: &impl Replica,
    ) {
        let client = self.client(link);
        let may_ask = client.loans.len() + client.early_loans.len() < MOST_LOANS
            && holds(replica, client.front, bucket);
        let may_wait = replica.now().ms < until_ms && replica.is_current(bucket);
        match replica.pages(bucket).filter(|_| may_ask) {
            Some(held) if held.contains(&page) => client.loans.push_back(place),
            Some(held) if page >= held.end && may_wait => {
                client.early_loans.push((place, until_ms))
            }
            _ => self.lend(link, place, None),
        }
    }

    pub(super) fn review_early_loans(&mut self, replica: &impl Replica) {
        for link in Vec::from_iter(self.clients.keys().copied()) {
            for (place, until_ms) in std::mem::take(&mut self.client(link).early_loans) {
                self.take_request(link, place, until_ms, replica);
            }
        }
    }

    pub(super) fn lend(
        &mut self,
        link: LinkId,
        (bucket, page): (Bucket, u64),
        bytes: Option<Bytes>,
    ) {
        let bytes = bytes.filter(|it| it.len() < MAX_FRAME_BYTES - 64);
        if let Some(client) = self.clients.get(&link) {
            self.outputs.push((
                client.front,
                ToFront::Lent {
                    bucket,
                    page,
                    bytes,
                },
            ));
        }
    }
}
