//! What lies between the processes: a [`Proxy`] that sees and breaks their links, and a [`router`]
//! that gives loopback delay, loss and each relay's uplink.
//!
//! | Address | Use |
//! | --- | --- |
//! | 127.0.0.1 | Relays, as the directory lists them, and as they dial each other's public ports |
//! | 127.0.0.3 | [`BEHIND_PROXY`] |
//! | 127.0.0.4 | [`INTERCEPTOR`] |
//! | 127.0.0.5 | [`GREEDY`] |
//! | 127.0.4.0 to 127.0.11.255 | What relays dial from: see [`Host`] |
//! | The rest of 127.0.0.0/16 | Simulated phones |
//! | 127.CALLER.PORT | The proxy: the address tells it who calls which port |
//! | 127.255.0.1 | [`CONTROL`] |
//!
//! Only packets within 127.0.0.0/16 are routed, so a link through the proxy is lossy once.

mod datagrams;
mod proxy;
pub mod router;
mod streams;
mod uplinks;
mod wire;

use std::net::Ipv4Addr;

pub use proxy::Proxy;
pub use uplinks::Host;
pub use wire::{Crossing, Rules};

/// Where a relay listens if nothing may pass the proxy by.
pub const BEHIND_PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 3);
/// Where agents' links go while they are intercepted.
pub const INTERCEPTOR: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 4);
/// What the greedy client dials from. Whoever shared its address would be slowed with it.
pub const GREEDY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 5);
/// For the testbed's own requests to a process, which should not be slow or lost.
pub const CONTROL: Ipv4Addr = Ipv4Addr::new(127, 255, 0, 1);
