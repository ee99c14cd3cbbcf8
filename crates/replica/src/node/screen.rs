//! What no honest replica would say. Raft believes its peers, so these checks come before it.
//!
//! They keep one liar from leaving a state that outlasts it. Each rests on the signed directories,
//! a certificate or two clocks, and never on one peer's word. A liar that tells
//! different replicas different things, each plausible, is left to [`crate::agreement`].

use lantern_protocol::{RelayId, Round};

use super::compaction::weight;
use super::going_back;
use super::group::Group;
use super::held::is_held_back;
use super::late;
use super::proof::Proof;
use super::signing::Signing;
use crate::agreement::must_keep_seats;
use crate::allowance::Allowance;
use crate::chain::{Chain, Command};
use crate::log::Entry;
use crate::membership::{Change, Membership};
use crate::message::RaftMessage;
use crate::position::{MAX_COUNTER, Position};
use crate::proposal::Proposal;
use crate::retention::fewest_kept_pages;
use crate::tail::Tail;

#[derive(Default)]
pub(super) struct Screen {
    /// Rounds are limited by the clock. New terms, starts, snapshots and all other entries are not, and
    /// each costs a sync. An honest peer needs a few for an election, and says again what was dropped.
    writes: Allowance<250, 16>,
    pub proof: Proof,
}

impl Screen {
    /// Whether `peer` may cause one more write that brings no page.
    pub fn allows_write(&mut self, group: &Group, peer: RelayId) -> bool {
        self.writes.spend(peer, group.now.steady_ms)
    }

    /// Whether Raft may see the message. It drops the entries that we do not take, which the leader sends again.
    pub fn admits(
        &mut self,
        (group, signing): (&Group, &Signing),
        (from, term): (RelayId, u64),
        message: &mut RaftMessage,
    ) -> bool {
        let is_plausible = match message {
            RaftMessage::Snapshot(chain) => self.is_plausible_snapshot(group, from, chain),
            RaftMessage::Heartbeat { commit: index }
            | RaftMessage::Appended { index, .. }
            | RaftMessage::Mismatch { index, .. } => *index <= group.raft_log().last_index(),
            _ => true,
        };
        let is_write = matches!(message, RaftMessage::Snapshot(_) | RaftMessage::TakeOver)
            || message.spreads_term() && term > group.term();
        if !is_plausible || is_write && !self.allows_write(group, from) {
            return false;
        }
        if let RaftMessage::Append {
            previous,
            entries,
            commit,
        } = message
        {
            let append = (*previous, &entries[..], *commit);
            entries.truncate(self.acceptable(group, signing, from, append));
            if group.has_entry(*previous) {
                entries.truncate(self.affordable(group, from, *previous, entries));
            }
        }
        true
    }

    /// How many of `entries` an honest leader could send now.
    fn acceptable(
        &mut self,
        group: &Group,
        signing: &Signing,
        from: RelayId,
        (previous, entries, commit): (Position, &[Entry], u64),
    ) -> usize {
        let mut held: u64 = group.log().proposals_after(0).map(weight).sum();
        let held_until = group.log().last().index;
        let now_ms = own_time_ms(group);
        let mut page = group.pages_logged();
        let acceptable = |&(entry, index): &(&Entry, u64)| {
            let is_past = entry.proposal().is_none_or(|it| {
                has_come(group, it.round)
                    || index <= commit
                        && going_back::has_come_back_after(group, &mut self.proof, from, page)
                    || going_back::ends_false_time(group, &mut self.proof, from, (page, it.round))
            });
            page += u64::from(index > held_until && entry.proposal().is_some());
            let timely = entry.proposal().is_none_or(|proposal| {
                held += u64::from(index > held_until) * weight(proposal);
                let releases = index <= held_until + 1 && would_release(group, signing, proposal);
                // Twice the leader's own limit, so that small clock errors do not matter.
                (held <= group.max_logged_rounds() || releases)
                    && (group.has_entry(entry.at(index))
                        || !late::refuses(group, &mut self.proof, proposal, from))
                    && !is_held_back(group, proposal, entry.at(index))
                    && (index <= commit || !group.is_ahead(proposal.round, 2, now_ms))
            });
            let is_unwarranted = matches!(entry.command, Command::GoBack(_))
                && !going_back::is_warranted(group, from, (entry, index));
            is_past
                && timely
                && !is_unwarranted
                && !is_early_swap(group, signing, &entry.command)
                && is_plausible(group, &entry.command)
        };
        let indexed = entries.iter().zip(previous.index + 1..);
        indexed.take_while(acceptable).count()
    }

    /// How many of `entries` are pages, or within their sender's allowance.
    fn affordable(
        &mut self,
        group: &Group,
        from: RelayId,
        previous: Position,
        entries: &[Entry],
    ) -> usize {
        let logged = group.unapplied_rounds().map(|it| it.round);
        let mut newest = logged.max().max(group.chain.last_round);
        let oldest_version = group.chain.membership.version.max(group.chain.directory);
        let is_paid = |&(entry, index): &(&Entry, u64)| {
            let is_page = entry.proposal().is_some_and(|it| {
                let is_later = Some(it.round) > newest;
                newest = newest.max(Some(it.round));
                is_later && it.directory >= oldest_version
            });
            group.has_entry(entry.at(index))
                || is_page && index > group.raft_log().last_index()
                || self.allows_write(group, from)
        };
        let indexed = entries.iter().zip(previous.index + 1..);
        indexed.take_while(is_paid).count()
    }

