//! Keeping cohorts in step with the roster and the store, and getting their keys out.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use lantern_notification::{Layout, Writer};
use lantern_protocol::{Bucket, fresh};
use lantern_sending::{KeyDelivery, Notification, Sender};
use roaring::RoaringBitmap;

use super::standing::{self, Standing};
use crate::books::Books;
use crate::books::clock::Stopwatch;
use crate::cohorts::{Cohort, Cohorts, Label};
use crate::roster::rows::LostPhones;
use crate::roster::{Ratchet, Roster};
use crate::store::{Store, row};
use crate::threads::pace;
use crate::{AudienceKeys, Result};

/// With this bit, a notification's alert is a cohort whose key it delivers.
pub(super) const KEY: u32 = 1 << 31;
/// A pass over the audiences waits until the roster has rested for a round, or this many have gone by.
const LONGEST_WAIT_ROUNDS: u32 = 30;
/// With no change to prompt one, passes look this often for keys to renew.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(600);
const PLANNING_SLICE: Duration = Duration::from_millis(20);

row!(Cohort, Cohorts);

pub struct Keys {
    pub cohorts: Cohorts,
    /// When the first and the last change came that no pass has seen.
    changed: Option<(Instant, Instant)>,
    /// What is left of the pass under way.
    pass: Vec<(Label, Standing)>,
    passed: Instant,
    /// The store lists lost phones whose cohorts it may still hold.
    has_lost_phones: bool,
    /// The buckets whose floors have risen since keys were last erased.
    risen: BTreeSet<Bucket>,
    /// Cohorts' records that have been saved since the start.
    pub records_saved: u64,
    keys_saved: u64,
}

impl Keys {
    /// A cohort's row can outlive a member's phone, but only while the list of lost phones names her.
    pub fn load(books: &Books) -> Result<Self> {
        let (store, roster, now) = (&books.store, &books.roster, books.clock.instant());
        let (mut cohorts, mut has_lost_phones) = (Cohorts::default(), false);
        store.each(|number, cohort| cohorts.restore(number, cohort))?;
        store.scan(0, |_, lost: Option<LostPhones>| {
            has_lost_phones = true;
            match lost {
                Some(LostPhones(people)) => cohorts.handle_lost_phones(&people),
                None => cohorts.retire_if(|_| true),
            }
            ControlFlow::Continue(())
        })?;
        cohorts.arrange(|it| roster.channel(it));
        Ok(Self {
            cohorts,
            changed: Some((now, now)),
            pass: Vec::new(),
            passed: now,
            has_lost_phones,
            risen: BTreeSet::new(),
            records_saved: 0,
            keys_saved: 0,
        })
    }

    pub fn handle_roster_change(&mut self, lost_phones: &RoaringBitmap, now: Instant) {
        self.cohorts.handle_lost_phones(lost_phones);
        self.has_lost_phones |= !lost_phones.is_empty();
        self.note_change(now);
    }

    /// The roster has been divided among other channels.
    pub fn handle_arrangement(&mut self, roster: &Roster, now: Instant) {
        self.cohorts.arrange(|it| roster.channel(it));
        self.note_change(now);
    }

    pub fn note_change(&mut self, now: Instant) {
        self.changed = Some((self.changed.map_or(now, |(first, _)| first), now));
    }

    pub fn is_unwritten(&self) -> bool {
        self.has_lost_phones || self.cohorts.changes().len() > 0
    }

    pub fn flush(&mut self, store: &Store) -> Result<()> {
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

    pub fn handle_risen_floors(&mut self, buckets: Vec<Bucket>) {
        self.risen.extend(buckets);
    }

    pub fn has_old_keys(&self) -> bool {
        !self.risen.is_empty()
    }

    pub fn forget_old_keys(&mut self, ratchet: &Ratchet) -> Result<()> {
        let risen = std::mem::take(&mut self.risen);
        (self.cohorts)
            .forget_before(|it| ratchet.floors.time_ms(it).filter(|_| risen.contains(&it)));
        Ok(())
    }

    /// Void pages may have delivered these buckets' keys, or moved them to a day that has not come.
    pub fn handle_repair(&mut self, buckets: &[Bucket], now: Instant) {
        self.cohorts.retire_if(|it| buckets.contains(&it.bucket));
        self.risen.retain(|it| !buckets.contains(it));
        self.note_change(now);
    }

    /// It never depends on what alerts there are.
    pub fn plan_is_due(&self, round: Duration, now: Instant) -> bool {
        let has_rested = |(first, last): (Instant, Instant)| {
            now >= last + round || now >= first + round * LONGEST_WAIT_ROUNDS
        };
        !self.pass.is_empty()
            || self.changed.is_some_and(has_rested)
            || now >= self.passed + RENEWAL_INTERVAL
    }

    /// Begins a pass over the audiences, or goes on with one.
    pub fn plan(&mut self, books: &Books) -> Result<()> {
        let (store, roster, clock) = (&books.store, &books.roster, &books.clock);
        let stopwatch = Stopwatch::start();
        if self.pass.is_empty() {
            let Some(pass) = standing::audiences(roster, store)? else {
                return Ok(());
            };
            (self.pass, self.changed, self.passed) = (pass, None, clock.instant());
            let labels = self.pass.iter().map(|(label, _)| *label).collect();
            self.cohorts.keep_audiences(&labels);
        }
        while stopwatch.elapsed() < PLANNING_SLICE
            && let Some((label, audience)) = self.pass.pop()
        {
            for (channel, people) in roster.by_channel(&audience.people(roster, store)?) {
                pace();
                (self.cohorts).plan(channel, label, &people, clock.now_ms(), &mut fresh::rng());
            }
        }
        Ok(())
    }

    /// Gives the sender the columns whose secret time has come.
    pub fn release(&mut self, books: &Books, sender: &mut Sender) -> Result<()> {
        let delay = books.options.key_delay.unwrap_or_default();
        let each = Writer::key_column_members(Layout::of(&sender.directory().settings));
        for column in (self.cohorts).poll_due(each, delay, books.clock.wall_ms(), &mut fresh::rng())
        {
            let cohort = (self.cohorts.get(column.cohort)).expect("only live cohorts are due");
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
            sender.enqueue_key(column.channel, delivery);
        }
        Ok(())
    }

    pub fn handle_delivered(&mut self, deliveries: &[Notification], now: Instant) {
        self.keys_saved += deliveries.len() as u64;
        for Notification { alert, person } in deliveries {
            // The cohorts that it replaces can go, and a small one may now be merged with it.
            if self.cohorts.handle_delivered(alert & !KEY, *person) {
                self.note_change(now);
            }
        }
    }

    pub fn status(&self, makes_keys: bool) -> AudienceKeys {
        let (cohorts, delivering) = self.cohorts.counts();
        let is_planning = self.changed.is_some() || !self.pass.is_empty();
        AudienceKeys {
            cohorts: cohorts as u64,
            delivering: delivering as u64,
            settled: !makes_keys || !(is_planning || delivering > 0),
            records_saved: self.records_saved,
            keys_saved: self.keys_saved,
        }
    }
}
