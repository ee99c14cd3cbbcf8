//! The daily pass that erases old days' keys, and binds pairs to a new device.

use std::collections::BTreeMap;

use ed25519_dalek::SigningKey;
use lantern_notification::{LogTime, Pair, RATCHET_MS};
use lantern_protocol::{Receipt, Settings, Shard};
use lantern_sending::CLOCK_TOLERANCE_MS;
use serde::{Deserialize, Serialize};

use super::edit::Edit;
use super::index::Roster;
use super::{rows, told};
use crate::error::Error;
use crate::store::{Row, Store, Table, unless_damaged};

/// Pairs that one step looks at.
const SLICE: u32 = 500;

pub struct Ratchet {
    /// The start of yesterday. A pair begins a day early, so keeping
    /// that day means that nobody's row is rewritten on the day they enrol.
    pub keep_from_ms: u64,
    /// When the latest pass fell due.
    began_ms: u64,
    /// The next person, while a pass is under way.
    next: Option<u32>,
    times: Times,
    is_unsaved: bool,
}

/// It is written once a day. Page numbers show how much of the time since then was covered.
#[derive(Default, Serialize, Deserialize)]
struct Times {
    logs: BTreeMap<Shard, LogTime>,
    /// The latest day to which any pass has moved pairs.
    erased_before_ms: u64,
}

impl Row for Times {
    const TABLE: Table = Table::Ratchet;
}

/// The days, from today on, to which a pass has moved pairs. Today counts, since a phone whose clock
/// was as wrong keeps no yesterday. Both sides of a pair that begins later were enrolled so, and agree.
#[derive(Clone, Copy, PartialEq)]
pub struct TooSoon {
    today_ms: u64,
    pub until_ms: u64,
}

impl TooSoon {
    /// Whether a clock that passes for right, and was set back over midnight, would explain it.
    pub fn is_brief(self, now_ms: u64) -> bool {
        self.until_ms <= now_ms + CLOCK_TOLERANCE_MS
    }

    /// Whether her phone may be unable to open what is sealed today.
    pub fn strands(self, pair: &Pair) -> bool {
        (self.today_ms..self.until_ms).contains(&pair.first_day_ms())
    }
}

impl Ratchet {
    pub fn load(store: &Store) -> Result<Self, Error> {
        Ok(Self {
            keep_from_ms: 0,
            began_ms: 0,
            next: None,
            times: unless_damaged(store.find(0))?.flatten().unwrap_or_default(),
            is_unsaved: false,
        })
    }

    /// Erasing cannot be undone, so it waits for both clocks: this machine's may be wrong, and one
    /// altered leader can get a far-off round certified.
    pub fn handle_receipt(&mut self, receipt: &Receipt, settings: &Settings, now_ms: u64) {
        self.is_unsaved |= !self.times.logs.contains_key(&receipt.shard);
        let log = self.times.logs.entry(receipt.shard).or_default();
        let certified_ms = settings.round_start_ms(receipt.round);
        let sure_ms = log.follow(receipt.number, certified_ms, settings.page_gap_ms());
        let yesterday = |ms: u64| (ms / RATCHET_MS).saturating_sub(1) * RATCHET_MS;
        // Once a clock is put right, new pairs keep the true day's key.
        self.keep_from_ms = self.keep_from_ms.min(yesterday(now_ms));
        let began_ms = sure_ms.min(now_ms);
        if yesterday(began_ms) > self.keep_from_ms {
            (self.keep_from_ms, self.began_ms) = (yesterday(began_ms), began_ms);
            self.next = Some(0);
        }
        if self.keep_from_ms > self.times.erased_before_ms {
            (self.times.erased_before_ms, self.is_unsaved) = (self.keep_from_ms, true);
        }
    }

    /// `None` unless clocks were ahead, and today's keys were erased.
    pub fn too_soon(&self, now_ms: u64) -> Option<TooSoon> {
        let until_ms = self.times.erased_before_ms + RATCHET_MS;
        (now_ms < until_ms).then_some(TooSoon {
            today_ms: now_ms - now_ms % RATCHET_MS,
            until_ms,
        })
    }

    pub fn is_due(&self) -> bool {
        self.next.is_some() || self.is_unsaved
    }

    /// Returns whether any key was erased. A failure ends the pass.
    pub fn step(
        &mut self,
        roster: &mut Roster,
        store: &Store,
        device: &SigningKey,
    ) -> Result<bool, Error> {
        let first = self.next.take();
        if std::mem::take(&mut self.is_unsaved) {
            store.put(0, &self.times)?;
        }
        let Some(first) = first else {
            return Ok(false);
        };
        let end = roster.end().min(first + SLICE);
        let mut moved = Vec::new();
        for number in roster.enrolled().range(first..end) {
            if let Some(old) = unless_damaged(rows::pair(store, number))? {
                let mut pair = old.clone();
                pair.forget_before(self.keep_from_ms);
                let bound = pair.bind_as_organizer(device);
                bound.expect("enrolment refuses member keys of small order");
                moved.extend((pair != old).then_some((number, pair)));
            }
        }
        let mut has_erased = !moved.is_empty();
        if has_erased {
            let mut edit = Edit::new(roster, store);
            for (number, pair) in moved {
                edit.record(number)?.pair = Some(pair);
            }
            edit.commit()?;
        }
        if first == 0 {
            has_erased |= told::age(store, self.began_ms, self.keep_from_ms)?;
        }
        self.next = Some(end).filter(|end| *end < roster.end());
        Ok(has_erased)
    }
}
