//! Edits and corrections keep an alert's stem, and the last written is right, whichever store sends it.

use rand::RngExt;

use super::restore::restored;
use super::steps::*;
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertDecision, AlertId, Decisions, Kind, State};

const HOUR_MS: u64 = 3_600_000;
const CLOCK_ERRORS_MS: [i64; 5] = [0, 600_000, -600_000, 86_400_000, -86_400_000];

/// Switches to the other folder, and sends all that a review lists.
fn switch(bench: &mut Bench, other: &mut TempDir) {
    bench.worker().flush();
    bench.worker = None;
    std::mem::swap(&mut bench.dir, other);
    bench.restart();
    if bench.worker().review().unwrap().is_some() {
        let decisions = Decisions {
            other_alerts: Some(AlertDecision::Send),
            ..Decisions::default()
        };
        bench.worker().confirm(decisions).unwrap();
    }
}

/// The bench plays rounds faster than real time. So the clock catches up, and then two minutes pass with no receipt.
fn pass_time_offline(bench: &mut Bench) {
    let settings = bench.local.directory.settings.clone();
    let wall_ms = bench.worker().books.clock.wall_ms();
    let then_ms = wall_ms.max(settings.round_start_ms(bench.round)) + 120_000;
    SKIPPED_MS.set(SKIPPED_MS.get() + then_ms - wall_ms);
    bench.round = settings.round_at(then_ms);
}

fn pass_time(bench: &mut Bench) {
    pass_time_offline(bench);
    let clock = &mut bench.worker().books.clock;
    clock.handle_receipt(clock.wall_ms());
}

/// The machine's clock is wrong by so much while she writes, and is set right afterwards.
fn written_by_clock(bench: &mut Bench, ahead_ms: i64, it: Submission) -> Result<AlertId, Error> {
    let worker = bench.worker();
    worker.books.clock.misset(ahead_ms);
    Ok(worker.accept(vec![it]).remove(0)?.alert)
}

fn edited(bench: &mut Bench, id: AlertId, draft: Draft) -> Result<AlertId, Error> {
    written_by_clock(bench, 0, Submission::edit(id, draft))
}

#[test]
fn in_any_life_of_two_stores_that_revise_one_alert_the_last_written_text_alone_stands() {
    for seed in super::life::seeds("0..60") {
        SKIPPED_MS.set(0);
        let (mut bench, mut rng) = (Bench::new(3), StdRng::seed_from_u64(seed));
        let first = bench.sent(later(to_all("0"), HOUR_MS * rng.random_range(0..2)));
        let mut other = restored(&bench.backup().unwrap(), None).unwrap();
        let mut newest = [first; 2];
        for step in 1..14 {
            match rng.random() {
                true => pass_time(&mut bench),
                false => pass_time_offline(&mut bench),
            }
            let (id, text) = (newest[0], step.to_string());
            let ahead_ms = CLOCK_ERRORS_MS[rng.random_range(0..CLOCK_ERRORS_MS.len())];
            let mut write = |it| written_by_clock(&mut bench, ahead_ms, it).unwrap_or(id);
            match rng.random_range(0..6) {
                0 | 1 => {
                    switch(&mut bench, &mut other);
                    newest.reverse();
                }
                2 => newest[0] = write(Submission::edit(id, to_all(&text))),
                3 => newest[0] = write(correction(id, &text).into()),
                4 => bench.round(|_| true),
                _ => bench.drain_after(id),
            }
        }
        for id in newest {
            pass_time_offline(&mut bench);
            // Its time may have yet to follow the clock.
            bench.work();
            bench.drain_after(id);
            switch(&mut bench, &mut other);
        }
        for id in bench.phones.keys() {
            let last = bench
                .texts(id)
                .into_iter()
                .max_by_key(|it| it.parse::<u32>().unwrap());
            assert_eq!(bench.unmarked(id), [last.unwrap()], "seed {seed}");
        }
    }
}

#[test]
fn a_revision_rises_although_the_clock_has_gone_back() {
    SKIPPED_MS.set(HOUR_MS);
    let mut bench = Bench::new(1);
    let wrong = bench.sent(to_all("wrong"));
    bench.drain();
    SKIPPED_MS.set(0);
    bench.stop_and_start();
    bench.sent(correction(wrong, "right"));
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["right"]);
}

