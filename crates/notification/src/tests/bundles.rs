//! A bundle shows nothing without its voucher, and the packer saves nobody until a reader can join them.
//!
//! Each forger is given more than it could have, and each test has a control that is shown.

use std::collections::HashSet;

use super::attacks::day_key;
use super::*;
use crate::old::bundle::{self, BundleSecret};
use crate::old::layout::{CHECK_BYTES, SHAPE_BYTES, fields_offset};
use crate::old::pending::MAX_PENDING;
use crate::old::unvouched::VOUCHER_PAGES;
use crate::pair::Day;
use crate::seal::Plan;
use crate::symmetric::xor;

const WIDTH: usize = 204;
const BUNDLED: usize = 12;
/// They make a bundle and a head. One more member is sent nothing.
const RECIPIENTS: usize = 13;

/// An alert, its bundle, and the head with the voucher.
pub(super) fn packed_pair(seed: u64) -> (World, Content, PackedColumn, PackedColumn) {
    let mut world = World::of(seed, RECIPIENTS + 1, bundled(WIDTH));
    let sent = content(1, &world.noise(100));
    world.push(&sent, Priority::Bulk, 0..RECIPIENTS);
    let [bundle, head] = world.pack_all().try_into().unwrap();
    (world, sent, bundle, head)
}

/// What member 0 can make of her bundle: any change, under a trailer that holds.
fn altered(world: &World, column: &[u8], change: impl FnOnce(&mut [u8], &BundleSecret)) -> Vec<u8> {
    let secret = bundle::secret(&day_key(world, 0), column, 0).unwrap();
    let mut column = column.to_vec();
    change(&mut column, &secret);
    bundle::finish(&mut column, &secret, [BUNDLED as u8, 0]);
    column
}

pub(super) fn false_bundles(world: &World, column: &[u8], count: usize) -> Vec<u8> {
    let last = bundle::record_range(WIDTH, BUNDLED - 1).unwrap();
    let spoil = |nth: usize| {
        altered(world, column, |it, _| {
            xor(&mut it[last.clone()], &(nth + 1).to_le_bytes())
        })
    };
    (0..count).flat_map(spoil).collect()
}

#[test]
fn a_bundle_and_its_voucher_show_the_alert_in_either_order_and_neither_alone() {
    let (world, sent, bundle, head) = packed_pair(1);
    let mut pseudonyms = HashSet::new();
    for member in 0..BUNDLED {
        assert_eq!(world.shown_by(member, &bundle.column), []);
        assert_eq!(world.shown_by(member, &head.column), []);
        for order in [[&bundle, &head], [&head, &bundle]] {
            let Member { key, contact, .. } = &mut world.members[member].clone();
            let pages = Vec::from_iter((0..2).map(|nth| {
                Columns::new(
                    nth as u64,
                    NOW_MS,
                    world.layout,
                    order[nth].column.clone().into(),
                )
            }));
            let device = world.device.verifying_key();
            assert_eq!(contact.scan(key, &device, &pages[0], &[]), []);
            *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
            let [found] = contact
                .scan(key, &device, &pages[1], &pages[..1])
                .try_into()
                .unwrap();
            assert_eq!((found.content(), contact.pending()), (&sent, 0));
            pseudonyms.insert(found.pseudonym());
        }
    }
    assert_eq!(pseudonyms.len(), BUNDLED, "each has a pseudonym of her own");
    assert_eq!(world.shown_by(RECIPIENTS, &joined(&[bundle, head])), []);
}

#[test]
fn no_changed_bit_of_a_bundle_passes_even_with_its_secret() {
    let (mut world, sent, bundle, head) = packed_pair(2);
    let shown = |world: &World, column: &[u8]| world.shown_by(1, &[column, &head.column].concat());
    assert_eq!(
        shown(&world, &altered(&world, &bundle.column, |_, _| {})),
        [sent]
    );
    world.members.truncate(2);
    for bit in 0..8 * WIDTH {
        let flip = |column: &mut [u8]| column[bit / 8] ^= 1 << (bit % 8);
        let mut flipped = bundle.column.clone();
        flip(&mut flipped);
        world.publish(flipped);
        if bit / 8 < WIDTH - SHAPE_BYTES - CHECK_BYTES {
            assert_eq!(
                shown(&world, &altered(&world, &bundle.column, |it, _| flip(it))),
                []
            );
        }
    }
    let waiting = world.members[1].contact.pending();
    assert_eq!(
        (world.shown(), waiting),
        (0, 0),
        "a stranger's copy is not even held"
    );
}

