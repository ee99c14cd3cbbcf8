//! Random fault schedules, and the return to health that must follow each.
//!
//! Crashes, pauses and network faults are unlimited. Faults that destroy flushed data stay within
//! what recovery promises to survive: two disks at a time that are no majority, or one if the loss is silent.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::checker::Violation;
use super::world::{DAY_MS, World};
use crate::Role;
use crate::memory::disk::Contents;
use crate::recovery::Trust;
use crate::store::Image;

const FAULTS_MS: u64 = 30_000;
/// Longer than a resignation and a tenure together, after which the first replica must lead.
const SETTLE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    /// An old copy that is recognised as a copy.
    Restore,
    /// An old disk that looks current.
    Rollback,
    /// The last flushed write is gone without a trace.
    TornLog,
    /// The log is unreadable from some record on, and so are some pages.
    Corrupt,
}

/// Whose clocks a schedule may set wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clocks {
    /// A fixed minority's. No round from the future may be certified.
    Minority,
    /// Anyone's, and often. The shard may stop until the true time has passed every clock, and must
    /// then be whole with nothing lost.
    Any,
}

impl Damage {
    fn is_silent(self) -> bool {
        matches!(self, Self::Rollback | Self::TornLog)
    }
}

impl World {
    pub fn damage(&mut self, index: usize, damage: Damage) {
        self.kill(index);
        self.machines[index].known_time = None;
        let machine = &self.machines[index];
        let contents = &mut machine.disk.0.borrow_mut().contents;
        match damage {
            Damage::Wipe => *contents = Contents::holding(Image::lost()),
            Damage::Restore | Damage::Rollback => *contents = machine.backup.clone(),
            Damage::TornLog | Damage::Corrupt => contents.image = contents.previous.clone(),
        }
        if damage == Damage::Corrupt {
            contents.pages.retain(|_, _| self.rng.random_bool(0.8));
        }
        contents.image.trust_at_most(if damage.is_silent() {
            Trust::Unproven
        } else {
            Trust::Lost
        });
        contents.previous = contents.image.clone();
    }

    pub fn cut_power(&mut self, index: usize) {
        self.kill(index);
        self.machines[index].known_time = None;
        let contents = &mut self.machines[index].disk.0.borrow_mut().contents;
        // The bookmark goes with the power.
        contents.image.trust_at_most(Trust::Unproven);
        for number in std::mem::take(&mut contents.unsynced) {
            if self.rng.random() {
                contents.pages.remove(&number);
            }
        }
    }

    /// Tells these `peers` that their links to a machine have closed.
    pub fn peers_lose(&mut self, index: usize, peers: &[usize]) {
        for &peer in peers {
            let nodes = self.machines[peer].node.iter_mut();
            nodes.for_each(|it| it.peer_down(lantern_protocol::RelayId(index as u16)));
        }
    }

    pub fn back_up(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        machine.backup = machine.disk.0.borrow().contents.clone();
    }

    /// Ends every fault, waits for the shard to be whole, and has the checker judge the run.
    pub fn settle(&mut self) -> Result<(), Violation> {
        self.network.heal();
        (self.network.trouble, self.usual_sync_ms) = (0.0, 2);
        for index in 0..self.machines.len() {
            self.mend(index);
            self.machines[index].clock_error_ms = self.settled_error_ms;
            self.spread_directories(index);
        }
        self.start_all();
        self.proposing = true;
        self.idle.clear();
        self.publish(2, SETTLE_MS)?;
        let first = self.listed()[0];
        let goal = "the directory's replicas under their first";
        if let Err(violation) = self.run_until(SETTLE_MS, goal, |it| it.is_whole_under(first)) {
            let mut nodes = self.machines.iter().filter_map(|it| it.node.as_ref());
            let id = lantern_protocol::RelayId(first as u16);
            self.first_waited = matches!(violation, Violation::Stuck(_))
                && nodes.any(|node| node.has_seen_fail(id))
                && self.leader().is_some_and(|it| self.is_whole_under(it));
            self.first_waited.then_some(()).ok_or(violation)?;
        }
        self.publish(2, SETTLE_MS)?;
        self.proposing = false;
        self.run_for(1_000)?;
        let hole = |world: &Self| {
            let holes = |index| Some((index, world.hole(index, world.checker.pages())?));
            world.listed().into_iter().find_map(holes)
        };
        _ = self.run_until(SETTLE_MS, "", |world| hole(world).is_none());
        if let Some((index, number)) = hole(self) {
            return Err(Violation::MissingPage(
                lantern_protocol::RelayId(index as u16),
                number,
            ));
        }
        self.listed()
            .into_iter()
            .try_for_each(|index| self.read_archive(index))?;
        self.checker.finish()
    }

