//! The open bugs of passing on.

use super::*;

#[test]
#[should_panic(expected = "open bug: languages-by-name")]
fn a_desks_text_for_es_reaches_a_member_who_reads_spanish() {
    let mut bench = bench(2, Rule::default());
    let mut heard = bench.written(0, 0);
    heard.variants[0].values = vec!["es".into()];
    bench.read(heard);
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 0.0"]);
    assert_eq!(bench.texts("1"), ["es 0.0"], "open bug: languages-by-name");
}

#[test]
#[should_panic(expected = "open bug: expired-correction-leaves-text")]
fn an_alert_does_not_stand_once_the_desk_has_corrected_it_briefly() {
    let mut bench = bench(1, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["en 0.0"]);
    bench.read(Heard {
        expires_ms: Some(now_ms() - 1),
        ..bench.written(0, 1)
    });
    bench.drain();
    assert!(
        !bench.unmarked("0").contains(&"en 0.0"),
        "open bug: expired-correction-leaves-text"
    );
}

#[test]
#[should_panic(expected = "open bug: restore-passes-on-cancelled")]
fn a_copy_that_she_cancelled_after_the_backup_stays_cancelled() {
    let mut bench = bench(1, Rule::default());
    let backup = bench.backup().unwrap();
    bench.reads(0, 0);
    let copy = bench.copies()[0].alert;
    bench.worker().cancel(copy).unwrap();
    bench.drain();
    assert!(bench.texts("0").is_empty());

    restore(&mut bench, &backup, None);
    bench.reads(0, 0);
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.catch_up();
    bench.drain();
    assert!(
        bench.texts("0").is_empty(),
        "open bug: restore-passes-on-cancelled"
    );
}

#[test]
#[should_panic(expected = "open bug: restore-misses-other-kind")]
fn a_correction_of_another_kind_follows_an_alert_that_went_after_the_backup() {
    let rule = Rule {
        kinds: vec![Kind::Safety],
        ..Rule::default()
    };
    let mut bench = bench(1, rule);
    let backup = bench.backup().unwrap();
    bench.reads(0, 0);
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["en 0.0"]);

    restore(&mut bench, &backup, None);
    // A backlog's newest pages are read first.
    bench.read(Heard {
        kind: Kind::Vote,
        ..bench.written(0, 1)
    });
    bench.reads(0, 0);
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.catch_up();
    bench.drain();
    assert_eq!(
        bench.unmarked("0"),
        ["en 0.1"],
        "open bug: restore-misses-other-kind"
    );
}
