//! A metered TCP connection, with or without TLS, that never blocks.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lantern_link::dial::{Proxy, sole_address, tcp_blocking};
use mio::net::TcpStream;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustls::ClientConnection;

use super::control::Control;
use super::endpoint::Endpoint;
use super::event_loop::Waker;

/// For each address of a name.
const DIAL_LIMIT: Duration = Duration::from_secs(3);
/// The longest TLS record fits.
const READ_BYTES: usize = 17 << 10;

pub(super) struct Socket {
    tcp: Tcp,
    tls: Option<Box<ClientConnection>>,
    /// As it goes on the wire.
    unsent: Vec<u8>,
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
        let tls = (endpoint.tls.clone()).map(|(config, name)| ClientConnection::new(config, name));
        Ok(Self {
            tls: tls.transpose().map_err(io::Error::other)?.map(Box::new),
            tcp: Tcp::dial(endpoint, waker, control)?,
            unsent: Vec::new(),
            control: control.clone(),
            signs_of_life: 0,
        })
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.tcp, Tcp::Dialling(_))
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        match &mut self.tls {
            Some(tls) => {
                tls.set_buffer_limit(None);
                tls.writer().write_all(bytes)?;
            }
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
        let mut wire = &buffer[..bytes];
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

    /// Writes what the kernel takes. `None` while a thread is dialling.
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
