//! What a run measured.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Index, IndexMut};

use lantern_feed::Load;
use lantern_protocol::{RelayId, egress};

use crate::world::{SETTLED_MS, World};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Group {
    Streaming,
    Returning,
    Polling,
    Dozing,
}

const GROUPS: [Group; 4] = [
    Group::Streaming,
    Group::Returning,
    Group::Polling,
    Group::Dozing,
];

/// The weight of each wait, in milliseconds.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Waits(BTreeMap<u64, u64>);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    /// From the save of each page, if the phone was online then.
    pub online: Waits,
    /// The same for pages of the time in which phones start, from a phone's start if that is later.
    pub starting: Waits,
    /// Those that broke promise 1. A dozing phone gets its sleep too.
    pub late: u64,
    /// For each of the surge's columns, from the send or from the phone's return if that is later.
    pub surge: Waits,
    pub backlog_pages: u64,
    pub unread_backlog_pages: u64,
    /// When the last was read, or else the end.
    pub backlog_read_ms: u64,
}

#[derive(Debug, Default, PartialEq)]
pub struct Tallies([Tally; GROUPS.len()]);

/// Of all shards.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rounds {
    pub all: u64,
    /// To lower the pace.
    pub skipped: u64,
    pub lost: u64,
}

/// One relay in one second. All is zero while it is down.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sample {
    pub load: Load,
    pub carried_percent: u8,
    pub feeds: u32,
    pub connections: u32,
    pub handshakes: u32,
    pub wire_bytes: u64,
    pub mesh_bytes: u64,
}

#[derive(Debug, PartialEq)]
pub struct Outcome {
    pub tallies: Tallies,
    pub rounds: Rounds,
    /// By second, and then by relay.
    pub seconds: Vec<Vec<Sample>>,
    /// The time that the backlog needs of all that the newest pages and the mesh leave of the links.
    pub backlog_floor_ms: Option<u64>,
    /// From the return until all of it was read.
    pub backlog_ms: Option<u64>,
}

impl Waits {
    pub fn add(&mut self, wait_ms: u64, weight: u64) {
        *self.0.entry(wait_ms).or_default() += weight;
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn over(&self, wait_ms: u64) -> u64 {
        self.0.range(wait_ms + 1..).map(|(_, weight)| weight).sum()
    }

    pub fn percentile_ms(&self, percent: u64) -> u64 {
        let (all, mut below) = (self.count(), 0);
        let reaches = |(_, weight): &(&u64, &u64)| {
            below += **weight;
            100 * below >= percent * all
        };
        self.0.iter().find(reaches).map_or(0, |(ms, _)| *ms)
    }

    pub fn longest_ms(&self) -> u64 {
        self.percentile_ms(100)
    }

    fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|(ms, weight)| self.add(*ms, *weight));
    }
}

impl Tally {
    fn merge(&mut self, other: &Self) {
        self.online.merge(&other.online);
        self.starting.merge(&other.starting);
        self.surge.merge(&other.surge);
        self.late += other.late;
        self.backlog_pages += other.backlog_pages;
        self.unread_backlog_pages += other.unread_backlog_pages;
        self.backlog_read_ms = self.backlog_read_ms.max(other.backlog_read_ms);
    }
}

impl Tallies {
    pub(crate) fn merge(&mut self, other: &Self) {
        (GROUPS.iter()).for_each(|group| self[*group].merge(&other[*group]));
    }
}

impl Index<Group> for Tallies {
    type Output = Tally;

    fn index(&self, group: Group) -> &Tally {
        &self.0[group as usize]
    }
}

impl IndexMut<Group> for Tallies {
    fn index_mut(&mut self, group: Group) -> &mut Tally {
        &mut self.0[group as usize]
    }
}

