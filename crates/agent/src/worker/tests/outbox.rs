use rand::RngExt;

use super::*;
use crate::{AlertId, AlertsQuery, MAX_TEXT_BYTES, Refusal, State};

#[test]
fn whatever_is_missed_goes_again_and_saved_means_readable() {
    let mut bench = Bench::new(120);
    let text: String = (0..300)
        .map(|_| bench.rng.random_range('a'..='я'))
        .collect();
    let alert = bench.send(to_all(&text)).unwrap().alert;
    let (mut rng, mut saved) = (StdRng::seed_from_u64(2), Vec::new());
    while bench.worker().alert(alert).unwrap().state == State::Queued {
        match rng.random_ratio(1, 5) {
            true => drop(bench.offer(|_| false)),
            false => bench.round(|_| rng.random_bool(0.6)),
        }
        while let Ok(Event::Saved { people, .. }) = bench.events.try_recv() {
            assert!(
                people
                    .iter()
                    .all(|id| bench.texts(id).contains(&text.as_str()))
            );
            saved.extend(people);
        }
    }
    saved.sort();
    assert!(saved.iter().eq(bench.phones.keys()));
    let status = bench.worker().alert(alert).unwrap();
    assert_eq!((status.state, status.saved), (State::Saved, 120));
}

#[test]
fn a_replaced_or_moved_column_is_not_saved() {
    let tamperings: [fn(&mut Vec<Vec<u8>>); 2] = [
        |pages| pages.iter_mut().flatten().for_each(|byte| *byte ^= 1),
        |pages| pages.chunks_mut(2).for_each(|shard| shard.swap(0, 1)),
    ];
    for tamper in tamperings {
        let mut bench = Bench::new(8);
        let alert = bench.send(to_all("hall")).unwrap().alert;
        let mut pages = bench.offer(|_| true);
        tamper(&mut pages);
        let receipts = bench.publish(pages);
        bench.receive(receipts);
        assert_eq!(bench.worker().alert(alert).unwrap().saved, 0);
        bench.drain();
        assert_eq!(bench.phones_with("hall"), 8);
    }
}

#[test]
fn a_run_is_not_saved_across_a_page_with_fakes_or_with_no_receipt() {
    for (has_fakes, saved) in [(Some(false), 1), (Some(true), 0), (None, 0)] {
        let mut bench = Bench::new(1);
        let text = String::from_iter((0..200).map(|_| bench.rng.random_range('!'..='z')));
        let alert = bench.send(to("0", &text)).unwrap().alert;
        let first = bench.offer_in([1, 1], |_| true);
        let receipts = bench.publish(first);
        bench.receive(receipts);
        let between = bench.publish(Vec::new()).into_iter();
        let second = bench.offer_in([1, 1], |_| true);
        let heard = between.filter_map(|it| has_fakes.map(|has_fakes| Outcome { has_fakes, ..it }));
        let receipts = heard.chain(bench.publish(second)).collect();
        bench.receive(receipts);
        assert_eq!(bench.worker().alert(alert).unwrap().saved, saved);
        assert_eq!(bench.phones_with(&text), 1);
        bench.drain();
        assert_eq!(bench.worker().alert(alert).unwrap().saved, 1);
    }
}

#[test]
fn a_page_that_names_the_wrong_directory_saves_nothing() {
    let mut bench = Bench::new(1);
    let mut next = bench
        .local
        .directory
        .successor(Round(bench.round.0 + 100_000));
    next.organizers[0].card = Identity::generate(&mut bench.rng).card();
    let next = next.sign(&bench.local.federation).unwrap();
    bench.worker().hear(Notice::Directory(next));
    let alert = bench.send(to("0", "hall")).unwrap().alert;
    for (directory, saved) in [(2, 0), (3, 0), (1, 1)] {
        let pages = bench.offer(|_| true);
        let receipts = bench.publish(pages).into_iter();
        bench.receive(
            receipts
                .map(|receipt| Outcome {
                    directory,
                    ..receipt
                })
                .collect(),
        );
        assert_eq!(bench.worker().alert(alert).unwrap().saved, saved);
    }
}

