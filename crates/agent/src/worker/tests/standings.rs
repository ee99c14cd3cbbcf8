//! Each notice says whom it is about, under a serial that only a later change passes.

use lantern_notification::Notice::{Enrolled, Removed, Renewed, Replaced};
use lantern_notification::{Notice, PersonId, Serial, Standing};

use super::steps::same;
use super::*;
use crate::books::clock::{Clock, SKIPPED_MS};
use crate::{Change, Decisions, Person};

const YEAR_MS: i64 = 365 * 86_400_000;

impl Bench {
    /// Invites `id`, and enrols her again on the phone `on`. The new pair is filed under `label`.
    pub fn enrol_on(&mut self, id: &str, on: &str, label: &str) {
        let invitation: Invitation = self.invite(id, false).parse().unwrap();
        let (key, device) = (
            self.phones[on].key.clone(),
            self.worker().books.listing.device.verifying_key(),
        );
        let (pair, reply) = invitation.accept(&key, &device, &mut self.rng).unwrap();
        let phone = Phone {
            key,
            contact: Contact::new(pair),
            read: Vec::new(),
            inbox: Vec::new(),
            notices: Vec::new(),
        };
        self.phones.insert(label.into(), phone);
        self.accept(&reply.to_string());
    }

    fn last_standing(&self, label: &str) -> Standing {
        self.phones[label].notices.last().unwrap().standing.unwrap()
    }

    /// The notice with the highest serial.
    fn last_word(&self, label: &str) -> (Notice, &str) {
        let notices = self.phones[label].notices.iter();
        let highest = notices.max_by_key(|it| it.standing.unwrap().serial);
        highest.map(|it| (it.notice.unwrap(), &*it.text)).unwrap()
    }

    /// The restore that is marked in the `nth` page that the phone has read.
    fn mark_in(&self, label: &str, nth: usize) -> Option<u64> {
        let (phone, worker) = (&self.phones[label], self.worker.as_ref()?);
        let key = phone.notices.first()?.standing?.mark_key?;
        key.scan(
            &worker.books.listing.device.verifying_key(),
            &phone.read[nth],
        )
    }

    /// The phones that read a mark before any notice of its restore.
    fn forgotten(&self) -> Vec<String> {
        let device = self
            .worker
            .as_ref()
            .unwrap()
            .books
            .listing
            .device
            .verifying_key();
        let is_forgotten = |(label, phone): &(&String, &Phone)| {
            let (mut contact, mut told_ms) = (Contact::new(phone.contact.pair().clone()), 0);
            phone.read.iter().enumerate().any(|(nth, page)| {
                let found = contact.scan(&phone.key, &device, page, &phone.read[..nth]);
                let standings = found.iter().filter_map(|it| it.content().standing);
                told_ms = standings.fold(told_ms, |ms, it| ms.max(it.serial.restored_ms));
                self.mark_in(label, nth) > Some(told_ms)
            })
        };
        Vec::from_iter(
            self.phones
                .iter()
                .filter(is_forgotten)
                .map(|it| it.0.clone()),
        )
    }

    fn id_on_slip(&mut self, id: &str) -> PersonId {
        let invitation: Invitation = self.invite(id, true).parse().unwrap();
        self.worker().withdraw_invitations(vec![id.into()]).unwrap();
        invitation.person().unwrap()
    }

    fn go_back_to(&mut self, backup: &[u8]) {
        self.worker = None;
        self.dir = super::restore::restored(backup, None).unwrap();
        self.restart();
    }
}

fn with_ana() -> Bench {
    let mut bench = Bench::new(0);
    bench.put("ana", "Ana", &[]);
    bench.enrol("ana", "ana");
    bench.drain();
    bench
}

#[test]
fn a_persons_id_is_her_own_and_lasts_as_long_as_her_entry() {
    let mut bench = with_ana();
    let hers = bench.id_on_slip("ana");
    assert_eq!(bench.last_standing("ana").person, hers);
    bench.put("namesake", "Ana", &[]);
    assert_ne!(bench.id_on_slip("namesake"), hers);
    assert_ne!(with_ana().id_on_slip("ana"), hers);

    bench.put("ana", "Obi", &[]);
    bench.enrol("ana", "elsewhere");
    let backup = bench.backup().unwrap();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    assert_eq!(bench.id_on_slip("ana"), hers);

    bench.worker().remove(vec!["ana".into()]).unwrap();
    bench.drain();
    assert_eq!(bench.last_standing("elsewhere").person, hers);
    bench.put("ana", "Obi", &[]);
    assert_ne!(bench.id_on_slip("ana"), hers);
}

