//! Whether the agent may send: it must be listed where its phones look, and not be fresh from a
//! backup, or an older copy of its folder, that its organizer has yet to review.

use std::time::Duration;

use lantern_protocol::OrganizerId;
use roaring::RoaringBitmap;

use super::Worker;
use crate::interface::salvage::index_alerts;
use crate::profile::Unreviewed;
use crate::review::{AFTERWARDS, CHECK, NO_PROXY, REDO};
use crate::roster::rows;
use crate::sending::budget;
use crate::store::unless_damaged;
use crate::{
    AlertDecision, AlertId, AlertsQuery, Decisions, Error, InvitationDecision, Refusal, Review,
    State,
};

/// The most alerts, and the most invitations, that a review lists.
const LISTED: usize = 1_000;
/// Time to dial, and for the relays to hand their stamps back.
const HEARING: Duration = Duration::from_secs(5);

impl Worker {
    pub fn check_reviewed(&self) -> Result<(), Error> {
        (self.profile.unreviewed).map_or(Ok(()), |_| Err(Error::Refused(Refusal::NeedsReview)))
    }

    pub(super) fn check_may_send(&self, time_ms: u64) -> Result<OrganizerId, Error> {
        self.check_reviewed()?;
        let entry = self.listing.entry(time_ms);
        let listed = entry.ok_or(Error::Refused(Refusal::NotInDirectory))?.id;
        match self.profile.organizer {
            Some(expected) if expected != listed && self.roster.has_followers() => {
                Err(Error::Refused(Refusal::WrongEntry { expected, listed }))
            }
            _ => Ok(listed),
        }
    }

    /// Whether only cover is to be offered. A device that is not listed offers nothing anyway.
    pub(super) fn must_pause(&self) -> bool {
        let refusal = self.check_may_send(self.clock.wall_ms()).err();
        self.listing.outdated(self.clock.wall_ms()).is_some()
            || self.store.is_in_doubt()
            || refusal.is_some_and(|it| !matches!(it, Error::Refused(Refusal::NotInDirectory)))
    }

    pub fn knows_route(&self) -> bool {
        self.profile.knows_route(self.options.route.as_ref())
    }

    pub(super) fn stamps_need_work(&self) -> bool {
        self.store.mark_is_due() || self.store.has_news()
    }

    /// Acts on what relays have said of the store, and marks its changes.
    pub(super) fn follow_stamps(&mut self) -> Result<(), Error> {
        let has_news = self.store.take_news();
        if self.is_ending_review() && self.store.put_back_to_ms().is_some() {
            self.store.write_off_losses()?;
        }
        if has_news && self.dispatch.paused != self.must_pause() {
            self.requeue()?;
        }
        if let Some(at_ms) = self
            .store
            .put_back_to_ms()
            .filter(|_| !self.is_ending_review())
        {
            self.ask_for_review(Some(at_ms).filter(|it| *it > 0))?;
        }
        if self.store.mark_is_due() {
            // It is tried again, and a full disk must not stop what was accepted.
            let _unwritten = self.store.mark();
        }
        Ok(())
    }

    /// A review accounts for what was lost before it ended, and only clocks that were right can show that
    /// afterwards. So one that came before the first dial lasts until the relays have had their say.
    pub fn is_ending_review(&self) -> bool {
        !self.clock.has_reached(self.health.review_ends) && self.store.is_in_doubt()
    }

    pub fn end_review(&mut self) {
        self.health.review_ends = None;
    }

    /// Any row may be out of date then, as in a folder that was copied back.
    pub(super) fn follow_lost_write(&mut self) -> Result<(), Error> {
        if !self.store.has_lost_write()? {
            return Ok(());
        }
        self.profile.change(&self.store, |it| {
            it.unreviewed.get_or_insert(Unreviewed { backup_ms: None });
            it.salvaged = true;
        })?;
        self.ask_for_review(None)?;
        self.store.transaction(|| index_alerts(&self.store))?;
        self.store.forget_lost_write()
    }

    /// Does to a folder that was copied back what a restore does to a backup.
    pub(super) fn ask_for_review(&mut self, backup_ms: Option<u64>) -> Result<(), Error> {
        self.keys.cohorts.retire_if(|_| true);
        self.keys.note_change(self.clock.instant());
        self.keys.flush(&self.store)?;
        self.note_ledger_gap(backup_ms)?;
        self.profile.change(&self.store, |it| {
            it.unreviewed.get_or_insert(Unreviewed { backup_ms });
            it.backup_serial = None;
        })?;
        self.upkeep.backups = Default::default();
        self.suspend_deputies()?;
        self.store.write_off_losses()?;
        self.requeue()
    }

    pub(super) fn note_ledger_gap(&mut self, since_ms: Option<u64>) -> Result<(), Error> {
        self.dispatch.claims.handle_gap();
        budget::note_gap(&self.store, since_ms)
    }

