//! The messages between a round's commit and its certificate. [`crate::agreement`] has the rule.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, SignedDirectory};

use super::elections::majority_sync_ms;
use super::group::Group;
use super::outbox::Outbox;
use crate::candidate::Candidate;
use crate::certified::Certified;
use crate::certify::Certifier;
use crate::chain::{Chain, Committed};
use crate::lock::Pledges;
use crate::membership::relay_id;
use crate::message::{Body, FETCH_PAGES, WitnessRequest};
use crate::recovery::{Report, Trust};
use crate::steps::{Speaker, Steps};
use crate::store::Image;

/// What takes longer than this is asked for again, and of the witnesses too.
const ANSWER_WAIT_MS: u64 = 400;
/// Signatures that seem only to be queued get this long. Asking brings whole pages, which a full link has no room for.
const QUEUED_WAIT_MS: u64 = 2_000;

pub(super) struct Signing {
    certifier: Certifier,
    ask_again_ms: u64,
    /// Who sent each entry that is not yet applied, by index.
    senders: BTreeMap<u64, RelayId>,
    /// The chain as of its last page in the archive.
    settled: Chain,
    /// The entries up to this were committed before the log was last read from its start.
    replayed_until: u64,
    /// What was pledged or locked by then may have been signed.
    kept_before: u64,
    awaits_disk: bool,
}

impl Signing {
    /// It may have backed any page in its log, if that has an entry of the present term.
    pub fn starting_from(image: &Image) -> Self {
        let (log, pledges) = (&image.log, image.promises.pledges.clone());
        let end = log.base.next_page + log.proposals_after(0).count() as u64;
        Self::new(Steps::new(pledges, (log.last().term, end)), image.commit)
    }

    /// For another log, which is committed up to `commit`.
    pub fn begin_again(&mut self, pledges: Pledges, commit: u64) {
        let steps = &self.certifier.steps;
        let spent = steps.backed.max(steps.pledges.spent);
        *self = Self::new(Steps::new(Pledges { spent, ..pledges }, spent), commit);
    }

    fn new(steps: Steps, replayed_until: u64) -> Self {
        Self {
            kept_before: steps.pledges.kept(),
            certifier: Certifier::new(steps),
            ask_again_ms: 0,
            senders: BTreeMap::new(),
            settled: Chain::default(),
            replayed_until,
            awaits_disk: false,
        }
    }

    pub fn pledges(&self) -> &Pledges {
        &self.certifier.steps.pledges
    }

    pub fn replayed_until(&self) -> u64 {
        self.replayed_until
    }

    /// Our oldest page, if a rival has a certificate, so that no lock or pledge protects anything. Among five,
    /// one that we may have signed may be a fork, which only a repair mends.
    pub fn beaten(&self) -> Option<&Candidate> {
        let oldest = self.certifier.waiting().next().filter(|it| it.is_beaten)?;
        let may_be_signed = oldest.is_decided() || oldest.index() <= self.kept_before;
        (!(oldest.agreement.has_spare_seat() && may_be_signed)).then_some(oldest)
    }