#[test]
fn a_revision_shows_neither_when_a_text_was_written_nor_whether_it_was_edited_or_scheduled() {
    let mut bench = Bench::new(1);
    let mut last = bench.sent(to_all("first"));
    for _ in 0..40 {
        bench.sent(to_all("at once"));
        let stopped = bench.sent(to_all("stopped"));
        bench.sent(correction(stopped, "in its place"));
        bench.sent(later(to_all("scheduled"), HOUR_MS));
        let draft = bench.sent(later(to_all("draft"), HOUR_MS));
        last = edited(&mut bench, draft, to_all("edited")).unwrap();
    }
    bench.drain_after(last);
    for text in ["at once", "in its place", "scheduled", "edited"] {
        let theirs = bench.phones["0"].inbox.iter().filter(|it| it.text == text);
        let revisions = HashSet::<_>::from_iter(theirs.map(|it| {
            assert_eq!(it.corrects, None);
            it.revision.expect("each has a revision")
        }));
        let (least, most) = (revisions.iter().min(), revisions.iter().max());
        assert_eq!(revisions.len(), 40, "{text}");
        // Chance fails this once in 10^10 runs.
        assert!(most.unwrap() - least.unwrap() > 1 << 47, "{text}");
    }
}

#[test]
fn a_correction_outranks_what_another_store_has_sent_whatever_either_clock_said() {
    let errors = CLOCK_ERRORS_MS;
    for (first_ms, second_ms) in errors.into_iter().flat_map(|a| errors.map(|b| (a, b))) {
        for has_receipts in [false, true] {
            let mut bench = Bench::new(1);
            let first = bench.sent(to_all("first"));
            bench.drain();
            let mut other = restored(&bench.backup().unwrap(), None).unwrap();
            bench.stop_and_start();
            for (ahead_ms, text) in [(first_ms, "seen"), (second_ms, "last")] {
                match has_receipts {
                    true => pass_time(&mut bench),
                    false => pass_time_offline(&mut bench),
                }
                let id = written_by_clock(&mut bench, ahead_ms, correction(first, text).into());
                bench.round(|_| true);
                bench.drain_after(id.unwrap());
                let case = (first_ms, second_ms, has_receipts);
                assert_eq!(bench.unmarked("0"), [text], "{case:?}");
                switch(&mut bench, &mut other);
            }
        }
    }
}

#[test]
fn a_fast_clock_leaves_no_trace_in_later_versions_or_in_a_backup() {
    let mut bench = Bench::new(1);
    let mut id = bench.sent(Draft {
        send_ms: Some(now_ms() + 48 * HOUR_MS),
        ..to_all("first")
    });
    for text in ["second", "third"] {
        let edit = Submission::edit(id, to_all(text));
        id = written_by_clock(&mut bench, 86_400_000, edit).unwrap();
    }
    let mut other = restored(&bench.backup().unwrap(), None).unwrap();
    pass_time(&mut bench);
    let fourth = edited(&mut bench, id, to_all("fourth")).unwrap();
    bench.drain_after(fourth);
    switch(&mut bench, &mut other);
    bench.drain_after(id);
    assert_eq!(bench.unmarked("0"), ["fourth"]);
    pass_time(&mut bench);
    bench.sent(correction(id, "fifth"));
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["fifth"]);
}

#[test]
fn no_two_versions_share_an_id_and_a_repeated_edit_makes_none() {
    let mut bench = Bench::new(1);
    let mut ids = vec![bench.sent(later(to_all("0"), HOUR_MS))];
    for step in 1..600 {
        let (old, draft) = (ids[step - 1], to_all(&(step % 2).to_string()));
        ids.push(edited(&mut bench, old, draft.clone()).unwrap());
        assert_eq!(edited(&mut bench, old, draft).unwrap(), ids[step]);
    }
    assert!(ids.iter().all(|it| it.stem() == ids[0].stem()));
    assert_eq!(HashSet::<_>::from_iter(&ids).len(), ids.len());
}

