//! Real sockets and the real clock.

mod client;
mod connection;
mod control;
mod courier;
mod endpoint;
mod event_loop;
mod http;
mod lookup;
mod socket;
mod sockets;
#[cfg(test)]
mod tests;

pub use client::{Client, ClientError};
pub use control::Control;
pub(crate) use courier::{Courier, post};
pub use event_loop::{EventLoop, Waker};
pub(crate) use lookup::look_up;
pub use sockets::Sockets;
