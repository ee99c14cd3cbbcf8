//! What a link carries, as the waits of her offers show it.
//!
//! While offers keep waiting too long the link is *jammed*. She then measures what it delivers, and offers a little
//! less than that. While they hardly wait, her share rises with each page. See journal/thin-links-and-channels.md.

use std::collections::{BTreeMap, VecDeque};

use lantern_protocol::{RelayId, Settings, Stretch};

use crate::Transport;

/// An offer that waits longer is *overdue*. Even one that goes as soon as she is invited has little more.
const OVERDUE_MS: u64 = 1250;
/// If offers wait longer than this they must start early, and the link has no more room.
pub const QUEUED_MS: u64 = 160;
/// The link is jammed if more than one offer in this many is overdue.
const OVERDUE_DIVISOR: usize = 4;
/// A shorter measurement may be that of a queue which goes all at once after an outage.
const LEAST_MEASURE_MS: u64 = 1000;
/// She uses this much of what the link has delivered.
const USED: f64 = 7.0 / 8.0;
/// She takes a lane that lacks no more than this of itself. That counts only when she has very few.
const ROUNDING: f64 = 0.25;
/// Her share rises by this much of itself in a page. The step doubles each time, up to the most.
const FIRST_RISE: f64 = 1.0 / 32.0;
const MOST_RISE: f64 = 1.0 / 2.0;
/// Whether a queue has formed is judged by the median wait of so many of the newest offers.
const REVIEWED_OFFERS: usize = 9;
/// Her other frames take up to this much of a link's queue.
const SMALL_BYTES: usize = 128;
/// With one shard, a page has only one offer to judge by.
const LEAST_KEPT: usize = 3;
/// A leader that has had no offer for so many spans has lost its post.
const UNUSED_SPANS: u64 = 4;

pub struct Throughput {
    /// A page, or two rounds if that is longer.
    span_ms: u64,
    round_ms: u64,
    /// Those of about the last span, and older ones that are held while nothing gets through. Oldest first.
    offers: VecDeque<Sent>,
    /// The last but one, and the last.
    bursts: [Burst; 2],
    reviewed_ms: u64,
    flow: Flow,
    is_jammed: bool,
    /// The last jam has given no measurement, and no span has been calm since.
    is_unmeasured: bool,
    /// The bytes that she may send in a millisecond. `None` while the link has room for all.
    rate: Option<f64>,
    rise: f64,
    /// What that came to at the last offer, before it was rounded down.
    lanes: f64,
    /// The median wait at the last review.
    wait_ms: u64,
    /// The bytes that an offer may have, and when that was worked out.
    allowance: (Option<f64>, u64),
}

/// An offer as it is given to a link.
#[derive(Clone, Copy)]
pub struct Departure {
    pub relay: RelayId,
    pub bytes: usize,
    pub left_ms: u64,
    /// The link's round trip when it is idle.
    pub trip_ms: u64,
    pub is_on_time: bool,
}

struct Sent {
    relay: RelayId,
    bytes: usize,
    left_ms: u64,
    is_held: bool,
    /// Whether its wait says anything of her link.
    is_sample: bool,
    /// The time until the last look but one. The last may have come before an acknowledgement was read.
    held_ms: u64,
    unconfirmed_ms: u64,
    trip_ms: u64,
}

/// Offers with less than a round between each and the next. On a rota, those are all of one turn's.
#[derive(Clone, Copy, Default)]
struct Burst {
    first_ms: u64,
    last_ms: u64,
    offers: u64,
}

/// What the links have delivered, in the time for which they held anything.
#[derive(Default)]
struct Flow {
    bytes: usize,
    busy_ms: u64,
    /// It began as an overdue offer arrived, and so leaves out the outage that may have held that.
    follows_overdue: bool,
}

impl Sent {
    fn wait_ms(&self) -> u64 {
        self.held_ms.saturating_sub(self.trip_ms)
    }

    fn is_overdue(&self) -> bool {
        self.is_sample && self.wait_ms() > OVERDUE_MS
    }