#[test]
fn an_alert_is_corrected_only_once_a_correction_is_saved_for_someone() {
    let mut bench = Bench::new(5);
    let wrong = bench.sent(to_all("wrong"));
    bench.drain();
    let stands = |bench: &mut Bench| {
        let it = bench.alert(wrong);
        (it.correction, it.corrected_by, it.last_word, it.uncorrected)
    };
    assert_eq!(stands(&mut bench), (None, None, wrong, 0));
    let first = bench.sent(correction(wrong, "first"));
    assert_eq!(stands(&mut bench), (Some(first), None, first, 5));
    let second = bench.sent(correction(first, "second"));
    assert_eq!(stands(&mut bench), (Some(second), None, second, 5));
    bench.worker().cancel(second).unwrap();
    assert_eq!(stands(&mut bench), (None, None, wrong, 5));
    assert_eq!(bench.alert(first).corrected_by, None);

    let right = bench.sent(correction(wrong, "right"));
    bench.drain();
    assert_eq!(stands(&mut bench), (Some(right), Some(right), right, 0));
    let unsent = bench.sent(correction(wrong, "unsent"));
    bench.worker().cancel(unsent).unwrap();
    assert_eq!(stands(&mut bench), (Some(right), Some(right), right, 0));
}

#[test]
fn a_correction_starts_from_the_last_word_that_the_same_people_have() {
    let mut bench = Bench::new(2);
    let first = bench.sent(to_all("first"));
    bench.drain();
    let second = bench.sent(Draft {
        kind: Some(Kind::Vote),
        ..correction(first, "second")
    });
    bench.drain();
    let private = Draft {
        corrects: Some(second),
        kind: Some(Kind::Eviction),
        ..to("0", "yours")
    };
    assert_eq!(bench.preview(private.clone()).unwrap().uncorrected, 1);
    let private = bench.sent(private);
    bench.drain();
    let status = bench.alert(first);
    assert_eq!(
        (status.to_correct, status.last_word),
        (Some(second), private)
    );
    let third = bench.sent(correction(first, "third"));
    assert_eq!(bench.alert(third).kind, Kind::Vote);

    let hers = bench.sent(later(to("0", "hers"), HOUR_MS));
    bench.sent(Draft {
        corrects: Some(hers),
        ..to_all("everyone's")
    });
    assert_eq!(bench.alert(hers).to_correct, None);
}

#[test]
fn an_edit_that_comes_too_late_is_refused_and_as_a_correction_marks_the_text() {
    let mut bench = Bench::new(2);
    let wrong = bench.sent(later(to("0", "wrong"), SOON_MS));
    bench.drain_after(wrong);
    let refusal = edited(&mut bench, wrong, to_all("right"));
    assert!(matches!(refusal, Err(Error::Conflict(_))));
    assert_eq!(bench.alert(wrong).state, State::Saved);
    bench.sent(Draft {
        corrects: Some(wrong),
        ..to_all("right")
    });
    bench.drain();
    assert_eq!([bench.unmarked("0"), bench.unmarked("1")], [["right"]; 2]);
}

/// The backup knows nothing of the draft, and her phone has only what went in its place.
#[test]
fn a_keyed_draft_that_is_handed_in_again_after_a_restore_stays_corrected() {
    for wait_ms in [0, HOUR_MS] {
        let mut bench = Bench::new(1);
        let mut other = restored(&bench.backup().unwrap(), None).unwrap();
        let draft = keyed("key", later(to_all("wrong"), wait_ms));
        let wrong = bench.sent(draft.clone());
        let right = match wait_ms {
            0 => bench.sent(correction(wrong, "right")),
            _ => edited(&mut bench, wrong, to_all("right")).unwrap(),
        };
        bench.drain_after(right);
        pass_time(&mut bench);
        switch(&mut bench, &mut other);
        assert_eq!(bench.sent(draft), wrong);
        bench.drain_after(wrong);
        assert_eq!(bench.texts("0"), ["right", "wrong"]);
        assert_eq!(bench.unmarked("0"), ["right"]);
    }
}

/// The restored store cannot tell it from a new correction, and her phone has only what went in its place.
#[test]
fn so_does_a_keyed_correction() {
    let mut bench = Bench::new(1);
    let first = bench.sent(to_all("first"));
    bench.drain();
    let mut other = restored(&bench.backup().unwrap(), None).unwrap();
    let draft = keyed("key", correction(first, "wrong"));
    let wrong = bench.sent(draft.clone());
    bench.sent(correction(wrong, "right"));
    bench.drain();
    switch(&mut bench, &mut other);
    pass_time(&mut bench);
    assert_eq!(bench.sent(draft), wrong);
    bench.drain();
    assert_eq!(bench.texts("0"), ["first", "right", "wrong"]);
    assert_eq!(bench.unmarked("0"), ["right"]);
}

