//! Once she has kept a ballot's codes, no way leads from it to the next ballot's.

use super::*;

/// The first ballot is scheduled, and the second's codes are on the roster.
fn kept(bench: &mut Bench, draft: Draft) -> AlertId {
    let alert = bench.sent(later(draft, SOON_MS));
    answer(bench, codes("Code", "board"), "keep");
    alert
}

fn answer(bench: &mut Bench, changes: Vec<Change>, answer: &str) {
    bench.import(changes, json!([{answer: true}])).unwrap();
}

fn one(id: usize, code: &str) -> Vec<Change> {
    vec![Change::Put(having(id, "Code", code))]
}

fn edit(bench: &mut Bench, alert: AlertId, draft: Draft) -> AlertId {
    let edit = Submission::edit(alert, merged(draft));
    bench.worker().accept(vec![edit]).remove(0).unwrap().alert
}

/// For an alert that may have held texts, and so never drains.
fn start(bench: &mut Bench, alert: AlertId) {
    bench.skip_to(alert);
    (0..10).for_each(|_| bench.round(|_| true));
}

#[test]
fn someone_whom_an_edit_adds_gets_the_code_that_she_had() {
    let mut bench = with_codes();
    let alert = kept(&mut bench, merged(to("0", "use {{Code}}")));
    let alert = edit(&mut bench, alert, to("1", "use {{Code}}"));
    bench.drain_after(alert);
    assert_eq!(bench.texts("1"), ["use rent1"]);
}

#[test]
fn edits_that_respell_the_field_or_drop_it_for_a_while_change_no_code() {
    for between in ["use {{ CODE }}", "wait"] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        answer(&mut bench, one(0, "board0"), "keep");
        let alert = edit(&mut bench, alert, to_all(between));
        answer(&mut bench, codes("Code", "third"), "keep");
        let alert = edit(&mut bench, alert, to_all("use {{CODE}}"));
        bench.drain_after(alert);
        let texts = ["0", "1"].map(|it| bench.texts(it));
        assert_eq!(texts, [["use rent0"], ["use rent1"]]);
    }
}

#[test]
fn mending_the_second_ballot_fills_no_blank_of_the_first_and_changes_no_code_that_both_had() {
    let mut bench = with_codes();
    answer(&mut bench, one(1, ""), "take_new");
    let first = bench.sent(later(merged(to("0", "use {{Code}}")), SOON_MS));
    answer(&mut bench, one(1, "bored1"), "keep");
    let second = bench.sent(later(merged(to_all("then {{Code}}")), 2 * SOON_MS));
    answer(&mut bench, codes("Code", "board"), "take_new");
    let refusal = bench.preview(Submission::edit(first, ballot()));
    assert!(matches!(refusal, Err(Error::Unmergeable(it)) if it.count == 1));
    bench.drain_after(second);
    assert_eq!(bench.texts("0"), ["use rent0", "then board0"]);
}

#[test]
fn a_later_newcomer_is_a_question_and_has_her_code_only_if_the_organizer_says_so() {
    for (said, texts) in [("keep", &[][..]), ("take_new", &["use late"])] {
        let mut bench = with_codes();
        let alert = kept(&mut bench, ballot());
        let unasked = bench.worker().upsert(vec![having(7, "Code", "late")]);
        assert_eq!(kinds(unasked), [DepartureKind::Merged]);
        answer(&mut bench, one(7, "late"), said);
        bench.enrol("7", "new");
        assert_eq!(bench.alert(alert).missing.len(), 1 - texts.len());
        bench.restart();
        start(&mut bench, alert);
        assert_eq!(bench.texts("new"), texts);
    }
}

#[test]
fn a_newcomer_keeps_her_name() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &[]);
    let alert = bench.sent(later(merged(to_all("Dear {{name}}")), SOON_MS));
    let list = [("0", "Anna"), ("7", "Bo")].map(|(id, name)| {
        Change::Put(Person {
            name: name.into(),
            ..Person::with_id(id.into())
        })
    });
    answer(&mut bench, list.into(), "keep");
    bench.enrol("7", "new");
    bench.drain_after(alert);
    let texts = ["0", "new"].map(|it| bench.texts(it));
    assert_eq!(texts, [["Dear Ana"], ["Dear Bo"]]);
}

