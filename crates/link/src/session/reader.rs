//! Messages from a QUIC connection: a stream for each.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::frame::MOST_HEADER_BYTES;
use super::incoming::Incoming;
use super::kinds::{Fault, Traffic};

#[derive(Default)]
pub struct Reader {
    /// By index, each stream that has begun and not ended.
    streams: BTreeMap<u64, Vec<u8>>,
    /// Those with news.
    unread: BTreeSet<u64>,
    held_bytes: usize,
}

impl Reader {
    pub fn handle_opened(&mut self, connection: &mut Connection) {
        while let Some(stream) = connection.streams().accept(Dir::Uni) {
            self.streams.entry(stream.index()).or_default();
            self.unread.insert(stream.index());
        }
    }

    pub fn handle_readable(&mut self, stream: StreamId) {
        self.unread.insert(stream.index());
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// What is left unread stays with quinn, whose flow control then holds the sender back. With no
    /// `traffic` to set a limit, it reads all that quinn has acknowledged.
    pub fn read(
        &mut self,
        connection: &mut Connection,
        incoming: &mut Incoming,
        traffic: Option<Traffic>,
    ) -> Result<(), Fault> {
        while traffic.is_none_or(|traffic| incoming.has_room(traffic, self.held_bytes))
            && let Some(index) = self.unread.pop_first()
        {
            let most_bytes = incoming.max_message_bytes + MOST_HEADER_BYTES;
            if let Some(whole) = self.read_stream(connection, index, most_bytes)? {
                let (header, rest) = postcard::take_from_bytes(&whole).or(Err(Fault::Malformed))?;
                incoming.handle_message(header, whole.slice_ref(rest))?;
            }
        }
        Ok(())
    }

    fn read_stream(
        &mut self,
        connection: &mut Connection,
        index: u64,
        most_bytes: usize,
    ) -> Result<Option<Bytes>, Fault> {
        let Some(bytes) = self.streams.get_mut(&index) else {
            return Ok(None);
        };
        let id = StreamId::new(!connection.side(), Dir::Uni, index);
        let mut stream = connection.recv_stream(id);
        let mut chunks = stream.read(true).or(Err(Fault::Malformed))?;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) if bytes.len() + chunk.bytes.len() > most_bytes => {
                    return Err(Fault::TooLong);
                }
                Ok(Some(chunk)) => {
                    self.held_bytes += chunk.bytes.len();
                    bytes.extend_from_slice(&chunk.bytes);
                }
                Ok(None) => {
                    self.held_bytes -= bytes.len();
                    return Ok(self.streams.remove(&index).map(Bytes::from));
                }
                Err(ReadError::Blocked) => return Ok(None),
                Err(ReadError::Reset(_)) => return Err(Fault::Malformed),
            }
        }
    }
}
