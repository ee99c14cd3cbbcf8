use std::ops::Range;

use lantern_front::Lane;
use lantern_fronts::Archive;
use lantern_protocol::PageNumber;
use lantern_serve::Source;
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{NO_END, ShareId, Ticket, ToFront, ToPartner};

use crate::rig::{BUCKET, OTHER, OWN, Rig};

fn cut(ends: &[u64]) -> Vec<Range<u64>> {
    ends.windows(2).map(|it| it[0]..it[1]).collect()
}

#[test]
fn one_job_answers_a_new_page_for_questions_of_every_size() {
    let mut rig = Rig::new(3);
    let phones = [(1, 1), (2, 16), (3, 2), (4, 3)];
    let phones = phones.map(|(number, count)| rig.open(number, &Vec::from_iter(0..count)));
    (phones.iter()).for_each(|it| rig.read(it, it.number, 3..NO_END));
    rig.work();
    assert_eq!(rig.blocks, []);
    (0..3).for_each(|_| rig.publish());
    rig.work();
    assert_eq!(rig.blocks, cut(&[3, 4, 5, 6]));
    for phone in &phones {
        assert_eq!(rig.runs(phone, phone.number), cut(&[3, 4, 5, 6]));
    }
}

#[test]
fn a_reading_is_in_one_job_at_a_time_and_other_readings_run_beside_it() {
    let mut rig = Rig::new(200);
    let phone = rig.open(1, &[7, 8]);
    rig.work();
    rig.read(&phone, 1, 29..99);
    rig.read(&phone, 2, 128..130);
    let jobs = Vec::from_iter(std::iter::from_fn(|| {
        rig.partner.take_job(Lane::EncryptedOld)
    }));
    assert_eq!(jobs.len(), 2);
    jobs.into_iter().for_each(|it| rig.run(it));
    rig.work();
    assert_eq!(rig.runs(&phone, 1), cut(&[29, 30, 32, 64, 96, 98, 99]));
    assert_eq!(rig.runs(&phone, 2), cut(&[128, 130]));
}

#[test]
fn a_ticket_that_is_used_again_is_not_moved_on_by_its_former_job() {
    let mut rig = Rig::new(100);
    let phone = rig.open(1, &[7]);
    rig.work();
    rig.read(&phone, 1, 0..4);
    let former = rig.partner.take_job(Lane::EncryptedOld).unwrap();
    for front in [OWN, OTHER] {
        rig.tell(front, ToPartner::Cancel { ticket: Ticket(1) });
    }
    rig.read(&phone, 1, 0..2);
    rig.run(former);
    rig.said.clear();
    rig.work();
    assert_eq!(rig.runs(&phone, 1), cut(&[0, 2]));
}

#[test]
fn a_run_ends_at_a_new_version_and_a_reading_at_a_new_layout() {
    let mut rig = Rig::new(3);
    let phone = rig.open(1, &[7]);
    rig.view.archive.amend(|_| {});
    (3..6).for_each(|_| rig.publish());
    rig.view.archive.amend(|it| Archive::lay_out(it, 30));
    (6..8).for_each(|_| rig.publish());
    let later = rig.open(2, &[29]);
    rig.read(&phone, 1, 0..8);
    rig.read(&later, 2, 6..8);
    rig.work();
    assert_eq!(rig.runs(&phone, 1), cut(&[0, 3, 6]));
    assert_eq!(rig.runs(&later, 2), cut(&[6, 8]));
    let (page, directory) = (6, 3);
    assert_eq!(
        rig.troubles(OWN),
        [Trouble::OtherLayout { page, directory }]
    );
}

#[test]
fn pages_that_a_block_lacks_are_borrowed() {
    // The block is recent in the first archive, and old in the second.
    for pages in [8, 100] {
        let mut rig = Rig::new(pages);
        rig.damaged.extend([2, 7]);
        let phone = rig.open(1, &[7]);
        rig.read(&phone, 1, 0..8);
        rig.work();
        assert_eq!(rig.runs(&phone, 1), []);
        while let Some(nth) =
            (rig.said.iter()).position(|it| matches!(it.1, ToFront::Borrow { .. }))
            && let (
                _,
                ToFront::Borrow {
                    lender,
                    bucket,
                    page,
                },
            ) = rig.said.remove(nth)
        {
            let bytes = rig.view.archive.read(BUCKET, PageNumber(page)).ok();
            rig.tell(
                OWN,
                ToPartner::Borrowed {
                    lender,
                    bucket,
                    page,
                    bytes,
                },
            );
            rig.work();
        }
        rig.wait(100);
        rig.work();
        assert_eq!(rig.runs(&phone, 1), cut(&[0, 8]));
    }
}

