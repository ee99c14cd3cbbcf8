//! One connection's frames: those that wait for its socket, and reading the next.

use std::collections::VecDeque;
use std::io;

use lantern_feed::Network;
use lantern_front::limits::UNREAD_BYTES;
use lantern_subscription::wire::{self, Frame, HEAD_BYTES};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// Shorter frames share a write.
const WRITE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Peer {
    Phone(Network),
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
    writes: VecDeque<Vec<u8>>,
    /// Each goes only when no other write waits, as at the pacer, since a path may be slower than the uplink.
    backlog: VecDeque<Vec<u8>>,
    counted_bytes: usize,
    most_bytes: usize,
    is_closed: bool,
}

impl Outbox {
    pub fn new(peer: Peer) -> Self {
        let most_bytes = match peer {
            Peer::Phone(_) => UNREAD_BYTES,
            Peer::Replica => 64 << 20,
            Peer::Itself => usize::MAX,
        };
        Self {
            peer,
            unwritten: Mutex::new(Unwritten {
                most_bytes,
                ..Unwritten::default()
            }),
            has_news: Notify::new(),
        }
    }

    /// Lets the peer leave at least this much unread.
    pub fn allow(&self, bytes: usize) {
        let most_bytes = &mut self.unwritten.lock().most_bytes;
        *most_bytes = bytes.max(*most_bytes);
    }

    /// A peer that has left too much unread loses its connection.
    pub fn push(&self, bytes: Vec<u8>, is_backlog: bool) {
        let mut unwritten = self.unwritten.lock();
        unwritten.counted_bytes += self.counted(&bytes, is_backlog);
        unwritten.is_closed |= unwritten.counted_bytes > unwritten.most_bytes;
        match (unwritten.is_closed, is_backlog) {
            (true, _) => {}
            (false, true) => unwritten.backlog.push_back(bytes),
            (false, false) => unwritten.writes.push_back(bytes),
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
            let Some((bytes, fetches)) = self.next_write() else {
                return Ok(());
            };
            if bytes.is_empty() {
                self.has_news.notified().await;
                continue;
            }
            let write = async {
                stream.write_all(&bytes).await?;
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

    /// With how many items of backlog it holds. `None` once it is closed.
    fn next_write(&self) -> Option<(Vec<u8>, usize)> {
        let (mut unwritten, mut write, mut fetches) = (self.unwritten.lock(), Vec::new(), 0);
        while write.len() < WRITE_BYTES {
            let is_backlog = unwritten.writes.is_empty();
            let next = unwritten.writes.pop_front();
            let Some(bytes) = next.or_else(|| unwritten.backlog.pop_front()) else {
                break;
            };
            unwritten.counted_bytes -= self.counted(&bytes, is_backlog);
            fetches += usize::from(is_backlog);
            match write.is_empty() {
                true => write = bytes,
                false => write.extend(bytes),
            }
        }
        (!unwritten.is_closed).then_some((write, fetches))
    }

    fn counted(&self, bytes: &[u8], is_backlog: bool) -> usize {
        // The front has a limit of its own for the answers of a phone's fetches.
        match matches!(self.peer, Peer::Phone(_)) && is_backlog {
            true => 1 << 10,
            false => bytes.len(),
        }
    }

    async fn closed(&self) {
        while !self.unwritten.lock().is_closed {
            self.has_news.notified().await;
        }
    }
}

/// The head of a frame whose first byte has been read, and the whole frame's length.
pub(super) async fn read_head(
    stream: &mut (impl AsyncRead + Unpin),
    kind: u8,
    most_bytes: usize,
) -> io::Result<(Vec<u8>, usize)> {
    let mut head = vec![kind; HEAD_BYTES];
    stream.read_exact(&mut head[1..]).await?;
    let length = wire::framed_bytes(&head).filter(|it| *it <= most_bytes);
    Ok((head, length.ok_or(io::ErrorKind::InvalidData)?))
}

/// The rest of a frame whose first byte has been read.
pub(super) async fn read_frame<T: Frame>(
    stream: &mut (impl AsyncRead + Unpin),
    kind: u8,
    most_bytes: usize,
) -> io::Result<T> {
    let (mut frame, length) = read_head(stream, kind, most_bytes).await?;
    frame.resize(length, 0);
    stream.read_exact(&mut frame[HEAD_BYTES..]).await?;
    // One read of the socket can hold thousands of frames, and other connections must get their turn.
    tokio::task::coop::consume_budget().await;
    T::decode(frame.into()).map_err(io::Error::other)
}

/// Answers the request to leave HTTP.
pub(super) async fn switch(stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
    stream.write_all(switching("").as_bytes()).await?;
    stream.flush().await
}

/// That answer, with these further lines.
pub(super) fn switching(headers: &str) -> String {
    let (upgrade, date) = (
        lantern_subscription::frames::UPGRADE,
        crate::response::date(),
    );
    format!(
        "HTTP/1.1 101 Switching Protocols\r\nconnection: upgrade\r\nupgrade: {upgrade}\r\n{headers}date: {date}\r\n\r\n"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_page_passes_the_backlog_that_a_slow_path_has_not_taken() {
        let outbox = Outbox::new(Peer::Replica);
        let next = || {
            outbox
                .next_write()
                .map(|(bytes, fetches)| (bytes[0], fetches))
        };
        (1..=3).for_each(|byte| outbox.push(vec![byte; WRITE_BYTES], true));
        assert_eq!(next(), Some((1, 1)));
        outbox.push(vec![9; WRITE_BYTES], false);
        assert_eq!([next(), next(), next()], [(9, 0), (2, 1), (3, 1)].map(Some));
    }
}
