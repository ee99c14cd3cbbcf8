//! Waiting for the sockets of any number of phones on one thread.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Registry, Token};
use parking_lot::Mutex;

const WAKER: Token = Token(usize::MAX);
const EVENTS_AT_ONCE: usize = 256;

/// Says which phones to step. Each is known by a number of the caller's choice.
pub struct EventLoop {
    poll: Poll,
    events: Events,
    shared: Arc<Shared>,
}

/// Makes the loop return one phone's number, from any thread.
#[derive(Clone)]
pub struct Waker {
    shared: Arc<Shared>,
    phone: usize,
}

struct Shared {
    registry: Registry,
    waker: mio::Waker,
    woken: Mutex<Vec<usize>>,
}

impl EventLoop {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let shared = Arc::new(Shared {
            registry: poll.registry().try_clone()?,
            waker: mio::Waker::new(poll.registry(), WAKER)?,
            woken: Mutex::default(),
        });
        Ok(Self {
            poll,
            events: Events::with_capacity(EVENTS_AT_ONCE),
            shared,
        })
    }

    pub fn waker(&self, phone: usize) -> Waker {
        let shared = self.shared.clone();
        Waker { shared, phone }
    }

    /// The phones that have news. There may be none, even before `limit`.
    pub fn wait(&mut self, limit: Duration) -> io::Result<Vec<usize>> {
        match self.poll.poll(&mut self.events, Some(limit)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        let mut phones = std::mem::take(&mut *self.shared.woken.lock());
        let tokens = self.events.iter().map(|event| event.token());
        phones.extend(tokens.filter(|token| *token != WAKER).map(|token| token.0));
        Ok(phones)
    }
}

impl Waker {
    pub fn wake(&self) {
        self.shared.woken.lock().push(self.phone);
        (self.shared.waker.wake()).expect("an open event counter takes a write");
    }

    pub(super) fn watch(&self, stream: &mut TcpStream) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        (self.shared.registry).register(stream, Token(self.phone), interest)
    }
}
