//! One replica's decisions. Time and randomness come in as arguments and storage is a trait.
//!
//! The caller feeds any number of inputs ([`Node::handle_message`], [`Node::propose`] and
//! [`Node::tick`] every [`TICK_MS`]) and then calls [`Node::flush`], which writes what they changed
//! and only then lets out what depends on it.

mod compaction;
mod elections;
mod flush;
mod inputs;
mod late;
mod leading;
mod pages;
mod parts;
mod reach;
mod reports;
mod retreat;
mod screen;
mod signing;
mod stalls;
mod state;
mod status;
mod timing;
mod turns;

pub(crate) use state::{Node, Setup};
pub(crate) use status::LEADERLESS_MS;
pub(crate) use timing::{COMPACT_EVERY, TICK_MS};
