//! The light pace: each phone reads one channel, which has one column in every page.

use lantern_protocol::{Directory, PaceFor};

use super::room::{is_saved, merged, noise, set, urgent, wait_ms};
use super::steps::{correction, same};
use super::*;
use crate::books::clock::SKIPPED_MS;
use crate::{AlertId, Person, Texts, Variant};

pub const PAGE_ROUNDS: u16 = 2;
const PAGE_MS: u64 = 4000;
/// About 32 in each of three channels of a bucket.
pub const PEOPLE: usize = 380;

/// Gives her so many channels at the light pace, or with `None` turns to the whole pace.
pub fn lay_out(directory: &mut Directory, channels: Option<u16>) {
    let Some(channels) = channels else {
        let settings = &mut directory.settings;
        (settings.pace_for, settings.page_rounds) = (PaceFor::Whole, None);
        (settings.pace, directory.layout) = (LANES + 4, None);
        return;
    };
    directory.lay_out(PAGE_ROUNDS, 1).unwrap();
    let hers = (channels > 0).then_some((directory.organizers[0].id, channels));
    directory.layout = Some(lantern_protocol::Layout::new(hers).unwrap());
    directory.settings.pace = channels.max(1);
}

impl Bench {
    pub fn light(people: usize, channels: u16) -> Self {
        let mut bench = Self::new(people);
        bench.change_layout(Some(channels));
        bench.drain();
        bench
    }

    /// Signs a version that is in force already, and has the relays run under it.
    pub fn sign_version(&mut self, change: impl FnOnce(&mut Directory)) -> SignedDirectory {
        let latest = &self.local.directory;
        let mut next = latest.successor(latest.settings.round_at(now_ms() + SKIPPED_MS.get()));
        change(&mut next);
        self.local.directory = next.sign(&self.local.federation).unwrap();
        self.local.directory.clone()
    }

    pub fn change_layout(&mut self, channels: Option<u16>) {
        let next = self.sign_version(|it| lay_out(it, channels));
        self.worker().hear(Notice::Directory(next));
        self.work();
    }

    /// How many pages go by until every phone has the text, and how many until it is saved.
    fn pages_for(&mut self, id: AlertId, text: &str) -> [u64; 2] {
        let mut pages = [0; 2];
        while !is_saved(self, id) {
            assert!(pages[1] < 1000, "it does not end");
            pages[0] += u64::from(self.phones_with(text) < self.phones.len());
            pages[1] += 1;
            self.round(|_| true);
        }
        pages
    }

    /// The time between two pages goes by.
    fn wait_for_page(&mut self) {
        SKIPPED_MS.set(SKIPPED_MS.get() + PAGE_MS);
        self.round = self.round.next();
        let worker = self.worker();
        worker.dispatch.sender.handle_time(worker.books.clock.now());
    }

    fn fullest_channel(&self) -> u64 {
        let mut sizes = BTreeMap::<usize, u64>::new();
        (self.phones.values()).for_each(|it| *sizes.entry(self.channel_of(it)).or_default() += 1);
        sizes.into_values().max().unwrap()
    }

    fn shows_each_alert_once(&self) -> bool {
        let ids = |it: &Phone| HashSet::<_>::from_iter(it.inbox.iter().map(|it| it.id)).len();
        self.phones.values().all(|it| ids(it) == it.inbox.len())
    }
}

#[test]
fn a_list_takes_a_page_for_each_bundle_of_the_fullest_channel_and_one_for_its_text() {
    for (people, channels) in [(PEOPLE, 3), (160, 1), (600, 2)] {
        let mut bench = Bench::light(people, channels);
        let id = bench.sent(to_all("Meeting"));
        let least = bench.fullest_channel().div_ceil(12) + 1;
        let [shown, saved] = bench.pages_for(id, "Meeting");
        assert!(
            shown == saved && saved <= least + least / 6,
            "{shown}, {saved} for {least}"
        );
        assert!(bench.phones_with("Meeting") == people && bench.shows_each_alert_once());
    }
}

#[test]
fn a_standing_group_takes_one_page_by_a_cohort_in_each_channel() {
    let mut bench = Bench::light(PEOPLE, 3);
    bench.worker().books.options.key_delay = Some(Duration::ZERO);
    bench.settle_keys();
    assert_eq!(bench.status().audience_keys.cohorts, 3 * BUCKETS as u64);
    assert_eq!(bench.shown_at_once(to_all("Meeting")), PEOPLE);
}

