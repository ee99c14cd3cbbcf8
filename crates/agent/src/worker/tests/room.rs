//! An accepted alert goes when there is room, whatever else the agent has been asked to do.

use rand::RngExt;
use rand::distr::Alphanumeric;

use super::steps::{later, same};
use super::*;
use crate::roster::values::ROWS_READ;
use crate::{AlertId, Filter, Mix, Person, Refusal, State};

const HOUR_MS: u64 = 3_600_000;

pub fn noise(bench: &mut Bench, bytes: usize) -> String {
    let letters = (0..bytes).map(|_| char::from(bench.rng.sample(Alphanumeric)));
    letters.collect()
}

pub fn urgent(draft: Draft) -> Draft {
    Draft {
        urgent: true,
        ..draft
    }
}

pub fn merged(draft: Draft) -> Draft {
    Draft {
        merge: true,
        ..draft
    }
}

fn only(field: &str, values: Vec<String>) -> Draft {
    let field = field.into();
    Draft {
        to: Audience::Mix(Box::new(Mix {
            everyone: true,
            only: vec![Filter { field, values }],
            ..Mix::default()
        })),
        ..to_all("Meeting")
    }
}

fn with_fields(id: usize, fields: impl IntoIterator<Item = (String, String)>) -> crate::Upsert {
    same(Person {
        fields: fields.into_iter().collect(),
        ..Person::with_id(id.to_string())
    })
}

pub fn set(bench: &mut Bench, id: usize, fields: &[(&str, &str)]) {
    let fields = fields.iter().map(|it| (it.0.into(), it.1.into()));
    let person = with_fields(id, fields);
    let answers = serde_json::json!([{"take_new": true}]);
    (bench.import(vec![crate::Change::Put(person.person)], answers)).unwrap();
}

pub fn wait_ms(bench: &mut Bench, id: AlertId) -> u64 {
    bench.work();
    let worker = bench.worker();
    let expected_ms = worker.alert(id).unwrap().expected_ms.unwrap();
    expected_ms.saturating_sub(worker.books.clock.wall_ms())
}

pub fn is_saved(bench: &mut Bench, id: AlertId) -> bool {
    bench.worker().alert(id).unwrap().state == State::Saved
}

/// An outbox with a bound of 100, after twenty tries to schedule an alert for 50 people, each of which then starts.
fn flooded_by_schedule() -> Bench {
    let mut bench = Bench::new(50);
    bench.worker().books.options.outbox_bound = 100;
    for _ in 0..20 {
        match bench.send(later(to_all("Reminder"), HOUR_MS)) {
            Ok(accepted) => bench.bring_forward(accepted.alert),
            Err(error) => assert!(matches!(error, Error::Refused(Refusal::OutboxFull { .. }))),
        }
        let worker = bench.worker();
        worker
            .books
            .clock
            .handle_receipt(worker.books.clock.wall_ms());
        bench.work();
    }
    assert!(bench.worker().books.outbox.counts.queued > 100);
    bench
}

#[test]
fn scheduled_alerts_that_have_started_still_count_against_the_bound() {
    let queued = flooded_by_schedule().status().queued;
    assert_eq!(queued, 200);
}

#[test]
fn a_lone_urgent_alert_is_taken_however_many_scheduled_ones_have_started() {
    let outcome = flooded_by_schedule().send(urgent(to("0", "Leave")));
    assert!(outcome.is_ok());
}

#[test]
fn an_edit_or_a_correction_that_widens_an_alert_needs_room() {
    for is_edit in [true, false] {
        let mut bench = Bench::new(50);
        bench.worker().books.options.outbox_bound = 120;
        let wait = |draft| later(draft, HOUR_MS * u64::from(is_edit));
        let ids = [(); 4].map(|()| bench.sent(wait(to("0", "Meeting"))));
        let mut change = |id, draft: Draft| {
            let corrects = Some(id);
            let change = match is_edit {
                true => Submission::edit(id, draft),
                false => Draft { corrects, ..draft }.into(),
            };
            bench.worker().accept(vec![change]).remove(0).is_ok()
        };
        let taken = ids.map(|id| change(id, to_all("For all")));
        let expected = [true, true, false, false];
        assert_eq!(taken, expected);
        bench.worker().books.options.outbox_bound = 1;
        let same_size = Submission::edit(ids[3], to("0", "Put right"));
        assert!(!is_edit || bench.worker().accept(vec![same_size])[0].is_ok());
    }
}

