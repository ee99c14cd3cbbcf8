//! A *bundle* is a column of members' records with no proof of its own.
//!
//! ```text
//! salt | tags | fields | random filler | records from slot 1 on, last first | count | field bytes | check (4)
//! ```
//!
//! Each record gives its member the bundle's secret. That and the whole column hash to a key that
//! serves once, as a cohort's does. Its record in a signed segment is the bundle's *voucher*, and
//! until a reader has verified that, the bundle proves nothing. journal/bundles-security.md has the
//! argument.

use std::ops::Range;

use subtle::ConstantTimeEq;

use crate::layout::{BUNDLED_RECORD_BYTES, CHECK_BYTES, TRAILER_BYTES, slot_offset};
use crate::pair::DayKey;
use crate::symmetric::{Salt, Secret, hash, xor};

/// It is the pad of slot 0, which therefore needs no record.
pub(crate) type BundleSecret = Secret<BUNDLED_RECORD_BYTES>;

/// What a member finds in a bundle. Nothing vouches for it yet.
pub(crate) struct Claimed {
    pub key: DayKey,
    pub fields: Option<Vec<u8>>,
}

/// Finishes a column that has its salt, its tags and its filler. Returns the key for its voucher.
pub(crate) fn seal(column: &mut [u8], salt: &Salt, keys: &[&DayKey], fields: &[u8]) -> DayKey {
    let secret = pad(keys[0], salt, 0);
    for (slot, key) in keys.iter().enumerate().skip(1) {
        let range = record_range(column.len(), slot).expect("planned to fit");
        column[range.clone()].copy_from_slice(&pad(key, salt, slot).0);
        xor(&mut column[range], &secret.0);
    }
    column[slot_offset(keys.len())..][..fields.len()].copy_from_slice(fields);
    let shape = [keys.len(), fields.len() / keys.len()].map(|it| it as u8);
    finish(column, salt, &secret, shape)
}

/// Writes the trailer, and returns the key.
pub(crate) fn finish(
    column: &mut [u8],
    salt: &Salt,
    secret: &BundleSecret,
    shape: [u8; 2],
) -> DayKey {
    let (shape_at, check_at) = (column.len() - TRAILER_BYTES, column.len() - CHECK_BYTES);
    column[shape_at..check_at].copy_from_slice(&mask_shape(secret, salt, shape));
    let check = check(secret, &column[..check_at]);
    column[check_at..].copy_from_slice(&check);
    key(secret, column)
}

/// `None` unless the column is a bundle with a record for `own` in `slot`.
pub(crate) fn open(own: &DayKey, column: &[u8], slot: usize) -> Option<Claimed> {
    let (salt, secret) = (column.first_chunk()?, secret(own, column, slot)?);
    let (checked, found) = column.split_last_chunk::<CHECK_BYTES>()?;
    bool::from(check(&secret, checked).ct_eq(found)).then_some(())?;
    let [count, each] = mask_shape(&secret, salt, *checked.last_chunk()?).map(usize::from);
    (slot < count).then_some(())?;
    let end = record_range(column.len(), count - 1)?.start;
    let all = column[..end]
        .get(slot_offset(count)..)?
        .get(..count * each)?;
    let mut fields = all[slot * each..][..each].to_vec();
    own.mask_fields(salt, slot, &mut fields);
    Some(Claimed {
        key: key(&secret, column),
        fields: (each > 0).then_some(fields),
    })
}

pub(crate) fn secret(own: &DayKey, column: &[u8], slot: usize) -> Option<BundleSecret> {
    let mut secret = pad(own, column.first_chunk()?, slot);
    xor(&mut secret.0, &column[record_range(column.len(), slot)?]);
    Some(secret)
}

pub(crate) fn pad(key: &DayKey, salt: &Salt, slot: usize) -> BundleSecret {
    key.derive("bundle record", salt, slot)
}

/// Empty for slot 0.
pub(crate) fn record_range(column_bytes: usize, slot: usize) -> Option<Range<usize>> {
    let start = column_bytes.checked_sub(TRAILER_BYTES + slot * BUNDLED_RECORD_BYTES)?;
    Some(start..start + slot.min(1) * BUNDLED_RECORD_BYTES)
}

fn mask_shape(secret: &BundleSecret, salt: &Salt, mut shape: [u8; 2]) -> [u8; 2] {
    xor(&mut shape, &hash::<2>("bundle shape", &[&secret.0, salt]));
    shape
}

/// It only spares a reader from waiting for the vouchers of chance matches and of strangers' copies.
fn check(secret: &BundleSecret, checked: &[u8]) -> [u8; CHECK_BYTES] {
    hash("bundle check", &[&secret.0, checked])
}

fn key(secret: &BundleSecret, column: &[u8]) -> DayKey {
    DayKey(Secret(hash("bundle", &[&secret.0, column])))
}
