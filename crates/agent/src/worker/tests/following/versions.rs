//! Whom a desk's next version reaches, whatever has become of the earlier ones.

use super::*;
use crate::books::clock::SKIPPED_MS;

fn for_north() -> Rule {
    Rule {
        group: Some("North".into()),
        ..Rule::default()
    }
}

/// Her correction of her newest copy, for everyone.
fn widen(bench: &mut Bench, wait_ms: u64) -> AlertId {
    let corrects = Some(bench.copies()[0].alert);
    bench.sent(steps::later(
        Draft {
            corrects,
            ..to_all("hers")
        },
        wait_ms,
    ))
}

/// So long passes, with no receipt.
fn sleep(bench: &mut Bench, ms: u64) {
    SKIPPED_MS.set(SKIPPED_MS.get() + ms);
    bench.round = bench
        .local
        .directory
        .settings
        .round_at(now_ms() + SKIPPED_MS.get());
    bench.work();
}

#[test]
fn a_desks_text_reaches_a_member_whatever_either_calls_her_language() {
    for (theirs, hers) in [("es", "Spanish"), ("Español", "es-MX"), ("Greek", "el")] {
        let mut bench = bench(3, Rule::default());
        let mut her = person(2, 3, "North");
        her.fields.values_mut().for_each(|it| *it = hers.into());
        bench.worker().upsert(vec![steps::same(her)]).unwrap();
        let mut heard = bench.written(0, 0);
        heard.variants[0].values = vec![theirs.into()];
        bench.read(heard);
        bench.drain();
        assert_eq!(
            [bench.texts("0"), bench.texts("2")],
            [["en 0.0"], ["es 0.0"]]
        );
    }
}

#[test]
fn an_exact_name_wins_and_no_fault_in_the_languages_stops_a_warning() {
    let mut bench = bench(3, Rule::default());
    let blank = Person::with_id("2".into());
    bench.worker().upsert(vec![steps::same(blank)]).unwrap();
    let texts = [
        ("es", "by code"),
        ("English", " "),
        ("", "staff"),
        ("Spanish", "first"),
        ("spanish", "second"),
    ];
    let variants = texts.map(|(value, text)| Variant {
        values: vec![value.into()],
        text: text.into(),
    });
    bench.read(Heard {
        variants: variants.into(),
        ..bench.written(0, 0)
    });
    bench.drain();
    assert_eq!(
        ["0", "1", "2"].map(|it| bench.texts(it)),
        [["en 0.0"], ["first"], ["en 0.0"]]
    );
}

#[test]
fn a_desks_correction_reaches_those_whom_her_own_added_or_was_to_add() {
    for wait_ms in [0, 600 * MINUTE_MS] {
        let mut bench = bench(3, for_north());
        bench.reads(0, 0);
        bench.drain();
        let hers = widen(&mut bench, wait_ms);
        bench.drain();
        bench.reads(0, 1);
        bench.drain();
        assert!(!bench.alert(hers).state.is_open());
        assert_eq!([bench.unmarked("0"), bench.unmarked("2")], [["en 0.1"]; 2]);
        bench.reads(0, 2);
        bench.drain();
        assert_eq!(bench.unmarked("2"), ["en 0.2"]);
    }
}

#[test]
fn it_reaches_them_and_nobody_else_whichever_versions_she_has_erased() {
    for erased in [0..1, 1..2, 0..2] {
        let mut bench = bench(3, for_north());
        bench.reads(0, 0);
        bench.drain();
        let ids = [bench.copies()[0].alert, widen(&mut bench, 0)];
        bench.drain();
        bench.worker().erase(&ids[erased]).unwrap();
        bench.put("newcomer", "", &["North"]);
        bench.enrol("newcomer", "newcomer");
        bench.restart();
        bench.catch_up();
        for version in 1..3 {
            bench.reads(0, version);
            bench.drain();
            let right = format!("en 0.{version}");
            assert_eq!([bench.unmarked("0"), bench.unmarked("2")], [[&right]; 2]);
        }
        assert!(bench.texts("newcomer").is_empty());
    }
}

