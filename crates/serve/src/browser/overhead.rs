//! A bound on what a WebSocket's client sends besides its requests.
//!
//! Requests wait their turn at the front. Pings, text and empty fragments never get there, so they
//! are counted here, as the bytes that were read and carried nothing.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};
use tokio_tungstenite::tungstenite::Message;

const BYTES_PER_S: f64 = 256.0;
/// What a message that is not binary counts for, since it may need an answer.
const CONTROL_BYTES: f64 = 1024.0;
const LONGEST_HEADER_BYTES: usize = 14;

pub(super) struct Overhead {
    most_bytes: f64,
    /// The bytes that time had not yet forgiven, and when.
    owed: Mutex<(f64, Instant)>,
}

/// Fails once its client is past the bound.
pub(super) struct Counted<'a, R>(pub R, pub &'a Overhead);

impl Overhead {
    /// `most_bytes` must cover all that is read before a message is whole.
    pub fn new(most_bytes: usize) -> Self {
        Self {
            most_bytes: most_bytes as f64,
            owed: (0.0, Instant::now()).into(),
        }
    }

    pub fn handle_message(&self, message: &Message) -> io::Result<()> {
        self.add(match message {
            Message::Binary(it) => -((it.len() + LONGEST_HEADER_BYTES.min(3 * it.len())) as f64),
            _ => CONTROL_BYTES,
        })
    }

    fn add(&self, bytes: f64) -> io::Result<()> {
        let (mut owed, now) = (self.owed.lock(), Instant::now());
        let left = (owed.0 - BYTES_PER_S * (now - owed.1).as_secs_f64()).max(0.0);
        *owed = (left + bytes, now);
        match owed.0 <= self.most_bytes {
            true => Ok(()),
            false => Err(io::ErrorKind::QuotaExceeded.into()),
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Counted<'_, R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        Poll::Ready(self.1.add((buffer.filled().len() - before) as f64))
    }
}
