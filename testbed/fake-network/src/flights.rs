//! Whatever is on its way, in order of arrival and then of sending.

use std::collections::BTreeMap;

pub struct Flights<T> {
    flying: BTreeMap<(u64, u64), T>,
    sent: u64,
}

impl<T> Default for Flights<T> {
    fn default() -> Self {
        Self {
            flying: BTreeMap::new(),
            sent: 0,
        }
    }
}

impl<T> Flights<T> {
    pub fn push(&mut self, arrival_ms: u64, item: T) {
        self.sent += 1;
        self.flying.insert((arrival_ms, self.sent), item);
    }

    pub fn next_arrival_ms(&self) -> Option<u64> {
        self.flying.first_key_value().map(|(key, _)| key.0)
    }

    pub fn pop(&mut self, now_ms: u64) -> Option<T> {
        let due = self.flying.first_entry().filter(|it| it.key().0 <= now_ms);
        Some(due?.remove())
    }

    /// All that has arrived and is `wanted`. The rest keeps its place.
    pub fn take(&mut self, now_ms: u64, mut wanted: impl FnMut(&T) -> bool) -> Vec<T> {
        let due = (self.flying).extract_if(..=(now_ms, u64::MAX), |_, item| wanted(item));
        due.map(|(_, item)| item).collect()
    }
}
