//! A correction goes to those who may have the original, and the wrong text goes no further.

use rustix::io::Errno;

use super::steps::*;
use super::*;
use crate::store::bad_disk::BadDisk;
use crate::{AlertId, State};

/// Lets the receipts that have come settle who has an alert that has ended.
fn settle(bench: &mut Bench) {
    bench.worker().settle_doubts().unwrap();
}

#[test]
fn a_cancelled_alert_is_corrected_for_exactly_those_who_got_it() {
    let mut bench = Bench::in_short_runs(1200);
    let wrong = bench.sent(to_all("wrong"));
    (0..3).for_each(|_| bench.round(|_| true));
    let under_way = bench.offer(|_| true);
    assert!(bench.worker().cancel(wrong).unwrap().unsure);
    let right = bench.sent(correction(wrong, "right"));
    settle(&mut bench);
    let receipts = bench.publish(under_way);
    bench.receive(receipts);
    settle(&mut bench);
    bench.drain_after(right);
    assert!((1..1200).contains(&bench.phones_with("wrong")));
    for id in bench.phones.keys() {
        assert!(matches!(bench.texts(id)[..], [] | ["wrong", "right"]));
    }
    let status = bench.alert(wrong);
    assert_eq!((status.unsure, status.corrected_by), (false, Some(right)));
}

#[test]
fn a_stalled_shard_holds_up_a_correction_for_a_while_only() {
    let mut bench = Bench::in_short_runs(1200);
    let wrong = bench.sent(to_all("wrong"));
    let under_way = bench.offer(|_| true);
    let mut receipts = bench.publish(under_way);
    receipts.truncate(1);
    bench.receive(receipts);
    bench.worker().cancel(wrong).unwrap();
    let right = bench.sent(correction(wrong, "right"));
    for _ in 0..20 {
        settle(&mut bench);
        assert_eq!(bench.alert(right).state, State::Scheduled);
        let pages = bench.offer(|_| true);
        let mut receipts = bench.publish(pages);
        receipts.truncate(1);
        bench.receive(receipts);
    }
    settle(&mut bench);
    bench.work();
    let (status, original) = (bench.alert(right), bench.alert(wrong));
    assert_eq!(
        (status.state, status.recipients),
        (State::Queued, original.saved + original.may_have)
    );
    assert!((1..300).contains(&original.may_have));
    assert!(bench.phones_with("wrong") as u64 > original.saved);
    assert!(status.recipients >= bench.phones_with("wrong") as u64);
}

#[test]
fn after_a_crash_a_correction_misses_nobody_whose_receipt_was_lost() {
    let mut bench = Bench::in_short_runs(1200);
    let wrong = bench.sent(to_all("wrong"));
    let under_way = bench.offer(|_| true);
    bench.restart();
    bench.publish(under_way);
    bench.worker().cancel(wrong).unwrap();
    settle(&mut bench);
    assert_eq!(bench.alert(wrong).saved, 0);
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert!(bench.phones_with("wrong") > 0);
    assert!((bench.phones.keys()).all(|id| bench.texts(id).last() != Some(&"wrong")));
    // Those of the offer that was under way, and of the next, which was ready.
    assert!(bench.phones_with("right") <= 2 * bench.phones_with("wrong") + 100);
    assert!(bench.phones_with("right") < 600);
}

/// Cancels and corrects an alert, and checks that the same phones have both.
fn corrects_exactly(mut bench: Bench, wrong: AlertId) {
    bench.worker().cancel(wrong).unwrap();
    let right = bench.sent(correction(wrong, "right"));
    bench.drain_after(right);
    assert!((1..bench.phones.len() - 100).contains(&bench.phones_with("wrong")));
    for id in bench.phones.keys() {
        assert!(
            matches!(bench.texts(id)[..], [] | ["wrong", "right"]),
            "{id}"
        );
    }
}

#[test]
fn a_restart_or_a_change_of_phone_adds_nobody_to_a_correction() {
    for restarts in [true, false] {
        let mut bench = Bench::in_short_runs(1200);
        let wrong = bench.sent(to_all("wrong"));
        bench.round(|_| true);
        let under_way = bench.offer(|_| true);
        if restarts {
            bench.stop_and_start();
        } else {
            bench.worker().cut_off(vec!["1199".into()], None).unwrap();
        }
        bench.publish(under_way);
        corrects_exactly(bench, wrong);
    }
}