    fn is_timely(&self) -> bool {
        self.is_sample && !self.is_held && !self.is_overdue()
    }
}

impl Flow {
    fn rate(&self) -> Option<f64> {
        (self.bytes > 0 && self.busy_ms > 0).then(|| USED * self.bytes as f64 / self.busy_ms as f64)
    }
}

impl Throughput {
    pub fn new(settings: &Settings, now_ms: u64) -> Self {
        let round_ms = u64::from(settings.round_ms);
        Self {
            span_ms: 2 * round_ms,
            round_ms,
            offers: VecDeque::new(),
            bursts: Default::default(),
            reviewed_ms: now_ms,
            flow: Flow::default(),
            is_jammed: false,
            is_unmeasured: false,
            rate: None,
            rise: FIRST_RISE,
            lanes: 1.0,
            wait_ms: 0,
            allowance: (None, now_ms),
        }
    }

    /// How many of the `listed` lanes to offer, if not all, when each adds `lane_bytes` to an offer.
    pub fn lanes(&mut self, listed: u16, lane_bytes: f64) -> Option<u16> {
        let lanes = self.allowance.0? / lane_bytes + ROUNDING;
        self.lanes = lanes.max(1.0);
        if lanes >= 2.0 * f64::from(listed) && !self.is_jammed {
            (self.rate, self.allowance.0) = (None, None);
        }
        Some((lanes as u16).max(1)).filter(|it| *it < listed)
    }

    /// How many quarters of a round early her offers should start.
    pub fn early_quarters(&self) -> u64 {
        let is_queued = self.wait_ms > QUEUED_MS;
        match self.rate.is_some() {
            _ if self.is_jammed || self.wait_ms > self.round_ms / 2 => 3,
            true => 2 + u64::from(is_queued),
            false => 2 * u64::from(is_queued),
        }
    }

    pub fn is_jammed(&self) -> bool {
        self.is_jammed
    }

    pub fn is_in_use(&self, now_ms: u64) -> bool {
        (self.offers.back()).is_some_and(|it| now_ms < it.left_ms + UNUSED_SPANS * self.span_ms)
    }

    /// Whether an offer is taking long enough for its time to be worth knowing closely.
    pub fn has_slow_offer(&self) -> bool {
        let mut held = self.offers.iter().filter(|it| it.is_held);
        held.any(|it| it.held_ms + it.unconfirmed_ms > QUEUED_MS / 2 && it.wait_ms() <= OVERDUE_MS)
    }

    pub fn handle_offer(&mut self, it: Departure, settings: &Settings) {
        self.span_ms = settings.page_gap_ms().max(2 * self.round_ms);
        if it.left_ms >= self.bursts[1].last_ms + self.round_ms {
            self.bursts = [self.bursts[1], Burst::default()];
            self.bursts[1].first_ms = it.left_ms;
        }
        self.bursts[1].last_ms = it.left_ms;
        self.bursts[1].offers += 1;
        self.offers.push_back(Sent {
            relay: it.relay,
            bytes: it.bytes,
            left_ms: it.left_ms,
            is_held: it.bytes > SMALL_BYTES,
            is_sample: it.bytes > SMALL_BYTES && it.is_on_time,
            held_ms: 0,
            unconfirmed_ms: 0,
            trip_ms: it.trip_ms,
        });
    }

    /// What the link held was never delivered.
    pub fn handle_unlinked(&mut self, relay: RelayId) {
        self.offers.retain(|it| it.relay != relay || !it.is_held);
    }

