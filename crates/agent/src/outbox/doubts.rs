//! Who may have an alert that no receipt has saved for her, so that a correction goes to no others.
//!
//! [`Stored::unsure`] is written before any column that could show her the alert is offered, so after a
//! crash it has everyone. It is written generously, and memory knows better: when the alert ends,
//! or the agent stops, it is narrowed to those whose offers were published or are unanswered.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use lantern_protocol::Bucket;
use lantern_sending::Exposure;
use roaring::RoaringBitmap;

use super::stored::Stored;
use super::table::Outbox;
use crate::error::Error;
use crate::roster::Roster;
use crate::store::Store;

/// After this many rounds' receipts, a correction stops waiting for a stalled shard and goes to all
/// who may have the original. While no receipts come it could not go anyway.
const LONGEST_ROUNDS: u64 = 10;
/// The fewest of each bucket who are written ahead at a time. A roster of 2,000 then takes one sync.
const LEAST_AHEAD: usize = 20;

#[derive(Default)]
pub struct Doubts {
    /// For each alert, those of whom no receipt will say that they lack it.
    lasting: HashMap<u32, RoaringBitmap>,
    /// The alerts for which that is everyone. A mailing has too many for an entry each.
    wholly_lasting: RoaringBitmap,
    /// For each alert, those who have been queued in a cohort since the start.
    keyed: HashMap<u32, RoaringBitmap>,
    /// The open alerts that have been written ahead since the start.
    written_ahead: RoaringBitmap,
    /// Alerts that have ended and may have offers unanswered, and the count of receipts at their end.
    settling: BTreeMap<u32, u64>,
    /// Corrections that are due, and wait for the next poll.
    pub waiting: RoaringBitmap,
    receipts: u64,
    polled: Option<Instant>,
}

impl Doubts {
    /// No receipt will clear those whom the row names, as after a restart.
    pub fn handle_forgotten(&mut self, number: u32, alert: &Stored) {
        if alert.unsure == alert.unsaved {
            self.wholly_lasting.insert(number);
        } else if !alert.unsure.is_empty() {
            self.handle_lasting(number, &alert.unsure);
        }
    }

    pub fn handle_lasting(&mut self, number: u32, people: &RoaringBitmap) {
        if !people.is_empty() {
            *self.lasting.entry(number).or_default() |= people;
        }
    }

    pub fn handle_cohorts(&mut self, number: u32, members: RoaringBitmap) {
        if !members.is_empty() {
            *self.keyed.entry(number).or_default() |= members;
        }
    }

    pub fn handle_end(&mut self, number: u32, alert: &Stored) {
        self.written_ahead.remove(number);
        match alert.unsure.is_empty() {
            true => self.forget(number),
            false => _ = self.settling.insert(number, self.receipts),
        }
        self.polled = None;
    }

    /// It is queued again, so its row is no longer to be narrowed.
    pub fn handle_reopened(&mut self, number: u32, alert: &Stored) {
        self.settling.remove(&number);
        self.waiting.clear();
        self.handle_forgotten(number, alert);
    }

    pub fn handle_receipt(&mut self) {
        self.receipts += 1;
    }

    /// Whether a correction of this alert should wait.
    pub fn is_settling(&self, number: u32, shards: u16) -> bool {
        let is_recent = |ended: &u64| self.receipts < ended + LONGEST_ROUNDS * u64::from(shards);
        self.settling.get(&number).is_some_and(is_recent)
    }

    pub fn is_due(&self, round: Duration, now: Instant) -> bool {
        !self.settling.is_empty() && self.polled.is_none_or(|at| at + round / 8 <= now)
    }

    /// Receipts were heard and not written down, so every row stays as wide as it is.
    pub fn handle_lost_receipts(&mut self, open: &RoaringBitmap) {
        self.wholly_lasting |= open;
        self.settling.clear();
        self.waiting.clear();
    }

    fn forget(&mut self, number: u32) {
        self.settling.remove(&number);
        self.lasting.remove(&number);
        self.keyed.remove(&number);
        self.wholly_lasting.remove(number);
    }
}

impl Outbox {
    /// Puts on disk that these may have their alerts. Buckets move at about one pace, so as many of
    /// every other bucket go with them, and a round costs about one sync.
    pub fn write_ahead(
        &mut self,
        store: &Store,
        roster: &Roster,
        drafted: Vec<Exposure>,
    ) -> Result<(), Error> {
        let mut is_wider = false;
        for (number, (mut people, cohorts)) in by_alert(drafted) {
            if !self.has(store, number)? {
                continue;
            }
            let alert = self.get(store, number)?;
            people &= &alert.unsaved;
            let is_written = match cohorts.is_empty() {
                true => people.is_subset(&alert.unsure),
                false => alert.unsure.len() == alert.unsaved.len(),
            };
            if alert.is_notice || is_written {
                continue;
            }
            if cohorts.is_empty() {
                let depths = roster.by_bucket(&people).map(|it| it.1.len());
                let depth = depths.fold(LEAST_AHEAD, usize::max);
                let buckets = roster.by_bucket(&alert.unsaved);
                people |=
                    RoaringBitmap::from_iter(buckets.flat_map(|it| it.1.into_iter().take(depth)));
            } else {
                // Cohorts show it to nearly everyone in one round.
                people = alert.unsaved.clone();
            }
            self.change(store, number, |alert| alert.unsure |= people)?;
            self.doubts.written_ahead.insert(number);
            is_wider = true;
        }
        // A full disk must not stop an alert. The next flush tries again, and reports it.
        let _unwritten = is_wider.then(|| self.flush(store));
        Ok(())
    }

