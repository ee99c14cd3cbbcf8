//! What one person does on a shared phone leaves the others' alerts and choices alone.

use lantern_notification::{Content, Notice};
use lantern_protocol::OrganizerId;

use super::at;
use super::people::{Household, SOMEONE_ELSE, alert, said, same_as};
use super::world::{BEGINS_MS, ORGANIZER, World};
use crate::EnrolmentState::{self, Enrolled, Removed, Waiting};
use crate::rows::Rows;
use crate::{AlertId, EntryId, Error, OrganizerState, Who, keeper};

const ANA: u32 = 1;
const BEN: u32 = 2;

/// `who` is Ben's answer to "Is this Ana?"
fn ana_and_ben(who: Option<Who>) -> Household {
    let mut phone = Household::new();
    for (id, name) in [(7, "Ana"), (8, "Ben")] {
        let number = phone.join(Some(id), who).unwrap();
        phone.read(number, said(id, Notice::Enrolled, 1, name));
    }
    phone
}

fn restart(phone: &mut Household) {
    phone.state.announcements.heard_all();
    phone.state = Rows::of(&phone.state, 0).state().unwrap();
}

fn holders(phone: &Household) -> Vec<u32> {
    let inbox = &phone.state.inbox;
    let shown = inbox.iter().filter(|it| !inbox.is_blocked(&it.0));
    Vec::from_iter(shown.map(|it| it.0.enrolment))
}

#[test]
fn deleting_takes_one_persons_entry_and_a_bare_id_that_two_have_is_refused() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.read(ANA, alert(5, "3 May"));
    phone.read(BEN, alert(5, "9 June"));
    let Err(Error::WhoseAlert(named)) = phone.state.delete(&[AlertId(5)]) else {
        panic!("one id took both entries");
    };
    let his: EntryId = named[1].to_string().parse().unwrap();
    assert_eq!(phone.state.delete(&[his]).unwrap(), 1);
    let again = phone.state.delete(&[his]);
    assert!(matches!(again, Err(Error::NoSuchAlert(_))));
    assert_eq!(holders(&phone), [ANA]);
}

#[test]
fn his_alert_is_still_marked_as_his_once_he_has_left() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.read(BEN, alert(5, "Your hearing"));
    phone.state.leave(ORGANIZER, Some(BEN)).unwrap();
    let entry = phone.state.entries(at(BEGINS_MS)).remove(0);
    assert!(entry.shared && entry.alert.person.as_deref() == Some("Ben"));
}

#[test]
fn alerts_are_marked_if_another_organizer_has_another_name_on_the_phone() {
    for (other, is_marked) in [("Ben", true), ("Ana", false)] {
        let mut phone = Household::of(World::with_organizers(6, &[1, 1], 1, |_| {}));
        phone.join(Some(7), None).unwrap();
        phone.read(ANA, said(7, Notice::Enrolled, 1, "Ana"));
        phone.read(ANA, alert(5, "Your hearing"));
        let member = &mut phone.state.member;
        member.add_contact(OrganizerId(1), phone.world.pair_with(OrganizerId(1)));
        (member.people).hear(
            BEN,
            Notice::Enrolled,
            &said(8, Notice::Enrolled, 1, other),
            1,
        );
        assert_eq!(phone.state.entries(at(BEGINS_MS))[0].shared, is_marked);
    }
}

#[test]
fn her_block_outlasts_his_join_and_ends_with_her_own() {
    let mut phone = Household::new();
    phone.join(Some(7), None).unwrap();
    (phone.state.member.set_blocked(ORGANIZER, None, true)).unwrap();
    phone.join(Some(8), SOMEONE_ELSE).unwrap();
    for number in [ANA, BEN] {
        phone.read(number, alert(5, "To all"));
    }
    assert_eq!(holders(&phone), [BEN]);
    let blocked =
        |it: &Household| Vec::from_iter(it.status().enrolments.iter().map(|it| it.blocked));
    assert_eq!(blocked(&phone), [true, false]);
    assert_eq!(phone.status().state, OrganizerState::Active);
    phone.join(Some(7), None).unwrap();
    assert_eq!(blocked(&phone), [false; 3]);
    phone
        .state
        .member
        .set_blocked(ORGANIZER, Some(ANA), true)
        .unwrap();
    assert_eq!(blocked(&phone), [true, false, true]);
}