    /// Whether the tail starts at a certified page, which is no earlier than our `settled` one. Its place in the
    /// log may be earlier, since ours may be a liar's. Its rounds were screened by those who backed them.
    pub fn admits_tail(
        &mut self,
        group: &Group,
        settled: &Chain,
        from: RelayId,
        tail: &Tail,
    ) -> bool {
        let (base, mut entries) = (&tail.log.base, tail.log.after(0).iter());
        may_succeed(group, settled, base)
            && tail.log.last().term <= group.term()
            && (base.membership == settled.membership
                || may_follow(group, &Membership::default(), &base.membership))
            && entries.all(|it| it.proposal().is_some() || is_plausible(group, &it.command))
            && self.proof.bears_out(settled, from, base)
    }

    fn is_plausible_snapshot(&mut self, group: &Group, leader: RelayId, snapshot: &Chain) -> bool {
        let (own, setup) = (&group.chain, &group.setup);
        // A repair gives an empty disk a log that does not know what earlier versions have pruned.
        let knows_nothing = !group.is_sound() && own.applied.term <= 1;
        let kept = match knows_nothing {
            true => fewest_kept_pages(&setup.directories, 0, Round(0)),
            false => group.shortest_retention(),
        };
        let may_prune_before = own.first_page.max(snapshot.next_page.saturating_sub(kept));
        let plausible = self.proof.rivals.is_empty()
            && may_succeed(group, own, snapshot)
            && snapshot.applied.term >= own.applied.term
            && snapshot.first_page <= may_prune_before
            && snapshot.last_round.is_none_or(|it| {
                let last = (snapshot.next_page.saturating_sub(1), it);
                has_come(group, it)
                    || going_back::ends_false_time(group, &mut self.proof, leader, last)
            })
            && may_follow(group, &own.membership, &snapshot.membership);
        // A retention shorter than the log may have pruned the proof.
        let unprovable = kept <= 2 * group.max_logged_rounds();
        plausible && (unprovable || self.proof.bears_out(own, leader, snapshot))
    }
}

/// Whether a log could start from `next`, where ours has come to `own`.
fn may_succeed(group: &Group, own: &Chain, next: &Chain) -> bool {
    next.is_well_formed(group.setup.settings(), group.setup.shard)
        && next.applied.index <= counter_limit(group)
        && next.repaired_by == own.repaired_by
        && next.next_page >= own.next_page
        && (!next.predates_committees || own.predates_committees || own.next_page == 0)
}

/// No peer's word counts, so that one right clock in a quorum is enough. But a clock that would refuse
/// the committed rounds is not that one. Nor is one that has never been right since the start: the log does
/// not show how long a reboot took.
fn own_time_ms(group: &Group) -> u64 {
    let logged = group.setup.settings().round_at(group.log_time_ms());
    let is_slow = group.is_ahead(logged, 2, group.now.wall_ms);
    let clock_ms = if is_slow || !group.clock.was_right {
        group.wall_ms()
    } else {
        group.now.wall_ms
    };
    clock_ms.max(group.log_time_ms())
}

/// The highest believable term, index or count of starts: the time in microseconds. Under any
/// fixed limit a liar could jump to the last value, and leave no room for another election.
pub(super) fn counter_limit(group: &Group) -> u64 {
    group.credible_ms().saturating_mul(1_000).min(MAX_COUNTER)
}

/// It holds for an entry that is called committed too, since that is only the leader's word.
fn is_plausible(group: &Group, command: &Command) -> bool {
    let (directories, shard) = (&group.setup.directories, group.setup.shard);
    match command {
        Command::Publish(proposal) | Command::GoBack(proposal) => {
            let named = directories.named(proposal.directory, proposal.round);
            named.is_ok_and(|it| it.activation <= proposal.round && proposal.fits(it, shard))
        }
        Command::Membership(Change::AddLearner(relay)) => group.setup.was_ever_listed(*relay),
        Command::Membership(Change::BeginSwap { version, voters }) => {
            lists(group, *version, voters)
        }
        Command::Membership(Change::DropLearner(_) | Change::FinishSwap) | Command::Nothing => true,
    }
}

/// It could dismiss a replica that the next page needs. One that lags takes the swap once it has the pages before.
fn is_early_swap(group: &Group, signing: &Signing, command: &Command) -> bool {
    let Command::Membership(Change::BeginSwap { version, voters }) = command else {
        return false;
    };
    let last = group
        .setup
        .directories
        .version(signing.settled(group).directory);
    last.is_some_and(|it| it.version < *version && must_keep_seats(it, group.setup.shard, voters))
}

/// Whether `proposal` would let held-back rounds be signed, and so may go into a full log.
fn would_release(group: &Group, signing: &Signing, proposal: &Proposal) -> bool {
    signing.awaits_page_naming(group, proposal.directory)
        && (group.setup.directories.version(proposal.directory))
            .is_some_and(|directory| group.chain.admits(proposal, directory, group.setup.shard))
}

/// Whether steps that the directories allow lead from `own` to `next`.
fn may_follow(group: &Group, own: &Membership, next: &Membership) -> bool {
    let left = |version| lists(group, version, &next.outgoing);
    lists(group, next.version, &next.voters)
        && next.version >= own.version
        && (next.learners.iter()).all(|&id| group.setup.was_ever_listed(id))
        && (next.outgoing.is_empty()
            || (next.version, &next.outgoing) == (own.version, &own.outgoing)
            || (own.version..next.version).any(left))
}

/// Whether directory `version` has come into force, with these replicas.
fn lists(group: &Group, version: u32, voters: &[RelayId]) -> bool {
    (group.setup.directories.version(version)).is_some_and(|it| {
        has_come(group, it.activation) && it.replicas(group.setup.shard) == voters
    })
}

fn has_come(group: &Group, round: Round) -> bool {
    !group.is_ahead(round, 2, group.credible_ms())
}
