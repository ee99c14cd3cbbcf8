//! A change to the roster asks nothing about merged values. It says where it differs, or gives them with `take_new`.

use super::*;
use crate::{Answer, Audience, DepartureKind, Filter, Mix};

fn take_new() -> Vec<Answer> {
    serde_json::from_value(json!([{"take_new": true}])).unwrap()
}

/// All but its commit.
fn vet(bench: &mut Bench, changes: Vec<Change>, answers: &[Answer]) {
    let worker = bench.worker();
    assert!(worker.begin_import().unwrap());
    for change in changes {
        worker.stage_import(vec![change], 0).unwrap();
    }
    worker.answer_import(answers).unwrap();
    while !worker.vet_import().unwrap() {}
}

/// For how many people its answer says that alerts differ.
fn commit(bench: &mut Bench) -> u64 {
    let mut answer = bench.worker().commit_import().unwrap();
    bench.work();
    let counts = answer.try_recv().unwrap().unwrap();
    counts.differing.map_or(0, |it| it.people)
}

fn differing(bench: &mut Bench, changes: Vec<Change>, answers: &[Answer]) -> u64 {
    vet(bench, changes, answers);
    commit(bench)
}

#[test]
fn a_change_says_for_how_many_an_unsent_alert_has_other_values_or_none() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    let counts = bench.worker().upsert(vec![having(1, "Code", "")]).unwrap();
    assert_eq!(
        counts.differing.map(|it| (it.alert, it.alerts, it.people)),
        Some((alert, 1, 1))
    );
    assert_eq!(differing(&mut bench, codes("Code", "board"), &[]), 3);
    assert_eq!(differing(&mut bench, codes("Code", "rent"), &[]), 0);
    assert_eq!(differing(&mut bench, one(7, "rent7"), &[]), 1);
    for (column, people) in [("Phone", 0), ("Code 2", 1)] {
        let mut person = having(0, "Code", "rent0");
        person.fields.insert(column.into(), "board0".into());
        assert_eq!(
            differing(&mut bench, vec![Change::Put(person)], &take_new()),
            people
        );
    }
    bench.drain_after(alert);
    assert_eq!(bench.texts("0"), ["use rent0"]);
    assert_eq!(differing(&mut bench, codes("Code", "third"), &[]), 0);
}

#[test]
fn an_alert_that_is_accepted_while_a_list_is_staged_counts_too() {
    let mut bench = with_codes();
    vet(&mut bench, codes("Code", "board"), &[]);
    let alert = bench.sent(later(ballot(), SOON_MS));
    assert_eq!(commit(&mut bench), 3);
    bench.drain_after(alert);
    assert_eq!(bench.texts("0"), ["use rent0"]);
}

#[test]
fn take_new_gives_unsent_texts_the_lists_values_and_outlasts_a_crash() {
    for (wait_ms, crashes) in [(0, false), (0, true), (SOON_MS, true)] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), wait_ms));
        bench.work();
        assert_eq!(
            differing(&mut bench, codes("Code", "board"), &take_new()),
            0
        );
        crashes.then(|| bench.restart());
        bench.drain_after(alert);
        assert_eq!(bench.texts("1"), ["use board1"]);
    }
}

#[test]
fn mending_the_next_ballots_list_gives_a_newcomer_none_of_its_codes() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    bench.list(codes("Code", "bored"));
    let list = [codes("Code", "board"), one(7, "board7")].concat();
    assert_eq!(differing(&mut bench, list, &take_new()), 4);
    bench.enrol("7", "new");
    bench.run(alert);
    assert_eq!((bench.count_held(alert), bench.texts("new").len()), (1, 0));
}

#[test]
fn mending_the_second_ballot_changes_no_code_of_the_first_and_fills_no_blank() {
    let mut bench = with_codes();
    bench.sent(later(ballot(), SOON_MS));
    bench.list([codes("Code", "bored"), one(7, "bored7")].concat());
    bench.enrol("7", "new");
    let second = bench.sent(later(merged(to_all("then {{Code}}")), 2 * SOON_MS));
    let list = [codes("Code", "board"), one(7, "board7")].concat();
    assert_eq!(differing(&mut bench, list, &take_new()), 4);
    bench.run(second);
    assert_eq!(bench.texts("0"), ["use rent0", "then board0"]);
    assert_eq!(bench.texts("new"), ["then board7"]);
}

#[test]
fn a_column_that_takes_over_anothers_name_keeps_its_own_values() {
    let mut bench = Bench::new(1);
    let mut person = having(0, "This", "rent");
    person.fields.insert("Next".into(), "board".into());
    bench.list(vec![Change::Put(person)]);
    let alert = bench.sent(later(merged(to_all("{{This}}, {{Next}}")), SOON_MS));
    for (old, new) in [("This", "Last"), ("Next", "This")] {
        let answers = json!([{"field": old, "renamed_to": new}]);
        bench.import(Vec::new(), answers).unwrap();
    }
    bench.drain_after(alert);
    assert_eq!(bench.texts("0"), ["rent, board"]);
}

