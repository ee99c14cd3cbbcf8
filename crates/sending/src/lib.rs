//! An agent's send path. No I/O: time and randomness are arguments.
//!
//! It has two halves, for two threads. [`Sender`] knows what is real. It keeps a table of signed
//! columns for each bucket, and leaves those for the next offer in the [`Handoff`]. The other half does
//! all that a relay can see, and never waits for the first: [`Invites`] says which rounds to answer
//! and when, [`LaneLimit`] with how many lanes, and [`Assignment::offers`] takes whatever is in the
//! handoff and makes up the rest with cover. [`Followers`] get each shard's receipts.

mod class;
mod downlink;
mod follow;
mod handoff;
mod invites;
mod lane_limit;
mod offer;
mod queue;
mod sender;
mod table;

pub use downlink::{Downlink, Followers};
pub use follow::Follower;
pub use handoff::{Handoff, Lane, Plan};
pub use invites::{CLOCK_TOLERANCE_MS, Invites, Rejection};
pub use lane_limit::LaneLimit;
pub use offer::Assignment;
pub use queue::{Batch, Covered, KeyDelivery, Notification, Source};
pub use sender::{Glimpse, Refill, Sender};
