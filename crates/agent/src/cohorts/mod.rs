//! Who shares an audience key with whom, and which keys are still to be delivered. No I/O.
//!
//! - A cohort's members are fixed when its key is made, and it is used only once all have the key.
//! - They are all in one channel.
//! - Cohorts follow the roster, the layout and the clock alone, never an alert.
//! - Each column of a key waits a secret time of its own, so that a member cannot tell that one was
//!   late because her organizer was busy.
//!
//! docs/organizer.md says what an organizer sees of this, and journal/audience-keys.md why.

mod cover;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lantern_notification::{CohortKey, KEY_DAYS, RATCHET_MS};
use lantern_protocol::Bucket;
use lantern_sending::Channel;
use rand::{CryptoRng, RngExt};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// Keys are renewed at random times, with this mean. That hides departures among renewals, and mends
/// a phone that missed a key.
const RENEWAL_MS: u64 = 7 * RATCHET_MS;
/// No key is used for longer, and none waits longer for its renewal, so phones still hold it.
const LIFETIME_MS: u64 = (KEY_DAYS as u64 - 1) * RATCHET_MS;
const LAST_RENEWAL_MS: u64 = LIFETIME_MS - 3 * RATCHET_MS;

/// Stands for everyone, or for one standing group. Phones see it.
pub type Label = u16;

/// As it is stored, once it is delivered.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cohort {
    pub bucket: Bucket,
    /// Which of her channels there. It follows from the members.
    #[serde(skip)]
    nth: u16,
    label: Label,
    pub key: CohortKey,
    /// By position.
    pub members: Vec<u32>,
    made_ms: u64,
    renew_ms: u64,
    /// A bit for each position whose member may not have the key.
    #[serde(skip)]
    undelivered: u64,
    /// It serves only until the cohorts that replace it are delivered.
    #[serde(skip)]
    is_outgoing: bool,
}

/// The members at some positions of a cohort, who get its key in one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyColumn {
    pub channel: Channel,
    pub cohort: u32,
    pub position: u8,
    pub members: u8,
}

#[derive(Default)]
pub struct Cohorts {
    /// A number is never used again while the agent runs.
    cohorts: BTreeMap<u32, Cohort>,
    next_number: u32,
    index: BTreeSet<(Channel, Label, u32)>,
    /// Cohorts whose columns have no times yet, and the columns that wait for theirs.
    unscheduled: BTreeSet<u32>,
    scheduled: BTreeSet<(u64, KeyColumn)>,
    /// How many cohorts are being delivered.
    undelivered: usize,
    /// Those whose rows are to be written or deleted.
    changed: BTreeSet<u32>,
}

impl Cohort {
    fn channel(&self) -> Channel {
        let (bucket, nth) = (self.bucket, self.nth);
        Channel { bucket, nth }
    }

    fn is_delivered(&self) -> bool {
        self.undelivered == 0
    }
}

impl Cohorts {
    /// Takes a cohort from the store. Call [`Self::arrange`] after the last.
    pub fn restore(&mut self, number: u32, cohort: Cohort) {
        self.next_number = self.next_number.max(number + 1);
        self.undelivered += usize::from(!cohort.is_delivered());
        self.index.insert((cohort.channel(), cohort.label, number));
        self.cohorts.insert(number, cohort);
    }

    /// Files each cohort under its members' channel, and retires those whose members are not all in one.
    pub fn arrange(&mut self, channel_of: impl Fn(u32) -> Option<Channel>) {
        let shared = |cohort: &Cohort| {
            let mut channels = cohort.members.iter().map(|it| channel_of(*it));
            let first = channels.next()?.filter(|it| it.bucket == cohort.bucket)?;
            channels.all(|it| it == Some(first)).then_some(first)
        };
        self.retire_if(|it| shared(it).is_none());
        let filed = self.cohorts.iter_mut().filter_map(|(number, cohort)| {
            cohort.nth = channel_of(cohort.members[0])?.nth;
            Some((cohort.channel(), cohort.label, *number))
        });
        self.index = filed.collect();
    }

    pub fn get(&self, number: u32) -> Option<&Cohort> {
        self.cohorts.get(&number)
    }

    /// How many cohorts can be used, and how many more are being delivered.
    pub fn counts(&self) -> (usize, usize) {
        (self.cohorts.len() - self.undelivered, self.undelivered)
    }

