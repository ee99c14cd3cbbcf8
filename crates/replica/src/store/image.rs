//! What a replica must find again when it starts.

use serde::{Deserialize, Serialize};

use crate::chain::Chain;
use crate::lock::Pledges;
use crate::log::{Entry, Log};
use crate::recovery::Trust;
use crate::starts::Incarnations;

/// What a replica must remember besides its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Promises {
    pub term: u64,
    pub incarnations: Incarnations,
    /// A store that is opened lowers this to what it can vouch for.
    pub trust: Trust,
    pub pledges: Pledges,
}

/// All that a replica starts from. There is no vote: a starting replica counts it as spent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Image {
    pub promises: Promises,
    pub commit: u64,
    pub log: Log,
}

/// One atomic change to an [`Image`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub promises: Promises,
    pub commit: u64,
    /// `entries` replace everything after this index.
    pub after: u64,
    pub entries: Vec<Entry>,
}

impl Image {
    pub fn founding(chain: Chain) -> Self {
        Self {
            promises: Promises {
                term: chain.applied.term,
                trust: Trust::Unproven,
                ..Promises::default()
            },
            commit: chain.applied.index,
            log: Log::starting_at(chain),
        }
    }

    #[cfg(test)]
    pub fn lost() -> Self {
        Self::default()
    }

    pub fn trust_at_most(&mut self, trust: Trust) {
        self.promises.trust = self.promises.trust.min(trust);
    }

    pub fn accepts(&self, update: &Update) -> bool {
        (self.log.base.applied.index..=self.log.last().index).contains(&update.after)
    }

    pub fn apply(&mut self, update: Update) {
        (self.promises, self.commit) = (update.promises, update.commit);
        self.log.replace_after(update.after, update.entries);
    }
}
