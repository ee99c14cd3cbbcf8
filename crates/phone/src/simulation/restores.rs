//! What a phone makes of enrolments that the organizer may have forgotten.

use lantern_notification::Notice::{Enrolled, Removed};
use lantern_notification::{AlertId, Content, Notice, Serial};

use super::people::{Household, SOMEONE_ELSE, alert, in_any_order, notice, said, same_as};
use super::world::BEGINS_MS;
use crate::EnrolmentState as Is;

/// Later than alert 100, even when that is sent again, and earlier than alert 300,000.
fn after_a_restore(id: u8, what: Notice) -> Content {
    let serial = Serial {
        restored_ms: BEGINS_MS + 200_000,
        changed_ms: 1,
    };
    notice(id, what, serial, "Ana")
}

fn states(phone: &Household) -> Vec<Is> {
    Vec::from_iter(phone.status().enrolments.iter().map(|it| it.state))
}

#[test]
fn an_enrolment_that_has_not_heard_of_a_restore_that_another_has_is_in_doubt() {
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
        in_any_order(&joins, &history, |phone| {
            assert_eq!(states(&phone), [Is::Enrolled, doubted]);
            assert_eq!(phone.warnings(), warnings);
        });
        for proof in [after_a_restore(8, Enrolled), alert(300_000, "After")] {
            let history = [history.clone(), vec![(2, proof)]].concat();
            in_any_order(&joins, &history, |phone| {
                assert_eq!(states(&phone), [Is::Enrolled; 2]);
            });
        }
    }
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
