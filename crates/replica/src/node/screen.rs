//! What no honest replica would say. Raft believes its peers, so these checks come before it.
//!
//! They keep one liar from leaving a state that outlasts it. Each rests on the signed directories,
//! a certificate or two clocks, and never on one peer's word. A liar that tells
//! different replicas different things, each plausible, is left to [`crate::agreement`].

use lantern_protocol::{Directory, PageNumber, RelayId, Round};
use rand::seq::IteratorRandom;

use super::parts::Tip;
use super::state::Node;
use crate::certified::Certified;
use crate::chain::{Chain, Command};
use crate::log::Entry;
use crate::membership::{Change, Membership};
use crate::message::{Body, RaftMessage};
use crate::position::MAX_COUNTER;
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::retention::fewest_kept_pages;
use crate::store::Store;

/// The wait before another peer is asked for a snapshot's last page.
const PROOF_WAIT_MS: u64 = 400;

impl<S: Store> Node<S> {
    /// The highest believable term, index or count of starts: the time in microseconds. Under any
    /// fixed limit a liar could jump to the last value, and leave no room for another election.
    pub(super) fn counter_limit(&self) -> u64 {
        let limit = self.clock.credible_ms(self.now).saturating_mul(1_000);
        limit.min(MAX_COUNTER)
    }

    /// It holds for an entry that is called committed too, since that is only the leader's word.
    pub(super) fn is_plausible(&self, command: &Command) -> bool {
        match command {
            Command::Publish(proposal) => {
                let named = self
                    .setup
                    .directories
                    .named(proposal.directory, proposal.round);
                self.has_come(proposal.round)
                    && named.is_ok_and(|it| {
                        it.activation <= proposal.round
                            && proposal.fits(it, self.setup.shard)
                            && (proposal.is_attested(it, self.setup.shard)
                                || self.may_predate_committees(proposal, it))
                    })
            }
            Command::Membership(Change::AddLearner(relay)) => self.was_ever_listed(*relay),
            Command::Membership(Change::BeginSwap { version, voters }) => {
                self.lists(*version, voters)
            }
            Command::Membership(Change::DropLearner(_) | Change::FinishSwap) | Command::Nothing => {
                true
            }
        }
    }

    /// Takes the message's writes out of its sender's [allowance](crate::allowance), and drops the
    /// entries that are beyond it. Returns whether any of the message is within it.
    pub(super) fn charge(&mut self, from: RelayId, term: u64, message: &mut RaftMessage) -> bool {
        let (raft, now_ms) = (&self.raft.raft, self.now.steady_ms);
        let is_write = match message {
            RaftMessage::Canvass { trial: true, .. }
            | RaftMessage::Vote {
                trial: true,
                granted: true,
                ..
            } => false,
            RaftMessage::Snapshot(_) | RaftMessage::TakeOver => true,
            _ => term > raft.term,
        };
        if is_write && !self.allowance.spend(from, now_ms) {
            return false;
        }
        if let RaftMessage::Append {
            previous, entries, ..
        } = message
            && raft.raft_log.match_term(previous.index, previous.term)
        {
            let logged = self.log().proposals_after(self.chain.applied.index);
            let mut newest = logged.map(|it| it.round).max().max(self.chain.last_round);
            let oldest_version = self.chain.membership.version.max(self.chain.directory);
            let is_paid = |(entry, index): &(&Entry, u64)| {
                let is_page = entry.proposal().is_some_and(|it| {
                    let is_later = Some(it.round) > newest;
                    newest = newest.max(Some(it.round));
                    is_later && it.directory >= oldest_version
                });
                raft.raft_log.match_term(*index, entry.term)
                    || is_page && *index > raft.raft_log.last_index()
                    || self.allowance.spend(from, now_ms)
            };
            let indexed = entries.iter().zip(previous.index + 1..);
            entries.truncate(indexed.take_while(is_paid).count());
        }
        true
    }

    /// Whether a round that no committee signed can be one that a release without committees logged.
    /// Only such a release writes `parcel_buckets`, and none can be leading now.
    fn may_predate_committees(&self, proposal: &Proposal, directory: &Directory) -> bool {
        self.chain.predates_committees
            && proposal.attestation.is_none()
            && directory.settings.parcel_buckets.is_some()
            && self.has_expired(proposal, 2, self.clock.credible_ms(self.now))
    }

