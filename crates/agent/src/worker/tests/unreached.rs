//! An alert goes to those whom it can reach, and its answer says what led to nobody.

use serde_json::json;

use super::steps::*;
use super::*;
use crate::{Miss, Person, Refusal, State, Unreached};

/// 0 to 3 are enrolled. `new` never was, and `out` has opted out.
fn bench() -> Bench {
    let mut bench = Bench::new(4);
    let people = [
        ("0", "North", "E1"),
        ("1", "North", "E2"),
        ("2", "South", "E5"),
        ("new", "West", "E4"),
        ("out", "West", "E4"),
    ];
    let person = |(id, group, postcode): (&str, &str, &str)| {
        same(Person {
            groups: [group.into()].into(),
            fields: [("Postcode".into(), postcode.into())].into(),
            ..Person::with_id(id.into())
        })
    };
    bench.worker().upsert(people.map(person).into()).unwrap();
    bench.worker().opt_out(vec!["out".into()], true).unwrap();
    bench
}

fn draft(to: serde_json::Value, text: &str) -> Draft {
    serde_json::from_value(json!({"to": to, "text": text})).unwrap()
}

fn names(all: &[Unreached]) -> Vec<(Miss, String)> {
    all.iter()
        .map(|it| (it.reason, it.first.join(" ")))
        .collect()
}

#[test]
fn it_goes_to_those_who_match_and_the_preview_the_answer_and_a_repeat_say_who_did_not() {
    let postcodes = json!([{"field": "Postcode", "values": ["E1", "E2", "E3", "E4"]}]);
    for (to, misses) in [
        (
            json!({"mix": {"everyone": true, "only": postcodes}}),
            &[(Miss::UnknownValue, "E3"), (Miss::EmptyValue, "E4")][..],
        ),
        (
            json!({"mix": {"groups": ["North", "Nrth", "West", "Nrth"]}}),
            &[(Miss::UnknownGroup, "Nrth"), (Miss::EmptyGroup, "West")],
        ),
        (
            json!({"people": ["0", "nobody", "new", "out", "1", "nobody"]}),
            &[
                (Miss::UnknownPerson, "nobody"),
                (Miss::NotEnrolled, "new"),
                (Miss::OptedOut, "out"),
            ],
        ),
        (
            json!({"mix": {"groups": ["North"], "people": ["new", "out", "2"], "except_people": ["out", "2"]}}),
            &[(Miss::NotEnrolled, "new")],
        ),
    ] {
        let (mut bench, draft) = (bench(), keyed("feed", draft(to, "flood")));
        let misses = Vec::from_iter(misses.iter().map(|it| (it.0, it.1.to_string())));
        assert_eq!(
            names(&bench.preview(draft.clone()).unwrap().unreached),
            misses
        );
        let accepted = bench.send(draft.clone()).unwrap();
        assert_eq!(
            (accepted.recipients, names(&accepted.unreached)),
            (2, misses)
        );
        bench.drain();
        assert_eq!([bench.texts("0"), bench.texts("1")], [["flood"]; 2]);
        assert_eq!(bench.phones_with("flood"), 2);
        assert_eq!(bench.send(draft).unwrap().unreached, accepted.unreached);
    }
}