#[test]
fn a_crash_between_offer_and_receipt_loses_nothing() {
    for published in [true, false] {
        let mut bench = Bench::new(40);
        let alert = bench.send(to_all("hall")).unwrap().alert;
        let pages = bench.offer(|_| published);
        bench.restart();
        let receipts = bench.publish(pages);
        bench.receive(receipts);
        bench.drain();
        assert_eq!(bench.phones_with("hall"), 40);
        assert!(
            bench
                .phones
                .values()
                .flat_map(|phone| &phone.inbox)
                .all(|it| it.id == alert)
        );
    }
}

#[test]
fn written_progress_is_not_sent_again() {
    let mut bench = Bench::in_short_runs(400);
    let alert = bench.send(to_all("hall")).unwrap().alert;
    (0..2).for_each(|_| bench.round(|_| true));
    let saved = bench.worker().alert(alert).unwrap().saved;
    assert!((1..400).contains(&saved));
    let done: Vec<String> = bench
        .phones
        .keys()
        .filter(|id| !bench.texts(id).is_empty())
        .cloned()
        .collect();
    bench.worker().flush();
    bench.restart();
    assert_eq!(bench.worker().alert(alert).unwrap().saved, saved);
    bench.drain();
    assert_eq!(bench.phones_with("hall"), 400);
    assert!(done.iter().all(|id| bench.texts(id).len() == 1));
}

#[test]
fn one_key_sends_once_even_across_a_restart() {
    let mut bench = Bench::new(1);
    let keyed = |text| Draft {
        key: Some("k".into()),
        ..to("0", text)
    };
    let both = bench.worker().accept(vec![keyed("hall"), keyed("hall")]);
    let first = both[0].clone().unwrap();
    assert_eq!(
        *both[1].as_ref().unwrap(),
        Accepted {
            repeat: true,
            ..first.clone()
        }
    );
    bench.restart();
    assert_eq!(
        bench.send(keyed("hall")).unwrap(),
        Accepted {
            repeat: true,
            ..first
        }
    );
    assert!(matches!(bench.send(keyed("park")), Err(Error::KeyReused)));
    bench.drain();
    assert_eq!(bench.texts("0"), ["hall"]);
}

#[test]
fn past_its_bound_the_outbox_refuses_all_but_express_alerts_and_drops_nothing() {
    let mut bench = Bench::new(50);
    bench.worker().books.options.outbox_bound = 100;
    let outcomes = bench.worker().accept(["a", "b", "c"].map(to_all).to_vec());
    assert!(outcomes[0].is_ok() && outcomes[1].is_ok());
    let full = Refusal::OutboxFull {
        queued: 100,
        bound: 100,
    };
    assert!(matches!(&outcomes[2], Err(Error::Refused(refusal)) if *refusal == full));
    let lone = (0..200).map(|_| Draft {
        urgent: true,
        ..to("0", "lone")
    });
    let taken = bench
        .worker()
        .accept(lone.collect())
        .iter()
        .flatten()
        .count();
    assert_eq!(
        taken,
        bench.local.directory.settings.express_per_minute as usize
    );
    bench.drain();
    assert_eq!(
        ["a", "b", "c"].map(|text| bench.phones_with(text)),
        [50, 50, 0]
    );
    assert!(bench.send(to_all("c")).is_ok());
}

#[test]
fn cancelling_stops_all_that_is_not_yet_offered() {
    let mut bench = Bench::in_short_runs(400);
    let alert = bench.send(to_all("wrong")).unwrap().alert;
    bench.send(to_all("right")).unwrap();
    let pages = bench.offer(|_| true);
    bench.work();
    assert_eq!(
        bench.worker().cancel(alert).unwrap().state,
        State::Cancelled
    );
    let receipts = bench.publish(pages);
    let reached = bench.phones_with("wrong");
    bench.receive(receipts);
    bench.drain();
    assert!((1..400).contains(&reached));
    assert_eq!(
        [bench.phones_with("wrong"), bench.phones_with("right")],
        [reached, 400]
    );
    assert_eq!(bench.worker().alert(alert).unwrap().saved, reached as u64);
}

