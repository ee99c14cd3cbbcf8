//! Whether a front has room for one more subscription, and for a question on its way in.
//!
//! The front knows phones' networks, so it shares out the room among them. The memory of questions is its
//! own relay's to refuse, as a partner.

use std::collections::HashMap;

use lantern_feed::Network;
use lantern_protocol::LayoutId;
use lantern_subscription::frames::{SharingNumber, Trouble};

use super::{Front, PhoneId};
use crate::Replica;
use crate::limits::{self, FULL, FULL_WAIT_MS, Fill};

/// The last quarter of the room is kept for networks with fewer subscriptions than this.
const FEW_SUBSCRIPTIONS: usize = 128;

/// The memory of questions that have begun to come. The last quarter is kept for networks that hold less than the
/// longest one.
const UPLOADING_BYTES: usize = 256 << 20;

/// Refused phones are to come back one at a time, but none waits longer than the most.
const RETURN_EVERY_MS: u64 = 5;
const MOST_WAIT_MS: u64 = 120_000;

pub(super) struct Room {
    most_subscriptions: usize,
    /// When it last had none.
    refused_ms: Option<u64>,
    /// When all that it has refused will have had their turn to come back.
    returned_at_ms: u64,
    subscribed: Tally,
    by_layout: HashMap<LayoutId, Taken>,
}

#[derive(Default)]
struct Taken {
    subscribed: Tally,
    /// Of the uplink, for each page.
    wire_bytes: usize,
}

/// How much of something each network holds.
#[derive(Default)]
pub(super) struct Tally {
    pub total: usize,
    by_network: HashMap<Network, usize>,
}

impl Front {
    /// So many more bytes of an `Ask` have come. If there is no room for them, the phone is refused, and the
    /// frame is to be skipped.
    pub fn handle_upload(
        &mut self,
        (id, sharing): (PhoneId, SharingNumber),
        bytes: usize,
        replica: &impl Replica,
    ) -> bool {
        let Some(phone) = self.phones.get_mut(&id) else {
            return false;
        };
        let own = (self.uploading.of(phone.network), limits::ask_bytes(replica));
        let fits = limits::fits((self.uploading.total, UPLOADING_BYTES), own);
        if fits {
            phone.uploading += bytes;
            self.uploading.add(phone.network, bytes);
        } else {
            self.end_upload(id);
            self.refuse((id, sharing), FULL);
        }
        fits
    }

    /// Another piece of an `Ask` has come after a while. A tick shows the phone that it moves.
    pub fn handle_slow_upload(&mut self, id: PhoneId, replica: &impl Replica) {
        let tick = (self.phones.get(&id)).and_then(|it| self.tick(it.bucket, replica));
        tick.into_iter().for_each(|it| self.reply(id, it));
    }

    pub(super) fn end_upload(&mut self, id: PhoneId) {
        if let Some(phone) = self.phones.get_mut(&id).filter(|it| it.uploading > 0) {
            (self.uploading).subtract(phone.network, std::mem::take(&mut phone.uploading));
        }
    }

    pub fn fill(&self, replica: &impl Replica) -> Fill {
        let (room, [each, wire_bytes, all]) = (&self.room, self.room.limits(replica));
        let layouts = room.by_layout.values();
        let held =
            layouts.flat_map(|it| [(it.subscribed.total, each), (it.wire_bytes, wire_bytes)]);
        let held = Vec::from_iter(held.chain([(0, each), (room.subscribed.total, all)]));
        Fill::of(&held, room.refused_ms, replica)
    }
}

impl Room {
    pub fn new(most_subscriptions: usize) -> Self {
        Self {
            most_subscriptions,
            refused_ms: None,
            returned_at_ms: 0,
            subscribed: Tally::default(),
            by_layout: HashMap::new(),
        }
    }

    pub fn is_small(&self, network: Network) -> bool {
        self.subscribed.of(network) <= FEW_SUBSCRIPTIONS
    }

    /// For one that counts as `units` subscriptions.
    pub fn take(
        &mut self,
        (network, layout): (Network, LayoutId),
        (units, wire_bytes): (usize, usize),
        replica: &impl Replica,
    ) -> Result<(), Trouble> {
        let [each, most_wire_bytes, all] = self.limits(replica);
        let taken = self.by_layout.entry(layout).or_default();
        let (of_layout, of_all) = (&taken.subscribed, &self.subscribed);
        let fits = |(total, more): (usize, usize), limit, held: &Tally| {
            limits::fits(
                (total + more - 1, limit),
                (held.of(network), FEW_SUBSCRIPTIONS),
            )
        };
        if !fits((of_layout.total, units), each, of_layout)
            || !fits((taken.wire_bytes, wire_bytes), most_wire_bytes, of_layout)
            || !fits((of_all.total, units), all, of_all)
        {
            return Err(self.refuse(replica.now().ms));
        }
        taken.subscribed.add(network, units);
        taken.wire_bytes += wire_bytes;
        self.subscribed.add(network, units);
        Ok(())
    }

    /// With a time to return that is the longer the more it has refused, so that they cannot swamp its door.
    pub fn refuse(&mut self, now_ms: u64) -> Trouble {
        self.refused_ms = Some(now_ms);
        let ahead_ms =
            (self.returned_at_ms.saturating_sub(now_ms) + RETURN_EVERY_MS).min(MOST_WAIT_MS);
        self.returned_at_ms = now_ms + ahead_ms;
        Trouble::Full {
            wait_ms: (ahead_ms as u32).max(FULL_WAIT_MS),
        }
    }

    pub fn give_back(
        &mut self,
        (network, layout): (Network, LayoutId),
        (units, wire_bytes): (usize, usize),
    ) {
        self.subscribed.subtract(network, units);
        self.by_layout.entry(layout).and_modify(|it| {
            it.subscribed.subtract(network, units);
            it.wire_bytes -= wire_bytes;
        });
    }

    /// On the subscriptions of one layout, on their bytes, and on all subscriptions.
    fn limits(&self, replica: &impl Replica) -> [usize; 3] {
        let each = limits::subscriptions(self.most_subscriptions, replica);
        let all = limits::long_shares(replica).min(limits::LAYOUTS * each);
        [each, limits::page_wire_bytes(replica), all]
    }
}

impl Tally {
    pub fn of(&self, network: Network) -> usize {
        self.by_network.get(&network).copied().unwrap_or(0)
    }

    pub fn add(&mut self, network: Network, amount: usize) {
        self.total += amount;
        *self.by_network.entry(network).or_default() += amount;
    }

    pub fn subtract(&mut self, network: Network, amount: usize) {
        self.total -= amount;
        match self.of(network) - amount {
            0 => self.by_network.remove(&network),
            left => self.by_network.insert(network, left),
        };
    }
}
