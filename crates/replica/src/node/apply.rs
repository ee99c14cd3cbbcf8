//! From acknowledgements to a commit, and from committed entries to pages and voters.

use std::collections::BTreeMap;

use lantern_protocol::{RelayId, SignedDirectory};
use raft::StateRole;

use super::compaction::Checkpoints;
use super::group::Group;
use super::signing::Signing;
use super::staying::hides_a_version;
use super::writer::Writer;
use crate::agreement::seats_after;
use crate::chain::Command;
use crate::log::Entry;
use crate::membership::{Change, majority};
use crate::position::Position;
use crate::proposal::Proposal;

/// How far each other follower has acknowledged the log, and in which term.
#[derive(Default)]
pub(super) struct Acknowledgements(BTreeMap<RelayId, Position>);

impl Acknowledgements {
    pub fn note(&mut self, from: RelayId, position: Position) {
        self.0.insert(from, position);
    }

    pub fn discard(&mut self, from: RelayId) {
        self.0.remove(&from);
    }

    /// Followers hear each other's acknowledgements, so each counts a majority when the leader does,
    /// one trip before the leader could say so. A change of members is left to the leader.
    pub fn commit(&self, group: &mut Group) {
        let membership = &group.chain.membership;
        let is_change = |entry: &Entry| matches!(entry.command, Command::Membership(_));
        let unapplied = group.log().after(group.chain.applied.index);
        if group.leads() || !membership.outgoing.is_empty() || unapplied.iter().any(is_change) {
            return;
        }
        let (term, persisted) = (group.term(), group.raft_log().persisted);
        let reached = |voter: &RelayId| match self.0.get(voter) {
            _ if *voter == group.setup.me => persisted,
            Some(position) if position.term == term => position.index.min(persisted),
            _ => 0,
        };
        let mut indexes = Vec::from_iter(membership.voters.iter().map(reached));
        indexes.sort_unstable();
        if let Some(&index) = indexes.iter().nth_back(majority(indexes.len()) - 1) {
            // It takes only an entry of this term, which shows that our log is the leader's that far.
            group.raft.raft.raft_log.maybe_commit(index, term);
        }
    }
}

/// The parts that an entry changes.
pub(super) struct Applying<'a> {
    pub group: &'a mut Group,
    pub signing: &'a mut Signing,
    pub checkpoints: &'a mut Checkpoints,
    pub writer: &'a mut Writer,
    /// After a restart most of the log's pages are.
    pub is_archived: &'a dyn Fn(u64) -> bool,
}

impl Applying<'_> {
    /// Applies the entries that are both committed and saved. It stops at a round whose directory
    /// has not reached this relay yet.
    pub fn run(mut self) {
        let raft_log = self.group.raft_log();
        let until = raft_log.committed.min(raft_log.persisted);
        for index in self.group.chain.applied.index + 1..=until {
            let entry = self.group.log().after(index - 1)[0].clone();
            match &entry.command {
                Command::Nothing => {}
                Command::Membership(change) => self.change(change),
                Command::Publish(proposal) | Command::GoBack(proposal) => {
                    let named = self.group.setup.directories.version(proposal.directory);
                    let Some(directory) = named else { break };
                    self.publish(
                        (&entry.command, proposal),
                        directory.clone(),
                        entry.at(index),
                    );
                }
            }
            self.group.chain.applied = entry.at(index);
            self.checkpoints.note_applied(self.group, &entry);
        }
        let applied = self.group.chain.applied.index;
        self.signing.note_applied(applied);
        if applied <= until {
            self.group.raft.advance_apply_to(applied);
        }
    }

    fn change(&mut self, change: &Change) {
        let group = &mut *self.group;
        if let Some(change) = group.chain.membership.apply(change) {
            self.writer.note_new_group();
            (group.raft.apply_conf_change(&change)).expect("the change fits the membership");
        }
        // Raft would let a removed leader carry on, and then panic.
        let votes = group.chain.membership.votes(group.setup.me);
        if group.raft.raft.state != StateRole::Follower && !votes {
            group.step_down();
        }
    }

    /// Phones learn of a directory from the pages that name it. So a page that names an older one than
    /// its round's is signed only once a page that hides nothing is committed after it. Refusing it
    /// would not do: a leader that heard late may have committed it in good faith.
    fn publish(
        &mut self,
        (command, proposal): (&Command, &Proposal),
        directory: SignedDirectory,
        at: Position,
    ) {
        let group = &mut *self.group;
        let (number, shard) = (group.chain.next_page, group.setup.shard);
        let directories = &group.setup.directories;
        let before = seats_after(&group.chain, &directory, directories).clone();
        let kept = directories.kept_pages(&directory, proposal.round);
        let Some(committed) = group.chain.publish(command, &directory, shard, kept) else {
            return;
        };
        (group.chain.applied, group.last_commit_ms) = (at, group.now.steady_ms);
        match (self.is_archived)(number) {
            true => self.signing.note_settled(&group.chain),
            false => (self.signing).begin(group, committed, (before, directory)),
        }
        if !hides_a_version(group, proposal) {
            self.signing.release();
        }
    }
}
