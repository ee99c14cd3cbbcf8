//! One QUIC connection of a link, from its handshake until it is abandoned.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionEvent, ConnectionHandle, Event, StreamEvent, Transmit,
};

use super::incoming::Incoming;
use super::kinds::{Fault, Traffic};
use super::outgoing::Outgoing;
use super::port::Port;
use super::reader::Reader;
use super::window::{Tally, Window};
use super::writer::{TRIAL, Writer};

/// For the handshake and the trial.
const PROVING_LIMIT: Duration = Duration::from_secs(5);
/// quinn also changes keys within the first thousand packets, and at the cipher's limit.
const KEY_LIFETIME: Duration = Duration::from_secs(3600);
/// Why a connection was closed.
const ENDED: u32 = 0;
const DISPLACED: u32 = 1;

/// Sends a run of datagrams.
pub type Outlet<'a> = &'a mut dyn FnMut(&Transmit, &[u8]);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    Handshake,
    /// After a connection has failed, the next must carry a few full packets with no loss.
    Trial {
        lost_before: u64,
    },
    Carrying,
    Failed,
}

pub struct Quic {
    handle: ConnectionHandle,
    connection: Connection,
    window: Window,
    reader: Reader,
    writer: Writer,
    pub stage: Stage,
    needs_trial: bool,
    pub began: Instant,
    pub keyed_at: Instant,
    /// How many probes quinn's timeouts had sent when last looked at.
    probes: u64,
    /// When quinn next has something to do. Its state is large and seldom in the cache, so it is left
    /// alone until then.
    wake: Option<Instant>,
    has_news: bool,
    /// How long quinn's timers are held back. It would probe a slow peer several times for each message.
    pub hold: Duration,
}

impl Quic {
    pub fn new(
        now: Instant,
        (handle, connection): (ConnectionHandle, Connection),
        window: Window,
        needs_trial: bool,
    ) -> Self {
        Self {
            handle,
            connection,
            window,
            reader: Reader::default(),
            writer: Writer::default(),
            stage: Stage::Handshake,
            needs_trial,
            began: now,
            keyed_at: now,
            probes: 0,
            wake: None,
            has_news: true,
            hold: Duration::ZERO,
        }
    }

    pub fn round_trip(&self) -> Duration {
        self.connection.rtt()
    }

    pub fn tally(&self) -> Tally {
        self.window.tally()
    }

    pub fn oldest_flying(&self) -> Option<u64> {
        self.writer.oldest()
    }

    pub fn has_unread(&self) -> bool {
        self.reader.has_unread()
    }

    pub fn ping(&mut self) {
        self.connection.ping();
        self.has_news = true;
    }

    pub fn handle_packet(&mut self, event: ConnectionEvent) {
        self.connection.handle_event(event);
        self.has_news = true;
    }

    /// Whether `receive` and `send` have anything to do, new messages aside.
    pub fn is_due(&self, now: Instant) -> bool {
        self.has_news || self.has_unread() || self.wake.is_some_and(|at| at <= now)
    }

    /// Takes in what has arrived. True if the peer has sent any of a message.
    pub fn receive(
        &mut self,
        now: Instant,
        (incoming, outgoing): (&mut Incoming, &mut Outgoing),
        traffic: Traffic,
    ) -> Result<bool, Fault> {
        let (mut is_heard, mut lost) = (false, None);
        while let Some(event) = self.connection.poll() {
            is_heard |= matches!(event, Event::Stream(_));
            match event {
                Event::Connected if self.needs_trial => {
                    let lost_before = self.tally().lost;
                    self.stage = Stage::Trial { lost_before };
                    self.writer.begin_trial(&mut self.connection);
                }
                Event::Connected => self.stage = Stage::Carrying,
                Event::Stream(StreamEvent::Opened { .. }) => {
                    self.reader.handle_opened(&mut self.connection);
                }
                Event::Stream(StreamEvent::Readable { id }) => self.reader.handle_readable(id),
                Event::Stream(StreamEvent::Finished { id }) => {
                    match self.writer.handle_finished(id) {
                        Some(TRIAL) => self.judge_trial(),
                        Some(number) => outgoing.handle_arrived(now, number),
                        None => {}
                    }
                }
                Event::Stream(StreamEvent::Stopped { .. }) => return Err(Fault::Malformed),
                Event::ConnectionLost { reason } => lost = Some(reason),
                _ => {}
            }
        }
        (self.reader).read(&mut self.connection, incoming, Some(traffic))?;
        match lost {
            Some(ConnectionError::ApplicationClosed(close)) => {
                let is_displaced = close.error_code == DISPLACED.into();
                return Err(if is_displaced {
                    Fault::Displaced
                } else {
                    Fault::Closed
                });
            }
            Some(_) => self.stage = Stage::Failed,
            None if self.proof_due().is_some_and(|due| now >= due) => self.stage = Stage::Failed,
            None => {}
        }
        Ok(is_heard)
    }