#[test]
fn deleting_all_for_her_lists_the_copies_that_came_under_his_name() {
    let mut phone = ana_and_ben(same_as(ANA));
    for (number, id) in [(ANA, 5), (BEN, 5), (ANA, 6)] {
        phone.read(number, alert(id, "To all"));
    }
    let hers = [AlertId(5), AlertId(6)];
    assert_eq!(phone.state.delete_for_one(&hers).unwrap(), 2);
    restart(&mut phone);
    assert_eq!(holders(&phone), [BEN]);
}

#[test]
fn one_who_joined_as_the_wrong_person_gets_his_copy_once_he_says_so() {
    let mut phone = ana_and_ben(same_as(ANA));
    for (number, id) in [(ANA, 5), (BEN, 5), (ANA, 6), (BEN, 6)] {
        phone.read(number, alert(id, "To all"));
    }
    assert_eq!(holders(&phone), [ANA, ANA]);
    phone.state.delete(&[AlertId(6)]).unwrap();
    restart(&mut phone);
    (phone.state.identify(ORGANIZER, BEN, Who::SomeoneElse)).unwrap();
    assert_eq!(holders(&phone), [ANA, BEN]);
}

fn version(revision: u64, text: &str) -> Content {
    Content {
        revision: Some(BEGINS_MS + revision),
        ..alert(5, text)
    }
}

#[test]
fn two_versions_with_one_id_are_each_shown_once_and_the_later_stands() {
    for order in [[10, 20], [20, 10]] {
        let mut phone = ana_and_ben(SOMEONE_ELSE);
        for events in [1, 0] {
            for revision in order {
                let told = phone.read(ANA, version(revision, &revision.to_string()));
                assert_eq!(told.len(), events, "{revision} of {order:?}");
            }
            restart(&mut phone);
        }
        // One version, signed again or merged again.
        for repeat in [version(30, "10"), version(order[0], "Other fields")] {
            assert!(phone.read(ANA, repeat).is_empty());
        }
        let mut standing = phone.state.entries(at(BEGINS_MS));
        standing.retain(|it| it.corrected_by.is_none());
        assert!(standing.iter().map(|it| &it.alert.text).eq(["20"]));
    }
}

#[test]
fn a_deleted_correction_that_release_0_6_0_sent_stays_deleted_when_it_is_dated_again() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    // In that release a revision's last byte was part of the time, so the next dating gives another.
    assert_eq!(phone.read(ANA, version(10, "At seven")).len(), 1);
    phone.state.delete(&[AlertId(5)]).unwrap();
    restart(&mut phone);
    let untagged = (BEGINS_MS + 60_000).next_multiple_of(256) - BEGINS_MS;
    let told = phone.read(ANA, version(untagged, "At seven"));
    assert!(told.is_empty());
}

#[test]
fn a_later_version_with_the_id_of_a_deleted_one_is_shown() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.read(ANA, version(10, "At six"));
    phone.state.delete(&[AlertId(5)]).unwrap();
    let told = phone.read(ANA, version(20, "At seven"));
    assert_eq!(told.len(), 1);

    // Neither comes back, even if it is dated again.
    let later = phone.state.entries(at(BEGINS_MS))[0].alert.id;
    phone.state.delete(&[later]).unwrap();
    restart(&mut phone);
    for (revision, text) in [
        (10, "At six"),
        (20, "At seven"),
        (266, "At six"),
        (532, "At seven"),
    ] {
        assert!(phone.read(ANA, version(revision, text)).is_empty());
    }
}

