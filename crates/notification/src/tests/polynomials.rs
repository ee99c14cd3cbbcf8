//! A bundle's polynomial finds every member, few others, and shows nothing without a key.

use std::collections::HashSet;

use super::attacks::day_key;
use super::bundles::packed_pair;
use super::*;
use crate::layout::WIDTHS;
use crate::old::layout::NONCE_BYTES;
use crate::pair::DayKey;
use crate::seal::Plan;
use crate::symmetric::Secret;

fn keys(count: usize, rng: &mut ChaCha8Rng) -> Vec<DayKey> {
    Vec::from_iter((0..count).map(|_| DayKey(Secret::generate(rng))))
}

fn sealed(layout: Layout, keys: &[DayKey], fields: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let plan = Plan::Bundle {
        records: Vec::from_iter(keys.iter().map(|key| (key.clone(), fields))),
        message: b"",
    };
    seal::column(&SigningKey::from_bytes(&[1; 32]), &[plan], layout, rng).0
}

#[test]
fn a_digest_of_the_default_width_is_24_bytes_for_12_members_or_8_slots() {
    let layout = bundled(204);
    let bundled = bundle::capacity(layout, 0);
    assert_eq!(
        (layout.digest_bytes(), bundled, layout.slots()),
        (24, 12, 8)
    );
}

#[test]
fn every_member_finds_and_opens_her_bundle_at_any_width_and_fill() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for layout in WIDTHS.map(bundled) {
        for field_bytes in [0, rng.random_range(1..40)] {
            let most = bundle::capacity(layout, field_bytes);
            let count = [most, rng.random_range(1..=most)][rng.random_range(0..2)];
            let (keys, fields) = (keys(count, rng), vec![7; field_bytes]);
            let column = sealed(layout, &keys, &fields, rng);
            let digest = starts(layout, [&column[..]]);
            for (slot, key) in keys.iter().enumerate() {
                assert_eq!(digest.tags.polynomials.matches(&key.tag_key()), [0]);
                let claimed = bundle::open(key, &column, slot).unwrap();
                assert_eq!(claimed.fields.unwrap_or_default(), fields);
            }
        }
    }
}

/// About 16 of these need a second nonce.
#[test]
fn the_same_twelve_are_found_in_every_place_of_a_long_page() {
    let (layout, rng) = (bundled(204), &mut ChaCha8Rng::seed_from_u64(2));
    let keys = keys(12, rng);
    let columns = Vec::from_iter((0..1000).map(|_| sealed(layout, &keys, &[], rng)));
    let page = starts(layout, columns.iter().map(Vec::as_slice));
    for key in &keys {
        let matches = page.tags.polynomials.matches(&key.tag_key());
        assert!(matches.into_iter().eq(0..1000));
    }
}

#[test]
fn a_generator_that_repeats_itself_gets_past_a_nonce_that_does_not_fit() {
    let (layout, rng) = (bundled(1024), &mut ChaCha8Rng::seed_from_u64(3));
    let (keys, mut failures) = (keys(32, rng), 0);
    for _ in 0..200 {
        let mut column = vec![0; layout.column_bytes];
        rng.fill(&mut column[..]);
        failures += u32::from(!polynomial::fit(
            layout,
            &mut column,
            keys.iter().map(DayKey::tag_key),
        ));
        let [first, second] = [(); 2].map(|()| sealed(layout, &keys, &[], &mut rng.clone()));
        assert_eq!(first, second);
    }
    assert!((10..40).contains(&failures), "{failures}");
}

#[test]
fn a_stranger_matches_one_column_in_4096_whether_it_is_a_bundle_cover_or_zeros() {
    let (layout, rng) = (bundled(204), &mut ChaCha8Rng::seed_from_u64(4));
    let (members, strangers) = (keys(12, rng), keys(4096, rng));
    for kind in 0..3 {
        let column = |_| match kind {
            0 => sealed(layout, &members, &[], rng),
            1 => rng.random::<[u8; 24]>().into(),
            _ => [&rng.random::<[u8; NONCE_BYTES]>()[..], &[0; 18]].concat(),
        };
        let columns = Vec::from_iter((0..400).map(column));
        let page = starts(layout, columns.iter().map(Vec::as_slice));
        let matches = |key: &DayKey| page.tags.polynomials.matches(&key.tag_key()).len();
        let matches: usize = strangers.iter().map(matches).sum();
        assert!((320..480).contains(&matches), "{kind}: {matches}");
    }
}

/// Interpolation must leave no structure, such as a coefficient that repeats or roots that two share.
#[test]
fn two_bundles_for_the_same_members_agree_in_no_more_points_than_random_polynomials() {
    let (layout, rng) = (bundled(204), &mut ChaCha8Rng::seed_from_u64(5));
    let keys = keys(12, rng);
    let roots = |difference: &[u8]| {
        let pairs = difference[NONCE_BYTES..24].as_chunks().0.iter().copied();
        let coefficients = Vec::from_iter(pairs.flat_map(galois::decode).map(|it| [it]));
        (0..4096)
            .filter(|&x| galois::Factor::new([x]).evaluate(&coefficients) == [0])
            .count()
    };
    let mut total = 0;
    for _ in 0..50 {
        let [mut first, mut second] = [(); 2].map(|()| sealed(layout, &keys, &[], rng));
        let mut difference = first.clone();
        symmetric::xor(&mut difference, &second);
        total += roots(&difference);

        // The control: under one nonce, six shared members show.
        second[..NONCE_BYTES].copy_from_slice(&first[..NONCE_BYTES]);
        assert!(polynomial::fit(
            layout,
            &mut second,
            keys[..6].iter().map(DayKey::tag_key)
        ));
        symmetric::xor(&mut first, &second);
        assert!(roots(&first) >= 6);
    }
    assert!((25..80).contains(&total), "{total}");
}

#[test]
fn bundles_that_share_a_nonce_still_share_no_pad() {
    let (world, _, bundle, _) = packed_pair(6);
    let secret = |end: u8| {
        let mut column = bundle.column.clone();
        column[197] = end;
        bundle::secret(&day_key(&world, 0), &column, 0).unwrap().0
    };
    assert_eq!(HashSet::<_>::from_iter((0..=255).map(secret)).len(), 256);
}

#[test]
fn a_light_reader_wants_her_bundle_until_its_voucher_is_verified_and_then_no_copy() {
    let (mut world, _, bundle, head) = packed_pair(7);
    let mut copy = starts(world.layout, [&bundle.column[..]]);
    copy.number = 9;
    let wants = |world: &mut World| {
        let Member { key, contact, .. } = &mut world.members[0];
        contact.wants(key, &world.device.verifying_key(), &copy)
    };
    world.save(bundle);
    assert_eq!(wants(&mut world), [(0, Want::Record { likely: false })]);
    world.save(head);
    assert_eq!(wants(&mut world), []);
}
