//! When a replica may sign a page that its leader has called committed.
//!
//! Replicas first **confirm** to each other what they have committed, once for each page number, and
//! sign only when no other page of that number can be certified.
//!
//! Two majorities of an even number share an honest replica, so there a majority's confirmations settle it, and
//! nothing less does. One that cannot hear them all learns of them from two replicas' signatures.
//! Two majorities of an odd number may share only a leader that lies, so there:
//!
//! * One more than a majority has confirmed it. The rest and the liar are then too few.
//! * Or a majority has, and so has a majority of the shard's [witnesses](crate::witness).
//!
//! A majority alone must still be able to publish. So such a replica that has had neither for
//! [`ALONE_MS`] signs on a majority's word, unless anyone has contradicted it. A fork then takes a
//! liar that also keeps honest relays from hearing each other. This is the bound of cross fault
//! tolerance (Liu et al., "XFT", OSDI 2016).

use std::collections::BTreeMap;

use lantern_protocol::{Directory, Hash, RelayId, Shard, SignedDirectory};

use crate::witness::witnesses;

pub(crate) const ALONE_MS: u64 = 2_000;
/// From then on, the time that each page leaves for a contradiction to arrive.
const OBJECTION_MS: u64 = 300;

/// Whether any two majorities share two replicas.
pub(crate) fn excludes_forks(directory: &Directory) -> bool {
    directory.settings.replicas.is_multiple_of(2)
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
    pub asked_ms: Option<u64>,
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

    pub fn note_confirmation(&mut self, replica: RelayId, agrees: bool) {
        self.confirmations.insert(replica, agrees);
    }

    pub fn note_voucher(&mut self, witness: RelayId, hash: Hash) {
        if witnesses(&self.before, self.shard).contains(&witness) {
            self.vouchers.insert(witness, hash == self.hash);
        }
    }

    /// How many replicas can settle a page without the witnesses.
    pub fn large_quorum(&self) -> usize {
        let replicas = usize::from(self.before.settings.replicas);
        (replicas.div_ceil(2) + 1).min(replicas)
    }

    /// Whether one liar cannot get a rival certified, whatever it does to the network.
    pub fn is_certain(&self) -> bool {
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::SignsAtOnce) {
            return true;
        }
        let confirmed = self.confirmed(&self.before);
        let vouched = self.vouchers.values().filter(|agrees| **agrees).count();
        confirmed >= self.large_quorum()
            || confirmed >= self.before.settings.majority()
                && vouched > 0
                && vouched > witnesses(&self.before, self.shard).len() / 2
    }

    /// Whether two of an even number have signed. One of them is honest, so a majority has confirmed the page.
    /// Among an odd number it may have signed for want of an objection, which shows nothing.
    pub fn is_seconded(&self, has_signed: impl Fn(&RelayId) -> bool) -> bool {
        let replicas = self.before.replicas(self.shard).iter();
        excludes_forks(&self.before) && replicas.filter(|it| has_signed(it)).count() >= 2
    }

    /// Whether a majority of `named`'s replicas has confirmed it, and nobody has objected in time.
    pub fn is_unopposed(&self, named: &SignedDirectory, now_ms: u64) -> bool {
        let mut words = self.confirmations.values().chain(self.vouchers.values());
        !excludes_forks(&self.before)
            && self
                .asked_ms
                .is_some_and(|asked_ms| now_ms - asked_ms >= OBJECTION_MS)
            && self.confirmed(named) >= named.settings.majority()
            && words.all(|agrees| *agrees)
    }

    /// Whether so many have another page that this one cannot have a majority.
    pub fn is_outvoted(&self) -> bool {
        let replicas = self.before.replicas(self.shard);
        let opposed = replicas
            .iter()
            .filter(|it| self.confirmations.get(it) == Some(&false));
        2 * opposed.count() >= replicas.len()
    }

    /// Whether its signers, should it ever be certified, would be enough to stop a rival.
    pub fn may_be_retracted(&self, named: &Directory) -> bool {
        let replicas = self.before.replicas(self.shard);
        excludes_forks(&self.before)
            && excludes_forks(named)
            && named
                .replicas(self.shard)
                .iter()
                .all(|it| replicas.contains(it))
    }

    fn confirmed(&self, directory: &SignedDirectory) -> usize {
        let agrees = |replica: &&RelayId| self.confirmations.get(replica) == Some(&true);
        directory.replicas(self.shard).iter().filter(agrees).count()
    }
}
