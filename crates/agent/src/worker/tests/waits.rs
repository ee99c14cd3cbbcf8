//! What an alert waits for, and what the status says of that.

use super::*;
use crate::{AlertId, AlertStatus, Concern};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: i64 = 24 * HOUR_MS as i64;

fn wait_ms(status: &AlertStatus, now_ms: u64) -> u64 {
    status.expected_ms.unwrap().saturating_sub(now_ms)
}

#[test]
fn after_an_hour_of_lost_offers_an_alert_is_overdue_and_no_slower() {
    let mut bench = Bench::new(400);
    let id = bench.send(to_all("Meeting")).unwrap().alert;
    bench.offer(|_| false);
    let worker = bench.worker();
    let fresh = worker.alert(id).unwrap();
    assert!(!fresh.slowed && wait_ms(&fresh, worker.books.clock.wall_ms()) < 20_000);

    worker.books.clock.advance(HOUR_MS);
    worker.dispatch.sender.handle_time(worker.books.clock.now());
    let (stalled, now_ms) = (worker.alert(id).unwrap(), worker.books.clock.wall_ms());
    assert!(!stalled.slowed && wait_ms(&stalled, now_ms) < 20_000);
    let is_overdue = |worker: &Worker| {
        let status = worker.status(Traffic::new(0, 10_000, now_ms)).unwrap();
        status.warnings.iter().any(|it| it.kind == Concern::Overdue)
    };
    assert!(is_overdue(worker));

    let renewed = worker.renew(id).unwrap();
    assert!(!renewed.slowed && wait_ms(&renewed, now_ms) < 20_000);
    worker.cancel(id).unwrap();
    assert!(matches!(worker.renew(id), Err(Error::Conflict(_))));
}

#[test]
fn an_alert_waits_for_her_earlier_ones_unless_they_are_cancelled_or_it_is_urgent() {
    let mut bench = Bench::new(2000);
    let send = |bench: &mut Bench, urgent| {
        let draft = Draft {
            urgent,
            ..to_all("Meeting")
        };
        let id = bench.send(draft).unwrap().alert;
        (
            id,
            bench.worker().alert(id).unwrap().expected_ms.unwrap() - now_ms(),
        )
    };
    let (_, alone_ms) = send(&mut bench, false);
    let (second, behind_ms) = send(&mut bench, false);
    bench.worker().cancel(second).unwrap();
    let ((_, again_ms), (_, urgent_ms)) = (send(&mut bench, false), send(&mut bench, true));
    assert!(behind_ms > alone_ms * 3 / 2, "{alone_ms} {behind_ms}");
    assert!(again_ms < behind_ms + 4000 && urgent_ms < alone_ms + 4000);
}

#[test]
fn an_alert_for_the_hour_takes_no_longer_than_any_other() {
    let mut bench = Bench::new(1);
    let hour_ms = (now_ms() + HOUR_MS).next_multiple_of(HOUR_MS);
    let cases = [(hour_ms, false), (hour_ms, true), (hour_ms + 60_000, false)];
    let estimates = cases.map(|(send_ms, urgent)| {
        let draft = Draft {
            urgent,
            send_ms: Some(send_ms),
            ..to_all("Meeting")
        };
        bench.preview(draft).unwrap().estimated_ms.unwrap()
    });
    assert_eq!(estimates, [4000; 3]);
}

#[test]
fn the_wait_for_a_new_device_to_be_listed_does_not_slow_its_alerts() {
    let mut bench = Bench::new(400);
    let id = bench.send(to_all("Meeting")).unwrap().alert;
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    (bench.worker, bench.dir) = (None, restore::restored(&backup, Some(&device)).unwrap());
    bench.restart();
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Send),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    let first = bench.local.directory.clone();
    let mut next = first.successor(first.settings.round_at(now_ms() + HOUR_MS));
    next.organizers[0].card = device.card();
    bench.publish_directory(next);
    let worker = bench.worker();
    worker.books.clock.advance(HOUR_MS);
    worker.work().unwrap();
    let status = worker.alert(id).unwrap();
    assert!(!status.slowed && wait_ms(&status, worker.books.clock.wall_ms()) < 20_000);
}

#[test]
fn an_alert_that_is_sent_by_a_slow_clock_is_not_slowed() {
    let mut bench = Bench::new(400);
    let true_ms = now_ms() + 24 * HOUR_MS;
    bench.worker().books.clock.handle_receipt(true_ms);
    let id = bench.sent(to_all("Meeting"));
    assert!(wait_ms(&bench.alert(id), now_ms()) < 20_000);
}

/// She sends by a clock that is wrong by so much, and has had no receipt. The next reading is right.
fn sent_by_a_wrong_clock(ahead_ms: i64) -> (Bench, AlertId) {
    let mut bench = Bench::new(2000);
    let worker = bench.worker();
    worker.books.clock.misset(ahead_ms);
    let accepted = worker.accept(vec![to_all("Meeting")]).remove(0);
    worker.flush();
    (bench, accepted.unwrap().alert)
}

#[test]
fn an_alert_that_is_sent_before_any_receipt_is_not_slowed_when_the_clock_is_set() {
    for (ahead_ms, restarts) in [(-DAY_MS, false), (-DAY_MS, true), (DAY_MS, false)] {
        let (mut bench, id) = sent_by_a_wrong_clock(ahead_ms);
        if restarts {
            bench.restart();
        }
        bench.work();
        let status = bench.worker().alert(id).unwrap();
        assert!(!status.slowed && wait_ms(&status, now_ms()) < 60_000);
    }
}

