//! A one-column run, taken apart as a recipient can, and put together again as a forger would.

use super::*;
use crate::pair::{Day, DayKey};
use crate::stream::column::{self, CELL_BYTES, Name, START_BYTES, Salt, Signs, prefix};
use crate::stream::proof::{Commitment, Proof, Spot, Statement};
use crate::stream::record::{Record, RecordKey};
use crate::stream::shape::{SHAPE_BYTES, Shape};
use crate::symmetric::{Secret, xor};

pub fn day_key(world: &World, member: usize) -> DayKey {
    world.members[member]
        .pair
        .ratchet_in(Era::FIRST)
        .key(Day::at(NOW_MS))
}

/// That of the run which starts the column, if this is its first recipient's key.
pub fn name_in(key: &DayKey, column: &[u8]) -> Name {
    RecordKey::to_seal(key).pad(&prefix(column), 0)
}

/// The first recipient of the run which starts the column.
pub fn first_in(world: &World, column: &[u8]) -> usize {
    let (salt, payload) = column::split(column);
    let start = |it| {
        Signs::new(salt)
            .of(&name_in(&day_key(world, it), column))
            .start()
    };
    let mut members = 0..world.members.len();
    members.find(|it| payload.starts_with(&start(*it))).unwrap()
}

#[derive(Clone)]
pub struct Forged {
    layout: Layout,
    /// Where it starts. At 0 it leads.
    cell: usize,
    pub salt: Salt,
    pub name: Name,
    pub shape: Shape,
    pub records: Vec<Record>,
    /// What follows the shape.
    pub body: Vec<u8>,
    pub proof: Proof,
}

impl Forged {
    /// An alert to the first members, from `cell` on. It has a salt that [`Self::signed`] can keep.
    pub fn of_alert(world: &mut World, text: &str, members: usize, cell: usize) -> Self {
        world.push(&content(1, text), Priority::Bulk, 0..members);
        let salt = Commitment::new(&world.device, &Secret([0; 32])).salt();
        let mut it = Self {
            cell,
            salt,
            ..Self::of_next_column(world)
        };
        (0..members).for_each(|nth| it.address(&day_key(world, nth), nth));
        let it = it.signed(&world.device);
        assert_eq!(world.shown_by(members - 1, &it.page()).len(), 1);
        it
    }

    pub fn of_next_column(world: &mut World) -> Self {
        let (column, layout) = (world.offer(1).remove(0), world.layout);
        let (&salt, payload) = column::split(&column);
        let name = name_in(&day_key(world, first_in(world, &column)), &column);
        let mut plain = column::key_stream(&name, &salt, payload.len());
        xor(&mut plain, payload);
        let shape = Shape::decode(prefix(&plain[START_BYTES..])).unwrap();
        let part = shape.advance(&mut Default::default(), 0, layout);
        let bytes = Vec::from_iter(part.places().map(|it| plain[it]).chain(salt));
        let (body, &proof) = bytes[SHAPE_BYTES..].split_last_chunk().unwrap();
        let mut records = payload.as_chunks().0[part.cells].to_vec();
        records[0] = Record::default();
        Self {
            layout,
            cell: 0,
            salt,
            name,
            shape,
            records,
            body: body.to_vec(),
            proof,
        }
    }

    /// Makes the run's `nth` record one for `key`.
    pub fn address(&mut self, key: &DayKey, nth: usize) {
        let key = RecordKey::to_seal(key);
        if nth == 0 {
            self.name = key.pad(&self.salt, self.cell);
        }
        self.records[nth] = key.seal(&self.salt, self.cell + nth, &self.name);
    }

    pub fn set_message(&mut self, message: &[u8]) {
        (self.shape.message_bytes, self.shape.field_bytes) = (message.len(), 0);
        self.body = message.to_vec();
    }

    pub fn statement(&self, device: &SigningKey) -> Statement {
        let body = [&self.shape.encode(), &self.body[..]].concat();
        let mut statement = Statement::new(device.as_ref(), &self.name, self.shape, &body);
        for (cell, &record) in (self.cell as u8..).zip(&self.records) {
            let salt = self.salt;
            statement.add(&Spot { salt, cell, record });
        }
        statement
    }

    pub fn signed(&self, device: &SigningKey) -> Self {
        let proof = self
            .statement(device)
            .answer(device, Commitment::new(device, &Secret([0; 32])));
        Self {
            proof,
            ..self.clone()
        }
    }

    pub fn page(&self) -> [Vec<u8>; 1] {
        let mut payload = column::key_stream(&self.name, &self.salt, self.layout.payload_bytes());
        let part = self
            .shape
            .advance(&mut Default::default(), self.cell, self.layout);
        let bytes = [&self.shape.encode(), &self.body[..], &self.proof].concat();
        part.places()
            .zip(bytes)
            .for_each(|(at, byte)| payload[at] ^= byte);
        payload[self.cell * CELL_BYTES..][..START_BYTES]
            .copy_from_slice(&Signs::new(&self.salt).of(&self.name).start());
        let records = self.records[1..].as_flattened();
        payload[(self.cell + 1) * CELL_BYTES..][..records.len()].copy_from_slice(records);
        [[&self.salt[..], &payload].concat()]
    }
}
