//! How many rounds this relay can keep up with.
//!
//! Relays that are short of processor time, or whose links are congested, would otherwise work on
//! every round and finish none before it expires. So each judges by its own committees, and votes to
//! skip rounds while most of those crawl. One that has lost a seat stands still, and does not count.
//! journal/full-pages.md and journal/relay-cpu.md have the measurements.

use lantern_protocol::RelayId;
use lantern_protocol::planted::Flaw;

/// Above 100, so that one hiccup skips nothing.
const MOST_PERCENT: f64 = 130.0;
/// One round in eight.
const LEAST_PERCENT: f64 = 12.5;
/// A cut shows only some rounds later, so several follow each other.
const DECREASE: f64 = 0.8;
const INCREASE_PERCENT: f64 = 3.0;
/// While no committee is slow, the strain has passed.
const RECOVERY: f64 = 2.0;

pub(crate) struct Throttle {
    percent: f64,
    period: u64,
    /// Committees in this period that finished quickly, that finished later, and that were found crawling.
    quick: u32,
    slow: u32,
    crawling: u32,
    /// Who led the last committee that crawled.
    last_crawler: Option<RelayId>,
}

impl Default for Throttle {
    fn default() -> Self {
        Self {
            percent: MOST_PERCENT,
            period: 0,
            quick: 0,
            slow: 0,
            crawling: 0,
            last_crawler: None,
        }
    }
}

impl Throttle {
    pub fn note_finished(&mut self, is_quick: bool) {
        self.quick += u32::from(is_quick);
        self.slow += u32::from(!is_quick);
    }

    /// A run under one leader counts once. A helper that holds its messages is passed over, but a
    /// leader is not, and its committees could be most of this relay's.
    pub fn note_crawling(&mut self, leader: RelayId) {
        self.crawling += u32::from(self.last_crawler.replace(leader) != Some(leader));
    }

    /// `period` is the number of the present round.
    pub fn handle_time(&mut self, period: u64) {
        if std::mem::replace(&mut self.period, period) == period {
            return;
        }
        let is_off = Flaw::Unthrottled.is_planted() || Flaw::NeverSkips.is_planted();
        let next = if self.crawling > self.quick + self.slow && !is_off {
            self.percent * DECREASE
        } else if self.quick > 0 && self.slow + self.crawling == 0 {
            self.percent * RECOVERY
        } else {
            self.percent + INCREASE_PERCENT
        };
        self.percent = next.clamp(LEAST_PERCENT, MOST_PERCENT);
        (self.quick, self.slow, self.crawling) = (0, 0, 0);
    }

    pub fn percent(&self) -> u64 {
        self.percent.ceil() as u64
    }
}
