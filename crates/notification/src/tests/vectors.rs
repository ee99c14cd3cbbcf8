//! The vectors, which readers in other languages are tested against, are what this crate writes.

use serde_json::{Value, json};

use super::*;
use crate::pair::Day;

const PERSON: PersonId = PersonId(*b"Ana's id");

/// A seed that the generator is about to give out.
fn upcoming(rng: &ChaCha8Rng) -> [u8; 32] {
    symmetric::Secret::generate(&mut rng.clone()).0
}

/// The member whom the vectors are for is the second.
pub(super) fn enrolled(layout: Layout) -> (World, Value) {
    let mut world = World::of(1, 3, layout);
    let device_key = world.device.verifying_key();
    let rng = &mut world.rng;
    let secret = InvitationSecret::generate(OrganizerId(300), [1; 32], NOW_MS, rng);
    let key = MemberKey::generate(rng);
    let one_time = upcoming(rng);
    let (pair, reply) = secret.invitation().accept(&key, &device_key, rng).unwrap();
    let enrolment = json!({
        "invitation": secret.invitation().for_person(PERSON).to_string(),
        "member_secret": hex::encode(key.secret.0),
        "member_one_time_secret": hex::encode(one_time),
        "reply": reply.to_string(),
        "device_key": hex::encode(device_key),
        "tag_key": hex::encode(pair.ratchet.key(Day::at(NOW_MS)).tag_key().0),
    });
    let contact = Contact::new(pair.clone());
    world.members[1] = Member {
        key,
        pair,
        contact,
        inbox: Vec::new(),
    };
    (world, enrolment)
}

#[test]
fn columns_in_formats_2_and_3_are_still_read() {
    let files = [
        include_str!("../../vectors.json"),
        include_str!("../../vectors-format-3.json"),
    ];
    for (file, layout) in files.into_iter().zip(layouts()) {
        let file: Value = serde_json::from_str(file).unwrap();
        let hex = |column: &Value| hex::decode(column.as_str().unwrap()).unwrap();
        let columns = Vec::from_iter(file["columns"].as_array().unwrap().iter().map(hex));
        let (mut world, _) = enrolled(layout);
        world.publish(columns[0].clone());
        world.publish(columns[1..].concat());
        assert_eq!(json!(world.members[1].inbox), file["shown"]);
    }
}

#[test]
fn columns_in_format_1_are_still_read_whole_and_lightly() {
    let file: Value = serde_json::from_str(include_str!("../../vectors-format-1.json")).unwrap();
    let hex = |column: &Value| hex::decode(column.as_str().unwrap()).unwrap();
    let columns = Vec::from_iter(file["columns"].as_array().unwrap().iter().map(hex));
    let layout = Layout {
        format: RecordFormat::Long,
        column_bytes: 402,
    };
    let (mut world, _) = enrolled(short(default_width()));
    let (device, Member { key, contact, .. }) =
        (world.device.verifying_key(), &mut world.members[1]);
    let page = |layout, bytes: Vec<u8>| Columns::new(0, NOW_MS, layout, bytes.into());
    assert_eq!(
        contact.scan(key, &device, &page(short(402), columns.concat()), &[]),
        []
    );

    let digests = columns.iter().flat_map(|it| it[..32].to_vec()).collect();
    let digests = Starts::new(0, NOW_MS, layout, digests);
    let (mut unread, mut fetched, mut shown) =
        (Vec::from_iter(0..columns.len()), Vec::new(), Vec::new());
    loop {
        let mut wanted = contact.wants(key, &device, &digests).into_iter().rev();
        let Some((index, _)) = wanted.find(|(index, _)| unread.contains(index)) else {
            break;
        };
        unread.retain(|it| *it != index);
        let column = page(layout, columns[index].clone());
        shown.extend(
            contact
                .scan(key, &device, &column, &fetched)
                .into_iter()
                .map(Verified::into_content),
        );
        fetched.push(column);
        *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
    }
    shown.sort_by_key(|it| it.id);
    let mut expected: Vec<Content> = serde_json::from_value(file["shown"].clone()).unwrap();
    expected.sort_by_key(|it| it.id);
    assert_eq!(shown, expected);

    for at in (0..402 * columns.len()).step_by(7) {
        let mut altered = columns.concat();
        altered[at] ^= 1;
        let found = contact
            .clone()
            .scan(key, &device, &page(layout, altered), &[]);
        assert!(found.iter().all(|it| expected.contains(it.content())));
    }
}

#[test]
fn a_contact_that_release_0_2_0_stored_keeps_its_waiting_record() {
    let file: Value = serde_json::from_str(include_str!("../../vectors-format-1.json")).unwrap();
    let hex = |column: &Value| hex::decode(column.as_str().unwrap()).unwrap();
    let mut columns = Vec::from_iter(file["columns"].as_array().unwrap().iter().map(hex));
    let layout = Layout {
        format: RecordFormat::Long,
        column_bytes: 402,
    };
    let page = |bytes: Vec<u8>| Columns::new(0, NOW_MS, layout, bytes.into());
    let (mut world, _) = enrolled(short(default_width()));
    let (device, Member { key, contact, .. }) =
        (world.device.verifying_key(), &mut world.members[1]);
    contact.scan(key, &device, &page(columns.pop().unwrap()), &[]);
    let stored =
        postcard::to_stdvec(&(contact.pair(), &contact.stored.old.long.0, "next")).unwrap();
    let (mut contact, next): (Contact, &str) = postcard::from_bytes(&stored).unwrap();
    assert_eq!((contact.pending(), next), (1, "next"));
    let found = contact.scan(key, &device, &page(columns.concat()), &[]);
    assert!(found.iter().any(|it| it.content().id == AlertId(4)));
}

#[test]
fn a_contact_that_release_0_3_0_stored_keeps_its_audience_keys() {
    let (mut world, _) = enrolled(short(default_width()));
    world.cohort(513, 0..3);
    let contact = &world.members[1].contact;
    let (mut stored, pair) = (
        postcard::to_stdvec(contact).unwrap(),
        postcard::to_stdvec(contact.pair()).unwrap(),
    );
    // Its form was two lower, and it did not end with a count of bundles and a stream's three.
    stored[pair.len()] -= 2;
    stored.truncate(stored.len() - 3);
    *stored.last_mut().unwrap() = 77;
    let (contact, next): (Contact, u8) = postcard::from_bytes(&stored).unwrap();
    assert_eq!((contact.audience_keys(), next), (1, 77));
}
