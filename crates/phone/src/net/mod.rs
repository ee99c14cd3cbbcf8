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
pub use courier::Courier;
pub(crate) use courier::post;
pub use event_loop::{EventLoop, Waker};
pub use lookup::LookedUp;
pub(crate) use lookup::look_up;
pub use sockets::Sockets;
