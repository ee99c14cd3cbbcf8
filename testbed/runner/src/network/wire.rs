//! What the proxy's TCP and UDP have in common: where traffic goes, the rules for it, and the record of it.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{BEHIND_PROXY, INTERCEPTOR};
use lantern_judge::record::Node;

/// One TLS record or datagram on its way.
#[derive(Clone, Copy, Debug)]
pub struct Crossing {
    pub at_us: u64,
    pub from: Node,
    pub to: Node,
    pub transport: Transport,
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Tcp,
    Udp,
}

/// What the proxy does. Each pair is a direction: from, to.
#[derive(Clone, Default)]
pub struct Rules {
    pub(super) callers: Vec<Node>,
    /// The ports that may be dialled: whose they are, and where it listens.
    pub(super) ports: HashMap<u16, (Node, SocketAddr)>,
    /// The addresses from which the proxy dials for relays that have an uplink.
    pub sources: HashMap<Node, Ipv4Addr>,
    pub cut: HashSet<(Node, Node)>,
    /// How long each record or datagram from a node is held. A stream's delays add up.
    pub delays: HashMap<Node, Duration>,
    /// On every link. At 100, UDP is blocked.
    pub datagram_loss_percent: u32,
    /// Nodes that receive only the first half of each record.
    pub halved: HashSet<Node>,
    /// Whether agents reach the [`INTERCEPTOR`] in place of each relay.
    pub intercepted: bool,
    /// Whether to keep the [`Crossing`]s.
    pub watched: bool,
}

/// What the tasks that carry traffic share.
#[derive(Clone)]
pub(super) struct Wire {
    pub rules: watch::Receiver<Rules>,
    pub(super) crossings: Arc<Mutex<Vec<Crossing>>>,
}

/// Who dialled whom, and where the callee listens.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub caller: Node,
    pub callee: Node,
    pub source: Ipv4Addr,
    pub target: SocketAddr,
}

impl Wire {
    pub fn route(&self, dialled: IpAddr) -> Result<Route> {
        let IpAddr::V4(dialled) = dialled else {
            anyhow::bail!("the proxy's addresses are IPv4");
        };
        let [_, number, high, low] = dialled.octets();
        let rules = self.rules.borrow();
        let caller = rules.callers.get(usize::from(number).wrapping_sub(1));
        let callee = rules.ports.get(&u16::from_be_bytes([high, low]));
        let &(callee, mut target) = callee.context("no such port")?;
        if rules.intercepted
            && target.ip() == BEHIND_PROXY
            && matches!(caller, Some(Node::Agent(_)))
        {
            target.set_ip(INTERCEPTOR.into());
        }
        let caller = *caller.context("a stranger")?;
        Ok(Route {
            caller,
            callee,
            source: *rules.sources.get(&caller).unwrap_or(&Ipv4Addr::LOCALHOST),
            target,
        })
    }

    pub fn note(&self, (from, to): (Node, Node), transport: Transport, bytes: usize) {
        if self.rules.borrow().watched {
            let at_us = crate::time::now_us();
            self.crossings.lock().push(Crossing {
                at_us,
                from,
                to,
                transport,
                bytes,
            });
        }
    }
}
