//! What the dispatcher works out from demand: its load, the queue's weights, idle time and who should move.

use lantern_protocol::PaceFor;

use super::answer::Haste;
use super::stream::{Part, Stream};
use super::{Dispatcher, Item, Pages, StreamId, Waiter, What};
use crate::Outlook;
use crate::queue::{Class, Network};

/// The part of its surplus that a relay asks to move in each second. They take about 3 s to go.
const MOVE_PER_S: f64 = 0.2;
/// The same while it owes lead-ins, which will soon be due.
const URGENT_MOVE_PER_S: f64 = 0.35;
/// Pages that wait this long, on a link that is less full than this, wait for the processor.
const SHORT_LAG_MS: u32 = 500;
const FULL_LINK: f64 = 0.9;
/// The link idles for this part of what a network takes that would fill it for ever. Packets that are sent
/// again are not counted, so its queue would never drain once full, and rounds would be lost.
const IDLE_DIVISOR: usize = 2;
/// A phone gives a dial 10 s. If the oldest always went first, a long queue would serve only those about to give up.
const LONGEST_HANDSHAKE_US: u64 = 7_000_000;
/// A subscriber keeps her place for 30 s.
const LONGEST_LIGHT_HANDSHAKE_US: u64 = 27_000_000;
/// For so long after a relay's start, the phones that dial it may have had no feed since it stopped.
const STARTING_US: u64 = 20_000_000;

impl<W: Waiter> Dispatcher<W> {
    pub(super) fn is_starting(&self, now_us: u64) -> bool {
        now_us < self.started_us + STARTING_US
    }

    /// For bytes that have just gone. Only an answer has a `haste`.
    pub(super) fn idle_if_heavy(
        &mut self,
        (class, network): (Class, Network),
        haste: Option<Haste>,
        wire_bytes: usize,
        now_us: u64,
    ) {
        let is_pulled_backlog = haste.is_some() && class != Class::Newest;
        if (is_pulled_backlog && self.demand.add_pulled_backlog(network, wire_bytes))
            || haste == Some(Haste::Heavy)
            || (class != Class::Handshake && self.queue.greedy.contains(&network))
        {
            self.uplink.send(wire_bytes / IDLE_DIVISOR, now_us);
        }
    }

    /// For an item that has just left the queue.
    pub(super) fn note_wait(&mut self, item: &Item<W>, now_us: u64) {
        if item.class == Class::Newest && !matches!(item.what, What::Stream(_, Part::LeadIn)) {
            let since_us = self.due_since_us(item).unwrap_or(item.queued_at_us);
            (self.demand).add_wait(
                item.network,
                now_us.saturating_sub(since_us + item.yields_us),
            );
        }
    }

    /// A feed has one place in the queue however far behind it is, so its wait counts from its page.
    fn due_since_us(&self, item: &Item<W>) -> Option<u64> {
        let What::Stream(id, _) = &item.what else {
            return None;
        };
        let stream = self.streams.get(id).filter(|it| it.feed.is_some())?;
        Some(stream.ready_us.max(self.published_us(stream)?))
    }

    /// Of the page that it is to be sent next.
    pub(super) fn published_us(&self, stream: &Stream) -> Option<u64> {
        let audience = self.audiences.get(&stream.bucket)?;
        let newer = audience.end.checked_sub(stream.next)?.checked_sub(1)?;
        let published_us = &audience.published_us;
        (published_us.get(newer as usize).or(published_us.back())).copied()
    }

