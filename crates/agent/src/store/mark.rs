//! The store's part in [stamps](super::stamp): writing its mark, and knowing when it is in doubt.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::stamp::{History, Stamps, Veil};
use super::{Store, row};
use crate::{Result, now_ms};

/// Each mark costs a sync.
const MARK_PAUSE: Duration = Duration::from_millis(500);

const REMEMBERED_MARKS: usize = 4096;

#[derive(Serialize, Deserialize)]
struct Mark(u64);

row!(Mark, Mark);

/// Row 0 of its table is the mark, and row 1 the witness's.
const CHANGE_OF_KEY: u32 = 2;

#[derive(Serialize, Deserialize)]
struct ChangeOfKey {
    mark: u64,
    earlier: Vec<Veil>,
}

row!(ChangeOfKey, Mark);

impl Store {
    pub fn folder(&self) -> std::path::PathBuf {
        self.path.with_file_name(".")
    }

    /// From now on the store is in doubt until relays have been heard.
    pub fn begin_stamps(&mut self) -> Result<Arc<Stamps>> {
        let found = super::unless_damaged(self.find::<Mark>(0))?;
        let mark = found.map_or_else(now_ms, |mark| mark.map_or(0, |it| it.0));
        let stamps = Stamps {
            heard: Default::default(),
            key: self.tag("stamp", &[]).into(),
            veils: self.veils()?.into(),
            latest: mark.into(),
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

    /// After a change of key, so that the old one reads no later mark.
    pub(super) fn renew_veils(&self) -> Result<()> {
        if let Some(stamps) = &self.stamps {
            let veils = self.veils()?;
            *stamps.veils.lock() = veils;
        }
        Ok(())
    }

    /// One for each change of key, the latest last.
    fn veils(&self) -> Result<Vec<Veil>> {
        let Some(ChangeOfKey { mark, mut earlier }) = self.sound::<ChangeOfKey>(CHANGE_OF_KEY)?
        else {
            return Ok(Vec::new());
        };
        let key = self.key_for("stamp", &[]).into();
        earlier.push(Veil { mark, key });
        Ok(earlier)
    }

    /// Takes a mark that no copy from before has. The store's own stays, since it may be in doubt.
    pub(super) fn mark_change_of_key(&self) -> Result<()> {
        let earlier = self.veils()?;
        let latest = self.marked_ms()?.max(earlier.last().map(|it| it.mark));
        let mark = latest.unwrap_or(0) + 1;
        self.put(CHANGE_OF_KEY, &ChangeOfKey { mark, earlier })
    }

    /// When the store was last known to have changed.
    pub fn marked_ms(&self) -> Result<Option<u64>> {
        Ok(self.sound::<Mark>(0)?.map(|it| it.0))
    }

    /// Whether a later state of this store may exist, or is known to.
    pub fn is_in_doubt(&self) -> bool {
        self.history(|it| !it.has_heard_relays || it.lost.is_some()) == Some(true)
    }

    /// Ends when the relays have had their say after the start, and never again.
    pub fn relays_heard(&self) -> impl Future<Output = ()> + use<> {
        let stamps = self.stamps.clone();
        async move {
            match stamps {
                Some(it) => it.heard.notified().await,
                None => std::future::pending().await,
            }
        }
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

    pub fn mark(&self) -> Result<()> {
        self.mark_after(|| Ok(()))
    }

    /// A transaction that takes the mark along, which saves that its own syncs.
    pub fn marked_transaction(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        match self.is_in_doubt() {
            true => self.transaction(work),
            false => self.mark_after(work),
        }
    }

    fn mark_after(&self, work: impl FnOnce() -> Result<()>) -> Result<()> {
        let Some(mark) = self.history(|it| it.next()) else {
            return self.transaction(work);
        };
        let written = self.transaction(|| work().and_then(|()| self.put(0, &Mark(mark))));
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
    pub fn write_off_losses(&self) -> Result<()> {
        self.mark()?;
        self.history(|it| {
            it.marks.drain(..it.marks.len() - 1);
            it.lost = it.lost.filter(|lost| *lost > it.marks[0]);
        });
        Ok(())
    }

    fn history<T>(&self, work: impl FnOnce(&mut History) -> T) -> Option<T> {
        Some(self.stamps.as_ref()?.with_history(work))
    }
}

#[cfg(test)]
impl Store {
    pub fn mark_days_ahead(&self) {
        self.put(0, &Mark(now_ms() + 72 * 3_600_000)).unwrap();
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::Lock;
    use crate::store::Stamp;

    fn made() -> (TempDir, Lock) {
        let (dir, lock) = (TempDir::new().unwrap(), Lock::key([1; 32]));
        Store::create(dir.path(), &lock, |_| Ok(())).unwrap();
        (dir, lock)
    }

    fn started(dir: &TempDir, lock: &Lock, handed_back: &[Stamp]) -> (Store, Arc<Stamps>) {
        let mut store = Store::open(dir.path(), lock).unwrap();
        let stamps = store.begin_stamps().unwrap();
        assert!(store.is_in_doubt() && !store.mark_is_due());
        handed_back.iter().for_each(|it| stamps.handle_stamp(it));
        stamps.handle_all_heard();
        (store, stamps)
    }

    #[test]
    fn only_a_true_stamp_of_a_lost_state_puts_a_store_in_doubt() {
        let (dir, lock) = made();
        let file = dir.path().join("agent.db");
        let start = |handed_back: &[Stamp]| started(&dir, &lock, handed_back);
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

    /// A clock that was days ahead has left its mark. A copy is reviewed before it dials, as one that is
    /// restored with no proxy is. Returns whether the relays' stamp then asks for another review.
    fn is_reviewed_twice(original_changes_after_review: bool) -> bool {
        let ((dir, lock), other) = (made(), TempDir::new().unwrap());
        std::fs::copy(dir.path().join("agent.db"), other.path().join("agent.db")).unwrap();
        started(&dir, &lock, &[]).0.mark_days_ahead();
        let (original, stamps) = started(&dir, &lock, &[]);
        original.mark().unwrap();
        started(&other, &lock, &[]).0.write_off_losses().unwrap();
        if original_changes_after_review {
            original.mark().unwrap();
        }
        started(&other, &lock, &[stamps.seal()]).0.is_in_doubt()
    }

    #[test]
    #[should_panic(expected = "open bug: second-review")]
    fn a_review_with_no_relay_in_reach_accounts_for_earlier_changes_whose_marks_are_ahead() {
        assert!(!is_reviewed_twice(false), "open bug: second-review");
    }

    #[test]
    fn a_review_does_not_account_for_later_ones() {
        assert!(is_reviewed_twice(true));
    }

    #[test]
    fn a_copy_from_before_a_change_of_key_is_in_doubt_and_reads_no_later_mark() {
        let (dir, lock) = made();
        let file = dir.path().join("agent.db");
        let start = |handed_back: &[Stamp]| started(&dir, &lock, handed_back);
        let (mut all, mut copies) = (Vec::new(), Vec::new());
        for (marks, changes_key) in [(1, true), (0, true), (1, false), (1, true), (2, false)] {
            let (store, stamps) = start(&all);
            assert!(!store.is_in_doubt());
            std::thread::sleep(Duration::from_millis(5));
            (0..marks).for_each(|_| store.mark().unwrap());
            all.push(stamps.seal());
            copies.push(std::fs::read(&file).unwrap());
            if changes_key {
                store.rekey(&lock).unwrap();
            }
        }
        let latest = start(&all).0.marked_ms().unwrap();
        for (index, copy) in copies[..4].iter().enumerate() {
            if index == 2 {
                std::fs::write(&file, copy).unwrap();
                start(&[]).0.rekey(&lock).unwrap();
                assert!(
                    start(&all[3..4]).0.is_in_doubt(),
                    "it changed its key first"
                );
            }
            std::fs::write(&file, copy).unwrap();
            let (store, stamps) = start(&all[index + 1..=index + 1]);
            assert!(store.is_in_doubt(), "copy {index}");
            stamps.handle_stamp(&all[4]);
            assert!(stamps.history.lock().lost < latest);
            store.write_off_losses().unwrap();
            all.iter().for_each(|it| stamps.handle_stamp(it));
            assert!(!store.is_in_doubt());
        }
    }
}
