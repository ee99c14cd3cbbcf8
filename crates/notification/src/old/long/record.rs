//! A record is the recipient's pseudonym under a mask that carries the group key and the challenge.
//!
//! The recipient can compute its own pseudonym, so the record tells it the mask, and the mask tells
//! it the group key and the challenge. With those it unmasks the segment's other pseudonyms, which
//! the joint proof needs. To anyone else the pseudonym hides the key, and the key the pseudonym.

use aes::Aes128;
use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};

use super::blinding::{Blind, Pseudonym};
use super::part::GroupKey;
use super::proof::Challenge;
use crate::pair::DayKey;
use crate::symmetric::{Salt, Secret, hash, xor};

pub(crate) const RECORD_BYTES: usize = size_of::<Pseudonym>();
pub(crate) type Record = [u8; RECORD_BYTES];

/// Where a record is. No two records share a mask.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    pub salt: &'a Salt,
    pub slot: usize,
}

impl Place<'_> {
    pub fn blind(self, key: &DayKey) -> Blind {
        Blind::new(&key.derive("blind", self.salt, self.slot), b"")
    }

    /// Turns a pseudonym into a record, or a record into a pseudonym.
    pub fn mask(self, mut bytes: Record, key: &GroupKey, challenge: &Challenge) -> Record {
        let mut wrapped = key.0.into();
        self.permutation().encrypt_block(&mut wrapped);
        let (low, high) = bytes.split_at_mut(wrapped.len());
        xor(low, &wrapped);
        xor(high, &self.pad(key));
        xor(high, challenge);
        bytes
    }

    /// What the record carries, if it is `pseudonym`'s. Otherwise, random values.
    pub fn open(self, mut record: Record, pseudonym: &Pseudonym) -> (GroupKey, Challenge) {
        xor(&mut record, pseudonym);
        let mut key = Secret(std::array::from_fn(|index| record[index]));
        self.permutation().decrypt_block((&mut key.0).into());
        let mut challenge = self.pad(&key);
        xor(&mut challenge, &record[key.0.len()..]);
        (key, challenge)
    }

    /// Public, and different at every place, so that one group key never masks two records alike.
    fn permutation(self) -> Aes128 {
        Aes128::new(&hash("wrap", &[self.salt, &[self.slot as u8]]).into())
    }

    fn pad(self, key: &GroupKey) -> Challenge {
        hash("pad", &[&key.0, self.salt, &[self.slot as u8]])
    }
}
