//! A restore gives exactly the backup or a refusal, and brings back nothing that was undone.

mod deputies;
mod former_logins;
mod rollbacks;

use rand::RngExt;

use super::steps::*;
use super::*;
use crate::{AlertDecision, Concern, Decisions, InvitationDecision, Refusal, State};

pub fn restored(backup: &[u8], device: Option<&Identity>) -> Result<TempDir, Error> {
    let (file, dir) = (tempfile::NamedTempFile::new()?, TempDir::new()?);
    std::fs::write(&file, backup)?;
    let outcome = Agent::restore(file.path(), dir.path(), &Lock::key(LOCK), device);
    assert_eq!(dir.path().read_dir()?.count(), usize::from(outcome.is_ok()));
    outcome.map(|_| dir)
}

pub fn restore(bench: &mut Bench, backup: &[u8], device: Option<&Identity>) {
    (bench.worker, bench.dir) = (None, restored(backup, device).unwrap());
    bench.restart();
}

#[test]
fn a_restored_agent_offers_only_cover_until_all_is_decided() {
    let mut bench = Bench::new(3);
    let cancelled = bench.sent(later(to_all("cancelled"), 1));
    let wanted = bench.sent(to_all("wanted"));
    bench.put("invited", "", &[]);
    let withdrawn = bench.invite("invited", false);
    let reply = bench.answer("finder", &withdrawn);
    let backup = bench.backup().unwrap();
    assert_eq!(bench.warning(Concern::BackupStale), None);
    bench.worker().remove(vec!["2".into()]).unwrap();
    assert!(bench.warning(Concern::BackupStale).is_some());

    restore(&mut bench, &backup, None);
    bench.restart();
    (0..3).for_each(|_| bench.round(|_| true));
    assert!(bench.offer(|_| true).concat().is_empty());
    assert_eq!(bench.phones_with("wanted"), 0);
    assert_eq!(bench.status().problems[0].kind, Concern::NeedsReview);
    assert!(matches!(
        bench.send(to_all("new")),
        Err(Error::Refused(Refusal::NeedsReview))
    ));
    assert!(bench.worker().take_codes(find_codes(&reply)).is_err());
    let review = bench.worker().review().unwrap().unwrap();
    assert_eq!(
        (review.alerts_total, &*review.invitations[0].named.id),
        (2, "invited")
    );
    assert!(review.backup_ms.is_some_and(|it| now_ms() - it < 60_000));

    bench.worker().remove(vec!["2".into()]).unwrap();
    let mut decisions = Decisions {
        send: vec![wanted],
        ..Decisions::default()
    };
    assert!(bench.worker().confirm(decisions.clone()).is_err());
    decisions.other_alerts = Some(AlertDecision::Cancel);
    assert!(bench.worker().confirm(decisions.clone()).is_err());
    assert!(bench.alert(cancelled).state.is_open());
    decisions.other_invitations = Some(InvitationDecision::Withdraw);
    bench.worker().confirm(decisions).unwrap();
    bench.drain();
    assert_eq!(
        ["wanted", "cancelled"].map(|it| bench.phones_with(it)),
        [2, 0]
    );
    assert_eq!(bench.alert(cancelled).state, State::Cancelled);
    assert!(matches!(
        bench.accept(&reply),
        ReplyOutcome::Rejected { .. }
    ));
    assert!(bench.status().problems.is_empty());
}

#[test]
fn a_key_that_was_used_after_the_backup_hides_no_other_alert() {
    let mut bench = Bench::new(1);
    let backup = bench.backup().unwrap();
    let first = bench.sent(keyed("k", to_all("at 6")));
    for (text, is_repeat) in [("at 6", true), ("at 7", false)] {
        restore(&mut bench, &backup, None);
        bench.worker().confirm(Decisions::default()).unwrap();
        assert_eq!(bench.sent(keyed("k", to_all(text))) == first, is_repeat);
    }
}

