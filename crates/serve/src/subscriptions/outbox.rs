//! One connection's frames: those that wait for its socket, and reading the next.

use std::io;

use lantern_subscription::wire::{self, Frame, HEAD_BYTES};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// Shorter frames share a write.
const WRITE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Peer {
    Phone,
    Replica,
    /// The relay's own front or partner, which takes nothing of the uplink.
    Itself,
}

pub(super) struct Outbox {
    pub peer: Peer,
    unwritten: Mutex<Unwritten>,
    has_news: Notify,
}

#[derive(Default)]
struct Unwritten {
    writes: Vec<Vec<u8>>,
    counted_bytes: usize,
    fetches: usize,
    is_closed: bool,
}

impl Outbox {
    pub fn new(peer: Peer) -> Self {
        Self {
            peer,
            unwritten: Mutex::default(),
            has_news: Notify::new(),
        }
    }

    /// A peer that has left too much unread loses its connection.
    pub fn push(&self, bytes: Vec<u8>, is_backlog: bool) {
        let (counted, limit) = match self.peer {
            // The front has a limit of its own for the answers of fetches.
            Peer::Phone => (if is_backlog { 1 << 10 } else { bytes.len() }, 64 << 10),
            Peer::Replica => (bytes.len(), 64 << 20),
            Peer::Itself => (0, 0),
        };
        let mut unwritten = self.unwritten.lock();
        unwritten.counted_bytes += counted;
        unwritten.fetches += usize::from(is_backlog);
        unwritten.is_closed |= unwritten.counted_bytes > limit;
        let Unwritten {
            writes, is_closed, ..
        } = &mut *unwritten;
        match writes.last_mut() {
            _ if *is_closed => writes.clear(),
            Some(last) if last.len() + bytes.len() <= WRITE_BYTES => last.extend(bytes),
            _ => writes.push(bytes),
        }
        drop(unwritten);
        self.has_news.notify_one();
    }

    pub fn close(&self) {
        self.unwritten.lock().is_closed = true;
        self.has_news.notify_one();
    }

    /// Until it is closed. `taken` hears how many items of backlog the socket has taken.
    pub async fn write_to(
        &self,
        mut stream: impl AsyncWrite + Unpin,
        taken: impl Fn(usize),
    ) -> io::Result<()> {
        loop {
            let Unwritten {
                writes,
                fetches,
                is_closed,
                ..
            } = std::mem::take(&mut *self.unwritten.lock());
            if is_closed {
                return Ok(());
            } else if writes.is_empty() {
                self.has_news.notified().await;
                continue;
            }
            let write = async {
                for bytes in writes {
                    stream.write_all(&bytes).await?;
                }
                stream.flush().await
            };
            tokio::select! {
                biased;
                written = write => written?,
                () = self.closed() => return Ok(()),
            }
            if fetches > 0 {
                taken(fetches);
            }
        }
    }

    async fn closed(&self) {
        while !self.unwritten.lock().is_closed {
            self.has_news.notified().await;
        }
    }
}

/// The rest of a frame whose first byte has been read.
pub(super) async fn read_frame<T: Frame>(
    stream: &mut (impl AsyncRead + Unpin),
    kind: u8,
    most_bytes: usize,
) -> io::Result<T> {
    let mut frame = vec![kind; HEAD_BYTES];
    stream.read_exact(&mut frame[1..]).await?;
    let length = wire::framed_bytes(&frame).filter(|it| *it <= most_bytes);
    frame.resize(length.ok_or(io::ErrorKind::InvalidData)?, 0);
    stream.read_exact(&mut frame[HEAD_BYTES..]).await?;
    // One read of the socket can hold thousands of frames, and other connections must get their turn.
    tokio::task::coop::consume_budget().await;
    T::decode(frame.into()).map_err(io::Error::other)
}

/// Answers the request to leave HTTP.
pub(super) async fn switch(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    let (upgrade, date) = (
        lantern_subscription::frames::UPGRADE,
        crate::response::date(),
    );
    let head = format!(
        "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: {upgrade}\r\ndate: {date}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await?;
    stream.flush().await
}