#[test]
fn an_oversized_template_is_tried_on_nobody() {
    let mut bench = Bench::new(4_100);
    let mut submission = Submission::from(merged(to_all(&"{{id}}".repeat(700))));
    bench.worker().books.checker().try_ahead(&mut submission);
    assert!(submission.is_ready());
    let outcome = bench.worker().accept(vec![submission]).remove(0);
    assert!(matches!(outcome, Err(Error::Invalid(it)) if it.contains("4096")));
}

#[test]
fn a_value_of_a_megabyte_is_refused() {
    let mut bench = Bench::new(2);
    set(&mut bench, 0, &[("Flat", "3B")]);
    let outcome = bench.send(only("Flat", vec![" ".repeat(1 << 20)]));
    let is_refused = matches!(outcome, Err(Error::Invalid(_)));
    assert!(is_refused);
}

/// More people than one step indexes, with twenty fields each.
fn with_twenty_fields() -> (Bench, Vec<String>) {
    let mut bench = Bench::new(2);
    let fields = Vec::from_iter((0..20).map(|it| format!("Interest {it}")));
    let person = |id| with_fields(id, fields.iter().map(|it| (it.clone(), "yes".into())));
    let people = (0..2_100).map(person).collect();
    bench.worker().upsert(people).unwrap();
    (bench, fields)
}

#[test]
fn twenty_fields_that_are_asked_for_in_turn_are_all_answered() {
    let (mut bench, mut fields) = with_twenty_fields();
    for _ in 0..2 {
        fields.retain(|it| bench.worker().values(it).unwrap().is_none());
    }
    assert!(fields.is_empty());
}

#[test]
fn a_status_reads_little_of_the_roster_and_the_next_reads_none() {
    let (mut bench, fields) = with_twenty_fields();
    for field in &fields {
        bench.sent(later(only(field, vec!["yes".into()]), HOUR_MS));
    }
    bench.restart();
    let read_by_status = |bench: &mut Bench| {
        ROWS_READ.set(0);
        bench.status();
        ROWS_READ.get()
    };
    assert!(read_by_status(&mut bench) <= 10_000);
    bench.work();
    assert_eq!(read_by_status(&mut bench), 0);
}

#[test]
fn cancelled_alerts_free_their_places_in_any_order_and_across_a_restart() {
    let mut bench = Bench::new(2000);
    let ids = [(); 3].map(|()| bench.sent(to_all("Meeting")));
    assert!(wait_ms(&mut bench, ids[0]) > 20_000);
    for id in [ids[1], ids[0], ids[2]] {
        bench.worker().cancel(id).unwrap();
        bench.restart();
    }
    let people = Audience::People((0..12).map(|it| it.to_string()).collect());
    let draft = Draft {
        to: people,
        ..to_all("Water")
    };
    let next = bench.sent(draft);
    assert!(wait_ms(&mut bench, next) < 10_000);
}

#[test]
fn what_stood_behind_a_cancelled_alert_moves_up_and_keeps_its_order() {
    let mut bench = Bench::new(2000);
    let ids = [(); 3].map(|()| bench.sent(to_all("Meeting")));
    let before = ids.map(|id| wait_ms(&mut bench, id));
    bench.worker().cancel(ids[0]).unwrap();
    for nth in 1..3 {
        let moved_ms = wait_ms(&mut bench, ids[nth]).abs_diff(before[nth - 1]);
        assert!(moved_ms < before[0] / 2);
    }
}

#[test]
fn an_alert_holds_no_places_after_its_expiry() {
    let mut bench = Bench::new(2000);
    let brief = Draft {
        expires_in_ms: Some(4000),
        ..to_all("Now or never")
    };
    let first = bench.sent(to_all("Meeting"));
    let alone_ms = wait_ms(&mut bench, first);
    bench.worker().cancel(first).unwrap();
    (0..3).for_each(|_| _ = bench.sent(brief.clone()));
    let next = bench.sent(to_all("Meeting"));
    clock::SKIPPED_MS.set(5000);
    let next_ms = wait_ms(&mut bench, next);
    assert!(next_ms < alone_ms * 3 / 2);
}

