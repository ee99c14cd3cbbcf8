//! The relay process.
//!
//! `rounds` drives its part in each round. `mesh` links the relay to agents and other relays, `shards`
//! runs a replica for each shard held, `following` gets the other shards' pages, and `public` feeds
//! the listener that phones use. `budget` sets
//! the pace, and [`operate`] reports on it all. Nothing here can tell real bytes from cover: the crate
//! links no code that opens a notification.
//!
//! `process` gives each of these the handles that it uses: `versions` of the directory, `peers` to send
//! to, the shards and the pace.
//!
//! One thread runs the mesh and the rounds. Each replica, the follower and the public listener have
//! threads of their own, so that neither a slow disk nor a crowd of phones delays a round.

mod budget;
pub mod command;
mod contacts;
mod error;
mod following;
mod home;
mod mesh;
mod message;
mod naps;
pub mod operate;
mod ownership;
mod peers;
mod process;
mod public;
mod room;
mod rounds;
mod shards;
mod versions;
pub mod visit;
mod witness;

pub use error::Error;
pub use home::Home;
pub use message::{Call, Reply};
pub use process::{Options, run};
