//! The warning for a group or a value that is renamed for all but a few.

use super::steps::*;
use super::*;
use crate::{AlertId, Concern, Filter, Mix, Person};

const BEFORE: [&str; 8] = ["A", "A", "A", "A", "B", "B", "B", "B"];
const RENAMED: [&str; 8] = ["A", "A", "A", "A", "B", "C", "C", "C"];

/// Each is in the group of that name, and has it as her block.
fn post(bench: &mut Bench, names: [&str; 8]) {
    let person = |(id, name): (usize, &str)| {
        let mut her = Person::with_id(id.to_string());
        her.groups = [name.to_owned()].into();
        her.fields.insert("Block".into(), name.into());
        her
    };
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
