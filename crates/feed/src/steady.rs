//! How much backlog phones ask for all the time, which is how dozing phones stay level.
//!
//! A relay cannot tell a dozing phone from one that was away, nor a client that takes just the spare room
//! from a carrier's phones. But dozing phones come evenly, and those that were away come in a burst.

use std::collections::{HashMap, VecDeque};

use crate::queue::Network;

const WINDOW_S: f64 = 10.0;
/// A burst must last for three quarters of these before it counts.
const WINDOWS: usize = 12;
/// A relay's first phones all bring backlog, so fewer than these say nothing.
const LEAST_WINDOWS: usize = 3;

#[derive(Default)]
pub(crate) struct SteadyBacklog {
    /// In the present window.
    asked_bytes: HashMap<Network, u64>,
    elapsed_s: f64,
    /// Of earlier windows, newest first.
    bytes_per_s: VecDeque<u64>,
}

impl SteadyBacklog {
    pub fn add(&mut self, network: Network, wire_bytes: u64) {
        *self.asked_bytes.entry(network).or_default() += wire_bytes;
    }

    /// One network counts for `most_bytes_per_s`, or for `one_phone_bytes` in a window if that is more.
    pub fn measure(
        &mut self,
        (most_bytes_per_s, one_phone_bytes): (u64, u64),
        elapsed_s: f64,
    ) -> u64 {
        self.elapsed_s += elapsed_s;
        if self.elapsed_s >= WINDOW_S {
            let window_s = std::mem::take(&mut self.elapsed_s);
            let most = one_phone_bytes.max((most_bytes_per_s as f64 * window_s) as u64);
            let asked = std::mem::take(&mut self.asked_bytes).into_values();
            let bytes: u64 = asked.map(|bytes| bytes.min(most)).sum();
            self.bytes_per_s.truncate(WINDOWS - 1);
            (self.bytes_per_s).push_front((bytes as f64 / window_s) as u64);
        }
        let windows = self.bytes_per_s.iter().map(|rate| (*rate, 1));
        let steady = crate::load::quantile(windows.collect(), 0.25);
        steady
            .filter(|_| self.bytes_per_s.len() >= LEAST_WINDOWS)
            .unwrap_or(0)
    }
}