#[test]
fn she_cannot_correct_her_copy_without_having_seen_the_desks_correction() {
    let mut bench = bench(1, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    let first = bench.copies()[0].alert;
    bench.reads(0, 1);
    bench.drain();
    let refused = bench.send(steps::correction(first, "hers"));
    assert!(matches!(refused, Err(Error::Conflict(it)) if it.contains("since been corrected")));
}

#[test]
fn an_alert_does_not_stand_once_the_desk_has_corrected_it_briefly() {
    for is_late in [true, false] {
        SKIPPED_MS.set(0);
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        bench.drain();
        let expires_ms = Some(if is_late {
            now_ms() - 1
        } else {
            now_ms() + 60 * MINUTE_MS
        });
        bench.read(Heard {
            expires_ms,
            ..bench.written(0, 1)
        });
        sleep(&mut bench, 120 * MINUTE_MS);
        bench.drain();
        assert_eq!(bench.unmarked("0"), ["en 0.1"]);
        assert_eq!(bench.phones["0"].inbox[1].expires_ms, expires_ms);
        // No text stands now.
        bench.read(Heard {
            expires_ms,
            ..bench.written(0, 2)
        });
        assert_eq!(bench.following().recent[0].fate, Fate::Expired);
    }
}

#[test]
fn once_every_copy_has_expired_unsent_a_correction_is_judged_as_a_new_alert() {
    for (kind, shown) in [(Kind::Safety, &["en 0.2"][..]), (Kind::Vote, &[])] {
        SKIPPED_MS.set(0);
        let mut bench = bench(
            1,
            Rule {
                kinds: vec![Kind::Safety],
                ..Rule::default()
            },
        );
        let expires_ms = Some(now_ms() + 60 * MINUTE_MS);
        (0..2).for_each(|it| {
            bench.read(Heard {
                expires_ms,
                ..bench.written(0, it)
            })
        });
        sleep(&mut bench, 120 * MINUTE_MS);
        bench.drain();
        assert_eq!(bench.copies()[0].state, State::Expired);
        bench.read(Heard {
            kind,
            ..bench.written(0, 2)
        });
        bench.drain();
        assert_eq!(bench.texts("0"), shown);
    }
}

#[test]
fn the_correction_of_a_copy_that_she_cancelled_waits_and_goes_if_she_approves() {
    for erases in [false, true] {
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        let copy = bench.copies()[0].alert;
        bench.worker().cancel(copy).unwrap();
        bench.drain();
        bench.worker().erase(&[copy][..erases.into()]).unwrap();
        bench.reads(0, 1);
        bench.drain();
        assert_eq!(bench.holds(), [("en 0.1".into(), Some(Hold::Dropped))]);
        bench.decide(0, 1, true).unwrap();
        bench.drain();
        assert_eq!(bench.texts("0"), ["en 0.1"]);
    }
}

#[test]
fn her_correction_of_a_copy_that_never_went_is_in_one_series_with_the_later_copy() {
    let mut bench = bench(3, for_north());
    bench.reads(0, 0);
    let first = bench.copies()[0].alert;
    bench.worker().cancel(first).unwrap();
    bench.drain();
    bench.reads(0, 1);
    bench.decide(0, 1, true).unwrap();
    bench.drain();
    let hers = Draft {
        corrects: Some(first),
        seen: Some(bench.copies()[0].alert),
        ..to_all("hers")
    };
    bench.sent(hers);
    bench.drain();
    assert_eq!([bench.unmarked("0"), bench.unmarked("2")], [["hers"]; 2]);
    bench.reads(0, 2);
    bench.drain();
    assert_eq!([bench.unmarked("0"), bench.unmarked("2")], [["en 0.2"]; 2]);
}

#[test]
fn a_drop_outlasts_the_text_that_she_dropped() {
    let mut bench = bench(
        1,
        Rule {
            per_hour: 1,
            ..Rule::default()
        },
    );
    bench.worker().books.profile.preferences.erase_after_days = Some(1);
    (0..2).for_each(|alert| bench.reads(alert, 0));
    bench.decide(1, 0, false).unwrap();
    bench.drain();
    for days in [2, 40] {
        sleep(&mut bench, days * 24 * 60 * MINUTE_MS);
        bench.catch_up();
        assert!(bench.following().recent.is_empty());
        let rows = bench
            .worker()
            .books
            .store
            .plain_rows(Table::FollowingAlerts)
            .concat();
        assert!(!rows.windows(6).any(|it| it == b"en 1.0"));
    }
    bench.reads(1, 1);
    assert_eq!(bench.holds(), [("en 1.1".into(), Some(Hold::Dropped))]);
}

#[test]
fn an_agent_that_wakes_or_starts_offers_no_copy_until_it_knows_whether_the_desk_is_revoked() {
    for (restarts, is_revoked) in [(false, true), (true, true), (false, false), (true, false)] {
        SKIPPED_MS.set(0);
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        match restarts {
            true => bench.restart(),
            false => sleep(&mut bench, 70_000),
        }
        let pages = bench.offer(|_| true);
        let receipts = bench.publish(pages);
        assert!(bench.texts("0").is_empty());
        let mut next = bench.local.directory.successor(Round(1));
        if is_revoked {
            next.organizers[1].card = Identity::generate(&mut bench.rng).card();
        }
        let device = next.organizers[1].card.signing;
        bench.publish_directory(next);
        bench.receive(receipts);
        bench.drain();
        assert_eq!(bench.texts("0").is_empty(), is_revoked);
        // It was not she who cancelled that copy.
        bench.read(Heard {
            device,
            ..bench.written(0, 1)
        });
        bench.catch_up();
        bench.drain();
        assert_eq!(bench.unmarked("0"), ["en 0.1"]);
    }
}

#[test]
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
    assert!(bench.texts("0").is_empty());
    bench.restart();
    bench.reads(1, 0);
    bench.read(Heard {
        published_ms: now_ms() + 600 * MINUTE_MS,
        ..bench.written(2, 0)
    });
    bench.catch_up();
    bench.drain();
    assert_eq!(bench.texts("0"), ["en 2.0"]);
    assert_eq!(
        bench.holds(),
        ["en 0.0", "en 1.0"].map(|it| (it.into(), Some(Hold::Review)))
    );
}

