//! The queue for keys, which is how an overloaded front makes phones wait.
//!
//! A phone cannot share without fresh keys, and waits for them on its open connection. If it got them at
//! once, each late phone would share afresh, and make the others later still.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;

use super::{Front, PhoneId, Reading, Tally};
use crate::{Replica, limits};

/// Partners dial a front that has just started within this time.
const KEYS_WAIT_MS: u64 = 1000;
/// A replica is swamped if it has kept this many followings waiting this long for a page that it has.
const MANY_FOLLOWINGS: usize = 64;
const LATE_MS: u64 = 1000;
/// Phones that leave the queue at each look at the clock. A few always do, so that no lie can shut it.
const LET_IN: usize = 256;
const LET_IN_OVERLOADED: usize = 16;

impl Front {
    pub(super) fn ask_for_keys(&mut self, phone: PhoneId, replica: &impl Replica) {
        match self.is_overloaded || !self.queue.is_empty() {
            true => _ = self.queue.entry(phone).or_insert(replica.now().ms),
            false => self.offer_keys(phone, replica.now().ms + KEYS_WAIT_MS, replica),
        }
    }

    /// Networks take turns, and the phone that has waited longest goes first.
    pub(super) fn let_phones_in(&mut self, replica: &impl Replica) {
        let count = if self.is_overloaded {
            LET_IN_OVERLOADED
        } else {
            LET_IN
        };
        let mut ahead = Tally::default();
        let mut turns = Vec::from_iter(self.queue.iter().map(|(phone, ms)| (0, *ms, *phone)));
        turns.sort_unstable();
        for (turn, _, phone) in &mut turns {
            let network = self.phones[phone].network;
            *turn = ahead.of(network);
            ahead.add(network, 1);
        }
        turns.sort_unstable();
        for (.., phone) in turns.into_iter().take(count) {
            self.queue.remove(&phone);
            self.offer_keys(phone, replica.now().ms + KEYS_WAIT_MS, replica);
        }
    }

    /// Whether new sharings would find no team that keeps up. Phones need keys to replace a slow partner.
    pub(super) fn finds_overload(&mut self, replica: &impl Replica) -> bool {
        let (now, mut ends) = (replica.now(), BTreeMap::new());
        for reading in self.readings.values_mut().filter(|it| it.fetch.is_none()) {
            let end = || replica.pages(reading.bucket).map_or(0, |held| held.end);
            let (page, end) = (
                reading.adding.next,
                ends.entry(reading.bucket).or_insert_with(end),
            );
            let known = reading.lacks.filter(|it| it.0 == page);
            reading.lacks = (page < *end).then_some(known.unwrap_or((page, now.ms)));
        }
        let mut late = BTreeMap::<RelayId, usize>::new();
        for reading @ &Reading { bucket, .. } in self.readings.values() {
            if reading.lacks.is_some_and(|(_, ms)| now.ms >= ms + LATE_MS) {
                let awaited = reading
                    .adding
                    .awaited()
                    .filter(|it| self.hears(*it, now.ms));
                for relay in awaited.filter(|it| self.is_level(*it, bucket, replica)) {
                    *late.entry(relay).or_default() += 1;
                }
            }
        }
        late.retain(|_, followings| *followings >= MANY_FOLLOWINGS);
        let replicas = replica.directories().at_time(now.unix_ms).settings.replicas;
        late.contains_key(&self.me)
            || late.len() > usize::from(replicas).saturating_sub(limits::most_shares(replica))
    }
}
