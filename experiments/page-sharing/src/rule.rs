//! The ticket value that an organizer gives a lane. The lowest are published.

use crate::Mix;
use crate::queue::{self, Queue};

pub const COVER: f64 = 1e6;

pub struct Lane<'a> {
    pub queue: &'a Queue,
    pub width: usize,
    pub mix: &'a Mix,
    /// From 0 to 1.
    pub slot: f64,
    pub round: u32,
    /// 1 for an organizer's first parcel, and less for each further lane.
    pub share: f64,
    pub memory: Memory,
}

#[derive(Clone, Copy, Default)]
pub struct Memory {
    /// The round of the latest miss in a bulk class.
    missed: Option<u32>,
}

impl Memory {
    pub fn note(&mut self, round: u32, value: f64, won: bool) {
        if !won && value < COVER {
            self.missed = Some(round);
        }
    }
}

pub struct Rule(String, Vec<f64>);

impl Rule {
    pub fn parse(text: &str) -> Self {
        let mut words = text.split(' ');
        let name = words.next().unwrap().into();
        Self(name, words.map(|word| word.parse().unwrap()).collect())
    }

    pub fn value(&self, lane: &Lane) -> f64 {
        let (slot, p) = (lane.slot, &self.1);
        let left = lane.queue.iter().map(|job| job.records).sum::<usize>() as f64;
        let age = f64::from(lane.round - lane.queue[0].sent);
        let class = |measure: f64| p.iter().filter(|edge| measure <= **edge).count() as f64;
        let missed_within = |rounds: f64| {
            let since = |missed| f64::from(lane.round - missed);
            lane.memory.missed.is_some_and(|it| since(it) <= rounds)
        };
        let window = |start: f64, held| {
            if held && slot < start {
                COVER + slot
            } else {
                slot
            }
        };
        match &*self.0 {
            "random" => slot,
            // These would need a ticket with a very large domain.
            "densest" => slot / 100.0 - density(lane),
            "longest" => slot - left,
            "oldest" => slot - age,
            "deadline" => slot / 100.0 - age + p[0] / left,
            "fullest" => slot / 1000.0 + empty_bytes(lane, lane.width).0 as f64 / lane.width as f64,
            // A class for each edge, and one more.
            "count-classes" => slot + class(left),
            "age-classes" => slot + class(age),
            // No new class: after a miss, low slots are given up.
            "count-window" => window(p[0] / left, missed_within(p[1])),
            "age-window" => window(p[0] * (1.0 - age / p[1]) + p[2] / left, missed_within(p[3])),
            // Bulk classes, rounds to reach the front, and a lone recipient's handicap in classes.
            "sliding" if lane.share <= 0.25 => slot + p[0] - 1.0,
            "sliding" | "sliding-all-lanes" | "sliding-shares" => {
                let share = if self.0 == "sliding-shares" {
                    lane.share
                } else {
                    1.0
                };
                let start = (p[0] - 1.0 - p[2]) * (1.0 - age * share / p[1]) + p[2] / left.sqrt();
                slot + (start.max(0.0) - slot).ceil()
            }
            // The width that fits best goes first, and the number is what lone recipients yield.
            "fit" => {
                let waste = |width| match empty_bytes(lane, width) {
                    (bytes, true) => bytes,
                    (_, false) => 60 - width / 100,
                };
                let best = lane.mix.iter().map(|each| waste(each.0)).min().unwrap();
                slot + f64::from(u8::from(waste(lane.width) > best)) + p[0] / left
            }
            other => panic!("no rule is called {other}"),
        }
    }
}

fn head(lane: &Lane) -> Queue {
    lane.queue.iter().take(12).copied().collect()
}

/// What the next column would leave empty, and whether it is the last.
fn empty_bytes(lane: &Lane, width: usize) -> (usize, bool) {
    let mut queue = head(lane);
    let column = queue::draft(&mut queue, width);
    (column.empty_bytes, queue.is_empty())
}

/// The most notifications for each column that the next few columns give.
fn density(lane: &Lane) -> f64 {
    let (mut queue, mut done, mut best) = (head(lane), 0, 0f64);
    for columns in 1..=12 {
        done += queue::draft(&mut queue, lane.width).notifications();
        best = best.max(done as f64 / f64::from(columns));
    }
    best
}
