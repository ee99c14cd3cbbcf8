//! Single requests to one chosen relay, for tools. Pages come back unverified.

use std::io::{self, ErrorKind};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use lantern_protocol::{Bucket, CertifiedPage, PageNumber, RelayEntry, SignedDirectory};

use super::connection::HttpConnection;
use super::control::Control;
use super::endpoint::Endpoint;
use super::event_loop::EventLoop;
use crate::buffered::BufferedConnection;
use crate::error::Trouble;
use crate::transport::{Head, Request, read_page};

/// A kept-alive, pinned connection to one relay's public listener.
pub struct Client {
    endpoint: Endpoint,
    timeout: Duration,
    control: Control,
    open: Option<(EventLoop, BufferedConnection<HttpConnection>)>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Failed(#[from] Trouble),
    /// With the body of the relay's answer.
    #[error("{0}: {1:?}")]
    Refused(Trouble, String),
}

impl Client {
    /// Connects at the first request. `timeout` bounds each request as a whole.
    pub fn new(relay: &RelayEntry, timeout: Duration) -> Self {
        Self::at(Endpoint::relay(relay), timeout)
    }

    pub(super) fn at(endpoint: Endpoint, timeout: Duration) -> Self {
        Self {
            endpoint,
            timeout,
            control: Control::default(),
            open: None,
        }
    }

    /// For its proxy.
    pub(super) fn under(self, control: &Control) -> Self {
        let control = control.clone();
        Self { control, ..self }
    }

    pub fn head(&mut self, bucket: Bucket) -> Result<Head, ClientError> {
        let body = self.get(&format!("/v1/buckets/{bucket}/head"))?;
        Ok(Head::parse(&body)?)
    }

    /// From one to `count` pages: a relay bounds the size of an answer.
    pub fn pages(
        &mut self,
        bucket: Bucket,
        from: PageNumber,
        count: u64,
    ) -> Result<Vec<CertifiedPage>, ClientError> {
        let body = self.get(&format!(
            "/v1/buckets/{bucket}/pages?from={from}&count={count}"
        ))?;
        let mut rest = &body[..];
        Ok(
            std::iter::from_fn(|| read_page(&mut rest, None).transpose())
                .collect::<Result<_, _>>()?,
        )
    }

    pub fn get(&mut self, path: &str) -> Result<Bytes, ClientError> {
        self.request(Request::Get(path))
    }

    pub fn post(&mut self, path: &str, body: &[u8]) -> Result<Bytes, ClientError> {
        self.request(Request::Post(path, body))
    }

    /// The date of the last answer, if that was a good one.
    pub(super) fn date_ms(&self) -> Option<u64> {
        // This client's clock stands at zero.
        Some(self.open.as_ref()?.1.lead?.most_ms.unsigned_abs())
    }

    fn request(&mut self, request: Request<'_>) -> Result<Bytes, ClientError> {
        let trouble = match self.exchange(request, SignedDirectory::MAX_BYTES) {
            Ok(answer) => return Ok(answer.into()),
            Err(trouble) => trouble,
        };
        let open = self.open.take();
        Err(
            match (
                open.as_ref()
                    .map(|(_, connection)| connection.explanation()),
                &trouble,
            ) {
                (Some(text @ [_, ..]), Trouble::Status(_) | Trouble::Busy(_)) => {
                    ClientError::Refused(trouble, String::from_utf8_lossy(text).into())
                }
                _ => trouble.into(),
            },
        )
    }

    fn exchange(&mut self, request: Request<'_>, max_bytes: usize) -> Result<Vec<u8>, Trouble> {
        let open = match self
            .open
            .take()
            .filter(|(_, connection)| connection.is_reusable())
        {
            Some(open) => open,
            None => {
                let (events, endpoint) = (EventLoop::new()?, self.endpoint.clone());
                let connection = HttpConnection::open(endpoint, &events.waker(0), &self.control);
                (events, BufferedConnection::new(Box::new(connection)))
            }
        };
        let (events, connection) = self.open.insert(open);
        connection.send(request, 0);
        let mut began = Instant::now();
        loop {
            if connection.is_excused() {
                began = Instant::now();
            }
            if let Poll::Ready(answer) = connection.body(max_bytes, 0) {
                return answer;
            }
            let left = self.timeout.checked_sub(began.elapsed());
            events.wait(left.ok_or(io::Error::from(ErrorKind::TimedOut))?)?;
        }
    }
}
