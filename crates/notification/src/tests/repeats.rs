//! Columns that come twice, spoiled or under a salt that was used before, hide nothing.

use super::*;

fn ids(world: &World) -> Vec<u64> {
    let mut ids = Vec::from_iter(world.members[0].inbox.iter().map(|it| it.id.0));
    ids.sort();
    ids.dedup();
    ids
}

#[test]
fn the_true_column_shows_everything_after_a_copy_with_any_byte_spoiled() {
    let mut partly_opened = 0;
    for byte in 0..default_width() {
        let mut world = World::new(1, 1, default_width());
        world.push(&content(1, "a"), Priority::Bulk, [0]);
        world.push(&content(2, "b"), Priority::Bulk, [0]);
        let [PackedColumn { column, .. }] = &world.pack_all()[..] else {
            panic!("both alerts fit one column");
        };
        let mut spoiled = column.clone();
        spoiled[byte] ^= 1;
        world.publish(spoiled);
        if ids(&world).len() == 1 {
            partly_opened += 1;
            let Member { key, contact, .. } = &mut world.members[0];
            let mut digest = starts(world.layout, [&column[..]]);
            digest.number = 1;
            let wants = contact.wants(key, &world.device.verifying_key(), &digest);
            assert_eq!(wants.len(), 1, "a light reader, byte {byte}");
        }
        world.publish(column.clone());
        assert_eq!(ids(&world), [1, 2], "byte {byte}");
    }
    assert!(partly_opened > 32);
}

#[test]
fn a_generator_that_repeats_itself_gives_other_alerts_other_salts_and_padding() {
    let mut world = World::new(2, 1, default_width());
    let snapshot = world.rng.clone();
    let [first, second] = [1, 2].map(|id| {
        world.rng = snapshot.clone();
        world.push(&content(id, "Meet at six."), Priority::Bulk, [0]);
        let packed = world.pack().unwrap();
        let column = packed.column.clone();
        world.save(packed);
        column
    });
    assert_eq!(ids(&world), [1, 2]);
    assert!(first.chunks(4).zip(second.chunks(4)).all(|(a, b)| a != b));
}
