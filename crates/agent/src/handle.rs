//! A running agent, as its callers hold it.

use std::fs::File;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lantern_notification::AlertId;
use lantern_protocol::Directories;
use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, oneshot, watch};

use crate::desk::{self, Desk, Job, Submission, Trays};
use crate::people::{check_label, check_limit};
use crate::shelf::Shelves;
use crate::store::Store;
use crate::wire::{self, Wire};
use crate::{
    Accepted, AlertStatus, AlertsPage, AlertsQuery, Draft, Enrolment, Error, Event, Group, Invited,
    Listed, Lock, PeoplePage, PeopleQuery, Person, Preview, ReplyOutcome, Status, Upserted, setup,
    threads,
};

/// Long lists reach the desk in slices of about twenty milliseconds' work. A lone alert may wait
/// for one, and on a starved machine that takes thirty times as long.
const ROW_SLICE: usize = 2_000;
const CURVE_SLICE: usize = 200;
/// A draft costs far less in a long transaction, so these slices grow as far as their time allows.
const DRAFT_SLICE: RangeInclusive<usize> = 250..=4_000;
const DRAFT_SLICE_TIME: Duration = Duration::from_millis(200);
/// A call with no more drafts than this passes the long lists.
const PROMPT_DRAFTS: usize = 10;

#[derive(Clone)]
pub struct Options {
    /// The most unsaved notifications that the outbox holds.
    pub outbox_bound: u64,
    pub events: Option<mpsc::UnboundedSender<Event>>,
}

/// Clones share one agent, which stops when the last is dropped. Its methods run on any runtime.
#[derive(Clone)]
pub struct Agent {
    trays: Trays<mpsc::Sender<Job>>,
    wire: Arc<wire::Shared>,
    stop: Arc<Mutex<Option<oneshot::Sender<()>>>>,
    /// Closes once the store is released.
    running: watch::Receiver<()>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            outbox_bound: 1_200_000,
            events: None,
        }
    }
}

impl Agent {
    pub async fn start(dir: &Path, lock: &Lock, options: Options) -> Result<Self, Error> {
        let (dir, lock) = (dir.to_owned(), lock.clone());
        let (sender, started) = oneshot::channel();
        threads::spawn("agent-desk", move || {
            let runtime = Builder::new_current_thread().enable_time().build();
            let runtime = runtime.expect("a runtime with no I/O can be made");
            match runtime.block_on(Self::open(&dir, &lock, options)) {
                Ok((agent, desk)) => {
                    drop(sender.send(Ok(agent)));
                    runtime.block_on(desk);
                }
                Err(error) => drop(sender.send(Err(error))),
            }
        })?;
        started.await.or(Err(Error::Stopped))?
    }

    /// Returns the agent and its desk's work. The passphrase and the roster take the same time
    /// whatever is being sent, and offers wait for them, so they come before the priority falls.
    /// The outbox is read once the wire runs, or its length would show in when that starts.
    async fn open(
        dir: &Path,
        lock: &Lock,
        options: Options,
    ) -> Result<(Self, impl Future<Output = ()> + use<>), Error> {
        let store = Store::open(dir, lock)?;
        let (identity, directories) = (setup::identity(&store)?, setup::directories(&store)?);
        let shelves = Arc::new(Shelves::new(&directories.latest().settings));
        let (notice_sender, notices) = mpsc::unbounded_channel();
        let wire = Wire::new(
            dir,
            &identity,
            directories.clone(),
            shelves.clone(),
            notice_sender,
        )?;
        let mut desk = Desk::open(store, &identity, directories, shelves, options)?;
        let (tray_senders, trays) = desk::trays();
        let (stop_sender, stop) = oneshot::channel();
        let (running_sender, running) = watch::channel(());
        let agent = Self {
            trays: tray_senders,
            wire: wire.shared(),
            stop: Arc::new(Mutex::new(Some(stop_sender))),
            running,
        };
        let wire = threads::wire().spawn(wire.run(stop));
        threads::lower_priority();
        if let Err(error) = desk.requeue() {
            // The store's lock also guards the lease, which the wire writes as it stops.
            drop(agent);
            let _stopped = wire.await;
            return Err(error);
        }
        let work = async move {
            desk.run(trays, notices, wire).await;
            drop(running_sender);
        };
        Ok((agent, work))
    }

