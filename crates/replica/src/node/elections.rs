//! What Raft is allowed to hear, and when it may stand for election.

use lantern_protocol::{RelayId, Round};
use rand::RngExt;

use super::compaction::weight;
use super::state::Node;
use super::timing::{ELECTION_TICKS, RANK_TICKS, RELUCTANT_RANKS, TICK_MS};
use crate::chain::{Chain, Command};
use crate::log::Entry;
use crate::membership::{majority, raft_id, relay_id};
use crate::message::RaftMessage;
use crate::position::Position;
use crate::proposal::Proposal;
use crate::recovery::Trust;
use crate::store::Store;

/// Waits are shortened again only after this long, and at least two pages.
const CALM_MS: u64 = 5_000;

impl<S: Store> Node<S> {
    /// Tells the replica that the link to `peer` has closed, which is quicker than silence.
    pub fn peer_down(&mut self, peer: RelayId) {
        let raft = &mut self.raft.raft;
        if raft.leader_id == raft_id(peer) && peer != self.setup.me {
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS);
        }
    }

    pub(super) fn tick_elections(&mut self) {
        let rank = self
            .preferred_leaders()
            .iter()
            .position(|&id| id == self.setup.me);
        let rank = rank.filter(|_| !self.is_reluctant());
        let rank = rank.unwrap_or_else(|| self.rng.random_range(RELUCTANT_RANKS));
        // Raft draws its own timeout from the thread's generator, which no seed could replay.
        let ticks = ELECTION_TICKS + 1 + rank * RANK_TICKS;
        self.raft.raft.set_randomized_election_timeout(ticks);
        let calm_ticks = CALM_MS.max(2 * self.settings().page_gap_ms()) / TICK_MS;
        let (progress, silence) = ((self.raft.raft.term, self.chain.next_page), self.silence());
        let counts = (self.patience).tick(progress, silence, (ELECTION_TICKS as u64, calm_ticks));
        let elapsed = self.raft.raft.election_elapsed;
        if !counts {
            // A leader's heartbeats keep their pace.
            if self.leads() {
                self.raft.raft.election_elapsed = 0;
                self.raft.tick();
                self.raft.raft.election_elapsed = elapsed;
            }
            return;
        }
        self.tick_standing_aside();
        // A recovering replica ticks only until the lease runs out, so it votes and never stands.
        // Nor does one that would step down at once, and whose longer log would win every election.
        let may_stand = || self.gate.trust == Trust::Sound && !self.is_blocked_by_held_round();
        if elapsed < ELECTION_TICKS || may_stand() {
            self.raft.tick();
        }
    }

    /// For how many ticks we have waited for our leader, or as leader for a majority.
    pub(super) fn silence(&self) -> Option<u64> {
        let (me, leader) = (self.setup.me, relay_id(self.raft.raft.leader_id)?);
        Some(match leader == me {
            true => (self.patience).silence_of_majority(me, &self.chain.membership.voters),
            false => self.patience.silence_of(leader),
        })
    }

    pub(super) fn handle_raft(&mut self, from: RelayId, term: u64, mut message: RaftMessage) {
        let Some(floor) = self.gate.floor else { return };
        if self.shuns(from, term, &message) {
            return;
        }
        let last_index = self.raft.raft.raft_log.last_index();
        // Raft asserts that a new leader has flushed its whole log.
        let flushed = self.raft.raft.raft_log.persisted == last_index;
        if let RaftMessage::Appended { index, .. } = message
            && !self.leads()
        {
            self.acknowledged.insert(from, Position { term, index });
            return;
        }
        let admitted = match &mut message {
            RaftMessage::Canvass { last, .. } => *last >= floor || self.gate.trust == Trust::Sound,
            RaftMessage::TakeOver => {
                self.gate.trust == Trust::Sound && flushed && self.reaches_a_majority()
            }
            RaftMessage::Vote { .. } => flushed,
            RaftMessage::Append {
                previous,
                entries,
                commit,
            } => {
                let taken = self.acceptable(from, *previous, entries, *commit);
                if let Some(refused) = entries.get(taken).and_then(Entry::proposal) {
                    self.check_late(refused, from);
                }
                entries.truncate(taken);
                true
            }
            RaftMessage::Snapshot(chain) => {
                self.is_plausible_snapshot(from, chain) && self.may_install(chain)
            }
            RaftMessage::Heartbeat { commit: index }
            | RaftMessage::Appended { index, .. }
            | RaftMessage::Mismatch { index, .. } => *index <= last_index,
            RaftMessage::Alive => true,
        };
        if !admitted || !self.charge(from, term, &mut message) {
            return;
        }
        let offered = match &message {
            RaftMessage::Append {
                previous, entries, ..
            } => (previous.index + 1..)
                .zip(entries)
                .map(|(index, entry)| (index, entry.term))
                .collect(),
            _ => Vec::new(),
        };
        let holds = |node: &Self, &(index, term): &(u64, u64)| {
            node.raft.raft.raft_log.match_term(index, term)
        };
        let new = Vec::from_iter(offered.into_iter().filter(|entry| !holds(self, entry)));
        let is_candidacy = matches!(message, RaftMessage::Canvass { .. });
        // Raft's only complaint is a reply from a relay that has left the group.
        _ = self.raft.step(message.into_raft(term, from, self.setup.me));
        if !is_candidacy && term == self.raft.raft.term {
            self.patience.note_heard(from);
        }
        for entry in new {
            if holds(self, &entry) {
                self.senders.insert(entry.0, from);
            }
        }
    }

    /// Followers hear each other's acknowledgements, so each counts a majority when the leader does,
    /// one trip before the leader could say so. A change of members is left to the leader.
    pub(super) fn commit_acknowledged(&mut self) {
        let membership = &self.chain.membership;
        let is_change = |entry: &Entry| matches!(entry.command, Command::Membership(_));
        let (term, persisted) = (self.raft.raft.term, self.raft.raft.raft_log.persisted);
        if self.leads()
            || !membership.outgoing.is_empty()
            || self
                .log()
                .after(self.chain.applied.index)
                .iter()
                .any(is_change)
        {
            return;
        }
        let reached = |voter: &RelayId| match self.acknowledged.get(voter) {
            _ if *voter == self.setup.me => persisted,
            Some(position) if position.term == term => position.index.min(persisted),
            _ => 0,
        };
        let mut indexes = Vec::from_iter(membership.voters.iter().map(reached));
        indexes.sort_unstable();
        if let Some(&index) = indexes.iter().nth_back(majority(indexes.len()) - 1) {
            // It takes only an entry of this term, which shows that our log is the leader's that far.
            self.raft.raft.raft_log.maybe_commit(index, term);
        }
    }

    /// How many of `entries` we take. The leader sends the rest again.
    fn acceptable(
        &self,
        from: RelayId,
        previous: Position,
        entries: &[Entry],
        commit: u64,
    ) -> usize {
        let base = self.log().base.applied.index;
        let mut held: u64 = self.log().proposals_after(base).map(weight).sum();
        let held_until = self.log().last().index;
        // No peer's word counts here, so one right clock in a quorum is enough.
        let now_ms = self.now.wall_ms.max(self.log_time_ms());
        let acceptable = |(entry, index): &(&Entry, u64)| {
            let timely = entry.proposal().is_none_or(|proposal| {
                held += u64::from(*index > held_until) * weight(proposal);
                let releases = *index <= held_until + 1 && self.would_release(proposal);
                // Twice the leader's own limit, so that small clock errors do not matter.
                (held <= self.max_logged_rounds() || releases)
                    && !self.is_held_back(
                        proposal,
                        Position {
                            term: entry.term,
                            index: *index,
                        },
                    )
                    && (self.raft.raft.raft_log.match_term(*index, entry.term)
                        || !self.refuses_as_late(proposal, from))
                    && (*index <= commit || !self.is_ahead(proposal.round, 2, now_ms))
            });
            timely && self.is_plausible(&entry.command)
        };
        entries
            .iter()
            .zip(previous.index + 1..)
            .take_while(acceptable)
            .count()
    }

    /// Whether `proposal` would let held-back rounds be signed, and so may go into a full log.
    fn would_release(&self, proposal: &Proposal) -> bool {
        self.awaits_page_naming(proposal.directory)
            && (self.setup.directories.version(proposal.directory))
                .is_some_and(|directory| self.chain.admits(proposal, directory, self.setup.shard))
    }

    /// How late it must at least be, by the committed rounds and our steady clock. It lets a
    /// replica whose wall clock is behind keep working.
    pub(super) fn log_time_ms(&self) -> u64 {
        self.last_round_time_ms()
            .max(self.clock.logged_ms(self.now))
    }

    pub(super) fn last_round_time_ms(&self) -> u64 {
        let committed_ms = self
            .settings()
            .round_start_ms(self.chain.last_round.unwrap_or_default());
        committed_ms.saturating_add(self.now.steady_ms - self.last_commit_ms)
    }

    /// How late it must at least be, without our own wall clock, for [`Self::inherit_time`].
    pub fn known_time_ms(&self) -> u64 {
        self.log_time_ms().min(self.clock.seconded_ms(self.now))
    }

    /// Takes what an earlier process on this machine knew, so that a restart is no more than a pause.
    pub fn inherit_time(&mut self, wall_ms: u64) {
        self.clock.inherit(wall_ms, self.now);
    }

    /// Whether `round` is too far in the future. Committing it would block all rounds before it.
    pub(super) fn is_ahead(&self, round: Round, allowances: u64, now_ms: u64) -> bool {
        let allowance_ms = u64::from(self.settings().round_ms).max(2_000);
        self.settings().round_start_ms(round) > now_ms.saturating_add(allowances * allowance_ms)
    }

    /// A snapshot replaces the log, which may be one of a committed round's last few copies. It
    /// waits until those rounds are in the archive or past retention.
    fn may_install(&mut self, snapshot: &Chain) -> bool {
        self.certifier.forget_before(snapshot.first_page);
        self.certifier.oldest().is_none()
            && self.chain.applied.index >= self.raft.raft.raft_log.committed
    }
}