#[test]
fn a_lone_alert_takes_the_next_pages_of_a_surge_and_the_surge_loses_no_more() {
    for (bytes, columns) in [(40, 1), (250, 2)] {
        let pages = [false, true].map(|has_lone| {
            let mut bench = Bench::light(PEOPLE, 1);
            let (surge, text) = (bench.sent(to_all("Meeting")), noise(&mut bench, bytes));
            bench.round(|_| true);
            if has_lone {
                // The surge's next columns are signed, and it would get no signers before the offer.
                bench.gets_signers = false;
                bench.sent(urgent(to("7", &text)));
                (0..columns).for_each(|_| bench.round(|_| true));
                assert!(bench.texts("7").contains(&&*text));
                bench.gets_signers = true;
            }
            bench.pages_for(surge, "Meeting")[1]
        });
        assert!(pages[1] <= pages[0], "{pages:?}");
    }
}

#[test]
fn receipts_that_always_come_after_the_next_offer_cost_no_page() {
    let columns = [false, true].map(|are_late| {
        let mut bench = Bench::light(PEOPLE, 3);
        let (text, mut held, mut columns) = (noise(&mut bench, 250), Vec::new(), Vec::new());
        for page in 0..14 {
            match page {
                2 => _ = bench.sent(to_all("Meeting")),
                3 => _ = bench.sent(urgent(to("7", &text))),
                _ => {}
            }
            bench.wait_for_page();
            let offers = bench.offer(|_| true);
            columns.push(offers.iter().filter(|it| !it.is_empty()).count());
            let mut receipts = bench.publish(offers);
            if are_late {
                std::mem::swap(&mut receipts, &mut held);
            }
            bench.receive(receipts);
        }
        assert!(bench.phones_with("Meeting") == PEOPLE && bench.shows_each_alert_once());
        columns
    });
    assert_eq!(columns[0], columns[1]);
}

#[test]
fn an_express_alerts_second_column_goes_before_a_copy_of_its_first() {
    let mut bench = Bench::light(8, 1);
    let text = noise(&mut bench, 250);
    bench.sent(urgent(to("7", &text)));
    for _ in 0..2 {
        let offers = bench.offer(|_| true);
        bench.publish(offers);
    }
    assert_eq!(bench.texts("7"), [&text]);
}

#[test]
fn a_leader_that_loses_every_other_page_keeps_no_alert_out() {
    for (people, bytes) in [(PEOPLE, 40), (PEOPLE, 600), (40, 100)] {
        let mut bench = Bench::light(people, 1);
        let text = noise(&mut bench, bytes);
        let id = bench.sent(to_all(&text));
        for _ in 0..40 {
            bench.wait_for_page();
            bench.offer(|_| false);
            bench.work();
            bench.wait_for_page();
            bench.round(|_| true);
        }
        assert!(is_saved(&mut bench, id) && bench.phones_with(&text) == people);
    }
}

#[test]
fn previews_and_statuses_count_pages_and_not_rounds() {
    let mut bench = Bench::light(PEOPLE, 3);
    assert_eq!(
        bench.preview(to("7", "Leave")).unwrap().estimated_ms,
        Some(6000)
    );
    for bytes in [50, 400, 3900] {
        let text = noise(&mut bench, bytes);
        let preview = bench.preview(to_all(&text)).unwrap();
        let id = bench.sent(to_all(&text));
        let said = [preview.estimated_ms.unwrap(), wait_ms(&mut bench, id)].map(|it| it / PAGE_MS);
        let [_, taken] = bench.pages_for(id, &text);
        assert!(
            said.iter().all(|it| it.abs_diff(taken) <= 1),
            "{said:?} for {taken}"
        );
    }
}

#[test]
fn on_a_thin_link_they_count_the_pages_that_a_channel_goes_without() {
    let mut bench = Bench::light(8, 3);
    for (parts, wait_ms) in [(Some(3), 18_000), (Some(8), 10_000), (None, 6000)] {
        let worker = bench.worker();
        worker.dispatch.handoff.set_ration(parts);
        worker.dispatch.sender.handle_time(worker.books.clock.now());
        assert_eq!(
            bench.preview(to("7", "Leave")).unwrap().estimated_ms,
            Some(wait_ms)
        );
    }
}

