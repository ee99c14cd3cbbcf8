//! Nothing is shown that the expected organizer did not send to this member.
//!
//! Each forger is given more than it could have, and each test has a control that is shown.

use curve25519_dalek::{EdwardsPoint, Scalar};

use super::*;
use crate::old::layout::{record_range, slot_offset};
use crate::old::proof::{Pad, Statement};
use crate::old::segment::{Name, Response, Segment, Signed, Tail};
use crate::pair::{Day, DayKey};
use crate::seal::Plan;
use crate::symmetric::{Salt, Secret, xor};

pub(super) fn day_key(world: &World, member: usize) -> DayKey {
    world.members[member].pair.ratchet.key(Day::at(NOW_MS))
}

/// All that a recipient can take from a column whose first segment has her record.
#[derive(Clone)]
pub(super) struct Opened {
    layout: Layout,
    pub salt: Salt,
    tags: Vec<u8>,
    pub name: Name,
    pub pads: Vec<Pad>,
    pub segment: Signed,
    pub response: Response,
}

impl Opened {
    pub fn new(key: &DayKey, column: &[u8], slot: usize) -> Self {
        let layout = layouts()
            .into_iter()
            .find(|it| it.column_bytes == column.len())
            .unwrap();
        let salt = *column.first_chunk().unwrap();
        let name =
            open::unmask_record(layout, column, slot, &key.derive("record", &salt, slot)).unwrap();
        let plain = open::unmask(&name, column).unwrap();
        let found =
            (1..).find_map(
                |slots| match Segment::read(layout, &plain, slot_offset(slots))? {
                    Segment::Signed(segment, response) => Some((segment, response)),
                    Segment::Tail(_) => None,
                },
            );
        let (segment, response) = found.unwrap();
        let pad = |slot| open::unmask_record(layout, column, slot, &name).unwrap();
        Self {
            layout,
            salt,
            tags: column[8..slot_offset(segment.slots.end)].to_vec(),
            pads: segment.slots.clone().map(pad).collect(),
            name,
            segment,
            response,
        }
    }

    /// Puts the tag and the pad of `key` in `slot`.
    pub fn address(&mut self, key: &DayKey, slot: usize) {
        self.pads[slot] = key.derive("record", &self.salt, slot);
        self.tag(key, slot);
    }

    fn tag(&mut self, key: &DayKey, slot: usize) {
        let mut column = [&self.salt[..], &self.tags].concat();
        seal::write(
            &mut column,
            &self.salt,
            &key.tag_key(),
            slot_offset(slot),
            &[0; 2],
        );
        self.tags = column.split_off(8);
    }

    fn sign(&mut self, device: &SigningKey, rng: &mut ChaCha8Rng) {
        let statement = Statement {
            salt: &self.salt,
            segment: &self.segment,
            pads: &self.pads,
        };
        (self.name, self.response) = statement.prove(device, rng);
    }

    pub fn column(&self) -> Vec<u8> {
        let mut column = [&self.salt[..], &self.tags].concat();
        let offset = column.len();
        column.resize(self.layout.column_bytes, 0);
        let plain = [&self.segment.body()[..], &self.response].concat();
        seal::write(&mut column, &self.salt, &self.name, offset, &plain);
        for (slot, pad) in self.segment.slots.clone().zip(&self.pads) {
            let record = &mut column[record_range(self.layout, slot).unwrap()];
            record.copy_from_slice(&pad.0[..record.len()]);
            xor(record, &self.name.0);
        }
        column
    }
}

/// A one-column alert to the first members, as the first of them opens it.
pub(super) fn opened(world: &mut World, text: &str, members: usize) -> Opened {
    world.push(&content(1, text), Priority::Bulk, 0..members);
    let column = world.pack().unwrap().column;
    let opened = Opened::new(&day_key(world, 0), &column, 0);
    assert_eq!(world.shown_by(members - 1, &opened.column()).len(), 1);
    opened
}

