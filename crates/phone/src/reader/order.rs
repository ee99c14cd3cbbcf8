//! Which source to try next, and when.
//!
//! The order is drawn at random, so that a relay is first for a fraction of the phones that equals its
//! fraction of the uplinks. The same holds among those that are left when some fail. A lasting order
//! would link a phone's visits, so each run and each change of network draws a new one.

use std::ops::Range;

use rand::{Rng, RngExt};

use crate::error::Trouble;
use crate::transport::Source;

/// How long a source that failed is not dialled at all. Short enough that a shard which comes back
/// is read within the promised 10 s.
const REST_MS: Range<u64> = 1500..3000;
/// A longer `Retry-After` is cut to this, or one wrong answer could retire a relay for good.
const MAX_RETRY_AFTER_MS: u64 = 60_000;
/// For at least this long it comes after all that have not failed.
const REMEMBERED_MS: u64 = 180_000;
/// How long the phone does not drift back to one that lied, or that failed it again at once.
const SHUNNED_MS: Range<u64> = 180_000..360_000;

#[derive(Default)]
pub(super) struct Order(Vec<Entry>);

/// A source as the directory lists it.
#[derive(Clone, Copy)]
pub(super) struct Listed {
    pub source: Source,
    pub weight: u64,
    /// It keeps the bucket's whole history, and votes on its pages.
    pub is_replica: bool,
}

struct Entry {
    listed: Listed,
    /// Exponentially distributed. Divided by the weight, the least is first.
    draw: f32,
    failed_ms: u64,
    /// What is remembered of it is more than a broken connection.
    is_to_blame: bool,
    rests_until_ms: u64,
    shunned_until_ms: u64,
}

impl Entry {
    fn rank(&self) -> u64 {
        // The bits of positive numbers sort as the numbers do.
        (f64::from(self.draw) / self.listed.weight as f64).to_bits()
    }

    fn preference(&self, now_ms: u64) -> (u64, u64, u64) {
        (self.rests_until_ms.max(now_ms), self.failed_ms, self.rank())
    }
}

impl Order {
    /// Changes the set of sources. Those that stay keep their draw and their record.
    pub fn set(&mut self, sources: Vec<Listed>, rng: &mut impl Rng) {
        let mut before = std::mem::replace(&mut self.0, Vec::with_capacity(sources.len()));
        for listed in sources {
            let known = before
                .iter()
                .position(|it| it.listed.source == listed.source);
            let entry = known.map(|index| before.swap_remove(index));
            let entry = entry.unwrap_or_else(|| Entry {
                listed,
                draw: draw(rng),
                failed_ms: 0,
                is_to_blame: false,
                rests_until_ms: 0,
                shunned_until_ms: 0,
            });
            self.0.push(Entry { listed, ..entry });
        }
    }

    /// All keep their records.
    pub fn redraw(&mut self, rng: &mut impl Rng) {
        self.0.iter_mut().for_each(|it| it.draw = draw(rng));
    }

    /// In order of preference.
    pub fn replicas(&self, now_ms: u64) -> Vec<Source> {
        let mut replicas = Vec::from_iter(self.0.iter().filter(|it| it.listed.is_replica));
        replicas.sort_by_key(|it| it.preference(now_ms));
        replicas.into_iter().map(|it| it.listed.source).collect()
    }

    /// The source that can be tried soonest, and when.
    pub fn best(&self, now_ms: u64, allowed: impl Fn(Listed) -> bool) -> Option<(Source, u64)> {
        let allowed = self.0.iter().filter(|entry| allowed(entry.listed));
        let best = allowed.min_by_key(|entry| entry.preference(now_ms))?;
        Some((best.listed.source, best.rests_until_ms.max(now_ms)))
    }

    /// Whether it has failed lately, and until when it rests.
    pub fn record(&self, source: Source) -> (bool, u64) {
        let entry = self.0.iter().find(|it| it.listed.source == source);
        entry.map_or((false, 0), |it| (it.failed_ms > 0, it.rests_until_ms))
    }

    /// One that comes before `source` in the order, to drift back to. Its silence is no reason not
    /// to, since the phone keeps `source` until the other answers.
    pub fn better(&self, source: Source, now_ms: u64) -> Option<Source> {
        let rank = self.0.iter().find(|it| it.listed.source == source)?.rank();
        let is_open = |it: &&Entry| it.rests_until_ms.max(it.shunned_until_ms) <= now_ms;
        let better = self.0.iter().filter(|it| it.rank() < rank).filter(is_open);
        let best = better.min_by_key(|entry| entry.preference(now_ms))?;
        Some(best.listed.source)
    }

