//! A cohort's record shows an alert early, and saves nothing.

use super::*;

fn alert(id: u64) -> Alert {
    Alert::new(content(id, "The meeting has moved to the school hall.")).unwrap()
}

#[test]
fn one_column_shows_whole_cohorts_and_only_own_records_save() {
    let mut world = World::new(1, 2 * COHORT_MEMBERS + 2);
    let cohorts = [0..64, 64..128].map(|members| (world.cohort(1, members.clone()), members));
    assert_eq!(world.shown(), 0, "a key is no notification");
    let alert = alert(1);
    for (key, members) in cohorts {
        world.push_cohort(&alert, &key, members);
    }
    world
        .writer
        .push(&alert, Priority::Bulk, [(128, &world.members[128].pair)]);
    let mut saved = world.step();
    assert_eq!(world.have(1), 129);
    assert_eq!(saved, [128, COHORT, COHORT].map(|it| (AlertId(1), it)));
    assert!(world.writer.queued().all(|it| it.1 == Role::Follow));
    saved.extend(world.drain());
    assert_eq!((saved.len(), world.have(1)), (2 + 129, 129));
    assert!(world.writer.is_empty());
}

#[test]
fn a_phone_without_the_key_loses_nothing_however_late_its_record_comes() {
    for gap in [0, LOOKBACK_PAGES - 1, LOOKBACK_PAGES, 3 * LOOKBACK_PAGES] {
        let mut world = World::new(2, 12);
        let key = world.cohort(1, 0..12);
        world.members[11].contact = Contact::new(world.members[11].pair.clone());
        world.push_cohort(&alert(1), &key, 0..12);
        let mut saved = world.step();
        assert_eq!(world.have(1), 11);
        for _ in 0..gap {
            world.publish(&[]);
        }
        saved.extend(world.drain());
        assert_eq!((saved.len(), world.have(1)), (1 + 12, 12));
    }
}

#[test]
fn a_cohort_whose_own_records_fit_beside_the_text_needs_no_record() {
    let mut world = World::new(3, 2);
    let key = world.cohort(1, 0..2);
    world.push_cohort(&alert(1), &key, 0..2);
    assert_eq!((world.step().len(), world.shown()), (2, 2));
    assert!(world.writer.is_empty());
}

#[test]
fn keys_go_last_and_alone() {
    let mut world = World::new(4, 3);
    let key = CohortKey::generate(1, NOW_MS, &mut world.rng);
    for index in 0..2 {
        world.writer.push_key(
            AlertId(7),
            &key,
            index,
            [(index as u64, &world.members[index].pair)],
        );
    }
    world.push(&content(1, "x"), Priority::Bulk, [2]);
    let columns = world.offer(2);
    assert_eq!(world.save(&columns[..1]), [(AlertId(1), 2)]);
    assert_eq!(world.members[0].contact.audience_keys(), 0);
    assert_eq!(world.drain(), [(AlertId(7), 0), (AlertId(7), 1)]);
    assert_eq!(
        (world.pages.len(), world.members[0].contact.audience_keys()),
        (3, 1)
    );
}

#[test]
fn keys_survive_storage_ratchet_daily_and_expire() {
    let mut world = World::new(5, 12);
    let mut key = world.cohort(1, 0..12);
    world
        .writer
        .push_cohort(&alert(0), Priority::Bulk, COHORT, &key, 12);
    let first_day = world.offer(1);
    world.writer.cancel(AlertId(0));
    world.members.truncate(1);
    assert_eq!(world.shown_by(0, &first_day).len(), 1);
    for day in 1..=u64::from(KEY_DAYS) + 1 {
        world.time_ms = NOW_MS + day * RATCHET_MS;
        key.forget_before(world.time_ms);
        let contact = &mut world.members[0].contact;
        contact.forget_before(Era::FIRST, world.time_ms);
        *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
        world
            .writer
            .push_cohort(&alert(day), Priority::Bulk, COHORT, &key, 12);
        assert_eq!(world.drain(), [(AlertId(day), COHORT)]);
        assert_eq!(world.have(day), usize::from(day <= KEY_DAYS.into()));
        world.time_ms = NOW_MS;
        assert_eq!(
            world.shown_by(0, &first_day),
            [],
            "a stolen phone opens no earlier day"
        );
    }
}

