//! Messages from a QUIC connection: a stream for each, and parity in datagrams.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId};

use super::assembly::Assembly;
use super::frame::MOST_HEADER_BYTES;
use super::incoming::Incoming;
use super::kinds::{Fault, Traffic};
use super::parity::Part;

#[derive(Default)]
pub struct Reader {
    /// By index, each stream that has begun and not ended.
    streams: BTreeMap<u64, Assembly>,
    /// Those with news.
    unread: BTreeSet<u64>,
    accepted: u64,
    held_bytes: usize,
}

impl Reader {
    pub fn handle_opened(&mut self, connection: &mut Connection) {
        while let Some(stream) = connection.streams().accept(Dir::Uni) {
            self.accepted = stream.index() + 1;
            self.streams.entry(stream.index()).or_default();
            self.unread.insert(stream.index());
        }
    }

    pub fn handle_readable(&mut self, stream: StreamId) {
        self.unread.insert(stream.index());
    }

    /// Parity may come before its stream. It is dropped if there is no room, or no more need.
    pub fn handle_parity(&mut self, datagram: &[u8], incoming: &Incoming, traffic: Traffic) {
        let Ok(part) = postcard::from_bytes::<Part<'_>>(datagram) else {
            return;
        };
        if !incoming.has_room(traffic, self.held_bytes) {
            return;
        }
        if (self.accepted..self.accepted + u64::from(traffic.streams())).contains(&part.stream) {
            self.streams.entry(part.stream).or_default();
        }
        if let Some(assembly) = self.streams.get_mut(&part.stream) {
            self.held_bytes -= assembly.held_bytes();
            assembly.add_part(&part);
            self.held_bytes += assembly.held_bytes();
            self.unread.insert(part.stream);
        }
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
        let Some(assembly) = self.streams.get_mut(&index) else {
            return Ok(None);
        };
        self.held_bytes -= assembly.held_bytes();
        if index < self.accepted {
            let id = StreamId::new(!connection.side(), Dir::Uni, index);
            let mut stream = connection.recv_stream(id);
            let mut chunks = stream.read(false).or(Err(Fault::Malformed))?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(it)) if it.offset + it.bytes.len() as u64 > most_bytes as u64 => {
                        return Err(Fault::TooLong);
                    }
                    Ok(Some(chunk)) => assembly.add_chunk(chunk.offset as usize, &chunk.bytes)?,
                    Ok(None) => {
                        return Ok(self.streams.remove(&index).and_then(|mut it| it.take()));
                    }
                    Err(ReadError::Blocked) => break,
                    Err(ReadError::Reset(_)) => return Err(Fault::Malformed),
                }
            }
        }
        let mended = assembly.take_mended();
        self.held_bytes += assembly.held_bytes();
        Ok(mended)
    }
}