#[test]
fn a_recipient_with_the_victims_pair_secret_cannot_put_her_in_a_bundle() {
    let (mut world, _, bundle, head) = packed_pair(3);
    let victim = day_key(&world, RECIPIENTS);
    for slot in 1..BUNDLED {
        let forged = altered(&world, &bundle.column, |column, secret| {
            let salt = bundle::salt(column);
            assert!(polynomial::fit(
                world.layout,
                column,
                [victim.tag_key()].into_iter()
            ));
            let record = &mut column[bundle::record_range(WIDTH, slot).unwrap()];
            record.copy_from_slice(&bundle::pad(&victim, &salt, slot).0);
            xor(record, &secret.0);
        });
        world.publish([&forged[..], &head.column].concat());
        assert_eq!(
            world.members[RECIPIENTS].contact.pending(),
            slot,
            "it does open"
        );
    }
    world.publish(joined(&[bundle, head]));
    assert_eq!(world.members[RECIPIENTS].inbox, []);
    assert_eq!(world.members[0].inbox.len(), 1);
}

#[test]
fn only_the_organizers_voucher_counts_and_only_as_a_shared_record() {
    let (mut world, _, bundle, _) = packed_pair(4);
    let key = bundle::open(&day_key(&world, 0), &bundle.column, 0)
        .unwrap()
        .key;
    let forged = Alert::new(content(2, "forged")).unwrap();
    let (device, stranger) = (world.device.clone(), SigningKey::from_bytes(&[9; 32]));
    for (signer, cohorts, shown) in [(&stranger, 1, 0), (&device, 0, 0), (&device, 1, 1)] {
        let plan = Plan::Signed {
            records: vec![(key.clone(), &[][..])],
            cohorts,
            link: None,
            data: forged.packed_message(world.layout),
        };
        let (voucher, _) = seal::column(signer, &[plan], world.layout, &mut world.rng);
        assert_eq!(
            world
                .shown_by(1, &[&bundle.column[..], &voucher].concat())
                .len(),
            shown
        );
    }
}

#[test]
fn a_bundle_gives_no_audience_key_and_opens_on_no_other_day_or_format() {
    let (mut world, _, bundle, head) = packed_pair(5);
    let message = CohortKey::generate(1, NOW_MS, &mut world.rng).message(Day::at(NOW_MS), 0);
    let plan = Plan::Signed {
        records: vec![(
            bundle::open(&day_key(&world, 0), &bundle.column, 0)
                .unwrap()
                .key,
            &[][..],
        )],
        cohorts: 1,
        link: None,
        data: &message,
    };
    let (voucher, _) = seal::column(&world.device, &[plan], world.layout, &mut world.rng);
    let both = [&bundle.column[..], &head.column].concat();
    assert_eq!(world.shown_by(0, &both).len(), 1);
    for (layout, days) in [(short(WIDTH), 0), (bundled(WIDTH), 1)] {
        (world.layout, world.time_ms) = (layout, NOW_MS + days * RATCHET_MS);
        assert_eq!(world.shown_by(0, &both), []);
    }
    world.time_ms = NOW_MS;
    world.publish([bundle.column, voucher].concat());
    assert_eq!(
        (world.members[0].contact.audience_keys(), world.shown()),
        (0, 0)
    );
}

#[test]
fn a_fellow_recipient_can_neither_read_nor_change_fields() {
    let mut world = World::of(6, 3, bundled(WIDTH));
    let values = ["q7#1", "q7#2", "q7#3"];
    let fields = values.map(|it| Fields::new(&[it]).unwrap());
    let alert = Alert::merged(&content(1, ""), &[Piece::Field(0)], &fields, world.layout);
    let recipients = (0..3).map(|it| (it as u64, &world.members[it].pair, &fields[it]));
    let alert = alert.unwrap().unwrap();
    world.packer.push_merged(&alert, Priority::Bulk, recipients);
    let [bundle, head] = world.pack_all().try_into().unwrap();
    let (own, salt) = (day_key(&world, 0), bundle::salt(&bundle.column));
    let at = fields_offset(3) + alert.field_bytes;
    let mut read = bundle.column[at..][..alert.field_bytes].to_vec();
    own.mask_fields(&salt, 1, &mut read);
    assert!(!read.ends_with(values[1].as_bytes()));
    for (flip, expected) in [(0, vec![content(1, values[1])]), (1, vec![])] {
        let mut column = bundle.column.clone();
        column[at + alert.field_bytes - 1] ^= flip;
        let secret = bundle::secret(&own, &column, 0).unwrap();
        bundle::finish(&mut column, &secret, [3, alert.field_bytes as u8]);
        assert_eq!(
            world.shown_by(1, &[&column[..], &head.column].concat()),
            expected
        );
    }
}

#[test]
fn no_count_or_length_in_a_trailer_makes_a_reader_panic() {
    let (world, _, bundle, _) = packed_pair(7);
    let (own, mut column) = (day_key(&world, 0), bundle.column);
    let secret = bundle::secret(&own, &column, 0).unwrap();
    let opens = |shape: &u16| {
        bundle::finish(&mut column, &secret, shape.to_be_bytes());
        bundle::open(&own, &column, 0).is_some()
    };
    let fits = |shape: &u16| {
        let [count, each] = shape.to_be_bytes().map(usize::from);
        count > 0 && count * (33 + 2 * each) <= 2 * (WIDTH + 1)
    };
    assert!((0..=u16::MAX).filter(opens).eq((0..=u16::MAX).filter(fits)));
}