#[test]
fn only_a_move_to_another_phone_is_told_as_replaced() {
    let mut bench = with_ana();
    bench.enrol_on("ana", "ana", "again");
    bench.drain();
    let again = bench.last_standing("again");
    bench.enrol("ana", "elsewhere");
    bench.drain();
    assert_eq!(bench.notices("ana"), [(Enrolled, "Ana"), (Renewed, "")]);
    assert_eq!(bench.notices("again"), [(Enrolled, "Ana"), (Replaced, "")]);
    let [renewed, replaced] = ["ana", "again"].map(|it| bench.last_standing(it).serial);
    assert!(renewed < again.serial && again.serial < replaced);
}

#[test]
fn an_end_ranks_below_her_next_enrolment_however_many_notices_wait_and_however_often_it_is_sent() {
    let mut bench = Bench::new(900);
    bench.drain();
    bench
        .worker()
        .books
        .roster
        .summary
        .untold
        .insert_range(1..900);
    bench.worker().cut_off(vec!["0".into()], None).unwrap();
    bench.enrol_on("0", "0", "again");
    bench.drain();
    let told = ["0", "again"].map(|it| bench.last_standing(it));
    assert!(told[0].person == told[1].person && told[0].serial < told[1].serial);
    bench.restart();
    bench.void_all_pages();
    bench.drain();
    assert_eq!(bench.notices("0"), [(Removed, ""); 2]);
    assert_eq!(["0", "again"].map(|it| bench.last_standing(it)), told);
}

#[test]
fn a_change_after_a_restore_outranks_one_that_it_forgot_though_a_clock_was_a_year_ahead() {
    let changes: [fn(&mut Bench); 3] = [
        |bench| bench.worker().remove(vec!["ana".into()]).unwrap(),
        |bench| {
            let renamed = Person {
                name: "Obi".into(),
                ..Person::with_id("ana".into())
            };
            super::phones::import(bench, vec![Change::Put(renamed)]);
        },
        |_| {},
    ];
    for before_the_review in changes {
        let mut bench = with_ana();
        let backup = bench.backup().unwrap();
        let skipped_ms = SKIPPED_MS.replace(SKIPPED_MS.get() + 365 * 86_400_000);
        bench.restart();
        bench.put("ana", "Ana Ruiz", &[]);
        // As high as it could be, if the relays' clocks were ahead too.
        let forgotten = Serial {
            restored_ms: 0,
            changed_ms: bench.worker().books.clock.wall_ms(),
        };
        assert!(forgotten.changed_ms > crate::now_ms() + 364 * 86_400_000);
        SKIPPED_MS.set(skipped_ms);
        // The second forgets the first restore too.
        let mut highest = forgotten;
        for _ in 0..2 {
            bench.go_back_to(&backup);
            before_the_review(&mut bench);
            bench.worker().confirm(Decisions::default()).unwrap();
            bench.restart();
            bench.drain();
            assert!(bench.last_standing("ana").serial > highest);
            highest = bench.last_standing("ana").serial;
            if !bench.worker().books.roster.enrolled().is_empty() {
                bench.worker().cut_off(vec!["ana".into()], None).unwrap();
                bench.drain();
                assert_eq!(bench.last_word("ana"), (Removed, ""));
                highest = bench.last_standing("ana").serial;
            }
        }
    }
}

/// No receipt has come yet. The next reading of the clock is right again.
fn misset_since_its_start(bench: &mut Bench, ahead_ms: i64) -> &mut Worker {
    let worker = bench.worker();
    worker.books.clock = Clock::new();
    worker.books.clock.misset(ahead_ms);
    worker
}

fn review_by(bench: &mut Bench, backup: &[u8], ahead_ms: i64, redo: impl Fn(&mut Worker)) {
    bench.go_back_to(backup);
    let worker = misset_since_its_start(bench, ahead_ms);
    redo(worker);
    worker.confirm(Decisions::default()).unwrap();
    bench.drain();
}

#[test]
fn a_removal_after_a_second_restore_holds_whatever_the_clock_said_at_either() {
    for (first_ms, second_ms) in [(YEAR_MS, 0), (0, -YEAR_MS)] {
        let mut bench = with_ana();
        let backup = bench.backup().unwrap();
        review_by(&mut bench, &backup, first_ms, |_| {});
        bench.put("ana", "Obi", &[]);
        bench.drain();
        let remove = |it: &mut Worker| it.remove(vec!["ana".into()]).unwrap();
        review_by(&mut bench, &backup, second_ms, remove);
        assert_eq!(bench.last_word("ana"), (Removed, ""), "{first_ms}");
    }
}

