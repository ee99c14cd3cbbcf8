//! A *placed* page has a fixed owner for each column, and says which columns did not come.
//!
//! Its head follows from its header and one short hash, which is all that a light reader is sent.

use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Directory, Hash, Header, OrganizerId, Page, SignedDirectory};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    /// The first column's place in the rota's cycle. It is 0 at the light pace.
    pub turn: u32,
    /// A bit for each column, from the least significant. An absent column's bytes are zeros.
    pub absent: Bytes,
}

/// Covers a page's places and columns. The head of the page before salts it, so a collision would
/// take 2^80 hashes between one page and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyHash(pub [u8; 20]);

impl Places {
    /// From each column's mark, in order.
    pub fn new(turn: u32, absent: impl IntoIterator<Item = bool>) -> Self {
        let byte = |marks: &[bool]| marks.iter().rfold(0, |byte, it| byte << 1 | u8::from(*it));
        let absent = Vec::from_iter(absent).chunks(8).map(byte).collect();
        Self { turn, absent }
    }

    pub fn is_absent(&self, column: usize) -> bool {
        (self.absent.get(column / 8)).is_none_or(|byte| byte >> (column % 8) & 1 == 1)
    }

    /// What they add to a page of so many columns.
    pub fn wire_bytes(columns: usize) -> usize {
        4 + columns.div_ceil(8)
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        out.put_u32(self.turn);
        out.put_slice(&self.absent);
    }

    /// `bytes` has the length that [`Self::wire_bytes`] gives.
    pub(crate) fn decode(mut bytes: Bytes) -> Self {
        Self {
            turn: bytes.get_u32(),
            absent: bytes,
        }
    }
}

impl Page {
    /// `None` unless the page is placed.
    pub fn body_hash(&self) -> Option<BodyHash> {
        let places = self.places.as_ref()?;
        let hash = Hash::of(&[
            b"lantern body\0",
            &self.header.previous.0,
            &places.turn.to_be_bytes(),
            &places.absent,
            &self.body,
        ]);
        Some(BodyHash(hash.start()))
    }
}

impl Header {
    /// The head of the placed page with this header. `directory` is the version that it names.
    pub fn placed_head(&self, directory: &Directory, columns: usize, body: &BodyHash) -> Hash {
        Hash::of(&[
            b"lantern placed page\0",
            &directory.federation.0,
            &self.encode(directory.settings.column_bytes, columns),
            &body.0,
        ])
    }
}

impl SignedDirectory {
    /// Whose a column is, in a page that starts at `turn`. No page holds more than one cycle.
    pub fn owner(&self, turn: u32, column: usize) -> Option<OrganizerId> {
        if let Some(layout) = &self.layout {
            return layout.owner(column.try_into().ok()?);
        }
        let turns = self.turns();
        (column < turns.len())
            .then(|| self.organizers[turns[(turn as usize + column) % turns.len()]].id)
    }
}
