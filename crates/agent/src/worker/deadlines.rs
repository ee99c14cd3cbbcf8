//! Starting and expiring alerts when their time has come, and not by a wrong clock.

use std::ops::Bound::{Excluded, Included};

use super::Worker;
use super::clock::Certified;
use crate::outbox::clock_setting::ClockSetting;
use crate::{Error, State};

/// Deadlines of each kind that one step deals with.
pub(super) const DEADLINE_SLICE: usize = 2_000;

impl Worker {
    pub(super) fn has_deadlines(&self) -> bool {
        (self.clock.certified()).is_some_and(|now| self.due(now).next().is_some())
            || self.takeover_ms().is_some()
            || self.misjudged_expiries().next().is_some()
            || self.waits_are_outdated()
            || self.revisions_are_outdated()
    }

    /// The first alerts that are due to start, and then those that are due to expire.
    fn due(&self, now: Certified) -> impl Iterator<Item = u32> {
        let until = ..=(now.reached_ms(), u32::MAX);
        let starts = (self.outbox.starts.range(until))
            .filter(|it| !self.outbox.doubts.waiting.contains(it.1))
            .filter(|it| !self.dispatch.held_back.contains_key(&it.1));
        let may_start = !self.dispatch.paused && !self.inherited.awaits_takeover();
        let starts = starts.take(DEADLINE_SLICE * usize::from(may_start));
        let expiries = self.outbox.expiries.range(until).take(DEADLINE_SLICE);
        starts.chain(expiries).map(|(_, number)| *number)
    }

    pub(super) fn meet_deadlines(&mut self) -> Result<(), Error> {
        self.follow_waits()?;
        if (self.outbox.doubts).is_due(self.round(), self.clock.instant()) {
            self.settle_doubts()?;
        }
        if let Some(takeover_ms) = self.takeover_ms() {
            self.take_over(takeover_ms)?;
        }
        if let Some(now) = self.clock.certified() {
            self.start_and_expire(now)?;
        }
        self.hold_lapsed()
    }

    fn start_and_expire(&mut self, now: Certified) -> Result<(), Error> {
        let due = Vec::from_iter(self.due(now));
        for &number in &due {
            let alert = self.outbox.read(&self.store, number)?;
            if alert.expires_ms.is_some_and(|it| it <= now.reached_ms()) {
                self.end(number, State::Expired)?;
            } else if alert.state() == State::Scheduled && !self.hold_inherited(number, &alert) {
                self.start(number, &alert, now)?;
            }
        }
        match due.is_empty() {
            true => Ok(()),
            false => self.outbox.flush_ahead(&self.store),
        }
    }

    /// The alerts that the sender has although the clock says that they have expired, or, if the clock
    /// has been put back, that it lacks although they have not.
    fn misjudged_expiries(&self) -> impl Iterator<Item = (u64, u32)> {
        let (then, now) = (self.outbox.lapsed, (self.clock.now_ms(), u32::MAX));
        let between = (Excluded(then.min(now)), Included(then.max(now)));
        self.outbox.expiries.range(between).copied()
    }

    /// Until a receipt says whether they have expired, they neither go nor end.
    fn hold_lapsed(&mut self) -> Result<(), Error> {
        let slice = Vec::from_iter(self.misjudged_expiries().take(DEADLINE_SLICE));
        let now = (self.clock.now_ms(), u32::MAX);
        if now < self.outbox.lapsed && !slice.is_empty() {
            return self.requeue();
        }
        for &(_, number) in &slice {
            let id = self.outbox.read(&self.store, number)?.id;
            self.dispatch.sender.cancel(id, self.clock.wall_ms());
        }
        self.outbox.lapsed = slice.get(DEADLINE_SLICE - 1).copied().unwrap_or(now);
        Ok(())
    }

    fn waits_are_outdated(&self) -> bool {
        let stands = |then: ClockSetting| {
            let now = self.clock.basis();
            now.is_unproved() && then.step_ms(now.setting).is_none()
        };
        !self.outbox.with_waits.is_empty() && !self.outbox.followed.is_some_and(stands)
    }

    fn revisions_are_outdated(&self) -> bool {
        let stands = |then: ClockSetting| {
            let now = self.clock.present();
            !now.is_proved && then.step_ms(now.setting).is_none()
        };
        !self.outbox.unproved.is_empty() && !self.outbox.unproved_followed.is_some_and(stands)
    }

    fn follow_revisions(&mut self) -> Result<(), Error> {
        let (now, is_restored) = (self.clock.present(), self.profile.unreviewed.is_some());
        if self.outbox.unproved.is_empty() {
            self.outbox.unproved_followed = Some(now.setting);
        }
        if !self.revisions_are_outdated() {
            return Ok(());
        }
        let mut is_signed_wrongly = false;
        for number in self.outbox.unproved.clone() {
            is_signed_wrongly |= self.outbox.change(&self.store, number, |alert| {
                let before = alert.revision.number();
                if is_restored {
                    alert.revision.forget_claim(now);
                }
                alert.revision.follow(now);
                alert.revision.number() != before && alert.state() == State::Queued
            })?;
        }
        if is_signed_wrongly {
            self.requeue()?;
        }
        self.outbox.unproved_followed = Some(now.setting);
        Ok(())
    }

    /// Moves the times that were counted from a clock that has since been set.
    pub(super) fn follow_waits(&mut self) -> Result<(), Error> {
        self.follow_revisions()?;
        let now = self.clock.basis();
        if self.outbox.with_waits.is_empty() {
            self.outbox.followed = Some(now.setting);
        }
        if !self.waits_are_outdated() {
            return Ok(());
        }
        let mut is_signed_wrongly = false;
        for number in self.outbox.with_waits.clone() {
            is_signed_wrongly |= self.outbox.change(&self.store, number, |alert| {
                alert.follow_clock(now) && alert.state() == State::Queued
            })?;
        }
        self.outbox.followed = Some(now.setting);
        match is_signed_wrongly {
            true => self.requeue(),
            false => Ok(()),
        }
    }
}
