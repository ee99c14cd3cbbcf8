//! Noticing that the store has been put back to an earlier state.
//!
//! After each change the store notes the time, its *mark*. The links leave that with relays as a
//! sealed *stamp*, and a relay hands the last one back on the next link. A mark is on disk before it
//! is in a stamp, so a stamp with a mark that this store never had proves that a later state is
//! lost. A crash cannot cause that, and a relay cannot forge it. See journal/copied-folders.md.

use std::collections::VecDeque;
use std::time::Instant;

use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use lantern_protocol::fresh;
use parking_lot::Mutex;
use rand::RngExt;

use crate::now_ms;

pub type Stamp = [u8; 32];

/// What the worker and the links share.
pub struct Stamps {
    pub(super) key: zeroize::Zeroizing<[u8; 32]>,
    pub(super) history: Mutex<History>,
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
    pub(super) fn latest(&self) -> u64 {
        self.marks[self.marks.len() - 1].max(self.lost.unwrap_or(0))
    }

    pub(super) fn next(&self) -> u64 {
        now_ms().max(self.latest() + 1)
    }
}
