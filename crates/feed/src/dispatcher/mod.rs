//! What a relay sends to phones next, and when.
//!
//! Everything for phones waits in one [`Queue`], behind what the mesh sends, and leaves it as fast as
//! the [`Uplink`] takes it. A full link makes phones wait, and refuses none.
//!
//! Call [`Dispatcher::poll`] after any input and at [`Dispatcher::due_us`], and
//! [`Dispatcher::handle_time`] about ten times a second.

mod answer;
mod hurry;
mod interface;
mod lead_in;
mod measure;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lantern_protocol::feed::{self, Request};
use lantern_protocol::{Bucket, PaceFor, egress};

use crate::allowance::usual_bytes_per_s;
use crate::demand::Demand;
use crate::load::Load;
use crate::queue::{Class, Network, Queue, Turn};
use crate::uplink::Uplink;
use answer::Haste;
pub use interface::{Conditions, Counts, Output, Pages, StreamId, Waiter};
use lead_in::{LeadIn, Returns};
use stream::{Part, Stream};

const MEASURE_EVERY_US: u64 = 1_000_000;
/// New pages wait for the whole of an answer, so a run of pages takes at most this much of the link.
const LONGEST_RUN_S: f64 = 0.05;
/// What a relay sends to open and close a connection.
pub const HANDSHAKE_BYTES: usize = 2000;

pub struct Dispatcher<W> {
    uplink: Uplink,
    queue: Queue<Item<W>>,
    demand: Demand,
    streams: BTreeMap<StreamId, Stream>,
    audiences: BTreeMap<Bucket, Audience>,
    ended: VecDeque<StreamId>,
    /// The feeds with backlog that may become due.
    owed: BTreeSet<StreamId>,
    returns: Returns,
    streams_begun: u64,
    /// What one stream takes at the full pace.
    stream_bytes_per_s: f64,
    page_gap_us: u64,
    tick_after_us: u64,
    majority: usize,
    pace_for: PaceFor,
    started_us: u64,
    measured_at_us: u64,
    measured_bytes: u64,
    forgiven_at_us: u64,
    /// The fraction of a phone that is due to be asked to move: of any network, and of a large one.
    moves_due: [f64; 2],
    load: Load,
    counts: Counts,
}

#[derive(Default)]
struct Audience {
    streams: BTreeSet<StreamId>,
    tick_at_us: u64,
    /// When the newest pages came, newest first.
    published_us: VecDeque<u64>,
    /// The page after those.
    end: u64,
    /// The same when the relay first had a page.
    first_end: Option<u64>,
}

struct Item<W> {
    what: What<W>,
    class: Class,
    network: Network,
    queued_at_us: u64,
    /// How long it lets others pass, which is no sign of a short relay.
    yields_us: u64,
}

enum What<W> {
    Stream(StreamId, Part),
    Answer(W, usize, Haste),
    Handshake(W),
}

impl<W: Waiter> Dispatcher<W> {
    pub fn new(conditions: &Conditions, now_us: u64) -> Self {
        let mut dispatcher = Self {
            uplink: Uplink::default(),
            queue: Queue::default(),
            demand: Demand::default(),
            streams: BTreeMap::new(),
            audiences: BTreeMap::new(),
            ended: VecDeque::new(),
            owed: BTreeSet::new(),
            returns: Returns::default(),
            streams_begun: 0,
            stream_bytes_per_s: 0.0,
            page_gap_us: 0,
            tick_after_us: 0,
            majority: 0,
            pace_for: conditions.settings.pace_for,
            started_us: now_us,
            measured_at_us: now_us,
            measured_bytes: 0,
            forgiven_at_us: now_us,
            moves_due: [0.0; 2],
            load: Load::default(),
            counts: Counts::default(),
        };
        dispatcher.follow(conditions);
        dispatcher
    }

