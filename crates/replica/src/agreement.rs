//! When a replica may sign a page that its leader has called committed. There is one rule for all sizes:
//!
//! **A page is agreed once more than half of an even number of seats have confirmed it.** Any two such sets
//! share two seats, so one liar decides nothing. Each replica of the page before has a seat.
//!
//! An odd number of replicas get one **spare seat**, which most of the shard's [witnesses](crate::witness)
//! fill. A bare majority must publish even if it reaches nobody else, so after [`ALONE_MS`] the spare seat's
//! silence counts as its word. A fork then takes a liar that also keeps honest relays from hearing each
//! other. This is the bound of cross fault tolerance (Liu et al., "XFT", OSDI 2016).

use std::collections::BTreeMap;

use lantern_protocol::{Directory, Hash, RelayId, Shard, SignedDirectory};

use crate::membership::majority;
use crate::witness::witnesses;

pub(crate) const ALONE_MS: u64 = 2_000;
/// From then on, the time that each page leaves for a contradiction to arrive.
const OBJECTION_MS: u64 = 300;

/// Whether so many replicas hold every seat themselves, so that any two of their majorities share an honest one.
pub(crate) fn fill_all_seats(replicas: impl Into<usize>) -> bool {
    replicas.into().is_multiple_of(2)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Agreed,
    /// It lacks only the spare seat, and nobody has objected in time.
    Unopposed,
    Open,
}

pub(crate) struct Agreement {
    /// Of the round's heads and receipt.
    pub hash: Hash,
    /// The version that the page before names, and so the one that rival pages have in common.
    pub before: SignedDirectory,
    shard: Shard,
    /// Whether each relay's latest word is for this page.
    confirmations: BTreeMap<RelayId, bool>,
    vouchers: BTreeMap<RelayId, bool>,
    /// When the witnesses were first asked.
    asked_ms: Option<u64>,
}

impl Agreement {
    pub fn new(hashes: &[Hash], before: SignedDirectory, shard: Shard) -> Self {
        Self {
            hash: Hash::of(&Vec::from_iter(hashes.iter().map(|hash| &hash.0[..]))),
            before,
            shard,
            confirmations: BTreeMap::new(),
            vouchers: BTreeMap::new(),
            asked_ms: None,
        }
    }

    pub fn replicas(&self) -> &[RelayId] {
        self.before.replicas(self.shard)
    }

    pub fn has_spare_seat(&self) -> bool {
        !fill_all_seats(self.replicas().len())
    }

    /// How many seats must confirm the page.
    pub fn quorum(&self) -> usize {
        let replicas = self.replicas().len();
        majority(replicas.next_multiple_of(2)).min(replicas)
    }

    pub fn note_confirmation(&mut self, replica: RelayId, agrees: bool) {
        self.confirmations.insert(replica, agrees);
    }

    /// The witnesses to ask now, if they have a seat to fill.
    pub fn ask_witnesses(&mut self, now_ms: u64) -> Vec<RelayId> {
        if !self.has_spare_seat() {
            return Vec::new();
        }
        self.asked_ms.get_or_insert(now_ms);
        witnesses(&self.before, self.shard)
    }

    pub fn note_voucher(&mut self, witness: RelayId, hash: Hash) {
        if self.has_spare_seat() && witnesses(&self.before, self.shard).contains(&witness) {
            self.vouchers.insert(witness, hash == self.hash);
        }
    }

    /// `named` is the page's own version.
    pub fn verdict(
        &self,
        named: &Directory,
        has_signed: impl Fn(&RelayId) -> bool,
        now_ms: u64,
    ) -> Verdict {
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::SignsAtOnce) {
            return Verdict::Agreed;
        }
        let vouched = self.vouchers.values().filter(|agrees| **agrees).count();
        let spare = vouched > 0 && vouched > witnesses(&self.before, self.shard).len() / 2;
        // One of two signers is honest, and has heard a quorum unless it took silence for a word.
        let signers = self.replicas().iter().filter(|it| has_signed(it));
        let is_seconded = !self.has_spare_seat() && signers.count() >= 2;
        let mut words = self.confirmations.values().chain(self.vouchers.values());
        if self.count(&self.before, true) + usize::from(spare) >= self.quorum() || is_seconded {
            Verdict::Agreed
        } else if self.asked_ms.is_some_and(|it| now_ms - it >= OBJECTION_MS)
            && self.count(named, true) >= named.settings.majority()
            && words.all(|agrees| *agrees)
        {
            Verdict::Unopposed
        } else {
            Verdict::Open
        }
    }

    /// Whether so many have another page that this one cannot have a majority.
    pub fn is_outvoted(&self) -> bool {
        2 * self.count(&self.before, false) >= self.replicas().len()
    }

    /// Whether its signers, should it ever be certified, would hold enough seats to stop a rival.
    pub fn is_settled_by_signers(&self, named: &Directory) -> bool {
        let (seats, signers) = (self.replicas(), named.replicas(self.shard));
        !self.has_spare_seat()
            && signers.len() == seats.len()
            && signers.iter().all(|it| seats.contains(it))
    }

    fn count(&self, directory: &Directory, word: bool) -> usize {
        let says_so = |replica: &&RelayId| self.confirmations.get(replica) == Some(&word);
        directory
            .replicas(self.shard)
            .iter()
            .filter(says_so)
            .count()
    }
}
