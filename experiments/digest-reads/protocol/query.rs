//! XOR private information retrieval from two replicas, over the columns of consecutive pages.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::fetch::{Fetch, Share};
use super::point::Scratch;
use super::prepared::Prepared;
use super::xor::{self, CacheLine, LINE_BYTES, Sum};
use crate::Hash;

pub const MAX_QUERY_PAGES: u64 = 2048;
pub const MAX_QUERY_COLUMNS: usize = 64;
/// A replica answers a query of recent pages with no more than this ahead of backlogs.
pub const MAX_BATCHED_FETCHES: usize = 24;
/// As it is sent.
pub const MAX_QUERY_BYTES: usize = 256 << 10;
/// Once it is expanded to a bit for each column.
const MAX_SUBSETS_BYTES: usize = 4 << 20;
const SEEDED: u8 = 0;
const LISTED: u8 = 1;

/// For each column to fetch, a subset of all the columns in `pages`.
#[derive(Clone, Debug)]
pub struct Query {
    pages: Range<u64>,
    fetches: usize,
    subsets: Subsets,
}

/// A posted query has a *branch*, the start of its last page's head. A replica that holds another
/// must not answer: its error would spare the columns from before the fork, and so depend on the choice.
#[derive(Clone, Debug)]
enum Subsets {
    Private(Fetch, Share),
    /// Each has one column, by its place, for the replica to see.
    Open(Vec<u32>),
    Seeded {
        branch: [u8; 16],
        seed: [u8; 16],
    },
    Listed {
        branch: [u8; 16],
        bits: Bytes,
    },
}

impl Query {
    /// `None` if it is past a limit, like the other constructors.
    pub fn private(fetch: Fetch, share: Share) -> Option<Self> {
        let (first, pages, fetches) = (fetch.first, fetch.pages, fetch.fetches.into());
        Self::new(first, pages, fetches, Subsets::Private(fetch, share))
    }

    pub(super) fn open(first: u64, pages: u16, places: Vec<u32>) -> Option<Self> {
        Self::new(first, pages, places.len(), Subsets::Open(places))
    }

    fn new(first: u64, pages: u16, fetches: usize, subsets: Subsets) -> Option<Self> {
        let fits = (1..=MAX_QUERY_PAGES).contains(&pages.into())
            && (1..=MAX_QUERY_COLUMNS).contains(&fetches);
        fits.then_some(Self {
            pages: first..first.checked_add(pages.into())?,
            fetches,
            subsets,
        })
    }

    pub fn fetches(&self) -> usize {
        self.fetches
    }

    pub fn pages(&self) -> Range<u64> {
        self.pages.clone()
    }

