//! Reports in and out, and what they say of this replica's place in the group.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;
use raft::{INVALID_ID, StateRole};

use super::group::Group;
use super::late::rounds_held;
use super::outbox::Outbox;
use super::restarts::followers_to_ask;
use crate::membership::majority;
use crate::message::{Body, RecallRequest, SEEN_REQUEST};
use crate::recovery::Report;

pub(super) const REPORT_EVERY_MS: u64 = 1_000;
const SURVEY_EVERY_MS: u64 = 200;
/// A peer is out of touch when its last report is this old.
const REPORT_LIFE_MS: u64 = 2_500;
/// A relay that is behind for less of the time than this is quick.
const QUICK_PERCENT: u8 = 5;

#[derive(Default)]
pub(super) struct Reports {
    /// Who is owed a report, and whether it asks for one back.
    owed: BTreeMap<RelayId, bool>,
    /// All peers are owed one, if there are any.
    is_due: bool,
    /// What they were last told of how much our relay is behind.
    told_percent: u8,
    /// Voters that hold every page and have durably left us out, with the version of their group.
    dismissed_by: BTreeMap<RelayId, u32>,
}

impl Reports {
    pub fn note_asked(&mut self, by: RelayId) {
        self.owed.entry(by).or_default();
    }

    /// A report `is_fresh` if it passed between the newest starts of both ends.
    pub fn handle(&mut self, group: &mut Group, from: RelayId, report: Report, is_fresh: bool) {
        // Only a voter's newest word counts.
        match report.complete && !report.membership.includes(group.setup.me) {
            true => self.dismissed_by.insert(from, report.membership.version),
            false => self.dismissed_by.remove(&from),
        };
        if !is_fresh {
            return;
        }
        // Without a leader nothing else spreads the commit index, and a replica that does not know of
        // its own promotion may be the only one that could be elected.
        let (raft, commit) = (&mut group.raft.raft, report.commit);
        if raft.state == StateRole::Follower && raft.leader_id == INVALID_ID && commit.is_entry() {
            raft.raft_log.maybe_commit(commit.index, commit.term);
        }
        let (gate, now_ms) = (&mut group.gate, group.now.steady_ms);
        if gate.reports.insert(from, (report, now_ms)).is_none() {
            gate.met_ms.insert(from, now_ms);
        }
    }

    pub fn expire(&self, group: &mut Group) {
        group.gate.reports.retain(|_, (report, at_ms)| {
            let stretch = report.stretch.max(group.own_stretch);
            group.now.steady_ms - *at_ms < REPORT_LIFE_MS + stretch.extra_ms(REPORT_EVERY_MS)
        });
    }

    pub fn tick(&mut self, group: &mut Group, is_following: bool) {
        let now_ms = group.now.steady_ms;
        group.gate.began_as_copy &= group.leader().is_none();
        // Otherwise the first to feel a shortage that all share would take the others for quick.
        let has_slowed = group.behind_percent / 2 > self.told_percent.max(QUICK_PERCENT / 2);
        if now_ms >= group.gate.report_due_ms || has_slowed {
            self.told_percent = group.behind_percent;
            // A replica that is not following may have been replaced, and nobody would say so unasked.
            let surveying = !group.is_sound() || !is_following;
            let every_ms = match surveying {
                true => REPORT_EVERY_MS.min(SURVEY_EVERY_MS * group.stretch().factor()),
                false => REPORT_EVERY_MS,
            };
            (group.gate.report_due_ms, self.is_due) = (now_ms + every_ms, true);
            (self.owed).extend(group.peers().into_iter().map(|peer| (peer, surveying)));
        }
    }

    pub fn are_owed(&self) -> bool {
        self.is_due || !self.owed.is_empty()
    }

    /// Adds what only peers need to our `own`, and sends it.
    pub fn send(&mut self, group: &Group, mut own: Report, outbox: &mut Outbox) {
        own.rounds_held = rounds_held(group, own.certified_round);
        for (to, wants_reply) in std::mem::take(&mut self.owed) {
            let echo = group.gate.report_of(to).map(|theirs| theirs.challenge);
            let report = Report {
                echo,
                ..own.clone()
            };
            outbox.send(
                to,
                Body::Report {
                    report,
                    wants_reply,
                },
            );
        }
        if std::mem::take(&mut self.is_due) {
            let followers = followers_to_ask(group, &own).into_iter().flatten();
            for follower in followers {
                if !group.gate.shown.has_answered(follower) {
                    outbox.ask_witness(follower, SEEN_REQUEST.into());
                } else if group.gate.shown.beyond(own.pages_logged) > 0 {
                    outbox.ask_witness(follower, RecallRequest(own.pages_logged).encode());
                }
            }
        }
    }

    /// Whether the group has gone on without this relay, and can do without its vote and pages: a
    /// majority of one set of voters says so, and no version since theirs gives the shard back.
    pub fn have_dismissed(&self, group: &Group) -> bool {
        let setup = &group.setup;
        let has_dismissed = |&version: &u32| {
            let in_force = setup.directories.at_time(group.now.wall_ms).version;
            let voters = (setup.directories.version(version)).map(|it| it.replicas(setup.shard));
            let agrees = |voter: &&RelayId| self.dismissed_by.get(voter) == Some(&version);
            (group.chain.membership.version..=in_force).contains(&version)
                && voters.is_some_and(|it| it.iter().filter(agrees).count() >= majority(it.len()))
                && setup.wanted_since(version).all(|listed| listed != setup.me)
        };
        self.dismissed_by.values().any(has_dismissed)
    }
}
