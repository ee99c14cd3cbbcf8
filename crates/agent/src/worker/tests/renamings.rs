//! Only the organizer says whether people have left a group, or it has been renamed.

use serde_json::{Value, json};

use super::steps::*;
use super::*;
use crate::{AlertId, Change, Concern, Departure, Meaning, Person, Texts, Variant};

const BEFORE: [&str; 8] = ["A", "A", "A", "A", "B", "B", "B", "B"];
const PARTLY: [&str; 8] = ["A", "A", "A", "A", "B", "C", "C", "C"];
const HOUR_MS: u64 = 3_600_000;

impl Bench {
    /// Stages and commits a list, with answers in the form that the API takes.
    pub fn import(&mut self, changes: Vec<Change>, answers: Value) -> Result<(), Error> {
        let answers: Vec<_> = serde_json::from_value(answers).unwrap();
        let worker = self.worker();
        assert!(worker.begin_import()?);
        for slice in changes.chunks(50) {
            worker.stage_import(slice.to_vec(), 0)?;
        }
        worker.answer_import(&answers)?;
        worker.commit_import()?;
        self.work();
        Ok(())
    }

    fn groups_of(&mut self, id: usize) -> String {
        let her = self.worker().person(&id.to_string()).unwrap();
        her.person.groups.into_iter().collect()
    }

    fn edited(&mut self, id: AlertId, draft: Draft) -> AlertId {
        let mut outcomes = self.worker().accept(vec![Submission::edit(id, draft)]);
        outcomes.remove(0).unwrap().alert
    }

    /// Those whose phones have `text` once the alert has gone, across a crash.
    fn reached(&mut self, id: AlertId, text: &str) -> String {
        self.restart();
        self.drain_after(id);
        let ids = self.phones.keys().cloned();
        ids.filter(|it| self.texts(it).contains(&text)).collect()
    }
}

/// Each is in a group for each letter.
fn grouped(names: &[&str]) -> Vec<Change> {
    let person = |(id, name): (usize, &&str)| Person {
        groups: name.chars().map(String::from).collect(),
        ..Person::with_id(id.to_string())
    };
    names
        .iter()
        .enumerate()
        .map(person)
        .map(Change::Put)
        .collect()
}

/// Each has one `FIELD=VALUE`, or none.
fn described(fields: &[&str]) -> Vec<Change> {
    let person = |(id, it): (usize, &&str)| Person {
        fields: (it.split_once('=').into_iter())
            .map(|(field, value)| (field.into(), value.into()))
            .collect(),
        ..Person::with_id(id.to_string())
    };
    fields
        .iter()
        .enumerate()
        .map(person)
        .map(Change::Put)
        .collect()
}

fn mixed(mix: Value) -> Draft {
    Draft {
        to: Audience::Mix(serde_json::from_value(mix).unwrap()),
        ..to_all("Hall")
    }
}

fn all_but(groups: &[&str]) -> Draft {
    mixed(json!({"everyone": true, "except_groups": groups}))
}

fn only(field: &str, values: &[&str]) -> Draft {
    mixed(json!({"everyone": true, "only": [{"field": field, "values": values}]}))
}

fn translated(field: &str, values: &[&str]) -> Draft {
    let variant = |value: &&str| Variant {
        values: vec![value.to_string()],
        text: format!("For {value}"),
    };
    let (field, variants) = (field.into(), values.iter().map(variant).collect());
    Draft {
        texts: Some(Texts { field, variants }),
        ..to_all("Hall")
    }
}

fn scheduled(roster: Vec<Change>, draft: Draft) -> (Bench, AlertId) {
    let mut bench = Bench::new(roster.len());
    bench.import(roster, json!([])).unwrap();
    let id = bench.sent(later(draft, HOUR_MS));
    (bench, id)
}

fn renamed(old: &str, new: &str) -> Value {
    json!([{"group": old, "renamed_to": new}])
}

fn left(group: &str) -> Value {
    json!([{"group": group, "left": true}])
}

fn asked<T: std::fmt::Debug>(outcome: Result<T, Error>) -> Departure {
    match outcome {
        Err(Error::Departures(mut all)) if all.len() == 1 => all.remove(0),
        other => panic!("{other:?}"),
    }
}

