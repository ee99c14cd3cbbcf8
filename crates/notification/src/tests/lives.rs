//! Seeded lives of a channel: what the writer calls saved has been shown, whatever became of its offers.
//!
//! `LANTERN_SEEDS=A..B` plays other lives.

use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};

use lantern_protocol::Share;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::*;

const MEMBERS: usize = 36;
const IN_COHORT: usize = 20;
const BUSY_TURNS: usize = 150;

struct Receipt {
    round: u64,
    page: u64,
    time_ms: u64,
    columns: Vec<Vec<u8>>,
}

struct Life {
    world: World,
    cohort: CohortKey,
    lanes: usize,
    gap: u64,
    /// Each notification's text.
    sent: BTreeMap<(AlertId, u64), String>,
    saved: BTreeSet<(AlertId, u64)>,
    /// Cancelled, or forgotten in a restart.
    ended: BTreeSet<AlertId>,
    withdrawn: BTreeSet<(AlertId, u64)>,
    /// Those of whom the writer has said that they may have been shown it.
    unsure: BTreeSet<(AlertId, u64)>,
    receipts: VecDeque<Receipt>,
    /// Every column that a leader has seen, and every eight bytes of those.
    offered: Vec<Vec<u8>>,
    seen: HashSet<[u8; 8]>,
}

/// A token names its alert too.
fn token(id: AlertId, member: u64) -> u64 {
    id.0 << 8 | member
}

fn notification(token: u64) -> (AlertId, u64) {
    (AlertId(token >> 8), token & 0xff)
}

impl Life {
    fn new(seed: u64) -> Self {
        let width = [204, 204, 128, 300, 1024][seed as usize % 5];
        let mut world = World::of(seed, MEMBERS, stream(width));
        let cohort = world.cohort(1, 0..IN_COHORT);
        let (lanes, gap) = [(1, 1), (5, 1), (2, 9), (1, 25), (1, 49), (1, 140)][seed as usize % 6];
        Self {
            // In every seventh life the directory misleads her.
            world: world.spaced(if seed.is_multiple_of(7) { 1 } else { gap }),
            cohort,
            lanes,
            gap,
            sent: BTreeMap::new(),
            saved: BTreeSet::new(),
            ended: BTreeSet::new(),
            withdrawn: BTreeSet::new(),
            unsure: BTreeSet::new(),
            receipts: VecDeque::new(),
            offered: Vec::new(),
            seen: HashSet::new(),
        }
    }

    fn send(&mut self) {
        let (world, id) = (&mut self.world, AlertId(self.sent.len() as u64 + 1));
        let bytes = *[0, 20, 140, 280, 280, 1500].choose(&mut world.rng).unwrap();
        let (text, rng) = (world.noise(bytes), &mut world.rng);
        let priority = *[Priority::Express, Priority::Urgent, Priority::Bulk]
            .choose(rng)
            .unwrap();
        let (way, count) = (rng.random_range(0..4), rng.random_range(1..=MEMBERS));
        let to = 0..[1, count, count, IN_COHORT][way] as u64;
        let pairs = to
            .clone()
            .map(|it| (token(id, it), &world.members[it as usize].pair));
        let alert = Alert::new(content(id.0, &text)).unwrap();
        match way {
            2 => {
                let fields =
                    Vec::from_iter(to.clone().map(|it| Fields::new(&[it.to_string()]).unwrap()));
                let template = [Piece::Text(&text), Piece::Field(0)];
                let merged = Alert::merged(&content(id.0, ""), &template, &fields, world.layout);
                let recipients = pairs.zip(&fields).map(|(it, fields)| (it.0, it.1, fields));
                world
                    .writer
                    .push_merged(&merged.unwrap().unwrap(), priority, recipients);
            }
            3 => {
                world.writer.push_cohort(
                    &alert,
                    priority,
                    token(id, 0xff),
                    &self.cohort,
                    IN_COHORT,
                );
                world.writer.push_following(&alert, priority, pairs);
            }
            _ => world.writer.push(&alert, priority, pairs),
        }
        let own = |it: u64| {
            if way == 2 {
                format!("{text}{it}")
            } else {
                text.clone()
            }
        };
        self.sent.extend(to.map(|it| ((id, it), own(it))));
    }

    /// What the organizer or her machine does between two offers.
    fn act(&mut self) {
        let world = &mut self.world;
        let recent = self
            .sent
            .keys()
            .rev()
            .take(60)
            .choose(&mut world.rng)
            .map(|it| it.0);
        match (world.rng.random_range(0..100), recent) {
            (0..16, _) => self.send(),
            (16..19, Some(id)) => {
                world.writer.cancel(id);
                self.ended.insert(id);
            }
            (19, Some(id)) => {
                world.writer.abandon(id);
                self.ended.insert(id);
            }
            (20..22, _) => world.members.iter_mut().for_each(Member::restart),
            (22, _) => (world.writer).handle_jump(world.round % 2 * 3_600_000),
            (23, _) if world.rng.random() => {
                self.unsure
                    .extend(world.writer.could_show(true).map(notification));
                self.unsure
                    .extend(world.writer.take_unsure().into_iter().map(notification));
                self.ended.extend(self.sent.keys().map(|it| it.0));
                world.writer = Writer::new(world.device.clone(), world.layout);
                world
                    .writer
                    .set_spacing(Spacing::of(Share::part(1, self.gap)));
            }
            (24..40, _) => world.writer.fill(world.turn(self.lanes), &mut world.rng),
            (40, _) => world.writer.handle_fakes(),
            (41..50, _) => super::leaders::tell_of_gap(world),
            (50..62, Some(id)) => {
                let gone = token(id, world.rng.random_range(0..MEMBERS as u64));
                world.writer.withdraw(id, |it| it == gone);
                self.withdrawn.insert(notification(gone));
            }
            _ => {}
        }
    }