    pub fn failed(&mut self, source: Source, trouble: &Trouble, now_ms: u64, rng: &mut impl Rng) {
        let rest_ms = match trouble {
            Trouble::Busy(wait) => {
                let asked_ms = wait.as_millis().clamp(1000, MAX_RETRY_AFTER_MS.into()) as u64;
                asked_ms + rng.random_range(0..asked_ms / 2)
            }
            _ => rng.random_range(REST_MS),
        };
        if let Some(entry) = self.entry(source) {
            (entry.failed_ms, entry.rests_until_ms) = (now_ms, now_ms + rest_ms);
            entry.is_to_blame |= !matches!(trouble, Trouble::Unreachable(_));
        }
        if trouble.is_lie() {
            self.shun(source, now_ms, rng);
        }
    }

    /// Not while the phone is looking for a page, or it would never get to the end of the order.
    pub fn forgive(&mut self, now_ms: u64) {
        let old = (self.0.iter_mut()).filter(|entry| entry.failed_ms + REMEMBERED_MS <= now_ms);
        old.for_each(|entry| (entry.failed_ms, entry.is_to_blame) = (0, false));
    }

    /// For one that has answered, and then let a connection time out.
    pub fn note_silence(&mut self, source: Source) {
        if let Some(entry) = self.entry(source) {
            entry.is_to_blame = true;
        }
    }

    pub fn is_to_blame(&self, source: Source) -> bool {
        (self.0.iter()).any(|it| it.listed.source == source && it.is_to_blame)
    }

    /// Forgets that connections to it broke, since it is back.
    pub fn pardon(&mut self, source: Source) {
        if let Some(entry) = self.entry(source).filter(|it| !it.is_to_blame) {
            (entry.failed_ms, entry.rests_until_ms) = (0, 0);
        }
    }

    pub fn shun(&mut self, source: Source, now_ms: u64, rng: &mut impl Rng) {
        if let Some(entry) = self.entry(source) {
            entry.shunned_until_ms = now_ms + rng.random_range(SHUNNED_MS);
        }
    }

    /// Puts it before all that were drawn, in this place.
    pub fn put_at(&mut self, source: Source, place: usize) {
        if let Some(entry) = self.entry(source) {
            entry.draw = (place + 1) as f32 * entry.listed.weight as f32 * 1e-24;
        }
    }

    /// Makes `heir` the next after `source`, unless it comes earlier.
    pub fn put_after(&mut self, heir: Source, source: Source) {
        let rank = self.entry(source).map(|it| f64::from_bits(it.rank()));
        if let (Some(rank), Some(heir)) = (rank, self.entry(heir)) {
            let draw = (rank * heir.listed.weight as f64) as f32;
            heir.draw = heir.draw.min(draw.next_up().next_up());
        }
    }

    /// For a relay that has asked the phone to move, or has quarrelled with her partner, so that it does not drift back.
    pub fn put_last(&mut self, source: Source) {
        if let Some(entry) = self.entry(source) {
            entry.draw = f32::INFINITY;
        }
    }

    fn entry(&mut self, source: Source) -> Option<&mut Entry> {
        self.0.iter_mut().find(|it| it.listed.source == source)
    }
}

fn draw(rng: &mut impl Rng) -> f32 {
    (1.0 - rng.random::<f32>()).ln().abs()
}

#[cfg(test)]
mod tests {
    use lantern_protocol::RelayId;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn relays_get_phones_in_proportion_to_their_uplinks_with_and_without_a_dead_one() {
        let (weights, mut rng) = ([1000, 300, 1000, 1700], StdRng::seed_from_u64(1));
        let relays = [0, 1, 2, 3].map(|id| Source::Relay(RelayId(id)));
        let listed = |(source, weight)| Listed {
            source,
            weight,
            is_replica: false,
        };
        for dead in [0, 1] {
            let mut firsts = Vec::new();
            for _ in 0..20_000 {
                let mut order = Order::default();
                order.set(
                    relays.into_iter().zip(weights).map(listed).collect(),
                    &mut rng,
                );
                for relay in &relays[..dead] {
                    order.failed(*relay, &Trouble::Stale, 1 << 40, &mut rng);
                }
                firsts.push(order.best((1 << 40) + 60_000, |_| true).unwrap().0);
            }
            let total: u64 = weights[dead..].iter().sum();
            for (relay, weight) in relays.into_iter().zip(weights).skip(dead) {
                let count = firsts.iter().filter(|first| **first == relay).count() as u64;
                assert!(count.abs_diff(20_000 * weight / total) < 250, "{relay}");
            }
        }
    }
}