#[test]
fn a_new_device_that_is_listed_as_a_new_organizer_sends_nothing() {
    let mut bench = Bench::new(2);
    bench.sent(to_all("hall"));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    let decisions = Decisions {
        other_alerts: Some(AlertDecision::Send),
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    let mut next = bench.local.directory.successor(Round(1));
    let mut entry = next.organizers[0].clone();
    (entry.id.0, entry.card) = (1, device.card());
    next.organizers.push(entry);
    bench.publish_directory(next);
    assert!(bench.offer(|_| true).concat().is_empty());
    let refusal = bench.send(to_all("park")).unwrap_err().to_string();
    assert!(refusal.contains("replace-organizer 0"), "{refusal}");
    assert_eq!(bench.status().problems[0].kind, Concern::WrongEntry);

    bench
        .worker()
        .cut_off(vec!["0".into(), "1".into()], None)
        .unwrap();
    bench.enrol("0", "again");
    assert!(bench.status().problems.is_empty());
}

#[test]
fn a_backup_with_any_flipped_bit_or_lost_end_is_refused() {
    let mut bench = Bench::new(30);
    let sound = bench.backup().unwrap();
    let inside = Vec::from_iter((0..60).map(|_| bench.rng.random_range(0..sound.len())));
    for at in inside.into_iter().chain(sound.len() - 88..sound.len()) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << bench.rng.random_range(0..8);
        assert!(
            matches!(restored(&damaged, None), Err(Error::BadBackup(_))),
            "{at}"
        );
        assert!(
            matches!(restored(&sound[..at], None), Err(Error::BadBackup(_))),
            "{at}"
        );
    }
}

#[test]
fn a_copy_of_the_database_and_a_folder_with_leftovers_are_refused() {
    let mut bench = Bench::new(3);
    let copy = std::fs::read(bench.dir.path().join("agent.db")).unwrap();
    assert!(matches!(restored(&copy, None), Err(Error::BadBackup(_))));
    let dir = TempDir::new().unwrap();
    let backup = dir.path().join("backup");
    std::fs::write(&backup, bench.backup().unwrap()).unwrap();
    std::fs::write(dir.path().join("agent.db-wal"), "old commits").unwrap();
    let refusal = Agent::restore(&backup, dir.path(), &Lock::key(LOCK), None).err();
    assert!(refusal.unwrap().to_string().contains("agent.db-wal"));
}

/// Whether the old lock and an old wrapped key give the device's key in the store of `dir`.
fn opens_with_key_of(old: &[u8], dir: &std::path::Path) -> bool {
    opens_with(old, &Lock::key(LOCK), dir)
}

fn opens_with(old: &[u8], lock: &Lock, dir: &std::path::Path) -> bool {
    let taken = TempDir::new().unwrap();
    let path = taken.path().join("agent.db");
    std::fs::copy(dir.join("agent.db"), &path).unwrap();
    let db = rusqlite::Connection::open(path).unwrap();
    db.execute("UPDATE vault SET wrapped_key = ?", [old])
        .unwrap();
    drop(db);
    let store = Store::open(taken.path(), lock);
    store.and_then(|it| device::identity(&it)).is_ok()
}

#[test]
fn a_new_passphrase_or_device_shuts_out_the_old_key_and_loses_nothing() {
    let mut bench = Bench::new(2);
    bench.put("1", "Bo", &[]);
    bench.worker().opt_out(vec!["1".into()], true).unwrap();
    bench.worker().remove(vec!["1".into()]).unwrap();
    let alert = bench.sent(keyed("k", to_all("hall")));
    let (old, backup) = (
        bench.worker().books.store.wrapped_key().unwrap(),
        bench.backup().unwrap(),
    );
    let console_key = bench.worker().books.console_key("");
    let same_device = restored(&backup, None).unwrap();
    assert!(opens_with_key_of(&old, same_device.path()));
    let device = Identity::generate(&mut bench.rng);
    let new_device = restored(&backup, Some(&device)).unwrap();
    assert!(!opens_with_key_of(&old, new_device.path()));

    bench.worker = None;
    let locks = [LOCK, [7; 32], LOCK].map(Lock::key);
    for pair in locks.windows(2) {
        Agent::change_lock(bench.dir.path(), &pair[0], &pair[1]).unwrap();
    }
    assert!(!opens_with_key_of(&old, bench.dir.path()));
    bench.restart();
    assert_ne!(bench.worker().books.console_key(""), console_key);
    let repeat = bench.send(keyed("k", to_all("hall"))).unwrap();
    assert_eq!((repeat.alert, repeat.repeat), (alert, true));
    bench.put("1", "Bo", &[]);
    assert!(bench.worker().person("1").unwrap().opted_out);
    bench.drain();
    assert_eq!(bench.texts("0"), ["hall"]);
    assert_eq!(bench.warning(Concern::Damage), None);
    restored(&bench.backup().unwrap(), None).unwrap();
}

