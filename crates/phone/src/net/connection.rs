//! HTTP on a socket.

use std::io::{self, ErrorKind};
use std::time::Duration;

use lantern_subscription::crowding::Notice;

use super::control::Control;
use super::endpoint::Endpoint;
use super::event_loop::Waker;
use super::http::Http;
use super::socket::Socket;
use crate::error::Trouble;
use crate::transport::{Connection, Piece, Request};

/// What a full relay would have asked for, had it spent a handshake on that.
const TURNED_AWAY: Duration = Duration::from_secs(5);

pub(super) struct HttpConnection {
    endpoint: Endpoint,
    waker: Waker,
    control: Control,
    /// A failure waits here for the next read.
    socket: io::Result<Socket>,
    http: Http,
    /// A cache may close a kept connection at any time, without a word. This request is then made
    /// again on a new one.
    unanswered: Option<String>,
}

impl HttpConnection {
    pub fn open(endpoint: Endpoint, waker: &Waker, control: &Control) -> Self {
        control.count_dial();
        Self {
            socket: Socket::connect(&endpoint, waker, control),
            endpoint,
            waker: waker.clone(),
            control: control.clone(),
            http: Http::default(),
            unanswered: None,
        }
    }

    fn write(&mut self, bytes: &[u8]) {
        if let Ok(Err(error)) = self.socket.as_mut().map(|socket| socket.send(bytes)) {
            self.socket = Err(error);
        }
    }

    /// Returns false at the end of the connection.
    fn read(&mut self) -> io::Result<bool> {
        match &mut self.socket {
            Ok(socket) => socket.receive(&mut self.http.input),
            Err(error) => Err(std::mem::replace(error, ErrorKind::BrokenPipe.into())),
        }
    }
}

impl Connection for HttpConnection {
    fn send(&mut self, request: Request<'_>) {
        self.unanswered = match request {
            Request::Get(path) if self.endpoint.is_cache && self.signs_of_life() > 0 => {
                Some(path.into())
            }
            _ => None,
        };
        if let (Request::Subscription(_), Ok(socket)) = (request, &mut self.socket) {
            socket.queue();
        }
        let bytes = (self.http).request(request, &self.endpoint.host, &self.endpoint.prefix);
        self.write(&bytes);
    }

    fn receive(&mut self) -> Result<Option<Piece>, Trouble> {
        loop {
            let piece = self.http.next()?;
            if let Some(frame) = self.http.frame_to_send() {
                self.write(&frame);
            }
            if piece.is_some() {
                return Ok(piece);
            }
            let is_open = self.read();
            self.unanswered.take_if(|_| !self.http.input.is_empty());
            match is_open {
                Ok(true) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                _ if let Some(path) = self.unanswered.take() => {
                    *self = Self::open(self.endpoint.clone(), &self.waker, &self.control);
                    self.send(Request::Get(&path));
                }
                Ok(false) if self.socket.as_ref().is_ok_and(Socket::is_kept_waiting) => {
                    return Err(Trouble::Busy(TURNED_AWAY));
                }
                Ok(false) => self.http.close(),
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn signs_of_life(&self) -> u64 {
        (self.socket.as_ref()).map_or(0, |socket| socket.signs_of_life)
    }

    fn is_closing(&self) -> bool {
        self.http.is_closing()
    }

    fn date_ms(&self) -> Option<u64> {
        self.http.date_ms
    }

    fn take_notice(&mut self) -> Option<Notice> {
        self.socket.as_mut().ok()?.notice.take()
    }

    fn is_excused(&self) -> bool {
        self.socket.as_ref().is_ok_and(Socket::is_dialling)
    }

    fn abandon(&mut self) {
        self.socket.iter().for_each(Socket::reset_at_close);
    }
}
