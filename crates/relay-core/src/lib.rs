//! A relay's decisions about rounds and the pace. It touches no socket, file or clock, and both the
//! process and the simulation drive it.
//!
//! A shard's leader invites the owners of the page's columns, and publishes all that they offer. Nothing
//! here can tell real from cover. docs/round.md has the timeline.
//!
//! The replicas have a core of their own, in `lantern-replica`. This one reads their statuses and
//! hands them pages.

mod feed;
mod gathering;
mod lag;
mod output;
mod pace;
mod relay;
mod rounds;
mod turns;

pub use feed::{Due, Feed, Wanted};
pub use lag::LOOK_EVERY_MS;
pub use output::Output;
pub use pace::{LEAST_CARRIED_PERCENT, skips};
pub use relay::{Core, Input};