#[test]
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
    assert_eq!(bench.unmarked("0"), ["en 0.1"]);
}

#[test]
fn a_desks_correction_takes_the_place_of_hers_that_a_restore_has_lost() {
    let mut bench = bench(1, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    let backup = bench.backup().unwrap();
    // The desk wrote its correction a second after the alert, and her agent has yet to read it.
    sleep(&mut bench, MINUTE_MS);
    widen(&mut bench, 0);
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["hers"]);

    restore(&mut bench, &backup, None);
    bench.reads(0, 1);
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.catch_up();
    bench.drain();
    assert!(bench.texts("0").contains(&"en 0.1"));
    assert_eq!(bench.unmarked("0"), ["en 0.1"]);
}

#[test]
fn a_correction_reaches_those_who_had_a_copy_only_before_a_restore() {
    let mut bench = bench(1, for_north());
    for id in ["one", "other"] {
        bench.put(id, "", &["North"]);
        bench.enrol(id, id);
    }
    let backup = bench.backup().unwrap();
    bench.reads(0, 0);
    bench.drain();
    assert_eq!(bench.unmarked("other"), ["en 0.0"]);

    restore(&mut bench, &backup, None);
    bench.reads(0, 0);
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.catch_up();
    // So the copy that is made again misses her, as it would if it were cancelled on its way.
    bench.put("other", "", &["South"]);
    bench.decide(0, 0, true).unwrap();
    bench.drain();
    bench.put("other", "", &["North"]);
    bench.reads(0, 1);
    bench.drain();
    assert_eq!(bench.unmarked("one"), ["en 0.1"]);
    assert_eq!(bench.unmarked("other"), ["en 0.1"]);
}

fn restore_and_read(bench: &mut Bench, backup: &[u8], versions: &[u16]) {
    restore(bench, backup, None);
    versions.iter().for_each(|it| bench.reads(0, *it));
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.catch_up();
    bench.drain();
}

