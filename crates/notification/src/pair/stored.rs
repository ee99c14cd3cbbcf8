//! How a pair is stored, for postcard, whose bytes do not describe themselves.
//!
//! A pair with no reserve is stored as releases up to 0.5.0 stored every pair. One with a reserve has
//! [`WITH_RESERVE`] added to its day, and the reserve at its end.

use std::fmt;

use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Day, Pair, Ratchet};
use crate::contact::stored::next;

/// More than any day.
const WITH_RESERVE: u32 = 1 << u16::BITS;

impl Serialize for Pair {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Ratchet {
            day,
            chain,
            binding,
        } = &self.ratchet;
        let day = u32::from(day.0) + WITH_RESERVE * u32::from(self.reserve.is_some());
        let mut fields = serializer.serialize_tuple(1 + self.reserve.iter().len())?;
        fields.serialize_element(&(self.member, self.device, day, chain, binding))?;
        (self.reserve.iter()).try_for_each(|it| fields.serialize_element(it))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Pair {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Pair;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a pair")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Pair, A::Error> {
        let (member, device, day, chain, binding): (_, _, u32, _, _) = next(&mut fields)?;
        Ok(Pair {
            member,
            device,
            reserve: (day >= WITH_RESERVE)
                .then(|| next(&mut fields))
                .transpose()?,
            ratchet: Ratchet {
                day: Day(day as u16),
                chain,
                binding,
            },
        })
    }
}
