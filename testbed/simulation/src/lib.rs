//! The real cores of agents, relays and replicas under one seeded clock and network.
//!
//! Only the shells are models: sockets, disks and processors. A [`World`] runs
//! them in steps of a few milliseconds, and one seed always gives the same run. An [`Alteration`]
//! stands between one relay's honest code and the network, and can do anything with what passes.
//! A [`Contest`] has only one bucket's senders and readers, and so can hold a whole city's organizers.

mod agent;
mod contest;
mod members;
mod network;
mod prober;
mod puppet;
mod relay;
mod seat;
mod world;

pub use agent::Agent;
pub use contest::{Contest, Mishaps};
pub use lantern_fake_network::Conditions;
pub use network::{Frame, Party};
pub use puppet::{Orders, Puppet, Read};
pub use relay::Alteration;
pub use seat::Seat;
pub use world::{Plan, START_MS, STEP_MS, World};

pub const ROUND_MS: u64 = 2000;
