//! A repair never takes keys back, whatever false clocks had either side erase.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-agent --lib eras` plays those random lives.

use lantern_notification::RATCHET_MS;
use lantern_protocol::{Bucket, RecordFormat, Repair, Shard};
use rand::RngExt;

use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::roster::rows::pair;
use crate::{Concern, State};

const SHARDS: [Shard; 2] = [Shard(0), Shard(1)];

impl Bench {
    /// Her clock, the relays' and the phones' are so many days ahead from now on.
    fn set_clocks(&mut self, days: u64) {
        SKIPPED_MS.set(days * RATCHET_MS);
        self.round = (self.local.directory.settings).round_at(now_ms() + days * RATCHET_MS);
    }

    fn bucket_of(&self, label: &str) -> Bucket {
        (self.local.directory.settings).bucket_of(&self.phones[label].key.public())
    }

    fn let_phones_erase(&mut self) {
        let time_ms = self.local.directory.settings.round_start_ms(self.round);
        for label in Vec::from_iter(self.phones.keys().cloned()) {
            let era = self.era(self.bucket_of(&label));
            let phone = self.phones.get_mut(&label).unwrap();
            phone.contact.forget_before(era, time_ms);
        }
    }

    /// For a few pages, after which the clocks are put right.
    fn run_ahead(&mut self, days: u64, do_phones_read: bool) {
        self.set_clocks(days);
        (0..3).for_each(|_| self.round(|_| true));
        do_phones_read.then(|| self.let_phones_erase());
        self.set_clocks(0);
    }

    /// It is in force at once, and makes void every page since the start.
    pub fn repair(&mut self, shards: &[Shard]) {
        let before = self.local.directory.clone();
        let mut next = before.successor(before.settings.round_at(now_ms()));
        let repair = |&shard| Repair {
            shard,
            page: PageNumber(1),
            last_round: Some(before.settings.round_at(self.enrolled_ms - 10_000)),
            heads: vec![Default::default(); 2],
        };
        (next.repairs, next.voids_pages) = (shards.iter().map(repair).collect(), shards.into());
        self.local.directory = next.sign(&self.local.federation).unwrap();
        let next = self.local.directory.clone();
        self.worker().hear(Notice::Directory(next));
        self.work();
    }

    fn upgrade(&mut self) {
        let mut settings = self.local.directory.settings.clone();
        settings.record_format = RecordFormat::Revised;
        self.change_settings(0, settings);
    }

    fn deliver(&mut self, text: &str) -> usize {
        let alert = self.sent(to_all(text));
        self.drain();
        assert_eq!(self.alert(alert).state, State::Saved);
        self.phones_with(text)
    }
}

#[test]
fn clocks_that_were_ahead_together_lose_no_alert_after_the_repair() {
    for days in [1, 3, 4000] {
        for (restarts, do_phones_read) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut bench = Bench::new(4);
            // With no earlier receipt, nothing shows the jump.
            bench.run_ahead(days, do_phones_read);
            restarts.then(|| bench.restart());
            bench.repair(&SHARDS);
            assert_eq!(bench.deliver("after"), 4, "{days} {restarts}");
        }
    }
}

#[test]
fn a_shard_whose_clocks_were_right_keeps_its_keys_and_needs_no_repair() {
    let mut bench = Bench::new(12);
    bench.set_clocks(3);
    let pages = bench.offer(|_| true);
    let mut receipts = bench.publish(pages);
    receipts.retain(|it| it.shard == SHARDS[0]);
    bench.receive(receipts);
    bench.set_clocks(0);
    bench.repair(&SHARDS[..1]);
    assert_eq!(bench.deliver("after"), 12);
}

#[test]
fn an_outage_does_not_put_the_erasure_off() {
    let mut bench = Bench::new(1);
    bench.round(|_| true);
    bench.set_clocks(5);
    bench.round(|_| true);
    let today_ms = bench.local.directory.settings.round_start_ms(bench.round);
    assert!(
        pair(&bench.worker().books.store, 0).unwrap().first_day_ms() + 2 * RATCHET_MS > today_ms
    );
}

