//! A change of device that is carried by hand, is published late, or is undone by a recovery.
//!
//! Times are minutes from the review. The alert is for a group that has "0", and is due at 60.

use super::restore::{restore, successor};
use super::steps::*;
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertDecision, AlertId, Decisions};
use Device::{New, Old};

const MINUTE_MS: u64 = 60_000;

#[derive(Clone, Copy)]
enum Device {
    Old,
    New,
}

struct Story {
    bench: Bench,
    device: Identity,
    alert: AlertId,
    /// As the old device would send it, a day late.
    old_text: Content,
    signed: Directories,
    published: Directories,
}

impl Story {
    fn new() -> Self {
        SKIPPED_MS.set(0);
        Self::of(successor(60 * MINUTE_MS))
    }

    fn on_old_device() -> Self {
        SKIPPED_MS.set(0);
        let mut bench = Bench::new(1);
        let alert = bench.sent(later(to_all("Monday"), 60 * MINUTE_MS));
        let device = Identity::generate(&mut bench.rng);
        Self::of((bench, device, alert))
    }

    fn of((mut bench, device, alert): (Bench, Identity, AlertId)) -> Self {
        let worker = bench.worker();
        let (_, mut old) = worker
            .books
            .outbox
            .find(&worker.books.store, alert)
            .unwrap();
        old.start(old.send_ms + backups::DAY_MS);
        Self {
            old_text: old.content_of(0),
            signed: bench.worker().books.listing.directories.clone(),
            published: bench.worker().books.listing.directories.clone(),
            bench,
            device,
            alert,
        }
    }

    /// A version with an organizer for each of `entries`. Her members follow the first.
    fn sign(&mut self, entries: &[Device], minute: u64) -> &mut Self {
        let first = self.signed.version(1).unwrap();
        let time_ms = self.bench.enrolled_ms + minute * MINUTE_MS;
        let mut next = first.taking_effect(first.settings.round_at(time_ms));
        let old = next.organizers.remove(0);
        for (id, device) in (0..).zip(entries) {
            let mut entry = old.clone();
            entry.id.0 = id;
            if matches!(device, New) {
                entry.card = self.device.card();
            }
            next.organizers.push(entry);
        }
        let next = self.signed.latest().successor_with(next);
        let next = next.sign(&self.bench.local.federation).unwrap();
        self.signed.add(next).unwrap();
        self
    }

    fn publish(&mut self) -> &mut Self {
        self.published = self.signed.clone();
        self
    }

    fn carry(&mut self) -> &mut Self {
        self.bench.worker = None;
        Agent::join(self.bench.dir.path(), &self.signed, &Lock::key(LOCK)).unwrap();
        self
    }

    /// The new device gets an empty store.
    fn start_afresh(&mut self) -> &mut Self {
        (self.bench.worker, self.bench.dir) = (None, TempDir::new().unwrap());
        let (folder, lock) = (self.bench.dir.path(), Lock::key(LOCK));
        Agent::create(folder, &self.device, &self.signed, &lock).unwrap();
        self
    }

    /// She starts her agent, and it hears from the relays.
    fn run_at(&mut self, minute: u64) -> &mut Self {
        SKIPPED_MS.set(minute * MINUTE_MS);
        let bench = &mut self.bench;
        bench.restart();
        let known = bench
            .worker()
            .books
            .listing
            .directories
            .clone()
            .latest()
            .version;
        for next in self.published.iter().skip(known as usize) {
            bench.worker().hear(Notice::Directory(next.clone()));
        }
        let now_ms = bench.worker().books.clock.wall_ms();
        let in_force = self.published.at_time(now_ms).clone();
        let is_listed = (in_force.organizer_with_key(&bench.worker().books.listing.key)).is_some();
        (bench.round, bench.local.directory) = (in_force.settings.round_at(now_ms), in_force);
        bench.work();
        if is_listed {
            (0..4).for_each(|_| bench.round(|_| true));
        }
        self
    }

    #[track_caller]
    fn marks_the_old_text(&self) {
        assert!(is_marked_by(
            &self.old_text,
            &self.bench.phones["0"].inbox[0]
        ));
    }

