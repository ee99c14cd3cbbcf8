//! One Schnorr proof of knowledge of the secrets of all of a segment's pseudonyms.
//!
//! This is the batch protocol of Gennaro, Leigh, Sundaram and Yerazunis (2004), made
//! non-interactive with a 128-bit challenge `c`: the response is `r + c x1 + c² x2 + ...`. Each
//! pseudonym is the device key times a blind that its record encodes, so both sides fold the blinds
//! into one scalar. journal/short-records-security.md has the argument.
//!
//! A proof is the response and 16 bytes of hash. Usually those are `c`, and double as the segment's
//! name. In a leading segment they are a hash of the commitment, and half of them double as the salt.

use curve25519_dalek::EdwardsPoint;
use ed25519_dalek::VerifyingKey;
use zeroize::Zeroizing;

use crate::COHORT_MEMBERS;
use crate::old::layout::RECORD_BYTES;
use crate::old::segment::{Commitment, Name, Response, Signed};
use crate::stream::proof::commitment;
use crate::symmetric::{Salt, Secret, hash, mask};

/// A record without the name that it carries. It comes from a day key, the salt and the slot.
pub(crate) type Pad = Secret<RECORD_BYTES>;

const BLIND_BYTES: usize = 32;

/// Everything that a proof is about.
pub(crate) struct Statement<'a> {
    pub salt: &'a Salt,
    pub segment: &'a Signed,
    /// One for each of the segment's slots.
    pub pads: &'a [Pad],
}

impl Statement<'_> {
    /// `device` must have prime order.
    pub fn holds(&self, device: &VerifyingKey, name: &Name, response: Response) -> bool {
        let count = |index| {
            if index < self.segment.cohorts {
                COHORT_MEMBERS
            } else {
                1
            }
        };
        let pads = self.pads.iter().enumerate();
        let blinds =
            Vec::from_iter(pads.flat_map(|(index, pad)| blinds(pad, self.salt, count(index))));
        let commitment = |challenge: &Name| commitment(device, &challenge.0, &blinds, response);
        match self.segment.commitment {
            None => {
                commitment(name).is_some_and(|it| challenge(device, it, &self.bytes()) == *name)
            }
            Some(rest) => {
                let found =
                    commitment(&self.leading_challenge(device)).map(|it| commit(device, it));
                found == Some((*self.salt, rest)) && self.pads.first() == Some(name)
            }
        }
    }

    fn leading_challenge(&self, device: &VerifyingKey) -> Name {
        Secret(hash("leading segment", &[device.as_bytes(), &self.bytes()]))
    }

    /// The body starts with the slots, and says its own length.
    fn bytes(&self) -> Zeroizing<Vec<u8>> {
        let mut bytes = Zeroizing::new([&self.salt[..], &self.segment.body()].concat());
        bytes.extend(self.pads.iter().flat_map(|pad| pad.0));
        bytes
    }
}

/// The first `count` blinds that a record encodes. They are never clamped.
pub(crate) fn blinds(pad: &Pad, salt: &Salt, count: usize) -> Vec<[u8; BLIND_BYTES]> {
    let mut blinds = vec![[0; BLIND_BYTES]; count];
    let key = Secret(hash("blinds", &[&pad.0]));
    mask(&key, salt, blinds.as_flattened_mut());
    blinds
}

fn challenge(device: &VerifyingKey, commitment: EdwardsPoint, statement: &[u8]) -> Name {
    let commitment = commitment.compress();
    Secret(hash(
        "segment",
        &[device.as_bytes(), &commitment.0, statement],
    ))
}

fn commit(device: &VerifyingKey, commitment: EdwardsPoint) -> (Salt, Commitment) {
    let hash: [u8; 16] = hash("commitment", &[device.as_bytes(), &commitment.compress().0]);
    let halves = hash.as_chunks().0;
    (halves[0], halves[1])
}
