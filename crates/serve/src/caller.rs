//! A connection that has had no handshake yet.
//!
//! In a crowd most never get one: they are turned away, or served sooner elsewhere. If they cost much,
//! they would take the processor from those that do. So a phone's first message stays in the kernel.

use std::io;
use std::sync::Arc;

use rustix::net::{RecvFlags, recv};
use rustls::ServerConfig;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::subscriptions::KNOCK_SUFFIX;

/// A longer first message is read like one that has not all come.
const PEEK_BYTES: usize = 2560;

/// A connection whose first message has been read.
pub(crate) type Hello = StartHandshake<TcpStream>;

pub(crate) enum Caller {
    Unread(TcpStream),
    Read(Box<Hello>),
}

/// Whether a whole TLS record has come, with no partner's knock in it.
pub(crate) fn has_greeted_as_phone(socket: &TcpStream) -> bool {
    let mut bytes = [0; PEEK_BYTES];
    let peeked = recv(socket, &mut bytes, RecvFlags::PEEK | RecvFlags::DONTWAIT);
    match &bytes[..peeked.map_or(0, |(count, _)| count)] {
        [_, _, _, high, low, record @ ..] => {
            record.len() >= u16::from_be_bytes([*high, *low]).into()
                && memchr::memmem::find(record, KNOCK_SUFFIX.as_bytes()).is_none()
        }
        _ => false,
    }
}

impl Caller {
    /// The runtime that reads it watches the socket from then on.
    pub async fn hello(self) -> io::Result<Hello> {
        match self {
            Self::Read(hello) => Ok(*hello),
            Self::Unread(socket) => {
                let socket = TcpStream::from_std(socket.into_std()?)?;
                LazyConfigAcceptor::new(Default::default(), socket).await
            }
        }
    }

    pub async fn shake_hands(self, tls: &Arc<ServerConfig>) -> io::Result<TlsStream<TcpStream>> {
        self.hello().await?.into_stream(tls.clone()).await
    }

    /// Fails if it hangs up first.
    pub async fn stays_until<T>(&self, turn: impl Future<Output = T>) -> io::Result<T> {
        let socket = match self {
            Self::Unread(socket) => socket,
            Self::Read(hello) => &hello.io,
        };
        tokio::select! {
            biased;
            // Unread bytes keep it readable. This is ready only once it is closed.
            _ = socket.ready(Interest::PRIORITY) => Err(io::ErrorKind::ConnectionAborted.into()),
            turn = turn => Ok(turn),
        }
    }
}