#[test]
fn each_channel_has_its_own_merged_and_translated_texts_and_their_correction() {
    let mut bench = Bench::light(120, 3);
    let language = |person: usize| ["", "Spanish", "Russian"][person % 3];
    for person in 0..120 {
        let fields = [
            ("flat", &*person.to_string()),
            ("language", language(person)),
        ];
        set(&mut bench, person, &fields);
    }
    let variant = |value: &str| Variant {
        values: vec![value.into()],
        text: format!("{value} for {{{{flat}}}}"),
    };
    let texts = Texts {
        field: "language".into(),
        variants: ["Spanish", "Russian"].map(variant).into(),
    };
    let wrong = bench.sent(Draft {
        texts: Some(texts),
        ..merged(to_all(" for {{flat}}"))
    });
    bench.drain();
    let right = bench.sent(correction(wrong, "Never mind"));
    bench.drain_after(right);
    for person in 0..120 {
        let (id, hers) = (
            person.to_string(),
            format!("{} for {person}", language(person)),
        );
        assert_eq!(bench.texts(&id), [&hers, "Never mind"]);
        assert_eq!(bench.unmarked(&id), ["Never mind"]);
    }
}

#[test]
fn in_each_channel_the_text_with_the_most_readers_goes_first() {
    let mut bench = Bench::light(40, 1);
    let (rare, usual) = (noise(&mut bench, 300), noise(&mut bench, 300));
    for person in (0..40).step_by(10) {
        set(&mut bench, person, &[("language", "Korean")]);
    }
    let texts = Texts {
        field: "language".into(),
        variants: vec![Variant {
            values: vec!["Korean".into()],
            text: rare.clone(),
        }],
    };
    bench.sent(Draft {
        texts: Some(texts),
        ..to_all(&usual)
    });
    for _ in 0..3 {
        bench.round(|_| true);
    }
    assert_eq!([&usual, &rare].map(|it| bench.phones_with(it)), [36, 0]);
    bench.drain();
    assert_eq!(bench.phones_with(&rare), 4);
}

#[test]
fn a_new_phone_gets_the_rest_in_its_own_channel_and_the_old_one_is_told_in_its() {
    let mut bench = Bench::light(24, 5);
    let text = noise(&mut bench, 900);
    bench.sent(to_all(&text));
    bench.round(|_| true);
    for id in (0..24).map(|it| it.to_string()) {
        bench.enrol(&id, &format!("new {id}"));
    }
    bench.drain();
    for id in (0..24).map(|it| it.to_string()) {
        assert_eq!(bench.texts(&format!("new {id}")), [&text]);
        assert_eq!(
            bench.notices(&format!("new {id}"))[0].0,
            lantern_notification::Notice::Enrolled
        );
        assert!(bench.texts(&id).is_empty());
        assert_eq!(
            bench.notices(&id).pop().unwrap().0,
            lantern_notification::Notice::Replaced
        );
    }
}

#[test]
fn everyone_on_one_phone_is_in_one_channel() {
    let mut bench = Bench::light(1, 7);
    let device = bench.worker().books.listing.device.verifying_key();
    for id in ["a", "b", "c", "d"] {
        let (key, person) = (bench.phones["0"].key.clone(), Person::with_id(id.into()));
        bench.worker().upsert(vec![same(person)]).unwrap();
        let invitation: Invitation = bench.invite(id, false).parse().unwrap();
        let (pair, reply) = invitation.accept(&key, &device, &mut bench.rng).unwrap();
        bench.phones.insert(id.into(), Phone::new(key, pair));
        bench.accept(&reply.to_string());
    }
    bench.sent(to_all("Meeting"));
    bench.drain();
    assert_eq!(bench.phones_with("Meeting"), 5);
}