    /// `since_ms` is the time of the last look, unless the thread has been kept from running since.
    pub fn look(&mut self, transport: &impl Transport, since_ms: Option<u64>, now_ms: u64) {
        let had_overdue = self.follow_offers(transport, since_ms, now_ms);
        self.forget_old_offers(now_ms);
        let was_jammed = self.is_jammed;
        if had_overdue && self.are_many_overdue() {
            self.measure_jam();
        }
        self.is_jammed &= self.offers.iter().any(|it| it.is_held && it.is_overdue());
        self.is_jammed = self.is_jammed && self.are_many_overdue();
        if had_overdue && (self.is_jammed || was_jammed) {
            self.reviewed_ms = now_ms;
        } else if now_ms >= self.reviewed_ms + self.span_ms {
            self.review(now_ms);
        }
        // The sender lays out her alerts by her share, so that changes only once in a round.
        let (allowed, allowed_ms) = self.allowance;
        let has_turned = self.is_jammed != was_jammed || allowed.is_some() != self.rate.is_some();
        if has_turned || now_ms >= allowed_ms + self.round_ms {
            self.allowance = (self.offer_bytes(now_ms), now_ms);
        }
    }

    /// Notes which offers have arrived, and how long the rest have waited. Returns whether one that was held is overdue.
    fn follow_offers(
        &mut self,
        transport: &impl Transport,
        since_ms: Option<u64>,
        now_ms: u64,
    ) -> bool {
        let (mut links, mut busy_ms, mut bytes) = (BTreeMap::new(), 0, 0);
        let (mut had_overdue, mut has_overdue_arrived) = (false, false);
        // What a link still holds is the newest that it was given.
        for it in self.offers.iter_mut().rev().filter(|it| it.is_held) {
            if it.left_ms == now_ms {
                continue;
            }
            let link = (links.entry(it.relay)).or_insert_with(|| transport.state(it.relay));
            let gap_ms = since_ms.map_or(0, |since_ms| {
                now_ms.saturating_sub(since_ms.max(it.left_ms))
            });
            it.is_held = link.queued_bytes > SMALL_BYTES.max(it.bytes.min(8 * SMALL_BYTES) / 2);
            link.queued_bytes = link.queued_bytes.saturating_sub(it.bytes);
            // Such a relay stands still for longer than any offer may wait. Offers to the others still count.
            it.is_sample &= link.stretch < Stretch::MOST;
            match it.is_held {
                true => it.held_ms += std::mem::replace(&mut it.unconfirmed_ms, gap_ms),
                false => bytes += it.bytes * usize::from(since_ms.is_some()),
            }
            busy_ms = busy_ms.max(gap_ms);
            had_overdue |= it.is_overdue();
            has_overdue_arrived |= it.is_overdue() && !it.is_held;
        }
        (self.flow.bytes, self.flow.busy_ms) =
            (self.flow.bytes + bytes, self.flow.busy_ms + busy_ms);
        if has_overdue_arrived && !self.flow.follows_overdue {
            self.flow = Flow {
                follows_overdue: true,
                ..Flow::default()
            };
        }
        had_overdue
    }

    /// An old offer that newer ones have passed is held by its relay, and not by her link.
    fn forget_old_offers(&mut self, now_ms: u64) {
        let passed_ms = (self.offers.iter().rfind(|it| it.is_timely())).map(|it| it.left_ms);
        let mut spare = self.offers.len().saturating_sub(LEAST_KEPT);
        self.offers.retain(|it| {
            let is_spare = spare > 0;
            spare = spare.saturating_sub(1);
            let is_old = it.left_ms + self.span_ms + OVERDUE_MS < now_ms;
            !(is_spare && is_old && (!it.is_held || Some(it.left_ms) < passed_ms))
        });
    }

    /// The relay with the most may be dead or lying, so it is left out. If she offers to no other, only one is.
    fn are_many_overdue(&self) -> bool {
        let (mut overdue, mut judged) = (BTreeMap::<RelayId, usize>::new(), 0);
        for it in (self.offers.iter()).filter(|it| it.is_overdue() || it.is_timely()) {
            *overdue.entry(it.relay).or_default() += usize::from(it.is_overdue());
            judged += 1;
        }
        let has_one_leader = (self.offers.iter()).all(|it| it.relay == self.offers[0].relay);
        let excused = match has_one_leader {
            true => 1,
            false => overdue.values().copied().max().unwrap_or(0),
        };
        overdue.values().sum::<usize>().saturating_sub(excused) * OVERDUE_DIVISOR > judged
    }

