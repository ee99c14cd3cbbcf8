//! Reads a column: unmasks a group's segments, and checks a record's proof.

use std::ops::Range;

use ed25519_dalek::VerifyingKey;

use super::blinding::Pseudonym;
use super::layout::{LINKED, SALT_BYTES, SEGMENT_SLOTS, record_range, slot_offset, slots, unpack};
use super::part::{GroupKey, Part};
use super::proof::{Proof, Response};
use super::record::{Place, Record};
use crate::old::segment::take;
use crate::pair::DayKey;
use crate::symmetric::mask;

/// A segment as it was found. Anyone with the group key could have written it.
pub(crate) struct Segment {
    records: Range<usize>,
    response: Option<Response>,
    pub part: Part,
}

/// The start of a message that the organizer has vouched for to this member. The fields are
/// private so that [`record`] is the only source of one.
pub(crate) struct Vouched {
    key: GroupKey,
    pseudonym: Pseudonym,
    part: Part,
}

impl Vouched {
    pub fn into_fields(self) -> (GroupKey, Pseudonym, Part) {
        (self.key, self.pseudonym, self.part)
    }
}

/// Opens the record in `slot`, and verifies its proof under `device`, which has prime order.
pub(crate) fn record(
    day_key: &DayKey,
    device: &VerifyingKey,
    column: &[u8],
    slot: usize,
) -> Option<Vouched> {
    let salt = column.first_chunk()?;
    let record = |slot| Record::try_from(&column[record_range(column.len(), slot)?]).ok();
    let place = Place { salt, slot };
    let pseudonym = place.blind(day_key).pseudonym(device);
    let (key, challenge) = place.open(record(slot)?, &pseudonym);
    // Unmasking this member's own record gives `pseudonym` back, so the proof always covers it.
    let unmask = |slot| Some(Place { salt, slot }.mask(record(slot)?, &key, &challenge));
    let vouches = |segment: &Segment| {
        let pseudonyms: Vec<_> = segment.records.clone().map(unmask).collect::<Option<_>>()?;
        let response = segment.response?;
        Some(
            Proof {
                challenge,
                response,
            }
            .holds(&pseudonyms, &segment.part.link(&key)),
        )
    };
    let mut segments = segments(&key, column).into_iter();
    let own = segments.find(|each| each.records.contains(&slot) && vouches(each) == Some(true))?;
    Some(Vouched {
        key,
        pseudonym,
        part: own.part,
    })
}

/// A column's digest under a group key. Each of a large alert's columns is marked, and few have text.
struct Marks {
    plain: Vec<u8>,
}

impl Marks {
    fn new(key: &GroupKey, digest: &[u8], column_bytes: usize) -> Option<Self> {
        let mut plain = digest.get(..slot_offset(slots(column_bytes)))?.to_vec();
        mask(key, digest.first_chunk()?, &mut plain);
        Some(Self { plain })
    }

    /// The slot of each segment's marker, and its pointer.
    fn pointers(&self) -> impl Iterator<Item = (usize, [u8; 2])> {
        let (slots, _) = self.plain[SALT_BYTES..].as_chunks();
        let pairs = slots.windows(SEGMENT_SLOTS).enumerate();
        pairs.filter_map(|(slot, pair)| (pair[0] == [0; 2]).then_some((slot, pair[1])))
    }
}

pub(crate) fn segments(key: &GroupKey, column: &[u8]) -> Vec<Segment> {
    let marks = Marks::new(key, column, column.len());
    let pointers: Vec<_> = marks.iter().flat_map(Marks::pointers).collect();
    let Some(salt) = column.first_chunk().filter(|_| !pointers.is_empty()) else {
        return Vec::new();
    };
    let mut plain = column.to_vec();
    mask(key, salt, &mut plain);
    let read = |(_, pointer): &(usize, [u8; 2])| {
        let (first, offset) = unpack(pointer);
        let (header, mut rest) = plain.get(offset..)?.split_first_chunk()?;
        let (count, length) = unpack(header);
        let response = if count > 0 {
            Some(take(&mut rest)?)
        } else {
            None
        };
        let next = if length & LINKED != 0 {
            Some(take(&mut rest)?)
        } else {
            None
        };
        let data = rest.get(..length & !LINKED)?.to_vec();
        Some(Segment {
            records: first..first + count,
            response,
            part: Part { next, data },
        })
    };
    pointers.iter().filter_map(read).collect()
}
