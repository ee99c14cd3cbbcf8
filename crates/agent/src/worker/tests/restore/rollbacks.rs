//! What a store that has gone back must not do, and what it has lost.

use lantern_notification::MemberCode;

use super::*;

#[test]
fn no_posted_reply_is_taken_until_relays_have_said_whether_the_disk_went_back() {
    let mut bench = Bench::new(0);
    bench.put("ana", "", &[]);
    let slip = bench.invite("ana", false);
    let reply = bench.answer("stranger", &slip);
    let posted = [MemberCode::Reply(reply.parse().unwrap())];
    let path = bench.dir.path().join("agent.db");
    let snapshot = std::fs::read(&path).unwrap();
    let stamps = bench.worker().books.store.begin_stamps().unwrap();
    stamps.handle_all_heard();
    bench.worker().take_posted(&posted).unwrap();
    assert_eq!(bench.status().enrolled, 1);
    bench.worker().cut_off(vec!["ana".into()], None).unwrap();
    bench.worker().books.store.mark().unwrap();
    let stamp = stamps.seal();

    bench.worker = None;
    std::fs::write(&path, snapshot).unwrap();
    bench.restart();
    let stamps = bench.worker().books.store.begin_stamps().unwrap();
    assert!(bench.worker().take_posted(&posted).is_err());
    stamps.handle_stamp(&stamp);
    stamps.handle_all_heard();
    assert!(bench.worker().take_posted(&posted).is_err());
    bench.work();
    let review = bench.worker().review().unwrap().unwrap();
    assert_eq!((review.invitations_total, bench.status().enrolled), (1, 0));
}

#[test]
fn a_review_accounts_for_marks_that_are_ahead_if_relays_tell_of_them_before_it_ends() {
    let mut bench = Bench::new(1);
    let backup = bench.backup().unwrap();
    bench.worker().books.store.mark_days_ahead();
    let stamps = bench.worker().books.store.begin_stamps().unwrap();
    let earlier = stamps.seal();
    (0..100).for_each(|_| bench.worker().books.store.mark().unwrap());
    let later = stamps.seal();

    restore(&mut bench, &backup, None);
    let stamps = bench.worker().books.store.begin_stamps().unwrap();
    bench.worker().confirm(Decisions::default()).unwrap();
    // However crowded this machine is.
    *bench.worker().hearing.ends.as_mut().unwrap() += std::time::Duration::from_secs(3600);
    stamps.handle_stamp(&earlier);
    stamps.handle_all_heard();
    bench.work();
    let worker = bench.worker();
    assert!(!worker.hearing.is_ending_review(&worker.books) && !bench.status().needs_review);
    bench.worker().hearing.ends = None;
    bench.sent(to_all("hall"));
    bench.drain();
    assert_eq!(bench.phones_with("hall"), 1);

    stamps.handle_stamp(&later);
    bench.work();
    assert!(bench.status().needs_review);
}

#[test]
#[should_panic(expected = "open bug: restore-forgets-accepted")]
fn an_alert_that_was_accepted_after_the_backup_outlasts_the_disk() {
    let mut bench = Bench::new(1);
    bench.sent(to_all("before"));
    let backup = bench.backup().unwrap();
    bench.sent(to_all("after"));
    restore(&mut bench, &backup, None);
    let decisions = Decisions {
        other_alerts: Some(AlertDecision::Send),
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    bench.drain();
    assert_eq!(bench.phones_with("before"), 1);
    let has_come = bench.phones_with("after") == 1;
    assert!(has_come, "open bug: restore-forgets-accepted");
}

#[test]
fn the_last_column_is_not_dated_by_clocks_that_have_been_put_right() {
    let mut bench = Bench::new(1);
    let ahead_ms = now_ms() + 3_600_000;
    bench.worker().dispatch.last_column_ms = Some(ahead_ms);
    bench.sent(to_all("hall"));
    bench.drain();
    assert!(bench.status().last_column_ms.unwrap() < ahead_ms);
}
