//! Writes a column: signs its segments and masks everything under a fresh salt.

use ed25519_dalek::SigningKey;
use rand::CryptoRng;

use crate::layout::{SALT_BYTES, SLOT_BYTES, record_range, slot_offset};
use crate::pair::DayKey;
use crate::proof::{Pad, Statement};
use crate::segment::{Name, Signed, Tail};
use crate::symmetric::{Salt, Secret, hash, mask, xor};

/// A segment before it is signed and masked.
pub(crate) enum Plan<'a> {
    /// All of a message's tails are masked under the name of the first.
    Tail { key: &'a Name, tail: &'a Tail },
    Signed {
        /// Each record's key and fields. Cohorts come first.
        records: Vec<(DayKey, &'a [u8])>,
        cohorts: usize,
        link: Option<Name>,
        data: &'a [u8],
    },
}

impl Plan<'_> {
    fn records(&self) -> usize {
        match self {
            Self::Tail { .. } => 0,
            Self::Signed { records, .. } => records.len(),
        }
    }
}

/// Returns the column, and the key that masks its first segment. The segments must have been
/// planned within one [`Room`](crate::layout::Room).
pub(crate) fn column(
    device: &SigningKey,
    plans: &[Plan<'_>],
    column_bytes: usize,
    rng: &mut impl CryptoRng,
) -> (Vec<u8>, Name) {
    let mut column = vec![0; column_bytes];
    rng.fill_bytes(&mut column);
    mask(&hedge(device, plans), &Salt::default(), &mut column);
    let salt: Salt = std::array::from_fn(|index| column[index]);
    let mut offset = slot_offset(plans.iter().map(Plan::records).sum());
    let (mut first, mut first_key) = (0, None);
    for plan in plans {
        let (key, plain) = match plan {
            Plan::Tail { key, tail } => ((*key).clone(), tail.body()),
            Plan::Signed {
                records,
                cohorts,
                link,
                data,
            } => {
                let segment = Signed {
                    slots: first..first + records.len(),
                    cohorts: *cohorts,
                    link: link.clone(),
                    fields: fields(records, &salt, first),
                    data: data.to_vec(),
                };
                sign(&mut column, &salt, &segment, records, device, rng)
            }
        };
        write(&mut column, &salt, &key, offset, &plain);
        offset += plain.len();
        first += plan.records();
        first_key.get_or_insert(key);
    }
    (column, first_key.expect("a column has a segment"))
}

/// A key for the column's salt and padding, so that a generator that repeats itself cannot give two
/// different columns the same masks and blinds.
fn hedge(device: &SigningKey, plans: &[Plan<'_>]) -> Secret<16> {
    let mut key = Secret(hash("hedge", &[device.as_bytes()]));
    let mut absorb = |bytes: &[u8]| key = Secret(hash("hedge step", &[&key.0, bytes]));
    for plan in plans {
        match plan {
            Plan::Tail { key, tail } => {
                [&key.0[..], &tail.body()].into_iter().for_each(&mut absorb)
            }
            Plan::Signed {
                records,
                link,
                data,
                ..
            } => {
                for (key, fields) in records {
                    absorb(&[&key.tag_key().0, *fields].concat());
                }
                absorb(link.as_ref().map_or(&[], |name| &name.0));
                absorb(data);
            }
        }
    }
    key
}

fn fields(records: &[(DayKey, &[u8])], salt: &Salt, first: usize) -> Vec<u8> {
    let seal = |(slot, (key, fields)): (usize, &(DayKey, &[u8]))| {
        let mut fields = fields.to_vec();
        mask(&key.derive("fields", salt, slot), salt, &mut fields);
        fields
    };
    let records = (first..)
        .zip(records)
        .filter(|(_, (_, fields))| !fields.is_empty());
    records.flat_map(seal).collect()
}

/// Writes the segment's tags and records, and returns its name and its bytes.
fn sign(
    column: &mut [u8],
    salt: &Salt,
    segment: &Signed,
    records: &[(DayKey, &[u8])],
    device: &SigningKey,
    rng: &mut impl CryptoRng,
) -> (Name, Vec<u8>) {
    let keys = segment
        .slots
        .clone()
        .zip(records.iter().map(|(key, _)| key));
    let pad = |(slot, key): (usize, &DayKey)| key.derive("record", salt, slot);
    let pads: Vec<Pad> = keys.clone().map(pad).collect();
    let (name, response) = Statement {
        salt,
        segment,
        pads: &pads,
    }
    .prove(device, rng);
    for ((slot, key), pad) in keys.zip(&pads) {
        write(
            column,
            salt,
            &key.tag_key(),
            slot_offset(slot),
            &[0; SLOT_BYTES],
        );
        let range = record_range(column.len(), slot).expect("planned to fit");
        column[range.clone()].copy_from_slice(&pad.0);
        xor(&mut column[range], &name.0);
    }
    (name, [&segment.body()[..], &response].concat())
}

/// Puts `plain` at `offset`, under the stream of `key` that starts after the salt.
pub(crate) fn write(column: &mut [u8], salt: &Salt, key: &Name, offset: usize, plain: &[u8]) {
    let mut masked = [&vec![0; offset - SALT_BYTES][..], plain].concat();
    mask(key, salt, &mut masked);
    column[offset..][..plain.len()].copy_from_slice(&masked[offset - SALT_BYTES..]);
}
