//! Taking back commits that were only a lying leader's word.
//!
//! A replica that sees that its log is not the leader's drops all after its last [lock](crate::lock) or pledge.
//! If that is not enough, the two [compare their logs' ends](super::tails). Whoever changes its log goes on
//! as if its disk were old. Without a lie none of this happens.

use std::collections::BTreeMap;

use lantern_protocol::RelayId;

use super::group::Group;
use super::late::first_unseconded;
use super::outbox::Outbox;
use super::screen::Screen;
use super::signing::Signing;
use super::tails;
use crate::agreement::have_locks;
use crate::allowance::Allowance;
use crate::chain::{Chain, Command};
use crate::lock::Pledges;
use crate::log::{Entry, Log};
use crate::membership::{Change, Membership};
use crate::message::Body;
use crate::position::Position;
use crate::tail::Tail;

/// Longer than a directory and then a report take to come.
const SECONDING_MS: u64 = 3_000;
/// The wait before a leader is shown our log again.
const TAIL_EVERY_MS: u64 = 500;

/// What a replica is to go on with.
pub(super) struct Retreat {
    pub log: Log,
    pub commit: u64,
    pub pledges: Pledges,
    pub reason: &'static str,
}

impl Retreat {
    /// The log is to end at `index`.
    fn to(index: u64, (group, signing): (&Group, &Signing), reason: &'static str) -> Self {
        let mut log = group.log().clone();
        log.replace_after(index, Vec::new());
        Self {
            commit: log.last().index.min(group.raft_log().committed),
            log,
            pledges: signing.pledges().clone().cut_at(index),
            reason,
        }
    }
}

#[derive(Default)]
pub(super) struct Doubts {
    /// When, as leader, it last had no round that its followers refuse as late.
    seconded_ms: u64,
    /// A committed entry in whose place the leader has another.
    contradicted: Option<u64>,
    /// Where its log ended when it last dropped a page for a certified one.
    beaten_after: Option<u64>,
    /// The leader has sent a snapshot that cannot follow our log.
    is_passed_by: bool,
    /// Those that have come since the last tick. `None` only asks for ours.
    tails: BTreeMap<RelayId, Option<Tail>>,
    tails_taken: Allowance<TAIL_EVERY_MS, 2>,
    /// When the leader may next be shown ours.
    tail_due_ms: u64,
    /// The term whose leader owes us its tail, and whether its log was at odds with ours.
    asked: Option<(u64, bool)>,
}

/// Whether what is committed here rules out an entry at that place.
fn conflicts(group: &Group, at: Position) -> bool {
    // A snapshot that has come since the last flush has taken the entries before it.
    let (log, base) = (group.raft_log(), group.raft_log().first_index() - 1);
    match at.index < base {
        true => log.term(base).is_ok_and(|it| it < at.term),
        false if at.index <= log.committed => !group.has_entry(at),
        false => at.term < log.commit_info().1,
    }
}

/// A relay that has been dismissed deletes its copy. So it gets its vote back only if two peers say that it has one.
pub(super) fn may_return_to(group: &Group, earlier: &Membership) -> bool {
    let own = &group.chain.membership;
    let revives = |it: &Membership| {
        it.version <= own.version && it.everyone().any(|id| it.votes(id) && !own.votes(id))
    };
    let seconders = (group.gate.reports())
        .filter(|(id, it)| (own.votes(*id) || earlier.votes(*id)) && revives(&it.membership));
    !revives(earlier) || seconders.count() >= 2
}

/// The first entry from `index` on at which the log may end, for the sake of its voters.
fn sparing_swaps(group: &Group, index: u64) -> u64 {
    let base = &group.log().base;
    let (mut membership, mut end) = (base.membership.clone(), index);
    let applied = base.applied.index + 1..=group.chain.applied.index;
    for (entry, at) in group.log().after(0).iter().zip(applied) {
        if let Command::Membership(change) = &entry.command {
            if *change == Change::FinishSwap && !may_return_to(group, &membership) {
                end = end.max(at);
            }
            membership.apply(change);
        }
    }
    end
}

/// The last entry that stays unless a rival is proved.
fn kept(group: &Group, signing: &Signing) -> u64 {
    sparing_swaps(group, signing.firm(group).max(signing.pledges().kept()))
}

impl Doubts {
    /// Notes whether a leader's entries are at odds with what is committed here.
    pub fn note_append(&mut self, group: &Group, previous: Position, entries: &[Entry]) {
        let offered = (entries.iter().zip(previous.index + 1..)).map(|(it, index)| it.at(index));
        let mut theirs = [previous].into_iter().chain(offered);
        let found = theirs.find(|at| conflicts(group, *at));
        self.contradicted = self
            .contradicted
            .max(found.map(|it| it.index.min(group.raft_log().committed)));
    }