    /// Stops the agent for all clones, and returns once its folder can be opened again.
    pub async fn stop(&self) {
        self.stop.lock().take();
        self.stopped().await;
    }

    pub async fn stopped(&self) {
        let _closed = self.running.clone().changed().await;
    }

    /// Returns once the alert is on disk.
    pub async fn send(&self, draft: Draft) -> Result<Accepted, Error> {
        self.send_many(vec![draft]).await.remove(0)
    }

    /// Accepts or refuses each draft by itself, in order.
    pub async fn send_many(&self, drafts: Vec<Draft>) -> Vec<Result<Accepted, Error>> {
        let tray = match drafts.len() {
            ..=PROMPT_DRAFTS => &self.trays.prompt,
            _ => &self.trays.long,
        };
        let mut outcomes = Vec::with_capacity(drafts.len());
        let (mut rest, mut size) = (Submission::all(drafts), *DRAFT_SLICE.start());
        while let Some(slice) = take(&mut rest, size) {
            let (count, started) = (slice.len(), Instant::now());
            let answers = self.hand_in(tray, slice).await;
            outcomes.extend(answers.unwrap_or_else(|error| vec![Err(error); count]));
            size = (size as f64 * DRAFT_SLICE_TIME.div_duration_f64(started.elapsed())) as usize;
            size = size.clamp(*DRAFT_SLICE.start(), *DRAFT_SLICE.end());
        }
        outcomes
    }

    async fn hand_in(
        &self,
        tray: &mpsc::Sender<Job>,
        submissions: Vec<Submission>,
    ) -> Result<Vec<Result<Accepted, Error>>, Error> {
        let mut ready = Vec::with_capacity(submissions.len());
        for submission in submissions {
            ready.push(self.try_merges(submission).await?);
        }
        let (sender, answer) = oneshot::channel();
        let _stopped = tray.send(Job::Send(ready, sender)).await;
        answer.await.or(Err(Error::Stopped))
    }

    pub async fn preview(&self, draft: Draft) -> Result<Preview, Error> {
        let ready = self.try_merges(draft.into()).await?;
        self.call(move |desk| desk.preview(ready)).await
    }

    /// Tries merge fields a slice at a time, so that other sends pass in between.
    async fn try_merges(&self, mut submission: Submission) -> Result<Submission, Error> {
        while !submission.is_ready() {
            let slice = move |desk: &mut Desk| {
                desk.try_ahead(&mut submission);
                Ok(submission)
            };
            submission = self.call(slice).await?;
        }
        Ok(submission)
    }

    pub async fn alert(&self, id: AlertId) -> Result<AlertStatus, Error> {
        ask(&self.trays.prompt, move |desk| desk.alert(id)).await
    }

    pub async fn alerts(&self, query: AlertsQuery) -> Result<AlertsPage, Error> {
        check_limit(query.limit)?;
        self.call(move |desk| desk.alerts(&query)).await
    }

    /// Stops what is unsent. Parcels that are already offered may still be saved.
    pub async fn cancel(&self, id: AlertId) -> Result<AlertStatus, Error> {
        ask(&self.trays.prompt, move |desk| desk.cancel(id)).await
    }

    /// Adds people, and replaces the details of those whose ids are known. Enrolment is kept.
    /// Nothing changes unless every person is within the limits.
    pub async fn upsert(&self, people: Vec<Person>) -> Result<Upserted, Error> {
        people.iter().try_for_each(Person::check)?;
        let mut total = Upserted::default();
        for slice in slices(people, ROW_SLICE) {
            let counts = self.call(move |desk| desk.upsert(slice)).await?;
            total.added += counts.added;
            total.updated += counts.updated;
            total.unchanged += counts.unchanged;
        }
        Ok(total)
    }

    /// Erases people and their pair secrets, and drops what is unsent to them.
    pub async fn remove(&self, ids: Vec<String>) -> Result<(), Error> {
        for slice in slices(ids, ROW_SLICE) {
            self.call(move |desk| desk.remove(slice)).await?;
        }
        Ok(())
    }

    pub async fn person(&self, id: String) -> Result<Listed, Error> {
        self.call(move |desk| desk.person(&id)).await
    }

