//! The two halves as a browser runs them, with nothing but bytes between.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::network::{Request, Simulated};
use super::too_old::later_file;
use super::world::{BEGINS_MS, ORDINARY, World};
use crate::rows::{READ, Rows};
use crate::{AlertId, Clocks, Error, Event, KeeperHalf, ReaderHalf};

thread_local! {
    static NOW_MS: Cell<u64> = const { Cell::new(0) };
}

const CLOCKS: Clocks = Clocks {
    steady_ms: || NOW_MS.get(),
    wall_ms: || NOW_MS.get(),
    zone_offset_s: |_| 0,
};

/// What outlasts a tab.
#[derive(Default)]
struct Browser {
    rows: BTreeMap<(i64, i64), Vec<u8>>,
    /// When the keeper gets no turn.
    busy_ms: Range<u64>,
    is_full: bool,
    later_file: Option<bytes::Bytes>,
    shown: Vec<AlertId>,
    requests: Vec<Request>,
    went_back: usize,
}

impl Browser {
    fn open(&self) -> Result<KeeperHalf, Error> {
        KeeperHalf::open(KeeperHalf::FORMAT, self.rows.clone(), CLOCKS)
    }

    /// The tab is then closed without warning.
    fn run(&mut self, world: &World, open_ms: Range<u64>) -> KeeperHalf {
        NOW_MS.set(open_ms.start);
        let mut keeper = match self.rows.is_empty() {
            true => KeeperHalf::create(world.first_directory.clone(), world.member.clone(), CLOCKS),
            false => self.open().unwrap(),
        };
        let wires = Rc::new(RefCell::new(Trial::new(world, 0).wires(world, open_ms.end)));
        wires.borrow_mut().replicas.later_file = self.later_file.clone();
        let begin = |start: Vec<u8>| {
            let (network, rng) = (Simulated(wires.clone()), StdRng::seed_from_u64(0));
            ReaderHalf::new(&start, Box::new(network), Box::new(rng), NOW_MS.get())
        };
        let mut reader = begin(keeper.new_run().unwrap());
        while let now_ms = NOW_MS.get()
            && now_ms < open_ms.end
        {
            wires.borrow_mut().now_ms = now_ms;
            let (reports, wake_ms) = reader.step(now_ms);
            reports.inspect(|it| keeper.give(it, now_ms));
            let mut next_ms = wires.borrow_mut().wait(wake_ms.min(open_ms.end));
            if !self.busy_ms.contains(&now_ms) {
                self.keep(&mut keeper);
            }
            if let Some(start) = keeper.go_back() {
                (reader, next_ms) = (begin(start), now_ms);
                self.went_back += 1;
            }
            NOW_MS.set(next_ms);
        }
        self.requests = std::mem::take(&mut wires.borrow_mut().requests);
        keeper
    }

    fn keep(&mut self, keeper: &mut KeeperHalf) {
        while keeper.is_behind() {
            let events = keeper.step().unwrap();
            self.store(keeper);
            for event in events {
                if let Event::Shown(entry) = event {
                    self.shown.push(entry.alert.id);
                    keeper.announced();
                }
            }
            self.store(keeper);
        }
    }

    fn store(&mut self, keeper: &mut KeeperHalf) {
        let Some(changes) = keeper.changes() else {
            return;
        };
        for (key, value) in changes.iter().filter(|_| !self.is_full) {
            match value {
                Some(value) => self.rows.insert(key, value.into()),
                None => self.rows.remove(&key),
            };
        }
        keeper.stored(changes, self.is_full.then(|| "full".into()));
    }
}

/// So many pages, with an alert in every fiftieth if `has_alerts`.
fn world(pages: usize, has_alerts: bool) -> (World, Vec<AlertId>) {
    let (mut world, mut sent) = (World::new(1, |_| {}), Vec::new());
    for _ in 0..pages / 50 {
        world.publish(25);
        sent.extend(has_alerts.then(|| world.send(ORDINARY)));
        world.publish(25);
    }
    sent.sort();
    (world, sent)
}

fn sorted(mut ids: Vec<AlertId>) -> Vec<AlertId> {
    ids.sort();
    ids
}

