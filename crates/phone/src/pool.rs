//! Checks that simulated phones in one process share, with the memory of what was checked.
//!
//! A phone gets a shared result only for the very bytes that it received, against the same signed
//! directory, so it accepts exactly what it would by itself.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Directories, Hash, PageNumber, Shard, SignedDirectory, Word,
};
use lantern_subscription::encrypted::{Basis, Certified, Span};
use parking_lot::Mutex;

use crate::chain::{Followed, VerifiedPage, WeakPage};
use crate::error::Trouble;

/// A lying relay could otherwise send the same page under any number of certificates.
const MAX_CERTIFICATES: usize = 32;
const MAX_WORDS: usize = 16;
/// For each bucket: a few pages under each replica's certificate.
const MAX_SPANS: usize = 32;

/// Verified pages and directories. Clones share them, across threads too.
#[derive(Clone)]
pub struct Pool(Option<Arc<Mutex<Known>>>);

#[derive(Default)]
struct Known {
    /// For as long as a phone holds the page, with the certificates that have passed for it.
    pages: HashMap<(Bucket, PageNumber), (WeakPage, Vec<Certificate>)>,
    /// How many entries were left when the dead ones were last removed.
    swept_pages: usize,
    /// The same two for the columns that subscribers look back at, by their page's head.
    columns: HashMap<Hash, WeakPage>,
    swept_columns: usize,
    /// By the version before, and the answer that led on from it.
    directories: HashMap<(Hash, Vec<u8>), Vec<SignedDirectory>>,
    /// The latest that have passed, each with the directory that it passed against.
    words: HashMap<Shard, VecDeque<(Hash, Word)>>,
    /// The same for the pages of encrypted answers.
    spans: HashMap<Bucket, VecDeque<(Hash, Span, Certified)>>,
    /// By the version that they were made from.
    bases: HashMap<(Hash, Bucket), Option<Arc<Basis>>>,
}

impl Pool {
    /// A real phone checks everything itself.
    pub(crate) const NONE: Self = Self(None);

    pub fn shared() -> Self {
        Self(Some(Arc::default()))
    }

    pub(crate) fn page(
        &self,
        directories: &Directories,
        bucket: Bucket,
        page: CertifiedPage,
    ) -> Result<VerifiedPage, Trouble> {
        let Some(known) = &self.0 else {
            return VerifiedPage::new(directories, bucket, page);
        };
        let key = (bucket, page.page.header.number);
        let held = (known.lock().pages.get(&key))
            .and_then(|(held, passed)| Some((held.upgrade()?, passed.contains(&page.certificate))));
        let held = held.filter(|(held, _)| held.stands_for(directories, &page.page));
        if let Some((held, true)) = held {
            return Ok(held);
        }
        let verified = VerifiedPage::new(directories, bucket, page.clone())?;
        let CertifiedPage { page, certificate } = page;
        let mut known = known.lock();
        if known.pages.len() > 2 * known.swept_pages {
            known.pages.retain(|_, (page, _)| page.upgrade().is_some());
            known.swept_pages = known.pages.len();
        }
        if let Some((held, passed)) = known.pages.get_mut(&key)
            && let Some(held) = held.upgrade()
            && held.stands_for(directories, &page)
        {
            passed.extend((passed.len() < MAX_CERTIFICATES).then_some(certificate));
            return Ok(held);
        }
        (known.pages).insert(key, (verified.downgrade(), vec![certificate]));
        Ok(verified)
    }

    /// What can stand for a page of her own channels, once she has scanned it. Others with a channel in
    /// common then hold one copy of its column, if they have verified the very same bytes.
    pub(crate) fn columns(
        &self,
        own: &VerifiedPage,
        followed: impl Iterator<Item = Followed>,
    ) -> Option<VerifiedPage> {
        let mut known = self.0.as_ref()?.lock();
        if known.columns.len() > 2 * known.swept_columns {
            known.columns.retain(|_, page| page.upgrade().is_some());
            known.swept_columns = known.columns.len();
        }
        let held = known.columns.get(&own.head()).and_then(WeakPage::upgrade);
        let pooled = held.unwrap_or_else(|| own.for_pooling());
        known.columns.insert(own.head(), pooled.downgrade());
        drop(known);
        own.add_to(&pooled, followed).then_some(pooled)
    }

    /// Whether it verifies.
    pub(crate) fn word(&self, directories: &Directories, shard: Shard, word: &Word) -> bool {
        let Some(known) = &self.0 else {
            return word.verifies(directories, shard);
        };
        let checked = (directories.at_time(word.clock_ms).id(), *word);
        if (known.lock().words.get(&shard)).is_some_and(|passed| passed.contains(&checked)) {
            return true;
        }
        let verifies = word.verifies(directories, shard);
        if verifies {
            let mut known = known.lock();
            let passed = known.words.entry(shard).or_default();
            passed.truncate(MAX_WORDS - 1);
            passed.push_front(checked);
        }
        verifies
    }

    /// `directory` is the version that it names.
    pub(crate) fn span(&self, directory: &SignedDirectory, span: &Span) -> Option<Certified> {
        let Some(known) = &self.0 else {
            return span.verify(directory);
        };
        if let Some(passed) = known.lock().spans.get(&span.bucket)
            && let Some(it) = (passed.iter()).find(|it| it.1 == *span && it.0 == directory.id())
        {
            return Some(it.2.clone());
        }
        let pages = span.verify(directory)?;
        let mut known = known.lock();
        let passed = known.spans.entry(span.bucket).or_default();
        passed.truncate(MAX_SPANS - 1);
        passed.push_front((directory.id(), span.clone(), pages.clone()));
        Some(pages)
    }

    pub(crate) fn basis(&self, directory: &SignedDirectory, bucket: Bucket) -> Option<Arc<Basis>> {
        let new = || Basis::of(directory, bucket).map(Arc::new);
        let Some(known) = &self.0 else {
            return new();
        };
        let bases = &mut known.lock().bases;
        (bases.entry((directory.id(), bucket)).or_insert_with(new)).clone()
    }

    /// One version or more, from a run of changes or from a whole file.
    pub(crate) fn next_directory(
        &self,
        directories: &Directories,
        answer: Vec<u8>,
    ) -> Result<Vec<SignedDirectory>, Trouble> {
        let key = (directories.latest().id(), answer);
        let known = self.0.as_ref();
        if let Some(next) = known.and_then(|it| it.lock().directories.get(&key).cloned()) {
            return Ok(next);
        }
        let mut next = directories.read_run(&key.1);
        if next.is_empty() {
            next.push(directories.verify(key.1.clone().into())?);
        }
        if let Some(known) = known {
            known.lock().directories.insert(key, next.clone());
        }
        Ok(next)
    }
}
