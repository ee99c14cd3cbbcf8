//! The real reader and keeper against simulated replicas, on a simulated clock.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone schedules` runs those fault schedules.

mod blocks;
mod channels;
mod clocks;
mod coins;
mod congestion;
mod corrections;
mod dates;
mod enrolments;
mod eras;
mod faults;
mod fronts;
mod halves;
mod housemates;
mod interrupted;
mod late;
mod leaving;
mod lives;
mod network;
mod passed_on;
mod people;
mod pieces;
mod plans;
mod pool;
mod proxies;
mod pruning;
mod recorded;
mod relays;
mod repaired_clocks;
mod repeated_warnings;
mod replaced;
mod replicas;
mod restores;
mod returns;
mod scenarios;
mod schedules;
mod short_runs;
mod statuses;
mod storage;
mod subscribed;
mod tokens;
mod too_old;
mod upgrade;
mod uplink;
mod world;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use lantern_protocol::{Hash, PageNumber, Settings};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::chain::Cursor;
use crate::clock::Moment;
use crate::consent::{Choice, Shown, Way};
use crate::keeper::{Record, State};
use crate::pool::Pool;
use crate::reader::{Reader, Resources};
use crate::report::{Report, Start};
use crate::store::Store;
use crate::verdict::Verdict;
use crate::{AlertId, Event, Reads};
use faults::FaultPeriod;
use network::{Link, Request, Simulated, Wires};
use replicas::Replicas;
use world::{BEGINS_MS, READS_ENCRYPTED, SHARD, World};

/// Something that the member does, through another handle on the phone's folder.
type Act = Box<dyn FnOnce(&mut State)>;

/// One phone, and the conditions that it meets.
struct Trial {
    rng: StdRng,
    state: State,
    /// Without one, the state in memory is what a crash leaves.
    store: Option<Store>,
    reads: Reads,
    periods: Vec<FaultPeriod>,
    phone_ahead_ms: i64,
    first_held: u64,
    /// When the phone moves to another network.
    moves_ms: Option<u64>,
    /// When it is handed every version of the directory.
    updated_ms: Option<u64>,
    /// When the relays change to this log.
    repaired: Option<(u64, World)>,
    /// When the keeper's queue is full.
    held_up_ms: Vec<Range<u64>>,
    /// When the phone is stopped as a virtual machine is, with the reader's clock standing still.
    pauses_ms: Vec<Range<u64>>,
    /// In order, each with its time.
    acts: Vec<(u64, Act)>,
    /// If it is `Some`, a new reader waits for such a step to begin, as in a real run.
    go_back_step_ms: Option<u64>,
    /// If it is `Some`, the next run audits the first answer from then on, and no other.
    audit_ms: Option<u64>,
    link: Link,
    /// With their true times.
    events: Vec<(u64, Event)>,
    requests: Vec<Request>,
    /// When each page first reached the keeper, in order or early.
    read_ms: BTreeMap<u64, u64>,
    /// What an app would have heard of whether the phone is current, and when.
    verdicts: Vec<(u64, Event)>,
    later_file: Option<bytes::Bytes>,
}

/// On a phone that is never restarted, and whose clock is `ahead_ms` fast.
fn skewed(true_ms: u64, ahead_ms: i64) -> Moment {
    Moment {
        boot: Hash([1; 32]),
        uptime_ms: true_ms,
        wall_ms: true_ms.saturating_add_signed(ahead_ms),
    }
}

fn at(true_ms: u64) -> Moment {
    skewed(true_ms, 0)
}

/// The first so many, or those that `LANTERN_SEEDS` names. Encrypted reads take half, since each is more work.
fn seeds(count: u64) -> Range<u64> {
    let Ok(range) = std::env::var("LANTERN_SEEDS") else {
        return 0..count.div_ceil(if READS_ENCRYPTED.get() { 2 } else { 1 });
    };
    let (from, to) = range.split_once("..").expect("LANTERN_SEEDS is A..B");
    from.parse().unwrap()..to.parse().unwrap()
}

impl World {
    /// At the pace that is meant for those reads.
    fn read_by(reads: Reads, adjust: impl FnOnce(&mut Settings)) -> Self {
        match reads {
            Reads::Light(_) => Self::light(1, &[3, 3], adjust),
            _ => Self::new(1, adjust),
        }
    }
}

