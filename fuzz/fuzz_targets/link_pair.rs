//! Two ends of a link that has its keys, so that QUIC packets are opened. The input sends
//! messages, and loses, delays, repeats and edits the datagrams.
#![no_main]

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lantern_fuzz::{Splice, splice};
use lantern_link::session::{LinkId, Port, Room, Route, Session, Side, Uplink};
use lantern_link::{Credentials, Order};
use lantern_protocol::Identity;

static IDENTITIES: LazyLock<[Identity; 2]> =
    LazyLock::new(|| [1, 2].map(|seed| Identity::from_seed(&[seed; 32])));
static CREDENTIALS: LazyLock<[Credentials; 2]> =
    LazyLock::new(|| IDENTITIES.each_ref().map(Credentials::new));

struct End {
    session: Session,
    port: Port,
    /// Its messages that the other end has yet to read.
    unread: HashSet<Bytes>,
    is_closed: bool,
}

struct Pair {
    now: Instant,
    ends: [End; 2],
    /// Datagrams, each with the end that sent it.
    flying: Vec<(usize, Vec<u8>)>,
}

fn address(end: usize) -> SocketAddr {
    ([192, 0, 2, 1 + end as u8], 7000).into()
}

impl Pair {
    fn new() -> Self {
        let now = Instant::now();
        let end = |me: usize| {
            let side = [Side::Dialler(Some(address(1))), Side::Acceptor][me];
            let peer = IDENTITIES[1 - me].public_key();
            let mut session = Session::new(now, LinkId(0), peer, side, &Uplink::new(now));
            session.limit_messages(100_000);
            session.begin(now, true);
            End {
                session,
                port: Port::new(&CREDENTIALS[me], me == 1, 1, [me as u8; 32]),
                unread: HashSet::new(),
                is_closed: false,
            }
        };
        Self {
            now,
            ends: [end(0), end(1)],
            flying: Vec::new(),
        }
    }

    fn poll(&mut self, later_ms: u64) {
        self.now += Duration::from_millis(later_ms);
        for me in 0..2 {
            let [end, other] = self.ends.get_disjoint_mut([me, 1 - me]).unwrap();
            (end.session).poll(self.now, Some(&mut end.port), &mut |_, datagram| {
                self.flying.push((me, datagram.into()));
            });
            while let Some(frame) = end.session.poll_tcp(self.now) {
                (other.session).handle_tcp(self.now, Some(&mut other.port), frame);
            }
            while let Some(message) = end.session.poll_message().transpose() {
                let Ok(message) = message else {
                    end.is_closed = true;
                    break;
                };
                assert!(
                    other.unread.remove(&message.bytes),
                    "altered, or read twice"
                );
            }
        }
    }

    fn deliver(&mut self, from: usize, datagram: &[u8]) {
        let (end, peer, local) = (&mut self.ends[1 - from], address(from), None);
        if let Some((_, arrival)) = end.port.sort(self.now, Route { peer, local }, datagram) {
            (end.session).handle_datagram(self.now, &mut end.port, arrival);
        }
    }

    fn run_cleanly(&mut self, polls: usize, gap_ms: u64) {
        for _ in 0..polls {
            for (from, datagram) in std::mem::take(&mut self.flying) {
                self.deliver(from, &datagram);
            }
            self.poll(gap_ms);
        }
    }
}

libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u8, Splice)>| {
    let mut pair = Pair::new();
    pair.run_cleanly(100, 10);
    assert!(pair.ends.iter().all(|end| end.session.stats().over_udp));
    for (serial, (action, number, edit)) in (0u32..).zip(steps) {
        let nth = usize::from(number) % pair.flying.len().max(1);
        match (action % 8, pair.flying.get(nth).cloned()) {
            (kind @ 0..3, _) => {
                let (order, bytes) =
                    [(Order::Any, 1), (Order::Any, 20), (Order::Within(0), 1)][usize::from(kind)];
                let mut message = serial.to_be_bytes().to_vec();
                message.resize(4 + bytes * usize::from(number), 0);
                let (end, message) = (
                    &mut pair.ends[usize::from(action / 128)],
                    Bytes::from(message),
                );
                if end
                    .session
                    .push(pair.now, Room::Live, order, message.clone())
                {
                    end.unread.insert(message);
                }
            }
            (3, Some((from, datagram))) => pair.deliver(from, &datagram),
            (4, Some((from, datagram))) => pair.deliver(from, &splice(&datagram, &edit)),
            (5, Some(_)) => _ = pair.flying.remove(nth),
            (6, _) => pair.run_cleanly(1, 1),
            _ => pair.poll(4 * u64::from(number)),
        }
        pair.poll(0);
    }
    pair.run_cleanly(300, 100);
    let ends = &pair.ends;
    assert!(ends.iter().any(|end| end.is_closed) || ends.iter().all(|end| end.unread.is_empty()));
});
