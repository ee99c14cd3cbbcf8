//! What the reader needs of a network, and how it reads the answers.
//!
//! Nothing here waits. Whoever runs a reader steps it again when one of its connections has news.

use std::fmt;
use std::io::{self, Read};

use bytes::Bytes;
use lantern_protocol::feed::Signal;
use lantern_protocol::page::{CONTEXT_BYTES, HEADER_BYTES, WITHOUT_CONTEXT};
use lantern_protocol::{Bucket, CertifiedPage, RelayEntry, RelayId};
use lantern_subscription::crowding::Notice;
use lantern_subscription::{frames, wire};
use serde::Deserialize;

use crate::error::Trouble;

/// Somewhere that pages come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Source {
    Relay(RelayId),
    Cache,
}

/// The pages that a source says it holds: `first` and up to, but not including, `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Head {
    pub first: u64,
    pub next: u64,
}

/// A frame of a feed.
pub(crate) enum Fed {
    Page(CertifiedPage),
    Signal(Signal),
}

/// Sockets, or a simulation of them.
pub trait Network {
    /// Connects to the relay, or to the run's cache. A failure comes out of [`Connection::receive`].
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection>;
}

/// Carries one request and its answer at a time, or subscriptions. Dropping it hangs up.
pub trait Connection {
    /// It may come before the connection is made.
    fn send(&mut self, request: Request<'_>);
    /// The next piece of the answer, or `None` until more has come. An error ends the connection.
    fn receive(&mut self) -> Result<Option<Piece>, Trouble>;
    /// A count that grows with any, even a handshake or part of a TLS record.
    fn signs_of_life(&self) -> u64;
    /// Whether the server has said that it takes no more requests.
    fn is_closing(&self) -> bool {
        false
    }
    /// The `Date` of the answer that has begun: the server's clock, rounded down to a second.
    fn date_ms(&self) -> Option<u64> {
        None
    }
    /// The latest that has come, while a subscription waited for its handshake. It is given once.
    fn take_notice(&mut self) -> Option<Notice> {
        None
    }
    /// Whether it waits for a name or a proxy, which is not the server's fault and has its own limit.
    fn is_excused(&self) -> bool {
        false
    }
    /// It is about to be dropped, and what has not left yet need not be sent.
    fn abandon(&mut self) {}
}

/// As docs/http.md describes them.
#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    Get(&'a str),
    Post(&'a str, &'a [u8]),
    /// Turns the connection into a stream of bytes each way, for the bucket's subscriptions. The answer
    /// is all that the relay sends from then on.
    Subscription(Bucket),
    /// Bytes for such a stream. They may come at any time, even before it is open.
    Frames(&'a [u8]),
}

/// An answer is perhaps a refusal, then any bytes, and then its end.
#[derive(Debug)]
pub enum Piece {
    Refused(Trouble),
    Bytes(Bytes),
    End,
}

impl Request<'_> {
    /// Frames go in TLS records or WebSocket messages of this size, so that a front sees a long one move.
    pub const PIECE_BYTES: usize = 4096;
}

impl Head {
    pub(crate) const MAX_BYTES: usize = 1024;

    pub(crate) fn parse(body: &[u8]) -> Result<Self, Trouble> {
        serde_json::from_slice(body).or(Err(Trouble::Malformed))
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Relay(id) => write!(f, "relay {id}"),
            Self::Cache => f.write_str("the cache"),
        }
    }
}

/// Reads the next of a run of pages. `None` at the end of the run.
pub(crate) fn read_page(
    body: &mut impl Read,
    context: Option<Vec<u8>>,
) -> Result<Option<CertifiedPage>, Trouble> {
    let mut header = [0; HEADER_BYTES];
    if body.read(&mut header[..1])? == 0 {
        return Ok(None);
    }
    let mut filled = 1;
    if let (WITHOUT_CONTEXT, Some(context)) = (header[0], context) {
        header[..CONTEXT_BYTES].copy_from_slice(&context);
        filled += CONTEXT_BYTES;
    }
    body.read_exact(&mut header[filled..])?;
    let mut bytes = vec![0; CertifiedPage::framed_bytes(&header)?];
    bytes[..HEADER_BYTES].copy_from_slice(&header);
    body.read_exact(&mut bytes[HEADER_BYTES..])?;
    Ok(Some(CertifiedPage::decode(bytes.into())?))
}

/// `None` at the end of the feed.
pub(crate) fn read_fed(
    body: &mut &[u8],
    context: impl Fn() -> Option<Vec<u8>>,
) -> Result<Option<Fed>, Trouble> {
    let Some(first) = body.first() else {
        return Ok(None);
    };
    let Some(bytes) = Signal::framed_bytes(*first) else {
        return Ok(read_page(body, context())?.map(Fed::Page));
    };
    let mut frame = vec![0; bytes];
    body.read_exact(&mut frame)?;
    let signal = Signal::decode(&frame).ok_or(Trouble::Malformed)?;
    Ok(Some(Fed::Signal(signal)))
}

/// `None` at the end of the subscription.
pub(crate) fn read_reply(body: &mut &[u8]) -> Result<Option<frames::Reply>, Trouble> {
    if body.is_empty() {
        return Ok(None);
    }
    let bytes = wire::framed_bytes(body).unwrap_or(wire::HEAD_BYTES);
    if bytes > frames::MAX_REPLY_BYTES {
        return Err(Trouble::Malformed);
    }
    let frame = (body.split_off(..bytes)).ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
    let reply = wire::Frame::decode(Bytes::copy_from_slice(frame));
    reply.map(Some).or(Err(Trouble::Malformed))
}
