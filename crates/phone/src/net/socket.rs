//! A metered TCP connection, with or without TLS, that never blocks.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lantern_link::dial::{Proxy, sole_address, tcp_blocking};
use lantern_subscription::crowding::Notice;
use mio::net::TcpStream;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustls::ClientConnection;

use super::control::Control;
use super::endpoint::{Endpoint, Trust};
use super::event_loop::Waker;
use crate::transport::Request;

/// For each address of a name.
const DIAL_LIMIT: Duration = Duration::from_secs(3);
/// The longest TLS record fits.
const READ_BYTES: usize = 17 << 10;

pub(super) struct Socket {
    tcp: Tcp,
    /// Until the server has taken the connection. A handshake's keys would be most of what a refused dial costs.
    trust: Option<Trust>,
    tls: Option<Box<ClientConnection>>,
    /// As it goes on the wire, once TLS has started.
    unsent: Vec<u8>,
    /// While notices may still come, with the start of the next.
    waiting: Option<Vec<u8>>,
    pub notice: Option<Notice>,
    has_had_notice: bool,
    control: Control,
    pub signs_of_life: u64,
}

enum Tcp {
    /// On a thread, which gives up when this is dropped.
    Dialling(Arc<Mutex<Option<io::Result<Arc<TcpStream>>>>>),
    Open(Arc<TcpStream>),
}