#[test]
fn a_block_that_nobody_lends_stops_its_reading() {
    let mut rig = Rig::new(8);
    rig.damaged.insert(5);
    let phone = rig.open(1, &[7]);
    rig.read(&phone, 1, 2..8);
    rig.work();
    rig.wait(8000);
    assert_eq!(rig.runs(&phone, 1), cut(&[2, 4]));
    assert_eq!(rig.troubles(OWN), [Trouble::Lacking]);
}

#[test]
fn dozers_who_wake_apart_are_gathered() {
    let mut rig = Rig::new(32);
    let phones = Vec::from_iter((0..30).map(|it| rig.open(it, &[7])));
    rig.work();
    for phone in &phones {
        rig.read(phone, phone.number, 16 - u64::from(phone.number % 2)..32);
        rig.work();
        rig.wait(10);
    }
    rig.wait(2000);
    rig.work();
    for phone in &phones {
        assert_eq!(rig.runs(phone, phone.number).last(), Some(&(16..32)));
    }
    let prepared = rig.blocks.iter().filter(|it| **it == (16..32)).count();
    assert!(prepared <= 6, "{prepared}");
}

#[test]
fn a_crowd_of_followers_who_return_apart_get_their_first_pages_together_and_soon() {
    let mut rig = Rig::new(8);
    let phones = Vec::from_iter((0..40).map(|it| rig.open(it, &[7])));
    rig.work();
    for phone in &phones {
        rig.read(phone, phone.number, 6..NO_END);
        rig.work();
        rig.wait(10);
    }
    rig.wait(200);
    rig.work();
    for phone in &phones {
        assert_eq!(rig.runs(phone, phone.number), cut(&[6, 7, 8]));
    }
    assert!(rig.blocks.len() <= 2 * 12, "{:?}", rig.blocks);
}

#[test]
fn a_scan_waits_for_new_pages_and_for_scans_that_more_want() {
    let mut rig = Rig::new(100);
    let phones = Vec::from_iter((0..3).map(|it| rig.open(it, &[7])));
    rig.work();
    rig.read(&phones[0], 0, 8..10);
    rig.read(&phones[1], 1, 4..6);
    rig.read(&phones[2], 2, 4..6);
    rig.read(&phones[0], 3, 100..NO_END);
    rig.publish();
    assert!(rig.partner.take_job(Lane::EncryptedOld).is_none());
    rig.work();
    assert_eq!(rig.blocks, [100..101, 4..6, 8..10]);
}

#[test]
fn spare_time_goes_to_a_short_backlog_and_then_to_the_oldest_until_it_has_had_a_turn() {
    let mut rig = Rig::new(700);
    let phones = Vec::from_iter((0..4).map(|it| rig.open(it, &[7])));
    rig.work();
    let mut tickets = 0..;
    let mut fetch = |rig: &mut Rig, phone: usize, pages: Range<u64>| {
        pages.for_each(|it| rig.read(&phones[phone], tickets.next().unwrap(), it..it + 1));
    };
    // These blocks depart 9 and 12 s into each turn of 192 s.
    rig.wait(212_000 - rig.view.now_ms);
    fetch(&mut rig, 0, 384..388);
    rig.work();
    let turns = [(300_000, [600, 384, 512]), (500_000, [600, 512, 384])];
    for (at_ms, expected) in turns {
        rig.wait(at_ms - rig.view.now_ms);
        (1..3).for_each(|it| fetch(&mut rig, it, 512..516));
        rig.wait(1000);
        fetch(&mut rig, 0, 384..385);
        fetch(&mut rig, 0, 388..391);
        fetch(&mut rig, 3, 600..601);
        rig.blocks.clear();
        rig.work();
        let mut order = Vec::from_iter(rig.blocks.iter().map(|it| it.start / 8 * 8));
        order.dedup();
        assert_eq!(order, expected, "{at_ms}");
    }
}

