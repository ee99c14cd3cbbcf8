//! An uplink that phones share, with a rate, a queue and loss, and a rough TCP over it.
//!
//! A connection sends its window in rounds. It halves that after a loss, and backs off when a whole round is
//! lost. As in a kernel, what was written goes on being sent after the phone has hung up, unless she resets it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lantern_subscription::frames::Request;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::replicas::ROUND_TRIP_MS;
use crate::transport;

const SEGMENT_BYTES: u64 = 1448;
const HEADER_BYTES: u64 = 66;
const FIRST_WINDOW: u64 = 10;
const FIRST_TIMEOUT_MS: u64 = 1000;
/// A connection that nobody holds is given up after so many timeouts in a row.
const ORPHAN_TIMEOUTS: u32 = 6;

pub struct Uplink {
    pub bytes_per_s: u64,
    /// A packet that would wait longer is dropped.
    pub queue_ms: u64,
    /// The share of the packets that is lost anyway.
    pub loss: f64,
    /// Nothing passes then, in either direction.
    pub cut_ms: Range<u64>,
    /// By phone, with headers and all that was dropped.
    pub sent_bytes: BTreeMap<usize, u64>,
    rng: StdRng,
    busy_until_us: u64,
    /// By the count of dials when each was opened.
    flows: BTreeMap<usize, Flow>,
    /// When each that has bytes left next sends.
    rounds: BTreeSet<(u64, usize)>,
}

/// What some bytes mean to the relay.
pub enum Cargo {
    Dial,
    Request,
    Frame(Request),
}

#[derive(Default)]
struct Flow {
    phone: usize,
    written: u64,
    delivered: u64,
    /// Up to the end of the last cargo that has arrived.
    framed: u64,
    /// Each with the count of bytes at its end.
    cargo: VecDeque<(u64, Cargo)>,
    window: u64,
    has_lost: bool,
    timeouts: u32,
    /// When its last round is over.
    ready_ms: u64,
    is_closed: bool,
    /// When the relay had the dial, and the last request.
    reached_ms: Option<u64>,
    asked_ms: Option<u64>,
}

impl Uplink {
    pub fn new(bytes_per_s: u64, queue_ms: u64) -> Self {
        Self {
            bytes_per_s,
            queue_ms,
            loss: 0.002,
            cut_ms: 0..0,
            sent_bytes: BTreeMap::new(),
            rng: StdRng::seed_from_u64(0),
            busy_until_us: 0,
            flows: BTreeMap::new(),
            rounds: BTreeSet::new(),
        }
    }

    pub fn with_loss_seed(self, seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        Self { rng, ..self }
    }

    pub fn dial(&mut self, dial: usize, phone: usize, now_ms: u64) {
        let flow = Flow {
            phone,
            window: FIRST_WINDOW,
            ..Flow::default()
        };
        self.flows.insert(dial, flow);
        self.write(dial, (1, Cargo::Dial), now_ms);
    }

    pub fn write(&mut self, dial: usize, (bytes, cargo): (u64, Cargo), now_ms: u64) {
        let flow = self.flows.get_mut(&dial).unwrap();
        if flow.written == flow.delivered {
            self.rounds.insert((flow.ready_ms.max(now_ms), dial));
        }
        flow.asked_ms.take_if(|_| matches!(cargo, Cargo::Request));
        flow.written += bytes;
        flow.cargo.push_back((flow.written, cargo));
    }

    pub fn hang_up(&mut self, dial: usize) {
        (self.flows.entry(dial)).and_modify(|it| it.is_closed = true);
    }

    /// Nothing more is sent.
    pub fn reset(&mut self, dial: usize) {
        (self.flows.entry(dial))
            .and_modify(|it| (it.delivered, it.cargo) = (it.written, VecDeque::new()));
    }

    /// Of its first frame that has not arrived whole.
    pub fn pieces(&self, dial: usize) -> u64 {
        let flow = &self.flows[&dial];
        (flow.delivered.saturating_sub(flow.framed)) / transport::Request::PIECE_BYTES as u64
    }

    pub fn reached_ms(&self, dial: usize) -> Option<u64> {
        self.flows[&dial].reached_ms
    }

    pub fn asked_ms(&self, dial: usize) -> Option<u64> {
        self.flows[&dial].asked_ms
    }

    pub fn next_ms(&self) -> u64 {
        self.rounds.first().map_or(u64::MAX, |it| it.0)
    }

