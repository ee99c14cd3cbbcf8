//! A relay's decisions about serving phones. No I/O: time is an argument, inputs are named `handle_*`
//! and outputs `poll`.
//!
//! A [`Follower`] gets the pages of the shards that the relay does not hold, so that it can serve any
//! bucket from its [`Recent`] pages, and [`route`] says what a request gets.
//! The [`Dispatcher`] says what goes out on the uplink next, and
//! measures the relay's [`Load`], from which [`load`] works out the federation's pace.
//!
//! All of it follows from the number of phones and the sizes of pages, and from nothing real.

mod allowance;
mod credit;
mod demand;
mod dispatcher;
pub mod follower;
pub mod load;
mod outlook;
mod queue;
mod recent;
mod refusal;
pub mod route;
mod steady;
mod uplink;

pub use allowance::Allowance;
pub use dispatcher::{
    Conditions, Counts, Dispatcher, HANDSHAKE_BYTES, Output, Pages, StreamId, Waiter,
};
pub use follower::Follower;
pub use load::Load;
pub use outlook::Outlook;
pub use queue::{Class, MAX_HANDSHAKES_OUT, Network};
pub use recent::Recent;
pub use refusal::{Refusal, Unavailable, within};