#[test]
fn so_does_each_of_a_whole_thread_that_a_script_hands_in_again() {
    for mut bench in [Bench::new(3), Bench::light(3, 2)] {
        let mut other = restored(&bench.backup().unwrap(), None).unwrap();
        let script = |bench: &mut Bench, waits: bool| {
            let mut last = bench.sent(keyed("first", to_all("first")));
            for text in ["a", "b", "c", "d"] {
                last = bench.sent(keyed(text, correction(last, text)));
                waits.then(|| bench.drain());
            }
            last
        };
        pass_time(&mut bench);
        let last = script(&mut bench, false);
        bench.sent(correction(last, "right"));
        bench.drain();
        switch(&mut bench, &mut other);
        pass_time(&mut bench);
        script(&mut bench, true);
        assert_eq!(bench.texts("2"), ["right", "a", "b", "c", "d"]);
        assert_eq!(bench.unmarked("2"), ["right"]);
    }
}

/// A script hands in an alert and its correction for North again after a restore, and Bo has joined North.
/// Returns what his phone does not mark, which should be the later correction for all.
fn after_a_repeat_for_a_newcomer(is_in_backup: bool, is_dated: bool) -> Vec<String> {
    let mut bench = Bench::new(2);
    bench.put("0", "Ana", &["North"]);
    let (earlier, original) = (bench.backup().unwrap(), keyed("first", to_all("first")));
    let first = bench.sent(original.clone());
    bench.drain();
    let backup = if is_in_backup {
        bench.backup().unwrap()
    } else {
        earlier
    };
    let mut other = restored(&backup, None).unwrap();
    pass_time(&mut bench);
    let draft = Draft {
        to: Audience::Group("North".into()),
        written_ms: is_dated.then(|| bench.worker().books.clock.wall_ms()),
        ..keyed("key", correction(first, "north"))
    };
    let north = bench.sent(draft.clone());
    bench.sent(Draft {
        to: Audience::Everyone,
        ..correction(north, "all")
    });
    bench.drain();
    let outranks = |id: &str| bench.phones[id].inbox.last().unwrap().outranks.clone();
    assert_eq!(["0", "1"].map(outranks), [vec![north.tag()], Vec::new()]);
    switch(&mut bench, &mut other);
    pass_time(&mut bench);
    bench.put("1", "Bo", &["North"]);
    bench.sent(original);
    bench.drain();
    match bench.send(draft) {
        Err(Error::Conflict(why)) => assert!(!is_dated && why.contains("written_ms")),
        outcome => assert!(is_dated && outcome.is_ok()),
    }
    bench.drain();
    assert_eq!(bench.unmarked("0"), ["all"]);
    bench.unmarked("1").into_iter().map(String::from).collect()
}

#[test]
fn nobody_is_told_of_a_correction_that_was_not_for_her_and_a_repeat_does_not_bring_it_to_her() {
    assert_eq!(after_a_repeat_for_a_newcomer(true, false), ["all"]);
    assert_eq!(after_a_repeat_for_a_newcomer(true, true), ["all"]);
}

#[test]
fn nor_does_a_repeat_of_a_thread_that_the_backup_knows_nothing_of() {
    assert_eq!(after_a_repeat_for_a_newcomer(false, false), ["all"]);
    assert_eq!(after_a_repeat_for_a_newcomer(false, true), ["all"]);
}

#[test]
fn a_dated_correction_beats_what_a_restore_forgot_and_is_refused_if_a_later_one_is_known() {
    let mut bench = Bench::new(1);
    let mut other = restored(&bench.backup().unwrap(), None).unwrap();
    let original = keyed("first", to_all("first"));
    let first = bench.sent(original.clone());
    pass_time(&mut bench);
    let earlier_ms = bench.worker().books.clock.wall_ms();
    bench.sent(correction(first, "forgotten"));
    bench.drain();
    switch(&mut bench, &mut other);
    bench.sent(original);
    bench.drain();
    pass_time(&mut bench);
    let dated = |text, written_ms| Draft {
        corrects: Some(first),
        written_ms: Some(written_ms),
        ..keyed(text, to("0", text))
    };
    let now_ms = bench.worker().books.clock.wall_ms();
    bench.sent(dated("new", now_ms));
    bench.drain();
    assert!(matches!(
        bench.send(dated("old", earlier_ms)),
        Err(Error::Conflict(_))
    ));
    assert!(matches!(
        bench.send(dated("seconds", now_ms / 1000)),
        Err(Error::Invalid(_))
    ));
    assert_eq!(bench.unmarked("0"), ["new"]);
}