#[test]
fn a_correction_asks_about_a_name_that_two_columns_have_had() {
    for first in ["{{This}}, {{Next}}", "{{This}}"] {
        let mut bench = Bench::new(1);
        let mut person = having(0, "This", "rent");
        person.fields.insert("Next".into(), "board".into());
        bench.list(vec![Change::Put(person)]);
        let alert = bench.sent(merged(to_all(first)));
        bench.drain();
        for (old, new) in [("This", "Last"), ("Next", "This")] {
            let answers = json!([{"field": old, "renamed_to": new}]);
            bench.import(Vec::new(), answers).unwrap();
        }
        let asked = bench.send(merged(correction(alert, "{{This}} or {{Next}}")));
        assert!(matches!(&asked, Err(Error::Conflict(it)) if it.contains("{{This}}")));
        for (text, new_values, shown) in [
            ("only {{Last}}", false, "only rent"),
            ("{{Last}} or {{Next}}", true, "rent or board"),
            ("again {{This}}", false, "again board"),
        ] {
            bench.sent(Draft {
                new_values,
                ..merged(correction(alert, text))
            });
            bench.drain();
            assert_eq!(bench.unmarked("0"), [shown]);
        }
    }
}

#[test]
fn a_list_that_is_given_up_changes_nothing() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    vet(&mut bench, codes("Code", "board"), &take_new());
    bench.restart();
    bench.drain_after(alert);
    assert_eq!(bench.texts("0"), ["use rent0"]);
}

#[test]
fn an_alert_that_starts_during_the_list_which_mends_a_newcomers_value_never_has_the_old_one() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    bench
        .import(one(7, "board7"), json!([{"keep": true}]))
        .unwrap();
    bench.enrol("7", "new");
    bench.round(|_| true);
    let mut list = Vec::from_iter((10..40).flat_map(|id| one(id, "rent")));
    list.extend(one(7, "rent7"));
    vet(&mut bench, list, &take_new());
    bench.worker().commit_import().unwrap();
    let worker = bench.worker();
    let (number, row) = worker
        .books
        .outbox
        .find(&worker.books.store, alert)
        .unwrap();
    worker
        .start(number, &row, worker.books.clock.certified().unwrap())
        .unwrap();
    worker.sign_bulk(1);
    worker
        .sign(lantern_notification::Priority::Express, 1)
        .unwrap();
    let her = worker.person("7").unwrap().person;
    assert_eq!(her.fields["Code"], "board7");
    let pages = bench.offer(|_| true);
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    bench.run(alert);
    assert_eq!((bench.count_held(alert), bench.texts("new").len()), (1, 0));
    bench.release(alert, &[]);
    bench.drain();
    assert_eq!(bench.texts("new"), ["use rent7"]);
}

#[test]
fn an_alert_that_is_saved_while_a_list_is_staged_takes_nothing_of_it_in_a_repair() {
    let mut bench = with_codes();
    bench.sent(ballot());
    vet(&mut bench, codes("Code", "board"), &take_new());
    bench.drain();
    bench.worker().commit_import().unwrap();
    bench.work();
    bench.void_all_pages();
    bench.drain();
    assert_eq!(bench.texts("0"), ["use rent0"; 2]);
}

/// An alert goes by Floor and by Wing, and merges Code. A list has only these new columns, with each person's
/// values. Returns what each question suggests.
fn asked(columns: &[(&str, [&str; 3])], answers: serde_json::Value) -> Vec<Vec<String>> {
    let mut bench = Bench::new(3);
    let person = |id: usize| {
        let mut person = having(id, "Code", "rent");
        person.fields.insert("Floor".into(), (id + 1).to_string());
        person.fields.insert("Wing".into(), "East".into());
        person
    };
    bench.worker().upsert((0..3).map(person).collect()).unwrap();
    let only = [("Floor", "1"), ("Wing", "East")].map(|(field, value)| Filter {
        field: field.into(),
        values: vec![value.into()],
    });
    let to = Audience::Mix(Box::new(Mix {
        everyone: true,
        only: only.into(),
        ..Mix::default()
    }));
    bench.sent(later(Draft { to, ..ballot() }, SOON_MS));
    let answers: Vec<_> = serde_json::from_value(answers).unwrap();
    let mut regrouping = bench.worker().regrouping(&answers).unwrap();
    regrouping.set_headings(&Vec::from_iter(columns.iter().map(|it| it.0.to_owned())));
    for id in 0..3 {
        let mut after = person(id);
        (after.fields).extend(columns.iter().map(|it| (it.0.into(), it.1[id].into())));
        regrouping.follow(&person(id), &mut after).unwrap();
    }
    match bench.worker().check_regrouping(regrouping) {
        Err(Error::Departures(all)) => {
            assert!(all.iter().all(|it| it.kind == DepartureKind::Unlisted));
            all.into_iter().map(|it| it.candidates).collect()
        }
        outcome => outcome.map(|()| Vec::new()).unwrap(),
    }
}

#[test]
fn a_list_that_lacks_a_scheduled_alerts_field_is_asked_about_only_if_a_new_column_is_like_it() {
    let (phone, pets) = (("Phone", ["071", "072", "073"]), ("Pets", ["1", "0", "0"]));
    assert!(asked(&[phone, pets, ("Code 2", ["a", "b", "c"])], json!([])).is_empty());
    let (storey, number) = (("Storey", ["1", "2", "9"]), ("Floor number", ["7"; 3]));
    assert_eq!(asked(&[phone, storey], json!([])), [["Storey"]]);
    assert_eq!(asked(&[number], json!([])), [["Floor number"]]);
    for answer in [
        json!({"left": true}),
        json!({"field": "floor", "keep": true}),
    ] {
        assert!(asked(&[storey], json!([answer])).is_empty());
    }
}

#[test]
fn two_renamed_columns_are_each_offered_their_own_new_name() {
    let (storey, side) = (("Storey", ["1", "2", "3"]), ("Side", ["East"; 3]));
    assert_eq!(asked(&[storey, side], json!([])), [["Storey"], ["Side"]]);
    let both = asked(&[("Floor and wing", ["1E"; 3])], json!([]));
    assert_eq!(both, [&["Floor and wing"][..], &[]]);
}
