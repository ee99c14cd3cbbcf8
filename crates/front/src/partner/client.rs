//! What a partner holds for one front.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use lantern_protocol::{Bucket, RelayId};
use lantern_subscription::partner_frames::{ShareId, Ticket};
use lantern_subscription::{KeyId, Share, Terms};

use super::job::{Lane, Spot, Unopened};

pub(super) struct Client {
    pub front: RelayId,
    pub shares: BTreeMap<ShareId, Held>,
    pub readings: BTreeMap<Ticket, Reading>,
    /// In order of arrival. Some may have been closed since.
    pub unopened: VecDeque<Unopened>,
    /// Fetches that are at a spot, in order of arrival. Some may have ended since.
    pub fetches: BTreeMap<Lane, VecDeque<Ticket>>,
    /// Of each lane.
    pub used: [u64; Lane::ALL.len()],
}

pub(super) struct Held {
    pub terms: Terms,
    pub key: KeyId,
    /// `None` until it has been opened.
    pub share: Option<Arc<Share>>,
    pub tickets: Vec<Ticket>,
}

pub(super) struct Reading {
    pub share: ShareId,
    pub lane: Lane,
    pub bucket: Bucket,
    /// Those that no job has taken.
    pub pages: Range<u64>,
}

impl Reading {
    pub fn spot(&self) -> Spot {
        (self.lane, self.bucket, self.pages.start)
    }
}

impl Client {
    pub fn new(front: RelayId) -> Self {
        Self {
            front,
            shares: BTreeMap::new(),
            readings: BTreeMap::new(),
            unopened: VecDeque::new(),
            fetches: BTreeMap::new(),
            used: Default::default(),
        }
    }

    pub fn close(&mut self, share: ShareId) {
        for ticket in self
            .shares
            .remove(&share)
            .map_or(Vec::new(), |it| it.tickets)
        {
            self.readings.remove(&ticket);
        }
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        if let Some(reading) = self.readings.remove(&ticket)
            && let Some(held) = self.shares.get_mut(&reading.share)
        {
            held.tickets.retain(|it| *it != ticket);
        }
    }

    /// Where its oldest fetch of this kind waits.
    pub fn first_fetch(
        &mut self,
        lane: Lane,
        is_waited_at: impl Fn(&Spot) -> bool,
    ) -> Option<Spot> {
        let fetches = self.fetches.get_mut(&lane)?;
        loop {
            let spot = self.readings.get(fetches.front()?).map(Reading::spot);
            match spot.filter(|spot| spot.0 == lane && is_waited_at(spot)) {
                Some(spot) => return Some(spot),
                None => fetches.pop_front(),
            };
        }
    }

    /// Moves a reading past the page at `spot`, if it is there. Returns its share, and whether it goes on.
    pub fn advance(&mut self, ticket: Ticket, spot: Spot) -> Option<(Arc<Share>, bool)> {
        let reading = self
            .readings
            .get_mut(&ticket)
            .filter(|it| it.spot() == spot)?;
        let share = self.shares.get(&reading.share)?.share.clone()?;
        reading.pages.start += 1;
        let goes_on = !reading.pages.is_empty();
        if !goes_on {
            self.cancel(ticket);
        }
        Some((share, goes_on))
    }
}