#[test]
fn twins_ask_the_same_whether_or_not_alerts_come_and_wherever_the_tab_is_closed() {
    let twins = [true, false].map(|has_alerts| {
        let ((world, sent), mut browser) = (world(600, has_alerts), Browser::default());
        let (span_ms, mut requests) = (world.now_ms() - BEGINS_MS, Vec::new());
        // The first is closed just after an alert, and the last opens on a long backlog.
        for per_mille in [0..45, 50..125, 126..300, 900..1005] {
            let [from_ms, to_ms] = [per_mille.start, per_mille.end].map(|it| span_ms * it / 1000);
            browser.run(&world, BEGINS_MS + from_ms..BEGINS_MS + to_ms);
            requests.append(&mut browser.requests);
        }
        assert_eq!(sorted(browser.shown.clone()), sent);
        assert_eq!(browser.open().unwrap().inbox().len(), sent.len());
        requests
    });
    assert!(twins[0].len() > 4);
    assert_eq!(twins[0], twins[1]);
}

#[test]
fn a_keeper_that_falls_too_far_behind_has_the_pages_read_again() {
    let (world, sent) = world(500, true);
    let mut browser = Browser {
        busy_ms: BEGINS_MS + 20_000..world.now_ms() - 100_000,
        ..Browser::default()
    };
    let status = browser.run(&world, BEGINS_MS..world.now_ms()).status();
    assert!(browser.went_back > 0 && !status.cut_off && !status.overflowed);
    assert_eq!(sorted(browser.shown), sent);
}

#[test]
fn what_a_full_disk_kept_from_being_stored_is_read_again() {
    let ((world, sent), mut browser) = (world(200, true), Browser::default());
    browser.run(&world, BEGINS_MS..BEGINS_MS + 10_000);
    browser.is_full = true;
    let keeper = browser.run(&world, BEGINS_MS + 10_000..world.now_ms() - 5000);
    assert_eq!(keeper.inbox().len(), sent.len());
    assert!(browser.open().unwrap().inbox().is_empty());
    browser.is_full = false;
    browser.run(&world, world.now_ms() - 5000..world.now_ms());
    assert_eq!(browser.open().unwrap().inbox().len(), sent.len());
}

#[test]
fn no_lost_row_and_no_other_format_passes_for_a_whole_store() {
    let ((world, _), mut browser) = (world(100, true), Browser::default());
    browser.run(&world, BEGINS_MS..world.now_ms());
    assert!(!browser.open().unwrap().status().damaged);
    for (key, value) in browser.rows.clone() {
        browser.rows.remove(&key);
        assert!(
            browser.open().map_or(true, |it| it.status().damaged),
            "{key:?}"
        );
        browser.rows.insert(key, value);
    }
    let later = KeeperHalf::open(KeeperHalf::FORMAT + 1, browser.rows, CLOCKS);
    assert!(matches!(later, Err(Error::UnknownFormat(_))));
}

fn unread(keeper: &KeeperHalf) -> Vec<AlertId> {
    let alerts = keeper.inbox().into_iter().map(|it| it.alert);
    sorted(Vec::from_iter(
        alerts.filter(|it| !keeper.is_read(it)).map(|it| it.id),
    ))
}

#[test]
fn twins_ask_the_same_whether_or_not_she_reads_and_her_marks_outlast_the_tab() {
    let twins = [true, false].map(|reads| {
        let ((world, mut sent), mut browser) = (world(200, true), Browser::default());
        let halfway_ms = BEGINS_MS.midpoint(world.now_ms());
        let mut keeper = browser.run(&world, BEGINS_MS..halfway_ms);
        if reads {
            let first = keeper.inbox()[0].alert.entry_id();
            keeper.mark_read(&[AlertId(0).into(), first]);
            browser.store(&mut keeper);
            sent.retain(|it| *it != first.id);
        }
        browser.run(&world, halfway_ms..world.now_ms());
        assert_eq!(unread(&browser.open().unwrap()), sent);
        browser.requests
    });
    assert!(!twins[0].is_empty());
    assert_eq!(twins[0], twins[1]);
}

