//! A relay's decisions about rounds and the pace. It touches no socket, file or clock, and both the
//! process and the simulation drive it.
//!
//! With a committee, the shard's leader seats three helpers, they invite the agents, and the four
//! choose the pages on shares. On a rota, the leader invites the owners of the page's columns, and
//! publishes all that they offer. Either way nothing here can tell real from cover. docs/round.md has the timeline.
//!
//! The replicas have a core of their own, in `lantern-replica`. This one reads their statuses and
//! hands them pages.

mod clock;
mod feed;
mod leader;
mod message;
mod output;
mod pace;
mod proposals;
mod relay;
mod rota;
mod rounds;
mod seating;
mod sitting;
mod slowness;
mod throttle;
mod turns;

pub use feed::{Due, Feed, Wanted};
pub use message::{Body, Ready, ToPeer};
pub use output::Output;
pub use pace::{LEAST_CARRIED_PERCENT, skips};
pub use relay::{Core, Input};
