//! Nothing that cannot be undone rests on this machine's clock.

use super::steps::*;
use super::*;
use crate::worker::clock::SKIPPED_MS;
use crate::{AlertId, Preferences, State};

const HOUR_MS: u64 = 3_600_000;
const HOUR: i64 = HOUR_MS as i64;

/// Does all that is due while the clock is wrong by so much. The next reading is right again.
fn work_by(bench: &mut Bench, ahead_ms: i64) -> &mut Worker {
    let worker = bench.worker();
    worker.clock.misset(ahead_ms);
    (0..4).for_each(|_| worker.work().unwrap());
    worker
}

fn send_by(bench: &mut Bench, ahead_ms: i64, draft: Draft) -> AlertId {
    let accepted = work_by(bench, ahead_ms).accept(vec![draft]).remove(0);
    accepted.unwrap().alert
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
        gain(&mut worker.clock, HOUR_MS);
        worker.work().unwrap();
        worker.clock.handle_receipt(now_ms());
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
        it.selection = Some(lantern_protocol::Selection::Rota);
        it.budget = Some(lantern_protocol::Budget::new(1000));
    });
    (0..40).for_each(|n| _ = bench.sent(to("0", &format!("Alert {n}"))));
    bench.worker().step(Vec::new());
    bench.round(|_| false);
    bench.worker().step(Vec::new());
    let spending = bench.status().budget.unwrap();
    assert_eq!((spending.spent, spending.lifetime), (0.008, 0.008));
}

/// Her clock and the relays' are three days ahead for a page. They are put right, and a repair voids it.
fn run_ahead(bench: &mut Bench, restarts: bool) {
    let (true_round, true_pages) = (bench.round, bench.pages.clone());
    SKIPPED_MS.set(72 * HOUR_MS);
    if restarts {
        bench.restart();
    }
    bench.round = (bench.local.directory.settings).round_at(now_ms() + 72 * HOUR_MS);
    bench.round(|_| true);
    SKIPPED_MS.set(0);
    (bench.round, bench.pages) = (true_round, true_pages);
    if restarts {
        bench.restart();
    }
}

fn send_after(bench: &mut Bench) -> AlertId {
    let alert = bench.sent(to_all("after"));
    (0..20).for_each(|_| bench.round(|_| true));
    alert
}

#[test]
fn clocks_that_were_days_ahead_together_lose_no_later_alert() {
    for restarts in [false, true] {
        let mut bench = Bench::new(1);
        bench.round(|_| true);
        run_ahead(&mut bench, restarts);
        send_after(&mut bench);
        assert_eq!(bench.texts("0"), ["after"]);
    }
}

#[test]
fn an_alert_is_held_for_a_phone_whose_key_was_erased_too_soon_until_she_enrols_again() {
    let mut bench = Bench::new(1);
    // With no earlier receipt, nothing shows the jump.
    run_ahead(&mut bench, true);
    let alert = bench.sent(to_all("after"));
    bench.round(|_| true);
    let problems = bench.status().problems;
    assert!(problems.iter().any(|it| it.text.contains("were ahead")));
    (0..20).for_each(|_| bench.round(|_| true));
    let status = bench.alert(alert);
    assert_eq!(
        (status.state, status.held.unwrap().count),
        (State::Queued, 1)
    );

    bench.enrol("0", "new");
    (0..20).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.texts("new"), ["after"]);
    assert_eq!(bench.alert(alert).state, State::Saved);
}

#[test]
fn the_held_notice_to_her_old_phone_is_then_only_a_warning() {
    let mut bench = Bench::new(1);
    run_ahead(&mut bench, true);
    bench.enrol("0", "new");
    (0..3).for_each(|_| bench.round(|_| true));
    let problems = bench.status().problems;
    assert!(!problems.iter().any(|it| it.text.contains("were ahead")));
    assert!(
        bench
            .warning(crate::Concern::Held)
            .unwrap()
            .contains("replaced")
    );
}

#[test]
fn a_running_agent_holds_it_too_and_keeps_the_keys_of_a_new_pair() {
    let mut bench = Bench::new(1);
    run_ahead(&mut bench, false);
    let alert = send_after(&mut bench);
    assert_eq!(bench.alert(alert).state, State::Queued);
    bench.enrol("0", "new");
    (0..20).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.texts("new"), ["after"]);
}

