//! What an edit leaves as it was, and what drafts get that rest on earlier alerts.

use super::steps::*;
use super::*;
use crate::{AlertId, Refusal};

const HOUR_MS: u64 = 3_600_000;

fn edit(bench: &mut Bench, id: AlertId, draft: Draft) -> Result<AlertId, Error> {
    let draft = Draft {
        to: Draft::default().to,
        ..draft
    };
    Ok(bench
        .worker()
        .accept(vec![Submission::edit(id, draft)])
        .remove(0)?
        .alert)
}

#[test]
fn an_edit_keeps_the_expiry_unless_it_says_that_there_is_none() {
    let mut bench = Bench::new(1);
    let expires_in_ms = Some(HOUR_MS);
    let first = bench.sent(Draft {
        expires_in_ms,
        ..later(to_all("of"), SOON_MS)
    });
    let expiry = bench.alert(first).expires_ms.unwrap();
    let second = edit(&mut bench, first, to_all("off")).unwrap();
    assert_eq!(bench.alert(second).expires_ms, Some(expiry));
    let third = edit(
        &mut bench,
        second,
        Draft {
            never_expires: true,
            ..to_all("off")
        },
    )
    .unwrap();
    assert_eq!(bench.alert(third).expires_ms, None);
}

#[test]
fn moving_a_scheduled_correction_does_not_make_it_newer_than_a_later_one() {
    let mut bench = Bench::new(2);
    let first = bench.sent(to_all("Monday"));
    bench.drain();
    let old = bench.sent(later(correction(first, "Tuesday"), HOUR_MS));
    bench.sent(Draft {
        corrects: Some(first),
        ..to("0", "Friday")
    });
    bench.drain();
    let unseen = edit(
        &mut bench,
        old,
        Draft {
            seen: Some(old),
            ..to_all("Wednesday")
        },
    );
    assert!(matches!(unseen, Err(Error::Conflict(_))));
    let moved = edit(&mut bench, old, later(to_all("Tuesday"), SOON_MS)).unwrap();
    bench.drain_after(moved);
    assert_eq!(
        ["0", "1"].map(|it| bench.unmarked(it)),
        [["Friday"], ["Tuesday"]]
    );
}

#[test]
fn the_recipients_of_an_alert_that_has_not_started_are_those_whom_it_is_for_now() {
    let mut bench = Bench::new(2);
    bench.put("0", "", &["Tenants"]);
    let first = bench.sent(later(to_group("Tenants", "strike"), HOUR_MS));
    let theirs = |id, text| Draft {
        to: Audience::RecipientsOf(id),
        ..to_all(text)
    };
    let second = bench.sent(later(theirs(first, "soon"), HOUR_MS));
    bench.put("0", "", &[]);
    bench.put("1", "", &["Tenants"]);
    bench.sent(theirs(second, "ready"));
    bench.drain();
    assert_eq!(
        ["0", "1"].map(|it| bench.texts(it)),
        [vec![], vec!["ready"]]
    );
    let ring = Submission::edit(second, theirs(second, "itself"));
    let ring = bench.worker().accept(vec![ring]).remove(0).unwrap();
    assert_eq!(bench.alert(ring.alert).recipients, 1);
    bench.worker().cancel(first).unwrap();
    let _maybe_for_nobody = bench.send(theirs(first, "off"));
    bench.drain();
    assert!(bench.texts("0").is_empty());
}

#[test]
fn a_key_gets_its_first_answer_after_its_alert_is_erased() {
    let mut bench = Bench::new(2);
    let first = bench.send(keyed("vote", to_all("Friday"))).unwrap();
    bench.drain();
    bench.worker().erase(&[first.alert]).unwrap();
    bench.restart();
    assert!(
        bench
            .preview(keyed("vote", to_all("Friday")))
            .unwrap()
            .repeat
    );
    let again = bench.send(keyed("vote", to_all("Friday"))).unwrap();
    assert_eq!(
        again,
        Accepted {
            repeat: true,
            was_saved: Some(true),
            ..first
        }
    );
    let other = bench.send(keyed("vote", to_all("Monday")));
    assert!(matches!(other, Err(Error::KeyReused)));
    bench.drain();
    assert_eq!(bench.texts("0"), ["Friday"]);
}

#[test]
fn and_after_it_is_edited() {
    let mut bench = Bench::new(1);
    let draft = keyed("vote", later(to_all("Friday"), HOUR_MS));
    let first = bench.sent(draft.clone());
    edit(&mut bench, first, to_all("Monday")).unwrap();
    assert_eq!(bench.sent(draft), first);
}

