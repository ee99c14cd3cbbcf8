//! The keys with which a member looks for her records.

use crate::era::Era;
use crate::pair::{Day, DayKey};
use crate::stream::record::RecordKey;
use crate::symmetric::Secret;

/// A day key that a member can find a record with.
#[derive(Clone)]
pub(crate) struct Holder {
    pub key: DayKey,
    /// For older formats.
    pub tag_key: Secret<16>,
    pub records: RecordKey,
    /// Her place in the cohort, if the key is a cohort's.
    pub position: Option<u8>,
}

impl Holder {
    pub fn new(key: DayKey, position: Option<u8>) -> Self {
        Self {
            tag_key: key.tag_key(),
            records: RecordKey::to_open(&key),
            key,
            position,
        }
    }
}

/// Derived once for an era, a day and a device.
#[derive(Clone)]
pub(crate) struct Keys {
    pub era: Era,
    pub day: Day,
    /// Her own, and then her cohorts'.
    pub holders: Box<[Holder]>,
}
