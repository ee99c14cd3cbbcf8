//! Rules and tokens hold groups and fields as scheduled alerts do, and a name never becomes an alert's words.

use lantern_protocol::OrganizerId;
use serde_json::{Value, json};

use super::merged::merged;
use super::steps::*;
use super::*;
use crate::duties::{scripts, tokens};
use crate::error::NamedBy;
use crate::tokens::Pass;
use crate::{Change, Departure, Person, Rule};

const DESK: OrganizerId = OrganizerId(1);

/// Each is her group, and then any `FIELD=VALUE`, with commas between.
fn list(people: &[&str]) -> Vec<Change> {
    let person = |(id, details): (usize, &&str)| {
        let mut person = Person::with_id(id.to_string());
        for detail in details.split(',').filter(|it| !it.is_empty()) {
            match detail.split_once('=') {
                Some((field, value)) => drop(person.fields.insert(field.into(), value.into())),
                None => drop(person.groups.insert(detail.into())),
            }
        }
        Change::Put(person)
    };
    people.iter().enumerate().map(person).collect()
}

fn bench(people: &[&str]) -> Bench {
    let mut bench = Bench::new(people.len());
    bench.import(list(people), json!([])).unwrap();
    bench
}

fn asked(outcome: Result<(), Error>) -> Departure {
    match outcome {
        Err(Error::Departures(mut all)) if all.len() == 1 => all.remove(0),
        other => panic!("{other:?}"),
    }
}

fn group_renamed(old: &str, new: &str) -> Value {
    json!([{"group": old, "renamed_to": new}])
}

fn field_renamed(old: &str, new: &str) -> Value {
    json!([{"field": old, "renamed_to": new}])
}

impl Bench {
    fn rule_for(&mut self, group: Option<&str>) {
        let (group, it) = (group.map(String::from), self.worker());
        let rule = Rule {
            group,
            ..Rule::default()
        };
        it.follower.set_rule(DESK, rule);
        it.follower.save(&it.books.store).unwrap();
    }

    fn token_for(&mut self, group: &str) -> Pass {
        let may = json!({"send": {"groups": [group], "kinds": ["safety"], "per_hour": 9}});
        let (may, it) = (serde_json::from_value(may).unwrap(), self.worker());
        tokens::add(&mut it.dispatch, &mut it.books, "weather", may).unwrap();
        let (number, row) = crate::tokens::all(&it.books.store).unwrap().remove(0);
        row.pass(number).unwrap()
    }

    fn vetted(&mut self, pass: &Pass, draft: Draft) -> Result<Submission, Error> {
        let draft = Draft {
            kind: None,
            ..draft
        };
        let mut submission = Submission::from(scripts::vet(&self.worker().books, pass, draft)?);
        (submission.script, submission.sent_by) = (Some(pass.clone()), Some(pass.writer.clone()));
        Ok(submission)
    }

    fn by_script(&mut self, pass: &Pass, draft: Draft) -> Result<Accepted, Error> {
        let submission = self.vetted(pass, draft)?;
        self.worker().accept(vec![submission]).remove(0)
    }

    fn language_field(&mut self) -> Option<String> {
        self.restart();
        self.worker().books.roster.language_field()
    }
}

#[test]
fn a_list_that_renames_a_rules_or_a_tokens_group_is_asked_about_and_both_follow_the_answer() {
    let mut bench = bench(&["North", "North", "North", "South"]);
    // It lacks the third.
    let next = || list(&["Northside", "Northside"]);
    let pass = bench.token_for("North");
    let question = asked(bench.import(next(), json!([])));
    assert_eq!((question.named_by, question.alert), (NamedBy::Token, None));
    bench.rule_for(Some("North"));
    let question = asked(bench.import(next(), json!([])));
    assert_eq!(question.named_by, NamedBy::Rule);
    assert_eq!(question.candidates, ["Northside"]);

    (bench.import(next(), group_renamed("North", "Northside"))).unwrap();
    bench.restart();
    let rule = bench.worker().follower.rule(DESK).unwrap();
    assert_eq!(rule.group.as_deref(), Some("Northside"));
    for name in ["North", "Northside"] {
        let accepted = bench.by_script(&pass, to_group(name, "Gas"));
        assert_eq!(accepted.unwrap().recipients, 3);
    }
}

