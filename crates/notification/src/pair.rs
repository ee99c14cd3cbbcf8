//! The secret that one member shares with one organizer.
//!
//! It has two halves. The *chain* comes from enrolment and is hashed forward once a day, so a
//! stolen copy opens nothing from earlier days. The *binding* is X25519 of the member's key and
//! the organizer's current device key, so whoever steals a device, chain and all, is shut out as
//! soon as the directory names a new one.
//!
//! Each [`Era`] has a chain of its own. They start from successive values of the chain of enrolment,
//! which is kept in *reserve* and steps only with the era.

mod stored;

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::era::{Era, HORIZON_DAYS};
use crate::member::agree;
use crate::symmetric::{Salt, Secret, hash, mask};
use crate::{Error, MemberKey};

/// Chains step at midnight UTC.
pub const RATCHET_MS: u64 = 24 * 60 * 60 * 1000;

/// A retired pair is this many steps past any value that gave a key.
const RETIRED_STEPS: u16 = 60;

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
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ratchet {
    pub day: Day,
    chain: Secret<32>,
    binding: Secret<32>,
}

impl Ratchet {
    fn advance(&mut self, day: Day) {
        self.chain = stepped(&self.chain, day.0.saturating_sub(self.day.0).into());
        self.day = self.day.max(day);
    }

    /// The key of `day`, or of the earliest day still held if that is later.
    pub fn key(&self, day: Day) -> DayKey {
        let mut ahead = self.clone();
        ahead.advance(day);
        DayKey(Secret(hash("day", &[&ahead.chain.0, &ahead.binding.0])))
    }
}

fn stepped(chain: &Secret<32>, steps: u32) -> Secret<32> {
    (0..steps).fold(chain.clone(), |chain, _| {
        Secret(hash("ratchet", &[&chain.0]))
    })
}

/// What later eras' chains start from. It opens no page of this era or an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Reserve {
    /// The day whose value in the chain of enrolment gives the first era.
    base: Day,
    era: u32,
    /// The value that is `era` days later.
    chain: Secret<32>,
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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pair {
    member: [u8; 32],
    /// The device that the ratchet's binding was computed for.
    device: [u8; 32],
    pub(crate) ratchet: Ratchet,
    /// `None` until it enters an era. The ratchet then has the chain of enrolment.
    reserve: Option<Reserve>,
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
            reserve: None,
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
    pub fn has_keys_before(&self, era: Era, time_ms: u64) -> bool {
        (self.era(), self.ratchet.day) < (era.number, Day::at(time_ms))
    }

    /// Irreversibly erases the keys of earlier eras, and of this one's days before that of `time_ms`.
    ///
    /// Pass the era of a certified page of the member's shard, and no later a time than that page's.
    pub fn forget_before(&mut self, era: Era, time_ms: u64) {
        self.enter(era);
        if self.era() == era.number {
            self.ratchet.advance(Day::at(time_ms));
        }
    }

    /// Erases every key that has been used, and keeps what checks a [`Leave`](crate::Leave).
    pub fn retire(&mut self) {
        match &mut self.reserve {
            Some(reserve) => {
                reserve.chain = stepped(&reserve.chain, RETIRED_STEPS.into());
                reserve.era += u32::from(RETIRED_STEPS);
                self.ratchet.chain = Secret([0; 32]);
            }
            None => {
                let unused = self
                    .ratchet
                    .day
                    .0
                    .saturating_add(HORIZON_DAYS + RETIRED_STEPS);
                self.ratchet.advance(Day(unused));
            }
        }
    }

    /// Whether it has yet to enter an era of record format 4.
    pub fn is_early(&self) -> bool {
        self.reserve.is_none()
    }

    /// Whether its chain of enrolment stood after the era's horizon when the eras began. If it was moved
    /// there, and did not begin there, the two sides have different keys.
    pub fn is_beyond(&self, era: Era) -> bool {
        (self.reserve.as_ref()).map_or(self.ratchet.day, |it| it.base) > era.horizon
    }

    fn era(&self) -> u32 {
        self.reserve.as_ref().map_or(0, |it| it.era)
    }

    fn enter(&mut self, era: Era) {
        if era.number <= self.era() {
            return;
        }
        let reserve = self.reserve.take().unwrap_or_else(|| {
            self.ratchet.advance(era.horizon);
            Reserve {
                base: self.ratchet.day,
                era: 0,
                chain: self.ratchet.chain.clone(),
            }
        });
        let seed = stepped(&reserve.chain, era.number - reserve.era - 1);
        self.ratchet.chain = Secret(hash("era", &[&seed.0]));
        // Otherwise a new pair would have to hash its way through all the era's past days.
        self.ratchet.day = match reserve.base > era.horizon {
            true => era.first_day.max(reserve.base),
            false => era.first_day,
        };
        self.reserve = Some(Reserve {
            base: reserve.base,
            era: era.number,
            chain: stepped(&seed, 1),
        });
    }

    /// The ratchet of `era`, or of the earliest era still held if that is later.
    pub(crate) fn ratchet_in(&self, era: Era) -> Ratchet {
        let mut ahead = self.clone();
        ahead.enter(era);
        ahead.ratchet
    }

    /// Moves the organizer's copy to `device`, if it is not there yet.
    ///
    /// A writer does this for its own copies. Storing the result saves it one X25519 a recipient.
    pub fn bind_as_organizer(&mut self, device: &SigningKey) -> Result<(), Error> {
        let public = device.verifying_key().to_bytes();
        if self.device != public {
            self.ratchet.binding = agree(&Secret(device.to_scalar_bytes()), &self.member)?;
            self.device = public;
        }
        Ok(())
    }

    /// The earliest value of the chain of enrolment that is held, and its day.
    pub(crate) fn enrolment_chain(&self) -> (u32, &Secret<32>) {
        match &self.reserve {
            Some(it) => (u32::from(it.base.0).saturating_add(it.era), &it.chain),
            None => (self.ratchet.day.0.into(), &self.ratchet.chain),
        }
    }

    /// Its value on `day`, or that earliest one if it is later.
    pub(crate) fn chain_on(&self, day: Day) -> Secret<32> {
        let (first, chain) = self.enrolment_chain();
        stepped(chain, u32::from(day.0).saturating_sub(first))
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
