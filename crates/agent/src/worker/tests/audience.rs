//! An alert goes to the right people, at the right time, in a form that makes sense.

use lantern_notification::RATCHET_MS;

use super::steps::*;
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertId, AlertsQuery, Concern, Refusal, State};

fn merged(draft: Draft) -> Draft {
    Draft {
        merge: true,
        ..draft
    }
}

#[test]
fn a_scheduled_alert_goes_to_the_group_as_it_is_then() {
    let mut bench = Bench::new(3);
    bench.put("0", "", &["North"]);
    let alert = bench.sent(later(to_group("north", "hall"), SOON_MS));
    bench.put("1", "", &["NORTH "]);
    bench.put("2", "", &["north."]);
    bench.put("0", "", &[]);
    assert_eq!(bench.alert(alert).recipients, 2);
    let [group] = bench.worker().books.roster.groups().try_into().unwrap();
    assert_eq!((&*group.name, group.people), ("North", 2));
    bench.restart();
    bench.drain_after(alert);
    assert_eq!(["0", "1", "2"].map(|id| bench.texts(id).len()), [0, 1, 1]);
}

#[test]
fn a_scheduled_alert_whose_group_has_emptied_is_not_called_saved() {
    let mut bench = Bench::new(1);
    bench.put("0", "", &["North"]);
    let alert = bench.sent(later(to_group("North", "hall"), SOON_MS));
    bench.put("0", "", &[]);
    bench.drain_after(alert);
    let status = bench.alert(alert);
    assert_eq!((status.state, status.recipients), (State::NoRecipients, 0));
}

#[test]
fn a_text_with_an_emptied_field_is_held_until_it_is_filled_in() {
    let mut bench = Bench::new(2);
    bench.put("0", "Ana", &[]);
    bench.put("1", "Bo", &[]);
    let alert = bench.sent(merged(to_all("Hello {{name}}")));
    bench.work();
    bench.mend_name("1", "");
    (0..3).for_each(|_| bench.round(|_| true));
    assert_eq!(
        (bench.texts("0"), bench.texts("1")),
        (vec!["Hello Ana"], vec![])
    );
    let status = bench.alert(alert);
    assert_eq!(status.state, State::Queued);
    assert_eq!(
        status.held.unwrap().to_string(),
        "1 person: 1 (no value for {{name}})"
    );
    assert!(bench.warning(Concern::Held).is_some());

    bench.mend_name("1", "Bea");
    bench.try_release(alert, &[], None).unwrap();
    bench.drain();
    assert_eq!(bench.texts("1"), ["Hello Bea"]);
    assert_eq!(bench.warning(Concern::Held), None);
}

#[test]
fn a_refused_merge_says_how_many_lack_a_value_and_who() {
    let mut bench = Bench::new(30);
    bench.put("0", "Ana", &[]);
    let refusal = bench
        .send(merged(to_all("{{name}}")))
        .unwrap_err()
        .to_string();
    assert!(
        refusal.contains("29 people: 1 (no value for {{name}}), 2 "),
        "{refusal}"
    );
    assert!(refusal.ends_with("and 19 more"), "{refusal}");
}

#[test]
fn scheduled_alerts_take_no_room_from_what_goes_now() {
    let mut bench = Bench::new(50);
    bench.worker().books.options.outbox_bound = 100;
    let next_month = later(to_all("later"), 30 * RATCHET_MS);
    let outcomes = bench.worker().accept(vec![next_month; 3]);
    assert!(matches!(
        outcomes[..],
        [
            Ok(_),
            Ok(_),
            Err(Error::Refused(Refusal::OutboxFull { .. }))
        ]
    ));
    bench.sent(to_all("now"));
    bench.drain();
    assert_eq!(bench.phones_with("now"), 50);
    let open = AlertsQuery {
        open: true,
        ..AlertsQuery::default()
    };
    assert_eq!(bench.worker().alerts(&open).unwrap().alerts.len(), 2);
}

#[test]
fn a_keyed_draft_with_waits_repeats() {
    let mut bench = Bench::new(1);
    let draft = |expires_in_ms| Draft {
        expires_in_ms: Some(expires_in_ms),
        ..keyed("k", to_all("hall"))
    };
    let first = bench.sent(draft(7_200_000));
    std::thread::sleep(Duration::from_millis(5));
    let again = bench.send(draft(7_200_000)).unwrap();
    assert_eq!((again.alert, again.repeat), (first, true));
    assert!(bench.preview(draft(7_200_000)).unwrap().repeat);
    assert!(matches!(bench.send(draft(60_000)), Err(Error::KeyReused)));
}

