//! Two sessions, joined by a seeded path under a fake clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::session::*;

pub const SECRET: [u8; SECRET_BYTES] = *b"link0123456789abcdefFEDCBA9876543210";

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub one_way_ms: u64,
    /// Reorders datagrams.
    pub jitter_ms: u64,
    pub loss: f64,
    pub duplication: f64,
    /// Bits a second, and how long a queue grows before it drops.
    pub bottleneck: Option<(u64, Duration)>,
}

enum Arrival {
    Datagram(Vec<u8>),
    Stream(StreamFrame),
}

pub struct Path {
    pub conditions: Conditions,
    pub ends: [Session; 2],
    pub now: Instant,
    /// Whether end 1 takes its messages, and those that it has taken.
    pub reading: bool,
    pub delivered: Vec<(Instant, Vec<u8>)>,
    /// The time and length of each datagram from end 0.
    pub trace: Vec<(Duration, usize)>,
    /// How many of end 0's next datagrams to lose.
    pub lose_next: usize,
    pub overflows: usize,
    began: Instant,
    busy_until: [Instant; 2],
    arrivals: BTreeMap<(Instant, u64), (usize, Arrival)>,
    posted: u64,
    rng: ChaCha8Rng,
}

impl Path {
    /// After a quiet start, in which datagrams take over if they can.
    pub fn new(seed: u64, traffic: Traffic, conditions: Conditions) -> Self {
        let now = Instant::now();
        let mut ends = [Side::Dialler, Side::Acceptor].map(|it| Session::new(&SECRET, it, now));
        ends.iter_mut().for_each(|end| end.traffic = traffic);
        let mut path = Self {
            conditions,
            ends,
            now,
            reading: true,
            delivered: Vec::new(),
            trace: Vec::new(),
            lose_next: 0,
            overflows: 0,
            began: now,
            busy_until: [now; 2],
            arrivals: BTreeMap::new(),
            posted: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        path.run_ms(2000);
        path
    }

    pub fn push(&mut self, order: Order, message: Vec<u8>) -> bool {
        let taken = self.ends[0].push(Room::Live, order, message.into());
        self.flush();
        taken
    }

    /// How many milliseconds a message of this length takes. Then the link idles.
    pub fn time_ms(&mut self, length: usize) -> u128 {
        let began = self.now;
        assert!(self.push(Order::Any, vec![7; length]));
        self.run_ms(5000);
        let (at, message) = self.delivered.pop().expect("it arrives");
        assert_eq!(message, vec![7; length]);
        (at - began).as_millis()
    }

    pub fn run_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        loop {
            self.flush();
            let wakes = self.ends.iter().filter_map(Session::next_wake);
            let next = wakes.chain(self.arrivals.keys().next().map(|(at, _)| *at));
            let next = next.fold(end, Instant::min);
            assert!(next >= self.now, "a wake in the past would spin");
            self.now = next;
            match self.arrivals.first_entry().filter(|it| it.key().0 <= next) {
                Some(entry) => match entry.remove() {
                    (to, Arrival::Stream(frame)) => self.ends[to].handle_stream(next, frame),
                    (to, Arrival::Datagram(mut bytes)) => {
                        self.ends[to].handle_datagram(next, &mut bytes);
                    }
                },
                None if next == end => return,
                None => {}
            }
        }
    }

    fn flush(&mut self) {
        for from in 0..2 {
            let mut out = Datagrams::default();
            self.ends[from].poll_datagrams(self.now, &mut out);
            (out.runs(1)).for_each(|(datagram, _)| self.carry(from, datagram));
            while let Some(frame) = self.ends[from].poll_stream(self.now) {
                let at = self.now + Duration::from_millis(self.conditions.one_way_ms);
                self.post(at, from, Arrival::Stream(frame));
            }
        }
        while self.reading
            && let Some(message) = self.ends[1].poll_message().unwrap()
        {
            self.delivered.push((self.now, message));
        }
    }

    fn carry(&mut self, from: usize, datagram: &[u8]) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
        let (conditions, mut left) = (self.conditions, self.now);
        if from == 0 {
            self.trace.push((self.now - self.began, datagram.len()));
            if let Some(fewer) = self.lose_next.checked_sub(1) {
                return self.lose_next = fewer;
            }
        }
        if let Some((bits_per_s, queue)) = conditions.bottleneck {
            if self.busy_until[from] > self.now + queue {
                return self.overflows += 1;
            }
            let takes = Duration::from_secs(8 * datagram.len() as u64) / bits_per_s as u32;
            left = self.busy_until[from].max(self.now) + takes;
            self.busy_until[from] = left;
        }
        for _ in 0..1 + u8::from(self.rng.random_bool(conditions.duplication)) {
            let delay_ms = conditions.one_way_ms + self.rng.random_range(0..=conditions.jitter_ms);
            if !self.rng.random_bool(conditions.loss) {
                let at = left + Duration::from_millis(delay_ms);
                self.post(at, from, Arrival::Datagram(datagram.to_vec()));
            }
        }
    }

    fn post(&mut self, at: Instant, from: usize, arrival: Arrival) {
        self.posted += 1;
        self.arrivals.insert((at, self.posted), (1 - from, arrival));
    }
}
