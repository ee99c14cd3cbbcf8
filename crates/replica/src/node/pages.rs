//! From committed entries to the archive: applying, storing, and fetching from peers.

use lantern_protocol::{RelayId, SignedDirectory};

use raft::{INVALID_ID, StateRole};

use super::state::Node;
use crate::agreement::Agreement;
use crate::certified::Certified;
use crate::chain::Command;
use crate::message::{Body, CATCH_UP_BYTES};
use crate::position::Position;
use crate::proposal::Proposal;
use crate::retention::kept_pages;
use crate::status::Event;
use crate::store::{Store, StoreError};

/// What a lossy link between two relays still carries: 8 Mbit/s.
const SLOW_BYTES_PER_MS: u64 = 1_000;

impl<S: Store> Node<S> {
    /// Notes a page that a reader found damaged.
    pub fn repair(&mut self, number: u64) {
        if self.settled_pages().contains(&number) && self.backfill.note_damage(number) {
            let shard = self.setup.shard;
            tracing::warn!(%shard, page = number, "a stored page is damaged; fetching it again");
        }
    }

    pub(super) fn missing_pages(&self) -> u64 {
        let held = self.store.pages();
        self.backfill.lacking(held.start) + self.certifier.waiting_below(held.end)
    }

    /// Whether no other copy is needed. Where this is to be the only one, a table that names each
    /// page is not enough: a power cut or a flipped bit may have taken the page itself.
    pub(super) fn holds_every_page(&self) -> bool {
        let membership = &self.chain.membership;
        self.missing_pages() == 0
            && (membership.voters.len() > 1 || self.scrub.has_audited(membership.version))
    }

    /// The pages that should be in the archive by now.
    fn settled_pages(&self) -> std::ops::Range<u64> {
        self.store.pages().start..self.certifier.oldest().unwrap_or(self.chain.next_page)
    }

    /// Applies the entries that are both committed and flushed. It stops at a round whose directory
    /// has not reached this relay yet.
    pub(super) fn apply_committed(&mut self) {
        let raft_log = &self.raft.raft.raft_log;
        for index in self.chain.applied.index + 1..=raft_log.committed.min(raft_log.persisted) {
            let entry = self.log().after(index - 1)[0].clone();
            if self.apply(&entry.command).is_none() {
                break;
            }
            self.chain.applied = Position {
                term: entry.term,
                index,
            };
            self.note_checkpoint(&entry);
        }
        self.senders
            .retain(|&index, _| index > self.chain.applied.index);
        self.raft.advance_apply_to(self.chain.applied.index);
    }

    fn apply(&mut self, command: &Command) -> Option<()> {
        match command {
            Command::Nothing => {}
            Command::Membership(change) => {
                if let Some(change) = self.chain.membership.apply(change) {
                    // A departing replica relies on us to remember this and the pages before it.
                    self.writes.must_rewrite = true;
                    self.raft
                        .apply_conf_change(&change)
                        .expect("the change fits the membership");
                }
                // Raft would let a removed leader carry on, and then panic.
                let raft = &mut self.raft.raft;
                if raft.state != StateRole::Follower && !self.chain.membership.votes(self.setup.me)
                {
                    raft.become_follower(raft.term, INVALID_ID);
                }
            }
            Command::Publish(proposal) => {
                let directory = self.setup.directories.version(proposal.directory)?.clone();
                self.publish(proposal, directory);
            }
        }
        Some(())
    }

    /// Phones learn of a directory from the pages that name it. So a page that names an older one than
    /// its round's is signed only once a page that hides nothing is committed after it. Refusing it
    /// would not do: a leader that heard late may have committed it in good faith.
    fn publish(&mut self, proposal: &Proposal, directory: SignedDirectory) {
        let (number, shard) = (self.chain.next_page, self.setup.shard);
        // Rivals for the first page have only version 1 in common.
        let before = self
            .setup
            .directories
            .version(self.chain.directory.max(u32::from(number == 0)))
            .unwrap_or(&directory)
            .clone();
        let kept = kept_pages(&self.setup.directories, &directory, proposal.round);
        let Some(committed) = self.chain.publish(proposal, &directory, shard, kept) else {
            return;
        };
        self.last_commit_ms = self.now.steady_ms;
        let index = self.chain.applied.index + 1;
        let source = (index, self.senders.get(&index).copied());
        // After a restart most of the log is in the archive already.
        if number >= self.store.pages().end || self.store.get(number).is_none() {
            let mut agreement = Agreement::new(&committed.hashes, before, shard);
            agreement.note_confirmation(self.setup.me, true);
            (self.certifier).begin(committed, directory, agreement, source, self.now.steady_ms);
            self.confirm(number, index);
        }
        if proposal.directory >= self.setup.directories.at(proposal.round).version {
            self.certifier.release();
        }
    }

    /// Whether the log ends in uncertified pages of a directory before `version`. Peers may be holding
    /// their signatures back until one more round comes, so no limit on the backlog may stop it.
    pub(super) fn awaits_page_naming(&self, version: u32) -> bool {
        self.pages_logged() == self.chain.next_page
            && (self.certifier.newest_directory()).is_some_and(|newest| newest < version)
    }

