//! The frames on a link's stream, each of which goes behind a 4-byte length.

use bytes::{Buf, BufMut, Bytes};

use super::Fault;
use super::packet::Header;

/// The most that a frame adds to its message.
pub const STREAM_HEADER_BYTES: usize = 9;

const MESSAGE: u8 = 0;
const KNOCK: u8 = 1;
const ANSWER: u8 = 2;
const DISPLACED: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StreamFrame {
    Message(Header, Bytes),
    /// Asks for an answer.
    Knock,
    Answer,
    /// The last frame of a link that a newer one with the same key has replaced.
    Displaced,
}

impl StreamFrame {
    pub fn parse(mut frame: Bytes) -> Result<Self, Fault> {
        match frame.try_get_u8() {
            Ok(MESSAGE) if frame.len() >= STREAM_HEADER_BYTES - 1 => {
                let (id, after, length) = (frame.get_u32(), frame.get_u32(), frame.len() as u32);
                Ok(Self::Message(Header { id, after, length }, frame))
            }
            Ok(KNOCK) => Ok(Self::Knock),
            Ok(ANSWER) => Ok(Self::Answer),
            Ok(DISPLACED) => Ok(Self::Displaced),
            _ => Err(Fault::Malformed),
        }
    }

    /// With its length.
    pub fn encode(self) -> impl Buf + Send {
        let (kind, numbers, message) = match self {
            Self::Message(header, message) => (MESSAGE, vec![header.id, header.after], message),
            Self::Knock => (KNOCK, Vec::new(), Bytes::new()),
            Self::Answer => (ANSWER, Vec::new(), Bytes::new()),
            Self::Displaced => (DISPLACED, Vec::new(), Bytes::new()),
        };
        let mut head = Vec::new();
        head.put_u32((1 + 4 * numbers.len() + message.len()) as u32);
        head.put_u8(kind);
        numbers.into_iter().for_each(|number| head.put_u32(number));
        Bytes::from(head).chain(message)
    }
}
