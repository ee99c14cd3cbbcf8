//! What a phone makes of enrolments that the organizer may have forgotten.

use lantern_notification::Notice::{Enrolled, Removed};
use lantern_notification::{AlertId, Content, Mark, Notice, Serial};

use super::at;
use super::people::{
    Household, MARK_KEY, SOMEONE_ELSE, alert, correction, in_any_order, notice, said, same_as,
};
use super::world::{BEGINS_MS, World};
use crate::report::Report;
use crate::{EnrolmentState as Is, Event, OrganizerState};

/// Later than alert 100, even when that is sent again, and earlier than alert 300,000.
const RESTORED_MS: u64 = BEGINS_MS + 200_000;

fn after_a_restore(id: u8, what: Notice) -> Content {
    let serial = Serial {
        restored_ms: RESTORED_MS,
        changed_ms: 1,
    };
    notice(id, what, serial, "Ana")
}

fn states(phone: &Household) -> Vec<Is> {
    Vec::from_iter(phone.status().enrolments.iter().map(|it| it.state))
}

#[test]
fn an_enrolment_that_has_not_heard_of_a_restore_that_another_has_is_in_doubt_from_its_mark() {
    for (who, doubted, warnings) in [
        (SOMEONE_ELSE, Is::Unconfirmed, &[2][..]),
        (same_as(1), Is::Replaced, &[]),
    ] {
        let joins = [(Some(7), None), (Some(8), who)];
        let history = vec![
            (1, after_a_restore(7, Enrolled)),
            (2, said(8, Enrolled, 2, "Ana")),
            (2, alert(100, "Before")),
        ];
        in_any_order(&joins, &history, |mut phone| {
            // Until the mark, her own notice may be still to come.
            assert!(phone.warnings().is_empty());
            mark_the_restore(&mut phone);
            assert_eq!(states(&phone), [Is::Enrolled, doubted]);
            assert_eq!(phone.warnings(), warnings);
        });
        for proof in [after_a_restore(8, Enrolled), alert(300_000, "After")] {
            let history = [history.clone(), vec![(2, proof)]].concat();
            in_any_order(&joins, &history, |mut phone| {
                assert_eq!(states(&phone), [Is::Enrolled; 2]);
                mark_the_restore(&mut phone);
                assert_eq!(states(&phone), [Is::Enrolled; 2]);
            });
        }
    }
}

#[test]
fn a_phone_with_no_mark_key_cannot_tell_whether_a_restore_has_her_until_her_notice_comes() {
    let history = [(1, after_a_restore(7, Removed)), (2, alert(100, "Before"))];
    in_any_order(
        &[(Some(7), None), (None, SOMEONE_ELSE)],
        &history,
        |mut phone| {
            assert_eq!(states(&phone), [Is::Removed, Is::Unknown]);
            assert_eq!(phone.status().state, OrganizerState::Unknown);
            phone.read(2, after_a_restore(8, Enrolled));
            assert_eq!(states(&phone), [Is::Removed, Is::Enrolled]);
        },
    );
}

#[test]
fn the_end_of_her_second_entry_is_no_warning_while_her_first_gets_alerts() {
    let from_0_5 = Content {
        corrects: Some(AlertId(77)),
        ..Content::notice(AlertId(0), Enrolled, 1, "Ana")
    };
    for (id, first, end) in [
        (None, from_0_5, said(8, Removed, 2, "")),
        (
            Some(7),
            said(7, Enrolled, 1, "Ana"),
            after_a_restore(8, Removed),
        ),
    ] {
        let history = [(1, first), (2, end), (1, alert(300_000, "After"))];
        in_any_order(&[(id, None), (Some(8), same_as(1))], &history, |phone| {
            assert_eq!(states(&phone), [Is::Enrolled, Is::Removed]);
            assert!(phone.warnings().is_empty());
        });
    }
}

/// Reads the mark of a restore. Returns what she is told.
pub(super) fn mark(phone: &mut Household, restored_ms: u64) -> Vec<(u32, Is)> {
    let key = MARK_KEY;
    (phone.world.writer).push_mark(AlertId(0), 1, Mark { key, restored_ms });
    news(phone.read_page())
}

