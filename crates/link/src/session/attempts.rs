//! Making a link's QUIC connection, and another after one is abandoned.
//!
//! The acceptor sends a ticket over TCP, and the dialler begins a handshake with it. Either end may
//! abandon the connection, and says so over TCP. The acceptor then pauses, for longer each time.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use lantern_protocol::PublicKey;
use quinn_proto::Incoming;
use rand::RngExt;

use super::frame::Ticket;
use super::kinds::Traffic;
use super::port::{self, LinkId, Port};
use super::quic::Quic;
use super::uplink::Uplink;
use super::window::Window;

const FIRST_PAUSE: Duration = Duration::from_secs(4);
/// An agent whose UDP is blocked spends about 10 KB on each try of each link.
const LONGEST_PAUSE: Duration = Duration::from_secs(256);
/// A connection that lasted this long did not fail for the same cause as the one before.
const LONG_LIFE: Duration = Duration::from_secs(60);
/// Until an echo has been answered.
const GUESSED_ROUND_TRIP: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// With the peer's address, if there is a socket to reach it from.
    Dialler(Option<SocketAddr>),
    Acceptor,
}

/// What a new connection needs to know of its link.
pub struct Context<'a> {
    pub traffic: Traffic,
    pub uplink: &'a Uplink,
    pub round_trip: Option<Duration>,
}

pub struct Attempts {
    link: (LinkId, PublicKey),
    pub side: Side,
    /// The acceptor has sent it, or the dialler has yet to use it.
    ticket: Option<Ticket>,
    /// When the acceptor will send a ticket, or the dialler use one.
    due: Option<Instant>,
    dialled_at: Option<Instant>,
    has_failed: bool,
    pause: Duration,
}

impl Attempts {
    pub fn new(link: (LinkId, PublicKey), side: Side) -> Self {
        Self {
            link,
            side,
            ticket: None,
            due: None,
            dialled_at: None,
            has_failed: false,
            pause: FIRST_PAUSE,
        }
    }

    pub fn begin(&mut self, now: Instant) {
        if self.side == Side::Acceptor {
            self.due = Some(now);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.due
    }

    pub fn handle_ticket(&mut self, now: Instant, ticket: Ticket, uplink: &Uplink) {
        if let Side::Dialler(Some(_)) = self.side {
            self.ticket = Some(ticket);
            // However many tickets a relay sends, it gets no more handshakes than an honest one.
            let earliest = self.dialled_at.map_or(now, |at| at + FIRST_PAUSE / 2);
            (self.due).get_or_insert_with(|| uplink.book_handshake(now).max(earliest));
        }
    }

    /// An acceptor's next ticket, when it is due.
    pub fn poll_ticket(&mut self, now: Instant, port: &mut Port) -> Option<Ticket> {
        self.due
            .take_if(|due| *due <= now && self.side == Side::Acceptor)?;
        Some(*self.ticket.insert(port.issue(self.link.0)))
    }

    /// A dialler's next connection, when it is due.
    pub fn poll_dial(&mut self, now: Instant, port: &mut Port, link: Context<'_>) -> Option<Quic> {
        let Side::Dialler(Some(address)) = self.side else {
            return None;
        };
        self.due.take_if(|due| *due <= now)?;
        self.dialled_at = Some(now);
        let (window, transport) = self.configure(link);
        let made = port.connect(now, self.link, (address, self.ticket.take()?), transport)?;
        Some(Quic::new(now, made, window, self.has_failed))
    }

    pub fn accept(
        &mut self,
        now: Instant,
        port: &mut Port,
        incoming: Incoming,
        link: Context<'_>,
    ) -> Option<Quic> {
        let (window, transport) = self.configure(link);
        let made = port.accept(now, self.link, incoming, transport)?;
        Some(Quic::new(now, made, window, self.has_failed))
    }

    fn configure(&self, link: Context<'_>) -> (Window, quinn_proto::TransportConfig) {
        let window = Window::new(link.uplink.clone());
        let to_agent = self.side == Side::Acceptor && link.traffic == Traffic::Agent;
        let round_trip = link.round_trip.unwrap_or(GUESSED_ROUND_TRIP);
        let round_trip = round_trip.clamp(GUESSED_ROUND_TRIP / 4, 4 * GUESSED_ROUND_TRIP);
        let transport = port::transport(link.traffic, to_agent, round_trip, &window);
        (window, transport)
    }

    /// `began` is the abandoned connection's, if it got so far.
    pub fn handle_failure(&mut self, now: Instant, port: &mut Port, began: Option<Instant>) {
        let had_ticket = self.withdraw(port);
        self.has_failed = true;
        if self.side == Side::Acceptor && had_ticket {
            if began.is_some_and(|began| now >= began + LONG_LIFE) {
                self.pause = FIRST_PAUSE;
            }
            self.due = Some(now + self.pause.mul_f64(port.rng.random_range(0.5..1.0)));
            self.pause = LONGEST_PAUSE.min(2 * self.pause);
        }
    }

    /// Whether there was a ticket.
    pub fn withdraw(&mut self, port: &mut Port) -> bool {
        let ticket = self.ticket.take();
        if self.side == Side::Acceptor {
            ticket.inspect(|ticket| port.withdraw(ticket));
        }
        ticket.is_some()
    }
}
