//! An encrypted question. It outlasts the pairs that answer it, and never a day, a run or a network.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{RelayId, SignedDirectory};
use lantern_subscription::encrypted::{Asked, Secrets, ask};
use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

use super::doubts::MAY_BE_FAULTY;
use super::home::Home;
use crate::reader::audits::Pair;
use crate::reader::reading::Reading;

/// A question links her visits. Phones must not all make a new one at once.
const LIFE_MS: Range<u64> = 18 * 3_600_000..23 * 3_600_000;
/// An honest front may have had no room for the first, or lost it.
const UPLOADS_TO_A_FRONT: usize = 2;

pub(super) struct Question {
    pub asked: Asked,
    pub secrets: Arc<Secrets>,
    pub home: Home,
    /// How many each front has had.
    uploads: BTreeMap<RelayId, usize>,
    /// The fronts that have said that they lack the bytes. Each gets them if she asks it again.
    called_by: BTreeSet<RelayId>,
    pub ends_ms: u64,
}

impl Question {
    pub fn new(reading: &mut Reading, layout: &SignedDirectory, channels: &[u16]) -> Self {
        let basis = reading.setup.pool.basis(layout, reading.setup.bucket);
        // Any other generator would keep the bytes that the secrets came from.
        let asked = basis.and_then(|it| ask(&it, channels, &mut UnwrapErr(SysRng)));
        let (asked, secrets) = asked.expect("the channels are of this layout, and not too many");
        Self {
            asked,
            secrets: secrets.into(),
            home: Home::default(),
            uploads: BTreeMap::new(),
            called_by: BTreeSet::new(),
            ends_ms: reading.now_ms() + reading.rng.random_range(LIFE_MS),
        }
    }

    /// What goes with an `Ask` to this front. It gets only the hash until it calls for more, which also
    /// shows that it is there and has room.
    pub fn bytes_for(&mut self, front: RelayId) -> Option<Bytes> {
        let is_wanted = self.called_by.remove(&front);
        *self.uploads.entry(front).or_default() += usize::from(is_wanted);
        // They cannot all be lying, so relays have been losing questions.
        let sated = self.uploads.keys().filter(|it| self.has_had_enough(**it));
        if sated.count() > MAY_BE_FAULTY {
            self.uploads.clear();
        }
        is_wanted.then(|| self.asked.bytes.clone())
    }

    pub fn note_call(&mut self, front: RelayId) {
        self.called_by.insert(front);
    }

    /// These have answered it, so they have it even if one has called for it.
    pub fn note_held(&mut self, pair: Pair) {
        self.called_by.retain(|it| !pair.contains(it));
    }

    pub fn is_called_by(&self, front: RelayId) -> bool {
        self.called_by.contains(&front)
    }

    pub fn has_had_enough(&self, front: RelayId) -> bool {
        self.uploads.get(&front) >= Some(&UPLOADS_TO_A_FRONT)
    }
}
