//! Gathering confirmations, and then a majority's signatures, on committed rounds, in page order.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{
    Certificate, CertifiedPage, CertifiedReceipt, Hash, Identity, RelayId, Signature,
    SignedDirectory,
};

use crate::agreement::{ALONE_MS, Agreement};
use crate::certified::Certified;
use crate::chain::Committed;
use crate::encoding::encode;
use crate::status::Dispute;

/// Confirmations and signatures are kept for this many pages that we have not yet seen committed.
const EARLY_PAGES: u64 = 8;
/// Late signatures are still checked for this many pages that have gone to the archive.
const LATE_PAGES: usize = 2;

struct Waiting {
    committed: Committed,
    directory: SignedDirectory,
    since_ms: u64,
    /// Of its entry in the log.
    index: u64,
    sent_by: Option<RelayId>,
    agreement: Agreement,
    /// It hides no newer directory, or a later round has named it.
    is_released: bool,
    /// We have signed it, or are not among those who do.
    is_done: bool,
    /// Verified, and never more than a majority, so that all pages have one size.
    signed: BTreeMap<RelayId, Vec<Signature>>,
    /// A peer's certified copy, which makes signatures unnecessary.
    fetched: Option<Certified>,
}

impl Waiting {
    fn has_majority(&self) -> bool {
        self.signed.len() >= self.directory.settings.majority()
    }

    /// Surplus signatures are checked too, since a fork shows only in those of the other branch.
    fn add(&mut self, signer: RelayId, signatures: &[Signature], dissent: &mut Dissent) {
        if self.signed.contains_key(&signer) {
            return;
        }
        let Committed {
            hashes, receipt, ..
        } = &self.committed;
        let verifies = |(hash, signature): (_, &Signature)| {
            Certificate::verify_one(&self.directory, receipt.shard, hash, &(signer, *signature))
                .is_ok()
        };
        let agrees =
            signatures.len() == hashes.len() && hashes.iter().zip(signatures).all(verifies);
        self.hear(signer, agrees, dissent);
        if agrees && !self.has_majority() {
            self.signed.insert(signer, signatures.to_vec());
        }
    }

    /// Takes a peer's word for or against this round.
    fn hear(&mut self, peer: RelayId, agrees: bool, dissent: &mut Dissent) {
        self.agreement.note_confirmation(peer, agrees);
        let receipt = &self.committed.receipt;
        if agrees {
            dissent.peers.remove(&peer);
            dissent.first.take_if(|_| dissent.peers.is_empty());
            return;
        }
        let (shard, page) = (receipt.shard, receipt.number);
        if dissent.peers.insert(peer) {
            tracing::error!(%shard, %page, relay = %peer, "a peer has committed another history");
        }
        if dissent.first.is_none_or(|first| page < first.page) {
            dissent.first = Some(Dispute {
                page,
                hash: self.agreement.hash,
                sent_by: self.sent_by,
            });
        }
    }

    fn assemble(&self) -> Certified {
        let Committed {
            pages,
            receipt,
            offers,
            hashes,
        } = &self.committed;
        let certificate = |n: usize| {
            let signed = self.signed.iter().map(|(&signer, all)| (signer, all[n]));
            Certificate(signed.collect()).published(&self.directory, receipt.shard, &hashes[n])
        };
        let encode_page = |(n, page): (usize, &lantern_protocol::Page)| {
            let certified = CertifiedPage {
                page: page.clone(),
                certificate: certificate(n),
            };
            (page.header.bucket, certified.encode())
        };
        let certified_receipt = CertifiedReceipt {
            receipt: receipt.clone(),
            certificate: certificate(pages.len()),
            offers: offers.clone(),
        };
        Certified {
            number: receipt.number,
            round: receipt.round,
            pages: pages.iter().enumerate().map(encode_page).collect(),
            receipt: encode(&certified_receipt).into(),
        }
    }
}

/// Peers whose latest word is not for our pages. Either they lie, or a leader has.
#[derive(Default)]
pub(crate) struct Dissent {
    pub peers: BTreeSet<RelayId>,
    pub first: Option<Dispute>,
}

/// What a peer said of a round before we knew it to be committed.
#[derive(Default)]
struct Early {
    hash: Option<Hash>,
    signatures: Option<Vec<Signature>>,
}

