//! The column by which a restored agent reaches phones that it has no pair for.
//!
//! It goes in every channel once all the pairs that the agent does have were told of the restore. So a
//! phone that reads it, and was not told, has been forgotten.

use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::symmetric::{Salt, Secret, hash, mask};
use crate::{Columns, Layout};

const SALT_BYTES: usize = size_of::<Salt>();
/// They let a reader pass over other columns after one block of the cipher.
const ZEROS: [u8; 8] = [0; 8];
const TIME_BYTES: usize = 8;
const BODY_BYTES: usize = ZEROS.len() + TIME_BYTES + Signature::BYTE_SIZE;

/// Opens one organizer's marks in one bucket, and nothing else. Every copy of her store derives it alike.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkKey(pub [u8; 16]);

#[derive(Clone, Copy)]
pub struct Mark {
    pub key: MarkKey,
    /// As in the [serials](crate::Serial) of the notices that went before it.
    pub restored_ms: u64,
}

impl Mark {
    /// A whole column, which is new each time.
    pub fn seal(self, device: &SigningKey, layout: Layout, rng: &mut impl CryptoRng) -> Vec<u8> {
        let mut column = vec![0; layout.column_bytes];
        rng.fill_bytes(&mut column);
        let signature = device.sign(&self.statement()).to_bytes();
        // A generator that repeats itself must not give two different marks one salt.
        let salt: Salt = hash("mark salt", &[&signature, &column]);
        let plain = [
            &salt,
            &ZEROS,
            &self.restored_ms.to_be_bytes(),
            &signature[..],
        ]
        .concat();
        column[..plain.len()].copy_from_slice(&plain);
        mask(&Secret(self.key.0), &salt, &mut column[SALT_BYTES..]);
        column
    }

    fn statement(self) -> Vec<u8> {
        [
            &b"lantern1 mark\0"[..],
            &self.key.0,
            &self.restored_ms.to_be_bytes(),
        ]
        .concat()
    }
}

impl MarkKey {
    /// The time of the latest restore that `device` has marked in the page.
    pub fn scan(self, device: &VerifyingKey, page: &Columns) -> Option<u64> {
        let latest_ms = page.iter().filter_map(|it| self.open(device, it)).max()?;
        // A time still to come, from a thief, would outlast her successor's notices and alerts.
        Some(latest_ms.min(page.time_ms()))
    }

    fn open(self, device: &VerifyingKey, column: &[u8]) -> Option<u64> {
        let (salt, masked) = column.split_first_chunk()?;
        (self.unmask(salt, masked)? == ZEROS).then_some(())?;
        let body: [u8; BODY_BYTES] = self.unmask(salt, masked)?;
        let (time, signature) = body[ZEROS.len()..].split_first_chunk()?;
        let mark = Mark {
            key: self,
            restored_ms: u64::from_be_bytes(*time),
        };
        let signature = Signature::from_slice(signature).ok()?;
        device.verify_strict(&mark.statement(), &signature).ok()?;
        Some(mark.restored_ms)
    }

    fn unmask<const N: usize>(self, salt: &Salt, masked: &[u8]) -> Option<[u8; N]> {
        let mut start = *masked.first_chunk()?;
        mask(&Secret(self.0), salt, &mut start);
        Some(start)
    }
}

impl fmt::Debug for MarkKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

#[cfg(test)]
mod tests {
    use lantern_protocol::Settings;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::layout::WIDTHS;

    #[test]
    fn a_mark_takes_its_key_and_the_devices_signature() {
        let rng = &mut StdRng::seed_from_u64(1);
        let [device, member] = [1, 2].map(|it| SigningKey::from_bytes(&[it; 32]));
        let (key, restored_ms) = (MarkKey([3; 16]), 500);
        let mark = Mark { key, restored_ms };
        for column_bytes in [*WIDTHS.start(), *WIDTHS.end()] {
            let mut layout = Layout::of(&Settings::sized_for(6, 2000));
            layout.column_bytes = column_bytes;
            let scan = |key: MarkKey, column: &[u8], page_ms| {
                let page = Columns::new(0, page_ms, layout, column.to_vec().into());
                key.scan(&device.verifying_key(), &page)
            };
            let column = mark.seal(&device, layout, rng);
            assert_eq!(scan(key, &column, 900), Some(500));
            assert_eq!(scan(key, &column, 400), Some(400));
            assert_eq!(scan(MarkKey([4; 16]), &column, 900), None);
            assert_eq!(scan(key, &mark.seal(&member, layout, rng), 900), None);
            for at in 0..SALT_BYTES + BODY_BYTES {
                let mut altered = column.clone();
                altered[at] ^= 1;
                assert_eq!(scan(key, &altered, 900), None);
            }
            let again = mark.seal(&device, layout, rng);
            assert!(column.chunks(4).zip(again.chunks(4)).all(|(a, b)| a != b));
        }
    }
}
