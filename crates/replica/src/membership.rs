//! Who belongs to the Raft group, and the steps by which that follows the directory.
//!
//! A newcomer is first a learner. Once it holds the log and the archive, joint consensus swaps the
//! whole voter set (Ongaro and Ousterhout, section 6), so a shard never has fewer voters.

use lantern_protocol::RelayId;
use raft::eraftpb::{
    ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, ConfState,
};
use serde::{Deserialize, Serialize};

/// Far more than two voter sets and their learners.
const MAX_MEMBERS: usize = 64;

pub(crate) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

/// Raft reserves id 0.
pub(crate) fn raft_id(relay: RelayId) -> u64 {
    u64::from(relay.0) + 1
}

pub(crate) fn relay_id(raft_id: u64) -> Option<RelayId> {
    raft_id.checked_sub(1)?.try_into().ok().map(RelayId)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The directory version that `voters` came from. It never falls.
    pub version: u32,
    pub voters: Vec<RelayId>,
    /// The previous voters, whose majority also counts until the swap is finished.
    pub outgoing: Vec<RelayId>,
    pub learners: Vec<RelayId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    AddLearner(RelayId),
    DropLearner(RelayId),
    BeginSwap { version: u32, voters: Vec<RelayId> },
    FinishSwap,
}

impl Membership {
    pub fn founding(version: u32, voters: Vec<RelayId>) -> Self {
        Self {
            version,
            voters,
            ..Self::default()
        }
    }

    pub fn votes(&self, relay: RelayId) -> bool {
        self.voters.contains(&relay) || self.outgoing.contains(&relay)
    }

    pub fn includes(&self, relay: RelayId) -> bool {
        self.votes(relay) || self.learners.contains(&relay)
    }

    /// May name a relay twice during a swap.
    pub fn everyone(&self) -> impl Iterator<Item = RelayId> {
        self.voters
            .iter()
            .chain(&self.outgoing)
            .chain(&self.learners)
            .copied()
    }

    /// Of the voters, and of those that a swap has yet to let go.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        [self.voters.len(), self.outgoing.len()].into_iter()
    }

    pub fn is_bounded(&self) -> bool {
        self.everyone().count() <= MAX_MEMBERS
    }

    /// Whether Raft can take this as a configuration.
    pub fn is_well_formed(&self) -> bool {
        [&self.voters, &self.outgoing, &self.learners]
            .iter()
            .all(|set| is_distinct(set))
            && self.is_bounded()
            && !self.voters.is_empty()
            && !self.learners.iter().any(|&learner| self.votes(learner))
    }

    /// The next step towards `voters`, with `wanted` as learners meanwhile, of whom the directory has
    /// `coming` now or later. `ready` says whether a relay may be given a vote now.
    pub fn next_change(
        &self,
        (version, voters): (u32, &[RelayId]),
        (wanted, coming): (&[RelayId], &[RelayId]),
        ready: impl Fn(RelayId) -> bool,
    ) -> Option<Change> {
        if !self.outgoing.is_empty() {
            return Some(Change::FinishSwap);
        }
        if let Some(&newcomer) = wanted.iter().find(|&&id| !self.includes(id)) {
            return Some(Change::AddLearner(newcomer));
        }
        if let Some(&unwanted) = self.learners.iter().find(|id| !wanted.contains(id)) {
            return Some(Change::DropLearner(unwanted));
        }
        // A learner whose step was undone is wanted until the voters are of a later version.
        let differs = voters.len() != self.voters.len()
            || voters.iter().any(|&id| !self.votes(id))
            || self.learners.iter().any(|id| !coming.contains(id));
        let newcomers_ready = voters.iter().all(|&id| self.votes(id) || ready(id));
        let quorum_ready = voters.iter().filter(|&&id| ready(id)).count() >= majority(voters.len());
        (version > self.version && differs && newcomers_ready && quorum_ready).then(|| {
            Change::BeginSwap {
                version,
                voters: voters.to_vec(),
            }
        })
    }

    /// Applies a committed change and returns it in Raft's terms. Every replica ignores a change
    /// that does not fit.
    pub fn apply(&mut self, change: &Change) -> Option<ConfChangeV2> {
        let mut conf = ConfChangeV2::default();
        let mut push = |change_type, relay| {
            let node_id = raft_id(relay);
            conf.changes.push(ConfChangeSingle {
                change_type,
                node_id,
                ..Default::default()
            });
        };
        match (change, !self.outgoing.is_empty()) {
            (&Change::AddLearner(relay), false) if !self.includes(relay) => {
                self.learners.push(relay);
                push(ConfChangeType::AddLearnerNode, relay);
            }
            (&Change::DropLearner(relay), false) if self.learners.contains(&relay) => {
                self.learners.retain(|&id| id != relay);
                push(ConfChangeType::RemoveNode, relay);
            }
            (Change::BeginSwap { version, voters }, false)
                if *version > self.version && !voters.is_empty() && is_distinct(voters) =>
            {
                self.version = *version;
                self.outgoing = std::mem::replace(&mut self.voters, voters.clone());
                self.learners.retain(|id| !voters.contains(id));
                for &relay in voters {
                    push(ConfChangeType::AddNode, relay);
                }
                for &relay in self.outgoing.iter().filter(|id| !voters.contains(id)) {
                    push(ConfChangeType::RemoveNode, relay);
                }
                conf.transition = ConfChangeTransition::Explicit;
            }
            (Change::FinishSwap, true) => self.outgoing.clear(),
            _ => return None,
        }
        Some(conf)
    }

    pub fn to_raft(&self) -> ConfState {
        let ids = |set: &[RelayId]| set.iter().copied().map(raft_id).collect();
        ConfState {
            voters: ids(&self.voters),
            voters_outgoing: ids(&self.outgoing),
            learners: ids(&self.learners),
            ..ConfState::default()
        }
    }
}

fn is_distinct(set: &[RelayId]) -> bool {
    set.iter().collect::<std::collections::BTreeSet<_>>().len() == set.len()
}
