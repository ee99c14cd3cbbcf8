//! Nothing that cannot be undone rests on this machine's clock.

use lantern_protocol::Shard;

use super::steps::*;
use super::*;
use crate::{AlertId, Preferences, State};

const HOUR_MS: u64 = 3_600_000;
const HOUR: i64 = HOUR_MS as i64;

/// Does all that is due while the clock is wrong by so much. The next reading is right again.
fn work_by(bench: &mut Bench, ahead_ms: i64) -> &mut Worker {
    let worker = bench.worker();
    worker.books.clock.misset(ahead_ms);
    (0..4).for_each(|_| worker.work().unwrap());
    worker
}

fn send_by(bench: &mut Bench, ahead_ms: i64, draft: Draft) -> AlertId {
    let accepted = work_by(bench, ahead_ms).accept(vec![draft]).remove(0);
    accepted.unwrap().alert
}

/// As far as the alerts' waits can tell.
fn reboot(bench: &mut Bench) {
    let worker = bench.worker();
    for number in worker.books.outbox.open.numbers.clone() {
        let changed = worker
            .books
            .outbox
            .change(&worker.books.store, number, |it| {
                for basis in it.waits.send.iter_mut().chain(&mut it.waits.expires) {
                    basis.setting.boot = Default::default();
                }
            });
        changed.unwrap();
    }
    worker.books.outbox.flush(&worker.books.store).unwrap();
    bench.stop_and_start();
}

fn expiring(text: &str, wait_ms: u64) -> Draft {
    Draft {
        expires_in_ms: Some(wait_ms),
        ..to_all(text)
    }
}

#[test]
fn a_start_under_a_fast_clock_expires_nothing() {
    let mut bench = Bench::new(2);
    bench.round(|_| true);
    let id = bench.sent(expiring("Bailiffs", HOUR_MS));
    bench.restart();
    work_by(&mut bench, 2 * HOUR);
    bench.drain();
    assert_eq!(bench.alert(id).state, State::Saved);
    assert_eq!(bench.phones_with("Bailiffs"), 2);
}

#[test]
fn a_start_under_a_fast_clock_erases_nothing() {
    let mut bench = Bench::new(1);
    let id = bench.sent(to_all("Vote"));
    bench.drain();
    let preferences = Preferences {
        erase_after_days: Some(30),
        ..Preferences::default()
    };
    bench.worker().set_preferences(preferences).unwrap();
    bench.stop_and_start();
    work_by(&mut bench, 365 * 24 * HOUR);
    bench.round(|_| true);
    assert_eq!(bench.alert(id).state, State::Saved);
}

#[test]
fn before_any_receipt_an_alert_for_now_goes_and_one_for_a_time_waits() {
    let mut bench = Bench::new(1);
    let send_ms = now_ms() + HOUR_MS;
    let timed = Draft {
        send_ms: Some(send_ms),
        ..to_all("Later")
    };
    let timed = send_by(&mut bench, 2 * HOUR, timed);
    send_by(&mut bench, 2 * HOUR, to_all("Now"));
    bench.round(|_| true);
    assert_eq!(bench.texts("0"), ["Now"]);
    assert!(bench.phones["0"].inbox[0].sent_ms < send_ms);
    let status = bench.alert(timed);
    assert_eq!((status.state, status.send_ms), (State::Scheduled, send_ms));
}

#[test]
fn an_alert_that_expired_while_the_agent_was_off_is_not_offered_before_the_first_receipt() {
    let mut bench = Bench::new(1);
    let id = bench.sent(expiring("Stale", 1));
    std::thread::sleep(Duration::from_millis(5));
    bench.restart();
    bench.work();
    assert_eq!(bench.alert(id).state, State::Queued);
    bench.round(|_| true);
    assert_eq!(bench.alert(id).state, State::Expired);
    assert_eq!(bench.phones_with("Stale"), 0);
}

#[test]
fn uptime_that_gains_with_the_clock_certifies_nothing() {
    for gain in [Clock::suspend, Clock::advance] {
        let mut bench = Bench::new(1);
        bench.round(|_| true);
        let id = bench.sent(later(to_all("Vote"), HOUR_MS / 2));
        let worker = bench.worker();
        gain(&mut worker.books.clock, HOUR_MS);
        worker.work().unwrap();
        worker.books.clock.handle_receipt(now_ms());
        worker.work().unwrap();
        assert_eq!(bench.alert(id).state, State::Scheduled);
    }
}

