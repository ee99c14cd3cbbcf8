//! Keeping cohorts in step with the roster and the store, and getting their keys out.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use lantern_notification::Packer;
use lantern_protocol::fresh;
use lantern_sending::{KeyDelivery, Need, Notification, Opening, Rank};
use roaring::RoaringBitmap;

use super::Worker;
use crate::cohorts::{Cohort, Cohorts, Label};
use crate::roster::rows::LostPhones;
use crate::store::{Row, Store, Table};
use crate::{AudienceKeys, Error, now_ms};

/// With this bit, a notification's alert is a cohort whose key it delivers.
pub(super) const KEY: u32 = 1 << 31;
/// The largest groups get keys, until people are in this many cohorts each on average.
const MOST_AUDIENCES_EACH: u64 = 8;
/// A pass over the audiences waits until the roster has rested for a round, or this many have gone by.
const LONGEST_WAIT_ROUNDS: u32 = 30;
/// With no change to prompt one, passes look this often for keys to renew.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(600);
const PLANNING_SLICE: Duration = Duration::from_millis(20);

impl Row for Cohort {
    const TABLE: Table = Table::Cohorts;
}

pub(super) struct Keys {
    pub cohorts: Cohorts,
    /// When the first and the last change came that no pass has seen.
    changed: Option<(Instant, Instant)>,
    /// What is left of the pass under way. Everyone has no group's name.
    pass: Vec<(Label, Option<String>)>,
    passed: Instant,
    /// The store lists lost phones whose cohorts it may still hold.
    has_lost_phones: bool,
    forgotten_before_ms: u64,
    /// Cohorts' records that have been saved since the start.
    pub records_saved: u64,
}

impl Keys {
    /// A cohort's row can outlive a member's phone, but only while the list of lost phones names her.
    pub fn load(store: &Store) -> Result<Self, Error> {
        let (mut cohorts, mut has_lost_phones, now) = (Cohorts::default(), false, Instant::now());
        store.scan(0, |number, cohort: Option<Cohort>| {
            cohort
                .into_iter()
                .for_each(|it| cohorts.restore(number, it));
            ControlFlow::Continue(())
        })?;
        store.scan(0, |_, lost: Option<LostPhones>| {
            has_lost_phones = true;
            match lost {
                Some(LostPhones(people)) => cohorts.handle_lost_phones(&people),
                None => cohorts.retire_if(|_| true),
            }
            ControlFlow::Continue(())
        })?;
        Ok(Self {
            cohorts,
            changed: Some((now, now)),
            pass: Vec::new(),
            passed: now,
            has_lost_phones,
            forgotten_before_ms: 0,
            records_saved: 0,
        })
    }

    pub fn handle_roster_change(&mut self, lost_phones: &RoaringBitmap) {
        self.cohorts.handle_lost_phones(lost_phones);
        self.has_lost_phones |= !lost_phones.is_empty();
        self.note_change();
    }

    pub fn note_change(&mut self) {
        let now = Instant::now();
        self.changed = Some((self.changed.map_or(now, |(first, _)| first), now));
    }

    pub fn is_unwritten(&self) -> bool {
        self.has_lost_phones || self.cohorts.changes().len() > 0
    }

    pub fn flush(&mut self, store: &Store) -> Result<(), Error> {
        if !self.is_unwritten() {
            return Ok(());
        }
        store.transaction(|| {
            for (number, cohort) in self.cohorts.changes() {
                match cohort {
                    Some(cohort) => store.put(number, cohort)?,
                    None => store.delete::<Cohort>(number..=number)?,
                }
            }
            store.delete::<LostPhones>(0..=u32::MAX)
        })?;
        self.cohorts.handle_stored();
        self.has_lost_phones = false;
        Ok(())
    }
}

impl Worker {
    fn makes_keys(&self) -> bool {
        self.options.key_delay.is_some() && !self.paused
    }

    pub(super) fn keys_are_due(&self) -> bool {
        let (keys, round) = (&self.keys, self.round());
        let has_rested = |(first, last): (Instant, Instant)| {
            last.elapsed() >= round || first.elapsed() >= round * LONGEST_WAIT_ROUNDS
        };
        keys.forgotten_before_ms < self.ratchet.keep_from_ms
            || (self.makes_keys()
                && (!keys.pass.is_empty()
                    || keys.cohorts.has_due(now_ms())
                    || keys.changed.is_some_and(has_rested)
                    || keys.passed.elapsed() >= RENEWAL_INTERVAL))
    }

