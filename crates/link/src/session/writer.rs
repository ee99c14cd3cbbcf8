//! Messages onto a QUIC connection: a stream for each, and parity in datagrams.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId};

use super::frame::{Header, encode};
use super::kinds::{MAX_DATAGRAM_BYTES, Traffic};
use super::outgoing::{Message, Outgoing, Rank};
use super::parity::{self, Part};

/// No message has this number, so the peer takes a trial for one that it has had.
pub const TRIAL: u64 = 0;
/// With half of all packets lost, these and the peer's all arrive once in 250 trials.
const TRIAL_BYTES: usize = 4 * (MAX_DATAGRAM_BYTES - 64);
/// A timeout sends parity for this many streams at most.
const MOST_PROBED: usize = 2;

#[derive(Default)]
pub struct Writer {
    /// By index, each stream that the peer has not acknowledged whole.
    flying: BTreeMap<u64, Flying>,
    /// What flow control has held back, in the order in which it should go.
    unwritten: BTreeMap<(Rank, StreamId), [Bytes; 2]>,
}

struct Flying {
    number: u64,
    /// Whether a timeout should send parity for its last block.
    may_probe: bool,
}

impl Writer {
    /// The oldest stream that the peer has not acknowledged.
    pub fn oldest(&self) -> Option<u64> {
        self.flying.keys().next().copied()
    }

    pub fn begin_trial(&mut self, connection: &mut Connection) {
        if let Some(stream) = connection.streams().open(Dir::Uni) {
            let (rank, padding) = (Rank::default(), vec![0; TRIAL_BYTES].into());
            let header = Header {
                number: TRIAL,
                ..Header::default()
            };
            self.enqueue((rank, stream), (header, padding), false);
        }
    }

    /// Opens a stream for each message that may go. True if it queued parity, which should be sent
    /// before `write`, so that it shares no packet with what it protects.
    pub fn begin(
        &mut self,
        connection: &mut Connection,
        outgoing: &mut Outgoing,
        traffic: Traffic,
        with_parity: bool,
    ) -> bool {
        let mut has_parity = false;
        while let Some((stream, message)) =
            outgoing.take_next(traffic, || connection.streams().open(Dir::Uni))
        {
            let Message {
                header,
                bytes,
                rank,
                ..
            } = message;
            let priority = priority(*rank, stream);
            connection.send_stream(stream).set_priority(priority).ok();
            let with_parity = with_parity && !message.is_early;
            if with_parity && !rank.is_bulk {
                send_parity(connection, stream.index(), message, false);
                has_parity = true;
            }
            let may_probe = !with_parity && *rank == Rank::default();
            self.enqueue((*rank, stream), (*header, bytes.clone()), may_probe);
        }
        has_parity
    }

    fn enqueue(
        &mut self,
        place: (Rank, StreamId),
        (header, bytes): (Header, Bytes),
        may_probe: bool,
    ) {
        let number = header.number;
        (self.flying).insert(place.1.index(), Flying { number, may_probe });
        self.unwritten.insert(place, [encode(&header), bytes]);
    }

    pub fn write(&mut self, connection: &mut Connection) {
        if self.unwritten.is_empty() {
            return;
        }
        self.unwritten.retain(|(_, id), chunks| {
            let mut stream = connection.send_stream(*id);
            stream.write_chunks(chunks).ok();
            let is_written = chunks.iter().all(Bytes::is_empty);
            !(is_written && stream.finish().is_ok())
        });
    }

    /// At a timeout quinn only asks what has arrived, so a lost tail would cost two more trips. Parity
    /// mends it in one, whichever packet it was.
    pub fn probe(&mut self, connection: &mut Connection, outgoing: &Outgoing) {
        let unprobed = self.flying.iter_mut().filter(|(_, it)| it.may_probe);
        for (index, flying) in unprobed.take(MOST_PROBED) {
            flying.may_probe = false;
            if let Some(message) = outgoing.message(flying.number) {
                send_parity(connection, *index, message, true);
            }
        }
    }

    /// The number of the stream's message.
    pub fn handle_finished(&mut self, stream: StreamId) -> Option<u64> {
        Some(self.flying.remove(&stream.index())?.number)
    }
}

/// Older streams go first within a rank. Among equals, quinn would put a lost packet last.
fn priority(rank: Rank, stream: StreamId) -> i32 {
    let rank = 4 * i32::from(rank.is_bulk) + i32::from(rank.class);
    -(rank << 28 | (stream.index() % (1 << 28)) as i32)
}

fn send_parity(connection: &mut Connection, stream: u64, message: &Message, last_only: bool) {
    let whole = [&encode(&message.header)[..], &message.bytes].concat();
    for (number, bytes) in parity::parts(&whole, if last_only { whole.len() - 1 } else { 0 }) {
        let part = Part {
            stream,
            length: whole.len() as u32,
            number,
            bytes: &bytes,
        };
        // The stream arrives without it, so a full queue may drop it.
        connection.datagrams().send(encode(&part), true).ok();
    }
}