#[test]
fn a_restore_takes_back_each_end_and_name_that_it_forgot() {
    let forgotten: [fn(&mut Bench); 4] = [
        |bench| bench.worker().remove(vec!["ana".into()]).unwrap(),
        |bench| drop(bench.enrol("ana", "elsewhere")),
        |bench| bench.enrol_on("ana", "ana", "again"),
        |bench| bench.put("ana", "Obi", &[]),
    ];
    for change in forgotten {
        let mut bench = with_ana();
        let backup = bench.backup().unwrap();
        change(&mut bench);
        bench.drain();
        review_by(&mut bench, &backup, 0, |_| {});
        assert_eq!(bench.last_word("ana"), (Enrolled, "Ana"));
    }
}

#[test]
fn an_end_that_waited_in_a_backup_stays_below_what_followed_it() {
    let mut bench = with_ana();
    bench.enrol_on("ana", "ana", "again");
    let backup = bench.backup().unwrap();
    bench.drain();
    let followed = bench.last_standing("again").serial;
    review_by(&mut bench, &backup, 0, |_| {});
    assert!(bench.last_standing("ana").serial < followed);
}

#[test]
fn a_phone_whose_enrolment_a_restore_forgot_does_not_stay_enrolled() {
    let mut bench = with_ana();
    let backup = bench.backup().unwrap();
    bench.enrol("ana", "new");
    bench.drain();
    assert!(bench.forgotten().is_empty());
    review_by(&mut bench, &backup, 0, |_| {});
    assert_eq!(bench.forgotten(), ["new"]);
    // It is marked once.
    bench.worker().flush();
    bench.restart();
    (0..3).for_each(|_| bench.round(|_| panic!("a real column")));
}

#[test]
fn marks_reach_each_forgotten_phone_and_frighten_no_other_through_losses_and_crashes() {
    for (is_light, kept) in [(false, 0), (false, 300), (true, 0), (true, 300)] {
        let mut bench = match is_light {
            true => Bench::light(kept, 3),
            false => Bench::new(kept),
        };
        let backup = bench.backup().unwrap();
        let late = Vec::from_iter((10..50).map(|it| format!("late {it}")));
        for id in &late {
            bench.put(id, id, &[]);
            bench.enrol(id, id);
        }
        bench.drain();
        bench.go_back_to(&backup);
        bench.worker().confirm(Decisions::default()).unwrap();
        let (mut columns, mut has_crashed) = (0, false);
        while bench.worker().books.roster.summary.serials.is_unmarked() {
            bench.round(|_| {
                columns += 1;
                columns % 5 != 0
            });
            let is_marked = |id: &String| bench.mark_in(id, bench.phones[id].read.len() - 1);
            if !has_crashed && late.iter().any(|it| is_marked(it).is_some()) {
                bench.restart();
                has_crashed = true;
            }
            assert!(bench.pages < 500);
        }
        assert!(has_crashed);
        assert_eq!(bench.forgotten(), late);
    }
}

#[test]
fn the_pages_that_relays_keep_always_have_a_mark_of_the_last_restore() {
    const KEPT_ROUNDS: u64 = 1_000;
    let mut bench = Bench::with_settings(0, |it| it.retention_rounds = Some(KEPT_ROUNDS));
    let backup = bench.backup().unwrap();
    bench.put("ana", "Ana", &[]);
    bench.enrol("ana", "ana");
    bench.drain();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    let mut times = Vec::new();
    for restarts in [false, true, false, false] {
        for _ in 0..10 {
            bench.round(|_| true);
            times.extend(bench.mark_in("ana", bench.phones["ana"].read.len() - 1));
        }
        restarts.then(|| bench.restart());
        bench.round.0 += KEPT_ROUNDS * 2 / 3;
        let then_ms = (bench.local.directory.settings).round_start_ms(bench.round);
        SKIPPED_MS.set(SKIPPED_MS.get() + then_ms - bench.worker().books.clock.wall_ms());
    }
    assert_eq!(times, [times[0]; 4]);
}

