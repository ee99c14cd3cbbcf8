//! Asks the relays for their pages as any client may, and checks each with the checker's own code.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_protocol::PublicKey;
use serde::Deserialize;

use super::History;
use crate::http::relay_client;
use lantern_judge::page::Page;
use lantern_judge::record::{self, Head, Record, Sha256};

const POLL: Duration = Duration::from_millis(150);
/// Followers are read in one poll of this many, which keeps the load on a thin uplink low.
const FOLLOWER_POLLS: usize = 8;

/// One relay's public interface.
pub struct Replica {
    pub relay: usize,
    pub buckets: Vec<usize>,
    /// The other buckets, of which it serves only the newest pages.
    followed: Vec<usize>,
    url: String,
    key: PublicKey,
    client: ureq::Agent,
    history: History,
}

/// How far one replica's log of one bucket has been read.
#[derive(Clone, Copy, Default)]
pub struct Position {
    next: u64,
    head: Sha256,
    /// The page before `next` was not read. The judge compares the next one's head with the replicas'.
    midway: bool,
}

/// What a relay says of its log of one bucket.
#[derive(Deserialize)]
struct Extent {
    first: u64,
    next: u64,
    current: bool,
}

impl Replica {
    pub fn new(history: &History, relay: usize) -> Result<Self> {
        let entry = history.relay_on(relay);
        let published = history.published(1).context("no directory")?;
        let holds = |&bucket: &usize| published.replicas[bucket].contains(&relay);
        let (buckets, followed) = (0..published.replicas.len()).partition(holds);
        Ok(Self {
            relay,
            buckets,
            followed,
            url: format!("https://{}/v1/buckets", entry.public_address),
            key: entry.card.signing,
            client: relay_client(entry.card.signing),
            history: history.clone(),
        })
    }

    /// The number of the bucket's next page, if the replica vouches for it.
    pub fn head(&self, bucket: usize) -> Result<u64> {
        let Extent { next, current, .. } = self.extent(bucket)?;
        ensure!(current, "the replica says that it is not current");
        Ok(next)
    }

    fn extent(&self, bucket: usize) -> Result<Extent> {
        Ok(serde_json::from_slice(
            &self.get(&format!("{bucket}/head"))?,
        )?)
    }

    fn get(&self, path: &str) -> Result<Vec<u8>> {
        let response = self.client.get(format!("{}/{path}", self.url)).call()?;
        Ok(response.into_body().into_with_config().read_to_vec()?)
    }

    /// Reads a follower's pages on from `position`, or from the oldest that it still has.
    fn pull_followed(
        &self,
        bucket: usize,
        position: &mut Position,
        pages: &mut Vec<record::Page>,
    ) -> Result<()> {
        let Extent { first, next, .. } = self.extent(bucket)?;
        if position.next < first {
            (position.next, position.midway) = (first, true);
        }
        self.pull(bucket, position, next, |page, _| pages.push(page))
    }

    /// The newest page of each bucket that it follows. A relay that gives none is left for the judge to miss.
    fn newest_followed(&self) -> Vec<record::Page> {
        let mut pages = Vec::new();
        for &bucket in &self.followed {
            let _ = self.extent(bucket).and_then(|Extent { next, .. }| {
                let mut position = Position {
                    next: next.saturating_sub(1),
                    midway: true,
                    ..Position::default()
                };
                self.pull(bucket, &mut position, next, |page, _| pages.push(page))
            });
        }
        pages
    }

