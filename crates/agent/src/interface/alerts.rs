//! Sending alerts, and asking after them.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

use super::{Agent, take};
use crate::outbox::submission::Submission;
use crate::roster::person::check_limit;
use crate::worker::{Job, Worker};
use crate::{
    Accepted, AlertId, AlertStatus, AlertsPage, AlertsQuery, Draft, Error, Preview, Shown,
};

/// A draft costs far less in a long transaction, so slices grow as far as their time allows.
const DRAFT_SLICE: RangeInclusive<usize> = 250..=4_000;
const DRAFT_SLICE_TIME: Duration = Duration::from_millis(200);
/// A call with no more drafts than this passes the long lists.
const PROMPT_DRAFTS: usize = 10;

impl Agent {
    /// Returns once the alert is on disk.
    pub async fn send(&self, draft: Draft) -> Result<Accepted, Error> {
        self.send_many(vec![draft]).await.remove(0)
    }

    /// Accepts or refuses each draft by itself, in order.
    pub async fn send_many(&self, drafts: Vec<Draft>) -> Vec<Result<Accepted, Error>> {
        let queue = match drafts.len() {
            ..=PROMPT_DRAFTS => &self.queues.prompt,
            _ => &self.queues.long,
        };
        let mut outcomes = Vec::with_capacity(drafts.len());
        let (mut rest, mut size) = (Submission::all(drafts), *DRAFT_SLICE.start());
        while let Some(slice) = take(&mut rest, size) {
            let (count, started) = (slice.len(), Instant::now());
            let answers = self.hand_in(queue, slice).await;
            outcomes.extend(answers.unwrap_or_else(|error| vec![Err(error); count]));
            size = (size as f64 * DRAFT_SLICE_TIME.div_duration_f64(started.elapsed())) as usize;
            size = size.clamp(*DRAFT_SLICE.start(), *DRAFT_SLICE.end());
        }
        outcomes
    }

    /// Replaces a scheduled alert with a new version, which has a new id. `id` must be that of the
    /// present version. A draft that names no audience, or no time to send, keeps the alert's.
    pub async fn edit(&self, id: AlertId, draft: Draft) -> Result<Accepted, Error> {
        let submission = Submission::edit(id, draft);
        let outcomes = self.hand_in(&self.queues.prompt, vec![submission]).await;
        outcomes?.remove(0)
    }

    async fn hand_in(
        &self,
        queue: &mpsc::Sender<Job>,
        submissions: Vec<Submission>,
    ) -> Result<Vec<Result<Accepted, Error>>, Error> {
        let mut ready = Vec::with_capacity(submissions.len());
        for mut submission in submissions {
            submission.sent_by = self.login.name().map(str::to_owned);
            ready.push(self.try_merges(submission).await?);
        }
        let (sender, answer) = oneshot::channel();
        let place = queue.reserve().await.or(Err(Error::Stopped))?;
        self.right()()?;
        place.send(Job::Send(ready, sender));
        answer.await.or(Err(Error::Stopped))
    }

    pub async fn preview(&self, draft: Draft) -> Result<Preview, Error> {
        self.foresee(draft.into(), Shown::default()).await
    }

    pub async fn preview_edit(&self, id: AlertId, draft: Draft) -> Result<Preview, Error> {
        self.foresee(Submission::edit(id, draft), Shown::default())
            .await
    }

    pub(super) async fn foresee(
        &self,
        submission: Submission,
        shown: Shown,
    ) -> Result<Preview, Error> {
        check_limit(shown.people.max(shown.values))?;
        let ready = self.try_merges(submission).await?;
        let traffic = self.links.traffic.lock().clone();
        self.consult(ready, move |worker, it| worker.preview(it, shown, &traffic))
            .await
    }

    /// Waits for the roster to be whole, if the draft needs that.
    async fn consult<T: Send + 'static>(
        &self,
        submission: Submission,
        work: impl FnOnce(&mut Worker, Submission) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        if !submission.needs_whole_roster() {
            return self.call(|worker| work(worker, submission)).await;
        }
        let (sender, answer) = oneshot::channel();
        let call = move |worker: &mut Worker| drop(sender.send(work(worker, submission)));
        let _stopped = self.queues.long.send(Job::Whole(Box::new(call))).await;
        answer.await.or(Err(Error::Stopped))?
    }

    /// Tries merge fields a slice at a time, so that other sends pass in between.
    async fn try_merges(&self, mut submission: Submission) -> Result<Submission, Error> {
        while !submission.is_ready() {
            let slice = |worker: &mut Worker, mut submission| {
                worker.try_ahead(&mut submission);
                Ok(submission)
            };
            submission = self.consult(submission, slice).await?;
        }
        Ok(submission)
    }

    pub async fn alert(&self, id: AlertId) -> Result<AlertStatus, Error> {
        self.ask(&self.queues.prompt, move |worker| worker.alert(id))
            .await
    }

    pub async fn alerts(&self, query: AlertsQuery) -> Result<AlertsPage, Error> {
        check_limit(query.limit)?;
        // Scheduled alerts are listed with their audiences as they are now.
        for field in self.call(|worker| Ok(worker.foreseen_fields())).await? {
            let slice = |field: String| self.call(move |worker| worker.index_ahead(&field));
            while !slice(field.clone()).await? {}
        }
        self.call(move |worker| worker.alerts(&query)).await
    }

    /// Lets an alert go that waits after a handover, or after its login's removal.
    pub async fn renew(&self, id: AlertId) -> Result<AlertStatus, Error> {
        let is_owner = self.check_owner().is_ok();
        self.ask(&self.queues.prompt, move |it| it.renew_as(id, is_owner))
            .await
    }

    /// Stops what is unsent. Columns that are already offered may still be saved.
    pub async fn cancel(&self, id: AlertId) -> Result<AlertStatus, Error> {
        self.ask(&self.queues.prompt, move |worker| worker.cancel(id))
            .await
    }
}
