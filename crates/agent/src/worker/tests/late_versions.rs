//! A handover's versions that are carried by hand, are published late, or give the old device its place back.
//!
//! Times are minutes from the review. The alert is for a group that has "0", and is due at 60.

use rand::RngExt;

use super::restore::successor;
use super::steps::*;
use super::*;
use crate::AlertId;
use crate::worker::clock::SKIPPED_MS;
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
        Self {
            signed: bench.worker().directories(),
            published: bench.worker().directories(),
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

    /// She starts her agent, and it hears from the relays.
    fn run_at(&mut self, minute: u64) -> &mut Self {
        SKIPPED_MS.set(minute * MINUTE_MS);
        let bench = &mut self.bench;
        bench.restart();
        let known = bench.worker().directories().latest().version;
        for next in self.published.iter().skip(known as usize) {
            bench.worker().hear(Notice::Directory(next.clone()));
        }
        let now_ms = bench.worker().clock.wall_ms();
        let in_force = self.published.at_time(now_ms).clone();
        let is_listed = (in_force.organizer_with_key(&bench.worker().listing.key)).is_some();
        (bench.round, bench.local.directory) = (in_force.settings.round_at(now_ms), in_force);
        (0..4).for_each(|_| bench.round(|_| is_listed));
        self
    }

    /// "1" joins the group before she learns of the takeover.
    #[track_caller]
    fn waits_and_can_be_corrected_at(&mut self, minute: u64) {
        self.bench.put("1", "", &["North"]);
        self.run_at(minute);
        assert!(self.bench.texts("0").is_empty(), "it went unasked");
        assert!(self.bench.alert(self.alert).slowed);
        assert_eq!(self.bench.worker().cancel(self.alert).unwrap().may_have, 2);
        self.bench.sent(correction(self.alert, "Tuesday"));
        self.run_at(minute + 10).bench.drain();
        assert_eq!(self.bench.phones_with("Tuesday"), 2);
    }
}

#[test]
fn a_plan_that_she_has_by_hand_may_have_been_published_late() {
    let mut it = Story::new();
    it.sign(&[New], 30).carry().run_at(10);
    it.publish().waits_and_can_be_corrected_at(90);
}

#[test]
fn so_may_one_that_brings_a_published_plan_forward() {
    let mut it = Story::new();
    it.sign(&[New], 200).publish().run_at(10);
    it.sign(&[New], 30).carry().run_at(20);
    it.publish().waits_and_can_be_corrected_at(90);
}

#[test]
fn so_may_one_that_is_still_to_come_by_a_slow_clock() {
    let mut it = Story::new();
    let plan = it.sign(&[New], 30).publish().signed.latest().clone();
    it.bench.worker().hear(Notice::Directory(plan));
    it.bench.work();
    it.waits_and_can_be_corrected_at(90);
}

#[test]
fn a_plan_that_a_relay_had_in_time_holds_nothing_back() {
    let mut it = Story::new();
    it.sign(&[New], 30).publish().run_at(10).run_at(90);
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
            it.publish().waits_and_can_be_corrected_at(90);
        }
    }
}

#[test]
fn so_may_one_whose_return_is_withdrawn_late() {
    let mut it = Story::new();
    it.sign(&[New], 10).publish().run_at(20);
    it.sign(&[Old], 50).publish().run_at(30);
    it.sign(&[New], 40).run_at(70);
    it.publish().waits_and_can_be_corrected_at(90);
}

#[test]
fn so_may_it_if_she_has_that_withdrawal_by_hand() {
    let mut it = Story::new();
    it.sign(&[New], 10).sign(&[Old], 50).publish().run_at(20);
    it.sign(&[New], 30).carry().run_at(40).run_at(70);
    it.publish().waits_and_can_be_corrected_at(90);
}

#[test]
fn so_may_one_beside_which_she_was_listed_by_mistake() {
    let mut it = Story::new();
    it.sign(&[Old, New], 10).publish().run_at(20);
    it.sign(&[New], 80).publish().run_at(30);
    it.waits_and_can_be_corrected_at(90);
}

#[test]
fn a_review_that_an_earlier_release_did_not_note_counts_too() {
    for (takeover, knows_plan, upgrade) in [
        (80, false, 20),
        (80, true, 70),
        (80, true, 85),
        (40, true, 20),
    ] {
        let mut it = Story::new();
        it.sign(&[New], takeover).publish();
        if knows_plan {
            it.run_at(10);
        }
        it.bench.worker().store.delete::<Reviewed>(0..=0).unwrap();
        it.bench.put("1", "", &["North"]);
        it.run_at(upgrade);
        match takeover < 60 {
            true => assert_eq!(it.run_at(50).run_at(90).bench.phones_with("Monday"), 2),
            false => it.waits_and_can_be_corrected_at(90),
        }
    }
}

#[test]
fn so_does_it_if_she_has_yet_to_hear_that_the_handover_was_put_off() {
    let mut it = Story::new();
    it.sign(&[New], 40).publish().run_at(10);
    it.bench.worker().store.delete::<Reviewed>(0..=0).unwrap();
    it.sign(&[Old], 20).sign(&[New], 80).publish();
    it.waits_and_can_be_corrected_at(90);
}

#[test]
fn a_plan_to_hand_on_that_is_void_before_its_time_holds_nothing_back() {
    for (plan, hears_early) in [(1000, false), (50, true)] {
        let mut it = Story::new();
        it.sign(&[New], 10).publish().run_at(20);
        it.sign(&[Old], plan).publish().run_at(30);
        it.sign(&[New], 40).publish();
        if hears_early {
            it.run_at(45);
        }
        assert_eq!(it.run_at(90).bench.texts("0"), ["Monday"], "{plan}");
    }
}

