//! One proxy for TCP and UDP. It sees the size and time of every TLS record and datagram, and can
//! cut or delay any direction of any link.
//!
//! A cut is silent, as a dead route is: it holds a stream's bytes back, and drops datagrams.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Result, ensure};
use lantern_cluster::ReservedPort;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::{datagrams, streams};
use lantern_judge::record::Node;

use super::wire::{Crossing, Rules, Wire};

/// A caller's number is the second byte of an address, and neither 0 nor 255.
const MAX_CALLERS: usize = 254;

pub struct Proxy {
    port: ReservedPort,
    rules: watch::Sender<Rules>,
    crossings: Arc<Mutex<Vec<Crossing>>>,
    _runtime: Runtime,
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::Duration;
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
