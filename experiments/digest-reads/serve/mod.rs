//! Digests and private column fetches for light readers.
//!
//! A query is a random subset of columns, so answering it reveals nothing to this relay. A reader's
//! *source* passes its fetches on to a *partner* over a `link`, and adds the partner's masked answer
//! to its own.

mod batches;
mod frames;
mod http;
mod kept;
mod links;
mod partner;
mod service;
mod session;
mod sources;
mod sums;
mod threads;
mod tickets;

pub(crate) use http::{columns, digests};
pub(crate) use service::Light;
pub(crate) use session::{converse, switch};
pub(crate) use sources::{SOURCE_HEADER, Sources, Window};
pub(crate) use threads::Threads;