    /// Asks for the snapshot's last page if only that is missing. The leader sends the snapshot again.
    pub(super) fn is_plausible_snapshot(&mut self, leader: RelayId, snapshot: &Chain) -> bool {
        let own = &self.chain;
        // A repair gives an empty disk a log that does not know what earlier versions have pruned.
        let knows_nothing = self.gate.trust != Trust::Sound && own.applied.term <= 1;
        let kept = match knows_nothing {
            true => fewest_kept_pages(&self.setup.directories, 0, Round(0)),
            false => self.shortest_retention(),
        };
        let may_prune_before = own.first_page.max(snapshot.next_page.saturating_sub(kept));
        let plausible = snapshot.is_well_formed(self.settings(), self.setup.shard)
            && snapshot.applied.index <= self.counter_limit()
            && snapshot.repaired_by == own.repaired_by
            && snapshot.applied.term >= own.applied.term
            && snapshot.next_page >= own.next_page
            && (!snapshot.predates_committees || own.predates_committees || own.next_page == 0)
            && snapshot.first_page <= may_prune_before
            && snapshot.last_round.is_none_or(|round| self.has_come(round))
            && self.may_follow(&snapshot.membership);
        // A retention shorter than the log may have pruned the proof.
        let unprovable = kept <= 2 * self.max_logged_rounds();
        plausible && (unprovable || self.prove(leader, snapshot))
    }

    /// Keeps `certified` if it has been asked for.
    pub(super) fn consider_as_proof(&mut self, certified: &Certified) {
        if self.proof.wanted == Some(certified.number)
            && let Some(heads) = certified.verify(&self.setup.directories, self.setup.shard)
        {
            self.proof.wanted = None;
            self.proof.found = Some(Tip {
                next_page: certified.number.0 + 1,
                last_round: Some(certified.round),
                directory: certified.directory().unwrap_or(0),
                heads,
            });
        }
    }

    pub(super) fn was_ever_listed(&self, relay: RelayId) -> bool {
        self.listed_since(0).any(|listed| listed == relay)
    }

    fn prove(&mut self, leader: RelayId, snapshot: &Chain) -> bool {
        let tip = &Tip::of(snapshot);
        let Some(number) = tip.next_page.checked_sub(1) else {
            return tip.is_before_any_page();
        };
        let bears_out = |known: &Tip| {
            let is_unknown = snapshot.predates_committees && tip.directory == 0;
            (tip.next_page, tip.last_round, &tip.heads)
                == (known.next_page, known.last_round, &known.heads)
                && (tip.directory == known.directory || is_unknown)
        };
        if bears_out(&Tip::of(&self.chain)) || self.proof.found.as_ref().is_some_and(bears_out) {
            return true;
        }
        self.ask_for_proof(leader, number);
        false
    }

    pub(super) fn ask_for_proof(&mut self, leader: RelayId, number: u64) {
        if self.now.steady_ms >= self.proof.ask_again_ms {
            self.proof.ask_again_ms = self.now.steady_ms + PROOF_WAIT_MS + self.transfer_ms();
            let asked_before = self.proof.wanted.replace(PageNumber(number)).is_some();
            let in_touch = self.gate.reports().map(|(peer, _)| peer);
            let other = in_touch.choose(&mut self.rng).filter(|_| asked_before);
            (self.outgoing).push((other.unwrap_or(leader), Body::Fetch(vec![number])));
            if let Some(certified) = self.store.get(number) {
                self.consider_as_proof(&certified);
            }
        }
    }

    /// Whether steps that the directories allow lead from our membership to `next`.
    fn may_follow(&self, next: &Membership) -> bool {
        let own = &self.chain.membership;
        let left = |version| self.lists(version, &next.outgoing);
        self.lists(next.version, &next.voters)
            && next.version >= own.version
            && next.learners.iter().all(|&id| self.was_ever_listed(id))
            && (next.outgoing.is_empty()
                || (next.version, &next.outgoing) == (own.version, &own.outgoing)
                || (own.version..next.version).any(left))
    }

    /// Whether directory `version` has come into force, with these replicas.
    fn lists(&self, version: u32, voters: &[RelayId]) -> bool {
        self.setup.directories.version(version).is_some_and(|it| {
            self.has_come(it.activation) && it.replicas(self.setup.shard) == voters
        })
    }

    fn has_come(&self, round: Round) -> bool {
        !self.is_ahead(round, 2, self.clock.credible_ms(self.now))
    }

    /// In pages, of the versions under which a round may still be published.
    pub(super) fn shortest_retention(&self) -> u64 {
        let since = self.chain.last_round.unwrap_or_default();
        fewest_kept_pages(
            &self.setup.directories,
            self.chain.membership.version,
            since,
        )
    }
}