#[test]
fn a_scheduled_alert_can_be_edited_until_it_starts() {
    let mut bench = Bench::new(2);
    let original = keyed("k", later(to("1", "at 6"), SOON_MS));
    let first = bench.sent(original.clone());
    let due_ms = bench.alert(first).send_ms;
    let edit = |bench: &mut Bench, text: &str| {
        let mut submission = Submission::from(Draft {
            text: text.into(),
            ..Draft::default()
        });
        submission.edits = Some(first);
        bench.worker().accept(vec![submission]).remove(0)
    };
    let second = edit(&mut bench, "at 7").unwrap().alert;
    assert!(edit(&mut bench, "at 7").unwrap().repeat);
    for stale in [
        edit(&mut bench, "at 8"),
        bench.send(correction(first, "at 8")),
    ] {
        assert!(
            stale
                .unwrap_err()
                .to_string()
                .contains("has since been changed")
        );
    }
    assert_eq!(bench.status().scheduled, 1);
    bench.restart();
    let status = bench.alert(first);
    assert_eq!((status.alert, status.send_ms), (second, due_ms));
    assert!(bench.send(original).unwrap().repeat);
    bench.drain_after(second);
    assert_eq!((bench.texts("0"), bench.texts("1")), (vec![], vec!["at 7"]));
    assert!(matches!(edit(&mut bench, "at 9"), Err(Error::Conflict(_))));
}

/// The relays' rounds are three days behind this machine's clock.
#[test]
fn a_fast_clock_starts_nothing_early_and_spoils_no_invitation() {
    let mut bench = Bench::new(0);
    let true_ms = now_ms() - 3 * RATCHET_MS;
    bench.round = bench.local.directory.settings.round_at(true_ms);
    bench.round(|_| true);
    bench.put("ana", "Ana", &[]);
    bench.enrol("ana", "ana");
    let tomorrow = bench.sent(Draft {
        send_ms: Some(true_ms + RATCHET_MS),
        ..to_all("tomorrow")
    });
    let today = bench.sent(Draft {
        expires_ms: Some(true_ms + RATCHET_MS),
        ..to_all("today")
    });
    bench.work();
    let status = bench.alert(today);
    assert_eq!(status.state, State::Queued);
    assert!(status.started_ms.unwrap() < true_ms + 60_000);
    let first_ms = bench.phones["ana"].contact.pair().first_day_ms();
    assert!(
        first_ms + RATCHET_MS <= true_ms + 60_000,
        "it begins before today"
    );
    assert_eq!(bench.alert(tomorrow).state, State::Scheduled);
}

#[test]
fn a_planned_handover_stops_only_what_would_go_after_it() {
    let mut bench = Bench::new(1);
    let tomorrow = bench
        .local
        .directory
        .settings
        .round_at(now_ms() + RATCHET_MS);
    let mut next = bench.local.directory.successor(tomorrow);
    next.organizers[0].card = Identity::generate(&mut bench.rng).card();
    bench.publish_directory(next);
    bench.sent(to_all("today"));
    bench.drain();
    assert_eq!(bench.texts("0"), ["today"]);
    let too_late = bench.send(later(to_all("next week"), 7 * RATCHET_MS));
    assert!(matches!(
        too_late,
        Err(Error::Refused(Refusal::NotInDirectory))
    ));
    assert!(bench.warning(Concern::Handover).is_some());
}

fn repair_first_shard(bench: &mut Bench) {
    let directory = &bench.local.directory;
    let mut next = directory.successor(Round(bench.round.0 + 100_000));
    next.repairs = vec![lantern_protocol::Repair {
        shard: Shard(0),
        page: PageNumber(1_000),
        last_round: Some(directory.settings.round_at(bench.enrolled_ms - 10_000)),
        heads: vec![Default::default(); 2],
    }];
    bench.publish_directory(next);
}

fn is_in_first_shard(bench: &Bench, label: &str) -> bool {
    let member = bench.phones[label].key.public();
    bench.local.directory.settings.bucket_of(&member).0 < 2
}

#[test]
fn whoever_loses_her_phone_between_a_void_page_and_its_repair_does_not_count_as_saved() {
    let ways: [fn(&mut Worker, Vec<String>); 3] = [
        |it, ids| it.remove(ids).unwrap(),
        |it, ids| _ = it.cut_off(ids, None).unwrap(),
        |it, ids| it.opt_out(ids, true).unwrap(),
    ];
    for lose in ways {
        let mut bench = Bench::new(40);
        let alert = bench.sent(to_all("hall"));
        bench.drain();
        let (void, sound): (Vec<_>, Vec<_>) =
            (bench.phones.keys().cloned()).partition(|it| is_in_first_shard(&bench, it));
        lose(bench.worker(), [&void[..1], &sound[..2]].concat());
        bench.drain();
        bench.stop_and_start();
        repair_first_shard(&mut bench);
        bench.drain();
        let it = bench.alert(alert);
        assert_eq!(
            (it.state, it.saved, it.recipients, it.dropped),
            (State::Saved, 39, 39, 1)
        );
    }
}