/// A cohort's record saves nobody, and members' own records wait for all else that is to be shown.
#[test]
fn after_a_restart_a_backlog_for_small_cohorts_is_saved_as_it_is_shown() {
    const ALERTS: usize = 12;
    let mut bench = Bench::light(48, 3);
    bench.options.key_delay = Some(Duration::ZERO);
    bench.restart();
    bench.settle_keys();
    let texts = [(); ALERTS].map(|()| noise(&mut bench, 600));
    let alerts = texts.clone().map(|it| bench.sent(to_all(&it)));
    bench.restart();
    let (mut shown, mut saved, start) = ([0; ALERTS], [0; ALERTS], bench.pages);
    for _ in 0..100 {
        bench.round(|_| true);
        for (nth, (alert, text)) in alerts.iter().zip(&texts).enumerate() {
            if shown[nth] == 0 && bench.phones_with(text) == 48 {
                shown[nth] = bench.pages - start;
            }
            if saved[nth] == 0 && is_saved(&mut bench, *alert) {
                saved[nth] = bench.pages - start;
            }
        }
    }
    // Only the first, which waits for no other, goes by its cohorts' records.
    assert!(
        !saved.contains(&0) && shown[0] < saved[0],
        "{shown:?} {saved:?}"
    );
    assert_eq!(shown[1..], saved[1..]);
}

#[test]
fn a_short_urgent_alert_passes_a_long_one_in_its_channel() {
    let mut bench = Bench::light(1, 1);
    let long = noise(&mut bench, 4000);
    for text in [&long, "short"] {
        bench.sent(urgent(to("0", text)));
        bench.round(|_| true);
    }
    bench.round(|_| true);
    let was_soon = bench.texts("0").contains(&"short");
    bench.drain();
    assert_eq!(bench.texts("0").len(), 2);
    assert!(was_soon);
}

#[test]
fn a_short_alert_to_everyone_passes_long_ones_of_its_rank_and_a_long_letter() {
    let plain: fn(Draft) -> Draft = |it| it;
    for (is_letter, rank) in [(false, plain), (false, urgent), (true, urgent)] {
        let mut bench = Bench::light(12, 1);
        for _ in 0..3 {
            let long = noise(&mut bench, 4000);
            bench.sent(if is_letter {
                to("0", &long)
            } else {
                rank(to_all(&long))
            });
        }
        (0..25).for_each(|_| bench.round(|_| true));
        bench.sent(rank(to_all("short")));
        (0..3).for_each(|_| bench.round(|_| true));
        assert_eq!(bench.phones_with("short"), 12);
        bench.drain();
        assert_eq!(bench.texts("0").len(), 4);
    }
}

#[test]
fn a_long_alert_ends_although_short_ones_never_stop() {
    let mut bench = Bench::light(1, 1);
    let long = noise(&mut bench, 4000);
    bench.sent(urgent(to("0", &long)));
    let ends = (0..100).any(|_| {
        for _ in 0..2 {
            let short = noise(&mut bench, 120);
            bench.sent(urgent(to("0", &short)));
        }
        bench.round(|_| true);
        bench.phones_with(&long) == 1
    });
    assert!(ends);
}

#[test]
fn alerts_of_about_one_length_keep_their_order() {
    let mut bench = Bench::light(1, 1);
    let texts = [250, 10, 200, 10].map(|bytes| noise(&mut bench, bytes));
    for text in &texts {
        bench.sent(urgent(to("0", text)));
    }
    bench.drain();
    assert_eq!(bench.texts("0"), texts);
}

#[test]
fn a_preview_counts_no_long_text_that_the_alert_would_pass() {
    let mut bench = Bench::light(1, 1);
    let wait_ms = |bench: &mut Bench| {
        bench
            .preview(urgent(to("0", "short")))
            .unwrap()
            .estimated_ms
    };
    let (alone, long) = (wait_ms(&mut bench), noise(&mut bench, 1500));
    bench.sent(urgent(to("0", &long)));
    bench.round(|_| true);
    assert_eq!(wait_ms(&mut bench), alone);
}

#[test]
fn a_later_mailing_with_a_short_text_does_not_hold_up_a_longer_alert() {
    let mut bench = Bench::light(120, 1);
    let text = noise(&mut bench, 600);
    let to_first = |count: usize, text: &str| Draft {
        to: crate::Audience::People((0..count).map(|it| it.to_string()).collect()),
        ..urgent(to_all(text))
    };
    bench.sent(to_first(11, &text));
    for _ in 0..4 {
        bench.sent(to_first(119, "short"));
    }
    (0..6).for_each(|_| bench.round(|_| true));
    assert_eq!(bench.phones_with(&text), 11);
}