    /// "1" joins the group before she learns of the takeover.
    #[track_caller]
    fn waits_and_can_be_corrected_at(&mut self, minute: u64) {
        self.bench.put("1", "", &["North"]);
        self.run_at(minute);
        assert!(self.bench.texts("0").is_empty(), "it went unasked");
        assert!(self.bench.alert(self.alert).slowed);
        assert_eq!(self.bench.worker().cancel(self.alert).unwrap().may_have, 2);
        self.can_be_corrected_at(minute);
    }

    /// The same for a device that has its place back, which asks her at its review.
    #[track_caller]
    fn is_reviewed_and_can_be_corrected_at(&mut self, minute: u64) {
        self.bench.put("1", "", &["North"]);
        self.run_at(minute);
        assert!(self.bench.texts("0").is_empty(), "it went unasked");
        self.review(AlertDecision::Cancel).run_at(minute + 1);
        assert_eq!(self.bench.alert(self.alert).may_have, 2);
        self.can_be_corrected_at(minute);
    }

    #[track_caller]
    fn review(&mut self, decision: AlertDecision) -> &mut Self {
        let decisions = Decisions {
            other_alerts: Some(decision),
            ..Decisions::default()
        };
        self.bench.worker().confirm(decisions).unwrap();
        self
    }

    #[track_caller]
    fn can_be_corrected_at(&mut self, minute: u64) {
        self.bench.sent(correction(self.alert, "Tuesday"));
        self.run_at(minute + 10).bench.drain();
        assert_eq!(self.bench.phones_with("Tuesday"), 2);
    }
}

#[test]
fn what_is_overdue_at_her_first_receipt_waits_however_she_heard_of_the_change() {
    for is_by_hand in [true, false] {
        let mut it = Story::new();
        it.sign(&[New], 30);
        match is_by_hand {
            true => it.carry(),
            false => it.publish(),
        };
        it.run_at(10).publish().waits_and_can_be_corrected_at(90);
    }
}

#[test]
fn what_falls_due_after_her_first_receipt_goes_unasked() {
    let mut it = Story::new();
    it.sign(&[New], 30).publish().run_at(40).run_at(90);
    assert_eq!(it.bench.texts("0"), ["Monday"]);
}

#[test]
fn an_old_device_that_gets_its_place_back_may_send_what_she_kept() {
    // The first makes the takeover void, and the second follows it.
    for (back, sees_takeover) in [(15, true), (40, true), (40, false)] {
        // The second is published late.
        for again in [80, 50] {
            let mut it = Story::new();
            it.sign(&[New], 20).publish().run_at(10);
            if sees_takeover {
                it.run_at(30);
            }
            it.sign(&[Old], back).publish().run_at(45);
            it.sign(&[New], again).run_at(70);
            it.publish().is_reviewed_and_can_be_corrected_at(90);
        }
    }
}

#[test]
fn a_device_that_has_its_place_back_tells_phones_once_as_after_a_restore() {
    let mut it = Story::on_old_device();
    it.bench.put("ana", "Ana", &[]);
    it.bench.enrol("ana", "ana");
    it.bench.drain();
    it.sign(&[New], 10).publish().run_at(20);
    it.sign(&[Old], 30).publish().run_at(40);
    it.review(AlertDecision::Send).run_at(41).bench.drain();
    it.run_at(50).bench.drain();
    let device = it.bench.worker().books.listing.device.verifying_key();
    let phone = &it.bench.phones["ana"];
    let told = phone.notices.last().unwrap().standing.unwrap();
    let minute = told.serial.restored_ms.saturating_sub(it.bench.enrolled_ms) / MINUTE_MS;
    assert!((30..49).contains(&minute), "{minute}");
    let mark = |page| told.mark_key?.scan(&device, page);
    assert_eq!(
        phone.read.iter().find_map(mark),
        Some(told.serial.restored_ms)
    );
}

