//! One committed round, with the words and signatures that it has so far.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{
    Certificate, CertifiedPage, CertifiedReceipt, Hash, Identity, RelayId, Signature,
    SignedDirectory,
};

use crate::agreement::{Agreement, Verdict};
use crate::certified::Certified;
use crate::chain::{Chain, Committed};
use crate::encoding::encode;
use crate::lock::{Ballot, Pledges, Rank, Stand, digest};
use crate::message::Body;
use crate::status::Dispute;

/// What this replica has done about a round.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Committed,
    Agreed,
    /// Or it is not among those who sign.
    Signed {
        at_ms: u64,
    },
}

pub(crate) struct Candidate {
    pub committed: Committed,
    pub directory: SignedDirectory,
    pub agreement: Agreement,
    pub ballot: Ballot,
    /// The chain with this round as its last entry.
    pub after: Chain,
    pub since_ms: u64,
    pub stage: Stage,
    pub is_confirmed: bool,
    /// A quorum is out of touch or late, so a spare seat is needed.
    pub is_short: bool,
    /// It hides no newer directory, or a later round has named it.
    pub is_released: bool,
    /// A rival has a certificate.
    pub is_beaten: bool,
    sent_by: Option<RelayId>,
    /// Verified, and never more than a majority, so that all pages have one size.
    signed: BTreeMap<RelayId, Vec<Signature>>,
    /// A peer's certified copy, which makes signatures unnecessary.
    fetched: Option<Certified>,
}

impl Candidate {
    pub fn new(
        committed: Committed,
        (before, directory): (SignedDirectory, SignedDirectory),
        (after, sent_by): (Chain, Option<RelayId>),
        now_ms: u64,
    ) -> Self {
        let (shard, number) = (committed.receipt.shard, committed.receipt.number.0);
        let agreement = Agreement::new(&committed.hashes, before, shard);
        Self {
            ballot: Ballot::new(number, digest(shard, agreement.hash, &after)),
            agreement,
            committed,
            directory,
            after,
            since_ms: now_ms,
            stage: Stage::Committed,
            is_confirmed: false,
            is_short: false,
            is_released: false,
            is_beaten: false,
            sent_by,
            signed: BTreeMap::new(),
            fetched: None,
        }
    }

    pub fn number(&self) -> u64 {
        self.committed.receipt.number.0
    }

    /// Of its entry in the log.
    pub fn index(&self) -> u64 {
        self.after.applied.index
    }

    pub fn bytes(&self) -> usize {
        self.committed.pages.iter().map(|it| it.body.len()).sum()
    }

    pub fn verdict(&self, now_ms: u64) -> Verdict {
        let has_signed = |it: &RelayId| self.signed.contains_key(it);
        match self.ballot.decided_in(&self.agreement) {
            Some(_) => Verdict::Agreed,
            None => self.agreement.verdict(&self.directory, has_signed, now_ms),
        }
    }

    pub fn is_decided(&self) -> bool {
        self.stage >= Stage::Agreed || self.is_certified()
    }

    pub fn lock_in(&self, pledges: &Pledges) -> Option<Rank> {
        let lock = pledges.locks.get(&self.index());
        (lock.filter(|it| it.digest == self.ballot.digest))?.rank(&self.agreement)
    }

    /// It changes whenever [`Self::words_of`] has news.
    pub fn spoken(&self, me: RelayId) -> (Option<(u64, bool)>, bool) {
        (self.ballot.step_of(me), self.is_confirmed)
    }

    /// All that we have said of it, but for signatures.
    pub fn words_of(&self, me: RelayId) -> impl Iterator<Item = Body> + use<> {
        let (number, hash) = (self.number(), self.agreement.hash);
        let confirmation = self.is_confirmed.then_some(Body::Confirm { number, hash });
        let stand = self.ballot.stand_of(me).map(Body::Back);
        stand.into_iter().chain(confirmation)
    }

    /// Our signatures, if its directory lists us as a replica.
    pub fn sign(&mut self, me: RelayId, identity: &Identity, at_ms: u64) -> Option<Vec<Signature>> {
        self.stage = Stage::Signed { at_ms };
        let signers = self.directory.replicas(self.committed.receipt.shard);
        signers.contains(&me).then_some(())?;
        let sign = |hash| Certificate::sign(identity, hash);
        let own = Vec::from_iter(self.committed.hashes.iter().map(sign));
        if !self.has_majority() {
            self.signed.insert(me, own.clone());
        }
        Some(own)
    }

    pub fn signatures_of(&self, signer: RelayId) -> Option<&Vec<Signature>> {
        self.signed.get(&signer)
    }

    pub fn is_certified(&self) -> bool {
        self.has_majority() || self.fetched.is_some()
    }

    pub fn certified(&self) -> Option<Certified> {
        let own = self.has_majority().then(|| self.assemble());
        own.or_else(|| self.fetched.clone())
    }

    /// Takes a peer's verified copy, with its heads, and returns whether it is of this round. The
    /// archive holds one branch only, so that a search can find where two replicas part.
    pub fn add_certified(
        &mut self,
        copy: Certified,
        heads: &[Hash],
        dissent: &mut Dissent,
    ) -> bool {
        let is_ours = self.committed.hashes.starts_with(heads);
        if is_ours {
            self.fetched = Some(copy);
        } else {
            self.is_beaten = true;
            for signer in copy.signers() {
                self.hear(signer, false, dissent);
            }
        }
        is_ours
    }

    pub fn has_majority(&self) -> bool {
        self.signed.len() >= self.directory.settings.majority()
    }

    /// Surplus signatures are checked too, since a fork shows only in those of the other branch.
    pub fn add(&mut self, signer: RelayId, signatures: &[Signature], dissent: &mut Dissent) {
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

    pub fn hear_stand(&mut self, peer: RelayId, stand: Stand, dissent: &mut Dissent) {
        if self.agreement.has_locks() {
            let agrees = self.ballot.hear(peer, stand, &self.agreement);
            self.agreement.note_word(peer, agrees);
            self.note_dissent(peer, agrees, dissent);
        }
    }

    /// Takes a peer's final word for or against this round.
    pub fn hear(&mut self, peer: RelayId, agrees: bool, dissent: &mut Dissent) {
        self.agreement.note_confirmation(peer, agrees);
        self.note_dissent(peer, agrees, dissent);
    }

    fn note_dissent(&self, peer: RelayId, agrees: bool, dissent: &mut Dissent) {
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