#[test]
fn a_repeat_of_a_scheduled_alert_does_not_count_someone_who_has_no_phone() {
    let mut bench = Bench::new(1);
    bench.put("1", "Ana", &[]);
    let both = Draft {
        to: Audience::People(["0", "1"].map(String::from).into()),
        ..to_all("Friday")
    };
    let draft = keyed("vote", later(both, HOUR_MS));
    let answers = [draft.clone(), draft].map(|it| bench.send(it).unwrap());
    assert_eq!(
        answers.map(|it| (it.repeat, it.recipients)),
        [(false, 1), (true, 1)]
    );
}

#[test]
fn someone_who_has_a_newer_correction_does_not_count_as_dropped() {
    let mut bench = Bench::new(3);
    let corrects = Some(bench.sent(to_all("Monday")));
    bench.drain();
    let all = Audience::People(["0", "1", "2"].map(String::from).into());
    let old = bench.sent(Draft {
        corrects,
        to: all,
        ..later(to_all("Tuesday"), HOUR_MS)
    });
    let newer = bench.sent(Draft {
        corrects,
        ..to("0", "by post")
    });
    (0..5).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.alert(newer).saved, 1);
    bench.worker().cut_off(vec!["2".into()], None).unwrap();
    bench.drain_after(old);
    assert_eq!((bench.alert(old).saved, bench.alert(old).dropped), (1, 1));
}

#[test]
fn a_full_outbox_takes_corrections_of_saved_alerts_up_to_twice_its_bound() {
    let mut bench = Bench::new(20);
    bench.worker().books.options.outbox_bound = 20;
    let wrong = ["safe", "open"].map(|text| {
        let id = bench.sent(to_all(text));
        bench.drain();
        id
    });
    bench.sent(to_all("a mailing"));
    bench.sent(correction(wrong[0], "not safe"));
    let beyond = bench.send(correction(wrong[1], "closed"));
    assert!(matches!(
        beyond,
        Err(Error::Refused(Refusal::OutboxFull { .. }))
    ));
    bench.drain();
    assert_eq!(bench.phones_with("not safe"), 20);
}

#[test]
fn a_follow_up_goes_to_those_who_got_the_first_though_that_is_corrected_or_erased() {
    for (is_corrected, is_erased) in [(true, false), (false, true), (true, true)] {
        let mut bench = Bench::new(2);
        bench.put("0", "", &["Tenants"]);
        let mut first = bench.sent(later(to_group("Tenants", "strike"), SOON_MS));
        let follow_up = Draft {
            to: Audience::RecipientsOf(first),
            ..to_all("more")
        };
        let second = bench.sent(later(follow_up, HOUR_MS));
        let erase = |it: &mut Bench, id| is_erased.then(|| it.worker().erase(&[id]).unwrap());
        if is_corrected {
            let wrong = first;
            first = bench.sent(correction(wrong, "strike"));
            erase(&mut bench, wrong);
        }
        bench.put("0", "", &[]);
        bench.put("1", "", &["Tenants"]);
        bench.drain_after(first);
        erase(&mut bench, first);
        bench.stop_and_start();
        bench.drain_after(second);
        let texts = ["0", "1"].map(|it| bench.texts(it));
        assert_eq!(texts, [vec![], vec!["strike", "more"]]);
    }
}

#[test]
fn a_follow_up_reaches_someone_who_was_between_phones_when_the_first_was_erased() {
    for (is_listed, is_edited) in [(false, false), (true, false), (false, true)] {
        crate::books::clock::SKIPPED_MS.set(0);
        let mut bench = Bench::new(2);
        let first = bench.sent(to_all("strike"));
        bench.drain();
        let follow_up = Draft {
            to: Audience::RecipientsOf(first),
            ..to_all("more")
        };
        let mut second = bench.sent(later(follow_up, HOUR_MS));
        bench.worker().cut_off(vec!["1".into()], None).unwrap();
        bench.worker().erase(&[first]).unwrap();
        if is_listed {
            let list = vec![crate::Change::Put(crate::Person::with_id("7".into()))];
            bench.import(list, serde_json::json!([])).unwrap();
        }
        if is_edited {
            second = edit(&mut bench, second, to_all("more")).unwrap();
        }
        bench.enrol("1", "new");
        assert_eq!(bench.alert(second).recipients, 2);
        bench.drain_after(second);
        assert_eq!(bench.texts("new"), ["more"], "{is_listed} {is_edited}");
    }
}

#[test]
fn a_correction_that_was_cancelled_part_way_is_what_the_next_starts_from() {
    let mut bench = Bench::new(300);
    let first = bench.sent(to_all("Friday"));
    bench.drain();
    let second = bench.sent(correction(first, "Saturday"));
    while bench.alert(second).saved == 0 {
        bench.round(|_| true);
    }
    bench.worker().cancel(second).unwrap();
    assert_eq!(bench.alert(second).state, crate::State::Cancelled);
    let status = bench.alert(first);
    assert_eq!([status.to_correct, status.latest], [Some(second); 2]);
}
