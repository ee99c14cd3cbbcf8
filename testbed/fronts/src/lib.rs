//! Six replicas that serve subscriptions over made-up pages, for tests, fuzzing and the benchmark.
//!
//! A [`Simulation`] runs their real decisions on one clock, and [`serve`] starts a real server. A
//! [`Subscriber`] checks every answer of a light read against the [`Archive`], and an [`Asker`] those of an encrypted one.

mod archive;
mod asker;
mod simulation;
mod sockets;
mod subscriber;

pub use archive::{Archive, REPLICAS};
pub use asker::Asker;
pub use simulation::{KEYS_SEED, Phone, Simulation};
pub use sockets::{Connection, dial, listeners, request, serve};
pub use subscriber::Subscriber;