    /// The details of each id, or `None` for one that is not on the roster.
    pub async fn details(&self, ids: Vec<String>) -> Result<Vec<Option<Person>>, Error> {
        let mut details = Vec::with_capacity(ids.len());
        for slice in slices(ids, ROW_SLICE) {
            let find = |desk: &mut Desk, id: &String| match desk.person(id) {
                Err(Error::UnknownPerson(_)) => Ok(None),
                listed => Ok(Some(listed?.person)),
            };
            let found = self.call(move |desk| slice.iter().map(|id| find(desk, id)).collect());
            details.extend::<Vec<_>>(found.await?);
        }
        Ok(details)
    }

    pub async fn people(&self, query: PeopleQuery) -> Result<PeoplePage, Error> {
        check_limit(query.limit)?;
        let mut page = PeoplePage {
            next: Some(query.from),
            ..PeoplePage::default()
        };
        while let Some(from) = page.next
            && page.people.len() < query.limit
        {
            let limit = query.limit - page.people.len();
            let rest = PeopleQuery {
                from,
                limit,
                ..query.clone()
            };
            let more = self.call(move |desk| desk.people(&rest)).await?;
            (page.next, page.total) = (more.next, more.total);
            page.people.extend(more.people);
        }
        Ok(page)
    }

    pub async fn groups(&self) -> Result<Vec<Group>, Error> {
        self.call(|desk| Ok(desk.groups())).await
    }

    /// Single-use invitations. One that is unanswered is given again, unless `renew` withdraws it.
    /// For someone who is enrolled, the reply replaces their phone.
    pub async fn invite(&self, ids: Vec<String>, renew: bool) -> Result<Vec<Invited>, Error> {
        let mut invited = Vec::new();
        for slice in slices(ids, CURVE_SLICE) {
            invited.extend(self.call(move |desk| desk.invite(slice, renew)).await?);
        }
        Ok(invited)
    }

    /// Accepts or rejects each reply code by itself, in order.
    pub async fn accept(&self, codes: Vec<String>) -> Result<Vec<ReplyOutcome>, Error> {
        let mut outcomes = Vec::new();
        for slice in slices(codes, CURVE_SLICE) {
            outcomes.extend(self.call(move |desk| desk.accept_replies(slice)).await?);
        }
        Ok(outcomes)
    }

    /// Enrols people with no invitation, adding those who are not on the roster.
    pub async fn enrol(&self, enrolments: Vec<Enrolment>) -> Result<(), Error> {
        enrolments
            .iter()
            .try_for_each(|each| check_label("an id", &each.id))?;
        for slice in slices(enrolments, ROW_SLICE) {
            self.call(move |desk| desk.enrol(slice)).await?;
        }
        Ok(())
    }

    pub async fn status(&self) -> Result<Status, Error> {
        let wire = self.wire.clone();
        ask(&self.trays.prompt, move |desk| desk.status(&wire)).await
    }

    pub async fn directories(&self) -> Result<Directories, Error> {
        self.call(|desk| Ok(desk.directories())).await
    }

    /// A copy of the whole store, which opens with the passphrase of this moment.
    pub async fn backup(&self) -> Result<File, Error> {
        self.call(|desk| desk.flushed_store()?.backup()).await
    }

    /// Whether `lock` opens this agent's store. A passphrase takes 64 MiB and a moment to try.
    pub async fn is_opened_by(&self, lock: Lock) -> Result<bool, Error> {
        let wrapped = self
            .call(|desk| desk.flushed_store()?.wrapped_key())
            .await?;
        let (sender, opens) = oneshot::channel();
        threads::spawn("agent-login", move || {
            threads::lower_priority();
            let _gone = sender.send(lock.opens(&wrapped));
        })?;
        opens.await.or(Err(Error::Stopped))
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        ask(&self.trays.long, work).await
    }
}

async fn ask<T: Send + 'static>(
    tray: &mpsc::Sender<Job>,
    work: impl FnOnce(&mut Desk) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (sender, answer) = oneshot::channel();
    let job = Job::Call(Box::new(move |desk| drop(sender.send(work(desk)))));
    let _stopped = tray.send(job).await;
    answer.await.or(Err(Error::Stopped))?
}

fn slices<T>(items: Vec<T>, size: usize) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter();
    std::iter::from_fn(move || take(&mut items, size))
}

fn take<T>(items: &mut impl Iterator<Item = T>, size: usize) -> Option<Vec<T>> {
    Some(Vec::from_iter(items.take(size))).filter(|slice| !slice.is_empty())
}
