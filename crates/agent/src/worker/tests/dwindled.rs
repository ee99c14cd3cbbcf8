//! A group or a value that is renamed for all but a few.

use super::steps::*;
use super::*;
use crate::{AlertId, Concern, Filter, Meaning, Mix, Person, Texts, Variant};

const BEFORE: [&str; 8] = ["A", "A", "A", "A", "B", "B", "B", "B"];
const RENAMED: [&str; 8] = ["A", "A", "A", "A", "B", "C", "C", "C"];

/// Each is in a group for each letter of that name, and has it as her block.
fn post(bench: &mut Bench, names: [&str; 8]) {
    let person = |(id, name): (usize, &str)| {
        let mut her = Person::with_id(id.to_string());
        her.groups = name.chars().map(String::from).collect();
        her.fields.insert("Block".into(), name.into());
        her
    };
    let groups = Some(Meaning::Groups(Default::default()));
    bench.worker().roster.roles.set("groups", groups, false);
    let people = names.into_iter().enumerate().map(person);
    bench.worker().upsert(people.collect()).unwrap();
}

fn to_mix(mix: Mix) -> Draft {
    Draft {
        to: Audience::Mix(mix.into()),
        ..to_all("Hall")
    }
}

fn to_blocks(names: &[&str]) -> Draft {
    let (field, values) = ("Block".into(), names.iter().map(|&it| it.into()).collect());
    to_mix(Mix {
        everyone: true,
        only: vec![Filter { field, values }],
        ..Mix::default()
    })
}

fn to_groups(names: &[&str]) -> Draft {
    to_mix(Mix {
        groups: names.iter().map(|&it| it.into()).collect(),
        ..Mix::default()
    })
}

fn scheduled(draft: Draft) -> (Bench, AlertId) {
    let mut bench = Bench::new(8);
    post(&mut bench, BEFORE);
    let id = bench.sent(later(draft, 3_600_000));
    (bench, id)
}

fn edit(bench: &mut Bench, id: AlertId, draft: Draft) -> AlertId {
    let mut outcomes = bench.worker().accept(vec![Submission::edit(id, draft)]);
    outcomes.remove(0).unwrap().alert
}

