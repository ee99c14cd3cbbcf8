//! Queries gather for a moment, and one pass over a bucket's blocks answers all that wait for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_feed::Refusal;
use lantern_protocol::Bucket;
use lantern_protocol::light::Query;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::frames::malformed;
use super::kept::Kept;

/// Between two buckets' batches.
const STAGGER_MS: u64 = 4;
/// Long enough for the buckets of one relay in Lantern Mutual.
const CYCLE_MS: u64 = 32 * STAGGER_MS;
/// Bounds how long a pass keeps its thread from other phones.
const PASS_QUERIES: usize = 256;

/// A connection or a ticket has one query at a time, which bounds these.
struct Waiting {
    query: Query,
    deliver: Box<dyn FnOnce(Result<Bytes, Refusal>) + Send>,
}

pub(super) struct Batches {
    kept: Arc<Kept>,
    /// Indexed by bucket. A batch is on its way wherever a query waits.
    waiting: Vec<Mutex<Vec<Waiting>>>,
    started: Instant,
}

impl Batches {
    pub fn new(kept: Arc<Kept>, buckets: u16) -> Self {
        Self {
            kept,
            waiting: (0..buckets).map(|_| Default::default()).collect(),
            started: Instant::now(),
        }
    }

    /// The query's pages must be recent, and held. `next` is the page to come.
    pub fn add(
        self: &Arc<Self>,
        (bucket, next): (Bucket, u64),
        query: Query,
        deliver: impl FnOnce(Result<Bytes, Refusal>) + Send + 'static,
    ) {
        let mut waiting = self.waiting[usize::from(bucket.0)].lock();
        if waiting.is_empty() {
            tokio::spawn(self.clone().answer_batch(bucket, next));
        }
        let deliver = Box::new(deliver);
        waiting.push(Waiting { query, deliver });
    }

    async fn answer_batch(self: Arc<Self>, bucket: Bucket, next: u64) {
        sleep_until(self.next_batch(bucket)).await;
        let mut waiting = std::mem::take(&mut *self.waiting[usize::from(bucket.0)].lock());
        while !waiting.is_empty() {
            let pass: Vec<_> = waiting.drain(..PASS_QUERIES.min(waiting.len())).collect();
            let queries: Vec<&Query> = pass.iter().map(|each| &each.query).collect();
            let spans = queries.iter().map(|query| query.pages());
            let all = spans.reduce(|one, other| one.start.min(other.start)..one.end.max(other.end));
            let pages = self.kept.recent(bucket, all.unwrap_or_default(), next);
            match pages.await.map(|pages| Query::answer_all(&queries, &pages)) {
                Ok(answers) => (pass.into_iter().zip(answers))
                    .for_each(|(each, sums)| (each.deliver)(sums.ok_or_else(malformed))),
                Err(_) => (pass.into_iter()).for_each(|it| (it.deliver)(Err(Refusal::CatchingUp))),
            }
            tokio::task::yield_now().await;
        }
    }

    fn next_batch(&self, bucket: Bucket) -> Instant {
        let phase_ms = u64::from(bucket.0) * STAGGER_MS % CYCLE_MS;
        let cycles = (self.started.elapsed().as_millis() as u64 + CYCLE_MS - phase_ms) / CYCLE_MS;
        self.started + Duration::from_millis(cycles * CYCLE_MS + phase_ms)
    }
}