#[test]
fn so_may_one_whose_return_is_withdrawn_late() {
    let mut it = Story::new();
    it.sign(&[New], 10).publish().run_at(20);
    it.sign(&[Old], 50).publish().run_at(30);
    it.sign(&[New], 40).run_at(70);
    it.publish().is_reviewed_and_can_be_corrected_at(90);
}

#[test]
fn so_may_one_beside_which_she_was_listed_by_mistake() {
    let mut it = Story::new();
    it.sign(&[Old, New], 10).publish().run_at(20);
    it.sign(&[New], 80).publish().run_at(30);
    it.waits_and_can_be_corrected_at(90);
}

#[test]
fn a_device_that_has_its_place_back_sends_nothing_to_a_phone_that_its_successor_cut_off() {
    let mut it = Story::on_old_device();
    it.bench.worker().cancel(it.alert).unwrap();
    it.bench.put("ana", "Ana", &[]);
    it.bench.enrol("ana", "lost");
    it.bench.drain();
    let backup = it.bench.backup().unwrap();
    it.bench.worker = None;
    let old_folder = std::mem::replace(&mut it.bench.dir, TempDir::new().unwrap());
    restore(&mut it.bench, &backup, Some(&it.device));
    it.bench.worker().confirm(Default::default()).unwrap();
    it.sign(&[New], 10).publish().run_at(20);
    it.bench.sent(to_all("Before"));
    it.bench.drain();

    let new = it.bench.pair("ana".into());
    it.bench.worker().enrol(vec![new]).unwrap();
    it.bench.sent(to_all("After"));
    it.run_at(25).bench.drain();
    assert_eq!(it.bench.texts("ana"), ["After"]);
    assert_eq!(it.bench.texts("lost"), ["Before"]);

    (it.bench.worker, it.bench.dir) = (None, old_folder);
    it.sign(&[Old], 30).publish().run_at(40);
    // It may refuse until she has reviewed the roster.
    _ = it.bench.send(to_all("Secret"));
    it.run_at(45);
    assert!(!it.bench.texts("lost").contains(&"Secret"));

    let new = it.bench.pair("ana".into());
    it.bench.worker().cut_off(vec!["ana".into()], None).unwrap();
    it.review(AlertDecision::Send);
    it.bench.worker().enrol(vec![new]).unwrap();
    it.bench.sent(to_all("Secret"));
    it.run_at(50).bench.drain();
    assert_eq!(it.bench.texts("ana"), ["Secret"]);
    assert_eq!(it.bench.texts("lost"), ["Before"]);
}

#[test]
fn someone_whom_only_the_other_device_had_enrolled_gets_the_correction() {
    use AlertDecision::{Cancel, Send};
    // A device that has its place back decides at its review, and a successor after the takeover.
    for decision in [Some(Cancel), Some(Send), None] {
        let mut it = decision.map_or_else(Story::new, |_| Story::on_old_device());
        it.bench.put("gus", "Gus", &["North"]);
        if let Some(decision) = decision {
            it.sign(&[New], 10).publish().run_at(20);
            it.sign(&[Old], 80).publish().run_at(90).review(decision);
        } else {
            it.sign(&[New], 80).publish().run_at(90);
            it.bench.worker().cancel(it.alert).unwrap();
        }
        it.run_at(91).bench.drain();
        it.bench.put("newcomer", "Nia", &["North"]);
        it.bench.enrol("newcomer", "newcomer");
        it.bench.enrol("gus", "gus");
        it.bench.sent(correction(it.alert, "Tuesday"));
        it.run_at(100).bench.drain();
        assert_eq!(it.bench.texts("gus"), ["Tuesday"], "{decision:?}");
        assert!(is_marked_by(&it.old_text, &it.bench.phones["gus"].inbox[0]));
        assert!(it.bench.texts("newcomer").is_empty());
    }
}

#[test]
fn a_device_that_was_never_restored_sends_its_own_alert_once_it_is_listed() {
    let mut it = Story::on_old_device();
    it.sign(&[New], 80).publish().start_afresh();
    it.bench.restart();
    let enrolment = it.bench.pair("0".into());
    it.bench.worker().enrol(vec![enrolment]).unwrap();
    it.run_at(20);
    it.bench.sent(later(to_all("Hers"), 40 * MINUTE_MS));
    it.run_at(30).run_at(90);
    assert_eq!(it.bench.texts("0"), ["Hers"]);
}

