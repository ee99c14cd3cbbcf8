//! Which scan of old pages is next for encrypted reads, and which phones are put off.
//!
//! A night takes seconds of a core to prepare, however many read it. So in a crowd phones ask for their blocks in the
//! order of the [`timetable`], and those whose block has departed come first. That is one preparing of each block
//! in a turn. Any time that is left goes to the backlog that began first, which so runs ahead of the clock and takes
//! along all that it passes. A phone that is alone waits for nothing.
//!
//! A relay that is short of time keeps that order, and falls behind the clock. Its phones keep their places, so the
//! scan only slows down: those who join wait until it reaches them, and no block is prepared twice.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::HashMap;
use lantern_protocol::Bucket;
use lantern_subscription::encrypted::timetable::{self, BLOCKS_AHEAD, STEP_MS, TURN_MS};
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::ShareId;

use super::Partner;
use super::client::Reading;
use super::job::{Lane, LinkId, Reader, Spot};
use crate::Now;

/// A fetch that comes so soon after its block's departure still counts as on time.
const GRACE_MS: u64 = STEP_MS;
/// A phone that is further behind the clock has lost her place.
const MOST_BEHIND_MS: u64 = TURN_MS / 2;
/// A scan counts as late by no more than so many steps, and one for each phone that waits for it. So strangers who
/// lag on purpose, each at another block, cannot keep a crowd further behind.
const LONE_STEPS: u64 = 8;
/// A fetch is put off once it has waited so long, unless its departure was near when it came.
const WAIT_MS: u64 = 5000;
const NEAR_MS: u64 = (BLOCKS_AHEAD + 2) * STEP_MS;
/// A front gives a scan 57 s.
const NEAR_WAIT_MS: u64 = 55_000;
/// None is put off while so few wait that the relay is slow and not crowded.
const FEW_SCANS: usize = 32;
/// Preparing a run takes as long as answering about so many phones.
const PREPARING_USE: u64 = 32;
/// One scan in so many goes to the front that has used least, however few wait for it.
const IN_TURN_EVERY: u64 = 16;

#[derive(Default)]
pub(super) struct Scans {
    pub waiting: BTreeMap<Spot, Waiting>,
    /// Each counts for one turn, so that no subscription stays the oldest.
    backlogs: HashMap<(LinkId, ShareId), Backlog>,
    taken: u64,
}

/// One subscription's fetches of old pages.
struct Backlog {
    began_ms: u64,
    fetches: u64,
}

/// Of one fetch, or the earliest of all that wait at one spot.
#[derive(Clone, Copy)]
pub(super) struct Waiting {
    since_ms: u64,
    departs_ms: u64,
    put_off_ms: u64,
    /// Of her backlog.
    began_ms: u64,
}

impl Waiting {
    fn of(reading: &Reading) -> Self {
        let (since_ms, departs_ms) = (reading.since_ms, reading.departs_ms);
        let is_near = departs_ms < since_ms + NEAR_MS;
        Self {
            since_ms,
            departs_ms,
            began_ms: since_ms,
            put_off_ms: since_ms + if is_near { NEAR_WAIT_MS } else { WAIT_MS },
        }
    }
}

/// When a block that she asks for now departs. That is in the past if it follows her `place`, which is the departure
/// of the last that she asked for, and the scan is behind the clock.
pub(super) fn departure_ms((bucket, page): (Bucket, u64), place: Option<u64>, now: Now) -> u64 {
    let behind_ms = place.map_or(0, |it| now.ms.saturating_sub(it));
    let back_ms = match behind_ms < MOST_BEHIND_MS {
        // Half a step takes in the rest of her last block, however the two clocks drift, and not the one before.
        true => GRACE_MS.max(behind_ms + STEP_MS / 2),
        false => GRACE_MS,
    };
    let until_ms = timetable::until_departure_ms(bucket, page, now.unix_ms.saturating_sub(back_ms));
    (now.ms + until_ms).saturating_sub(back_ms)
}