    pub fn review(&self) -> Result<Option<Review>, Error> {
        let Some(unreviewed) = self.profile.unreviewed else {
            return Ok(None);
        };
        let query = AlertsQuery {
            limit: LISTED,
            open: true,
            ..AlertsQuery::default()
        };
        let (invited, mut invitations) = (self.roster.invited(), Vec::new());
        for number in invited.iter().take(LISTED) {
            let record = unless_damaged(rows::record(&self.store, number))?;
            invitations.extend(record.and_then(|it| self.roster.identified(it.person.named())));
        }
        let no_proxy = (!self.knows_route()).then_some(NO_PROXY);
        let redo = unreviewed.backup_ms.map_or(CHECK, |_| REDO);
        Ok(Some(Review {
            backup_ms: unreviewed.backup_ms,
            redo: Vec::from_iter(redo.into_iter().chain(no_proxy).map(String::from)),
            afterwards: AFTERWARDS.map(String::from).into(),
            alerts: self.alerts(&query)?.alerts,
            alerts_total: self.open_alerts()?.len(),
            invitations,
            invitations_total: invited.len(),
        }))
    }

    fn open_alerts(&self) -> Result<RoaringBitmap, Error> {
        let mut open = RoaringBitmap::new();
        for number in &self.outbox.open.numbers {
            let alert = unless_damaged(self.outbox.read(&self.store, number))?;
            open.extend(alert.filter(|it| !it.is_notice).map(|_| number));
        }
        Ok(open)
    }

    /// The decisions and the end of the review are one commit. What comes before it can be repeated.
    pub fn confirm(&mut self, given: Decisions) -> Result<(), Error> {
        if self.profile.unreviewed.is_none() {
            return Err(Error::Conflict("there is no restore to review".into()));
        }
        let alerts = |ids: &[AlertId]| -> Result<RoaringBitmap, Error> {
            let number = |id: &AlertId| Ok(self.outbox.find(&self.store, *id)?.0);
            ids.iter().map(number).collect()
        };
        let people = |ids: &[String]| -> Result<RoaringBitmap, Error> {
            ids.iter().map(|id| self.roster.number(id)).collect()
        };
        let cancelled = undone(
            ("open alerts", self.open_alerts()?),
            (alerts(&given.send)?, alerts(&given.cancel)?),
            (given.other_alerts).map(|it| it == AlertDecision::Cancel),
        )?;
        let withdrawn = undone(
            ("unanswered invitations", self.roster.invited()),
            (people(&given.keep)?, people(&given.withdraw)?),
            (given.other_invitations).map(|it| it == InvitationDecision::Withdraw),
        )?;
        // A full disk may have kept the start from it.
        self.suspend_deputies()?;
        // She may have entered people since the restore, and they may have what was due.
        self.requeue()?;
        self.outbox.flush(&self.store)?;
        self.store.write_off_losses()?;
        let (inherited, mut profile) = (
            self.inherited_after_review(&cancelled),
            self.profile.clone(),
        );
        profile.unreviewed = None;
        let mut ended = Vec::new();
        for number in &cancelled {
            // This keeps the open row in memory, for `end` to take out of the counts.
            let mut alert = self.outbox.get(&self.store, number)?.clone();
            let ended_ms = self.ended_ms(&alert);
            alert.end.get_or_insert((State::Cancelled, ended_ms));
            ended.push((number, alert));
        }
        self.edit_with(
            |edit| withdrawn.iter().try_for_each(|it| edit.withdraw(it)),
            |store, outbox| {
                ended.iter().try_for_each(|it| store.put(it.0, &it.1))?;
                outbox.note_review(store)?;
                store.put(0, &inherited)?;
                store.put(0, &profile)
            },
        )?;
        self.health.review_ends = (!self.knows_route()).then(|| self.clock.instant() + HEARING);
        (self.inherited, self.profile) = (inherited, profile);
        self.attempt(|worker| {
            (cancelled.iter()).try_for_each(|number| worker.end(number, State::Cancelled))?;
            worker.requeue()
        });
        Ok(())
    }
}

/// Which of `all` are to be undone, if each has one decision.
fn undone(
    (what, all): (&str, RoaringBitmap),
    (kept, undone): (RoaringBitmap, RoaringBitmap),
    undo_others: Option<bool>,
) -> Result<RoaringBitmap, Error> {
    if !kept.is_disjoint(&undone) {
        return Err(Error::Invalid(format!(
            "one of the {what} has two decisions"
        )));
    }
    match ((&all - &kept - &undone).len(), undo_others) {
        (_, Some(true)) => Ok(all - kept),
        (0, _) | (_, Some(false)) => Ok(all & undone),
        (left, None) => Err(Error::Invalid(format!(
            "each of the {what} needs a decision, and {left} lack one"
        ))),
    }
}
