//! Telling a slow relay from a slow network.
//!
//! A change of relay costs a handshake and part of a page. When every uplink is full, or the phone's
//! own link is, phones that keep changing add that to the load and gain nothing. One slow relay looks
//! the same either way, so the phone takes it for the network only at the third in a row.

use lantern_protocol::Settings;

const SUSPECTS: u32 = 2;
/// How long after a page was due the phone acts, whatever the ticks say. One lost round is less.
pub(super) const LATE_MS: u64 = 4000;
/// A tick and the replicas' words come within this.
const LEAST_LATE_MS: u64 = 1000;
/// While pages keep coming on a full link. It doubles with every further change that does not help.
const CONGESTED_LATE_MS: u64 = 30_000;
const MAX_DOUBLINGS: u32 = 4;
/// Outlasts a few TCP retransmissions, and still leaves a dead relay within the promised 10 s.
const MORE_SILENCE_MS: u64 = 2500;
/// Pages on time, in a row, that end a spell of congestion.
const CALM_PAGES: u32 = 15;
/// What one lost packet costs. Any more is a sign of a queue.
const USUAL_LAG_MS: u64 = 450;
/// A lost packet or two cost less.
const THIN_TRANSFER_MS: u64 = 1000;
const THIN_HANDSHAKE_MS: u64 = 3000;

#[derive(Default)]
pub(super) struct Timeouts {
    /// Feeds that were left while they were sending pages.
    slow_feeds: u32,
    /// Times that a silent feed came back before another had a page.
    false_alarms: u32,
    timely_pages: u32,
    /// The most by which a page has lately come later than the one before.
    lag_ms: u64,
    was_page_slow: bool,
    was_handshake_slow: bool,
}

impl Timeouts {
    pub fn is_congested(&self) -> bool {
        self.slow_feeds >= SUSPECTS
    }

    pub fn left_slow_feed(&mut self) {
        (self.slow_feeds, self.timely_pages) = (self.slow_feeds + 1, 0);
    }

    pub fn raised_false_alarm(&mut self) {
        (self.false_alarms, self.timely_pages) = (self.false_alarms + 1, 0);
    }

    pub fn saw_page(&mut self, is_timely: bool) {
        self.timely_pages = if is_timely { self.timely_pages + 1 } else { 0 };
        if self.timely_pages >= CALM_PAGES {
            (self.slow_feeds, self.false_alarms, self.was_handshake_slow) = (0, 0, false);
        }
    }

    pub fn saw_lag(&mut self, lag_ms: u64) {
        self.lag_ms = match lag_ms > USUAL_LAG_MS {
            true => self.lag_ms.max(lag_ms),
            false => self.lag_ms * 7 / 8,
        };
    }

    pub fn saw_transfer(&mut self, took_ms: u64) {
        self.was_page_slow = took_ms > THIN_TRANSFER_MS;
    }

    pub fn saw_handshake(&mut self, took_ms: u64) {
        self.was_handshake_slow = took_ms > THIN_HANDSHAKE_MS;
        self.timely_pages *= u32::from(!self.was_handshake_slow);
    }

    /// Whether the link seems to have room for one connection only.
    pub fn is_link_thin(&self) -> bool {
        self.was_page_slow || self.was_handshake_slow
    }

    pub fn late_ms(&self, is_sending_pages: bool, settings: &Settings) -> u64 {
        match self
            .slow_feeds
            .checked_sub(SUSPECTS)
            .filter(|_| is_sending_pages)
        {
            Some(more) => CONGESTED_LATE_MS << more.min(MAX_DOUBLINGS),
            None if is_sending_pages => LATE_MS,
            // Under a budget a page is due only after several rounds, and may have been saved in the first.
            None => (LATE_MS + u64::from(settings.round_ms))
                .saturating_sub(settings.page_gap_ms())
                .max(LEAST_LATE_MS),
        }
    }

    pub fn more_silence_ms(&self) -> u64 {
        match self.false_alarms >= SUSPECTS || self.is_link_thin() {
            true => MORE_SILENCE_MS,
            false => self.lag_ms.min(MORE_SILENCE_MS),
        }
    }
}