impl Trial {
    fn new(world: &World, seed: u64) -> Self {
        let cursor = Some(Cursor::starting_at(PageNumber(0)));
        let record = Record::new(cursor, at(BEGINS_MS));
        let mut trial = Self {
            rng: StdRng::seed_from_u64(seed),
            state: State::light_reader(world.first_directory.clone(), world.member.clone(), record),
            store: None,
            reads: Reads::Stream,
            periods: Vec::new(),
            phone_ahead_ms: 0,
            first_held: 0,
            moves_ms: None,
            updated_ms: None,
            repaired: None,
            held_up_ms: Vec::new(),
            pauses_ms: Vec::new(),
            acts: Vec::new(),
            go_back_step_ms: None,
            audit_ms: None,
            link: Link::default(),
            events: Vec::new(),
            requests: Vec::new(),
            read_ms: BTreeMap::new(),
            verdicts: Vec::new(),
            later_file: None,
        };
        trial.heed_way(world);
        trial
    }

    /// Her word for light reads becomes one for encrypted reads, if this test is of those.
    fn heed_way(&mut self, world: &World) {
        let (directories, consent) = (&world.directories, &mut self.state.consent);
        for about in directories.iter().filter(|_| READS_ENCRYPTED.get()) {
            if consent.way(directories, about) == Some(Way::Subscription) {
                let shown = Shown {
                    about,
                    in_force: about,
                    shard: SHARD,
                };
                *consent = consent.with(Choice::EncryptedReads, directories, shown);
            }
        }
    }

    /// It has run since it was last restarted, so it asks no majority for the time.
    fn with_trusted_clock(world: &World, seed: u64) -> Self {
        let mut trial = Self::new(world, seed);
        trial.state.record.time = Some((BEGINS_MS, at(BEGINS_MS)));
        trial
    }

    /// Runs the phone until it crashes, which loses the last `unstored_ms` of what it had read.
    fn run(&mut self, world: &World, online: Range<u64>, unstored_ms: u64) {
        let (mut true_ms, mut ahead_ms) = (online.start, self.phone_ahead_ms);
        self.heed_way(world);
        self.state.consent.behind_cache = self.link.cache.is_some();
        let wires = Rc::new(RefCell::new(self.wires(world, online.end)));
        let start = self.state.begin_run(self.reads, skewed(true_ms, ahead_ms));
        let mut reader = self.reader(start, &wires, true_ms);
        let (mut verdict, mut handed_over) = (Verdict::default(), None);
        while true_ms < online.end {
            if let Some(pause) = self.pauses_ms.iter().find(|it| it.contains(&true_ms)) {
                (ahead_ms, true_ms) = (ahead_ms - (pause.end - true_ms) as i64, pause.end);
            }
            let now = skewed(true_ms, ahead_ms);
            wires.borrow_mut().now_ms = true_ms;
            if self.moves_ms.take_if(|at_ms| *at_ms <= true_ms).is_some() {
                reader.change_network();
            }
            if self.updated_ms.take_if(|at_ms| *at_ms <= true_ms).is_some() {
                self.state.directories = world.directories.clone();
                reader.offer(world.directories.clone());
            }
            if let Some((_, world)) = self.repaired.take_if(|it| it.0 <= true_ms) {
                let replicas = &mut wires.borrow_mut().replicas;
                (replicas.pages, replicas.directories) = (world.pages, world.directories);
            }
            if (self.held_up_ms.extract_if(.., |it| it.end <= true_ms)).count() > 0 {
                self.state
                    .apply(Report::Dropped, now, &mut Vec::new())
                    .unwrap();
            }
            for (_, act) in self.acts.extract_if(.., |it| it.0 <= true_ms) {
                let store = self.store.as_mut().unwrap();
                let (mut other, mut state) = Store::open(store.folder()).unwrap();
                act(&mut state);
                state.unsaved = true;
                other.update(&mut state, false, |_| Ok(())).unwrap();
                store.update(&mut self.state, true, |_| Ok(())).unwrap();
                self.state.heed_choices();
            }
            let due_ms = (self.go_back_step_ms).map_or(0, |ms| (true_ms + 1).next_multiple_of(ms));
            handed_over = handed_over.or_else(|| Some((due_ms, self.state.go_back(now)?)));
            if let Some((_, start)) = handed_over.take_if(|it| it.0 <= true_ms) {
                reader.hand_over(self.reader(start, &wires, true_ms));
            }
            let (mut reports, wake_ms) = reader.step(now.wall_ms);
            let is_held_up = self.held_up_ms.iter().any(|it| it.contains(&true_ms));
            reports.retain(|it| !is_held_up || matches!(it, Report::WentBack));
            assert!(wake_ms > now.wall_ms, "the reader spins");
            let mut events = Vec::new();
            for report in reports
                .into_iter()
                .filter(|_| true_ms + unstored_ms <= online.end)
            {
                if let Report::Pages(pages) | Report::Preview(pages) = &report {
                    for page in pages {
                        self.read_ms
                            .entry(page.header().number.0)
                            .or_insert_with(|| {
                                let is_unread = page.unread().is_some();
                                assert_eq!(
                                    page.is_encrypted(),
                                    is_unread,
                                    "the reader has decrypted"
                                );
                                true_ms
                            });
                    }
                }
                if let Report::Searched(page) = &report {
                    (self.read_ms.entry(page.header().number.0)).or_insert(true_ms);
                }
                self.state.apply(report, now, &mut events).unwrap();
            }
            self.state.announcements.heard_all();
            if let Some(store) = self.store.as_mut().filter(|_| self.state.unsaved) {
                store.update(&mut self.state, true, |_| Ok(())).unwrap();
            }
            (self.events).extend(events.into_iter().map(|event| (true_ms, event)));
            let wake_ms = wake_ms.saturating_add_signed(-ahead_ms);
            let next_ms = wires.borrow_mut().wait(wake_ms.min(online.end));
            while true_ms < next_ms.min(online.end) {
                let (said, holds_ms) = verdict.review(&self.state, skewed(true_ms, ahead_ms));
                self.verdicts.extend(said.map(|event| (true_ms, event)));
                true_ms = true_ms.saturating_add(holds_ms);
            }
            true_ms = next_ms;
        }
        drop(reader);
        let wires = Rc::into_inner(wires).unwrap().into_inner();
        self.link = wires.link;
        self.requests.extend(wires.requests);
        self.state.record.may_be_ahead = false;
    }