#[test]
fn it_is_refused_for_nobody_an_exception_that_matches_nobody_or_an_unknown_field() {
    let mut bench = bench();
    let only = |field| json!([{"field": field, "values": ["E3", ""]}]);
    for (to, cause) in [
        (json!({"group": "Nrth"}), "in the group \"Nrth\""),
        (json!({"people": ["out"]}), "Opted out: \"out\""),
        (
            json!({"people": ["nobody", "new"]}),
            "\"nobody\". Not enrolled: \"new\"",
        ),
        (
            json!({"mix": {"groups": ["North"], "only": only("Postcode")}}),
            "has \"E3\" under",
        ),
        (
            json!({"mix": {"everyone": true, "only": only("Zip")}}),
            "the field \"Zip\"",
        ),
        (
            json!({"mix": {"everyone": true, "except_groups": ["South", "Suth"]}}),
            "Suth",
        ),
        (
            json!({"mix": {"everyone": true, "except_people": ["1", "I"]}}),
            "\"I\"",
        ),
    ] {
        let draft = draft(to, "flood");
        for refusal in [bench.preview(draft.clone()).err(), bench.send(draft).err()] {
            let refusal = refusal.unwrap().to_string();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}

#[test]
fn edits_and_corrections_answer_alike_and_whoever_enrols_before_the_start_gets_it() {
    let mut bench = bench();
    let to = json!({"mix": {"groups": ["North", "East"], "people": ["new"]}});
    let misses = [
        (Miss::UnknownGroup, "East".into()),
        (Miss::NotEnrolled, "new".into()),
    ];
    let mut alert = bench.sent(later(draft(json!({"group": "North"}), "six"), SOON_MS));
    for edit in [
        draft(to.clone(), "seven"),
        draft(json!({"people": []}), "eight"),
    ] {
        let edit = Submission::edit(alert, edit);
        let accepted = bench.worker().accept(vec![edit]).remove(0).unwrap();
        assert_eq!(names(&accepted.unreached), misses);
        alert = accepted.alert;
    }
    bench.enrol("new", "new");
    bench.drain_after(alert);
    assert_eq!(bench.texts("new"), ["eight"]);
    let status = bench.alert(alert);
    assert_eq!((status.saved, status.dropped), (3, 0));
    let corrects = Some(alert);
    let accepted = bench
        .send(Draft {
            corrects,
            ..draft(to, "nine")
        })
        .unwrap();
    assert_eq!(names(&accepted.unreached), misses[..1]);
    assert_eq!(bench.alert(accepted.alert).missing, ["the group \"East\""]);
    bench.drain();
    assert_eq!(bench.phones_with("nine"), 3);
}

#[test]
fn the_answer_to_a_huge_list_is_short() {
    let strangers = (0..50_000).map(|it| format!("{it}{}", "é".repeat(100)));
    let people = Vec::from_iter(strangers.chain(["0".into(), "new".into()]));
    let accepted = bench()
        .send(draft(json!({"people": people}), "flood"))
        .unwrap();
    let counts = Vec::from_iter(
        accepted
            .unreached
            .iter()
            .map(|it| (it.count, it.first.len())),
    );
    assert_eq!(
        (accepted.recipients, counts),
        (1, vec![(50_000, 100), (1, 1)])
    );
    assert!(accepted.unreached[0].text.ends_with("and 49990 more."));
    assert!(serde_json::to_vec(&accepted).unwrap().len() < 20_000);

    let values = Vec::from_iter((0..9_000).map(|it| format!("E{it}")));
    let to = json!({"mix": {"everyone": true, "only": [{"field": "Postcode", "values": values}]}});
    let mut bench = bench();
    let alert = bench.sent(draft(to, "flood"));
    let missing = bench.alert(alert).missing;
    assert_eq!(missing[19..], ["8977 other groups or values"]);
}

#[test]
fn whoever_is_named_beside_a_group_and_removed_before_the_start_counts_as_dropped() {
    let mut bench = bench();
    let to = json!({"mix": {"groups": ["North"], "people": ["2", "3", "new", "out"], "except_people": ["out"]}});
    let alert = bench.sent(later(draft(to, "due"), SOON_MS));
    let removed = ["1", "2", "new", "out"].map(|it| crate::Change::Remove(it.into()));
    bench
        .import(removed.into(), json!([{"left": true}]))
        .unwrap();
    // Each list takes another look at the alert's audience.
    let added = vec![crate::Change::Put(Person::with_id("2".into()))];
    bench.import(added, json!([])).unwrap();
    bench.restart();
    bench.drain_after(alert);
    let status = bench.alert(alert);
    assert_eq!(
        (status.state, status.recipients, status.dropped),
        (State::Saved, 2, 2)
    );
}

#[test]
fn a_preview_says_that_a_review_or_a_full_outbox_would_refuse_it() {
    let mut bench = bench();
    bench.options.outbox_bound = 1;
    bench.restart();
    let later = later(to_all("flood"), SOON_MS);
    let preview = bench.preview(later.clone()).unwrap();
    assert!(matches!(preview.refusal, Some(Refusal::OutboxFull { .. })));
    assert!(bench.send(later).is_err());
    assert_eq!(bench.preview(to("0", "flood")).unwrap().error, None);

    bench.worker().ask_for_review(None).unwrap();
    let preview = bench.preview(to("0", "flood")).unwrap();
    assert_eq!(
        (preview.refusal, preview.estimated_ms),
        (Some(Refusal::NeedsReview), None)
    );
    let refusal = bench.send(to("0", "flood")).unwrap_err().to_string();
    assert!(refusal.ends_with(&preview.error.unwrap()));
}

#[test]
fn someone_who_is_named_with_her_version_is_reached_or_left_out_unless_she_has_changed() {
    let mut bench = bench();
    let her = bench.worker().person("0").unwrap();
    let name = format!("{}@{}", her.uid, her.version);
    let audiences = [
        (json!({"people": [name, "1"]}), 2),
        (json!({"mix": {"groups": ["South"], "people": [name]}}), 2),
        (
            json!({"mix": {"everyone": true, "except_people": [name]}}),
            3,
        ),
    ];
    let mut scheduled = Vec::new();
    for (to, count) in audiences.clone() {
        let accepted = bench.send(later(draft(to, "Hearing"), SOON_MS)).unwrap();
        assert_eq!((accepted.recipients, accepted.unreached), (count, vec![]));
        scheduled.push(accepted.alert);
    }
    bench.put("0", "Ana", &["North"]);
    for ((to, count), id) in audiences.into_iter().zip(scheduled) {
        assert_eq!(bench.alert(id).recipients, count);
        let refused = bench.send(draft(to, "Hearing"));
        assert!(matches!(refused, Err(Error::Conflict(_))), "{refused:?}");
    }
}

#[test]
fn a_repeat_does_not_call_a_recipient_unknown_who_has_since_been_removed() {
    let people = json!(["0", "1"]);
    for to in [
        json!({"people": people}),
        json!({"mix": {"people": people}}),
    ] {
        let (mut bench, draft) = (bench(), keyed("k", draft(to, "Hearing")));
        bench.sent(draft.clone());
        bench.drain();
        bench.worker().remove(vec!["0".into()]).unwrap();
        let repeat = bench.send(draft).unwrap();
        assert_eq!((repeat.repeat, repeat.unreached), (true, vec![]));
    }
}

#[test]
fn an_edit_of_an_alert_whose_only_recipient_was_removed_is_told_that_it_is_for_nobody() {
    let mut bench = bench();
    let id = bench.sent(later(to("0", "Hearing"), SOON_MS));
    bench.worker().remove(vec!["0".into()]).unwrap();
    let text = "Later".into();
    let edit = Submission::edit(
        id,
        Draft {
            text,
            ..Draft::default()
        },
    );
    let refusal = bench.worker().accept(vec![edit]).remove(0).unwrap_err();
    assert!(refusal.to_string().contains("is for nobody"), "{refusal}");
}

#[test]
fn a_repeat_tells_an_id_that_was_never_known_from_a_recipient_who_has_been_removed() {
    let to = json!({"people": ["0", "1", "nobody"]});
    let (mut bench, draft) = (bench(), keyed("k", draft(to, "Hearing")));
    let first = names(&bench.send(draft.clone()).unwrap().unreached);
    assert_eq!(first, [(Miss::UnknownPerson, "nobody".into())]);
    bench.drain();
    assert_eq!(bench.texts("0"), ["Hearing"]);
    bench.worker().remove(vec!["0".into()]).unwrap();
    let again = names(&bench.send(draft).unwrap().unreached);
    assert_eq!(again, first);
}