    fn set_clock_at_random(&mut self, index: usize) {
        let errors_ms = [-DAY_MS, -3_000, 0, 3_000, DAY_MS];
        self.machines[index].clock_error_ms = *errors_ms.choose(&mut self.rng).unwrap();
    }

    fn mend(&mut self, index: usize) {
        let mut disk = self.machines[index].disk.0.borrow_mut();
        (disk.full, disk.failing, disk.sync_ms) = (false, None, self.usual_sync_ms);
    }

    fn is_whole_under(&self, leader: usize) -> bool {
        let listed = self.listed();
        let leads_all = self.status(leader).is_some_and(|status| {
            let caught_up: Vec<usize> = status.caught_up.iter().map(|id| id.0.into()).collect();
            caught_up.len() == listed.len() && listed.iter().all(|index| caught_up.contains(index))
        });
        let runs_if_listed =
            |index| self.status(index).is_some_and(|s| s.current) == listed.contains(&index);
        let replaced_have_left =
            (0..self.machines.len()).all(|i| listed.contains(&i) || self.status(i).is_none());
        leads_all && replaced_have_left && (0..self.machines.len()).all(runs_if_listed)
    }
}

/// Runs the schedule of one seed, and returns the world for its statistics.
pub fn run(seed: u64, clocks: Clocks) -> Result<World, Violation> {
    run_among([5, 5, 5, 5, 5, 3, 3, 1][seed as usize % 8], seed, clocks)
}

pub fn run_among(replicas: u8, seed: u64, clocks: Clocks) -> Result<World, Violation> {
    let retention_rounds = seed.is_multiple_of(5).then_some(12);
    run_in(World::new(seed, replicas, retention_rounds), clocks)
}

pub fn run_in(mut world: World, clocks: Clocks) -> Result<World, Violation> {
    let replicas = world.listed().len();
    (0..world.machines.len()).for_each(|index| world.mend(index));
    if clocks == Clocks::Any {
        world.settled_error_ms = DAY_MS;
    }
    let mut schedule = Schedule {
        world,
        damaged: BTreeMap::new(),
        bad_clocks: BTreeSet::new(),
        replicas,
    };
    // Some schedules are a storm, and some leave time to recover between faults.
    let longest_gap_ms = [150, 600, 2_500][schedule.world.rng.random_range(0..3)];
    while schedule.world.now_ms < FAULTS_MS {
        let gap_ms = schedule.world.rng.random_range(1..longest_gap_ms);
        schedule.world.run_for(gap_ms)?;
        schedule.strike()?;
        if clocks == Clocks::Any && schedule.world.rng.random_bool(0.3) {
            let target = schedule.world.rng.random_range(0..schedule.replicas + 2);
            schedule.world.set_clock_at_random(target);
        }
    }
    schedule.world.settle()?;
    match schedule.world.has_retreated {
        true => Err(Violation::NeedlessRetreat),
        false => Ok(schedule.world),
    }
}

struct Schedule {
    world: World,
    /// Disks that lost flushed data and have not got it back, with the pages certified by then.
    damaged: BTreeMap<usize, (Damage, u64)>,
    /// Machines whose clocks may be wrong: a minority.
    bad_clocks: BTreeSet<usize>,
    replicas: usize,
}

impl Schedule {
    fn strike(&mut self) -> Result<(), Violation> {
        let world = &mut self.world;
        let count = self.replicas + world.directories.latest().version as usize - 1;
        let anyone = world.rng.random_range(0..count);
        let target = world
            .leader()
            .filter(|_| world.rng.random_bool(0.3))
            .unwrap_or(anyone);
        match world.rng.random_range(0..100) {
            0..24 => (0..count).for_each(|index| {
                if world.rng.random_bool(0.8) {
                    world.start(index);
                }
            }),
            24..36 => world.network.heal(),
            36..42 => (0..count).for_each(|index| world.mend(index)),
            42..58 => self.strike_network(target, count),
            58..70 => return self.strike_disk(target),
            70..82 => self.strike_process(target, count),
            82..86 => world.back_up(target),
            86..94 => self.strike_hardware(target),
            94..96 if count < self.replicas + 2 => {
                let (place, rounds) = (anyone % self.replicas, world.rng.random_range(0..8));
                world.replace(place, rounds);
            }
            _ => (0..count).for_each(|index| {
                if world.rng.random_bool(0.7) {
                    world.spread_directories(index);
                }
            }),
        }
        Ok(())
    }