#[test]
fn another_organizer_cannot_forge_even_with_the_pair_secret() {
    let mut world = World::new(1, 1, default_width());
    let mut forged = opened(&mut world, "true", 1);
    forged.segment.data = Alert::new(content(1, "forged"))
        .unwrap()
        .packed_message(world.layout)
        .to_vec();
    for (device, shown) in [
        (&*world.device.clone(), 1),
        (&SigningKey::from_bytes(&[6; 32]), 0),
    ] {
        forged.sign(device, &mut world.rng);
        assert_eq!(world.shown_by(0, &forged.column()).len(), shown);
    }
}

#[test]
fn notification_is_not_shown_as_another_organizers() {
    let mut world = World::new(2, 1, default_width());
    let column = opened(&mut world, "hello", 1).column();
    world.device = Arc::new(SigningKey::from_bytes(&[6; 32]));
    assert_eq!(world.shown_by(0, &column), []);
}

#[test]
fn no_flipped_bit_changes_what_is_shown() {
    for layout in layouts() {
        let mut world = World::of(3, 12, layout);
        let sent = content(1, &world.noise(default_width()));
        world.push(&sent, Priority::Bulk, 0..12);
        let columns = joined(&world.pack_all());
        let mut refused = 0;
        for at in 0..columns.len() {
            let mut altered = columns.clone();
            altered[at] ^= 1 << world.rng.random_range(0..8);
            match &world.shown_by(11, &altered)[..] {
                [] => refused += 1,
                shown => assert_eq!(shown, std::slice::from_ref(&sent), "byte {at}"),
            }
        }
        assert!(refused > 2 * layout.column_bytes);
    }
}

#[test]
fn replay_repeats_the_id_and_fails_on_another_day_or_salt() {
    let mut world = World::new(4, 1, default_width());
    let mut replay = opened(&mut world, "once", 1);
    world.publish(replay.column().repeat(2));
    assert_eq!(world.members[0].inbox, [content(1, "once")]);
    world.time_ms += RATCHET_MS;
    assert_eq!(world.shown_by(0, &replay.column()), []);
    world.time_ms = NOW_MS;
    replay.salt[0] ^= 1;
    replay.address(&day_key(&world, 0), 0);
    assert_eq!(world.shown_by(0, &replay.column()), []);
}

/// The forger holds the victim's pair secret, and so can make her tag and her pad.
#[test]
fn record_cannot_be_redirected_moved_or_added() {
    let mut world = World::new(5, 3, default_width());
    let (own, victim) = (opened(&mut world, "for two", 2), day_key(&world, 2));
    let mut redirected = own.clone();
    redirected.address(&victim, 0);
    // Here the record's bytes stay, and the name that the victim takes from them moves.
    let mut renamed = redirected.clone();
    let mut shift = own.pads[0].clone();
    xor(&mut shift.0, &redirected.pads[0].0);
    xor(&mut renamed.name.0, &shift.0);
    xor(&mut renamed.pads[1].0, &shift.0);
    let mut added = own.clone();
    added.segment.slots.end += 1;
    added.pads.push(shift);
    added.tags.extend([0; 2]);
    added.address(&victim, 2);
    for mut forged in [redirected, renamed, added] {
        assert_eq!(world.shown_by(2, &forged.column()), []);
        forged.sign(&world.device.clone(), &mut world.rng);
        assert_eq!(world.shown_by(2, &forged.column()).len(), 1);
    }
    let mut swapped = own;
    swapped.pads.swap(0, 1);
    swapped.address(&day_key(&world, 1), 0);
    assert_eq!(world.shown_by(1, &swapped.column()), []);
}

/// He learns the victim's tag and pad for that salt, and so can hand her any name.
#[test]
fn fellow_recipient_cannot_put_anything_under_the_victims_record() {
    let mut world = World::new(9, 2, default_width());
    let true_one = opened(&mut world, "Q7#z", 2);
    let changes: [fn(&mut Opened); 7] = [
        |it| *it.segment.data.last_mut().unwrap() ^= 1,
        |it| it.segment.link = Some(Secret([1; 16])),
        |it| it.segment.cohorts = 1,
        |it| it.segment.fields = vec![1, 1],
        |it| it.name.0[0] ^= 1,
        |it| it.pads[0].0[0] ^= 1,
        |it| {
            let mut carry = 1;
            for (byte, order_less_one) in it.response.iter_mut().zip((-Scalar::ONE).to_bytes()) {
                carry += u16::from(*byte) + u16::from(order_less_one);
                (*byte, carry) = (carry as u8, carry >> 8);
            }
        },
    ];
    only_the_true_one_shows(world, true_one, &changes);
}

