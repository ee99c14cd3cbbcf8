//! What the dispatcher works out from demand: its load, the queue's weights, idle time and who should move.

use super::stream::Moving;
use super::{Dispatcher, Pages, Waiter, What};
use crate::queue::{Class, Network};

/// The part of its surplus that a relay asks to move in each second. They take about 3 s to go.
const MOVE_PER_S: f64 = 0.2;
/// Pages that wait this long, on a link that is less full than this, wait for the processor.
const SHORT_LAG_MS: u32 = 500;
const FULL_LINK: f64 = 0.9;
/// The link idles for this part of what a network takes that would fill it for ever. Packets that are sent
/// again are not counted, so its queue would never drain once full, and committees would lose their rounds.
const IDLE_DIVISOR: usize = 2;

impl<W: Waiter> Dispatcher<W> {
    /// For bytes that have just gone.
    pub(super) fn idle_if_heavy(
        &mut self,
        (class, network): (Class, Network),
        is_answer: bool,
        wire_bytes: usize,
        now_us: u64,
    ) {
        let is_pulled_backlog = is_answer && class != Class::Newest;
        if (is_pulled_backlog && self.demand.add_pulled_backlog(network, wire_bytes))
            || (class != Class::Handshake && self.queue.greedy.contains(&network))
        {
            self.uplink.send(wire_bytes / IDLE_DIVISOR, now_us);
        }
    }

    pub(super) fn measure(&mut self, pages: &impl Pages, elapsed_s: f64) {
        self.load = (self.demand).measure(&self.uplink, self.stream_bytes_per_s, elapsed_s);
        self.queue.recent_part = self.demand.steady_part(self.load);
        self.queue.greedy = self.demand.greedy(self.load);
        let sent = self.counts.wire_bytes
            - std::mem::replace(&mut self.measured_bytes, self.counts.wire_bytes);
        let is_link_full =
            (self.uplink.bytes_per_s()).is_some_and(|it| sent as f64 > FULL_LINK * it * elapsed_s);
        self.queue.is_processor_short = !is_link_full && self.load.lag_ms > SHORT_LAG_MS;
        self.queue.sweep(|item| match &item.what {
            What::Stream(id, _) => self.streams.contains_key(id),
            What::Answer(waiter, _) | What::Handshake(waiter) => !waiter.is_gone(),
        });
        let owed = self.audiences.iter().map(|(bucket, audience)| {
            let held = pages.held(*bucket);
            let owed = (audience.streams.iter()).map(|id| self.streams[id].backlog_pages(&held));
            owed.sum::<u64>() * Self::page_bytes(*bucket, &held, pages) as u64
        });
        let answers = self.queue.bytes(Class::Old) as u64;
        self.counts.owed_bytes = owed.sum::<u64>() + answers;
    }

    /// The oldest feeds go first. A phone is asked once, so one that stays is not asked in another's place.
    pub(super) fn ask_to_move(&mut self, surplus: f64, elapsed_s: f64) {
        let too_many = surplus * self.streams.len() as f64;
        self.moves_due = self.moves_due.fract() + too_many * (MOVE_PER_S * elapsed_s).min(1.0);
        let feeds = self.streams.values_mut().filter_map(|it| it.feed.as_mut());
        let staying = feeds.filter(|feed| feed.moving == Moving::No);
        for feed in staying.take(self.moves_due as usize) {
            feed.moving = Moving::ToBeAsked;
            self.counts.asked_to_move += 1;
        }
    }
}