    fn judge_trial(&mut self) {
        let lost_before = self.tally().lost;
        self.stage = match self.stage == (Stage::Trial { lost_before }) {
            true => Stage::Carrying,
            false => Stage::Failed,
        };
    }

    fn proof_due(&self) -> Option<Instant> {
        (self.stage != Stage::Carrying).then(|| self.began + PROVING_LIMIT)
    }

    pub fn send(
        &mut self,
        now: Instant,
        port: &mut Port,
        (outgoing, traffic): (&mut Outgoing, Traffic),
        outlet: Outlet<'_>,
    ) {
        let is_due = self
            .connection
            .poll_timeout()
            .is_some_and(|at| at + self.hold <= now);
        if is_due {
            self.connection.handle_timeout(now);
        }
        while let Some(event) = self.connection.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(answer) = port.endpoint.handle_event(self.handle, event)
            {
                self.connection.handle_event(answer);
            }
        }
        if now >= self.keyed_at + KEY_LIFETIME && self.connection.side().is_client() {
            self.keyed_at = now;
            self.connection.force_key_update();
        }
        if self.stage == Stage::Carrying && outgoing.has_unsent() {
            (self.writer).begin(&mut self.connection, outgoing, traffic);
        }
        self.window.set_flying(outgoing.flying_bytes());
        self.writer.write(&mut self.connection);
        self.transmit(now, port, outlet);
        if is_due
            && self.writer.oldest().is_some()
            && self.has_sent_probes()
            && !self.window.loses_much()
        {
            self.writer.repeat(&mut self.connection, outgoing);
            self.transmit(now, port, outlet);
        }
        // The timer that paces packets needs only this call, and so is not held.
        let held = |at| if at <= now { at + self.hold } else { at };
        let wakes = self.connection.poll_timeout().map(held).into_iter();
        (self.wake, self.has_news) = (wakes.chain(self.proof_due()).min(), false);
    }

    fn has_sent_probes(&mut self) -> bool {
        let probes = self.connection.stats().frame_tx.immediate_ack;
        std::mem::replace(&mut self.probes, probes) < probes
    }

    fn transmit(&mut self, now: Instant, port: &mut Port, outlet: Outlet<'_>) {
        let (segments, buffer) = (port.most_segments, &mut port.buffer);
        buffer.clear();
        while let Some(transmit) = self.connection.poll_transmit(now, segments, buffer) {
            outlet(&transmit, &buffer[..transmit.size]);
            buffer.clear();
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.wake
    }

    /// The peer will not send again what quinn has acknowledged, so all of that is read first.
    pub fn abandon(mut self, port: &mut Port, incoming: &mut Incoming) -> Result<(), Fault> {
        port.forget(self.handle);
        self.reader.read(&mut self.connection, incoming, None)
    }

    /// Tells the peer too, in case TCP no longer reaches it.
    pub fn close(mut self, now: Instant, port: &mut Port, displaced: bool, outlet: Outlet<'_>) {
        if !self.connection.is_handshaking() {
            let code = if displaced { DISPLACED } else { ENDED };
            self.connection.close(now, code.into(), Bytes::new());
            self.transmit(now, port, outlet);
        }
        port.forget(self.handle);
    }
}