#[test]
#[should_panic(expected = "open bug: wait-from-void-time")]
fn a_wait_that_was_given_while_all_clocks_were_ahead_is_as_long_after_the_repair() {
    let mut bench = Bench::new(1);
    bench.worker().clock.handle_receipt(now_ms() + 2 * HOUR_MS);
    let id = send_by(&mut bench, 2 * HOUR, later(to_all("Vote"), HOUR_MS));
    bench.void_all_pages();
    bench.worker().clock.handle_receipt(now_ms());
    bench.work();
    assert!(
        bench.alert(id).send_ms.abs_diff(now_ms() + HOUR_MS) < SOON_MS,
        "open bug: wait-from-void-time"
    );
}

#[test]
fn a_pause_that_uptime_misses_does_not_put_a_wait_off() {
    let mut bench = Bench::new(1);
    bench.worker().clock.handle_receipt(now_ms());
    let id = bench.sent(later(to_all("Vote"), 2 * HOUR_MS));
    let send_ms = bench.alert(id).send_ms;
    let worker = work_by(&mut bench, HOUR);
    worker.clock.handle_receipt(now_ms() + HOUR_MS);
    worker.work().unwrap();
    assert_eq!(worker.alert(id).unwrap().send_ms, send_ms);
}

/// Restarts so many days from now, and runs some rounds.
fn run_in_days(bench: &mut Bench, days: u64) {
    let later_ms = days * 24 * HOUR_MS;
    SKIPPED_MS.set(later_ms);
    bench.restart();
    bench.round = (bench.local.directory.settings).round_at(now_ms() + later_ms);
    (0..20).for_each(|_| bench.round(|_| true));
}

#[test]
fn it_is_held_until_the_day_that_the_clocks_showed() {
    let mut bench = Bench::new(1);
    run_ahead(&mut bench, true);
    let alert = send_after(&mut bench);
    for (days, state) in [(2, State::Queued), (3, State::Saved)] {
        run_in_days(&mut bench, days);
        assert_eq!(bench.alert(alert).state, state);
    }
    assert_eq!(bench.texts("0"), ["after"]);
}

#[test]
fn so_is_the_notice_to_a_phone_that_is_cut_off_meanwhile() {
    let mut bench = Bench::new(1);
    run_ahead(&mut bench, true);
    bench.worker().cut_off(vec!["0".into()], None).unwrap();
    (0..20).for_each(|_| bench.round(|_| true));
    run_in_days(&mut bench, 3);
    let last = bench.phones["0"].notices.last().and_then(|it| it.notice);
    assert_eq!(last, Some(lantern_notification::Notice::Removed));
}

#[test]
fn a_slow_clock_is_not_taken_for_erased_keys() {
    let mut bench = Bench::new(1);
    run_in_days(&mut bench, 3);
    SKIPPED_MS.set(0);
    bench.restart();
    let alert = bench.sent(to_all("after"));
    (0..4).for_each(|_| bench.worker().step(Vec::new()));
    let held = format!("{:?}", bench.alert(alert).held);
    assert!(held.contains("clock may be behind"), "{held}");
}

#[test]
fn nor_is_a_small_step_back_over_midnight() {
    let mut bench = Bench::new(1);
    let midnight_ms = now_ms().next_multiple_of(24 * HOUR_MS) + 24 * HOUR_MS;
    SKIPPED_MS.set(midnight_ms - now_ms());
    bench.restart();
    bench.round = (bench.local.directory.settings)
        .round_at(midnight_ms)
        .next();
    bench.round(|_| true);
    let alert = send_by(&mut bench, -HOUR, to_all("after"));
    let worker = work_by(&mut bench, -HOUR);
    let step_ms = midnight_ms as i64 - 1000 - worker.clock.wall_ms() as i64;
    worker.clock.misset(step_ms);
    let traffic = Traffic::new(0, 10_000, midnight_ms);
    let said = format!(
        "{:?} {:?}",
        worker.alert(alert).unwrap().held,
        worker.status(traffic).unwrap().problems
    );
    assert!(
        said.contains("clock may be behind") && !said.contains("erased"),
        "{said}"
    );
}

#[test]
fn a_pair_that_was_enrolled_by_a_fast_clock_is_not_held() {
    let mut bench = Bench::new(0);
    bench.round(|_| true);
    bench.enrolled_ms += 72 * HOUR_MS;
    let enrolment = bench.pair("0".into());
    bench.worker().enrol(vec![enrolment]).unwrap();
    send_after(&mut bench);
    assert_eq!(bench.texts("0"), ["after"]);
}
