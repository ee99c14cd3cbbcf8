//! Committed rounds on their way to the archive, in page order.

use std::collections::BTreeMap;

use lantern_protocol::{Hash, RelayId, Signature};

use crate::agreement::Agreement;
use crate::candidate::{Candidate, Dissent, Stage};
use crate::certified::Certified;
use crate::lock::Stand;
use crate::message::Body;
use crate::steps::{Speaker, Steps};

/// Confirmations and signatures are kept for this many pages that we have not yet seen committed.
const EARLY_PAGES: u64 = 8;
/// Late signatures are still checked for this many pages that have gone to the archive.
const LATE_PAGES: usize = 2;

/// What a peer said of a round before we knew it to be committed.
#[derive(Default)]
struct Early {
    stand: Option<Stand>,
    hash: Option<Hash>,
    signatures: Option<Vec<Signature>>,
}

/// Committed rounds that are not yet in the archive.
#[derive(Default)]
pub(crate) struct Certifier {
    waiting: BTreeMap<u64, Candidate>,
    early: BTreeMap<(u64, RelayId), Early>,
    archived: BTreeMap<u64, Candidate>,
    pub steps: Steps,
    pub dissent: Dissent,
}

impl Certifier {
    pub fn new(steps: Steps) -> Self {
        Self {
            steps,
            ..Self::default()
        }
    }

    /// Takes a round that is committed, and whose entry is on the disk.
    pub fn begin(&mut self, mut waiting: Candidate) {
        let number = waiting.committed.receipt.number.0;
        let early = self.early.extract_if(.., |key, _| key.0 <= number);
        for ((_, peer), early) in early.filter(|(key, _)| key.0 == number) {
            if let Some(stand) = early.stand {
                waiting.hear_stand(peer, stand, &mut self.dissent);
            }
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

    /// As [`Steps::advance`].
    pub fn advance(&mut self, speaker: &Speaker) -> Vec<Body> {
        (self.steps).advance(&mut Vec::from_iter(self.waiting.values_mut()), speaker)
    }

    /// A signature that has brought no certificate since `since_ms` gets a pledge too. It then stands even
    /// if the locks that allowed it were a liar's, and one on a disk that is lost.
    pub fn pledge_signed(&mut self, since_ms: u64) {
        let is_old = |it: &&Candidate| {
            !it.is_certified() && matches!(it.stage, Stage::Signed { at_ms } if at_ms <= since_ms)
        };
        let old = self
            .waiting
            .values()
            .filter(|it| it.agreement.has_locks())
            .rfind(is_old);
        let pledged = &mut self.steps.pledges.index;
        *pledged = old.map_or(0, Candidate::index).max(*pledged);
    }

    /// What we have said of a round that is not yet in the archive.
    pub fn said_of(&self, number: u64, me: RelayId) -> Option<Vec<Body>> {
        let it = self.waiting.get(&number)?;
        let signed = it.signatures_of(me).cloned();
        let signatures = signed.map(|signatures| Body::Signatures { number, signatures });
        Some(it.words_of(me).chain(signatures).collect())
    }

    /// Oldest first.
    pub fn waiting(&self) -> impl DoubleEndedIterator<Item = &Candidate> {
        self.waiting.values()
    }

    pub fn agreement(&mut self, number: u64) -> Option<&mut Agreement> {
        Some(&mut self.waiting.get_mut(&number)?.agreement)
    }

    pub fn waiting_mut(&mut self) -> impl Iterator<Item = &mut Candidate> {
        self.waiting.values_mut()
    }

    pub fn add_stand(&mut self, peer: RelayId, stand: Stand, next_page: u64) {
        let number = stand.backing.number;
        if let Some(waiting) = (self.waiting.get_mut(&number)).or(self.archived.get_mut(&number)) {
            waiting.hear_stand(peer, stand, &mut self.dissent);
        } else if let Some(early) = self.early(number, peer, next_page)
            && (early.stand.as_ref()).is_none_or(|it| it.step() <= stand.step())
        {
            early.stand = Some(stand);
        }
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
