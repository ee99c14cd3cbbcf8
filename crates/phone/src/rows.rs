//! A phone's state as rows, each with a checksum, and a manifest that says which rows there are.
//!
//! A row whose shape has changed has a new key. Rows of formats 4 and 5 are converted as they are read, for
//! both shells alike, and the next write drops those whose keys are no longer in use.

pub(crate) mod from_0_7;
mod state;

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Both shells store it with the rows, so that an older release refuses them.
pub(crate) const FORMAT: u32 = 6;
/// The oldest that [`Rows::state`] reads, which is the first that browsers stored.
pub(crate) const OLDEST_FORMAT: u32 = 4;

/// A kind of row, and a number among those of that kind.
pub(crate) type Key = (i64, i64);
pub(crate) type Value = Zeroizing<Vec<u8>>;

pub(crate) const MANIFEST: Key = (0, 0);
/// The member and her preferences. Nothing can stand in for a lost key, or a lost proxy.
pub(crate) const MEMBER: Key = (1, 2);
pub(crate) const DELETED: Key = (20, 0);
pub(crate) const DIRECTORY: i64 = 4;
pub(crate) const ALERT: i64 = 24;
const UNDATED: Key = (20, 1);
const BLOCKED: Key = (20, 2);
pub(crate) const READ: Key = (20, 3);
const REPEATS: Key = (20, 4);
/// By their numbers.
const KEPT_PAGE: i64 = 27;
const COPY: i64 = 25;
/// The alerts that waited, in release 0.7.0, to be judged against the dates of a block.
pub(crate) const UNJUDGED: i64 = 26;
pub(crate) const FORK: i64 = 6;
const ANNOUNCEMENTS: Key = (7, 0);
/// What each enrolment has opened. Within the member's row, every alert would make that look like an erasure.
const OPENED: Key = (8, 0);
const WATCHED: Key = (12, 1);
const ABSENCES: Key = (12, 2);
const POSTBAG: Key = (13, 0);
const SPARES: Key = (13, 1);
const RECORD: Key = (2, 0);
const TOLD: Key = (9, 0);
const UNSEARCHED: Key = (10, 0);
const NEEDED_FORMAT: Key = (11, 1);
pub(crate) const ERASURE: Key = (11, 2);
const STUCK_RUNS: Key = (11, 3);
pub(crate) const OWED: Key = (11, 4);
pub(crate) const UNCONFIRMED: Key = (11, 5);
const CREATED_BY_RELAYS: Key = (11, 6);
const AUDITS: Key = (11, 7);
/// Without it, she has agreed to the whole pace alone.
pub(crate) const CONSENT: Key = (12, 3);
const OFFER: Key = (12, 4);
pub(crate) const OLD_CONSENT: Key = (12, 0);

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Rows(pub BTreeMap<Key, Value>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Counts the writes.
    pub generation: u64,
    /// Of the other rows' checksums.
    sum: u64,
}

impl Rows {
    pub fn put(&mut self, key: Key, value: &impl Serialize) {
        self.0.insert(key, encode(value));
    }

    pub fn put_all(&mut self, kind: i64, values: &[impl Serialize]) {
        ((0..).zip(values)).for_each(|(number, value)| self.put((kind, number), value));
    }

    pub fn put_directories(&mut self, stored: impl IntoIterator<Item = impl AsRef<[u8]>>) {
        let keys = (1..).map(|version| (DIRECTORY, version));
        (self.0).extend(keys.zip(stored.into_iter().map(|it| it.as_ref().to_vec().into())));
    }

    /// With each change of shape made, which takes out old rows and puts in new ones. The rows that a
    /// damaged copy still has are converted too, and it stays damaged.
    pub fn converted(mut self, steps: &[fn(&mut Self)]) -> Self {
        let generation = self.generation().filter(|_| self.is_whole());
        steps.iter().for_each(|step| step(&mut self));
        generation.inspect(|it| self.seal(*it));
        self
    }

    /// Writes the manifest that makes these rows whole.
    pub fn seal(&mut self, generation: u64) {
        let sum = self.sum();
        (self.0).insert(MANIFEST, encode(&Manifest { generation, sum }));
    }

    pub fn generation(&self) -> Option<u64> {
        self.get(MANIFEST).map(|it: Manifest| it.generation)
    }

    /// Whether these are exactly the rows of one write.
    pub fn is_whole(&self) -> bool {
        self.get(MANIFEST)
            .is_some_and(|it: Manifest| it.sum == self.sum())
    }

    fn sum(&self) -> u64 {
        let others = self.0.iter().filter(|(key, _)| **key != MANIFEST);
        others
            .map(|(key, value)| u64::from(checksum(*key, value)))
            .sum()
    }

    pub fn get<T: DeserializeOwned>(&self, key: Key) -> Option<T> {
        postcard::from_bytes(self.0.get(&key)?).ok()
    }

    fn or_default<T: DeserializeOwned + Default>(&self, key: Key) -> T {
        self.get(key).unwrap_or_default()
    }

    pub fn all<T: DeserializeOwned>(&self, kind: i64) -> impl Iterator<Item = T> {
        let rows = self.0.range((kind, i64::MIN)..=(kind, i64::MAX));
        rows.filter_map(|(_, value)| postcard::from_bytes(value).ok())
    }
}

pub(crate) fn checksum((kind, number): Key, value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for bytes in [&kind.to_le_bytes(), &number.to_le_bytes(), value] {
        hasher.update(bytes);
    }
    hasher.finalize()
}

pub(crate) fn encode(value: &impl Serialize) -> Value {
    Zeroizing::new(postcard::to_stdvec(value).expect("stored types have a known length"))
}
