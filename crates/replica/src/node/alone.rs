//! The gate of a shard's only replica, which has no peer to tell it that its disk is old.
//!
//! It asks the other relays, which follow its pages, for the first one that its log lacks. It logs
//! that round again, and as the only signer comes to the same bytes. If they can show a later page
//! and not that one, it waits: going on would give a used number to another page. So it does
//! while none answers, until the administrator retires them.

use std::collections::BTreeSet;

use bytes::Bytes;
use lantern_protocol::{CertifiedPage, Hash, RelayId};
use raft::INVALID_ID;

use super::state::Node;
use crate::chain::{Command, Proposal};
use crate::log::Entry;
use crate::message::RecallRequest;
use crate::recovery::Trust;
use crate::store::Store;

/// How long it waits for the other relays, once one has answered.
const SILENCE_MS: u64 = 5_000;

/// What the other relays have said since this start.
#[derive(Default)]
pub(super) struct Recall {
    /// Those that know of no page beyond the log.
    level: BTreeSet<RelayId>,
    /// One past the newest certified page that any has shown.
    shown: u64,
}

impl<S: Store> Node<S> {
    /// Whether the newest group that anyone has reported has no other voter.
    pub(super) fn is_alone(&self) -> bool {
        let own = self.report();
        let mut reports = self.gate.reports();
        own.membership.voters == [self.setup.me]
            && own.membership.outgoing.is_empty()
            && reports.all(|(_, report)| report.commit.index <= own.commit.index)
    }

    /// Whether the other relays know of nothing that the log lacks.
    pub(super) fn is_borne_out(&self) -> bool {
        let is_level = |relay| self.recall.level.contains(&relay);
        let has_answers =
            self.outsiders().all(is_level) || self.has_waited() && !self.recall.level.is_empty();
        self.lost_pages() == 0 && self.has_heard_successors() && has_answers
    }

    /// Certified pages that other relays have seen, and that this log lacks.
    pub(super) fn lost_pages(&self) -> u64 {
        match self.gate.trust {
            Trust::Sound => 0,
            _ => self.recall.shown.saturating_sub(self.pages_logged()),
        }
    }

    pub(super) fn ask_outsiders(&mut self) {
        if self.gate.trust != Trust::Sound && self.is_alone() {
            let unsettled = self
                .outsiders()
                .filter(|it| !self.recall.level.contains(it));
            let request = self.recall_request(0);
            let requests = Vec::from_iter(unsettled.map(|to| (to, request.clone())));
            self.witness_requests.extend(requests);
        }
    }

    /// Takes a relay's answer about page `number`. One that holds a later version of the directory
    /// may know of other replicas, so it counts once that version is here.
    pub(super) fn handle_recalled(
        &mut self,
        from: RelayId,
        (number, directory): (u64, u32),
        pages: Vec<Bytes>,
    ) {
        let is_flushed = self.raft.raft.raft_log.last_index() == self.log().last().index;
        if self.gate.floor.is_some()
            || !is_flushed
            || number != self.pages_logged()
            || directory > self.setup.directories.latest().version
        {
            return;
        }
        let pages: Option<Vec<_>> = pages.into_iter().map(|it| self.verify_page(it)).collect();
        let newest = pages
            .iter()
            .flatten()
            .map(|(it, _)| it.page.header.number.0);
        match newest.max().filter(|newest| *newest >= number) {
            None => drop(self.recall.level.insert(from)),
            Some(newest) => {
                self.recall.shown = self.recall.shown.max(newest + 1);
                if self.is_alone() && self.has_heard_successors() && self.replay(pages).is_some() {
                    self.witness_requests.push((from, self.recall_request(1)));
                }
            }
        }
    }

    /// Logs the round again, if it gives exactly these pages.
    fn replay(&mut self, pages: Option<Vec<(CertifiedPage, Hash)>>) -> Option<()> {
        let (pages, heads): (Vec<_>, Vec<_>) = pages?.into_iter().unzip();
        let header = pages.first()?.page.header;
        let proposal = Proposal {
            round: header.round,
            directory: header.directory,
            columns: pages.into_iter().map(|it| it.page.body).collect(),
            attestation: None,
        };
        let (mut chain, shard) = (self.chain.clone(), self.setup.shard);
        let logged = self.log().proposals_after(chain.applied.index);
        for round in logged.chain([&proposal]) {
            chain.publish(
                round,
                self.setup.directories.version(round.directory)?,
                shard,
            );
        }
        let signers = self.setup.directories.version(header.directory)?;
        if chain.heads != heads || signers.replicas(shard) != [self.setup.me] {
            return None;
        }
        tracing::warn!(%shard, page = %header.number, "the disk is old; taking a page back from another relay");
        // A learner may hold the forgotten entries, so these must not pass for them.
        let terms = self.gate.reports().map(|(_, report)| report.term);
        let term = terms.fold(self.raft.raft.term, u64::max) + 1;
        let (raft, command) = (&mut self.raft.raft, Command::Publish(proposal));
        raft.become_follower(term, INVALID_ID);
        let index = raft.raft_log.last_index() + 1;
        (raft.raft_log).append(&[Entry { term, command }.to_raft(index)]);
        Some(())
    }

    /// A page of this shard that stands, and its head.
    fn verify_page(&self, bytes: Bytes) -> Option<(CertifiedPage, Hash)> {
        let (directories, shard) = (&self.setup.directories, self.setup.shard);
        let page = CertifiedPage::decode(bytes).ok()?;
        let header = page.page.header;
        let named = directories.named(header.directory, header.round).ok()?;
        let head = page.verify(named).ok()?;
        (named.settings.shard_of(header.bucket) == Some(shard)
            && !directories.is_void(shard, header.number, header.directory))
        .then_some((page, head))
    }

    /// Later versions may have given the shard other voters, whom the disk does not remember. Those
    /// of a version that is not in force may have no replica, and so nothing to report.
    fn has_heard_successors(&self) -> bool {
        let (peers, directories) = (self.peers(), &self.setup.directories);
        let listed = (directories.at_time(self.now.wall_ms)).replicas(self.setup.shard);
        let is_excused = |it: &RelayId| self.has_waited() && !listed.contains(it);
        let mut successors = self.outsiders().filter(|it| peers.contains(it));
        successors.all(|it| self.gate.report_of(it).is_some() || is_excused(&it))
    }

    fn has_waited(&self) -> bool {
        self.now.steady_ms - self.gate.since_ms >= SILENCE_MS
    }

    fn outsiders(&self) -> impl Iterator<Item = RelayId> {
        let in_force = self.setup.directories.at_time(self.now.wall_ms);
        let working = in_force.working_relays().map(|relay| relay.id);
        working.filter(|id| *id != self.setup.me)
    }

    /// For the page after the flushed log and `unflushed` more.
    fn recall_request(&self, unflushed: u64) -> Bytes {
        let number = self.pages_logged() + unflushed;
        RecallRequest { number }.encode()
    }
}
