//! Formats 1 to 3, which nothing here can write any more.

use std::collections::BTreeMap;

use ed25519_dalek::VerifyingKey;
use serde::Deserialize;
use serde_json::Value;

use super::vectors::enrolled;
use super::*;
use crate::old::bundle;
use crate::old::pending::MAX_PENDING;
use crate::old::unvouched::VOUCHER_PAGES;
use crate::pair::Day;
use crate::symmetric::xor;

const FILES: [(&str, RecordFormat); 3] = [
    (
        include_str!("../../old-vectors/format-1.json"),
        RecordFormat::Long,
    ),
    (
        include_str!("../../old-vectors/format-2.json"),
        RecordFormat::Short,
    ),
    (
        include_str!("../../old-vectors/format-3.json"),
        RecordFormat::Bundled,
    ),
];

/// A world that has read the key's column, if there is one. Then the other columns, and what they show the second member.
fn example((file, format): (&str, RecordFormat)) -> (World, Vec<Vec<u8>>, Vec<Content>) {
    let file: Value = serde_json::from_str(file).unwrap();
    let hex = |column: &Value| hex::decode(column.as_str().unwrap()).unwrap();
    let mut columns = Vec::from_iter(file["columns"].as_array().unwrap().iter().map(hex));
    let (mut world, column_bytes) = (enrolled().0, columns[0].len());
    world.layout = Layout {
        format,
        column_bytes,
    };
    if format != RecordFormat::Long {
        world.publish(&[columns.remove(0)]);
    }
    (
        world,
        columns,
        sorted(Vec::deserialize(&file["shown"]).unwrap()),
    )
}

fn sorted(mut shown: Vec<Content>) -> Vec<Content> {
    shown.sort_by_key(|it| it.id);
    shown
}

#[test]
fn the_vectors_are_read_in_any_order_and_through_restarts() {
    use rand::seq::SliceRandom;
    for (seed, file) in (0..30).zip(FILES.into_iter().cycle()) {
        let (mut world, mut columns, expected) = example(file);
        columns.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        for page in columns.chunks(1 + seed as usize % 4) {
            world.publish(page);
            world.members[1].restart();
        }
        assert_eq!(
            sorted(world.members[1].inbox.clone()),
            expected,
            "seed {seed}"
        );
    }
}

#[test]
fn they_show_nothing_in_a_page_of_another_format() {
    for file in FILES {
        let (mut world, columns, _) = example(file);
        for format in (1..=4).flat_map(RecordFormat::try_from) {
            world.layout.format = format;
            assert_eq!(world.shown_by(1, &columns).is_empty(), format != file.1);
        }
    }
}

#[test]
fn no_flipped_bit_changes_what_they_show() {
    for (world, columns, expected) in FILES.map(example) {
        let (all, mut refused) = (columns.concat(), 0);
        for at in (0..all.len()).step_by(7) {
            let mut altered = all.clone();
            altered[at] ^= 1 << (at % 8);
            let shown = world.shown_by(1, &[altered]);
            assert!(shown.iter().all(|it| expected.contains(it)));
            refused += usize::from(shown.len() < expected.len());
        }
        assert!(refused > 100);
    }
}

#[test]
fn a_contact_that_release_0_2_0_stored_keeps_its_waiting_record() {
    let (mut world, mut columns, _) = example(FILES[0]);
    world.publish(&[columns.pop().unwrap()]);
    let contact = &world.members[1].contact;
    let stored =
        postcard::to_stdvec(&(contact.pair(), &contact.stored.old.long.0, "next")).unwrap();
    let (contact, next): (Contact, &str) = postcard::from_bytes(&stored).unwrap();
    assert_eq!((contact.pending(), next), (1, "next"));
    world.members[1].contact = contact;
    assert!(
        world
            .shown_by(1, &columns)
            .iter()
            .any(|it| it.id == AlertId(4))
    );
}

#[test]
fn a_contact_that_release_0_3_0_stored_keeps_its_audience_keys() {
    let contact = example(FILES[1]).0.members.remove(1).contact;
    let mut stored = postcard::to_stdvec(&contact).unwrap();
    // Its form was two lower, and it did not end with a count of bundles and a stream's three.
    stored[postcard::to_stdvec(contact.pair()).unwrap().len()] -= 2;
    stored.splice(stored.len() - 4.., [77]);
    let (contact, next): (Contact, u8) = postcard::from_bytes(&stored).unwrap();
    assert_eq!((contact.audience_keys(), next), (1, 77));
}

/// A bundle from the vectors, the voucher that shows it, and so many false ones as a fellow recipient can make of it.
fn flooded(count: usize) -> (World, [Vec<u8>; 2], Vec<Vec<u8>>) {
    let (world, columns, _) = example(FILES[2]);
    let key = world.members[1].pair.ratchet.key(Day::at(NOW_MS));
    let slot_in = |it: &[u8]| {
        (0..world.layout.coefficients()).find(|slot| bundle::open(&key, it, *slot).is_some())
    };
    let bundles = columns.iter().filter(|it| slot_in(it).is_some());
    let mut pairs = bundles.flat_map(|a| columns.iter().map(|b| [a.clone(), b.clone()]));
    let shown = |it: &[Vec<u8>]| world.shown_by(1, it).len();
    let pair = pairs.find(|it| shown(it) > shown(&it[1..])).unwrap();
    let slot = slot_in(&pair[0]).unwrap();
    let secret = bundle::secret(&key, &pair[0], slot).unwrap();
    let others = bundle::record_range(pair[0].len(), 1 + slot % 2).unwrap();
    let spoil = |nth: usize| {
        let mut column = pair[0].clone();
        xor(&mut column[others.clone()], &nth.to_le_bytes());
        let (checked, check) = column.split_last_chunk_mut().unwrap();
        *check = bundle::check(&secret, checked);
        column
    };
    let flood = (1..=count).map(spoil).collect();
    (world, pair, flood)
}

