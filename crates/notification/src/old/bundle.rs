//! A *bundle* is a column of members' records with no proof of its own.
//!
//! ```text
//! nonce | polynomial | fields | random filler | records from slot 1 on, last first | the salt's end | count | field bytes | check
//! ```
//!
//! Each record gives its member the bundle's secret. That and the whole column hash to a key that
//! serves once, as a cohort's does. Its record in a signed segment is the bundle's *voucher*, and
//! until a reader has verified that, the bundle proves nothing. journal/bundles-security.md has the
//! argument.

use std::ops::Range;

use subtle::ConstantTimeEq;

use crate::old::layout::{
    BUNDLED_RECORD_BYTES, CHECK_BYTES, NONCE_BYTES, SALT_BYTES, SHAPE_BYTES, TRAILER_BYTES,
    fields_offset,
};
use crate::old::polynomial;
use crate::pair::DayKey;
use crate::symmetric::{Salt, Secret, hash, xor};

/// It is the pad of slot 0, which therefore needs no record.
pub(crate) type BundleSecret = Secret<BUNDLED_RECORD_BYTES>;

/// What a member finds in a bundle. Nothing vouches for it yet.
pub(crate) struct Claimed {
    pub key: DayKey,
    pub salt: Salt,
    pub slot: usize,
    pub fields: Option<Vec<u8>>,
}

/// The nonce, and two bytes of the trailer that no digest has to carry.
pub(crate) fn salt(column: &[u8]) -> Salt {
    let mut salt = polynomial::padded_nonce(column);
    let trailer = &column[column.len() - TRAILER_BYTES..];
    salt[NONCE_BYTES..].copy_from_slice(&trailer[..SALT_BYTES - NONCE_BYTES]);
    salt
}

/// `None` unless the column is a bundle with a record for `own` in `slot`.
pub(crate) fn open(own: &DayKey, column: &[u8], slot: usize) -> Option<Claimed> {
    let (salt, secret) = (&salt(column), secret(own, column, slot)?);
    let (checked, found) = column.split_last_chunk::<CHECK_BYTES>()?;
    bool::from(check(&secret, checked).ct_eq(found)).then_some(())?;
    let [count, each] = mask_shape(&secret, salt, *checked.last_chunk()?).map(usize::from);
    (slot < count).then_some(())?;
    let end = record_range(column.len(), count - 1)?.start;
    let all = column[..end]
        .get(fields_offset(count)..)?
        .get(..count * each)?;
    let mut fields = all[slot * each..][..each].to_vec();
    own.mask_fields(salt, slot, &mut fields);
    Some(Claimed {
        key: key(&secret, column),
        salt: *salt,
        slot,
        fields: (each > 0).then_some(fields),
    })
}

pub(crate) fn secret(own: &DayKey, column: &[u8], slot: usize) -> Option<BundleSecret> {
    let mut secret = pad(own, &salt(column), slot);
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

fn mask_shape(
    secret: &BundleSecret,
    salt: &Salt,
    mut shape: [u8; SHAPE_BYTES],
) -> [u8; SHAPE_BYTES] {
    xor(
        &mut shape,
        &hash::<SHAPE_BYTES>("bundle shape", &[&secret.0, salt]),
    );
    shape
}

/// It only spares a reader from waiting for the vouchers of chance matches and of strangers' copies.
pub(crate) fn check(secret: &BundleSecret, checked: &[u8]) -> [u8; CHECK_BYTES] {
    hash("bundle check", &[&secret.0, checked])
}

fn key(secret: &BundleSecret, column: &[u8]) -> DayKey {
    DayKey(Secret(hash("bundle", &[&secret.0, column])))
}
