//! The *rest* of a message that is too long to lie within a reader's look-back.
//!
//! It follows the proof, a piece at the start of each column. The proof covers the hash of the first
//! piece, and each piece but the last begins with that of the next. So a reader stores nothing that a
//! fellow recipient could have made.

use serde::{Deserialize, Serialize};

use super::column::prefix;
use crate::Layout;
use crate::symmetric::hash;

type Hash = [u8; 16];
pub(crate) const LINK_BYTES: usize = size_of::<u16>() + size_of::<Hash>();

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Link {
    /// How many bytes of the message are to come.
    pub bytes: u16,
    next: Hash,
}

impl Link {
    pub fn encode(&self) -> Vec<u8> {
        [&self.bytes.to_be_bytes()[..], &self.next].concat()
    }

    pub fn decode(bytes: &[u8; LINK_BYTES]) -> Self {
        Self {
            bytes: u16::from_be_bytes(prefix(bytes)),
            next: prefix(&bytes[size_of::<u16>()..]),
        }
    }

    /// Moves past the piece that starts this unmasked payload, if it is the next, and returns its text.
    pub fn take<'a>(&mut self, payload: &'a [u8]) -> Option<&'a [u8]> {
        let last = payload.get(..self.bytes.into());
        (piece_hash(last.unwrap_or(payload)) == self.next).then_some(())?;
        let text = last.unwrap_or(&payload[size_of::<Hash>()..]);
        (self.bytes, self.next) = (self.bytes - text.len() as u16, prefix(payload));
        Some(text)
    }
}

/// The link to `rest`, and its pieces.
pub(crate) fn cut(rest: &[u8], layout: Layout) -> (Link, Vec<Vec<u8>>) {
    let (full, last) = rest.split_at(full_pieces(rest.len(), layout) * text_bytes(layout));
    let (mut pieces, mut next) = (vec![last.to_vec()], piece_hash(last));
    for text in full.rchunks(text_bytes(layout)) {
        next = piece_hash(pieces.push_mut([&next, text].concat()));
    }
    pieces.reverse();
    let bytes = rest.len() as u16;
    (Link { bytes, next }, pieces)
}

pub(crate) fn stream_bytes(rest_bytes: usize, layout: Layout) -> usize {
    rest_bytes + full_pieces(rest_bytes, layout) * size_of::<Hash>()
}

/// All but the last.
fn full_pieces(rest_bytes: usize, layout: Layout) -> usize {
    (rest_bytes.saturating_sub(layout.payload_bytes())).div_ceil(text_bytes(layout))
}

fn text_bytes(layout: Layout) -> usize {
    layout.payload_bytes() - size_of::<Hash>()
}

fn piece_hash(piece: &[u8]) -> Hash {
    hash("rest", &[piece])
}
