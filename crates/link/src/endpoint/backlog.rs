//! A relay's order of service for datagrams: other relays' at once, and agents' link by link behind them.
//!
//! All arrive on one socket, where a heartbeat would wait behind every offer of a round. Reading a
//! datagram costs far less than acting on it, so the socket is emptied first.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::session::LinkId;

/// What a link may have waiting. Past that it is served at once, which bounds the memory.
pub const MOST_WAITING: usize = 64;
/// Links that are served between two looks at the socket and the other tasks.
pub const LINKS_PER_TURN: usize = 16;

/// How far behind an endpoint runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// The longest that a datagram or a timer has waited since this was last asked.
    pub longest: Duration,
    /// All that agents sent up to this long ago has been passed on.
    pub backlog: Duration,
}

#[derive(Default)]
pub struct Backlog {
    /// Each link with datagrams or a timer that is due, and since when.
    links: VecDeque<(Instant, LinkId)>,
    longest: Duration,
}

impl Backlog {
    pub fn push(&mut self, now: Instant, link: LinkId) {
        self.links.push_back((now, link));
    }

    pub fn pop(&mut self, now: Instant) -> Option<LinkId> {
        let (since, link) = self.links.pop_front()?;
        self.note_wait(since, now);
        Some(link)
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn note_wait(&mut self, since: Instant, now: Instant) {
        self.longest = self.longest.max(now - since);
    }

    pub fn take_waits(&mut self, now: Instant) -> Waits {
        let backlog = self.links.front().map_or(Duration::ZERO, |it| now - it.0);
        let longest = std::mem::take(&mut self.longest).max(backlog);
        Waits { longest, backlog }
    }
}
