//! A merged text is the one that the organizer confirmed, unless she has said otherwise.

mod changes;
mod versions;

use lantern_notification::AlertId;
use serde_json::json;

use super::steps::*;
use super::*;
use crate::{Change, Concern, Meaning, Person, State};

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

fn one(id: usize, code: &str) -> Vec<Change> {
    vec![Change::Put(having(id, "Code", code))]
}

impl Bench {
    /// With no answers.
    fn list(&mut self, changes: Vec<Change>) {
        self.import(changes, json!([])).unwrap();
    }

    /// For an alert that may have held texts, and so never drains.
    fn run(&mut self, alert: AlertId) {
        self.skip_to(alert);
        (0..10).for_each(|_| self.round(|_| true));
    }

    fn release(&mut self, alert: AlertId, ids: &[&str]) {
        self.try_release(alert, ids, None).unwrap();
    }

    fn count_held(&mut self, alert: AlertId) -> u64 {
        self.alert(alert).held.map_or(0, |it| it.count)
    }

    fn count_rows(&mut self) -> [usize; 2] {
        let tables = [Table::Snapshots, Table::SnapshotBlocks];
        tables.map(|it| self.worker().books.store.sealed_rows(it).len())
    }

    /// Whether any block has this value.
    fn stores(&mut self, value: &str) -> bool {
        let rows = self.worker().books.store.plain_rows(Table::SnapshotBlocks);
        rows.iter()
            .any(|it| String::from_utf8_lossy(it).contains(value))
    }
}

#[test]
fn an_unsent_text_keeps_its_values_through_any_change_and_a_crash() {
    for wait_ms in [0, SOON_MS] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), wait_ms));
        bench.list(codes("Code", "board"));
        bench.worker().upsert(vec![having(2, "Code", "")]).unwrap();
        bench.restart();
        bench.drain_after(alert);
        assert_eq!(
            ["1", "2"].map(|it| bench.texts(it)),
            [["use rent1"], ["use rent2"]]
        );
    }
}

#[test]
fn each_of_many_people_gets_her_own_values_whoever_has_been_removed() {
    let mut bench = Bench::new(3);
    let others = (3..2_600).map(|id| having(id, "Code", &"x".repeat(id % 7)));
    bench.worker().upsert(others.collect()).unwrap();
    let some = [255, 256, 257, 2_001, 2_599];
    for id in [0, 1, 2].into_iter().chain(some) {
        bench.list(one(id, &format!("rént{id}")));
    }
    let labels = some.map(|it| it.to_string());
    labels.iter().for_each(|id| drop(bench.enrol(id, id)));
    let mut submission = Submission::from(later(merged(to_all("{{id}}: {{Code}}")), SOON_MS));
    bench.worker().books.checker().try_ahead(&mut submission);
    bench.worker().remove(vec!["1".into()]).unwrap();
    bench.worker().books.checker().try_ahead(&mut submission);
    assert!(submission.is_ready());
    let alert = bench.worker().accept(vec![submission]).remove(0).unwrap();
    bench
        .worker()
        .remove(vec!["254".into(), "2000".into()])
        .unwrap();
    assert!(bench.stores("rént0") && !bench.stores("rént1"));
    assert_eq!(bench.count_rows(), [1, 11]);
    bench.list(some.iter().flat_map(|it| one(*it, "board")).collect());
    bench.drain_after(alert.alert);
    for id in labels {
        assert_eq!(bench.texts(&id), [format!("{id}: rént{id}")]);
    }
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
    bench.list(next.collect());
    (bench, alert)
}

#[test]
fn whoever_the_next_list_moves_into_the_audience_keeps_her_value_or_her_blank() {
    let had_code = vec![Change::Put(having(1, "Code", "rent1"))];
    for (earlier, texts) in [(had_code, &["use rent1"][..]), (Vec::new(), &[])] {
        let (mut bench, alert) = after_next_ballots_list(earlier, |_| {});
        bench.run(alert);
        assert_eq!(bench.texts("0"), ["use rent0"]);
        assert_eq!(bench.texts("1"), texts);
        let mended = vec![in_north(having(1, "Code", "rent1"))];
        bench.list(mended);
        texts.is_empty().then(|| bench.release(alert, &[]));
        bench.drain();
        assert_eq!(bench.texts("1"), ["use rent1"]);
    }
}

