//! A question, as the phone sends it and as a relay holds it. Neither form has a secret.

use bytes::Bytes;
use lantern_encrypted_read as algebra;
use lantern_protocol::{Bucket, Hash, LayoutId};

use super::Basis;

/// The slots that a question can have. Relays see their number, so it goes up in coarse steps.
pub const SLOT_COUNTS: [usize; 4] = [2, 4, 8, 16];

/// Those that end [`Question::to_stored`].
pub const CHECKSUM_BYTES: usize = 4;

/// A question's hash, by which relays keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QuestionId(pub [u8; 32]);

impl QuestionId {
    pub fn of(bucket: Bucket, layout: LayoutId, bytes: &[u8]) -> Self {
        let bucket = bucket.0.to_be_bytes();
        Self(Hash::of(&[b"lantern question\0", &bucket, &layout.0, bytes]).0)
    }
}

/// What the phone sends. It may go to any number of replicas, and links her visits to them.
#[derive(Clone)]
pub struct Asked {
    pub id: QuestionId,
    pub layout: LayoutId,
    pub slots: usize,
    /// Each slot's, back to back.
    pub bytes: Bytes,
}

impl Asked {
    /// What each slot adds to a question. `None` for more channels than the algebra carries.
    pub fn slot_bytes(channels: u16) -> Option<usize> {
        Some(algebra::Shape::new(channels.into()).ok()?.question_bytes())
    }

    /// No slot is longer under a layout of at most so many channels.
    pub fn most_slot_bytes(channels: u16) -> usize {
        // A slot grows with the channels, but shrinks at each greater fold. No lesser fold's is longer than at 768.
        let widest = channels.min(algebra::MAX_CHANNELS as u16);
        [768, widest]
            .into_iter()
            .filter_map(Self::slot_bytes)
            .fold(0, usize::max)
    }
}

/// A question that is ready to be answered.
pub struct Question {
    id: QuestionId,
    slots: Vec<algebra::Question>,
}

impl Question {
    /// Any bytes are a question, if they fill one of the [`SLOT_COUNTS`].
    pub fn decode(basis: &Basis, bytes: &[u8]) -> Option<Self> {
        let id = QuestionId::of(basis.bucket, basis.layout, bytes);
        Self::decode_as(basis, id, bytes)
    }

    /// What a relay stores of the `bytes` that this was decoded from: those, and a checksum.
    pub fn to_stored(&self, basis: &Basis, bytes: &[u8]) -> Bytes {
        [bytes, &checksum(basis, self.id, bytes)].concat().into()
    }

    /// `None` if what was stored is damaged, or is another question's or another basis's.
    ///
    /// The checksum spares it the hash. A store may drop that, and then the hash decides.
    pub fn from_stored(basis: &Basis, id: QuestionId, stored: &[u8]) -> Option<Self> {
        match stored.split_last_chunk()? {
            (bytes, sum) if *sum == checksum(basis, id, bytes) => Self::decode_as(basis, id, bytes),
            _ => Self::decode(basis, stored).filter(|it| it.id == id),
        }
    }

    fn decode_as(basis: &Basis, id: QuestionId, bytes: &[u8]) -> Option<Self> {
        let each = basis.slot_bytes();
        SLOT_COUNTS
            .iter()
            .find(|slots| *slots * each == bytes.len())?;
        let slots =
            (bytes.chunks(each)).map(|it| algebra::Question::decode(&basis.public, it).ok());
        Some(Self {
            id,
            slots: slots.collect::<Option<_>>()?,
        })
    }

    /// The bytes that it was decoded from. `None` for another basis, and for some bytes that no phone makes.
    pub fn encode(&self, basis: &Basis) -> Option<Bytes> {
        let slots = self.slots.iter().map(|it| it.encode(&basis.public).ok());
        let bytes = slots.collect::<Option<Vec<_>>>()?.concat();
        (QuestionId::of(basis.bucket, basis.layout, &bytes) == self.id).then(|| bytes.into())
    }

    pub fn id(&self) -> QuestionId {
        self.id
    }

    /// For [`Prepared::answer`](super::Prepared::answer), which takes the slots of many questions at once.
    pub fn slots(&self) -> &[algebra::Question] {
        &self.slots
    }

    /// What it takes of a relay's memory.
    pub fn memory_bytes(&self) -> usize {
        self.slots.iter().map(|it| it.memory_bytes()).sum()
    }
}

/// It covers what the hash does, so that a file serves only the bucket and layout that it was hashed for.
fn checksum(basis: &Basis, id: QuestionId, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut sum = crc32fast::Hasher::new();
    for it in [
        &basis.bucket.0.to_be_bytes(),
        &basis.layout.0[..],
        &id.0,
        bytes,
    ] {
        sum.update(it);
    }
    sum.finalize().to_be_bytes()
}

#[test]
fn no_slot_is_longer_than_the_bound_for_its_channels_or_more() {
    let mut longest = 0;
    for channels in 1..=u16::MAX {
        longest = longest.max(Asked::slot_bytes(channels).unwrap_or(0));
        assert!(longest <= Asked::most_slot_bytes(channels), "{channels}");
    }
}
