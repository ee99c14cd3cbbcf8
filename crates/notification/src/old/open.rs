//! Reads a column: finds a record's segment or a linked one, and checks what vouches for it.

use ed25519_dalek::VerifyingKey;

use crate::holder::Holder;
use crate::layout::Layout;
use crate::old::layout::{SALT_BYTES, record_range, slot_offset};
use crate::old::proof::{self, Pad, Statement};
use crate::old::segment::{Name, Response, Segment, Signed};
use crate::symmetric::{Secret, mask, xor};
use crate::verified::Key;

/// Bounds the proofs that one forged column can have a reader check. The chance that this many
/// false segments come before a true one is under 2⁻⁴⁸ at any width.
const MAX_CANDIDATES: usize = 12;

/// The start of a message that the organizer has vouched for to this member. Only [`record`] makes one.
#[non_exhaustive]
pub(crate) struct Vouched {
    pub pseudonym: Key,
    /// Her place among the segment's records.
    pub index: usize,
    pub fields: Option<Vec<u8>>,
    pub link: Option<Name>,
    pub data: Vec<u8>,
}

/// What a link leads to.
pub(crate) struct Part {
    pub data: Vec<u8>,
    pub next: Option<Name>,
    /// Whether the next is masked under its own name, and not under the same key as this one.
    pub rekeys: bool,
}

/// Opens the record in `slot`, and verifies its proof under `device`, which has prime order.
pub(crate) fn record(
    holder: &Holder,
    device: &VerifyingKey,
    layout: Layout,
    column: &[u8],
    slot: usize,
) -> Option<Vouched> {
    let salt = column.first_chunk()?;
    let pad: Pad = holder.key.derive("record", salt, slot);
    // Taking the name off this record gives `pad` back, so the proof always covers it.
    let name = unmask_record(layout, column, slot, &pad)?;
    let plain = unmask(&name, column)?;
    let own = |offset| match Segment::read(layout, &plain, offset)? {
        Segment::Signed(segment, response) if segment.slots.contains(&slot) => {
            let of_cohort = slot - segment.slots.start < segment.cohorts;
            (of_cohort == holder.position.is_some()).then_some((segment, response))
        }
        _ => None,
    };
    let mut candidates = (slot_offset(slot + 1)..plain.len())
        .filter_map(own)
        .take(MAX_CANDIDATES);
    let (segment, _) = candidates
        .find(|(it, response)| is_proved(device, layout, column, &name, it, *response))?;
    let position = usize::from(holder.position.unwrap_or(0));
    let fields = segment.fields_of(slot).map(|fields| {
        let mut fields = fields.to_vec();
        holder.key.mask_fields(salt, slot, &mut fields);
        fields
    });
    Some(Vouched {
        pseudonym: Key::Encoded {
            device: device.to_bytes(),
            blind: proof::blinds(&pad, salt, position + 1)[position],
        },
        index: slot - segment.slots.start,
        fields,
        link: segment.link,
        data: segment.data,
    })
}

/// The segment named `wanted`, if it starts at `slot` under `key`.
pub(crate) fn part(
    key: &Name,
    wanted: &Name,
    device: &VerifyingKey,
    layout: Layout,
    column: &[u8],
    slot: usize,
) -> Option<Part> {
    match Segment::read(layout, &unmask(key, column)?, slot_offset(slot))? {
        Segment::Tail(tail) => (tail.name() == *wanted).then(|| Part {
            next: tail.linked.then(|| tail.link.clone()),
            data: tail.data,
            rekeys: false,
        }),
        Segment::Signed(segment, response) => {
            let named = key == wanted && !segment.data.is_empty();
            (named && is_proved(device, layout, column, wanted, &segment, response)).then_some(
                Part {
                    data: segment.data,
                    next: segment.link,
                    rekeys: true,
                },
            )
        }
    }
}

fn is_proved(
    device: &VerifyingKey,
    layout: Layout,
    column: &[u8],
    name: &Name,
    segment: &Signed,
    response: Response,
) -> bool {
    let pads = segment
        .slots
        .clone()
        .map(|slot| unmask_record(layout, column, slot, name));
    let found = column.first_chunk().zip(pads.collect::<Option<Vec<_>>>());
    found.is_some_and(|(salt, pads)| {
        Statement {
            salt,
            segment,
            pads: &pads,
        }
        .holds(device, name, response)
    })
}

/// A record is a pad XOR a name, so either gives the other. Where there is no record, they are equal.
pub(crate) fn unmask_record(
    layout: Layout,
    column: &[u8],
    slot: usize,
    with: &Secret<16>,
) -> Option<Secret<16>> {
    let mut other = with.clone();
    xor(&mut other.0, &column[record_range(layout, slot)?]);
    Some(other)
}

pub(crate) fn unmask(key: &Name, column: &[u8]) -> Option<Vec<u8>> {
    let (salt, mut plain) = (column.first_chunk()?, column.to_vec());
    mask(key, salt, &mut plain[SALT_BYTES..]);
    Some(plain)
}
