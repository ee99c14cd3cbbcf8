//! Which scan of old pages is next for encrypted reads, and which phones are put off.
//!
//! A night takes seconds of a core to prepare, however many read it. So a phone whose scan finds no time is told of
//! her bucket's next *departure*, which is the same on every replica. All who began before a departure are then
//! one *train*. Trains come before other phones, and the one with the oldest phone runs to its end before the next.
//! If they shared the time, none would finish. journal/encrypted-backlogs.md has the figures.

use std::collections::BTreeMap;

use lantern_protocol::Bucket;
use lantern_subscription::frames::Trouble;

use super::Partner;
use super::job::{Lane, Reader, Spot};
use crate::Now;

const DEPARTURES_EVERY_MS: u64 = 90_000;
/// For the clocks of her two relays, and the way to her and back.
const BOARDING_MS: u64 = 2000;
/// After this a train's stragglers are like any other phone.
const TRAIN_MS: u64 = 45_000;
/// A scan is put off once it has waited so long. A front gives one 30 s.
const WAIT_MS: u64 = 5000;
const TRAIN_WAIT_MS: u64 = 20_000;
/// None is put off while so few wait that the relay is slow and not crowded.
const FEW_SCANS: usize = 32;
/// A subscription counts as new again once it has had so many pages, which is over two nights.
const MOST_SENIOR_PAGES: u64 = 16_384;
/// Preparing a run takes as long as answering about so many phones.
const PREPARING_USE: u64 = 32;
/// One scan in so many goes to the front that has used least, however few wait for it.
const IN_TURN_EVERY: u64 = 16;

#[derive(Default)]
pub(super) struct Scans {
    pub waiting: BTreeMap<Spot, Waiting>,
    taken: u64,
}

/// Of all who wait at one spot.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    oldest_fetch_ms: u64,
    oldest_backlog_ms: u64,
}

/// One subscription's scans, since it last had none for two departures.
#[derive(Clone, Copy, Default)]
pub(super) struct Backlog {
    began_ms: u64,
    until_ms: u64,
    pages: u64,
}

/// Buckets are spread by the golden ratio.
fn since_departure_ms(bucket: Bucket, now: Now) -> u64 {
    let phase_ms = (u64::from(bucket.0.wrapping_mul(40_503)) * DEPARTURES_EVERY_MS) >> 16;
    (now.unix_ms + phase_ms) % DEPARTURES_EVERY_MS
}

impl Waiting {
    fn is_aboard(&self, bucket: Bucket, now: Now) -> bool {
        let since_ms = since_departure_ms(bucket, now);
        since_ms < TRAIN_MS && self.oldest_backlog_ms + since_ms <= now.ms + BOARDING_MS
    }
}

impl Partner {
    pub(super) fn queue_scan(&mut self, reader @ (link, ticket): Reader, spot: Spot) -> Option<()> {
        let (client, now_ms) = (self.clients.get_mut(&link)?, self.now.ms);
        let reading = client.readings.get(&ticket)?;
        let question = client.shares.get_mut(&reading.share)?.question.as_mut()?;
        let backlog = &mut question.backlog;
        if backlog.until_ms <= now_ms || backlog.pages >= MOST_SENIOR_PAGES {
            (backlog.began_ms, backlog.pages) = (now_ms, 0);
        }
        backlog.until_ms = now_ms + 2 * DEPARTURES_EVERY_MS;
        let hers = Waiting {
            oldest_fetch_ms: reading.since_ms,
            oldest_backlog_ms: backlog.began_ms,
        };
        let all = self.scans.waiting.entry(spot).or_insert(hers);
        all.oldest_fetch_ms = all.oldest_fetch_ms.min(hers.oldest_fetch_ms);
        all.oldest_backlog_ms = all.oldest_backlog_ms.min(hers.oldest_backlog_ms);
        client.fetches.entry(spot.0).or_default().push_back(ticket);
        self.spots.entry(spot).or_default().push(reader);
        Some(())
    }

    pub(super) fn count_scanned(&mut self, (link, ticket): Reader, pages: u64) -> Option<()> {
        let client = self.clients.get_mut(&link)?;
        let held = client
            .shares
            .get_mut(&client.readings.get(&ticket)?.share)?;
        held.question.as_mut()?.backlog.pages += pages;
        Some(())
    }

    /// In the first train, or else among all, the scan that ends most waiting for its cost.
    pub(super) fn next_scan(&mut self) -> Option<Spot> {
        self.scans.taken += 1;
        if self.scans.taken.is_multiple_of(IN_TURN_EVERY)
            && let Some(spot) = self.next_in_turn(Lane::EncryptedOld)
        {
            return Some(spot);
        }
        let waiting = self.scans.waiting.iter();
        let aboard = (waiting.clone()).filter(|(spot, it)| it.is_aboard(spot.1, self.now));
        let train = aboard
            .min_by_key(|(_, it)| it.oldest_backlog_ms)
            .map(|it| it.0.1);
        let worth = |(spot, it): &(&Spot, &Waiting)| {
            let is_first = train == Some(spot.1) && it.is_aboard(spot.1, self.now);
            let readers = self.spots.get(spot).map_or(0, Vec::len) as u64;
            let waited_ms = 1 + self.now.ms.saturating_sub(it.oldest_fetch_ms);
            let worth = 1024 * waited_ms * readers / (PREPARING_USE + readers);
            (is_first, worth, spot.2)
        };
        waiting.max_by_key(worth).map(|it| *it.0)
    }

    pub(super) fn put_off_scans(&mut self) {
        let now = self.now;
        if self.scans.waiting.len() <= FEW_SCANS {
            return;
        }
        let late_before_ms = |spot: &Spot, it: &Waiting| match it.is_aboard(spot.1, now) {
            true => now.ms.saturating_sub(TRAIN_WAIT_MS),
            false => now.ms.saturating_sub(WAIT_MS),
        };
        let is_late = |spot: &Spot, it: &mut Waiting| it.oldest_fetch_ms < late_before_ms(spot, it);
        for (spot, waiting) in Vec::from_iter(self.scans.waiting.extract_if(.., is_late)) {
            let wait_ms = (DEPARTURES_EVERY_MS - since_departure_ms(spot.1, now)) as u32;
            for reader in self.spots.remove(&spot).unwrap_or_default() {
                match self.waiting_at(spot, reader).map(|it| it.0.since_ms) {
                    Some(since_ms) if since_ms < late_before_ms(&spot, &waiting) => {
                        self.stop(reader, Trouble::Full { wait_ms })
                    }
                    Some(_) => _ = self.queue_scan(reader, spot),
                    None => {}
                }
            }
        }
    }
}
