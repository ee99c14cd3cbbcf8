//! One link's protocol, with no I/O and no clock.
//!
//! Whole messages arrive once each, by either of two paths. The stream (TLS over TCP) is always there,
//! and carries them until a ping by datagram is answered, and again if datagrams stop arriving.
//! Nothing here looks inside a message, so packets depend only on messages' lengths and times, and on
//! the network.
//!
//! After any `handle_*` or `push`, call `poll_datagrams`, take what the stream is owed from
//! `poll_stream`, and call `poll_datagrams` again by `next_wake`.

mod flight;
mod incoming;
mod layout;
mod outgoing;
mod packet;
mod stream;
mod window;

use std::time::{Duration, Instant};

use bytes::Bytes;

use flight::{Fate, Flight, RoundTrip, Sent};
use incoming::Incoming;
pub use outgoing::Room;
use outgoing::{FragmentId, Outgoing};
use packet::{Arrivals, Frame, Keys};
pub use packet::{Datagrams, LinkId, MAX_DATAGRAM_BYTES, SECRET_BYTES, Side};
pub use stream::{STREAM_HEADER_BYTES, StreamFrame};
use window::Window;

/// Above the longest directory, and the longest message of a round or of Raft.
pub const MAX_FRAME_BYTES: usize = 20 << 20;
/// Within a burst, so that the window opens before it ends.
const PACKETS_PER_ACK: u32 = 16;
/// Unanswered probes after which the stream is tried. A peer that has restarted resets it.
const PROBES_BEFORE_KNOCK: u32 = 2;
/// Datagrams are taken for blocked after this many probes and this much silence, if the stream works.
const BLOCKED_PROBES: u32 = 5;
const BLOCKED_AFTER: Duration = Duration::from_secs(1);
/// Probes slow down to these, while datagrams are in use and while they are not.
const SLOWEST_PROBE: Duration = Duration::from_millis(400);
const SLOWEST_PING: Duration = Duration::from_secs(5);
/// Unanswered pings that are remembered.
const KEPT_PINGS: usize = 8;
/// A link ends well before a packet or message number could repeat, and is dialled again.
const LAST_NUMBER: u32 = u32::MAX - (1 << 24);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Delivered as soon as it is whole.
    Any,
    /// Delivered after the earlier messages of this sequence, and waits for no others.
    Within(u32),
}

/// What a link carries. Both ends must say the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Traffic {
    /// An agent's uplink may be thin, and its messages make one trip, so they get no parity.
    #[default]
    Agent,
    Relay,
}

/// Why a link must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the peer broke the link's protocol")]
    Malformed,
    #[error("the frame is too long")]
    TooLong,
    #[error("the link has used up its numbers")]
    Exhausted,
    #[error("a newer link with the same key has replaced this one")]
    Displaced,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Smoothed. `None` until the peer has answered something.
    pub round_trip: Option<Duration>,
    /// With packets' headers, parity and repeats.
    pub sent_bytes: u64,
    /// Messages that the peer is not known to have.
    pub queued_bytes: usize,
    pub lost_packets: u64,
    pub over_udp: bool,
}

pub struct Session {
    pub traffic: Traffic,
    keys: Keys,
    outgoing: Outgoing,
    incoming: Incoming,
    flight: Flight,
    window: Window,
    arrivals: Arrivals,
    last_number: u32,
    unacked: u32,
    over_udp: bool,
    owes_ack: bool,
    /// Probes since a packet last arrived, and when the first went.
    probes: u32,
    /// The newest packet when the last probe went.
    last_probe: u32,
    silent_since: Option<Instant>,
    knock: Knock,
    owes_answer: bool,
    lost_packets: u64,
    fault: Option<Fault>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Knock {
    Idle,
    Owed,
    Sent(Instant),
}

impl Traffic {
    fn queue_bytes(self) -> usize {
        match self {
            Self::Agent => 1 << 20,
            Self::Relay => 8 << 20,
        }
    }

    /// What a message counts for. The least bounds their number, and the most lets one of any length
    /// through a link that keeps up.
    fn cost(self, length: usize) -> usize {
        length.clamp(256, self.queue_bytes() / 4)
    }
}

impl Session {
    pub fn new(secret: &[u8; SECRET_BYTES], side: Side, now: Instant) -> Self {
        Self {
            traffic: Traffic::default(),
            keys: Keys::new(secret, side),
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            flight: Flight::default(),
            window: Window::new(now),
            arrivals: Arrivals::default(),
            last_number: 0,
            unacked: 0,
            over_udp: false,
            owes_ack: false,
            probes: 0,
            last_probe: 0,
            silent_since: None,
            knock: Knock::Owed,
            owes_answer: false,
            lost_packets: 0,
            fault: None,
        }
    }

    pub fn id(&self) -> LinkId {
        self.keys.id
    }

    /// Leaves `sent_bytes` to whoever sends them.
    pub fn stats(&self) -> Stats {
        Stats {
            round_trip: self.flight.round_trip.measured(),
            sent_bytes: 0,
            queued_bytes: self.outgoing.queued_bytes(),
            lost_packets: self.lost_packets,
            over_udp: self.over_udp,
        }
    }

