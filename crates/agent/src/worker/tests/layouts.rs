//! A new layout or pace, with alerts queued.

use super::channels::lay_out;
use super::room::{is_saved, noise, wait_ms};
use super::steps::correction;
use super::*;
use crate::{AlertId, Concern};

const PEOPLE: usize = 200;
/// Her channels before and after. `None` is the whole pace.
const CHANGES: [[Option<u16>; 2]; 6] = [
    [None, Some(3)],
    [None, Some(1)],
    [Some(3), None],
    [Some(2), Some(3)],
    [Some(4), Some(2)],
    [Some(0), Some(2)],
];

impl Bench {
    fn arranged(channels: Option<u16>) -> Self {
        let mut bench = Self::new(PEOPLE);
        bench.drain();
        bench.change_layout(channels);
        bench
    }

    /// An alert of which two pages are out, and a third is offered.
    fn under_way(&mut self) -> (AlertId, String, Vec<Vec<u8>>) {
        let text = noise(self, 1500);
        let id = self.sent(to_all(&text));
        self.sent(room::urgent(to_all("Meeting")));
        (0..2).for_each(|_| self.round(|_| true));
        (id, text, self.offer(|_| true))
    }

    /// Nothing may count as saved for someone whose phone lacks it, nor count twice.
    #[track_caller]
    fn check_saved(&mut self) {
        let mut saved = HashSet::new();
        while let Ok(event) = self.events.try_recv() {
            let Event::Saved { alert, people, .. } = event else {
                continue;
            };
            for person in people {
                assert!(self.phones[&person].inbox.iter().any(|it| it.id == alert));
                assert!(saved.insert((alert, person)));
            }
        }
    }

    #[track_caller]
    fn finishes(&mut self, id: AlertId, text: &str) {
        for _ in 0..40 {
            self.check_saved();
            self.round(|_| true);
        }
        assert!(is_saved(self, id));
        assert_eq!(
            [text, "Meeting"].map(|it| self.phones_with(it)),
            [PEOPLE; 2]
        );
    }
}

#[test]
fn an_alert_reaches_everyone_whichever_layout_the_last_offer_is_published_under() {
    for ([before, after], is_under_new) in CHANGES.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::arranged(*before);
        let (id, text, offered) = bench.under_way();
        let early = (!is_under_new).then(|| bench.publish(offered.clone()));
        let next = bench.sign_version(|it| lay_out(it, *after));
        bench.worker().hear(Notice::Directory(next));
        // The old sender hears these, since no step has followed the directory yet.
        let receipts = early.unwrap_or_else(|| bench.publish(offered));
        bench.receive(receipts);
        bench.finishes(id, &text);
    }
}

#[test]
fn so_it_does_if_the_layout_changes_while_the_agent_is_off_or_just_before_it_crashes() {
    for ([before, after], is_off) in CHANGES.iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::arranged(*before);
        let (id, text, offered) = bench.under_way();
        bench.publish(offered);
        bench.check_saved();
        if is_off {
            bench.stop_and_start();
        }
        bench.change_layout(*after);
        if !is_off {
            bench.restart();
        }
        bench.finishes(id, &text);
    }
}

#[test]
fn so_it_does_if_one_shard_stays_on_the_old_layout_for_a_while() {
    for [before, after] in CHANGES {
        let mut bench = Bench::arranged(before);
        let (id, text, _) = bench.under_way();
        bench.lagging = Some(bench.local.directory.clone());
        bench.change_layout(after);
        for _ in 0..25 {
            bench.round(|_| true);
            bench.check_saved();
        }
        assert!((PEOPLE / 3..2 * PEOPLE / 3).contains(&bench.phones_with(&text)));
        bench.lagging = None;
        bench.finishes(id, &text);
    }
}

#[test]
fn a_change_to_another_organizers_channels_starts_nothing_again() {
    let pages = [2, 5].map(|others| {
        let mut bench = Bench::arranged(Some(2));
        let (id, text, offered) = bench.under_way();
        let next = bench.sign_version(|it| {
            let counts = [
                (it.organizers[0].id, 2),
                (lantern_protocol::OrganizerId(99), others),
            ];
            it.layout = Some(lantern_protocol::Layout::new(counts).unwrap());
            it.settings.pace = 2 + others;
        });
        bench.worker().hear(Notice::Directory(next));
        bench.work();
        let receipts = bench.publish(offered);
        bench.receive(receipts);
        bench.finishes(id, &text);
        assert!(bench.phones.values().all(|it| it.inbox.len() == 2));
        bench.offered.len()
    });
    let mut unchanged = Bench::arranged(Some(2));
    let (_, _, offered) = unchanged.under_way();
    let receipts = unchanged.publish(offered);
    unchanged.receive(receipts);
    unchanged.drain();
    assert_eq!(pages, [unchanged.offered.len(); 2]);
}

