//! One replica's decisions. Time and randomness come in as arguments and storage is a trait.
//!
//! The caller feeds any number of inputs ([`Node::handle_message`], [`Node::propose`], and
//! [`Node::handle_time`] as `ticks` says) and then calls [`Node::flush`], as it does when the disk has done a job.
//!
//! `group` holds the facts that every part reads. Each other part owns its state, and is handed only the
//! parts that it needs. `state`, `inputs`, `flush` and `status` put them together.

mod ageing;
mod alone;
mod apply;
mod compaction;
mod currency;
mod disk;
mod elections;
mod flush;
mod going_back;
mod group;
mod held;
mod inputs;
mod late;
mod leading;
mod needed;
mod outbox;
mod proof;
mod proposing;
mod reports;
mod restarts;
mod retreat;
mod screen;
mod shelf;
mod signing;
mod state;
mod status;
mod staying;
mod tails;
mod terms;
mod ticks;
mod timing;
mod writer;

pub(crate) use currency::LEADERLESS_MS;
pub(crate) use state::Node;
#[cfg(test)]
pub(crate) use timing::TICK_MS;
pub(crate) use timing::{COMPACT_EVERY, HEARTBEAT_MS};
