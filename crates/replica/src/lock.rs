//! Deciding a page before anyone signs it, since a signature names no term and cannot be taken back.
//!
//! 1. In each term a replica **backs** at most one page of each number, and signs that word.
//! 2. With a quorum's backing in that term it syncs a **lock**, which holds their signatures, and says so.
//! 3. A quorum's locks of one term **decide** the page.
//!
//! A replica keeps a locked page, and so backs no rival, until it is shown a rival's lock of a later term.
//! Any two quorums share an honest replica, so a decided page has no such rival. This is the rule of Buchman,
//! Kwon and Milosevic's Tendermint, with Raft's terms for its rounds. journal/locks.md has the whole argument.

use std::collections::BTreeMap;

use lantern_protocol::{Hash, Identity, RelayId, Shard, Signature};
use serde::{Deserialize, Serialize};

use crate::agreement::Agreement;
use crate::chain::Chain;
use crate::encoding::encode;
use crate::membership::majority;

const PURPOSE: &str = "lantern replica backs";

/// What is backed: the page of this `hash`, its entry's place and the voters. Replicas that agreed only on
/// the page might be unable to share another entry.
pub(crate) fn digest(shard: Shard, hash: Hash, after: &Chain) -> Hash {
    let log = (shard, after.repaired_by, after.applied, &after.membership);
    Hash::of(&[&hash.0, &encode(&log)])
}

/// Some replicas' word for one page in one term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backing {
    pub number: u64,
    pub term: u64,
    pub digest: Hash,
    pub signatures: BTreeMap<RelayId, Signature>,
}

/// Of two rival locks, the lower gives way.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// Three of five. It decides nothing, so any order will do.
    BareMajority(u64, [u8; 32]),
    Quorum(u64),
}

impl Backing {
    pub fn new(number: u64, term: u64, digest: Hash) -> Self {
        Self {
            number,
            term,
            digest,
            signatures: BTreeMap::new(),
        }
    }

    pub fn sign(&self, identity: &Identity) -> Signature {
        identity.sign(PURPOSE, &self.statement())
    }

    /// Drops the signatures that are false, or of no seat.
    pub fn verify(&mut self, seats: &Agreement) {
        let statement = self.statement();
        self.signatures.retain(|id, signature| {
            seats.replicas().contains(id)
                && (seats.before.relay(*id))
                    .is_some_and(|it| it.card.signing.verifies(PURPOSE, &statement, signature))
        });
    }

    /// Its signatures must have been verified.
    pub fn rank(&self, seats: &Agreement) -> Option<Rank> {
        match self.signatures.len() {
            count if count >= seats.quorum() => Some(Rank::Quorum(self.term)),
            count => (count >= majority(seats.replicas().len()))
                .then_some(Rank::BareMajority(self.term, self.digest.0)),
        }
    }

    fn statement(&self) -> Vec<u8> {
        encode(&(self.number, self.term, self.digest))
    }
}

/// What a replica says of a page that it backs. It passes on all the signatures that it has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stand {
    pub backing: Backing,
    pub is_locked: bool,
}

impl Stand {
    /// It only rises, though messages may overtake each other.
    pub fn step(&self) -> (u64, bool) {
        (self.backing.term, self.is_locked)
    }
}

/// Who has backed and locked one page.
pub(crate) struct Ballot {
    number: u64,
    pub digest: Hash,
    /// Each seat's of its latest term, verified.
    signatures: BTreeMap<RelayId, (u64, Signature)>,
    /// Each replica's latest [`Stand::step`], and whether that is for this page.
    steps: BTreeMap<RelayId, ((u64, bool), bool)>,
}

impl Ballot {
    pub fn new(number: u64, digest: Hash) -> Self {
        Self {
            number,
            digest,
            signatures: BTreeMap::new(),
            steps: BTreeMap::new(),
        }
    }

