//! A metered TCP connection, with or without TLS, in which every read has a deadline.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use lantern_link::tls;
use lantern_protocol::RelayEntry;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::Control;
use crate::reader::Deadline;

/// Where to connect, and whom to expect there.
#[derive(Clone)]
pub(crate) struct Endpoint {
    /// `host:port`.
    address: String,
    /// The `Host` header.
    pub host: String,
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

impl Endpoint {
    pub fn relay(relay: &RelayEntry) -> Self {
        Self {
            address: relay.public_address.clone(),
            host: "lantern".into(),
            tls: Some((
                tls::anonymous_client(relay.card.signing),
                tls::server_name(),
            )),
        }
    }

    /// From `http://HOST[:PORT]` or `https://HOST[:PORT]`.
    pub fn cache(url: &str) -> Option<Self> {
        let (scheme, host) = url.trim_end_matches('/').split_once("://")?;
        let (name, port) = match host.rsplit_once(':').filter(|_| !host.ends_with(']')) {
            Some((name, port)) => (name, Some(port.parse::<u16>().ok()?)),
            None => (host, None),
        };
        let server = ServerName::try_from(name.trim_matches(['[', ']']).to_owned()).ok()?;
        let (tls, usual_port) = match scheme {
            "http" => (None, 80),
            "https" => (Some((public_web_client(), server)), 443),
            _ => return None,
        };
        let address = format!("{name}:{}", port.unwrap_or(usual_port));
        Some(Self {
            address,
            host: host.into(),
            tls,
        })
    }
}

fn public_web_client() -> Arc<ClientConfig> {
    let roots = RootCertStore {
        roots: webpki_roots::TLS_SERVER_ROOTS.into(),
    };
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_root_certificates(roots)
        .with_no_client_auth();
    // A session ticket would link a phone's visits.
    config.resumption = rustls::client::Resumption::disabled();
    Arc::new(config)
}

pub(crate) enum Socket {
    Plain(Tcp),
    Tls(Box<StreamOwned<ClientConnection, Tcp>>),
}

impl Socket {
    pub fn connect(endpoint: &Endpoint, control: &Control, deadline: Deadline) -> io::Result<Self> {
        let tcp = Tcp::connect(&endpoint.address, control, deadline)?;
        let Some((config, name)) = &endpoint.tls else {
            return Ok(Self::Plain(tcp));
        };
        let tls = ClientConnection::new(config.clone(), name.clone()).map_err(io::Error::other)?;
        Ok(Self::Tls(Box::new(StreamOwned::new(tls, tcp))))
    }

    pub fn set_deadline(&mut self, deadline: Deadline) {
        match self {
            Self::Plain(tcp) => tcp.deadline = deadline,
            Self::Tls(tls) => tls.sock.deadline = deadline,
        }
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Plain(tcp) => tcp.write_all(bytes),
            Self::Tls(tls) => tls.write_all(bytes).and_then(|()| tls.flush()),
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(tcp) => tcp.read(buffer),
            Self::Tls(tls) => tls.read(buffer),
        }
    }
}

/// Bytes put the deadline off only so far, or a server could hold the phone with one now and then.
pub(crate) struct Tcp {
    stream: Arc<TcpStream>,
    control: Control,
    deadline: Deadline,
}

impl Tcp {
    fn connect(address: &str, control: &Control, deadline: Deadline) -> io::Result<Self> {
        let mut outcome = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in address.to_socket_addrs()? {
            outcome = TcpStream::connect_timeout(&address, time_left(control, deadline)?);
            if outcome.is_ok() {
                break;
            }
        }
        let stream = Arc::new(outcome?);
        stream.set_nodelay(true)?;
        if !control.watch(&stream) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Self {
            stream,
            control: control.clone(),
            deadline,
        })
    }
}

impl Read for Tcp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream
            .set_read_timeout(Some(time_left(&self.control, self.deadline)?))?;
        let bytes = (&*self.stream).read(buffer).map_err(name_timeout)?;
        self.control.count_received(bytes);
        Ok(bytes)
    }
}

impl Write for Tcp {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.stream
            .set_write_timeout(Some(time_left(&self.control, self.deadline)?))?;
        let bytes = (&*self.stream).write(buffer).map_err(name_timeout)?;
        self.control.count_sent(bytes);
        Ok(bytes)
    }

    /// One packet, without `writev`: on a closed socket that raises SIGPIPE, which an app may not ignore.
    fn write_vectored(&mut self, buffers: &[io::IoSlice<'_>]) -> io::Result<usize> {
        let parts: Vec<&[u8]> = buffers.iter().map(|buffer| &**buffer).collect();
        self.write(&parts.concat())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn time_left(control: &Control, deadline: Deadline) -> io::Result<Duration> {
    let left = control.time_until(deadline.given(control.heard_ms()));
    if left.is_zero() {
        Err(io::ErrorKind::TimedOut.into())
    } else {
        Ok(left)
    }
}

/// Unix reports a socket timeout as `WouldBlock`, which rustls takes as "try again".
fn name_timeout(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
        _ => error,
    }
}