/// Committed rounds that are not yet in the archive.
#[derive(Default)]
pub(crate) struct Certifier {
    waiting: BTreeMap<u64, Waiting>,
    early: BTreeMap<(u64, RelayId), Early>,
    archived: BTreeMap<u64, Waiting>,
    /// Since when no round has been certain.
    alone_since_ms: Option<u64>,
    pub dissent: Dissent,
}

impl Certifier {
    /// Takes a round that is committed and flushed here, with our own confirmation in `agreement`.
    pub fn begin(
        &mut self,
        committed: Committed,
        directory: SignedDirectory,
        agreement: Agreement,
        (index, sent_by): (u64, Option<RelayId>),
        now_ms: u64,
    ) {
        let number = committed.receipt.number.0;
        let mut waiting = Waiting {
            committed,
            directory,
            since_ms: now_ms,
            index,
            sent_by,
            agreement,
            is_released: false,
            is_done: false,
            signed: BTreeMap::new(),
            fetched: None,
        };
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

    /// Signs the rounds that have come to be agreed, where their directory lists us as a replica.
    pub fn sign(
        &mut self,
        me: RelayId,
        identity: &Identity,
        now_ms: u64,
    ) -> Vec<(u64, Vec<Signature>)> {
        let (mut all, mut is_first) = (Vec::new(), true);
        let due =
            |(_, it): &(_, &mut Waiting)| it.is_released && !it.is_done && it.fetched.is_none();
        for (&number, waiting) in self.waiting.iter_mut().filter(due) {
            let is_unopposed = waiting.agreement.is_unopposed(&waiting.directory, now_ms);
            let is_seconded = (waiting.agreement).is_seconded(|it| waiting.signed.contains_key(it));
            if waiting.agreement.is_certain() || is_seconded {
                // Pages are served in order, so a later one is no news for one that still waits.
                self.alone_since_ms.take_if(|_| is_first);
            } else if !is_unopposed
                || now_ms - *self.alone_since_ms.get_or_insert(now_ms) < ALONE_MS
            {
                is_first = false;
                continue;
            }
            waiting.is_done = true;
            if waiting
                .directory
                .replicas(waiting.committed.receipt.shard)
                .contains(&me)
            {
                let sign = |hash| Certificate::sign(identity, hash);
                let own: Vec<_> = waiting.committed.hashes.iter().map(sign).collect();
                if !waiting.has_majority() {
                    waiting.signed.insert(me, own.clone());
                }
                all.push((number, own));
            }
        }
        all
    }

    /// The entry of the first round that can no longer be confirmed, if it and all after it may be
    /// [taken back](crate::node).
    pub fn outvoted(&self) -> Option<u64> {
        let is_unsigned = |it: &&Waiting| {
            !it.is_done
                && it.fetched.is_none()
                && !it.has_majority()
                && it.agreement.may_be_retracted(&it.directory)
        };
        let unsigned = self.waiting.values().rev().take_while(is_unsigned);
        unsigned
            .filter(|it| it.agreement.is_outvoted())
            .map(|it| it.index)
            .min()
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
        self.waiting
            .get(&number)
            .is_some_and(|w| w.fetched.is_none() && !w.has_majority())
    }

    /// Takes a peer's verified copy, with its heads, and returns whether it is of our round. The
    /// archive holds one branch only, so that a search can find where two replicas part.
    pub fn add_certified(&mut self, certified: Certified, heads: &[Hash]) -> bool {
        let Some(waiting) = self.waiting.get_mut(&certified.number.0) else {
            return false;
        };
        let is_ours = waiting.committed.hashes.starts_with(heads);
        if is_ours {
            waiting.fetched = Some(certified);
        } else {
            for signer in certified.signers() {
                waiting.hear(signer, false, &mut self.dissent);
            }
        }
        is_ours
    }

    pub fn signatures(&self, number: u64, signer: RelayId) -> Option<&Vec<Signature>> {
        self.waiting.get(&number)?.signed.get(&signer)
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

    /// The oldest round, if it is certified. It stays until [`Self::forget_before`] passes it.
    pub fn ready(&self) -> Option<Certified> {
        let (_, waiting) = self.waiting.first_key_value()?;
        waiting
            .has_majority()
            .then(|| waiting.assemble())
            .or_else(|| waiting.fetched.clone())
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