#[test]
fn when_a_mark_goes_does_not_show_what_its_channel_holds() {
    let mut bench = Bench::light(60, 3);
    let backup = bench.backup().unwrap();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    bench.round(|_| true);
    while bench.worker().books.outbox.counts.notices > 0 {
        let pages = bench.offer(|_| true);
        for receipt in bench.publish(pages) {
            bench.worker().hear(super::Notice::Receipt(receipt));
        }
        bench.worker().settle().unwrap();
    }
    for text in ["Leave now", "Take the stairs"] {
        bench
            .send(Draft {
                urgent: true,
                ..to("0", text)
            })
            .unwrap();
        bench.worker().sign_bulk(1);
    }
    assert!(bench.worker().with(|it, books| it.marks_need_work(books)));
    bench.round(|_| true);
    assert!(bench.texts("0").is_empty());
    let is_marked = |id: &String| bench.mark_in(id, bench.pages - 1).is_some();
    assert!(bench.phones.keys().all(is_marked));
    bench.drain();
    assert_eq!(bench.phones_with("Take the stairs"), 1);
}

#[test]
fn a_removal_holds_after_an_unnoticed_rollback_whatever_the_clock_said_at_either_change() {
    for (before_ms, after_ms) in [(YEAR_MS, 0), (15_000, 0), (0, -YEAR_MS)] {
        remove_after_a_rollback(before_ms, after_ms);
    }
}

fn remove_after_a_rollback(before_ms: i64, after_ms: i64) {
    let mut bench = with_ana();
    bench.worker = None;
    let snapshot = TempDir::new().unwrap();
    for file in bench.dir.path().read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), snapshot.path().join(file.file_name())).unwrap();
    }
    bench.restart();
    let renamed = Person {
        name: "Obi".into(),
        ..Person::with_id("ana".into())
    };
    let worker = misset_since_its_start(&mut bench, before_ms);
    worker.upsert(vec![same(renamed)]).unwrap();
    bench.drain();
    (bench.worker, bench.dir) = (None, snapshot);
    bench.restart();
    misset_since_its_start(&mut bench, after_ms)
        .remove(vec!["ana".into()])
        .unwrap();
    bench.drain();
    assert_eq!(bench.notices("ana").last(), Some(&(Removed, "")));
    assert_eq!(bench.last_word("ana").0, Removed);
}

#[test]
fn a_restore_is_marked_again_after_a_repair() {
    let mut bench = Bench::new(0);
    let backup = bench.backup().unwrap();
    bench.put("ana", "Ana", &[]);
    bench.enrol("ana", "ana");
    bench.drain();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    let marks = |bench: &mut Bench| {
        Vec::from_iter((0..10).filter_map(|_| {
            bench.round(|_| true);
            bench.mark_in("ana", bench.phones["ana"].read.len() - 1)
        }))
    };
    let first = marks(&mut bench);
    assert_eq!(first.len(), 1);
    let shards = Vec::from_iter(bench.local.directory.settings.all_shards());
    bench.repair(&shards);
    assert_eq!(marks(&mut bench), first);
}

#[test]
#[should_panic(expected = "open bug: restore-forgets-member-unwarned")]
fn a_phone_whose_notices_are_older_than_marks_gets_alerts_or_a_warning_after_a_restore() {
    let mut bench = with_ana();
    let backup = bench.backup().unwrap();
    bench.put("bo", "Bo", &[]);
    bench.enrol("bo", "bo");
    bench.drain();
    // Notices had no standing before release 0.6.0.
    let notices = &mut bench.phones.get_mut("bo").unwrap().notices;
    notices.iter_mut().for_each(|it| it.standing = None);
    let heard = notices.len();
    review_by(&mut bench, &backup, 0, |_| {});
    bench.sent(to_all("hall"));
    bench.drain();
    assert_eq!(bench.texts("ana"), ["hall"]);
    let is_warned = bench.forgotten() == ["bo"] || bench.phones["bo"].notices.len() > heard;
    assert!(
        is_warned || bench.texts("bo") == ["hall"],
        "open bug: restore-forgets-member-unwarned"
    );
}

#[test]
#[should_panic(expected = "open bug: alert-waits-behind-notices")]
fn an_alert_is_as_prompt_after_a_restore_as_before_it() {
    let rounds_for = |bench: &mut Bench, text: &str| {
        bench.work();
        bench.sent(to_all(text));
        let has_come = |_: &u32| {
            bench.round(|_| true);
            bench.phones_with(text) == 200
        };
        (1..500).find(has_come).unwrap()
    };
    let mut bench = Bench::light(200, 1);
    bench.drain();
    let before = rounds_for(&mut bench, "before");
    bench.drain();
    let backup = bench.backup().unwrap();
    bench.go_back_to(&backup);
    bench.worker().confirm(Decisions::default()).unwrap();
    (0..3).for_each(|_| bench.round(|_| true));
    let after = rounds_for(&mut bench, "after");
    assert!(
        after <= before + 2,
        "open bug: alert-waits-behind-notices: {after} rounds, and not {before}"
    );
}
