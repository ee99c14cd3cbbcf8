//! The messages between a round's commit and its certificate. [`crate::agreement`] has the rule.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, SignedDirectory};

use super::group::Group;
use super::outbox::Outbox;
use crate::candidate::{Candidate, Stage};
use crate::certified::Certified;
use crate::certify::Certifier;
use crate::chain::Committed;
use crate::message::{Body, FETCH_PAGES, WitnessRequest};
use crate::recovery::Trust;

/// What takes longer than this is asked for again, and of the witnesses too.
const ANSWER_WAIT_MS: u64 = 400;

pub(super) struct Signing {
    certifier: Certifier,
    ask_again_ms: u64,
    /// Who sent each entry that is not yet applied, by index.
    senders: BTreeMap<u64, RelayId>,
    /// The last entry that is a page in the archive, or a change of voters.
    settled: u64,
}

impl Signing {
    pub fn new(pledged: u64) -> Self {
        Self {
            certifier: Certifier::new(pledged),
            ask_again_ms: 0,
            senders: BTreeMap::new(),
            settled: 0,
        }
    }

    pub fn rounds(&self) -> &Certifier {
        &self.certifier
    }

    pub fn note_sender(&mut self, index: u64, sender: RelayId) {
        self.senders.insert(index, sender);
    }

    pub fn note_applied(&mut self, index: u64) {
        self.senders.retain(|it, _| *it > index);
    }

    pub fn note_settled(&mut self, index: u64) {
        self.settled = self.settled.max(index);
    }

    pub fn settled(&self, group: &Group) -> u64 {
        self.settled.max(group.log().base.applied.index)
    }

    /// Takes a round that has just been committed as entry `index`, with the versions that the page before
    /// and this one name.
    pub fn begin(
        &mut self,
        group: &Group,
        (committed, index): (Committed, u64),
        versions: (SignedDirectory, SignedDirectory),
        outbox: &mut Outbox,
    ) {
        let number = committed.receipt.number.0;
        let source = (index, self.senders.get(&index).copied());
        let candidate = Candidate::new(committed, versions, source, group.now.steady_ms);
        let is_able = |id: &&RelayId| {
            let report = group.gate.report_of(**id);
            **id == group.setup.me || report.is_some_and(|it| it.trust == Trust::Sound)
        };
        let able = candidate.agreement.replicas().iter().filter(is_able);
        let is_short = able.count() < candidate.agreement.quorum();
        self.certifier.begin(candidate);
        if is_short {
            self.ask_witnesses(group, number, outbox);
        }
    }

    /// Lets every round so far be signed.
    pub fn release(&mut self) {
        self.certifier.release();
    }

    pub fn advance(&mut self, group: &Group, saved_pledge: u64, outbox: &mut Outbox) {
        let me = (group.setup.me, &*group.setup.identity);
        for word in (self.certifier).advance(me, saved_pledge, group.now.steady_ms) {
            outbox.broadcast(group, &word);
        }
    }

    /// Takes a confirmation, a witness's word or signatures.
    pub fn handle(&mut self, group: &Group, from: RelayId, body: Body) {
        let (next_page, hashes) = (group.chain.next_page, group.chain.heads.len() + 1);
        match body {
            Body::Confirm { number, hash } => {
                (self.certifier).add_confirmation(number, from, hash, next_page);
            }
            Body::Signatures { number, signatures } if signatures.len() == hashes => {
                (self.certifier).add_signatures(number, from, signatures, next_page);
            }
            Body::Vouch { number, hash } => {
                if let Some(agreement) = self.certifier.agreement(number) {
                    agreement.note_voucher(from, hash);
                }
            }
            _ => {}
        }
    }

    /// Takes a peer's copy of a round that waits for its certificate.
    pub fn handle_certified(&mut self, group: &Group, certified: Certified) {
        if let Some(heads) = certified.verify(&group.setup.directories, group.setup.shard)
            && self.certifier.add_certified(certified, &heads)
        {
            self.ask_again_ms = 0;
        }
    }

    /// Says again what we have said of a round that is not in the archive. `false` if there is none.
    pub fn repeat(&self, group: &Group, peer: RelayId, number: u64, outbox: &mut Outbox) -> bool {
        let said = self.certifier.said_of(number, group.setup.me);
        said.map(|words| words.into_iter().for_each(|it| outbox.send(peer, it)))
            .is_some()
    }

    /// The rounds before this page are in the archive, or past retention.
    pub fn forget_before(&mut self, number: u64) {
        let is_gone = |it: &&Candidate| it.committed.receipt.number.0 < number;
        let last = self.certifier.waiting().take_while(is_gone).last();
        self.note_settled(last.map_or(0, |it| it.index));
        self.certifier.forget_before(number);
    }

    /// After a lost disk, the `former` replicas may have the only certificates.
    pub fn tick(&mut self, group: &Group, former: &[RelayId], outbox: &mut Outbox) {
        let now_ms = group.now.steady_ms;
        let overdue = (self.certifier).overdue(now_ms.saturating_sub(ANSWER_WAIT_MS));
        let overdue = Vec::from_iter(overdue.take(FETCH_PAGES));
        if !overdue.is_empty() && now_ms >= self.ask_again_ms {
            self.ask_again_ms = now_ms + ANSWER_WAIT_MS + group.transfer_ms();
            for &number in &overdue {
                self.ask_witnesses(group, number, outbox);
            }
            let fetch = Body::Fetch(overdue);
            former.iter().for_each(|it| outbox.send(*it, fetch.clone()));
            outbox.broadcast(group, &fetch);
        }
    }

    /// Whether the log ends in uncertified pages of a directory before `version`. Peers may be holding
    /// their signatures back until one more round comes, so no limit on the backlog may stop it.
    pub fn awaits_page_naming(&self, group: &Group, version: u32) -> bool {
        group.pages_logged() == group.chain.next_page
            && (self.certifier.newest_directory()).is_some_and(|newest| newest < version)
    }

    /// Whether a round that waits for its certificate may need a relay that is being replaced.
    pub fn lacks_departing_pages(&self, group: &Group) -> bool {
        (self.certifier).needs_directory_before(group.chain.membership.version)
    }

    /// Whether the next certificate waits for our own disk.
    pub fn awaits_pledge(&self) -> bool {
        let next = self.certifier.waiting().find(|it| !it.is_certified());
        next.is_some_and(|it| matches!(it.stage, Stage::Committed | Stage::Agreed))
    }

    fn ask_witnesses(&mut self, group: &Group, number: u64, outbox: &mut Outbox) {
        if let Some(agreement) = self.certifier.agreement(number) {
            let request = WitnessRequest {
                directory: agreement.before.version,
                number,
                hash: agreement.hash,
            };
            for witness in agreement.ask_witnesses(group.now.steady_ms) {
                outbox.ask_witness(witness, request.encode());
            }
        }
    }
}