#[test]
fn someone_new_is_held_until_she_is_released_and_then_keeps_what_she_was_given() {
    for has_started in [false, true] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        bench.list([one(7, "board7"), codes("Code", "board")].concat());
        bench.enrol("7", "new");
        has_started.then(|| bench.run(alert));
        let held = bench.alert(alert).held.unwrap();
        assert!(held.count == 1 && held.first[0].reason.contains("board7"));
        assert!(bench.warning(Concern::Held).is_some());
        bench.list(one(7, "rent7"));
        has_started.then(|| bench.run(alert));
        assert!(bench.texts("new").is_empty());
        bench.release(alert, &[]);
        assert_eq!(
            (bench.count_held(alert), bench.warning(Concern::Held)),
            (0, None)
        );
        bench.list(one(7, "third7"));
        (!has_started).then(|| bench.restart());
        bench.drain_after(alert);
        assert_eq!(
            ["0", "new"].map(|it| bench.texts(it)),
            [["use rent0"], ["use rent7"]]
        );
        assert!(matches!(
            bench.try_release(alert, &[], None),
            Err(Error::Conflict(_))
        ));
    }
}

#[test]
fn a_release_fills_only_what_is_missing_unless_it_names_her() {
    let mut bench = Bench::new(1);
    let tenant = |id, code: &str, flat: &str| {
        let mut person = having(id, "Code", code);
        person.fields.insert("Flat".into(), flat.into());
        Change::Put(person)
    };
    bench.list(vec![tenant(0, "rent0", "1A"), tenant(7, "rent7", "")]);
    let alert = bench.sent(later(merged(to_all("{{Code}} {{Flat}}")), SOON_MS));
    bench.enrol("7", "new");
    bench.release(alert, &[]);
    assert_eq!(bench.count_held(alert), 1);
    bench.list(vec![tenant(0, "mended", "1A"), tenant(7, "board7", "3C")]);
    bench.release(alert, &[]);
    bench.release(alert, &["0"]);
    bench.drain_after(alert);
    assert_eq!(
        ["0", "new"].map(|it| bench.texts(it)),
        [["mended 1A"], ["rent7 3C"]]
    );
}

#[test]
fn a_release_is_refused_once_what_she_was_shown_has_changed() {
    for has_started in [false, true] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        bench.list(one(7, "rent7"));
        bench.enrol("7", "new");
        has_started.then(|| bench.run(alert));
        let seen = bench.alert(alert).release_plan.unwrap();
        bench.list(one(7, "board7"));
        has_started.then(|| bench.run(alert));
        let outcome = bench.try_release(alert, &[], Some(&seen));
        assert!(matches!(outcome, Err(Error::Conflict(_))));
        bench.list(one(7, "rent7"));
        has_started.then(|| bench.run(alert));
        let seen = bench.alert(alert).release_plan.unwrap();
        bench.try_release(alert, &[], Some(&seen)).unwrap();
        bench.drain_after(alert);
        assert_eq!(bench.texts("new"), ["use rent7"]);
    }
}

#[test]
fn a_release_gives_nothing_to_someone_whom_she_was_not_shown() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    bench.list([one(7, "rent7"), one(8, "board8"), one(9, "board9")].concat());
    bench.enrol("7", "seventh");
    bench.release(alert, &[]);
    bench.enrol("8", "eighth");
    assert_eq!(bench.count_held(alert), 1);
    let seen = bench.alert(alert).release_plan.unwrap();
    bench.enrol("9", "ninth");
    assert!(bench.try_release(alert, &[], Some(&seen)).is_err());
    assert_eq!(bench.count_held(alert), 2);
}

#[test]
fn she_is_shown_every_value_that_a_release_would_fill_in() {
    let mut bench = Bench::new(1);
    let tenant = |id, code: &str, flat: &str| {
        let mut person = having(id, "Code", code);
        person.fields.insert("Flat".into(), flat.into());
        vec![Change::Put(person)]
    };
    bench.list(tenant(0, "rent0", "1A"));
    let alert = bench.sent(later(merged(to_all("{{Code}} {{Flat}}")), SOON_MS));
    bench.list(tenant(7, "rent7", "3C"));
    bench.enrol("7", "new");
    let reason = bench.alert(alert).held.unwrap().first.remove(0).reason;
    assert!(reason.contains("rent7") && reason.contains("3C"));
}