#[test]
fn a_series_of_corrections_is_urgent_in_order_and_known_by_its_first_alert() {
    let mut bench = Bench::new(3);
    let north = bench.sent(Draft {
        urgent: true,
        ..to_all("north")
    });
    bench.drain();
    let unsent = bench.sent(later(correction(north, "west"), 3_600_000));
    let south = bench.sent(correction(north, "south"));
    bench.drain();
    let east = bench.sent(correction(south, "east"));
    bench.drain();
    let status = bench.alert(unsent);
    assert_eq!(
        (status.state, status.correction),
        (State::Replaced, Some(south))
    );
    let last = bench.sent(correction(north, "stay"));
    bench.drain();
    assert_eq!(bench.alert(east).corrected_by, Some(last));
    assert_eq!(bench.texts("0"), ["north", "south", "east", "stay"]);
    for pair in bench.phones["0"].inbox.windows(2) {
        assert!(pair[1].urgent && pair[0].sent_ms < pair[1].sent_ms);
        assert_eq!(pair[1].corrects, Some(north));
    }
}

#[test]
fn an_alert_that_nobody_got_needs_no_correction() {
    let mut bench = Bench::new(20);
    let wrong = bench.sent(later(to_all("wrong"), 3_600_000));
    bench.worker().cancel(wrong).unwrap();
    let refusal = bench.send(correction(wrong, "right")).unwrap_err();
    assert!(refusal.to_string().contains("needs no correction"));
}

#[test]
fn correcting_a_queued_alert_stops_it_even_across_a_crash() {
    for crashes in [false, true] {
        let mut bench = Bench::new(1200);
        let wrong = bench.sent(to_all("wrong"));
        bench.round(|_| true);
        let reached = bench.phones_with("wrong");
        let preview = bench.preview(correction(wrong, "right")).unwrap();
        assert_eq!(preview.in_place as usize, 1200 - reached);
        let right = bench.sent(correction(wrong, "right"));
        if crashes {
            bench.restart();
        }
        bench.drain();
        assert_eq!(
            ["wrong", "right"].map(|it| bench.phones_with(it)),
            [reached, 1200]
        );
        assert_eq!(bench.alert(wrong).state, State::Replaced);
        let again = bench.send(correction(wrong, "again")).unwrap_err();
        assert!(again.to_string().contains(&right.to_string()));
    }
}

#[test]
fn a_scheduled_alerts_correction_goes_in_its_place_at_its_time() {
    let mut bench = Bench::new(3);
    bench.put("0", "", &["North"]);
    let wrong = bench.sent(later(to_group("North", "wrong"), SOON_MS));
    let right = bench.sent(correction(wrong, "right"));
    let (status, due_ms) = (bench.alert(right), bench.alert(wrong).send_ms);
    assert_eq!((status.send_ms, status.corrects), (due_ms, Some(wrong)));
    bench.put("1", "", &["North"]);
    bench.drain_after(right);
    assert_eq!(["wrong", "right"].map(|it| bench.phones_with(it)), [0, 2]);
    assert_eq!(bench.phones["1"].inbox[0].corrects, None);
}

#[test]
fn a_correction_for_a_few_neither_stops_an_open_alert_nor_reaches_the_rest() {
    let mut bench = Bench::new(3);
    let original = bench.sent(later(to_all("hall"), 3_600_000));
    let private = Draft {
        corrects: Some(original),
        ..to("0", "your hearing")
    };
    assert!(matches!(bench.send(private), Err(Error::Conflict(_))));
    assert_eq!(bench.alert(original).state, State::Scheduled);
}

#[test]
fn an_original_can_be_corrected_again_once_what_replaced_it_is_cancelled() {
    let mut bench = Bench::in_short_runs(1200);
    let wrong = bench.sent(to_all("wrong"));
    // So that it has reached more than one round of a correction can.
    (0..4).for_each(|_| bench.round(|_| true));
    let worse = bench.sent(correction(wrong, "worse"));
    bench.round(|_| true);
    bench.worker().cancel(worse).unwrap();
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert!((1..bench.phones_with("wrong")).contains(&bench.phones_with("worse")));
    for id in bench.phones.keys() {
        assert!(matches!(bench.texts(id)[..], [] | [_, .., "right"]), "{id}");
    }
}