/// A key to a relay's operator would otherwise be a probe of the organizer's lanes, for ever.
#[test]
fn keys_that_the_relays_keep_losing_are_reported() {
    let mut bench = Bench::new(20);
    bench.options.key_delay = Some(Duration::ZERO);
    bench.restart();
    bench.worker().plan_cohorts().unwrap();
    bench.round(|_| false);
    assert!(bench.warning(Concern::HeldKeys).is_none());
    (0..8).for_each(|_| bench.round(|_| false));
    assert!(bench.warning(Concern::HeldKeys).is_some());
    bench.settle_keys();
    assert!(bench.warning(Concern::HeldKeys).is_none());
}

#[test]
fn after_a_repair_nothing_waits_for_the_time_of_void_receipts() {
    let mut bench = Bench::new(400);
    bench.worker().books.clock.handle_receipt(now_ms());
    bench.sent(to_all("earlier"));
    bench
        .worker()
        .books
        .clock
        .handle_receipt(now_ms() + HOUR_MS);
    let during = bench.sent(to_all("during"));
    bench.void_all_pages();
    let after = bench.sent(to_all("after"));
    bench.restart();
    for id in [during, after] {
        assert!(wait_ms(&bench.alert(id), now_ms()) < HOUR_MS / 2);
    }
}

#[test]
fn a_start_with_alerts_queued_sends_before_it_compacts_the_store() {
    for is_queued in [false, true] {
        let mut bench = Bench::new(1);
        is_queued.then(|| bench.sent(to("0", "Leave")));
        bench.restart();
        let worker = bench.worker();
        worker.books.compaction.is_wanted = true;
        assert_eq!(
            worker.books.compaction.is_due(&worker.books.clock),
            !is_queued
        );
        worker.books.clock.advance(HOUR_MS);
        assert!(worker.books.compaction.is_due(&worker.books.clock));
    }
}

#[test]
fn compaction_lets_a_surge_go_first_but_only_for_a_while() {
    let mut bench = Bench::new(1000);
    bench.drain();
    bench.worker().books.compaction = Default::default();
    bench.sent(to_all("Leave"));
    bench.worker().books.compaction.is_wanted = true;
    bench.work();
    assert!(bench.worker().books.compaction.is_wanted);
    bench.worker().books.compaction.not_before = None;
    bench.work();
    let books = &bench.worker().books;
    assert!(books.outbox.counts.queued > 0 && !books.compaction.is_wanted);
}

#[test]
fn only_a_preview_that_no_later_alert_can_pass_is_a_promise() {
    let mut bench = Bench::new(40);
    let text = room::noise(&mut bench, 1500);
    let lone = to("0", &text);
    let drafts = [
        to_all("Meeting"),
        room::urgent(to_all("Fire")),
        steps::later(lone.clone(), HOUR_MS),
        lone.clone(),
    ];
    let previews = drafts.map(|it| bench.preview(it).unwrap());
    assert_eq!(
        previews.each_ref().map(|it| it.yields),
        [true, true, true, false]
    );
    let id = bench.sent(lone);
    for _ in 1..previews[3].estimated_ms.unwrap() / 2000 {
        bench.sent(room::urgent(to_all(&text)));
        bench.sent(room::urgent(to("0", &text)));
        bench.round(|_| true);
    }
    assert!(room::is_saved(&mut bench, id));
}

#[test]
fn the_last_letter_of_a_long_mailing_takes_as_long_as_she_is_told() {
    let mut bench = Bench::new(8);
    let letter = |nth: usize| {
        to(
            &(nth % 8).to_string(),
            &room::noise(&mut bench, 40 + nth % 3 * 200),
        )
    };
    let letters = Vec::from_iter((0..1100).map(letter));
    let last = bench.worker().accept(letters).pop().unwrap().unwrap().alert;
    bench.restart();
    let (said, mut taken) = (room::wait_ms(&mut bench, last) / 2000, 0);
    while !room::is_saved(&mut bench, last) {
        bench.round(|_| true);
        taken += 1;
    }
    assert!(said.abs_diff(taken) <= taken / 10, "{said} for {taken}");
}

/// The calls to the disk between a crash, with so many letters queued, and the first real column.
fn disk_calls_of_a_start(letters: usize) -> u32 {
    let mut bench = Bench::new(10);
    let letter = |nth: usize| to(&(nth % 10).to_string(), &format!("{nth:>500}"));
    let accepted = bench
        .worker()
        .accept(Vec::from_iter((0..letters).map(letter)));
    assert!(accepted.iter().all(Result::is_ok));
    bench.work();
    bench.worker().flush();
    bench.worker = None;
    let disk = crate::store::bad_disk::BadDisk::new(bench.dir.path(), 0..0, rustix::io::Errno::IO);
    bench.restart();
    assert!(bench.offer(|_| true).iter().any(|it| !it.is_empty()));
    disk.calls()
}

#[test]
#[should_panic(expected = "open bug: slow-start-in-a-mailing")]
fn a_start_reads_no_more_before_its_first_column_when_more_letters_are_queued() {
    let [few, many] = [500, 4_000].map(disk_calls_of_a_start);
    assert!(
        many < 2 * few,
        "open bug: slow-start-in-a-mailing: {few} calls, and {many} for eight times the letters"
    );
}
