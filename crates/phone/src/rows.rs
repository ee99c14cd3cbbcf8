//! A phone's state as rows, each with a checksum, and a manifest that says which rows there are.
//!
//! A row whose shape has changed has a new key. Rows of format 4 are converted as they are read, for
//! both shells alike, and the next write drops those whose keys are no longer in use.

pub(crate) mod consent;
pub(crate) mod reading;

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_protocol::{Directories, Hash};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::error::Error;
use crate::keeper::{Alert, Announcements, Fork, Inbox, Member, Preferences, Record, State};

/// Both shells store it with the rows, so that an older release refuses them.
pub(crate) const FORMAT: u32 = 5;
/// The oldest that [`Rows::state`] reads, which is the first that browsers stored.
pub(crate) const OLDEST_FORMAT: u32 = 4;

/// A kind of row, and a number among those of that kind.
pub(crate) type Key = (i64, i64);
pub(crate) type Value = Zeroizing<Vec<u8>>;

pub(crate) const MANIFEST: Key = (0, 0);
/// The member and her preferences. Nothing can stand in for a lost key, or a lost proxy.
pub(crate) const MEMBER: Key = (1, 1);
pub(crate) const DELETED: Key = (20, 0);
pub(crate) const DIRECTORY: i64 = 4;
pub(crate) const ALERT: i64 = 21;
const UNDATED: Key = (20, 1);
const COPY: i64 = 22;
const UNJUDGED: i64 = 23;
const FORK: i64 = 6;
const ANNOUNCEMENTS: Key = (7, 0);
/// What each enrolment has opened. Within the member's row, every alert would make that look like an erasure.
const OPENED: Key = (8, 0);
const WATCHED: Key = (12, 1);
const ABSENCES: Key = (12, 2);
const BREAKS: Key = (24, 0);
const POSTBAG: Key = (13, 0);
const SPARES: Key = (13, 1);
const JOINT_READERS: Key = (13, 2);

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Rows(pub BTreeMap<Key, Value>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Counts the writes.
    pub generation: u64,
    /// Of the other rows' checksums.
    sum: u64,
}

/// The parts of a [`State`] that the first release stored.
pub(crate) struct Parts<'a> {
    pub member: &'a Member,
    pub preferences: &'a Preferences,
    pub record: &'a Record,
    pub inbox: &'a Inbox,
    pub announcements: &'a Announcements,
    pub forks: &'a [Fork],
    pub directories: Vec<Bytes>,
}

impl Rows {
    pub fn of(state: &State, generation: u64) -> Self {
        let parts = Parts {
            member: &state.member,
            preferences: &state.preferences,
            record: &state.record,
            inbox: &state.inbox,
            announcements: &state.announcements,
            forks: &state.forks,
            directories: state.directories.stored().collect(),
        };
        let mut rows = Self::of_parts(&parts);
        rows.0.extend([
            (WATCHED, encode(&state.watched)),
            (SPARES, encode(&state.spares)),
            (ABSENCES, encode(&state.absences)),
            (POSTBAG, encode(&state.postbag)),
        ]);
        rows.put(JOINT_READERS, &state.member.joint_readers);
        rows.put(BREAKS, &state.breaks);
        rows.put(UNDATED, &state.inbox.undated);
        rows.put_all(COPY, &state.inbox.copies);
        rows.put_all(UNJUDGED, &state.unjudged);
        consent::write(state, &mut rows);
        rows.seal(generation);
        rows
    }

    /// They have yet to be sealed.
    pub fn of_parts(parts: &Parts<'_>) -> Self {
        let enrolments = parts.member.enrolments.iter();
        let opened = BTreeMap::from_iter(enrolments.map(|it| (it.number, it.contact.opened())));
        let mut rows = BTreeMap::from([
            (MEMBER, encode(&(parts.member, parts.preferences))),
            (DELETED, encode(&parts.inbox.deleted)),
            (ANNOUNCEMENTS, encode(parts.announcements)),
            (OPENED, encode(&opened)),
        ]);
        for (version, stored) in (1..).zip(&parts.directories) {
            rows.insert((DIRECTORY, version), stored.to_vec().into());
        }
        for held in parts.inbox.iter() {
            let hash = Hash::of(&[&encode(&held.0.identity())]).0;
            let number = i64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
            rows.insert((ALERT, number), encode(held));
        }
        let mut rows = Self(rows);
        rows.put_all(FORK, parts.forks);
        reading::write(parts.record, &mut rows);
        rows
    }

