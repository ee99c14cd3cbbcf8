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
    /// The round and value of the latest miss in the bulk class, unless a win followed it.
    missed: Option<(u32, f64)>,
    misses: u32,
}

impl Memory {
    pub fn note(&mut self, round: u32, value: f64, won: bool) {
        if !won && value < COVER {
            self.missed = Some((round, value));
            self.misses += 1;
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

    pub fn value(&self, lane: &Lane) -> Option<f64> {
        let (slot, p) = (lane.slot, &self.1);
        let left = lane.queue.iter().map(|job| job.records).sum::<usize>() as f64;
        let head = || Queue::from_iter(lane.queue.iter().take(12).copied());
        let next = |width| queue::draft(&mut head(), width);
        let density = || {
            let (mut queue, mut done, mut best) = (head(), 0, 0f64);
            for columns in 1..=12 {
                if !queue.is_empty() {
                    done += queue::draft(&mut queue, lane.width).notifications();
                    best = best.max(done as f64 / f64::from(columns));
                }
            }
            best
        };
        let age = f64::from(lane.round - lane.queue[0].sent);
        let class = |measure: f64| p.iter().filter(|edge| measure <= **edge).count() as f64;
        Some(match &*self.0 {
            "random" => slot,
            "densest" => slot / 100.0 - density(),
            "longest" => slot - left,
            "oldest" => slot - age,
            "density-classes" => slot + class(density()),
            "left-classes" => slot + class(left),
            "fullest" => slot / 1000.0 + next(lane.width).empty_bytes as f64 / lane.width as f64,
            "fit" => {
                let fit = |width| {
                    let mut queue = head();
                    let empty = queue::draft(&mut queue, width).empty_bytes;
                    if queue.is_empty() { empty } else { p[0] as usize - width / 100 }
                };
                let best = lane.mix.iter().map(|each| fit(each.0)).min().unwrap();
                slot + f64::from(u8::from(fit(lane.width) > best))
            }
            "window" | "window-density" => {
                let measure = if self.0 == "window" { left } else { density() };
                let held = lane.memory.missed.is_some_and(|miss| f64::from(lane.round - miss.0) <= p[2]);
                let start = p[0] / measure.powf(p[1]);
                if held && slot < start { COVER + slot } else { slot }
            }
            "deadline" => slot / 100.0 - age + p[0] / left,
            "deadline-density" => slot / 100.0 - age + p[0] / density(),
            "age-classes" => slot + class(age),
            "mixed-classes" => {
                let older = p[1..].iter().filter(|edge| age > **edge).count() as f64;
                slot - older + f64::from(u8::from(left <= p[0]))
            }
            "w2" => {
                let held = lane.memory.missed.is_some_and(|miss| f64::from(lane.round - miss.0) <= p[3]);
                let start = (p[0] * (1.0 - age / p[1]) + p[2] / left).min(p[4]);
                if held && slot < start { COVER + slot } else { slot }
            }
            // Bulk classes, rounds before ageing tells, rounds to reach the front, and the handicap.
            "sliding" | "sliding-density" | "sliding-flat" | "sliding-shares" => {
                let measure = if self.0 == "sliding-density" { density() } else { left };
                let share = if self.0 == "sliding-shares" { lane.share } else { 1.0 };
                if self.0 == "sliding" && lane.share <= 0.25 {
                    return Some(slot + p[0] - 1.0);
                }
                let aged = (1.0 + age * share / p[1]).ln() / (1.0 + p[2] / p[1]).ln();
                let start = ((p[0] - 1.0 - p[3]) * (1.0 - aged) + p[3] / measure.powf(p[4])).max(0.0);
                slot + (start - slot).ceil()
            }
            other => panic!("no rule is called {other}"),
        })
    }
}
