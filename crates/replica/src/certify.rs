//! Committed rounds on their way to the archive, in page order.
//!
//! Before it gives a word that must stand, a replica syncs a **pledge**: the index up to which it keeps its
//! log whatever it is told. That word is usually the signature, and until then the page may be taken back.
//! Where the signers are not those who hold the seats, it is the confirmation. With a spare seat there is no
//! pledge, since the witnesses keep nothing on disk.

use std::collections::BTreeMap;

use lantern_protocol::{Hash, Identity, RelayId, Signature};

use crate::agreement::{ALONE_MS, Agreement, Verdict};
use crate::candidate::{Candidate, Dissent, Stage};
use crate::certified::Certified;
use crate::message::Body;

/// Confirmations and signatures are kept for this many pages that we have not yet seen committed.
const EARLY_PAGES: u64 = 8;
/// Late signatures are still checked for this many pages that have gone to the archive.
const LATE_PAGES: usize = 2;

/// What a peer said of a round before we knew it to be committed.
#[derive(Default)]
struct Early {
    hash: Option<Hash>,
    signatures: Option<Vec<Signature>>,
}

/// Committed rounds that are not yet in the archive.
#[derive(Default)]
pub(crate) struct Certifier {
    waiting: BTreeMap<u64, Candidate>,
    early: BTreeMap<(u64, RelayId), Early>,
    archived: BTreeMap<u64, Candidate>,
    /// Since when no round has been certain.
    alone_since_ms: Option<u64>,
    /// The index that is pledged, or is to be.
    pub pledged: u64,
    pub dissent: Dissent,
}

impl Certifier {
    pub fn new(pledged: u64) -> Self {
        Self {
            pledged,
            ..Self::default()
        }
    }

    /// Takes a round that is committed, and whose entry is on the disk.
    pub fn begin(&mut self, mut waiting: Candidate) {
        let number = waiting.committed.receipt.number.0;
        let early = self.early.extract_if(.., |key, _| key.0 <= number);
        for ((_, peer), early) in early.filter(|(key, _)| key.0 == number) {
            if let Some(hash) = early.hash {
                waiting.hear(peer, hash == waiting.agreement.hash, &mut self.dissent);
            }
            if let Some(signatures) = early.signatures {
                waiting.add(peer, &signatures, &mut self.dissent);
            }
        }
        self.waiting.insert(number, waiting);
    }

    /// Lets every round so far be signed.
    pub fn release(&mut self) {
        self.waiting
            .values_mut()
            .for_each(|waiting| waiting.is_released = true);
    }

    /// Takes each round as far as it can go with the pledge that is on the disk, and returns what to tell the peers.
    pub fn advance(
        &mut self,
        (me, identity): (RelayId, &Identity),
        saved_pledge: u64,
        now_ms: u64,
    ) -> Vec<Body> {
        let (mut words, mut is_first) = (Vec::new(), true);
        let mut pledge = |it: &Candidate| {
            let is_pledged = it.agreement.has_spare_seat() || it.index <= saved_pledge;
            if !is_pledged {
                self.pledged = self.pledged.max(it.index);
            }
            is_pledged
        };
        for (&number, it) in &mut self.waiting {
            if it.stage == Stage::Committed && (it.may_be_retracted() || pledge(it)) {
                it.stage = Stage::Confirmed;
                it.agreement.note_confirmation(me, true);
                let hash = it.agreement.hash;
                words.push(Body::Confirm { number, hash });
            }
            if it.stage == Stage::Confirmed && it.is_released {
                let is_agreed = match it.verdict(now_ms) {
                    Verdict::Agreed => {
                        // Pages are served in order, so a later one is no news for one that still waits.
                        self.alone_since_ms.take_if(|_| is_first);
                        true
                    }
                    Verdict::Unopposed => {
                        now_ms - *self.alone_since_ms.get_or_insert(now_ms) >= ALONE_MS
                    }
                    Verdict::Open => false,
                };
                match is_agreed {
                    true => it.stage = Stage::Agreed,
                    false => is_first &= it.is_certified(),
                }
            }
            if it.stage == Stage::Agreed && pledge(it) {
                let signed = it.sign(me, identity);
                words.extend(signed.map(|signatures| Body::Signatures { number, signatures }));
            }
        }
        words
    }

