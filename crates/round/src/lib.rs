//! What agents and relays say in one round of one shard, and when. No I/O, no clock.
//!
//! `lantern-sending` has the agent's part, and `lantern-relay-core` the relay's. docs/round.md has the timeline.

mod message;
mod schedule;

pub use message::{Invite, Offer, Refusal, Task, ToAgent, ToRelay};
pub use schedule::Schedule;
