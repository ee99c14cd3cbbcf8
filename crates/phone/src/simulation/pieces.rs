//! Alerts in many pieces, read through stops, crashes, absences and changes of the way of reading.
//!
//! What a phone shows must depend only on which pages it has read. `LANTERN_SEEDS=A..B` plays other lives.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use lantern_notification::{
    Alert, CohortKey, Content, Layout, MemberKey, Pair, Priority, Spacing, Turn, Writer,
};
use lantern_protocol::{PaceFor, RecordFormat, Share};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::scenarios::verified;
use super::storage::stored_phone;
use super::world::{BEGINS_MS, ORGANIZER, World};
use super::{Trial, at, seeds};
use crate::store::Store;
use crate::{AlertId, Kind, Reads, Window};

/// Past the first checkpoint.
const PAGES: usize = 640;
const HER: u64 = 0;
const OTHERS: u64 = 1;
const COHORT_MEMBERS: usize = 8;

/// An organizer whose columns and receipts are often lost, so that pages have gaps and repeats.
pub(super) struct History {
    pub world: World,
    writer: Writer,
    others: Vec<Pair>,
    cohort: CohortKey,
    /// Those that the organizer counts as saved for the member.
    pub saved: BTreeSet<AlertId>,
}

impl History {
    pub fn new(seed: u64) -> Self {
        Self::at_pace(seed, PaceFor::Whole)
    }

    fn at_pace(seed: u64, pace_for: PaceFor) -> Self {
        let mut world = match pace_for {
            PaceFor::Whole => World::new(seed, |it| it.set_columns(RecordFormat::Revised, 204)),
            PaceFor::Light => World::light(seed, &[3, 3], |_| {}),
        };
        let device = SigningKey::from_bytes(world.local.organizers[0].seed());
        let rng = &mut world.rng;
        let other = |_| {
            let key = MemberKey::generate(rng).public();
            Pair::from_shared_secret(&rng.random(), key, &device.verifying_key(), BEGINS_MS)
        };
        let others = Vec::from_iter((0..120).map(other));
        let layout = Layout::of(&world.local.directory.settings);
        let mut writer = Writer::new(Arc::new(device), layout);
        let cohort = CohortKey::generate(1, BEGINS_MS, &mut world.rng);
        writer.push_key(AlertId(0), &cohort, 0, [(OTHERS, &world.pair)]);
        let mut history = Self {
            world,
            writer,
            others,
            cohort,
            saved: BTreeSet::new(),
        };
        history.publish(1.0);
        history
    }

    fn alert(&mut self, text_bytes: usize) -> Alert {
        let (sent_ms, rng) = (self.world.now_ms(), &mut self.world.rng);
        let text = String::from_iter((0..text_bytes).map(|_| rng.random_range('!'..='~')));
        let content = Content::new(AlertId(rng.random()), Kind::Safety, sent_ms, &text);
        Alert::new(content).unwrap()
    }

    pub fn send_to_list(&mut self, others: usize, text_bytes: usize) {
        let alert = self.alert(text_bytes);
        let mut list = Vec::from_iter(self.others[..others].iter().map(|it| (OTHERS, it)));
        let place = self.world.rng.random_range(0..=others);
        list.insert(place, (HER, &self.world.pair));
        self.writer.push(&alert, Priority::Bulk, list);
    }

    fn send_to_group(&mut self, text_bytes: usize) {
        let alert = self.alert(text_bytes);
        (self.writer).push_cohort(&alert, Priority::Bulk, OTHERS, &self.cohort, COHORT_MEMBERS);
        let others = self.others[1..COHORT_MEMBERS].iter().map(|it| (OTHERS, it));
        let all = others.chain([(HER, &self.world.pair)]);
        self.writer.push_following(&alert, Priority::Bulk, all);
    }

