//! Relays that dial each other through the fault proxy. Phones and agents reach both sides.

use std::net::SocketAddr;

use anyhow::Result;
use lantern_protocol::Directory;

use crate::network::{Host, Proxy};
use lantern_judge::record::Node;

pub struct Partitions {
    proxy: Proxy,
    /// Each relay's number at the proxy, and its mesh port.
    relays: Vec<(u8, u16)>,
}

impl Partitions {
    pub fn new(directory: &Directory, hosts: &[Host]) -> Result<Self> {
        let (proxy, mut relays) = (Proxy::start()?, Vec::new());
        for (relay, entry) in directory.relays.iter().enumerate() {
            let address: SocketAddr = entry.mesh_address.parse()?;
            proxy.add_callee(Node::Relay(relay), address);
            relays.push((proxy.add_caller(Node::Relay(relay))?, address.port()));
        }
        let sources = (0..).map(Node::Relay).zip(hosts.iter().map(Host::source));
        proxy.change(|rules| rules.sources.extend(sources));
        Ok(Self { proxy, relays })
    }

    /// Where this relay dials each relay, to go through the proxy.
    pub fn addresses(&self, relay: usize) -> impl Iterator<Item = (usize, SocketAddr)> {
        let address = move |(_, port): &(u8, u16)| self.proxy.address(self.relays[relay].0, *port);
        self.relays.iter().map(address).enumerate()
    }

    /// Cuts these relays from the rest, on top of earlier cuts.
    pub fn cut(&self, side: &[usize]) {
        let others = (0..self.relays.len()).filter(|relay| !side.contains(relay));
        let pairs = others.flat_map(|other| side.iter().map(move |&one| [one, other]));
        let pairs = pairs.map(|pair| pair.map(Node::Relay));
        (self.proxy).change(|rules| rules.cut.extend(pairs.flat_map(|[a, b]| [(a, b), (b, a)])));
    }

    pub fn heal(&self) {
        self.proxy.change(|rules| rules.cut.clear());
    }
}