    /// One step, which never depends on what alerts there are.
    pub(super) fn tend_keys(&mut self) -> Result<(), Error> {
        if self.keys.forgotten_before_ms < self.ratchet.keep_from_ms {
            self.keys.forgotten_before_ms = self.ratchet.keep_from_ms;
            self.keys.cohorts.forget_before(self.ratchet.keep_from_ms);
        } else if self.keys.cohorts.has_due(now_ms()) {
            self.release_keys();
        } else {
            self.plan_cohorts();
        }
        Ok(())
    }

    /// Begins a pass over the audiences, or goes on with one.
    pub(super) fn plan_cohorts(&mut self) {
        let started = Instant::now();
        if self.keys.pass.is_empty() {
            (self.keys.pass, self.keys.changed, self.keys.passed) =
                (self.audiences(), None, started);
            let labels = self.keys.pass.iter().map(|(label, _)| *label).collect();
            self.keys.cohorts.keep_audiences(&labels);
        }
        while started.elapsed() < PLANNING_SLICE
            && let Some((label, group)) = self.keys.pass.pop()
        {
            let people = match group {
                Some(name) => self
                    .roster
                    .group(&name)
                    .map(|it| it & self.roster.enrolled())
                    .unwrap_or_default(),
                None => self.roster.enrolled().clone(),
            };
            for (bucket, people) in self.roster.by_bucket(&people) {
                self.keys.cohorts.plan(
                    bucket,
                    label,
                    &people,
                    self.clock.now_ms(),
                    &mut fresh::rng(),
                );
            }
        }
    }

    /// Everyone, and the standing groups. A label is a keyed hash of the name, unless that is taken.
    fn audiences(&self) -> Vec<(Label, Option<String>)> {
        let everyone = self.roster.enrolled().len();
        let mut groups = self.roster.groups();
        groups.retain(|group| (2..everyone).contains(&group.enrolled));
        groups.sort_by_key(|group| std::cmp::Reverse(group.enrolled));
        let (mut memberships, mut taken) = (everyone, BTreeSet::new());
        let groups = groups
            .into_iter()
            .take(usize::from(Label::MAX) / 2)
            .take_while(|group| {
                memberships += group.enrolled;
                memberships <= MOST_AUDIENCES_EACH * everyone
            });
        let labelled = |name: Option<String>| {
            let tag = self
                .store
                .tag("audience", name.as_deref().unwrap_or_default().as_bytes());
            let mut label = Label::from_be_bytes([tag[0], tag[1]]);
            while !taken.insert(label) {
                label = label.wrapping_add(1);
            }
            (label, name)
        };
        std::iter::once(None)
            .chain(groups.map(|it| Some(it.name)))
            .map(labelled)
            .collect()
    }

    fn release_keys(&mut self) {
        let each = Packer::key_column_members(self.settings().column_bytes.into());
        let (lanes, now_ms) = (self.sender.lanes() as u16, now_ms());
        let (cohorts, delay) = (
            &mut self.keys.cohorts,
            self.options.key_delay.unwrap_or_default(),
        );
        for column in cohorts.poll_due(each, delay, now_ms, &mut fresh::rng()) {
            let cohort = cohorts
                .get(column.cohort)
                .expect("only live cohorts are due");
            let members = &cohort.members[column.position.into()..][..column.members.into()];
            let member = |&person: &u32| Notification {
                alert: KEY | column.cohort,
                person,
            };
            let delivery = KeyDelivery {
                key: cohort.key.clone(),
                position: column.position.into(),
                members: members.iter().map(member).collect(),
            };
            let (directory, bucket) = (self.sender.directory(), column.bucket);
            let need = Need {
                bucket,
                rank: Rank::Key,
                columns: 1,
            };
            let booked = (self.outbox.booked.bookings(now_ms)).book(
                directory,
                lanes,
                (now_ms, Opening::Key(delay)),
                [need],
            );
            let tries = booked.tries(directory, bucket);
            self.sender.enqueue_key(bucket, delivery, tries);
        }
    }

    pub(super) fn note_delivered(&mut self, deliveries: &[Notification]) {
        for Notification { alert, person } in deliveries {
            // The cohorts that it replaces can go, and a small one may now be merged with it.
            if self.keys.cohorts.handle_delivered(alert & !KEY, *person) {
                self.keys.note_change();
            }
        }
    }

    pub(super) fn audience_keys(&self) -> AudienceKeys {
        let (cohorts, delivering) = self.keys.cohorts.counts();
        let is_planning = self.keys.changed.is_some() || !self.keys.pass.is_empty();
        AudienceKeys {
            cohorts: cohorts as u64,
            delivering: delivering as u64,
            settled: self.options.key_delay.is_none() || !(is_planning || delivering > 0),
            records_saved: self.keys.records_saved,
        }
    }
}
