//! A merged text is the one that the organizer confirmed, unless she has said otherwise.

mod editions;

use lantern_notification::AlertId;
use serde_json::json;

use super::steps::*;
use super::*;
use crate::{Change, Concern, DepartureKind, Meaning, Person, State};

pub fn merged(draft: Draft) -> Draft {
    Draft {
        merge: true,
        ..draft
    }
}

/// She has this field and no other.
pub fn having(id: usize, field: &str, value: &str) -> Person {
    Person {
        fields: [(field.into(), value.into())].into(),
        ..Person::with_id(id.to_string())
    }
}

/// Each of the three gets the prefix and her id.
fn codes(field: &str, prefix: &str) -> Vec<Change> {
    Vec::from_iter((0..3).map(|id| Change::Put(having(id, field, &format!("{prefix}{id}")))))
}

fn with_codes() -> Bench {
    let mut bench = Bench::new(3);
    bench.import(codes("Code", "rent"), json!([])).unwrap();
    bench
}

fn ballot() -> Draft {
    merged(to_all("use {{Code}}"))
}

fn kinds<T>(outcome: Result<T, Error>) -> Vec<DepartureKind> {
    match outcome {
        Err(Error::Departures(all)) => all.iter().map(|it| it.kind).collect(),
        outcome => outcome.map(|_| Vec::new()).unwrap(),
    }
}

#[test]
fn a_change_to_a_value_of_an_unsent_text_is_a_question_and_her_answer_outlasts_a_crash() {
    for wait_ms in [0, SOON_MS] {
        for (answer, text) in [("keep", "use rent1"), ("take_new", "use board1")] {
            let mut bench = with_codes();
            let alert = bench.sent(later(ballot(), wait_ms));
            bench.work();
            for other in [json!([]), json!([{"left": true}])] {
                let outcome = bench.import(codes("Code", "board"), other);
                assert_eq!(kinds(outcome), [DepartureKind::Merged]);
            }
            let alone = bench.worker().upsert(vec![having(1, "Code", "")]);
            assert_eq!(kinds(alone), [DepartureKind::Merged]);
            let answers = json!([{"field": "code", answer: true}]);
            bench.import(codes("Code", "board"), answers).unwrap();
            bench.restart();
            bench.drain_after(alert);
            assert_eq!(bench.texts("1"), [text]);
        }
    }
}

#[test]
fn mending_the_second_ballots_code_leaves_the_first_as_it_was_kept() {
    let mut bench = with_codes();
    bench.sent(ballot());
    bench
        .import(codes("Code", "bored"), json!([{"keep": true}]))
        .unwrap();
    bench.sent(ballot());
    bench
        .import(codes("Code", "board"), json!([{"take_new": true}]))
        .unwrap();
    bench.drain();
    assert_eq!(bench.texts("2"), ["use rent2", "use board2"]);
}

fn in_north(person: Person) -> Change {
    Change::Put(Person {
        groups: ["North".into()].into(),
        ..person
    })
}

/// A ballot is scheduled for North. The next one's list, whose values it is not to take, has `1` there.
fn after_next_ballots_list(earlier: Vec<Change>, before_list: fn(&mut Bench)) -> (Bench, AlertId) {
    let mut bench = Bench::new(2);
    let first = [in_north(having(0, "Code", "rent0"))]
        .into_iter()
        .chain(earlier);
    bench.import(first.collect(), json!([])).unwrap();
    before_list(&mut bench);
    let alert = bench.sent(later(merged(to_group("North", "use {{code}}")), SOON_MS));
    let next = (0..2).map(|id| in_north(having(id, "Code", &format!("board{id}"))));
    bench
        .import(next.collect(), json!([{"keep": true}]))
        .unwrap();
    (bench, alert)
}

