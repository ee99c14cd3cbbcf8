//! A connection that has had no handshake yet.
//!
//! In a crowd most never get one: they are turned away, or served sooner elsewhere. If they cost much,
//! they would take the processor from those that do. So a phone's first message stays in the kernel.

use std::io;
use std::sync::Arc;

use lantern_subscription::crowding::QUEUE_NAME;
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt};
use rustls::ServerConfig;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::subscriptions::KNOCK_SUFFIX;

/// A longer first message is read like one that has not all come.
const PEEK_BYTES: usize = 2560;
/// Bounds the kernel's memory for a slow phone, and still carries over 1 MB/s at 80 ms. A partner's grows with its path.
const SEND_BUFFER_BYTES: usize = 64 << 10;

/// A connection whose first message has been read.
pub(crate) type Hello = StartHandshake<TcpStream>;

pub(crate) enum Caller {
    Unread(TcpStream),
    Read(Box<Hello>),
}

/// What a phone's first message shows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Errand {
    /// She comes to subscribe, and takes notices while she waits.
    Queues,
    Unknown,
}

/// `None` unless a whole TLS record has come, with no partner's knock in it.
pub(crate) fn phones_greeting(socket: &TcpStream) -> Option<Errand> {
    let mut bytes = [0; PEEK_BYTES];
    let peeked = recv(socket, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT);
    let (&[.., high, low], rest) = bytes[..peeked.ok()?.0].split_first_chunk::<5>()?;
    let record = rest.get(..u16::from_be_bytes([high, low]).into())?;
    let names = |name: &str| memchr::memmem::find(record, name.as_bytes()).is_some();
    match names(QUEUE_NAME) {
        true => Some(Errand::Queues),
        false => (!names(KNOCK_SUFFIX)).then_some(Errand::Unknown),
    }
}

impl Caller {
    fn socket(&self) -> &TcpStream {
        match self {
            Self::Unread(socket) => socket,
            Self::Read(hello) => &hello.io,
        }
    }

    /// Fails if the kernel does not take all of it at once.
    pub fn tell(&self, notice: &[u8]) -> io::Result<()> {
        let sent = send(self.socket(), notice, SendFlags::DONTWAIT)?;
        (sent == notice.len())
            .then_some(())
            .ok_or(io::ErrorKind::WriteZero.into())
    }

    pub fn hang_up_after(self, notice: &[u8]) {
        // A socket that is closed with unread bytes is reset, and she might lose the notice.
        _ = recv(self.socket(), &mut [0; PEEK_BYTES], RecvFlags::DONTWAIT);
        _ = self.tell(notice);
    }

    pub async fn hello(self) -> io::Result<Hello> {
        match self {
            Self::Read(hello) => Ok(*hello),
            Self::Unread(socket) => LazyConfigAcceptor::new(Default::default(), socket).await,
        }
    }

    pub async fn shake_hands(self, tls: &Arc<ServerConfig>) -> io::Result<TlsStream<TcpStream>> {
        let hello = self.hello().await?;
        sockopt::set_socket_send_buffer_size(&hello.io, SEND_BUFFER_BYTES)?;
        hello.into_stream(tls.clone()).await
    }

    /// Fails if it hangs up first.
    pub async fn stays_until<T>(&self, turn: impl Future<Output = T>) -> io::Result<T> {
        tokio::select! {
            biased;
            // Unread bytes keep it readable. This is ready only once it is closed.
            _ = self.socket().ready(Interest::PRIORITY) => Err(io::ErrorKind::ConnectionAborted.into()),
            turn = turn => Ok(turn),
        }
    }
}
