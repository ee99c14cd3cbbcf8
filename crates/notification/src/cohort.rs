//! Audience keys. A *cohort* is a fixed set of members of one bucket that counts as one recipient.
//!
//! A cohort's record only brings an alert sooner: each member's own record follows. So a key that
//! is lost, dropped or expired costs time and never a notification.

use ed25519_dalek::VerifyingKey;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::pair::{Day, DayKey};
use crate::stream::proof::COHORT_MEMBERS;
use crate::symmetric::{Secret, hash};

/// A phone drops a key this many days after the day on which it came.
pub const KEY_DAYS: u16 = 32;
/// The most keys that a phone holds for one enrolment.
pub const MAX_HELD_KEYS: usize = 32;
/// A key stays in use until all members have the one that replaces it.
const KEYS_FOR_EACH_LABEL: usize = 2;

/// No alert starts with these flags.
const KEY_FLAGS: u8 = 0xff;
pub(crate) const KEY_MESSAGE_BYTES: usize = 1 + 2 + 1 + 16;

/// A cohort's secret. It is hashed forward once a day, as a pair's is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CohortKey {
    /// The same for all cohorts of one audience, so that a phone can tell which keys a new one outdates.
    label: u16,
    day: Day,
    chain: Secret<16>,
}

impl CohortKey {
    pub fn generate(label: u16, now_ms: u64, rng: &mut impl CryptoRng) -> Self {
        Self {
            label,
            day: Day::of_enrolment(now_ms),
            chain: Secret::generate(rng),
        }
    }

    /// Irreversibly erases the keys of the days before the one that holds `time_ms`.
    pub fn forget_before(&mut self, time_ms: u64) {
        *self = self.on(Day::at(time_ms));
    }

    fn on(&self, day: Day) -> Self {
        let step = |chain: Secret<16>, _| Secret(hash("cohort ratchet", &[&chain.0]));
        Self {
            label: self.label,
            day: self.day.max(day),
            chain: (self.day.0..day.0).fold(self.chain.clone(), step),
        }
    }

    pub(crate) fn day_key(&self, day: Day, device: &VerifyingKey) -> DayKey {
        DayKey(Secret(hash(
            "cohort day",
            &[&self.on(day).chain.0, device.as_bytes()],
        )))
    }

    /// What gives the key of `day` to the members from `position` on. It holds no time and no id.
    pub(crate) fn message(&self, day: Day, position: u8) -> Vec<u8> {
        let label = self.label.to_be_bytes();
        [&[KEY_FLAGS][..], &label, &[position], &self.on(day).chain.0].concat()
    }
}

/// A key on a member's phone.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HeldKey {
    pub key: CohortKey,
    pub position: u8,
    /// Where it came.
    page: u64,
    came: Day,
}

impl HeldKey {
    /// The key that a member's own record gives her, if it gives one.
    pub fn read(message: &[u8], record: usize, day: Day, page: u64) -> Option<Self> {
        let (&[KEY_FLAGS, high, low, first], chain) = message.split_first_chunk()? else {
            return None;
        };
        let position = usize::from(first) + record;
        (position < COHORT_MEMBERS).then_some(Self {
            key: CohortKey {
                label: u16::from_be_bytes([high, low]),
                day,
                chain: Secret(chain.try_into().ok()?),
            },
            position: position as u8,
            page,
            came: day,
        })
    }
}

/// The keys of one enrolment, the newest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct HeldKeys(Vec<HeldKey>);

impl HeldKeys {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &HeldKey> {
        self.0.iter()
    }

    pub fn add(&mut self, new: HeldKey) {
        let same = |held: &HeldKey| held.key.on(new.key.day) == new.key.on(held.key.day);
        if self.0.iter().any(same) {
            return;
        }
        let (label, mut count) = (new.key.label, 0);
        self.0.reserve_exact(1);
        self.0
            .insert(self.0.partition_point(|held| held.page > new.page), new);
        self.0.retain(|held| {
            count += usize::from(held.key.label == label);
            held.key.label != label || count <= KEYS_FOR_EACH_LABEL
        });
        if self.0.len() > MAX_HELD_KEYS {
            self.0.remove(self.least_useful());
        }
    }

    /// The oldest key that a newer one of its audience outdates, or else the oldest.
    fn least_useful(&self) -> usize {
        let label = |index: usize| self.0[index].key.label;
        let is_outdated = |&index: &usize| (0..index).any(|newer| label(newer) == label(index));
        let last = self.0.len() - 1;
        (0..=last).rfind(is_outdated).unwrap_or(last)
    }

    pub fn forget_before(&mut self, time_ms: u64) {
        let today = Day::at(time_ms);
        self.0
            .retain(|held| today.0 <= held.came.0.saturating_add(KEY_DAYS));
        for held in &mut self.0 {
            held.key.forget_before(time_ms);
        }
    }
}
