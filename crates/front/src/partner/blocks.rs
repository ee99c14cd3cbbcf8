//! How an encrypted reading is cut into runs. A front and its partner must agree on that with no talk.
//!
//! Blocks are powers of two that start at a multiple of their length. So phones that fetch different ranges
//! still want mostly the same tables. A block is one run, unless its pages name several versions.

use std::ops::Range;

use lantern_encrypted_read::{own_bytes, shared_bytes};
use lantern_subscription::frames::{MAX_REPLY_BYTES, MAX_RUN_PAGES};

/// More than a reply takes beside its halves.
const FACTS_BYTES: usize = 4 << 10;

/// The most pages whose answer fits in a reply to the phone. `row_bytes` is of one page.
pub(super) fn longest(row_bytes: usize, slots: usize) -> u64 {
    let fits = |pages: &usize| {
        let halves = shared_bytes(pages * row_bytes) + slots * own_bytes(pages * row_bytes);
        FACTS_BYTES + halves <= MAX_REPLY_BYTES
    };
    let lengths = (0..=MAX_RUN_PAGES.ilog2()).map(|it| 1 << it);
    lengths.take_while(fits).last().unwrap_or(1) as u64
}

/// The first block of these pages, of which there must be one at least.
pub(super) fn first(pages: &Range<u64>, longest: u64) -> Range<u64> {
    let bits = (pages.start.trailing_zeros()).min((pages.end - pages.start).min(longest).ilog2());
    pages.start..pages.start + (1 << bits)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(mut pages: Range<u64>, longest: u64) -> Vec<u64> {
        let lengths = std::iter::from_fn(|| {
            let block = (!pages.is_empty()).then(|| first(&pages, longest))?;
            pages.start = block.end;
            Some(block.end - block.start)
        });
        lengths.collect()
    }

    #[test]
    fn blocks_start_at_a_multiple_of_their_length() {
        assert_eq!(cut(0..128, 32), [32; 4]);
        assert_eq!(cut(101..116, 32), [1, 2, 8, 4]);
        assert_eq!(cut(29..99, 16), [1, 2, 16, 16, 16, 16, 2, 1]);
        assert_eq!(cut(u64::MAX - 3..u64::MAX, 32), [2, 1]);
    }

    #[test]
    fn wide_columns_and_many_slots_get_shorter_blocks() {
        assert_eq!([2, 4, 8, 16].map(|it| longest(205, it)), [32, 32, 16, 8]);
        assert_eq!([2, 4, 8, 16].map(|it| longest(1025, it)), [8, 4, 4, 2]);
    }
}