#[test]
fn each_value_of_a_filter_counts_by_itself_but_people_may_move_between_them() {
    let (mut bench, id) = scheduled(to_blocks(&["A", "B"]));
    post(&mut bench, ["A", "A", "A", "A", "B", "A", "A", "A"]);
    assert_eq!(bench.warning(Concern::NoRecipients), None);
    post(&mut bench, RENAMED);
    assert_eq!(bench.alert(id).missing, [r#""B" under "Block" as it was"#]);
    let warning = bench.warning(Concern::NoRecipients).unwrap();
    assert!(warning.contains("renamed") && !warning.contains("nobody"));
}

#[test]
fn an_edit_ends_the_warning_only_if_it_mends_the_audience() {
    for to in [to_blocks, to_groups] {
        for mended in [&["C"][..], &["B", "C"]] {
            let (mut bench, id) = scheduled(to(&["B"]));
            post(&mut bench, RENAMED);
            let text = "Church".into();
            let id = edit(&mut bench, id, Draft { text, ..to(&["B"]) });
            assert_eq!(bench.alert(id).missing.len(), 1);
            edit(&mut bench, id, to(mended));
            assert_eq!(bench.warning(Concern::NoRecipients), None);
        }
    }
}

#[test]
fn an_alert_that_an_earlier_release_scheduled_gets_the_warning_too() {
    for draft in [to_blocks(&["B"]), to_group("B", "Hall")] {
        let (mut bench, id) = scheduled(draft);
        let worker = bench.worker();
        let (number, mut alert) = worker.outbox.find(&worker.store, id).unwrap();
        // As the step to format 11 leaves it.
        alert.bearers = Default::default();
        worker.store.put(number, &alert).unwrap();
        bench.restart();
        post(&mut bench, RENAMED);
        bench.stop_and_start();
        assert_eq!(bench.alert(id).missing.len(), 1);
    }
}

fn with_texts(field: &str, names: &[&str]) -> Draft {
    let variant = |name: &&str| Variant {
        values: vec![name.to_string()],
        text: format!("For {name}"),
    };
    let (field, variants) = (field.into(), names.iter().map(variant).collect());
    Draft {
        texts: Some(Texts { field, variants }),
        ..to_all("Hall")
    }
}

#[test]
fn falling_back_on_a_later_text_is_a_loss() {
    for (order, warnings) in [(["B", "M"], 1), (["M", "B"], 0)] {
        let mut bench = Bench::new(8);
        post(&mut bench, ["M", "M", "M", "M", "BM", "BM", "BM", "BM"]);
        let id = bench.sent(later(with_texts("groups", &order), 3_600_000));
        post(&mut bench, ["M", "M", "M", "M", "BM", "CM", "CM", "CM"]);
        assert_eq!(bench.alert(id).missing.len(), warnings);
        let id = edit(&mut bench, id, with_texts("groups", &order));
        assert_eq!(bench.alert(id).missing.len(), warnings);
        edit(&mut bench, id, with_texts("groups", &["B", "C", "M"]));
        assert_eq!(bench.warning(Concern::NoRecipients), None);
    }
}

#[test]
fn moving_to_a_later_text_is_no_loss_even_after_an_edit() {
    for field in ["groups", "Block"] {
        let (mut bench, id) = scheduled(with_texts(field, &["B", "A"]));
        post(&mut bench, ["A", "A", "A", "A", "B", "A", "A", "A"]);
        assert_eq!(bench.warning(Concern::NoRecipients), None);
        edit(&mut bench, id, with_texts(field, &["B", "A"]));
        assert_eq!(bench.warning(Concern::NoRecipients), None);
    }
}

fn to_all_but(groups: &[&str], people: &[&str]) -> Draft {
    to_mix(Mix {
        everyone: true,
        except_groups: groups.iter().map(|&it| it.into()).collect(),
        except_people: people.iter().map(|&it| it.into()).collect(),
        ..Mix::default()
    })
}

#[test]
fn a_partly_renamed_group_stays_out_when_the_rest_of_the_audience_changes() {
    for is_correction in [false, true] {
        let (mut bench, id) = scheduled(to_all_but(&["B"], &["0"]));
        post(&mut bench, RENAMED);
        let mut draft = later(to_all_but(&["b"], &[]), SOON_MS);
        draft.corrects = is_correction.then_some(id);
        let id = match is_correction {
            true => bench.sent(draft),
            false => edit(&mut bench, id, draft),
        };
        bench.restart();
        bench.drain_after(id);
        assert_eq!(bench.phones_with("Hall"), 4);
    }
}

#[test]
fn it_stays_out_when_its_exception_is_taken_away_and_put_back() {
    let (mut bench, mut id) = scheduled(to_all_but(&["B"], &[]));
    post(&mut bench, RENAMED);
    for (draft, recipients) in [
        (to_group("C", "Hall"), 3),
        (to_all_but(&[], &["0"]), 7),
        (to_all_but(&[], &["0"]), 7),
        (to_all_but(&["B"], &[]), 4),
    ] {
        id = edit(&mut bench, id, draft);
        assert_eq!(bench.alert(id).recipients, recipients);
    }
}

#[test]
#[should_panic(expected = "open bug: renaming-forgotten")]
fn it_stays_out_after_a_version_that_left_out_only_another_group() {
    let (mut bench, id) = scheduled(to_all_but(&["B"], &[]));
    post(&mut bench, RENAMED);
    assert_eq!(bench.alert(id).recipients, 4);
    let id = edit(&mut bench, id, to_all_but(&["A"], &[]));
    let id = edit(&mut bench, id, to_all_but(&["B"], &[]));
    let recipients = bench.alert(id).recipients;
    assert_ne!(recipients, 7, "open bug: renaming-forgotten");
    assert_eq!(recipients, 4);
}

#[test]
fn a_further_group_is_left_out_only_with_the_new_name() {
    let (mut bench, id) = scheduled(to_all_but(&["B"], &[]));
    post(&mut bench, ["D", "A", "A", "A", "B", "C", "C", "C"]);
    let further = Submission::edit(id, to_all_but(&["B", "D"], &[]));
    let refusal = bench.worker().accept(vec![further]).remove(0).unwrap_err();
    assert!(refusal.to_string().contains("renamed"));
    let id = edit(&mut bench, id, to_all_but(&["B", "C", "D"], &[]));
    assert_eq!(bench.alert(id).recipients, 3);
    assert_eq!(bench.warning(Concern::NoRecipients), None);
}

#[test]
fn a_partly_renamed_field_passes_nobody_as_blank_when_the_audience_changes() {
    let to_blanks = |except: &str| {
        let mut mix = to_blocks(&["A", ""]).to.mix().unwrap().clone();
        mix.except_people = vec![except.into()];
        to_mix(mix)
    };
    let rename = |bench: &mut Bench, id: &str| {
        let mut her = Person::with_id(id.to_string());
        her.fields.insert("House".into(), "B".into());
        bench.worker().upsert(vec![her]).unwrap();
    };
    let (mut bench, id) = scheduled(to_blanks("0"));
    rename(&mut bench, "7");
    let id = edit(&mut bench, id, to_blanks("1"));
    assert_eq!(bench.alert(id).recipients, 3);
    rename(&mut bench, "6");
    rename(&mut bench, "5");
    let when_gone = Submission::edit(id, to_blanks("2"));
    let refusal = bench
        .worker()
        .accept(vec![when_gone])
        .remove(0)
        .unwrap_err();
    assert!(refusal.to_string().contains("renamed"));
}

/// Two mixes that leave out the last four: by their group, and by their field.
fn without_b(people: &[&str]) -> [Draft; 2] {
    [to_all_but(&["B"], &[]), to_blocks(&["A", ""])].map(|it| {
        to_mix(Mix {
            people: people.iter().map(|&it| it.into()).collect(),
            ..it.to.mix().unwrap().clone()
        })
    })
}

fn rename_group_and_field(bench: &mut Bench, id: &str) {
    let mut her = Person::with_id(id.to_string());
    her.groups = ["C".to_owned()].into();
    her.fields.insert("House".into(), "B".into());
    bench.worker().upsert(vec![her]).unwrap();
}

#[test]
fn the_renamed_stay_out_when_the_same_audience_is_restated_to_go_now() {
    for is_correction in [false, true] {
        for draft in without_b(&["0"]) {
            let (mut bench, id) = scheduled(draft.clone());
            rename_group_and_field(&mut bench, "7");
            let mut mix = draft.to.mix().unwrap().clone();
            mix.people = bench.worker().roster.uids(&mix.people);
            let draft = Draft {
                send_in_ms: Some(0),
                corrects: is_correction.then_some(id),
                ..to_mix(mix)
            };
            match is_correction {
                true => bench.sent(draft),
                false => edit(&mut bench, id, draft),
            };
            bench.drain();
            assert_eq!(bench.phones_with("Hall"), 4);
        }
    }
}

#[test]
fn a_renaming_is_remembered_though_another_group_leaves_its_people_out_too() {
    let mut bench = Bench::new(8);
    post(&mut bench, ["A", "A", "A", "A", "B", "B", "B", "BD"]);
    let id = bench.sent(later(to_all_but(&["B", "D"], &["0"]), 3_600_000));
    post(&mut bench, ["A", "A", "A", "A", "B", "B", "B", "CD"]);
    let id = edit(&mut bench, id, to_all_but(&["B", "D"], &[]));
    post(&mut bench, ["A", "A", "A", "A", "B", "B", "C", "CD"]);
    assert_eq!(bench.alert(id).recipients, 4);
    assert_eq!(bench.alert(id).missing.len(), 1);
}

#[test]
fn a_renamed_person_gets_it_only_if_she_was_named_after_the_renaming() {
    for kind in 0..2 {
        let naming = |people: &[&str]| without_b(people)[kind].clone();
        let (mut bench, mut id) = scheduled(naming(&["5"]));
        rename_group_and_field(&mut bench, "7");
        for (people, recipients) in [
            (&["5", "7"][..], 5),
            (&["5"], 4),
            (&["5", "7"], 5),
            (&["5", "6", "7"], 5),
        ] {
            id = edit(&mut bench, id, naming(people));
            assert_eq!(bench.alert(id).recipients, recipients);
        }
        rename_group_and_field(&mut bench, "6");
        rename_group_and_field(&mut bench, "5");
        let id = edit(&mut bench, id, later(naming(&["5", "6", "7"]), SOON_MS));
        bench.restart();
        bench.drain_after(id);
        assert_eq!(bench.texts("7"), ["Hall"]);
        assert_eq!(bench.phones_with("Hall"), 5);
    }
}

#[test]
#[should_panic(expected = "open bug: false-heir")]
fn a_new_group_that_an_edit_adds_gets_it_though_its_people_were_left_out() {
    let (mut bench, id) = scheduled(to_all_but(&["B"], &[]));
    rename_group_and_field(&mut bench, "7");
    let draft = to_mix(Mix {
        groups: vec!["A".into(), "C".into()],
        except_groups: vec!["B".into()],
        ..Mix::default()
    });
    let id = edit(&mut bench, id, draft);
    assert_eq!(bench.alert(id).recipients, 5, "open bug: false-heir");
}

#[test]
#[should_panic(expected = "open bug: renaming-forgotten")]
fn it_stays_out_of_a_correction_that_restates_the_mix_of_an_alert_that_has_gone() {
    let (mut bench, id) = scheduled(to_all_but(&["B"], &[]));
    post(&mut bench, RENAMED);
    let id = edit(&mut bench, id, later(to_all_but(&["B"], &[]), SOON_MS));
    bench.drain_after(id);
    assert_eq!(bench.phones_with("Hall"), 4);
    let id = bench.sent(Draft {
        corrects: Some(id),
        ..to_all_but(&["B"], &[])
    });
    let recipients = bench.alert(id).recipients;
    assert_eq!(recipients, 4, "open bug: renaming-forgotten");
}
