//! Where messages, rounds and the time come in, and which part gets each.

use lantern_protocol::{Directories, RelayId, Stretch};

use super::alone::take_back;
use super::currency::Currency;
use super::restarts::note_starts;
use super::retreat::Retreat;
use super::screen::counter_limit;
use super::state::Node;
use super::timing::ELECTION_TICKS;
use crate::certified::Certified;
use crate::chain::Chain;
use crate::clock::Now;
use crate::membership::raft_id;
use crate::message::{Body, Envelope, RaftMessage, RecallRequest};
use crate::position::Position;
use crate::proposal::Proposal;
use crate::starts::Incarnations;
use crate::status::Refusal;
use crate::store::Store;

impl<S: Store> Node<S> {
    /// A version that repairs the shard takes effect only in a new node.
    pub fn set_directories(&mut self, directories: Directories) {
        self.group.setup.directories = directories;
    }

    /// Takes what an earlier process on this machine knew, so that a restart is no more than a pause.
    pub fn inherit_time(&mut self, wall_ms: u64) {
        self.group.clock.inherit(wall_ms, self.group.now);
    }

    /// Says how slow this relay is. Peers are told at once, before its heartbeats thin out.
    pub fn set_stretch(&mut self, stretch: Stretch) {
        if std::mem::replace(&mut self.group.own_stretch, stretch) != stretch {
            self.group.gate.report_due_ms = 0;
        }
    }

    /// Says for how much of the last seconds this relay has kept something waiting.
    pub fn set_behind(&mut self, percent: u8) {
        self.group.behind_percent = percent;
    }

    /// Notes a page that a reader found damaged.
    pub fn repair(&mut self, number: u64) {
        self.shelf.note_damage(&self.group, &self.signing, number);
    }

    /// Tells the replica that the link to `peer` has closed, which is quicker than silence.
    pub fn peer_down(&mut self, peer: RelayId) {
        let raft = &mut self.group.raft.raft;
        if raft.leader_id == raft_id(peer) && peer != self.group.setup.me {
            raft.election_elapsed = raft.election_elapsed.max(ELECTION_TICKS);
        }
    }

    /// Puts a round in the log. Only a receipt shows that it was committed.
    pub fn propose(&mut self, proposal: Proposal, now: Now) -> Result<(), Refusal> {
        self.group.now = now;
        self.refusal().map_or(Ok(()), Err)?;
        let index = self.leadership.propose(&mut self.group, proposal)?;
        self.signing.note_sender(index, self.group.setup.me);
        Ok(())
    }

    pub fn tick(&mut self, now: Now) {
        let group = &mut self.group;
        group.now = now;
        if self.disk.trouble().is_some() {
            return;
        }
        group
            .clock
            .tick(now, group.clock_tolerance_ms(), group.majority());
        group
            .clock
            .note_logged(group.chain.last_round, group.last_round_time_ms(), now);
        let retreat =
            (self.doubts).tick((group, &self.signing), &mut self.screen, &mut self.outbox);
        (self.screen.proof).ask(group, self.disk.archive(), &mut self.outbox);
        if let Some(retreat) = retreat {
            self.retreat(retreat);
        }
        let is_following = self.currency.is_following(&self.group);
        self.reports.expire(&mut self.group);
        if self.needed.is_due(&self.group) {
            let (own, rounds) = (self.report(), self.signing.rounds());
            self.needed.review(&self.group, &own, rounds, is_following);
        }
        let (group, leadership) = (&mut self.group, &mut self.leadership);
        leadership.tick_watch(group, &self.elections, (&self.signing, &self.shelf));
        self.terms.tick(group, self.shelf.end());
        let is_reluctant = leadership.is_reluctant(group);
        (self.elections).tick(group, (is_reluctant, leadership.watch()), &self.writer);
        leadership.tick(group, &self.elections, (&self.signing, &self.shelf));
        (self.signing).tick(group, &self.shelf.former(), &mut self.outbox);
        self.shelf.tick(group, &self.signing, &mut self.disk);
        self.reports.tick(group, is_following);
    }

