//! How the log on the disk differs from that in memory.
//!
//! One write is under way at a time, and the next holds all that has changed meanwhile. So a slow disk
//! syncs less often, and never falls behind. Writes are numbered, so that a message can wait for one.

use super::disk::Disk;
use super::group::Group;
use crate::lock::Pledges;
use crate::store::{Image, Job, Lane, Promises, Store, Update};

pub(super) struct Writer {
    /// As in the last write that has begun.
    written: Promises,
    /// As in the last write that is done.
    saved: Promises,
    /// The written log is right only up to this index.
    unwritten_after: Option<u64>,
    /// Set when the log has a new base, and when the commit index must be made durable.
    must_rewrite: bool,
    /// Raft's numbers for its last batch before the next write, and before the one under way.
    unwritten_batch: Option<u64>,
    written_batch: Option<u64>,
    begun: u64,
    done: u64,
    /// The write that holds the newest entries.
    entries_in: u64,
    /// The write that holds the newest starts and voters.
    group_in: u64,
}

fn promises(group: &Group, pledges: &Pledges) -> Promises {
    Promises {
        term: group.term(),
        incarnations: group.gate.incarnations.clone(),
        trust: group.gate.trust,
        pledges: pledges.clone(),
    }
}

impl Writer {
    /// What a start reads may be only in the kernel's cache, so nothing counts as saved until it is written again.
    pub fn new() -> Self {
        Self {
            written: Promises::default(),
            saved: Promises::default(),
            unwritten_after: None,
            must_rewrite: true,
            unwritten_batch: None,
            written_batch: None,
            begun: 0,
            done: 0,
            entries_in: 1,
            group_in: 1,
        }
    }

    pub fn saved(&self) -> &Promises {
        &self.saved
    }

    /// How many writes are done.
    pub fn done(&self) -> u64 {
        self.done
    }

    pub fn has_saved_entries(&self) -> bool {
        self.done >= self.entries_in
    }

    /// The write after which all that is in memory now is durable. A vote in a term already saved
    /// needs none, since a restart spends the vote of every term that it has seen.
    pub fn covering_log(&self, group: &Group) -> u64 {
        let term_in = match group.term() {
            term if term == self.saved.term => 0,
            term => self.begun + u64::from(term != self.written.term),
        };
        term_in.max(self.entries_in).max(self.covering_group(group))
    }

    /// The same for the starts that we know of, and the voters.
    pub fn covering_group(&self, group: &Group) -> u64 {
        match group.gate.incarnations == self.written.incarnations {
            true => self.group_in,
            false => self.begun + 1,
        }
    }

    pub fn note_entries_after(&mut self, index: u64) {
        self.unwritten_after = Some(self.unwritten_after.map_or(index, |it| it.min(index)));
        self.entries_in = self.begun + 1;
    }

    pub fn note_compaction(&mut self) {
        self.must_rewrite = true;
    }

    /// A departing replica relies on us to remember that it has left.
    pub fn note_new_group(&mut self) {
        (self.must_rewrite, self.group_in) = (true, self.begun + 1);
    }

    pub fn note_snapshot(&mut self) {
        self.note_new_group();
        self.entries_in = self.begun + 1;
    }

    /// Raft has been started again, on another log. What was pledged of the old one covers no word on this.
    pub fn note_new_raft(&mut self) {
        (self.written.pledges, self.saved.pledges) = Default::default();
        self.note_snapshot();
        (self.unwritten_batch, self.written_batch) = (None, None);
    }

    /// Call once the batch's entries have been noted.
    pub fn note_batch(&mut self, group: &mut Group, number: u64) {
        match self.entries_in {
            write if write <= self.done => group.raft.on_persist_ready(number),
            write if write == self.begun => self.written_batch = Some(number),
            _ => self.unwritten_batch = Some(number),
        }
    }

    /// Begins a write if one is needed and the disk is free. The commit index rides along.
    pub fn write(&mut self, group: &Group, pledges: &Pledges, disk: &mut Disk<impl Store>) {
        if !disk.is_free(Lane::Log) {
            return;
        }
        let (promises, commit) = (promises(group, pledges), group.raft_log().committed);
        let job = if self.must_rewrite {
            Job::Rewrite(Box::new(Image {
                promises: promises.clone(),
                commit,
                log: group.log().clone(),
            }))
        } else if self.unwritten_after.is_some() || promises != self.written {
            let after = self.unwritten_after.unwrap_or(group.log().last().index);
            Job::Append(Update {
                promises: promises.clone(),
                commit,
                after,
                entries: group.log().after(after).to_vec(),
            })
        } else {
            return;
        };
        disk.start(job, group.now.steady_ms);
        self.begun += 1;
        (self.written, self.written_batch) = (promises, self.unwritten_batch.take());
        (self.unwritten_after, self.must_rewrite) = (None, false);
    }

    pub fn note_done(&mut self, group: &mut Group) {
        (self.done, self.saved) = (self.begun, self.written.clone());
        if let Some(number) = self.written_batch.take() {
            group.raft.on_persist_ready(number);
        }
    }
}