    fn strike_network(&mut self, target: usize, count: usize) {
        let World { network, rng, .. } = &mut self.world;
        let mut side: Vec<usize> = (0..count).collect();
        side.shuffle(rng);
        side.truncate(rng.random_range(1..=count.div_ceil(2)));
        match rng.random_range(0..7) {
            0 | 1 => network.isolate(&side, count),
            2 => network.isolate(&[target, side[0]], count),
            3 => network
                .cut
                .extend(side.iter().map(|&other| (other, target))),
            4 => network
                .cut
                .extend(side.iter().map(|&other| (target, other))),
            5 => network.held.extend(
                side.iter()
                    .flat_map(|&other| [(target, other), (other, target)]),
            ),
            _ => network.trouble = [0.0, 0.02, 0.15][rng.random_range(0..3)],
        }
    }

    fn strike_process(&mut self, target: usize, count: usize) {
        let world = &mut self.world;
        match world.rng.random_range(0..8) {
            0 => (0..count).for_each(|index| world.cut_power(index)),
            1 | 2 => world.cut_power(target),
            3 => {
                world.kill(target);
                world.peers_lose(target, &Vec::from_iter(0..count));
            }
            4 => {
                world.cut_power(target);
                world.start(target);
            }
            5 => {
                world.kill(target);
                world.start(target);
            }
            6 => world.machines[target]
                .node
                .iter_mut()
                .for_each(|node| node.resign()),
            _ => {
                world.machines[target].busy_until_ms =
                    world.now_ms + world.rng.random_range(0..5_000)
            }
        }
    }

    fn strike_hardware(&mut self, target: usize) {
        let World { machines, rng, .. } = &mut self.world;
        match rng.random_range(0..4) {
            0 => machines[target].disk.0.borrow_mut().full = true,
            1 => machines[target].disk.0.borrow_mut().failing = Some(rng.random()),
            2 => machines[target].disk.0.borrow_mut().sync_ms = rng.random_range(50..500),
            _ if self.bad_clocks.contains(&target)
                || self.bad_clocks.len() < (self.replicas - 1) / 2 =>
            {
                self.bad_clocks.insert(target);
                self.world.set_clock_at_random(target);
            }
            _ => {}
        }
    }

    fn strike_disk(&mut self, target: usize) -> Result<(), Violation> {
        use Damage::{Corrupt, Restore, Rollback, TornLog, Wipe};
        let world = &mut self.world;
        self.damaged.retain(|&index, (_, pages)| {
            let recovered = world
                .status(index)
                .is_some_and(|status| status.role != Role::Recovering);
            let synced = world.machines[index]
                .disk
                .0
                .borrow()
                .contents
                .unsynced
                .iter()
                .all(|n| n >= pages);
            !(recovered && synced && world.hole(index, *pages).is_none())
        });
        let damage = *[Wipe, Restore, Rollback, Rollback, TornLog, Corrupt]
            .choose(&mut world.rng)
            .unwrap();
        let others: Vec<_> = self
            .damaged
            .iter()
            .filter(|(index, _)| **index != target)
            .collect();
        let silent = damage.is_silent() || others.iter().any(|(_, (other, _))| other.is_silent());
        // Every majority must keep one good disk.
        if others.len() < (self.replicas / 2).min(2) && (others.is_empty() || !silent) {
            world.read_archive(target)?;
            let earlier = self.damaged.get(&target).map(|(earlier, _)| *earlier);
            let worst = earlier
                .filter(|earlier| earlier.is_silent())
                .unwrap_or(damage);
            self.damaged.insert(target, (worst, world.checker.pages()));
            world.damage(target, damage);
            if world.rng.random() {
                world.start(target);
            }
        }
        Ok(())
    }
}
