//! What a leave ends, and what relays see of it.

use lantern_notification::Notice::{Enrolled, Removed};
use lantern_protocol::RelayId;

use super::at;
use super::people::{Household, SOMEONE_ELSE, said, same_as};
use super::world::{BEGINS_MS, ORGANIZER};
use crate::PostingState;

/// Enrols the entries with these ids in turn, with nothing left to post.
fn enrolled(ids: &[u8]) -> Household {
    let mut phone = Household::new();
    phone.state.postbag.set_by_hand(true);
    for id in ids {
        let number = phone.join(Some(*id), SOMEONE_ELSE).unwrap();
        phone.read(number, said(*id, Enrolled, number.into(), "Name"));
    }
    phone.state.postbag.set_by_hand(false);
    phone
}

fn held(phone: &Household) -> Vec<u32> {
    Vec::from_iter(phone.status().enrolments.iter().map(|it| it.number))
}

/// The relays that get a post in that minute.
fn posts(phone: &mut Household, minute: u64) -> Vec<RelayId> {
    let (now, mut asked) = (at(BEGINS_MS + minute * 60_000), Vec::new());
    let mut attempts = (phone.state).begin_posting(|_| true, now, &mut phone.world.rng);
    for attempt in &mut attempts {
        while let Some((relay, _)) = attempt.request() {
            asked.push(relay.id);
            attempt.answer(200);
        }
    }
    phone.state.finish_posting(attempts, now);
    asked
}

#[test]
fn any_of_her_enrolments_leaves_for_her_and_nobody_else() {
    for named in [2, 3] {
        let mut phone = enrolled(&[7, 8, 8]);
        phone.state.leave(ORGANIZER, Some(named)).unwrap();
        assert_eq!(held(&phone), [1]);
    }
}

/// What is kept when she leaves by the first of two entries that are said to be one person.
fn kept_if_the_first_is(first: lantern_notification::Notice) -> Vec<u32> {
    let mut phone = enrolled(&[7]);
    phone.read(1, said(7, first, 2, "Name"));
    phone.join(Some(8), same_as(1)).unwrap();
    phone.read(2, said(8, Enrolled, 3, "Name"));
    phone.state.leave(ORGANIZER, Some(1)).unwrap();
    held(&phone)
}

#[test]
fn her_other_entry_stays_if_the_one_that_she_names_is_in_use() {
    assert_eq!(kept_if_the_first_is(Enrolled), [2]);
}

#[test]
fn it_stays_too_if_the_one_that_she_names_has_ended() {
    assert_eq!(kept_if_the_first_is(Removed), [2]);
}

#[test]
fn a_leave_posts_as_a_join_does() {
    let mut joiner = Household::new();
    joiner.join(Some(7), None).unwrap();
    let copies = posts(&mut joiner, 1).len();
    for ids in [&[7, 7, 7][..], &[7, 8], &[7, 8, 9], &[7, 8, 7, 8]] {
        let mut phone = enrolled(ids);
        let left = phone.state.leave(ORGANIZER, None).unwrap();
        assert_eq!(posts(&mut phone, 1).len(), copies);
        let postings = phone.state.postings();
        let of = |code: &str| postings.iter().find(|it| it.code == code).unwrap().state;
        let states = left.iter().map(|it| of(&it.code));
        assert!(states.eq(ids.iter().map(|_| PostingState::Posted)));
    }
}

#[test]
fn a_leave_that_she_was_to_carry_is_posted_once_she_no_longer_will() {
    let mut phone = enrolled(&[7]);
    phone.state.postbag.set_by_hand(true);
    let left = phone.state.leave(ORGANIZER, None).unwrap();
    phone.state.postbag.set_by_hand(false);
    phone.state.post_carried_codes();
    assert_eq!(posts(&mut phone, 1).len(), 4);
    assert_eq!(phone.state.postings()[0].code, left[0].code);
}

fn assert_leaves_as_she_joined(mut phone: Household) {
    let mut joiner = Household::new();
    joiner.join(Some(7), None).unwrap();
    phone.state.leave(ORGANIZER, None).unwrap();
    let [of_join, of_leave] = [joiner, phone].map(|mut it| posts(&mut it, 1).len());
    assert!(of_leave >= of_join);
    assert_eq!(of_leave, of_join, "open bug: leave-posts-in-a-burst");
}

#[test]
#[should_panic(expected = "open bug: leave-posts-in-a-burst")]
fn a_leave_of_twelve_enrolments_posts_as_a_join_does() {
    assert_leaves_as_she_joined(enrolled(&Vec::from_iter(1..=12)));
}

#[test]
fn a_leave_of_eleven_enrolments_posts_as_a_join_does() {
    assert_leaves_as_she_joined(enrolled(&Vec::from_iter(1..=11)));
}

#[test]
fn a_leave_posts_as_a_join_does_before_any_notice_has_come() {
    let mut phone = Household::new();
    phone.state.postbag.set_by_hand(true);
    for id in [7, 8] {
        phone.join(Some(id), SOMEONE_ELSE).unwrap();
    }
    phone.state.postbag.set_by_hand(false);
    assert_leaves_as_she_joined(phone);
}

/// Every relay says that it has taken the code, and the organizer never gets it.
#[test]
#[should_panic(expected = "open bug: discarded-leave-goes-unnoticed")]
fn she_is_told_of_a_leave_that_never_arrives() {
    let mut phone = enrolled(&[7]);
    phone.state.leave(ORGANIZER, None).unwrap();
    assert_eq!(posts(&mut phone, 1).len(), 4);
    let is_told = (1..200).any(|day| {
        posts(&mut phone, day * 24 * 60);
        let postings = phone.state.postings();
        postings.iter().any(|it| it.state != PostingState::Posted)
    });
    assert!(is_told, "open bug: discarded-leave-goes-unnoticed");
}