#[test]
fn a_wait_is_as_long_as_it_was_given_whatever_the_clock_said() {
    for (ahead_ms, has_receipts, restarts) in
        [-2 * HOUR, 2 * HOUR].into_iter().flat_map(|ahead_ms| {
            [(true, false), (false, false), (false, true)].map(|it| (ahead_ms, it.0, it.1))
        })
    {
        let mut bench = Bench::new(1);
        if has_receipts {
            bench.round(|_| true);
        }
        let brief = send_by(&mut bench, ahead_ms, expiring("Gas", HOUR_MS));
        let waiting = send_by(&mut bench, ahead_ms, later(to_all("Vote"), HOUR_MS));
        if restarts {
            bench.restart();
        }
        bench.drain();
        assert_eq!(bench.texts("0"), ["Gas"]);
        let expires_ms = bench.phones["0"].inbox[0].expires_ms;
        assert_eq!(bench.alert(brief).expires_ms, expires_ms);
        for time_ms in [expires_ms.unwrap(), bench.alert(waiting).send_ms] {
            assert!(time_ms.abs_diff(now_ms() + HOUR_MS) < 120_000);
        }
    }
}

#[test]
fn the_stamps_of_notices_only_rise() {
    for restarts in [false, true] {
        let mut bench = Bench::new(0);
        bench.put("ana", "Ana", &[]);
        bench.round(|_| true);
        bench.enrol("ana", "ana");
        work_by(&mut bench, HOUR);
        bench.drain();
        if restarts {
            bench.stop_and_start();
        }
        bench.worker().cut_off(vec!["ana".into()], None).unwrap();
        work_by(&mut bench, -HOUR);
        bench.drain();
        let stamps = Vec::from_iter(bench.phones["ana"].notices.iter().map(|it| it.sent_ms));
        assert!(stamps.len() == 2 && stamps[0] < stamps[1], "{stamps:?}");
    }
}

#[test]
fn what_is_sent_before_the_first_receipt_counts_against_the_cap() {
    let mut bench = Bench::with_settings(1, |it| {
        it.budget = Some(lantern_protocol::Budget::new(1000));
    });
    (0..40).for_each(|n| _ = bench.sent(to("0", &format!("Alert {n}"))));
    bench.worker().step(Vec::new());
    bench.round(|_| false);
    bench.worker().step(Vec::new());
    let spending = bench.status().budget.unwrap();
    assert_eq!((spending.spent, spending.lifetime), (0.008, 0.008));
}

#[test]
fn a_wait_that_was_given_while_all_clocks_were_ahead_is_as_long_after_the_repair() {
    for restarts in [false, true] {
        let mut bench = Bench::new(1);
        let timed = Draft {
            send_ms: Some(now_ms() + 5 * HOUR_MS),
            ..to_all("At a time")
        };
        bench
            .worker()
            .books
            .clock
            .handle_receipt(now_ms() + 2 * HOUR_MS);
        let drafts = [
            later(to_all("Vote"), HOUR_MS),
            expiring("Gas", HOUR_MS),
            timed,
        ];
        let [vote, gas, timed] = drafts.map(|it| send_by(&mut bench, 2 * HOUR, it));
        let timed_ms = bench.alert(timed).send_ms;
        if restarts {
            bench.stop_and_start();
        }
        bench.void_all_pages();
        bench.worker().books.clock.handle_receipt(now_ms());
        bench.work();
        for time_ms in [
            bench.alert(vote).send_ms,
            bench.alert(gas).expires_ms.unwrap(),
        ] {
            assert!(time_ms.abs_diff(now_ms() + HOUR_MS) < SOON_MS);
        }
        assert_eq!(bench.alert(timed).send_ms, timed_ms);
    }
}

/// A limit that the threat model states: after a reboot, nothing shows how long before the repair it was given.
#[test]
fn after_a_reboot_such_a_wait_is_counted_from_the_repair_at_the_latest() {
    for ahead_ms in [2 * HOUR_MS, 1000 * HOUR_MS] {
        let mut bench = Bench::new(1);
        bench
            .worker()
            .books
            .clock
            .handle_receipt(now_ms() + ahead_ms);
        let drafts = [later(to_all("Vote"), HOUR_MS), expiring("Gas", HOUR_MS)];
        let [vote, gas] = drafts.map(|it| send_by(&mut bench, ahead_ms as i64, it));
        reboot(&mut bench);
        let first = bench.local.directory.clone();
        let repaired_ms = now_ms() + HOUR_MS / 4;
        bench.void_all_pages_at(first.settings.round_at(repaired_ms));
        bench.worker().books.clock.handle_receipt(now_ms());
        bench.work();
        let (vote, gas) = (bench.alert(vote), bench.alert(gas));
        for time_ms in [vote.send_ms, gas.expires_ms.unwrap()] {
            assert!(time_ms.abs_diff(repaired_ms + HOUR_MS) < SOON_MS);
        }
    }
}

