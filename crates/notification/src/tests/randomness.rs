//! Columns look like random bytes, however often the same contents are sealed.

use std::collections::HashSet;

use super::*;

const COLUMNS: usize = 1024;

/// The column after so many, lost and sealed again many times.
fn reseals(before: usize, gap: u64, text_bytes: usize, recipients: usize) -> Vec<Vec<u8>> {
    let mut world = World::new(1, recipients).spaced(gap);
    let text = world.noise(text_bytes);
    world.push(&content(0, &text), Priority::Bulk, 0..recipients);
    (0..before).for_each(|_| _ = world.step());
    let reseal = |_| {
        world.time_ms += 1000;
        world.offer(1).remove(0)
    };
    (0..COLUMNS).map(reseal).collect()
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
    // A lone alert, a run's first and later records, its text, its proof, and a rest.
    for (before, gap, text_bytes, recipients) in [
        (0, 1, 1, 1),
        (0, 1, 1, 30),
        (1, 1, 1, 30),
        (1, 1, 900, 1),
        (1, 1, 200, 1),
        (1, 200, 900, 1),
    ] {
        let mut columns = reseals(before, gap, text_bytes, recipients);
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
    let columns = reseals(0, 1, 1, 8);
    for offset in 0..=columns[0].len() - 32 {
        let decodes = |column: &&Vec<u8>| {
            let bytes = *column[offset..].first_chunk().unwrap();
            curve25519_dalek::edwards::CompressedEdwardsY(bytes)
                .decompress()
                .is_some()
        };
        assert!((12..=52).contains(&columns[..64].iter().filter(decodes).count()));
    }
}

#[test]
fn a_generator_that_repeats_itself_gives_other_alerts_other_salts_and_filler() {
    let [first, other_text, other_member] = [(1, 0), (2, 0), (1, 1)].map(|(id, member)| {
        let mut world = World::new(2, 2);
        world.push(&content(id, "Meet at six."), Priority::Bulk, [member]);
        world.offer(1).remove(0)
    });
    for second in [other_text, other_member] {
        assert!(first.chunks(4).zip(second.chunks(4)).all(|(a, b)| a != b));
    }
}

/// In the list's order, two recipients could tell whether the one between them was left out.
#[test]
fn a_recipients_place_in_her_run_says_nothing_of_the_list() {
    let (mut world, mut firsts) = (World::new(3, 3), [0; 3]);
    for id in 0..300 {
        world.push(&content(id, "Meet at six."), Priority::Bulk, 0..3);
        let column = world.offer(1);
        firsts[forged::first_in(&world, &column[0])] += 1;
        world.save(&column);
    }
    assert!(firsts.iter().all(|it| (70..130).contains(it)), "{firsts:?}");
}

/// Two worlds with one seed are one process before and after it is put back to a snapshot.
#[test]
fn a_run_goes_on_after_a_jump_with_no_bytes_that_another_life_offered() {
    for jump_ms in [600_000, 64 << 16] {
        let mut seen = HashSet::new();
        for is_resumed in [false, true] {
            let mut world = World::new(4, 1);
            let text = world.noise(900);
            world.push(&content(0, &text), Priority::Bulk, [0]);
            world.step();
            world.writer.fill(world.turn(1), &mut world.rng);
            if is_resumed {
                world.time_ms += jump_ms;
                world.writer.handle_jump(jump_ms);
            }
            for _ in 0..600 {
                assert!(seen.insert(world.offer(1).remove(0)));
                world.time_ms += 1000;
            }
            assert_eq!((world.drain().len(), world.have(0)), (1, 1));
        }
    }
}

#[test]
fn a_text_ends_although_the_clock_jumps_by_an_hour_after_each_column() {
    let mut world = World::new(5, 1);
    let text = world.noise(900);
    world.push(&content(0, &text), Priority::Bulk, [0]);
    let step = |_| {
        world.writer.handle_jump(3_600_000);
        world.step()
    };
    assert_eq!(((0..10).flat_map(step).count(), world.have(0)), (1, 1));
}
