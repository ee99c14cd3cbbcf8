//! An agent's offer, in four parts. Seat `i` gets the hash of part `i`, and the other three.
//!
//! Parts 1 to 3 are seeds, whose streams are those shares of her classes and columns. Share 0 is
//! what is left, so the leader, which lacks it, is spared the bulk of every offer. The columns' share
//! 0 goes to the helpers as three [pieces](crate::piece). Part 0 holds a salt, the pieces' hashes, and
//! the classes' share 0. Without the salt, the leader could test guesses against its hash.

use bytes::Bytes;
use lantern_protocol::committee::{Duty, HELPERS, SEATS};
use lantern_protocol::{Directory, Hash, OrganizerId};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

use crate::piece;
use crate::shape::Shape;
use crate::stream::{Key, stream};

const SEED_BYTES: usize = size_of::<Key>();
const HASH_BYTES: usize = size_of::<Hash>();
const CLASSES_AT: usize = SEED_BYTES + HELPERS * HASH_BYTES;
const CLASSES_LABEL: u64 = 0;
const COLUMNS_LABEL: u64 = 1;

/// Lower classes are published first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Class(u8);

/// What one lane has for one bucket. `None` is cover.
pub type Lane<'a> = Option<(Class, &'a [u8])>;

/// What one seat gets from one agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// A helper's part 0 lacks the hash of its own piece, which it works out.
    pub(crate) parts: Parts,
    /// Empty for the leader.
    pub(crate) piece: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Parts {
    pub lanes: u16,
    pub parts: [Bytes; SEATS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OfferError {
    #[error("offers have closed")]
    Late,
    #[error("the organizer has already offered")]
    Repeated,
    #[error("the offer does not fit the round")]
    Malformed,
}

impl Class {
    pub const COUNT: usize = 16;
    pub const FIRST: Self = Self(0);
    pub const LAST: Self = Self(Self::COVER - 1);
    pub(crate) const COVER: u8 = Self::COUNT as u8 - 1;

    /// Numbers past [`Class::LAST`] give that.
    pub const fn new(number: u8) -> Self {
        if number < Self::COVER {
            Self(number)
        } else {
            Self::LAST
        }
    }

    pub const fn number(self) -> u8 {
        self.0
    }
}

/// Each seat's offer, for `lanes` lanes whose contents are `lane(bucket, lane)`, both from 0.
pub fn split<'a>(
    directory: &Directory,
    duty: &Duty,
    lanes: u16,
    mut lane: impl FnMut(usize, usize) -> Lane<'a>,
    rng: &mut impl CryptoRng,
) -> [Offer; SEATS] {
    let column_bytes = usize::from(directory.settings.column_bytes);
    let count = directory.settings.buckets_of(duty.shard).len() * usize::from(lanes);
    let (mut classes, mut columns) = (vec![Class::COVER; count], vec![0; count * column_bytes]);
    for (nth, column) in columns.chunks_mut(column_bytes).enumerate() {
        if let Some((class, real)) = lane(nth / usize::from(lanes), nth % usize::from(lanes)) {
            classes[nth] = class.0;
            column.copy_from_slice(real);
        }
    }
    let seeds: [Key; SEATS] = rng.random();
    for seed in &seeds[1..] {
        stream(seed, CLASSES_LABEL).xor_into(&mut classes);
        stream(seed, COLUMNS_LABEL).xor_into(&mut columns);
    }
    let mut parts = seeds.map(|seed| Bytes::copy_from_slice(&seed));
    let pieces = piece::cut(columns);
    let hashes = pieces.each_ref().map(|it| piece::hash(it).0);
    parts[0] = [&seeds[0][..], hashes.as_flattened(), &classes]
        .concat()
        .into();
    let whole = Parts { lanes, parts };
    std::array::from_fn(|seat| {
        let (mut parts, mut piece) = (whole.hiding(seat), Bytes::new());
        if seat > 0 {
            let (part, own) = (&whole.parts[0], hash_range(seat));
            parts.parts[0] = [&part[..own.start], &part[own.end..]].concat().into();
            piece = pieces[seat - 1].clone();
        }
        Offer { parts, piece }
    })
}

/// Where part 0 has the hash of a helper's piece.
fn hash_range(helper: usize) -> std::ops::Range<usize> {
    let start = SEED_BYTES + (helper - 1) * HASH_BYTES;
    start..start + HASH_BYTES
}

impl Offer {
    /// The whole parts, and the piece. A piece that is not the one she vouched for to the other seats
    /// gives another digest. `None` if it is malformed.
    pub(crate) fn open(self, shape: &Shape, seat: usize) -> Option<(Parts, Bytes)> {
        let Self { mut parts, piece } = self;
        if seat == 0 {
            return piece.is_empty().then_some((parts, piece));
        }
        let (before, after) = parts.parts[0].split_at_checked(hash_range(seat).start)?;
        parts.parts[0] = [before, &piece::hash(&piece).0, after].concat().into();
        (piece.len() == piece::bytes(parts.columns_bytes(shape))).then_some((parts, piece))
    }
}

impl Parts {
    /// With the hash of a part in its place.
    pub fn hiding(&self, part: usize) -> Self {
        let mut hidden = self.clone();
        hidden.parts[part] = Bytes::copy_from_slice(&self.commitment(part).0);
        hidden
    }

    fn commitment(&self, part: usize) -> Hash {
        Hash::of(&[b"lantern part\0", &[part as u8], &self.parts[part]])
    }

    /// What all seats that got the same offer work out, or `None` if it is malformed.
    pub fn digest(&self, shape: &Shape, agent: OrganizerId, seat: usize) -> Option<Hash> {
        let lanes = usize::from(self.lanes);
        (lanes <= shape.lanes_of.get(&agent)?.len()).then_some(())?;
        let mut commitments = [[0; HASH_BYTES]; SEATS];
        for (part, (bytes, commitment)) in self.parts.iter().zip(&mut commitments).enumerate() {
            let length = [CLASSES_AT + shape.buckets * lanes, SEED_BYTES][part.min(1)];
            *commitment = match part == seat {
                true => bytes[..].try_into().ok()?,
                false => (bytes.len() == length).then(|| self.commitment(part).0)?,
            };
        }
        let (agent, lanes) = (agent.0.to_be_bytes(), self.lanes.to_be_bytes());
        let all = commitments.as_flattened();
        Some(Hash::of(&[
            b"lantern offer\0",
            &shape.duty.0,
            &agent,
            &lanes,
            all,
        ]))
    }

    /// For a helper, on parts that have a digest.
    pub fn vouches_for(&self, shape: &Shape, helper: usize, piece: &[u8]) -> bool {
        piece.len() == piece::bytes(self.columns_bytes(shape))
            && piece::hash(piece).0 == self.parts[0][hash_range(helper)]
    }

    pub fn columns_bytes(&self, shape: &Shape) -> usize {
        self.count(shape) * shape.column_bytes
    }

    /// One share of the classes, bucket by bucket.
    pub fn classes(&self, shape: &Shape, share: usize) -> Vec<u8> {
        match share {
            0 => self.parts[0][CLASSES_AT..].to_vec(),
            _ => self.expand(share, CLASSES_LABEL, self.count(shape)),
        }
    }

    /// One of shares 1 to 3 of the columns, bucket by bucket.
    pub fn columns(&self, shape: &Shape, share: usize) -> Vec<u8> {
        self.expand(share, COLUMNS_LABEL, self.columns_bytes(shape))
    }

    fn expand(&self, share: usize, label: u64, bytes: usize) -> Vec<u8> {
        let seed = self.parts[share]
            .first_chunk()
            .expect("checked for a digest");
        stream(seed, label).bytes(bytes)
    }

    fn count(&self, shape: &Shape) -> usize {
        shape.buckets * usize::from(self.lanes)
    }
}
