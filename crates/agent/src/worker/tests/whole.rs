//! An audience comes from one whole roster, and stays what the organizer meant.

use super::steps::*;
use super::*;
use crate::store::bad_disk::BadDisk;
use crate::{Change, Filter, Mix, Person, State};

fn person(id: usize, groups: &[&str]) -> Person {
    Person {
        groups: groups.iter().map(|it| it.to_string()).collect(),
        ..Person::with_id(id.to_string())
    }
}

fn regroup(bench: &mut Bench, groups: &[&[&str]]) {
    let people = groups.iter().enumerate().map(|(id, it)| person(id, it));
    bench.worker().upsert(people.collect()).unwrap();
}

fn except(group: &str, text: &str) -> Draft {
    let mix = Mix {
        everyone: true,
        except_groups: vec![group.into()],
        ..Mix::default()
    };
    Draft {
        to: Audience::Mix(mix.into()),
        ..to_all(text)
    }
}

fn holders(bench: &Bench, text: &str) -> Vec<String> {
    let ids = bench.phones.keys().cloned();
    ids.filter(|it| bench.texts(it).contains(&text)).collect()
}

/// Of three people, the first two are landlords. A list renames that group, and has got to the first.
fn half_renamed(before: impl FnOnce(&mut Bench), rest: Vec<Change>) -> Bench {
    let mut bench = Bench::new(3);
    regroup(&mut bench, &[&["Landlords"], &["Landlords"], &[]]);
    bench.round(|_| true);
    before(&mut bench);
    let (worker, owner) = (bench.worker(), |id| Change::Put(person(id, &["Owners"])));
    let second = rest.into_iter().chain([owner(1)]).collect();
    for slice in [vec![owner(0)], second] {
        worker.stage_import(slice, 0).unwrap();
    }
    worker.commit_import().unwrap();
    worker.apply_import().unwrap();
    bench
}

fn hand_in(bench: &mut Bench, draft: Draft) -> oneshot::Receiver<Vec<Result<Accepted, Error>>> {
    let (sender, answer) = oneshot::channel();
    bench
        .worker()
        .step(vec![Job::Send(vec![draft.into()], sender)]);
    answer
}

#[test]
fn a_draft_about_groups_waits_for_the_end_of_a_list_and_a_lone_alert_does_not() {
    for draft in [except("Landlords", "Strike"), to_group("Landlords", "Rent")] {
        let mut bench = half_renamed(|_| {}, Vec::new());
        let mut answer = hand_in(&mut bench, draft);
        bench.work();
        let outcome = answer.try_recv().unwrap().remove(0);
        assert!(matches!(outcome, Err(Error::UnknownGroup(_))));
    }
    let mut bench = half_renamed(|_| {}, Vec::new());
    let mut answer = hand_in(&mut bench, to("2", "Bailiffs"));
    assert!(bench.worker().roster.summary.importing);
    assert!(answer.try_recv().unwrap()[0].is_ok());
}

#[test]
fn a_list_that_a_full_disk_stops_holds_no_scheduled_alert_and_shows_none_its_half() {
    let mut ids = Vec::new();
    let schedule = |bench: &mut Bench| {
        let drafts = [to_group("Landlords", "Rent"), except("Landlords", "Strike")];
        ids.extend(drafts.map(|it| bench.sent(later(it, 2 * SOON_MS))));
        regroup(bench, &[&["Landlords"], &["Landlords"], &["Landlords"]]);
        let newcomer = bench.pair("3".into());
        bench.worker().enrol(vec![newcomer]).unwrap();
    };
    let many = (4..2000).map(|id| Change::Put(person(id, &[])));
    let mut bench = half_renamed(schedule, many.collect());
    bench.restart();
    bench.worker().store.limit_pages(1);
    bench.drain_after(ids[1]);
    assert!(bench.worker().roster.summary.importing);
    assert_eq!(holders(&bench, "Rent"), ["0", "1", "2"]);
    assert_eq!(holders(&bench, "Strike"), ["3"]);
    assert!(bench.preview(to_group("Landlords", "Rent")).is_err());
}