#[test]
fn she_is_not_said_to_have_left_once_she_is_enrolled_again() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.state.leave(ORGANIZER, Some(ANA)).unwrap();
    let again = phone.join(Some(7), None).unwrap();
    assert_eq!(phone.status().left.len(), 1);
    phone.read(again, said(7, Notice::Enrolled, 2, "Ana"));
    assert!(phone.status().left.is_empty());
}

#[test]
fn reading_again_after_an_upgrade_brings_back_no_copy_of_what_she_had_deleted() {
    let mut phone = ana_and_ben(same_as(ANA));
    phone.read(ANA, alert(5, "3 May"));
    phone.state.delete(&[AlertId(5)]).unwrap();
    // The earlier release had passed the page with her second copy too.
    let cursor = phone.state.progress.cursor;
    phone.state.progress.cursor.as_mut().unwrap().next.0 += 10;
    phone.state.doubt_first_page();
    phone.state.progress.cursor = cursor;
    phone.read(BEN, alert(5, "3 May"));
    assert!(holders(&phone).is_empty());
}

#[test]
fn deleting_her_correction_takes_his_text_only_if_it_came_for_him_too() {
    let correction = Content {
        id: AlertId(5).version(1),
        corrects: Some(AlertId(5)),
        ..version(20, "Off")
    };
    for his in ["3 May", "9 June"] {
        for (corrected, kept) in [(&[ANA][..], &[BEN][..]), (&[ANA, BEN], &[])] {
            for comes_late in [false, true] {
                let mut phone = ana_and_ben(same_as(ANA));
                phone.read(ANA, version(10, "3 May"));
                if !comes_late {
                    phone.read(BEN, version(10, his));
                }
                (corrected.iter()).for_each(|it| _ = phone.read(*it, correction.clone()));
                phone.state.delete(&[correction.id]).unwrap();
                phone.read(BEN, version(10, his));
                restart(&mut phone);
                assert_eq!(phone.marked(), kept, "{his} {corrected:?} {comes_late}");
                (phone.state.identify(ORGANIZER, BEN, Who::SomeoneElse)).unwrap();
                assert_eq!(holders(&phone), kept);
                assert!(phone.marked().is_empty());
            }
        }
    }
}

/// Each person's number and state.
fn people(phone: &Household) -> Vec<(u32, EnrolmentState)> {
    Vec::from_iter(phone.status().people.iter().map(|it| (it.number, it.state)))
}

#[test]
fn of_two_who_left_only_the_one_who_is_back_is_no_longer_said_to_have_left() {
    for together in [true, false] {
        let mut phone = ana_and_ben(SOMEONE_ELSE);
        if !together {
            phone.state.leave(ORGANIZER, Some(BEN)).unwrap();
        }
        phone.state.leave(ORGANIZER, None).unwrap();
        let again = phone.join(Some(7), None).unwrap();
        phone.read(again, said(7, Notice::Enrolled, 2, "Ana"));
        let left = phone.status().left.into_iter().map(|it| it.person.unwrap());
        assert!(left.eq(["Ben"]));
    }
}

#[test]
fn an_act_that_names_nobody_is_refused_only_if_there_are_several_people() {
    let check =
        |it: &Household| keeper::Household::of(&it.state.member, ORGANIZER).check_named(None);
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.join(Some(7), None).unwrap();
    assert!(matches!(check(&phone), Err(Error::ForWhom(them)) if them.len() == 2));
    phone.state.leave(ORGANIZER, Some(BEN)).unwrap();
    check(&phone).unwrap();
}

#[test]
fn after_a_cut_off_and_a_new_invitation_she_is_listed_once_and_is_nobody_else() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.read(ANA, said(7, Notice::Removed, 2, ""));
    let again = phone.join(Some(7), None).unwrap();
    assert_eq!(people(&phone), [(again, Waiting), (BEN, Enrolled)]);
    phone.read(again, said(7, Notice::Enrolled, 3, "Ana"));
    assert_eq!(people(&phone), [(again, Enrolled), (BEN, Enrolled)]);
    assert!(phone.status().people.iter().all(|it| it.same_as.is_none()));
}

