//! When a replica may sign a page that its leader has called committed.
//!
//! **A quorum is more than half of an even number of seats.** Any two share two seats, so one liar decides
//! nothing. Each replica of the page before has a seat. A page is agreed once a quorum has [locked](crate::lock)
//! it or, among an odd number, **confirmed** it. A confirmation is never taken back.
//!
//! An odd number of replicas get one **spare seat**, which most of the shard's [witnesses](crate::witness)
//! fill. A bare majority must publish even if it reaches nobody else, so after [`ALONE_MS`] the spare seat's
//! silence counts as its word. A fork then takes a liar that also keeps honest relays from hearing each
//! other. This is the bound of cross fault tolerance (Liu et al., "XFT", OSDI 2016).

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{Directories, Directory, Hash, RelayId, Shard, SignedDirectory};

use crate::chain::Chain;
use crate::membership::majority;
use crate::witness::witnesses;

pub(crate) const ALONE_MS: u64 = 2_000;
/// From then on, the time that each page leaves for a contradiction to arrive.
const OBJECTION_MS: u64 = 300;

/// Whether so many replicas hold every seat themselves, so that any two of their majorities share an honest one.
pub(crate) fn fill_all_seats(replicas: impl Into<usize>) -> bool {
    replicas.into().is_multiple_of(2)
}

/// Among three a liar and any one other are a majority, so locks would only cost time.
pub(crate) fn have_locks(replicas: usize) -> bool {
    !matches!(replicas, 1 | 3)
}

/// Whether a swap to `successors` must wait for a certified page that names them, where the `last` such page
/// names this version. With no spare seat, only its replicas can settle the next.
pub(crate) fn must_keep_seats(last: &Directory, shard: Shard, successors: &[RelayId]) -> bool {
    let replicas = last.replicas(shard);
    fill_all_seats(replicas.len()) && replicas.iter().any(|id| !successors.contains(id))
}

/// The version whose replicas have the seats for the next page of `chain`, which has `named` for its own.
pub(crate) fn seats_after<'a>(
    chain: &Chain,
    named: &'a SignedDirectory,
    directories: &'a Directories,
) -> &'a SignedDirectory {
    // Rivals for the first page have only version 1 in common.
    let version = chain.directory.max(u32::from(chain.next_page == 0));
    directories.version(version).unwrap_or(named)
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
    words: BTreeMap<RelayId, bool>,
    /// Those whose word for it is final.
    confirmed: BTreeSet<RelayId>,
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
            words: BTreeMap::new(),
            confirmed: BTreeSet::new(),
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

    pub fn has_locks(&self) -> bool {
        have_locks(self.replicas().len())
    }

    pub fn has_the_seats_of(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.replicas(), other.replicas());
        ours.len() == theirs.len() && ours.iter().all(|it| theirs.contains(it))
    }

    /// How many seats must lock or confirm the page.
    pub fn quorum(&self) -> usize {
        let replicas = self.replicas().len();
        majority(replicas.next_multiple_of(2)).min(replicas)
    }

    pub fn note_word(&mut self, replica: RelayId, agrees: bool) {
        self.words.insert(replica, agrees);
    }

    pub fn note_confirmation(&mut self, replica: RelayId, agrees: bool) {
        self.note_word(replica, agrees);
        self.confirmed.extend(agrees.then_some(replica));
    }

    /// The witnesses to ask now, if they have a seat to fill.
    pub fn ask_witnesses(&mut self, now_ms: u64) -> Vec<RelayId> {
        if !self.has_spare_seat() {
            return Vec::new();
        }
        self.asked_ms.get_or_insert(now_ms);
        witnesses(&self.before, self.shard)
    }

    pub fn has_asked_witnesses(&self) -> bool {
        self.asked_ms.is_some()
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
        let mut words = self.words.values().chain(self.vouchers.values());
        if self.confirmations(&self.before) + usize::from(spare) >= self.quorum() || is_seconded {
            Verdict::Agreed
        } else if self.asked_ms.is_some_and(|it| now_ms - it >= OBJECTION_MS)
            && self.confirmations(named) >= named.settings.majority()
            && words.all(|agrees| *agrees)
        {
            Verdict::Unopposed
        } else {
            Verdict::Open
        }
    }

    /// Whether a majority of its seats or of its signers is for it, and at most one seat is against it.
    pub fn is_favoured(&self, named: &Directory) -> bool {
        let has_majority = |it: &Directory| self.saying(it, true).count() >= it.settings.majority();
        (has_majority(&self.before) || has_majority(named))
            && self.saying(&self.before, false).count() <= 1
    }

    fn confirmations(&self, directory: &Directory) -> usize {
        let is_final = |it: &&RelayId| self.confirmed.contains(it);
        self.saying(directory, true).filter(is_final).count()
    }

    fn saying<'a>(&self, of: &'a Directory, word: bool) -> impl Iterator<Item = &'a RelayId> {
        let replicas = of.replicas(self.shard).iter();
        replicas.filter(move |it| self.words.get(it) == Some(&word))
    }
}