#[test]
fn taking_people_out_of_a_named_group_is_refused_with_the_question() {
    let by_mix = mixed(json!({"groups": ["b"]}));
    for draft in [all_but(&["B"]), to_group("B", "Hall"), by_mix] {
        let (mut bench, id) = scheduled(grouped(&BEFORE), draft);
        bench.restart();
        let question = asked(bench.import(grouped(&PARTLY), json!([])));
        assert_eq!(json!(question.about), json!({"group": "B"}));
        assert_eq!((question.people.count, question.others), (3, 1));
        assert_eq!(question.candidates, ["C"]);
        assert_eq!(question.alert.unwrap().id, id);
        let alone = asked(bench.worker().upsert(vec![Person::with_id("7".into())]));
        assert_eq!(alone.people.first[0].id, "7");
        asked(bench.import(grouped(&PARTLY), left("A")));
        assert_eq!(bench.groups_of(7), "B");
    }
}

#[test]
fn nothing_is_asked_of_other_groups_of_removals_or_once_the_alert_is_over() {
    let (mut bench, id) = scheduled(grouped(&BEFORE), all_but(&["B"]));
    let mut changes = grouped(&["D", "", "AB", "A", "b", "BC"]);
    changes.push(Change::Remove("6".into()));
    changes.push(Change::Replace(Person::with_id("7".into())));
    bench.import(changes, json!([])).unwrap();
    bench.worker().cancel(id).unwrap();
    bench.import(grouped(&[""; 6]), json!([])).unwrap();
}

/// The same roster before and after, which no guess could tell apart.
#[test]
fn the_answer_decides_whether_a_new_group_is_left_out() {
    for (answers, reached) in [(renamed("B", "C"), "3"), (left("B"), "0123")] {
        let (mut bench, id) = scheduled(grouped(&["B", "", "", ""]), all_but(&["B"]));
        bench
            .import(grouped(&["C", "C", "C", ""]), answers)
            .unwrap();
        assert_eq!(bench.reached(id, "Hall"), reached);
    }
}

#[test]
fn a_renaming_takes_in_everyone_and_every_scheduled_alert() {
    let (mut bench, id) = scheduled(grouped(&BEFORE), all_but(&["B"]));
    let theirs = bench.sent(later(to_group("B", "Rent"), 2 * HOUR_MS));
    let some = grouped(&PARTLY).split_off(6);
    bench.import(some, renamed("b", "C")).unwrap();
    assert_eq!([4, 5, 7].map(|it| bench.groups_of(it)), ["C"; 3]);
    assert_eq!(bench.alert(theirs).to, Audience::Group("C".into()));
    assert_eq!(bench.warning(Concern::NoRecipients), None);
    assert_eq!(bench.reached(id, "Hall"), "0123");
    assert_eq!(bench.reached(theirs, "Rent"), "4567");
}

#[test]
fn those_who_do_not_get_the_new_name_are_asked_about_again() {
    let (mut bench, id) = scheduled(grouped(&BEFORE), all_but(&["B"]));
    let split = || grouped(&["A", "A", "A", "A", "B", "C", "C", "D"]);
    let question = asked(bench.import(split(), renamed("B", "C")));
    assert_eq!(question.renamed_to.as_deref(), Some("C"));
    assert_eq!(question.people.count, 1);
    let both = json!([{"group": "B", "renamed_to": "C", "left": true}]);
    bench.import(split(), both).unwrap();
    assert_eq!(bench.reached(id, "Hall"), "01237");
}

#[test]
fn a_group_that_an_edit_adds_gets_it_if_its_people_have_left_the_one_that_is_left_out() {
    let (mut bench, id) = scheduled(grouped(&BEFORE), all_but(&["B"]));
    let moved = grouped(&PARTLY).split_off(7);
    bench.import(moved, left("B")).unwrap();
    let draft = mixed(json!({"groups": ["A", "C"], "except_groups": ["B"]}));
    let id = bench.edited(id, draft);
    assert_eq!(bench.reached(id, "Hall"), "01237");
}

