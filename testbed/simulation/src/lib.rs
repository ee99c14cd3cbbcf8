//! Real agents, committees, replicas and readers under one seeded clock and network.
//!
//! Only the shells are models: sockets, the agent's store, and the relay's wiring. A [`World`] runs
//! them in steps of a few milliseconds, and one seed always gives the same run. An [`Alteration`]
//! stands between one relay's honest code and the network, and can do anything with what passes.

mod agent;
mod members;
mod network;
mod relay;
mod world;

pub use agent::Agent;
pub use network::{Frame, Party, Weather};
pub use relay::{Alteration, Honest};
pub use world::{Plan, ROUND_MS, World};