#[test]
fn only_a_scheduled_alert_has_her_asked_about_a_plain_move() {
    let before = ["North", "North", "North", "North", "South"];
    let mut bench = bench(&before);
    bench.rule_for(Some("North"));
    bench.token_for("North");
    for doubtful in [&["East"][..], &["South", "South"]] {
        asked(bench.import(list(doubtful), json!([])));
    }
    for plain in ["South", ""] {
        bench.import(list(&[plain]), json!([])).unwrap();
        bench.import(list(&before), json!([])).unwrap();
    }

    // The alert comes after the list has been gone through.
    let it = bench.worker();
    assert!(it.begin_import().unwrap());
    it.stage_import(list(&["South"]), 0).unwrap();
    it.answer_import(&[]).unwrap();
    while !it.vet_import().unwrap() {}
    bench.sent(later(to_group("North", "Rent"), SOON_MS));
    let question = asked(bench.worker().commit_import().map(drop));
    assert_eq!(question.named_by, NamedBy::Alert);
}

#[test]
fn a_column_with_an_unlike_name_is_asked_about_though_everyones_value_has_changed() {
    let mut bench = bench(&["Shift=day", "Shift=night", "Shift=day"]);
    let only = json!([{"field": "Shift", "values": ["night"]}]);
    let draft = json!({"to": {"mix": {"everyone": true, "only": only}}, "text": "Strike"});
    bench.sent(later(serde_json::from_value(draft).unwrap(), SOON_MS));
    for (values, is_asked) in [(["night", "day", "night"], true), (["1", "2", "3"], false)] {
        let it = bench.worker();
        let mut regrouping = it.regrouping(&[]).unwrap();
        regrouping.set_headings(&["Rota".to_owned()]);
        for (id, value) in values.into_iter().enumerate() {
            let before = it.person(&id.to_string()).unwrap().person;
            let mut after = before.clone();
            after.fields.insert("Rota".into(), value.into());
            regrouping.follow(&before, &mut after).unwrap();
        }
        assert_eq!(it.check_regrouping(regrouping).is_err(), is_asked);
    }
}

#[test]
fn a_token_stays_with_its_people_when_their_old_name_is_given_to_others() {
    let mut bench = bench(&["South", "South", ""]);
    let pass = bench.token_for("South");
    (bench.import(Vec::new(), group_renamed("South", "Lower"))).unwrap();
    let waiting = bench.vetted(&pass, to_group("South", "Storm")).unwrap();
    (bench.import(list(&["Lower", "Lower", "South"]), json!([]))).unwrap();
    let late = bench.worker().accept(vec![waiting]).remove(0);
    for refused in [late, bench.by_script(&pass, to_group("South", "Storm"))] {
        assert!(matches!(refused, Err(Error::NotGranted(_))), "{refused:?}");
    }
    let accepted = bench.by_script(&pass, to_group("Lower", "Storm"));
    assert_eq!(accepted.unwrap().recipients, 2);
    let listed = json!(tokens::list(&bench.worker().books).unwrap());
    assert_eq!(listed[0]["may"]["send"]["groups"], json!(["Lower"]));
}

#[test]
fn a_new_token_has_neither_the_keys_nor_the_alerts_of_a_revoked_one_of_its_name() {
    let mut bench = bench(&["North"]);
    let draft = |text| keyed("k", to_group("North", text));
    let mut earlier = Vec::new();
    for text in ["Storm", "Storm", "Flood"] {
        let pass = bench.token_for("North");
        let accepted = bench.by_script(&pass, draft(text)).unwrap();
        assert!(!accepted.repeat && bench.by_script(&pass, draft(text)).unwrap().repeat);
        bench.drain();
        let it = bench.worker();
        assert!(scripts::own(&it.books, &pass, accepted.alert).is_ok());
        for &id in &earlier {
            let found = scripts::own(&it.books, &pass, id);
            assert!(matches!(found, Err(Error::UnknownAlert)));
        }
        earlier.push(accepted.alert);
        tokens::revoke(&mut it.dispatch, &mut it.books, &["weather".into()]).unwrap();
    }
    assert_eq!(bench.texts("0"), ["Storm", "Storm", "Flood"]);
}

