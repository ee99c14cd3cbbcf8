//! Nothing is shown that the expected organizer did not send to this member, and nothing that is saved is hidden.
//!
//! Each forger is given more than he could have, and each test has a control that is shown.

use std::collections::HashSet;

use curve25519_dalek::Scalar;

use super::forged::{Forged, day_key, first_in, name_in};
use super::*;
use crate::pair::Day;
use crate::stream::column::{self, Back, SALT_BYTES, prefix};
use crate::stream::proof::Commitment;
use crate::symmetric::{Secret, xor};

fn stored_bytes(member: &Member) -> usize {
    postcard::to_stdvec(&member.contact).unwrap().len()
}

#[test]
fn another_organizer_cannot_forge_even_with_the_pair_secret() {
    for cell in [0, 1] {
        let mut world = World::new(1, 1);
        let mut forged = Forged::of_alert(&mut world, "true", 1, cell);
        forged.set_message(Alert::new(content(1, "forged")).unwrap().message());
        for (device, shown) in [(&*world.device, 1), (&SigningKey::from_bytes(&[6; 32]), 0)] {
            forged.salt = Commitment::new(device, &Secret([0; 32])).salt();
            forged.address(&day_key(&world, 0), 0);
            assert_eq!(
                world.shown_by(0, &forged.signed(device).page()).len(),
                shown
            );
        }
    }
}

#[test]
fn notification_is_not_shown_as_another_organizers() {
    let mut world = World::new(2, 1);
    let page = Forged::of_alert(&mut world, "hello", 1, 1).page();
    world.device = Arc::new(SigningKey::from_bytes(&[6; 32]));
    assert_eq!(world.shown_by(0, &page), []);
}

#[test]
fn no_flipped_bit_changes_what_is_shown() {
    for gap in [1, 49] {
        let mut world = World::new(3, 16).spaced(gap);
        let sent = content(1, &world.noise(500));
        world.push(&sent, Priority::Bulk, 0..16);
        let (columns, width) = (world.offer(9), world.layout.column_bytes);
        assert_eq!(world.shown_by(15, &columns), std::slice::from_ref(&sent));
        for at in 0..columns.len() * width {
            let mut altered = columns.clone();
            altered[at / width][at % width] ^= 1 << world.rng.random_range(0..8);
            let shown = world.shown_by(15, &altered);
            let may_be_filler = at > (columns.len() - 1) * width + SALT_BYTES;
            assert!(
                shown.iter().all(|it| *it == sent && may_be_filler),
                "byte {at}"
            );
        }
    }
}

#[test]
fn replay_repeats_the_id_and_fails_on_another_day_or_salt() {
    for cell in [0, 1] {
        let mut world = World::new(4, 2);
        let mut replay = Forged::of_alert(&mut world, "once", 2, cell);
        world.publish(&[replay.page(), replay.page()].concat());
        assert_eq!(world.members[1].inbox, [content(1, "once")]);
        world.time_ms += RATCHET_MS;
        assert_eq!(world.shown_by(1, &replay.page()), []);
        world.time_ms = NOW_MS;
        replay.salt[0] ^= 1;
        replay.address(&day_key(&world, 1), 1);
        assert_eq!(world.shown_by(1, &replay.page()), []);
        assert_eq!(
            world
                .shown_by(1, &replay.signed(&world.device).page())
                .len(),
            cell,
            "a salt that leads must be part of the proof"
        );
    }
}

/// The forger holds the victim's pair secret, and so can make her records.
#[test]
fn record_cannot_be_redirected_moved_or_added() {
    for cell in [0, 1] {
        let mut world = World::new(5, 4);
        let own = Forged::of_alert(&mut world, "for three", 3, cell);
        for (victim, nth) in [(3, 0), (3, 1), (3, 3), (1, 2), (1, 0)] {
            let mut forged = own.clone();
            forged.shape.records = own.records.len().max(nth + 1);
            forged
                .records
                .resize(forged.shape.records, Default::default());
            forged.address(&day_key(&world, victim), nth);
            assert_eq!(world.shown_by(victim, &forged.page()), []);
            assert_ne!(
                world.shown_by(victim, &forged.signed(&world.device).page()),
                []
            );
        }
    }
}

