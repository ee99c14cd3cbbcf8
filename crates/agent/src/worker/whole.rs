//! An audience comes from one whole roster, although a long list of people is applied in slices.
//!
//! A draft that asks about groups or details waits for the list's end. A scheduled alert never waits: its
//! audience is looked up just before the list begins, and holds until it has ended.

use super::{Job, Worker};
use crate::outbox::submission::Submission;
use crate::{Audience, Error};

impl Worker {
    /// Whether a list is half applied, and will soon be whole.
    pub(super) fn is_applying(&self) -> bool {
        self.roster.summary.importing && self.health.store_error.is_none()
    }

    /// Fails if the disk has stopped a list half way.
    pub fn check_whole(&self) -> Result<(), Error> {
        match self.roster.summary.importing {
            true => Err((self.health.store_error.clone()).unwrap_or(Error::Unresponsive)),
            false => Ok(()),
        }
    }

    /// Keeps back the jobs that must wait, and gives out those that no longer need to.
    pub(super) fn ready_jobs(&mut self, jobs: Vec<Job>) -> Vec<Job> {
        let must_wait = |job: &Job| match job {
            Job::Send(drafts, _) => drafts.iter().any(Submission::needs_whole_roster),
            Job::Call(_) => false,
            Job::Whole(_) => true,
        };
        let all = std::mem::take(&mut self.waiting).into_iter().chain(jobs);
        let (waiting, ready) = all.partition(|it| self.is_applying() && must_wait(it));
        self.waiting = waiting;
        ready
    }

    /// Puts on disk whom each scheduled alert is for, by the roster as it is now.
    pub(super) fn look_up_scheduled(&mut self) -> Result<(), Error> {
        for (_, number) in self.outbox.starts.clone() {
            let alert = self.outbox.read(&self.store, number)?;
            let is_named = matches!(alert.to, Audience::People(_));
            if is_named && alert.texts.is_none() {
                continue;
            }
            let now = self.checker().refreshed(&alert)?;
            self.outbox.change(&self.store, number, |it| *it = now)?;
        }
        self.outbox.flush(&self.store)
    }
}
