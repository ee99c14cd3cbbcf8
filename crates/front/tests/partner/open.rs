//! Bugs that are still open in how a relay holds questions.

use std::ops::Range;

use lantern_fronts::Archive;
use lantern_subscription::partner_frames::{ShareId, ToPartner};

use crate::rig::{OWN, Phone, Rig};

/// The questions that it holds on an ordinary day.
const USUAL: u32 = 100;

/// As docs/relay.md has it, a city's relay has room for 1.51 times its usual questions.
fn rent(rig: &mut Rig, phone: &mut Phone) {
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

#[test]
#[should_panic(expected = "open bug: new-layout-fills-question-memory")]
fn a_phone_can_return_while_the_others_have_asked_for_a_coming_layout() {
    let rig = Rig::new(1);
    let mut now = rig.ask(0, &[3]);
    rig.view.archive.amend(|it| {
        Archive::lay_out(it, 21);
        it.activation = it.settings.round_at(1_800_001_000_000);
    });
    let rig = &mut rig.restarted();
    let mut coming = rig.ask(0, &[3]);
    rent(rig, &mut now);
    // Her place is free, and the others go on uploading while she is away.
    rig.tell(OWN, ToPartner::Close { share: ShareId(0) });
    assert_eq!(refused(rig, &mut coming, USUAL..USUAL + 1), 0);
    refused(rig, &mut coming, USUAL + 1..2 * USUAL);
    assert_eq!(
        refused(rig, &mut now, 1000..1001),
        0,
        "open bug: new-layout-fills-question-memory"
    );
}

#[test]
#[should_panic(expected = "open bug: two-dead-relays-fill-question-memory")]
fn four_relays_have_room_for_the_questions_of_six() {
    let rig = &mut Rig::new(1);
    let mut phone = rig.ask(0, &[3]);
    rent(rig, &mut phone);
    assert_eq!(
        refused(rig, &mut phone, USUAL..USUAL * 6 / 4),
        0,
        "open bug: two-dead-relays-fill-question-memory"
    );
}

#[test]
#[should_panic(expected = "open bug: dropped-question-stays-unstored")]
fn a_question_that_the_disk_had_no_time_for_is_stored_later() {
    let troubles_after_restart = |is_dropped: bool| {
        let mut rig = Rig::new(1);
        let mut phone = rig.open(1, &[3]);
        rig.work();
        rig.store.0.lock().unwrap().retain(|_, _| !is_dropped);
        for _ in 0..15 {
            rig.wait(4000);
            rig.work();
        }
        let mut rig = rig.restarted();
        rig.open_at(OWN, &mut phone, None);
        rig.work();
        rig.troubles(OWN)
    };
    assert_eq!(troubles_after_restart(false), []);
    assert_eq!(
        troubles_after_restart(true),
        [],
        "open bug: dropped-question-stays-unstored"
    );
}