#[test]
fn fellow_recipient_cannot_put_anything_under_the_victims_record() {
    for cell in [0, 1] {
        let mut world = World::new(9, 3);
        let true_one = Forged::of_alert(&mut world, "Q7#z 8f3ak2zq 91xx0c7d", 3, cell);
        let changes: [fn(&mut Forged); 10] = [
            |it| *it.body.last_mut().unwrap() ^= 1,
            |it| (it.shape.has_rest, it.shape.message_bytes) = (true, it.body.len() - 18),
            |it| (it.shape.field_bytes, it.shape.message_bytes) = (1, it.body.len() - 3),
            |it| it.shape.cohorts = 1,
            |it| it.name.0[0] ^= 1,
            |it| it.records[2][0] ^= 1,
            |it| it.records.swap(1, 2),
            |it| it.proof[0] ^= 1,
            |it| it.proof[32] ^= 1,
            |it| {
                let mut carry = 1;
                for (byte, order_less_one) in it.proof.iter_mut().zip((-Scalar::ONE).to_bytes()) {
                    carry += u16::from(*byte) + u16::from(order_less_one);
                    (*byte, carry) = (carry as u8, carry >> 8);
                }
            },
        ];
        for change in changes {
            let mut forged = true_one.clone();
            change(&mut forged);
            world.publish(&forged.page());
        }
        assert_eq!((world.shown(), world.members[1].contact.pending()), (0, 0));
        world.publish(&true_one.page());
        assert_eq!(world.shown(), 3);
    }
}

/// He shifts her record and the name alike, which would work if a record were only a pad XOR a name.
#[test]
fn fellow_recipient_cannot_have_the_victim_watch_for_names_of_his_own() {
    let mut world = World::new(10, 2);
    let true_one = Forged::of_alert(&mut world, "for two", 2, 1);
    for has_her_key in [false, true] {
        let before = stored_bytes(&world.members[1]);
        for bit in 0..120 {
            let mut forged = true_one.clone();
            forged.name.0[bit / 8] ^= 1 << (bit % 8);
            forged.records[1][bit / 8] ^= 1 << (bit % 8);
            if has_her_key {
                forged.address(&day_key(&world, 1), 1);
            }
            world.publish(&forged.page());
        }
        assert_eq!(stored_bytes(&world.members[1]) > before, has_her_key);
    }
}

#[test]
fn a_lying_organizer_fills_a_bounded_store_that_empties_by_itself() {
    let mut world = World::new(15, 1);
    let (key, empty) = (day_key(&world, 0), stored_bytes(&world.members[0]));
    let key = crate::stream::record::RecordKey::to_seal(&key);
    for _ in 0..3 * LOOKBACK_PAGES {
        let name = Secret::generate(&mut world.rng);
        let salt = column::signed_salt(&name, world.rng.random());
        let records = (0..world.layout.cells()).flat_map(|it| key.seal(&salt, it, &name));
        world.publish(&[salt.into_iter().chain(records).collect()]);
    }
    assert!((40_000..60_000).contains(&stored_bytes(&world.members[0])));
    (0..=LOOKBACK_PAGES).for_each(|_| _ = world.publish(&[]));
    assert_eq!(stored_bytes(&world.members[0]), empty);
}

#[test]
fn holder_of_a_cohorts_key_cannot_pass_his_own_alert_to_the_cohort() {
    for cell in [0, 1] {
        let mut world = World::new(11, 2);
        let key = world
            .cohort(1, 0..2)
            .day_key(Day::at(NOW_MS), &world.device.verifying_key());
        let mut forged = Forged::of_alert(&mut world, "for the first alone", 1, cell);
        forged.address(&key, 0);
        for cohorts in [0, 1] {
            forged.shape.cohorts = cohorts;
            assert_eq!(world.shown_by(1, &forged.page()), []);
            assert_eq!(
                world
                    .shown_by(1, &forged.signed(&world.device).page())
                    .len(),
                cohorts
            );
        }
    }
}