#[test]
fn the_old_device_sends_unasked_after_a_handover_that_was_withdrawn_in_time() {
    let mut it = Story::on_old_device();
    it.sign(&[New], 20).publish().run_at(10);
    it.sign(&[Old], 15).publish().run_at(90);
    assert_eq!(it.bench.texts("0"), ["Monday"]);
}

#[test]
#[should_panic(expected = "open bug: own-alerts-wait")]
fn a_device_that_was_never_restored_sends_its_own_alert_once_it_is_listed() {
    let mut it = Story::on_old_device();
    it.sign(&[New], 80).publish();
    (it.bench.worker, it.bench.dir) = (None, TempDir::new().unwrap());
    Agent::create(
        it.bench.dir.path(),
        &it.device,
        &it.signed,
        &Lock::key(LOCK),
    )
    .unwrap();
    it.bench.restart();
    let enrolment = it.bench.pair("0".into());
    it.bench.worker().enrol(vec![enrolment]).unwrap();
    it.run_at(20);
    it.bench.sent(later(to_all("Hers"), 40 * MINUTE_MS));
    it.run_at(30).run_at(90);
    assert_eq!(it.bench.texts("0"), ["Hers"], "open bug: own-alerts-wait");
}

#[test]
#[should_panic(expected = "open bug: old-device-returns")]
fn the_old_device_holds_what_fell_due_before_a_late_withdrawal() {
    let mut it = Story::on_old_device();
    it.sign(&[New], 20).publish().run_at(10).run_at(30);
    it.sign(&[Old], 15).publish().run_at(90);
    assert!(
        it.bench.texts("0").is_empty(),
        "open bug: old-device-returns"
    );
}

#[test]
fn what_she_cancelled_before_the_old_device_came_back_can_be_corrected() {
    let mut it = Story::new();
    it.sign(&[New], 20).publish().run_at(30);
    assert_eq!(it.bench.worker().cancel(it.alert).unwrap().may_have, 0);
    it.sign(&[Old], 15).publish().run_at(40);
    it.sign(&[New], 80).publish().run_at(90);
    assert_eq!(it.bench.alert(it.alert).may_have, 1);
}

#[test]
fn what_is_due_while_no_other_device_is_listed_goes_unasked() {
    let cases: [(&[Device], u64, u64); 3] = [(&[Old], 30, 50), (&[Old], 100, 120), (&[], 30, 80)];
    for (between, from, until) in cases {
        let mut it = Story::new();
        it.sign(&[New], 10).publish().run_at(20);
        it.sign(between, from).sign(&[New], until).publish();
        it.run_at(40).run_at(90);
        assert_eq!(it.bench.texts("0"), ["Monday"], "{from} to {until}");
    }
}

#[test]
fn in_any_order_of_signing_carrying_and_publishing_the_alert_goes_or_waits_as_it_must() {
    for seed in super::life::seeds("0..100") {
        println!("seed {seed}");
        let (mut it, mut rng) = (Story::new(), StdRng::seed_from_u64(seed));
        let (due_ms, mut was_hers) = (it.bench.alert(it.alert).send_ms, false);
        for minute in (3..100).step_by(10) {
            for _ in 0..3 {
                let later = minute + 4 + 10 * rng.random_range(0..3);
                match rng.random_range(0..8) {
                    0 | 1 => it.sign(&[New], later),
                    2 => it.sign(&[Old], later),
                    3 => it.sign(&[New], later).carry(),
                    4 | 5 => it.publish(),
                    _ => it.run_at(minute),
                };
            }
            if minute < 60 {
                let in_force = it.published.at_time(due_ms);
                was_hers = in_force.organizers[0].card == it.device.card();
            }
        }
        it.sign(&[New], 130).publish().run_at(140).bench.drain();
        let (has_gone, waits) = (
            it.bench.phones_with("Monday") > 0,
            it.bench.alert(it.alert).slowed,
        );
        assert_ne!(has_gone, waits);
        assert!(was_hers || waits, "it went unasked");
        let cancelled = it.bench.worker().cancel(it.alert).unwrap();
        assert_eq!(cancelled.may_have, u64::from(waits));
    }
}

#[test]
fn a_correction_marks_the_text_that_the_old_device_sent_after_she_had_replaced_it() {
    let cases: [(&[Device], u64, bool); 3] =
        [(&[Old], 80, true), (&[Old], 50, false), (&[], 80, false)];
    for (between, until, may_have_gone) in cases {
        for runs_when_due in [false, true] {
            let mut it = Story::new();
            it.sign(&[New], 20).publish().run_at(30);
            it.bench.sent(correction(it.alert, "Tuesday"));
            it.sign(between, 40).sign(&[New], until).publish();
            // She learns of the next takeover in time.
            it.run_at(45);
            if runs_when_due {
                it.run_at(70).bench.worker().flush();
            }
            it.run_at(90).bench.drain();
            assert_eq!(it.bench.texts("0"), ["Tuesday"]);
            let corrects = it.bench.phones["0"].inbox[0].corrects;
            assert_eq!(corrects, may_have_gone.then_some(it.alert), "{until}");
        }
    }
}

#[test]
#[should_panic(expected = "open bug: edit-before-old-device-returns")]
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
    it.bench.worker().cancel(edited).unwrap();
    it.bench.sent(correction(edited, "Tuesday"));
    it.run_at(100).bench.drain();
    assert_eq!(it.bench.texts("0"), ["Tuesday"]);
    let corrects = it.bench.phones["0"].inbox[0].corrects;
    assert_eq!(
        corrects,
        Some(it.alert),
        "open bug: edit-before-old-device-returns"
    );
}