    pub fn back(&mut self, (me, identity): (RelayId, &Identity), term: u64, seats: &Agreement) {
        self.steps.insert(me, ((term, false), true));
        if seats.replicas().contains(&me) {
            let signature = Backing::new(self.number, term, self.digest).sign(identity);
            self.signatures.insert(me, (term, signature));
        }
    }

    pub fn note_own_lock(&mut self, me: RelayId, term: u64) {
        self.steps.insert(me, ((term, true), true));
    }

    /// Returns whether the peer's latest word is for this page.
    pub fn hear(&mut self, peer: RelayId, stand: Stand, seats: &Agreement) -> bool {
        let word = (stand.step(), stand.backing.digest == self.digest);
        let latest = self.steps.entry(peer).or_insert(word);
        if word.0 >= latest.0 {
            *latest = word;
        }
        let (mut backing, term) = (stand.backing, word.0.0);
        let is_news = |id: &RelayId| self.signatures.get(id).is_none_or(|it| it.0 < term);
        backing.signatures.retain(|id, _| word.1 && is_news(id));
        backing.verify(seats);
        let news = backing.signatures.into_iter();
        (self.signatures).extend(news.map(|(id, it)| (id, (term, it))));
        latest.1
    }

    /// The last term in which `replica` backed this page, and whether it has locked it then.
    pub fn step_of(&self, replica: RelayId) -> Option<(u64, bool)> {
        self.steps.get(&replica).filter(|it| it.1).map(|it| it.0)
    }

    /// Whether `replica` is for this page or for a rival, if it has spoken in `term`.
    pub fn word_of(&self, replica: RelayId, term: u64) -> Option<bool> {
        let word = self.steps.get(&replica).filter(|it| it.0.0 == term);
        word.map(|it| it.1)
    }

    pub fn backing(&self, term: u64) -> Backing {
        let of_term = self.signatures.iter().filter(|(_, it)| it.0 == term);
        Backing {
            signatures: of_term.map(|(id, it)| (*id, it.1)).collect(),
            ..Backing::new(self.number, term, self.digest)
        }
    }

    pub fn stand_of(&self, me: RelayId) -> Option<Stand> {
        let (term, is_locked) = self.step_of(me)?;
        let backing = self.backing(term);
        Some(Stand { backing, is_locked })
    }

    /// The term in which a quorum has locked it.
    pub fn decided_in(&self, seats: &Agreement) -> Option<u64> {
        let steps = || seats.replicas().iter().filter_map(|it| self.step_of(*it));
        let is_decisive = |step: &(u64, bool)| {
            step.1 && steps().filter(|it| it == step).count() >= seats.quorum()
        };
        steps().find(is_decisive).map(|it| it.0)
    }
}

/// What a replica must remember of its words on pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledges {
    /// Up to this entry it keeps its log, whatever lock it is shown.
    pub index: u64,
    /// By their entries' indexes.
    pub locks: BTreeMap<u64, Backing>,
    /// In this term it has dropped pages that it may have backed, so it backs none before this number.
    pub spent: (u64, u64),
}

impl Pledges {
    pub fn up_to(index: u64) -> Self {
        Self {
            index,
            ..Self::default()
        }
    }

    /// The last entry that a leader's word cannot take away.
    pub fn kept(&self) -> u64 {
        #[cfg(test)]
        if crate::planted::has(crate::planted::Bug::DropsLocks) {
            return self.index;
        }
        (self.locks.keys().copied()).fold(self.index, u64::max)
    }

    /// For a log that is to end at `index`.
    pub fn cut_at(mut self, index: u64) -> Self {
        self.locks.retain(|it, _| *it <= index);
        self.index = self.index.min(index);
        self
    }

    /// The locks on pages before `unarchived` are needed no more, and become part of the pledge.
    pub fn lock(&mut self, index: u64, backing: Backing, unarchived: u64) {
        let done = self.locks.extract_if(.., |_, it| it.number < unarchived);
        self.index = done.map(|it| it.0).fold(self.index, u64::max);
        self.locks.insert(index, backing);
    }
}
