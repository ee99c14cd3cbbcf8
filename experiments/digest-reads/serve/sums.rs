//! Answers queries. Those of phones that keep up are served from memory, in batches. Backlogs queue
//! for a few threads of their own, so that phones which return cannot delay those that stayed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_feed::{Refusal, within};
use lantern_protocol::Bucket;
use lantern_protocol::light::{MAX_BATCHED_FETCHES, Query};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::batches::Batches;
use super::frames::malformed;
use super::kept::{Kept, Pages};
use crate::shared::Shared;

/// For a backlog's thread, or a page that the other replica had first. A phone allows 1.5 s in all.
pub(super) const WAIT_LIMIT: Duration = Duration::from_secs(1);
/// Leaves blocking threads for whole pages and for recent ones.
const BACKLOG_THREADS: usize = 2;
/// The most of a phone that keeps up and does not doze.
const TICK_FETCHES: usize = 2;

pub(super) struct Sums {
    shared: Arc<Shared>,
    kept: Arc<Kept>,
    pub batches: Arc<Batches>,
    backlog_threads: Arc<Semaphore>,
}

impl Sums {
    pub fn new(shared: Arc<Shared>) -> Self {
        let buckets = shared.cache.source.directories().latest().settings.buckets;
        let kept = Arc::new(Kept::new(shared.cache.clone(), buckets));
        Self {
            batches: Arc::new(Batches::new(kept.clone(), buckets)),
            backlog_threads: Arc::new(Semaphore::new(BACKLOG_THREADS)),
            kept,
            shared,
        }
    }

    /// `None` stands for a query that was malformed.
    pub async fn answer(&self, bucket: Bucket, query: Option<Query>) -> Result<Bytes, Refusal> {
        let query = query.ok_or_else(malformed)?;
        let next = self.held_up_to(bucket, &query.pages()).await?;
        if query.fetches() <= MAX_BATCHED_FETCHES && Kept::is_recent(query.pages().start, next) {
            let (answer, answered) = oneshot::channel();
            // The phone may have gone.
            (self.batches).add((bucket, next), query, |sums| drop(answer.send(sums)));
            return answered.await.or(Err(Refusal::CatchingUp))?;
        }
        let answer =
            move |kept: &Kept| Some(query.answer(&kept.read(bucket, query.pages(), next)?));
        self.as_backlog(answer).await?.ok_or_else(malformed)
    }

    /// The page to come, if the query is an ordinary tick's and can go into a batch at once.
    pub fn takes_at_once(&self, bucket: Bucket, query: &Query) -> Option<u64> {
        let (held, pages) = (self.shared.cache.source.pages(bucket).ok()?, query.pages());
        let is_held = held.start <= pages.start && pages.end <= held.end;
        let is_tick = query.fetches() <= TICK_FETCHES && Kept::is_recent(pages.start, held.end);
        (is_held && is_tick).then_some(held.end)
    }

    pub async fn pages(
        &self,
        bucket: Bucket,
        numbers: Range<u64>,
        next: u64,
    ) -> Result<Pages, Refusal> {
        match Kept::is_recent(numbers.start, next) {
            true => self.kept.recent(bucket, numbers, next).await,
            false => {
                self.as_backlog(move |kept| kept.read(bucket, numbers, next))
                    .await
            }
        }
    }

    /// Waits for any of these pages that another replica had first. Returns the number of the page to come.
    pub async fn held_up_to(&self, bucket: Bucket, numbers: &Range<u64>) -> Result<u64, Refusal> {
        let cache = &self.shared.cache;
        let held = cache.source.pages(bucket)?;
        within(&held, numbers.start)?;
        if let Some(recent) = cache.recent(bucket)
            && numbers.end > held.end
        {
            within(&held, numbers.end - 1)?;
            self.shared.cache.servable(bucket)?.expect(held.end)?;
            let mut recent = recent.subscribe();
            let published = recent.wait_for(|recent| recent.held().end >= numbers.end);
            let published = timeout(WAIT_LIMIT, published).await;
            published.map(drop).or(Err(Refusal::CatchingUp))?;
        }
        Ok(held.end.max(numbers.end))
    }

    async fn as_backlog<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Kept) -> Option<T> + Send + 'static,
    ) -> Result<T, Refusal> {
        let thread = timeout(WAIT_LIMIT, self.backlog_threads.clone().acquire_owned()).await;
        let (thread, kept) = (thread.or(Err(Refusal::Overloaded))?, self.kept.clone());
        let done = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            work(&kept)
        });
        done.await.ok().flatten().ok_or(Refusal::CatchingUp)
    }
}
