//! Adding up the answers of replicas that are asked directly, as a front would.

use std::collections::BTreeMap;

use super::leg::Sum;
use super::patience::HELD_MS;

/// More than the fetches that a subscription has out at once.
const MAX_PAGES: usize = 2048;

#[derive(Default)]
pub(super) struct Sums(BTreeMap<(u64, bool), Begun>);

struct Begun {
    sum: Sum,
    legs: Vec<usize>,
    at_ms: u64,
}

/// The answers cannot all be true.
pub(super) struct Unequal;

impl Sums {
    /// Returns the page's sum once all `legs` have answered.
    pub fn add(
        &mut self,
        (leg, legs): (usize, usize),
        mut sum: Sum,
        now_ms: u64,
    ) -> Result<Option<Sum>, Unequal> {
        let key = (sum.header.number.0, sum.is_pushed);
        let mut answered = vec![leg];
        if let Some(begun) = self.0.get(&key) {
            if begun.sum.head != sum.head || begun.sum.bytes.len() != sum.bytes.len() {
                return Err(Unequal);
            } else if begun.legs.contains(&leg) {
                return Ok(None);
            }
            sum.bytes = sum
                .bytes
                .iter()
                .zip(&begun.sum.bytes)
                .map(|(a, b)| a ^ b)
                .collect();
            answered.extend(&begun.legs);
        }
        if answered.len() == legs {
            self.0.remove(&key);
            return Ok(Some(sum));
        } else if self.0.len() >= MAX_PAGES {
            self.0.retain(|_, it| now_ms < it.at_ms + 2 * HELD_MS);
        }
        self.0.insert(
            key,
            Begun {
                sum,
                legs: answered,
                at_ms: now_ms,
            },
        );
        (self.0.len() <= MAX_PAGES).then_some(None).ok_or(Unequal)
    }

    /// Whether the last page that any leg answered for lacks this one's answer.
    pub fn lacks(&self, leg: usize) -> bool {
        let last = self.0.values().max_by_key(|it| it.at_ms);
        last.is_none_or(|it| !it.legs.contains(&leg))
    }
}
