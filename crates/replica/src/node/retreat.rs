//! Taking back commits that were only a lying leader's word.
//!
//! With no spare seat, half of the replicas have honestly [pledged](crate::certify) a certified page, and the
//! other half is too few to certify a rival. So a replica may drop all after its pledge, and does once it sees
//! that its log is not the shard's. It then goes on as if its disk were old. Without a lie it never sees that.

use super::group::Group;
use super::late::first_unseconded;
use super::signing::Signing;
use crate::agreement::fill_all_seats;
use crate::candidate::Candidate;
use crate::log::{Entry, Log};
use crate::position::Position;

/// Longer than a directory and then a report take to come.
const SECONDING_MS: u64 = 3_000;

/// The log is to end at this index.
pub(super) struct Retreat {
    pub index: u64,
    pub reason: &'static str,
    /// Entries that stay, and take the leader's later terms.
    pub retagged: Vec<Position>,
}

impl Retreat {
    /// What is left of `log`.
    pub fn shorten(&self, log: &Log) -> Log {
        let (base, mut term) = (log.base.applied.index, 0);
        let kept = log
            .after(base)
            .iter()
            .zip(base + 1..=self.index)
            .map(|(entry, index)| {
                let later = self.retagged.iter().find(|it| it.index == index);
                term = term.max(entry.term).max(later.map_or(0, |it| it.term));
                Entry {
                    term,
                    ..entry.clone()
                }
            });
        let mut shorter = Log::starting_at(log.base.clone());
        shorter.replace_after(base, kept.collect());
        shorter
    }
}

#[derive(Default)]
pub(super) struct Doubts {
    /// When, as leader, it last had no round that its followers refuse as late.
    seconded_ms: u64,
    /// A committed entry in whose place the leader has another.
    contradicted: Option<u64>,
    /// Committed entries that the leader has too, under these later terms.
    retagged: Vec<Position>,
}

/// Whether our log has an entry of another term there.
fn conflicts(group: &Group, at: Position) -> bool {
    // A snapshot that has come since the last flush has taken the entries before it.
    let held = group.raft_log().first_index()..=group.log().last().index;
    held.contains(&at.index) && !group.has_entry(at)
}

impl Doubts {
    /// Notes whether a leader's entries are at odds with what is committed here.
    pub fn note_append(&mut self, group: &Group, previous: Position, entries: &[Entry]) {
        let offered = (entries.iter().zip(previous.index + 1..)).map(|(it, index)| it.at(index));
        let mut theirs = [previous].into_iter().chain(offered);
        let found =
            theirs.find(|at| at.index <= group.raft_log().committed && conflicts(group, *at));
        self.contradicted = self.contradicted.max(found.map(|it| it.index));
        if found.is_some_and(|it| it != previous) && group.has_entry(previous) {
            let pairs = entries.iter().zip(group.log().after(previous.index));
            let alike =
                pairs.take_while(|(new, old)| new.command == old.command && new.term >= old.term);
            let indexed = alike.zip(previous.index + 1..);
            self.retagged = Vec::from_iter(indexed.map(|((new, _), index)| new.at(index)));
        }
    }

    pub fn tick(&mut self, group: &Group, signing: &Signing) -> Option<Retreat> {
        let unseconded = first_unseconded(group);
        if unseconded.is_none() {
            self.seconded_ms = group.now.steady_ms;
        }
        let evidence = (self.contradicted.take(), std::mem::take(&mut self.retagged));
        match unseconded.filter(|_| group.now.steady_ms - self.seconded_ms >= SECONDING_MS) {
            Some(index) => Some(Retreat {
                index: index - 1,
                reason: "no replica had a round before a revocation",
                retagged: Vec::new(),
            }),
            None => from_a_lie(group, signing, evidence),
        }
    }
}

fn from_a_lie(
    group: &Group,
    signing: &Signing,
    (contradicted, mut retagged): (Option<u64>, Vec<Position>),
) -> Option<Retreat> {
    (group.chain.membership.sizes().all(fill_all_seats)).then_some(())?;
    let rounds = signing.rounds();
    let is_final = |it: &&Candidate| it.is_certified() || !it.may_be_retracted();
    let last_final = rounds.waiting().rfind(is_final).map_or(0, |it| it.index);
    let settled = last_final.max(signing.settled(group));
    let oldest = rounds.waiting().next();
    if oldest.is_some_and(|it| it.is_beaten && it.index > settled) {
        // Ours can never be certified now, so the pledge protects nothing.
        return Some(Retreat {
            index: settled,
            reason: "another page has been certified in place of ours",
            retagged: Vec::new(),
        });
    }
    let index = settled.max(rounds.pledged);
    retagged.retain(|it| it.index <= index && conflicts(group, *it));
    // Any leader that is unseated may leave other entries past our commit, and Raft replaces those.
    let commits = group.gate.reports().map(|(_, it)| it.commit);
    let commits = commits.filter(|it| it.index <= group.raft_log().committed);
    let reason = if (rounds.waiting()).any(|it| it.index > index && it.agreement.is_outvoted()) {
        "half of the replicas were told of another page"
    } else if contradicted.is_some_and(|it| it > index) {
        "the leader lacks an entry that was called committed"
    } else if (commits.filter(|it| it.index > index && conflicts(group, *it))).count() >= 2 {
        "two replicas were told that other entries are committed"
    } else if !retagged.is_empty() {
        "the leader was given our entries in a later term"
    } else {
        return None;
    };
    Some(Retreat {
        index,
        reason,
        retagged,
    })
}