#[test]
fn a_correction_reaches_all_whom_a_cohort_of_the_old_layout_showed_the_alert() {
    for [before, after] in &CHANGES[..5] {
        let mut bench = Bench::arranged(*before);
        bench.worker().books.options.key_delay = Some(Duration::ZERO);
        bench.settle_keys();
        let wrong = bench.sent(to_all("wrong"));
        let offered = bench.offer_in([1, 0], |_| true);
        for receipt in bench.publish(offered) {
            bench.worker().hear(Notice::Receipt(receipt));
        }
        bench.change_layout(*after);
        bench.worker().cancel(wrong).unwrap();
        let right = bench.sent(correction(wrong, "right"));
        bench.drain_after(right);
        assert!((PEOPLE / 3..2 * PEOPLE / 3).contains(&bench.phones_with("wrong")));
        let has = |id, text| bench.texts(id).contains(&text);
        assert!(
            bench
                .phones
                .keys()
                .all(|id| has(id, "wrong") == has(id, "right"))
        );
    }
}

#[test]
fn cohorts_that_are_split_are_made_anew_and_the_others_go_on_serving() {
    for ([before, after], restarts) in CHANGES[..5].iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut bench = Bench::arranged(*before);
        bench.worker().books.options.key_delay = Some(Duration::ZERO);
        bench.settle_keys();
        bench.worker().books.options.key_delay = None;
        let cohorts = bench.status().audience_keys.cohorts;
        let next = bench.sign_version(|it| lay_out(it, *after));
        let worker = bench.worker();
        worker.hear(Notice::Directory(next));
        if restarts {
            // The store still has the old layout's cohorts.
            worker.books.listing.save(&worker.books.store).unwrap();
            bench.restart();
        }
        bench.round(|_| true);
        let is_split = after.unwrap_or(1) > 1;
        assert_eq!(bench.status().audience_keys.cohorts < cohorts, is_split);
        assert_eq!(bench.shown_at_once(to_all("first")) < PEOPLE, is_split);
        assert_eq!(bench.phones_with("first"), PEOPLE);
        bench.worker().books.options.key_delay = Some(Duration::ZERO);
        bench.settle_keys();
        assert_eq!(bench.shown_at_once(to_all("second")), PEOPLE);
    }
}

#[test]
fn a_queued_alerts_wait_follows_the_new_layout() {
    let mut bench = Bench::new(1200);
    bench.change_layout(Some(10));
    bench.drain();
    bench.gets_signers = false;
    let id = bench.sent(to_all("Meeting"));
    assert!(wait_ms(&mut bench, id) < 25_000);
    clock::SKIPPED_MS.set(clock::SKIPPED_MS.get() + 4000);
    bench.change_layout(Some(1));
    assert!(wait_ms(&mut bench, id) > 90_000);
}

#[test]
fn a_repair_at_the_light_pace_has_void_alerts_and_keys_sent_again_in_each_channel() {
    let mut bench = Bench::arranged(Some(3));
    bench.worker().books.options.key_delay = Some(Duration::ZERO);
    bench.settle_keys();
    bench.sent(to_all("Meeting"));
    bench.drain();
    bench.phones.values_mut().for_each(|it| it.inbox.clear());
    let since_ms = bench.enrolled_ms - 10_000;
    let next = bench.sign_version(|it| {
        let repair = |shard| lantern_protocol::Repair {
            shard,
            page: PageNumber(1),
            last_round: Some(it.settings.round_at(since_ms)),
            heads: vec![Default::default(); 2],
        };
        it.repairs = it.settings.all_shards().map(repair).collect();
    });
    bench.worker().hear(Notice::Directory(next));
    bench.drain();
    assert_eq!(bench.phones_with("Meeting"), PEOPLE);
    bench.settle_keys();
    assert_eq!(bench.shown_at_once(to_all("Another")), PEOPLE);
}

