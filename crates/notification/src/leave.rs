//! The code by which a member tells an organizer that she has left.
//!
//! It is a signature by the member's own key, so the thief of an organizer's laptop cannot make
//! one. What it signs is the chain of enrolment on a day to come. That ties it to one enrolment,
//! so it cannot undo a later one, and the organizer can check it after erasing past days' keys or
//! changing her device.
//!
//! Enrolments that end together share one *joint* code, which signs a short name for each. So a leave
//! takes one post, as a join does, and the organizer never has only a part of it.

use std::fmt;

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{MontgomeryPoint, Scalar};
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::Sha512;

use crate::pair::Day;
use crate::symmetric::hash;
use crate::{Error, MemberKey, Pair};

/// How long a code can be checked, from the earliest value of the chain of enrolment that the phone holds.
const VALID_DAYS: u32 = 1000;
/// Stands in a joint code where any other has its day.
const JOINT: Day = Day(0);

/// It need only differ from those of the same phone's other enrolments.
type Name = [u8; 3];
/// The start of a member's X25519 key.
type Phone = [u8; 8];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leave {
    until: Day,
    ends: Ends,
    signature: [[u8; 32]; 2],
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Ends {
    /// With the member's X25519 key as an Edwards point.
    One([u8; 32]),
    Several(Phone, Vec<Name>),
}

impl Leave {
    /// A code with more would not fit in a sealed reply.
    pub const MOST_ENROLMENTS: usize = 11;

    pub fn new(member: &MemberKey, pair: &Pair) -> Self {
        Self::of_all(member, &[pair])
    }

    /// # Panics
    /// If there are more than [`Self::MOST_ENROLMENTS`].
    pub fn of_all(member: &MemberKey, pairs: &[&Pair]) -> Self {
        assert!(pairs.len() <= Self::MOST_ENROLMENTS);
        let key = ExpandedSecretKey {
            scalar: Scalar::from_bytes_mod_order(clamp_integer(member.secret.0)),
            hash_prefix: hash("leave nonce", &[&member.secret.0]),
        };
        let signer = VerifyingKey::from(&key);
        let first = pairs.iter().map(|it| it.enrolment_chain().0).max();
        let until = first.unwrap_or(0).saturating_add(VALID_DAYS);
        let until = Day(until.try_into().unwrap_or(u16::MAX));
        let (signed, ends) = match pairs {
            [pair] => (message(pair, until), Ends::One(signer.to_bytes())),
            _ => {
                let names = Vec::from_iter(pairs.iter().map(|it| name(it, until)));
                let signed = joint_message(&names, until);
                (signed, Ends::Several(phone(&member.public()), names))
            }
        };
        let signature = raw_sign::<Sha512>(&key, &signed, &signer);
        Self {
            until,
            ends,
            signature: [*signature.r_bytes(), *signature.s_bytes()],
        }
    }

    /// How the [`Pair::member`] of the pairs to [`verify`](Self::verify) it with begins.
    pub fn phone(&self) -> Phone {
        match &self.ends {
            Ends::One(signer) => {
                VerifyingKey::from_bytes(signer).map_or([0; 8], |it| phone(&it.to_montgomery().0))
            }
            Ends::Several(phone, _) => *phone,
        }
    }

    pub fn is_joint(&self) -> bool {
        matches!(self.ends, Ends::Several(..))
    }

    /// A quick test of whether codes name this member. It verifies nothing.
    pub fn signed_by(member: &[u8; 32]) -> impl Fn(&Self) -> bool + use<> {
        let (signers, hers) = (signers(member), phone(member));
        move |leave| match leave.ends {
            Ends::One(signer) => signers.contains(&Some(signer)),
            Ends::Several(phone, _) => phone == hers,
        }
    }

    /// Whether the member of `pair` made this code, for that enrolment.
    pub fn verify(&self, pair: &Pair) -> Result<(), Error> {
        let (mut signers, [r, s]) = (signers(pair.member()), self.signature);
        let signed = match &self.ends {
            Ends::One(signer) if signers.contains(&Some(*signer)) => {
                signers = [Some(*signer), None];
                message(pair, self.until)
            }
            Ends::Several(named, names)
                if *named == phone(pair.member()) && names.contains(&name(pair, self.until)) =>
            {
                joint_message(names, self.until)
            }
            _ => return Err(Error::WrongLeave),
        };
        let signature = Signature::from_components(r, s);
        (signers.iter().flatten().flat_map(VerifyingKey::from_bytes))
            .find_map(|it| it.verify_strict(&signed, &signature).ok())
            .ok_or(Error::WrongLeave)
    }
}

impl Serialize for Leave {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match &self.ends {
            Ends::One(signer) => (self.until, (signer, self.signature)).serialize(to),
            Ends::Several(phone, names) => {
                (JOINT, (self.until, phone, names, self.signature)).serialize(to)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Leave {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, Fields)
    }
}

/// The first says what the others are.
struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Leave;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a leave code")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Leave, A::Error> {
        let parts = match fields.next_element()? {
            Some(JOINT) => (fields.next_element::<(_, _, Vec<_>, _)>()?)
                .filter(|it| it.2.len() <= Leave::MOST_ENROLMENTS)
                .map(|(until, phone, names, signed)| (until, Ends::Several(phone, names), signed)),
            Some(until) => {
                (fields.next_element()?).map(|(signer, signed)| (until, Ends::One(signer), signed))
            }
            None => None,
        };
        let (until, ends, signature) = parts.ok_or(A::Error::custom(Error::DamagedCode))?;
        Ok(Leave {
            until,
            ends,
            signature,
        })
    }
}

fn phone(member: &[u8; 32]) -> Phone {
    member.as_chunks().0[0]
}

/// An X25519 key does not say which of two Edwards points it is.
fn signers(member: &[u8; 32]) -> [Option<[u8; 32]>; 2] {
    [0, 1].map(|sign| Some(MontgomeryPoint(*member).to_edwards(sign)?.compress().0))
}

fn name(pair: &Pair, until: Day) -> Name {
    hash("leave name", &[&message(pair, until)])
}

fn joint_message(names: &[Name], until: Day) -> [u8; 32] {
    hash(
        "joint leave",
        &[&until.0.to_be_bytes(), names.as_flattened()],
    )
}

fn message(pair: &Pair, until: Day) -> [u8; 32] {
    hash("leave", &[&pair.chain_on(until).0, &until.0.to_be_bytes()])
}
