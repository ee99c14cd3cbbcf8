//! One connection's frames: those that wait for its socket, and reading the next.
//!
//! Waking a phone's task would cost a third as much as her write. So the outbox holds the stream, and whoever
//! brings frames writes them. The task is woken only to go on once a full socket has room, or to hear of backlog.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, Waker, ready};

use lantern_feed::Network;
use lantern_front::limits::UNREAD_BYTES;
use lantern_subscription::wire::{self, Frame, HEAD_BYTES};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Shorter frames share a write.
const WRITE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Peer {
    Phone(Network),
    Replica,
    /// The relay's own front or partner, which takes nothing of the uplink.
    Itself,
}

pub(super) type Sink = Pin<Box<dyn AsyncWrite + Send>>;

pub(super) struct Outbox {
    pub peer: Peer,
    /// She has sent a question, and takes it to be on its way until she has her `Following`.
    pub has_uploaded: AtomicBool,
    unwritten: Mutex<Unwritten>,
}

/// The connection's task holds this. Dropping it drops the stream, though frames may still be on their way.
pub(super) struct Writer<'a>(&'a Outbox);

#[derive(Default)]
struct Unwritten {
    stream: Option<Sink>,
    task: Option<Waker>,
    begun: Option<Write>,
    writes: VecDeque<Vec<u8>>,
    /// Each goes only when no other write waits, as at the pacer, since a path may be slower than the uplink.
    backlog: VecDeque<Vec<u8>>,
    /// The items of backlog that the socket has taken since the task last heard.
    taken: usize,
    counted_bytes: usize,
    most_bytes: usize,
    /// Why nothing more is written.
    ended: Option<io::Result<()>>,
}

#[derive(Default)]
struct Write {
    bytes: Vec<u8>,
    written: usize,
    /// The items of backlog among the bytes.
    fetches: usize,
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
            has_uploaded: AtomicBool::new(false),
            unwritten: Mutex::new(Unwritten {
                most_bytes,
                ..Unwritten::default()
            }),
        }
    }

    /// Lets the peer leave at least this much unread.
    pub fn allow(&self, bytes: usize) {
        let most_bytes = &mut self.unwritten.lock().most_bytes;
        *most_bytes = bytes.max(*most_bytes);
    }

    /// Call [`Self::send`] after the last. A peer that has left too much unread loses its connection.
    pub fn push(&self, bytes: Vec<u8>, is_backlog: bool) {
        let mut unwritten = self.unwritten.lock();
        unwritten.counted_bytes += self.counted(&bytes, is_backlog);
        if unwritten.counted_bytes > unwritten.most_bytes {
            unwritten.end(Ok(()));
        }
        match (&unwritten.ended, is_backlog) {
            (Some(_), _) => {}
            (None, true) => unwritten.backlog.push_back(bytes),
            (None, false) => unwritten.writes.push_back(bytes),
        }
    }

    /// Writes as much as the socket takes, and never blocks.
    pub fn send(&self) {
        let mut unwritten = self.unwritten.lock();
        let Some(task) = unwritten.task.take() else {
            return;
        };
        self.write(&mut unwritten, &task);
        match unwritten.taken > 0 || unwritten.ended.is_some() {
            true => task.wake(),
            false => unwritten.task = Some(task),
        }
    }

    pub fn close(&self) {
        self.unwritten.lock().end(Ok(()));
    }

    pub fn writer(&self, stream: impl AsyncWrite + Send + 'static) -> Writer<'_> {
        self.unwritten.lock().stream = Some(Box::pin(stream));
        Writer(self)
    }

    /// A stream that is full wakes the `task` once it has room.
    fn write(&self, unwritten: &mut Unwritten, task: &Waker) {
        while unwritten.ended.is_none() {
            let write = unwritten.begun.take();
            let Some(mut write) = write.or_else(|| self.next_write(unwritten)) else {
                return;
            };
            let Some(stream) = &mut unwritten.stream else {
                return;
            };
            match write.poll(stream, &mut Context::from_waker(task)) {
                Poll::Pending => return unwritten.begun = Some(write),
                Poll::Ready(Ok(())) => unwritten.taken += write.fetches,
                Poll::Ready(failed) => unwritten.end(failed),
            }
        }
    }

    fn next_write(&self, unwritten: &mut Unwritten) -> Option<Write> {
        let mut write = Write::default();
        while write.bytes.len() < WRITE_BYTES {
            let is_backlog = unwritten.writes.is_empty();
            let next = unwritten.writes.pop_front();
            let Some(bytes) = next.or_else(|| unwritten.backlog.pop_front()) else {
                break;
            };
            unwritten.counted_bytes -= self.counted(&bytes, is_backlog);
            write.fetches += usize::from(is_backlog);
            match write.bytes.is_empty() {
                true => write.bytes = bytes,
                false => write.bytes.extend(bytes),
            }
        }
        (!write.bytes.is_empty()).then_some(write)
    }

    fn counted(&self, bytes: &[u8], is_backlog: bool) -> usize {
        // The front has a limit of its own for the answers of a phone's fetches.
        match matches!(self.peer, Peer::Phone(_)) && is_backlog {
            true => 1 << 10,
            false => bytes.len(),
        }
    }
}

