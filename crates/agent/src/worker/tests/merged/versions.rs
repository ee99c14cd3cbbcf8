//! No edit or correction leads from a ballot to the next one's codes, unless she says so.

use super::*;

/// The first ballot is scheduled, and the second's codes are on the roster.
fn scheduled(bench: &mut Bench, draft: Draft) -> AlertId {
    let alert = bench.sent(later(draft, SOON_MS));
    bench.list(codes("Code", "board"));
    alert
}

/// The same, but the first has been saved.
fn finished(bench: &mut Bench, draft: Draft) -> AlertId {
    let alert = bench.sent(draft);
    bench.drain();
    bench.list(codes("Code", "board"));
    alert
}

fn edit(bench: &mut Bench, alert: AlertId, draft: Draft) -> AlertId {
    let edit = Submission::edit(alert, merged(draft));
    bench.worker().accept(vec![edit]).remove(0).unwrap().alert
}

fn sorry(alert: AlertId) -> Draft {
    merged(correction(alert, "sorry, {{Code}}"))
}

fn todays(draft: Draft) -> Draft {
    Draft {
        new_values: true,
        ..draft
    }
}

#[test]
fn the_correction_of_a_finished_ballot_has_its_codes_and_its_preview_says_that_they_differ() {
    for (new_values, text, differing) in [(false, "sorry, rent1", 3), (true, "sorry, board1", 0)] {
        let mut bench = with_codes();
        let first = finished(&mut bench, ballot());
        bench.stop_and_start();
        let draft = Draft {
            new_values,
            ..sorry(first)
        };
        let preview = bench.preview(draft.clone()).unwrap();
        assert_eq!(preview.differing.map_or(0, |it| it.count), differing);
        bench.sent(draft);
        bench.drain();
        assert_eq!(bench.unmarked("1"), [text]);
    }
}

#[test]
fn a_correction_has_each_persons_newest_value_but_none_that_was_cancelled_unsent() {
    let mut bench = with_codes();
    let first = finished(&mut bench, ballot());
    bench.sent(Draft {
        corrects: Some(first),
        ..todays(merged(to("1", "for you, {{Code}}")))
    });
    bench.drain();
    bench.list(codes("Code", "third"));
    let slip = bench.sent(later(todays(sorry(first)), SOON_MS));
    bench.worker().cancel(slip).unwrap();
    bench.sent(sorry(first));
    bench.drain();
    let texts = ["0", "1"].map(|it| bench.unmarked(it));
    assert_eq!(texts, [["sorry, rent0"], ["sorry, board1"]]);
}

#[test]
fn a_new_column_is_taken_when_it_is_confirmed_and_the_others_stay() {
    let mut bench = with_codes();
    let alert = scheduled(&mut bench, ballot());
    let tenants = |flat: &str| {
        Vec::from_iter((0..3).map(|id| {
            let mut person = having(id, "Code", "board");
            person.fields.insert("Flat".into(), flat.into());
            Change::Put(person)
        }))
    };
    bench.list(tenants("1A"));
    let alert = edit(&mut bench, alert, to_all("{{Code}} at {{Flat}}"));
    bench.list(tenants("9Z"));
    bench.drain_after(alert);
    assert_eq!(bench.texts("2"), ["rent2 at 1A"]);
}

#[test]
fn someone_whom_an_edit_adds_gets_the_code_that_she_had_or_is_held() {
    for (is_group, has_changed) in [(true, true), (false, false), (false, true)] {
        let mut bench = with_codes();
        bench.list(vec![in_north(having(0, "Code", "rent0"))]);
        let draft = if is_group {
            to_group("North", "use {{Code}}")
        } else {
            to("0", "use {{Code}}")
        };
        let alert = bench.sent(later(merged(draft), SOON_MS));
        has_changed.then(|| bench.list(one(1, "board1")));
        let held = bench
            .preview(Submission::edit(alert, ballot()))
            .unwrap()
            .held;
        let alert = edit(&mut bench, alert, ballot());
        bench.run(alert);
        let is_held = has_changed && !is_group;
        assert_eq!(bench.texts("0"), ["use rent0"]);
        assert_eq!(bench.texts("1"), &["use rent1"][usize::from(is_held)..]);
        assert_eq!(held, bench.alert(alert).held);
        assert_eq!(held.is_some(), is_held);
    }
}