    pub fn limit_messages(&mut self, max_bytes: usize) {
        self.incoming.max_message_bytes = max_bytes.min(MAX_FRAME_BYTES);
    }

    /// False if there is no room, or the message is too long for any link.
    pub fn push(&mut self, room: Room, order: Order, message: Bytes) -> bool {
        if self.outgoing.newest_id() >= LAST_NUMBER {
            self.fault = Some(Fault::Exhausted);
        }
        let allowed = self.fault.is_none() && message.len() <= MAX_FRAME_BYTES;
        allowed && self.outgoing.push(self.traffic, room, order, message)
    }

    pub fn has_backlog_room(&self) -> bool {
        self.outgoing.has_backlog_room(self.traffic)
    }

    /// Whether `poll_message` has a message or a fault.
    pub fn is_readable(&self) -> bool {
        self.incoming.has_ready() || self.fault.is_some()
    }

    pub fn poll_message(&mut self) -> Result<Option<Vec<u8>>, Fault> {
        self.fault.map_or_else(|| Ok(self.incoming.pop()), Err)
    }

    /// True if it is the peer's newest, so that answers should go where it came from.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) -> bool {
        let opened = self.keys.open(datagram);
        let Some((number, plain)) = opened.filter(|(number, _)| self.arrivals.is_new(*number))
        else {
            return false;
        };
        let newest = number > self.arrivals.newest;
        let frame = Frame::parse(plain).ok_or(Fault::Malformed);
        match frame.and_then(|frame| self.handle_frame(now, frame)) {
            Ok(true) => self.arrivals.insert(number),
            Ok(false) => {}
            Err(fault) => self.fault = Some(fault),
        }
        newest
    }

    /// False if the frame was not taken.
    fn handle_frame(&mut self, now: Instant, frame: Frame<'_>) -> Result<bool, Fault> {
        match frame {
            Frame::Fragment {
                header,
                place,
                ack_now,
                bytes,
            } => {
                self.unacked = self.unacked.saturating_add(1);
                self.owes_ack |= ack_now || self.unacked >= PACKETS_PER_ACK;
                return (self.incoming).handle_fragment(self.traffic, header, place, bytes);
            }
            Frame::Ping => self.owes_ack = true,
            Frame::Ack(arrivals) => {
                self.silent_since = None;
                let (outgoing, window) = (&mut self.outgoing, &mut self.window);
                let report = reporter(now, outgoing, window, &mut self.lost_packets);
                if self.flight.handle_ack(now, arrivals, report) {
                    (self.probes, self.over_udp) = (0, true);
                }
            }
        }
        Ok(true)
    }

    pub fn handle_stream(&mut self, now: Instant, frame: StreamFrame) {
        match frame {
            StreamFrame::Knock => self.owes_answer = true,
            StreamFrame::Answer => self.handle_answer(now),
            StreamFrame::Displaced => self.fault = Some(Fault::Displaced),
            StreamFrame::Message(header, bytes) => {
                let outcome = self.incoming.handle_whole(header, bytes.into());
                self.fault = self.fault.or(outcome.err());
            }
        }
    }

    fn handle_answer(&mut self, now: Instant) {
        let Knock::Sent(knocked_at) = self.knock else {
            return;
        };
        self.knock = Knock::Idle;
        let blocked_after = BLOCKED_AFTER.max(2 * self.flight.round_trip.probe_wait());
        // A knock that was itself held up shows only that the peer or the whole path was away.
        let blocked =
            |since| knocked_at >= since + blocked_after && now - knocked_at < blocked_after;
        if !self.over_udp {
            self.flight.round_trip.add(now, now - knocked_at);
        } else if self.probes >= BLOCKED_PROBES && self.silent_since.is_some_and(blocked) {
            self.over_udp = false;
            self.forget_flight(0);
        }
    }

    /// Has the stream checked, and kept open through a NAT. False if the last knock is unanswered.
    pub fn knock(&mut self) -> bool {
        let answered = self.knock == Knock::Idle;
        if answered {
            self.knock = Knock::Owed;
        }
        answered
    }

    pub fn owes_stream(&self) -> bool {
        self.owes_answer
            || self.knock == Knock::Owed
            || !(self.over_udp || self.outgoing.is_empty())
    }

    /// The next frame for the stream, which must deliver it or end the link.
    pub fn poll_stream(&mut self, now: Instant) -> Option<StreamFrame> {
        if std::mem::take(&mut self.owes_answer) {
            return Some(StreamFrame::Answer);
        }
        if self.knock == Knock::Owed {
            self.knock = Knock::Sent(now);
            return Some(StreamFrame::Knock);
        }
        let (header, bytes) = (!self.over_udp).then(|| self.outgoing.take_whole())??;
        Some(StreamFrame::Message(header, bytes))
    }

