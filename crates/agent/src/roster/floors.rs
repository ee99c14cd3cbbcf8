//! Which of a pair's keys are still to be kept. The [ratchet](super::ratchet) raises these.

use std::collections::BTreeMap;

use lantern_notification::{Era, Pair};
use lantern_protocol::Bucket;

/// The earliest keys that each bucket keeps, once a receipt has shown them.
#[derive(Clone, Default)]
pub struct Floors {
    /// The era, and the start of yesterday, which is as early as a new pair begins.
    pub(super) of: BTreeMap<Bucket, (Era, u64)>,
    pub(super) too_soon: Option<TooSoon>,
}

/// Before the upgrade, clocks that were over a year ahead had pairs moved past what the eras start from.
#[derive(Clone, Copy, PartialEq)]
pub struct TooSoon {
    pub(super) horizon_ms: u64,
    pub(super) moved_to_ms: u64,
}

impl TooSoon {
    /// Whether her phone is unable to open what is sealed for this pair. It never enters an era.
    pub fn strands(self, pair: &Pair) -> bool {
        pair.is_early() && (self.horizon_ms + 1..=self.moved_to_ms).contains(&pair.first_day_ms())
    }
}

impl Floors {
    /// Erases the pair's keys that lie below its bucket's floor. Returns whether it had any.
    pub fn apply(&self, bucket: Bucket, pair: &mut Pair) -> bool {
        !self.too_soon.is_some_and(|it| it.strands(pair)) && self.apply_to_new(bucket, pair)
    }

    /// The same for a pair that no pass has moved.
    pub fn apply_to_new(&self, bucket: Bucket, pair: &mut Pair) -> bool {
        let floor = self.of.get(&bucket);
        let floor = floor.filter(|(era, from_ms)| pair.has_keys_before(*era, *from_ms));
        floor
            .inspect(|(era, from_ms)| pair.forget_before(*era, *from_ms))
            .is_some()
    }

    pub fn time_ms(&self, bucket: Bucket) -> Option<u64> {
        self.of.get(&bucket).map(|(_, from_ms)| *from_ms)
    }
}
