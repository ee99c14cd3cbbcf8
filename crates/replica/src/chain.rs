//! The replicated state machine: commands in, chained pages out.
//!
//! Applying is a function of the log and the signed directories alone, so all replicas build the
//! same pages. It is here, not at the leader, that rounds commit in order.

use lantern_protocol::{
    Directory, Hash, Header, NextTurn, OfferTree, Offers, Page, PageNumber, Receipt, Round,
    Settings, Shard, SignedDirectory,
};
use serde::{Deserialize, Serialize};

use crate::membership::{Change, Membership};
use crate::position::Position;
use crate::proposal::Proposal;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Opens a leader's term.
    Nothing,
    Publish(Proposal),
    Membership(Change),
    /// Publishes the first round after clocks that were ahead have been mended.
    GoBack(Proposal),
}

impl Command {
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Publish(proposal) | Self::GoBack(proposal) => Some(proposal),
            Self::Nothing | Self::Membership(_) => None,
        }
    }

    /// The round that the next must follow, if that was `last` before this.
    pub fn round_after(&self, last: Option<Round>, settings: &Settings) -> Option<Round> {
        match self {
            Self::Publish(it) => last.max(Some(it.round)),
            Self::GoBack(it) if settings.may_go_back(last?, it.round) => Some(it.round),
            _ => last,
        }
    }
}

/// Everything that later entries need from earlier ones. It is Raft's snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain {
    /// The last entry applied. Zero on an empty disk.
    pub applied: Position,
    pub membership: Membership,
    /// Pages before this one have passed the retention period.
    pub first_page: u64,
    pub next_page: u64,
    pub last_round: Option<Round>,
    /// Each bucket's newest head.
    pub heads: Vec<Hash>,
    /// The version that the newest pages name, or 0 if that is not known.
    pub directory: u32,
    /// The version whose repair began this log, or 0.
    pub repaired_by: u32,
    /// The log came from a release up to 0.2.0, which did not store `directory`.
    pub predates_committees: bool,
    /// Only a leader acts on it, and no page depends on it, so a false snapshot can do it no lasting harm.
    pub next_turn: NextTurn,
}

/// A committed round that is not yet signed.
pub(crate) struct Committed {
    pub pages: Vec<Page>,
    pub receipt: Receipt,
    pub offers: Option<Offers>,
    /// What a replica signs: each page's head, then the receipt's hash.
    pub hashes: Vec<Hash>,
}

impl Chain {
    /// The state from which all of a new shard's replicas start.
    pub fn founding(directory: &Directory, shard: Shard) -> Self {
        Self {
            applied: Position { term: 1, index: 1 },
            membership: Membership::founding(directory.version, directory.replicas(shard).to_vec()),
            heads: vec![Hash::default(); directory.settings.buckets_of(shard).len()],
            ..Self::default()
        }
    }

    pub fn is_well_formed(&self, settings: &Settings, shard: Shard) -> bool {
        self.applied.is_entry()
            && self.membership.is_well_formed()
            && self.first_page <= self.next_page
            && self.next_page <= self.applied.index
            && self.heads.len() == settings.buckets_of(shard).len()
    }

    /// Whether the round is in order, the first of its period and well formed.
    pub fn admits(&self, proposal: &Proposal, directory: &SignedDirectory, shard: Shard) -> bool {
        Some(directory.page_due(shard, proposal.round)) > self.last_round
            && self.admits_at_any_time(proposal, directory, shard)
    }

    pub fn admits_at_any_time(
        &self,
        proposal: &Proposal,
        directory: &SignedDirectory,
        shard: Shard,
    ) -> bool {
        // The replicas of an older directory may have left, and then nobody could certify the round.
        // And going back a version would bring back the devices that it revoked.
        directory.version >= self.membership.version.max(self.directory)
            && proposal.fits(directory, shard)
    }

    /// Adds a page to every bucket, if the chain admits the round. The last `kept` pages stay.
    pub fn publish(
        &mut self,
        command: &Command,
        directory: &SignedDirectory,
        shard: Shard,
        kept: u64,
    ) -> Option<Committed> {
        let (settings, proposal) = (&directory.settings, command.proposal()?);
        let is_admitted = match command {
            Command::GoBack(_) => {
                settings.may_go_back(self.last_round?, proposal.round)
                    && self.admits_at_any_time(proposal, directory, shard)
            }
            _ => self.admits(proposal, directory, shard),
        };
        if !is_admitted {
            return None;
        }
        let placing = proposal
            .placing
            .as_ref()
            .filter(|_| directory.places_pages());
        let buckets = settings
            .buckets_of(shard)
            .zip(&self.heads)
            .zip(&proposal.columns);
        let pages: Vec<Page> = buckets
            .map(|((bucket, &previous), body)| Page {
                header: Header {
                    bucket,
                    number: PageNumber(self.next_page),
                    round: proposal.round,
                    directory: directory.version,
                    previous,
                },
                column_bytes: settings.column_bytes,
                body: body.clone(),
                places: placing.map(|it| it.places.clone()),
            })
            .collect();
        let attestation = proposal.attestation.as_deref();
        self.heads = pages.iter().map(|page| page.head(directory)).collect();
        let receipt = Receipt::of(
            (&directory.settings, shard),
            self.last_round.unwrap_or_default(),
            attestation,
            (&pages, &self.heads),
        );
        self.directory = directory.version;
        self.predates_committees &= attestation.is_none();
        self.last_round = Some(proposal.round);
        self.next_page += 1;
        self.next_turn = proposal.moves(self.next_turn, directory);
        self.first_page = self.first_page.max(self.next_page.saturating_sub(kept));
        let offers = OfferTree::of(&pages, directory).map(|tree| tree.offers(None));
        let hashes = [
            &self.heads[..],
            &[receipt.hash_with(directory, offers.as_ref())],
        ]
        .concat();
        Some(Committed {
            pages,
            receipt,
            offers,
            hashes,
        })
    }
}
