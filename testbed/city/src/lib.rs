//! A city of phones reading from relays on full uplinks, under one seeded clock and network.
//!
//! Phones are the product's reader and keeper. Relays are its follower, routes, dispatcher and loads,
//! in a shell that has no sockets. Pages are really signed and verified, but come from a stand-in for
//! the `rounds`. The same [`Scenario`] always gives the same [`Outcome`].
//!
//! Not modelled: TCP's windows, a relay's limit on connections, disks, and alerts. A wait is until the
//! keeper has scanned the page. journal/city-simulation.md has the results.

mod cases;
mod crowd;
mod district;
mod greedy;
mod outcome;
mod packet;
mod relay;
mod rounds;
mod run;
mod scenario;
mod wires;
mod world;

pub use cases::{Case, FAULTS_MS, SURGE_MS};
pub use outcome::{Group, Outcome, Tally, Waits};
pub use run::run;
pub use scenario::{Greed, Outage, Part, Scenario, Size};