#[test]
fn a_group_is_left_out_under_a_later_name_and_no_other_is_taken_for_it() {
    let cases: [(&[&[&str]], u64); 4] = [
        (
            &[&["Owners", "North"], &["North"], &["North"], &["Owners"]],
            2,
        ),
        (&[&["Owners", "Nord"], &["Nord"], &["Nord"], &["Owners"]], 2),
        (&[&["Nord"], &["Nord"], &["Nord"], &[]], 3),
        (&[&["South"], &["North"], &["North"], &["South"]], 3),
    ];
    for (groups, recipients) in cases {
        let mut bench = Bench::new(4);
        let before: [&[&str]; 4] = [&["Landlords", "North"], &["North"], &["North"], &["South"]];
        regroup(&mut bench, &before);
        let id = bench.sent(later(except("Landlords", "Strike"), 3_600_000));
        regroup(&mut bench, groups);
        assert_eq!(bench.alert(id).recipients, recipients, "{groups:?}");
        let edit = Draft {
            to: bench.alert(id).to,
            ..to_all("Rent strike")
        };
        let edited = bench.worker().accept(vec![Submission::edit(id, edit)]);
        let edited = edited[0].as_ref().unwrap().alert;
        bench.restart();
        assert_eq!(bench.alert(edited).recipients, recipients, "{groups:?}");
    }
}

#[test]
#[should_panic(expected = "open bug: false-heir")]
fn a_new_group_for_everyone_is_not_taken_for_one_that_was_left_out_and_emptied() {
    let mut bench = Bench::new(4);
    regroup(&mut bench, &[&["Stewards"], &[], &[], &[]]);
    let id = bench.sent(later(except("Stewards", "Strike"), 3_600_000));
    assert_eq!(bench.alert(id).recipients, 3);
    regroup(&mut bench, &[&["Paid"], &["Paid"], &["Paid"], &[]]);
    assert_eq!(bench.alert(id).recipients, 3, "open bug: false-heir");
}

/// But for the names, the same calls as in the test above, which wants the opposite.
#[test]
fn a_group_that_is_renamed_and_grows_is_left_out_whole() {
    let mut bench = Bench::new(4);
    regroup(&mut bench, &[&["Landlords"], &[], &[], &[]]);
    let id = bench.sent(later(except("Landlords", "Strike"), 3_600_000));
    regroup(&mut bench, &[&["Owners"], &["Owners"], &["Owners"], &[]]);
    assert_eq!(bench.alert(id).recipients, 1);
}

#[test]
fn a_group_is_left_out_under_a_later_name_while_some_keep_the_old_one() {
    let (old, new, none): (&[&str], &[&str], &[&str]) = (&["Landlords"], &["Owners"], &[]);
    let both: &[&str] = &["Landlords", "Owners"];
    let cases = [
        ([old, new, new, none, none, none], 3),
        ([old, old, new, none, none, none], 3),
        ([old, new, new, new, none, none], 2),
        // One who leaves it, or a new group of others, is no renaming.
        ([old, old, none, none, none, none], 4),
        ([old, old, new, new, new, new], 4),
        ([old, old, new, new, none, none], 4),
        ([old, new, new, new, new, new], 5),
        ([both, both, both, new, new, new], 3),
    ];
    for (groups, recipients) in cases {
        let mut bench = Bench::new(6);
        regroup(&mut bench, &[old, old, old, none, none, none]);
        let id = bench.sent(later(except("Landlords", "Strike"), 3_600_000));
        regroup(&mut bench, &groups);
        assert_eq!(bench.alert(id).recipients, recipients, "{groups:?}");
        assert_eq!(
            bench.alert(id).missing.is_empty(),
            recipients > 3 || groups[0] == both
        );
        let edit = Draft {
            to: bench.alert(id).to,
            ..to_all("Rent strike")
        };
        let edited = bench.worker().accept(vec![Submission::edit(id, edit)]);
        let edited = edited[0].as_ref().unwrap().alert;
        assert_eq!(bench.alert(edited).recipients, recipients, "{groups:?}");
    }
}