    pub fn load(&self) -> Load {
        self.load
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn streams(&self, bucket: Bucket) -> impl Iterator<Item = StreamId> {
        let audience = self.audiences.get(&bucket).into_iter();
        audience.flat_map(|audience| audience.streams.iter().copied())
    }

    /// The bytes at which an answer's run of pages should end. It shrinks as others wait.
    pub fn longest_run(&self, class: Class) -> usize {
        let link =
            (self.uplink.bytes_per_s()).map_or(usize::MAX, |it| (LONGEST_RUN_S * it) as usize);
        link.saturating_sub(self.queue.bytes(class))
    }

    /// The phone's handshake took `waited_ms`. Pages that were published meanwhile are not backlog.
    pub fn handle_feed(
        &mut self,
        place: (Bucket, Network),
        (request, waited_ms): (&Request, u64),
        pages: &impl Pages,
        now_us: u64,
    ) -> StreamId {
        let (held, gap_us, waited_us) = (pages.held(place.0), self.page_gap_us, 1000 * waited_ms);
        let published_us = &self.audiences.entry(place.0).or_default().published_us;
        let ages_us = published_us
            .iter()
            .map(|at_us| now_us.saturating_sub(*at_us));
        let was_away =
            (request.from).is_some_and(|it| it < held.end.saturating_sub(feed::MAX_NEWEST));
        let crowd_us = was_away.then(|| self.returns.add(self.streams.len(), now_us));
        let asked = (request, waited_us, crowd_us.unwrap_or(0));
        let lead_in = LeadIn::new(asked, (held.end, ages_us), gap_us, now_us);
        let request = Request {
            newest: (request.newest.max(1)).saturating_add((waited_us + gap_us / 2) / gap_us),
            ..request.clone()
        };
        let mut stream = Stream::feed(place, &request, held.clone(), lead_in);
        let page_bytes = egress::with_packets(Self::page_bytes(place.0, &held, pages));
        let first_pages =
            held.end.saturating_sub(stream.next) + stream.pages_from(lead_in.due.oldest);
        let bytes = [first_pages, stream.backlog_pages(&held)].map(|it| it * page_bytes as u64);
        let first_end = self.audiences[&place.0].first_end.unwrap_or(held.end);
        stream.was_cut_off = self.is_starting(now_us)
            && request.newest >= feed::MAX_NEWEST
            && request.from.is_some_and(|it| (1..=first_end).contains(&it));
        stream.credit = (self.demand).add_feed(
            (place.1, stream.dozes),
            bytes.into(),
            &self.uplink,
            self.stream_bytes_per_s,
        );
        let id = self.begin(stream, pages, now_us);
        self.owed.insert(id);
        id
    }

    /// A plain stream, whose page `next` is in memory or still to come. Pages from `chained_from` on
    /// go without their context.
    pub fn handle_stream(
        &mut self,
        (bucket, network): (Bucket, Network),
        (next, chained_from): (u64, u64),
        pages: &impl Pages,
        now_us: u64,
    ) -> StreamId {
        let stream = Stream::plain(bucket, network, next, chained_from);
        self.begin(stream, pages, now_us)
    }

    /// The bucket has a new newest page.
    pub fn handle_page(&mut self, bucket: Bucket, pages: &impl Pages, now_us: u64) {
        let held = pages.held(bucket);
        let audience = self.audiences.entry(bucket).or_default();
        audience.tick_at_us = now_us + self.tick_after_us;
        audience.published_us.truncate(feed::MAX_NEWEST as usize);
        audience.published_us.push_front(now_us);
        audience.end = held.end;
        audience.first_end.get_or_insert(held.end);
        let bytes = Self::page_bytes(bucket, &held, pages);
        for id in Vec::from_iter(self.streams(bucket)) {
            // It comes back with its cursor.
            if self.streams[&id].next < held.start {
                self.counts.dropped += 1;
                self.end(id);
            } else {
                self.enqueue(id, Part::Live, bytes, now_us);
            }
        }
    }

    /// The bucket's pages in memory are void, so its streams end.
    pub fn handle_void(&mut self, bucket: Bucket) {
        Vec::from_iter(self.streams(bucket))
            .into_iter()
            .for_each(|id| self.end(id));
    }

    pub fn handle_closed(&mut self, id: StreamId) {
        if let Some(stream) = self.streams.remove(&id) {
            self.demand.add_streams(stream.network, -1);
            self.audiences
                .entry(stream.bucket)
                .or_default()
                .streams
                .remove(&id);
        }
    }

    /// The stream's socket took only part of a write.
    pub fn handle_blocked(&mut self, id: StreamId) {
        self.streams
            .entry(id)
            .and_modify(|stream| stream.is_blocked = true);
    }

    /// It has taken the rest.
    pub fn handle_writable(&mut self, id: StreamId, pages: &impl Pages, now_us: u64) {
        self.streams
            .entry(id)
            .and_modify(|stream| (stream.is_blocked, stream.ready_us) = (false, now_us));
        self.requeue(id, pages, now_us);
    }

    /// A phone has connected. Returns the waiter if its handshake need not wait.
    pub fn handle_handshake(&mut self, network: Network, waiter: W, now_us: u64) -> Option<W> {
        let place = (Class::Handshake, network);
        self.wait(What::Handshake(waiter), place, HANDSHAKE_BYTES, now_us)
    }

    /// The relay has begun to compute this many of the handshakes that were granted, or has dropped them.
    pub fn handle_handshakes_begun(&mut self, count: usize) {
        self.queue.handshakes_out -= count;
    }

    /// The relay has sent these bytes, with their packets' headers, to relays and agents.
    pub fn handle_mesh(&mut self, wire_bytes: usize, now_us: u64) {
        self.counts.wire_bytes += wire_bytes as u64;
        self.demand.add_mesh(wire_bytes);
        self.uplink.make_way(wire_bytes, now_us);
    }

    pub fn handle_time(&mut self, conditions: &Conditions, pages: &impl Pages, now_us: u64) {
        self.follow(conditions);
        let elapsed_us = now_us - std::mem::replace(&mut self.forgiven_at_us, now_us);
        let bytes_per_s = usual_bytes_per_s(self.stream_bytes_per_s);
        (self.queue).forgive((bytes_per_s * elapsed_us as f64 / 1e6) as u64);
        let overdue = (self.audiences.iter()).filter(|(_, audience)| audience.tick_at_us <= now_us);
        for bucket in Vec::from_iter(overdue.map(|(bucket, _)| *bucket)) {
            if pages.is_current(bucket) {
                self.tick(
                    bucket,
                    now_us + 1000 * u64::from(conditions.settings.round_ms),
                    now_us,
                );
            }
        }
        for bucket in Vec::from_iter(self.audiences.keys().copied()) {
            if !pages.is_current(bucket) {
                self.end_plain_streams(bucket, pages.held(bucket).end);
            }
        }
        self.hurry(pages, now_us);
        if now_us >= self.measured_at_us + MEASURE_EVERY_US {
            let elapsed_s =
                (now_us - std::mem::replace(&mut self.measured_at_us, now_us)) as f64 / 1e6;
            self.measure(pages, elapsed_s, now_us);
            self.ask_to_move(conditions.outlook, elapsed_s, now_us);
        }
    }

    /// When [`Self::poll`] will next have something.
    pub fn due_us(&self) -> Option<u64> {
        self.queue.is_ready().then(|| self.uplink.idle_at_us())
    }

    pub fn poll(&mut self, pages: &impl Pages, now_us: u64) -> Option<Output<W>> {
        if let Some(id) = self.ended.pop_front() {
            return Some(Output::End(id));
        }
        while self.uplink.idle_at_us() <= now_us {
            let item = self.queue.pop()?;
            self.note_wait(&item, now_us);
            let before = self.counts.wire_bytes;
            let haste = match item.what {
                What::Answer(.., haste) => Some(haste),
                _ => None,
            };
            let output = match item.what {
                What::Stream(id, part) => self.write(id, part, pages, now_us),
                what => self.grant(what, item.class, now_us).map(Output::Grant),
            };
            let wire_bytes = (self.counts.wire_bytes - before) as usize;
            self.idle_if_heavy((item.class, item.network), haste, wire_bytes, now_us);
            if output.is_some() {
                return output;
            }
        }
        None
    }

    fn follow(&mut self, conditions: &Conditions) {
        self.uplink.kbit = conditions.uplink_kbit;
        self.demand.crowding = conditions.outlook.crowding;
        self.pace_for = conditions.settings.pace_for;
        self.majority = conditions.settings.majority();
        self.stream_bytes_per_s = egress::stream_bytes_per_s(conditions.settings);
        self.page_gap_us = 1000 * conditions.settings.page_gap_ms();
        self.tick_after_us = 1000 * feed::tick_after_ms(conditions.settings);
    }

    fn begin(&mut self, mut stream: Stream, pages: &impl Pages, now_us: u64) -> StreamId {
        stream.ready_us = now_us;
        self.streams_begun += 1;
        let id = StreamId(self.streams_begun);
        self.demand.add_streams(stream.network, 1);
        let audience = self.audiences.entry(stream.bucket).or_default();
        audience.streams.insert(id);
        self.streams.insert(id, stream);
        self.requeue(id, pages, now_us);
        id
    }

    fn end(&mut self, id: StreamId) {
        self.handle_closed(id);
        self.ended.push_back(id);
    }

    fn page_bytes(bucket: Bucket, held: &Range<u64>, pages: &impl Pages) -> usize {
        let newest = pages.page(bucket, held.end.saturating_sub(1));
        newest.map_or(0, |page| page.len())
    }

    fn requeue(&mut self, id: StreamId, pages: &impl Pages, now_us: u64) {
        let Some(stream) = self.streams.get(&id) else {
            return;
        };
        let (bucket, held) = (stream.bucket, pages.held(stream.bucket));
        let wanted = Part::ALL.map(|it| stream.wants(it, &held).then_some(it));
        for part in wanted.into_iter().flatten() {
            self.enqueue(id, part, Self::page_bytes(bucket, &held, pages), now_us);
        }
    }

    fn enqueue(&mut self, id: StreamId, part: Part, bytes: usize, now_us: u64) {
        let stream = self
            .streams
            .get_mut(&id)
            .expect("callers have looked it up");
        if stream.is_blocked || std::mem::replace(&mut stream.is_queued[part as usize], true) {
            return;
        }
        let place = (part.class(), stream.network);
        self.push(What::Stream(id, part), place, bytes, now_us);
    }

    fn push(
        &mut self,
        what: What<W>,
        (class, network): (Class, Network),
        bytes: usize,
        now_us: u64,
    ) {
        let (ahead_s, is_credited) = match what {
            What::Stream(id, part) => {
                let stream = &self.streams[&id];
                let published_us = self.published_us(stream).unwrap_or(now_us);
                (
                    stream.ahead_s(part, published_us, now_us),
                    stream.is_credited(part),
                )
            }
            What::Answer(_, _, haste) => (haste.ahead_s(), haste == Haste::LeadIn),
            What::Handshake(_) => (0.0, false),
        };
        let ahead_bytes = (ahead_s * usual_bytes_per_s(self.stream_bytes_per_s)) as i64;
        let item = Item {
            what,
            class,
            network,
            queued_at_us: now_us,
            yields_us: (-1e6 * ahead_s) as u64,
        };
        let wire_bytes = egress::with_packets(bytes.max(1));
        let phones = match class {
            _ if self.queue.greedy.contains(&network) => Some(1),
            _ if is_credited => None,
            Class::Newest => {
                Some((self.demand).phones(network, &self.uplink, self.stream_bytes_per_s))
            }
            _ => Some(1),
        };
        (self.queue).push(
            (class, network),
            Turn {
                phones,
                ahead_bytes,
            },
            wire_bytes,
            item,
        );
    }

    fn wait(
        &mut self,
        what: What<W>,
        place: (Class, Network),
        bytes: usize,
        now_us: u64,
    ) -> Option<W> {
        let may_go = place.0 != Class::Handshake || self.queue.takes_handshake();
        if may_go && !self.queue.is_ready() && self.uplink.idle_at_us() <= now_us {
            return self.grant(what, place.0, now_us);
        }
        self.push(what, place, bytes, now_us);
        None
    }

    fn grant(&mut self, what: What<W>, class: Class, now_us: u64) -> Option<W> {
        match what {
            What::Answer(waiter, bytes, _) if !waiter.is_gone() => {
                self.serve(class, bytes, now_us);
                Some(waiter)
            }
            What::Handshake(waiter) if !waiter.is_gone() => {
                self.counts.handshakes += 1;
                self.queue.handshakes_out += 1;
                self.send(HANDSHAKE_BYTES, now_us);
                Some(waiter)
            }
            _ => None,
        }
    }

    fn write(
        &mut self,
        id: StreamId,
        part: Part,
        pages: &impl Pages,
        now_us: u64,
    ) -> Option<Output<W>> {
        let stream = self.streams.get_mut(&id)?;
        stream.is_queued[part as usize] = false;
        // The lead-in may have gone as backlog meanwhile.
        let is_early = part == Part::LeadIn && !stream.is_hurried();
        if stream.is_blocked || is_early {
            return None;
        }
        if stream.next < pages.held(stream.bucket).start {
            self.counts.dropped += 1;
            self.handle_closed(id);
            return Some(Output::End(id));
        }
        let (signals, page) = stream.take(part, pages, self.majority);
        self.requeue(id, pages, now_us);
        let bytes = signals.len() + page.len();
        if part == Part::LeadIn {
            self.demand.add_lead_in(egress::with_packets(bytes));
        }
        (bytes > 0).then(|| {
            self.serve(part.class(), bytes, now_us);
            Output::Write(id, signals, page)
        })
    }

    fn serve(&mut self, class: Class, bytes: usize, now_us: u64) {
        self.counts.served_bytes += bytes as u64;
        if class != Class::Newest {
            self.counts.backlog_bytes += bytes as u64;
        }
        self.send(bytes, now_us);
    }

    fn send(&mut self, bytes: usize, now_us: u64) {
        let wire_bytes = egress::with_packets(bytes);
        self.counts.wire_bytes += wire_bytes as u64;
        self.uplink.send(wire_bytes, now_us);
    }

    fn tick(&mut self, bucket: Bucket, again_at_us: u64, now_us: u64) {
        self.audiences.entry(bucket).or_default().tick_at_us = again_at_us;
        for id in Vec::from_iter(self.streams(bucket)) {
            if let Some(feed) = self.streams.get_mut(&id).and_then(|it| it.feed.as_mut()) {
                feed.tick_due = true;
                self.enqueue(id, Part::Live, 0, now_us);
            }
        }
    }

    /// They have no ticks, so only their end sends those phones to another relay.
    fn end_plain_streams(&mut self, bucket: Bucket, end: u64) {
        for id in Vec::from_iter(self.streams(bucket)) {
            if self.streams[&id].feed.is_none() && self.streams[&id].next >= end {
                self.end(id);
            }
        }
    }
}
