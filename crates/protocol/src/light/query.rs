//! XOR private information retrieval from two replicas, over the columns of consecutive pages.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::xor::{self, Sum};
use super::{LINE_BYTES, Prepared};
use crate::Hash;

pub const MAX_QUERY_PAGES: u64 = 256;
pub const MAX_QUERY_COLUMNS: usize = 16;
pub const MAX_QUERY_BYTES: usize = 256 << 10;
const SEEDED: u8 = 0;
const LISTED: u8 = 1;

/// Stands for random subsets. No replica may see both a seed and the subsets that are made from
/// it, and none may be used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seed(pub [u8; 16]);

/// The start of a page's head. A replica that holds another branch must not answer: its error would
/// spare the columns from before the fork, and so depend on the choice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch([u8; 16]);

/// For each column to fetch, a subset of all the columns in `pages`.
#[derive(Clone, Debug)]
pub struct Query {
    pages: Range<u64>,
    /// That of the last page.
    branch: Branch,
    fetches: usize,
    subsets: Subsets,
}

#[derive(Clone, Debug)]
pub(super) enum Subsets {
    Seeded(Seed),
    Listed(Bytes),
}

impl Seed {
    pub fn next(self) -> Self {
        Self(start(&Hash::of(&[b"lantern next seed\0", &self.0])))
    }

    /// Subsets whose sums differ from the seed's by the `chosen` ones of so many `columns`.
    ///
    /// # Panics
    /// If a choice is out of range.
    pub fn subsets_but_for(self, columns: usize, chosen: &[usize]) -> Bytes {
        flip(self.expand(chosen.len() * columns.div_ceil(8)), chosen)
    }

    fn expand(self, length: usize) -> Vec<u8> {
        let block = |count: u32| Hash::of(&[b"lantern query\0", &self.0, &count.to_be_bytes()]).0;
        let blocks: Vec<_> = (0..length.div_ceil(32) as u32).map(block).collect();
        let mut bytes = blocks.into_flattened();
        bytes.truncate(length);
        bytes
    }
}

/// Subsets whose sums are the `chosen` ones of so many `columns`, for the replica to see.
///
/// # Panics
/// If a choice is out of range.
pub fn open_subsets(columns: usize, chosen: &[usize]) -> Bytes {
    flip(vec![0; chosen.len() * columns.div_ceil(8)], chosen)
}

fn flip(mut bits: Vec<u8>, chosen: &[usize]) -> Bytes {
    let subset_bytes = bits.len() / chosen.len().max(1);
    for (fetch, column) in chosen.iter().enumerate() {
        bits[fetch * subset_bytes..][..subset_bytes][column / 8] ^= 1 << (column % 8);
    }
    bits.into()
}

impl Branch {
    pub fn of(head: &Hash) -> Self {
        Self(start(head))
    }
}

fn start(hash: &Hash) -> [u8; 16] {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

impl Query {
    pub(super) fn new(
        first: u64,
        pages: u16,
        fetches: u8,
        branch: Branch,
        subsets: Subsets,
    ) -> Option<Self> {
        let fits = (1..=MAX_QUERY_PAGES).contains(&pages.into())
            && (1..=MAX_QUERY_COLUMNS).contains(&fetches.into());
        fits.then_some(Self {
            pages: first..first.checked_add(pages.into())?,
            branch,
            fetches: fetches.into(),
            subsets,
        })
    }

    pub fn pages(&self) -> Range<u64> {
        self.pages.clone()
    }

    /// From the body of a `POST`. `None` if it is malformed or past a limit.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let (first, pages) = (bytes.try_get_u64().ok()?, bytes.try_get_u16().ok()?);
        let (fetches, form) = (bytes.try_get_u8().ok()?, bytes.try_get_u8().ok()?);
        let mut branch = Branch::default();
        bytes.try_copy_to_slice(&mut branch.0).ok()?;
        let subsets = match form {
            SEEDED => Subsets::Seeded(Seed(bytes[..].try_into().ok()?)),
            LISTED => Subsets::Listed(bytes),
            _ => return None,
        };
        Self::new(first, pages, fetches, branch, subsets)
    }

    /// The XOR of each subset's blocks, padded with zeros to the longest block in the query's pages.
    /// `None` if those are not among the consecutive `pages`, or the subsets do not fit them.
    pub fn answer(&self, pages: &[Arc<Prepared>]) -> Option<Bytes> {
        Self::answer_all(&[self], pages).pop()?
    }

    /// Each query's [answer](Self::answer), for much less than they would take one by one.
    pub fn answer_all(queries: &[&Self], pages: &[Arc<Prepared>]) -> Vec<Option<Bytes>> {
        let placed: Vec<_> = queries.iter().map(|query| query.place(pages)).collect();
        let mut sums: Vec<_> = placed.iter().flatten().flat_map(Placed::sums).collect();
        let blocks: Vec<_> = pages.iter().flat_map(|page| page.blocks()).collect();
        xor::add_all(&blocks, &mut sums);
        let mut sums = sums.iter();
        let mut answer = |placed: &Placed| {
            let mut answer = Vec::with_capacity(placed.fetches * placed.block_bytes);
            for sum in sums.by_ref().take(placed.fetches) {
                answer.extend_from_slice(&sum.lines.as_flattened()[..placed.block_bytes]);
            }
            answer.into()
        };
        placed
            .iter()
            .map(|each| each.as_ref().map(&mut answer))
            .collect()
    }

    fn place(&self, pages: &[Arc<Prepared>]) -> Option<Placed> {
        let first = pages.first()?.digest.header.number.0;
        let index = |number: u64| usize::try_from(number.checked_sub(first)?).ok();
        let (before, rest) = pages.split_at_checked(index(self.pages.start)?)?;
        let own = rest.get(..index(self.pages.end)? - before.len())?;
        let count = |pages: &[Arc<Prepared>]| pages.iter().map(|page| page.digest.columns()).sum();
        let columns: usize = count(own);
        let length = self.fetches * columns.div_ceil(8);
        let bits = match &self.subsets {
            Subsets::Seeded(seed) => seed.expand(length).into(),
            Subsets::Listed(bits) => bits.clone(),
        };
        let fits = length > 0 && bits.len() == length;
        (fits && self.branch == Branch::of(&own.last()?.head)).then_some(Placed {
            first: count(before),
            columns,
            fetches: self.fetches,
            block_bytes: own.iter().map(|page| page.block_bytes).max()?,
            bits,
        })
    }
}

/// A query among the columns of some pages that include its own.
struct Placed {
    first: usize,
    columns: usize,
    fetches: usize,
    block_bytes: usize,
    bits: Bytes,
}

impl Placed {
    fn sums(&self) -> impl Iterator<Item = Sum<'_>> {
        self.bits.chunks(self.columns.div_ceil(8)).map(|bits| Sum {
            first: self.first,
            blocks: self.columns,
            bits,
            lines: vec![[0; LINE_BYTES]; self.block_bytes.div_ceil(LINE_BYTES)],
        })
    }
}