#[test]
fn a_second_correction_reaches_those_who_have_only_the_first() {
    let mut bench = Bench::new(1200);
    let wrong = bench.sent(to_all("wrong"));
    bench.round(|_| true);
    bench.worker().cancel(wrong).unwrap();
    let worse = bench.sent(Draft {
        to: Audience::Everyone,
        ..correction(wrong, "worse")
    });
    bench.drain();
    let right = bench.sent(later(correction(wrong, "right"), SOON_MS));
    bench.restart();
    bench.drain_after(right);
    assert_eq!(
        (bench.phones_with("right"), bench.alert(worse).corrected_by),
        (1200, Some(right))
    );
}

#[test]
fn correcting_a_cancelled_correction_reaches_all_who_have_any_wrong_text() {
    let mut bench = Bench::new(1200);
    let wrong = bench.sent(to_all("wrong"));
    bench.drain();
    let unsent = bench.sent(correction(wrong, "unsent"));
    bench.worker().cancel(unsent).unwrap();
    assert_eq!(bench.alert(wrong).corrected_by, None);
    let worse = bench.sent(correction(wrong, "worse"));
    bench.round(|_| true);
    bench.worker().cancel(worse).unwrap();
    bench.worker().erase(&[wrong]).unwrap();
    let preview = bench.preview(correction(worse, "right")).unwrap();
    bench.sent(correction(worse, "right"));
    bench.drain();
    assert_eq!(
        (preview.recipients, bench.phones_with("right")),
        (1200, 1200)
    );
}

#[test]
fn a_correction_is_a_plain_alert_for_those_who_get_it_in_the_originals_place() {
    for (people, rounds) in [(3, 0), (1200, 1)] {
        let mut bench = Bench::new(people);
        let wrong = bench.sent(to_all("wrong"));
        (0..rounds).for_each(|_| bench.round(|_| true));
        bench.work();
        let worse = bench.sent(correction(wrong, "worse"));
        bench.restart();
        bench.drain();
        bench.sent(correction(worse, "right"));
        bench.drain();
        for phone in bench.phones.values() {
            let (first, rest) = phone.inbox.split_first().unwrap();
            assert!(first.corrects.is_none() && rest.last().unwrap().text == "right");
            assert!(rest.iter().all(|it| it.corrects == Some(first.id)));
        }
    }
}

#[test]
fn a_correction_marks_an_original_that_a_backup_sends_later() {
    for is_stopped in [true, false] {
        let mut bench = Bench::new(20);
        let (wrong, mut backup) = (bench.sent(to_all("wrong")), Vec::new());
        if is_stopped {
            bench.worker = None;
            let dir = bench.dir.path();
            let mut file = Agent::backup_folder(dir, &Lock::key(LOCK), dir).unwrap();
            std::io::copy(&mut file, &mut backup).unwrap();
        } else {
            backup = bench.backup().unwrap();
        }
        bench.restart();
        bench.sent(correction(wrong, "right"));
        bench.drain();
        (bench.worker, bench.dir) = (None, restore::restored(&backup, None).unwrap());
        bench.restart();
        let decisions = crate::Decisions {
            send: vec![wrong],
            ..Default::default()
        };
        bench.worker().confirm(decisions).unwrap();
        bench.drain();
        assert_eq!(bench.texts("0"), ["right", "wrong"]);
        assert_eq!(bench.unmarked("0"), ["right"]);
    }
}

#[test]
fn a_correction_can_do_without_the_expiry_of_what_it_stops() {
    for never_expires in [false, true] {
        let mut bench = Bench::new(1);
        let wrong = bench.sent(Draft {
            expires_in_ms: Some(60_000),
            ..to_all("wrong")
        });
        let right = bench.sent(Draft {
            never_expires,
            ..correction(wrong, "right")
        });
        assert_eq!(bench.alert(right).expires_ms.is_none(), never_expires);
    }
}

#[test]
fn nobody_cancels_or_corrects_a_version_that_she_has_not_seen() {
    let mut bench = Bench::new(2);
    let is_stale = |outcome: Result<(), Error>| matches!(outcome, Err(Error::Conflict(_)));
    let by_colleague = |bench: &mut Bench, mut submission: Submission| {
        submission.sent_by = Some("Bo".into());
        let accepted = bench.worker().accept(vec![submission]).remove(0);
        accepted.unwrap().alert
    };
    let first = bench.sent(later(to_all("first"), 3_600_000));
    let edited = by_colleague(&mut bench, Submission::edit(first, to_all("edited")));
    assert!(is_stale(bench.worker().cancel(first).map(drop)));
    let second = by_colleague(&mut bench, correction(edited, "second").into());
    assert!(is_stale(bench.worker().cancel(edited).map(drop)));
    bench.bring_forward(second);
    bench.drain_after(second);
    let third = by_colleague(&mut bench, correction(second, "third").into());
    let mine = |seen| Draft {
        seen,
        ..correction(second, "mine")
    };
    assert!(is_stale(bench.send(mine(None)).map(drop)));
    assert!(is_stale(bench.send(mine(Some(second))).map(drop)));
    assert_eq!(bench.alert(second).latest, Some(third));
    bench.sent(mine(Some(third)));
    assert!(is_stale(bench.send(mine(Some(third))).map(drop)));
}

