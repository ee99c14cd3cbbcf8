//! Sending alerts, and asking after them.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};

use super::{Agent, take};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::duties::{alerts, preview, release, scripts};
use crate::outbox::submission::Submission;
use crate::roster::person::check_limit;
use crate::worker::{Job, Worker};
use crate::{
    Accepted, AlertId, AlertStatus, AlertsPage, AlertsQuery, Draft, Error, Preview, Result, Shown,
};

/// A draft costs far less in a long transaction, so slices grow as far as their time allows.
const DRAFT_SLICE: RangeInclusive<usize> = 250..=4_000;
const DRAFT_SLICE_TIME: Duration = Duration::from_millis(200);
/// A call with no more drafts than this passes the long lists.
const PROMPT_DRAFTS: usize = 10;

impl Agent {
    /// Returns once the alert is on disk.
    pub async fn send(&self, draft: Draft) -> Result<Accepted> {
        self.send_many(vec![draft]).await.remove(0)
    }

    /// Accepts or refuses each draft by itself, in order.
    pub async fn send_many(&self, drafts: Vec<Draft>) -> Vec<Result<Accepted>> {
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
    pub async fn edit(&self, id: AlertId, draft: Draft) -> Result<Accepted> {
        let submission = Submission::edit(id, draft);
        let outcomes = self.hand_in(&self.queues.prompt, vec![submission]).await;
        outcomes?.remove(0)
    }

    async fn hand_in(
        &self,
        queue: &mpsc::Sender<Job>,
        submissions: Vec<Submission>,
    ) -> Result<Vec<Result<Accepted>>> {
        let mut ready = Vec::with_capacity(submissions.len());
        for mut submission in submissions {
            if let Some(pass) = self.login.script.clone() {
                let vet = move |it: &mut Worker| {
                    submission.draft = scripts::vet(&it.books, &pass, submission.draft)?;
                    submission.script = Some(pass);
                    Ok(submission)
                };
                submission = self.ask(queue, vet).await?;
            }
            submission.sent_by = self.login.name().map(str::to_owned);
            ready.push(self.try_merges(submission).await?);
        }
        let (sender, answer) = oneshot::channel();
        let place = queue.reserve().await.or(Err(Error::Stopped))?;
        self.right()()?;
        place.send(Job::Send(ready, sender));
        answer.await.or(Err(Error::Stopped))
    }

    pub async fn preview(&self, draft: Draft) -> Result<Preview> {
        self.foresee(draft.into(), Shown::default()).await
    }

    pub async fn preview_edit(&self, id: AlertId, draft: Draft) -> Result<Preview> {
        self.foresee(Submission::edit(id, draft), Shown::default())
            .await
    }

    pub(super) async fn foresee(
        &self,
        mut submission: Submission,
        shown: Shown,
    ) -> Result<Preview> {
        check_limit(shown.people.max(shown.values))?;
        submission.is_preview = true;
        let ready = self.try_merges(submission).await?;
        let traffic = self.links.traffic.lock().clone();
        self.consult(ready, move |dispatch, books, it| {
            preview::preview(dispatch, books, it, shown, &traffic)
        })
        .await
    }

    /// Waits for the roster to be whole, if the draft needs that.
    async fn consult<T: Send + 'static>(
        &self,
        submission: Submission,
        work: impl FnOnce(&Dispatch, &Books, Submission) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let must_wait = submission.needs_whole_roster();
        let work = |it: &mut Worker| work(&it.dispatch, &it.books, submission);
        if !must_wait {
            return self.call(work).await;
        }
        let (sender, answer) = oneshot::channel();
        let call = move |worker: &mut Worker| drop(sender.send(work(worker)));
        let _stopped = self.queues.long.send(Job::Whole(Box::new(call))).await;
        answer.await.or(Err(Error::Stopped))?
    }

    /// Tries merge fields a slice at a time, so that other sends pass in between.
    async fn try_merges(&self, mut submission: Submission) -> Result<Submission> {
        if submission.may_merge_unasked() {
            let decide = |it: &mut Worker| {
                // Whatever is wrong with the alert that it names is reported when the draft is checked.
                if (it.books.checker().merges_unasked(&submission)).unwrap_or(false) {
                    submission.merge();
                }
                Ok(submission)
            };
            submission = self.ask(&self.queues.prompt, decide).await?;
        }
        while !submission.is_ready() {
            let slice = |_: &Dispatch, books: &Books, mut submission| {
                books.checker().try_ahead(&mut submission);
                Ok(submission)
            };
            submission = self.consult(submission, slice).await?;
        }
        Ok(submission)
    }

    pub async fn alert(&self, id: AlertId) -> Result<AlertStatus> {
        self.promptly(id, move |dispatch, books| {
            alerts::status(dispatch, books, id)
        })
        .await
    }

    pub async fn alerts(&self, query: AlertsQuery) -> Result<AlertsPage> {
        check_limit(query.limit)?;
        // Scheduled alerts are listed with their audiences as they are now.
        for field in self.read(|it| it.checker().foreseen_fields()).await? {
            let slice =
                |field: String| self.perform(move |_, it| it.roster.index_ahead(&it.store, &field));
            while !slice(field.clone()).await? {}
        }
        self.perform(move |dispatch, books| alerts::page(dispatch, books, &query))
            .await
    }

    /// Lets an alert go that waits after a handover, or after its login's removal.
    pub async fn renew(&self, id: AlertId) -> Result<AlertStatus> {
        let is_owner = self.check_owner().is_ok();
        self.promptly(id, move |dispatch, books| {
            alerts::renew(dispatch, books, id, is_owner)
        })
        .await
    }

    /// Gives an unsent alert today's values for these people. With none named, it fills in what it lacks for those
    /// who are held. `confirm` is the [plan](AlertStatus::release_plan) that came with them.
    pub async fn release(
        &self,
        id: AlertId,
        people: Vec<String>,
        confirm: Option<String>,
    ) -> Result<AlertStatus> {
        check_limit(people.len().max(1))?;
        // Nobody's details change meanwhile.
        let _import = self.begin_import().await?;
        let first = move |dispatch: &mut Dispatch, books: &mut Books| {
            let all = release::begin_release(books, id, &people, confirm.as_deref())?;
            release::release(dispatch, books, all)
        };
        let mut next = self.perform(first).await?;
        while let Some(rest) = next {
            next = self
                .perform(move |dispatch, books| release::release(dispatch, books, rest))
                .await?;
        }
        self.alert(id).await
    }

    /// Stops what is unsent. Columns that are already offered may still be saved.
    pub async fn cancel(&self, id: AlertId) -> Result<AlertStatus> {
        self.promptly(id, move |dispatch, books| {
            alerts::cancel(dispatch, books, id)
        })
        .await
    }

    /// For a duty that passes the long lists. A script reaches only its own alerts.
    async fn promptly(
        &self,
        id: AlertId,
        duty: impl FnOnce(&mut Dispatch, &mut Books) -> Result<AlertStatus> + Send + 'static,
    ) -> Result<AlertStatus> {
        let script = self.login.script.clone();
        let work = move |it: &mut Worker| match script {
            None => it.with(duty),
            Some(pass) => scripts::own(&it.books, &pass, id)
                .and_then(|_| it.with(duty).map(scripts::screened)),
        };
        self.ask(&self.queues.prompt, work).await
    }
}
