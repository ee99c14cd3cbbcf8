//! Reading and writing frames.

use std::io;
use std::pin::Pin;
use std::time::Duration;

use lantern_feed::Refusal;
use lantern_protocol::light::{Ask, Frame, MAX_LENGTH_BYTES, Refused};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, Sleep, sleep, timeout};

use crate::shared::OWN_BYTES;

pub(super) const BODY_LIMIT: Duration = Duration::from_secs(2);
/// Outlasts the sleep of a dozing phone.
pub(super) const IDLE_LIMIT: Duration = Duration::from_secs(300);
/// No frame that the phone library sends is longer, so none needs room from the relay's pool.
pub(super) const MAX_ASK_BYTES: usize = OWN_BYTES;

/// Reads a connection's asks under one timer, which costs less to put off than a new one to set.
pub(super) struct Asks(Pin<Box<Sleep>>);

impl Asks {
    pub fn new() -> Self {
        Self(Box::pin(sleep(IDLE_LIMIT)))
    }

    pub async fn next(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Ask> {
        self.0.as_mut().reset(Instant::now() + IDLE_LIMIT);
        tokio::select! {
            biased;
            ask = receive(stream, MAX_ASK_BYTES) => ask,
            () = &mut self.0 => Err(io::ErrorKind::TimedOut.into()),
        }
    }
}

/// Waits for the next frame for as long as it takes, but not for the rest of one.
pub(super) async fn receive<F: Frame>(
    stream: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<F> {
    let (mut prefix, mut read) = ([0; MAX_LENGTH_BYTES], 0);
    let length = loop {
        prefix[read] = stream.read_u8().await?;
        read += 1;
        match F::length(&prefix[..read]) {
            Ok(None) => {}
            Ok(Some(length)) if length <= max_bytes => break length,
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    };
    let mut body = vec![0; length];
    timeout(BODY_LIMIT, stream.read_exact(&mut body)).await??;
    F::decode(&body).or(Err(io::ErrorKind::InvalidData.into()))
}

pub(super) async fn send(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

pub(super) fn refused(refusal: &Refusal) -> Refused {
    let (status, retry_s) = refusal.status(false);
    Refused {
        status,
        retry_s: retry_s.unwrap_or(0),
    }
}

pub(super) fn malformed() -> Refusal {
    Refusal::BadRequest("the query is malformed, too large or for other pages".into())
}