#[test]
fn whoever_the_next_list_moves_into_the_audience_keeps_her_value_or_her_blank() {
    let had_code = vec![Change::Put(having(1, "Code", "rent1"))];
    for (earlier, texts) in [(had_code, &["use rent1"][..]), (Vec::new(), &[])] {
        let (mut bench, alert) = after_next_ballots_list(earlier, |_| {});
        bench.skip_to(alert);
        (0..10).for_each(|_| bench.round(|_| true));
        assert_eq!(bench.texts("0"), ["use rent0"]);
        assert_eq!(bench.texts("1"), texts);
        let mended = vec![in_north(having(1, "Code", "rent1"))];
        bench.import(mended, json!([{"take_new": true}])).unwrap();
        bench.drain();
        assert_eq!(bench.texts("1"), ["use rent1"]);
    }
}

#[test]
fn a_kept_value_stands_for_its_field_however_that_is_spelt() {
    let (mut bench, alert) = after_next_ballots_list(Vec::new(), |_| {});
    let worker = bench.worker();
    let number = worker.store.alert_number(alert.0).unwrap();
    let view = crate::outbox::kept::View::load(&worker.store, number.unwrap(), number).unwrap();
    let details = view.details((&worker.store, &worker.roles()), 0);
    assert_eq!(details.unwrap().unwrap().fields["Code"], "rent0");
}

#[test]
fn someone_new_in_the_next_list_does_not_get_its_value_in_the_earlier_alert() {
    let remove = |it: &mut Bench| it.worker().remove(vec!["1".into()]).unwrap();
    let (mut bench, alert) = after_next_ballots_list(Vec::new(), remove);
    bench.enrol("1", "new");
    bench.skip_to(alert);
    (0..10).for_each(|_| bench.round(|_| true));
    assert!(bench.texts("new").is_empty());
}

#[test]
fn a_correction_does_not_take_unasked_the_values_that_its_original_was_kept_from() {
    let (mut bench, alert) =
        after_next_ballots_list(vec![in_north(having(1, "Code", "rent1"))], |_| {});
    bench.drain_after(alert);
    _ = bench.send(merged(correction(alert, "by Friday, use {{Code}}")));
    bench.drain();
    assert_eq!(bench.phones_with("by Friday, use board0"), 0);
}

#[test]
fn an_alert_that_starts_while_a_list_is_staged_is_asked_about_too() {
    let mut bench = with_codes();
    let worker = bench.worker();
    worker.stage_import(codes("Code", "board"), 0).unwrap();
    worker.answer_import(&[]).unwrap();
    while !worker.vet_import().unwrap() {}
    bench.sent(ballot());
    assert_eq!(
        kinds(bench.worker().commit_import()),
        [DepartureKind::Merged]
    );
}

#[test]
fn a_repair_sends_a_saved_text_again_as_it_was() {
    for restarts in [false, true] {
        let mut bench = with_codes();
        bench.sent(ballot());
        bench.drain();
        restarts.then(|| bench.stop_and_start());
        bench.import(codes("Code", "board"), json!([])).unwrap();
        bench.void_all_pages();
        bench.drain();
        assert_eq!(bench.texts("0"), ["use rent0"; 2]);
    }
}

#[test]
fn kept_values_are_erased_with_their_person_and_with_their_alert() {
    let mut bench = with_codes();
    let alert = bench.sent(ballot());
    bench.drain();
    bench.import(codes("Code", "board"), json!([])).unwrap();
    let rows = |it: &mut Bench| it.worker().store.sealed_rows(Table::KeptValues).len();
    assert_eq!(rows(&mut bench), 3);
    bench.worker().remove(vec!["0".into()]).unwrap();
    assert_eq!(rows(&mut bench), 2);
    bench.worker().erase(&[alert]).unwrap();
    bench.import(codes("Code", "third"), json!([])).unwrap();
    assert_eq!(rows(&mut bench), 0);
}

#[test]
fn names_groups_and_what_headings_stand_for_are_kept_too() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &["North"]);
    let mut roles = bench.worker().roles();
    roles.set(
        "Block",
        Some(Meaning::Groups(["north".into()].into())),
        false,
    );
    bench.import(vec![Change::Roles(roles)], json!([])).unwrap();
    bench.sent(merged(to_all("{{name}} {{id}} {{groups}} {{Block}}")));
    let person = Person {
        name: "Anna".into(),
        ..Person::with_id("7".into())
    };
    let from = "0".into();
    for change in [
        Change::Roles(Default::default()),
        Change::Move { from, person },
    ] {
        assert!(!kinds(bench.import(vec![change.clone()], json!([]))).is_empty());
        bench.import(vec![change], json!([{"keep": true}])).unwrap();
    }
    bench.restart();
    bench.drain();
    assert_eq!(bench.texts("0"), ["Ana 0 North North"]);
}

