//! What the node says about itself, to its relay and to its peers.

use lantern_protocol::{NextTurn, PageNumber, RelayId, Stretch};

use super::proposing::{is_backlogged, is_caught_up};
use super::restarts::followers_to_ask;
use super::state::Node;
use crate::chain::Command;
use crate::clock::Now;
use crate::position::Position;
use crate::recovery::Report;
use crate::status::{Refusal, Role, Status};
use crate::store::Store;

impl<S: Store> Node<S> {
    /// The process may have been paused since the last input.
    pub fn status_at(&mut self, now: Now) -> Status {
        self.group.now = now;
        self.status()
    }

    pub fn status(&self) -> Status {
        let (group, signing, shelf) = (&self.group, &self.signing, &self.shelf);
        let (membership, works) = (&group.chain.membership, self.disk.trouble().is_none());
        let role = match group.is_sound() {
            false => Role::Recovering,
            true if group.leads() && works => Role::Leader,
            true if membership.votes(group.setup.me) => Role::Follower,
            true => Role::Learner,
        };
        let caught_up = |id: &RelayId| role == Role::Leader && is_caught_up(group, *id);
        let dissent = &signing.rounds().dissent;
        let mut dissenters = dissent.peers.clone();
        dissenters.retain(|&id| membership.votes(id));
        dissenters.extend((self.screen.proof.rivals.iter()).filter(|it| **it != group.setup.me));
        let dissenters = Vec::from_iter(dissenters);
        let is_alone = !group.is_sound() && followers_to_ask(group, &self.report()).is_some();
        let keeps_up = works && self.currency.is_current(group, signing, shelf);
        Status {
            role,
            leader: group.leader().filter(|_| works),
            refusal: self.refusal(),
            slow_rounds: match group.stretch() {
                Stretch::NONE => 0,
                _ if signing.awaits_page_naming(group, group.in_force().version) => 0,
                _ => group.pages_logged().saturating_sub(shelf.end()),
            },
            current: keeps_up && shelf.is_swept(),
            copying: keeps_up && !shelf.is_swept(),
            next_page: PageNumber(shelf.end()),
            page_directory: shelf.newest_directory(),
            missing_pages: shelf.missing(signing),
            lost_pages: match is_alone {
                true => group.gate.shown.beyond(group.pages_logged()),
                false => 0,
            },
            awaits_repair: group.gate.awaits_repair,
            forgotten: None,
            repaired_pages: shelf.repaired(),
            needed: self.needed.relays(),
            outgoing: membership.outgoing.clone(),
            last_round: group.chain.last_round,
            latest_round: group.chain.last_round,
            logged_round: group.logged_round().filter(|_| !group.must_go_back()),
            next_turn: self.next_turn(),
            voters: membership.voters.clone(),
            caught_up: Vec::from_iter(membership.voters.iter().copied().filter(caught_up)),
            dispute: dissent.first.filter(|_| !dissenters.is_empty()),
            dissenters,
        }
    }

    pub(super) fn refusal(&self) -> Option<Refusal> {
        let group = &self.group;
        if let Some(trouble) = self.disk.trouble() {
            Some(trouble)
        } else if !group.is_sound() {
            Some(Refusal::Recovering)
        } else if group.leader().is_none() {
            Some(Refusal::NoMajority)
        } else if !group.leads() || group.successor().is_some() {
            Some(Refusal::NotLeader)
        } else {
            is_backlogged(group, &self.signing).then_some(Refusal::Overloaded)
        }
    }

    /// Describes the log as of the last flush. What only peers need is added as it is sent.
    pub fn report(&self) -> Report {
        let (group, signing, shelf) = (&self.group, &self.signing, &self.shelf);
        let ((index, term), applied) = (group.raft_log().commit_info(), group.chain.applied);
        let mut membership = group.chain.membership.clone();
        let unapplied = group.log().after(applied.index).iter();
        for entry in unapplied.take((index - applied.index) as usize) {
            if let Command::Membership(change) = &entry.command {
                membership.apply(change);
            }
        }
        let is_settled = applied.is_entry() && !signing.lacks_departing_pages(group);
        // A departing relay leaves on our word, and new voters are written only once they are applied.
        let complete = is_settled
            && membership == group.chain.membership
            && shelf.holds_every_page(group, signing);
        Report {
            trust: group.gate.trust,
            may_have_forgotten: group.gate.may_have_forgotten,
            began_as_copy: group.gate.began_as_copy,
            term: group.term(),
            last: group.log().last(),
            commit: Position { term, index },
            leading: group.leads() && term == group.term(),
            membership,
            pages_logged: group.pages_logged(),
            pages_archived: shelf.end(),
            certified_round: shelf.newest_round(),
            rounds_held: Vec::new(),
            swept: is_settled && shelf.is_swept(),
            complete,
            reluctant: self.leadership.is_reluctant(group) || !group.reaches_a_majority(),
            passed_over: self.leadership.watch().passed_over().collect(),
            leader: group.leader(),
            sync_ms: group.sync_ms,
            stretch: group.own_stretch,
            behind_percent: group.behind_percent,
            successor: group.successor(),
            challenge: self.currency.challenge(),
            echo: None,
        }
    }

    /// Whether the group has gone on without this relay, and can do without it.
    pub fn is_removed(&self) -> bool {
        self.reports.have_dismissed(&self.group)
    }

    /// How late it must at least be, without our own wall clock, for [`Self::inherit_time`].
    pub fn known_time_ms(&self) -> u64 {
        let group = &self.group;
        group.log_time_ms().min(group.clock.seconded_ms(group.now))
    }

    /// Where the rota goes on. A leader's whole log is committed unless it loses the lead, and then
    /// the next goes by its own.
    fn next_turn(&self) -> NextTurn {
        let group = &self.group;
        let committed = group.chain.next_turn.or(self.shelf.recalled_turn());
        group.unapplied_rounds().fold(committed, |next, it| {
            let directory = group.setup.directories.version(it.directory);
            directory.map_or(next, |directory| it.moves(next, directory))
        })
    }
}
