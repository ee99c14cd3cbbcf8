//! A cohort's record shows an alert early, and saves nothing.

use super::*;

fn alert(id: u64) -> Alert {
    Alert::new(content(id, "The meeting has moved to the school hall.")).unwrap()
}

fn have(world: &World, id: u64) -> usize {
    let has = |member: &&Member| member.inbox.iter().any(|it| it.id == AlertId(id));
    world.members.iter().filter(has).count()
}

#[test]
fn one_column_shows_whole_cohorts_and_only_own_records_save() {
    let mut world = World::new(1, 2 * COHORT_MEMBERS + 2, default_width());
    let cohorts = [0..64, 64..128].map(|members| (world.cohort(1, members.clone()), members));
    assert_eq!(world.shown(), 0, "a key is no notification");
    let alert = alert(1);
    for (key, members) in cohorts {
        world.push_cohort(&alert, &key, members);
    }
    world
        .packer
        .push(&alert, Priority::Bulk, [(128, &world.members[128].pair)]);
    let head = world.pack().unwrap();
    assert_eq!((head.role, head.worth), (Role::Show, 129.0));
    let mut saved = world.save(head);
    assert_eq!(have(&world, 1), 129);
    assert!(saved.len() < 10 && saved.contains(&(AlertId(1), 128)));
    for packed in world.pack_all() {
        assert_eq!(packed.role, Role::Follow);
        saved.extend(world.save(packed));
    }
    assert_eq!((saved.len(), have(&world, 1)), (2 + 129, 129));
    assert!(world.packer.is_empty());
}

#[test]
fn a_phone_without_the_key_loses_nothing_however_late_its_record_comes() {
    for gap in [0, LOOKBACK_PAGES - 1, LOOKBACK_PAGES, 3 * LOOKBACK_PAGES] {
        let mut world = World::new(2, 12, default_width());
        let key = world.cohort(1, 0..12);
        world.members[11].contact = Contact::new(world.members[11].pair.clone());
        world.push_cohort(&alert(1), &key, 0..12);
        let head = world.pack().unwrap();
        let (start, mut saved) = (world.pages.len() as u64, world.save(head));
        assert_eq!(have(&world, 1), 11);
        for _ in 0..gap {
            world.publish(Vec::new());
        }
        saved.extend(world.drain());
        assert_eq!((saved.len(), have(&world, 1)), (1 + 12, 12));
        let columns = world.pages.len() as u64 - start - gap;
        assert_eq!(
            columns > 2,
            gap >= LOOKBACK_PAGES,
            "the text goes again only if it must"
        );
    }
}

#[test]
fn a_cohort_whose_own_records_fit_beside_the_text_needs_no_record() {
    let mut world = World::new(3, 2, default_width());
    let key = world.cohort(1, 0..2);
    world.push_cohort(&alert(1), &key, 0..2);
    let [only] = world.pack_all().try_into().unwrap();
    assert_eq!(
        (only.role, world.save(only).len(), world.shown()),
        (Role::Show, 2, 2)
    );
}

#[test]
fn keys_go_last_and_alone() {
    let mut world = World::new(4, 3, default_width());
    let key = CohortKey::generate(1, NOW_MS, &mut world.rng);
    for index in 0..2 {
        world.packer.push_key(
            AlertId(7),
            &key,
            index,
            [(index as u64, &world.members[index].pair)],
        );
    }
    world.push(&content(1, "x"), Priority::Bulk, [2]);
    let (first, second) = (world.pack().unwrap(), world.pack().unwrap());
    assert_eq!((first.role, second.role), (Role::Show, Role::Key));
    assert_eq!(world.save(first), [(AlertId(1), 2)]);
    assert_eq!(world.members[0].contact.audience_keys(), 0);
    world.packer.missed(second.id);
    assert_eq!(world.drain(), [(AlertId(7), 0), (AlertId(7), 1)]);
    assert_eq!(
        (world.pages.len(), world.members[0].contact.audience_keys()),
        (3, 1)
    );
}