pub(super) fn only_the_true_one_shows(
    mut world: World,
    true_one: Opened,
    changes: &[fn(&mut Opened)],
) {
    for change in changes {
        let mut forged = true_one.clone();
        change(&mut forged);
        world.publish(forged.column());
    }
    assert_eq!((world.shown(), world.members[1].contact.pending()), (0, 0));
    world.publish(true_one.column());
    assert_eq!(world.shown(), 2);
}

#[test]
fn holder_of_a_cohorts_key_cannot_pass_his_own_alert_to_the_cohort() {
    let mut world = World::new(11, 2, default_width());
    let key = world
        .cohort(1, 0..2)
        .day_key(Day::at(NOW_MS), &world.device.verifying_key());
    let mut forged = opened(&mut world, "for the first alone", 1);
    forged.address(&key, 0);
    for cohorts in [0, 1] {
        forged.segment.cohorts = cohorts;
        assert_eq!(world.shown_by(1, &forged.column()), []);
        let mut signed = forged.clone();
        signed.sign(&world.device.clone(), &mut world.rng);
        assert_eq!(world.shown_by(1, &signed.column()).len(), cohorts);
    }
    let Member { key, contact, .. } = &mut world.members[1];
    let digests = starts(world.layout, [&forged.column()[..]]);
    assert_eq!(
        contact.wants(key, &world.device.verifying_key(), &digests),
        [(0, Want::Cohort { likely: true })]
    );
}

#[test]
fn fellow_recipient_can_neither_change_nor_block_the_tails() {
    let mut world = World::new(6, 2, default_width());
    let sent = content(1, &world.noise(1200));
    world.push(&sent, Priority::Bulk, 0..2);
    let mut packed_columns = world.pack_all();
    let records = packed_columns.pop().unwrap();
    let key = Opened::new(&day_key(&world, 0), &records.column, 0)
        .segment
        .link
        .unwrap();
    let mut lies = Vec::new();
    for (packed, byte) in packed_columns.iter().cycle().zip(1..=255) {
        let plain = open::unmask(&key, &packed.column).unwrap();
        let Some(Segment::Tail(mut tail)) = Segment::read(world.layout, &plain, 8) else {
            panic!("he can read every tail");
        };
        match byte % 3 {
            0 => tail.data[0] ^= byte,
            1 => tail.link.0[0] ^= byte,
            _ => {
                tail = Tail {
                    linked: !tail.linked,
                    ..tail
                }
            }
        }
        let plan = Plan::Tail {
            key: &key,
            tail: &tail,
        };
        lies.extend(seal::column(&world.device, &[plan], world.layout, &mut world.rng).0);
    }
    let mut saved = world.save(records);
    for packed in packed_columns.into_iter().rev() {
        world.publish(lies.clone());
        assert_eq!(world.shown(), 0);
        saved.extend(world.save(packed));
    }
    assert_eq!(saved.len(), 2);
    assert_eq!(world.members[1].inbox, [sent]);
}

#[test]
fn fellow_recipient_cannot_change_the_head_that_a_later_record_links_to() {
    let mut world = World::new(12, 12, default_width());
    let head = opened(&mut world, "Q7#z", 1);
    world.push(&content(2, "Q8#z"), Priority::Bulk, 0..12);
    let [first, follower] = world.pack_all().try_into().unwrap();
    let true_one = Opened::new(&day_key(&world, 0), &first.column, 0);
    let mut altered = true_one.clone();
    *altered.segment.data.last_mut().unwrap() ^= 1;
    let other = Opened {
        name: true_one.name.clone(),
        ..head
    };
    let tail = Tail {
        link: Secret([0; 16]),
        linked: false,
        data: altered.segment.data.clone(),
    };
    let plan = Plan::Tail {
        key: &true_one.name,
        tail: &tail,
    };
    let (as_tail, _) = seal::column(&world.device, &[plan], world.layout, &mut world.rng);
    let page = [altered.column(), other.column(), as_tail, follower.column].concat();
    assert_eq!(world.shown_by(11, &page), []);
    assert_eq!(
        world.shown_by(11, &[page, first.column].concat()),
        [content(2, "Q8#z")]
    );
}