/// Plays 40 rounds with a long merged letter to all and a long alert to "0", and an edit after each.
fn saved_despite(mut edit: impl FnMut(&mut Bench, usize)) -> (Bench, [bool; 2]) {
    let mut bench = Bench::new(48);
    (0..48).for_each(|id| set(&mut bench, id, &[("Flat", "3B")]));
    let text = noise(&mut bench, 3000);
    let letter = merged(to_all(&format!("{{{{Flat}}}} {text}")));
    let ids = [letter, urgent(to("0", &text))].map(|it| bench.sent(it));
    for round in 0..40 {
        bench.round(|_| true);
        edit(&mut bench, round);
    }
    let saved = ids.map(|id| is_saved(&mut bench, id));
    (bench, saved)
}

#[test]
fn edits_that_change_no_text_hold_nothing_up() {
    let (_, saved) = saved_despite(|bench, round| {
        set(bench, 1, &[("Flat", "3B"), ("Paid", &round.to_string())]);
    });
    assert_eq!(saved, [true; 2]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn edits_that_change_a_text_hold_up_no_other_alert_and_the_last_is_sent() {
    let (mut bench, saved) = saved_despite(|bench, round| {
        (1..48).for_each(|id| set(bench, id, &[("Flat", &format!("F{round}"))]));
    });
    assert!(saved[1]);
    bench.drain();
    assert!(bench.texts("1").iter().all(|it| it.starts_with("F39 ")));
    assert!(!bench.texts("1").is_empty());
}

#[test]
fn removals_hold_up_no_alert_that_is_for_others() {
    let (_, saved) = saved_despite(|bench, round| {
        let id = (round + 1).to_string();
        bench.worker().remove(vec![id]).unwrap();
    });
    assert!(saved[1]);
}

#[test]
fn a_column_that_was_out_for_her_old_phone_does_not_save_the_alert() {
    let mut bench = Bench::new(1);
    let id = bench.sent(to("0", "Leave"));
    let pages = bench.offer(|_| true);
    bench.enrol("0", "new");
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    assert!(!is_saved(&mut bench, id));
    bench.drain();
    assert_eq!(bench.texts("new"), ["Leave"]);
}

#[test]
fn a_restore_that_is_reviewed_before_the_device_is_listed_goes_on_all_her_lanes() {
    let mut bench = Bench::new(2000);
    let id = bench.sent(to_all("Meeting"));
    let before_ms = wait_ms(&mut bench, id);
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    (bench.worker, bench.dir) = (None, restore::restored(&backup, Some(&device)).unwrap());
    bench.restart();
    let first = bench.local.directory.clone();
    let mut next = first.successor(first.settings.round_at(now_ms()));
    next.organizers[0].card = device.card();
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Send),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    bench.publish_directory(next);
    let after_ms = wait_ms(&mut bench, id);
    assert!(after_ms < before_ms * 3 / 2);
}

#[test]
fn a_long_text_ends_although_her_turns_are_far_apart() {
    for hears_between in [true, false] {
        let mut bench = Bench::new(600);
        let settings = bench.local.directory.settings.clone();
        (bench.phones).retain(|_, it| settings.bucket_of(&it.key.public()).0 == 0);
        let ids = Vec::from_iter(bench.phones.keys().cloned());
        let text = noise(&mut bench, 4000);
        let draft = Draft {
            to: Audience::People(ids.clone()),
            ..to_all(&text)
        };
        let id = bench.sent(urgent(draft));
        // Its text takes six turns, and the whole of it twelve.
        for _ in 0..30 {
            let pages = bench.offer(|_| true);
            // The links have fetched what she missed before her last turn.
            let recalled = |it: Outcome| Outcome {
                checked: 0..it.number.0.saturating_sub(29),
                checked_lately: 0..it.number.0.saturating_sub(29),
                ..it
            };
            let receipts = bench.publish(pages).into_iter().map(recalled).collect();
            bench.receive(receipts);
            for _ in 0..29 {
                let receipts = bench.publish(vec![Vec::new(); 4]);
                if hears_between {
                    bench.receive(receipts);
                }
            }
        }
        assert!(is_saved(&mut bench, id));
        assert_eq!(bench.phones_with(&text), ids.len());
    }
}

/// How many signed columns are offered after a minute in which the worker did not run.
fn offered_after_a_minute(links_ran: bool) -> usize {
    let mut bench = Bench::new(1);
    bench.sent(to("0", "Leave"));
    bench.work();
    let (settings, round) = (bench.local.directory.settings.clone(), bench.round.next());
    let worker = bench.worker();
    let handoff = worker.dispatch.handoff.clone();
    worker.dispatch.sender.handle_time(worker.books.clock.now());
    for second in 0..=60 {
        if links_ran || second % 60 == 0 {
            handoff.handle_time(worker.books.clock.wall_ms());
        }
        worker.books.clock.advance(1000);
    }
    worker.dispatch.sender.handle_time(worker.books.clock.now());
    let take = |it| handoff.take((it, round), whole_turn(), settings.column_bytes);
    let plans = settings.all_shards().filter_map(take);
    plans.map(|it| it.channels.iter().flatten().count()).sum()
}

#[test]
fn a_starved_worker_keeps_what_it_has_signed_and_a_resumed_machine_does_not() {
    assert_eq!([true, false].map(offered_after_a_minute), [1, 0]);
}

#[test]
fn a_resumed_machine_offers_nothing_that_it_had_signed_even_before_its_worker_runs() {
    let mut bench = Bench::new(1);
    bench.sent(to("0", "Leave"));
    bench.work();
    let it = bench.worker();
    it.dispatch.sender.handle_time(it.books.clock.now());
    let known = it.books.listing.directories.clone();
    let offered = [60_000, 1_000].map(|ms| bench.offered_after(ms, &known));
    assert_eq!(offered, [0, 1]);
}

/// Whether an alert is in the first offer that is asked for, if the worker has not run for five rounds.
fn is_offered_while_starved() -> bool {
    let mut bench = Bench::new(1);
    bench.sent(to("0", "Leave"));
    bench.work();
    let settings = bench.local.directory.settings.clone();
    let round = Round(settings.round_at(now_ms()).0 + 5);
    let handoff = bench.worker().dispatch.handoff.clone();
    let take = |it| handoff.take((it, round), whole_turn(), settings.column_bytes);
    settings.all_shards().filter_map(take).count() == 1
}

#[test]
fn on_a_rota_a_starved_worker_misses_no_turn_for_what_it_has_signed() {
    assert!(is_offered_while_starved());
}

fn wait_after_an_outage() -> u64 {
    let mut bench = Bench::new(400);
    let id = bench.sent(to_all("Meeting"));
    let worker = bench.worker();
    worker.books.clock.advance(8 * HOUR_MS);
    worker
        .books
        .clock
        .handle_receipt(worker.books.clock.wall_ms());
    worker.dispatch.sender.handle_time(worker.books.clock.now());
    worker.work().unwrap();
    worker.alert(id).unwrap().expected_ms.unwrap() - worker.books.clock.wall_ms()
}

#[test]
fn on_a_rota_what_waited_through_an_outage_goes_at_once() {
    assert!(wait_after_an_outage() < 30_000);
}

/// It compares this thread's own processor time, which other programs do not add to.
#[test]
fn removing_people_who_each_await_an_alert_costs_little_more_than_a_start() {
    let mut bench = Bench::with_settings(2000, |it| {
        (it.buckets, it.shards) = (256, 64);
    });
    let ids = Vec::from_iter(bench.phones.keys().cloned());
    let mailing = Vec::from_iter(ids.iter().map(|id| to(id, "Your arrears")));
    assert!(bench.worker().accept(mailing).iter().all(Result::is_ok));
    let spent = || {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        Duration::try_from(time).unwrap()
    };
    let began = spent();
    bench.restart();
    let start = spent() - began;
    bench.work();
    let started = spent();
    bench.worker().remove(ids).unwrap();
    let removal = spent() - started;
    assert_eq!(bench.status().queued, 0);
    assert!(removal < 8 * start, "{removal:?} against {start:?}");
}

#[test]
fn a_long_text_arrives_although_the_agent_is_paused_after_each_turn() {
    let [steady, paused] = [true, false].map(|links_ran| {
        let mut bench = Bench::new(1);
        let text = noise(&mut bench, 4000);
        bench.sent(to("0", &text));
        for _ in 0..30 {
            let pages = bench.offer_in([1, 1], |_| true);
            let receipts = bench.publish(pages);
            bench.receive(receipts);
            let worker = bench.worker();
            worker.dispatch.sender.handle_time(worker.books.clock.now());
            for second in 0..=60 {
                if links_ran || second % 60 == 0 {
                    worker
                        .dispatch
                        .handoff
                        .handle_time(worker.books.clock.wall_ms());
                }
                worker.books.clock.advance(1000);
            }
            worker.dispatch.sender.handle_time(worker.books.clock.now());
        }
        bench.phones_with(&text)
    });
    assert_eq!(steady, 1);
    assert_eq!(paused, 1);
}
