//! Acting on the inputs so far, and on the jobs that the disk has done. Nothing here waits for a sync.
//!
//! A healthy round costs each replica a sync of its entry and one of its pages, and unless it is one of three one of its lock.

use std::io;

use raft::Ready;

use super::apply::Applying;
use super::compaction::Checkpoints;
use super::restarts::pass_gate;
use super::state::Node;
use super::timing::ELECTION_TICKS;
use crate::chain::Chain;
use crate::clock::Now;
use crate::log::{Entry, Log};
use crate::status::Event;
use crate::store::{Done, Pages, Store};

impl<S: Store> Node<S> {
    /// After an error the node must not be used again.
    pub fn flush(&mut self, now: Now, emit: &mut impl FnMut(Event)) -> io::Result<()> {
        self.group.now = now;
        let (shard, trouble) = (self.group.setup.shard, self.disk.trouble());
        self.finish_jobs(emit)?;
        while self.disk.trouble().is_none() {
            self.advance(emit);
            if !self.finish_jobs(emit)? {
                break;
            }
        }
        match self.disk.trouble() {
            now if now == trouble => {}
            Some(refusal) => tracing::warn!(%shard, "{refusal}; refusing rounds"),
            None => tracing::info!(%shard, "the disk takes writes again"),
        }
        Ok(())
    }

    /// Returns whether there were any.
    fn finish_jobs(&mut self, emit: &mut impl FnMut(Event)) -> io::Result<bool> {
        let finished = self.disk.poll(self.group.now.steady_ms)?;
        self.group.sync_ms = self.disk.sync_ms();
        let (has_any, group, signing) = (!finished.is_empty(), &mut self.group, &mut self.signing);
        for done in finished {
            match done {
                Done::Logged => self.writer.note_done(group),
                Done::Shelved => (self.shelf).note_done(group, signing, self.disk.archive(), emit),
                Done::Read(found) => {
                    (self.shelf).note_found(group, signing, found, &mut self.outbox)
                }
            }
        }
        Ok(has_any)
    }

    fn advance(&mut self, emit: &mut impl FnMut(Event)) {
        self.run_raft();
        if !self.group.is_sound() {
            let own = self.report();
            pass_gate(&mut self.group, &own, self.needed.has_guessed());
        }
        let (group, signing, outbox) = (&mut self.group, &mut self.signing, &mut self.outbox);
        signing.advance(group, &self.writer.saved().pledges, outbox);
        let first_unarchived = signing.rounds().oldest().unwrap_or(u64::MAX);
        (self.checkpoints).compact(group, first_unarchived, &mut self.writer);
        self.shelf.write(group, signing, &mut self.disk);
        // The log may drop an entry only once its page is durable.
        if self.shelf.is_synced() {
            (self.writer).write(group, signing.pledges(), &mut self.disk);
        }
        self.shelf.fetch(group, outbox);
        // However long Raft waits on slow disks, readers are told as soon as ever.
        let is_heard = self.elections.silence(group) <= Some(ELECTION_TICKS as u64);
        let leader = group.leader().filter(|_| is_heard);
        self.currency.review(group, leader, self.shelf.end());
        if self.reports.are_owed() {
            let own = self.report();
            self.reports.send(&self.group, own, &mut self.outbox);
        }
        self.outbox.post(&self.group, &self.writer, emit);
    }

    fn run_raft(&mut self) {
        loop {
            if self.group.raft.has_ready() {
                let mut ready = self.group.raft.ready();
                self.absorb(&ready);
                let messages = [ready.take_messages(), ready.take_persisted_messages()];
                let number = ready.number();
                self.group.raft.advance_append_async(ready);
                self.writer.note_batch(&mut self.group, number);
                (messages.into_iter()).for_each(|it| self.outbox.send_raft(&mut self.group, it));
            }
            if self.writer.done() > 0 {
                self.acknowledgements.commit(&mut self.group);
            }
            let (end, archive) = (self.shelf.end(), self.disk.archive());
            let first_page = self.group.chain.first_page;
            let applying = Applying {
                group: &mut self.group,
                signing: &mut self.signing,
                checkpoints: &mut self.checkpoints,
                writer: &mut self.writer,
                is_archived: &|number| number < end && archive.get(number).is_some(),
            };
            applying.run();
            self.ageing
                .spare_young(&mut self.group, first_page, archive);
            if !self.group.raft.has_ready() {
                break;
            }
        }
    }

    /// Moves Raft's new snapshot and entries into the log in memory.
    fn absorb(&mut self, ready: &Ready) {
        let group = &mut self.group;
        if !ready.snapshot().is_empty() {
            self.signing.note_dropped();
            group.chain = Chain::from_raft(ready.snapshot());
            *group.raft.mut_store() = Log::starting_at(group.chain.clone());
            group.last_commit_ms = group.now.steady_ms;
            self.checkpoints = Checkpoints::default();
            self.shelf.look_below(group.chain.next_page);
            self.writer.note_snapshot();
        }
        if let Some(first) = ready.entries().first() {
            if first.index <= group.log().last().index {
                self.signing.note_dropped();
            }
            let entries = ready.entries().iter().map(Entry::from_raft).collect();
            (group.raft.mut_store()).replace_after(first.index - 1, entries);
            self.writer.note_entries_after(first.index - 1);
        }
    }
}
