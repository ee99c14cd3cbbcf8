//! A mutually authenticated link that carries postcard messages.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use lantern_protocol::PublicKey;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use tokio_util::io::InspectReader;
use tokio_util::sync::CancellationToken;

use super::links::Endpoint;
use super::links::{Entry, Key};
use crate::session::{
    Fault, MAX_FRAME_BYTES, MOST_HEADER_BYTES, Order, Room, Side, Stats, TcpFrame, Traffic, encode,
};
use crate::tls::{self, Credentials};

pub(super) const HANDSHAKE_LIMIT: Duration = Duration::from_secs(5);
/// A link that carried a batch once would otherwise hold a buffer of that size for ever.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// A link is dead when what its stream was sent has gone unacknowledged for this long.
#[cfg(target_os = "linux")]
const STREAM_LIMIT: Duration = Duration::from_secs(10);
/// What the kernel may hold unsent. The rest stays in the link's queue, where its users can see it.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;
const FAREWELL_LIMIT: Duration = Duration::from_secs(1);
/// TLS's, TCP's and IPv4's, for each packet.
const STREAM_OVERHEAD_BYTES: usize = 74;
const STREAM_PACKET_BYTES: usize = 1448;

/// TCP, or a detour's pipe, or TLS over either.
pub(super) trait Duplex: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static> Duplex for T {}

type Stream = Box<dyn Duplex>;
type Piped = Box<dyn FnMut(Bytes) -> Result<(), Fault> + Send + Sync>;
type Watcher = Box<dyn FnMut(&[u8]) + Send + Sync>;

pub struct Link {
    /// The key that the other end proved.
    pub peer: PublicKey,
    /// The relay that it passes through, if it is a detour.
    pub go_between: Option<PublicKey>,
    pub sender: Sender,
    pub receiver: Receiver,
}

/// Works from any thread. What it takes arrives once, unless the link ends.
#[derive(Clone)]
pub struct Sender {
    endpoint: Endpoint,
    key: Arc<Key>,
}

/// Dropping it ends the link. Keep reading it: it also answers the peer's echoes.
pub struct Receiver {
    link: Sender,
    frames: FramedRead<InspectReader<ReadHalf<Stream>, Watcher>, LengthDelimitedCodec>,
    /// Takes the frames of detours, which are otherwise dropped.
    pub(super) piped: Option<Piped>,
}

/// Whether a link ended because the peer took a newer one with the same key.
pub fn is_displaced(cause: &io::Error) -> bool {
    cause.get_ref().and_then(|it| it.downcast_ref()) == Some(&Fault::Displaced)
}

pub(super) fn tune(tcp: TcpStream) -> io::Result<TcpStream> {
    tcp.set_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(&tcp);
        socket.set_tcp_user_timeout(Some(STREAM_LIMIT))?;
        socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    }
    Ok(tcp)
}

impl Link {
    pub(super) async fn dial(
        endpoint: &Endpoint,
        (me, server): (&Credentials, PublicKey),
        stream: impl Duplex,
        over_udp: Option<SocketAddr>,
    ) -> io::Result<Self> {
        let handshake = TlsConnector::from(me.client(server)).connect(tls::server_name(), stream);
        let stream = Box::new(timeout(HANDSHAKE_LIMIT, handshake).await??);
        Ok(Self::new(endpoint, server, stream, Side::Dialler(over_udp)))
    }

    pub(super) async fn accept(
        endpoint: &Endpoint,
        tls: &TlsAcceptor,
        stream: impl Duplex,
    ) -> io::Result<Self> {
        let stream = Box::new(timeout(HANDSHAKE_LIMIT, tls.accept(stream)).await??);
        let peer = tls::peer_key(stream.get_ref().1).ok_or(io::ErrorKind::PermissionDenied)?;
        Ok(Self::new(endpoint, peer, stream, Side::Acceptor))
    }