    /// From the body of a `POST`. `None` if it is malformed or past a limit.
    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let (first, pages) = (bytes.try_get_u64().ok()?, bytes.try_get_u16().ok()?);
        let (fetches, form) = (bytes.try_get_u8().ok()?, bytes.try_get_u8().ok()?);
        let mut branch = [0; 16];
        bytes.try_copy_to_slice(&mut branch).ok()?;
        let subsets = match form {
            SEEDED => Subsets::Seeded {
                branch,
                seed: bytes[..].try_into().ok()?,
            },
            LISTED => Subsets::Listed {
                branch,
                bits: bytes,
            },
            _ => return None,
        };
        Self::new(first, pages, fetches.into(), subsets)
    }

    /// The XOR of each subset's blocks, padded with zeros to the longest block in the query's pages.
    /// `None` if those are not among the consecutive `pages`, or the subsets do not fit them.
    pub fn answer(&self, pages: &[Arc<Prepared>]) -> Option<Bytes> {
        Self::answer_all(&[self], pages).pop()?
    }

    /// Each query's [answer](Self::answer), for much less than they would take one by one.
    pub fn answer_all(queries: &[&Self], pages: &[Arc<Prepared>]) -> Vec<Option<Bytes>> {
        let mut starts = vec![0];
        (pages.iter())
            .for_each(|page| starts.push(starts[starts.len() - 1] + page.digest.columns()));
        let table = Table {
            pages,
            starts,
            block_bytes: pages.iter().map(|page| page.block_bytes as u32).collect(),
        };
        let scratch = &mut Scratch::default();
        let mut placed = Vec::from_iter(queries.iter().map(|it| it.place(&table, scratch)));
        let mut sums: Vec<_> = placed.iter_mut().flatten().flat_map(Placed::sums).collect();
        let mut blocks = Vec::with_capacity(table.starts[pages.len()]);
        pages.iter().for_each(|page| blocks.extend(page.blocks()));
        xor::add_all(&blocks, &mut sums);
        Vec::from_iter(placed.into_iter().map(|it| it.map(Placed::answer)))
    }

    fn place(&self, table: &Table<'_>, scratch: &mut Scratch) -> Option<Placed<'_>> {
        let first = table.pages.first()?.digest.header.number.0;
        let index = |number: u64| usize::try_from(number.checked_sub(first)?).ok();
        let own = index(self.pages.start)?..index(self.pages.end)?;
        let head = table.pages.get(own.clone())?.last()?.head;
        let columns = table.starts[own.end] - table.starts[own.start];
        let block_bytes = table.block_bytes[own.clone()].iter().copied().max()? as usize;
        let subset_bytes = columns.div_ceil(8);
        let length =
            Some(self.fetches * subset_bytes).filter(|it| (1..=MAX_SUBSETS_BYTES).contains(it))?;
        let bits = match &self.subsets {
            Subsets::Private(fetch, share) => share.subsets(fetch, columns, scratch)?,
            Subsets::Open(places) => singletons(places, columns)?,
            Subsets::Seeded { branch, .. } | Subsets::Listed { branch, .. }
                if !head.0.starts_with(branch) =>
            {
                return None;
            }
            Subsets::Seeded { seed, .. } => expand(seed, length),
            Subsets::Listed { bits, .. } => bits.to_vec(),
        };
        (bits.len() == length).then(|| Placed {
            subsets: &self.subsets,
            head,
            first: table.starts[own.start],
            columns,
            block_bytes,
            bits,
            lines: vec![CacheLine::ZERO; self.fetches * block_bytes.div_ceil(LINE_BYTES)],
        })
    }
}

fn singletons(places: &[u32], columns: usize) -> Option<Vec<u8>> {
    let mut bits = vec![0; places.len() * columns.div_ceil(8)];
    for (subset, place) in bits.chunks_mut(columns.div_ceil(8)).zip(places) {
        *subset.get_mut(*place as usize / 8)? = 1 << (place % 8);
    }
    Some(bits)
}

fn expand(seed: &[u8; 16], length: usize) -> Vec<u8> {
    let block = |count: u32| Hash::of(&[b"lantern query\0", seed, &count.to_be_bytes()]).0;
    (0..).flat_map(block).take(length).collect()
}

/// Consecutive pages, and what every query needs to know of them.
struct Table<'a> {
    pages: &'a [Arc<Prepared>],
    /// The columns before each page, and then in all.
    starts: Vec<usize>,
    block_bytes: Vec<u32>,
}

/// A query among the columns of some pages that include its own.
struct Placed<'a> {
    subsets: &'a Subsets,
    /// That of its last page.
    head: Hash,
    first: usize,
    columns: usize,
    block_bytes: usize,
    bits: Vec<u8>,
    /// Each subset's sum, back to back.
    lines: Vec<CacheLine>,
}

impl Placed<'_> {
    fn sum_lines(&self) -> usize {
        self.block_bytes.div_ceil(LINE_BYTES).max(1)
    }

    fn sums(&mut self) -> impl Iterator<Item = Sum<'_>> {
        let (first, blocks, sum_lines) = (self.first, self.columns, self.sum_lines());
        let subsets = self.bits.chunks(blocks.div_ceil(8));
        let sum = move |(bits, lines)| Sum {
            first,
            blocks,
            bits,
            lines,
        };
        subsets.zip(self.lines.chunks_mut(sum_lines)).map(sum)
    }

    fn answer(self) -> Bytes {
        let sums = self.lines.chunks(self.sum_lines());
        let mut answer = Vec::with_capacity(sums.len() * self.block_bytes);
        for sum in sums {
            for (line, start) in sum.iter().zip((0..).step_by(LINE_BYTES)) {
                answer.extend_from_slice(&line.0[..LINE_BYTES.min(self.block_bytes - start)]);
            }
        }
        if let Subsets::Private(fetch, share) = self.subsets {
            share.mask(fetch, &self.head, &mut answer);
        }
        answer.into()
    }
}
