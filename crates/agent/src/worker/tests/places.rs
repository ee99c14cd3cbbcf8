//! Who gets what first.

use rand::RngExt;
use serde_json::json;

use super::merged::{having, merged};
use super::steps::*;
use super::*;
use crate::Change;

#[test]
fn an_alert_keeps_its_place_when_her_value_is_mended() {
    let mut bench = Bench::with_settings(1, |it| it.express_per_minute = 0);
    bench
        .worker()
        .upsert(vec![having(0, "Flat", "3B")])
        .unwrap();
    for start in ["{{Flat}}", "p1", "p2", "p3", "p4"] {
        let words = (0..100).map(|_| format!(" {:x}", bench.rng.random::<u64>()));
        let text = format!("{start}{}", String::from_iter(words));
        bench.sent(merged(to_all(&text)));
    }
    bench.round(|_| true);
    assert!(bench.texts("0").is_empty());
    let mended = vec![Change::Put(having(0, "Flat", "3C"))];
    bench.import(mended, json!([{"take_new": true}])).unwrap();
    bench.drain();
    let starts = Vec::from_iter(bench.texts("0").into_iter().map(|it| &it[..2]));
    assert_eq!(starts, ["3C", "p1", "p2", "p3", "p4"]);
}

#[test]
fn a_new_phone_gets_her_alert_ahead_of_later_ones_for_her_neighbours() {
    let mut bench = Bench::with_settings(40, |it| it.express_per_minute = 0);
    let first = bench.sent(to("0", "first"));
    let others = Audience::People((1..40).map(|it| it.to_string()).collect());
    let text = String::from_iter((0..150).map(|_| format!(" {:x}", bench.rng.random::<u64>())));
    bench.sent(Draft {
        to: others,
        ..to_all(&text)
    });
    bench.work();
    bench.enrol("0", "new");
    while bench.alert(first).saved == 0 {
        bench.round(|_| true);
    }
    assert_eq!(
        (bench.texts("new"), bench.phones_with(&text)),
        (vec!["first"], 0)
    );
}

#[test]
fn a_correction_goes_first_to_those_who_have_the_wrong_text() {
    let mut bench = Bench::in_short_runs(1_200);
    let wrong = bench.sent(merged(to_all("wrong {{id}}")));
    while bench.alert(wrong).saved == 0 {
        bench.round(|_| true);
    }
    let right = bench.sent(merged(correction(wrong, "right {{id}}")));
    while bench.alert(right).saved == 0 {
        bench.round(|_| true);
    }
    let it = bench.alert(wrong);
    assert!(
        it.uncorrected < it.saved,
        "{} of {}",
        it.uncorrected,
        it.saved
    );
    assert_eq!(it.corrected_by, Some(right));
}

#[test]
fn an_alert_is_not_corrected_by_what_none_of_its_readers_has() {
    let mut bench = Bench::new(2);
    let wrong = bench.sent(to("0", "wrong"));
    bench.drain();
    bench.sent(Draft {
        corrects: Some(wrong),
        ..to("1", "right")
    });
    bench.drain();
    assert_eq!(bench.alert(wrong).corrected_by, None);
}

#[test]
fn a_new_phone_gets_nothing_that_was_saved_before_it_even_after_a_crash() {
    let mut bench = Bench::new(1);
    let invitation = bench.invite("0", false);
    let alert = bench.sent(to("0", "for the old phone"));
    let pages = bench.offer(|_| true);
    for receipt in bench.publish(pages) {
        bench.worker().hear(Notice::Receipt(receipt));
    }
    bench.worker().settle().unwrap();
    assert_eq!(bench.alert(alert).saved, 1);
    let reply = bench.answer("new", &invitation);
    bench.accept(&reply);
    bench.restart();
    bench.sent(to("0", "later"));
    bench.drain();
    assert_eq!(bench.texts("new"), ["later"]);
}