    fn new(endpoint: &Endpoint, peer: PublicKey, stream: Stream, side: Side) -> Self {
        let sender = Sender {
            endpoint: endpoint.clone(),
            key: endpoint.links.insert(peer, side),
        };
        let (reader, writer) = tokio::io::split(stream);
        tokio::spawn(sender.clone().write_stream(writer));
        let watched = sender.clone();
        let watcher: Watcher = Box::new(move |_| {
            watched.inspect(|entry| entry.session.handle_heard(Instant::now()));
        });
        let reader = InspectReader::new(reader, watcher);
        let mut receiver = Receiver {
            link: sender.clone(),
            frames: FramedRead::with_capacity(reader, LengthDelimitedCodec::new(), 256),
            piped: None,
        };
        receiver.limit_frames(MAX_FRAME_BYTES);
        Self {
            peer,
            go_between: None,
            sender,
            receiver,
        }
    }

    /// A link is taken for an agent's until this says otherwise, which it must before the first read.
    pub fn carry(&self, traffic: Traffic) {
        self.sender
            .update(|entry, now| entry.session.carry(now, traffic));
    }
}

impl Sender {
    /// Never waits. `false` if the link is behind or gone, and the message was dropped.
    pub fn push(&self, order: Order, message: Bytes) -> bool {
        self.update(|entry, now| entry.session.push(now, Room::Live, order, message)) == Some(true)
    }

    /// The same, but the message may wait so long for another to share its packet, and may then be dropped.
    pub fn push_within(&self, wait: Duration, order: Order, message: Bytes) {
        (self.endpoint.links).gather((&self.key, wait), order, message);
    }

    /// For a backlog that must not be dropped: waits for room, and takes none of `push`'s. `false` if
    /// the link is gone, or no link could carry the message. Safe to cancel.
    pub async fn feed(&self, order: Order, message: Bytes) -> bool {
        loop {
            let room = self.key.room.notified();
            let attempt = |Entry { session, .. }: &mut Entry, now| {
                (session.has_backlog_room())
                    .then(|| session.push(now, Room::Backlog, order, message.clone()))
            };
            if let Some(taken) = self.update(attempt).unwrap_or(Some(false)) {
                return taken;
            }
            self.key.closed.run_until_cancelled(room).await;
        }
    }

    /// Feeds a message in sequence 0.
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.send_encoded(encode(message)).await
    }

    pub async fn send_encoded(&mut self, message: Bytes) -> io::Result<()> {
        let taken = self.feed(Order::Within(0), message).await;
        taken.then_some(()).ok_or(io::ErrorKind::BrokenPipe.into())
    }

    /// All zero once the link has ended.
    pub fn stats(&self) -> Stats {
        let stats = self.inspect(|entry| Stats {
            sent_bytes: entry.sent_bytes,
            ..entry.session.stats()
        });
        stats.unwrap_or_default()
    }

    /// Sends something over TCP, so that the link ends if the peer has forgotten it.
    pub fn request_echo(&self) {
        self.update(|entry, now| entry.session.request_echo(now));
    }

    /// Ends the link, and tells the peer that a newer one with its key has replaced it.
    pub fn displace(&self) {
        self.key.displaced.store(true, Ordering::Relaxed);
        self.close();
    }

    pub(super) fn traffic(&self) -> Traffic {
        (self.inspect(|entry| entry.session.traffic())).unwrap_or(Traffic::Agent)
    }

    /// Whether the peer's answer is overdue, or the link has ended.
    pub(super) fn is_doubtful(&self) -> bool {
        self.inspect(|entry| entry.session.is_doubtful(Instant::now())) != Some(false)
    }

    /// Returns when the link has been doubtful.
    pub(super) async fn doubted(&self) {
        self.key.doubted.notified().await;
    }

    pub(super) fn closed(&self) -> CancellationToken {
        self.key.closed.clone()
    }

    fn close(&self) {
        self.endpoint.links.remove(&self.key);
    }

    fn inspect<T>(&self, look: impl FnOnce(&mut Entry) -> T) -> Option<T> {
        self.endpoint.links.inspect(&self.key, look)
    }

    fn update<T>(&self, change: impl FnOnce(&mut Entry, Instant) -> T) -> Option<T> {
        self.endpoint.links.update(&self.key, change)
    }

    async fn write_stream(self, mut stream: WriteHalf<Stream>) {
        // Kept, because a frame that was cut short would garble a farewell.
        let mut unwritten = None;
        let writing = async {
            loop {
                let frame = unwritten.insert(self.next_stream_frame().await.encode());
                stream.write_all_buf(frame).await?;
                stream.flush().await?;
            }
        };
        let _: Option<io::Result<()>> = self.key.closed.run_until_cancelled(writing).await;
        self.close();
        if self.key.displaced.load(Ordering::Relaxed) {
            let farewell = async {
                for mut frame in unwritten.into_iter().chain([TcpFrame::Displaced.encode()]) {
                    stream.write_all_buf(&mut frame).await?;
                }
                stream.shutdown().await
            };
            timeout(FAREWELL_LIMIT, farewell).await.ok();
        }
    }

    async fn next_stream_frame(&self) -> TcpFrame {
        loop {
            self.endpoint.links.wait_out_pause().await;
            let take = |entry: &mut Entry, now| {
                let frame = entry.session.poll_tcp(now)?;
                let bytes = frame.clone().encode().remaining();
                let headers = bytes.div_ceil(STREAM_PACKET_BYTES) * STREAM_OVERHEAD_BYTES;
                self.endpoint
                    .links
                    .count_sent(&mut entry.sent_bytes, bytes + headers);
                Some(frame)
            };
            if let Some(frame) = self.update(take).flatten() {
                return frame;
            }
            self.key.stream_owed.notified().await;
        }
    }
}