    /// Anything malformed, stale or from a stranger is dropped.
    pub fn handle_message(&mut self, from: RelayId, bytes: &[u8], now: Now) {
        self.group.now = now;
        let (gate, shard) = (&mut self.group.gate, self.group.setup.shard);
        if self.disk.trouble().is_some() || from == self.group.setup.me {
            return;
        }
        let Some(envelope) = Envelope::decode(bytes) else {
            return tracing::debug!(%shard, %from, "dropped a malformed message");
        };
        match envelope.body {
            _ if envelope.repaired_by != self.group.chain.repaired_by => {}
            body @ Body::Vouch { .. } => self.signing.handle(&self.group, from, body),
            Body::Seen { directory, page } => {
                let shard = (&self.group.setup.directories, shard);
                gate.shown.note(shard, (from, directory), page);
            }
            Body::Recalled(pages) => {
                if let Some(next) = take_back(&mut self.group, pages) {
                    self.outbox.ask_witness(from, RecallRequest(next).encode());
                }
            }
            _ => self.handle_replica(from, envelope),
        }
    }

    fn handle_replica(&mut self, from: RelayId, envelope: Envelope) {
        let (mut starts, body, now) = (envelope.incarnations, envelope.body, self.group.now);
        // Even a relay that has left the group gets our report, which is how it learns so.
        if matches!(body, Body::Report { wants_reply, .. } if wants_reply) {
            self.reports.note_asked(from);
        }
        let (setup, limit) = (&self.group.setup, counter_limit(&self.group));
        if !setup.was_ever_listed(from) {
            return;
        }
        starts.retain(|relay, count| count <= limit && setup.was_ever_listed(relay));
        self.outbox.note_known(from, &starts);
        if !self.group.peers().contains(&from) {
            self.shelf.note_former(from, now.steady_ms);
            if let Body::Pages(rounds) = body {
                self.handle_pages(from, rounds);
            }
            return;
        }
        self.group.heard_ms.insert(from, now.steady_ms);
        let Some(is_fresh) = self.compare_starts(from, &starts) else {
            return;
        };
        let group = &mut self.group;
        let membership = &group.chain.membership;
        let is_timely = is_fresh && !body.is_alive();
        if is_timely && (membership.votes(from) || membership.voters.is_empty()) {
            group.clock.observe(from, envelope.wall_ms, now);
        }
        match body {
            Body::Raft { term, .. } if term > limit || !is_fresh => {}
            Body::Raft { term, message } => self.handle_raft(from, term, message),
            Body::Report { report, .. } if report.term > limit => {}
            Body::Report { report, .. } => {
                // A stretched lease would keep its shard waiting for many seconds.
                let has_stepped_down = is_fresh
                    && self.elections.stretch() > Stretch::NONE
                    && (report.term, report.leader, report.reluctant) == (group.term(), None, true);
                self.reports.handle(group, from, report, is_fresh);
                if has_stepped_down {
                    self.peer_down(from);
                }
            }
            Body::Fetch(mut numbers) => {
                numbers.retain(|it| !self.signing.repeat(group, from, *it, &mut self.outbox));
                self.disk.read_for(from, numbers);
            }
            Body::Pages(rounds) => self.handle_pages(from, rounds),
            Body::Tail(tail) => self.doubts.note_tail(group, from, Some(tail)),
            Body::WantLocks => self.doubts.note_tail(group, from, None),
            body => self.signing.handle(group, from, body),
        }
    }

    /// Takes in a sender's knowledge of restarts, without which its message may not be used. Returns
    /// whether that passed between the newest starts of both ends.
    fn compare_starts(&mut self, from: RelayId, theirs: &Incarnations) -> Option<bool> {
        let group = &mut self.group;
        let news = theirs.news_to(&group.gate.incarnations);
        if news != Incarnations::default() {
            let is_believed = news.has_signatures()
                && self.screen.allows_write(group, from)
                && news.are_genuine(&group.setup);
            is_believed.then(|| note_starts(group, &news, &mut self.acknowledgements))?;
        }
        let is_newest = |end| theirs.of(end) == group.gate.incarnations.of(end);
        Some(is_newest(from) && is_newest(group.setup.me))
    }

