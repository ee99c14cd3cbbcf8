//! What copies, false bundles and a repeated generator can do to a reader that is behind, or that
//! fetches only what it wants. journal/bundles-review.md has the findings.

use std::collections::HashSet;

use super::attacks::day_key;
use super::bundles::{false_bundles, packed_pair};
use super::*;
use crate::old::pending::MAX_PENDING;
use crate::old::unvouched::VOUCHER_PAGES;

/// One member, who reads columns in any order.
struct Reader<'a> {
    world: &'a World,
    member: Member,
    fetched: Vec<Columns>,
}

impl<'a> Reader<'a> {
    fn new(world: &'a World, member: usize) -> Self {
        Self {
            world,
            member: world.members[member].clone(),
            fetched: Vec::new(),
        }
    }

    fn read(&mut self, page: u64, columns: &[u8]) {
        let page = Columns::new(page, NOW_MS, self.world.layout, columns.to_vec().into());
        let (member, device) = (&mut self.member, self.world.device.verifying_key());
        let found = (member.contact).scan(&member.key, &device, &page, &self.fetched);
        (member.inbox).extend(found.into_iter().map(Verified::into_content));
        self.fetched.push(page);
    }

    fn wants(&mut self, page: u64, column: &[u8]) -> bool {
        let mut digest = starts(self.world.layout, [column]);
        digest.number = page;
        let (member, device) = (&mut self.member, self.world.device.verifying_key());
        let wants = member.contact.wants(&member.key, &device, &digest);
        !wants.is_empty()
    }

    /// As a light reader does, until she wants none of the others.
    fn fetch_wanted(&mut self, mut log: Vec<(u64, &[u8])>) {
        while let Some(next) = log.iter().position(|(page, it)| self.wants(*page, it)) {
            let (page, column) = log.remove(next);
            self.read(page, column);
        }
    }
}

/// A light reader reads a column that repeats a salt at once, and so may have it before the original.
#[test]
fn no_late_copy_of_any_columns_hides_an_alert_from_a_light_reader_with_a_backlog() {
    let mut world = World::of(1, 60, layouts()[1]);
    let sent = content(1, &world.noise(300));
    world.push(&sent, Priority::Bulk, 0..60);
    let packed_columns = world.pack_all();
    let log = Vec::from_iter((0..).zip(packed_columns.iter().map(|it| &it.column[..])));
    for member in [0, 30, 59] {
        let is_hers = |(page, it): &&(u64, &[u8])| Reader::new(&world, member).wants(*page, it);
        let (own_page, own) = *log.iter().find(is_hers).unwrap();
        for copied in 0..1u32 << log.len() {
            if copied.count_ones() > 2 {
                continue;
            }
            for has_own in [false, true] {
                let (mut reader, mut rest) = (Reader::new(&world, member), log.clone());
                if has_own {
                    reader.read(own_page, own);
                    rest.remove(own_page as usize);
                }
                for (page, column) in log.iter().filter(|(page, _)| copied >> page & 1 == 1) {
                    reader.read(page + 2 * LOOKBACK_PAGES, column);
                }
                reader.fetch_wanted(rest);
                let inbox = &reader.member.inbox;
                assert!(inbox.contains(&sent), "{member} {copied:b} {has_own}");
            }
        }
    }
}

#[test]
fn a_true_voucher_ends_all_that_false_bundles_can_make_a_reader_hold_or_fetch() {
    let (world, sent, bundle, head) = packed_pair(2);
    let flood = false_bundles(&world, &bundle.column, 6);
    let (before, after) = flood.split_at(flood.len() / 2);
    let false_one = &before[..world.layout.column_bytes];
    let key = bundle::open(&day_key(&world, 0), false_one, 0).unwrap().key;
    let mut marked = vec![7; world.layout.column_bytes];
    seal::tag(&mut marked, &[7; 8], &key, 0);

    let mut reader = Reader::new(&world, 1);
    reader.read(0, &bundle.column);
    reader.read(1, before);
    assert!(reader.wants(1 + VOUCHER_PAGES, &marked));
    assert!(!reader.wants(2 + VOUCHER_PAGES, &marked));
    reader.read(2, &head.column);
    reader.read(3, after);
    assert!(!reader.wants(4, &marked));
    assert_eq!(reader.member.contact.pending(), 0);
    assert_eq!(reader.member.inbox, [sent]);
}

