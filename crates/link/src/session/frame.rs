//! The frames on a link's TCP connection, each of which goes behind a 4-byte length.

use bytes::{Buf, BufMut, Bytes};
use lantern_protocol::Stretch;
use serde::{Deserialize, Serialize};

use super::kinds::Fault;

/// The most that a frame, or a QUIC stream, adds to its message.
pub const MOST_HEADER_BYTES: usize = 22;

/// The connection id with which a dialler may begin one QUIC handshake.
pub type Ticket = [u8; 16];

/// What goes before a message, on either path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Packed", into = "Packed")]
pub struct Header {
    /// Messages are numbered from 1.
    pub number: u64,
    /// How many messages back is the one that it must follow. 0 if there is none.
    pub back: u64,
    /// It is a frame of a detour.
    pub is_piped: bool,
    /// The sender's own.
    pub stretch: Stretch,
}

/// The last two share a byte.
type Packed = (u64, u64, u8);

impl From<Packed> for Header {
    fn from((number, back, flags): Packed) -> Self {
        Self {
            number,
            back,
            is_piped: flags & 1 == 1,
            stretch: (flags >> 1).into(),
        }
    }
}

impl From<Header> for Packed {
    fn from(it: Header) -> Self {
        let flags = u8::from(it.stretch) << 1 | u8::from(it.is_piped);
        (it.number, it.back, flags)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TcpFrame {
    Message(Header, #[serde(skip)] Bytes),
    /// Asks for an answer.
    Echo,
    /// With the sender's own stretch.
    Answer(Stretch),
    /// The last frame of a link that a newer one with the same key has replaced.
    Displaced,
    Ticket(Ticket),
    /// The sender has dropped its QUIC connection, or given up making one.
    Abandon,
}

/// Encodes a message once, for any number of links.
pub fn encode(message: &impl Serialize) -> Bytes {
    let encoded = postcard::to_stdvec(message).expect("messages have sized parts");
    encoded.into()
}

impl TcpFrame {
    pub fn parse(frame: Bytes) -> Result<Self, Fault> {
        match postcard::take_from_bytes(&frame) {
            Ok((Self::Message(header, _), rest)) => {
                Ok(Self::Message(header, frame.slice_ref(rest)))
            }
            Ok((other, [])) => Ok(other),
            _ => Err(Fault::Malformed),
        }
    }

    /// With its length.
    pub fn encode(self) -> impl Buf + Send {
        let mut head = postcard::to_extend(&self, vec![0; 4]).expect("frames have sized parts");
        let message = match self {
            Self::Message(_, message) => message,
            _ => Bytes::new(),
        };
        let length = head.len() - 4 + message.len();
        head.as_mut_slice().put_u32(length as u32);
        Bytes::from(head).chain(message)
    }
}
