//! Making links, and the I/O around their sessions.
//!
//! A link begins as TLS over TCP, which proves both keys and carries the ticket for its QUIC
//! connection. TCP stays open, so a peer that crashes is noticed by its reset.

mod link;
mod links;
mod redial;
mod socket;
mod stagger;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lantern_protocol::PublicKey;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::dial::{self, Proxy};
use crate::session::Side;
use crate::{Credentials, bind, tls};
pub use link::{Link, Receiver, Sender, is_displaced};
use links::Endpoint;
pub use links::Meter;
use links::{Links, Role};
use socket::Socket;
use stagger::Stagger;

const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);

/// Makes links to any number of relays, from one UDP socket.
#[derive(Clone)]
pub struct Dialler {
    endpoint: Endpoint,
    me: Credentials,
    proxy: Option<Proxy>,
    stagger: Option<Arc<Stagger>>,
}

#[derive(Clone)]
pub struct Acceptor {
    endpoint: Endpoint,
    tls: TlsAcceptor,
}

/// One link, over TCP alone.
pub async fn connect(address: &str, me: &Credentials, server: PublicKey) -> io::Result<Link> {
    let dialler = Dialler {
        endpoint: Endpoint::new(Links::new(me, Role::Dialler, None, None)),
        me: me.clone(),
        proxy: None,
        stagger: None,
    };
    dialler.connect(address, server).await
}

impl Dialler {
    /// Needs a runtime. With a proxy it opens no UDP socket, so nothing can go round the proxy.
    pub fn new(me: &Credentials, proxy: Option<Proxy>, meter: Option<Meter>) -> Self {
        let open = || {
            let socket = bind::udp(SocketAddr::new(bind::every_address(), 0)).and_then(Socket::new);
            let warn = |error: &_| tracing::warn!(%error, "no UDP socket, so links will use TCP");
            socket.inspect_err(warn).ok()
        };
        let socket = proxy.is_none().then(open).flatten();
        Self {
            endpoint: Endpoint::new(Links::new(me, Role::Dialler, socket, meter)),
            me: me.clone(),
            proxy,
            stagger: None,
        }
    }

    /// For an agent, whose connection may be too thin for all her handshakes at once.
    #[must_use]
    pub fn staggered(self) -> Self {
        let stagger = self.proxy.is_none().then(|| Stagger::new().into());
        Self { stagger, ..self }
    }

    /// Reads nothing, runs no timer and sends nothing until then, on either path. So a peer that keeps
    /// asking for answers cannot tell when in that time the links' thread was busy.
    pub fn pause_until(&self, until: Instant) {
        self.endpoint.links.pause_until(until);
    }

    /// Connects to `address`, where only the holder of `server` will do.
    pub async fn connect(&self, address: &str, server: PublicKey) -> io::Result<Link> {
        let dial = || dial::tcp(address, self.proxy.as_ref(), HANDSHAKE_LIMIT);
        // After an orderly close, Linux would give the next socket this one's round trip.
        let reset = |tcp: TcpStream| _ = tcp.set_zero_linger();
        let tcp = match &self.stagger {
            Some(stagger) => stagger.connect(dial, reset).await?,
            None => dial().await?,
        };
        let peer = tcp.peer_addr()?;
        let over_udp = (self.endpoint.links.socket.as_ref()).map(|socket| socket.address_of(peer));
        let handshake = TlsConnector::from(self.me.client(server)).connect(tls::server_name(), tcp);
        let stream = timeout(HANDSHAKE_LIMIT, handshake).await??;
        Link::new(&self.endpoint, stream.into(), Side::Dialler(over_udp))
    }
}

impl Acceptor {
    /// Needs a runtime. For links over TCP alone.
    pub fn new(me: &Credentials) -> Self {
        Self {
            endpoint: Endpoint::new(Links::new(me, Role::Acceptor, None, None)),
            tls: me.mesh_server().into(),
        }
    }

    /// Needs a runtime. `udp` has the address and port of the TCP listener.
    pub fn with_udp(me: &Credentials, udp: UdpSocket, meter: Option<Meter>) -> io::Result<Self> {
        Ok(Self {
            endpoint: Endpoint::new(Links::new(
                me,
                Role::Acceptor,
                Some(Socket::new(udp)?),
                meter,
            )),
            tls: me.mesh_server().into(),
        })
    }

    /// The caller must look up [`Link::peer`] in the directory.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Link> {
        tcp.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_LIMIT, self.tls.accept(tcp)).await??;
        Link::new(&self.endpoint, stream.into(), Side::Acceptor)
    }
}