    /// One page, in which each column that is offered lands with this chance. Its receipt is likelier to come.
    pub fn publish(&mut self, chance: f64) {
        let (world, writer) = (&mut self.world, &mut self.writer);
        let (page, time_ms) = (world.pages.len() as u64, world.now_ms());
        let settings = &world.local.directory.settings;
        let (place, lanes) = match world.channel(&world.local.directory, ORGANIZER) {
            Some(channel) => (channel, 1),
            None => (0, settings.pace),
        };
        let start = usize::from(place * settings.column_bytes);
        let turn = Turn {
            lanes: lanes.into(),
            start_ms: time_ms,
            now_ms: time_ms,
        };
        writer.fill(turn, &mut world.rng);
        let (ids, mut offered): (Vec<_>, Vec<_>) =
            writer.ready(turn).map(|(id, it)| (id, it.clone())).unzip();
        writer.offered(ids, page, time_ms + 1);
        offered.retain(|_| world.rng.random_bool(chance));
        if world.rng.random_bool(chance.sqrt()) {
            let saved = writer.settle(page, page, time_ms, |column| {
                offered.iter().any(|it| it == column)
            });
            (self.saved).extend(saved.iter().filter(|it| it.1 == HER).map(|it| it.0));
        }
        let columns = offered.concat();
        world.publish_altered(|body| body[start..][..columns.len()].copy_from_slice(&columns));
    }

    /// Lists, groups and long texts all the time.
    fn busy(seed: u64, pace_for: PaceFor) -> Self {
        let mut it = Self::at_pace(seed, pace_for);
        for _ in 1..PAGES {
            let rng = &mut it.world.rng;
            let (others, text_bytes) = (rng.random_range(40..=120), rng.random_range(1..1500));
            match rng.random_range(0..50) {
                0 | 1 => it.send_to_list(others, text_bytes / 2),
                2 => it.send_to_list(0, text_bytes),
                3 => it.send_to_group(text_bytes / 2),
                // From now on long texts have rests, or have none.
                4 => it.writer.set_spacing(Spacing::of(Share::part(1, 20))),
                5 => it.writer.set_spacing(Spacing::NONE),
                _ => {}
            }
            it.publish(0.6);
        }
        it
    }

    /// An alert to her group amid a burst of long texts.
    fn burst(seed: u64, pace_for: PaceFor) -> Self {
        let mut it = Self::at_pace(seed, pace_for);
        (0..160).for_each(|_| it.publish(1.0));
        let (before, after) = (
            it.world.rng.random_range(1..4),
            it.world.rng.random_range(4..7),
        );
        (0..before).for_each(|_| it.send_to_list(0, 4000));
        it.send_to_group(60);
        (0..after).for_each(|_| it.send_to_list(0, 4000));
        (161..PAGES).for_each(|_| it.publish(0.8));
        it
    }

    /// Lists and long texts in record format 3, whose columns land late and out of order.
    fn old(seed: u64) -> Self {
        let (mut it, mut world) = (Self::new(seed), World::old(|_| {}));
        world.publish(150);
        for bytes in [300, 600, 1000, 1400] {
            it.saved.extend([
                world.send(bytes),
                world.send_after(60, bytes / 2),
                world.send_in_bundle(),
            ]);
            let mut columns = world.take_columns();
            columns.resize(120, Vec::new());
            columns.shuffle(&mut it.world.rng);
            for column in columns {
                world.publish_altered(|body| body[..column.len()].copy_from_slice(&column));
            }
        }
        Self { world, ..it }
    }

    /// What one reading in order shows.
    fn in_order(&self) -> BTreeSet<AlertId> {
        let (mut member, mut window) = (self.world.member.clone(), Window::default());
        let scan = |page: &super::world::Published| {
            window.push(verified(&self.world, &page.bytes));
            member.scan(&window)
        };
        let alerts = self.world.pages.iter().flat_map(scan);
        alerts.map(|alert| alert.id).collect()
    }
}

/// One run from what is stored, which may end in a crash.
pub(super) fn run_stored(trial: &mut Trial, world: &World, folder: &Path, online: Range<u64>) {
    let (store, mut state) = Store::open(folder).unwrap();
    if trial.rng.random_bool(0.3) {
        state.window = store.lookback(&state).unwrap_or_default();
    }
    (trial.store, trial.state) = (Some(store), state);
    let crashes = trial.rng.random_bool(0.25);
    trial.run(world, online, 0);
    let mut store = trial.store.take().unwrap();
    if !crashes {
        if trial.state.has_lookback() {
            store.save_lookback(&trial.state.window);
        }
        trial.state.end_run();
        store.update(&mut trial.state, true, |_| Ok(())).unwrap();
    }
}

