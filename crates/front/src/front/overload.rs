//! How a front that is short of time sheds from the bottom: newcomers wait, then are refused, and last of all
//! some who are served must go.
//!
//! It goes by how long followings wait for pages that the relay has, which covers every cause and both kinds.
//! The `entrance` gives newcomers only spare time. So the load cannot grow much between two pages, and needs no forecast.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lantern_protocol::RelayId;
use lantern_subscription::partner_frames::ShareId;

use super::Front;
use super::buckets::SWEEP_AFTER_MS;
use crate::{Replica, limits};

/// A replica is late if it keeps this many followings waiting.
const MANY_FOLLOWINGS: usize = 64;
/// From then on fewer phones are let in. Encrypted followings may wait twice as long, for their arithmetic.
const LATE_MS: u64 = SWEEP_AFTER_MS;
/// If phones that were being served wait this long, and still or again do so as much later, the replica is *swamped*
/// until after the next page. One slow page may be a passing crowd's doing, and to refuse that crowd would only keep it waiting.
const SWAMPED_MS: u64 = 2500;
/// If they wait this long for the front's own relay, it is falling behind.
const SHED_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct Overload {
    /// The front's own relay is, or more partners than could lie.
    pub is_late: bool,
    slow: BTreeMap<RelayId, Slow>,
    /// No team of replicas has time for another phone.
    pub is_full: bool,
    /// It sheds no more before this.
    shed_at_ms: u64,
}

/// A replica that has lately kept phones waiting which were being served.
struct Slow {
    since_ms: u64,
    until_ms: u64,
    is_swamped: bool,
}

impl Overload {
    pub fn is_swamped(&self, relay: RelayId) -> bool {
        self.slow.get(&relay).is_some_and(|it| it.is_swamped)
    }
}

impl Front {
    pub(super) fn watch_overload(&mut self, replica: &impl Replica) {
        let now = replica.now();
        let (mut late, mut served) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, Vec<_>>::new());
        let mut newcomers = Vec::new();
        let readings = self.watched.iter().filter_map(|it| self.readings.get(it));
        for it in readings.filter(|it| it.fetch.is_none()) {
            let held_ms = self.buckets[&it.bucket].held_since_ms(it.adding.next);
            let waited_ms = held_ms.map_or(0, |ms| now.ms - ms.max(it.began_ms).min(now.ms));
            if waited_ms < LATE_MS * (1 + u64::from(it.form.is_encrypted())) {
                continue;
            }
            if !it.is_served
                && waited_ms >= SWAMPED_MS
                && it.adding.owed_by(self.me) == Some(it.adding.next)
            {
                newcomers.push(it.share);
            }
            let heard = it.adding.awaited().filter(|it| self.hears(*it, now.ms));
            for relay in heard.filter(|relay| self.is_level(*relay, it.bucket, replica)) {
                *late.entry(relay).or_default() += 1;
                if it.is_served && waited_ms >= SWAMPED_MS {
                    served.entry(relay).or_default().push(waited_ms);
                }
            }
        }
        late.retain(|_, followings| *followings >= MANY_FOLLOWINGS);
        served.retain(|_, waits| waits.len() >= MANY_FOLLOWINGS);

        let settings = &replica.directories().at_time(now.unix_ms).settings;
        let spare = limits::spare_replicas(replica);
        let next_ms = now.ms + settings.page_gap_ms() + SWEEP_AFTER_MS;
        let overload = &mut self.overload;
        overload.slow.retain(|_, it| now.ms < it.until_ms);
        for relay in served.keys() {
            let first = Slow {
                since_ms: now.ms,
                until_ms: next_ms,
                is_swamped: false,
            };
            let slow = overload.slow.entry(*relay).or_insert(first);
            slow.until_ms = next_ms;
            slow.is_swamped = now.ms >= slow.since_ms + SWAMPED_MS;
        }
        // Phones need keys to replace a slow partner, so a few of those change nothing.
        overload.is_late = late.contains_key(&self.me) || late.len() > spare;
        let swamped = overload.slow.values().filter(|it| it.is_swamped).count();
        overload.is_full = overload.is_swamped(self.me) || swamped > spare;

        // A crowd's dials are then the likely cause, and whoever had to go would dial too.
        let has_crowd = self.entrance.has_callers();
        if let Some(waits) = served.get_mut(&self.me) {
            let (_, &mut waited_ms, _) =
                waits.select_nth_unstable_by_key(MANY_FOLLOWINGS - 1, |it| Reverse(*it));
            // A relay that answers nobody is stuck, and fewer phones would not help.
            if waited_ms >= SHED_MS * (1 + u64::from(has_crowd))
                && now.ms >= overload.shed_at_ms
                && self.is_busy(self.me, now.ms)
            {
                self.overload.shed_at_ms = next_ms;
                self.shed(waited_ms, now.ms);
            }
        }
        // They came just before it knew, and would wait for time that it does not have.
        if self.overload.is_swamped(self.me) && !has_crowd {
            newcomers
                .into_iter()
                .for_each(|it| self.turn_away(it, now.ms));
        }
    }

    /// Ends up to half of the subscriptions, by how far behind it is. Large networks' go first, and the newest of them.
    fn shed(&mut self, waited_ms: u64, now_ms: u64) {
        let mut order = Vec::from_iter(self.subscriptions.iter().map(|(share, it)| {
            let is_small = self.room.is_small(self.phones[&it.phone].network);
            (is_small, Reverse(it.phone), *share)
        }));
        order.sort_unstable();
        let kept = (0.8 * SHED_MS as f64 / waited_ms as f64).max(0.5);
        order.truncate(order.len() - (kept * order.len() as f64) as usize);
        order
            .into_iter()
            .for_each(|(.., it)| self.turn_away(it, now_ms));
    }

    fn turn_away(&mut self, share: ShareId, now_ms: u64) {
        if self.subscriptions.contains_key(&share) {
            let refusal = self.room.refuse(now_ms);
            self.unsubscribe(share, Some(refusal));
        }
    }
}