#[test]
fn the_old_name_leads_to_the_new_after_any_versions_and_in_an_alert_that_is_written_again() {
    let (mut bench, mut id) = scheduled(grouped(&BEFORE), all_but(&["B"]));
    bench.import(grouped(&PARTLY), renamed("B", "C")).unwrap();
    bench.import(Vec::new(), renamed("C", "E")).unwrap();
    for draft in [all_but(&["A"]), to_all("Hall"), all_but(&["B"])] {
        id = bench.edited(id, draft);
    }
    assert_eq!(bench.alert(id).to, all_but(&["E"]).to);
    bench.worker().cancel(id).unwrap();
    bench.stop_and_start();
    let id = bench.sent(later(all_but(&["B"]), SOON_MS));
    assert_eq!(bench.reached(id, "Hall"), "0123");
}

#[test]
fn an_old_name_that_is_given_again_is_another_group_for_good() {
    let (mut bench, id) = scheduled(grouped(&["", "B", "B"]), to_group("B", "Old"));
    let elected = grouped(&["B", "C"]);
    bench.import(elected, renamed("B", "C")).unwrap();
    bench.sent(to_group("B", "New"));
    assert_eq!(bench.reached(id, "Old"), "12");
    assert_eq!(bench.reached(id, "New"), "0");
    bench.import(grouped(&[""]), json!([])).unwrap();
    bench.restart();
    let refusal = bench.send(to_group("B", "New"));
    assert!(matches!(refusal, Err(Error::UnknownGroup(_))));
}

#[test]
fn groups_can_swap_names_or_each_take_the_next() {
    for (second, expected) in [
        ("A", ["B", "B", "A", "A", "AB"]),
        ("C", ["B", "B", "C", "C", "BC"]),
    ] {
        let (mut bench, id) = scheduled(grouped(&["A", "A", "B", "B", "AB"]), all_but(&["A"]));
        let answers = json!([
            {"group": "A", "renamed_to": "B"},
            {"group": "B", "renamed_to": second},
        ]);
        bench.import(grouped(&["B", "A", second]), answers).unwrap();
        assert_eq!([0, 1, 2, 3, 4].map(|it| bench.groups_of(it)), expected);
        assert_eq!(bench.reached(id, "Hall"), "23");
    }
}

#[test]
fn a_correction_with_the_same_exception_keeps_out_whom_the_alert_did() {
    let paid = ["", "", "Paid=May", "Paid=May"];
    let cases = [
        (
            grouped(&["", "", "B", "B"]),
            grouped(&["", "", "B", "C"]),
            all_but(&["B"]),
        ),
        (
            described(&paid),
            described(&["", "", "Paid=May", "Dues=May"]),
            only("Paid", &[""]),
        ),
    ];
    for (before, after, draft) in cases {
        let (mut bench, first) = scheduled(before, draft.clone());
        assert_eq!(bench.reached(first, "Hall"), "01");
        bench.import(after, json!([])).unwrap();
        let mut id = bench.sent(correction(first, "Church"));
        let mut with_her = draft.clone();
        if let Audience::Mix(mix) = &mut with_her.to {
            mix.people.push("3".into());
        }
        for (draft, text, reached) in [(&draft, "School", "01"), (&with_her, "Park", "013")] {
            bench.drain();
            id = bench.sent(Draft {
                corrects: Some(id),
                text: text.into(),
                ..draft.clone()
            });
            assert_eq!(bench.reached(id, text), reached);
        }
    }
}

#[test]
fn a_value_is_renamed_in_filters_and_texts() {
    let before = ["Tongue=Spanish", "Tongue=spanish", "Tongue=Welsh", ""];
    let answer = |more: Value| {
        let mut answer = json!({"field": "tongue", "value": "SPANISH"});
        (answer.as_object_mut().unwrap()).extend(more.as_object().unwrap().clone());
        json!([answer])
    };
    for (draft, text) in [
        (only("Tongue", &["Spanish"]), "Hall"),
        (translated("Tongue", &["Spanish"]), "For Spanish"),
    ] {
        for (more, reached) in [
            (json!({"renamed_to": "ES"}), "01"),
            (json!({"left": true}), "1"),
        ] {
            let (mut bench, id) = scheduled(described(&before), draft.clone());
            let change = || described(&["Tongue=ES"]);
            assert_eq!(asked(bench.import(change(), json!([]))).candidates, ["ES"]);
            bench.import(change(), answer(more)).unwrap();
            let id = bench.edited(id, draft.clone());
            assert_eq!(bench.reached(id, text), reached);
        }
    }
}