#[test]
fn false_bundles_before_and_after_push_out_no_true_one_and_are_dropped_later() {
    let (mut world, sent, bundle, head) = packed_pair(8);
    world.members.truncate(2);
    let flood = false_bundles(&world, &bundle.column, 2 * MAX_PENDING + 1);
    let (before, rest) = flood.split_at(MAX_PENDING * WIDTH);
    let (after, last) = rest.split_at(MAX_PENDING * WIDTH);
    world.publish(before.into());
    world.save(bundle);
    (2..VOUCHER_PAGES).for_each(|_| _ = world.publish(Vec::new()));
    world.publish(after.into());
    assert_eq!(world.save(head).len(), RECIPIENTS);
    assert_eq!(world.members[1].inbox, [sent]);
    world.publish(last.into());
    assert_eq!(world.members[1].contact.pending(), 0);
}

#[test]
fn false_bundles_are_dropped_in_time_even_if_no_voucher_comes() {
    let (mut world, _, bundle, _) = packed_pair(13);
    world.members.truncate(2);
    let flood = false_bundles(&world, &bundle.column, MAX_PENDING + 1);
    let (early, late) = flood.split_at(MAX_PENDING * WIDTH);
    world.save(bundle);
    world.publish(early.into());
    (0..VOUCHER_PAGES).for_each(|_| _ = world.publish(Vec::new()));
    world.publish(late.into());
    assert_eq!(world.members[1].contact.pending(), 2);
}

#[test]
fn members_are_sent_again_only_if_a_reader_may_not_join_bundle_and_voucher() {
    for (bundle_is_first, most) in [(true, VOUCHER_PAGES), (false, LOOKBACK_PAGES)] {
        for gap in [most, most + 1] {
            let (mut world, _, bundle, head) = packed_pair(9);
            let (first, second) = if bundle_is_first {
                (bundle, head)
            } else {
                (head, bundle)
            };
            let mut saved = world.save(first).len();
            (1..gap).for_each(|_| _ = world.publish(Vec::new()));
            saved += world.save(second).len();
            assert_eq!(saved, if gap == most { RECIPIENTS } else { 1 });
            assert_eq!(saved + world.drain().len(), RECIPIENTS);
            assert!(
                world.members[..RECIPIENTS]
                    .iter()
                    .all(|it| !it.inbox.is_empty())
            );
        }
    }
}

#[test]
fn whichever_copy_of_a_bundle_is_published_it_is_saved_only_once_it_shows() {
    for (is_copy, saved) in [(false, RECIPIENTS), (true, 1)] {
        let (mut world, _, bundle, head) = packed_pair(10);
        let copy = world.copy(&bundle).unwrap();
        let bundle = if is_copy { copy } else { bundle };
        assert_eq!(world.save(head).len() + world.save(bundle).len(), saved);
        assert_eq!(world.shown(), saved);
        assert_eq!(saved + world.drain().len(), RECIPIENTS);
        assert_eq!(world.shown(), RECIPIENTS);
    }
}

#[test]
fn a_replayed_bundle_is_not_held_again() {
    let (mut world, _, bundle, head) = packed_pair(11);
    world.publish([&bundle.column[..], &head.column].concat());
    (0..LOOKBACK_PAGES + 1).for_each(|_| _ = world.publish(Vec::new()));
    world.publish(bundle.column);
    assert_eq!(
        (world.shown(), world.members[1].contact.pending()),
        (RECIPIENTS, 0)
    );
}

#[test]
fn a_long_list_takes_a_column_for_over_ten_members_unless_it_is_express() {
    for (priority, columns) in [(Priority::Bulk, 19), (Priority::Express, 25)] {
        let mut world = World::of(12, 196, bundled(WIDTH));
        world.push(&content(1, "At six"), priority, 0..196);
        assert_eq!(world.pack_all().len(), columns);
    }
}

#[test]
fn a_long_list_starts_to_arrive_at_once_and_a_bundle_could_show_only_once_its_voucher_is_signed() {
    let mut world = World::of(13, 60, bundled(WIDTH));
    world.push(&content(1, "At six"), Priority::Bulk, 0..60);
    let [head, bundle] = [(); 2].map(|()| world.pack().unwrap());
    let first = world.save(head).len();
    assert!(first > 0 && world.shown() == first);
    assert_eq!(world.packer.could_show(bundle.id).count(), 0);
    let voucher = world.pack_all().pop().unwrap();
    for packed in [bundle, voucher] {
        let tokens = HashSet::<_>::from_iter(world.packer.could_show(packed.id));
        assert!((first..first + BUNDLED).all(|it| tokens.contains(&(it as u64))));
    }
}