/// Repairs the first shard. Those for whom the alert was saved there only may have it then, and it goes to nobody.
fn assert_repair_takes_back(bench: &mut Bench, alert: AlertId, state: State) {
    let holders = (bench.phones.keys()).filter(|it| bench.texts(it).contains(&"hall"));
    let (void, sound): (Vec<_>, Vec<_>) = holders.partition(|it| is_in_first_shard(bench, it));
    let (void, sound) = (void.len() as u64, sound.len() as u64);
    let before = bench.alert(alert);
    assert!(void > 0 && sound > 0 && before.saved == void + sound);
    bench.phones.values_mut().for_each(|it| it.inbox.clear());
    repair_first_shard(bench);
    for _ in 0..2 {
        bench.drain();
        let it = bench.alert(alert);
        assert_eq!(
            (it.state, it.saved, it.may_have, it.recipients),
            (state, sound, before.may_have + void, before.recipients)
        );
        bench.stop_and_start();
    }
    assert_eq!(bench.phones_with("hall"), 0);
}

fn expiring(text: &str) -> Draft {
    Draft {
        expires_ms: Some(now_ms() + 3_600_000),
        ..to_all(text)
    }
}

fn pass_its_expiry(bench: &mut Bench) {
    SKIPPED_MS.set(7_200_000);
    let now_ms = bench.worker().books.clock.wall_ms();
    bench.round = bench.local.directory.settings.round_at(now_ms);
    bench.round(|_| false);
}

#[test]
fn an_alert_that_was_given_up_does_not_count_void_pages_as_saved() {
    for state in [State::Cancelled, State::Replaced, State::Expired] {
        let mut bench = Bench::in_short_runs(400);
        let alert = bench.sent(expiring("hall"));
        bench.round(|_| true);
        match state {
            State::Cancelled => _ = bench.worker().cancel(alert).unwrap(),
            State::Replaced => _ = bench.sent(correction(alert, "yard")),
            _ => pass_its_expiry(&mut bench),
        }
        bench.drain();
        assert_eq!(bench.alert(alert).state, state);
        assert_repair_takes_back(&mut bench, alert, state);
    }
}

#[test]
fn a_saved_alert_has_expired_if_a_repair_comes_too_late_to_send_it_again() {
    let mut bench = Bench::new(40);
    let alert = bench.sent(expiring("hall"));
    bench.drain();
    pass_its_expiry(&mut bench);
    assert_eq!(bench.alert(alert).state, State::Saved);
    assert_repair_takes_back(&mut bench, alert, State::Expired);
}

#[test]
fn what_was_void_for_her_old_phone_goes_to_her_new_one_in_any_shard() {
    let mut bench = Bench::new(40);
    bench.sent(to_all("hall"));
    bench.drain();
    let ids = Vec::from_iter(bench.phones.keys().cloned());
    ids.iter()
        .for_each(|id| _ = bench.enrol(id, &format!("new {id}")));
    bench.drain();
    repair_first_shard(&mut bench);
    bench.drain();
    for id in &ids {
        let new = format!("new {id}");
        let is_due = is_in_first_shard(&bench, id) || is_in_first_shard(&bench, &new);
        assert_eq!(bench.texts(&new).len(), usize::from(is_due));
    }
}

#[test]
fn what_a_repair_makes_void_goes_again_in_that_shard_alone() {
    let mut bench = Bench::new(40);
    let alert = bench.sent(to_all("hall"));
    bench.drain();
    let settings = bench.local.directory.settings.clone();
    repair_first_shard(&mut bench);
    assert_eq!(bench.alert(alert).state, State::Queued);
    for _ in 0..2 {
        bench.restart();
        bench.drain();
        bench.worker().flush();
    }
    for phone in bench.phones.values() {
        let is_repaired = settings.bucket_of(&phone.key.public()).0 < 2;
        assert_eq!(phone.inbox.len(), 1 + usize::from(is_repaired));
        assert!(phone.inbox.iter().all(|it| it.id == alert));
    }
}

#[test]
fn a_stalled_shard_delays_only_its_own_people() {
    let mut bench = Bench::new(40);
    let mut traffic = Traffic::new(2, 10_000, now_ms() - 60_000);
    (traffic.relays, traffic.relays_linked) = (6, 3);
    traffic.shards[0].offer_ms = Some(now_ms());
    traffic.shards[0].receipt_ms = Some(now_ms());
    let mut delayed = 0;
    for id in 0..40 {
        let preview = bench
            .worker()
            .preview(to(&id.to_string(), "hall"), Default::default(), &traffic)
            .unwrap();
        let is_stalled = bench.worker().books.roster.bucket(id).unwrap().0 >= 2;
        assert_eq!(
            (preview.delayed == 1, preview.estimated_ms.is_none()),
            (is_stalled, is_stalled)
        );
        delayed += preview.delayed;
    }
    assert!((1..40).contains(&delayed));
    assert_eq!(
        bench
            .worker()
            .preview(to_all("hall"), Default::default(), &traffic)
            .unwrap()
            .delayed,
        delayed
    );
    assert_eq!(
        bench.worker().status(traffic.clone()).unwrap().sending,
        crate::Sending::Some
    );
    traffic.shards[0].receipt_ms = Some(0);
    assert_eq!(
        bench.worker().status(traffic).unwrap().sending,
        crate::Sending::None
    );
}
