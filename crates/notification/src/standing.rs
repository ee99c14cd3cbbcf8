//! Who an enrolment is for, and what an organizer says of her.

use serde::{Deserialize, Serialize};

use crate::mark::MarkKey;

const SERIAL_PART_BYTES: usize = 6;

/// Stands for one entry of one organizer's roster, for as long as that entry lasts. It is a hash under
/// a key that only her agent has, so it shows nothing but which invitations are for one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PersonId(pub [u8; 8]);

/// What an organizer tells a phone about one of its people. It travels like any other notification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Notice {
    /// Her alerts go to the pair that carries this notice. The text is her name.
    Enrolled = 1,
    /// She was removed, opted out or had this phone cut off.
    Removed = 2,
    /// Another phone took this one's place.
    Replaced = 3,
    /// She enrolled again on this phone, and her alerts go to that newer pair.
    Renewed = 4,
}

/// Whom a notice is about, and its place among hers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub person: PersonId,
    pub serial: Serial,
    /// "Enrolled" has it, in case a restore forgets this enrolment.
    pub mark_key: Option<MarkKey>,
}

/// The highest holds. Only a change of her entry or a restore raises it, however often a notice is sent.
///
/// Each part is a time, or one more than before if that is higher. A store that goes back forgets
/// what it has given out, so either part alone can put its next notice above those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    /// Zero until the agent's first restore.
    pub restored_ms: u64,
    pub changed_ms: u64,
}

impl Notice {
    pub(crate) const ALL: [Self; 4] =
        [Self::Enrolled, Self::Removed, Self::Replaced, Self::Renewed];
}

impl Standing {
    pub(crate) const MAX_BYTES: usize = 8 + 2 * SERIAL_PART_BYTES + size_of::<MarkKey>();

    pub(crate) fn encode(self) -> impl Iterator<Item = u8> {
        let part = |ms: u64| ms.to_be_bytes().into_iter().skip(8 - SERIAL_PART_BYTES);
        let parts = [self.serial.restored_ms, self.serial.changed_ms];
        (self.person.0.into_iter())
            .chain(parts.into_iter().flat_map(part))
            .chain(self.mark_key.into_iter().flat_map(|it| it.0))
    }

    pub(crate) fn take(bytes: &mut &[u8], has_mark_key: bool) -> Option<Self> {
        let person = PersonId(*bytes.split_off(..8)?.first_chunk()?);
        let mut part = || {
            let mut whole = [0; 8];
            whole[8 - SERIAL_PART_BYTES..].copy_from_slice(bytes.split_off(..SERIAL_PART_BYTES)?);
            Some(u64::from_be_bytes(whole))
        };
        let serial = Serial {
            restored_ms: part()?,
            changed_ms: part()?,
        };
        let mark_key = match has_mark_key {
            true => Some(MarkKey(
                *bytes.split_off(..size_of::<MarkKey>())?.first_chunk()?,
            )),
            false => None,
        };
        Some(Self {
            person,
            serial,
            mark_key,
        })
    }
}
