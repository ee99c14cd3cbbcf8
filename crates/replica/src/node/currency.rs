//! When a replica may call its pages current.

use lantern_protocol::RelayId;
use rand::RngExt;

use super::disk::HUNG_MS;
use super::group::Group;
use super::shelf::Shelf;
use super::signing::Signing;
use super::timing::LEVEL_WITHIN;
use crate::position::Position;
use crate::recovery::Report;

/// A replica stays current for this long without a leader, so that an election moves no phones.
pub(crate) const LEADERLESS_MS: u64 = 3_000;
/// A pledge may wait for a rewrite, so this is three syncs of the slowest disk that works.
const CERTIFICATE_MS: u64 = 3 * HUNG_MS;

/// What a replica must reach, to serve every page from before its start or its last loss of touch.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    Unknown,
    /// The end of the log of this term's leader. Followers may learn of a commit before it does.
    Entry(u64, Position),
    Pages(u64),
    Reached,
}

pub(super) struct Currency {
    /// When this replica was last in touch with a leader, or as leader with a majority.
    touch_ms: u64,
    goal: Goal,
    challenge: u64,
}

impl Currency {
    pub fn new(group: &mut Group) -> Self {
        Self {
            touch_ms: group.now.steady_ms,
            goal: Goal::Unknown,
            challenge: group.rng.random(),
        }
    }

    pub fn challenge(&self) -> u64 {
        self.challenge
    }

    pub fn is_following(&self, group: &Group) -> bool {
        self.goal == Goal::Reached && group.now.steady_ms - self.touch_ms < LEADERLESS_MS
    }

    pub fn is_current(&self, group: &Group, signing: &Signing, shelf: &Shelf) -> bool {
        group.is_sound() && self.is_following(group) && is_level(group, signing, shelf)
    }

    /// `leader` is the one that has just been heard, and `archived` the archive's end.
    pub fn review(&mut self, group: &mut Group, leader: Option<RelayId>, archived: u64) {
        if self.goal != Goal::Unknown && group.now.steady_ms - self.touch_ms >= LEADERLESS_MS {
            *self = Self::new(group);
        }
        let Some(leader) = leader else { return };
        self.touch_ms = group.now.steady_ms;
        if matches!(self.goal, Goal::Entry(term, _) if term != group.term()) {
            self.goal = Goal::Unknown;
        }
        if self.goal == Goal::Unknown
            && let Some(last) = self.confirmed_log(group, leader)
        {
            self.goal = Goal::Entry(group.term(), last);
        }
        if matches!(self.goal, Goal::Entry(_, last) if last <= group.chain.applied) {
            self.goal = Goal::Pages(group.chain.next_page);
        }
        if matches!(self.goal, Goal::Pages(end) if end <= archived) {
            self.goal = Goal::Reached;
        }
    }

    /// The end of the leader's log. A majority must confirm the leader, which might otherwise be deposed
    /// and not know it.
    fn confirmed_log(&self, group: &Group, leader: RelayId) -> Option<Position> {
        let (me, term) = (group.setup.me, group.term());
        let confirmation = |relay: RelayId| {
            let report = group.gate.report_of(relay);
            report.filter(|it| it.echo == Some(self.challenge) && it.term == term)
        };
        let voters = group.chain.membership.voters.iter();
        let confirmed = voters.filter(|&&id| id == me || confirmation(id).is_some());
        (confirmed.count() >= group.majority()).then_some(())?;
        match leader == me {
            true => (group.raft_log().commit_info().1 == term).then(|| group.log().last()),
            false => confirmation(leader)
                .filter(|it| it.leading)
                .map(|it| it.last),
        }
    }
}

/// Whether it keeps up with its peers' pages and with its own log. On a slow disk many rounds are under way,
/// which is no sign of trouble while their certificates keep coming.
fn is_level(group: &Group, signing: &Signing, shelf: &Shelf) -> bool {
    let limit = shelf.certified_end(signing) + LEVEL_WITHIN;
    let is_ahead = |(_, it): &(_, &Report)| it.pages_archived > limit;
    let ahead = group.gate.reports().filter(is_ahead).count();
    // Among enough peers, one alone that claims more pages than all the rest lies.
    let disbelieved = usize::from(group.gate.reports().count() >= 3);
    let rounds = signing.rounds();
    let is_moving = rounds.oldest().is_some_and(|it| it <= shelf.end())
        && (rounds.waiting().find(|it| !it.is_certified()))
            .is_none_or(|it| group.now.steady_ms - it.since_ms < CERTIFICATE_MS);
    ahead <= disbelieved && group.chain.next_page <= limit || ahead == 0 && is_moving
}