#[test]
fn a_list_that_is_given_up_fills_no_blank() {
    let mut bench = with_codes();
    let alert = kept(&mut bench, ballot());
    answer(&mut bench, one(7, "board7"), "keep");
    bench.enrol("7", "new");
    let answers: Vec<_> = serde_json::from_value(json!([{"take_new": true}])).unwrap();
    bench.worker().stage_import(one(7, "rent7"), 0).unwrap();
    bench.worker().answer_import(&answers).unwrap();
    while !bench.worker().vet_import().unwrap() {}
    bench.restart();
    start(&mut bench, alert);
    assert!(bench.texts("new").is_empty());
    answer(&mut bench, one(7, "rent7"), "take_new");
    bench.drain();
    assert_eq!(bench.texts("new"), ["use rent7"]);
}

#[test]
fn a_series_has_its_codes_until_its_last_alert_is_erased() {
    let mut bench = with_codes();
    let first = kept(&mut bench, ballot());
    bench.drain_after(first);
    let second = bench.sent(merged(correction(first, "by Friday, {{Code}}")));
    bench.worker().erase(&[first]).unwrap();
    bench.drain();
    assert_eq!(bench.phones_with("by Friday, rent1"), 1);
    bench.worker().erase(&[second]).unwrap();
    for table in [Table::KeptValues, Table::Editions] {
        assert!(bench.worker().store.sealed_rows(table).is_empty());
    }
}

#[test]
fn a_correction_has_a_mended_value_that_nobody_said_to_keep() {
    let mut bench = with_codes();
    let first = bench.sent(ballot());
    bench.drain();
    bench.import(one(1, "right"), json!([])).unwrap();
    bench.sent(merged(correction(first, "sorry, {{Code}}")));
    bench.drain();
    assert_eq!(bench.phones_with("sorry, right"), 1);
}

#[test]
fn keeping_all_fields_leaves_alone_one_that_changes_for_nobody() {
    let tenant = |id, flat: &str, code| {
        let mut person = having(id, "Code", code);
        person.fields.insert("Flat".into(), flat.into());
        Change::Put(person)
    };
    let mut bench = Bench::new(1);
    answer(&mut bench, vec![tenant(0, "1A", "rent0")], "take_new");
    bench.sent(later(ballot(), SOON_MS));
    let gas = bench.sent(later(merged(to_all("gas {{Flat}}")), SOON_MS));
    let list = vec![tenant(7, "3C", "board7"), tenant(0, "1A", "board0")];
    answer(&mut bench, list, "keep");
    bench.enrol("7", "new");
    start(&mut bench, gas);
    assert_eq!(bench.texts("new"), ["gas 3C"]);
    let mended = vec![tenant(0, "7A", "board0")];
    bench.import(mended, json!([])).unwrap();
    bench.sent(merged(correction(gas, "sorry, {{Flat}}")));
    (0..10).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.phones_with("sorry, 7A"), 1);
}

#[test]
fn a_held_newcomer_stops_no_edit_or_correction_and_stays_held() {
    for (is_edit, has_started) in [(true, false), (false, false), (false, true)] {
        let mut bench = with_codes();
        let first = kept(&mut bench, ballot());
        answer(&mut bench, one(7, "board7"), "keep");
        bench.enrol("7", "new");
        if has_started {
            start(&mut bench, first);
        }
        if is_edit {
            let second = edit(&mut bench, first, to_all("now {{Code}}"));
            bench.skip_to(second);
        } else {
            bench.sent(merged(correction(first, "now {{Code}}")));
            bench.skip_to(first);
        }
        (0..10).for_each(|_| bench.round(|_| true));
        assert_eq!(bench.phones_with("now rent1"), 1);
        assert!(bench.texts("new").is_empty());
        answer(&mut bench, one(7, "rent7"), "take_new");
        bench.drain();
        assert_eq!(bench.texts("new"), ["now rent7"]);
    }
}

