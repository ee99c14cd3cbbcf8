//! Writes a column: signs its segments and masks everything under a fresh salt.

use ed25519_dalek::SigningKey;
use rand::CryptoRng;

use crate::layout::Layout;
use crate::old::bundle;
use crate::old::layout::{SALT_BYTES, SLOT_BYTES, record_range, slot_offset};
use crate::old::proof::{Lead, Pad, Statement};
use crate::old::segment::{Name, Response, Signed, Tail};
use crate::pair::DayKey;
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
    /// It is the column's only plan.
    Bundle {
        records: Vec<(DayKey, &'a [u8])>,
        /// It is not in the column, but keeps it from being the same for another alert.
        message: &'a [u8],
    },
}

/// What others need to refer to a column.
#[derive(Clone)]
pub(crate) enum Named {
    /// The key that masks its first segment.
    Segment(Name),
    /// The key of its voucher.
    Bundle(DayKey),
}

impl Plan<'_> {
    /// What a signed segment's statement has that the hedge does not, or might leave in doubt.
    fn outline(&self) -> Option<Vec<u8>> {
        let Self::Signed {
            records,
            cohorts,
            link,
            data,
        } = self
        else {
            return None;
        };
        let counts = [records.len(), *cohorts, link.iter().len()].map(|it| it as u8);
        Some([&counts[..], data].concat())
    }

    fn records(&self) -> usize {
        match self {
            Self::Tail { .. } => 0,
            Self::Signed { records, .. } | Self::Bundle { records, .. } => records.len(),
        }
    }
}

/// The segments must have been planned within one [`Room`](crate::room::Room).
pub(crate) fn column(
    device: &SigningKey,
    plans: &[Plan<'_>],
    layout: Layout,
    rng: &mut impl CryptoRng,
) -> (Vec<u8>, Named) {
    let mut column = vec![0; layout.column_bytes];
    rng.fill_bytes(&mut column);
    let hedge = hedge(device, plans);
    mask(&hedge, &Salt::default(), &mut column);
    let leading = plans
        .iter()
        .find_map(Plan::outline)
        .filter(|_| layout.has_leading_segment());
    let mut lead =
        leading.map(|outline| Lead::new(device, &[&hedge.0[..], &outline].concat(), rng));
    if let Some(lead) = &lead {
        column[..SALT_BYTES].copy_from_slice(&lead.salt);
    }
    let salt: Salt = std::array::from_fn(|index| column[index]);
    let mut offset = slot_offset(plans.iter().map(Plan::records).sum());
    let (mut first, mut first_key) = (0, None);
    for plan in plans {
        let (key, plain) = match plan {
            Plan::Tail { key, tail } => ((*key).clone(), tail.body()),
            Plan::Bundle { records, .. } => {
                let keys = Vec::from_iter(records.iter().map(|(key, _)| key));
                loop {
                    let salt = bundle::salt(&column);
                    match bundle::seal(layout, &mut column, &keys, &fields(records, &salt, 0)) {
                        Some(key) => return (column, Named::Bundle(key)),
                        None => mask(&hedge, &salt, &mut column),
                    }
                }
            }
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
                    commitment: lead.as_ref().map(|it| it.commitment),
                };
                let prove = |statement: Statement<'_>| match lead.take() {
                    Some(lead) => statement.prove_leading(device, lead),
                    None => statement.prove(device, rng),
                };
                sign(&mut column, layout, &salt, &segment, records, prove)
            }
        };
        write(&mut column, &salt, &key, offset, &plain);
        offset += plain.len();
        first += plan.records();
        first_key.get_or_insert(key);
    }
    (
        column,
        Named::Segment(first_key.expect("a column has a segment")),
    )
}

/// A key for the column's salt and padding, so that a generator that repeats itself cannot give two
/// different columns the same masks and blinds.
fn hedge(device: &SigningKey, plans: &[Plan<'_>]) -> Secret<16> {
    let mut key = Secret(hash("hedge", &[device.as_bytes()]));
    let mut absorb = |bytes: &[u8]| key = Secret(hash("hedge step", &[&key.0, bytes]));
    for plan in plans {
        if let Plan::Signed { records, .. } | Plan::Bundle { records, .. } = plan {
            for (key, fields) in records {
                absorb(&[&key.tag_key().0, *fields].concat());
            }
        }
        match plan {
            Plan::Tail { key, tail } => {
                [&key.0[..], &tail.body()].into_iter().for_each(&mut absorb)
            }
            Plan::Signed { link, data, .. } => {
                absorb(link.as_ref().map_or(&[], |name| &name.0));
                absorb(data);
            }
            Plan::Bundle { message, .. } => absorb(message),
        }
    }
    key
}

fn fields(records: &[(DayKey, &[u8])], salt: &Salt, first: usize) -> Vec<u8> {
    let seal = |(slot, (key, fields)): (usize, &(DayKey, &[u8]))| {
        let mut fields = fields.to_vec();
        key.mask_fields(salt, slot, &mut fields);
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
    layout: Layout,
    salt: &Salt,
    segment: &Signed,
    records: &[(DayKey, &[u8])],
    prove: impl FnOnce(Statement<'_>) -> (Name, Response),
) -> (Name, Vec<u8>) {
    let keys = segment
        .slots
        .clone()
        .zip(records.iter().map(|(key, _)| key));
    let pad = |(slot, key): (usize, &DayKey)| key.derive("record", salt, slot);
    let pads: Vec<Pad> = keys.clone().map(pad).collect();
    let (name, response) = prove(Statement {
        salt,
        segment,
        pads: &pads,
    });
    for ((slot, key), pad) in keys.zip(&pads) {
        tag(column, salt, key, slot);
        let range = record_range(layout, slot).expect("planned to fit");
        column[range.clone()].copy_from_slice(&pad.0[..range.len()]);
        xor(&mut column[range], &name.0);
    }
    (name, [&segment.body()[..], &response].concat())
}

pub(crate) fn tag(column: &mut [u8], salt: &Salt, key: &DayKey, slot: usize) {
    write(
        column,
        salt,
        &key.tag_key(),
        slot_offset(slot),
        &[0; SLOT_BYTES],
    );
}

/// Puts `plain` at `offset`, under the stream of `key` that starts after the salt.
pub(crate) fn write(column: &mut [u8], salt: &Salt, key: &Name, offset: usize, plain: &[u8]) {
    let mut masked = [&vec![0; offset - SALT_BYTES][..], plain].concat();
    mask(key, salt, &mut masked);
    column[offset..][..plain.len()].copy_from_slice(&masked[offset - SALT_BYTES..]);
}
