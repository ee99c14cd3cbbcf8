//! A *segment* is what one alert has in a column. It is masked under its own *name*.
//!
//! A segment with records is named by its proof's challenge, which each record carries, or if it leads
//! its column by its first pad. One without, a *tail*, is named by its hash.
//! So a link to a segment both finds it and vouches for it.
//!
//! ```text
//! marker (2) | header | extra? | length? | link? | fields | data | commitment (8)? | response (32)?
//! ```

use std::ops::Range;

use crate::layout::Layout;
use crate::old::layout::RECORD_BYTES;
use crate::symmetric::{Secret, hash};

/// A record carries a segment's name.
const LINK_BYTES: usize = RECORD_BYTES;
pub(crate) type Name = Secret<LINK_BYTES>;

pub(crate) type Response = [u8; 32];
/// The second half of a hash of a leading segment's commitment. The salt is the first.
pub(crate) type Commitment = [u8; 8];

pub(crate) const MAX_RECORDS: usize = 31;

const COUNT_SHIFT: u32 = 3;
const LINKED: u8 = 4;
const DATA: u8 = 2;
const EXTRA: u8 = 1;

/// A piece of a message that needs no proof, since the link to it is its hash.
#[derive(Clone)]
pub(crate) struct Tail {
    /// The next tail's name. The last has a nonce, so that knowing the text does not give the names.
    pub link: Name,
    pub linked: bool,
    pub data: Vec<u8>,
}

impl Tail {
    pub fn name(&self) -> Name {
        Secret(hash(
            "tail",
            &[&[self.linked.into()], &self.link.0, &self.data],
        ))
    }
}

/// A segment with records, up to its response.
#[derive(Clone)]
pub(crate) struct Signed {
    pub slots: Range<usize>,
    /// This many of the first records are cohorts'.
    pub cohorts: usize,
    pub link: Option<Name>,
    /// For a merged text, the same length for each record, under a key of that record's.
    pub fields: Vec<u8>,
    pub data: Vec<u8>,
    pub commitment: Option<Commitment>,
}

impl Signed {
    pub fn body(&self) -> Vec<u8> {
        let extra = match self.fields.len() / self.slots.len() {
            0 => self.cohorts,
            field_bytes => MAX_RECORDS + field_bytes,
        };
        let mut body = vec![
            0,
            self.slots.start as u8,
            (self.slots.len() as u8) << COUNT_SHIFT,
        ];
        for (flag, value) in [(EXTRA, extra), (DATA, self.data.len())] {
            if value > 0 {
                body[2] |= flag;
                body.push(value as u8);
            }
        }
        if let Some(link) = &self.link {
            body[2] |= LINKED;
            body.extend(link.0);
        }
        let commitment = self.commitment.as_slice().as_flattened();
        [&body[..], &self.fields, &self.data, commitment].concat()
    }

    /// The fields of the record in `slot`, if the text is merged.
    pub fn fields_of(&self, slot: usize) -> Option<&[u8]> {
        let each = self.fields.len() / self.slots.len();
        (each > 0).then(|| &self.fields[(slot - self.slots.start) * each..][..each])
    }
}

/// A segment as it was found. Nothing vouches for it yet.
pub(crate) enum Segment {
    Tail(Tail),
    Signed(Signed, Response),
}

impl Segment {
    /// Reads the segment at `offset` of an unmasked column. Each segment has one encoding.
    pub fn read(layout: Layout, column: &[u8], offset: usize) -> Option<Self> {
        let (&[0, first, header], mut rest) = column.get(offset..)?.split_first_chunk()? else {
            return None;
        };
        let slots = usize::from(first)..usize::from(first) + usize::from(header >> COUNT_SHIFT);
        let records_bytes = layout.records_bytes(slots.end);
        rest = rest.get(..rest.len().checked_sub(records_bytes)?)?;
        let mut optional = |flag: u8| match header & flag {
            0 => Some(0),
            _ => Some(usize::from(*rest.split_off_first()?)).filter(|value| *value > 0),
        };
        let (extra, length, linked) = (optional(EXTRA)?, optional(DATA)?, header & LINKED != 0);
        if slots.is_empty() {
            let (link, data) = (Secret(take(&mut rest)?), rest.get(..length)?.to_vec());
            let plain = first == 0 && extra == 0 && length > 0;
            return plain.then_some(Self::Tail(Tail { link, linked, data }));
        }
        let field_bytes = extra.saturating_sub(MAX_RECORDS);
        let signed = Signed {
            cohorts: Some(if field_bytes > 0 { 0 } else { extra })
                .filter(|it| *it <= slots.len())?,
            link: if linked {
                Some(Secret(take(&mut rest)?))
            } else {
                None
            },
            fields: rest.split_off(..slots.len() * field_bytes)?.to_vec(),
            data: rest.split_off(..length)?.to_vec(),
            commitment: match first == 0 && layout.has_leading_segment() {
                true => Some(take(&mut rest)?),
                false => None,
            },
            slots,
        };
        Some(Self::Signed(signed, take(&mut rest)?))
    }
}

pub(crate) fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
