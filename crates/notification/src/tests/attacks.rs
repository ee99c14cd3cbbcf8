//! Nothing is shown that the expected organizer did not send to this member.

use super::*;
use crate::pair::Day;
use crate::part::{GroupKey, Part};
use crate::record::Place;
use crate::seal::Segment;
use crate::symmetric::xor;

/// What `member` would be shown by `columns`, without changing its state.
fn shown_by(world: &World, member: usize, columns: &[u8]) -> Vec<Content> {
    let Member { key, contact, .. } = &mut world.members[member].clone();
    let page = Columns::new(0, world.time_ms, world.width, columns.to_vec().into());
    let found = contact.scan(key, &world.device.verifying_key(), &page, &[]);
    found.into_iter().map(Verified::into_content).collect()
}

/// The group key, as the recipient of the first record among `drafts` learns it.
fn group_key(world: &World, drafts: &[Draft]) -> GroupKey {
    let key = &world.members[0].pair.ratchet.key(Day::at(NOW_MS));
    let open = |draft: &Draft| open::record(key, &world.device.verifying_key(), &draft.column, 0);
    drafts.iter().find_map(open).unwrap().into_fields().0
}

fn joined(drafts: &[Draft]) -> Vec<u8> {
    drafts
        .iter()
        .flat_map(|draft| draft.column.clone())
        .collect()
}

#[test]
fn another_organizer_cannot_forge_even_with_the_pair_secret() {
    let mut world = World::new(1, 1, default_width());
    let key = GroupKey::generate(&mut world.rng);
    let data = Alert::new(content(1, "forged")).unwrap().message.to_vec();
    let part = Part { next: None, data };
    for (device, shown) in [
        (&*world.device.clone(), 1),
        (&SigningKey::from_bytes(&[6; 32]), 0),
    ] {
        let segment = Segment {
            key: &key,
            part: part.clone(),
            recipients: vec![world.members[0].pair.ratchet.key(Day::at(NOW_MS))],
        };
        let column = seal::column(device, &[segment], world.width, &mut world.rng);
        assert_eq!(shown_by(&world, 0, &column).len(), shown);
    }
}

#[test]
fn notification_is_not_shown_as_another_organizers() {
    let mut world = World::new(2, 1, default_width());
    world.push(&content(1, "hello"), Priority::Bulk, [0]);
    let column = joined(&world.draft_all());
    assert_eq!(shown_by(&world, 0, &column).len(), 1);
    world.device = Arc::new(SigningKey::from_bytes(&[6; 32]));
    assert!(shown_by(&world, 0, &column).is_empty());
}

#[test]
fn no_flipped_bit_changes_what_is_shown() {
    let mut world = World::new(3, 2, default_width());
    let sent = content(1, &world.noise(default_width() * 5 / 4));
    world.push(&sent, Priority::Bulk, 0..2);
    let columns = joined(&world.draft_all());
    let mut refused = 0;
    for at in 0..columns.len() {
        let mut altered = columns.clone();
        altered[at] ^= 1 << world.rng.random_range(0..8);
        match &shown_by(&world, 0, &altered)[..] {
            [] => refused += 1,
            shown => assert_eq!(shown, std::slice::from_ref(&sent), "byte {at}"),
        }
    }
    assert!(refused > default_width());
}

#[test]
fn replay_repeats_the_id_and_fails_on_another_day() {
    let mut world = World::new(4, 1, default_width());
    world.push(&content(1, "once"), Priority::Bulk, [0]);
    let column = joined(&world.draft_all());
    world.publish(column.clone());
    world.publish(column.clone());
    assert_eq!(world.members[0].inbox, vec![content(1, "once"); 2]);
    world.time_ms += RATCHET_MS;
    assert!(shown_by(&world, 0, &column).is_empty());
}

/// The attacker even holds the victim's pair secret, and so can make the victim's tag.
#[test]
fn record_cannot_be_redirected() {
    let mut world = World::new(5, 2, default_width());
    world.push(&content(1, "for the first"), Priority::Bulk, [0]);
    let mut column = joined(&world.draft_all());
    let salt = *column.first_chunk().unwrap();
    let record = layout::record_range(world.width, 0).unwrap();
    // Swaps the first member's tag and pseudonym for the second's.
    for member in &world.members {
        let key = member.pair.ratchet.key(Day::at(NOW_MS));
        symmetric::mask(&key.tag_key(), &salt, &mut column[8..10]);
        let blind = key.blind(Place {
            salt: &salt,
            slot: 0,
        });
        xor(
            &mut column[record.clone()],
            &blind.pseudonym(&world.device.verifying_key()),
        );
    }
    let Member { key, contact, .. } = &mut world.members[1];
    let (device, starts) = (
        world.device.verifying_key(),
        starts(world.width, [&column[..]]),
    );
    assert!(!contact.wants(key, &device, &starts).is_empty());
    assert!(shown_by(&world, 1, &column).is_empty());
}

/// A column under the group's key, as any recipient can make.
fn planted(world: &mut World, key: &GroupKey, part: &Part) -> Vec<u8> {
    let segment = Segment {
        key,
        part: part.clone(),
        recipients: Vec::new(),
    };
    seal::column(
        &SigningKey::from_bytes(&[6; 32]),
        &[segment],
        world.width,
        &mut world.rng,
    )
}

