//! The vectors, which readers in other languages are tested against, are what this crate writes.

use serde_json::{Value, json};

use super::*;
use crate::pair::Day;

const PERSON: PersonId = PersonId(*b"Ana's id");

/// The member whom the vectors are for is the second.
pub fn enrolled() -> (World, Value) {
    let mut world = World::new(1, 3);
    let (device_key, rng) = (world.device.verifying_key(), &mut world.rng);
    let secret = InvitationSecret::generate(OrganizerId(300), [1; 32], NOW_MS, rng);
    let key = MemberKey::generate(rng);
    // The generator is about to give it out.
    let one_time = symmetric::Secret::<32>::generate(&mut rng.clone());
    let (pair, reply) = secret.invitation().accept(&key, &device_key, rng).unwrap();
    let enrolment = json!({
        "invitation": secret.invitation().for_person(PERSON).to_string(),
        "member_secret": hex::encode(key.secret.0),
        "member_one_time_secret": hex::encode(one_time.0),
        "reply": reply.to_string(),
        "device_key": hex::encode(device_key),
        "tag_key": hex::encode(pair.ratchet.key(Day::at(NOW_MS)).tag_key().0),
    });
    let (contact, inbox) = (Contact::new(pair.clone()), Vec::new());
    world.members[1] = Member {
        key,
        pair,
        contact,
        inbox,
    };
    (world, enrolment)
}

fn push_examples(world: &mut World, cohort: &CohortKey) {
    let correction = Content {
        outranks: vec![258, 7],
        kind: Kind::Vote,
        urgent: true,
        expires_ms: Some(NOW_MS + 3_600_000),
        revision: Some(NOW_MS - 60_000),
        corrects: Some(AlertId(1)),
        ..content(
            2,
            "The vote is on Tuesday at the library, not on Monday. Голосование во вторник.",
        )
    };
    let renewed = Content {
        standing: Some(Standing {
            person: PERSON,
            serial: Serial {
                restored_ms: 258,
                changed_ms: NOW_MS,
            },
            mark_key: Some(MarkKey([5; 16])),
        }),
        ..Content::notice(AlertId(6), Notice::Renewed, NOW_MS, "")
    };
    let codes = Content {
        revision: Some(1 << 45),
        expires_ms: Some(NOW_MS + 60_000),
        corrects: Some(AlertId(4).version(258)),
        ..content(
            4,
            "Codes: 8f3ak2zq 91xx0c7d Q7-b64/Zz 44e1p0vv k2m9t7rr 0d5hw3ne",
        )
    };
    world.push(&content(1, "Q7"), Priority::Bulk, 0..3);
    world.push(&content(3, "for someone else"), Priority::Bulk, [0]);
    for it in [
        correction,
        codes,
        Content::notice(AlertId(5), Notice::Enrolled, NOW_MS, "Ana"),
        renewed,
    ] {
        world.push(&it, Priority::Bulk, [1]);
    }
    let template = [
        Piece::Field(1),
        Piece::Text(": your code is "),
        Piece::Field(0),
    ];
    let values = [["7Q2K", "Ben"], ["X91B", "Ana Díaz"]].map(|it| it.map(String::from));
    world.push_merged(7, &template, &values);
    // No own records follow this one, so that a reader must use the cohort's key.
    let to_all = Alert::new(content(8, "To the whole cohort.")).unwrap();
    world
        .writer
        .push_cohort(&to_all, Priority::Bulk, COHORT, cohort, 3);
    for id in 9..=11 {
        let crowd = (0..40).map(|it| usize::from(it == 0));
        world.push(
            &content(id, "She is in a long list. 今晚停水。"),
            Priority::Bulk,
            crowd,
        );
    }
}

fn example() -> Value {
    let (mut world, enrolment) = enrolled();
    let cohort = world.cohort(513, 0..3);
    push_examples(&mut world, &cohort);
    while !world.writer.is_empty() {
        let columns = world.offer(3);
        world.save(&columns);
    }
    // Two long texts, of which the second has a rest. In each a receipt is lost, and another alert cuts in.
    let long = Vec::from_iter((0..200).map(|it| format!("Flat №{}.", it * it))).join(" ");
    for (id, gap) in [(12, 1), (14, 49)] {
        world = world.spaced(gap);
        world.push(&content(id, &long), Priority::Bulk, [2, 1]);
        (0..2).for_each(|_| _ = world.step());
        let unanswered = world.offer(1);
        world.publish(&unanswered);
        world.save(&[]);
        world.push(&content(id + 1, "Leave now."), Priority::Express, [1]);
        world.drain();
    }
    assert_eq!(world.members[1].inbox.len(), 14);
    let day_key = world.members[1]
        .pair
        .ratchet_in(Era::FIRST)
        .key(Day::at(NOW_MS));
    let page = |it: &Columns| Vec::from_iter(it.iter().map(hex::encode));
    json!({
        "enrolment": enrolment,
        "page_time_ms": NOW_MS,
        "day_key": hex::encode(day_key.0.0),
        "pad_key": hex::encode(crate::stream::record::RecordKey::to_seal(&day_key).pad_key.0),
        "pages": Vec::from_iter(world.pages.iter().map(page)),
        "shown": world.members[1].inbox,
    })
}

/// After a deliberate change of format, run this with `REWRITE_VECTORS=1`.
#[test]
fn committed_vectors_are_current() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/vectors-format-4.json");
    let text = format!("{:#}\n", example());
    if std::env::var_os("REWRITE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
