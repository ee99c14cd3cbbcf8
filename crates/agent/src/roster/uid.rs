//! A person's own identity, which outlasts a change of her id and never passes to its next holder.

use std::fmt;

use lantern_notification::PersonId;

use crate::store::Store;

const PREFIX: &str = "uid:";

/// Written as `uid:` and 16 hex digits, and taken wherever an id is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Uid {
    pub number: u32,
    /// Random, because a restored roster gives out again the numbers from after its backup.
    pub salt: u32,
}

impl Uid {
    /// The two parts of `UID@VERSION`, which names a person only while she is as she was read.
    pub fn with_version(text: &str) -> Option<(&str, &str)> {
        (text.split_once('@')).filter(|(uid, _)| Self::parse(uid).is_some())
    }

    /// By which a phone knows her. It is keyed, so it does not show her place in the roster.
    pub fn for_phones(self, store: &Store) -> PersonId {
        PersonId(
            store
                .tag("person", self.to_string().as_bytes())
                .as_chunks()
                .0[0],
        )
    }

    pub fn parse(text: &str) -> Option<Self> {
        let digits = text.strip_prefix(PREFIX).filter(|it| it.len() == 16)?;
        let value = u64::from_str_radix(digits, 16).ok()?;
        Some(Self {
            number: (value >> 32) as u32,
            salt: value as u32,
        })
    }
}

impl fmt::Display for Uid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{:08x}{:08x}", self.number, self.salt)
    }
}
