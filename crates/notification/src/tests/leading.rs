//! Forgeries of a leading segment, whose salt is half of its commitment and whose name is a pad.

use std::collections::HashSet;

use super::attacks::{Opened, day_key, only_the_true_one_shows, opened};
use super::*;
use crate::old::proof::{Lead, Statement};
use crate::seal::Plan;
use crate::symmetric::{Secret, xor};

fn world(seed: u64, members: usize) -> World {
    World::of(seed, members, layouts()[1])
}

#[test]
fn a_fellow_recipient_can_change_nothing_in_it() {
    let mut world = world(1, 2);
    let true_one = opened(&mut world, "Q7#z", 2);
    let changes: [fn(&mut Opened); 8] = [
        |it| *it.segment.data.last_mut().unwrap() ^= 1,
        |it| it.segment.link = Some(Secret([1; 16])),
        |it| it.segment.cohorts = 1,
        |it| it.segment.fields = vec![1, 1],
        |it| it.segment.commitment = it.segment.commitment.map(|it| it.map(|byte| !byte)),
        |it| it.name.0[0] ^= 1,
        |it| it.response[0] ^= 1,
        |it| {
            it.segment.slots.end -= 1;
            it.pads.pop();
        },
    ];
    only_the_true_one_shows(world, true_one, &changes);
}

/// The forger holds the victim's pair secret. In slot 0 her pad is the name, so he masks it all again.
#[test]
fn it_cannot_be_redirected_to_either_slot_or_to_another_salt() {
    let mut world = world(2, 3);
    let (own, victim) = (opened(&mut world, "for two", 2), day_key(&world, 2));
    for slot in 0..2 {
        let mut forged = own.clone();
        forged.address(&victim, slot);
        forged.name = forged.pads[0].clone();
        assert_eq!(world.shown_by(2, &forged.column()), []);
        // Here the other record's bytes stay.
        xor(&mut forged.pads[1 - slot].0, &own.pads[slot].0);
        let shift = forged.pads[slot].clone();
        xor(&mut forged.pads[1 - slot].0, &shift.0);
        forged.name = forged.pads[0].clone();
        assert_eq!(world.shown_by(2, &forged.column()), []);
    }
    let mut moved = own;
    moved.salt[0] ^= 1;
    (0..2).for_each(|slot| moved.address(&day_key(&world, slot), slot));
    moved.name = moved.pads[0].clone();
    assert_eq!(world.shown_by(0, &moved.column()), []);
}

#[test]
fn only_the_organizer_can_sign_it_and_not_in_the_other_form() {
    let mut world = world(3, 1);
    let true_one = opened(&mut world, "true", 1);
    let (device, stranger) = (world.device.clone(), SigningKey::from_bytes(&[6; 32]));
    for (signer, leads, shown) in [
        (&stranger, true, 0),
        (&device, false, 0),
        (&device, true, 1),
    ] {
        let (mut it, lead) = (true_one.clone(), Lead::new(signer, b"", &mut world.rng));
        (it.salt, it.segment.commitment) = (lead.salt, Some(lead.commitment));
        it.address(&day_key(&world, 0), 0);
        let statement = Statement {
            salt: &it.salt,
            segment: &it.segment,
            pads: &it.pads,
        };
        it.response = match leads {
            true => statement.prove_leading(signer, lead).1,
            false => statement.prove(signer, &mut world.rng).1,
        };
        it.name = it.pads[0].clone();
        assert_eq!(world.shown_by(0, &it.column()).len(), shown);
    }
}

/// A link to it is a pad and not a hash, so another of the organizer's heads must not pass for it.
#[test]
fn no_other_head_answers_a_link_to_it() {
    let mut world = world(4, 10);
    let other = opened(&mut world, "Q7#z", 2);
    world.push(&content(2, "Q8#z"), Priority::Bulk, 0..10);
    let [head, follower] = world.pack_all().try_into().unwrap();
    let true_one = Opened::new(&day_key(&world, 0), &head.column, 0);
    let (mut altered, mut renamed) = (true_one.clone(), other);
    *altered.segment.data.last_mut().unwrap() ^= 1;
    renamed.name = true_one.name;
    let page = [altered.column(), renamed.column(), follower.column].concat();
    assert_eq!(world.shown_by(9, &page), []);
    assert_eq!(
        world.shown_by(9, &[page, head.column].concat()),
        [content(2, "Q8#z")]
    );
}

/// The nonce is drawn before the statement, and two responses under one would give away the device key.
#[test]
fn a_stuck_generator_repeats_no_commitment_for_another_statement() {
    let world = world(5, 2);
    let keys = [0, 1].map(|member| day_key(&world, member));
    type Case = (
        &'static [usize],
        &'static [u8],
        usize,
        Option<u8>,
        &'static [u8],
    );
    let cases: [Case; 9] = [
        (&[0], b"", 0, None, b"a"),
        (&[0], b"", 0, None, b"b"),
        (&[1], b"", 0, None, b"a"),
        (&[0, 1], b"", 0, None, b"a"),
        (&[1, 0], b"", 0, None, b"a"),
        (&[0], b"f", 0, None, b"a"),
        (&[0], b"", 1, None, b"a"),
        (&[0], b"", 0, Some(0), b"a"),
        (&[0], b"", 0, Some(1), b"a"),
    ];
    let salts = cases
        .iter()
        .chain(&cases)
        .map(|&(to, fields, cohorts, link, data)| {
            let plan = Plan::Signed {
                records: to.iter().map(|it| (keys[*it].clone(), fields)).collect(),
                cohorts,
                link: link.map(|it| Secret([it; 16])),
                data,
            };
            let stuck = &mut ChaCha8Rng::seed_from_u64(1);
            seal::column(&world.device, &[plan], world.layout, stuck).0[..8].to_vec()
        });
    assert_eq!(HashSet::<_>::from_iter(salts).len(), cases.len());
}
