//! When backlog that is due begins to pass new pages.

use std::cmp::Reverse;

use lantern_protocol::egress;

use super::{Dispatcher, Pages, Waiter};

/// The part of the link that backlog which is due counts on.
const HURRIED_PART: f64 = 0.8;
/// A relay that cannot go by its link counts on this part of what its streams take.
const HURRIED_OF_STREAMS: f64 = 0.5;
/// Until the next look.
const LOOK_US: u64 = 100_000;

impl<W: Waiter> Dispatcher<W> {
    /// Lays what is due end to end, each as late as it can be, and hurries whatever must begin now.
    pub(super) fn hurry(&mut self, pages: &impl Pages, now_us: u64) {
        let mut plan = Vec::with_capacity(self.owed.len());
        self.owed.retain(|id| {
            let Some(stream) = self.streams.get(id) else {
                return false;
            };
            let held = pages.held(stream.bucket);
            let page_bytes = egress::with_packets(Self::page_bytes(stream.bucket, &held, pages));
            let has_room = self
                .demand
                .has_room_for_backlog((stream.network, stream.dozes), &self.uplink);
            let due = stream.due(has_room, now_us);
            let bytes = due.map_or(0, |it| stream.pages_from(it.oldest)) * page_bytes as u64;
            plan.extend(due.filter(|_| bytes > 0).map(|due| (due, bytes, *id)));
            bytes > 0
                || stream
                    .due(true, now_us)
                    .is_some_and(|it| stream.pages_from(it.oldest) > 0)
        });
        plan.sort_by_key(|(due, _, id)| Reverse((due.at_us, *id)));
        let bytes_per_s = match self.uplink.bytes_per_s() {
            Some(link) if !self.queue.is_processor_short => HURRIED_PART * link,
            _ => HURRIED_OF_STREAMS * self.streams.len() as f64 * self.stream_bytes_per_s,
        };
        let mut start_us = u64::MAX;
        for (due, bytes, id) in plan {
            let takes_us = (1e6 * bytes as f64 / bytes_per_s) as u64;
            start_us = start_us.min(due.at_us).saturating_sub(takes_us);
            if start_us < now_us + LOOK_US {
                (self.streams.entry(id)).and_modify(|stream| stream.hurry(due.oldest));
                self.requeue(id, pages, now_us);
            }
        }
    }
}