#[test]
fn a_phone_that_is_cut_off_while_clocks_are_ahead_is_told_after_the_repair() {
    let mut bench = Bench::new(1);
    bench.run_ahead(3, true);
    bench.worker().cut_off(vec!["0".into()], None).unwrap();
    bench.repair(&SHARDS);
    bench.drain();
    assert_eq!(
        bench.notices("0"),
        [(lantern_notification::Notice::Removed, "")]
    );
}

/// A limit that the threat model states. The phone that hears nothing says "unconfirmed".
#[test]
fn after_a_week_a_former_phone_is_forgotten_and_all_others_are_confirmed() {
    for (days, told_again) in [(6, 1), (8, 0)] {
        let mut bench = Bench::new(3);
        bench.worker().cut_off(vec!["0".into()], None).unwrap();
        bench.drain();
        bench.run_ahead(days, false);
        bench.phones.values_mut().for_each(|it| it.notices.clear());
        bench.repair(&SHARDS);
        bench.round(|_| true);
        bench.drain();
        let told = ["0", "1", "2"].map(|it| bench.notices(it).len());
        assert_eq!(told, [told_again, 1, 1]);
    }
}

#[test]
fn audience_keys_are_made_anew_after_a_repair() {
    let mut bench = keys::with_keys();
    bench.run_ahead(3, true);
    bench.repair(&SHARDS);
    (bench.phones.values_mut()).for_each(|it| it.contact.forget_audience_keys());
    bench.drain();
    bench.settle_keys();
    assert_eq!(bench.shown_at_once(to_all("after")), bench.phones.len());
}

fn before_the_upgrade() -> Bench {
    Bench::with_settings(1, |it| it.record_format = RecordFormat::Bundled)
}

#[test]
fn the_upgrade_mends_keys_that_were_erased_too_soon_before_it() {
    let mut bench = before_the_upgrade();
    bench.run_ahead(300, false);
    bench.upgrade();
    assert_eq!(bench.deliver("after"), 1);
}

#[test]
fn if_that_was_by_over_a_year_her_alerts_are_held_until_she_enrols_again() {
    for restarts in [false, true] {
        let mut bench = before_the_upgrade();
        bench.run_ahead(400, false);
        restarts.then(|| bench.restart());
        bench.upgrade();
        let alert = bench.sent(to_all("after"));
        (0..20).for_each(|_| bench.round(|_| true));
        let says_so =
            |it: &mut Bench| (it.status().problems.iter()).any(|it| it.text.contains("were ahead"));
        let status = bench.alert(alert);
        assert_eq!(
            (status.state, status.held.unwrap().count),
            (State::Queued, 1)
        );
        assert!(says_so(&mut bench));

        bench.enrol("0", "new");
        (0..20).for_each(|_| bench.round(|_| true));
        assert_eq!(bench.texts("new"), ["after"]);
        assert_eq!(bench.alert(alert).state, State::Saved);
        assert!(!says_so(&mut bench) && bench.warning(Concern::Held).unwrap().contains("replaced"));
    }
}

/// Whatever else has happened, an alert that counts as saved after a repair is on every phone.
#[test]
fn in_any_life_of_false_clocks_and_repairs_what_is_saved_is_shown() {
    for seed in life::seeds("0..8") {
        println!("seed {seed}");
        let (mut rng, mut bench) = (StdRng::seed_from_u64(seed), Bench::new(3));
        let mut printed = Vec::new();
        for step in 0..12 {
            let id = format!("new {step}");
            let days = [0, 1, 3, 400][rng.random_range(0..4)];
            bench.set_clocks(days);
            bench.round(|_| true);
            match rng.random_range(0..5) {
                0 | 1 => {
                    bench.put(&id, "Name", &[]);
                    printed.push((id.clone(), bench.invite(&id, false)));
                }
                2 | 3 => {
                    if let Some((id, invitation)) = printed.pop() {
                        let reply = bench.answer(&id, &invitation);
                        bench.accept(&reply);
                    }
                }
                _ => bench.restart(),
            }
            rng.random_bool(0.5).then(|| bench.let_phones_erase());
            bench.set_clocks(0);
            if days > 0 {
                bench.repair(&SHARDS);
            }
            assert_eq!(bench.deliver(&format!("alert {step}")), bench.phones.len());
        }
    }
}