    /// No receipt will say that these lack their alerts.
    pub fn note_lasting(
        &mut self,
        store: &Store,
        roster: &Roster,
        exposures: Vec<Exposure>,
    ) -> Result<(), Error> {
        for (number, people) in self.people(store, roster, exposures)? {
            self.doubts.handle_lasting(number, &people);
        }
        Ok(())
    }

    /// Narrows the rows of the alerts that have ended. Every receipt that was heard must be in them.
    pub fn settle_doubts(
        &mut self,
        store: &Store,
        roster: &Roster,
        unanswered: Vec<Exposure>,
    ) -> Result<(), Error> {
        self.doubts.polled = Some(Instant::now());
        self.doubts.waiting.clear();
        let ended = RoaringBitmap::from_iter(self.doubts.settling.keys());
        let theirs = unanswered
            .into_iter()
            .filter(|it| ended.contains(it.1.alert));
        let mut unanswered = self.people(store, roster, theirs.collect())?;
        for number in ended {
            let people = unanswered.remove(&number).unwrap_or_default();
            if !self.narrow(store, number, people)? {
                self.doubts.forget(number);
            }
        }
        Ok(())
    }

    /// For a stop, once all that is unanswered has been [noted](Self::note_lasting).
    pub fn narrow_open(&mut self, store: &Store) -> Result<(), Error> {
        for number in std::mem::take(&mut self.doubts.written_ahead) {
            self.narrow(store, number, RoaringBitmap::new())?;
        }
        Ok(())
    }

    /// Returns whether a receipt may narrow it further.
    fn narrow(
        &mut self,
        store: &Store,
        number: u32,
        unanswered: RoaringBitmap,
    ) -> Result<bool, Error> {
        if self.doubts.wholly_lasting.contains(number) || !self.has(store, number)? {
            return Ok(false);
        }
        let lasting = self
            .doubts
            .lasting
            .get(&number)
            .cloned()
            .unwrap_or_default();
        let is_final = unanswered.is_subset(&lasting);
        let (unsure, kept) = (&self.get(store, number)?.unsure, lasting | unanswered);
        if !unsure.is_subset(&kept) {
            self.change(store, number, |alert| alert.unsure &= kept)?;
        }
        Ok(!is_final)
    }

    /// By alert, those for whom it is unsaved. A cohort stands for all the cohorts of its bucket and
    /// its text, since one column has room for them.
    fn people(
        &mut self,
        store: &Store,
        roster: &Roster,
        exposures: Vec<Exposure>,
    ) -> Result<BTreeMap<u32, RoaringBitmap>, Error> {
        let mut found = BTreeMap::new();
        for (number, (people, cohorts)) in by_alert(exposures) {
            if !self.has(store, number)? {
                continue;
            }
            let keyed = (self
                .doubts
                .keyed
                .get(&number)
                .filter(|_| !cohorts.is_empty()))
            .cloned();
            let Stored {
                unsaved, readers, ..
            } = self.get(store, number)?;
            let places = cohorts.iter().map(|it| (it.0, readers.text_of(it.1)));
            let places = BTreeSet::from_iter(places);
            let is_there = |it: &u32| {
                (roster.bucket(*it)).is_some_and(|at| places.contains(&(at, readers.text_of(*it))))
            };
            let keyed = keyed.map(|it| it & unsaved);
            let all = keyed
                .as_ref()
                .unwrap_or(unsaved)
                .iter()
                .take_while(|_| !places.is_empty());
            found.insert(
                number,
                RoaringBitmap::from_iter(all.filter(is_there)) | (people & unsaved),
            );
        }
        Ok(found)
    }
}

/// For each alert, the people, and for each cohort someone with its bucket and its text.
fn by_alert(exposures: Vec<Exposure>) -> BTreeMap<u32, (RoaringBitmap, BTreeSet<(Bucket, u32)>)> {
    let mut named = BTreeMap::<u32, (RoaringBitmap, BTreeSet<_>)>::new();
    for (bucket, it) in exposures {
        let (people, cohorts) = named.entry(it.alert).or_default();
        match it.cohort_of() {
            Some(person) => cohorts.insert((bucket, person)),
            None => people.insert(it.person),
        };
    }
    named
}