    fn reader(&mut self, start: Start, wires: &Rc<RefCell<Wires>>, true_ms: u64) -> Reader {
        let resources = Resources {
            reads: self.reads,
            cached: wires.borrow().link.cache.is_some(),
            network: Box::new(Simulated(wires.clone())),
            rng: Box::new(coins::Coins {
                fair: StdRng::seed_from_u64(self.rng.random()),
                audit_ms: self
                    .audit_ms
                    .as_mut()
                    .map(|it| std::mem::replace(it, u64::MAX)),
                wires: wires.clone(),
            }),
            pool: Pool::NONE,
        };
        Reader::new(
            start,
            resources,
            skewed(true_ms, self.phone_ahead_ms).wall_ms,
        )
    }

    fn wires(&mut self, world: &World, until_ms: u64) -> Wires {
        let replicas = Replicas {
            pages: world.pages.clone(),
            directories: world.directories.clone(),
            published_ms: world.published_ms.clone(),
            rivals: self.link.rivals.clone(),
            identities: world.local.relays.clone(),
            later_file: self.later_file.clone(),
            periods: self.periods.clone(),
            rng: StdRng::seed_from_u64(self.rng.random()),
            first: self.first_held,
            prunes: self.link.prunes,
            notice_ms: self.link.notice_ms,
            until_ms,
            at_ms: 0,
            answer: Default::default(),
        };
        Wires {
            replicas,
            fronts: Default::default(),
            link: std::mem::take(&mut self.link),
            requests: Vec::new(),
            now_ms: 0,
            phone: 0,
            news_ms: u64::MAX,
            busy_until_ms: 0,
        }
    }

    /// Runs from the world's beginning until well after its last page.
    fn run_through(&mut self, world: &World) {
        self.run(world, BEGINS_MS..world.now_ms() + 30_000, 0);
    }

    /// Whether an app would have taken the phone for current at that time.
    fn seemed_current(&self, at_ms: u64) -> bool {
        let said = self.verdicts.iter().rfind(|it| it.0 <= at_ms);
        matches!(said, Some((_, Event::Current)))
    }

    fn shown(&self) -> Vec<(u64, AlertId)> {
        let shown = self.events.iter().filter_map(|(at_ms, event)| match event {
            Event::Shown(entry) => Some((*at_ms, entry.alert.id)),
            _ => None,
        });
        shown.collect()
    }

    /// From an alert's save until it was shown. All must have been.
    fn longest_alert_wait_ms(&self, world: &World) -> u64 {
        assert_eq!(self.shown().len(), world.sent.len());
        let wait_ms = |(at_ms, id)| at_ms - world.pages[world.sent[&id].page.unwrap()].saved_ms;
        self.shown().into_iter().map(wait_ms).max().unwrap()
    }

    fn shown_ids(&self) -> Vec<AlertId> {
        self.shown().into_iter().map(|(_, id)| id).collect()
    }
}
