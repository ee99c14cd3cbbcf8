//! When a crowded replica scans which old pages. Phones and replicas agree on that by the clock alone.
//!
//! Each bucket has one circular scan, which goes from older blocks to newer ones. A phone joins it anywhere, and has
//! all her pages after one turn, which takes longer if the replica falls behind the clock.
//! journal/encrypted-backlogs.md has the reasons.

use lantern_protocol::Bucket;

use crate::frames::MAX_FETCH_PAGES;

/// From one block's departure to the next block's. A city's phone keeps up on 0.5 Mbit/s.
pub const STEP_MS: u64 = 3000;
/// From one departure of a block to its next. A city's night has 57 blocks.
pub const TURN_MS: u64 = BLOCKS * STEP_MS;
/// In a crowd a phone asks for so many blocks at a time.
pub const BLOCKS_AHEAD: u64 = 4;
const BLOCKS: u64 = 64;
/// For her clock's error, and the way to her two relays.
const BOARDING_MS: u64 = 1000;

/// How long after `unix_ms` the block of this page next departs. Buckets are spread by the golden ratio.
pub fn until_departure_ms(bucket: Bucket, page: u64, unix_ms: u64) -> u64 {
    let phase_ms = (u64::from(bucket.0.wrapping_mul(40_503)) * TURN_MS) >> 16;
    let departure_ms = phase_ms + page / MAX_FETCH_PAGES % BLOCKS * STEP_MS;
    (departure_ms + TURN_MS - unix_ms % TURN_MS) % TURN_MS
}

/// A phone that joined the scan at `unix_ms` asks first for the pages that have the least of this.
pub fn place_in_turn(bucket: Bucket, page: u64, unix_ms: u64) -> u64 {
    until_departure_ms(bucket, page, unix_ms.saturating_add(BOARDING_MS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_depart_one_after_another_and_each_once_in_a_turn() {
        let until = |page, unix_ms| until_departure_ms(Bucket(0), page, unix_ms);
        let pages = [0, 127, 128, 8191, 8192];
        assert_eq!(pages.map(|it| until(it, 0)), [0, 0, 3000, 189_000, 0]);
        assert_eq!([1, 192_000].map(|it| until(0, it)), [191_999, 0]);
        assert_eq!(until_departure_ms(Bucket(1), 0, 0), 118_661);
        assert!(until_departure_ms(Bucket(u16::MAX), u64::MAX, u64::MAX) < TURN_MS);
    }
}