    pub(super) fn measure(&mut self, pages: &impl Pages, elapsed_s: f64, now_us: u64) {
        let was_roomy = self.demand.is_roomy;
        self.load = (self.demand).measure(&self.uplink, self.stream_bytes_per_s, elapsed_s);
        if self.demand.is_roomy && !was_roomy {
            // Answers count as asked for only when they are queued, so any number of them may be waiting.
            self.queue
                .forgive_all(|item| matches!(item.what, What::Stream(..)));
        }
        self.queue.recent_part = self.demand.steady_part(self.load);
        self.queue.greedy = self.demand.greedy(self.load);
        let sent = self.counts.wire_bytes
            - std::mem::replace(&mut self.measured_bytes, self.counts.wire_bytes);
        let is_link_full =
            (self.uplink.bytes_per_s()).is_some_and(|it| sent as f64 > FULL_LINK * it * elapsed_s);
        // At the light pace, whole readers' lag must not hold up light readers' handshakes.
        self.queue.is_processor_short =
            self.pace_for == PaceFor::Whole && !is_link_full && self.load.lag_ms > SHORT_LAG_MS;
        self.queue.sweep(|item| match &item.what {
            What::Stream(id, _) => self.streams.contains_key(id),
            What::Answer(waiter, ..) | What::Handshake(waiter) => !waiter.is_gone(),
        });
        let longest_us = match self.pace_for.is_whole() {
            true => LONGEST_HANDSHAKE_US,
            false => LONGEST_LIGHT_HANDSHAKE_US,
        };
        self.queue
            .put_off_handshakes(|item| item.queued_at_us + longest_us <= now_us);
        let cut_off = self.streams.values().filter(|it| it.was_cut_off);
        // Phones that have only just started have not waited, and most of their dials ask the time.
        self.queue.is_starting =
            self.is_starting(now_us) && 2 * cut_off.count() >= self.streams.len();
        let owed = self.audiences.iter().map(|(bucket, audience)| {
            let held = pages.held(*bucket);
            let owed = (audience.streams.iter()).map(|id| self.streams[id].backlog_pages(&held));
            owed.sum::<u64>() * Self::page_bytes(*bucket, &held, pages) as u64
        });
        let answers = self.queue.bytes(Class::Old) as u64;
        self.counts.owed_bytes = owed.sum::<u64>() + answers;
        let owed_s = (self.uplink.bytes_per_s()).map(|link| self.counts.owed_bytes as f64 / link);
        self.load.owed_ms = (1e3 * owed_s.unwrap_or(0.0)) as u32;
    }

    /// The latest feeds that lack their lead-in go first, since they take the most that is due with them,
    /// and then the oldest. A phone is asked once, so one that stays is not asked in another's place.
    pub(super) fn ask_to_move(&mut self, outlook: Outlook, elapsed_s: f64, now_us: u64) {
        // They would take handshakes from phones that have no feed.
        if self.queue.is_starting && self.queue.bytes(Class::Handshake) > 0 {
            return;
        }
        let may_move = |stream: &Stream| {
            stream.may_move(
                self.demand
                    .has_room_for_backlog((stream.network, stream.dozes), &self.uplink),
                now_us,
            )
        };
        let is_staying = |id: &&StreamId| self.streams.get(id).is_some_and(may_move);
        let lacks_lead_in = |id: &&StreamId| self.streams[id].lacks_lead_in();
        let mut owed = (self
            .owed
            .iter()
            .rev()
            .filter(is_staying)
            .filter(lacks_lead_in))
        .peekable();
        let per_s = owed.peek().map_or(MOVE_PER_S, |_| URGENT_MOVE_PER_S);
        let of_large = (outlook.surplus_in_full - outlook.surplus).max(0.0);
        for (due, surplus) in self.moves_due.iter_mut().zip([outlook.surplus, of_large]) {
            let too_many = surplus * self.streams.len() as f64;
            *due = due.fract() + too_many * (per_s * elapsed_s).min(1.0);
        }
        let others = (self.streams.keys().filter(is_staying)).filter(|id| !lacks_lead_in(id));
        let [of_any, of_large] = self.moves_due.map(|due| due as usize);
        let mut staying = owed.chain(others).copied();
        let mut asked = Vec::from_iter(staying.by_ref().take(of_any));
        let large = staying.filter(|id| self.demand.is_large(self.streams[id].network));
        asked.extend(large.take(of_large));
        for id in asked {
            self.streams.entry(id).and_modify(Stream::ask_to_move);
            self.counts.asked_to_move += 1;
            self.enqueue(id, Part::Live, 0, now_us);
        }
    }
}