#[test]
fn a_newcomer_has_her_name() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &[]);
    let alert = bench.sent(later(merged(to_all("Dear {{name}}")), SOON_MS));
    bench.put("0", "Anna", &[]);
    bench.put("7", "Bo", &[]);
    bench.enrol("7", "new");
    bench.drain_after(alert);
    let texts = ["0", "new"].map(|it| bench.texts(it));
    assert_eq!(texts, [["Dear Ana"], ["Dear Bo"]]);
}

#[test]
fn removing_her_or_giving_her_id_to_someone_new_erases_her_values() {
    let mut bench = with_codes();
    let alert = bench.sent(later(ballot(), SOON_MS));
    bench.worker().remove(vec!["0".into()]).unwrap();
    bench.list(
        [
            one(0, "board0"),
            vec![Change::Replace(having(1, "Code", "board1"))],
        ]
        .concat(),
    );
    assert_eq!(
        ["rent0", "rent1", "rent2"].map(|it| bench.stores(it)),
        [false, false, true]
    );
    bench.enrol("0", "new 0");
    bench.enrol("1", "new 1");
    bench.run(alert);
    assert!(bench.texts("new 0").is_empty() && bench.texts("new 1").is_empty());
    assert_eq!(
        (bench.count_held(alert), bench.texts("2")),
        (2, vec!["use rent2"])
    );
}

#[test]
fn a_repair_sends_a_saved_text_again_as_it_was() {
    for restarts in [false, true] {
        let mut bench = with_codes();
        bench.sent(ballot());
        bench.drain();
        restarts.then(|| bench.stop_and_start());
        let answers = json!([{"take_new": true}]);
        bench.import(codes("Code", "board"), answers).unwrap();
        let renaming = json!([{"field": "Code", "renamed_to": "Key"}]);
        bench.import(Vec::new(), renaming).unwrap();
        bench.void_all_pages();
        bench.list(codes("Key", "third"));
        bench.drain();
        assert_eq!(bench.texts("0"), ["use rent0"; 2]);
    }
}

#[test]
fn names_groups_and_what_headings_stand_for_are_kept_too() {
    let mut bench = Bench::new(1);
    bench.put("0", "Ana", &["North"]);
    let mut roles = bench.worker().books.roster.roles.clone();
    roles.set(
        "Block",
        Some(Meaning::Groups(["north".into()].into())),
        false,
    );
    bench.list(vec![Change::Roles(roles)]);
    bench.sent(merged(to_all("{{name}} {{id}} {{groups}} {{Block}}")));
    let person = Person {
        name: "Anna".into(),
        ..Person::with_id("7".into())
    };
    let from = "0".into();
    bench.list(vec![Change::Roles(Default::default())]);
    bench.list(vec![Change::Move { from, person }]);
    bench.restart();
    bench.drain();
    assert_eq!(bench.texts("0"), ["Ana 0 North North"]);
}

#[test]
fn a_damaged_snapshot_holds_its_texts_and_never_gives_another_alerts_values() {
    for table in [Table::Snapshots, Table::SnapshotBlocks] {
        let mut bench = with_codes();
        let alert = bench.sent(later(ballot(), SOON_MS));
        let number = bench
            .worker()
            .books
            .store
            .alert_number(alert.0)
            .unwrap()
            .unwrap();
        let row = if matches!(table, Table::Snapshots) {
            number
        } else {
            0
        };
        for mask in [0x0f, 0xf0, 0x3c] {
            bench.worker().books.store.spoil(table, row, mask);
        }
        bench.worker().erase_damaged().unwrap();
        assert!(!bench.stores("rent"));
        bench.list(codes("Code", "board"));
        bench.sent(merged(to_all("then {{Code}}")));
        bench.run(alert);
        assert_eq!(
            (bench.count_held(alert), bench.texts("0")),
            (3, vec!["then board0"])
        );
        bench.list(codes("Code", "rent"));
        bench.release(alert, &[]);
        bench.drain();
        assert_eq!(bench.texts("0"), ["then board0", "use rent0"]);
    }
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
            bench.worker().books.checker().try_ahead(&mut submission);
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
