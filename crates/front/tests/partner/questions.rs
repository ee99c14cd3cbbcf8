use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{ShareId, ToFront, ToPartner};

use crate::rig::{OTHER, OWN, Rig};

#[test]
fn a_question_is_known_by_its_hash_after_a_restart() {
    let mut rig = Rig::new(4);
    let mut phone = rig.open(1, &[3, 19]);
    rig.work();
    let mut rig = rig.restarted();
    rig.open_at(OWN, &mut phone, None);
    rig.open_at(OTHER, &mut phone, None);
    rig.read(&phone, 1, 2..4);
    rig.work();
    assert_eq!(rig.runs(&phone, 1), vec![2..4; 1]);
}

#[test]
fn a_question_that_0_8_0_stored_without_a_checksum_is_known_by_its_hash() {
    let mut rig = Rig::new(4);
    let mut phone = rig.ask(1, &[3, 19]);
    (rig.store.0.lock().unwrap()).insert(phone.asked.id, phone.asked.bytes.clone());
    rig.open_at(OWN, &mut phone, None);
    rig.open_at(OTHER, &mut phone, None);
    rig.read(&phone, 1, 2..4);
    rig.work();
    assert_eq!(rig.runs(&phone, 1), vec![2..4; 1]);
}

#[test]
fn a_question_that_the_disk_had_no_time_for_can_be_stored_while_it_is_open() {
    let mut rig = Rig::new(1);
    let (mut phone, _ended) = (rig.open(1, &[3]), rig.open(2, &[4]));
    rig.work();
    rig.store.0.lock().unwrap().clear();
    for front in [OWN, OTHER] {
        rig.tell(front, ToPartner::Close { share: ShareId(2) });
    }
    for _ in 0..15 {
        rig.wait(4000);
        rig.work();
    }
    for (id, again) in rig.store.2.lock().unwrap().drain(..) {
        (rig.store.0.lock().unwrap()).extend(again().map(|it| (id, it)));
    }
    assert_eq!(rig.store.0.lock().unwrap().len(), 1);
    let mut rig = rig.restarted();
    rig.open_at(OWN, &mut phone, None);
    rig.work();
    assert_eq!(rig.troubles(OWN), []);
}

#[test]
fn a_damaged_question_is_asked_for_again_and_its_readings_are_not_stopped() {
    let mut rig = Rig::new(4);
    let mut phone = rig.open(1, &[3]);
    rig.work();
    let (id, bytes) = (phone.asked.id, phone.asked.bytes.clone());
    let stored = rig.store.0.lock().unwrap()[&id].clone();
    let flipped = |whole: &Bytes| [&[!whole[0]], &whole[1..]].concat().into();
    let another = rig.open(2, &[4]).asked.id;
    rig.work();
    let anothers = rig.store.0.lock().unwrap()[&another].clone();
    let zeros = vec![0; stored.len()].into();
    for damaged in [
        Bytes::new(),
        stored.slice(..4096),
        flipped(&stored),
        flipped(&bytes),
        anothers,
        zeros,
    ] {
        rig = rig.restarted();
        rig.store.0.lock().unwrap().insert(id, damaged);
        for front in [OWN, OTHER] {
            rig.open_at(front, &mut phone, None);
        }
        rig.work();
        rig.read(&phone, 1, 2..4);
        for front in [OWN, OTHER] {
            assert_eq!(rig.troubles(front), [Trouble::Unasked]);
            rig.open_at(front, &mut phone, Some(bytes.clone()));
        }
        rig.read(&phone, 1, 2..4);
        rig.work();
        assert_eq!(rig.runs(&phone, 1), vec![2..4; 1]);
        assert_eq!(rig.store.0.lock().unwrap()[&id], stored);
    }
}

#[test]
fn bytes_that_do_not_fit_their_hash_or_their_slots_are_refused_and_not_kept() {
    let mut rig = Rig::new(1);
    let (mut phone, other) = (rig.ask(1, &[3]), rig.ask(2, &[4]));
    for bytes in [other.asked.bytes.clone(), phone.asked.bytes.slice(1..)] {
        rig.open_at(OWN, &mut phone, Some(bytes));
        rig.work();
        assert_eq!(rig.troubles(OWN), [Trouble::Invalid]);
    }
    assert!(rig.store.0.lock().unwrap().is_empty());

    // Otherwise a question of many slots could be had for the price of two.
    let mut large = rig.open(3, &[0, 1, 2]);
    rig.work();
    (large.number, large.asked.slots) = (4, 2);
    rig.open_at(OWN, &mut large, None);
    rig.work();
    assert_eq!(rig.troubles(OWN), [Trouble::Invalid]);
}

#[test]
fn only_its_own_front_gets_a_question_back_and_needs_no_disk_for_it() {
    let mut rig = Rig::new(1);
    let (phone, unknown) = (rig.open(1, &[0, 1, 2]), rig.ask(2, &[4]));
    for (front, asked) in [(OWN, &phone), (OTHER, &phone), (OWN, &unknown)] {
        let question = asked.asked.id;
        rig.tell(front, ToPartner::Recall { question });
    }
    rig.work();
    rig.store.0.lock().unwrap().clear();
    let question = phone.asked.id;
    rig.tell(OWN, ToPartner::Recall { question });
    rig.work();
    let recalled = |question, bytes| (OWN, ToFront::Recalled { question, bytes });
    let hers = recalled(question, Some(phone.asked.bytes));
    let expected = [recalled(unknown.asked.id, None), hers.clone(), hers];
    assert_eq!(rig.said, expected);
}

#[test]
fn questions_past_the_memory_are_refused_and_small_networks_get_the_last_of_it() {
    let mut rig = Rig::new(1);
    rig.link_the_rest();
    let mut phone = rig.open(0, &[3]);
    rig.work();
    let each = rig.partner.question_bytes() / 2;
    rig.view.question_bytes = 32 * each;
    let mut admitted = |rig: &mut Rig, numbers: std::ops::Range<u32>, is_urged: bool| {
        let opens = |number: &u32| {
            phone.number = *number;
            let share = ShareId(*number);
            (is_urged).then(|| rig.tell(OWN, ToPartner::Urge { share }));
            rig.open_at(OWN, &mut phone, None);
            rig.work();
            match rig.troubles(OWN)[..] {
                [] => true,
                [Trouble::Full { .. }] => false,
                ref other => panic!("{other:?}"),
            }
        };
        numbers.filter(opens).count()
    };
    assert_eq!(admitted(&mut rig, 1..40, false), 24 - 2);
    assert_eq!(admitted(&mut rig, 40..80, true), 6);
    assert!(rig.partner.fill(&rig.view).is_full);

    (0..80).for_each(|it| rig.tell(OWN, ToPartner::Close { share: ShareId(it) }));
    rig.partner.handle_unlinked(OTHER);
    assert_eq!(rig.partner.question_bytes(), 0);
}

#[test]
fn a_question_that_is_named_and_ended_before_its_turn_is_not_read() {
    let mut rig = Rig::new(4);
    let mut phone = rig.open(1, &[3]);
    rig.work();
    let mut rig = rig.restarted();
    for _ in 0..100 {
        rig.open_at(OWN, &mut phone, None);
        rig.tell(OWN, ToPartner::Close { share: ShareId(1) });
    }
    rig.open_at(OWN, &mut phone, None);
    rig.work();
    assert_eq!(rig.store.1.load(Relaxed), 1);
    rig.open_at(OTHER, &mut phone, None);
    rig.read(&phone, 1, 2..4);
    rig.work();
    assert_eq!(rig.runs(&phone, 1), vec![2..4; 1]);
}
