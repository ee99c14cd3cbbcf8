//! What a partner holds for one front.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use lantern_protocol::{Bucket, LayoutId, RelayId};
use lantern_subscription::partner_frames::{ShareId, Ticket};
use lantern_subscription::{KeyId, Share, Terms};

use super::job::{Lane, Spot, Unopened};

pub(super) struct Client {
    pub front: RelayId,
    pub shares: BTreeMap<ShareId, Held>,
    /// How many of those each layout has.
    pub by_layout: HashMap<LayoutId, usize>,
    /// Shares for which there was no room, and which the front has not closed.
    pub refused: BTreeSet<ShareId>,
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
            by_layout: HashMap::new(),
            refused: BTreeSet::new(),
            readings: BTreeMap::new(),
            unopened: VecDeque::new(),
            fetches: BTreeMap::new(),
            used: Default::default(),
        }
    }

    pub fn hold(&mut self, share: ShareId, held: Held) {
        *self.by_layout.entry(held.terms.layout).or_default() += 1;
        self.refused.remove(&share);
        self.shares.insert(share, held);
    }

    pub fn close(&mut self, share: ShareId) {
        self.refused.remove(&share);
        if let Some(Held { terms, tickets, .. }) = self.shares.remove(&share) {
            self.by_layout.entry(terms.layout).and_modify(|it| *it -= 1);
            tickets.iter().for_each(|it| _ = self.readings.remove(it));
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