#[test]
fn the_correction_of_a_ballot_that_was_cancelled_part_way_has_its_codes() {
    let mut bench = with_codes();
    let first = bench.sent(later(ballot(), SOON_MS));
    answer(&mut bench, one(1, ""), "take_new");
    start(&mut bench, first);
    bench.worker().cancel(first).unwrap();
    answer(&mut bench, codes("Code", "board"), "keep");
    bench.sent(Draft {
        corrects: Some(first),
        ..merged(to("0", "by Friday, {{Code}}"))
    });
    bench.drain();
    assert_eq!(bench.phones_with("by Friday, rent0"), 1);
}

#[test]
fn a_newcomer_who_is_added_before_the_next_list_gets_none_of_its_codes() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    answer(&mut bench, one(7, "board7"), "keep");
    let mut list = codes("Code", "board");
    list.extend(one(7, "board7"));
    answer(&mut bench, list, "keep");
    bench.enrol("7", "new");
    start(&mut bench, alert);
    assert_eq!(bench.texts("0"), ["use rent0"]);
    assert!(bench.texts("new").is_empty());
    answer(&mut bench, one(7, "rent7"), "take_new");
    bench.drain();
    assert_eq!(bench.texts("new"), ["use rent7"]);
}

#[test]
fn such_a_newcomer_keeps_a_code_that_she_was_given_for_the_first_ballot_meanwhile() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    answer(&mut bench, one(7, "board7"), "keep");
    answer(&mut bench, one(7, "rent7"), "take_new");
    answer(&mut bench, one(0, "board0"), "keep");
    bench.enrol("7", "new");
    start(&mut bench, alert);
    assert_eq!(bench.texts("new"), ["use rent7"]);
}

fn confirm_codes(bench: &mut Bench, changes: Vec<Change>) {
    let answers = json!([{"field": "Code", "take_new": true}]);
    bench.import(changes, answers).unwrap();
    (0..10).for_each(|_| bench.round(|_| true));
}

#[test]
fn a_lone_newcomer_is_held_if_the_ballot_starts_before_the_next_list() {
    for changes in [0, 1] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        answer(&mut bench, one(7, "board7"), "keep");
        bench.enrol("7", "new");
        (0..changes).for_each(|_| answer(&mut bench, one(7, "third7"), "keep"));
        let alert = edit(&mut bench, alert, to_all("now {{Code}}"));
        let missing = bench.alert(alert).missing;
        bench.restart();
        start(&mut bench, alert);
        assert_eq!(bench.texts("0"), ["now rent0"]);
        assert_eq!((bench.texts("new").len(), missing.len()), (0, 1));
        confirm_codes(&mut bench, one(7, "rent7"));
        assert_eq!(bench.texts("new"), ["now rent7"]);
    }
}

#[test]
fn a_held_newcomer_is_released_with_the_code_that_she_has_and_then_keeps_it() {
    for has_edition in [false, true] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        has_edition.then(|| answer(&mut bench, codes("Code", "board"), "keep"));
        answer(&mut bench, one(7, "rent7"), "keep");
        bench.enrol("7", "new");
        start(&mut bench, alert);
        assert!(bench.texts("new").is_empty());
        confirm_codes(&mut bench, one(7, "rent7"));
        assert_eq!(bench.texts("new"), ["use rent7"]);
        answer(&mut bench, one(7, "board7"), "keep");
        bench.sent(merged(correction(alert, "by Friday, {{Code}}")));
        bench.drain();
        assert_eq!(bench.phones_with("by Friday, rent7"), 1);
    }
}

#[test]
fn the_next_ballots_list_releases_nobody_when_it_is_repeated() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    let list = [one(7, "board7"), codes("Code", "board")].concat();
    answer(&mut bench, list.clone(), "keep");
    bench.enrol("7", "new");
    start(&mut bench, alert);
    confirm_codes(&mut bench, list);
    assert!(bench.texts("new").is_empty());
}
