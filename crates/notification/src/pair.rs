//! The secret that one member shares with one organizer.
//!
//! It has two halves. The *chain* comes from enrolment and is hashed forward once a day, so a
//! stolen copy opens nothing from earlier days. The *binding* is X25519 of the member's key and
//! the organizer's current device key, so whoever steals a device, chain and all, is shut out as
//! soon as the directory names a new one.

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::member::agree;
use crate::symmetric::{Salt, Secret, hash, mask};
use crate::{Error, MemberKey};

/// Chains step at midnight UTC.
pub const RATCHET_MS: u64 = 24 * 60 * 60 * 1000;

/// Days since 1970. Sixteen bits bound the work that a hostile time can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Day(pub u16);

impl Day {
    pub fn at(time_ms: u64) -> Self {
        Self(u16::try_from(time_ms / RATCHET_MS).unwrap_or(u16::MAX))
    }

    /// The last day on which a reader still waits for the text of a record from this one.
    pub fn last_of_wait(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Chains start a day early, so that a fast clock at enrolment costs nothing.
    pub fn of_enrolment(now_ms: u64) -> Self {
        Self::at(now_ms.saturating_sub(RATCHET_MS))
    }
}

/// All that sealing or opening needs of a pair.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ratchet {
    pub day: Day,
    chain: Secret<32>,
    binding: Secret<32>,
}

impl Ratchet {
    fn advance(&mut self, day: Day) {
        while self.day < day {
            self.chain = Secret(hash("ratchet", &[&self.chain.0]));
            self.day.0 += 1;
        }
    }

    /// The key of `day`, or of the earliest day still held if that is later.
    pub fn key(&self, day: Day) -> DayKey {
        let mut ahead = self.clone();
        ahead.advance(day);
        DayKey(Secret(hash("day", &[&ahead.chain.0, &ahead.binding.0])))
    }
}

/// A pair's or a cohort's key for the pages of one day, or a bundle's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DayKey(pub Secret<32>);

impl DayKey {
    pub fn tag_key(&self) -> Secret<16> {
        Secret(hash("tags", &[&self.0.0]))
    }

    /// A secret for one record.
    pub fn derive<const N: usize>(&self, label: &str, salt: &Salt, slot: usize) -> Secret<N> {
        Secret(hash(label, &[&self.0.0, salt, &[slot as u8]]))
    }

    /// Encrypts or decrypts the fields of one record.
    pub fn mask_fields(&self, salt: &Salt, slot: usize, fields: &mut [u8]) {
        mask(&self.derive("fields", salt, slot), salt, fields);
    }
}

/// The outcome of enrolment. The member and the organizer hold equal values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pair {
    member: [u8; 32],
    /// The device that the ratchet's binding was computed for.
    device: [u8; 32],
    pub(crate) ratchet: Ratchet,
}

impl Pair {
    /// A pair that is bound to no device yet.
    pub(crate) fn new(member: [u8; 32], day: Day, chain: Secret<32>) -> Self {
        let binding = Secret([0; 32]);
        Self {
            member,
            device: [0; 32],
            ratchet: Ratchet {
                day,
                chain,
                binding,
            },
        }
    }

    /// Makes a pair without curve operations, for a simulator that plays both sides. Both must
    /// pass the same arguments. The secret stands in for the binding until the device changes.
    pub fn from_shared_secret(
        secret: &[u8; 32],
        member: [u8; 32],
        device: &VerifyingKey,
        now_ms: u64,
    ) -> Self {
        let chain = Secret(hash("shared secret", &[secret, &member]));
        let mut pair = Self::new(member, Day::of_enrolment(now_ms), chain);
        pair.device = device.to_bytes();
        pair
    }

    /// The member's public key.
    pub fn member(&self) -> &[u8; 32] {
        &self.member
    }

    /// The start of the earliest day whose key is held.
    pub fn first_day_ms(&self) -> u64 {
        u64::from(self.ratchet.day.0) * RATCHET_MS
    }

    /// Whether [`Self::forget_before`] would erase anything.
    pub fn has_keys_before(&self, time_ms: u64) -> bool {
        self.ratchet.day < Day::at(time_ms)
    }

    /// Irreversibly erases the keys of the days before the one that holds `time_ms`.
    ///
    /// Pass no later a time than a [`LogTime`](crate::LogTime) gives. A clock that ran ahead would
    /// erase keys that are still needed.
    pub fn forget_before(&mut self, time_ms: u64) {
        self.ratchet.advance(Day::at(time_ms));
    }

    /// Moves the organizer's copy to `device`, if it is not there yet.
    ///
    /// A packer does this for its own copies. Storing the result saves it one X25519 a recipient.
    pub fn bind_as_organizer(&mut self, device: &SigningKey) -> Result<(), Error> {
        let public = device.verifying_key().to_bytes();
        if self.device != public {
            self.ratchet.binding = agree(&Secret(device.to_scalar_bytes()), &self.member)?;
            self.device = public;
        }
        Ok(())
    }

    /// The chain of `day`, or of the earliest day still held if that is later.
    pub(crate) fn chain_on(&self, day: Day) -> Secret<32> {
        let mut ahead = self.ratchet.clone();
        ahead.advance(day);
        ahead.chain
    }

    pub(crate) fn is_bound_to(&self, device: &VerifyingKey) -> bool {
        self.device == *device.as_bytes()
    }

    /// Moves the member's copy to `device`, which must be a point of prime order.
    pub(crate) fn bind_as_member(
        &mut self,
        member: &MemberKey,
        device: &VerifyingKey,
    ) -> Result<(), Error> {
        if device.is_weak() || !device.to_edwards().is_torsion_free() {
            return Err(Error::WeakKey);
        }
        self.ratchet.binding = agree(&member.secret, &device.to_montgomery().0)?;
        self.device = device.to_bytes();
        Ok(())
    }
}