fn mark_the_restore(phone: &mut Household) {
    while phone.world.now_ms() < RESTORED_MS {
        phone.read_page();
    }
    mark(phone, RESTORED_MS);
}

/// The relays drop the next page before the phone has read it.
pub(super) fn miss_a_page(phone: &mut Household) {
    let number = phone.world.pages.len() as u64;
    phone.world.publish(1);
    let now_ms = phone.world.now_ms();
    let report = Report::Pruned(number..number + 1, now_ms);
    (phone.state.apply(report, at(now_ms), &mut Vec::new())).unwrap();
}

#[test]
fn a_mark_proves_nothing_to_a_phone_that_has_missed_pages_since_the_restore() {
    for (is_missed_after, standing) in [(false, Is::Unconfirmed), (true, Is::Unknown)] {
        let mut phone = Household::new();
        phone.join(Some(7), None).unwrap();
        phone.read(1, said(7, Enrolled, 1, "Ana"));
        miss_a_page(&mut phone);
        while phone.world.now_ms() < RESTORED_MS {
            phone.read_page();
        }
        if is_missed_after {
            miss_a_page(&mut phone);
        }
        assert_eq!(mark(&mut phone, RESTORED_MS), [(1, standing)]);
        assert_eq!(states(&phone), [standing]);
        phone.read(1, alert(300_000, "After"));
        assert_eq!(states(&phone), [Is::Enrolled]);
    }
}

#[test]
fn a_household_awaits_the_mark_only_if_it_has_missed_no_page_since_the_restore() {
    let mut phone = Household::new();
    for (number, id) in [(1, 7), (2, 8)] {
        phone.join(Some(id), SOMEONE_ELSE).unwrap();
        phone.read(number, said(id, Enrolled, 1, "Ana"));
    }
    miss_a_page(&mut phone);
    while phone.world.now_ms() < RESTORED_MS {
        phone.read_page();
    }
    phone.read(1, after_a_restore(7, Enrolled));
    assert_eq!(states(&phone), [Is::Enrolled; 2]);
    miss_a_page(&mut phone);
    assert_eq!(states(&phone), [Is::Enrolled, Is::Unknown]);
}

#[test]
fn a_mark_key_that_came_after_the_mark_vouches_for_nobody() {
    let mut phone = Household::new();
    phone.join(None, None).unwrap();
    phone.read(1, alert(100, "Before"));
    mark_the_restore(&mut phone);
    phone.join(Some(8), SOMEONE_ELSE).unwrap();
    let sent_ms = phone.world.now_ms();
    phone.read(
        2,
        Content {
            sent_ms,
            ..after_a_restore(8, Enrolled)
        },
    );
    assert_eq!(states(&phone), [Is::Unknown, Is::Enrolled]);
}

fn news(events: Vec<Event>) -> Vec<(u32, Is)> {
    Vec::from_iter(events.into_iter().filter_map(|it| match it {
        Event::Enrolment { enrolment, .. } => Some((enrolment.number, enrolment.state)),
        _ => None,
    }))
}

#[test]
fn a_mark_warns_each_enrolment_that_was_not_told_of_its_restore_at_both_paces() {
    for world in [World::new(1, |_| {}), World::light(1, &[3, 2], |_| {})] {
        let mut phone = Household::of(world);
        for (number, id) in [(1, 7), (2, 8), (3, 9)] {
            phone.join(Some(id), SOMEONE_ELSE).unwrap();
            phone.read(number, said(id, Enrolled, 1, "Ana"));
        }
        // A store that was rolled back can enrol her and not know of an earlier restore.
        assert_eq!(mark(&mut phone, BEGINS_MS - 1), []);
        let told = |id, restored_ms| {
            let serial = Serial {
                restored_ms,
                changed_ms: 1,
            };
            notice(id, Enrolled, serial, "Ana")
        };
        let first_ms = phone.world.now_ms() - 2000;
        let all = [1, 2, 3].map(|it| (it, Is::Unconfirmed));
        assert_eq!(mark(&mut phone, first_ms), all);
        assert_eq!(mark(&mut phone, first_ms), []);
        assert_eq!(phone.warnings(), [1, 2, 3]);

        // A newer backup has the first, and the second is invited again.
        let second_ms = phone.world.now_ms() - 2000;
        assert_eq!(news(phone.read(1, told(7, second_ms))), [(1, Is::Enrolled)]);
        assert_eq!(mark(&mut phone, second_ms), []);
        phone.join(Some(10), same_as(2)).unwrap();
        phone.read(4, told(10, second_ms));
        assert_eq!(phone.warnings(), [3]);
    }
}