#[test]
fn a_wider_correction_is_held_for_those_whom_the_ballot_had_no_code_for() {
    let mut bench = with_codes();
    let first = finished(&mut bench, merged(to("0", "use {{Code}}")));
    let second = bench.sent(Draft {
        to: Audience::Everyone,
        ..sorry(first)
    });
    bench.run(second);
    assert_eq!(bench.unmarked("0"), ["sorry, rent0"]);
    assert_eq!((bench.count_held(second), bench.texts("1").len()), (2, 0));
}

#[test]
fn edits_that_respell_the_field_or_drop_it_for_a_while_change_no_code() {
    for between in ["use {{ CODE }}", "wait"] {
        let mut bench = with_codes();
        let alert = scheduled(&mut bench, ballot());
        let draft = Draft {
            merge: between != "wait",
            ..to_all(between)
        };
        let mut outcomes = bench.worker().accept(vec![Submission::edit(alert, draft)]);
        let alert = edit(
            &mut bench,
            outcomes.remove(0).unwrap().alert,
            to_all("use {{code}}"),
        );
        bench.drain_after(alert);
        assert_eq!(bench.texts("1"), ["use rent1"]);
    }
}

#[test]
fn an_edit_that_takes_todays_values_erases_the_earlier_ones() {
    let mut bench = with_codes();
    let alert = scheduled(&mut bench, ballot());
    let alert = edit(&mut bench, alert, todays(ballot()));
    assert!(!bench.stores("rent"));
    bench.list(codes("Code", "third"));
    bench.drain_after(alert);
    assert_eq!(bench.texts("1"), ["use board1"]);
}

#[test]
fn a_renamed_field_keeps_its_codes_under_both_names_even_if_the_old_one_is_used_again() {
    for text in ["sorry, {{Code}}", "sorry, {{Old code}}"] {
        let mut bench = with_codes();
        let first = bench.sent(later(ballot(), SOON_MS));
        let renaming = json!([{"field": "Code", "renamed_to": "Old code"}]);
        bench.import(Vec::new(), renaming).unwrap();
        let mut newcomer = having(7, "Old code", "rent7");
        newcomer.fields.insert("Code".into(), "board7".into());
        bench.list([codes("Code", "board"), vec![Change::Put(newcomer)]].concat());
        bench.enrol("7", "new");
        bench.release(first, &[]);
        bench.drain_after(first);
        assert_eq!(
            ["0", "new"].map(|it| bench.texts(it)),
            [["use rent0"], ["use rent7"]]
        );
        bench.sent(merged(correction(first, text)));
        bench.drain();
        assert_eq!(
            ["0", "new"].map(|it| bench.unmarked(it)),
            [["sorry, rent0"], ["sorry, rent7"]]
        );
    }
}

#[test]
fn a_series_has_its_codes_until_its_last_alert_is_erased() {
    let mut bench = with_codes();
    let first = finished(&mut bench, ballot());
    let plain = bench.sent(correction(first, "wait"));
    bench.drain();
    bench.worker().erase(&[first]).unwrap();
    let last = bench.sent(sorry(plain));
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["sorry, rent1"]);
    assert_eq!(bench.count_rows(), [2, 1]);
    bench.worker().erase(&[plain, last]).unwrap();
    assert_eq!(bench.count_rows(), [0, 0]);
}

#[test]
fn a_held_newcomer_stops_no_edit_or_correction_and_stays_held() {
    for (is_edit, has_started) in [(true, false), (false, false), (false, true)] {
        let mut bench = with_codes();
        let first = scheduled(&mut bench, ballot());
        bench.list(one(7, "board7"));
        bench.enrol("7", "new");
        has_started.then(|| bench.run(first));
        let second = match is_edit {
            true => edit(&mut bench, first, to_all("sorry, {{Code}}")),
            false => bench.sent(sorry(first)),
        };
        bench.run(second);
        assert_eq!(bench.phones_with("sorry, rent1"), 1);
        assert!(bench.texts("new").is_empty());
        bench.list(one(7, "rent7"));
        bench.release(second, &[]);
        bench.drain();
        assert_eq!(bench.texts("new"), ["sorry, rent7"]);
    }
}

