//! An agent's core. No I/O: time and randomness are arguments.
//!
//! It has two halves, for two threads. [`Sender`] knows what is real. It keeps a stream
//! writer for each [`Channel`], and leaves in the [`Handoff`] those that
//! go in the next offer. [`Links`] does all that a relay can see, and never
//! waits for the first: [`Invites`] says which rounds to answer and when, `LaneLimit` with how many
//! lanes, and each offer takes whatever is in the handoff and makes up the rest with cover.
//! [`Followers`] get each shard's receipts.

mod backlog;
mod channel;
mod downlink;
mod follow;
mod followers;
mod handoff;
mod homes;
mod invites;
mod lane_limit;
mod links;
mod losses;
mod offer;
mod outcome;
mod pace;
mod portion;
mod queue;
mod recall;
mod sender;
mod shard;
mod testimony;
mod throughput;
mod time;
mod traffic;
mod turns;

pub use backlog::{Batch, KeyDelivery, Notification, Recipients, SEAM_BYTES, Source};
pub use channel::{Arrangement, Channel};
pub use downlink::Downlink;
pub use follow::Follower;
pub use followers::Followers;
pub use handoff::{Handoff, Lanes, Plan, RealColumn};
pub use invites::{Invites, Rejection};
pub use links::{LinkState, Links, Notice, Output, Shared, Transport};
pub use losses::Loss;
pub use offer::Assignment;
pub use outcome::{Outcome, Published};
pub use pace::Pace;
pub use portion::Portion;
pub use queue::Load;
pub use sender::{Forecast, Refill, Sender};
pub use shard::Exposure;
pub use testimony::Evidence;
pub use time::{CLOCK_TOLERANCE_MS, Now};
pub use traffic::{Outage, ShardTraffic, Traffic, Trouble, outage_ms};