impl Socket {
    pub fn connect(endpoint: &Endpoint, waker: &Waker, control: &Control) -> io::Result<Self> {
        Ok(Self {
            trust: endpoint.tls.clone(),
            tls: None,
            tcp: Tcp::dial(endpoint, waker, control)?,
            unsent: Vec::new(),
            waiting: None,
            notice: None,
            has_had_notice: false,
            control: control.clone(),
            signs_of_life: 0,
        })
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.tcp, Tcp::Dialling(_))
    }

    /// Unless its handshake has begun, it will wait in the relay's queue for subscriptions.
    pub fn queue(&mut self) {
        if let Some(Trust::Key(key)) = self.trust {
            (self.trust, self.waiting) = (Some(Trust::Queues(key)), Some(Vec::new()));
        }
    }

    /// Whether notices have come, and nothing of the handshake.
    pub fn is_kept_waiting(&self) -> bool {
        self.has_had_notice && self.waiting.is_some()
    }

    /// The kernel would otherwise go on sending what it holds, for minutes.
    pub fn reset_at_close(&self) {
        if let Tcp::Open(stream) = &self.tcp {
            // This fails only if the connection has ended already.
            _ = socket2::SockRef::from(&**stream).set_linger(Some(Duration::ZERO));
        }
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.tls {
            Some(tls) => (bytes.chunks(Request::PIECE_BYTES))
                .try_for_each(|it| tls.writer().write_all(it))?,
            None => self.unsent.extend_from_slice(bytes),
        }
        self.flush().map(drop)
    }

    /// Adds what has come to `plain`, and returns false at the end of the connection. Many caches
    /// end without `close_notify`, and pages and frames say how long they are.
    pub fn receive(&mut self, plain: &mut Vec<u8>) -> io::Result<bool> {
        let stream = self.flush()?.ok_or(ErrorKind::WouldBlock)?;
        let mut buffer = [0; READ_BYTES];
        let bytes = (&*stream).read(&mut buffer).map_err(still_connecting)?;
        self.control.count_received(bytes);
        self.signs_of_life += bytes as u64;
        let after_notices = self.take_notices(&buffer[..bytes])?;
        let mut wire = after_notices.as_deref().unwrap_or(&buffer[..bytes]);
        let Some(tls) = &mut self.tls else {
            plain.extend_from_slice(wire);
            return Ok(bytes > 0);
        };
        while !wire.is_empty() {
            tls.read_tls(&mut wire)?;
            let state = tls.process_new_packets().map_err(io::Error::other)?;
            while let Ok(chunk @ [_, ..]) = tls.reader().into_first_chunk() {
                plain.extend_from_slice(chunk);
                let taken = chunk.len();
                tls.reader().consume(taken);
            }
            if state.peer_has_closed() {
                return Ok(false);
            }
        }
        Ok(bytes > 0)
    }

    /// While it waits, returns what has come of the handshake.
    fn take_notices(&mut self, wire: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let Some(unread) = &mut self.waiting else {
            return Ok(None);
        };
        unread.extend_from_slice(wire);
        while let Some(first) = unread.first() {
            if !Notice::begins_with(*first) {
                return Ok(self.waiting.take());
            }
            match Notice::take(unread).map_err(io::Error::other)? {
                None => break,
                notice => (self.notice, self.has_had_notice) = (notice, true),
            }
        }
        Ok(Some(Vec::new()))
    }

    /// Writes what the kernel takes. `None` while the connection is being made.
    fn flush(&mut self) -> io::Result<Option<Arc<TcpStream>>> {
        let stream = match &self.tcp {
            Tcp::Open(stream) => stream.clone(),
            Tcp::Dialling(outcome) => {
                let Some(stream) = outcome.lock().take().transpose()? else {
                    return Ok(None);
                };
                self.tcp = Tcp::Open(stream.clone());
                stream
            }
        };
        if self.trust.is_some() && !is_connected(&stream)? {
            return Ok(None);
        }
        if let Some(trust) = self.trust.take() {
            let tls = (self.tls).insert(trust.start().map_err(io::Error::other)?.into());
            tls.set_buffer_limit(None);
            tls.writer().write_all(&std::mem::take(&mut self.unsent))?;
        }
        // One packet, without `writev`: on a closed socket that raises SIGPIPE, which an app may not ignore.
        while let Some(tls) = self.tls.as_mut().filter(|tls| tls.wants_write()) {
            tls.write_tls(&mut self.unsent)?;
        }
        while !self.unsent.is_empty() {
            match (&*stream).write(&self.unsent).map_err(still_connecting) {
                Ok(bytes) => {
                    self.control.count_sent(bytes);
                    // The first write succeeds only once the server has taken the connection.
                    self.signs_of_life = self.signs_of_life.max(1);
                    self.unsent = self.unsent.split_off(bytes);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(Some(stream))
    }
}

impl Tcp {
    /// A look-up, a race between addresses and a proxy each need a thread.
    fn dial(endpoint: &Endpoint, waker: &Waker, control: &Control) -> io::Result<Self> {
        let (address, proxy) = (&endpoint.address, control.proxy());
        if let Some(address) = proxy.is_none().then(|| sole_address(address)).flatten() {
            let stream = connect(address, endpoint.loopback_source)?;
            return adopt(stream, &proxy, waker, control).map(Self::Open);
        }
        let outcome = Arc::new(Mutex::new(None));
        let wanted = Arc::downgrade(&outcome);
        let (address, waker, control) = (address.to_owned(), waker.clone(), control.clone());
        thread::Builder::new().spawn(move || {
            let dropped = || wanted.strong_count() == 0;
            let dialled = tcp_blocking(&address, proxy.as_ref(), DIAL_LIMIT, dropped);
            let stream = dialled.and_then(|stream| {
                stream.set_nonblocking(true)?;
                adopt(TcpStream::from_std(stream), &proxy, &waker, &control)
            });
            if let Some(outcome) = wanted.upgrade() {
                *outcome.lock() = Some(stream);
                waker.wake();
            }
        })?;
        Ok(Self::Dialling(outcome))
    }
}

fn is_connected(stream: &TcpStream) -> io::Result<bool> {
    match stream.peer_addr() {
        Ok(_) => Ok(true),
        Err(_) => stream.take_error()?.map_or(Ok(false), Err),
    }
}

fn connect(address: SocketAddr, loopback_source: Option<Ipv4Addr>) -> io::Result<TcpStream> {
    let Some(source) = loopback_source.filter(|_| address.is_ipv4() && address.ip().is_loopback())
    else {
        return TcpStream::connect(address);
    };
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from((source, 0)).into())?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

fn adopt(
    mut stream: TcpStream,
    proxy: &Option<Proxy>,
    waker: &Waker,
    control: &Control,
) -> io::Result<Arc<TcpStream>> {
    stream.set_nodelay(true)?;
    waker.watch(&mut stream)?;
    let stream = Arc::new(stream);
    match control.watch(&stream, proxy) {
        true => Ok(stream),
        false => Err(ErrorKind::ConnectionAborted.into()),
    }
}

/// Apple systems report a connection that is being made as `NotConnected`.
fn still_connecting(error: io::Error) -> io::Error {
    match error.kind() {
        ErrorKind::NotConnected => ErrorKind::WouldBlock.into(),
        _ => error,
    }
}