#[test]
fn only_keyed_versions_soon_after_an_upgrade_are_untagged() {
    use crate::outbox::revision::{Upgraded, last_byte};
    let mut bench = Bench::new(0);
    let store = &bench.worker().books.store;
    let byte = |drawn: u64, is_keyed, days: u64| {
        last_byte(store, AlertId(drawn << 16), is_keyed, days * 24 * HOUR_MS).unwrap()
    };
    assert_eq!([byte(7, true, 0), byte(0, true, 0)], [7, 1]);
    store.put(0, &Upgraded(0)).unwrap();
    assert_eq!(
        [byte(7, true, 30), byte(7, false, 30), byte(7, true, 31)],
        [0, 7, 7]
    );
}

#[test]
fn a_scheduled_correction_does_not_outrank_one_that_was_written_after_it() {
    let mut bench = Bench::new(2);
    let first = bench.sent(to_all("Monday"));
    bench.drain();
    let second = bench.sent(later(correction(first, "Tuesday"), HOUR_MS));
    let third = bench.sent(Draft {
        corrects: Some(first),
        ..keyed("key", later(to("0", "Wednesday"), 2 * HOUR_MS))
    });
    bench.skip_to(second);
    (0..10).for_each(|_| bench.round(|_| true));
    bench.drain_after(third);
    assert_eq!(bench.unmarked("0"), ["Wednesday"]);
    assert_eq!(bench.unmarked("1"), ["Tuesday"]);
}

#[test]
fn a_correction_for_others_takes_no_scheduled_alert_from_someone_between_phones() {
    let mut bench = Bench::new(2);
    let first = bench.sent(later(to_all("Monday"), HOUR_MS));
    bench.worker().cut_off(vec!["1".into()], None).unwrap();
    let refusal = bench.send(Draft {
        corrects: Some(first),
        ..to("0", "Tuesday")
    });
    assert!(matches!(refusal, Err(Error::Conflict(_))));
    bench.enrol("1", "new");
    bench.drain_after(first);
    assert_eq!(bench.texts("new"), ["Monday"]);
}

/// "Tuesday" for both starts while the newer "Wednesday" is only queued for one. Returns the newer.
fn start_an_older_correction(bench: &mut Bench, first: AlertId, is_edited: bool) -> AlertId {
    let tuesday = Draft {
        corrects: Some(first),
        ..to_all("Tuesday")
    };
    let older = bench.sent(later(tuesday, HOUR_MS));
    let newer = bench.sent(Draft {
        corrects: Some(first),
        ..keyed("key", to("0", "Wednesday"))
    });
    match is_edited {
        true => _ = edited(bench, older, later(to_all("Tuesday"), 0)).unwrap(),
        false => bench.skip_to(older),
    }
    pass_time(bench);
    bench.work();
    assert_eq!(bench.alert(older).state, State::Queued);
    newer
}

#[test]
fn a_scheduled_correction_goes_to_someone_whose_newer_one_is_queued_and_then_cancelled() {
    for is_edited in [false, true] {
        let mut bench = Bench::new(2);
        let first = bench.sent(to_all("Monday"));
        bench.drain();
        let newer = start_an_older_correction(&mut bench, first, is_edited);
        bench.worker().cancel(newer).unwrap();
        bench.drain();
        assert_eq!(["0", "1"].map(|it| bench.unmarked(it)), [["Tuesday"]; 2]);
    }
}

#[test]
fn if_both_go_the_older_neither_names_nor_outranks_the_newer() {
    for is_edited in [false, true] {
        let mut bench = Bench::new(2);
        let first = bench.sent(later(to_all("Monday"), HOUR_MS));
        bench.worker().cancel(first).unwrap();
        let newer = start_an_older_correction(&mut bench, first, is_edited);
        bench.drain();
        assert_eq!(bench.unmarked("0"), ["Wednesday"]);
        let mut all = bench.phones.values().flat_map(|it| &it.inbox);
        assert!(all.all(|it| it.corrects != Some(newer)));
    }
}

