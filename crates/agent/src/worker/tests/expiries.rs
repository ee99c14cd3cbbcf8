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
