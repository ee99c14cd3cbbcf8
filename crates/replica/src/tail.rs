//! The end of one replica's log, as it is shown to another whose log cannot be joined to it.

use lantern_protocol::Hash;
use serde::{Deserialize, Serialize};

use crate::agreement::{Agreement, seats_after};
use crate::chain::{Chain, Command};
use crate::lock::{Backing, Rank, digest};
use crate::log::Log;
use crate::setup::Setup;

/// More than any log holds between its last certified page and its last lock.
const MAX_ENTRIES: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tail {
    /// From the sender's last page in the archive to its last lock.
    pub log: Log,
    pub locks: Vec<Backing>,
}

/// A page that a tail's entries make.
pub(crate) struct Shown {
    pub hash: Hash,
    pub digest: Hash,
    pub after: Chain,
    /// Verified.
    pub lock: Option<(Rank, Backing)>,
}

impl Tail {
    pub fn is_well_formed(&self) -> bool {
        let (base, entries) = (self.log.base.applied, self.log.after(0));
        let terms = entries.iter().map(|it| it.term);
        base.is_entry()
            && entries.len() <= MAX_ENTRIES
            && self.locks.len() <= entries.len()
            && [base.term].into_iter().chain(terms).is_sorted()
    }

    /// Its pages in order, as far as their directories are known.
    pub fn pages(&self, setup: &Setup) -> impl Iterator<Item = Shown> {
        let mut chain = self.log.base.clone();
        let entries = self.log.after(0).iter().zip(chain.applied.index + 1..);
        let applied = entries.map_while(move |(entry, index)| {
            chain.applied = entry.at(index);
            if let Command::Membership(change) = &entry.command {
                chain.membership.apply(change);
            }
            let Some(proposal) = entry.proposal() else {
                return Some(None);
            };
            let named = setup.directories.version(proposal.directory)?;
            let before = seats_after(&chain, named, &setup.directories).clone();
            let committed = chain.publish(&entry.command, named, setup.shard, u64::MAX);
            let seats = committed.map(|it| Agreement::new(&it.hashes, before, setup.shard));
            Some(seats.map(|it| self.show(setup, &it, chain.clone())))
        });
        applied.flatten()
    }

    fn show(&self, setup: &Setup, seats: &Agreement, after: Chain) -> Shown {
        let page = (after.next_page - 1, digest(setup.shard, seats.hash, &after));
        let claimed = self.locks.iter().find(|it| (it.number, it.digest) == page);
        let lock = claimed.cloned().and_then(|mut it| {
            it.verify(seats);
            Some((it.rank(seats)?, it))
        });
        Shown {
            hash: seats.hash,
            digest: page.1,
            after,
            lock,
        }
    }
}
