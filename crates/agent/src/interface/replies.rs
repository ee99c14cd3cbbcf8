//! Opening what comes from the drops, and showing the organizer what came of it.

mod hold;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lantern_notification::{MemberCode, Reply, ReplyKey};
use lantern_protocol::RelayId;
use lantern_protocol::reply_drop::Batch;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::WeakSender;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use super::{Agent, aside, job, slices};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::duties::codes;
use crate::links::drops::{Fetch, Fetched, Marks};
use crate::roster::person::check_limit;
use crate::worker::Job;
use crate::{Error, Movement, Question, Result, device};
use hold::Hold;

const LISTED_QUESTIONS: usize = 500;
const CODE_SLICE: usize = 50;
const RETRY_GAP: Duration = Duration::from_secs(1);
/// Relays see the stored marks at the next start. So a mark is stored only after it has waited this
/// long, and not as soon as the work on its replies is done.
const SAVING_GAP: Duration = Duration::from_secs(15);
/// A drop that has not answered for this long has missed at least two fetches.
const SILENCE: Duration = Duration::from_secs(100);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replies {
    /// The first that wait for a decision.
    pub questions: Vec<Question>,
    /// Newest first.
    pub recent: Vec<Movement>,
}

impl Agent {
    pub async fn replies(&self) -> Result<Replies> {
        Ok(Replies {
            questions: self
                .call(|it| it.books.roster.questions(&it.books.store, LISTED_QUESTIONS))
                .await?,
            recent: self
                .call(|it| it.books.roster.movements(&it.books.store))
                .await?,
        })
    }

    /// Turns down replies that wait for a decision, all or none. [`Self::accept`] takes one.
    pub async fn dismiss_replies(&self, codes: Vec<String>) -> Result<()> {
        check_limit(codes.len())?;
        let replies: Result<Vec<Reply>, _> = codes.iter().map(|it| it.parse()).collect();
        let replies = replies.map_err(|error| Error::Invalid(error.to_string()))?;
        self.perform(move |dispatch, books| codes::dismiss(dispatch, books, &replies))
            .await
    }
}

/// Gives the worker every code that opens. It does not keep the agent running.
pub(super) struct Collector(pub WeakSender<Job>);

impl Collector {
    /// Ends when the agent stops.
    pub async fn run(self, mut fetched: Fetched, mut marks: Marks) -> Option<()> {
        let (mut saved, mut waiting) = (marks.clone(), marks.clone());
        let mut hold = Hold::default();
        let (started, mut heard) = (Instant::now(), BTreeMap::new());
        let mut clock = interval(SAVING_GAP);
        clock.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                next = fetched.recv() => {
                    let fetch = next?;
                    heard.insert(fetch.relay, fetch.ended);
                    self.receive(fetch, &mut hold).await?;
                    if fetched.is_empty() {
                        self.release(&mut hold, &mut marks).await?;
                    }
                }
                _ = clock.tick() => {
                    if started.elapsed() >= SILENCE && fetched.is_empty() {
                        heard.retain(|_, at| at.elapsed() < SILENCE);
                        self.report(heard.keys().copied().collect()).await?;
                    }
                    let due = std::mem::replace(&mut waiting, marks.clone());
                    if std::mem::replace(&mut saved, due.clone()) != due {
                        self.insist(move |_, books| codes::save_drop_marks(books, &due)).await?;
                    }
                }
            }
        }
    }

    /// A leave does not wait. It is given again later, in case its reply does.
    async fn receive(&self, mut fetch: Fetch, hold: &mut Hold) -> Option<()> {
        let mut codes = Vec::new();
        if !fetch.batch.replies.is_empty() {
            let keys = self
                .insist(|_, it| device::reply_keys(&it.store, &it.listing.device))
                .await?;
            (codes, fetch) = aside(move || Ok((open(&fetch.batch, &keys), fetch)))
                .await
                .ok()?;
        }
        let leaves = codes.iter().filter(|it| matches!(it, MemberCode::Leave(_)));
        for slice in slices(leaves.cloned().collect(), CODE_SLICE) {
            self.insist(move |dispatch, books| codes::take_posted(dispatch, books, &slice))
                .await?;
        }
        hold.handle_fetch(&fetch, codes);
        Some(())
    }

    async fn release(&self, hold: &mut Hold, marks: &mut Marks) -> Option<()> {
        while let Some(released) = hold.poll_released() {
            for slice in slices(released.rivals, CODE_SLICE) {
                self.insist(move |dispatch, books| codes::hold_rivals(dispatch, books, &slice))
                    .await?;
            }
            for slice in slices(released.codes, CODE_SLICE) {
                self.insist(move |dispatch, books| codes::take_posted(dispatch, books, &slice))
                    .await?;
            }
            marks.0.insert(released.relay, released.mark);
        }
        Some(())
    }

    async fn report(&self, heard: BTreeSet<RelayId>) -> Option<()> {
        self.insist(move |_, books| {
            books.health.heard_drops = Some(heard.clone());
            Ok(())
        })
        .await
    }

    /// Waits out a review or a full disk.
    async fn insist<T: Send + 'static>(
        &self,
        work: impl Fn(&mut Dispatch, &mut Books) -> Result<T> + Clone + Send + 'static,
    ) -> Option<T> {
        loop {
            let work = work.clone();
            let (job, answer) = job(move |it| it.books.check_sound().and_then(|()| it.with(work)));
            self.0.upgrade()?.send(job).await.ok()?;
            match answer.await.ok()? {
                Ok(value) => return Some(value),
                Err(_) => sleep(RETRY_GAP).await,
            }
        }
    }
}

fn open(batch: &Batch, keys: &[ReplyKey]) -> Vec<MemberCode> {
    let open = |sealed| keys.iter().filter_map(move |key| key.open(sealed));
    batch.replies.iter().flat_map(open).collect()
}
