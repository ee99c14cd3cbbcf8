//! Which scan of old pages is next for encrypted reads, and which phones are put off.
//!
//! A night takes seconds of a core to prepare, however many read it. So in a crowd phones ask for their blocks in the
//! order of the [`timetable`], and those whose block has departed come first. That is one preparing of each block
//! in a turn. Any time that is left goes to the others, so a phone that is alone waits for nothing.

use std::collections::BTreeMap;

use lantern_subscription::encrypted::timetable::{self, BLOCKS_AHEAD, STEP_MS};
use lantern_subscription::frames::Trouble;

use super::Partner;
use super::job::{Lane, Reader, Spot};
use crate::Now;

/// A fetch that comes so soon after its block's departure still counts as on time.
const GRACE_MS: u64 = STEP_MS;
/// A fetch is put off once it has waited so long, unless its departure was near when it came.
const WAIT_MS: u64 = 5000;
const NEAR_MS: u64 = (BLOCKS_AHEAD + 2) * STEP_MS;
/// A front gives a scan 30 s.
const NEAR_WAIT_MS: u64 = 28_000;
/// None is put off while so few wait that the relay is slow and not crowded.
const FEW_SCANS: usize = 32;
/// Preparing a run takes as long as answering about so many phones.
const PREPARING_USE: u64 = 32;
/// One scan in so many goes to the front that has used least, however few wait for it.
const IN_TURN_EVERY: u64 = 16;

#[derive(Default)]
pub(super) struct Scans {
    pub waiting: BTreeMap<Spot, Waiting>,
    taken: u64,
}

/// Of one fetch, or the earliest of all that wait at one spot.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    since_ms: u64,
    departs_ms: u64,
    put_off_ms: u64,
}

impl Waiting {
    fn of((_, bucket, page): Spot, since_ms: u64, now: Now) -> Self {
        let back_ms = now.ms.saturating_sub(since_ms) + GRACE_MS;
        let until_ms =
            timetable::until_departure_ms(bucket, page, now.unix_ms.saturating_sub(back_ms));
        let until_ms = until_ms.saturating_sub(GRACE_MS);
        Self {
            since_ms,
            departs_ms: since_ms + until_ms,
            put_off_ms: since_ms
                + if until_ms < NEAR_MS {
                    NEAR_WAIT_MS
                } else {
                    WAIT_MS
                },
        }
    }
}

impl Partner {
    pub(super) fn queue_scan(&mut self, reader @ (link, ticket): Reader, spot: Spot) -> Option<()> {
        let client = self.clients.get_mut(&link)?;
        let hers = Waiting::of(spot, client.readings.get(&ticket)?.since_ms, self.now);
        let all = self.scans.waiting.entry(spot).or_insert(hers);
        all.since_ms = all.since_ms.min(hers.since_ms);
        all.departs_ms = all.departs_ms.min(hers.departs_ms);
        all.put_off_ms = all.put_off_ms.min(hers.put_off_ms);
        client.fetches.entry(spot.0).or_default().push_back(ticket);
        self.spots.entry(spot).or_default().push(reader);
        Some(())
    }

    /// Among those that have departed, or else among all, the scan that ends most waiting for its cost.
    pub(super) fn next_scan(&mut self) -> Option<Spot> {
        self.scans.taken += 1;
        if self.scans.taken.is_multiple_of(IN_TURN_EVERY)
            && let Some(spot) = self.next_in_turn(Lane::EncryptedOld)
        {
            return Some(spot);
        }
        let worth = |(spot, it): &(&Spot, &Waiting)| {
            let late_ms = self.now.ms.checked_sub(it.departs_ms);
            let waited_ms = 1 + late_ms.unwrap_or(self.now.ms.saturating_sub(it.since_ms));
            let readers = self.spots.get(spot).map_or(0, Vec::len) as u64;
            let worth = 1024 * waited_ms * readers / (PREPARING_USE + readers);
            (late_ms.is_some(), worth, spot.2)
        };
        self.scans.waiting.iter().max_by_key(worth).map(|it| *it.0)
    }

    /// She is away for only a step, since another of her blocks may depart soon.
    pub(super) fn put_off_scans(&mut self) {
        let (now, wait_ms) = (self.now, STEP_MS as u32);
        if self.scans.waiting.len() <= FEW_SCANS {
            return;
        }
        let is_late = |it: &Waiting| it.put_off_ms < now.ms;
        for (spot, _) in Vec::from_iter(self.scans.waiting.extract_if(.., |_, it| is_late(it))) {
            for reader in self.spots.remove(&spot).unwrap_or_default() {
                let since_ms = self.waiting_at(spot, reader).map(|it| it.0.since_ms);
                match since_ms.map(|it| is_late(&Waiting::of(spot, it, now))) {
                    Some(true) => self.stop(reader, Trouble::Full { wait_ms }),
                    Some(false) => _ = self.queue_scan(reader, spot),
                    None => {}
                }
            }
        }
    }
}
