//! The alerts' rows, and the counts and deadlines that follow from them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;

use lantern_notification::{Alert, AlertId, Content};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::alert::State;
use super::behind::Behind;
use super::clock_setting::ClockSetting;
use super::doubts::Doubts;
use super::lately::Lately;
use super::series::{Series, Version};
use super::snapshot::Reader;
use super::stored::Stored;
use crate::error::{Error, Result};
use crate::store::{Store, row, unless_damaged};

/// Every open alert is in `numbers`, or was accepted after this row was written.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Open {
    pub numbers: RoaringBitmap,
    pub next_number: u32,
    /// The stamp of the latest notice, whose row may be gone.
    pub notice_ms: u64,
}

row!(Open, OpenAlerts);

/// Unsaved notifications.
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub queued: u64,
    pub scheduled: u64,
    pub notices: u64,
    /// Those of `queued` that are both express and urgent.
    pub pressing: u64,
}

#[derive(Default)]
pub struct Outbox {
    /// Rows read or changed since the last flush.
    cache: HashMap<u32, Stored>,
    changed: BTreeSet<u32>,
    /// By alert and number, the texts under way that several share. A writer sends a text once for all clones of one
    /// encoding. `None` for a merged text that is better sent whole.
    pub(super) encoded: HashMap<u32, BTreeMap<usize, Option<Alert>>>,
    /// By alert, what has been read of the snapshots of those under way.
    pub values: HashMap<u32, Reader>,
    pub open: Open,
    /// When each scheduled alert starts, and when each queued one expires.
    pub starts: BTreeSet<(u64, u32)>,
    pub expiries: BTreeSet<(u64, u32)>,
    /// What has been taken out of `starts`, to wait for the organizer's word after a handover.
    pub undecided: BTreeSet<(u64, u32)>,
    /// The `expiries` up to this one are kept from the sender. This machine's clock says
    /// that they have expired, and no receipt has borne that out.
    pub lapsed: (u64, u32),
    /// The open alerts that have [waits](super::waits), and the clock that they last followed.
    pub with_waits: RoaringBitmap,
    pub followed: Option<ClockSetting>,
    /// The same for those whose [revision](super::revision) no receipt has proved.
    pub unproved: RoaringBitmap,
    pub unproved_followed: Option<ClockSetting>,
    pub counts: Counts,
    /// The open alerts that have merge fields.
    pub merging: RoaringBitmap,
    /// The scheduled alerts that name a group or a field.
    pub(super) watching: RoaringBitmap,
    /// Drawn afresh whenever anyone's details may have changed.
    pub details_stamp: u64,
    /// For each queued alert, those whose text cannot be made. They are tried again when the
    /// outbox is next queued.
    pub held: BTreeMap<u32, RoaringBitmap>,
    /// Those whom it strands are held too.
    pub too_soon: Option<crate::roster::TooSoon>,
    pub doubts: Doubts,
    pub behind: Behind,
    pub lately: Lately,
}

impl Outbox {
    pub fn load(store: &Store) -> Result<Self> {
        let mut open: Open = store.sound_or_default(0)?;
        store.scan(open.next_number, |number, alert: Option<Stored>| {
            // The number of a row that does not open cannot be trusted.
            open.next_number = 1 + alert.as_ref().map_or(open.next_number, |_| number);
            if alert.is_none_or(|alert| alert.is_open()) {
                open.numbers.insert(open.next_number - 1);
            }
            ControlFlow::Continue(())
        })?;
        Ok(Self {
            open,
            lately: store.sound_or_default(0)?,
            behind: Behind::load(store),
            details_stamp: rand::random(),
            ..Self::default()
        })
    }

    pub fn get(&mut self, store: &Store, number: u32) -> Result<&Stored> {
        hold(&mut self.cache, store, number).map(|alert| &*alert)
    }

    /// If it is in memory.
    pub fn cached(&self, number: u32) -> Option<&Stored> {
        self.cache.get(&number)
    }