#[test]
fn an_automatic_backup_that_is_overdue_is_a_warning() {
    let (mut bench, stick) = (Bench::new(1), TempDir::new().unwrap());
    bench.backup().unwrap();
    let preferences = crate::Preferences {
        backup_folder: Some(stick.path().into()),
        ..Default::default()
    };
    bench.worker().set_preferences(preferences).unwrap();
    let worker = bench.worker();
    worker.books.clock.advance(61_000);
    let status = worker.status(Traffic::new(0, 10_000, now_ms())).unwrap();
    assert!(
        status
            .warnings
            .iter()
            .any(|it| it.text.contains("backup is overdue"))
    );
}

/// The organizer's entry gets this device, or is removed, from the next round on.
fn list(bench: &mut Bench, device: Option<&Identity>) {
    let activation = bench.local.directory.settings.round_at(now_ms()).next();
    let mut next = bench.local.directory.successor(activation);
    let mut entry = bench
        .worker()
        .books
        .listing
        .directories
        .iter()
        .next()
        .unwrap()
        .organizers[0]
        .clone();
    device.inspect(|it| entry.card = it.card());
    next.organizers = Vec::from_iter(device.map(|_| entry));
    let next = next.sign(&bench.local.federation).unwrap();
    bench.worker().hear(Notice::Directory(next.clone()));
    let wait_ms = next
        .settings
        .round_start_ms(activation)
        .saturating_sub(now_ms());
    std::thread::sleep(Duration::from_millis(wait_ms + 1));
    (bench.local.directory, bench.round) = (next, activation);
    let receipts = bench.publish(vec![Vec::new(); 4]);
    bench.receive(receipts);
}

