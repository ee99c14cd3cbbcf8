//! Taking some recipients out of an alert that goes on for the rest.
//!
//! A run that has one of their records must never end, and shows nothing until it does. So while
//! runs keep being stopped they get fewer recipients each, until most are through before the next change.

use std::cmp::Reverse;

use super::job::{BatchId, Cargo, Recipient, To};
use super::{Writer, order};
use crate::{AlertId, CohortKey};

impl Writer {
    /// No later offer has more of a run for these tokens, and columns that are out save nobody by such
    /// a run. Its other recipients begin again. The alert's other runs go on, and it keeps its place.
    pub fn withdraw(&mut self, id: AlertId, is_gone: impl Fn(u64) -> bool) {
        let jobs = self.jobs.iter().filter(|it| it.1.id == id && !it.1.is_void);
        for order in Vec::from_iter(jobs.map(|it| *it.0)) {
            let theirs = self
                .batches_of(order)
                .filter_map(|(id, batch)| Some((*id, batch.tokens().find(|it| is_gone(*it))?)));
            for (batch, gone) in Vec::from_iter(theirs) {
                self.stop(batch, gone);
            }
            self.job_mut(order).queue.retain(|it| !is_gone(it.token));
        }
        self.tidy();
    }

    /// The keys of the cohorts whose records of the alert are queued or out.
    pub fn cohorts(&self, id: AlertId) -> impl Iterator<Item = &CohortKey> {
        let jobs = (self.jobs.iter()).filter(move |it| it.1.id == id && !it.1.is_cancelled);
        let recipients = jobs.flat_map(|(order, job)| {
            (self.batches_of(*order).flat_map(|it| &it.1.recipients)).chain(&job.queue)
        });
        recipients.filter_map(|it| match &it.to {
            To::Cohort(key, _) => Some(key),
            _ => None,
        })
    }

    /// Gives the batch's recipients back to their job. Its columns pass to a void job, which still
    /// reports whom they may have shown the alert.
    fn stop(&mut self, id: BatchId, gone: u64) {
        let (job, (role, priority, _)) = (&self.jobs[&id.0], id.0);
        let (Cargo::Alert(alert), Some(mut batch)) = (&job.cargo, self.batches.remove(&id)) else {
            unreachable!("only an alert's batches are stopped");
        };
        let mut offered = self.offered.iter().flat_map(|it| &it.column.pieces);
        let has_begun = batch.saved.is_some() || offered.any(|it| it.batch == id);
        let void = self.new_job(job.id, Cargo::Alert(alert.clone()), role, priority);
        (void.is_cancelled, void.is_void) = (true, true);
        let void = (order((role, priority, self.place), self.serial), id.1);
        let offered = self.offered.iter_mut().map(|it| &mut it.column);
        let columns = offered.chain(&mut self.ready).chain(&mut self.aside);
        let saved = batch.saved.iter_mut().map(|it| &mut it.0);
        let pieces = columns.flat_map(|it| &mut it.pieces).chain(saved);
        (pieces.filter(|it| it.batch == id)).for_each(|it| it.batch = void);
        let keyless = Vec::from_iter(batch.tokens().map(|it| Recipient::new(it, To::Channel)));
        let recipients = std::mem::replace(&mut batch.recipients, keyless);
        self.batches.insert(void, batch);

        let job = self.job_mut(id.0);
        if has_begun {
            job.handle_stopped(recipients.len());
        }
        if !job.is_cancelled {
            job.queue.extend(recipients);
            // Whoever works through a list changes her neighbours in it next.
            let order = |it: &Recipient| (!it.is_cohort(), Reverse(it.token.abs_diff(gone)));
            job.queue.make_contiguous().sort_by_key(order);
        }
    }
}
