//! The real network, as one run of one phone sees it.

use std::net::Ipv4Addr;

use lantern_protocol::RelayEntry;

use super::connection::HttpConnection;
use super::control::Control;
use super::endpoint::Endpoint;
use super::event_loop::{EventLoop, Waker};
use crate::error::Error;
use crate::transport::{Connection, Network};

/// TLS connections that wake a phone through an [`EventLoop`].
#[derive(Clone)]
pub struct Sockets {
    waker: Waker,
    control: Control,
    cache: Option<Endpoint>,
    loopback_source: Option<Ipv4Addr>,
}

impl Sockets {
    /// The loop returns `phone` when one of them has news. `control` meters them.
    pub fn new(events: &EventLoop, phone: usize, control: &Control) -> Self {
        Self {
            waker: events.waker(phone),
            control: control.clone(),
            cache: None,
            loopback_source: None,
        }
    }

    /// Relays on loopback will see this address, so that simulated phones are of many networks.
    pub fn with_loopback_source(self, address: Ipv4Addr) -> Self {
        let loopback_source = Some(address);
        Self {
            loopback_source,
            ..self
        }
    }

    pub(crate) fn with_cache(self, url: Option<&str>) -> Result<Self, Error> {
        let cache = url.map(|url| Endpoint::cache(url).ok_or(Error::BadCache));
        let cache = cache.transpose()?;
        Ok(Self { cache, ..self })
    }
}

impl Network for Sockets {
    fn dial(&mut self, relay: Option<&RelayEntry>) -> Box<dyn Connection> {
        let endpoint = relay.map(Endpoint::relay).or_else(|| self.cache.clone());
        let mut endpoint = endpoint.expect("a run without a cache dials only relays");
        endpoint.loopback_source = self.loopback_source;
        Box::new(HttpConnection::open(endpoint, &self.waker, &self.control))
    }
}