#[test]
fn a_crowd_that_is_far_from_its_departure_is_put_off_for_a_step_and_a_lone_phone_only_waits() {
    let mut rig = Rig::new(200);
    let phones = Vec::from_iter((0..50).map(|it| rig.open(it, &[7])));
    rig.work();
    rig.read(&phones[0], 0, 0..1);
    rig.wait(20_000);
    assert_eq!(rig.troubles(OWN), []);

    let mut troubles = Vec::new();
    for step in 1..150 {
        if let Some(phone) = phones.get(step) {
            rig.read(phone, phone.number, step as u64..step as u64 + 1);
        }
        rig.wait(100);
        troubles.extend(rig.troubles(OWN));
    }
    assert!(troubles.len() > 10, "{troubles:?}");
    troubles.dedup();
    assert_eq!(troubles, [Trouble::Full { wait_ms: 3000 }]);

    // Closing them frees what still waits.
    for (front, share) in (0..50).flat_map(|it| [(OWN, ShareId(it)), (OTHER, ShareId(it))]) {
        rig.tell(front, ToPartner::Close { share });
    }
    rig.work();
    assert_eq!(rig.blocks, []);
}

#[test]
fn a_page_that_has_just_come_goes_before_newcomers_and_fetches_and_only_once() {
    let mut rig = Rig::new(3);
    let phones = [1, 2].map(|number| rig.open(number, &[0]));
    rig.read(&phones[0], 1, 2..NO_END);
    rig.work();
    rig.read(&phones[1], 2, 1..NO_END);
    rig.read(&phones[1], 3, 0..1);
    rig.open(3, &[0]);
    rig.publish();
    let lanes = [Lane::Asking, Lane::EncryptedRecent];
    assert!(lanes.iter().all(|it| rig.partner.take_job(*it).is_none()));
    let job = rig.partner.take_job(Lane::EncryptedNew).unwrap();
    rig.run(job);
    assert_eq!(rig.blocks.last(), Some(&(3..4)));
    assert!(
        rig.partner.may_have_job(Lane::EncryptedNew),
        "the newcomer waits"
    );
    assert!(lanes.iter().all(|it| rig.partner.take_job(*it).is_some()));
}

#[test]
fn a_block_that_has_departed_goes_before_those_that_more_have_waited_longer_for() {
    let mut rig = Rig::new(200);
    let phones = Vec::from_iter((0..4).map(|it| rig.open(it, &[7])));
    rig.work();
    // The first block departs 192 s into the test, and the second 3 s later.
    for (at_ms, expected) in [(191_000, [128..130, 4..6]), (385_000, [4..6, 128..130])] {
        rig.wait(at_ms - 10_000 - rig.view.now_ms);
        (phones[1..].iter()).for_each(|it| rig.read(it, it.number, 128..130));
        rig.wait(5000);
        rig.read(&phones[0], 0, 4..6);
        rig.wait(5000);
        rig.blocks.clear();
        rig.work();
        assert_eq!(rig.blocks, expected);
    }
}

#[test]
fn in_a_crowd_a_fetch_waits_for_a_departure_that_is_near() {
    let mut rig = Rig::new(200);
    let phones = Vec::from_iter((0..40).map(|it| rig.open(it, &[7])));
    rig.work();
    rig.wait(180_000 - rig.view.now_ms);
    for (page, phone) in (0..).zip(&phones) {
        rig.read(phone, phone.number, page..page + 1);
    }
    rig.wait(54_000);
    assert_eq!(rig.troubles(OWN), []);
    rig.wait(2000);
    assert_eq!(rig.troubles(OWN).len(), phones.len());
}

#[test]
fn followings_that_start_again_and_again_hold_up_no_scan() {
    let mut rig = Rig::new(100);
    let phones = [0, 1].map(|it| rig.open(it, &[7]));
    rig.read(&phones[0], 0, 99..NO_END);
    rig.work();
    rig.read(&phones[1], 1, 96..NO_END);
    rig.read(&phones[0], 2, 4..6);
    assert!(rig.partner.may_have_job(Lane::EncryptedNew));
    assert!(rig.partner.take_job(Lane::EncryptedOld).is_some());
}

#[test]
fn a_phone_that_lags_alone_goes_before_a_crowd_only_while_that_is_nearly_on_time() {
    // The first block departs 192 s into the test, and the sixth 15 s later.
    for (at_ms, first) in [(210_000, 128..130), (240_000, 640..642)] {
        let mut rig = Rig::new(700);
        let phones = Vec::from_iter((0..4).map(|it| rig.open(it, &[7])));
        rig.work();
        rig.wait(190_000 - rig.view.now_ms);
        rig.read(&phones[0], 0, 0..2);
        rig.work();
        rig.wait(15_000);
        (phones[1..].iter()).for_each(|it| rig.read(it, it.number, 640..642));
        rig.wait(at_ms - rig.view.now_ms);
        rig.read(&phones[0], 0, 128..130);
        rig.blocks.clear();
        rig.work();
        assert_eq!(rig.blocks[0], first);
    }
}
