//! Accepting or refusing drafts.

use super::Worker;
use crate::outbox::check::Checked;
use crate::outbox::checker::Checker;
use crate::outbox::series::{self, Series, Version};
use crate::outbox::submission::Submission;
use crate::outbox::{Counts, Stored};
use crate::{Accepted, Audience, Error, Refusal, State};

/// An alert that is in the open transaction.
struct Written {
    number: u32,
    alert: Stored,
    /// The numbers of the alerts that it corrects.
    corrected: Vec<u32>,
}

impl Worker {
    pub(super) fn checker(&self) -> Checker<'_> {
        Checker {
            store: &self.store,
            roster: &self.roster,
            outbox: &self.outbox,
            now_ms: self.clock.now_ms(),
            basis: self.clock.basis(),
            reached_ms: self.clock.certified().map(|it| it.reached_ms()),
            present: self.clock.present(),
        }
    }

    pub fn try_ahead(&self, submission: &mut Submission) {
        self.checker().try_ahead(submission);
    }

    /// Any number of drafts cost one sync. One that changes an earlier alert goes by itself, so
    /// that it sees all before it and is seen by all after.
    pub fn accept(&mut self, drafts: Vec<impl Into<Submission>>) -> Vec<Result<Accepted, Error>> {
        self.attempt(Self::follow_waits);
        let mut outcomes = Vec::with_capacity(drafts.len());
        let mut drafts = drafts.into_iter().map(Into::into).peekable();
        while let Some(first) = drafts.next() {
            let is_alone = first.has_original();
            let more = || drafts.next_if(|it| !is_alone && !it.has_original());
            let run = [first].into_iter().chain(std::iter::from_fn(more));
            outcomes.extend(self.accept_together(run.collect()));
        }
        outcomes
    }

    fn accept_together(&mut self, drafts: Vec<Submission>) -> Vec<Result<Accepted, Error>> {
        let (count, allowance) = (drafts.len(), self.dispatch.express);
        let (mut written, mut counts) = (Vec::new(), self.outbox.counts);
        let outcomes = self.store.begin().and_then(|()| {
            let take = |draft| match self.write(draft, &mut written, &mut counts) {
                Err(error @ (Error::Storage(_) | Error::Refused(Refusal::DiskFull))) => Err(error),
                outcome => Ok(outcome),
            };
            drafts.into_iter().map(take).collect()
        });
        match self.store.finish(outcomes) {
            Ok(outcomes) => {
                for alert in written {
                    self.orphans.adopt(alert.number, &alert.alert);
                    self.attempt(|worker| worker.admit(alert));
                }
                outcomes
            }
            Err(error) => {
                self.dispatch.express = allowance;
                vec![Err(error); count]
            }
        }
    }

    fn write(
        &mut self,
        submission: Submission,
        written: &mut Vec<Written>,
        counts: &mut Counts,
    ) -> Result<Accepted, Error> {
        if let Some((recipients, earlier)) = self.checker().earlier(&submission)? {
            return Ok(Accepted {
                alert: if submission.edits.is_some() {
                    earlier.id
                } else {
                    earlier.first_id()
                },
                recipients,
                repeat: true,
                was_saved: self.checker().erased_as_saved(&submission.draft)?,
            });
        }
        let (is_mailing, is_edit) = (submission.is_mailing, submission.edits.is_some());
        let checked = self.check(submission)?;
        let (mut alert, original) = (checked.alert, checked.original);
        self.check_may_send(alert.send_ms)?;
        if let Some((number, it)) = &original {
            self.check_is_hers(*number, it)?;
        }
        let accepted = Accepted {
            alert: alert.id,
            recipients: alert.recipients().len(),
            repeat: false,
            was_saved: None,
        };
        // An edit must not drop someone who was named and is between phones.
        // Nor one of the recipients of an alert that has been erased since.
        let is_only_record = match alert.to {
            Audience::People(_) => true,
            Audience::RecipientsOf(_) => original.is_some() && !alert.follows(),
            _ => false,
        };
        if alert.state() == State::Scheduled && is_only_record {
            alert.replan(|it| it.expected |= checked.not_enrolled);
        }
        let (mut allowance, per_minute) =
            (self.dispatch.express, self.settings().express_per_minute);
        let express = alert.state() == State::Queued
            && !is_mailing
            && allowance.take(&alert, per_minute, self.clock.wall_ms());
        alert.progress(|it| it.express = express);
        self.take_room(&alert, original.as_ref().map(|it| &it.1), counts)?;
        let number = match &original {
            Some((old, _)) if is_edit => *old,
            _ => self.outbox.open.next_number + written.len() as u32,
        };
        if let (Some(series), Some((old, _))) = (alert.place.series, &original)
            && !checked.keeps_rank
        {
            series::append(&self.store, series, *old, number)?;
        }
        // Once the rows are committed, `admit` needs those from before.
        if is_edit {
            self.outbox.get(&self.store, number)?;
        }
        let mut corrected = Vec::new();
        for (old, mut version) in checked.outdated {
            self.outbox.get(&self.store, old)?;
            if version.is_open() {
                version.end = Some((State::Replaced, self.ended_ms(&version)));
            }
            version.link_to(&alert);
            self.store.put(old, &version)?;
            corrected.push(old);
        }
        self.store.put(number, &alert)?;
        (alert.ids()).try_for_each(|id| self.store.index_alert(id.0, number))?;
        self.store_adoption(number, &alert)?;
        self.dispatch.express = allowance;
        written.push(Written {
            number,
            alert,
            corrected,
        });
        Ok(accepted)
    }

    /// Scheduled alerts have a bound of their own, so that they crowd out nothing that goes now. Those
    /// that have started past the other bound still count against it. An open `original` gives way to the alert.
    fn take_room(
        &self,
        alert: &Stored,
        original: Option<&Stored>,
        counts: &mut Counts,
    ) -> Result<(), Error> {
        let (recipients, bound) = (alert.recipients().len(), self.options.outbox_bound);
        let mut others = *counts;
        original.inspect(|it| others.remove(it));
        // A full outbox still takes a minute's worth of express alerts.
        let headroom =
            u64::from(alert.is_express()) * u64::from(self.settings().express_per_minute);
        let queued = match alert.state() {
            State::Scheduled => others.scheduled + others.queued.saturating_sub(bound),
            _ => others.queued,
        };
        // A wrong text can always be put right.
        let is_no_more = |it: &Stored| {
            recipients <= it.recipients().len()
                && (it.state() == State::Scheduled || alert.send_ms <= self.clock.now_ms())
                && (it.is_open() || queued + recipients <= bound.saturating_mul(2))
        };
        let has_room = queued + recipients <= bound + headroom
            || (alert.urgent && others.pressing + recipients <= headroom)
            || original.is_some_and(is_no_more);
        if !has_room {
            return Err(Error::Refused(Refusal::OutboxFull { queued, bound }));
        }
        others.add(alert);
        *counts = others;
        Ok(())
    }

    /// Brings memory up to what has been committed.
    fn admit(&mut self, written: Written) -> Result<(), Error> {
        let (number, mut alert) = (written.number, written.alert);
        if number < self.outbox.open.next_number {
            (self.outbox).change(&self.store, number, |old| *old = alert.clone())?;
        } else {
            self.outbox.count(number, &alert);
        }
        if !alert.place.due.is_empty() {
            self.settle()?;
        }
        for &old in written.corrected.iter().rev() {
            (self.outbox).change(&self.store, old, |it| it.link_to(&alert))?;
            self.end(old, State::Replaced)?;
        }
        if alert.state() == State::Queued {
            if !alert.place.due.is_empty() {
                alert = self.thread_again(number, alert)?;
            }
            self.dispatch.claims.note(&alert);
            if !self.dispatch.paused {
                self.enqueue(number, &alert)?;
            }
        }
        Ok(())
    }

    /// Only once a version has been stopped is it known whom no offer can have shown it.
    fn thread_again(&mut self, number: u32, alert: Stored) -> Result<Stored, Error> {
        self.settle_doubts()?;
        let mut narrowed = alert.clone();
        let series = self.outbox.series_of(&self.store, &alert)?;
        series.thread(&mut narrowed);
        // Later versions go by what is on disk.
        self.outbox.get(&self.store, number)?;
        let threads = |it: &Stored| it.delivery().map(|it| it.threads.clone());
        if threads(&narrowed) == threads(&alert) || self.store.put(number, &narrowed).is_err() {
            return Ok(alert);
        }
        (self.outbox).change(&self.store, number, |it| *it = narrowed.clone())?;
        Ok(narrowed)
    }

    /// The alert is started if it is due.
    pub(super) fn check(&self, submission: Submission) -> Result<Checked, Error> {
        if submission.needs_whole_roster() {
            self.check_whole()?;
        }
        let checker = self.checker();
        let mut checked = checker.check(submission)?;
        let alert = &mut checked.alert;
        let series = match &checked.original {
            Some((number, it)) => self.outbox.series(&self.store, *number, it)?,
            None => Series::default(),
        };
        let must_wait = self.awaits_original(alert, &series);
        if alert.recipients().is_empty() && !must_wait {
            return Err(Error::Invalid(match alert.follows() {
                true => "nobody who is enrolled got that alert, so it needs no correction".into(),
                false => "the alert is for nobody who has enrolled".into(),
            }));
        }
        if checker.is_due(alert) && !must_wait {
            alert.start(checker.now_ms);
            series.thread(alert);
        }
        Ok(checked)
    }

    /// Whether a version of its series has only just ended, so that receipts have yet to say who got that.
    pub(super) fn awaits_original(&self, alert: &Stored, series: &Series) -> bool {
        let is_settling = |number| (self.outbox.doubts).is_settling(number, self.settings().shards);
        let is_in_doubt = |it: &Version| {
            let unsure = it.row.as_ref().map(|it| it.unsure() & alert.recipients());
            is_settling(it.number) && unsure.is_some_and(|it| !it.is_subset(&alert.place.due))
        };
        alert.follows() && series.versions.iter().any(is_in_doubt)
    }
}
