//! Making links, and the I/O around their sessions.
//!
//! A link begins as TLS over TCP, which proves both keys and carries the ticket for its QUIC
//! connection. TCP stays open, so a peer that crashes is noticed by its reset.

mod acceptor;
mod backlog;
mod detour;
mod dialler;
mod link;
mod links;
mod redial;
mod socket;
mod stagger;

pub use acceptor::Acceptor;
pub use backlog::Waits;
pub use detour::GoBetween;
pub use dialler::{Dialler, connect};
pub use link::{Link, Receiver, Sender, is_displaced};
pub use links::Meter;
