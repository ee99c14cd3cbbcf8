//! Backups, and restores that take the steps of docs/organizer.md.

use std::fs::File;

use lantern_agent::{AlertDecision, Change, Decisions, InvitationDecision, State};
use lantern_simulation::Party;
use rand::RngExt;

use super::Outage;
use super::people::person;
use crate::ledger::Roster;
use crate::life::Life;
use crate::system::now_ms;

impl Life {
    pub fn back_up(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        self.note_starts(organizer);
        self.tell("backup", format!("organizer {organizer}"));
        let mut backup = self
            .call(organizer, |it| async move { it.backup().await })
            .unwrap();
        let mut file = File::create(self.town.world.agents[organizer].backup_file()).unwrap();
        std::io::copy(&mut backup, &mut file).unwrap();
        self.backups
            .insert(organizer, self.ledger.back_up(organizer));
        Some(())
    }

    pub fn restore(&mut self) -> Option<()> {
        let organizer = self.organizer()?;
        let (backup, party) = (
            self.backups.get(&organizer)?.clone(),
            Party::Agent(organizer),
        );
        (!self.outages.contains_key(&Outage::Cut(party))).then_some(())?;
        self.note_starts(organizer);
        self.listen();
        self.tell("restore", format!("organizer {organizer} loses her disk"));
        let (lost, away_ms) = (
            self.ledger.roster(organizer).clone(),
            self.rng.random_range(1..6) * 1000,
        );
        self.town.crash_agent(organizer, away_ms);
        self.town.world.agents[organizer].restore();
        self.ledger.restore(organizer, &backup, now_ms());
        self.pass(away_ms);
        self.redo_renamings(organizer, backup.names);
        self.redo(organizer, &backup.roster);
        let thinking_ms = self.rng.random_range(0..4) * 1000;
        self.pass(thinking_ms);
        self.review(organizer);
        self.renew_tokens(organizer);
        for (who, entry) in lost.iter().filter(|it| it.1.enrolment.is_some()) {
            let is_missing = self.ledger.roster(organizer)[who].enrolment.is_none();
            if let Some(phone) = entry
                .phone
                .filter(|it| is_missing && self.town.phones[*it].keeper.is_some())
            {
                self.enrol(organizer, *who, phone);
            }
        }
        Some(())
    }

    /// Repeats her cut-offs, removals and opt-outs, and imports her latest list.
    fn redo(&mut self, organizer: usize, then: &Roster) {
        let (now, mut changes, mut cut) = (
            self.ledger.roster(organizer).clone(),
            Vec::new(),
            Vec::new(),
        );
        let has_id = |roster: &Roster, id: &str| roster.values().any(|it| it.id == id);
        for (who, was) in then {
            match now.get(who) {
                Some(is) if was.enrolment.is_some() && is.enrolment.is_none() => {
                    cut.push(was.id.clone())
                }
                None if !has_id(&now, &was.id) => changes.push(Change::Remove(was.id.clone())),
                _ => {}
            }
        }
        let names = self.ledger.names(organizer).clone();
        for (who, is) in &now {
            changes.push(match !then.contains_key(who) && has_id(then, &is.id) {
                true => Change::Replace(person(is, &names)),
                false => Change::Put(person(is, &names)),
            });
            changes.extend(is.opted_out.then(|| Change::OptOut(is.id.clone())));
        }
        if !cut.is_empty() {
            self.call(organizer, |it| async move { it.cut_off(cut, None).await })
                .unwrap();
        }
        self.apply(organizer, changes);
    }

    /// She cancels what she had cancelled, edited or corrected, and sends the rest.
    fn review(&mut self, organizer: usize) {
        let review = self
            .call(organizer, |it| async move { it.review().await })
            .unwrap();
        let mut decisions = Decisions {
            other_alerts: Some(AlertDecision::Send),
            other_invitations: Some(InvitationDecision::Withdraw),
            ..Decisions::default()
        };
        let mut cancelled = Vec::new();
        for open in review.expect("a restore asks for a review").alerts {
            let index = self.ids.iter().position(|it| *it == open.alert).unwrap();
            let version = &mut self.ledger.versions[index];
            // The desk's correction will take a copy's place again.
            (version.stopped_ms).take_if(|_| version.copy_of.is_some() && !version.is_cancelled);
            if version.stopped_ms.is_some() {
                version.is_cancelled = true;
                decisions.cancel.push(open.alert);
                cancelled.push(index);
                if open.state == State::Scheduled {
                    self.ledger.doubt(index);
                }
            } else {
                decisions.send.push(open.alert);
            }
        }
        self.tell(
            "review",
            format!("organizer {organizer} cancels {cancelled:?}"),
        );
        self.call(organizer, |it| async move { it.confirm(decisions).await })
            .unwrap();
        let follower = self.ledger.followers.entry(organizer);
        follower.and_modify(|it| it.decided.reviewed_ms = Some(now_ms()));
    }
}
