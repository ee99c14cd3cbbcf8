//! Answers that agents and relays need for every message, worked out once for a signed directory.
//!
//! Each method here gives what the [`Directory`]'s of that name does, and is found before it.

use std::collections::{HashMap, VecDeque};
use std::sync::{Mutex, PoisonError};

use crate::{
    Directory, OrganizerEntry, PublicKey, RelayId, Round, Selection, Shard, SignedDirectory,
};

/// A relay deals with this many at once.
const KEPT_ROUNDS: usize = 4;

#[derive(Debug)]
pub(crate) struct Index {
    selection: Selection,
    /// Each key's place among the organizers.
    organizers: HashMap<PublicKey, usize>,
    /// For the rounds that were last new.
    shuffles: Mutex<VecDeque<(Round, Vec<usize>)>>,
}

impl Index {
    pub fn new(directory: &Directory) -> Self {
        let keys = directory.organizers.iter().map(|it| it.card.signing);
        Self {
            selection: directory.selection(),
            organizers: keys.zip(0..).collect(),
            shuffles: Mutex::default(),
        }
    }
}

impl SignedDirectory {
    pub fn selection(&self) -> Selection {
        self.index.selection
    }

    pub fn organizer_with_key(&self, key: &PublicKey) -> Option<&OrganizerEntry> {
        Some(&self.organizers[*self.index.organizers.get(key)?])
    }

    pub fn candidates(&self, shard: Shard, round: Round) -> Vec<RelayId> {
        let mut kept = (self.index.shuffles.lock()).unwrap_or_else(PoisonError::into_inner);
        let place = kept.iter().position(|it| it.0 == round).unwrap_or_else(|| {
            kept.truncate(KEPT_ROUNDS - 1);
            kept.push_front((round, self.shuffle(round)));
            0
        });
        self.candidates_in(&kept[place].1, shard)
    }
}
