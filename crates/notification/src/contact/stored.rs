//! What a contact keeps across a restart, and how that is stored, for postcard, whose bytes do not describe themselves.
//!
//! Releases up to 0.2.0 stored the pair and a list of waiting records in format 1. That list's length
//! was never above [`MAX_PENDING`], so a larger number in its place names a later form.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::cohort::HeldKeys;
use crate::old;
use crate::old::pending::MAX_PENDING;
use crate::pair::Pair;
use crate::stream::read::Reader;

const WITH_COHORTS: usize = MAX_PENDING + 1;
const WITH_BUNDLES: usize = MAX_PENDING + 2;
const WITH_STREAM: usize = MAX_PENDING + 3;

#[derive(Clone)]
pub(crate) struct Stored {
    pub pair: Pair,
    pub cohorts: HeldKeys,
    /// Its records that were opened are stored apart.
    pub old: old::Reader,
    pub stream: Reader,
}

impl Stored {
    pub fn new(pair: Pair) -> Self {
        Self {
            pair,
            cohorts: HeldKeys::default(),
            old: old::Reader::default(),
            stream: Reader::default(),
        }
    }
}

impl Serialize for Stored {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (
            &self.pair,
            WITH_STREAM,
            &self.old.long.0,
            &self.old.pending,
            &self.cohorts,
            &self.old.unvouched,
            &self.stream,
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Stored {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2 + MAX_PENDING, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Stored;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a contact")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Stored, A::Error> {
        let mut contact = Stored::new(next(&mut fields)?);
        match next(&mut fields)? {
            count @ ..=MAX_PENDING => {
                for _ in 0..count {
                    contact.old.long.0.push(next(&mut fields)?);
                }
            }
            form @ (WITH_COHORTS | WITH_BUNDLES | WITH_STREAM) => {
                contact.old.long.0 = next(&mut fields)?;
                contact.old.pending = next(&mut fields)?;
                contact.cohorts = next(&mut fields)?;
                if form >= WITH_BUNDLES {
                    contact.old.unvouched = next(&mut fields)?;
                }
                if form >= WITH_STREAM {
                    contact.stream = next(&mut fields)?;
                }
            }
            _ => return Err(A::Error::custom("a later release stored this contact")),
        }
        Ok(contact)
    }
}

pub(crate) fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields
        .next_element()?
        .ok_or_else(|| A::Error::custom("a stored value ends early"))
}