#[test]
fn one_who_was_added_again_leaves_once() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    phone.read(ANA, said(7, Notice::Removed, 2, ""));
    let again = phone.join(Some(9), same_as(ANA)).unwrap();
    phone.read(again, said(9, Notice::Enrolled, 3, "Ana"));
    assert_eq!(phone.state.leave(ORGANIZER, Some(again)).unwrap().len(), 1);
    assert_eq!(people(&phone), [(BEN, Enrolled)]);
}

#[test]
fn a_slip_whose_reply_was_posted_or_accepted_is_refused_once_she_has_left() {
    for (by_hand, was_accepted) in [(true, true), (true, false), (false, false)] {
        let mut phone = Household::new();
        phone.state.postbag.set_by_hand(by_hand);
        let slip = phone.slip(Some(7)).1;
        let take =
            |it: &mut Household| it.state.join(&slip, None, at(BEGINS_MS), &mut it.world.rng);
        assert_eq!(
            [(); 2].map(|()| take(&mut phone).unwrap().repeat),
            [false, true]
        );
        if was_accepted {
            phone.state.member.people.note_alert(ANA, BEGINS_MS);
        }
        phone.state.leave(ORGANIZER, None).unwrap();
        restart(&mut phone);
        let is_refused = matches!(take(&mut phone), Err(Error::SpentInvitation));
        assert_eq!(is_refused, was_accepted || !by_hand);
        assert_eq!(phone.status().state == OrganizerState::Left, is_refused);
    }
}

#[test]
fn a_reply_that_was_never_accepted_does_not_come_back_to_hide_a_cut_off() {
    for (unused, used) in [(1, 2), (2, 1)] {
        let mut phone = Household::new();
        (0..2).for_each(|_| _ = phone.join(Some(7), None).unwrap());
        phone.read(used, said(7, Notice::Enrolled, 1, "Ana"));
        if unused > used {
            phone.state.leave(ORGANIZER, Some(unused)).unwrap();
        }
        phone.read(used, said(7, Notice::Removed, 2, ""));
        assert_eq!(phone.status().state, OrganizerState::Unenrolled);
        assert_eq!(people(&phone), [(used, Removed)]);
    }
}

#[test]
fn alerts_have_one_owner_for_each_person_even_if_two_have_one_name() {
    for (his_name, owners) in [("Ben", [1, 2, 1, 1]), ("Ana", [1, 2, 1, 4])] {
        let mut phone = Household::of(World::with_organizers(6, &[1, 1], 1, |_| {}));
        for (id, name) in [(7, "Ana"), (8, his_name), (7, "Ana")] {
            let number = phone.join(Some(id), SOMEONE_ELSE).unwrap();
            phone.read(number, said(id, Notice::Enrolled, number.into(), name));
            assert_eq!(phone.state.status(at(BEGINS_MS)).shared, number > 1);
        }
        let member = &mut phone.state.member;
        member.add_contact(OrganizerId(1), phone.world.pair_with(OrganizerId(1)));
        let welcome = said(9, Notice::Enrolled, 1, "Ana");
        member.people.hear(4, Notice::Enrolled, &welcome, 1);
        assert_eq!(
            [1, 2, 3, 4].map(|it| member.people.owner(it).unwrap()),
            owners
        );
    }
}

#[test]
#[should_panic(expected = "open bug: same-id-as-deleted")]
fn a_later_version_with_both_tags_of_a_deleted_one_is_shown() {
    let mut phone = ana_and_ben(SOMEONE_ELSE);
    assert_eq!(phone.read(ANA, version(10, "At six")).len(), 1);
    phone.state.delete(&[AlertId(5)]).unwrap();
    let told = phone.read(ANA, version(10 + 256, "At seven"));
    assert_eq!(told.len(), 1, "open bug: same-id-as-deleted");
}
