//! Work that the worker puts off: bulk columns, and long lists of merge fields.

use rand::RngExt;

use super::*;
use crate::Person;

/// Plays a round in which others fill every page. Returns how many real columns were offered.
fn crowded_round(bench: &mut Bench) -> usize {
    let mut offered = 0;
    bench.offer(|_| {
        offered += 1;
        false
    });
    let bytes = usize::from(LANES * bench.local.directory.settings.column_bytes);
    let pages = (0..4).map(|_| (0..bytes).map(|_| bench.rng.random()).collect());
    let pages = pages.collect();
    let receipts = bench.publish(pages);
    bench.receive(receipts);
    offered
}

#[test]
fn after_a_miss_what_was_packed_behind_it_shares_its_columns() {
    let mut bench = Bench::new(1);
    // The allowance of routine express alerts is used up first.
    for _ in 0..15 {
        bench.send(to("0", "express")).unwrap();
    }
    bench.drain();
    for _ in 0..LANES {
        bench.send(to("0", "a")).unwrap();
        bench.work();
    }
    let missed = bench.offer(|_| false);
    bench.send(to("0", "b")).unwrap();
    bench.work();
    let receipts = bench.publish(missed);
    bench.receive(receipts);
    let mut offered = 0;
    bench.round(|_| {
        offered += 1;
        true
    });
    assert_eq!(
        (offered, &bench.texts("0")[15..]),
        (2, &["a", "a", "a", "b"][..]),
        "two fit a column"
    );
}

#[test]
fn a_failed_round_holds_nothing_back() {
    let mut bench = Bench::new(600);
    bench.send(to_all("hall")).unwrap();
    bench.offer(|_| false);
    for _ in 0..2 {
        assert_eq!(crowded_round(&mut bench), 4 * usize::from(LANES));
    }
}

#[test]
fn merge_fields_are_tried_in_slices_and_nobody_is_skipped() {
    let mut bench = Bench::new(2_100);
    let named = |id: usize| Person {
        name: format!("Member {id}"),
        ..Person::with_id(id.to_string())
    };
    bench
        .worker()
        .upsert((0..2_099).map(named).map(steps::same).collect())
        .unwrap();
    let tried = |bench: &mut Bench| {
        let mut submission = Submission::from(Draft {
            merge: true,
            ..to_all("{{name}}")
        });
        for _ in 0..2 {
            assert!(!submission.is_ready());
            bench.worker().books.checker().try_ahead(&mut submission);
        }
        assert!(submission.is_ready());
        submission
    };
    let is_refused_for = |id: &str, bench: &mut Bench, submission: Submission| {
        let outcome = bench.worker().accept(vec![submission]).remove(0);
        matches!(outcome, Err(Error::Unmergeable(people)) if people.first[0].id == id)
    };
    let submission = tried(&mut bench);
    assert!(is_refused_for("2099", &mut bench, submission));

    bench
        .worker()
        .upsert(vec![steps::same(named(2_099))])
        .unwrap();
    let submission = tried(&mut bench);
    let preview = bench.preview(submission).unwrap();
    assert_eq!(
        (preview.sample.as_str(), preview.text_bytes),
        ("Member 0", 11)
    );

    let submission = tried(&mut bench);
    let latecomer = bench.pair("late".into());
    bench.worker().enrol(vec![latecomer]).unwrap();
    assert!(is_refused_for("late", &mut bench, submission));
}
