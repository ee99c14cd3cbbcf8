//! Accepted alerts and how far each has got.
//!
//! An alert is on disk before it is accepted. Progress is written a moment later, so a crash can
//! cost a repeat, which phones drop, and never an alert. Only alerts in use are held in memory.

pub mod alert;
pub mod audience;
mod behind;
pub mod check;
pub mod checker;
pub mod clock_setting;
pub mod copies;
mod copying;
mod correction;
mod corrections;
mod doubts;
mod erasure;
pub mod express;
mod foresight;
mod held;
mod ids;
pub mod inherited;
mod lately;
mod left_out;
mod listing;
pub mod merge;
pub mod merges;
mod misses;
mod naming;
mod needs;
pub mod orphans;
mod passing;
mod recipients;
mod restored;
pub mod revision;
pub mod series;
pub mod snapshot;
pub mod source;
mod sources;
mod stage;
mod stored;
pub mod submission;
mod table;
pub mod texts;
mod threads;
pub mod unreached;
pub mod waits;
mod write_ahead;

pub use stored::Stored;
pub use table::{Counts, Outbox, encode, index_alerts};
