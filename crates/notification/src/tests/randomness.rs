//! Columns look like random bytes, however often the same contents are packed.

use std::collections::HashSet;

use super::*;

const COLUMNS: usize = 1024;

/// One column, missed and packed again many times.
fn repacks(layout: Layout, text_bytes: usize, recipients: usize) -> Vec<Vec<u8>> {
    let mut world = World::of(1, recipients, layout);
    let text = world.noise(text_bytes);
    world.push(&content(0, &text), Priority::Bulk, 0..recipients);
    let repack = |_| {
        let packed = world.pack().unwrap();
        world.packer.missed(packed.id);
        packed.column
    };
    (0..COLUMNS).map(repack).collect()
}

/// The furthest that any bit's count of ones strays from half, in standard deviations.
fn worst_bit_bias(columns: &[Vec<u8>]) -> f64 {
    let bias = |bit: usize| {
        let ones = columns
            .iter()
            .filter(|column| column[bit / 8] >> (bit % 8) & 1 == 1);
        (2.0 * ones.count() as f64 - COLUMNS as f64).abs() / (COLUMNS as f64).sqrt()
    };
    (0..8 * columns[0].len()).map(bias).fold(0.0, f64::max)
}

#[test]
fn no_bit_is_biased_and_no_bytes_are_offered_twice() {
    let [short, bundled] = layouts();
    for (layout, text_bytes, recipients) in [
        (short, 1, 1),
        (short, 1, 12),
        (short, MAX_TEXT_BYTES, 1),
        (bundled, 1, 30),
        (bundled, 1, 2),
    ] {
        let mut columns = repacks(layout, text_bytes, recipients);
        assert!(worst_bit_bias(&columns) < 5.0);
        let mut seen = HashSet::new();
        assert!(
            columns
                .iter()
                .flat_map(|column| column.windows(8))
                .all(|run| seen.insert(run))
        );
        columns
            .iter_mut()
            .step_by(3)
            .for_each(|column| column[77] &= 0x7f);
        assert!(
            worst_bit_bias(&columns) > 5.0,
            "the test must catch a planted bias"
        );
    }
}

/// Half of all strings decode as points, and one in eight of those has prime order.
#[test]
fn no_offset_holds_a_bare_curve_point() {
    let columns = repacks(short(default_width()), 1, 12);
    for offset in 0..=default_width() - 32 {
        let decodes = |column: &&Vec<u8>| {
            let bytes = *column[offset..].first_chunk().unwrap();
            curve25519_dalek::edwards::CompressedEdwardsY(bytes)
                .decompress()
                .is_some()
        };
        assert!((12..=52).contains(&columns[..64].iter().filter(decodes).count()));
    }
}