#[test]
fn alerts_start_and_expire_at_their_times() {
    let mut bench = Bench::new(1);
    let (soon_ms, later_ms) = (Some(now_ms() + 300), Some(now_ms() + 3_600_000));
    let drafts = vec![
        Draft {
            send_ms: soon_ms,
            ..to("0", "soon")
        },
        Draft {
            send_ms: later_ms,
            ..to("0", "later")
        },
        Draft {
            expires_ms: soon_ms,
            ..to("0", "stale")
        },
    ];
    assert!(bench.worker().accept(drafts).iter().all(Result::is_ok));
    bench.restart();
    bench.work();
    std::thread::sleep(Duration::from_millis(301));
    (0..3).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.texts("0"), ["soon"]);
    let listed = bench
        .worker()
        .alerts(&AlertsQuery::default())
        .unwrap()
        .alerts;
    let states: Vec<State> = listed.iter().map(|alert| alert.state).collect();
    assert_eq!(states, [State::Expired, State::Scheduled, State::Saved]);
}

#[test]
fn a_correction_reaches_the_first_alerts_recipients_alone() {
    let mut bench = Bench::new(2);
    let first = bench.send(to_all("at 6")).unwrap().alert;
    bench.drain();
    let newcomer = bench.pair("new".into());
    bench.worker().enrol(vec![newcomer]).unwrap();
    let correction = Draft {
        to: Audience::RecipientsOf(first),
        corrects: Some(first),
        ..to_all("at 7")
    };
    bench.send(correction).unwrap();
    bench.drain();
    assert_eq!(
        (bench.phones_with("at 7"), bench.texts("new").len()),
        (2, 0)
    );
    assert!(
        bench.phones["0"]
            .inbox
            .iter()
            .any(|alert| alert.corrects == Some(first))
    );
}

#[test]
fn a_bad_draft_is_an_error_and_spares_its_neighbours() {
    let mut bench = Bench::new(1);
    let bad = [
        Draft::default(),
        to("0", " "),
        to("nobody", "hall"),
        to("0", &"x".repeat(MAX_TEXT_BYTES + 1)),
        Draft {
            to: Audience::Group("none".into()),
            ..to_all("hall")
        },
        Draft {
            to: Audience::People(Vec::new()),
            ..to_all("hall")
        },
        Draft {
            expires_ms: Some(1),
            ..to_all("hall")
        },
        Draft {
            send_ms: Some(u64::MAX),
            ..to_all("hall")
        },
        Draft {
            corrects: Some(AlertId(1)),
            ..to_all("hall")
        },
        Draft {
            key: Some("k".repeat(129)),
            ..to_all("hall")
        },
        Draft {
            merge: true,
            ..to_all("{{floor}}")
        },
    ];
    let longest = "x".repeat(MAX_TEXT_BYTES);
    let mut outcomes = bench
        .worker()
        .accept(bad.into_iter().chain([to("0", &longest)]).collect());
    assert!(outcomes.pop().unwrap().is_ok());
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    bench.drain();
    assert_eq!(bench.texts("0"), [longest]);
}

#[test]
fn a_full_disk_refuses_new_alerts_while_accepted_ones_go_on() {
    let mut bench = Bench::new(20);
    bench.send(to_all("early")).unwrap();
    bench.worker().books.store.limit_pages(1);
    let big = vec![to("0", &"x".repeat(MAX_TEXT_BYTES)); 20];
    let outcomes = bench.worker().accept(big.clone());
    assert!(
        outcomes
            .iter()
            .all(|it| matches!(it, Err(Error::Refused(Refusal::DiskFull))))
    );
    bench.drain();
    assert_eq!(
        (bench.phones_with("early"), bench.texts("0").len()),
        (20, 1)
    );
    bench.worker().books.store.limit_pages(1_000_000);
    assert!(bench.worker().accept(big).iter().all(Result::is_ok));
}

#[test]
fn the_estimate_is_near_the_time_taken() {
    let mut bench = Bench::new(800);
    let preview = bench.preview(to_all("hall")).unwrap();
    assert_eq!(
        (
            preview.recipients,
            preview.text_bytes,
            bench.worker().books.outbox.counts.queued
        ),
        (800, 4, 0)
    );
    bench.send(to_all("hall")).unwrap();
    let settings = bench.local.directory.settings.clone();
    bench.drain();
    let taken_ms = bench.pages as f64 * f64::from(settings.round_ms);
    assert!(
        (0.75..1.25).contains(&(preview.estimated_ms.unwrap() as f64 / taken_ms)),
        "{preview:?}"
    );
}
