//! When one person has had an organizer blocked.
//!
//! A block covers a stretch of the federation's time, and not of pages. Those are read late, read
//! again, and numbered anew after a repair. She may block or unblock before the phone knows that time,
//! so each end is noted on the phone's own clocks, and settled once it does.

use std::ops::Range;

use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use super::time::CLOCK_TOLERANCE_MS;
use crate::clock::Moment;

/// In the order in which she made them. Only the last can be in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Blocks(Vec<Block>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Block {
    start: Edge,
    end: Option<Edge>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Edge {
    /// It bears on the pages of this time and later.
    Settled(u64),
    Noted(Noted),
}

/// What the phone knew when she gave her word.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Noted {
    pub at: Moment,
    /// The phone's clock, less its last known error.
    pub clock_ms: u64,
    /// It had read the pages before this time.
    pub unread_ms: u64,
}

/// Releases up to 0.4.0 stored an `Option`, whose bytes are those of the first two.
#[derive(Serialize, Deserialize)]
enum Stored {
    Blocked,
    ShownFrom(PageNumber),
    /// Releases 0.5.0 and 0.6.0: the start of the one in force, and those that were lifted.
    Timed(Option<u64>, Vec<Range<u64>>),
    Listed(Vec<Block>),
}

impl Edge {
    fn earliest_ms(self) -> u64 {
        match self {
            Self::Settled(ms) => ms,
            Self::Noted(it) => it.unread_ms,
        }
    }

    fn settled_ms(self) -> Option<u64> {
        match self {
            Self::Settled(ms) => Some(ms),
            Self::Noted(_) => None,
        }
    }
}

impl Block {
    fn settled_ms(&self) -> Option<Range<u64>> {
        Some(self.start.settled_ms()?..self.end.map_or(Some(u64::MAX), Edge::settled_ms)?)
    }
}

impl Blocks {
    /// One that is in force, and has no known start.
    pub fn from_the_first() -> Self {
        Stored::Blocked.into()
    }

    pub fn is_in_force(&self) -> bool {
        self.0.last().is_some_and(|it| it.end.is_none())
    }

    /// Whether alerts in a page of this time are skipped for good.
    pub(super) fn hide(&self, page_ms: u64) -> bool {
        (self.0.iter().filter_map(Block::settled_ms)).any(|it| it.contains(&page_ms))
    }

    /// Whether they may be, once all is settled. `guess_ms` is the likeliest time of a word.
    pub(super) fn may_hide(&self, page_ms: u64, guess_ms: impl Fn(Noted) -> u64) -> bool {
        self.0.iter().any(|block| {
            let end_ms = match block.end {
                None => u64::MAX,
                Some(Edge::Settled(ms)) => ms,
                Some(Edge::Noted(it)) => guess_ms(it),
            };
            (block.start.earliest_ms()..end_ms).contains(&page_ms)
        })
    }

    pub(super) fn set(&mut self, blocked: bool, noted: Noted) {
        let edge = Edge::Noted(noted);
        match (self.0.last_mut().filter(|it| it.end.is_none()), blocked) {
            (None, true) => self.0.push(Block {
                start: edge,
                end: None,
            }),
            (Some(in_force), false) => in_force.end = Some(edge),
            _ => {}
        }
    }

    /// `bounds_ms` are the earliest and the latest time of a word. Each block is made as short as they
    /// allow, so that no wanted alert is lost. Returns whether there was anything to settle.
    pub(super) fn settle(&mut self, bounds_ms: impl Fn(Noted) -> [u64; 2]) -> bool {
        let mut has_changed = false;
        for block in &mut self.0 {
            if let Edge::Noted(it) = block.start {
                (block.start, has_changed) = (Edge::Settled(bounds_ms(it)[1]), true);
            }
            if let Some(Edge::Noted(it)) = block.end {
                (block.end, has_changed) = (Some(Edge::Settled(bounds_ms(it)[0])), true);
            }
        }
        has_changed
    }

    /// No block that has been lifted can end after the present, whatever clocks and void pages said then.
    pub(super) fn end_by(&mut self, now_ms: u64) {
        for end in self.0.iter_mut().filter_map(|it| it.end.as_mut()) {
            if end.earliest_ms() > now_ms {
                *end = Edge::Settled(now_ms);
            }
        }
    }

    /// Nor can one start then. `now_ms` may be a little early, which must not make a block longer.
    pub(super) fn start_by(&mut self, now_ms: u64) {
        for block in &mut self.0 {
            if block.start.earliest_ms() > now_ms + CLOCK_TOLERANCE_MS {
                block.start = Edge::Settled(now_ms);
            }
        }
    }

    pub(super) fn forget_before(&mut self, time_ms: u64) {
        (self.0).retain(|it| it.settled_ms().is_none_or(|it| it.end > time_ms));
    }
}

impl From<Stored> for Blocks {
    fn from(stored: Stored) -> Self {
        let block = |start_ms, end_ms: Option<u64>| Block {
            start: Edge::Settled(start_ms),
            end: end_ms.map(Edge::Settled),
        };
        Self(match stored {
            Stored::Blocked => vec![block(0, None)],
            Stored::ShownFrom(_) => Vec::new(),
            Stored::Timed(since_ms, lifted_ms) => (lifted_ms.into_iter())
                .map(|it| block(it.start, Some(it.end)))
                .chain(since_ms.map(|ms| block(ms, None)))
                .collect(),
            Stored::Listed(blocks) => blocks,
        })
    }
}

impl From<Blocks> for Stored {
    fn from(blocks: Blocks) -> Self {
        Self::Listed(blocks.0)
    }
}

#[test]
fn the_blocks_of_release_0_6_hide_the_same_stretches() {
    let blocks: Blocks = postcard::from_bytes(&[2, 1, 50, 1, 10, 20]).unwrap();
    let hidden = [9, 10, 19, 20, 49, 50].map(|ms| blocks.hide(ms));
    assert_eq!(hidden, [false, true, true, false, false, true]);
    assert!(blocks.is_in_force());
}