#[test]
fn an_edit_that_she_says_she_has_not_seen_refuses_her_correction_though_her_login_made_it() {
    let mut bench = Bench::new(2);
    let seen = bench.sent(later(to("0", "yours"), 3_600_000));
    let edit = Submission::edit(seen, later(to_all("everyone's"), 0));
    bench.worker().accept(vec![edit]).remove(0).unwrap();
    bench.drain();
    let refusal = bench.send(Draft {
        seen: Some(seen),
        ..correction(seen, "private")
    });
    assert!(matches!(refusal, Err(Error::Conflict(_))));
}

#[test]
fn an_edit_that_gives_a_correction_its_own_audience_does_not_widen_the_originals() {
    let mut bench = Bench::new(2);
    let first = bench.sent(to("0", "yours"));
    bench.drain();
    let second = bench.sent(later(correction(first, "yours again"), 3_600_000));
    let edit = Submission::edit(second, later(to_all("everyone's"), 0));
    bench.worker().accept(vec![edit]).remove(0).unwrap();
    bench.drain();
    bench.sent(correction(first, "private"));
    bench.drain();
    assert_eq!(bench.texts("0").last(), Some(&"private"));
    assert_eq!(bench.texts("1"), ["everyone's"]);
}

#[test]
fn after_a_repair_an_alert_goes_again_to_those_for_whom_it_was_not_corrected() {
    let mut bench = Bench::new(2);
    let original = bench.sent(to_all("hall"));
    bench.drain();
    bench.sent(Draft {
        corrects: Some(original),
        ..to("0", "yard")
    });
    bench.drain();
    bench.phones.values_mut().for_each(|it| it.inbox.clear());
    bench.void_all_pages();
    bench.drain();
    assert_eq!([bench.texts("0"), bench.texts("1")], [["yard"], ["hall"]]);
    let it = bench.alert(original);
    assert_eq!((it.saved, it.recipients, it.may_have), (1, 1, 1));
    assert_eq!((it.state, it.uncorrected), (State::Saved, 1));
}

#[test]
fn after_a_repair_an_alert_is_not_saved_for_those_who_get_only_its_correction() {
    let mut bench = Bench::new(2);
    let original = bench.sent(to_all("hall"));
    bench.drain();
    bench.sent(correction(original, "yard"));
    bench.drain();
    bench.void_all_pages();
    bench.drain();
    let it = bench.alert(original);
    assert_eq!((it.saved, it.recipients, it.may_have), (0, 2, 2));
    assert_eq!((it.state, it.first_saved_ms), (State::Replaced, None));
}

