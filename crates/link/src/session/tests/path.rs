//! Two sessions, joined by a seeded path under a fake clock.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lantern_protocol::Identity;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Credentials;
use crate::session::*;

#[derive(Clone, Copy, Default)]
pub struct Conditions {
    pub one_way_ms: u64,
    /// Reorders datagrams.
    pub jitter_ms: u64,
    pub loss: f64,
    pub duplication: f64,
    /// Longer datagrams vanish.
    pub mtu: Option<usize>,
    /// TCP delivers nothing until this ends.
    pub holds_tcp: bool,
    /// Bits a second, and how long a queue grows before it drops.
    pub bottleneck: Option<(u64, Duration)>,
}

pub fn wide_area(loss: f64) -> Conditions {
    Conditions {
        one_way_ms: 30,
        loss,
        ..Conditions::default()
    }
}

pub struct End {
    pub session: Session,
    pub port: Port,
    pub address: SocketAddr,
    /// While it hangs, nothing runs there.
    pub hangs: bool,
    pub reading: bool,
    pub delivered: Vec<(Instant, Vec<u8>)>,
    pub fault: Option<(Instant, Fault)>,
    /// The time, length and destination of each datagram from it.
    pub trace: Vec<(Duration, usize, SocketAddr)>,
    /// The positions in `trace` of datagrams to lose.
    pub lose: Vec<usize>,
    busy_until: Instant,
    tcp: VecDeque<(Instant, TcpFrame)>,
}

/// End 0 dials.
pub struct Path {
    pub conditions: Conditions,
    pub ends: [End; 2],
    pub now: Instant,
    pub overflows: usize,
    /// What end 0 sends seems to come from here, and answers that go there are lost.
    pub forged_source: Option<SocketAddr>,
    began: Instant,
    /// With their source and destination.
    datagrams: BTreeMap<(Instant, u64), ([SocketAddr; 2], Vec<u8>)>,
    posted: u64,
    rng: ChaCha8Rng,
}

pub fn address(host: u8) -> SocketAddr {
    ([192, 0, 2, host], 7000).into()
}

impl Path {
    /// After a quiet start, in which QUIC takes over if it can.
    pub fn new(seed: u64, traffic: Traffic, conditions: Conditions) -> Self {
        let mut path = Self::unstarted(seed, traffic, conditions, 0);
        path.run_ms(2000);
        path
    }

    /// End 0 proves key 0 over TCP, and `quic_key` over QUIC.
    pub fn unstarted(seed: u64, traffic: Traffic, conditions: Conditions, quic_key: u8) -> Self {
        let (now, mut rng) = (Instant::now(), ChaCha8Rng::seed_from_u64(seed));
        let identity = |number| Identity::from_seed(&[number; 32]);
        let sides = [
            (0, quic_key, Side::Dialler(Some(address(1)))),
            (1, 1, Side::Acceptor),
        ];
        let ends = sides.map(|(number, key, side)| {
            let peer = identity(1 - number).public_key();
            let mut session = Session::new(now, LinkId(0), peer, side, &Uplink::new(now));
            session.carry(now, traffic);
            session.begin(now, true);
            End {
                session,
                port: Port::new(
                    &Credentials::new(&identity(key)),
                    number == 1,
                    1,
                    rng.random(),
                ),
                address: address(number),
                hangs: false,
                reading: true,
                delivered: Vec::new(),
                fault: None,
                trace: Vec::new(),
                lose: Vec::new(),
                busy_until: now,
                tcp: VecDeque::new(),
            }
        });
        Self {
            conditions,
            ends,
            now,
            overflows: 0,
            forged_source: None,
            began: now,
            datagrams: BTreeMap::new(),
            posted: 0,
            rng,
        }
    }

    pub fn push(&mut self, order: Order, message: Vec<u8>) -> bool {
        self.push_from(0, order, message)
    }

    pub fn push_from(&mut self, from: usize, order: Order, message: Vec<u8>) -> bool {
        let taken = (self.ends[from].session).push(self.now, Room::Live, order, message.into());
        self.flush();
        taken
    }

    pub fn over_udp(&self) -> [bool; 2] {
        self.ends.each_ref().map(|end| end.session.stats().over_udp)
    }

    /// Loses these of end 0's next datagrams.
    pub fn lose(&mut self, which: &[usize]) {
        self.ends[0].lose = which
            .iter()
            .map(|it| it + self.ends[0].trace.len())
            .collect();
    }