    pub fn note_snapshot(&mut self, group: &Group, snapshot: &Chain) {
        let (own, at) = (&group.chain, snapshot.applied);
        let is_behind = snapshot.next_page < own.next_page
            || snapshot.membership.version < own.membership.version;
        self.is_passed_by |= is_behind && at.index >= own.applied.index || conflicts(group, at);
    }

    pub fn note_tail(&mut self, group: &Group, from: RelayId, tail: Option<Tail>) {
        let is_answer =
            group.leader() == Some(from) && self.asked.is_some_and(|it| it.0 == group.term());
        if (is_answer || group.leads()) && self.tails_taken.spend(from, group.now.steady_ms) {
            self.tails.insert(from, tail);
        }
    }

    pub fn tick(
        &mut self,
        (group, signing): (&Group, &Signing),
        screen: &mut Screen,
        outbox: &mut Outbox,
    ) -> Option<Retreat> {
        let unseconded = first_unseconded(group, kept(group, signing));
        if unseconded.is_none() {
            self.seconded_ms = group.now.steady_ms;
        }
        match unseconded.filter(|_| group.now.steady_ms - self.seconded_ms >= SECONDING_MS) {
            Some(index) => {
                let reason = "no replica had a round before a revocation";
                Some(Retreat::to(index - 1, (group, signing), reason))
            }
            None => self.undo_a_lie((group, signing), screen, outbox),
        }
    }

    fn undo_a_lie(
        &mut self,
        (group, signing): (&Group, &Signing),
        screen: &mut Screen,
        outbox: &mut Outbox,
    ) -> Option<Retreat> {
        let (contradicted, shown) = (self.contradicted.take(), std::mem::take(&mut self.tails));
        let is_passed_by = std::mem::take(&mut self.is_passed_by);
        let wants_locks = std::mem::take(&mut screen.proof.wants_locks);
        let (own, pledges) = ((group, signing), signing.pledges());
        let may_retreat = screen.proof.rivals.is_empty()
            && group.chain.membership.sizes().all(have_locks)
            && group.chain.applied.index >= pledges.kept().max(signing.replayed_until());
        may_retreat.then_some(())?;
        let (settled, rounds) = (signing.settled(group).applied.index, signing.rounds());
        // If it happens twice, our last true page is in another place than the leader's.
        if let Some(it) = signing.beaten()
            && let index = sparing_swaps(group, settled)
            && it.index() > index
            && (self.beaten_after.replace(index) != Some(index) || group.leads())
        {
            let reason = "another page has been certified in place of ours";
            return Some(Retreat::to(index, own, reason));
        }
        if let Some(contradicted) = contradicted
            && let kept = kept(group, signing)
            && contradicted > kept
        {
            let reason = "the leader lacks an entry that was called committed";
            return Some(Retreat::to(kept, own, reason));
        }
        for (from, tail) in shown {
            // It waits for its first page's certificate, since the leader's next would start at a later page.
            if let Some(it) = tail.as_ref().filter(|_| group.leader() == Some(from))
                && !screen.admits_tail(group, signing.settled(group), from, it)
                && screen.proof.is_lacking()
            {
                self.tails.insert(from, tail);
                continue;
            }
            let was_at_odds = self.asked.take().is_some_and(|it| it.1);
            let retreat = match tail {
                Some(it) if was_at_odds || group.leads() => tails::adopt(own, screen, from, it),
                Some(it) => {
                    screen.proof.locked = tails::locked_rounds(own, screen, from, &it);
                    None
                }
                None => None,
            };
            if retreat.is_some() {
                return retreat;
            } else if group.leads() {
                outbox.send(from, Body::Tail(tails::own(group, signing)));
            }
        }
        let leader = group.leader().filter(|_| !group.leads())?;
        let is_refused = (rounds.waiting())
            .any(|it| !it.is_certified() && it.ballot.word_of(leader, group.term()) == Some(false));
        let is_at_odds =
            contradicted.is_some() || is_passed_by || is_refused || signing.beaten().is_some();
        if (is_at_odds || wants_locks) && group.now.steady_ms >= self.tail_due_ms {
            self.tail_due_ms = group.now.steady_ms + TAIL_EVERY_MS + group.transfer_ms();
            self.asked = Some((group.term(), is_at_odds));
            let tail = is_at_odds.then(|| tails::own(group, signing));
            outbox.send(leader, tail.map_or(Body::WantLocks, Body::Tail));
        }
        None
    }
}
