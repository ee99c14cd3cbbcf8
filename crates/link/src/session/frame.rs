//! The frames on a link's TCP connection, each of which goes behind a 4-byte length.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use super::kinds::Fault;

/// The most that a frame, or a QUIC stream, adds to its message.
pub const MOST_HEADER_BYTES: usize = 22;

/// The connection id with which a dialler may begin one QUIC handshake.
pub type Ticket = [u8; 16];

/// What goes before a message, on either path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Messages are numbered from 1.
    pub number: u64,
    /// How many messages back is the one that it must follow. 0 if there is none.
    pub back: u64,
    /// It is a frame of a detour.
    pub is_piped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TcpFrame {
    Message(Header, #[serde(skip)] Bytes),
    /// Asks for an answer.
    Echo,
    Answer,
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
