//! Where messages and the time come in.

use lantern_protocol::RelayId;

use super::state::Node;
use crate::clock::Now;
use crate::message::{Body, Envelope};
use crate::store::Store;

impl<S: Store> Node<S> {
    /// Anything malformed, stale or from a stranger is dropped.
    pub fn handle_message(&mut self, from: RelayId, bytes: &[u8], now: Now) {
        self.now = now;
        if self.writes.is_stalled() || from == self.setup.me {
            return;
        }
        let Some(Envelope {
            repaired_by,
            mut incarnations,
            wall_ms,
            body,
        }) = Envelope::decode(bytes)
        else {
            return tracing::debug!(shard = %self.setup.shard, %from, "dropped a malformed message");
        };
        if repaired_by != self.chain.repaired_by {
            return;
        }
        if let Body::Vouch { number, hash } = body {
            let agreement = self.certifier.agreement(number);
            return agreement.map_or((), |agreement| agreement.note_voucher(from, hash));
        }
        if let Body::Seen { directory, page } = body {
            let shard = (&self.setup.directories, self.setup.shard);
            return self.gate.shown.note(shard, (from, directory), page);
        }
        // Even a relay that has left the group gets our report, which is how it learns so.
        if let Body::Report {
            wants_reply: true, ..
        } = body
        {
            self.report_to.entry(from).or_default();
        }
        if !self.peers().contains(&from) {
            return self.handle_former(from, body);
        }
        self.reach.heard_ms.insert(from, now.steady_ms);
        let limit = self.counter_limit();
        incarnations.retain(|relay, count| count <= limit && self.was_ever_listed(relay));
        if self.gate.incarnations.is_behind(&incarnations)
            && !self.allowance.spend(from, now.steady_ms)
        {
            return;
        }
        let fresh = self.compare_incarnations(from, &incarnations);
        let membership = &self.chain.membership;
        if fresh && (membership.votes(from) || membership.voters.is_empty()) {
            self.clock.observe(from, wall_ms, now);
        }
        match body {
            Body::Raft { term, .. } if term > limit => {}
            Body::Report { report, .. } if report.term > limit => {}
            Body::Raft { term, message } if fresh => self.handle_raft(from, term, message),
            Body::Report { report, .. } => self.handle_report(from, report, fresh),
            Body::Raft { .. } | Body::Vouch { .. } | Body::Seen { .. } => {}
            Body::Confirm { number, hash } => self.handle_confirmation(from, number, hash),
            Body::Signatures { number, signatures } => {
                self.handle_signatures(from, number, signatures)
            }
            Body::Agents { directory, linked } => self.handle_agents(from, directory, linked),
            Body::Fetch(numbers) => self.handle_fetch(from, &numbers),
            Body::Pages(rounds) => self.handle_pages(rounds),
        }
    }

    /// A relay that has been replaced keeps its copy until the group holds every page, so it is a source.
    fn handle_former(&mut self, from: RelayId, body: Body) {
        if self.was_ever_listed(from) {
            self.former.insert(from, self.now.steady_ms);
            if let Body::Pages(rounds) = body {
                self.handle_pages(rounds);
            }
        }
    }

    pub fn tick(&mut self, now: Now) {
        self.now = now;
        if self.writes.is_stalled() {
            return;
        }
        self.clock.tick(now, self.clock_tolerance_ms());
        self.clock.note_logged(self.last_round_time_ms(), now);
        self.tick_retreat();
        self.give_up_unseconded();
        self.tick_gate();
        self.tick_reach();
        self.tick_watch();
        self.tick_elections();
        self.tick_leadership();
        self.tick_signing();
        self.tick_pages();
    }
}