    /// When a relay gets through with what it first sends at `ms`.
    pub fn after_cut_ms(&self, ms: u64) -> u64 {
        let mut tries = (0..).map(|it| ms + FIRST_TIMEOUT_MS / 4 * ((1 << it) - 1));
        tries.find(|it| !self.cut_ms.contains(it)).unwrap()
    }

    /// Sends all that is due. Returns the frames that get through, each with its dial and its time of arrival.
    pub fn run(&mut self, now_ms: u64) -> Vec<(usize, u64, Request)> {
        let mut frames = Vec::new();
        while self.next_ms() <= now_ms {
            let (at_ms, dial) = self.rounds.pop_first().unwrap();
            let mut flow = self.flows.remove(&dial).unwrap();
            let arrival_ms = self.send_round(&mut flow, at_ms);
            while let Some((end, cargo)) = flow.cargo.pop_front_if(|it| it.0 <= flow.delivered) {
                flow.framed = end;
                match cargo {
                    Cargo::Dial => flow.reached_ms = Some(arrival_ms),
                    Cargo::Request => flow.asked_ms = Some(arrival_ms),
                    Cargo::Frame(_) if flow.is_closed => {}
                    Cargo::Frame(it) => frames.push((dial, arrival_ms, it)),
                }
            }
            if flow.delivered < flow.written {
                self.rounds.insert((flow.ready_ms, dial));
            }
            self.flows.insert(dial, flow);
        }
        frames
    }

    /// Returns when the last of it has crossed.
    fn send_round(&mut self, flow: &mut Flow, now_ms: u64) -> u64 {
        if flow.is_closed && (flow.reached_ms.is_none() || flow.timeouts >= ORPHAN_TIMEOUTS) {
            (flow.delivered, flow.cargo) = (flow.written, VecDeque::new());
        }
        // Nothing follows a dial until it is answered.
        let unsent = (flow.reached_ms).map_or(1, |_| flow.written);
        let mut left = unsent
            .saturating_sub(flow.delivered)
            .min(flow.window * SEGMENT_BYTES);
        let (sent, mut passed) = (left, 0);
        while left > 0 {
            let bytes = left.min(SEGMENT_BYTES);
            *self.sent_bytes.entry(flow.phone).or_default() += bytes + HEADER_BYTES;
            passed += bytes * u64::from(self.carries(bytes + HEADER_BYTES, now_ms));
            left -= bytes;
        }
        let arrival_ms = now_ms.max(self.busy_until_us / 1000);
        flow.delivered += passed;
        flow.has_lost |= passed < sent;
        (flow.window, flow.timeouts) = match passed {
            0 => (1, flow.timeouts + 1),
            _ if passed < sent => (flow.window.div_ceil(2), 0),
            _ if flow.has_lost => (flow.window + 1, 0),
            _ => (flow.window + passed / SEGMENT_BYTES, 0),
        };
        flow.ready_ms = match flow.timeouts {
            0 => arrival_ms + ROUND_TRIP_MS,
            timeouts => now_ms + (FIRST_TIMEOUT_MS << (timeouts - 1).min(6)),
        };
        arrival_ms
    }

    fn carries(&mut self, bytes: u64, now_ms: u64) -> bool {
        let begins_us = self.busy_until_us.max(1000 * now_ms);
        let is_dropped = begins_us > 1000 * (now_ms + self.queue_ms)
            || self.cut_ms.contains(&now_ms)
            || self.rng.random_bool(self.loss);
        if !is_dropped {
            self.busy_until_us = begins_us + 1_000_000 * bytes / self.bytes_per_s;
        }
        !is_dropped
    }
}

#[test]
fn uploads_share_the_rate_and_pay_for_what_is_dropped() {
    let mut uplink = Uplink::new(16_000, 500);
    for dial in 0..4 {
        uplink.dial(dial, dial, 0);
        uplink.write(dial, (40_000, Cargo::Frame(Request::Keys)), 0);
    }
    let arrivals_ms = Vec::from_iter(uplink.run(60_000).into_iter().map(|it| it.1));
    assert!(
        matches!(arrivals_ms[..], [_, _, _, 10_000..20_000]),
        "{arrivals_ms:?}"
    );
    assert!(
        uplink
            .sent_bytes
            .values()
            .all(|it| (42_000..80_000).contains(it))
    );
}