impl Partner {
    /// Her fetch is a new one, unless it `goes_on`.
    pub(super) fn queue_scan(&mut self, reader: Reader, spot: Spot, goes_on: bool) -> Option<()> {
        let ((link, ticket), began_ms) = (reader, self.now.ms);
        let client = self.clients.get_mut(&link)?;
        let reading = client.readings.get(&ticket)?;
        let backlog = (self.scans.backlogs.entry((link, reading.share))).or_insert(Backlog {
            began_ms,
            fetches: 0,
        });
        backlog.fetches += u64::from(!goes_on);
        let hers = Waiting {
            began_ms: backlog.began_ms,
            ..Waiting::of(reading)
        };
        let all = self.scans.waiting.entry(spot).or_insert(hers);
        all.since_ms = all.since_ms.min(hers.since_ms);
        all.departs_ms = all.departs_ms.min(hers.departs_ms);
        all.put_off_ms = all.put_off_ms.min(hers.put_off_ms);
        all.began_ms = all.began_ms.min(hers.began_ms);
        client.fetches.entry(spot.0).or_default().push_back(ticket);
        self.spots.entry(spot).or_default().push(reader);
        Some(())
    }

    /// The scan that departed first, or else one of a short backlog, or else one of the oldest. Among those, the one that
    /// ends most waiting for its cost.
    pub(super) fn next_scan(&mut self) -> Option<Spot> {
        self.scans.taken += 1;
        if self.scans.taken.is_multiple_of(IN_TURN_EVERY)
            && let Some(spot) = self.next_in_turn(Lane::EncryptedOld)
        {
            return Some(spot);
        }
        let worth = |(spot, it): &(&Spot, &Waiting)| {
            let readers = self.spots.get(spot).map_or(0, Vec::len) as u64;
            let late_ms = self.now.ms.checked_sub(it.departs_ms);
            let late_ms = late_ms.map(|it| it.min((LONE_STEPS + readers) * STEP_MS));
            let waited_ms = 1 + self.now.ms.saturating_sub(it.since_ms);
            let worth = 1024 * waited_ms * readers / (PREPARING_USE + readers);
            let began_ms = (late_ms.is_none() && !self.is_short(spot)).then_some(it.began_ms);
            (late_ms, Reverse(began_ms), worth, spot.2)
        };
        self.scans.waiting.iter().max_by_key(worth).map(|it| *it.0)
    }

    /// Whether the first who waits there has asked for fewer blocks than a phone with a long backlog does at once.
    fn is_short(&self, spot: &Spot) -> bool {
        let backlog = || {
            let (link, ticket) = self.spots.get(spot)?.first()?;
            let share = self.clients.get(link)?.readings.get(ticket)?.share;
            self.scans.backlogs.get(&(*link, share))
        };
        backlog().is_some_and(|it| it.fetches < BLOCKS_AHEAD)
    }

    /// She is away for only a step, since another of her blocks may depart soon.
    pub(super) fn put_off_scans(&mut self) {
        let (now, wait_ms) = (self.now, STEP_MS as u32);
        (self.scans.backlogs).retain(|_, it| now.ms < it.began_ms + TURN_MS);
        if self.scans.waiting.len() <= FEW_SCANS {
            return;
        }
        let is_late = |it: &Waiting| it.put_off_ms < now.ms;
        for (spot, _) in Vec::from_iter(self.scans.waiting.extract_if(.., |_, it| is_late(it))) {
            for reader in self.spots.remove(&spot).unwrap_or_default() {
                match (self.waiting_at(spot, reader)).map(|it| is_late(&Waiting::of(it.0))) {
                    Some(true) => self.stop(reader, Trouble::Full { wait_ms }),
                    Some(false) => _ = self.queue_scan(reader, spot, true),
                    None => {}
                }
            }
        }
    }
}
