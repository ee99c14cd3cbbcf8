//! An organizer's account of the ε that her claims have spent.
//!
//! The ledger must be durable before its claim reaches the [`crate::Claimant`], so a crash can make
//! it overstate what was spent but never understate it.

use serde::{Deserialize, Serialize};

use crate::Terms;
use crate::terms::COVERED_NOTIFICATIONS;

/// Units that an organizer may leave unclaimed in each allowance window. It belongs to the
/// organizer rather than to each alert, or a surge of single sends would claim nothing at all.
const ALLOWANCE_UNITS: u64 = 32;
const ALLOWANCE_WINDOW_MS: u64 = 10 * 60 * 1000;
const CAP_WINDOW_MS: u64 = 30 * 24 * 60 * 60 * 1000;
const MICRO: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// In units.
    allowance: Quota,
    /// In millionths of ε.
    cap: Quota,
    lifetime_micro: u64,
}

/// What has been used of a limit that is renewed on the public clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Quota {
    window: u64,
    used: u64,
}

impl Ledger {
    /// Charges for alerts of this total [`Terms::weight`], and returns the units to claim for them.
    pub fn charge(&mut self, terms: &Terms, weight: u64, now_ms: u64) -> u64 {
        let window = now_ms / ALLOWANCE_WINDOW_MS;
        let wanted = weight - self.allowance.take(window, ALLOWANCE_UNITS, weight, 1);

        let price = u64::from(terms.budget.epsilon_milli) * (MICRO / 1000 / COVERED_NOTIFICATIONS);
        let limit = u64::from(terms.budget.cap_epsilon) * MICRO;
        let claim = self.cap.take(now_ms / CAP_WINDOW_MS, limit, wanted, price);
        self.lifetime_micro = self.lifetime_micro.saturating_add(claim * price);
        claim
    }

    /// What was charged since `since_ms` has been lost, so each window from then on counts as spent.
    pub fn write_off(&mut self, cap_epsilon: u32, since_ms: u64, now_ms: u64) {
        let (limit, last) = (u64::from(cap_epsilon) * MICRO, now_ms / CAP_WINDOW_MS);
        for window in (since_ms / CAP_WINDOW_MS).max(self.cap.window).min(last)..=last {
            let unknown = self.cap.take(window, limit, u64::MAX, 1);
            self.lifetime_micro = self.lifetime_micro.saturating_add(unknown);
        }
    }

    /// The ε that counts against the cap.
    pub fn spent(&self, now_ms: u64) -> f64 {
        self.cap.used_in(now_ms / CAP_WINDOW_MS) as f64 / MICRO as f64
    }

    /// The ε spent since the ledger began. Unlike the cap, privacy loss is never renewed.
    pub fn lifetime(&self) -> f64 {
        self.lifetime_micro as f64 / MICRO as f64
    }
}

impl Quota {
    /// A clock that steps back renews nothing.
    fn used_in(&self, window: u64) -> u64 {
        if window > self.window { 0 } else { self.used }
    }

    /// Takes as many of `wanted` items at `price` each as the limit still allows.
    fn take(&mut self, window: u64, limit: u64, wanted: u64, price: u64) -> u64 {
        let used = self.used_in(window);
        let taken = wanted.min(limit.saturating_sub(used) / price);
        self.window = self.window.max(window);
        self.used = used + taken * price;
        taken
    }
}
