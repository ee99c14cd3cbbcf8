//! HTTP/1 requests and responses on one kept-alive connection, free of I/O.
//!
//! General clients were not used because the phone needs to count its bytes below TLS, run without
//! an async runtime, and send no header that it does not need.

use std::io::{self, ErrorKind};

use httparse::Status;
use jiff::fmt::rfc2822::DateTimeParser;
use lantern_subscription::crowding::KEYS_HEADER;
use lantern_subscription::frames::{self, UPGRADE};
use lantern_subscription::wire::Frame;

use crate::error::Trouble;
use crate::transport::{Piece, Request};

const MAX_HEADER_BYTES: usize = 32 << 10;
const MAX_HEADERS: usize = 128;
/// Such as 103 Early Hints, before the final response.
const MAX_INTERIM_RESPONSES: usize = 8;

#[derive(Default)]
pub(super) struct Http {
    /// What the server sent and has not been handed on.
    pub input: Vec<u8>,
    pub date_ms: Option<u64>,
    expects: Expects,
    interim_responses: usize,
    /// The first frames, which wait for the upgrade.
    frame: Option<Vec<u8>>,
    is_upgraded: bool,
    /// With the upgrade, which saves a round trip.
    has_asked_for_keys: bool,
    is_closing: bool,
    is_closed: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Expects {
    #[default]
    Headers,
    Bytes(u64),
    ChunkSize,
    Chunk(u64),
    /// The line end after a chunk, or after the empty one that ends a body.
    LineEnd {
        is_last: bool,
    },
    Close,
}

impl Http {
    /// What to send.
    pub fn request(&mut self, request: Request<'_>, host: &str, prefix: &str) -> Vec<u8> {
        if !matches!(request, Request::Frames(_)) {
            (self.expects, self.interim_responses, self.date_ms) = (Expects::Headers, 0, None);
        }
        let target = |path: &str| format!("{prefix}{path} HTTP/1.1\r\nHost: {host}\r\n");
        match request {
            Request::Get(path) => format!("GET {}\r\n", target(path)).into(),
            Request::Post(path, body) => {
                let (target, length) = (target(path), body.len());
                let headers = format!("POST {target}Content-Length: {length}\r\n\r\n");
                [headers.as_bytes(), body].concat()
            }
            Request::Subscription(bucket) => {
                self.frame = Some(Vec::new());
                let target = target(&format!("/v1/buckets/{bucket}/subscription?keys=1"));
                format!("GET {target}Connection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n").into()
            }
            Request::Frames(bytes) => match &mut self.frame {
                Some(waiting) => {
                    waiting.extend_from_slice(bytes);
                    Vec::new()
                }
                None => self.unsaid(bytes).into(),
            },
        }
    }

    pub fn frame_to_send(&mut self) -> Option<Vec<u8>> {
        let waiting = self.frame.take_if(|_| self.is_upgraded)?;
        Some(self.unsaid(&waiting).into())
    }

