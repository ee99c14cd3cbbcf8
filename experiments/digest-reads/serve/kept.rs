//! Pages as light readers need them. Each bucket's newest are prepared once for all phones, and some
//! older ones are kept too, since a backlog's queries overlap.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lantern_feed::{LIGHT_RECENT_PAGES, Refusal};
use lantern_protocol::light::Prepared;
use lantern_protocol::{Bucket, CertifiedPage};
use parking_lot::RwLock;
use quick_cache::sync::Cache;

use crate::cache::PageCache;

/// Room for the widest queries of a few backlogs at once.
const OLDER_PAGES: usize = 8192;

pub(super) type Pages = Vec<Arc<Prepared>>;

pub(super) struct Kept {
    cache: Arc<PageCache>,
    /// By bucket and page number. Empty until a light reader comes.
    recent: Vec<RwLock<BTreeMap<u64, Arc<Prepared>>>>,
    older: Cache<(Bucket, u64), Arc<Prepared>>,
}

impl Kept {
    pub fn new(cache: Arc<PageCache>, buckets: u16) -> Self {
        Self {
            cache,
            recent: (0..buckets).map(|_| Default::default()).collect(),
            older: Cache::new(OLDER_PAGES),
        }
    }

    /// Whether a page is among the newest while `next` is the one to come.
    pub fn is_recent(number: u64, next: u64) -> bool {
        number >= next.saturating_sub(LIGHT_RECENT_PAGES)
    }

    pub async fn recent(
        self: &Arc<Self>,
        bucket: Bucket,
        numbers: Range<u64>,
        next: u64,
    ) -> Result<Pages, Refusal> {
        let pages: Pages = (self.recent[usize::from(bucket.0)].read())
            .range(numbers.clone())
            .map(|(_, page)| page.clone())
            .collect();
        if pages.len() as u64 == numbers.end - numbers.start {
            return Ok(pages);
        }
        let kept = self.clone();
        let read = tokio::task::spawn_blocking(move || kept.read(bucket, numbers, next));
        read.await.ok().flatten().ok_or(Refusal::CatchingUp)
    }

    /// `None` if a page cannot be read. May block.
    pub fn read(&self, bucket: Bucket, numbers: Range<u64>, next: u64) -> Option<Pages> {
        let directories = self.cache.source.directories();
        let recent = &self.recent[usize::from(bucket.0)];
        let prepare = |number| {
            let held = match Self::is_recent(number, next) {
                true => recent.read().get(&number).cloned(),
                false => self.older.get(&(bucket, number)),
            };
            if held.is_some() {
                return held;
            }
            let page = CertifiedPage::decode(self.cache.read(bucket, number).ok()?).ok()?;
            let directory = directories.version(page.page.header.directory)?;
            let page = Arc::new(Prepared::new(page, directory));
            if Self::is_recent(number, next) {
                let mut recent = recent.write();
                recent.insert(number, page.clone());
                recent.retain(|number, _| Self::is_recent(*number, next));
            } else {
                self.older.insert((bucket, number), page.clone());
            }
            Some(page)
        };
        numbers.map(prepare).collect()
    }
}
