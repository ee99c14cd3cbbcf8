//! One replica's part of a question, and the hashes and masks on which she and the phone must agree.

use lantern_protocol::answer::SLOTS;
use lantern_protocol::{Bucket, Hash, LayoutId, PageNumber};
use zeroize::Zeroizing;

use crate::sums::add_stream;

/// In a box, so that moving a share leaves no copy behind.
pub(crate) type Seed = Box<Zeroizing<[u8; 32]>>;

/// It stands for a *vector*: a weight of 8 bytes for each channel, and then for each slot a bit for
/// each channel. It is wiped on drop, and cannot be printed or stored.
#[derive(Clone)]
pub struct Share {
    pub(crate) bucket: Bucket,
    pub(crate) layout: LayoutId,
    pub(crate) seed: Seed,
    /// The long share's vector. Any other's comes from its seed.
    pub(crate) vector: Option<Zeroizing<Vec<u8>>>,
}

/// What an answer is bound to. The head fixes the whole table, so no mask ever covers two.
#[derive(Clone, Copy)]
pub(crate) struct Binding {
    pub head: Hash,
    pub layout: LayoutId,
    pub number: PageNumber,
}

pub(crate) fn vector_bytes(channels: usize) -> usize {
    8 * channels + SLOTS * channels.div_ceil(8)
}

pub(crate) fn xor(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, it)| *sum ^= it);
}

impl Share {
    pub fn bucket(&self) -> Bucket {
        self.bucket
    }

    pub fn layout(&self) -> LayoutId {
        self.layout
    }

    /// Whether it holds a whole vector, and not just a seed.
    pub fn is_long(&self) -> bool {
        self.vector.is_some()
    }

    pub(crate) fn write_vector(&self, out: &mut [u8]) {
        match &self.vector {
            Some(vector) => out.copy_from_slice(vector),
            None => {
                out.fill(0);
                add_stream(Hash::of(&[b"lantern share\0", &self.seed[..]]).start(), out);
            }
        }
    }

    pub(crate) fn add_mask(&self, page: &Binding, answer: &mut [u8]) {
        let (label, number) = (b"lantern answer\0", page.number.0.to_be_bytes());
        let key = Hash::of(&[label, &self.seed[..], &page.head.0, &page.layout.0, &number]);
        add_stream(key.start(), answer);
    }
}

impl Binding {
    /// The hash of a channel's row, as two elements of the field.
    pub fn row_hash(&self, channel: u16, row: &[u8]) -> [u64; 2] {
        let (label, channel) = (b"lantern checked\0", channel.to_be_bytes());
        let hash = Hash::of(&[label, &self.layout.0, &self.head.0, &channel, row]);
        let halves = hash.0.as_chunks().0;
        [halves[0], halves[1]].map(u64::from_le_bytes)
    }
}