#[test]
fn a_repair_moves_no_wait_that_was_given_by_a_right_clock() {
    let mut bench = Bench::new(1);
    bench.worker().books.clock.handle_receipt(now_ms());
    let id = bench.sent(later(to_all("Vote"), 2 * HOUR_MS));
    let send_ms = bench.alert(id).send_ms;
    bench.void_all_pages();
    let worker = work_by(&mut bench, HOUR);
    worker.books.clock.handle_receipt(now_ms() + HOUR_MS);
    worker.work().unwrap();
    assert_eq!(worker.alert(id).unwrap().send_ms, send_ms);
}

#[test]
fn a_pause_that_uptime_misses_does_not_put_a_wait_off() {
    let mut bench = Bench::new(1);
    bench.worker().books.clock.handle_receipt(now_ms());
    let id = bench.sent(later(to_all("Vote"), 2 * HOUR_MS));
    let send_ms = bench.alert(id).send_ms;
    let worker = work_by(&mut bench, HOUR);
    worker.books.clock.handle_receipt(now_ms() + HOUR_MS);
    worker.work().unwrap();
    assert_eq!(worker.alert(id).unwrap().send_ms, send_ms);
}

#[test]
fn a_pair_that_was_enrolled_by_a_fast_clock_is_not_held() {
    let mut bench = Bench::new(0);
    bench.round(|_| true);
    bench.enrolled_ms += 72 * HOUR_MS;
    let enrolment = bench.pair("0".into());
    bench.worker().enrol(vec![enrolment]).unwrap();
    bench.sent(to_all("after"));
    bench.drain();
    assert_eq!(bench.texts("0"), ["after"]);
}

#[test]
#[should_panic(expected = "open bug: early-start-by-clocks-ahead")]
fn a_scheduled_alert_waits_although_all_clocks_jump_ahead_together() {
    let mut bench = Bench::new(1);
    bench.round(|_| true);
    let alert = bench.sent(later(to_all("tomorrow"), 86_400_000));
    let worker = bench.worker();
    worker.books.clock.misset(2 * 86_400_000);
    worker
        .books
        .clock
        .handle_receipt(worker.books.clock.wall_ms());
    worker.meet_deadlines().unwrap();
    let state = worker.alert(alert).unwrap().state;
    assert_eq!(
        state,
        crate::State::Scheduled,
        "open bug: early-start-by-clocks-ahead"
    );
}

#[test]
fn a_wait_is_as_long_after_a_shard_has_gone_back_while_the_agent_was_off() {
    let mut bench = Bench::new(1);
    bench
        .worker()
        .books
        .clock
        .handle_receipt(now_ms() + 2 * HOUR_MS);
    let vote = send_by(&mut bench, 2 * HOUR, later(to_all("Vote"), HOUR_MS));
    bench.stop_and_start();
    bench.round(|_| true);
    assert!(bench.alert(vote).send_ms.abs_diff(now_ms() + HOUR_MS) < SOON_MS);
}

#[test]
fn a_false_expiry_is_undone_although_this_clock_is_mended_after_the_relays() {
    for restarts in [false, true] {
        let mut bench = Bench::new(1);
        bench.round(|_| true);
        let id = bench.sent(later(expiring("Gas", HOUR_MS), HOUR_MS / 2));
        let worker = work_by(&mut bench, 2 * HOUR);
        worker.note_shard_time(Shard(0), now_ms() + 2 * HOUR_MS);
        worker.books.clock.handle_receipt(now_ms() + 2 * HOUR_MS);
        work_by(&mut bench, 2 * HOUR).flush();
        assert_eq!(bench.alert(id).state, State::Expired);
        if restarts {
            bench.stop_and_start();
        }
        work_by(&mut bench, 2 * HOUR).note_shard_time(Shard(0), now_ms() - SOON_MS);
        work_by(&mut bench, 2 * HOUR);
        bench.round(|_| true);
        bench.work();
        assert_eq!(bench.alert(id).state, State::Scheduled);
    }
}
