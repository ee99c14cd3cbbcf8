//! Several alerts expire together.

use super::*;
use crate::Concern;
use crate::books::clock::SKIPPED_MS;
use crate::duties::deadlines::DEADLINE_SLICE;

const HOUR_MS: u64 = 3_600_000;

fn letter() -> Draft {
    Draft {
        expires_in_ms: Some(HOUR_MS),
        ..to("0", "a letter")
    }
}

#[test]
fn a_mailing_that_expires_is_taken_from_the_sender_a_slice_at_a_time() {
    let mut bench = Bench::new(1);
    let accepted = bench.worker().accept(vec![letter(); DEADLINE_SLICE + 10]);
    let ids = Vec::from_iter(accepted.into_iter().map(|it| it.unwrap().alert));
    let left = |bench: &mut Bench| {
        let sender = &bench.worker().dispatch.sender;
        ids.iter()
            .filter_map(|id| sender.forecast(*id, now_ms()))
            .count()
    };
    SKIPPED_MS.set(2 * HOUR_MS);
    bench.worker().meet_deadlines().unwrap();
    assert_eq!(left(&mut bench), 10);
    bench.worker().meet_deadlines().unwrap();
    assert_eq!(left(&mut bench), 0);
}

#[test]
fn cancelling_one_expired_alert_does_not_end_the_warning_about_another() {
    let mut bench = Bench::new(1);
    let [_, last] = [(); 2].map(|()| bench.sent(letter()));
    SKIPPED_MS.set(2 * HOUR_MS);
    let clock = &mut bench.worker().books.clock;
    clock.handle_receipt(clock.wall_ms());
    bench.work();
    bench.worker().cancel(last).unwrap();
    assert!(bench.warning(Concern::Expired).is_some());
}

fn offered_after(bench: &mut Bench, pause_ms: u64) -> usize {
    let known = bench.worker().books.listing.directories.clone();
    bench.offered_after(pause_ms, &known)
}

#[test]
fn an_alert_that_expires_during_a_pause_is_not_offered_after_it() {
    for (pause_ms, offered) in [(HOUR_MS - 60_000, 1), (HOUR_MS + 8_000, 0)] {
        let mut bench = Bench::new(1);
        bench.sent(letter());
        bench.work();
        assert_eq!(offered_after(&mut bench, pause_ms), offered);
    }
}

#[test]
fn an_alert_that_has_ended_holds_back_no_other_when_its_expiry_comes() {
    let mut bench = Bench::new(1);
    let first = bench.sent(letter());
    bench.sent(to("0", "Leave"));
    bench.work();
    bench.worker().cancel(first).unwrap();
    SKIPPED_MS.set(2 * HOUR_MS);
    bench.worker().books.clock.read();
    bench.work();
    assert_eq!(offered_after(&mut bench, 0), 1);
}

#[test]
fn offers_wait_for_a_mailing_to_be_taken_out_only_if_that_began_late() {
    for is_late in [false, true] {
        let mut bench = Bench::new(1);
        let expiry_ms = now_ms() + HOUR_MS;
        let letter = Draft {
            expires_ms: Some(expiry_ms),
            ..to("0", "a letter")
        };
        bench.worker().accept(vec![letter; 3 * DEADLINE_SLICE + 10]);
        let (it, known) = (bench.worker.as_mut().unwrap(), &bench.local.directory);
        let step_ms = u64::from(known.settings.round_ms) * 2 / 3;
        it.dispatch
            .sign(&mut it.books, Priority::Express, 1)
            .unwrap();
        let wait_ms = expiry_ms + 8_000 * u64::from(is_late) - it.books.clock.wall_ms();
        it.books.clock.advance(wait_ms);
        for is_last in [false, false, false, true] {
            it.meet_deadlines().unwrap();
            it.dispatch
                .sign(&mut it.books, Priority::Express, 1)
                .unwrap();
            it.books.clock.advance(step_ms);
            let (known, now_ms) = (&it.books.listing.directories, it.books.clock.wall_ms());
            assert_eq!(
                it.dispatch.handoff.is_stale(known, now_ms),
                is_late && !is_last
            );
        }
    }
}
