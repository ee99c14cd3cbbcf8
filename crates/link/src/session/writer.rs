//! Messages onto a QUIC connection: a stream for each.

use std::collections::BTreeMap;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, StreamId};

use super::frame::{Header, encode};
use super::kinds::{MAX_DATAGRAM_BYTES, Traffic};
use super::outgoing::{Outgoing, Rank};

/// No message has this number, so the peer takes a trial for one that it has had.
pub const TRIAL: u64 = 0;
/// With half of all packets lost, these and the peer's all arrive once in 250 trials.
const TRIAL_BYTES: usize = 4 * (MAX_DATAGRAM_BYTES - 64);
/// A timeout repeats this many messages at most, and none that is longer than a few packets.
const MOST_REPEATED: usize = 2;
const MOST_REPEATED_BYTES: usize = 4 * MAX_DATAGRAM_BYTES;

#[derive(Default)]
pub struct Writer {
    /// By index, each stream that the peer has not acknowledged whole.
    flying: BTreeMap<u64, Flying>,
    /// What flow control has held back, in the order in which it should go.
    unwritten: BTreeMap<(Rank, StreamId), [Bytes; 2]>,
}

struct Flying {
    number: u64,
    /// Whether a timeout should send the message again.
    may_repeat: bool,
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

    /// Opens a stream for each message that may go.
    pub fn begin(
        &mut self,
        connection: &mut Connection,
        outgoing: &mut Outgoing,
        traffic: Traffic,
    ) {
        while let Some((stream, message)) =
            outgoing.take_next(traffic, || connection.streams().open(Dir::Uni))
        {
            let (rank, bytes) = (message.rank, message.bytes.clone());
            let priority = priority(rank, stream);
            connection.send_stream(stream).set_priority(priority).ok();
            let may_repeat = rank == Rank::default() && bytes.len() <= MOST_REPEATED_BYTES;
            self.enqueue((rank, stream), (message.header, bytes), may_repeat);
        }
    }

    fn enqueue(
        &mut self,
        place: (Rank, StreamId),
        (header, bytes): (Header, Bytes),
        may_repeat: bool,
    ) {
        let number = header.number;
        (self.flying).insert(place.1.index(), Flying { number, may_repeat });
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

    /// At a timeout quinn only asks what has arrived, so a lost tail would cost two more trips, and an
    /// offer might miss its turn. A second copy takes one, and the peer delivers only the first.
    pub fn repeat(&mut self, connection: &mut Connection, outgoing: &Outgoing) {
        let unrepeated = self.flying.values_mut().filter(|it| it.may_repeat);
        for flying in unrepeated.take(MOST_REPEATED) {
            flying.may_repeat = false;
            if let Some(message) = outgoing.message(flying.number)
                && let Some(stream) = connection.streams().open(Dir::Uni)
            {
                let chunks = [encode(&message.header), message.bytes.clone()];
                self.unwritten.insert((message.rank, stream), chunks);
            }
        }
        self.write(connection);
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
