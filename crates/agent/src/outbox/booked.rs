//! The alerts' timetables, as they are stored.
//!
//! They are written with the next flush. After a crash before that, the same send times and the same
//! queues give the same timetables again.
//!
//! A timetable that was booked before any receipt bore the clock out moves when that clock is set, so
//! that its age stays the time that has really passed. It does not matter when she learns of the error.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lantern_notification::AlertId;
use lantern_protocol::{Directory, Hash};
use lantern_sending::{Bookings, CLOCK_TOLERANCE_MS, Need, Opening, Timetables};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::store::{Row, Store, Table, unless_damaged};

/// The row of the [`Holders`].
const HOLDERS: u32 = 1;
/// Closing the queues up reads every alert in them. So if there are more than a few, it pauses for this
/// long for each, and one pass serves many cancellations.
const PAUSE_EACH: Duration = Duration::from_micros(300);
const FEW_HOLDERS: u64 = 64;

/// How the wall clock stands to the machine's uptime.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ClockSetting {
    pub boot: Hash,
    /// When the machine started, by the wall clock.
    pub booted_ms: u64,
}

/// Under its alert's number. It has the clock's setting if no receipt had borne that out.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry(AlertId, Timetables, Option<ClockSetting>);

#[derive(Default, Serialize, Deserialize)]
struct Queues {
    bookings: Bookings,
    /// When the organizer last set all her alerts going: by an upgrade from a release that had no
    /// timetables, by reviewing a restore, or by having this device listed. No timetable is older.
    since_ms: u64,
}

/// The numbers of the alerts that may have places to come, whatever has become of them.
#[derive(Default, Serialize, Deserialize)]
struct Holders(RoaringBitmap);

impl Row for Holders {
    const TABLE: Table = Table::Bookings;
}

impl Row for Entry {
    const TABLE: Table = Table::Timetables;
}

impl Row for Queues {
    const TABLE: Table = Table::Bookings;
}

#[derive(Default)]
pub struct Booked {
    queues: Queues,
    holders: Holders,
    /// Places have been released, and those behind them have yet to move up.
    has_gaps: bool,
    /// They do not before this.
    pause_ends: Option<Instant>,
    is_changed: bool,
    unwritten: BTreeMap<u32, Entry>,
    /// The setting that some of the sender's timetables depend on.
    trusted: Option<ClockSetting>,
}

impl ClockSetting {
    /// How far the clock has been put forward since, if that is known and is enough to matter.
    pub fn step_ms(self, now: Self) -> Option<i64> {
        let step_ms = now.booted_ms.wrapping_sub(self.booted_ms).cast_signed();
        (self.boot == now.boot && step_ms.unsigned_abs() > CLOCK_TOLERANCE_MS).then_some(step_ms)
    }
}

impl Booked {
    pub fn load(store: &Store, now_ms: u64) -> Result<Self, Error> {
        let stored: Option<Queues> = unless_damaged(store.find(0))?.flatten();
        let mut booked = Self {
            holders: unless_damaged(store.find(HOLDERS))?
                .flatten()
                .unwrap_or_default(),
            ..Self::default()
        };
        match stored {
            Some(queues) => booked.queues = queues,
            None => booked.start_afresh(now_ms),
        }
        Ok(booked)
    }

    pub fn start_afresh(&mut self, now_ms: u64) {
        (self.queues.bookings, self.queues.since_ms) = (Bookings::default(), now_ms);
        self.holders.0.clear();
        self.is_changed = true;
    }

    pub fn start_no_earlier(&mut self, since_ms: u64) {
        if self.queues.since_ms < since_ms {
            self.start_afresh(since_ms);
        }
    }

    /// `None` if the alert has none yet, or they are damaged.
    #[cfg(test)]
    pub fn find(
        &self,
        store: &Store,
        (number, id): (u32, AlertId),
    ) -> Result<Option<Timetables>, Error> {
        Ok(self.entry(store, (number, id))?.map(|it| it.1))
    }

    /// The timetables for the sender, moved by as much as the clock that booked them has been.
    pub fn resume(
        &mut self,
        store: &Store,
        (number, id): (u32, AlertId),
        (setting, now_ms): (ClockSetting, u64),
    ) -> Result<Option<Timetables>, Error> {
        let Some(Entry(_, mut booked, then)) = self.entry(store, (number, id))? else {
            return Ok(None);
        };
        if let Some(step_ms) = then.and_then(|it| it.step_ms(setting)) {
            booked.send_ms = booked.send_ms.saturating_add_signed(step_ms).min(now_ms);
            (self.unwritten).insert(number, Entry(id, booked.clone(), Some(setting)));
            self.is_changed = true;
        }
        self.holders.0.insert(number);
        self.trusted = self.trusted.or(then.map(|_| setting));
        Ok(Some(booked))
    }