impl Outcome {
    pub(crate) fn new(
        world: &World,
        tallies: Tallies,
        rounds: Rounds,
        seconds: Vec<Vec<Sample>>,
    ) -> Self {
        let (scenario, returning) = (&world.scenario, &tallies[Group::Returning]);
        let stream_bytes_per_s = egress::stream_bytes_per_s(world.settings());
        let page_bytes = stream_bytes_per_s * f64::from(world.settings().round_ms) / 1e3;
        let back_ms = scenario.absence.as_ref().map(|away| away.end);
        let floor_ms = |back_ms: u64| {
            let mut owed = returning.backlog_pages as f64 * page_bytes;
            let is_paid = |relays: &Vec<Sample>| {
                let up = (0..).zip(relays).filter(|(_, it)| it.mesh_bytes > 0);
                let room = up.map(|(id, it)| {
                    125.0 * world.uplink_kbit(RelayId(id)) as f64 - it.mesh_bytes as f64
                });
                owed -= room.sum::<f64>() - f64::from(scenario.size.phones) * stream_bytes_per_s;
                owed <= 0.0
            };
            let after = seconds
                .iter()
                .skip(back_ms as usize / 1000)
                .position(is_paid)?;
            Some(1000 * (after as u64 + 1))
        };
        let is_read = returning.unread_backlog_pages == 0;
        Self {
            backlog_floor_ms: back_ms.and_then(floor_ms),
            backlog_ms: (back_ms.filter(|_| is_read)).map(|ms| returning.backlog_read_ms - ms),
            tallies,
            rounds,
            seconds,
        }
    }

    /// Of all groups together.
    pub fn all(&self) -> Tally {
        let mut all = Tally::default();
        self.tallies.0.iter().for_each(|tally| all.merge(tally));
        all
    }

    /// Those after the phones had settled.
    pub fn handshakes(&self) -> u64 {
        let samples = self
            .seconds
            .iter()
            .skip(SETTLED_MS as usize / 1000)
            .flatten();
        samples.map(|it| u64::from(it.handshakes)).sum()
    }

    /// The mean feeds of these relays at that time, against the mean of all.
    pub fn fraction(&self, relays: &[u16], at_ms: u64) -> f64 {
        let all = &self.seconds[at_ms as usize / 1000 - 1];
        let theirs = relays.iter().map(|id| all[usize::from(*id)].feeds);
        let mean = f64::from(all.iter().map(|it| it.feeds).sum::<u32>()) / all.len() as f64;
        f64::from(theirs.sum::<u32>()) / relays.len() as f64 / mean
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let s = |ms: u64| ms as f64 / 1e3;
        for group in GROUPS {
            let Tally {
                online,
                late,
                surge,
                ..
            } = &self.tallies[group];
            if online.count() > 0 {
                let [median, p99, longest] = [50, 99, 100].map(|it| s(online.percentile_ms(it)));
                writeln!(
                    f,
                    "{group:?}: {} pages saved while online, read after {median} / {p99} / {longest} s \
                     (p50 / p99 / longest); {} over 4 s, {late} late; the surge's p99 {} s",
                    online.count(),
                    online.over(4000),
                    s(surge.percentile_ms(99)),
                )?;
            }
        }
        let (
            all,
            Rounds {
                all: rounds,
                skipped,
                lost,
            },
        ) = (self.all(), self.rounds);
        if all.backlog_pages > 0 {
            writeln!(
                f,
                "Backlog: {} pages, {} unread; read in {:?} s against a floor of {:?}",
                all.backlog_pages,
                all.unread_backlog_pages,
                self.backlog_ms.map(s),
                self.backlog_floor_ms.map(s),
            )?;
        }
        let connections = self.seconds.iter().flatten().map(|it| it.connections).max();
        write!(
            f,
            "All: at most {} s while starting; the surge's p99 {} s; of {rounds} rounds {skipped} skipped and {lost} lost; \
             {} handshakes; at most {} connections to a relay",
            s(all.starting.longest_ms()),
            s(all.surge.percentile_ms(99)),
            self.handshakes(),
            connections.unwrap_or(0),
        )
    }
}