#[test]
fn nobody_passes_as_blank_because_a_field_is_renamed() {
    let draft = Draft {
        text: "{{ paid }}!".into(),
        merge: true,
        ..only("Paid", &["May"])
    };
    for (more, unpaid, paid) in [("renamed_to", "2", "01"), ("left", "02", "1")] {
        let before = described(&["Paid=May", "Paid=May", ""]);
        let (mut bench, id) = scheduled(before, only("Paid", &[""]));
        let merged = bench.sent(later(draft.clone(), 2 * HOUR_MS));
        let change = || described(&["Paid on=May"]);
        let question = asked(bench.import(change(), json!([])));
        assert_eq!(json!(question.about), json!({"field": "Paid"}));
        assert_eq!(question.candidates, ["Paid on"]);
        let word = if more == "left" {
            json!(true)
        } else {
            json!("Paid on")
        };
        (bench.import(
            change(),
            json!([{"field": "Paid", more: word, "take_new": more == "left"}]),
        ))
        .unwrap();
        let id = bench.edited(id, only("Paid", &[""]));
        assert_eq!(bench.reached(id, "Hall"), unpaid);
        assert_eq!(bench.reached(merged, "May!"), paid);
    }
}

#[test]
fn a_heading_that_gives_groups_follows_their_renaming() {
    let mut roles = crate::Roles::default();
    let given = Meaning::Groups(["a".into(), "b".into()].into());
    roles.set("Block", Some(given), false);
    for (draft, text, reached) in [
        (only("Block", &["B"]), "Hall", "4567"),
        (only("Block", &["A", ""]), "Hall", "0123"),
        (translated("Block", &["B"]), "For B", "4567"),
    ] {
        let mut bench = Bench::new(8);
        let changes = [vec![Change::Roles(roles.clone())], grouped(&BEFORE)].concat();
        bench.import(changes, json!([])).unwrap();
        let id = bench.sent(later(draft, HOUR_MS));
        let question = asked(bench.import(grouped(&PARTLY), json!([])));
        assert_eq!(json!(question.about), json!({"group": "B"}));
        let forgotten = vec![Change::Roles(Default::default())];
        let question = asked(bench.import(forgotten, json!([])));
        assert_eq!(json!(question.about), json!({"field": "Block"}));
        bench.import(grouped(&PARTLY), renamed("B", "C")).unwrap();
        assert_eq!(bench.reached(id, text), reached);
    }
}

#[test]
fn an_alert_that_is_scheduled_while_a_list_is_staged_is_asked_about() {
    let (mut bench, _) = scheduled(grouped(&BEFORE), all_but(&["A"]));
    bench.worker().stage_import(grouped(&PARTLY), 0).unwrap();
    bench.worker().answer_import(&[]).unwrap();
    while !bench.worker().vet_import().unwrap() {}
    bench.sent(later(all_but(&["B"]), HOUR_MS));
    asked(bench.worker().commit_import());
}

#[test]
fn a_renaming_that_cannot_be_made_is_refused_whole() {
    let mut people = described(&["Tongue=Spanish", "Tongue=Welsh"]);
    if let Change::Put(her) = &mut people[0] {
        her.fields.insert("Language".into(), "Dutch".into());
    }
    let (mut bench, _) = scheduled(people, translated("Tongue", &["Spanish", "Welsh"]));
    for (answer, cause) in [
        (json!({"group": "B", "renamed_to": "C"}), "nobody"),
        (
            json!({"field": "Tongue", "value": "Welsh", "renamed_to": " "}),
            "another name",
        ),
        (
            json!({"field": "Tongue", "renamed_to": "Language"}),
            "Dutch",
        ),
        (
            json!({"field": "Tongue", "value": "Welsh", "renamed_to": "Spanish"}),
            "two texts",
        ),
        (json!({"renamed_to": "C"}), "an answer is about"),
    ] {
        let refusal = bench.import(Vec::new(), json!([answer])).unwrap_err();
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    assert_eq!(
        bench.worker().person("1").unwrap().person.fields["Tongue"],
        "Welsh"
    );
}
