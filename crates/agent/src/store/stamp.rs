//! Noticing that the store has been put back to an earlier state.
//!
//! After each change the store notes the time, its *mark*. The links leave that with relays as a
//! sealed *stamp*, and a relay hands the last one back on the next link. A mark is on disk before it
//! is in a stamp, so a stamp with a mark that this store never had proves that a later state is
//! lost. A crash cannot cause that, and a relay cannot forge it. See journal/copied-folders.md.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use lantern_protocol::fresh;
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{Row, Store, Table};
use crate::{Error, now_ms};

/// Each mark costs a sync.
const MARK_PAUSE: Duration = Duration::from_millis(500);
const REMEMBERED_MARKS: usize = 4096;

pub type Stamp = [u8; 32];

#[derive(Serialize, Deserialize)]
struct Mark(u64);

impl Row for Mark {
    const TABLE: Table = Table::Mark;
}

/// What the worker and the links share.
pub struct Stamps {
    key: zeroize::Zeroizing<[u8; 32]>,
    history: Mutex<History>,
}

struct History {
    /// Rising, and never empty. Any mark up to the first is taken for this store's own.
    marks: VecDeque<u64>,
    /// The latest mark in a stamp that was not this store's own.
    lost: Option<u64>,
    has_heard_relays: bool,
    /// One of those two has changed since the worker looked.
    has_news: bool,
    /// When a mark was last tried, and SQLite's count of changes if it was written.
    tried: Option<(Instant, Option<u64>)>,
}

impl Stamps {
    /// No two look alike, whether or not the mark has moved.
    pub fn seal(&self) -> Stamp {
        let (mut plain, mut stamp): ([u8; 24], Stamp) = (fresh::rng().random(), [0; 32]);
        plain[..8].copy_from_slice(&self.history.lock().latest().to_be_bytes());
        let sealed = self.cipher().wrap(&plain, &mut stamp);
        sealed.expect("wrapping adds eight bytes");
        stamp
    }

    pub fn handle_stamp(&self, stamp: &Stamp) {
        if let Ok(plain) = self.cipher().unwrap(stamp, &mut [0; 24]) {
            let (mark, mut history) = (
                u64::from_be_bytes(plain.as_chunks().0[0]),
                self.history.lock(),
            );
            if mark > history.marks[0] && history.marks.binary_search(&mark).is_err() {
                (history.lost, history.has_news) = (history.lost.max(Some(mark)), true);
            }
        }
    }

    /// The relays that can be reached have had their say.
    pub fn handle_all_heard(&self) {
        let mut history = self.history.lock();
        history.has_news |= !std::mem::replace(&mut history.has_heard_relays, true);
    }

    fn cipher(&self) -> AesKek {
        AesKek::new(&AES_256, &*self.key).expect("the key has 256 bits")
    }
}

impl History {
    /// A lost mark stays in the stamps until it has been acted on, so that a crash does not hide it.
    fn latest(&self) -> u64 {
        self.marks[self.marks.len() - 1].max(self.lost.unwrap_or(0))
    }

    fn next(&self) -> u64 {
        now_ms().max(self.latest() + 1)
    }
}

impl Store {
    /// From now on the store is in doubt until relays have been heard.
    pub fn begin_stamps(&mut self) -> Result<Arc<Stamps>, Error> {
        let found = super::unless_damaged(self.find::<Mark>(0))?;
        let mark = found.map_or_else(now_ms, |mark| mark.map_or(0, |it| it.0));
        let stamps = Stamps {
            key: self.tag("stamp", &[]).into(),
            history: Mutex::new(History {
                marks: [mark].into(),
                lost: None,
                has_heard_relays: false,
                has_news: false,
                tried: None,
            }),
        };
        Ok(self.stamps.insert(stamps.into()).clone())
    }

    /// Whether a later state of this store may exist, or is known to.
    pub fn is_in_doubt(&self) -> bool {
        self.history(|it| !it.has_heard_relays || it.lost.is_some()) == Some(true)
    }

    pub fn has_news(&self) -> bool {
        self.history(|it| it.has_news) == Some(true)
    }

    pub fn take_news(&self) -> bool {
        self.history(|it| std::mem::take(&mut it.has_news)) == Some(true)
    }

    /// Once a later state is known to be lost: when this one was last changed, or 0 if unknown.
    pub fn put_back_to_ms(&self) -> Option<u64> {
        self.history(|it| {
            let lost = it.lost?;
            it.marks.iter().copied().rfind(|mark| *mark < lost)
        })?
    }

    /// A store that is in doubt takes no mark, or it would pass for newer than what it has lost.
    pub fn mark_is_due(&self) -> bool {
        let changes = Some(self.db.total_changes());
        let is_due = |(at, marked): (Instant, _)| marked != changes && at.elapsed() >= MARK_PAUSE;
        !self.is_in_doubt() && self.history(|it| it.tried.is_none_or(is_due)) == Some(true)
    }

    pub fn mark(&self) -> Result<(), Error> {
        let Some(mark) = self.history(|it| it.next()) else {
            return Ok(());
        };
        let written = self.put(0, &Mark(mark));
        self.history(|it| {
            let changes = written.is_ok().then(|| self.db.total_changes());
            it.tried = Some((Instant::now(), changes));
            it.marks.extend(changes.map(|_| mark));
            it.marks
                .drain(..it.marks.len().saturating_sub(REMEMBERED_MARKS));
        });
        written
    }

    /// A review accounts for all that was lost before now.
    pub fn write_off_losses(&self) -> Result<(), Error> {
        self.mark()?;
        self.history(|it| {
            it.marks.drain(..it.marks.len() - 1);
            it.lost = it.lost.filter(|lost| *lost > it.marks[0]);
        });
        Ok(())
    }

    fn history<T>(&self, work: impl FnOnce(&mut History) -> T) -> Option<T> {
        Some(work(&mut self.stamps.as_ref()?.history.lock()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lock;

    #[test]
    fn only_a_true_stamp_of_a_lost_state_puts_a_store_in_doubt() {
        let (dir, lock) = (tempfile::tempdir().unwrap(), Lock::key([1; 32]));
        let file = dir.path().join("agent.db");
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        let start = |handed_back: &[Stamp]| {
            let mut store = Store::open(dir.path(), &lock).unwrap();
            let stamps = store.begin_stamps().unwrap();
            assert!(store.is_in_doubt() && !store.mark_is_due());
            handed_back.iter().for_each(|it| stamps.handle_stamp(it));
            stamps.handle_all_heard();
            (store, stamps)
        };
        let (store, stamps) = start(&[]);
        store.mark().unwrap();
        let (early, copy) = (stamps.seal(), std::fs::read(&file).unwrap());
        assert_ne!(early, stamps.seal());
        store.mark().unwrap();
        let late = stamps.seal();
        [early, late].iter().for_each(|it| stamps.handle_stamp(it));
        assert!(!store.is_in_doubt());
        drop(store);
        assert!(!start(&[early, late]).0.is_in_doubt());

        std::fs::write(&file, copy).unwrap();
        let forged = Vec::from_iter((0..256).map(|bit| {
            let mut stamp = late;
            stamp[bit / 8] ^= 1 << (bit % 8);
            stamp
        }));
        assert!(!start(&forged).0.is_in_doubt());
        let passed_on = start(&[early, late]).1.seal();
        let (store, stamps) = start(&[passed_on]);
        assert!(store.is_in_doubt() && store.put_back_to_ms().is_some());
        store.write_off_losses().unwrap();
        stamps.handle_stamp(&late);
        assert!(!store.is_in_doubt());
    }
}
