//! Writes a run, a column at a time. Any column can be written again from the [`Cursor`] before it.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use rand::CryptoRng;

use super::column::{self, Back, CELL_BYTES, Digest, Name, Nonce, START_BYTES, Salt, Signs};
use super::proof::{Commitment, Proof, Spot, Statement};
use super::record::RecordKey;
use super::rest;
use super::shape::{Progress, Shape};
use crate::Layout;
use crate::pair::DayKey;
use crate::symmetric::{Secret, hash, mask, xor};

/// A column that is being written. What no run takes stays random.
pub(crate) struct Draft<'a> {
    pub device: &'a SigningKey,
    pub layout: Layout,
    pub salt: Salt,
    /// That of the run which leads it, until that is written.
    pub commitment: Option<Commitment>,
    pub payload: &'a mut [u8],
}

/// What a run's first column decides.
struct Run {
    name: Name,
    shape: Shape,
    body: Vec<u8>,
    rest: Vec<Vec<u8>>,
}

/// A run after some of its columns.
#[derive(Clone)]
pub(crate) struct Cursor {
    run: Arc<Run>,
    progress: Progress,
    /// Of the rest.
    pieces: usize,
    statement: Statement,
    /// Once every record has its place.
    proof: Option<Proof>,
}

impl Cursor {
    /// A run that is to be [written](Self::write) from `cell` of this draft on. `key` and `fields` give each recipient's.
    pub fn new<'a>(
        (draft, cell): (&Draft, usize),
        (shape, message): (Shape, &[u8]),
        key: impl Fn(usize) -> DayKey,
        fields: impl Fn(usize) -> &'a [u8],
    ) -> Self {
        let name = RecordKey::to_seal(&key(0)).pad(&draft.salt, cell);
        let mut body = shape.encode().to_vec();
        for record in (0..shape.records).filter(|_| shape.field_bytes > 0) {
            body.extend(fields(record));
            let own = &mut body[shape.fields_at(record)..];
            mask_fields(&fields_key(&key(record), &name), record, own);
        }
        let (start, rest) = message.split_at(shape.message_bytes);
        let (link, rest) = shape
            .has_rest
            .then(|| rest::cut(rest, draft.layout))
            .unzip();
        body.extend(start);
        body.extend(link.iter().flat_map(rest::Link::encode));
        body.resize(shape.body_bytes(), 0);
        Self {
            statement: Statement::new(draft.device.as_ref(), &name, shape, &body),
            progress: Progress::default(),
            pieces: 0,
            proof: None,
            run: Arc::new(Run {
                name,
                shape,
                body,
                rest: rest.unwrap_or_default(),
            }),
        }
    }

    pub fn has_records_left(&self) -> bool {
        self.proof.is_none()
    }

    /// Whether all of the proof is out.
    pub fn is_proved(&self) -> bool {
        self.run.shape.ends_at(self.progress)
    }

    pub fn has_rest(&self) -> bool {
        self.run.shape.has_rest
    }

    pub fn is_finished(&self) -> bool {
        self.is_proved() && self.pieces == self.run.rest.len()
    }

    /// Where its part of the next payload will end.
    pub fn next_end(&self, layout: Layout) -> usize {
        match self.is_proved() {
            true => self.run.rest[self.pieces].len(),
            false => {
                self.run
                    .shape
                    .advance(&mut { self.progress }, 0, layout)
                    .end
            }
        }
    }

    /// That of the column after `previous`. A nonce must not come twice after one column.
    pub fn next_salt(
        &self,
        previous: &Digest,
        random: Salt,
        nonce: impl FnOnce() -> Nonce,
    ) -> Salt {
        match self.is_proved() {
            true => column::signed_salt(&self.run.name, random),
            false => Back::salt(&self.run.name, previous, nonce()),
        }
    }

    /// Writes its next part. A run starts at any `cell`, and goes on at 0.
    pub fn write(
        &mut self,
        (draft, cell): (&mut Draft, usize),
        key: impl Fn(usize) -> DayKey,
        rng: &mut impl CryptoRng,
    ) {
        let (
            Run {
                name,
                shape,
                body,
                rest,
            },
            salt,
        ) = (&*self.run, draft.salt);
        let stream = column::key_stream(name, &salt, draft.payload.len());
        if self.is_proved() {
            let piece = &rest[self.pieces];
            draft.payload[..piece.len()].copy_from_slice(piece);
            xor(&mut draft.payload[..piece.len()], &stream);
            self.pieces += 1;
            return;
        }
        let before = self.progress;
        let part = shape.advance(&mut self.progress, cell, draft.layout);
        for (nth, cell) in (before.records..).zip(part.cells.clone()) {
            let record = RecordKey::to_seal(&key(nth)).seal(&salt, cell, name);
            let place = &mut draft.payload[cell * CELL_BYTES..];
            match nth {
                0 => place[..START_BYTES].copy_from_slice(&Signs::new(&salt).of(name).start()),
                _ => place[..CELL_BYTES].copy_from_slice(&record),
            }
            let cell = cell as u8;
            self.statement.add(&Spot { salt, cell, record });
        }
        if self.progress.records == shape.records && self.proof.is_none() {
            self.proof = Some(match draft.commitment.take() {
                Some(it) => self.statement.answer(draft.device, it),
                None => self.statement.prove(draft.device, rng),
            });
        }
        let bytes = body.iter().chain(self.proof.iter().flatten());
        for (place, byte) in part.places().zip(bytes.skip(before.bytes)) {
            draft.payload[place] = byte ^ stream[place];
        }
    }
}

/// Fellow recipients know the name, but not her day key.
pub(crate) fn fields_key(key: &DayKey, name: &Name) -> Secret<16> {
    Secret(hash("run fields", &[&key.0.0, &name.0]))
}

pub(crate) fn mask_fields(key: &Secret<16>, record: usize, fields: &mut [u8]) {
    mask(key, &(record as u64).to_be_bytes(), fields);
}