#[test]
fn no_renaming_changes_what_a_scheduled_alert_says() {
    let mut bench = bench(&["Code=A1,Flat=3B,Room=7"]);
    let alert = bench.sent(later(merged(to_all("{{Flat}}: use {{Code}}")), SOON_MS));
    bench.import(list(&["Code=A1,Room=7"]), json!([])).unwrap();
    for name in ["id}}. It is off. {{name", "Room}", "Room }}", "flat"] {
        let refused = bench.import(Vec::new(), field_renamed("Code", name));
        assert!(matches!(refused, Err(Error::Conflict(_))), "{name}");
    }
    (bench.import(Vec::new(), field_renamed("Code", "{Ballot"))).unwrap();
    bench.drain_after(alert);
    assert_eq!(bench.texts("0"), ["3B: use A1"]);

    // Nor a later draft that has the old name.
    let words = "id}}. It is off. {{id";
    (bench.import(Vec::new(), field_renamed("Room", words))).unwrap();
    let refused = bench.send(merged(to_all("Go to {{Room}}")));
    assert!(matches!(refused, Err(Error::Unmergeable(_))), "{refused:?}");
}

#[test]
fn a_new_column_does_not_become_the_language() {
    for (field, newer) in [
        ("Language", "Interpreter language"),
        ("Language", "Home language"),
        ("Preferred language", "Language"),
        ("Idioma", "English language level"),
        ("Language at work", "English language level"),
    ] {
        let hers = format!("{field}=es");
        let mut bench = bench(&[&hers, ""]);
        let more = [format!("{hers},{newer}=x"), format!("{newer}=y")];
        bench
            .import(list(&[&more[0], &more[1]]), json!([]))
            .unwrap();
        bench.put("new", "", &[]);
        assert_eq!(bench.language_field().unwrap(), field);
        (bench.import(Vec::new(), field_renamed(field, "Speaks"))).unwrap();
        assert_eq!(bench.language_field().unwrap(), "Speaks");
    }
}

#[test]
fn a_plain_name_wins_over_a_doubtful_one_that_came_with_it_or_that_fewer_have() {
    let (both, few) = ("A language test=x,Language=es", "A language test=x");
    assert_eq!(bench(&[both, few]).language_field().unwrap(), "Language");
    let mut bench = bench(&[few, ""]);
    (bench.import(list(&[both, "Language=en"]), json!([]))).unwrap();
    assert_eq!(bench.language_field().unwrap(), "Language");
}

#[test]
fn a_list_that_moves_a_rules_languages_to_another_field_is_asked_about() {
    let mut bench = bench(&["Language=es", "Language=en", "Language=en"]);
    bench.rule_for(None);
    let next = || list(&["Speaks=es", "Speaks=en", "Speaks=en"]);
    let question = asked(bench.import(next(), json!([])));
    assert_eq!(json!(question.about), json!({"field": "Language"}));
    (bench.import(next(), field_renamed("Language", "Speaks"))).unwrap();
    (bench.import(list(&["Speaks=fr", ""]), json!([]))).unwrap();
    assert_eq!(bench.language_field().unwrap(), "Speaks");
}

#[test]
fn a_token_that_may_not_mark_cannot_correct_a_marked_alert() {
    let mut bench = bench(&["North"]);
    let pass = bench.token_for("North");
    for pass_on in [false, true] {
        // As a revoked token of the same name could have written it under release 0.8.0.
        let mut written = Submission::from(Draft {
            pass_on,
            kind: None,
            ..to_group("North", "Gas")
        });
        written.sent_by = Some(pass.writer.clone());
        let id = bench
            .worker()
            .accept(vec![written])
            .remove(0)
            .unwrap()
            .alert;
        bench.drain();
        match bench.by_script(&pass, correction(id, "No gas")) {
            Err(Error::NotGranted(what)) => assert!(pass_on && what.contains("mark"), "{what}"),
            outcome => assert!(!pass_on && outcome.is_ok(), "{outcome:?}"),
        }
    }
}
