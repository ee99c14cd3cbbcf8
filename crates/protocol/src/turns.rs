//! The order in which lanes get a rota's pages, and how long an organizer waits for hers.
//!
//! It follows from the directory alone, and never from what is sent.

use serde::{Deserialize, Serialize};

use crate::{Directory, SignedDirectory};

/// 2³² divided by the golden ratio. Any run of its multiples is spread evenly over 32 bits.
const GOLDEN: u32 = 0x9e37_79b9;

/// What one organizer gets of a shard's pages while all organizers are linked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    lanes: u64,
    /// The lanes that take turns, with hers.
    cycle: u64,
    /// How many places her lanes stray from even steps.
    slack: u64,
    pace: u64,
    /// The columns and the rounds of a page at rest.
    rest: (u64, u64),
}

/// Where a shard's rota goes on. It means the same under every version of the directory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextTurn {
    /// The last lane that has had its turn. `None` before the first page.
    after: Option<Mark>,
}

/// How far through the cycle a lane comes, in 32 bits, and then its organizer's id.
pub(crate) type Mark = u64;

impl NextTurn {
    /// The turn at which the next page should start.
    pub fn under(self, directory: &SignedDirectory) -> u32 {
        let marks = directory.marks();
        match directory.layout {
            Some(_) => 0,
            None => {
                (marks.partition_point(|it| Some(*it) <= self.after) % marks.len().max(1)) as u32
            }
        }
    }

    /// After a page that starts at `turn`. One that lacks the next lane, since the page before it was lost,
    /// moves nothing: its lanes have had an extra turn.
    pub fn after(self, directory: &SignedDirectory, turn: u32, columns: usize) -> Self {
        let (marks, turn) = (directory.marks(), turn as usize);
        let (cycle, taken) = (marks.len(), columns.min(marks.len()));
        if directory.layout.is_some() || taken == 0 {
            return self;
        }
        let before_next = (self.under(directory) as usize + cycle - turn % cycle) % cycle;
        match self.after.is_none() || before_next < taken {
            true => Self {
                after: Some(marks[(turn + taken - 1) % cycle]),
            },
            false => self,
        }
    }

    pub fn or(self, other: Self) -> Self {
        Self {
            after: self.after.or(other.after),
        }
    }
}

impl Directory {
    /// One cycle of a rota: for each lane, its organizer's place in the list. Each organizer's lanes
    /// are spread evenly, so that her next one is never far off.
    pub fn turns(&self) -> Vec<usize> {
        Vec::from_iter(self.marked_turns().into_iter().map(|(_, place)| place))
    }

    pub(crate) fn marked_turns(&self) -> Vec<(Mark, usize)> {
        let lanes = self.organizers.iter().enumerate().flat_map(|(place, it)| {
            let (lanes, start) = (u64::from(it.lanes), GOLDEN.wrapping_mul(it.id.0));
            let fraction = move |lane: u64| (lane << 32 | u64::from(start)) / lanes;
            (0..lanes).map(move |lane| (fraction(lane) << 32 | u64::from(it.id.0), place))
        });
        let mut lanes = Vec::from_iter(lanes);
        lanes.sort_unstable();
        lanes
    }

    /// Each organizer's, in the list's order.
    pub fn shares(&self) -> Vec<Share> {
        let (settings, cycle) = (&self.settings, self.total_lanes() as u64);
        let mut places = vec![Vec::new(); self.organizers.len()];
        (self.turns().into_iter().zip(0..)).for_each(|(whose, place)| places[whose].push(place));
        let rest = settings.budget.map_or((settings.pace, 1), |it| {
            (it.floor_columns(settings), it.floor_rounds)
        });
        let share = |places: Vec<u64>| {
            let lanes = places.len() as u64;
            let strays = (0..lanes).map(|nth| cycle + places[nth as usize] - nth * cycle / lanes);
            Share {
                lanes,
                cycle,
                slack: strays.clone().max().unwrap_or(0) - strays.min().unwrap_or(0),
                pace: cycle.min(settings.pace.into()),
                rest: (cycle.min(rest.0.into()), rest.1.into()),
            }
        };
        places.into_iter().map(share).collect()
    }

    /// The pages in which every organizer has had all her turns, even if they are pages at rest.
    pub fn cycle_pages(&self) -> u64 {
        let settings = &self.settings;
        let columns = (settings.budget).map_or(settings.pace, |it| it.floor_columns(settings));
        self.total_lanes().div_ceil(columns.into()).max(1) as u64
    }
}

impl Share {
    /// So many lanes in every round, and at least one.
    pub fn whole(lanes: u16) -> Self {
        let lanes = u64::from(lanes.max(1));
        Self {
            lanes,
            cycle: lanes,
            slack: 0,
            pace: lanes,
            rest: (lanes, 1),
        }
    }

    /// So many turns in so many pages, evenly spread.
    pub fn part(turns: u64, pages: u64) -> Self {
        Self {
            lanes: turns,
            cycle: pages,
            ..Self::whole(1)
        }
    }

    /// The most rounds in which she has turns for so many columns in one bucket. Under a budget her
    /// alert pays for its own columns, and the lanes between them go at the resting pace.
    pub fn rounds(&self, columns: u64) -> u64 {
        let part = match columns % self.lanes {
            0 => 0,
            rest => ((rest * self.cycle).div_ceil(self.lanes) + self.slack).min(self.cycle),
        };
        let places = columns / self.lanes * self.cycle + part;
        let at_rest = (places - columns).div_ceil(self.rest.0) * self.rest.1;
        places.div_ceil(self.pace).max(at_rest)
    }
}