#[test]
fn keys_survive_storage_ratchet_daily_and_expire() {
    let mut world = World::new(5, 12, default_width());
    let mut key = world.cohort(1, 0..12);
    world
        .packer
        .push_cohort(&alert(0), Priority::Bulk, COHORT, &key, 12);
    let first_day = world.pack().unwrap();
    world.packer.cancel(AlertId(0));
    world.members.truncate(1);
    assert_eq!(world.shown_by(0, &first_day.column).len(), 1);
    for day in 1..=u64::from(KEY_DAYS) + 1 {
        world.time_ms = NOW_MS + day * RATCHET_MS;
        key.forget_before(world.time_ms);
        let contact = &mut world.members[0].contact;
        contact.forget_before(Era::EARLY, world.time_ms);
        *contact = postcard::from_bytes(&postcard::to_stdvec(contact).unwrap()).unwrap();
        world
            .packer
            .push_cohort(&alert(day), Priority::Bulk, COHORT, &key, 12);
        assert_eq!(world.drain(), [(AlertId(day), COHORT)]);
        assert_eq!(have(&world, day), usize::from(day <= KEY_DAYS.into()));
        world.time_ms = NOW_MS;
        assert_eq!(
            world.shown_by(0, &first_day.column),
            [],
            "a stolen phone opens no earlier day"
        );
    }
}

#[test]
fn outdated_keys_of_twenty_groups_push_out_no_live_key() {
    let mut world = World::new(8, 1, default_width());
    let mut live = vec![world.cohort(0, 0..1)];
    for _ in 0..3 {
        live.truncate(1);
        live.extend((1..=20).map(|label| world.cohort(label, 0..1)));
    }
    for (id, key) in (0..).zip(&live) {
        world
            .packer
            .push_cohort(&alert(id), Priority::Bulk, COHORT, key, 1);
        world.drain();
        assert_eq!(have(&world, id), 1, "audience {id}");
    }
}

#[test]
fn a_phone_keeps_the_newest_two_keys_of_an_audience_and_a_bounded_number_in_all() {
    let mut world = World::new(6, 1, default_width());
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
            .packer
            .push_cohort(&alert(id), Priority::Bulk, COHORT, key, 1);
        world.drain();
        assert_eq!(have(&world, id), usize::from(id >= 2));
    }
    for label in 2..50 {
        world.cohort(label, 0..1);
    }
    assert_eq!(world.members[0].contact.audience_keys(), MAX_HELD_KEYS);
}

#[test]
fn a_cohorts_record_that_lacks_its_text_is_never_counted_as_waiting() {
    let mut world = World::new(7, 12, default_width());
    let key = world.cohort(1, 0..12);
    let long = Alert::new(content(1, &world.noise(300))).unwrap();
    world.push_cohort(&long, &key, 0..12);
    let (tail, head) = (world.pack().unwrap(), world.pack().unwrap());
    world.save(head);
    let Member { key, contact, .. } = &mut world.members[11];
    let wants = contact.wants(
        key,
        &world.device.verifying_key(),
        &starts(world.layout, [&tail.column[..]]),
    );
    assert_eq!(
        (contact.pending(), wants),
        (0, vec![(0, Want::Cohort { likely: true })])
    );
    world.save(tail);
    assert_eq!(have(&world, 1), 12);
}

/// In a surge, following records wait until all texts have gone.
#[test]
fn after_a_lost_round_no_cohort_waits_for_following_records() {
    let mut world = World::new(5, 48, default_width());
    let cohorts = [0, 8, 16, 24, 32, 40].map(|it| (world.cohort(1, it..it + 8), it..it + 8));
    let alert = Alert::new(content(1, &world.noise(120))).unwrap();
    for (key, members) in cohorts {
        world.push_cohort(&alert, &key, members);
    }
    let [head, second] = [(); 2].map(|()| world.pack().unwrap());
    assert_eq!([head.role, second.role], [Role::Show; 2]);
    let copy = world.copy(&head).unwrap();
    world.packer.missed(head.id);
    assert_eq!(world.pack().unwrap().role, Role::Follow);
    world.packer.missed(second.id);
    world.save(copy);
    while let Some(packed) = world.pack().filter(|it| it.role == Role::Show) {
        world.save(packed);
    }
    assert_eq!(have(&world, 1), 48);
}
