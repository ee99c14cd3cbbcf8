//! Who an enrolment is for, and what an organizer says of her.

use serde::{Deserialize, Serialize};

/// Stands for one entry of one organizer's roster, for as long as that entry lasts. It is a hash under
/// a key that only her agent has, so it shows nothing but which invitations are for one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PersonId(pub [u8; 8]);

/// What an organizer tells a phone about one of its people. It travels like any other notification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// Fixed when the roster changed, however often the notice is sent. The highest holds.
    pub serial: u64,
}

impl Notice {
    pub(crate) const ALL: [Self; 4] =
        [Self::Enrolled, Self::Removed, Self::Replaced, Self::Renewed];
}

impl Standing {
    pub(crate) const BYTES: usize = 16;

    pub(crate) fn encode(self) -> impl Iterator<Item = u8> {
        self.person.0.into_iter().chain(self.serial.to_be_bytes())
    }

    pub(crate) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (person, rest) = bytes.split_first_chunk()?;
        let (serial, rest) = rest.split_first_chunk()?;
        *bytes = rest;
        Some(Self {
            person: PersonId(*person),
            serial: u64::from_be_bytes(*serial),
        })
    }
}