impl Unwritten {
    fn end(&mut self, why: io::Result<()>) {
        self.ended.get_or_insert(why);
        self.task.take().into_iter().for_each(Waker::wake);
    }
}

impl Write {
    fn poll(&mut self, stream: &mut Sink, context: &mut Context) -> Poll<io::Result<()>> {
        while let rest @ [_, ..] = &self.bytes[self.written..] {
            match ready!(stream.as_mut().poll_write(context, rest))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => self.written += count,
            }
        }
        stream.as_mut().poll_flush(context)
    }
}

impl Writer<'_> {
    /// Until the outbox is closed. `taken` hears how many items of backlog the socket has taken.
    pub async fn run(&self, taken: impl Fn(usize)) -> io::Result<()> {
        poll_fn(|context| {
            let mut unwritten = self.0.unwritten.lock();
            self.0.write(&mut unwritten, context.waker());
            if let Some(ended) = &mut unwritten.ended {
                return Poll::Ready(std::mem::replace(ended, Ok(())));
            }
            unwritten.task = Some(context.waker().clone());
            let fetches = std::mem::take(&mut unwritten.taken);
            drop(unwritten);
            if fetches > 0 {
                taken(fetches);
            }
            Poll::Pending
        })
        .await
    }

    /// Closes the outbox, and gives the stream back.
    pub fn finish(&self) -> Option<Sink> {
        let mut unwritten = self.0.unwritten.lock();
        unwritten.task = None;
        unwritten.end(Ok(()));
        unwritten.stream.take()
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        self.finish();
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
    use std::cell::Cell;
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    /// What has come so far.
    fn read(stream: &mut (impl AsyncRead + Unpin)) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(2 * WRITE_BYTES);
        stream.read_buf(&mut bytes).now_or_never();
        bytes
    }

    #[test]
    fn a_new_page_passes_the_backlog_that_a_slow_path_has_not_taken() {
        let (outbox, taken) = (Outbox::new(Peer::Replica), Cell::new(0));
        let (near, mut far) = tokio::io::duplex(WRITE_BYTES);
        let writer = outbox.writer(near);
        let mut task = pin!(writer.run(|fetches| taken.set(taken.get() + fetches)));
        let mut next = || {
            assert!(task.as_mut().now_or_never().is_none());
            (read(&mut far)[0], taken.get())
        };
        (1..=3).for_each(|byte| outbox.push(vec![byte; WRITE_BYTES], true));
        assert_eq!(next(), (1, 1));
        outbox.push(vec![9; WRITE_BYTES], false);
        assert_eq!([next(), next(), next()], [(2, 2), (9, 2), (3, 3)]);
    }

    #[test]
    fn frames_go_without_the_task_and_a_full_socket_loses_none() {
        let outbox = Outbox::new(Peer::Replica);
        let (near, mut far) = tokio::io::duplex(4);
        let writer = outbox.writer(near);
        let mut task = pin!(writer.run(drop));
        assert!(task.as_mut().now_or_never().is_none());
        for bytes in [vec![1, 2, 3], vec![4, 5], vec![6]] {
            outbox.push(bytes, false);
            outbox.send();
        }
        assert_eq!(read(&mut far), [1, 2, 3, 4]);
        assert!(task.as_mut().now_or_never().is_none());
        assert_eq!(read(&mut far), [5, 6]);

        drop(far);
        outbox.push(vec![7], false);
        outbox.send();
        assert!(matches!(task.now_or_never(), Some(Err(_))));
    }

    #[test]
    fn a_connection_closes_with_its_task_though_the_outbox_is_still_held() {
        let outbox = Outbox::new(Peer::Replica);
        let (near, mut far) = tokio::io::duplex(4);
        drop(outbox.writer(near));
        assert!(matches!(far.read_u8().now_or_never(), Some(Err(_))));
    }
}
