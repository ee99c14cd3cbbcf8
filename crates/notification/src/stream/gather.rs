//! Gathers a run from its last column back, and verifies it.

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use super::column::{self, Back, CELL_BYTES, Name, Signs, prefix, unmask};
use super::find::Sighting;
use super::proof::{Blind, Spot, Statement};
use super::record::Record;
use super::seal::mask_fields;
use super::shape::{MAX_COLUMNS, Progress, Shape};
use crate::pair::Day;
use crate::verified::Key;
use crate::{Columns, Layout};

/// Bounds the proofs that one column can have her check under one name. The chance that this many
/// false starts come before the true one is under 2⁻⁵⁰.
const MAX_STARTS: usize = 4;

/// A message that the organizer has vouched for to this member.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Proved {
    /// That of her record's page.
    pub day: Day,
    pub pseudonym: Key,
    pub of_cohort: bool,
    /// Her place among the run's records.
    pub record: usize,
    pub fields: Option<Vec<u8>>,
    pub message: Vec<u8>,
}

/// A run whose proof holds.
pub(super) struct Run {
    device: [u8; 32],
    pub shape: Shape,
    pub body: Vec<u8>,
    spots: Vec<Spot>,
    blinds: Vec<Blind>,
}

impl Run {
    /// Goes back from `last` to the run's start. `before` gives the columns in reach, newest first. If no
    /// proof ends in `last` and holds, returns how many more columns it must take until one can.
    pub fn ending_in<'a>(
        last: &'a [u8],
        mut before: impl Iterator<Item = (&'a Columns, usize)>,
        name: &Name,
        device: &VerifyingKey,
        layout: Layout,
    ) -> Result<Self, usize> {
        let (mut columns, mut tries, mut lacking) = (vec![last], 0..MAX_STARTS, Vec::new());
        loop {
            let (salt, payload) = column::split(columns[0]);
            let sign = Signs::new(salt).of(name);
            for (cell, _) in sign.starts(payload).zip(&mut tries) {
                let first = unmask(name, columns[0]);
                let Some(shape) =
                    Shape::decode(prefix(&first[cell * CELL_BYTES + column::START_BYTES..]))
                else {
                    continue;
                };
                let more = shape.columns(cell, layout).checked_sub(columns.len());
                lacking.extend(more);
                if more == Some(0)
                    && let Some(run) = Self::read((&columns, cell), shape, name, device, layout)
                {
                    return Ok(run);
                }
            }
            let back =
                (sign.goes_on(salt) && columns.len() < MAX_COLUMNS).then(|| Back::from(name, salt));
            match back.and_then(|leads_to| before.find(|(page, at)| leads_to(&page.digests()[*at])))
            {
                Some((page, at)) => columns.insert(0, page.column(at)),
                None => return Err(lacking.into_iter().min().unwrap_or(0)),
            }
        }
    }

    /// The run that starts at `cell` of the first column and ends in the last, if its proof holds.
    fn read(
        (columns, mut cell): (&[&[u8]], usize),
        shape: Shape,
        name: &Name,
        device: &VerifyingKey,
        layout: Layout,
    ) -> Option<Self> {
        let (mut progress, mut body, mut spots) = (Progress::default(), Vec::new(), Vec::new());
        for column in columns {
            let ((&salt, payload), plain) = (column::split(column), unmask(name, column));
            let part = shape.advance(&mut progress, std::mem::take(&mut cell), layout);
            body.extend(part.places().map(|it| plain[it]));
            for cell in part.cells {
                let record = match spots.len() {
                    0 => Record::default(),
                    _ => prefix(&payload[cell * CELL_BYTES..]),
                };
                let cell = cell as u8;
                spots.push(Spot { salt, cell, record });
            }
        }
        body.extend(&columns[0][..progress.in_salt]);
        let proof = body.split_off(shape.body_bytes());
        let mut statement = Statement::new(device, name, shape, &body);
        spots.iter().for_each(|it| statement.add(it));
        let blinds = statement.verify(device, &prefix(&proof))?;
        Some(Self {
            device: device.to_bytes(),
            shape,
            body,
            spots,
            blinds,
        })
    }

    /// What it gives her, if its proof covers this record.
    pub fn open(&self, sighting: &Sighting) -> Option<Proved> {
        let (shape, position) = (self.shape, sighting.position);
        let record = self.spots.iter().position(|it| *it == sighting.spot)?;
        (position.is_some() == (record < shape.cohorts)).then_some(())?;
        let mut fields = self.body[shape.fields_at(record)..][..shape.field_bytes].to_vec();
        mask_fields(&sighting.fields_key, record, &mut fields);
        Some(Proved {
            day: sighting.day,
            pseudonym: Key::Encoded {
                device: self.device,
                blind: *self
                    .blinds
                    .get(shape.pseudonyms_before(record) + usize::from(position.unwrap_or(0)))?,
            },
            of_cohort: position.is_some(),
            record,
            fields: (shape.field_bytes > 0).then_some(fields),
            message: self.body[shape.fields_at(shape.records)..][..shape.message_bytes].to_vec(),
        })
    }
}
