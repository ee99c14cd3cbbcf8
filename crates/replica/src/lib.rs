//! One shard's replicated log: Raft, a gate for replicas that come back, and the page archive.
//!
//! A round's columns are one Raft entry. Once it is committed and flushed, each replica builds the
//! pages and the receipt for itself, and signs them once the replicas have decided on them.
//! With a majority's signatures they move to the archive, which is what readers see. The Raft log keeps only the last few dozen entries.
//!
//! `node` makes every decision and touches no socket, file or clock. [`Replica`] runs it on a
//! thread over the files of `store`; `simulation` runs it under seeded faults.

mod agreement;
mod allowance;
mod backfill;
mod candidate;
mod certified;
mod certify;
mod chain;
mod clock;
mod clock_note;
mod driver;
mod encoding;
mod error;
mod forgotten;
mod gate;
mod latest_round;
mod lock;
mod log;
mod membership;
#[cfg(any(test, feature = "simulation"))]
mod memory;
mod message;
mod node;
mod patience;
#[cfg(test)]
mod planted;
mod position;
mod proposal;
mod recovery;
mod repair;
mod retention;
mod scrub;
mod seen;
mod setup;
#[cfg(test)]
mod simulation;
mod starts;
mod status;
mod steps;
mod store;
mod tail;
mod watch;
mod witness;

pub use certified::{Certified, Receipts};
pub use driver::{Config, Replica, check_folder, found};
pub use error::Error;
pub use forgotten::SavedPage;
#[cfg(any(test, feature = "simulation"))]
pub use memory::MemoryReplica;
pub use message::{MAX_MESSAGE_BYTES, is_catching_up, leeway_ms};
pub use proposal::{Placing, Proposal};
pub use repair::last_repair;
pub use status::{Dispute, Event, Refusal, Role, Status};
pub use store::{Archive, ReadError};
pub use witness::Witness;