    /// Reads on from `position` to page `end`, and hands over each page with its bytes.
    pub fn pull(
        &self,
        bucket: usize,
        position: &mut Position,
        end: u64,
        mut take: impl FnMut(record::Page, &Page),
    ) -> Result<()> {
        while position.next < end {
            let (from, count) = (position.next, end - position.next);
            let body = self.get(&format!("{bucket}/pages?from={from}&count={count}"))?;
            let mut rest = &body[..];
            loop {
                let page = Page::take(&mut rest)?;
                let published = self.history.published(page.directory);
                let head = published.as_ref().map(|p| page.head(p)).unwrap_or_default();
                let certified = published.is_some_and(|p| page.is_certified(&p, &head));
                let asked_for = (page.bucket, page.number) == (bucket, position.next);
                let chained = asked_for && (position.midway || page.previous == position.head);
                let seen = record::Page {
                    relay: self.relay,
                    bucket,
                    number: page.number,
                    round: page.round,
                    directory: page.directory,
                    bytes: page.wire.len(),
                    sha256: head,
                    authentic: Some(chained && certified),
                };
                take(seen, &page);
                *position = Position {
                    next: position.next + 1,
                    head,
                    midway: false,
                };
                if rest.is_empty() {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Reads every bucket from every relay while a run goes on.
pub struct Observer {
    history: History,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<(Vec<Head>, Vec<record::Page>)>>,
}

impl Observer {
    pub fn start(history: &History) -> Result<Self> {
        let stop = Arc::new(AtomicBool::new(false));
        let mut threads = Vec::new();
        for relay in 0..history.machines() {
            let (replica, stop) = (Replica::new(history, relay)?, stop.clone());
            threads.push(thread::spawn(move || follow(replica, &stop)));
        }
        Ok(Self {
            history: history.clone(),
            stop,
            threads,
        })
    }

    /// On a thin uplink a relay's reader can be a minute behind, with backlog. So each follower is also
    /// asked for its newest pages, once and at this moment, on a connection of its own.
    pub fn finish(mut self, record: &mut Record) -> Result<()> {
        self.stop.store(true, Relaxed);
        let mut last_reads = Vec::new();
        for relay in 0..self.history.machines() {
            let replica = Replica::new(&self.history, relay)?;
            last_reads.push(thread::spawn(move || {
                (Vec::new(), replica.newest_followed())
            }));
        }
        for thread in self.threads.drain(..).chain(last_reads) {
            let (heads, pages) = thread.join().expect("an observer does not panic");
            record.heads.extend(heads);
            record.served.extend(pages);
        }
        Ok(())
    }
}

impl Drop for Observer {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

/// A relay that is down or refuses is simply asked again. Pages count whether or not the replica
/// calls itself current, and one that was away is also read again from its first page.
fn follow(mut replica: Replica, stop: &AtomicBool) -> (Vec<Head>, Vec<record::Page>) {
    let (mut heads, mut pages) = (Vec::new(), Vec::new());
    let mut positions: HashMap<usize, Position> = HashMap::new();
    let mut rereads: HashMap<usize, Position> = HashMap::new();
    for poll in (0..).take_while(|_| !stop.load(Relaxed)) {
        if replica.history.relay_on(replica.relay).card.signing != replica.key {
            replica = Replica::new(&replica.history, replica.relay).unwrap_or(replica);
        }
        for &bucket in &replica.buckets {
            let asked_ms = crate::time::now_ms();
            let Ok(Extent { next, current, .. }) = replica.extent(bucket) else {
                rereads.insert(bucket, Position::default());
                continue;
            };
            let (relay, answered_ms) = (replica.relay, crate::time::now_ms());
            heads.extend(current.then_some(Head {
                relay,
                bucket,
                asked_ms,
                answered_ms,
                next,
            }));
            let position = positions.entry(bucket).or_default();
            let _ = replica.pull(bucket, position, next, |page, _| pages.push(page));
            if let Some(reread) = rereads.get_mut(&bucket) {
                let _ = replica.pull(bucket, reread, next, |page, _| pages.push(page));
                if reread.next >= position.next {
                    rereads.remove(&bucket);
                }
            }
        }
        // One failure ends the pass, so that a relay that hangs costs one timeout.
        if poll % FOLLOWER_POLLS == 0 {
            let _ = replica.followed.iter().try_for_each(|&bucket| {
                let position = positions.entry(bucket).or_default();
                replica.pull_followed(bucket, position, &mut pages)
            });
        }
        thread::sleep(POLL);
    }
    (heads, pages)
}
