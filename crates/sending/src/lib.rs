//! An agent's core. No I/O: time and randomness are arguments.
//!
//! It has two halves, for two threads. [`Sender`] knows what is real. It keeps a table of signed
//! columns for each [`Channel`], and leaves in the [`Handoff`] those that have a try in the next offer, by the
//! [`Timetables`] that [`Bookings`] gave their alerts. [`Links`] does all that a relay can see, and never
//! waits for the first: [`Invites`] says which rounds to answer and when, [`LaneLimit`] with how many
//! lanes, and [`Assignment::offers`] takes whatever is in the handoff and makes up the rest with cover.
//! [`Followers`] get each shard's receipts.

mod channel;
mod class;
mod column;
mod credit;
mod downlink;
mod follow;
mod followers;
mod handoff;
mod invites;
mod lane_limit;
mod lease;
mod links;
mod offer;
mod outcome;
mod pace;
mod portion;
mod queue;
mod sender;
mod table;
mod timetable;
mod traffic;
mod turns;

pub use channel::{Arrangement, Channel};
pub use downlink::Downlink;
pub use follow::Follower;
pub use followers::Followers;
pub use handoff::{Handoff, Lanes, Plan, RealColumn};
pub use invites::{CLOCK_TOLERANCE_MS, Invites, Rejection};
pub use lane_limit::LaneLimit;
pub use links::{LinkState, Links, Notice, Now, Output, Shared, Transport};
pub use offer::Assignment;
pub use outcome::{Outcome, Published};
pub use pace::Pace;
pub use portion::Portion;
pub use queue::{Batch, KeyDelivery, Load, Notification, Recipients, Source};
pub use sender::{Exposure, Forecast, Refill, Sender};
pub use timetable::{Bookings, Need, Opening, Rank, TimetableKey, Timetables, Tries};
pub use traffic::{Outage, ShardTraffic, Traffic, Trouble, outage_ms};