    fn handle_pages(&mut self, from: RelayId, rounds: Vec<Certified>) {
        for certified in rounds {
            let own = (self.signing.settled(&self.group), self.disk.archive());
            self.screen.proof.compare(&self.group, own, &certified);
            self.screen.proof.consider(&self.group, &certified);
            match self.signing.rounds().wants(certified.number.0) {
                true => self.signing.handle_certified(&self.group, certified),
                false => self.shelf.handle_certified(&self.group, from, certified),
            }
        }
    }

    fn handle_raft(&mut self, from: RelayId, term: u64, mut message: RaftMessage) {
        let (group, sender) = (&mut self.group, (from, term));
        let Some(floor) = group.gate.floor else {
            return;
        };
        if self.leadership.shuns(group, sender, &message) {
            return;
        }
        if let RaftMessage::Snapshot(chain) = &message
            && (Some(from), term) == (group.leader(), group.term())
        {
            self.doubts.note_snapshot(group, chain);
        }
        // Raft asserts that a new leader has saved its whole log.
        let is_saved = self.writer.has_saved_entries()
            && group.raft_log().persisted == group.raft_log().last_index();
        let is_ready = match message {
            RaftMessage::Appended { index, .. } if !group.leads() => {
                return self.acknowledgements.note(from, Position { term, index });
            }
            RaftMessage::Canvass { last, .. } => last >= floor || group.is_sound(),
            RaftMessage::TakeOver => group.is_sound() && is_saved && group.reaches_a_majority(),
            RaftMessage::Vote { .. } => is_saved,
            _ => true,
        };
        let election_ms = self.elections.longest_wait_ms();
        let is_admitted = is_ready
            && (self.screen).admits((group, &self.signing), sender, &mut message)
            && self.terms.admits(group, sender, &message, election_ms);
        (self.screen.proof).ask(group, self.disk.archive(), &mut self.outbox);
        if is_admitted {
            self.step(sender, message);
        }
    }

    fn step(&mut self, (from, term): (RelayId, u64), message: RaftMessage) {
        let mut new = Vec::new();
        match &message {
            RaftMessage::Append {
                previous, entries, ..
            } if term >= self.group.term() => {
                self.doubts.note_append(&self.group, *previous, entries);
                let offered = entries.iter().zip(previous.index + 1..);
                new.extend(offered.map(|(entry, index)| entry.at(index)));
                new.retain(|at| !self.group.has_entry(*at));
            }
            RaftMessage::Snapshot(chain) if !self.may_install(chain) => return,
            _ => {}
        }
        let group = &mut self.group;
        let is_candidacy = matches!(message, RaftMessage::Canvass { .. });
        // Raft's only complaint is a reply from a relay that has left the group.
        _ = (group.raft).step(message.into_raft(term, from, group.setup.me));
        if is_candidacy && group.leader().is_none() {
            self.elections.note_campaign(group);
        } else if !is_candidacy && term == group.term() {
            self.elections.note_heard(from);
        }
        for at in new.into_iter().filter(|at| group.has_entry(*at)) {
            self.signing.note_sender(at.index, from);
        }
    }

    /// A snapshot replaces the log, which may be one of a committed round's last few copies. It
    /// waits until those rounds are in the archive or past retention.
    fn may_install(&mut self, snapshot: &Chain) -> bool {
        self.signing.forget_before(snapshot.first_page);
        self.signing.rounds().oldest().is_none()
            && self.group.chain.applied.index >= self.group.raft_log().committed
    }

    fn retreat(&mut self, retreat: Retreat) {
        let (group, rounds) = (&mut self.group, self.signing.rounds());
        let leader = (rounds.dissent.first).and_then(|it| it.sent_by.map(|it| it.0));
        tracing::error!(shard = %group.setup.shard, leader, "{}; taking back our last entries", retreat.reason);
        if retreat.log.base.next_page > group.chain.next_page {
            self.shelf.look_below(retreat.log.base.next_page);
        }
        group.go_back_to(retreat.log, retreat.commit);
        self.signing.begin_again(retreat.pledges, retreat.commit);
        self.currency = Currency::new(group);
        (self.checkpoints, self.acknowledgements, self.outbox) = Default::default();
        self.writer.note_new_raft();
    }
}