#[test]
fn a_newcomer_is_told_that_her_alerts_wait_and_a_successor_that_she_takes_over() {
    for (entries, words) in [(&[Old, New][..], "wait here"), (&[New], "takes over")] {
        let mut it = Story::on_old_device();
        it.sign(entries, 80).publish().start_afresh().run_at(20);
        let (plan, problems) = (it.signed.latest(), it.bench.status().problems);
        let start_ms = plan.settings.round_start_ms(plan.activation);
        let told = problems.iter().find(|it| it.text.contains(words));
        assert_eq!(told.map(|it| it.at_ms), Some(Some(start_ms)), "{words}");
    }
}

#[test]
fn the_old_device_holds_what_fell_due_before_a_late_withdrawal() {
    let mut it = Story::on_old_device();
    it.sign(&[New], 20).publish().run_at(10).run_at(30);
    it.sign(&[Old], 15).publish().run_at(90);
    assert!(it.bench.texts("0").is_empty());
    assert_eq!(it.bench.worker().review().unwrap().unwrap().alerts_total, 1);
}

#[test]
fn what_she_cancelled_before_the_old_device_came_back_can_be_corrected() {
    let mut it = Story::new();
    it.sign(&[New], 20).publish().run_at(30);
    assert_eq!(it.bench.worker().cancel(it.alert).unwrap().may_have, 0);
    it.sign(&[Old], 15).publish().run_at(40);
    it.sign(&[New], 80).publish().run_at(90);
    it.review(AlertDecision::Send).run_at(91);
    assert_eq!(it.bench.alert(it.alert).may_have, 1);
}

#[test]
fn what_is_due_after_her_return_and_review_goes_unasked() {
    for (from, until) in [(30, 35), (100, 120)] {
        let mut it = Story::new();
        it.sign(&[New], 10).publish().run_at(20);
        it.sign(&[Old], from).sign(&[New], until).publish();
        it.run_at(40)
            .review(AlertDecision::Send)
            .run_at(41)
            .run_at(90);
        assert_eq!(it.bench.texts("0"), ["Monday"], "{from} to {until}");
    }
}

#[test]
fn a_correction_marks_the_text_that_the_old_device_sent_after_she_had_replaced_it() {
    let cases: [(&[Device], u64); 3] = [(&[Old], 80), (&[Old], 50), (&[], 80)];
    for (between, until) in cases {
        for runs_when_due in [false, true] {
            let mut it = Story::new();
            it.sign(&[New], 20).publish().run_at(30);
            it.bench.sent(correction(it.alert, "Tuesday"));
            it.sign(between, 40).sign(&[New], until).publish();
            it.run_at(45);
            if !between.is_empty() {
                it.review(AlertDecision::Send);
            }
            if runs_when_due {
                it.run_at(70).bench.worker().flush();
            }
            it.run_at(90).bench.drain();
            let right = it.bench.alert(it.alert).last_word;
            if it.bench.alert(right).slowed {
                it.bench.worker().renew(right).unwrap();
                it.run_at(91).bench.drain();
            }
            assert_eq!(it.bench.texts("0"), ["Tuesday"]);
            it.marks_the_old_text();
        }
    }
}

#[test]
fn a_correction_marks_the_text_that_the_old_device_sent_after_she_had_edited_it() {
    let mut it = Story::new();
    it.sign(&[New], 20).publish().run_at(30);
    let edit = Submission::edit(it.alert, to_group("North", "Tuesday"));
    let edited = it
        .bench
        .worker()
        .accept(vec![edit])
        .remove(0)
        .unwrap()
        .alert;
    it.sign(&[Old], 40).sign(&[New], 80).publish().run_at(90);
    it.review(AlertDecision::Cancel).run_at(91);
    it.bench.sent(correction(edited, "Tuesday"));
    it.run_at(100).bench.drain();
    assert_eq!(it.bench.texts("0"), ["Tuesday"]);
    it.marks_the_old_text();
}
