//! Using fewer lanes on a link that is too thin for them all. At the light pace, [parts](crate::portion) stand for lanes.
//!
//! The rule sees only how long her links hold her offers, which have one size whether or not they are real. Time in
//! which this thread did not run is not counted, and nothing that a relay says takes a lane away. It follows the
//! [`Throughput`] of her whole uplink, and of the path to each leader. So one relay can thin only the shards that it leads.

use std::collections::BTreeMap;
use std::iter::once;

use lantern_protocol::{RelayId, Settings};

use crate::throughput::{Departure, QUEUED_MS, Throughput};
use crate::{LinkState, Transport};

/// The links are looked at this often while an offer is slow to go.
const CLOSE_LOOK_MS: u64 = 30;
/// A look that is later than this shows that the thread was kept from running.
const LATE_LOOK_MS: u64 = 60;

pub(crate) struct LaneLimit {
    uplink: Throughput,
    paths: BTreeMap<RelayId, Throughput>,
    /// Each link's shortest round trip, which is no waiting.
    trips_ms: BTreeMap<RelayId, u64>,
    looked_ms: u64,
    look_due_ms: u64,
    /// The thread has just been kept from running, so offers that leave before this have left late.
    waking_until_ms: u64,
}

impl LaneLimit {
    pub fn new(settings: &Settings, now_ms: u64) -> Self {
        Self {
            uplink: Throughput::new(settings, now_ms),
            paths: BTreeMap::new(),
            trips_ms: BTreeMap::new(),
            looked_ms: now_ms,
            look_due_ms: now_ms,
            waking_until_ms: 0,
        }
    }

    /// How many of the `listed` lanes to offer to the relay, when each adds `lane_bytes` to an offer, and the fewest
    /// that any relay gets. `None` stands for all.
    pub fn lanes(&mut self, relay: RelayId, listed: u16, lane_bytes: f64) -> [Option<u16>; 2] {
        let mut lanes = [self.uplink.lanes(listed, lane_bytes); 2];
        for (to, path) in &mut self.paths {
            let most = path.lanes(listed, lane_bytes);
            let limited = lanes.iter_mut().skip(usize::from(*to != relay));
            limited.for_each(|it| *it = it.iter().copied().chain(most).min());
        }
        lanes
    }

    /// How many quarters of a round early an offer to the relay should start.
    pub fn early_quarters(&self, relay: RelayId) -> u64 {
        let path = self.paths.get(&relay).map_or(0, Throughput::early_quarters);
        self.uplink.early_quarters().max(path)
    }

    /// An offer of so many bytes has been given to the relay's link.
    pub fn handle_offer(
        &mut self,
        (relay, link): (RelayId, LinkState),
        bytes: usize,
        settings: &Settings,
        now_ms: u64,
    ) {
        let trip_ms = (self.trips_ms.entry(relay)).or_insert(u64::from(settings.round_ms) / 2);
        *trip_ms = link.round_trip_ms.min(*trip_ms);
        let departure = Departure {
            relay,
            bytes,
            left_ms: now_ms,
            trip_ms: *trip_ms,
            is_on_time: (self.waking_until_ms..=self.look_due_ms + LATE_LOOK_MS).contains(&now_ms),
        };
        self.uplink.handle_offer(departure, settings);
        let path = (self.paths.entry(relay)).or_insert_with(|| Throughput::new(settings, now_ms));
        path.handle_offer(departure, settings);
    }

    pub fn handle_unlinked(&mut self, relay: RelayId) {
        self.trips_ms.remove(&relay);
        self.uplink.handle_unlinked(relay);
        (self.paths.get_mut(&relay).into_iter()).for_each(|it| it.handle_unlinked(relay));
    }

    pub fn look_due_ms(&self) -> u64 {
        self.look_due_ms
    }

    /// Call it at [`Self::look_due_ms`], which is about `next_tick_ms` at the latest.
    pub fn look(&mut self, transport: &impl Transport, now_ms: u64, next_tick_ms: u64) {
        let looked_ms = std::mem::replace(&mut self.looked_ms, now_ms);
        let running_since_ms =
            Some(looked_ms).filter(|_| now_ms <= self.look_due_ms + LATE_LOOK_MS);
        if running_since_ms.is_none() {
            self.waking_until_ms = now_ms + QUEUED_MS;
        }
        for it in once(&mut self.uplink).chain(self.paths.values_mut()) {
            it.look(transport, running_since_ms, now_ms);
        }
        // A full uplink explains every path's waits, and a relay that no longer leads has no shards to thin.
        (self.paths).retain(|_, it| !self.uplink.is_jammed() && it.is_in_use(now_ms));
        self.look_due_ms = match self.uplink.has_slow_offer() {
            true => now_ms + CLOSE_LOOK_MS,
            false => next_tick_ms,
        };
    }
}