/// A new device keeps three scheduled alerts: one that was overdue at its review, one that then falls
/// due before it takes over, and a later one.
fn taken_over(is_revoked_first: bool) -> (Bench, crate::AlertId) {
    let mut bench = Bench::new(1);
    let [overdue, between, after] =
        ["overdue", "between", "after"].map(|it| bench.sent(later(to_all(it), 3_600_000)));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    bench.bring_forward(overdue);
    let decisions = Decisions {
        other_alerts: Some(AlertDecision::Send),
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    if is_revoked_first {
        list(&mut bench, None);
    }
    std::thread::sleep(Duration::from_millis(5));
    bench.bring_forward(between);
    list(&mut bench, Some(&device));
    bench.restart();
    bench.bring_forward(after);
    bench.round(|_| true);
    bench.drain();
    (bench, between)
}

#[test]
fn a_successor_sends_what_fell_due_under_the_old_device_only_if_she_renews_it() {
    let (mut bench, between) = taken_over(false);
    assert_eq!(bench.texts("0"), ["overdue", "after"]);
    let warning = bench.warning(Concern::Handover).unwrap();
    assert!(warning.contains(&between.to_string()), "{warning}");
    assert!(bench.alert(between).slowed);
    let edit = Submission::edit(between, to_all("edited"));
    assert!(matches!(
        bench.worker().accept(vec![edit])[0],
        Err(Error::Conflict(_))
    ));
    bench.worker().renew(between).unwrap();
    bench.restart();
    bench.round(|_| true);
    bench.drain();
    assert_eq!(bench.phones["0"].inbox[2].id, between);
    assert_eq!(bench.warning(Concern::Handover), None);
}

#[test]
fn a_successor_can_edit_only_what_the_old_device_will_not_send() {
    let mut bench = Bench::new(1);
    let [before, after] = [600_000, 36_000_000].map(|ms| bench.sent(later(to_all("hall"), ms)));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    let decisions = Decisions {
        send: vec![before, after],
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    plan_takeover(&mut bench, &device, 3_600_000);
    let edit = |bench: &mut Bench, id| {
        let edit = Submission::edit(id, later(to_all("church"), 7_200_000));
        bench.worker().accept(vec![edit]).remove(0)
    };
    for id in [before, after] {
        assert!(matches!(edit(&mut bench, id), Err(Error::Conflict(_))));
    }
    withdraw_plans(&mut bench);
    fall_due(&mut bench, before);
    list(&mut bench, Some(&device));
    assert!(matches!(edit(&mut bench, before), Err(Error::Conflict(_))));
    edit(&mut bench, after).unwrap();
    bench.worker().cancel(before).unwrap();
    assert_eq!(bench.alert(before).may_have, 1);
}

#[test]
fn a_successor_corrects_those_who_joined_the_audience_under_the_old_device() {
    for cancels_at_once in [false, true] {
        let mut bench = Bench::new(3);
        bench.put("0", "", &["North"]);
        let to = crate::Audience::Group("North".into());
        let id = bench.sent(later(
            Draft {
                to,
                ..to_all("Monday")
            },
            3_600_000,
        ));
        let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
        restore(&mut bench, &backup, Some(&device));
        let decision = [AlertDecision::Send, AlertDecision::Cancel][usize::from(cancels_at_once)];
        let decisions = Decisions {
            other_alerts: Some(decision),
            ..Decisions::default()
        };
        bench.worker().confirm(decisions).unwrap();
        bench.put("1", "", &["North"]);
        std::thread::sleep(Duration::from_millis(5));
        bench.bring_forward(id);
        list(&mut bench, Some(&device));
        bench.put("2", "", &["North"]);
        bench.stop_and_start();
        bench.worker().cancel(id).unwrap();
        let right = bench.sent(correction(id, "Tuesday"));
        bench.drain_after(right);
        let corrected = ["0", "1", "2"].map(|it| bench.texts(it) == ["Tuesday"]);
        assert_eq!(corrected, [true, true, false], "{cancels_at_once}");
    }
}

/// A new device that has kept an alert to the group North, which has "0" of three people.
pub fn successor(due_in_ms: u64) -> (Bench, Identity, crate::AlertId) {
    let mut bench = Bench::new(3);
    bench.put("0", "", &["North"]);
    let to = crate::Audience::Group("North".into());
    let id = bench.sent(later(
        Draft {
            to,
            ..to_all("Monday")
        },
        due_in_ms,
    ));
    let (backup, device) = (bench.backup().unwrap(), Identity::generate(&mut bench.rng));
    restore(&mut bench, &backup, Some(&device));
    let decisions = Decisions {
        send: vec![id],
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    (bench, device, id)
}

#[test]
fn a_handover_that_was_withdrawn_counts_for_nothing() {
    let (mut bench, device, id) = successor(3_600_000);
    plan_takeover(&mut bench, &device, backups::DAY_MS);
    withdraw_plans(&mut bench);
    fall_due(&mut bench, id);
    list(&mut bench, Some(&device));
    bench.round(|_| true);
    bench.drain();
    assert!(bench.texts("0").is_empty());
    bench.worker().renew(id).unwrap();
    assert!(bench.alert(id).send_ms <= now_ms());
}

#[test]
fn what_a_successor_cancels_and_is_due_after_the_takeover_has_reached_nobody() {
    let (mut bench, device, id) = successor(36_000_000);
    let edit = bench
        .worker()
        .accept(vec![Submission::edit(id, to_all("Tuesday"))]);
    assert!(matches!(
        edit[0],
        Err(Error::Refused(Refusal::NotInDirectory))
    ));
    bench.worker().cancel(id).unwrap();
    list(&mut bench, Some(&device));
    assert_eq!(bench.alert(id).may_have, 0);
    assert!(bench.send(correction(id, "Tuesday")).is_err());
}

/// Lists the device from so much later, by the version after the newest.
fn plan_takeover(bench: &mut Bench, device: &Identity, in_ms: u64) {
    let latest = bench.worker().books.listing.directories.latest().clone();
    let mut plan = latest.successor(latest.settings.round_at(now_ms() + in_ms));
    plan.organizers[0].card = device.card();
    bench.publish_directory(plan);
}

/// Voids every plan. `list` then follows it.
fn withdraw_plans(bench: &mut Bench) {
    let (first, plan) = (
        bench.local.directory.clone(),
        bench.worker().books.listing.directories.latest().clone(),
    );
    bench.publish_directory(
        plan.successor_with(first.taking_effect(first.settings.round_at(now_ms()))),
    );
    bench.local.directory = bench.worker().books.listing.directories.latest().clone();
}

fn fall_due(bench: &mut Bench, id: crate::AlertId) {
    std::thread::sleep(Duration::from_millis(5));
    bench.bring_forward(id);
    bench.worker().books.clock.handle_receipt(now_ms());
    bench.work();
}

#[test]
fn an_inherited_alert_is_corrected_only_once_the_takeover_has_settled_who_may_have_it() {
    let (mut bench, device, id) = successor(36_000_000);
    plan_takeover(&mut bench, &device, 3_600_000);
    bench.worker().cancel(id).unwrap();
    let refusal = bench.send(correction(id, "Tuesday"));
    assert!(matches!(refusal, Err(Error::Conflict(_))));
}

#[test]
fn an_alert_that_waits_for_her_has_its_doubts_though_a_stale_plan_had_cleared_them() {
    let (mut bench, device, id) = successor(3_600_000);
    // She hears of the withdrawal only after the plan's time.
    plan_takeover(&mut bench, &device, 0);
    bench.restart();
    withdraw_plans(&mut bench);
    fall_due(&mut bench, id);
    list(&mut bench, Some(&device));
    bench.worker().cancel(id).unwrap();
    assert_eq!(bench.alert(id).may_have, 1);
}

#[test]
fn so_has_one_that_she_cancels_before_the_next_plan() {
    let (mut bench, device, id) = successor(3_600_000);
    plan_takeover(&mut bench, &device, 0);
    bench.restart();
    withdraw_plans(&mut bench);
    bench.bring_forward(id);
    bench.worker().cancel(id).unwrap();
    list(&mut bench, Some(&device));
    assert_eq!(bench.alert(id).may_have, 1);
}

#[test]
fn nothing_takes_an_inherited_alerts_place_while_the_takeover_can_be_put_off_past_it() {
    let (mut bench, device, id) = successor(36_000_000);
    plan_takeover(&mut bench, &device, 3_600_000);
    let refusal = bench.send(correction(id, "Tuesday"));
    assert!(matches!(refusal, Err(Error::Conflict(_))));
    withdraw_plans(&mut bench);
    fall_due(&mut bench, id);
    list(&mut bench, Some(&device));
    bench.round(|_| true);
    bench.drain();
    assert!(bench.texts("0").is_empty() && bench.alert(id).slowed);
}

#[test]
fn a_correction_at_the_instant_of_the_takeover_waits_until_the_doubts_are_settled() {
    let (mut bench, device, id) = successor(36_000_000);
    bench.worker().cancel(id).unwrap();
    plan_takeover(&mut bench, &device, 60_000);
    // A step takes drafts before it looks at the directory.
    crate::books::clock::SKIPPED_MS.set(61_000);
    let refusal = bench.send(correction(id, "Tuesday"));
    assert!(matches!(refusal, Err(Error::Conflict(_))));
}

#[test]
fn a_waiting_alert_is_corrected_for_those_who_may_have_it_and_not_for_todays_group() {
    let (mut bench, device, id) = successor(3_600_000);
    std::thread::sleep(Duration::from_millis(5));
    bench.bring_forward(id);
    list(&mut bench, Some(&device));
    bench.put("0", "", &[]);
    bench.put("1", "", &["North"]);
    let refusal = bench.send(correction(id, "Tuesday"));
    assert!(matches!(refusal, Err(Error::Conflict(_))));
    bench.worker().cancel(id).unwrap();
    let right = bench.sent(correction(id, "Tuesday"));
    bench.drain_after(right);
    assert_eq!(["0", "1"].map(|it| bench.texts(it).len()), [1, 0]);
}

#[test]
fn whoever_is_entered_in_an_overdue_alerts_group_before_the_review_may_have_it() {
    let mut bench = Bench::new(3);
    bench.put("0", "", &["North"]);
    let to = crate::Audience::Group("North".into());
    let id = bench.sent(later(
        Draft {
            to,
            ..to_all("Monday")
        },
        3_600_000,
    ));
    let backup = bench.backup().unwrap();
    restore(&mut bench, &backup, None);
    bench.bring_forward(id);
    bench.restart();
    bench.put("1", "", &["North"]);
    let decisions = Decisions {
        cancel: vec![id],
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    assert_eq!(bench.alert(id).may_have, 2);
}

#[test]
fn a_successors_own_backup_from_before_the_takeover_keeps_what_she_may_have_sent_since() {
    let (mut bench, device, id) = successor(3_600_000);
    let backup = bench.backup().unwrap();
    list(&mut bench, Some(&device));
    let listing = bench.local.directory.clone();
    restore(&mut bench, &backup, None);
    bench.worker().hear(Notice::Directory(listing));
    std::thread::sleep(Duration::from_millis(5));
    bench.bring_forward(id);
    let decisions = Decisions {
        cancel: vec![id],
        ..Decisions::default()
    };
    bench.worker().confirm(decisions).unwrap();
    bench.round(|_| true);
    assert_eq!(bench.alert(id).may_have, 1);
}

#[test]
fn what_fell_due_after_the_old_device_was_revoked_waits_too() {
    let (mut bench, between) = taken_over(true);
    assert_eq!(bench.texts("0"), ["overdue", "after"]);
    assert!(bench.alert(between).slowed);
}

#[test]
fn a_laptop_that_was_replaced_takes_no_code() {
    let mut bench = Bench::new(1);
    bench.put("new", "", &[]);
    let invitation = bench.invite("new", false);
    let reply = bench.answer("new", &invitation);
    let successor = Identity::generate(&mut bench.rng);
    list(&mut bench, Some(&successor));
    let refusal = bench.worker().take_codes(find_codes(&reply)).err();
    assert!(matches!(
        refusal,
        Some(Error::Refused(Refusal::NotInDirectory))
    ));
    assert_eq!(bench.status().enrolled, 1);
}

#[test]
fn a_restored_ledger_counts_as_spent_until_the_next_window() {
    let budget = Some(lantern_protocol::Budget::new(1000));
    let mut bench = Bench::with_settings(1, |it| it.budget = budget);
    let backup = bench.backup().unwrap();
    let spending = |bench: &mut Bench| bench.status().budget.unwrap();
    assert_eq!(spending(&mut bench).spent, 0.0);
    restore(&mut bench, &backup, None);
    bench.worker().confirm(Decisions::default()).unwrap();
    let cap = f64::from(spending(&mut bench).cap);
    assert_eq!(spending(&mut bench).spent, cap);
    let worker = bench.worker();
    worker.books.clock.handle_receipt(now_ms());
    worker.step(Vec::new());
    bench.restart();
    assert!(spending(&mut bench).spent == cap && spending(&mut bench).lifetime >= cap);
    let worker = bench.worker();
    worker.books.clock.advance(30 * backups::DAY_MS);
    worker
        .books
        .clock
        .handle_receipt(worker.books.clock.wall_ms());
    let status = worker.status(Traffic::new(0, 10_000, now_ms())).unwrap();
    assert_eq!(status.budget.unwrap().spent, 0.0);
}