    /// A copy, which is not kept in memory.
    pub fn read(&self, store: &Store, number: u32) -> Result<Stored> {
        (self.cache.get(&number).cloned()).map_or_else(|| store.get(number), Ok)
    }

    /// `false` once an alert has ended and been erased.
    pub fn has(&self, store: &Store, number: u32) -> Result<bool> {
        Ok(self.open.numbers.contains(number)
            || self.cache.contains_key(&number)
            || store.has::<Stored>(number)?)
    }

    pub fn ended_lately_before(&self, store: &Store, end: u32) -> Result<Option<u32>> {
        let numbers = BTreeSet::from_iter(self.lately.ended.iter().copied());
        for &number in numbers.range(..end).rev() {
            if self.has(store, number)? {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// The alert that has or had this id, and its number.
    pub fn find(&self, store: &Store, id: AlertId) -> Result<(u32, Stored)> {
        if let Some(number) = store.alert_number(id.0)? {
            let alert = self.cache.get(&number).cloned();
            let alert = alert.map_or_else(|| store.find(number), |it| Ok(Some(it)))?;
            if let Some(alert) = alert.filter(|alert| alert.ids().any(|known| known == id)) {
                return Ok((number, alert));
            }
        }
        Err(Error::UnknownAlert)
    }

    /// The series of the alert that has this number. Versions that are damaged are left out.
    pub fn series(&self, store: &Store, number: u32, alert: &Stored) -> Result<Series> {
        let mut series = self.series_of(store, alert)?;
        if series.versions.iter().all(|it| it.number != number) {
            series.number = alert.place.series.unwrap_or(number);
            series.versions.push(Version::of(number, alert.clone()));
        }
        Ok(series)
    }

    /// It has no versions if the alert is alone.
    pub fn series_of(&self, store: &Store, alert: &Stored) -> Result<Series> {
        let row = |number| match self.has(store, number)? {
            true => unless_damaged(self.read(store, number)),
            false => Ok(None),
        };
        (alert.place.series).map_or(Ok(Series::default()), |it| Series::load(store, it, row))
    }

    /// Changes an alert, and keeps the counts and deadlines true.
    pub fn change<T>(
        &mut self,
        store: &Store,
        number: u32,
        change: impl FnOnce(&mut Stored) -> T,
    ) -> Result<T> {
        self.get(store, number)?;
        let mut alert = self.cache.remove(&number).expect("it was just read");
        self.uncount(number, &alert);
        let was_open = alert.is_open();
        let outcome = change(&mut alert);
        if was_open && !alert.is_open() && !alert.is_notice {
            self.lately.handle_end(number);
        }
        self.count(number, &alert);
        self.cache.insert(number, alert);
        self.changed.insert(number);
        Ok(outcome)
    }

    /// Counts an alert that is already in the store.
    pub fn count(&mut self, number: u32, alert: &Stored) {
        self.open.next_number = self.open.next_number.max(number + 1);
        if alert.is_notice {
            self.open.notice_ms = self.open.notice_ms.max(alert.started_ms().unwrap_or(0));
        }
        if !alert.is_open() {
            self.open.numbers.remove(number);
            self.encoded.remove(&number);
            self.values.remove(&number);
            self.held.remove(&number);
            return;
        }
        self.counts.add(alert);
        self.open.numbers.insert(number);
        if let Some((deadlines, time_ms)) = self.deadline(alert) {
            deadlines.insert((time_ms, number));
        }
        if alert.merge {
            self.merging.insert(number);
        }
        if alert.is_watching() {
            self.watching.insert(number);
        }
        if !alert.waits.is_empty() {
            self.with_waits.insert(number);
        }
        if !alert.revision.is_proved() {
            self.unproved.insert(number);
        }
    }

    fn uncount(&mut self, number: u32, alert: &Stored) {
        self.counts.remove(alert);
        if let Some((deadlines, time_ms)) = self.deadline(alert) {
            deadlines.remove(&(time_ms, number));
        }
        self.undecided.remove(&(alert.send_ms, number));
        self.merging.remove(number);
        self.watching.remove(number);
        self.with_waits.remove(number);
        self.unproved.remove(number);
    }

    fn deadline(&mut self, alert: &Stored) -> Option<(&mut BTreeSet<(u64, u32)>, u64)> {
        match alert.state() {
            State::Scheduled => Some((&mut self.starts, alert.send_ms)),
            State::Queued => Some((&mut self.expiries, alert.expires_ms?)),
            _ => None,
        }
    }

    pub fn count_held(&self) -> u64 {
        self.held.values().map(RoaringBitmap::len).sum()
    }

    /// Forgets what was counted, and returns the alerts to [`count`](Self::count) again.
    pub fn reset(&mut self) -> RoaringBitmap {
        self.counts = Counts::default();
        self.starts.clear();
        self.undecided.clear();
        self.expiries.clear();
        self.merging.clear();
        self.watching.clear();
        self.with_waits.clear();
        self.unproved.clear();
        (self.followed, self.unproved_followed) = (None, None);
        self.held.clear();
        self.encoded.clear();
        self.values.clear();
        self.open.numbers.clone()
    }

    pub fn holds_rows(&self) -> bool {
        !self.cache.is_empty()
    }

    /// Flushes, or else takes away the [sign](super::behind). No offer may follow if it fails.
    pub fn flush_ahead(&mut self, store: &Store) -> Result<()> {
        // The next flush reports a failure.
        (self.flush(store)).or_else(|_| self.behind.remove_sign(store))
    }

    /// Writes what has changed. A notice that has ended is erased.
    pub fn flush(&mut self, store: &Store) -> Result<()> {
        self.cache.retain(|number, _| self.changed.contains(number));
        if !self.changed.is_empty() {
            store.marked_transaction(|| {
                for (&number, alert) in self.changed.iter().map(|it| (it, &self.cache[it])) {
                    match alert.is_notice && !alert.is_open() {
                        true => store.delete::<Stored>(number..=number)?,
                        false => store.put(number, alert)?,
                    }
                }
                store.put(0, &self.lately)?;
                store.put(0, &self.open)
            })?;
        }
        self.behind.handle_flush(store);
        self.changed.clear();
        self.cache = HashMap::new();
        Ok(())
    }
}

impl Counts {
    pub fn add(&mut self, alert: &Stored) {
        self.of(alert).for_each(|it| *it += alert.unsaved().len());
    }

    pub fn remove(&mut self, alert: &Stored) {
        (self.of(alert)).for_each(|it| *it = it.saturating_sub(alert.unsaved().len()));
    }

    /// The counts that an alert's unsaved notifications belong to: none once it has ended.
    fn of(&mut self, alert: &Stored) -> impl Iterator<Item = &mut u64> {
        let is_pressing = alert.state() == State::Queued && alert.is_express() && alert.urgent;
        let count = match alert.state() {
            State::Queued if alert.is_notice => Some(&mut self.notices),
            State::Queued => Some(&mut self.queued),
            State::Scheduled => Some(&mut self.scheduled),
            _ => None,
        };
        count
            .into_iter()
            .chain(is_pressing.then_some(&mut self.pressing))
    }
}

fn hold<'a>(
    cache: &'a mut HashMap<u32, Stored>,
    store: &Store,
    number: u32,
) -> Result<&'a mut Stored> {
    Ok(match cache.entry(number) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(store.get(number)?),
    })
}

pub fn encode(content: Content) -> Result<Alert> {
    Alert::new(content).map_err(|error| Error::Invalid(error.to_string()))
}

/// Makes the store's index again, as far as the alerts give it.
pub fn index_alerts(store: &Store) -> Result<()> {
    let ids = |it: Stored| (!it.is_notice).then(|| Vec::from_iter(it.ids()));
    for (number, ids) in store.select(ids)? {
        (ids.iter()).try_for_each(|id| store.index_alert(id.0, number))?;
    }
    Ok(())
}
