//! The seeded network that the simulations share. It has no clock: callers pass the time.
//!
//! [`Network`] has links that behave like the product's. A simulation with faults of its own builds
//! them on [`Flights`].

mod flights;
mod links;

pub use flights::Flights;
pub use links::{Conditions, Message, Network};