    pub fn put(&mut self, key: Key, value: &impl Serialize) {
        self.0.insert(key, encode(value));
    }

    fn put_all(&mut self, kind: i64, values: &[impl Serialize]) {
        ((0..).zip(values)).for_each(|(number, value)| self.put((kind, number), value));
    }

    /// Writes the manifest that makes these rows whole.
    pub fn seal(&mut self, generation: u64) {
        let sum = self.sum();
        (self.0).insert(MANIFEST, encode(&Manifest { generation, sum }));
    }

    /// What is missing is left at its default. Directories stop at the first that is.
    pub fn state(&self) -> Result<State, Error> {
        let stored = (1..).map_while(|version| self.0.get(&(DIRECTORY, version)));
        let directories = Directories::restore(stored, self.is_whole()).or(Err(Error::Damaged))?;
        let (member, preferences) = self.get(MEMBER).ok_or(Error::Damaged)?;
        let mut state = State::new(directories, member, Record::default());
        state.preferences = preferences;
        state.spares = self.get(SPARES).unwrap_or_default();
        state.watched = self.get(WATCHED).unwrap_or_default();
        match self.get(POSTBAG) {
            Some(postbag) => state.postbag = postbag,
            // If the row was lost, she may have chosen to show relays nothing.
            None => state.postbag.set_by_hand(!self.is_whole()),
        }
        state.absences = self.get(ABSENCES).unwrap_or_default();
        state.forks = self.all(FORK).collect();
        state.unjudged = self.all(UNJUDGED).collect();
        state.member.joint_readers = self.get(JOINT_READERS).unwrap_or_default();
        state.breaks = self.get(BREAKS).unwrap_or_default();
        state.inbox.undated = self.get(UNDATED).unwrap_or_default();
        state.inbox.copies = self.all(COPY).collect();
        state.inbox.deleted = self.get(DELETED).unwrap_or_default();
        for (alert, got_ms) in self.all::<(Alert, u64)>(ALERT) {
            state.inbox.add(alert, got_ms);
        }
        state.announcements = self.get(ANNOUNCEMENTS).unwrap_or_default();
        let mut opened: BTreeMap<u32, _> = self.get(OPENED).unwrap_or_default();
        for enrolment in &mut state.member.enrolments {
            let opened = opened.remove(&enrolment.number).unwrap_or_default();
            enrolment.contact.restore_opened(opened);
        }
        state.member.shown = state.inbox.identities().collect();
        reading::read(self, &mut state);
        consent::read(self, &mut state);
        Ok(state)
    }

    pub fn generation(&self) -> Option<u64> {
        self.get(MANIFEST).map(|it: Manifest| it.generation)
    }

    /// Whether these are exactly the rows of one write.
    pub fn is_whole(&self) -> bool {
        self.get(MANIFEST)
            .is_some_and(|it: Manifest| it.sum == self.sum())
    }

    /// Whether `old` has a row that these lack, or a secret: an enrolment's of some day, or the proxy's.
    pub fn erase_part_of(&self, old: &Self) -> bool {
        let secrets = |rows: &Self| {
            let (member, preferences): (Member, Preferences) = rows.get(MEMBER)?;
            let pairs = member.enrolments.iter().map(|it| it.contact.pair().clone());
            Some((Vec::from_iter(pairs), preferences.proxy))
        };
        old.0.keys().any(|key| !self.0.contains_key(key))
            || secrets(old).is_some_and(|old| Some(old) != secrets(self))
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