/// Only a fetch tells his mark from the voucher's, and none comes after a cancel.
#[test]
#[should_panic(expected = "open bug: forged-marks")]
fn a_fellow_recipient_cannot_spend_a_light_readers_fetches_on_an_alert_that_never_ends() {
    let (world, _, bundle, _) = packed_pair(2);
    let key = bundle::open(&day_key(&world, 0), &bundle.column, 0)
        .unwrap()
        .key;
    let mut reader = Reader::new(&world, 1);
    reader.read(0, &bundle.column);
    assert_eq!(reader.member.contact.pending(), 1);
    let is_fetched = |page: &u64| {
        let mut marked = vec![*page as u8; world.layout.column_bytes];
        seal::tag(&mut marked, &[*page as u8; 8], &key, 0);
        let is_wanted = reader.wants(*page, &marked);
        reader.read(*page, &marked);
        is_wanted
    };
    assert!(
        (1..=100).filter(is_fetched).count() < 100,
        "open bug: forged-marks"
    );
}

/// A phone that comes back reads the newest pages between those of its backlog.
#[test]
fn false_bundles_in_the_newest_pages_push_out_no_true_one_of_the_backlog() {
    let (world, sent, bundle, head) = packed_pair(3);
    let flood = false_bundles(&world, &bundle.column, MAX_PENDING + 1);
    let mut reader = Reader::new(&world, 1);
    reader.read(0, &bundle.column);
    reader.read(4 * VOUCHER_PAGES, &flood);
    reader.read(1, &head.column);
    assert_eq!(reader.member.inbox, [sent]);
}

#[test]
fn a_generator_that_repeats_itself_gives_another_alert_to_the_same_list_other_bundles() {
    let mut world = World::of(4, 40, layouts()[1]);
    let (snapshot, mut salts) = (world.rng.clone(), HashSet::new());
    for id in [1, 2] {
        world.rng = snapshot.clone();
        world.push(&content(id, "Meet at six."), Priority::Bulk, 0..40);
        for packed in world.pack_all() {
            assert!(salts.insert(packed.column[..8].to_vec()), "alert {id}");
            world.save(packed);
        }
    }
    let ids = |member: &Member| Vec::from_iter(member.inbox.iter().map(|it| it.id.0));
    assert!(world.members.iter().all(|it| ids(it) == [1, 2]));
}

/// The forger is in both alerts, and so holds both bundles' secrets and both vouchers' segments.
#[test]
fn a_bundle_takes_no_other_alerts_voucher_and_no_record_from_another_bundle() {
    let mut world = World::of(5, 25, layouts()[1]);
    let texts = [1, 2].map(|id| content(id, &world.noise(100)));
    world.push(&texts[0], Priority::Bulk, 0..13);
    let [first, first_head] = world.pack_all().try_into().unwrap();
    world.push(&texts[1], Priority::Bulk, [0].into_iter().chain(13..25));
    let [second, second_head] = world.pack_all().try_into().unwrap();
    let mut spliced = second.column.clone();
    for part in [0..24, 196..198] {
        spliced[part.clone()].copy_from_slice(&first.column[part]);
    }
    let secret = bundle::secret(&day_key(&world, 0), &first.column, 0).unwrap();
    let record = bundle::record_range(spliced.len(), 1).unwrap();
    spliced[record.clone()].copy_from_slice(&first.column[record]);
    bundle::finish(&mut spliced, &secret, [12, 0]);
    let page = [first.column, spliced, second.column, second_head.column].concat();
    assert_eq!(world.shown_by(1, &page), []);
    assert_eq!(world.shown_by(13, &page), texts[1..]);
    assert_eq!(
        world.shown_by(1, &[page, first_head.column].concat()),
        texts[..1]
    );
}

/// Her organizer's stolen laptop holds every pair's secret and the old device key.
#[test]
fn a_replaced_device_cannot_vouch_for_a_bundle_that_still_waits() {
    let (world, sent, bundle, head) = packed_pair(6);
    let successor = SigningKey::from_bytes(&[3; 32]).verifying_key();
    for (device, shown) in [(successor, 0), (world.device.verifying_key(), 1)] {
        let mut reader = Reader::new(&world, 1);
        reader.read(0, &bundle.column);
        let page = Columns::new(1, NOW_MS, world.layout, head.column.clone().into());
        let Member { key, contact, .. } = &mut reader.member;
        let found = contact.scan(key, &device, &page, &[]);
        assert_eq!(
            found.iter().filter(|it| *it.content() == sent).count(),
            shown
        );
    }
}

/// Whoever lacks a key sees no eight bytes twice, at any offsets, however alike the alerts are.
#[test]
fn alerts_to_one_list_and_their_copies_share_no_bytes() {
    let mut world = World::of(7, 40, layouts()[1]);
    let mut seen = HashSet::new();
    for id in 0..20 {
        world.push(&content(id, "Meet at six."), Priority::Bulk, 0..40);
        for packed in world.pack_all() {
            let copy = world.copy(&packed).map(|it| it.column);
            for column in copy.iter().chain([&packed.column]) {
                assert!(column.windows(8).all(|it| seen.insert(it.to_vec())));
            }
        }
    }
}