#[test]
fn the_correction_of_a_ballot_that_was_cancelled_part_way_has_its_codes() {
    let mut bench = with_codes();
    let first = scheduled(&mut bench, ballot());
    bench.list(one(7, "board7"));
    bench.enrol("7", "new");
    bench.run(first);
    bench.worker().cancel(first).unwrap();
    let second = bench.sent(sorry(first));
    bench.run(second);
    assert_eq!(bench.unmarked("0"), ["sorry, rent0"]);
}

#[test]
fn correcting_an_alert_that_has_no_snapshot_asks() {
    let mut bench = with_codes();
    let first = finished(&mut bench, ballot());
    let store = &bench.worker().books.store;
    (store.delete::<crate::outbox::snapshot::Snapshot>(0..=u32::MAX)).unwrap();
    let asked = bench.send(sorry(first)).unwrap_err();
    assert!(matches!(&asked, Error::Conflict(it) if it.contains("{{Code}}")));
    bench.sent(todays(sorry(first)));
    bench.drain();
    bench.list(codes("Code", "third"));
    bench.sent(merged(correction(first, "again, {{Code}}")));
    bench.drain();
    assert_eq!(bench.unmarked("1"), ["again, board1"]);
}

#[test]
fn erasing_an_alert_that_has_no_snapshot_gives_its_corrections_none_of_todays_codes() {
    for is_merged in [true, false] {
        let mut bench = with_codes();
        let first = finished(&mut bench, ballot());
        let store = &bench.worker().books.store;
        (store.delete::<crate::outbox::snapshot::Snapshot>(0..=u32::MAX)).unwrap();
        crate::outbox::snapshot::sweep(store).unwrap();
        let second = bench.sent(Draft {
            corrects: Some(first),
            merge: is_merged,
            ..todays(to("1", "for you, {{Code}}"))
        });
        bench.drain();
        bench.worker().erase(&[first]).unwrap();
        let wider = |of| Draft {
            to: Audience::Everyone,
            ..sorry(of)
        };
        let held = bench.preview(wider(second)).map(|it| it.held);
        match is_merged {
            true => assert_eq!(held.unwrap().map(|it| it.count), Some(2)),
            false => assert!(matches!(held, Err(Error::Conflict(_)))),
        }
        let third = bench.sent(Draft {
            corrects: Some(second),
            ..todays(merged(to("1", "again, {{Code}}")))
        });
        bench.drain();
        bench.worker().erase(&[second]).unwrap();
        let held = bench.preview(wider(third)).unwrap().held;
        assert_eq!(held.map(|it| it.count), Some(2));
        let last = bench.sent(todays(wider(third)));
        bench.drain();
        assert_eq!(bench.unmarked("0"), ["sorry, board0"]);
        bench.worker().erase(&[third, last]).unwrap();
        assert_eq!(bench.count_rows(), [0, 0]);
    }
}

#[test]
fn a_backup_takes_the_snapshot_to_a_restored_store() {
    let mut bench = with_codes();
    let alert = scheduled(&mut bench, ballot());
    let backup = bench.backup().unwrap();
    restore::restore(&mut bench, &backup, None);
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Send),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    bench.drain_after(alert);
    assert_eq!(bench.texts("1"), ["use rent1"]);
}

#[test]
fn a_cancelled_correction_gives_nothing_even_to_one_that_names_it() {
    for has_plain_one_between in [false, true] {
        let mut bench = with_codes();
        let first = finished(&mut bench, ballot());
        let slip = Draft {
            urgent: !has_plain_one_between,
            ..todays(sorry(first))
        };
        let slip = bench.sent(later(slip, SOON_MS));
        if has_plain_one_between {
            bench.sent(Draft {
                corrects: Some(first),
                ..to("0", "wait")
            });
            (0..10).for_each(|_| bench.round(|_| true));
        }
        bench.worker().cancel(slip).unwrap();
        let last = bench.sent(sorry(slip));
        bench.drain();
        assert_eq!(bench.unmarked("1"), ["sorry, rent1"]);
        assert!(!bench.alert(last).urgent);
    }
}

#[test]
fn a_ballot_that_never_went_in_any_version_keeps_its_first_codes() {
    let mut bench = with_codes();
    let first = scheduled(&mut bench, ballot());
    let slip = bench.sent(todays(sorry(first)));
    bench.worker().cancel(slip).unwrap();
    let again = Draft {
        corrects: Some(slip),
        ..ballot()
    };
    assert_eq!(bench.preview(again).unwrap().sample, "use rent0");
}
