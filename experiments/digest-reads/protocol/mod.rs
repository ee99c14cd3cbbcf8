//! Light reads: digests of every page, and single columns by private information retrieval.
//!
//! A reader takes new [`Digest`]s from one replica. To [`Fetch`] a column it has that replica and
//! another each add up a subset of recent columns. Each subset alone is random, and they differ in
//! that column, so the XOR of the two sums is its *block*, which [`Digest::open`] checks.
//! docs/pages.md has the formats.

mod digest;
mod fetch;
mod frames;
mod point;
mod prepared;
mod query;
mod run;
mod xor;

pub use digest::{Digest, block_bytes};
pub use fetch::{Fetch, Key, Share};
pub use frames::{
    Ask, BadFrame, Digests, Follow, Frame, Introduction, MAX_FOLLOW_PAGES, MAX_LENGTH_BYTES, Pass,
    Read, Refused, Reply, Ticket, UPGRADE,
};
pub use point::corrections_bytes;
pub use prepared::Prepared;
pub use query::{MAX_BATCHED_FETCHES, MAX_QUERY_BYTES, MAX_QUERY_COLUMNS, MAX_QUERY_PAGES, Query};
pub use run::{BareRun, MAX_RUN_PAGES, Run};