    fn measure_jam(&mut self) {
        // The last may have been an outage. A second is a link so thin that its connections end before they deliver.
        if !std::mem::replace(&mut self.is_jammed, true)
            && std::mem::replace(&mut self.is_unmeasured, true)
        {
            let given = self.offers.iter().map(|it| it.bytes).sum::<usize>() as f64;
            let given = given / (self.span_ms + OVERDUE_MS) as f64;
            self.rate = Some(self.rate.unwrap_or(given).min(given) / 2.0);
        }
        let is_measured = self.flow.follows_overdue && self.flow.busy_ms >= LEAST_MEASURE_MS;
        if let Some(rate) = self.flow.rate().filter(|_| is_measured) {
            (self.rate, self.is_unmeasured) = (Some(rate), false);
        }
        (self.rise, self.wait_ms) = (FIRST_RISE, OVERDUE_MS);
    }

    /// After a span with no jam. With no new sample she keeps her share.
    fn review(&mut self, now_ms: u64) {
        let since_ms = std::mem::replace(&mut self.reviewed_ms, now_ms).saturating_sub(OVERDUE_MS);
        let is_known = |it: &&Sent| it.is_sample && (!it.is_held || it.wait_ms() > QUEUED_MS);
        let known = self.offers.iter().rev().filter(is_known);
        let newest = (known.take_while(|it| it.left_ms >= since_ms)).take(REVIEWED_OFFERS);
        let mut waits_ms = Vec::from_iter(newest.map(Sent::wait_ms));
        waits_ms.sort_unstable();
        let Some(&wait_ms) = waits_ms.get(waits_ms.len().saturating_sub(1) / 2) else {
            return;
        };
        let has_grown = wait_ms > std::mem::replace(&mut self.wait_ms, wait_ms) + QUEUED_MS;
        if wait_ms > OVERDUE_MS {
            return;
        }
        let delivered = std::mem::take(&mut self.flow).rate().unwrap_or(0.0);
        self.is_unmeasured = false;
        if wait_ms > QUEUED_MS {
            // A queue that stands may be a slow relay's, but one that grows shows all that the link carries.
            let most = Some(delivered / USED).filter(|it| has_grown && *it > 0.0);
            self.rate = self
                .rate
                .map(|it| it.max(delivered).min(most.unwrap_or(f64::MAX)));
            self.rise = FIRST_RISE;
        } else {
            // With few lanes one more is a long step, so she takes it only just, and a short queue takes it back.
            let most = (self.lanes.floor() * (1.0 + self.rise)).max(self.lanes.floor() + 1.0);
            let factor = (most / self.lanes).clamp(1.0 + FIRST_RISE, 1.0 + self.rise);
            self.rate = self.rate.map(|it| it * factor);
            self.rise = (2.0 * self.rise).min(MOST_RISE);
        }
    }

    /// The time that each offer may take, for a burst to be through half a round after its last has left.
    fn passage_ms(&self) -> u64 {
        let bursts = self.bursts.iter().rev();
        let short = bursts.take_while(|it| it.last_ms - it.first_ms < self.span_ms);
        let each = |it: &Burst| (it.last_ms - it.first_ms + self.round_ms / 2) / it.offers.max(1);
        short.map(each).fold(self.round_ms / 2, u64::min)
    }

    /// A span's offers must fit beside what is queued already, and each must pass in time.
    fn offer_bytes(&self, now_ms: u64) -> Option<f64> {
        let rate = self.rate.or(self.is_jammed.then_some(0.0))?;
        let is_queued = |it: &&Sent| it.is_held && it.wait_ms() > QUEUED_MS;
        let queued: usize = (self.offers.iter().filter(is_queued).map(|it| it.bytes)).sum();
        let lately = (self.offers.iter()).filter(|it| it.left_ms + self.span_ms > now_ms);
        let each = (rate * self.span_ms as f64 - queued as f64) / lately.count().max(1) as f64;
        Some(each.min(rate * self.passage_ms() as f64))
    }
}