    /// Sometimes the links take part of a plan that the writer has just replaced.
    fn offer(&mut self, is_rough: bool) -> Vec<Vec<u8>> {
        if !is_rough || self.world.rng.random_bool(0.9) {
            return self.world.offer(self.lanes);
        }
        let turn = self.world.turn(self.lanes);
        self.world.writer.fill(turn, &mut self.world.rng);
        let taken = self
            .world
            .writer
            .ready(turn)
            .take(self.world.rng.random_range(1..=self.lanes));
        let (ids, columns): (Vec<_>, _) = taken.map(|(id, it)| (id, it.to_vec())).unzip();
        self.send();
        let world = &mut self.world;
        world.writer.fill(turn, &mut world.rng);
        world.round += 1;
        world.writer.offered(ids, world.round, world.time_ms + 1000);
        columns
    }

    fn turn(&mut self, is_rough: bool) {
        let mut columns = self.offer(is_rough);
        for bytes in columns.iter().flat_map(|it| it.array_windows()) {
            assert!(self.seen.insert(*bytes), "a leader sees bytes twice");
        }
        self.offered.extend(columns.clone());
        let world = &mut self.world;
        let fate = if is_rough {
            world.rng.random_range(0..60)
        } else {
            60
        };
        match fate {
            // The round is lost, and makes no page.
            0..6 => return,
            6..10 => columns.clear(),
            10..13 => columns.retain(|_| world.rng.random()),
            13..16 => {
                columns = Vec::from_iter(
                    self.offered
                        .iter()
                        .rev()
                        .take(9)
                        .cloned()
                        .sample(&mut world.rng, 3),
                )
            }
            16 => world.time_ms += RATCHET_MS,
            _ => {}
        }
        if fate == 16 {
            (world.members.iter_mut())
                .for_each(|it| it.contact.forget_before(Era::FIRST, world.time_ms));
        }
        let (page, round, time_ms) = (world.publish(&columns), world.round, world.time_ms);
        // A receipt names only columns of its own offer, and some never come.
        columns.retain(|_| !(13..16).contains(&fate));
        self.receipts
            .extend((!(17..22).contains(&fate)).then_some(Receipt {
                round,
                page,
                time_ms,
                columns,
            }));
        (1..self.gap).for_each(|_| _ = world.publish(&[]));
        let late = usize::from(is_rough) * world.rng.random_range(0..3);
        while self.receipts.len() > late {
            self.settle();
        }
    }

    fn settle(&mut self) {
        let (it, world) = (self.receipts.pop_front().unwrap(), &mut self.world);
        let is_published = |column: &[u8]| it.columns.iter().any(|it| it == column);
        for (id, token) in world
            .writer
            .settle(it.round, it.page, it.time_ms, is_published)
        {
            let members = match notification(token).1 as usize {
                0xff => &world.members[..IN_COHORT],
                member => &world.members[member..=member],
            };
            assert!(members.iter().all(|it| it.has(id)), "saved and not shown");
            assert!(self.saved.insert(notification(token)), "saved twice");
            assert!(!self.withdrawn.contains(&notification(token)));
        }
    }

    fn check_end(&mut self) {
        self.unsure.extend(
            self.world
                .writer
                .take_unsure()
                .into_iter()
                .map(notification),
        );
        assert!(self.saved.len() > 20);
        assert!(
            self.sent
                .keys()
                .filter(|it| !self.withdrawn.contains(it))
                .all(|it| self.saved.contains(it) || self.ended.contains(&it.0))
        );
        for (member, it) in (0..).zip(&self.world.members) {
            for shown in &it.inbox {
                assert_eq!(Some(&shown.text), self.sent.get(&(shown.id, member)));
                let is_told = |to| {
                    self.saved.contains(&(shown.id, to)) || self.unsure.contains(&(shown.id, to))
                };
                assert!(
                    is_told(member) || is_told(0xff),
                    "shown, and the writer does not know"
                );
            }
        }
    }
}

#[test]
fn saved_means_shown_through_losses_unknown_fates_cancels_and_cut_ins() {
    let chosen = std::env::var("LANTERN_SEEDS").unwrap_or("0..30".into());
    let (first, end) = chosen.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut life = Life::new(seed);
        for turn in 0.. {
            assert!(turn < 10_000, "it does not end");
            // The last offer is overdue in one case of three.
            life.world.time_ms += life.world.rng.random_range(0..1500);
            match turn {
                ..BUSY_TURNS => life.act(),
                _ if life.world.writer.is_empty() => break,
                _ => {}
            }
            life.turn(turn < 2 * BUSY_TURNS);
        }
        life.check_end();
    }
}

#[test]
fn a_leader_that_loses_every_other_round_only_halves_the_pace() {
    let mut world = World::new(1, 30);
    let sent = content(1, &world.noise(1000));
    world.push(&sent, Priority::Bulk, 0..30);
    let columns = world
        .writer
        .queued()
        .next()
        .unwrap()
        .4
        .div_ceil(world.layout.payload_bytes());
    for _ in 0..columns {
        world.offer(1);
        world.time_ms += 2000;
        world.step();
    }
    assert_eq!((world.have(1), world.writer.is_empty()), (30, true));
}