    /// What we have said of a round that is not yet in the archive.
    pub fn said_of(&self, number: u64, me: RelayId) -> Option<Vec<Body>> {
        let it = self.waiting.get(&number)?;
        let hash = it.agreement.hash;
        let confirmation = (it.stage >= Stage::Confirmed).then_some(Body::Confirm { number, hash });
        let signed = it.signatures_of(me).cloned();
        let signatures = signed.map(|signatures| Body::Signatures { number, signatures });
        Some(confirmation.into_iter().chain(signatures).collect())
    }

    /// Oldest first.
    pub fn waiting(&self) -> impl DoubleEndedIterator<Item = &Candidate> {
        self.waiting.values()
    }

    pub fn agreement(&mut self, number: u64) -> Option<&mut Agreement> {
        Some(&mut self.waiting.get_mut(&number)?.agreement)
    }

    /// `next_page` is the first page that is not committed here.
    pub fn add_confirmation(&mut self, number: u64, peer: RelayId, hash: Hash, next_page: u64) {
        if let Some(waiting) = (self.waiting.get_mut(&number)).or(self.archived.get_mut(&number)) {
            waiting.hear(peer, hash == waiting.agreement.hash, &mut self.dissent);
        } else if let Some(early) = self.early(number, peer, next_page) {
            early.hash = Some(hash);
        }
    }

    pub fn add_signatures(
        &mut self,
        number: u64,
        signer: RelayId,
        signatures: Vec<Signature>,
        next_page: u64,
    ) {
        if let Some(waiting) = (self.waiting.get_mut(&number)).or(self.archived.get_mut(&number)) {
            waiting.add(signer, &signatures, &mut self.dissent);
        } else if let Some(early) = self.early(number, signer, next_page) {
            early.signatures = Some(signatures);
        }
    }

    fn early(&mut self, number: u64, peer: RelayId, next_page: u64) -> Option<&mut Early> {
        let is_near = (next_page..next_page + EARLY_PAGES).contains(&number);
        is_near.then(|| self.early.entry((number, peer)).or_default())
    }

    pub fn wants(&self, number: u64) -> bool {
        (self.waiting.get(&number)).is_some_and(|it| !it.is_certified())
    }

    /// As [`Candidate::add_certified`].
    pub fn add_certified(&mut self, certified: Certified, heads: &[Hash]) -> bool {
        let waiting = self.waiting.get_mut(&certified.number.0);
        waiting.is_some_and(|it| it.add_certified(certified, heads, &mut self.dissent))
    }

    #[cfg(test)]
    pub fn rounds_from(&self, number: u64) -> Vec<lantern_protocol::Round> {
        Vec::from_iter(
            self.waiting
                .range(number..)
                .map(|it| it.1.committed.receipt.round),
        )
    }

    pub fn waiting_below(&self, end: u64) -> u64 {
        self.waiting.range(..end).count() as u64
    }

    /// The oldest round still waiting.
    pub fn oldest(&self) -> Option<u64> {
        self.waiting.keys().next().copied()
    }

    /// The version that the newest waiting round names.
    pub fn newest_directory(&self) -> Option<u32> {
        let (_, waiting) = self.waiting.last_key_value()?;
        Some(waiting.directory.version)
    }

    /// Those who may confirm or sign a waiting round. Some may never have had a vote.
    pub fn awaited_replicas(&self) -> impl Iterator<Item = RelayId> {
        self.waiting.values().flat_map(|it| {
            let shard = it.committed.receipt.shard;
            let confirmers = it.agreement.before.replicas(shard).iter();
            confirmers.chain(it.directory.replicas(shard)).copied()
        })
    }

    pub fn needs_directory_before(&self, version: u32) -> bool {
        self.waiting
            .values()
            .any(|waiting| waiting.directory.version < version)
    }

    /// The oldest rounds, as far as they are certified. They stay until [`Self::forget_before`] passes them.
    pub fn ready(&self) -> impl Iterator<Item = &Candidate> {
        self.waiting().take_while(|it| it.is_certified())
    }

    pub fn forget_before(&mut self, number: u64) {
        self.archived
            .extend(self.waiting.extract_if(..number, |_, _| true));
        while self.archived.len() > LATE_PAGES {
            self.archived.pop_first();
        }
    }

    /// Rounds that have lacked signatures since before `since_ms`, oldest first.
    pub fn overdue(&self, since_ms: u64) -> impl Iterator<Item = u64> {
        let old = self
            .waiting
            .iter()
            .filter(move |(_, waiting)| waiting.since_ms <= since_ms);
        old.map(|(&number, _)| number)
            .filter(|&number| self.wants(number))
    }
}