#[test]
fn a_key_is_taken_only_from_her_own_record_under_the_organizers_proof() {
    for cell in [0, 1] {
        let mut world = World::new(16, 1);
        let shared = world
            .cohort(1, 0..1)
            .day_key(Day::at(NOW_MS), &world.device.verifying_key());
        let (own, new) = (
            day_key(&world, 0),
            CohortKey::generate(2, NOW_MS, &mut world.rng),
        );
        let (device, other) = (world.device.clone(), SigningKey::from_bytes(&[6; 32]));
        let mut forged = Forged::of_alert(&mut world, "text", 1, cell);
        let cases = [
            (&shared, 1, &*device, 0, 1),
            (&own, 0, &other, 0, 1),
            (&own, 0, &device, 64, 1),
            (&own, 0, &device, 63, 2),
        ];
        for (key, cohorts, signer, position, held) in cases {
            forged.shape.cohorts = cohorts;
            forged.set_message(&new.message(Day::at(NOW_MS), position));
            forged.address(key, 0);
            world.publish(&forged.signed(signer).page());
            assert_eq!(
                (world.members[0].contact.audience_keys(), world.shown()),
                (held, 0)
            );
        }
    }
}

/// The leader sees each column before its page. Before and after it, he publishes the fellow recipient's fakes.
#[test]
fn fellow_recipient_and_leader_can_neither_change_nor_block_a_long_run() {
    for (gap, members) in [(1, 30), (49, 20), (200, 5)] {
        let mut world = World::new(6, members).spaced(gap);
        let sent = content(1, &world.noise(1200));
        world.push(&sent, Priority::Bulk, 0..members);
        let (mut name, mut previous, mut saved) = (None, Vec::<Vec<u8>>::new(), 0);
        while !world.writer.is_empty() {
            let real = world.offer(1).remove(0);
            let first = || day_key(&world, first_in(&world, &real));
            let name = name.get_or_insert_with(|| name_in(&first(), &real));
            let altered = |at: usize| [&real[..at], &[!real[at]], &real[at + 1..]].concat();
            let mut fakes = Vec::from_iter((SALT_BYTES..40).step_by(3).map(altered));
            // These follow the true previous column and its fakes, under salts of their own.
            for (before, mut fake) in previous.iter().rev().zip(fakes.clone()) {
                let salt = Back::salt(name, &column::digest(before), world.rng.random());
                for salt in [&prefix(&real), &salt] {
                    xor(
                        &mut fake[SALT_BYTES..],
                        &column::key_stream(name, salt, real.len()),
                    );
                }
                fakes.push([&salt, &fake[SALT_BYTES..]].concat());
            }
            world.publish(&fakes);
            assert_eq!(world.shown(), 0);
            saved += world.save(std::slice::from_ref(&real)).len();
            world.publish(&fakes);
            previous = [fakes, vec![real]].concat();
        }
        assert_eq!(saved, members);
        assert!(
            world
                .members
                .iter()
                .all(|it| it.inbox == std::slice::from_ref(&sent))
        );
    }
}

#[test]
fn replays_after_a_restart_push_out_no_run_that_waits_for_its_rest() {
    let mut world = World::new(12, 1).spaced(200);
    let mut firsts = Vec::new();
    for id in 0..=300 {
        let sent = content(id, &world.noise(250));
        world.push(&sent, Priority::Bulk, [0]);
        let first = world.offer(1);
        world.save(&first);
        if id == 300 {
            world.members[0].restart();
            world.publish(&firsts);
        }
        assert_eq!(world.members[0].contact.pending(), 1);
        firsts.extend(first);
        world.drain();
    }
    assert_eq!(world.shown(), 301);
}

#[test]
fn the_true_column_shows_everything_after_a_copy_with_any_byte_spoiled() {
    let mut world = World::new(1, 1);
    world.push(&content(1, "a"), Priority::Bulk, [0]);
    world.push(&content(2, "b"), Priority::Bulk, [0]);
    let (page, member, mut partly_opened) = (world.offer(1), world.members[0].clone(), 0);
    for byte in 0..world.layout.column_bytes {
        let mut spoiled = page.clone();
        (spoiled[0][byte], world.members[0]) = (page[0][byte] ^ 1, member.clone());
        world.publish(&spoiled);
        partly_opened += usize::from(world.shown() == 1);
        world.publish(&page);
        assert_eq!((world.have(1), world.have(2)), (1, 1), "byte {byte}");
    }
    assert!(partly_opened > 32);
}

