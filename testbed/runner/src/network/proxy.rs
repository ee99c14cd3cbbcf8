//! One proxy for TCP and UDP. It sees the size and time of every TLS record and datagram, and can
//! cut or delay any direction of any link.
//!
//! A cut is silent, as a dead route is: it holds a stream's bytes back, and drops datagrams.

use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_cluster::ReservedPort;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::{BEHIND_PROXY, INTERCEPTOR, datagrams, streams};
use lantern_judge::record::Node;

/// A caller's number is the second byte of an address, and neither 0 nor 255.
const MAX_CALLERS: usize = 254;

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
    callers: Vec<Node>,
    /// The ports that may be dialled: whose they are, and where it listens.
    ports: HashMap<u16, (Node, SocketAddr)>,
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

pub struct Proxy {
    port: ReservedPort,
    rules: watch::Sender<Rules>,
    crossings: Arc<Mutex<Vec<Crossing>>>,
    _runtime: Runtime,
}

/// What the tasks that carry traffic share.
#[derive(Clone)]
pub(super) struct Wire {
    pub rules: watch::Receiver<Rules>,
    crossings: Arc<Mutex<Vec<Crossing>>>,
}

/// Who dialled whom, and where the callee listens.
#[derive(Clone, Copy)]
pub(super) struct Route {
    pub caller: Node,
    pub callee: Node,
    pub source: Ipv4Addr,
    pub target: SocketAddr,
}

impl Proxy {
    pub fn start() -> Result<Self> {
        let runtime = (Builder::new_multi_thread().worker_threads(4).enable_all()).build()?;
        let (rules, watched) = watch::channel(Rules::default());
        let wire = Wire {
            rules: watched,
            crossings: Arc::default(),
        };
        let port = ReservedPort::new()?;
        let bind = |kind| {
            // All of the loopback interface's addresses, and no other interface.
            let socket = Socket::new(Domain::IPV4, kind, None)?;
            socket.bind_device(Some(b"lo"))?;
            socket.set_reuse_address(true)?;
            socket.set_nonblocking(true)?;
            socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port.address.port())).into())?;
            std::io::Result::Ok(socket)
        };
        let context = runtime.enter();
        streams::serve(bind(Type::STREAM)?, wire.clone())?;
        datagrams::serve(bind(Type::DGRAM)?, wire.clone())?;
        drop(context);
        Ok(Self {
            port,
            rules,
            crossings: wire.crossings,
            _runtime: runtime,
        })
    }

    pub fn port(&self) -> u16 {
        self.port.address.port()
    }

    /// Returns the number by which the proxy knows this process.
    pub fn add_caller(&self, node: Node) -> Result<u8> {
        let number = self.rules.borrow().callers.len() + 1;
        ensure!(
            number <= MAX_CALLERS,
            "the fault proxy takes at most {MAX_CALLERS} processes"
        );
        self.change(|rules| rules.callers.push(node));
        Ok(number as u8)
    }

    /// Calls to this address's port go to `node`, which listens there.
    pub fn add_callee(&self, node: Node, listens: SocketAddr) {
        self.change(|rules| _ = rules.ports.insert(listens.port(), (node, listens)));
    }

    /// Where the caller with this number dials that port. The shim does the same sum.
    pub fn address(&self, caller: u8, port: u16) -> SocketAddr {
        let [high, low] = port.to_be_bytes();
        ([127, caller, high, low], self.port()).into()
    }

    pub fn change(&self, change: impl FnOnce(&mut Rules)) {
        self.rules.send_modify(change);
    }

    /// What has crossed since the last call.
    pub fn take_crossings(&self) -> Vec<Crossing> {
        std::mem::take(&mut self.crossings.lock())
    }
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::Instant;

    use super::*;

    const CALLER: Node = Node::Agent(0);
    const CALLEE: Node = Node::Relay(0);
    const MOMENT: Duration = Duration::from_millis(200);

    /// A proxy, and the address at which the caller reaches `callee` through it.
    fn between(callee: SocketAddr) -> (Proxy, SocketAddr) {
        let proxy = Proxy::start().unwrap();
        proxy.add_callee(CALLEE, callee);
        proxy.change(|rules| rules.watched = true);
        let address = proxy.address(proxy.add_caller(CALLER).unwrap(), callee.port());
        (proxy, address)
    }

    fn seen(proxy: &Proxy) -> Vec<(Node, usize)> {
        let crossings = proxy.take_crossings();
        crossings.iter().map(|one| (one.from, one.bytes)).collect()
    }

    #[test]
    fn a_cut_holds_a_stream_until_it_heals() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (proxy, address) = between(listener.local_addr().unwrap());
        let mut caller = TcpStream::connect(address).unwrap();
        let mut callee = listener.accept().unwrap().0;
        proxy.change(|rules| _ = rules.cut.insert((CALLER, CALLEE)));
        let (record, mut read) = ([23, 3, 3, 0, 1, 9], [0; 6]);
        caller.write_all(&record).unwrap();
        callee.set_read_timeout(Some(MOMENT)).unwrap();
        assert!(callee.read_exact(&mut read).is_err());
        proxy.change(|rules| rules.cut.clear());
        callee.set_read_timeout(None).unwrap();
        callee.read_exact(&mut read).unwrap();
        assert_eq!((read, seen(&proxy)), (record, vec![(CALLER, 6)]));
    }

    #[test]
    fn datagrams_are_seen_delayed_and_dropped_in_each_direction() {
        let [caller, callee] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (proxy, address) = between(callee.local_addr().unwrap());
        let mut read = [0; 16];
        caller.send_to(b"ping", address).unwrap();
        let (_, back) = callee.recv_from(&mut read).unwrap();

        proxy.change(|rules| _ = rules.delays.insert(CALLEE, MOMENT));
        let sent = Instant::now();
        callee.send_to(b"pong!", back).unwrap();
        assert_eq!(caller.recv_from(&mut read).unwrap(), (5, address));
        assert!(sent.elapsed() >= MOMENT);
        assert_eq!(seen(&proxy), [(CALLER, 4), (CALLEE, 5)]);

        proxy.change(|rules| _ = rules.cut.insert((CALLER, CALLEE)));
        caller.send_to(b"lost", address).unwrap();
        callee.set_read_timeout(Some(MOMENT)).unwrap();
        assert!(callee.recv_from(&mut read).is_err());
        callee.send_to(b"heard", back).unwrap();
        assert_eq!(caller.recv(&mut read).unwrap(), 5);
    }
}
