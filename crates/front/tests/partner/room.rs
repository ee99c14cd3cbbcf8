//! The room that a relay has for questions, when it is rented as the manual says.

use std::ops::Range;

use lantern_fronts::Archive;
use lantern_protocol::RelayId;
use lantern_subscription::frames::Trouble;
use lantern_subscription::partner_frames::{NO_END, ShareId, Ticket, ToFront, ToPartner};

use crate::rig::{OTHER, OWN, Phone, Rig};

/// The questions that it holds on an ordinary day.
const USUAL: u32 = 100;

/// As docs/relay.md has it, a city's relay has room for 1.51 times its usual questions.
fn rent(rig: &mut Rig, phone: &mut Phone) {
    rig.link_the_rest();
    assert_eq!(refused(rig, phone, 0..1), 0);
    rig.view.question_bytes = rig.partner.question_bytes() * USUAL as usize * 151 / 100;
    assert_eq!(refused(rig, phone, 1..USUAL), 0);
}

/// Each asks the same question, and is behind a carrier.
fn refused(rig: &mut Rig, phone: &mut Phone, numbers: Range<u32>) -> usize {
    let is_refused = |number: &u32| {
        phone.number = *number;
        rig.open_at(OWN, phone, Some(phone.asked.bytes.clone()));
        rig.work();
        !rig.troubles(OWN).is_empty()
    };
    numbers.filter(is_refused).count()
}

/// Each reading has its share's number. Memory never runs over.
fn follow(rig: &mut Rig, numbers: Range<u32>, from: u64) {
    for number in numbers {
        let (ticket, share, pages) = (Ticket(number), ShareId(number), from..NO_END);
        let frame = ToPartner::Read {
            ticket,
            share,
            pages,
        };
        rig.tell(OWN, frame);
        assert!(rig.partner.question_bytes() <= rig.view.question_bytes);
    }
    rig.work();
}

/// The usual phones follow, and each has asked for a coming layout too. Returns a question for each layout.
fn before_a_new_layout() -> (Rig, Phone, Phone) {
    let rig = Rig::new(1);
    let mut now = rig.ask(0, &[3]);
    rig.view.archive.amend(|it| Archive::lay_out(it, 21));
    let mut rig = rig.restarted();
    let mut coming = rig.ask(0, &[3]);
    rent(&mut rig, &mut now);
    follow(&mut rig, 0..USUAL, 1);
    assert_eq!(refused(&mut rig, &mut coming, USUAL..2 * USUAL), 0);
    assert!(rig.partner.question_bytes() <= rig.view.question_bytes);
    (rig, now, coming)
}

#[test]
fn a_phone_can_return_while_the_others_have_asked_for_a_coming_layout() {
    let (mut rig, mut now, _) = before_a_new_layout();
    assert_eq!(refused(&mut rig, &mut now, 1000..1010), 0);
    assert!(!rig.partner.fill(&rig.view).is_full);
}

#[test]
fn questions_that_waited_on_disk_answer_the_first_page_of_their_layout() {
    let (mut rig, ..) = before_a_new_layout();
    rig.publish();
    rig.work();
    assert_eq!(rig.troubles(OWN).len(), USUAL as usize);
    follow(&mut rig, USUAL..2 * USUAL, 1);
    let answered = rig.said.iter().flat_map(|(_, frame)| match frame {
        ToFront::Halves(it) => it.tickets.clone(),
        other => panic!("{other:?}"),
    });
    let mut answered = Vec::from_iter(answered.map(|it| it.0));
    answered.sort();
    assert_eq!(answered, Vec::from_iter(USUAL..2 * USUAL));

    (0..2 * USUAL).for_each(|it| rig.tell(OWN, ToPartner::Close { share: ShareId(it) }));
    assert_eq!(rig.partner.question_bytes(), 0);
}

/// One that both fronts have opened, and that a question for another layout has pushed out.
fn parked() -> (Rig, Phone) {
    let rig = Rig::new(4);
    let mut phone = rig.ask(1, &[3, 19]);
    rig.view.archive.amend(|it| Archive::lay_out(it, 21));
    let mut rig = rig.restarted();
    for front in [OWN, OTHER] {
        let bytes = phone.asked.bytes.clone();
        rig.open_at(front, &mut phone, Some(bytes));
    }
    rig.work();
    let both = rig.partner.question_bytes();
    rig.view.question_bytes = both / 4;
    let mut other = rig.ask(2, &[3]);
    assert_eq!(refused(&mut rig, &mut other, 2..3), 0);
    rig.tell(OWN, ToPartner::Close { share: ShareId(2) });
    assert_eq!(rig.partner.question_bytes(), 0);
    rig.view.question_bytes = both;
    (rig, phone)
}

#[test]
fn a_question_that_waited_on_disk_is_given_back_and_vouched_for() {
    let (mut rig, phone) = parked();
    let (question, bytes) = (phone.asked.id, Some(phone.asked.bytes.clone()));
    rig.tell(OWN, ToPartner::Recall { question });
    rig.work();
    assert_eq!(rig.said, [(OWN, ToFront::Recalled { question, bytes })]);
    rig.read(&phone, 1, 2..4);
    rig.work();
    assert_eq!(rig.runs(&phone, 1), vec![2..4; 1]);
}

#[test]
fn a_question_that_the_disk_has_lost_meanwhile_is_asked_for_again() {
    let (mut rig, phone) = parked();
    rig.store.0.lock().unwrap().clear();
    rig.read(&phone, 1, 2..4);
    rig.work();
    for front in [OWN, OTHER] {
        assert_eq!(rig.troubles(front), [Trouble::Unasked]);
    }
    assert_eq!(rig.partner.question_bytes(), 0);
}

#[test]
fn four_relays_have_room_for_the_questions_of_six() {
    let rig = &mut Rig::new(1);
    let mut phone = rig.ask(0, &[3]);
    rent(rig, &mut phone);
    assert_eq!(refused(rig, &mut phone, USUAL..USUAL * 6 / 4), 36);
    // One has hung up, and one has fallen silent.
    rig.partner.handle_unlinked(RelayId(5));
    rig.wait(2000);
    (1..4).for_each(|it| rig.tell(RelayId(it), ToPartner::Heard));
    assert_eq!(refused(rig, &mut phone, 1000..1036), 0);
    assert!(refused(rig, &mut phone, 2000..2010) >= 8);
}