    /// These people have lost the phones that got their keys.
    pub fn handle_lost_phones(&mut self, people: &RoaringBitmap) {
        if !people.is_empty() {
            self.retire_if(|it| it.members.iter().any(|member| people.contains(*member)));
        }
    }

    pub fn retire_if(&mut self, mut is_void: impl FnMut(&Cohort) -> bool) {
        let void = self.cohorts.iter().filter(|(_, cohort)| is_void(cohort));
        for number in Vec::from_iter(void.map(|(number, _)| *number)) {
            self.retire(number);
        }
    }

    fn retire(&mut self, number: u32) {
        if let Some(cohort) = self.cohorts.remove(&number) {
            self.index.remove(&(cohort.channel(), cohort.label, number));
            self.unscheduled.remove(&number);
            match cohort.is_delivered() {
                true => _ = self.changed.insert(number),
                false => self.undelivered -= 1,
            }
        }
    }

    /// Whatever was handed to the writers has been forgotten.
    pub fn handle_reset(&mut self) {
        let undelivered = self.cohorts.iter().filter(|(_, it)| !it.is_delivered());
        self.unscheduled = undelivered.map(|(number, _)| *number).collect();
        self.scheduled.clear();
    }

    pub fn has_due(&self, now_ms: u64) -> bool {
        !self.unscheduled.is_empty()
            || self
                .scheduled
                .first()
                .is_some_and(|(at_ms, _)| *at_ms <= now_ms)
    }

    /// The columns whose time has come. Each has at most `column_members`.
    ///
    /// Delays have no longest value, so no delay proves that a column was held up.
    pub fn poll_due(
        &mut self,
        column_members: usize,
        mean_delay: Duration,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Vec<KeyColumn> {
        for number in std::mem::take(&mut self.unscheduled) {
            let cohort = &self.cohorts[&number];
            let (channel, mut undelivered) = (cohort.channel(), cohort.undelivered);
            while undelivered != 0 {
                let position = undelivered.trailing_zeros();
                let members = (undelivered >> position)
                    .trailing_ones()
                    .min(column_members as u32);
                undelivered &= !(bits(members as usize) << position);
                let column = KeyColumn {
                    channel,
                    cohort: number,
                    position: position as u8,
                    members: members as u8,
                };
                let delay_ms = exponential(mean_delay.as_millis() as u64, rng);
                self.scheduled.insert((now_ms + delay_ms, column));
            }
        }
        let mut due = Vec::new();
        while self.has_due(now_ms) {
            due.extend(self.scheduled.pop_first().map(|(_, column)| column));
        }
        due.retain(|column| self.cohorts.contains_key(&column.cohort));
        due
    }

    /// A page has the key for `person`. Returns whether that finishes the cohort.
    pub fn handle_delivered(&mut self, number: u32, person: u32) -> bool {
        let Some(cohort) = self
            .cohorts
            .get_mut(&number)
            .filter(|it| !it.is_delivered())
        else {
            return false;
        };
        if let Some(position) = cohort.members.iter().position(|it| *it == person) {
            cohort.undelivered &= !(1 << position);
        }
        if cohort.is_delivered() {
            self.undelivered -= 1;
            self.changed.insert(number);
        }
        cohort.is_delivered()
    }

    /// Erases each bucket's keys of the days before that of its time, if it has one.
    pub fn forget_before(&mut self, time_ms: impl Fn(Bucket) -> Option<u64>) {
        for (number, cohort) in &mut self.cohorts {
            let old = cohort.key.clone();
            cohort
                .key
                .forget_before(time_ms(cohort.bucket).unwrap_or(0));
            if cohort.key != old && cohort.is_delivered() {
                self.changed.insert(*number);
            }
        }
    }

    /// The rows to write, or with `None` to delete, until [`Self::handle_stored`].
    pub fn changes(&self) -> impl ExactSizeIterator<Item = (u32, Option<&Cohort>)> {
        self.changed
            .iter()
            .map(|number| (*number, self.get(*number)))
    }

    pub fn handle_stored(&mut self) {
        self.changed.clear();
    }
}

fn bits(count: usize) -> u64 {
    u64::MAX >> (u64::BITS as usize - count)
}

fn exponential(mean: u64, rng: &mut impl CryptoRng) -> u64 {
    (-(1.0 - rng.random::<f64>()).ln() * mean as f64) as u64
}