/// Runs of up to so many seconds in any of these ways, and at last one that streams.
fn live(history: &History, seed: u64, ways: &[Reads], longest_s: u64) {
    let world = &history.world;
    let (folder, mut trial) = (stored_phone(world), Trial::new(world, seed));
    let run = |trial: &mut Trial, online| run_stored(trial, world, folder.path(), online);
    let mut now_ms = BEGINS_MS;
    while now_ms < world.now_ms() {
        trial.reads = *ways.choose(&mut trial.rng).unwrap();
        let end_ms = now_ms + trial.rng.random_range(100..longest_s * 1000);
        run(&mut trial, now_ms..end_ms.min(world.now_ms()));
        let away_s = *[0, 4, 10, 20, 40, 60].choose(&mut trial.rng).unwrap();
        now_ms = end_ms + away_s * 1000;
    }
    trial.reads = Reads::Stream;
    run(&mut trial, world.now_ms()..world.now_ms() + 20_000);
    if world.local.directory.layout.is_some() {
        assert_eq!(trial.link.page_count, 0, "a subscriber read whole pages");
    }

    let right = history.in_order();
    assert!(right.len() > 5 && right.is_superset(&history.saved));
    let mut shown = trial.shown_ids();
    shown.sort();
    let lost = right.iter().filter(|id| !shown.contains(id)).count();
    assert_eq!(lost, 0, "seed {seed} loses alerts");
    assert!(
        shown.iter().eq(&right),
        "seed {seed} shows others, or one twice"
    );
    let status = trial.state.status(at(world.now_ms()));
    assert_eq!((status.alerts, status.overflowed), (right.len(), false));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn whole_reads_show_what_one_reading_in_order_does_wherever_they_stop() {
    for seed in seeds(6) {
        live(
            &History::busy(seed, PaceFor::Whole),
            seed,
            &[Reads::Stream, Reads::Poll],
            20,
        );
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_do_they_in_an_old_format() {
    for seed in seeds(6) {
        live(&History::old(seed), seed, &[Reads::Stream, Reads::Poll], 20);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_any_mixture_of_ways_to_read() {
    let every = Duration::from_secs(20);
    let ways = [Reads::Stream, Reads::Doze { every }, Reads::Poll];
    for seed in seeds(6) {
        live(&History::busy(seed, PaceFor::Whole), seed, &ways, 90);
    }
}

#[test]
fn so_does_a_burst() {
    for seed in seeds(12) {
        live(
            &History::burst(seed, PaceFor::Whole),
            seed,
            &[Reads::Stream],
            5000,
        );
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_a_subscriber_in_each_case() {
    let every = Duration::from_secs(20);
    let ways = [Reads::Stream, Reads::Doze { every }, Reads::Poll];
    for seed in seeds(6) {
        let history = History::busy(seed, PaceFor::Light);
        live(&history, seed, &[Reads::Stream], 20);
        live(&history, seed, &ways, 90);
    }
    for seed in seeds(12) {
        live(
            &History::burst(seed, PaceFor::Light),
            seed,
            &[Reads::Stream],
            5000,
        );
    }
}

/// Such an alert is new to the promise, though nearly all of it is in her backlog.
#[test]
fn a_phone_that_returns_at_the_end_of_a_long_run_shows_it_in_time() {
    let spacings = [Spacing::NONE, Spacing::of(Share::part(1, 200))];
    for pace_for in [PaceFor::Whole, PaceFor::Light] {
        for (seed, spacing) in (0..).zip(spacings) {
            let mut it = History::at_pace(seed, pace_for);
            it.world.publish(1000);
            it.writer.set_spacing(spacing);
            it.send_to_list(3, 4000);
            while it.saved.is_empty() {
                it.publish(0.4);
            }
            let world = &mut it.world;
            let back_ms = world.pages.last().unwrap().saved_ms;
            assert!(world.pages.len() > 1030);
            world.publish(10);
            for reads in [Reads::Stream, Reads::Poll] {
                let mut trial = Trial::new(world, seed);
                trial.reads = reads;
                trial.run(world, BEGINS_MS..BEGINS_MS + 20_000, 0);
                trial.run(world, back_ms..back_ms + 10_000, 0);
                assert!(
                    trial.shown_ids().iter().eq(&it.saved),
                    "{pace_for:?} {seed}"
                );
            }
        }
    }
}