#[test]
fn a_correction_with_a_new_key_goes_once_to_its_own_audience_after_a_restore() {
    let mut bench = Bench::new(2);
    let first = bench.sent(to_all("first"));
    bench.drain();
    let mut other = restored(&bench.backup().unwrap(), None).unwrap();
    switch(&mut bench, &mut other);
    let draft = |new_key| Draft {
        corrects: Some(first),
        new_key,
        ..keyed("key", to("0", "right"))
    };
    assert!(matches!(bench.send(draft(false)), Err(Error::Conflict(_))));
    assert_eq!(bench.sent(draft(true)), bench.sent(draft(false)));
    bench.drain();
    assert_eq!(bench.texts("0"), ["first", "right"]);
}

#[test]
fn a_slow_clock_dates_no_version_before_the_last_receipt_of_an_earlier_run() {
    let mut bench = Bench::new(1);
    pass_time(&mut bench);
    bench.work();
    bench.stop_and_start();
    let clock = &mut bench.worker().books.clock;
    let true_ms = clock.wall_ms();
    clock.misset(-86_400_000);
    let present = clock.present();
    assert!(!present.is_proved && present.ms.abs_diff(true_ms) < 60_000);
}

#[test]
fn a_correction_for_all_recipients_stops_a_scheduled_one_although_someone_has_no_phone() {
    let mut bench = Bench::new(1);
    bench.put("cy", "Cy", &[]);
    let first = bench.sent(to_all("Monday"));
    bench.drain();
    let second = bench.sent(Draft {
        corrects: Some(first),
        ..later(to_all("Tuesday"), HOUR_MS)
    });
    bench.sent(correction(first, "Wednesday"));
    assert_eq!(bench.alert(second).state, State::Replaced);
}

#[test]
fn it_stops_none_that_names_someone_between_phones() {
    let people = vec!["0".to_owned(), "1".to_owned()];
    let mix = crate::Mix {
        people: people.clone(),
        ..Default::default()
    };
    for audience in [Audience::People(people), Audience::Mix(mix.into())] {
        let mut bench = Bench::new(2);
        let first = bench.sent(to("0", "Monday"));
        bench.drain();
        let second = bench.sent(Draft {
            corrects: Some(first),
            to: audience,
            ..later(to_all("Tuesday"), HOUR_MS)
        });
        bench.worker().cut_off(vec!["1".into()], None).unwrap();
        bench.sent(correction(first, "Wednesday"));
        assert_eq!(bench.alert(second).state, State::Scheduled);
    }
}

/// She corrects offline by a clock that is a day slow, the machine restarts, and another copy has corrected too.
/// Nothing in this store can tell who wrote last.
#[test]
fn a_review_asks_whether_a_correction_that_no_receipt_can_date_is_the_last_word() {
    for is_last_word in [true, false] {
        let mut bench = Bench::new(1);
        let first = bench.sent(to_all("first"));
        bench.drain();
        let mut other = restored(&bench.backup().unwrap(), None).unwrap();
        switch(&mut bench, &mut other);
        pass_time(&mut bench);
        bench.sent(correction(first, "theirs"));
        bench.drain();
        bench.worker().books.store.mark_days_ahead();
        let stamp = bench.worker().books.store.begin_stamps().unwrap().seal();

        switch(&mut bench, &mut other);
        pass_time_offline(&mut bench);
        let draft = correction(first, "hers").into();
        let hers = written_by_clock(&mut bench, -86_400_000, draft).unwrap();
        let worker = bench.worker();
        let number = worker
            .books
            .outbox
            .find(&worker.books.store, hers)
            .unwrap()
            .0;
        let reboot = |it: &mut crate::outbox::Stored| it.revision.move_to_an_earlier_boot();
        worker
            .books
            .outbox
            .change(&worker.books.store, number, reboot)
            .unwrap();
        worker.flush();
        bench.restart();
        // A receipt may come before the relays have all had their say.
        let stamps = bench.worker().books.store.begin_stamps().unwrap();
        bench.work();
        pass_time(&mut bench);
        bench.work();
        stamps.handle_stamp(&stamp);
        stamps.handle_all_heard();
        bench.work();
        assert_eq!(bench.worker().review().unwrap().unwrap().undated, [hers]);

        let mut decisions = Decisions {
            other_alerts: Some(AlertDecision::Send),
            ..Decisions::default()
        };
        assert!(bench.worker().confirm(decisions.clone()).is_err());
        match is_last_word {
            true => decisions.send.push(hers),
            false => decisions.cancel.push(hers),
        }
        bench.worker().confirm(decisions).unwrap();
        bench.drain();
        assert_eq!(
            bench.unmarked("0"),
            [if is_last_word { "hers" } else { "theirs" }]
        );
    }
}