    /// These frames, but for a first request for keys that the relay has answered already.
    fn unsaid<'a>(&mut self, frames: &'a [u8]) -> &'a [u8] {
        if frames.is_empty() || !std::mem::take(&mut self.has_asked_for_keys) {
            return frames;
        }
        (frames.strip_prefix(&frames::Request::Keys.encode()[..])).unwrap_or(frames)
    }

    /// No more input will come.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing || self.is_closed
    }

    /// `None` if that needs more input.
    pub fn next(&mut self) -> Result<Option<Piece>, Trouble> {
        loop {
            let before = self.input.len();
            match self.advance()? {
                Some(piece) => return Ok(Some(piece)),
                None if self.input.len() < before => {}
                None if self.input.len() > MAX_HEADER_BYTES => return Err(malformed()),
                None if self.is_closed => Err(io::Error::from(ErrorKind::UnexpectedEof))?,
                None => return Ok(None),
            }
        }
    }

    fn advance(&mut self) -> Result<Option<Piece>, Trouble> {
        match self.expects {
            Expects::Bytes(0) => return Ok(Some(Piece::End)),
            Expects::Close if self.is_closed && self.input.is_empty() => {
                return Ok(Some(Piece::End));
            }
            _ if self.input.is_empty() => {}
            Expects::Headers => return self.headers(),
            Expects::Bytes(left) => return Ok(Some(self.body(left, Expects::Bytes))),
            Expects::Chunk(left) => {
                let then = |left| match left {
                    0 => Expects::LineEnd { is_last: false },
                    _ => Expects::Chunk(left),
                };
                return Ok(Some(self.body(left, then)));
            }
            Expects::Close => return Ok(Some(self.body(u64::MAX, |_| Expects::Close))),
            Expects::ChunkSize => match httparse::parse_chunk_size(&self.input) {
                Ok(Status::Complete((end, 0))) => {
                    self.go_on(end, Expects::LineEnd { is_last: true })
                }
                Ok(Status::Complete((end, bytes))) => self.go_on(end, Expects::Chunk(bytes)),
                Ok(Status::Partial) => {}
                Err(_) => return Err(malformed()),
            },
            Expects::LineEnd { is_last } => match (self.input.first_chunk(), is_last) {
                (None, _) => {}
                (Some(b"\r\n"), false) => self.go_on(2, Expects::ChunkSize),
                (Some(_), false) => return Err(malformed()),
                // Trailers are not read, so the connection cannot go on after them.
                (Some(end), true) => {
                    self.is_closing |= end != b"\r\n";
                    self.go_on(2, Expects::Bytes(0));
                }
            },
        }
        Ok(None)
    }

    fn go_on(&mut self, used_bytes: usize, expects: Expects) {
        (self.input, self.expects) = (self.input.split_off(used_bytes), expects);
    }

    fn body(&mut self, left: u64, then: impl Fn(u64) -> Expects) -> Piece {
        let bytes = left.min(self.input.len() as u64);
        self.expects = then(left - bytes);
        let rest = self.input.split_off(bytes as usize);
        Piece::Bytes(std::mem::replace(&mut self.input, rest).into())
    }

    fn headers(&mut self) -> Result<Option<Piece>, Trouble> {
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut response = httparse::Response::new(&mut headers);
        let end = match response.parse(&self.input) {
            Ok(Status::Complete(end)) if end <= MAX_HEADER_BYTES => end,
            Ok(Status::Partial) => return Ok(None),
            _ => return Err(malformed()),
        };
        let header = |name: &str| {
            let mut headers = response.headers.iter();
            let header = headers.find(|it| it.name.eq_ignore_ascii_case(name))?;
            std::str::from_utf8(header.value).ok()
        };
        let number = |name| header(name).and_then(|value| value.parse::<u64>().ok());
        let body = match (header("transfer-encoding"), number("content-length")) {
            (Some(_), _) => Expects::ChunkSize,
            (None, Some(bytes)) => Expects::Bytes(bytes),
            (None, None) => Expects::Close,
        };
        let mut options = header("connection").unwrap_or_default().split(',');
        self.is_closing = response.version == Some(0)
            || options.any(|option| option.trim().eq_ignore_ascii_case("close"));
        self.date_ms = header("date").and_then(|date| {
            let date = DateTimeParser::new().parse_timestamp(date).ok()?;
            date.as_millisecond().try_into().ok()
        });
        let status = response.code.ok_or_else(malformed)?;
        let (expects, refusal) = match (status, number("retry-after"), self.frame.is_some()) {
            (101, _, true) => (Expects::Close, None),
            (100 | 102..200, ..) if self.interim_responses < MAX_INTERIM_RESPONSES => {
                self.interim_responses += 1;
                (Expects::Headers, None)
            }
            (..200, ..) | (200, _, true) => return Err(Trouble::Malformed),
            (200, ..) => (body, None),
            (_, retry_s, _) => (body, Some(Trouble::of_status(status, retry_s))),
        };
        self.is_upgraded = status == 101;
        self.has_asked_for_keys = self.is_upgraded && header(KEYS_HEADER).is_some();
        self.frame.take_if(|_| refusal.is_some());
        self.go_on(end, expects);
        Ok(refusal.map(Piece::Refused))
    }
}

fn malformed() -> Trouble {
    io::Error::new(ErrorKind::InvalidData, "malformed HTTP response").into()
}

#[test]
fn she_asks_for_keys_again_only_if_the_relay_did_not_take_the_upgrade_for_that() {
    let keys = frames::Request::Keys.encode();
    for (header, times) in [("", 2), ("lantern-keys: 1\r\n", 1)] {
        let mut http = Http::default();
        let bucket = lantern_protocol::Bucket(0);
        http.request(Request::Subscription(bucket), "", "");
        http.request(Request::Frames(&keys), "", "");
        http.input = format!("HTTP/1.1 101 Switching Protocols\r\n{header}\r\n").into();
        assert!(matches!(http.next(), Ok(None)));
        let mut sent = http.frame_to_send().unwrap();
        sent.extend(http.request(Request::Frames(&keys), "", ""));
        assert_eq!(sent, keys.repeat(times));
    }
}
