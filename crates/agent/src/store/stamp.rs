//! Noticing that the store has been put back to an earlier state.
//!
//! After each change the store notes the time, its *mark*. The links leave that with relays as a
//! sealed *stamp*, and a relay hands the last one back on the next link. A mark is on disk before it
//! is in a stamp, so a stamp with a mark that this store never had proves that a later state is
//! lost. A crash cannot cause that, and a relay cannot forge it. See journal/copied-folders.md.
//!
//! Every state of the store opens every stamp, so that a copy from before a change of key is told
//! too. But it reads only the mark of that change: the later one is under a [`Veil`].

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use lantern_protocol::fresh;
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::now_ms;

pub type Stamp = [u8; 32];

/// In the year 2527.
const LAST_MARK: u64 = 1 << 44;

/// What the worker and the links share.
pub struct Stamps {
    pub(super) key: zeroize::Zeroizing<[u8; 32]>,
    pub(super) veils: Mutex<Vec<Veil>>,
    /// Change it only through [`Self::with_history`].
    pub(super) history: Mutex<History>,
    /// Its latest mark, so that no stamp waits for the worker.
    pub(super) latest: AtomicU64,
    /// Wakes the worker once the relays have had their say.
    pub heard: tokio::sync::Notify,
}

/// The mark of a change of key, and a key that came with it.
#[derive(Serialize, Deserialize)]
pub(super) struct Veil {
    pub(super) mark: u64,
    pub(super) key: zeroize::Zeroizing<[u8; 32]>,
}

pub(super) struct History {
    /// Rising, and never empty. Any mark up to the first is taken for this store's own.
    pub(super) marks: VecDeque<u64>,
    /// The latest mark in a stamp that was not this store's own.
    pub(super) lost: Option<u64>,
    pub(super) has_heard_relays: bool,
    /// One of those two has changed since the worker looked.
    pub(super) has_news: bool,
    /// When a mark was last tried, and SQLite's count of changes if it was written.
    pub(super) tried: Option<(Instant, Option<u64>)>,
}

impl Stamps {
    /// No two look alike, whether or not the mark has moved.
    pub fn seal(&self) -> Stamp {
        let (mark, mut words): (u64, [u64; 3]) = (self.latest.load(SeqCst), fresh::rng().random());
        match self.veils.lock().last() {
            None => words[0] = mark,
            Some(veil) => words = [veil.mark, mark ^ veil.mask(words[2]), words[2]],
        }
        let mut stamp: Stamp = [0; 32];
        let plain = words.map(u64::to_be_bytes);
        let sealed = self.cipher().wrap(plain.as_flattened(), &mut stamp);
        sealed.expect("wrapping adds eight bytes");
        stamp
    }

    pub fn handle_stamp(&self, stamp: &Stamp) {
        if let Some(mark) = self.mark_in(stamp) {
            self.with_history(|it| {
                if mark > it.marks[0] && it.marks.binary_search(&mark).is_err() {
                    (it.lost, it.has_news) = (it.lost.max(Some(mark)), true);
                }
            });
        }
    }

    pub(super) fn with_history<T>(&self, work: impl FnOnce(&mut History) -> T) -> T {
        let mut history = self.history.lock();
        let outcome = work(&mut history);
        self.latest.store(history.latest(), SeqCst);
        outcome
    }

    /// `None` for a stamp that is forged.
    fn mark_in(&self, stamp: &Stamp) -> Option<u64> {
        let mut plain = [[0; 8]; 3];
        self.cipher().unwrap(stamp, plain.as_flattened_mut()).ok()?;
        let [open, veiled, nonce] = plain.map(u64::from_be_bytes);
        let veils = self.veils.lock();
        let veil = veils.iter().find(|it| it.mark == open);
        // A twin that changed its key from the same state has another veil.
        let mark = veil.map(|it| veiled ^ it.mask(nonce));
        Some(mark.filter(|it| *it < LAST_MARK).unwrap_or(open))
    }

    /// The relays that can be reached have had their say.
    pub fn handle_all_heard(&self) {
        let mut history = self.history.lock();
        if !std::mem::replace(&mut history.has_heard_relays, true) {
            history.has_news = true;
            self.heard.notify_one();
        }
    }

    fn cipher(&self) -> AesKek {
        AesKek::new(&AES_256, &*self.key).expect("the key has 256 bits")
    }
}

impl Veil {
    fn mask(&self, nonce: u64) -> u64 {
        let tag = super::vault::tag(&self.key, "veil", &nonce.to_be_bytes());
        u64::from_be_bytes(tag.as_chunks().0[0])
    }
}

impl History {
    /// A lost mark stays in the stamps until it has been acted on, so that a crash does not hide it.
    pub(super) fn latest(&self) -> u64 {
        self.marks[self.marks.len() - 1].max(self.lost.unwrap_or(0))
    }

    pub(super) fn next(&self) -> u64 {
        now_ms().max(self.latest() + 1)
    }
}
