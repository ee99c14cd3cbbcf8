//! The Raft log: a [`Chain`] and the few entries after it, all in memory.

use raft::eraftpb::{self, EntryType, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use crate::chain::{Chain, Command};
use crate::encoding::encode;
use crate::membership::Membership;
use crate::position::Position;
use crate::proposal::Proposal;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub term: u64,
    pub command: Command,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Log {
    pub base: Chain,
    entries: Vec<Entry>,
}

impl Entry {
    pub fn at(&self, index: u64) -> Position {
        let term = self.term;
        Position { term, index }
    }

    pub fn proposal(&self) -> Option<&Proposal> {
        self.command.proposal()
    }

    /// Raft reads the type, to hold back elections during a change, and never the data.
    pub fn to_raft(&self, index: u64) -> eraftpb::Entry {
        let entry_type = match self.command {
            Command::Membership(_) => EntryType::EntryConfChangeV2,
            _ => EntryType::EntryNormal,
        };
        let data = encode(&self.command).into();
        eraftpb::Entry {
            entry_type,
            term: self.term,
            index,
            data,
            ..Default::default()
        }
    }

    pub fn from_raft(entry: &eraftpb::Entry) -> Self {
        let command = match entry.data.is_empty() {
            true => Command::Nothing,
            false => postcard::from_bytes(&entry.data).expect("`to_raft` encoded it"),
        };
        Self {
            term: entry.term,
            command,
        }
    }
}

impl Chain {
    pub fn to_raft(&self, membership: &Membership) -> Snapshot {
        let mut snapshot = Snapshot {
            data: encode(self).into(),
            ..Snapshot::default()
        };
        let metadata = snapshot.mut_metadata();
        (metadata.term, metadata.index) = (self.applied.term, self.applied.index);
        metadata.set_conf_state(membership.to_raft());
        snapshot
    }

    pub fn from_raft(snapshot: &Snapshot) -> Self {
        postcard::from_bytes(&snapshot.data).expect("`to_raft` encoded it")
    }
}

impl Log {
    pub fn starting_at(base: Chain) -> Self {
        Self {
            base,
            entries: Vec::new(),
        }
    }

    pub fn last(&self) -> Position {
        let base = self.base.applied;
        let index = base.index + self.entries.len() as u64;
        self.entries.last().map_or(base, |entry| Position {
            term: entry.term,
            index,
        })
    }

    /// The entries after `index`.
    pub fn after(&self, index: u64) -> &[Entry] {
        let skipped = index.saturating_sub(self.base.applied.index) as usize;
        self.entries.get(skipped..).unwrap_or_default()
    }

    pub fn proposals_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.after(index).iter().filter_map(Entry::proposal)
    }

    /// Puts `entries` after the entry at `index`, in place of whatever was there.
    pub fn replace_after(&mut self, index: u64, entries: Vec<Entry>) {
        self.entries
            .truncate((index - self.base.applied.index) as usize);
        self.entries.extend(entries);
    }

    /// Drops the entries that `base` has applied.
    pub fn compact(&mut self, base: Chain) {
        self.entries
            .drain(..(base.applied.index - self.base.applied.index) as usize);
        self.base = base;
    }
}

impl raft::Storage for Log {
    /// The node loads the term, vote and commit index itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(
            HardState::default(),
            self.base.membership.to_raft(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.applied.index {
            return Err(StorageError::Compacted.into());
        }
        let (max_bytes, mut bytes) = (max_bytes.into().unwrap_or(u64::MAX), 0);
        let entries = (low..high)
            .zip(self.after(low - 1))
            .map(|(index, entry)| entry.to_raft(index));
        let within_limit = entries.take_while(|entry| {
            bytes += entry.data.len() as u64;
            bytes <= max_bytes || entry.index == low
        });
        Ok(within_limit.collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.base.applied.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.base.applied.term),
            Some(_) => Ok(self
                .after(index - 1)
                .first()
                .ok_or(StorageError::Unavailable)?
                .term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.applied.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Ok(self.base.to_raft(&self.base.membership))
    }
}
