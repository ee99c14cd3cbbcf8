//! Making links to relays.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use lantern_protocol::{PublicKey, SignedDirectory, Stretch};
use tokio::net::TcpStream;

use super::detour::{GoBetween, Routes};
use super::link::{HANDSHAKE_LIMIT, Link, tune};
use super::links::{Endpoint, Links, Meter, Role};
use super::socket::Socket;
use super::stagger::Stagger;
use crate::dial::{self, Proxy};
use crate::{Credentials, bind};

/// Makes links to any number of relays, from one UDP socket.
#[derive(Clone)]
pub struct Dialler {
    endpoint: Endpoint,
    pub(super) me: Credentials,
    proxy: Option<Proxy>,
    stagger: Option<Arc<Stagger>>,
    pub(super) routes: Arc<Routes>,
}

/// One link, over TCP alone.
pub async fn connect(address: &str, me: &Credentials, server: PublicKey) -> io::Result<Link> {
    let tcp = tune(dial::tcp(address, None, HANDSHAKE_LIMIT).await?)?;
    Link::dial(&Endpoint::without_udp(me), (me, server), tcp, None).await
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
            routes: Arc::default(),
        }
    }

    /// For an agent, whose connection may be too thin for all her handshakes at once.
    #[must_use]
    pub fn staggered(self) -> Self {
        let stagger = self.proxy.is_none().then(|| Stagger::new().into());
        Self { stagger, ..self }
    }

    /// The version in force and those to come. A relay that cannot be dialled is then tried through those
    /// that share a shard with it.
    pub fn set_directories<'a>(&self, directories: impl Iterator<Item = &'a SignedDirectory>) {
        *self.routes.directories.lock() = directories.cloned().collect();
    }

    /// For a relay, which passes others' detours on over the links that this keeps.
    pub fn go_between(&self) -> GoBetween {
        GoBetween::new(self.me.clone(), self.routes.clone())
    }

    /// Has its links wait longer, and tell their peers to.
    pub fn set_stretch(&self, stretch: Stretch) {
        self.endpoint.links.set_stretch(stretch);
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
        Link::dial(&self.endpoint, (&self.me, server), tune(tcp)?, over_udp).await
    }
}