/// Two responses under one nonce would give a recipient the device key.
#[test]
fn stuck_generator_never_repeats_a_nonce() {
    let mut world = World::new(13, 2);
    let (first, device) = (Forged::of_alert(&mut world, "text", 2, 1), &*world.device);
    let commitment = |change: fn(&mut Forged)| {
        let mut it = first.clone();
        change(&mut it);
        it.statement(device)
            .prove(device, &mut ChaCha8Rng::seed_from_u64(1))[32..]
            .to_vec()
    };
    let changes: [fn(&mut Forged); 6] = [
        |_| {},
        |it| it.salt[0] ^= 1,
        |it| it.name.0[0] ^= 1,
        |it| it.records[1][0] ^= 1,
        |it| it.body[0] ^= 1,
        |it| it.shape.cohorts = 1,
    ];
    assert_eq!(commitment(|_| {}), commitment(|_| {}));
    assert_eq!(HashSet::from(changes.map(commitment)).len(), changes.len());
}

#[test]
fn every_notification_has_its_own_pseudonym() {
    let mut world = World::new(7, 12);
    let cohort = world.cohort(1, 0..12);
    world.push(&content(1, "first"), Priority::Bulk, 0..12);
    world.push_cohort(&Alert::new(content(2, "second")).unwrap(), &cohort, 0..12);
    let page = Columns::new(9, NOW_MS, world.layout, world.offer(9).concat().into());
    let device = world.device.verifying_key();
    let mut keys = HashSet::from([device.to_bytes()]);
    for Member { key, contact, .. } in &mut world.members {
        keys.extend(
            contact
                .scan(key, &device, &page, &[])
                .iter()
                .map(Verified::pseudonym),
        );
    }
    assert_eq!(keys.len(), 1 + 3 * 12);
}

#[test]
fn a_recipient_cannot_unmask_another_alert_in_her_column() {
    let mut world = World::new(14, 2);
    let sent = [content(1, "for the first"), content(2, "for the second")];
    (0..2).for_each(|it| world.push(&sent[it], Priority::Bulk, [it]));
    let column = world.offer(1).remove(0);
    let mut plain = column::key_stream(
        &name_in(&day_key(&world, 0), &column),
        &prefix(&column),
        column.len(),
    );
    xor(&mut plain, &column[SALT_BYTES..]);
    let is_seen = |it: Content| {
        let alert = Alert::new(it).unwrap();
        plain
            .windows(alert.message().len())
            .any(|it| it == alert.message())
    };
    assert_eq!(world.shown_by(1, &[column]), sent[1..]);
    assert_eq!(sent.map(is_seen), [true, false]);
}

#[test]
fn mutated_columns_shapes_and_messages_never_panic() {
    let mut world = World::new(8, 3);
    let sent = content(1, "Meet at the hall at 7. Собрание в семь. 七点开会。");
    let true_one = Forged::of_alert(&mut world, &sent.text, 3, 1);
    let ([column], mut rng) = (true_one.page(), world.rng.clone());
    let mut mutate = |bytes: &[u8]| {
        let mut bytes = bytes.to_vec();
        for _ in 0..rng.random_range(1..4) {
            let at = rng.random_range(0..bytes.len().min(40));
            bytes[at] = rng.random();
        }
        bytes.truncate(rng.random_range(0..bytes.len() * 8));
        bytes
    };
    for round in 0..3000 {
        assert!(
            world
                .shown_by(0, &[mutate(&column)])
                .iter()
                .all(|it| *it == sent)
        );
        let mut lie = true_one.clone();
        lie.set_message(&mutate(&true_one.body));
        (lie.shape.field_bytes, lie.shape.has_rest) = (round % 2 * 4, round % 5 == 0);
        let taken = 3 * lie.shape.field_bytes + 18 * usize::from(lie.shape.has_rest);
        lie.shape.message_bytes = lie.body.len().saturating_sub(taken);
        let shown = world.shown_by(0, &lie.signed(&world.device).page());
        assert!(shown.iter().all(|it| it.text.len() <= MAX_TEXT_BYTES));
    }
    let (device, Member { key, contact, .. }) =
        (world.device.verifying_key(), &mut world.members[0]);
    for column_bytes in [0, 1, 127, 128, 1024, 1025, usize::MAX] {
        for format in (1..=4).flat_map(RecordFormat::try_from) {
            let layout = Layout {
                format,
                column_bytes,
            };
            let page = Columns::new(u64::MAX, u64::MAX, layout, column.repeat(9).into());
            assert!(contact.scan(key, &device, &page, &[]).is_empty());
        }
    }
}