    /// Whether a round that waits for its certificate may need a relay that is being replaced.
    pub(super) fn lacks_departing_pages(&self) -> bool {
        (self.certifier).needs_directory_before(self.chain.membership.version)
    }

    pub(super) fn archive_certified(
        &mut self,
        emit: &mut impl FnMut(Event),
    ) -> Result<(), StoreError> {
        if self.chain.first_page > self.store.pages().start {
            self.store.prune_before(self.chain.first_page)?;
        }
        self.certifier.forget_before(self.store.pages().start);
        while let Some(certified) = self.certifier.ready() {
            let is_news = certified.number.0 >= self.store.pages().end;
            self.store.put(&certified)?;
            // Its signers may be leaving, and then the log alone would not bring it back.
            self.writes.must_rewrite |= self.lacks_departing_pages();
            self.certifier.forget_before(certified.number.0 + 1);
            if is_news {
                self.writes.unsynced.push(certified);
            }
        }
        self.store.sync_pages()?;
        for certified in std::mem::take(&mut self.writes.unsynced) {
            (self.page_directory, self.certified_round) =
                (certified.directory(), Some(certified.round));
            emit(Event::Certified(certified));
        }
        while let Some(certified) = self.writes.backfilled.last() {
            self.store.put(certified)?;
            self.store.sync_pages()?;
            if certified.number.0 + 1 == self.store.pages().end {
                (self.page_directory, self.certified_round) =
                    (certified.directory(), Some(certified.round));
                self.recall_turn();
            }
            self.writes.backfilled.pop();
        }
        Ok(())
    }

    pub(super) fn handle_fetch(&mut self, from: RelayId, numbers: &[u64]) {
        let (mut rounds, mut bytes) = (Vec::new(), 0);
        for &number in numbers {
            if !self.repeat_to(from, number)
                && let Some(certified) = self.store.get(number)
            {
                bytes += certified.bytes();
                if bytes > CATCH_UP_BYTES && !rounds.is_empty() {
                    break;
                }
                rounds.push(certified);
            }
        }
        if !rounds.is_empty() {
            self.outgoing.push((from, Body::Pages(rounds)));
        }
    }

    pub(super) fn handle_pages(&mut self, rounds: Vec<Certified>) {
        for certified in rounds {
            self.consider_as_proof(&certified);
            let number = certified.number.0;
            let awaited = self.certifier.wants(number);
            let is_wanted = awaited || self.backfill.wants(number);
            let verify = || certified.verify(&self.setup.directories, self.setup.shard);
            let Some(heads) = is_wanted.then(verify).flatten() else {
                continue;
            };
            if awaited {
                if self.certifier.add_certified(certified, &heads) {
                    self.signatures_due_ms = 0;
                }
            } else {
                if self.backfill.filled(number) {
                    tracing::info!(shard = %self.setup.shard, page = number, "repaired a page");
                }
                let settings = &self.setup.directories.at_time(self.now.wall_ms).settings;
                if let Some(mbit) = settings.uplink_mbit {
                    (self.backfill).rest_after(certified.bytes(), mbit, self.now.steady_ms);
                }
                self.writes.backfilled.push(certified);
            }
        }
    }

    /// How much longer an answer may take for having a round in it. Asking again sooner would bring copies.
    pub(super) fn transfer_ms(&self) -> u64 {
        let settings = &self.setup.directories.at_time(self.now.wall_ms).settings;
        let page_bytes = u64::from(settings.pace) * u64::from(settings.column_bytes);
        settings.buckets_of(self.setup.shard).len() as u64 * page_bytes / SLOW_BYTES_PER_MS
    }

    pub(super) fn tick_pages(&mut self) {
        let now_ms = self.now.steady_ms;
        let (first, absent) = (self.store.pages().start, |numbers| {
            self.store.absent(numbers)
        });
        self.writes.must_rewrite |= self.backfill.sweep(first, absent);
        if self.chain.membership.voters == [self.setup.me] {
            self.scrub.audit(self.chain.membership.version);
        }
        (self.backfill).recheck(now_ms, |number| self.store.check(number).is_some());
        let mut damaged = Vec::new();
        self.scrub.tick(self.settled_pages(), now_ms, |number| {
            let bytes =
                (self.backfill.wants(number).then_some(0)).or_else(|| self.store.check(number));
            damaged.extend(bytes.is_none().then_some(number));
            bytes.unwrap_or(0)
        });
        damaged.into_iter().for_each(|number| self.repair(number));
        // The leader's uplink carries every live round, so it is asked last.
        let mut peers: Vec<RelayId> = self.gate.reports().map(|(peer, _)| peer).collect();
        peers.sort_by_key(|&peer| Some(peer) == self.leader());
        peers.extend(self.former.keys());
        if let Some((peer, numbers)) = self.backfill.request(&peers, now_ms, self.transfer_ms()) {
            self.outgoing.push((peer, Body::Fetch(numbers)));
        }
    }
}
