//! Keeping [`Stored::unsure`](super::Stored::unsure) ahead of what is offered, and narrowing it when receipts allow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use lantern_sending::{Channel, Exposure};
use roaring::RoaringBitmap;

use super::table::Outbox;
use crate::error::Result;
use crate::roster::Roster;
use crate::store::Store;

/// Each channel is written ahead by a multiple of so many. A roster of 2,000 then takes one sync.
const STEP_AHEAD: usize = 20;

impl Outbox {
    /// Puts on disk that these may have their alerts. Channels move at about one pace, so all who are as far up
    /// any other channel go with them, and a round costs about one sync.
    pub fn write_ahead(
        &mut self,
        store: &Store,
        roster: &Roster,
        packed: Vec<Exposure>,
    ) -> Result<()> {
        let mut is_wider = false;
        for (number, (mut people, cohorts)) in by_alert(packed) {
            if !self.has(store, number)? {
                continue;
            }
            let alert = self.get(store, number)?;
            people &= alert.unsaved();
            let is_written = match cohorts.is_empty() {
                true => people.is_subset(alert.unsure()),
                false => alert.unsure().len() == alert.unsaved().len(),
            };
            // What has ended is offered no more, and its row is narrowed once, by `settle_doubts`.
            if alert.is_notice || is_written || !alert.is_open() {
                continue;
            }
            // Cohorts show it to nearly everyone in one round.
            if !cohorts.is_empty() || alert.unsaved().len() <= STEP_AHEAD as u64 {
                people = alert.unsaved().clone();
            } else {
                let ranked = roster.with_ranks(alert.unsaved());
                let ranks = ranked.iter().filter(|it| people.contains(it.0));
                let depth =
                    (ranks.map(|it| it.1).fold(0, usize::max) + 1).next_multiple_of(STEP_AHEAD);
                let ahead = ranked.iter().filter(|it| it.1 < depth).map(|it| it.0);
                people |= RoaringBitmap::from_sorted_iter(ahead).expect("they rise");
            }
            self.change(store, number, |alert| {
                alert.progress(|it| it.unsure |= people)
            })?;
            self.doubts.written_ahead.insert(number);
            is_wider = true;
        }
        match is_wider {
            true => self.flush_ahead(store),
            false => Ok(()),
        }
    }

    /// No receipt will say that these lack their alerts.
    pub fn note_lasting(
        &mut self,
        store: &Store,
        roster: &Roster,
        exposures: Vec<Exposure>,
    ) -> Result<()> {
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
    ) -> Result<()> {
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
    pub fn narrow_open(&mut self, store: &Store) -> Result<()> {
        for number in std::mem::take(&mut self.doubts.written_ahead) {
            self.narrow(store, number, RoaringBitmap::new())?;
        }
        Ok(())
    }

    /// Returns whether a receipt may narrow it further.
    fn narrow(&mut self, store: &Store, number: u32, unanswered: RoaringBitmap) -> Result<bool> {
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
        let (unsure, kept) = (self.get(store, number)?.unsure(), lasting | unanswered);
        if !unsure.is_subset(&kept) {
            self.change(store, number, |alert| {
                alert.progress(|it| it.unsure &= kept)
            })?;
        }
        Ok(!is_final)
    }

    /// By alert, those for whom it is unsaved. A cohort stands for all the cohorts of its channel and
    /// its text, since one column has room for them.
    fn people(
        &mut self,
        store: &Store,
        roster: &Roster,
        exposures: Vec<Exposure>,
    ) -> Result<BTreeMap<u32, RoaringBitmap>> {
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
            let alert = self.get(store, number)?;
            let places = cohorts.iter().map(|it| (it.0, alert.part_of(it.1)));
            let (places, unsaved) = (BTreeSet::from_iter(places), alert.unsaved());
            // A receipt names a few buckets, which rules most people out cheaply.
            let buckets =
                RoaringBitmap::from_iter(places.iter().map(|it| u32::from(it.0.bucket.0)));
            // The channel of a phone that has just been cut off is no longer known.
            let is_there = |it: &u32| {
                roster.channel(*it).is_none_or(|at| {
                    buckets.contains(at.bucket.0.into())
                        && places.contains(&(at, alert.part_of(*it)))
                })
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

/// For each alert, the people, and for each cohort someone with its channel and its text.
fn by_alert(exposures: Vec<Exposure>) -> BTreeMap<u32, (RoaringBitmap, BTreeSet<(Channel, u32)>)> {
    let mut named = BTreeMap::<u32, (RoaringBitmap, BTreeSet<_>)>::new();
    for (channel, it) in exposures {
        let (people, cohorts) = named.entry(it.alert).or_default();
        match it.cohort_of() {
            Some(person) => cohorts.insert((channel, person)),
            None => people.insert(it.person),
        };
    }
    named
}