    /// Whether the clock has been set under timetables that the sender has.
    pub fn is_outdated(&self, setting: ClockSetting) -> bool {
        self.trusted.is_some_and(|it| it.step_ms(setting).is_some())
    }

    /// Each of the sender's is about to be [resumed](Self::resume).
    pub fn forget_setting(&mut self) {
        self.trusted = None;
    }

    /// For what is not stored: the column of a key.
    pub fn bookings(&mut self, now_ms: u64) -> &mut Bookings {
        self.queues.bookings.handle_time(now_ms);
        self.queues.since_ms = self.queues.since_ms.min(now_ms);
        &mut self.queues.bookings
    }

    pub fn book(
        &mut self,
        (number, id): (u32, AlertId),
        (directory, lanes): (&Directory, u16),
        (send_ms, opening, expires_ms, now_ms): (u64, Opening, Option<u64>, u64),
        unproved: Option<ClockSetting>,
        needs: Vec<Need>,
    ) -> Timetables {
        let send_ms = send_ms.max(self.queues.since_ms.min(now_ms));
        let bookings = self.bookings(now_ms);
        let booked = bookings.book_until(directory, lanes, (send_ms, opening), expires_ms, needs);
        self.holders.0.insert(number);
        (self.unwritten).insert(number, Entry(id, booked.clone(), unproved));
        self.trusted = self.trusted.or(unproved);
        self.is_changed = true;
        booked
    }

    /// The alert keeps the timetables that are due, and no other need wait for the rest.
    pub fn release(
        &mut self,
        store: &Store,
        (number, id): (u32, AlertId),
        directory: &Directory,
        now_ms: u64,
    ) -> Result<(), Error> {
        if let Some(mut entry) = self.entry(store, (number, id))?
            && entry.1.release(directory, now_ms)
        {
            self.unwritten.insert(number, entry);
            (self.has_gaps, self.is_changed) = (true, true);
        }
        Ok(())
    }

    pub fn must_close_up(&self, now: Instant) -> bool {
        self.has_gaps && self.pause_ends.is_none_or(|it| it <= now)
    }

    pub fn holders(&self) -> &RoaringBitmap {
        &self.holders.0
    }

    /// `holders` has each one's number and id, and when it stops holding places. Returns the timetables
    /// that have moved.
    pub fn close_up(
        &mut self,
        store: &Store,
        holders: Vec<((u32, AlertId), Option<u64>)>,
        directory: &Directory,
        (now_ms, now): (u64, Instant),
    ) -> Result<Vec<(AlertId, Timetables)>, Error> {
        let mut all = Vec::new();
        for (alert, until_ms) in holders {
            let entry = self.entry(store, alert)?;
            if let Some(entry) = entry.filter(|it| it.1.has_places_after(directory, now_ms)) {
                all.push((alert.0, entry.1.clone(), entry, until_ms));
            }
        }
        let timetables = all.iter_mut().map(|it| (&mut it.2.1, it.3));
        (self.bookings(now_ms)).close_up(directory, now_ms, timetables);
        self.holders.0 = all.iter().map(|it| it.0).collect();
        let count = self.holders.0.len();
        self.pause_ends = (count > FEW_HOLDERS).then(|| now + PAUSE_EACH * count as u32);
        (self.has_gaps, self.is_changed) = (false, true);
        let mut moved = Vec::new();
        for (number, _, entry, _) in all.into_iter().filter(|it| it.1 != it.2.1) {
            moved.push((entry.0, entry.1.clone()));
            self.unwritten.insert(number, entry);
        }
        Ok(moved)
    }

    pub fn forget_past(&mut self, directory: &Directory, now_ms: u64) {
        self.is_changed |= self.queues.bookings.forget_past(directory, now_ms);
        if self.queues.bookings.is_empty() && !self.holders.0.is_empty() {
            (self.holders, self.is_changed) = (Holders::default(), true);
        }
    }

    pub fn is_unwritten(&self) -> bool {
        self.is_changed
    }

    fn entry(&self, store: &Store, (number, id): (u32, AlertId)) -> Result<Option<Entry>, Error> {
        let entry = match self.unwritten.get(&number) {
            Some(entry) => Some(entry.clone()),
            None => unless_damaged(store.find(number))?.flatten(),
        };
        Ok(entry.filter(|it| it.0 == id))
    }

    /// Call [`Self::handle_stored`] once it is committed.
    pub(super) fn write(&self, store: &Store) -> Result<(), Error> {
        (self.unwritten.iter()).try_for_each(|(number, entry)| store.put(*number, entry))?;
        match self.is_changed {
            true => (store.put(0, &self.queues)).and_then(|()| store.put(HOLDERS, &self.holders)),
            false => Ok(()),
        }
    }

    pub(super) fn handle_stored(&mut self) {
        self.unwritten.clear();
        self.is_changed = false;
    }
}