/// Two responses under one nonce would give a recipient the device key.
#[test]
fn stuck_generator_never_repeats_a_nonce() {
    let mut world = World::new(13, 2, default_width());
    let first = opened(&mut world, "text", 1);
    let commitment = |change: fn(&mut Opened)| {
        let mut it = first.clone();
        change(&mut it);
        it.sign(&world.device, &mut ChaCha8Rng::seed_from_u64(1));
        let blind = Scalar::from_bytes_mod_order(proof::blinds(&it.pads[0], &it.salt, 1)[0]);
        let folded = blind * Scalar::from(u128::from_le_bytes(it.name.0));
        let response = Scalar::from_bytes_mod_order(it.response);
        (EdwardsPoint::mul_base(&response) - world.device.verifying_key().to_edwards() * folded)
            .compress()
    };
    let changes: [fn(&mut Opened); 4] = [
        |it| it.salt[0] ^= 1,
        |it| it.pads[0].0[0] ^= 1,
        |it| it.segment.data[0] ^= 1,
        |it| it.segment.link = Some(Secret([0; 16])),
    ];
    assert_eq!(commitment(|_| {}), commitment(|_| {}));
    assert!(
        changes
            .into_iter()
            .all(|change| commitment(change) != commitment(|_| {}))
    );
}

#[test]
fn knowing_a_long_text_does_not_find_it_in_another_bucket() {
    let mut world = World::new(14, 1, default_width());
    let alert = Alert::new(content(1, &world.noise(400))).unwrap();
    let links = [(); 2].map(|()| {
        world.packer = Packer::new(world.device.clone(), world.layout);
        world
            .packer
            .push(&alert, Priority::Bulk, [(0, &world.members[0].pair)]);
        let records = world.pack_all().pop().unwrap().column;
        Opened::new(&day_key(&world, 0), &records, 0)
            .segment
            .link
            .unwrap()
    });
    assert_ne!(links[0], links[1]);
}

#[test]
fn every_notification_has_its_own_pseudonym() {
    let mut world = World::new(7, 12, default_width());
    let cohort = world.cohort(1, 0..12);
    world.push(&content(1, "first"), Priority::Bulk, 0..12);
    world.push_cohort(&Alert::new(content(2, "second")).unwrap(), &cohort, 0..12);
    let page = Columns::new(9, NOW_MS, world.layout, joined(&world.pack_all()).into());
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
    assert_eq!(keys.len(), 1 + 3 * 12);
}

#[test]
fn mutated_columns_and_messages_never_panic() {
    let mut world = World::new(8, 3, default_width());
    let sent = content(1, "Meet at the hall at 7. Собрание в семь. 七点开会。");
    world.push(&sent, Priority::Bulk, 0..3);
    let columns = joined(&world.pack_all());
    let message = Alert::new(sent.clone())
        .unwrap()
        .packed_message(world.layout)
        .to_vec();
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
    for round in 0..3000 {
        assert!(
            world
                .shown_by(0, &mutate(&columns))
                .iter()
                .all(|shown| *shown == sent)
        );
        let fields = (round % 2 == 0).then(|| mutate(&message));
        let decoded = Content::decode_long(&mutate(&message), fields.as_deref());
        assert!(decoded.is_none_or(|content| content.text.len() <= MAX_TEXT_BYTES));
    }
    let Member { key, contact, .. } = &mut world.members[0];
    let device = world.device.verifying_key();
    for column_bytes in [0, 1, 127, 128, 1024, 1025, usize::MAX] {
        for format in [RecordFormat::Long, RecordFormat::Short] {
            let layout = Layout {
                format,
                column_bytes,
            };
            let page = Columns::new(u64::MAX, u64::MAX, layout, columns.repeat(5).into());
            assert!(contact.scan(key, &device, &page, &[]).is_empty());
            let starts = Starts::new(0, NOW_MS, layout, columns[..7].to_vec().into());
            assert_eq!(contact.wants(key, &device, &starts), []);
        }
    }
}