#[test]
fn what_she_had_before_marks_were_kept_is_read_and_what_a_lost_row_marked_is_not() {
    let ((world, sent), mut browser) = (world(200, true), Browser::default());
    let halfway_ms = BEGINS_MS.midpoint(world.now_ms());
    let had = unread(&browser.run(&world, BEGINS_MS..halfway_ms));
    assert_eq!(had.len(), 2);
    browser.rows.remove(&READ);
    assert_eq!(unread(&browser.open().unwrap()), had);

    let rows = browser.rows.into_iter().map(|(key, it)| (key, it.into()));
    let mut rows = Rows(rows.collect());
    rows.seal(0);
    browser.rows = (rows.0.into_iter().map(|(key, it)| (key, it.to_vec()))).collect();
    browser.run(&world, halfway_ms..world.now_ms());
    let later = Vec::from_iter(sent.into_iter().filter(|it| !had.contains(it)));
    assert_eq!(unread(&browser.open().unwrap()), later);
}

#[test]
fn a_former_web_address_is_tried_for_a_week_and_never_afterwards() {
    for (days, is_tried) in [(6, true), (8, false)] {
        let mut world = World::new(1, |_| {});
        for address in ["https://former.example", "https://present.example"] {
            world.amend(|next| {
                (next.relays.iter_mut()).for_each(|it| it.web_address = Some(address.into()))
            });
            world.publish(5);
        }
        let settings = &world.directories.latest().settings;
        world.round = settings.round_at(world.now_ms() + days * 86_400_000);
        let began_ms = world.now_ms();
        world.publish(20);
        let (mut trial, now_ms) = (Trial::new(&world, 0), world.now_ms());
        trial.run(&world, began_ms..now_ms, 0);
        trial.periods =
            Vec::from_iter(
                world
                    .directories
                    .latest()
                    .relays
                    .iter()
                    .map(|it| FaultPeriod {
                        relay: it.id,
                        during: now_ms..u64::MAX,
                        fault: Fault::Dead,
                    }),
            );
        // A slow clock must not bring it back.
        for ahead_ms in [0, -10 * 86_400_000] {
            trial.link.web_addresses.clear();
            trial.phone_ahead_ms = ahead_ms;
            trial.run(&world, now_ms..now_ms + 60_000, 0);
            let tried = |name| trial.link.web_addresses.iter().any(|it| it.contains(name));
            assert!(tried("present") || is_tried, "{days} days, {ahead_ms} ms");
            assert!(
                ahead_ms < 0 && is_tried || tried("former") == is_tried,
                "{days} days, {ahead_ms} ms"
            );
        }
    }
}

#[test]
fn an_app_that_is_too_old_says_so_when_opened_again_and_loses_nothing() {
    let (mut world, mut browser) = (World::new(1, |_| {}), Browser::default());
    world.publish(40);
    world.amend(|_| {});
    let sent = world.send(ORDINARY);
    world.publish(60);
    browser.later_file = Some(later_file(&world.local.federation));
    let running = browser.run(&world, BEGINS_MS..world.now_ms());
    for status in [running.status(), browser.open().unwrap().status()] {
        assert!(status.too_old && status.cut_off);
    }
    let upgraded_ms = world.now_ms();
    world.publish(20);
    browser.later_file = None;
    let status = browser.run(&world, upgraded_ms..world.now_ms()).status();
    assert!(!status.too_old && !status.cut_off);
    assert_eq!(browser.shown, [sent]);
}

#[test]
fn encrypted_answers_reach_the_keeper_with_their_secrets_both_live_and_in_a_backlog() {
    super::world::READS_ENCRYPTED.set(true);
    let (mut world, mut browser) = (World::light(1, &[3], |_| {}), Browser::default());
    let mut keeper = browser.run(&world, BEGINS_MS..BEGINS_MS);
    keeper.agree(crate::Choice::EncryptedReads).unwrap();
    browser.store(&mut keeper);
    let sent = Vec::from_iter((0..6).map(|_| {
        world.publish(25);
        let id = world.send(ORDINARY);
        world.publish(25);
        id
    }));
    browser.run(&world, BEGINS_MS..world.pages[60].saved_ms);
    assert_eq!(browser.shown, sent[..1]);
    browser.run(&world, world.pages[260].saved_ms..world.now_ms());
    assert_eq!(sorted(browser.shown), sorted(sent));
    assert!(super::network::HAS_ASKED.get());
}
