//! What happens to the organizer's computer.

use super::*;
use crate::{AlertDecision, Decisions, InvitationDecision};

/// An earlier state, and what the organizer believed then.
pub struct Copy {
    /// Otherwise it is a plain copy of the folder's database.
    is_backup: bool,
    bytes: Vec<u8>,
    model: Model,
}

impl Life {
    /// The relays hand back the stamp that the last run left with them.
    pub(super) fn start_agent(&mut self) {
        self.bench.restart();
        self.send_versions();
        let stamps = self.bench.worker().books.store.begin_stamps().unwrap();
        self.bench.worker().requeue().unwrap();
        self.stamp.inspect(|it| stamps.handle_stamp(it));
        stamps.handle_all_heard();
        self.stamps = Some(stamps);
        self.bench.work();
    }

    fn leave_stamp(&mut self) {
        self.bench.worker().books.store.mark().unwrap();
        self.stamp = self.stamps.as_ref().map(|it| it.seal());
    }

    /// The agent may never learn what became of these.
    pub(super) fn doubt_offers_under_way(&mut self) {
        let permits = self.under_way.iter().flat_map(|it| &it.permits);
        for (text, phone) in permits {
            let doubted = self.facts.doubted.entry(text.clone()).or_default();
            doubted.insert(self.facts.owners[phone]);
        }
    }

    /// Progress that was not written is lost, so of these the agent knows only whom they were for.
    fn doubt_all(&mut self) {
        for (text, alert) in &self.model.alerts {
            let doubted = self.facts.doubted.entry(text.clone()).or_default();
            doubted.extend(&alert.allowed);
        }
    }

    pub(super) fn crash(&mut self) {
        self.tell("crash".into());
        self.doubt_all();
        self.leave_stamp();
        self.start_agent();
        self.require_no_review();
    }

    pub(super) fn stop_and_start(&mut self) {
        self.tell("stop and start".into());
        self.doubt_offers_under_way();
        // An alert to a few is written down as offered when it starts.
        for (text, alert) in self
            .model
            .alerts
            .iter()
            .filter(|it| it.1.allowed.len() <= 16)
        {
            let doubted = self.facts.doubted.entry(text.clone()).or_default();
            doubted.extend(&alert.allowed);
        }
        self.bench.worker().close().unwrap();
        self.bench.worker().flush();
        self.leave_stamp();
        self.start_agent();
        self.require_no_review();
    }

    fn require_no_review(&mut self) {
        let needs_review = self.bench.status().needs_review;
        self.require(!needs_review, "a restart asked for a review");
    }

    pub(super) fn take_copy(&mut self) {
        let is_backup = self.chance(0.5);
        self.tell(format!("a copy is taken; a backup: {is_backup}"));
        let bytes = match is_backup {
            true => self.bench.backup().unwrap(),
            false => std::fs::read(self.bench.dir.path().join("agent.db")).unwrap(),
        };
        self.copy = Some(Copy {
            is_backup,
            bytes,
            model: self.model.clone(),
        });
    }

    pub(super) fn go_back(&mut self) {
        let Some(Copy {
            is_backup,
            bytes,
            model,
        }) = self.copy.take()
        else {
            return;
        };
        self.tell("the copy is put back".into());
        self.doubt_all();
        self.publish();
        self.leave_stamp();
        (self.bench.worker, self.open_person, self.open_alert) = (None, None, None);
        match is_backup {
            true => self.bench.dir = super::super::restore::restored(&bytes, None).unwrap(),
            false => std::fs::write(self.bench.dir.path().join("agent.db"), bytes).unwrap(),
        }
        let lost = std::mem::replace(&mut self.model, model);
        self.owe_notices_anew();
        self.bench.restart();
        for (text, alert) in self.model.alerts.clone() {
            if alert.phase == Phase::Scheduled && self.facts.due.contains(&text) {
                self.bench.bring_forward(alert.id);
            }
        }
        self.start_agent();
        let needs_review = self.bench.status().needs_review;
        self.require(needs_review, "a folder that was copied back got no review");
        if needs_review {
            self.review(&lost);
        }
    }

    /// She cuts off again what she cut off since, and cancels all that has gone or was changed since.
    fn review(&mut self, lost: &Model) {
        self.offer_with(1.0);
        self.under_way.as_mut().unwrap().permits.clear();
        self.publish();
        for (human, tenant) in self.model.tenants.clone() {
            if tenant
                .phone
                .is_some_and(|it| self.facts.lost_phones.contains(&it))
            {
                self.model.lose_phone(human, &mut self.facts);
                self.bench
                    .worker()
                    .cut_off(vec![tenant.person.id], None)
                    .unwrap();
            }
        }
        let mut send = Vec::new();
        for (text, alert) in self.model.alerts.clone() {
            let is_unchanged = lost
                .alerts
                .get(&text)
                .is_some_and(|it| it.phase == alert.phase);
            if is_unchanged && alert.phase != Phase::Stopped {
                send.push(alert.id);
            } else if self.bench.alert(alert.id).state.is_open() {
                if alert.phase == Phase::Scheduled && self.facts.due.contains(&text) {
                    self.model.start(&text, &self.facts);
                    // Whom it went to was decided on a roster that is lost.
                    let all = self.model.tenants.keys().copied().collect();
                    self.model.alerts.get_mut(&text).unwrap().allowed = all;
                }
                self.model.alerts.get_mut(&text).unwrap().phase = Phase::Stopped;
            }
        }
        self.doubt_all();
        let decisions = Decisions {
            send,
            other_alerts: Some(AlertDecision::Cancel),
            other_invitations: Some(InvitationDecision::Withdraw),
            ..Decisions::default()
        };
        self.bench.worker().confirm(decisions).unwrap();
    }
}