    /// Raft is replacing entries. Before a restart they may have been committed, and backed.
    pub fn note_dropped(&mut self) {
        let steps = &mut self.certifier.steps;
        steps.pledges.spent = steps.pledges.spent.max(steps.backed);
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

    pub fn note_settled(&mut self, chain: &Chain) {
        if chain.applied.index > self.settled.applied.index {
            self.settled.clone_from(chain);
        }
    }

    /// The part of the log that is never taken back on a leader's word.
    pub fn settled<'a>(&'a self, group: &'a Group) -> &'a Chain {
        std::cmp::max_by_key(&self.settled, &group.log().base, |it| it.applied.index)
    }

    pub fn has_archived_in(&self, term: u64) -> bool {
        self.settled.applied.term == term
    }

    /// The last entry that no lock can take away.
    pub fn firm(&self, group: &Group) -> u64 {
        let decided = self.certifier.waiting().rfind(|it| it.is_decided());
        (decided.map_or(0, Candidate::index))
            .max(self.settled(group).applied.index)
            .max(self.pledges().index)
    }

    /// Takes a round that has just been applied, with the versions that the page before
    /// and this one name.
    pub fn begin(
        &mut self,
        group: &Group,
        committed: Committed,
        versions: (SignedDirectory, SignedDirectory),
    ) {
        let sender = self.senders.get(&group.chain.applied.index).copied();
        let source = (group.chain.clone(), sender);
        let mut candidate = Candidate::new(committed, versions, source, group.now.steady_ms);
        let is_able = |id: &&RelayId| {
            let report = group.gate.report_of(**id);
            **id == group.setup.me || report.is_some_and(|it| it.trust == Trust::Sound)
        };
        let able = candidate.agreement.replicas().iter().filter(is_able);
        candidate.is_short = able.count() < candidate.agreement.quorum();
        self.certifier.begin(candidate);
    }

    /// Lets every round so far be signed.
    pub fn release(&mut self) {
        self.certifier.release();
    }

    pub fn advance(&mut self, group: &Group, saved: &Pledges, outbox: &mut Outbox) {
        let speaker = Speaker {
            me: group.setup.me,
            identity: &group.setup.identity,
            term: Some(group.term()).filter(|it| *it == group.chain.applied.term),
            leader: relay_id(group.raft.raft.leader_id),
            saved,
            now_ms: group.now.steady_ms,
        };
        for word in self.certifier.advance(&speaker) {
            outbox.broadcast(group, &word);
        }
        let unasked =
            (self.certifier.waiting_mut()).filter(|it| !it.agreement.has_asked_witnesses());
        unasked.for_each(|it| ask_witnesses(group, it, outbox));
        let next = self.certifier.waiting().find(|it| !it.is_certified());
        self.awaits_disk = next.is_some_and(|it| {
            let cover = |pledges: &Pledges| (it.index() <= pledges.index, it.lock_in(pledges));
            cover(saved) != cover(self.pledges())
        });
    }

    /// Takes a replica's or a witness's word on a page, or signatures.
    pub fn handle(&mut self, group: &Group, from: RelayId, body: Body) {
        let (next_page, hashes) = (group.chain.next_page, group.chain.heads.len() + 1);
        match body {
            Body::Back(stand) => self.certifier.add_stand(from, stand, next_page),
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
        if let Some(chain) = last.map(|it| it.after.clone()) {
            self.note_settled(&chain);
        }
        self.certifier.forget_before(number);
    }

    /// After a lost disk, the `former` replicas may have the only certificates.
    pub fn tick(&mut self, group: &Group, former: &[RelayId], outbox: &mut Outbox) {
        let now_ms = group.now.steady_ms;
        let wait_ms = ANSWER_WAIT_MS * group.stretch().factor();
        let patience_ms = wait_ms + 2 * majority_sync_ms(group);
        (self.certifier).pledge_signed(now_ms.saturating_sub(patience_ms));
        let overdue = (self.certifier).overdue(now_ms.saturating_sub(wait_ms));
        let overdue = Vec::from_iter(overdue.take(FETCH_PAGES));
        if !overdue.is_empty() && now_ms >= self.ask_again_ms {
            self.ask_again_ms = now_ms + wait_ms + group.transfer_ms();
            let mut lacking = Vec::new();
            for it in (self.certifier.waiting_mut()).filter(|it| overdue.contains(&it.number())) {
                it.is_short = true;
                ask_witnesses(group, it, outbox);
                lacking.extend((!seems_queued(group, it)).then_some(it.number()));
            }
            if !lacking.is_empty() {
                let fetch = Body::Fetch(lacking);
                former.iter().for_each(|it| outbox.send(*it, fetch.clone()));
                outbox.broadcast(group, &fetch);
            }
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
        self.awaits_disk
    }
}

/// Whether a majority's signatures may yet come unasked. Links keep their order, so a peer's come before
/// its report that it has the page. Without locks they are sent sooner, and seldom behind the next round.
fn seems_queued(group: &Group, page: &Candidate) -> bool {
    let (gate, factor) = (&group.gate, group.stretch().factor());
    let may_come = |id: &&RelayId| {
        let is_at_work = |it: &Report| {
            it.trust == Trust::Sound
                && it.sync_ms < ANSWER_WAIT_MS * factor
                && it.pages_archived <= page.number()
        };
        **id == group.setup.me
            || page.signatures_of(**id).is_some()
            || gate.report_of(**id).is_some_and(is_at_work)
                && gate.met_ms.get(id).is_some_and(|it| *it < page.since_ms)
    };
    let signers = page.directory.replicas(group.setup.shard).iter();
    page.agreement.has_locks()
        && group.now.steady_ms - page.since_ms < QUEUED_WAIT_MS * factor
        && signers.filter(may_come).count() >= page.directory.settings.majority()
}

/// A witness takes the request for a confirmation.
fn ask_witnesses(group: &Group, page: &mut Candidate, outbox: &mut Outbox) {
    if page.is_short && page.is_confirmed {
        let request = WitnessRequest {
            directory: page.agreement.before.version,
            number: page.number(),
            hash: page.agreement.hash,
        };
        for witness in page.agreement.ask_witnesses(group.now.steady_ms) {
            outbox.ask_witness(witness, request.encode());
        }
    }
}