#[test]
fn an_enrolment_whose_agent_died_between_its_first_alert_and_its_notice_does_not_stay_enrolled() {
    for world in [World::new(1, |_| {}), World::light(1, &[3, 2], |_| {})] {
        let mut phone = Household::of(world);
        phone.join(Some(7), None).unwrap();
        phone.read(1, alert(1, "Urgent"));
        assert_eq!(states(&phone), [Is::Enrolled]);
        while phone.world.now_ms() < BEGINS_MS + 620_000 {
            phone.read_page();
        }
        assert_eq!(states(&phone), [Is::Unknown]);
        phone.read(1, said(7, Enrolled, 1, "Ana"));
        assert_eq!(states(&phone), [Is::Enrolled]);
    }
}

#[test]
fn corrections_that_are_handed_in_again_stay_below_what_had_outranked_them() {
    let id = |tag| AlertId(5).version(tag);
    let version = |tag, revision, outranks: &[u16]| {
        let content = Content {
            id: id(tag),
            revision: Some(revision),
            outranks: outranks.into(),
            ..correction(1, 5)
        };
        (1, content)
    };
    let (right, again) = (
        version(3, 30, &[2, 1]),
        [version(1, 70, &[]), version(2, 80, &[1])],
    );
    let unmarked = |phone: &Household| {
        let entries = phone.state.entries(at(BEGINS_MS)).into_iter();
        Vec::from_iter(
            entries
                .filter(|it| it.corrected_by.is_none())
                .map(|it| it.alert.id),
        )
    };
    // The fourth was written after the restore, and knows of none.
    for (new, last) in [(None, 3), (Some(version(4, 60, &[])), 4)] {
        let history = Vec::from_iter([right.clone()].into_iter().chain(again.clone()).chain(new));
        in_any_order(&[(Some(7), None)], &history, |phone| {
            assert_eq!(unmarked(&phone), [id(last)])
        });
    }
    in_any_order(&[(Some(7), None)], &[right], |mut phone| {
        phone.state.delete(&[id(3)]).unwrap();
        again.iter().for_each(|it| _ = phone.read(1, it.1.clone()));
        assert_eq!(unmarked(&phone), []);
    });
}

#[test]
fn what_a_fast_clock_stamped_before_a_restore_does_not_vouch_for_her_after_it() {
    for last in [alert(100, "Bo takes over"), said(7, Enrolled, 2, "Ana")] {
        let mut phone = Household::new();
        phone.join(Some(7), None).unwrap();
        if last.notice.is_none() {
            phone.read(1, said(7, Enrolled, 1, "Ana"));
        }
        let sent_ms = phone.world.now_ms() + 8000;
        phone.read_as_stamped(1, Content { sent_ms, ..last });
        let restored_ms = phone.world.now_ms();
        assert_eq!(mark(&mut phone, restored_ms), [(1, Is::Unconfirmed)]);
    }
}

#[test]
fn a_forgotten_phone_that_was_off_until_the_mark_was_pruned_does_not_say_enrolled() {
    let mut phone = Household::new();
    phone.join(Some(7), None).unwrap();
    phone.read(1, said(7, Enrolled, 1, "Ana"));
    let (key, restored_ms) = (MARK_KEY, phone.world.now_ms());
    (phone.world.writer).push_mark(AlertId(0), 1, Mark { key, restored_ms });
    miss_a_page(&mut phone);
    // The agent repeats it.
    (phone.world.writer).push_mark(AlertId(0), 1, Mark { key, restored_ms });
    phone.read_page();
    assert_ne!(states(&phone), [Is::Enrolled]);
}
