//! One link's protocol, with no I/O and no clock.
//!
//! Whole messages arrive once each, by either of two paths. TLS over TCP is always there. It carries
//! them until a QUIC connection is made, and again whenever it does better than that. Nothing here
//! looks inside a message, so packets depend only on messages' lengths and times, and on the network.
//!
//! After `begin`, `push` or any `handle_*`, call `poll`, take what TCP is owed from `poll_tcp`, and
//! call `poll` again by `next_wake`. End with `close`.

mod attempts;
mod frame;
mod health;
mod incoming;
mod kinds;
mod outgoing;
mod port;
mod quic;
mod reader;
mod uplink;
mod window;
mod writer;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lantern_protocol::{PublicKey, Stretch};

pub use attempts::Side;
use attempts::{Attempts, Context};
pub use frame::{Header, MOST_HEADER_BYTES, TcpFrame, encode};
use health::{Health, Limits, QuicState, Verdict};
pub use incoming::Delivery;
use incoming::Incoming;
pub use kinds::{Fault, MAX_DATAGRAM_BYTES, MAX_FRAME_BYTES, Order, Stats, Traffic};
use outgoing::Outgoing;
pub use outgoing::Room;
use port::Kind;
pub use port::{Arrival, LinkId, Port, Route};
pub use quic::Outlet;
use quic::{Quic, Stage};
pub use uplink::Uplink;

/// How often a link with bulk to send looks whether its turn has come.
const TURN_PERIOD: Duration = Duration::from_millis(20);

/// An agent learns when a message of this length has passed over TCP. Offers are longer, and most other frames shorter.
const CONFIRMED_BYTES: usize = 128;

pub struct Session {
    traffic: Traffic,
    outgoing: Outgoing,
    incoming: Incoming,
    health: Health,
    attempts: Attempts,
    quic: Option<Box<Quic>>,
    has_begun: bool,
    owes_answer: bool,
    /// What TCP was given of such messages before the echo that is out, and since. Kernels and proxies take far
    /// more than they can send, so only the echo's answer shows that it has arrived.
    unconfirmed_bytes: [usize; 2],
    /// Tickets and abandonments.
    owed: VecDeque<TcpFrame>,
    fault: Option<Fault>,
}

impl Session {
    /// `peer` is the key that the other end proved over TCP.
    pub fn new(now: Instant, id: LinkId, peer: PublicKey, side: Side, uplink: &Uplink) -> Self {
        let limits = match side {
            Side::Dialler(_) => Limits::AGENT,
            Side::Acceptor => Limits::RELAY,
        };
        Self {
            traffic: Traffic::Agent,
            outgoing: Outgoing::new(uplink.claim()),
            incoming: Incoming::default(),
            health: Health::new(now, limits),
            attempts: Attempts::new((id, peer), side),
            quic: None,
            has_begun: false,
            owes_answer: false,
            unconfirmed_bytes: [0; 2],
            owed: VecDeque::new(),
            fault: None,
        }
    }

    /// Only before `begin`.
    pub fn carry(&mut self, now: Instant, traffic: Traffic) {
        self.traffic = traffic;
        if traffic == Traffic::Relay {
            self.health.limits = Limits::RELAY;
            self.outgoing.claim.move_to(&Uplink::new(now));
        }
    }