    /// How many milliseconds a message of this length takes. Then the link idles.
    pub fn time_ms(&mut self, length: usize) -> u128 {
        let (began, message) = (
            self.now,
            Vec::from_iter((0..length).map(|at| (at % 251) as u8)),
        );
        assert!(self.push(Order::Any, message.clone()));
        self.run_ms(5000);
        let (at, delivered) = self.ends[1].delivered.pop().expect("it arrives");
        assert!(delivered == message);
        (at - began).as_millis()
    }

    pub fn run_ms(&mut self, ms: u64) {
        let end = self.now + Duration::from_millis(ms);
        while self.now < end {
            self.flush();
            let (now, holds_tcp) = (self.now, self.conditions.holds_tcp);
            let wakes = self.ends.iter_mut().filter(|it| !it.hangs).flat_map(|it| {
                let frame = it.tcp.front().filter(|_| it.reading && !holds_tcp);
                [it.session.next_wake(now), frame.map(|(at, _)| *at)]
            });
            let next = wakes
                .flatten()
                .chain(self.datagrams.keys().next().map(|(at, _)| *at));
            self.now = next
                .fold(end, Instant::min)
                .max(now + Duration::from_micros(50));
            while let Some(entry) = self
                .datagrams
                .first_entry()
                .filter(|it| it.key().0 <= self.now)
            {
                let ([peer, to], bytes) = entry.remove();
                self.receive(peer, to, &bytes);
            }
        }
        self.flush();
    }

    pub fn receive(&mut self, peer: SocketAddr, to: SocketAddr, datagram: &[u8]) {
        let route = Route { peer, local: None };
        if let Some(end) = self
            .ends
            .iter_mut()
            .find(|it| it.address == to && !it.hangs)
            && let Some((_, arrival)) = end.port.sort(self.now, route, datagram)
        {
            end.session
                .handle_datagram(self.now, &mut end.port, arrival);
        }
    }

    fn flush(&mut self) {
        let now = self.now;
        for from in [0, 1] {
            let (end, mut out) = (&mut self.ends[from], Vec::new());
            while !end.hangs && end.fault.is_none() {
                end.session
                    .poll(now, Some(&mut end.port), &mut |transmit, datagram| {
                        out.push((transmit.destination, datagram.to_vec()));
                    });
                let is_due = |(at, _): &mut (Instant, _)| *at <= now && !self.conditions.holds_tcp;
                match end.reading.then(|| end.session.poll_message()) {
                    None => break,
                    Some(Err(fault)) => end.fault = Some((now, fault)),
                    Some(Ok(Some(message))) => end.delivered.push((now, message.bytes.into())),
                    Some(Ok(None)) => match end.tcp.pop_front_if(is_due) {
                        Some((_, frame)) => end.session.handle_tcp(now, Some(&mut end.port), frame),
                        None => break,
                    },
                }
            }
            (out.into_iter()).for_each(|(to, datagram)| self.carry(from, to, datagram));
            while let Some(frame) = self.ends[from].session.poll_tcp(now) {
                let left = self.ends[from].busy_until.max(now);
                let at = left + Duration::from_millis(self.conditions.one_way_ms);
                self.ends[1 - from].tcp.push_back((at, frame));
            }
        }
    }

    fn carry(&mut self, from: usize, to: SocketAddr, datagram: Vec<u8>) {
        assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
        let (conditions, end, mut left) = (self.conditions, &mut self.ends[from], self.now);
        end.trace.push((self.now - self.began, datagram.len(), to));
        let is_long = conditions.mtu.is_some_and(|mtu| datagram.len() > mtu);
        if is_long || end.lose.contains(&(end.trace.len() - 1)) {
            return;
        }
        if let Some((bits_per_s, queue)) = conditions.bottleneck {
            if end.busy_until > self.now + queue {
                return self.overflows += 1;
            }
            let takes = Duration::from_secs(8 * datagram.len() as u64) / bits_per_s as u32;
            left = end.busy_until.max(self.now) + takes;
            end.busy_until = left;
        }
        let source = self
            .forged_source
            .filter(|_| from == 0)
            .unwrap_or(end.address);
        for _ in 0..1 + u8::from(self.rng.random_bool(conditions.duplication)) {
            let delay_ms = conditions.one_way_ms + self.rng.random_range(0..=conditions.jitter_ms);
            if !self.rng.random_bool(conditions.loss) {
                self.posted += 1;
                let key = (left + Duration::from_millis(delay_ms), self.posted);
                self.datagrams.insert(key, ([source, to], datagram.clone()));
            }
        }
    }
}