#[test]
fn outdated_keys_of_twenty_groups_push_out_no_live_key() {
    let mut world = World::new(8, 1);
    let mut live = vec![world.cohort(0, 0..1)];
    for _ in 0..3 {
        live.truncate(1);
        live.extend((1..=20).map(|label| world.cohort(label, 0..1)));
    }
    for (id, key) in (0..).zip(&live) {
        world
            .writer
            .push_cohort(&alert(id), Priority::Bulk, COHORT, key, 1);
        world.drain();
        assert_eq!(world.have(id), 1, "audience {id}");
    }
}

#[test]
fn a_phone_keeps_the_newest_two_keys_of_an_audience_and_a_bounded_number_in_all() {
    let mut world = World::new(6, 1);
    let keys = [(); 4].map(|()| world.cohort(1, 0..1));
    for page in world.pages.clone() {
        let Member { key, contact, .. } = &mut world.members[0];
        assert_eq!(
            contact.scan(key, &world.device.verifying_key(), &page, &[]),
            []
        );
    }
    for (id, key) in (0..).zip(&keys) {
        world
            .writer
            .push_cohort(&alert(id), Priority::Bulk, COHORT, key, 1);
        world.drain();
        assert_eq!(world.have(id), usize::from(id >= 2));
    }
    for label in 2..50 {
        world.cohort(label, 0..1);
    }
    assert_eq!(world.members[0].contact.audience_keys(), MAX_HELD_KEYS);
}

#[test]
fn a_cohorts_record_that_lacks_its_text_is_never_counted_as_waiting() {
    let mut world = World::new(7, 12).spaced(200);
    let key = world.cohort(1, 0..12);
    let long = Alert::new(content(1, &world.noise(280))).unwrap();
    world.push_cohort(&long, &key, 0..12);
    world.step();
    assert_eq!((world.members[11].contact.pending(), world.have(1)), (0, 0));
    world.step();
    assert_eq!(world.have(1), 12);
}

#[test]
fn former_member_sees_nothing_of_the_cohort_that_replaced_his() {
    let mut world = World::new(2, 20);
    world.cohort(1, 0..20);
    let key = world.cohort(1, 1..20);
    world.push_cohort(&alert(1), &key, 1..20);
    world.drain();
    assert_eq!(
        (world.members[0].contact.audience_keys(), world.have(1)),
        (1, 19)
    );
    assert_eq!(world.members[0].inbox, []);
}

/// A pair's day key needs the new device's secret. A cohort's needs only its public key, so the
/// agent must discard every cohort when the device changes.
#[test]
fn a_new_device_does_not_by_itself_shut_a_thief_out_of_a_cohort() {
    let mut world = World::new(3, 20);
    let stolen = world.cohort(1, 0..20);
    world.device = Arc::new(SigningKey::from_bytes(&[6; 32]));
    world.writer = Writer::new(world.device.clone(), world.layout);
    world.members[0].key = MemberKey::generate(&mut world.rng);
    world.push_cohort(&alert(1), &stolen, 0..20);
    world.drain();
    assert_eq!([0, 1].map(|it| world.members[it].inbox.len()), [1, 2]);
}

/// In a surge, following records wait until all texts have gone.
#[test]
fn after_a_lost_round_no_cohort_waits_for_following_records() {
    let mut world = World::new(5, 48);
    let cohorts = [0, 8, 16, 24, 32, 40].map(|it| (world.cohort(1, it..it + 8), it..it + 8));
    let alert = Alert::new(content(1, &world.noise(120))).unwrap();
    for (key, members) in cohorts {
        world.push_cohort(&alert, &key, members);
    }
    let columns = world.offer(3);
    world.save(&columns[1..]);
    (0..2).for_each(|_| _ = world.step());
    assert_eq!(world.have(1), 48);
}
