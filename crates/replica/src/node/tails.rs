//! Which log stands, when a liar has left a follower and a later leader with different ones.
//!
//! The follower shows the leader its [`Tail`]. The leader takes that if it proves a page that the leader
//! lacks, by a certificate or by a higher lock. Otherwise it answers with its own, which the follower takes
//! unless a lock or pledge forbids that.

use lantern_protocol::{Hash, RelayId};

use super::group::Group;
use super::late;
use super::retreat::{Retreat, may_return_to};
use super::screen::Screen;
use super::signing::Signing;
use crate::candidate::Candidate;
use crate::lock::{Pledges, Rank};
use crate::log::{Entry, Log};
use crate::tail::{Shown, Tail};

/// Our log from its last page in the archive, up to entry `end`.
pub(super) fn unsettled_until(group: &Group, signing: &Signing, end: u64) -> Log {
    let mut log = Log::starting_at(signing.settled(group).clone());
    let first = log.base.applied.index;
    let entries = group.log().after(first).iter().zip(first..end);
    log.replace_after(first, entries.map(|it| it.0.clone()).collect());
    log
}

pub(super) fn own(group: &Group, signing: &Signing) -> Tail {
    let pledges = signing.pledges();
    let log = unsettled_until(group, signing, signing.firm(group).max(pledges.kept()));
    let locks = pledges.locks.range(log.base.applied.index + 1..);
    let locks = locks
        .take(log.after(0).len())
        .map(|it| it.1.clone())
        .collect();
    Tail { log, locks }
}

/// The rounds of `tail` that a quorum has backed.
pub(super) fn locked_rounds(
    (group, signing): (&Group, &Signing),
    screen: &mut Screen,
    from: RelayId,
    tail: &Tail,
) -> Vec<Hash> {
    let is_admitted = screen.admits_tail(group, signing.settled(group), from, tail);
    let pages = is_admitted
        .then(|| tail.pages(&group.setup))
        .into_iter()
        .flatten();
    let locked = pages.filter(|it| matches!(it.lock, Some((Rank::Quorum(_), _))));
    let entries = locked.filter_map(|it| tail.log.after(it.after.applied.index - 1).first());
    entries
        .filter_map(Entry::proposal)
        .map(late::digest)
        .collect()
}

/// The log to go on with, if `tail` is to replace ours.
pub(super) fn adopt(
    (group, signing): (&Group, &Signing),
    screen: &mut Screen,
    from: RelayId,
    tail: Tail,
) -> Option<Retreat> {
    let (settled, base) = (signing.settled(group), &tail.log.base);
    // Its certificates will first put our own pages in the archive, or beat them.
    let is_level = standing(signing, &tail)
        .next()
        .is_none_or(|it| it.number() == base.next_page);
    // A quorum has followed a leader that has a page of its own term.
    let is_proven_leader = group.leads() && signing.has_archived_in(group.term());
    (is_level && !is_proven_leader && screen.admits_tail(group, settled, from, &tail))
        .then_some(())?;
    let Merged {
        pages,
        pledges,
        news,
    } = merge(group, signing, &tail)?;
    let end = pages.last().map_or(base, |it| &it.after);
    // What a follower has from this very leader is no reason to unseat it.
    let mut unapplied = group.log().after(group.chain.applied.index).iter();
    let is_ahead = base.next_page > settled.next_page
        && !unapplied.any(|it| {
            it.term == group.term() && it.proposal().map(|it| it.round) == base.last_round
        });
    let is_warranted = !group.leads() || is_ahead || news.is_some_and(|it| it < group.term());
    (is_warranted && (news.is_some() || may_return_to(group, &end.membership))).then_some(())?;
    let commit = end.applied.index;
    let mut log = tail.log;
    log.replace_after(commit, Vec::new());
    log.base.first_page = settled.first_page.min(group.chain.first_page);
    Some(Retreat {
        log,
        commit,
        pledges,
        reason: match group.leads() {
            true => "a follower has proved a page that we lack",
            false => "the leader's log is not ours",
        },
    })
}

/// Our pages that wait, unless they are beaten and `tail` starts after that.
fn standing<'a>(signing: &'a Signing, tail: &Tail) -> impl Iterator<Item = &'a Candidate> {
    let are_void = (signing.beaten()).is_some_and(|it| it.number() < tail.log.base.next_page);
    signing.rounds().waiting().filter(move |_| !are_void)
}

/// The part of a tail that we have already or that locks prove.
struct Merged {
    pages: Vec<Shown>,
    pledges: Pledges,
    /// The term of the lock on the first page that is not ours.
    news: Option<u64>,
}

/// `None` if it would cost us a page that we must keep.
fn merge(group: &Group, signing: &Signing, tail: &Tail) -> Option<Merged> {
    let (held, firm) = (signing.pledges(), signing.firm(group));
    let mut merged = Merged {
        pages: Vec::new(),
        pledges: Pledges::up_to(tail.log.base.applied.index),
        news: None,
    };
    let mut theirs = tail.pages(&group.setup).peekable();
    let rank = |page: &Shown| -> Option<Rank> { page.lock.as_ref().map(|it| it.0) };
    // A lock is of no use to a later leader unless each page before it can be proved too.
    let mut is_unbroken = true;
    for ours in standing(signing, tail) {
        let (index, own_rank) = (ours.index(), ours.lock_in(held));
        // Signatures do not cover a page's place, so we may have pledged it in one that no quorum backed.
        let is_same = |it: &Shown| {
            it.digest == ours.ballot.digest
                || it.hash == ours.agreement.hash && index <= firm && rank(it) > own_rank
        };
        let Some(same) = theirs.next_if(is_same) else {
            // A rival's higher lock shows that ours decided nothing, and so nor did those after it.
            let is_outranked = own_rank.is_some() && theirs.peek().and_then(rank) > own_rank;
            (index > firm && (is_outranked || index > held.kept())).then_some(())?;
            break;
        };
        let lock = match is_unbroken && rank(&same) > own_rank {
            true => same.lock.as_ref().map(|it| &it.1),
            false => held.locks.get(&index),
        };
        let place = same.after.applied.index;
        (merged.pledges.locks).extend(lock.map(|it| (place, it.clone())));
        if same.digest != ours.ballot.digest {
            merged.news = merged.news.or(lock.map(|it| it.term));
        }
        is_unbroken &= lock.is_some() || index <= firm;
        if index <= firm {
            merged.pledges.index = place;
        }
        merged.pages.push(same);
    }
    for page in theirs.take_while(|_| is_unbroken) {
        let Some((_, lock)) = &page.lock else { break };
        merged.news.get_or_insert(lock.term);
        (merged.pledges.locks).insert(page.after.applied.index, lock.clone());
        merged.pages.push(page);
    }
    Some(merged)
}
