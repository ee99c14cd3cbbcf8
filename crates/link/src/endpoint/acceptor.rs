//! Taking the links that others dial.

use std::io;
use std::net::UdpSocket;

use lantern_protocol::Stretch;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use super::backlog::Waits;
use super::link::{Link, tune};
use super::links::{Endpoint, Links, Meter, Role};
use super::socket::Socket;
use crate::Credentials;

#[derive(Clone)]
pub struct Acceptor {
    endpoint: Endpoint,
    tls: TlsAcceptor,
}

impl Acceptor {
    /// Needs a runtime. For links over TCP alone.
    pub fn new(me: &Credentials) -> Self {
        Self {
            endpoint: Endpoint::without_udp(me),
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

    pub fn take_waits(&self) -> Waits {
        self.endpoint.links.take_waits()
    }

    /// Has its links wait longer, and tell their peers to.
    pub fn set_stretch(&self, stretch: Stretch) {
        self.endpoint.links.set_stretch(stretch);
    }

    /// The caller must look up [`Link::peer`] in the directory.
    pub async fn accept(&self, tcp: TcpStream) -> io::Result<Link> {
        Link::accept(&self.endpoint, &self.tls, tune(tcp)?).await
    }
}
