//! What a phone asks of a relay's feed, and the signals that come between its pages.
//!
//! Any relay feeds any bucket. A feed starts with [`Signal::Start`] and the newest pages. New pages
//! follow in order as they are certified. In the gaps, as the relay's uplink allows, come the older
//! pages that the phone lacks, newest first. docs/http.md has the format.

use std::fmt;
use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::{RelayId, Settings, Signature, Word};

/// The pages of each bucket that every relay keeps in memory. A record's text may lie 128 pages
/// before it, and the rest is for a phone that was briefly away.
pub const RECENT_PAGES: u64 = 160;
/// The most pages that a feed starts with ahead of other phones' backlogs: 10 s of them by default.
pub const MAX_NEWEST: u64 = 5;
/// Relays hurry so many pages of a backlog, its *lead-in*, since an alert that is saved after a phone's
/// return may begin in them.
pub const SPAN_PAGES: u64 = 3;
/// A page that is this late is covered by a tick. Pages' times differ by less on a healthy shard.
const TICK_LAG_MS: u64 = 300;
/// A city's pages at the light pace are 110 kB, and this is over a minute of them.
const MEMORY_BYTES: usize = 2 << 20;

/// How many of a bucket's pages a feed can draw on: [`RECENT_PAGES`], or fewer large ones.
pub fn pages_in_memory(page_bytes: usize) -> u64 {
    ((MEMORY_BYTES / page_bytes.max(1)) as u64).clamp(MAX_NEWEST + SPAN_PAGES, RECENT_PAGES)
}

/// The query of `GET /v1/buckets/B/feed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// The phone has no page from this one on. `None` wants no page older than the newest.
    pub from: Option<u64>,
    /// How many of the relay's newest pages to start with, from 1 to [`MAX_NEWEST`].
    pub newest: u64,
    /// Earlier pages that it lacks too.
    pub back: Range<u64>,
    /// The phone hangs up once it is level, and sleeps.
    pub dozes: bool,
}

/// A frame of a feed that is not a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// The first frame. The relay sends no page before `first`, and `next` is still to come.
    Start { first: u64, next: u64 },
    /// A page is overdue. The relay is in touch with the shard, and has every page before `next`.
    Tick { next: u64 },
    /// The relay has more phones than others. It goes on until the phone hangs up.
    Move,
    /// It follows a tick, with those of the rest of a majority.
    Word(Word),
}

/// The longest that a relay which hears from the shard leaves a feed without a frame.
pub fn tick_after_ms(settings: &Settings) -> u64 {
    settings.page_gap_ms() + TICK_LAG_MS
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "newest={}", self.newest)?;
        if let Some(from) = self.from {
            write!(f, "&from={from}")?;
        }
        if !self.back.is_empty() {
            write!(f, "&back={}-{}", self.back.start, self.back.end)?;
        }
        if self.dozes {
            write!(f, "&dozes=1")?;
        }
        Ok(())
    }
}

impl Signal {
    const START: u8 = 0x80;
    const TICK: u8 = 0x81;
    const MOVE: u8 = 0x82;
    const WORD: u8 = 0x83;

    /// The length of the signal that starts with this byte. `None` for a page.
    pub fn framed_bytes(first: u8) -> Option<usize> {
        match first {
            Self::START => Some(17),
            Self::TICK => Some(9),
            Self::MOVE => Some(1),
            Self::WORD => Some(83),
            _ => None,
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let (kind, numbers): (u8, &[u64]) = match self {
            Self::Start { first, next } => (Self::START, &[first, next]),
            Self::Tick { next } => (Self::TICK, &[next]),
            Self::Move => (Self::MOVE, &[]),
            Self::Word(word) => (Self::WORD, &[word.next, word.clock_ms]),
        };
        let mut frame = vec![kind];
        numbers.iter().for_each(|number| frame.put_u64(*number));
        if let Self::Word(word) = self {
            frame.put_u16(word.replica.0);
            frame.put_slice(&word.signature.0);
        }
        frame
    }

    /// Decodes exactly one signal.
    pub fn decode(mut frame: &[u8]) -> Option<Self> {
        if Self::framed_bytes(*frame.first()?)? != frame.len() {
            return None;
        }
        Some(match frame.get_u8() {
            Self::START => Self::Start {
                first: frame.get_u64(),
                next: frame.get_u64(),
            },
            Self::TICK => Self::Tick {
                next: frame.get_u64(),
            },
            Self::WORD => Self::Word(Word {
                next: frame.get_u64(),
                clock_ms: frame.get_u64(),
                replica: RelayId(frame.get_u16()),
                signature: Signature(frame.try_into().ok()?),
            }),
            _ => Self::Move,
        })
    }
}