fn bundles_held(world: &World) -> usize {
    world.members[1].contact.stored.old.unvouched.len()
}

#[test]
fn false_bundles_before_and_after_push_out_no_true_one_and_end_with_its_voucher() {
    let (mut world, pair, flood) = flooded(2 * MAX_PENDING + 1);
    let (expected, flood) = (
        world.shown_by(1, &pair),
        Vec::from_iter(flood.chunks(MAX_PENDING)),
    );
    world.publish(flood[0]);
    world.publish(&pair[..1]);
    (2..VOUCHER_PAGES).for_each(|_| _ = world.publish(&[]));
    world.publish(flood[1]);
    assert_eq!(bundles_held(&world), 2 * MAX_PENDING + 1);
    world.publish(&pair[1..]);
    assert_eq!(sorted(world.members[1].inbox.clone()), sorted(expected));
    world.publish(flood[2]);
    assert_eq!(bundles_held(&world), 0);
}

#[test]
fn false_bundles_are_dropped_in_time_even_if_no_voucher_comes() {
    let (mut world, pair, flood) = flooded(MAX_PENDING + 1);
    world.publish(&pair[..1]);
    world.publish(&flood[1..]);
    (0..VOUCHER_PAGES).for_each(|_| _ = world.publish(&[]));
    world.publish(&flood[..1]);
    assert_eq!(bundles_held(&world), 2);
}

/// A phone that comes back reads the newest pages between those of its backlog.
#[test]
fn false_bundles_in_the_newest_pages_push_out_no_true_one_of_the_backlog() {
    let (mut world, pair, flood) = flooded(MAX_PENDING + 1);
    let expected = world.shown_by(1, &pair);
    world.publish(&pair[..1]);
    let newest = Columns::new(
        4 * VOUCHER_PAGES,
        NOW_MS,
        world.layout,
        flood.concat().into(),
    );
    let Member { key, contact, .. } = &mut world.members[1];
    contact.scan(key, &world.device.verifying_key(), &newest, &[]);
    assert!(bundles_held(&world) > MAX_PENDING);
    world.publish(&pair[1..]);
    assert_eq!(sorted(world.members[1].inbox.clone()), sorted(expected));
}

/// Scans of the last packer's columns and of forgeries, each by the case that it came from.
#[derive(Deserialize)]
struct Recording {
    /// In hexadecimal. Scans name them by their places.
    bytes: Vec<String>,
    scans: BTreeMap<String, Vec<Scan>>,
}

#[derive(Deserialize)]
struct Scan {
    member: usize,
    device: usize,
    /// As release 0.5.0 stored them.
    contact: usize,
    opened: usize,
    /// The one that is scanned, and then those before it: a number, a time, a format and columns.
    pages: Vec<(u64, u64, u8, Vec<usize>)>,
    /// The texts that it showed, and then the records that waited and the cohorts' keys that were held.
    shown: Vec<usize>,
    waiting: usize,
    keys: usize,
}

#[test]
fn recorded_forgeries_and_halves_of_alerts_are_read_as_they_were() {
    let recording: Recording =
        serde_json::from_str(include_str!("../../old-vectors/recorded-scans.json")).unwrap();
    let bytes = |place: &usize| hex::decode(&recording.bytes[*place]).unwrap();
    let page = |(number, time_ms, format, columns): &(_, _, u8, Vec<_>)| {
        let (format, column_bytes) = ((*format).try_into().unwrap(), bytes(&columns[0]).len());
        Columns::new(
            *number,
            *time_ms,
            Layout {
                format,
                column_bytes,
            },
            columns.iter().flat_map(bytes).collect(),
        )
    };
    let mut halves = 0;
    for (case, scan) in
        (recording.scans.iter()).flat_map(|(case, all)| all.iter().map(move |it| (case, it)))
    {
        let mut contact: Contact = postcard::from_bytes(&bytes(&scan.contact)).unwrap();
        contact.restore_opened(postcard::from_bytes(&bytes(&scan.opened)).unwrap());
        let member = postcard::from_bytes(&bytes(&scan.member)).unwrap();
        let device = VerifyingKey::try_from(&bytes(&scan.device)[..]).unwrap();
        let (earlier, waited) = (
            Vec::from_iter(scan.pages[1..].iter().rev().map(page)),
            contact.pending(),
        );
        let shown = contact.scan(&member, &device, &page(&scan.pages[0]), &earlier);
        assert!(
            shown
                .iter()
                .map(|it| it.content().text.as_bytes())
                .eq(scan.shown.iter().map(bytes)),
            "{case}"
        );
        assert_eq!(
            (contact.pending(), contact.audience_keys()),
            (scan.waiting, scan.keys),
            "{case}"
        );
        halves += usize::from(waited > scan.waiting && !shown.is_empty());
    }
    assert!(halves > 5);
}