#[test]
fn a_correction_that_is_copied_again_in_another_language_keeps_what_phones_know_it_by() {
    let mut bench = bench(3, Rule::default());
    bench.reads(0, 0);
    bench.drain();
    let backup = bench.backup().unwrap();
    let mut her = person(0, 3, "North");
    her.fields = person(1, 3, "North").fields;
    bench.worker().upsert(vec![steps::same(her)]).unwrap();
    bench.reads(0, 1);
    bench.drain();

    restore_and_read(&mut bench, &backup, &[1]);
    assert_eq!(bench.texts("0"), ["en 0.0", "es 0.1", "en 0.1"]);
    let [first, again] = [1, 2].map(|nth| {
        let it = &bench.phones["0"].inbox[nth];
        assert!(matches!(
            it.passing,
            lantern_notification::Passing::PassedOn(_)
        ));
        (it.id, it.revision.unwrap() as u8)
    });
    assert_eq!(first, again);
}

#[test]
fn her_lost_correction_of_the_desks_newest_text_stands_when_that_is_copied_again() {
    for has_copy_gone in [true, false] {
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        bench.drain();
        let backup = bench.backup().unwrap();
        bench.reads(0, 1);
        has_copy_gone.then(|| bench.drain());
        widen(&mut bench, 0);
        bench.drain();
        assert_eq!(bench.texts("0").contains(&"en 0.1"), has_copy_gone);

        restore_and_read(&mut bench, &backup, &[1]);
        assert!(bench.texts("0").contains(&"en 0.1"));
        assert_eq!(bench.unmarked("0"), ["hers"]);
        sleep(&mut bench, MINUTE_MS);
        restore_and_read(&mut bench, &backup, &[2, 1]);
        assert_eq!(bench.unmarked("0"), ["en 0.2"]);
    }
}

#[test]
fn a_restored_agent_passes_on_no_earlier_correction_while_a_later_may_lie_unread() {
    for approves in [false, true] {
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        bench.drain();
        let backup = bench.backup().unwrap();
        bench.reads(0, 2);
        bench.drain();

        restore(&mut bench, &backup, None);
        bench.worker().follower.is_current = Some(false);
        bench.worker().confirm(Decisions::default()).unwrap();
        bench.round(|_| true);
        bench.read(Heard {
            published_ms: now_ms() - 20_000,
            ..bench.written(0, 1)
        });
        if approves {
            bench.decide(0, 1, true).unwrap();
        }
        bench.drain();
        bench.reads(0, 2);
        bench.catch_up();
        bench.drain();
        // Phones drop the last as a repeat, and so keep its lower revision.
        assert_eq!(bench.texts("0"), ["en 0.0", "en 0.2", "en 0.2"]);
    }
}

#[test]
#[should_panic(expected = "open bug: restore-forgets-her-drop")]
fn a_correction_of_what_she_cancelled_after_the_backup_does_not_go() {
    let mut bench = bench(1, Rule::default());
    let backup = bench.backup().unwrap();
    bench.reads(0, 0);
    let copy = bench.copies()[0].alert;
    bench.worker().cancel(copy).unwrap();
    bench.drain();
    assert!(bench.texts("0").is_empty());

    restore_and_read(&mut bench, &backup, &[1, 0]);
    assert!(
        bench.texts("0").is_empty(),
        "open bug: restore-forgets-her-drop"
    );
}

#[test]
fn an_agent_that_was_paused_offers_no_copy_of_a_desk_that_was_revoked_meanwhile() {
    for is_revoked in [false, true] {
        let mut bench = bench(1, Rule::default());
        bench.reads(0, 0);
        let mut next = bench.local.directory.successor(Round(1));
        if is_revoked {
            next.organizers[1].card = Identity::generate(&mut bench.rng).card();
        }
        // The links have the version that an invite names before they answer it, and the worker may not.
        let mut known = bench.worker().books.listing.directories.clone();
        let signed = next.clone().sign(&bench.local.federation).unwrap();
        known.add(signed).unwrap();
        assert_eq!(bench.offered_after(8_000, &known), 0);
        bench.publish_directory(next);
        assert_eq!(bench.offered_after(0, &known), usize::from(!is_revoked));
    }
}
