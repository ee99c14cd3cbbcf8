//! Alerts to a few people, in the midst of everything else.

use lantern_notification::Kind;
use rand::distr::{Alphanumeric, SampleString};

use super::*;

#[test]
fn express_and_then_urgent_alerts_pass_the_backlog() {
    let mut bench = Bench::in_short_runs(600);
    let bulk = bench.send(to_all("bulk")).unwrap().alert;
    bench.round(|_| true);
    bench
        .send(Draft {
            urgent: true,
            ..to_all("urgent")
        })
        .unwrap();
    bench.work();
    bench.send(to("7", "lone")).unwrap();
    let before = bench.worker().alert(bulk).unwrap().saved;
    let pages = bench.offer_in([1; 2], |_| true);
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    assert!(bench.texts("7").contains(&"lone"));
    bench.round(|_| true);
    assert!(bench.phones_with("urgent") > 0);
    assert_eq!(bench.worker().alert(bulk).unwrap().saved, before);
    bench.drain();
    assert_eq!(
        [bench.phones_with("bulk"), bench.phones_with("urgent")],
        [600, 600]
    );
}

#[test]
fn an_express_alert_does_not_wait_out_a_round_that_left_no_page() {
    let mut bench = Bench::new(1);
    bench.send(to("0", "lone")).unwrap();
    for _ in 0..1024 {
        assert!(!bench.offer(|_| true).concat().is_empty());
        clock::SKIPPED_MS.set(clock::SKIPPED_MS.get() + 2000);
        let worker = bench.worker();
        worker.dispatch.sender.handle_time(worker.books.clock.now());
    }
    bench.drain();
    assert_eq!(bench.texts("0"), ["lone"]);
}

#[test]
fn an_express_alert_is_saved_by_a_receipt_that_comes_after_its_copy_has_gone() {
    let mut bench = Bench::new(1);
    let alert = bench.send(to("0", "lone")).unwrap().alert;
    let pages = bench.offer(|_| true);
    let late = bench.publish(pages);
    bench.offer(|_| false);
    bench.receive(late);
    assert_eq!(bench.worker().alert(alert).unwrap().saved, 1);
    assert!(bench.offer(|_| true).concat().is_empty());
}

#[test]
fn a_long_express_alert_gets_through_with_no_bulk_signing() {
    let mut bench = Bench::new(600);
    bench.gets_signers = false;
    let bulk = bench.send(to_all("bulk")).unwrap().alert;
    let text = Alphanumeric.sample_string(&mut bench.rng, 3000);
    bench.send(to("7", &text)).unwrap();
    bench.round(|_| false);
    bench.worker().cancel(bulk).unwrap();
    // It takes 14 columns.
    (0..14_u16.div_ceil(LANES)).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.texts("7"), [text]);
}

#[test]
fn in_a_mailing_only_urgent_alerts_and_other_kinds_go_express() {
    let mut bench = Bench::new(50);
    let mut drafts = Vec::from_iter((0..50).map(|id| to(&id.to_string(), "yours")));
    drafts[20].urgent = true;
    drafts[30].kind = Some(Kind::Eviction);
    let mut outcomes = bench.worker().accept(Submission::all(drafts).collect());
    outcomes.push(bench.send(to("0", "by itself")));
    let mut is_express = |nth: &usize| {
        let id = outcomes[*nth].as_ref().unwrap().alert;
        bench.worker().alert(id).unwrap().express
    };
    assert_eq!(
        Vec::from_iter((0..51).filter(&mut is_express)),
        [20, 30, 50]
    );
}

#[test]
fn an_agent_that_may_have_been_resumed_offers_nothing_that_it_signed_before() {
    for (paused_ms, is_kept) in [(2000, true), (60_000, false)] {
        let mut bench = Bench::new(1);
        bench.send(to("0", "lone")).unwrap();
        bench.work();
        let (settings, round) = (bench.local.directory.settings.clone(), bench.round.next());
        let worker = bench.worker();
        let mut now = worker.books.clock.now();
        worker.dispatch.sender.handle_time(now);
        now.unix_ms += paused_ms;
        worker.dispatch.sender.handle_time(now);
        let take = |shard| {
            (worker.dispatch.handoff).take((shard, round), whole_turn(), settings.column_bytes)
        };
        assert_eq!(settings.all_shards().find_map(take).is_some(), is_kept);
        bench.drain();
        assert_eq!(bench.texts("0"), ["lone"]);
    }
}

#[test]
fn the_status_counts_published_columns_of_alerts_before_anyone_is_saved() {
    let mut bench = Bench::new(1);
    let counted = |bench: &mut Bench| {
        let status = bench.status();
        (status.columns_saved, status.last_column_ms)
    };
    bench.round(|_| true);
    let text = Alphanumeric.sample_string(&mut rand::rng(), 2_000);
    let alert = bench.sent(to("0", &text));
    bench.round(|_| false);
    assert_eq!(counted(&mut bench), (0, None));

    for columns in 1..=2 {
        let pages = bench.offer_in([1; 2], |_| true);
        let receipts = bench.publish(pages);
        let round_ms = (bench.local.directory.settings).round_start_ms(receipts[0].round);
        if columns == 2 {
            bench.worker().cancel(alert).unwrap();
        }
        bench.receive(receipts);
        assert_eq!(counted(&mut bench), (columns, Some(round_ms)));
    }
    let at_the_end = counted(&mut bench);
    bench.round(|_| true);
    assert_eq!(counted(&mut bench), at_the_end);
    assert_eq!(bench.alert(alert).saved, 0);
}