#[test]
fn a_new_device_corrects_what_the_old_one_may_have_sent_before_the_handover() {
    let mut bench = Bench::new(2);
    let id = bench.sent(later(to_all("Monday"), 3_600_000));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    (bench.worker, bench.dir) = (None, restore::restored(&backup, Some(&device)).unwrap());
    bench.restart();
    let decisions = crate::Decisions {
        other_alerts: Some(crate::AlertDecision::Cancel),
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    settle(&mut bench);
    let preview = bench.preview(correction(id, "Tuesday")).unwrap();
    assert_eq!((bench.alert(id).may_have, preview.recipients), (2, 2));
}

#[test]
fn a_correction_misses_nobody_who_was_sent_the_original_while_the_disk_was_full() {
    for (is_scheduled, rounds_before) in [(false, 0), (true, 0), (true, 5)] {
        crate::books::clock::SKIPPED_MS.set(0);
        let mut bench = Bench::new(400);
        bench.round(|_| true);
        let wrong = bench.sent(later(to_all("wrong"), SOON_MS * u64::from(is_scheduled)));
        let full = BadDisk::new(bench.dir.path(), 0..u32::MAX, Errno::NOSPC);
        (0..rounds_before).for_each(|_| bench.round(|_| true));
        assert_eq!(bench.phones_with("wrong"), 0);
        bench.skip_to(wrong);
        while bench.phones_with("wrong") == 0 {
            bench.round(|_| true);
        }
        bench.worker = None;
        drop(full);
        bench.restart();
        bench.restart();
        bench.worker().cancel(wrong).unwrap();
        bench.sent(correction(wrong, "right"));
        bench.drain();
        assert!((bench.phones.keys()).all(|id| bench.texts(id).last() != Some(&"wrong")));
    }
}

/// "0" is cut off and "new" enrolled, and so many days after they are told, all pages are made void.
fn told_on_a_void_page(days: u64) -> Bench {
    let mut bench = Bench::new(2);
    bench.worker().cut_off(vec!["0".into()], None).unwrap();
    bench.put("new", "Name", &[]);
    bench.enrol("new", "new");
    bench.drain();
    assert_eq!(
        ["0", "1", "new"].map(|it| bench.notices(it).len()),
        [1, 0, 1]
    );
    let worker = bench.worker();
    let then_ms = now_ms() + days * backups::DAY_MS;
    crate::roster::told::age(
        (&worker.books.roster, &worker.books.store),
        then_ms,
        &worker.books.ratchet.floors,
    )
    .unwrap();
    bench.phones.values_mut().for_each(|it| it.notices.clear());
    bench.stop_and_start();
    bench.void_all_pages();
    bench.round(|_| true);
    bench.drain();
    bench
}

#[test]
fn a_phone_that_was_told_on_a_void_page_is_told_again() {
    use lantern_notification::Notice::{Enrolled, Removed};

    let bench = told_on_a_void_page(6);
    assert_eq!(bench.notices("0"), [(Removed, "")]);
    assert_eq!(bench.notices("new"), [(Enrolled, "Name")]);
    assert_eq!(bench.notices("1"), []);
}

/// On a rota, its round's page lacks the offer of an alert, and the leader has kept that.
fn kept_by_the_leader() -> (Bench, AlertId, Vec<Vec<u8>>) {
    let mut bench = Bench::new(1);
    let wrong = bench.sent(to_all("wrong"));
    let kept = bench.offer(|_| true);
    let receipts = bench.publish(vec![Vec::new(); 4]);
    bench.receive(receipts);
    (bench, wrong, kept)
}

#[test]
fn an_original_that_a_rotas_leader_publishes_late_is_known_for_corrected() {
    let (mut bench, wrong, kept) = kept_by_the_leader();
    bench.sent(correction(wrong, "right"));
    bench.drain();
    bench.round = bench.round.next();
    bench.publish(kept);
    assert_eq!(bench.texts("0"), ["right", "wrong"]);
    assert_eq!(bench.phones["0"].inbox[0].corrects, Some(wrong));
}

#[test]
fn a_cancelled_alert_that_a_rotas_leader_publishes_late_can_be_corrected() {
    let (mut bench, wrong, kept) = kept_by_the_leader();
    bench.worker().cancel(wrong).unwrap();
    bench.round = bench.round.next();
    bench.publish(kept);
    assert_eq!(bench.texts("0"), ["wrong"]);
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert_eq!(bench.texts("0"), ["wrong", "right"]);
}

/// Bo joins North after the backup, and only the lost copy knows.
#[test]
#[should_panic(expected = "open bug: other-copys-audience")]
fn a_correction_reaches_someone_whom_only_the_other_copy_had_in_the_audience() {
    let mut bench = Bench::new(2);
    bench.put("0", "Ana", &["North"]);
    let alert = bench.sent(later(to_group("North", "Monday"), SOON_MS));
    let backup = bench.backup().unwrap();
    bench.put("1", "Bo", &["North"]);
    bench.drain_after(alert);
    assert_eq!(bench.texts("1"), ["Monday"]);
    super::restore::restore(&mut bench, &backup, None);
    let decisions = crate::Decisions {
        cancel: vec![alert],
        ..Default::default()
    };
    bench.worker().confirm(decisions).unwrap();
    let right = bench.sent(correction(alert, "Tuesday"));
    bench.drain_after(right);
    assert_eq!(bench.unmarked("0"), ["Tuesday"]);
    assert_eq!(
        bench.unmarked("1"),
        ["Tuesday"],
        "open bug: other-copys-audience"
    );
}