    /// Until the link's user has set its limits and begun to read, there is no QUIC and no timer.
    /// True the first time.
    pub fn begin(&mut self, now: Instant, has_port: bool) -> bool {
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if is_first && has_port {
            self.attempts.begin(now);
        }
        is_first
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    /// Whether the peer has been silent for long enough to look for another way to it.
    pub fn is_doubtful(&self, now: Instant) -> bool {
        self.health.doubt_at().is_some_and(|at| at <= now)
    }

    /// Leaves `sent_bytes` to whoever sends them.
    pub fn stats(&self) -> Stats {
        let quic_state = self.carrier().and(self.health.quic_state);
        Stats {
            round_trip: quic_state
                .map(|it| it.round_trip)
                .or(self.health.tcp_round_trip),
            sent_bytes: 0,
            queued_bytes: self.outgoing.queued_bytes()
                + self.unconfirmed_bytes.iter().sum::<usize>(),
            lost_packets: quic_state.map_or(0, |it| it.tally.lost),
            over_udp: quic_state.is_some(),
            stretch: self.health.stretch,
        }
    }

    /// Says how slow this end is.
    pub fn set_stretch(&mut self, stretch: Stretch) {
        self.outgoing.stretch = stretch;
    }

    pub fn limit_messages(&mut self, max_bytes: usize) {
        self.incoming.max_message_bytes = max_bytes.min(MAX_FRAME_BYTES);
    }

    /// False if there is no room, or the message is too long for any link.
    pub fn push(&mut self, now: Instant, room: Room, order: Order, message: Bytes) -> bool {
        self.fault.is_none()
            && message.len() <= MAX_FRAME_BYTES
            && (self.outgoing).push(now, self.traffic, (room, order), message)
    }

    pub fn has_backlog_room(&self) -> bool {
        self.outgoing.has_backlog_room(self.traffic)
    }

    /// Whether `poll_message` has a message or a fault.
    pub fn is_readable(&self) -> bool {
        self.incoming.has_ready() || self.fault.is_some()
    }

    /// Whether messages were left with QUIC for want of room, so that `poll` should follow a read.
    pub fn has_unread(&self) -> bool {
        self.quic.as_ref().is_some_and(|quic| quic.has_unread())
    }

    /// Gives `take` the messages that can be read with no `poll` to follow, until it refuses one.
    pub fn drain(&mut self, mut take: impl FnMut(&[u8]) -> bool) {
        while (self.incoming.peek()).is_some_and(|it| !self.has_unread() && take(it)) {
            self.incoming.pop();
        }
    }

    pub fn poll_message(&mut self) -> Result<Option<Delivery>, Fault> {
        let message = self.incoming.pop();
        (self.fault.filter(|_| message.is_none())).map_or(Ok(message), Err)
    }

    /// Has TCP checked, so that the link ends if the peer has forgotten it.
    pub fn request_echo(&mut self, now: Instant) {
        self.health.request_echo(now);
    }

    pub fn handle_datagram(&mut self, now: Instant, port: &mut Port, Arrival(kind): Arrival) {
        match (kind, &mut self.quic) {
            (Kind::Packet(event), Some(quic)) => quic.handle_packet(event),
            (Kind::Packet(_), None) => {}
            (Kind::Handshake(incoming), _) => {
                let link = context(self.traffic, &self.outgoing, &self.health);
                self.quic = self
                    .attempts
                    .accept(now, port, incoming, link)
                    .map(Box::new);
            }
        }
    }

    /// Part of a frame has come over TCP, so the peer lives, however long the whole takes.
    pub fn handle_heard(&mut self, now: Instant) {
        self.health.handle_heard(now);
    }

    /// Give it frames only while it has no message to be read.
    pub fn handle_tcp(&mut self, now: Instant, port: Option<&mut Port>, frame: TcpFrame) {
        self.health.handle_heard(now);
        match (frame, port) {
            (TcpFrame::Echo, _) => self.owes_answer = true,
            (TcpFrame::Answer(stretch), _) => {
                self.incoming.stretch = stretch;
                self.health.handle_answer(now);
                self.unconfirmed_bytes[0] = 0;
                if self.unconfirmed_bytes[1] > 0 {
                    self.health.request_echo(now);
                }
            }
            (TcpFrame::Displaced, _) => self.fault = Some(Fault::Displaced),
            (TcpFrame::Message(header, bytes), _) => {
                let outcome = self.incoming.handle_message(header, bytes);
                let most_bytes = 2 * self.incoming.most_held_bytes(self.traffic);
                let excess = (self.incoming.held_bytes() > most_bytes).then_some(Fault::Malformed);
                self.fault = self.fault.or(outcome.err()).or(excess);
            }
            (TcpFrame::Ticket(ticket), Some(port)) if self.attempts.side != Side::Acceptor => {
                if self.quic.is_some() {
                    self.drop_quic(now, port);
                }
                (self.attempts).handle_ticket(now, ticket, &self.outgoing.claim.uplink);
            }
            (TcpFrame::Abandon, Some(port)) => self.drop_quic(now, port),
            (TcpFrame::Ticket(_) | TcpFrame::Abandon, _) => {}
        }
    }

    pub fn owes_tcp(&mut self) -> bool {
        self.owes_answer
            || self.health.owes_echo()
            || !self.owed.is_empty()
            || (self.carrier().is_none() && self.outgoing.may_take_oldest())
    }

    /// The next frame for TCP, which must deliver it or end the link.
    pub fn poll_tcp(&mut self, now: Instant) -> Option<TcpFrame> {
        if std::mem::take(&mut self.owes_answer) {
            return Some(TcpFrame::Answer(self.outgoing.stretch));
        }
        if self.health.take_echo() {
            self.unconfirmed_bytes = [self.unconfirmed_bytes.iter().sum(), 0];
            return Some(TcpFrame::Echo);
        }
        if !self.owed.is_empty() || self.carrier().is_some() {
            return self.owed.pop_front();
        }
        let (header, bytes) = self.outgoing.take_oldest(now)?;
        let is_agent = self.traffic == Traffic::Agent && self.attempts.side != Side::Acceptor;
        if is_agent && bytes.len() > CONFIRMED_BYTES {
            self.unconfirmed_bytes[1] += bytes.len();
            self.health.request_echo(now);
        }
        Some(TcpFrame::Message(header, bytes))
    }

    /// Takes in what has arrived, runs the timers, and gives `outlet` the datagrams that are due.
    pub fn poll(&mut self, now: Instant, mut port: Option<&mut Port>, outlet: Outlet<'_>) {
        if !self.has_begun || self.fault.is_some() {
            return;
        }
        self.outgoing.claim.refund_rested(now);
        if let Some(port) = port.as_deref_mut() {
            self.poll_attempts(now, port);
        }
        if self.quic.as_ref().is_none_or(|quic| quic.is_due(now)) {
            self.receive(now);
            self.health.handle_quic_state(now, self.quic_state());
        }
        self.health.stretch = self.outgoing.stretch.max(self.incoming.stretch);
        let verdict = self.health.poll(now);
        if verdict == Some(Verdict::Dead) {
            self.fault = self.fault.or(Some(Fault::Silent));
        }
        let (Some(quic), Some(port), None) = (&mut self.quic, port, self.fault) else {
            return;
        };
        if verdict == Some(Verdict::PreferTcp) || quic.stage == Stage::Failed {
            self.drop_quic(now, port);
            self.owe(TcpFrame::Abandon);
        } else {
            if verdict == Some(Verdict::Ping) {
                quic.ping();
            }
            if !quic.is_due(now) && !self.outgoing.has_unsent() {
                return;
            }
            // An agent acknowledges at once, so no acknowledgement waits for her timers.
            if self.traffic == Traffic::Agent && self.attempts.side != Side::Acceptor {
                let hold_ms = self.incoming.stretch.extra_ms(Stretch::USUAL_LAG_MS);
                quic.hold = Duration::from_millis(hold_ms);
            }
            quic.send(now, port, (&mut self.outgoing, self.traffic), outlet);
        }
        self.health.handle_quic_state(now, self.quic_state());
    }

    /// `now` is that of the last `poll`.
    pub fn next_wake(&self, now: Instant) -> Option<Instant> {
        let wakes = [
            Some(self.health.next_wake()),
            self.health.doubt_at().filter(|at| *at > now),
            self.attempts.next_wake(),
            self.quic.as_ref().and_then(|quic| quic.next_wake()),
            self.outgoing.awaits_turn().then(|| now + TURN_PERIOD),
        ];
        (wakes.into_iter().flatten().min()).filter(|_| self.has_begun && self.fault.is_none())
    }

    pub fn close(mut self, now: Instant, port: &mut Port, displaced: bool, outlet: Outlet<'_>) {
        self.attempts.withdraw(port);
        if let Some(quic) = self.quic {
            quic.close(now, port, displaced, outlet);
        }
    }

    fn poll_attempts(&mut self, now: Instant, port: &mut Port) {
        if let Some(ticket) = self.attempts.poll_ticket(now, port) {
            self.owe(TcpFrame::Ticket(ticket));
        }
        let link = context(self.traffic, &self.outgoing, &self.health);
        if let Some(quic) = self.attempts.poll_dial(now, port, link) {
            self.quic = Some(quic.into());
        }
    }

    /// Each supersedes the last of its kind, so a peer that reads nothing cannot pile them up.
    fn owe(&mut self, frame: TcpFrame) {
        let kind = std::mem::discriminant(&frame);
        self.owed.retain(|it| std::mem::discriminant(it) != kind);
        self.owed.push_back(frame);
    }

    fn receive(&mut self, now: Instant) {
        let Some(quic) = &mut self.quic else { return };
        match quic.receive(now, (&mut self.incoming, &mut self.outgoing), self.traffic) {
            Ok(true) => self.health.handle_heard(now),
            Ok(false) => {}
            Err(fault) => self.fault = self.fault.or(Some(fault)),
        }
    }

    fn drop_quic(&mut self, now: Instant, port: &mut Port) {
        self.receive(now);
        let began = self.quic.as_ref().map(|quic| quic.began);
        if let Some(quic) = self.quic.take() {
            self.fault = self.fault.or(quic.abandon(port, &mut self.incoming).err());
        }
        self.outgoing.recall();
        self.attempts.handle_failure(now, port, began);
    }

    fn carrier(&self) -> Option<&Quic> {
        self.quic
            .as_deref()
            .filter(|it| it.stage == Stage::Carrying)
    }

    fn quic_state(&self) -> Option<QuicState> {
        self.carrier().map(|quic| QuicState {
            round_trip: quic.round_trip(),
            tally: quic.tally(),
            oldest_flying: quic.oldest_flying(),
        })
    }
}

fn context<'a>(traffic: Traffic, outgoing: &'a Outgoing, health: &Health) -> Context<'a> {
    Context {
        traffic,
        uplink: &outgoing.claim.uplink,
        round_trip: health.tcp_round_trip,
    }
}

#[cfg(test)]
mod tests;