impl Bench {
    /// Gives her so many channels from an hour on, and returns when that is.
    fn announce_layout(&mut self, channels: u16) -> u64 {
        let (latest, round) = (&self.local.directory, Round(self.round.0 + 1800));
        let (mut next, start_ms) = (
            latest.successor(round),
            latest.settings.round_start_ms(round),
        );
        lay_out(&mut next, Some(channels));
        self.publish_directory(next);
        start_ms
    }

    /// The time that the problem or warning of this kind gives, if her status has one.
    fn finding(&mut self, kind: Concern) -> Option<Option<u64>> {
        let status = self.status();
        let mut all = status.problems.iter().chain(&status.warnings);
        all.find(|it| it.kind == kind).map(|it| it.at_ms)
    }
}

#[test]
fn an_organizer_whom_the_layout_lacks_waits_and_is_told_until_when() {
    let mut bench = Bench::arranged(Some(0));
    let id = bench.sent(to_all("Meeting"));
    assert_eq!(bench.finding(Concern::NoChannel), Some(None));
    let start_ms = bench.announce_layout(2);
    assert_eq!(bench.finding(Concern::NoChannel), Some(Some(start_ms)));
    assert_eq!(bench.status().sending, crate::Sending::None);
    assert!(bench.alert(id).expected_ms >= Some(start_ms));
    let preview = bench.preview(to_all("Another")).unwrap();
    assert_eq!(
        (preview.estimated_ms, preview.delayed),
        (None, PEOPLE as u64)
    );

    clock::SKIPPED_MS.set(start_ms - now_ms());
    bench.local.directory = bench.worker().books.listing.directories.latest().clone();
    bench.round = bench.local.directory.activation;
    bench.drain();
    assert_eq!(bench.phones_with("Meeting"), PEOPLE);
    assert_eq!(bench.finding(Concern::NoChannel), None);
}

#[test]
fn she_is_told_when_her_roster_has_outgrown_her_channels_and_when_she_gets_more() {
    let mut bench = Bench::arranged(Some(2));
    assert_eq!(bench.finding(Concern::Outgrown), None);
    assert_eq!(bench.status().organizer.unwrap().lanes, 2);
    bench.change_layout(Some(1));
    assert_eq!(bench.finding(Concern::Outgrown), Some(None));
    let start_ms = bench.announce_layout(2);
    assert_eq!(bench.finding(Concern::Outgrown), Some(Some(start_ms)));
}

#[test]
fn a_preview_counts_with_a_pace_that_begins_in_the_next_round() {
    let estimate_ms = |it: &mut Bench| {
        let traffic = Traffic::new(0, 10_000, now_ms() + clock::SKIPPED_MS.get());
        let preview = it
            .worker()
            .preview(to("7", "Leave"), Default::default(), &traffic);
        preview.unwrap().estimated_ms.unwrap()
    };
    let mut bench = Bench::arranged(None);
    let start_ms = bench.announce_layout(3);
    clock::SKIPPED_MS.set(start_ms - 1900 - now_ms());
    let said_ms = estimate_ms(&mut bench);

    clock::SKIPPED_MS.set(start_ms + 100 - now_ms());
    bench.worker().step(Vec::new());
    let takes_ms = estimate_ms(&mut bench);
    assert_eq!(takes_ms, 6000);
    assert!((takes_ms..=takes_ms + 1900).contains(&said_ms), "{said_ms}");
}

#[test]
fn a_preview_of_a_scheduled_alert_counts_with_the_channels_that_she_will_have() {
    for (before, after) in [(None, 1), (None, 3), (Some(4), 1), (Some(1), 4)] {
        clock::SKIPPED_MS.set(0);
        let mut bench = Bench::arranged(before);
        let start_ms = bench.announce_layout(after);
        let draft = Draft {
            send_ms: Some(start_ms + 600_000),
            ..to_all(&noise(&mut bench, 600))
        };
        let estimate_ms = |it: &mut Bench| {
            let traffic = Traffic::new(0, 10_000, now_ms() + clock::SKIPPED_MS.get());
            let preview = (it.worker()).preview(draft.clone(), Default::default(), &traffic);
            preview.unwrap().estimated_ms.unwrap()
        };
        let said_ms = estimate_ms(&mut bench);
        clock::SKIPPED_MS.set(start_ms + 100 - now_ms());
        bench.worker().step(Vec::new());
        let takes_ms = estimate_ms(&mut bench);
        let is_near = (takes_ms..=takes_ms * 3 / 2).contains(&said_ms);
        assert!(is_near, "{said_ms} for {takes_ms}");
    }
}