#[test]
fn a_scheduled_alert_follows_its_merged_fields_new_name_and_still_keeps_what_it_kept() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    bench
        .import(codes("Code", "board"), json!([{"keep": true}]))
        .unwrap();
    let second = bench.sent(later(ballot(), 2 * SOON_MS));
    let Err(Error::Departures(asked)) = bench.import(codes("Key", "board"), json!([])) else {
        panic!("the field was taken away unasked");
    };
    assert_eq!(asked[0].candidates, ["Key"]);
    let renaming = json!([{"field": "Code", "renamed_to": "Key"}]);
    bench.import(codes("Key", "board"), renaming).unwrap();
    assert!(bench.alert(alert).missing.is_empty());
    bench.drain_after(second);
    bench.sent(ballot());
    bench.drain();
    assert_eq!(bench.texts("0"), ["use rent0", "use board0", "use board0"]);
}

#[test]
fn a_scheduled_alert_warns_of_a_recipient_who_has_no_value_and_goes_once_she_has() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    let blank = |id| vec![Change::Put(having(id, "Code", ""))];
    bench.import(blank(0), json!([{"keep": true}])).unwrap();
    assert_eq!(bench.warning(Concern::NoRecipients), None);
    bench.import(blank(1), json!([{"take_new": true}])).unwrap();
    assert_eq!(bench.alert(alert).missing, ["the field \"Code\""]);
    assert!(bench.warning(Concern::NoRecipients).is_some());
    bench.skip_to(alert);
    (0..5).for_each(|_| bench.round(|_| true));
    bench
        .worker()
        .upsert(vec![having(1, "Code", "late")])
        .unwrap();
    bench.drain();
    assert_eq!(
        ["0", "1"].map(|it| bench.texts(it)),
        [["use rent0"], ["use late"]]
    );
}

#[test]
fn a_list_with_a_new_column_and_none_for_a_scheduled_alerts_field_is_a_question() {
    let mut bench = with_codes();
    bench.sent(later(ballot(), SOON_MS));
    let mut asked = |headings: &[&str], answers| {
        let answers: Vec<_> = serde_json::from_value(answers).unwrap();
        let mut regrouping = bench.worker().regrouping(&answers).unwrap();
        regrouping.set_headings(&Vec::from_iter(headings.iter().map(|it| it.to_string())));
        let mut after = having(0, "Code", "rent0");
        after.fields.insert("Key".into(), "board0".into());
        regrouping
            .follow(&having(0, "Code", "rent0"), &mut after)
            .unwrap();
        kinds(bench.worker().check_regrouping(regrouping))
    };
    assert_eq!(asked(&["Key"], json!([])), [DepartureKind::Unlisted]);
    assert_eq!(
        asked(&["Key"], json!([{"field": "Code", "keep": true}])),
        []
    );
    assert_eq!(asked(&["code", "Key"], json!([])), []);
}

#[test]
fn a_confirmed_draft_is_refused_if_a_value_has_changed_even_since_it_was_tried_ahead() {
    for is_tried in [false, true] {
        let mut bench = with_codes();
        let confirm = Some(bench.preview(ballot()).unwrap().plan);
        let draft = Draft {
            confirm,
            ..ballot()
        };
        let mut submission = Submission::from(draft.clone());
        while is_tried && !submission.is_ready() {
            bench.worker().try_ahead(&mut submission);
        }
        bench
            .worker()
            .upsert(vec![having(2, "Code", "900")])
            .unwrap();
        let outcome = bench.worker().accept(vec![submission]).remove(0);
        assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
        let mut mended = having(2, "Code", "rent2");
        mended.fields.insert("Flat".into(), "3B".into());
        bench.worker().upsert(vec![mended]).unwrap();
        let alert = bench.sent(draft);
        assert_eq!(bench.alert(alert).state, State::Queued);
    }
}