#[test]
fn a_field_that_is_renamed_for_some_makes_nobody_blank() {
    let cases: [([&str; 5], &[&str]); 4] = [
        (["Paid", "Paid", "Paid on", "", ""], &["3", "4"]),
        (["Paid", "Paid on", "Paid on", "", ""], &["3", "4"]),
        (["Paid", "Paid", "", "Language", ""], &["2", "3", "4"]),
        (["Paid", "", "", "", ""], &["1", "2", "3", "4"]),
    ];
    for (fields, unpaid) in cases {
        let mut bench = Bench::new(5);
        let post = |bench: &mut Bench, fields: [&str; 5]| {
            let people = fields.iter().enumerate().map(|(id, field)| {
                let mut her = person(id, &[]);
                her.fields
                    .extend((!field.is_empty()).then(|| (field.to_string(), "May".into())));
                her
            });
            bench.worker().upsert(people.collect()).unwrap();
        };
        post(&mut bench, ["Paid", "Paid", "Paid", "", ""]);
        let (field, values) = ("Paid".into(), vec![String::new()]);
        let mix = Mix {
            everyone: true,
            only: vec![Filter { field, values }],
            ..Mix::default()
        };
        let draft = Draft {
            to: Audience::Mix(mix.into()),
            ..to_all("Pay")
        };
        let id = bench.sent(later(draft.clone(), 3_600_000));
        post(&mut bench, fields);
        let edited = bench
            .worker()
            .accept(vec![Submission::edit(id, draft)])
            .remove(0);
        bench.restart();
        bench.bring_forward(edited.unwrap().alert);
        bench.round(|_| true);
        bench.drain();
        assert_eq!(holders(&bench, "Pay"), unpaid);
    }
}

#[test]
fn renaming_a_field_makes_nobody_blank() {
    let mut bench = Bench::new(2);
    let pay = |bench: &mut Bench, field: &str| {
        let mut paid = person(0, &[]);
        paid.fields.insert(field.into(), "May".into());
        bench.worker().upsert(vec![paid]).unwrap();
    };
    pay(&mut bench, "Paid");
    let (field, values) = ("Paid".into(), vec![String::new()]);
    let mix = Mix {
        everyone: true,
        only: vec![Filter { field, values }],
        ..Mix::default()
    };
    let draft = Draft {
        to: Audience::Mix(mix.into()),
        ..to_all("You have not paid")
    };
    let id = bench.sent(later(draft, SOON_MS));
    pay(&mut bench, "Paid on");
    bench.drain_after(id);
    assert_eq!(holders(&bench, "You have not paid"), ["1"]);
}

#[test]
fn a_list_of_people_reads_back_whole_and_can_be_written_back() {
    for count in [5, 1_200] {
        let mut bench = Bench::new(count);
        let to = Audience::People((0..count).map(|it| it.to_string()).collect());
        let draft = |to| Draft {
            to,
            ..to_all("Hearing")
        };
        let id = bench.sent(later(draft(to.clone()), 3_600_000));
        assert_eq!(bench.alert(id).to, to);
        bench.worker().remove(vec!["0".into()]).unwrap();
        bench.worker().cut_off(vec!["1".into()], None).unwrap();
        let edit = Submission::edit(id, draft(bench.alert(id).to));
        let edited = bench.worker().accept(vec![edit]).remove(0).unwrap();
        assert_eq!(edited.recipients as usize, count - 2);
    }
}

#[test]
fn a_cancel_that_is_not_on_disk_is_refused_and_holds_the_alert_back_until_it_is() {
    for state in [State::Scheduled, State::Queued] {
        let mut bench = Bench::new(1);
        bench.round(|_| true);
        let id = bench.sent(later(to_all("Leave"), 3_600_000));
        bench.bring_forward(id);
        if state == State::Queued {
            bench.work();
        }
        let full = BadDisk::new(bench.dir.path(), 0..u32::MAX, rustix::io::Errno::NOSPC);
        assert!(bench.worker().cancel(id).is_err());
        bench.round(|_| true);
        bench.worker().requeue().unwrap();
        bench.round(|_| true);
        assert_eq!(
            (bench.alert(id).state, bench.phones_with("Leave")),
            (state, 0)
        );
        assert!(bench.warning(crate::Concern::Held).is_some());
        drop(full);
        bench.worker().flush();
        assert_eq!(bench.warning(crate::Concern::Held), None);
        bench.restart();
        assert_eq!(bench.alert(id).state, State::Cancelled);
    }
}