#[test]
fn fellow_recipient_can_neither_change_nor_block_the_text() {
    let mut world = World::new(6, 2, default_width());
    let sent = content(1, &world.noise(1200));
    world.push(&sent, Priority::Bulk, 0..2);
    let drafts = world.draft_all();
    let key = group_key(&world, &drafts);
    let mut lies = Vec::new();
    for segment in drafts
        .iter()
        .flat_map(|draft| open::segments(&key, &draft.column))
    {
        let mut part = segment.part;
        xor(&mut part.data, &[1]);
        lies.extend(planted(&mut world, &key, &part));
    }
    let data = Alert::new(content(1, "a lie")).unwrap().message.to_vec();
    lies.extend(planted(&mut world, &key, &Part { next: None, data }));
    let records = &drafts.last().unwrap().column;
    assert!(shown_by(&world, 1, &[&lies[..], records].concat()).is_empty());
    assert_eq!(
        shown_by(&world, 1, &[lies, joined(&drafts)].concat()),
        [sent]
    );
}

#[test]
fn flood_of_false_parts_does_not_block_a_text_that_comes_backwards() {
    for gap in [0, 12, LOOKBACK_PAGES] {
        let mut world = World::new(10, 1, default_width());
        let sent = content(1, &world.noise(2000));
        world.push(&sent, Priority::Bulk, [0]);
        let mut drafts = world.draft_all();
        let key = group_key(&world, &drafts);
        let mut saved = world.save(drafts.pop().unwrap());
        let lie = |byte| {
            planted(
                &mut world,
                &key,
                &Part {
                    next: None,
                    data: vec![byte],
                },
            )
        };
        let lies = (0..=255).flat_map(lie).collect();
        world.publish(lies);
        for draft in drafts {
            saved.extend(world.save(draft));
            for _ in 0..gap {
                world.publish(Vec::new());
            }
        }
        saved.extend(world.drain());
        assert_eq!(saved.len(), 1);
        assert_eq!(world.members[0].inbox, [sent]);
    }
}

/// A fellow recipient learns the victim's pseudonym, and so can put any key and text under it.
#[test]
fn fellow_recipient_cannot_reuse_the_victims_pseudonym() {
    let mut world = World::new(9, 2, default_width());
    world.push(&content(1, "Q7#z"), Priority::Bulk, 0..2);
    let drafts = world.draft_all();
    let (key, column) = (group_key(&world, &drafts), &drafts[0].column);
    let salt = column.first_chunk().unwrap();
    let record = |slot| layout::record_range(column.len(), slot).unwrap();
    let own = Place { salt, slot: 0 };
    let blind = world.members[0]
        .pair
        .ratchet
        .key(Day::at(NOW_MS))
        .blind(own);
    let pseudonym = blind.pseudonym(&world.device.verifying_key());
    let (_, challenge) = own.open(column[record(0)].try_into().unwrap(), &pseudonym);

    let mut rewritten = column.clone();
    let mut plain = column.clone();
    symmetric::mask(&key, salt, &mut plain);
    let text = plain.windows(4).position(|run| run == b"Q7#z").unwrap();
    xor(&mut rewritten[text..], b"Q7#z");
    xor(&mut rewritten[text..], b"Q8#z");

    let other_key = GroupKey::generate(&mut world.rng);
    let mut rekeyed = plain;
    symmetric::mask(&other_key, salt, &mut rekeyed);
    rekeyed[..12].copy_from_slice(&column[..12]);
    for slot in 0..2 {
        let place = Place { salt, slot };
        let pseudonym = place.mask(column[record(slot)].try_into().unwrap(), &key, &challenge);
        rekeyed[record(slot)].copy_from_slice(&place.mask(pseudonym, &other_key, &challenge));
    }
    assert_eq!(open::segments(&other_key, &rekeyed).len(), 1);

    world.publish([rewritten, rekeyed].concat());
    assert_eq!((world.shown(), world.members[1].contact.pending()), (0, 0));
    world.publish(column.clone());
    assert_eq!(world.shown(), 2);
}

#[test]
fn every_notification_has_its_own_pseudonym() {
    let mut world = World::new(7, 8, default_width());
    world.push(&content(1, "first"), Priority::Bulk, 0..8);
    world.push(&content(2, "second"), Priority::Bulk, 0..8);
    let page = Columns::new(0, NOW_MS, world.width, joined(&world.draft_all()).into());
    let device = world.device.verifying_key();
    let mut keys = std::collections::HashSet::from([device.to_bytes()]);
    for Member { key, contact, .. } in &mut world.members {
        keys.extend(
            contact
                .scan(key, &device, &page, &[])
                .iter()
                .map(Verified::pseudonym),
        );
    }
    assert_eq!(keys.len(), 17);
}

#[test]
fn mutated_columns_and_messages_never_panic() {
    let mut world = World::new(8, 3, default_width());
    let sent = content(1, "Meet at the hall at 7. Собрание в семь. 七点开会。");
    world.push(&sent, Priority::Bulk, 0..3);
    let columns = joined(&world.draft_all());
    let message = Alert::new(sent.clone()).unwrap().message.to_vec();
    let mut rng = world.rng.clone();
    let mut mutate = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len().min(40));
            bytes[at] = rng.random();
        }
        bytes.truncate(rng.random_range(0..bytes.len() * 8));
        bytes
    };
    for _ in 0..3000 {
        assert!(
            shown_by(&world, 0, &mutate(&columns))
                .iter()
                .all(|shown| *shown == sent)
        );
        let decoded = Content::decode(&mutate(&message));
        assert!(decoded.is_none_or(|content| content.text.len() <= MAX_TEXT_BYTES));
    }
    let Member { key, contact, .. } = &mut world.members[0];
    let device = world.device.verifying_key();
    for width in [0, 1, 127, 128, 1024, 1025, usize::MAX] {
        let page = Columns::new(u64::MAX, u64::MAX, width, columns.repeat(3).into());
        assert!(contact.scan(key, &device, &page, &[]).is_empty());
        let starts = Starts::new(0, NOW_MS, width, columns[..7].to_vec().into());
        assert_eq!(contact.wants(key, &device, &starts), []);
    }
}
