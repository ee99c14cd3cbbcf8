//! Which blocks keep their matrices, so that whoever asks for one next pays only for her own products.
//!
//! The jobs that share a new page use them, and so do phones that return within seconds of each other.
//! A block that is in use never makes way for another, since keeping one costs more than answering from it once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use lantern_encrypted_read::Prepared as Part;
use lantern_protocol::{Bucket, Header};
use lantern_subscription::encrypted::{Span, Statement};

use crate::Lane;

/// A block is kept for so long after a job last took it.
const KEPT_MS: u64 = 5000;
/// For the pages that followings start with. A city's relay has 32 buckets, and a page's matrices take 1.9 MB.
const FOLLOWED_BYTES: usize = 384 << 20;
/// Fetches keep none once so much is kept, nor any that is larger than a city's four pages.
const FETCHED_BYTES: usize = 128 << 20;
const LARGEST_FETCHED_BYTES: usize = 8 << 20;

/// All of a run's answers that no question changes.
pub(in crate::partner) struct Ready {
    /// A page that takes a void one's number has another header.
    pub last: Header,
    pub span: Span,
    pub statement: Statement,
    pub parts: Vec<Part>,
}

/// The first job to need them fills it, and the others wait for that.
pub(in crate::partner) type Place = Arc<Mutex<Option<Arc<Ready>>>>;

#[derive(Default)]
pub(in crate::partner) struct Matrices {
    /// By bucket, first page and end.
    kept: BTreeMap<(Bucket, u64, u64), Kept>,
    bytes: usize,
}

struct Kept {
    place: Place,
    bytes: usize,
    used_ms: u64,
}

impl Matrices {
    /// `None` if the block is not worth its `bytes`. A page that has only just come always is.
    pub fn place(
        &mut self,
        (lane, bucket, pages): (Lane, Bucket, &Range<u64>),
        (bytes, is_fresh): (usize, bool),
        now_ms: u64,
    ) -> Option<Place> {
        let key = (bucket, pages.start, pages.end);
        if !self.kept.contains_key(&key) {
            let all = self.bytes + bytes;
            let fits = match lane {
                Lane::EncryptedNew => is_fresh || all <= FOLLOWED_BYTES,
                Lane::EncryptedRecent => bytes <= LARGEST_FETCHED_BYTES && all <= FETCHED_BYTES,
                _ => false,
            };
            self.bytes = fits.then_some(all)?;
        }
        let kept = self.kept.entry(key).or_insert_with(|| Kept {
            place: Place::default(),
            bytes,
            used_ms: now_ms,
        });
        kept.used_ms = now_ms;
        Some(kept.place.clone())
    }

    pub fn review(&mut self, now_ms: u64) {
        self.kept.retain(|_, it| now_ms < it.used_ms + KEPT_MS);
        self.bytes = self.kept.values().map(|it| it.bytes).sum();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn place(all: &mut Matrices, lane: Lane, page: u64, now_ms: u64) -> Option<Place> {
        all.place(
            (lane, Bucket(0), &(page..page + 1)),
            (2 * MIB, false),
            now_ms,
        )
    }

    #[test]
    fn a_block_is_kept_for_followers_and_fetches_alike_until_it_goes_unused() {
        let all = &mut Matrices::default();
        let first = place(all, Lane::EncryptedNew, 7, 0).unwrap();
        for (now_ms, is_kept) in [(4000, true), (8000, true), (8000 + KEPT_MS, false)] {
            all.review(now_ms);
            let again = place(all, Lane::EncryptedRecent, 7, now_ms).unwrap();
            assert_eq!(Arc::ptr_eq(&first, &again), is_kept, "{now_ms}");
        }
    }

    #[test]
    fn fetches_leave_room_for_followings_and_those_push_out_nothing() {
        let all = &mut Matrices::default();
        let mut kept =
            |lane, pages: Range<u64>| pages.filter_map(|it| place(all, lane, it, 0)).count();
        assert_eq!(kept(Lane::EncryptedOld, 0..1000), 0);
        assert_eq!(kept(Lane::EncryptedRecent, 0..1000), 64);
        assert_eq!(kept(Lane::EncryptedNew, 0..1000), 192);
        assert_eq!(kept(Lane::EncryptedRecent, 0..1000), 192);
        let fresh = (Lane::EncryptedNew, Bucket(1), &(0..1));
        assert!(all.place(fresh, (2 * MIB, true), 0).is_some());
    }
}