    pub fn poll_datagrams(&mut self, now: Instant, out: &mut Datagrams) {
        if self.last_number >= LAST_NUMBER {
            self.fault = Some(Fault::Exhausted);
        }
        if self.fault.is_some() {
            return;
        }
        if std::mem::take(&mut self.owes_ack) {
            self.unacked = 0;
            self.last_number += 1;
            (self.keys).seal(self.last_number, &Frame::Ack(self.arrivals), out);
        }
        let probe_due = self.probe_at().map_or(!self.over_udp, |at| at <= now);
        if probe_due {
            let (outgoing, window) = (&mut self.outgoing, &mut self.window);
            let report = reporter(now, outgoing, window, &mut self.lost_packets);
            self.flight.give_up_overtaken(report);
        }
        let before = self.last_number;
        self.send_burst(now, out);
        if probe_due && self.last_number == before {
            self.probe(now, out);
        } else if probe_due {
            self.count_probe(now);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let paced = self.may_send().then(|| self.window.next_burst());
        let wake = self.probe_at().into_iter().chain(paced).min();
        wake.filter(|_| self.fault.is_none())
    }

    fn may_send(&self) -> bool {
        self.over_udp && self.outgoing.has_sendable() && self.flight.bytes() < self.window.bytes()
    }

    fn send_burst(&mut self, now: Instant, out: &mut Datagrams) {
        let with_parity = self.traffic == Traffic::Relay && self.window.parity_helps(now);
        let mut more = self.may_send() && self.window.may_burst(now, &self.flight.round_trip);
        while more && let Some(id) = self.outgoing.take_fragment(with_parity) {
            let last_chance = self.flight.bytes() + MAX_DATAGRAM_BYTES >= self.window.bytes();
            let ack_now = last_chance || !self.outgoing.has_sendable();
            self.send(now, Some(id), ack_now, out);
            more = self.may_send() && self.window.may_burst(now, &self.flight.round_trip);
        }
    }

    /// The first probe repeats the newest fragment that matters, which mends a lost tail at once.
    /// Later ones are pings, which even a peer with no room acknowledges.
    fn probe(&mut self, now: Instant, out: &mut Datagrams) {
        if self.over_udp && self.flight.bytes() == 0 {
            return;
        }
        let needed = (self.flight.packets().filter_map(|sent| sent.fragment))
            .rfind(|id| self.outgoing.fragment(*id).is_some());
        self.send(now, needed.filter(|_| self.probes < 2), true, out);
        self.count_probe(now);
        if !self.over_udp {
            self.forget_flight(KEPT_PINGS);
        }
    }

    fn count_probe(&mut self, now: Instant) {
        self.probes = self.probes.saturating_add(1);
        self.last_probe = self.last_number;
        self.silent_since.get_or_insert(now);
        if self.over_udp && self.probes >= PROBES_BEFORE_KNOCK {
            self.knock();
        }
    }

    /// Counted from the oldest packet that asked for an answer since the last probe, so that a trickle
    /// of new messages cannot put it off.
    fn probe_at(&self) -> Option<Instant> {
        let wait = self.flight.round_trip.probe_wait();
        let slowest = if self.over_udp {
            SLOWEST_PROBE
        } else {
            SLOWEST_PING
        };
        let wait = (wait * (1 << self.probes.min(8))).min(slowest.max(2 * wait));
        let mut asked = self.flight.packets().filter(|sent| sent.ack_now);
        let first = asked.find(|sent| sent.number >= self.last_probe);
        Some(first.or(self.flight.packets().next_back())?.at + wait)
    }

    fn forget_flight(&mut self, keep: usize) {
        self.flight.forget_old(keep, |sent| {
            (sent.fragment).inspect(|id| self.outgoing.handle_lost(*id));
        });
    }

    /// Sends a fragment, or a ping.
    fn send(&mut self, now: Instant, id: Option<FragmentId>, ack_now: bool, out: &mut Datagrams) {
        self.last_number += 1;
        let fragment = id.and_then(|id| Some((id.place, self.outgoing.fragment(id)?)));
        let frame = match &fragment {
            Some((place, (header, bytes))) => Frame::Fragment {
                header: *header,
                place: *place,
                ack_now,
                bytes,
            },
            None => Frame::Ping,
        };
        let bytes = self.keys.seal(self.last_number, &frame, out);
        self.window.handle_sent(now, bytes, &self.flight.round_trip);
        self.flight.add(Sent {
            number: self.last_number,
            at: now,
            bytes,
            fragment: id,
            ack_now,
            crowded: 2 * (self.flight.bytes() + bytes) >= self.window.bytes(),
        });
    }
}

/// Tells the queue and the window of each packet's fate.
fn reporter(
    now: Instant,
    outgoing: &mut Outgoing,
    window: &mut Window,
    lost_packets: &mut u64,
) -> impl FnMut(&Sent, Fate, &RoundTrip) {
    move |sent, fate, round_trip| {
        // Pings are lost in runs, to an outage or a firewall, which is no measure of congestion.
        let Some(id) = sent.fragment else { return };
        window.handle_fate(now, sent, fate, round_trip);
        match fate {
            Fate::Arrived => outgoing.handle_acked(id),
            Fate::Lost => {
                *lost_packets += 1;
                outgoing.handle_lost(id);
            }
        }
    }
}

#[cfg(test)]
mod tests;
