//! Reaching a `host:port` on an ordinary network.
//!
//! A name's addresses are raced (RFC 8305), so a dead route costs a quarter of a second. Its look-up
//! has a limit of its own, and is remembered. With a proxy, only the proxy is ever looked up or
//! dialled: if it fails, so does the connection.

mod blocking;
mod lookup;
#[cfg(feature = "async")]
mod nonblocking;
mod proxy;

use std::time::Duration;

pub use blocking::{sole_address, tcp_blocking};
#[cfg(feature = "async")]
pub use nonblocking::{tcp, tcp_afresh};
pub use proxy::{BadProxy, Proxy};

/// How long an address has to itself before the next is tried too (RFC 8305, section 5).
const HEAD_START: Duration = Duration::from_millis(250);
/// A resolver whose first two servers are dead answers within this.
const LOOKUP_LIMIT: Duration = Duration::from_secs(30);
/// Tor may have to build a circuit first.
const PROXY_LIMIT: Duration = Duration::from_secs(30);

#[cfg(test)]
mod tests;
