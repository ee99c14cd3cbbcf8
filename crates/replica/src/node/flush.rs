//! Writing before speaking. A healthy round costs each replica a sync of its log, and one of its pages.
//! Among an even number it also costs one of the commit, unless that can go with the next round's entry, as on a slow disk.
//!
//! On a full disk the replica stalls: it keeps the unwritten state, ignores all input and tries
//! again. To its peers it looks paused, so they elect another leader, and the archive stays open.

use std::io;

use lantern_protocol::RelayId;
use raft::eraftpb::{Message, MessageType};
use raft::{Ready, SnapshotStatus};

use super::state::Node;
use crate::chain::Chain;
use crate::clock::Now;
use crate::log::{Entry, Log};
use crate::membership::relay_id;
use crate::message::{Body, Envelope, RaftMessage};
use crate::recovery::Report;
use crate::status::Event;
use crate::store::{Image, Store, StoreError, Update};

const FULL_DISK_RETRY_MS: u64 = 500;

impl<S: Store> Node<S> {
    /// After an error the node must not be used again.
    pub fn flush(&mut self, now: Now, emit: &mut impl FnMut(Event)) -> io::Result<()> {
        self.now = now;
        if self
            .writes
            .retry_at_ms
            .is_some_and(|at_ms| now.steady_ms < at_ms)
        {
            return Ok(());
        }
        let was_stalled = self.writes.is_stalled();
        self.writes.retry_at_ms = match self.write_and_send(emit) {
            Ok(()) => None,
            Err(StoreError::Full) => Some(now.steady_ms + FULL_DISK_RETRY_MS),
            Err(StoreError::Failed(error)) => return Err(error),
        };
        match (was_stalled, self.writes.is_stalled()) {
            (false, true) => {
                tracing::warn!(shard = %self.setup.shard, "the disk is full; refusing rounds")
            }
            (true, false) => tracing::info!(shard = %self.setup.shard, "the disk has space again"),
            _ => {}
        }
        Ok(())
    }

    fn write_and_send(&mut self, emit: &mut impl FnMut(Event)) -> Result<(), StoreError> {
        loop {
            if self.writes.ready.is_none() && self.raft.has_ready() {
                let mut ready = self.raft.ready();
                // A leader's followers write while it does (Ongaro's thesis, section 10.2.1).
                self.send_raft(ready.take_messages(), emit);
                self.absorb(&ready);
                self.writes.ready = Some(ready);
            }
            self.save()?;
            if let Some(mut ready) = self.writes.ready.take() {
                let replies = ready.take_persisted_messages();
                let commits = self.raft.advance_append(ready).take_messages();
                self.send_raft(replies, emit);
                self.send_raft(commits, emit);
            }
            self.commit_acknowledged();
            self.apply_committed();
            if !self.raft.has_ready() {
                break;
            }
        }
        if self.writes.must_save_commit {
            self.save()?;
        }
        self.sign_agreed();
        for (to, message) in std::mem::take(&mut self.witness_requests) {
            emit(Event::Send { to, message });
        }
        for (to, body) in std::mem::take(&mut self.outgoing) {
            self.send(to, body, emit);
        }
        self.archive_certified(emit)?;
        self.compact();
        self.advance_gate();
        self.save()?;
        for (to, wants_reply) in std::mem::take(&mut self.report_to) {
            let echo = self.gate.report_of(to).map(|theirs| theirs.challenge);
            let report = Report {
                echo,
                rounds_held: self.rounds_held(),
                ..self.report()
            };
            self.send(
                to,
                Body::Report {
                    report,
                    wants_reply,
                },
                emit,
            );
        }
        self.note_following();
        Ok(())
    }

    /// Moves Raft's new snapshot and entries into the log in memory.
    fn absorb(&mut self, ready: &Ready) {
        if !ready.snapshot().is_empty() {
            self.chain = Chain::from_raft(ready.snapshot());
            *self.raft.mut_store() = Log::starting_at(self.chain.clone());
            self.last_commit_ms = self.now.steady_ms;
            self.checkpoints.clear();
            self.backfill.sweep_below(self.chain.next_page);
            self.writes.must_rewrite = true;
        }
        if let Some(first) = ready.entries().first() {
            let entries = ready.entries().iter().map(Entry::from_raft).collect();
            self.raft
                .mut_store()
                .replace_after(first.index - 1, entries);
            self.writes.unsaved_after = Some(first.index - 1);
        }
    }

    /// The commit index mostly rides along with other changes. A vote in a term already saved
    /// causes no write, since a restart spends the vote of every term that it has seen.
    fn save(&mut self) -> Result<(), StoreError> {
        let (promises, commit) = (self.promises(), self.raft.raft.raft_log.committed);
        if self.writes.must_rewrite {
            let log = self.log().clone();
            self.store.rewrite(&Image {
                promises: promises.clone(),
                commit,
                log,
            })?;
        } else if self.writes.unsaved_after.is_some()
            || self.writes.must_save_commit
            || promises != self.writes.saved
        {
            let after = self.writes.unsaved_after.unwrap_or(self.log().last().index);
            let entries = self.log().after(after).to_vec();
            self.store.append(&Update {
                promises: promises.clone(),
                commit,
                after,
                entries,
            })?;
        } else {
            return Ok(());
        }
        self.writes.saved_commit = commit;
        (
            self.writes.saved,
            self.writes.unsaved_after,
            self.writes.must_rewrite,
            self.writes.must_save_commit,
        ) = (promises, None, false, false);
        Ok(())
    }

    fn send_raft(&mut self, messages: Vec<Message>, emit: &mut impl FnMut(Event)) {
        for raw in messages {
            if let (Some(to), Some(message)) = (relay_id(raw.to), RaftMessage::from_raft(&raw)) {
                let is_news =
                    matches!(message, RaftMessage::Appended { index, commit } if index > commit);
                let body = Body::Raft {
                    term: raw.term,
                    message,
                };
                let others = self
                    .chain
                    .membership
                    .voters
                    .iter()
                    .filter(|&&id| is_news && id != to && id != self.setup.me);
                for &to in [&to].into_iter().chain(others) {
                    self.send(to, body.clone(), emit);
                }
            }
            if raw.msg_type == MessageType::MsgSnapshot {
                // Raft probes after the next heartbeat, and sends it again if it was lost.
                self.raft.report_snapshot(raw.to, SnapshotStatus::Finish);
            }
        }
    }

    fn send(&self, to: RelayId, body: Body, emit: &mut impl FnMut(Event)) {
        let incarnations = self.gate.incarnations.clone();
        let message = Envelope {
            repaired_by: self.chain.repaired_by,
            incarnations,
            wall_ms: self.now.wall_ms,
            body,
        }
        .encode();
        emit(Event::Send { to, message });
    }
}
