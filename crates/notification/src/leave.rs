//! The code by which a member tells an organizer that she has left.
//!
//! It is a signature by the member's own key, so the thief of an organizer's laptop cannot make
//! one. What it signs is the chain of enrolment on a day to come. That ties it to one enrolment,
//! so it cannot undo a later one, and the organizer can check it after erasing past days' keys or
//! changing her device.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{MontgomeryPoint, Scalar};
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};
use sha2::Sha512;

use crate::pair::Day;
use crate::symmetric::hash;
use crate::{Error, MemberKey, Pair};

/// How long a code can be checked, from the earliest value of the chain of enrolment that the phone holds.
const VALID_DAYS: u32 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leave {
    until: Day,
    /// The member's X25519 key as an Edwards point.
    signer: [u8; 32],
    signature: [[u8; 32]; 2],
}

impl Leave {
    pub fn new(member: &MemberKey, pair: &Pair) -> Self {
        let key = ExpandedSecretKey {
            scalar: Scalar::from_bytes_mod_order(clamp_integer(member.secret.0)),
            hash_prefix: hash("leave nonce", &[&member.secret.0]),
        };
        let signer = VerifyingKey::from(&key);
        let until = pair.enrolment_chain().0.saturating_add(VALID_DAYS);
        let until = Day(until.try_into().unwrap_or(u16::MAX));
        let signature = raw_sign::<Sha512>(&key, &message(pair, until), &signer);
        Self {
            until,
            signer: signer.to_bytes(),
            signature: [*signature.r_bytes(), *signature.s_bytes()],
        }
    }

    /// The [`Pair::member`] of the pairs to [`verify`](Self::verify) it with.
    pub fn member(&self) -> [u8; 32] {
        VerifyingKey::from_bytes(&self.signer).map_or([0; 32], |it| it.to_montgomery().0)
    }

    /// A quick test of whether codes name this member. It verifies nothing.
    pub fn signed_by(member: &[u8; 32]) -> impl Fn(&Self) -> bool + use<> {
        let signer = |sign| Some(MontgomeryPoint(*member).to_edwards(sign)?.compress().0);
        let signers = [0, 1].map(signer);
        move |leave| signers.contains(&Some(leave.signer))
    }

    /// Whether the member of `pair` made this code, for that enrolment.
    pub fn verify(&self, pair: &Pair) -> Result<(), Error> {
        let [r, s] = self.signature;
        let signed = |signer: VerifyingKey| {
            let signature = Signature::from_components(r, s);
            signer.verify_strict(&message(pair, self.until), &signature)
        };
        let is_hers = self.member() == *pair.member();
        match is_hers && (VerifyingKey::from_bytes(&self.signer).and_then(signed)).is_ok() {
            true => Ok(()),
            false => Err(Error::WrongLeave),
        }
    }
}

fn message(pair: &Pair, until: Day) -> [u8; 32] {
    hash("leave", &[&pair.chain_on(until).0, &until.0.to_be_bytes()])
}