#[test]
fn a_void_alert_goes_again_although_false_clocks_have_passed_its_expiry() {
    let mut bench = Bench::new(2);
    let alert = bench.sent(Draft {
        expires_ms: Some(now_ms() + 3_600_000),
        ..to_all("hall")
    });
    bench.drain();
    bench.phones.values_mut().for_each(|it| it.inbox.clear());
    bench.set_clocks(3);
    bench.round(|_| true);
    bench.repair(&SHARDS);
    bench.set_clocks(0);
    bench.stop_and_start();
    bench.drain();
    assert_eq!(bench.alert(alert).state, State::Saved);
    assert_eq!(bench.phones_with("hall"), 2);
}

#[test]
fn an_alert_that_expired_only_by_false_clocks_goes_after_the_repair() {
    const HOUR_MS: u64 = 3_600_000;
    let mut bench = Bench::new(2);
    bench.round(|_| true);
    let draft = |text, send_ms| Draft {
        send_ms,
        expires_ms: Some(now_ms() + 2 * HOUR_MS),
        ..to_all(text)
    };
    let send_ms = Some(now_ms() + HOUR_MS);
    let drafts = [
        draft("Now", None),
        draft("Later", send_ms),
        draft("Called off", None),
    ];
    let alerts @ [now, later, called_off] = drafts.map(|it| bench.sent(it));
    bench.set_clocks(3);
    let worker = bench.worker();
    worker.books.clock.read();
    worker
        .books
        .clock
        .handle_receipt(worker.books.clock.wall_ms());
    bench.work();
    assert_eq!(alerts.map(|it| bench.alert(it).state), [State::Expired; 3]);
    bench.worker().cancel(called_off).unwrap();

    bench.set_clocks(0);
    bench.stop_and_start();
    bench.repair(&SHARDS);
    (0..10).for_each(|_| bench.round(|_| true));
    assert_eq!(
        [now, later, called_off].map(|it| bench.alert(it).state),
        [State::Saved, State::Scheduled, State::Cancelled]
    );
    let shown = ["Now", "Later", "Called off"].map(|it| bench.phones_with(it));
    assert_eq!(shown, [2, 0, 0]);
    let warnings = bench.status().warnings;
    assert!(warnings.iter().all(|it| it.kind != Concern::Expired));
}

#[test]
#[should_panic(expected = "open bug: repair-unsaves-delivered")]
fn a_repair_that_keeps_an_alerts_pages_leaves_it_saved() {
    let mut bench = Bench::new(1);
    let alert = bench.sent(to("0", "Leave now"));
    bench.drain();
    assert_eq!(bench.alert(alert).saved, 1);
    let before = bench.local.directory.clone();
    let last_round = before.settings.round_at(now_ms() + 20_000).max(bench.round);
    let mut next = before.successor(last_round.next());
    next.repairs = Vec::from(SHARDS.map(|shard| Repair {
        shard,
        page: PageNumber(1_000),
        last_round: Some(last_round),
        heads: vec![Default::default(); 2],
    }));
    let next = next.sign(&bench.local.federation).unwrap();
    bench.worker().hear(Notice::Directory(next));
    bench.work();
    assert!(
        bench.alert(alert).saved == 1,
        "open bug: repair-unsaves-delivered"
    );
}
