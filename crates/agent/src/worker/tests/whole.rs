//! An audience comes from one whole roster, and stays what the organizer meant.

use super::steps::*;
use super::*;
use crate::store::bad_disk::BadDisk;
use crate::{Answer, Change, Mix, Person, State};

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
    let renaming = Answer {
        group: Some("Landlords".into()),
        renamed_to: Some("Owners".into()),
        ..Answer::default()
    };
    let answers = Vec::from_iter((worker.books.outbox.counts.scheduled > 0).then_some(renaming));
    worker.answer_import(&answers).unwrap();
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
    assert!(bench.worker().books.roster.summary.importing);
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
    bench.worker().books.store.limit_pages(1);
    bench.drain_after(ids[1]);
    assert!(bench.worker().books.roster.summary.importing);
    assert_eq!(holders(&bench, "Rent"), ["0", "1", "2"]);
    assert_eq!(holders(&bench, "Strike"), ["3"]);
    assert!(bench.preview(to_group("Landlords", "Rent")).is_err());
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