impl Receiver {
    /// Sets the size past which a message ends the link.
    pub fn limit_frames(&mut self, max_bytes: usize) {
        let max_bytes = max_bytes.min(MAX_FRAME_BYTES);
        (self.frames.decoder_mut()).set_max_frame_length(max_bytes + MOST_HEADER_BYTES);
        (self.link).inspect(|entry| entry.session.limit_messages(max_bytes));
    }

    /// Offers `take` the messages that arrive while [`Self::receive`] waits, which spares waking this
    /// link's task for each. Their order is kept: `receive` gets any that it refuses, and until that is
    /// called again, those after it. `take` must not block or use the endpoint.
    pub fn shortcut<T: DeserializeOwned>(
        &mut self,
        mut take: impl FnMut(T) -> bool + Send + 'static,
    ) {
        let decode = move |bytes: &[u8]| postcard::from_bytes(bytes).is_ok_and(&mut take);
        (self.link).inspect(|entry| entry.shortcut = Some(Box::new(decode)));
    }

    /// The next message. Any error, the link's end included, is final. Safe to cancel.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        postcard::from_bytes(&self.next_message().await?).map_err(|error| {
            let cause = format!("malformed frame: {error}");
            io::Error::new(io::ErrorKind::InvalidData, cause)
        })
    }

    async fn next_message(&mut self) -> io::Result<Bytes> {
        loop {
            let polled = self.link.endpoint.links.poll_message(&self.link.key);
            let polled = polled.ok_or(io::ErrorKind::ConnectionAborted)?;
            if let Some(message) = polled.map_err(io::Error::other)? {
                match &mut self.piped {
                    _ if !message.is_piped => return Ok(message.bytes),
                    Some(handle) => handle(message.bytes).map_err(io::Error::other)?,
                    None => {}
                }
                tokio::task::consume_budget().await;
                continue;
            }
            let next = self.link.endpoint.links.between_pauses(self.frames.next());
            let frame = tokio::select! {
                biased;
                () = self.link.key.readable.notified() => continue,
                frame = next => frame.ok_or(io::ErrorKind::UnexpectedEof)??,
            };
            if frame.len() > KEPT_BUFFER_BYTES {
                let buffer = self.frames.read_buffer_mut();
                *buffer = buffer[..].into();
            }
            let frame = TcpFrame::parse(frame.freeze()).map_err(io::Error::other)?;
            self.link.endpoint.links.handle_tcp(&self.link.key, frame);
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.link.close();
    }
}
