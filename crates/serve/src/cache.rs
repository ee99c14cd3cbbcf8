//! What every phone asks for at once, kept in memory in front of the relay's archive.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_feed::route::Held;
use lantern_feed::{Pages, Recent, Refusal};
use lantern_protocol::{Bucket, PageNumber, Word};
use tokio::sync::watch;

use crate::source::Source;

pub(crate) struct PageCache {
    pub source: Arc<dyn Source>,
    /// Indexed by bucket.
    recent: Vec<watch::Sender<Recent>>,
}

impl Pages for PageCache {
    fn held(&self, bucket: Bucket) -> Range<u64> {
        (self.recent(bucket)).map_or(0..0, |recent| recent.borrow().held())
    }

    fn page(&self, bucket: Bucket, number: u64) -> Option<Bytes> {
        self.recent(bucket)?.borrow().get(number).cloned()
    }

    fn is_current(&self, bucket: Bucket) -> bool {
        self.source.is_current(bucket)
    }

    fn words(&self, bucket: Bucket) -> Vec<Word> {
        self.source.words(bucket)
    }
}

impl PageCache {
    pub fn new(source: Arc<dyn Source>) -> Self {
        let buckets = source.directories().latest().settings.buckets;
        Self {
            source,
            recent: (0..buckets).map(|_| Default::default()).collect(),
        }
    }

    pub fn servable(&self, bucket: Bucket) -> Result<Held, Refusal> {
        // First, since it vouches only for pages that are read after it.
        let is_current = self.is_current(bucket);
        let recent = self.recent(bucket).map(|recent| recent.borrow().held());
        let mut held = Held::new(self.source.pages(bucket), recent, is_current)?;
        held.is_copying = self.source.is_copying(bucket);
        Ok(held)
    }

    /// Returns whether it is the bucket's newest page.
    pub fn put(&self, bucket: Bucket, number: PageNumber, page: Bytes) -> bool {
        let insert = |recent: &mut Recent| recent.insert(number.0, page);
        self.recent(bucket).map(|it| it.send_if_modified(insert));
        self.held(bucket).end == number.next().0
    }

    pub fn forget(&self, bucket: Bucket) {
        (self.recent(bucket)).map(|recent| recent.send_replace(Recent::default()));
    }

    /// `None` if there is no such bucket.
    pub fn recent(&self, bucket: Bucket) -> Option<&watch::Sender<Recent>> {
        self.recent.get(usize::from(bucket.0))
    }

    /// Whether the bucket's newest pages are in memory, once those from before the relay's start
    /// have been read back.
    pub async fn recall(self: &Arc<Self>, bucket: Bucket, newest: Range<u64>) -> bool {
        let (cache, first) = (self.clone(), newest.start);
        let read_back = move || {
            for number in newest.rev() {
                cache.put(bucket, PageNumber(number), cache.read(bucket, number).ok()?);
                // Memory holds fewer large pages.
                cache.page(bucket, number)?;
            }
            cache.page(bucket, first)
        };
        self.page(bucket, first).is_some()
            || matches!(tokio::task::spawn_blocking(read_back).await, Ok(Some(_)))
    }

    /// One page, from memory or else from disk. May block.
    pub fn read(&self, bucket: Bucket, number: u64) -> io::Result<Bytes> {
        match self.page(bucket, number) {
            Some(page) => Ok(page),
            None => self.source.read(bucket, PageNumber(number)),
        }
    }

    /// At least one and at most `count` pages, back to back, stopping once they fill `bytes`.
    /// Returns how many there are too.
    pub async fn run(
        self: &Arc<Self>,
        bucket: Bucket,
        from: u64,
        count: u64,
        bytes: usize,
    ) -> io::Result<(Vec<u8>, u64)> {
        let cache = self.clone();
        let read = move || {
            let mut pages = vec![cache.read(bucket, from)?];
            let mut total = pages[0].len();
            while total < bytes && (pages.len() as u64) < count {
                let Ok(page) = cache.read(bucket, from + pages.len() as u64) else {
                    break;
                };
                total += page.len();
                pages.push(page);
            }
            Ok((pages.concat(), pages.len() as u64))
        };
        tokio::task::spawn_blocking(read).await?
    }
}
