//! When one person has had an organizer blocked.
//!
//! A block covers a stretch of the federation's time, and not of pages. Those are read late, read
//! again, and numbered anew after a repair. She may block or unblock before the phone knows that time,
//! so each word is noted on the phone's own clocks, and dated once it does. The note is kept, and the word
//! is dated again if that time proves false.

use std::ops::Range;

use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

use crate::clock::Moment;

/// In the order in which she made them. Only the last can be in force.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Blocks(Vec<Block>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Block {
    start: Word,
    end: Option<Word>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Word {
    noted: Noted,
    /// It bears on the pages of this time and later.
    dated_ms: Option<u64>,
}

/// What the phone knew when she gave her word.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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

impl Word {
    fn earliest_ms(self) -> u64 {
        self.dated_ms.unwrap_or(self.noted.unread_ms)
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

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one block surely began before an alert and ended after it. Each test gets a word and its date.
    pub(super) fn surely_cover(
        &self,
        is_after: impl Fn(Noted, u64) -> bool,
        is_before: impl Fn(Noted, u64) -> bool,
    ) -> bool {
        self.0.iter().any(|Block { start, end }| {
            start.dated_ms.is_some_and(|ms| is_after(start.noted, ms))
                && end.is_none_or(|it| it.dated_ms.is_some_and(|ms| is_before(it.noted, ms)))
        })
    }

    /// Whether one that has yet to be dated may cover that time. `guess_ms` is the likeliest time of a word.
    pub(super) fn may_cover(&self, page_ms: u64, guess_ms: impl Fn(Noted) -> u64) -> bool {
        self.0.iter().any(|Block { start, end }| {
            let end_ms = end.map_or(u64::MAX, |it| it.dated_ms.unwrap_or(guess_ms(it.noted)));
            (end.iter().chain([start])).any(|it| it.dated_ms.is_none())
                && (start.earliest_ms()..end_ms).contains(&page_ms)
        })
    }

    pub(super) fn set(&mut self, blocked: bool, noted: Noted) {
        let word = Word {
            noted,
            dated_ms: None,
        };
        match (self.0.last_mut().filter(|it| it.end.is_none()), blocked) {
            (None, true) => self.0.push(Block {
                start: word,
                end: None,
            }),
            (Some(in_force), false) => in_force.end = Some(word),
            _ => {}
        }
    }

    /// `bounds_ms` are the earliest and the latest time of a word. Each block is made as short as they
    /// allow, so that no wanted alert is lost. Returns whether there was anything to date.
    pub(super) fn date(&mut self, bounds_ms: impl Fn(Noted) -> [u64; 2]) -> bool {
        let mut has_changed = false;
        for (word, is_start) in self.words().filter(|it| it.0.dated_ms.is_none()) {
            word.dated_ms = Some(bounds_ms(word.noted)[usize::from(is_start)]);
            has_changed = true;
        }
        has_changed
    }

    /// Any later date may have come from false clocks, so those words are to be dated again.
    pub(super) fn doubt_after(&mut self, time_ms: u64) {
        for (word, _) in self.words().filter(|it| it.0.earliest_ms() > time_ms) {
            if word.noted.unread_ms > time_ms {
                word.noted.unread_ms = 0;
            }
            word.dated_ms = None;
        }
    }

    pub(super) fn forget_before(&mut self, time_ms: u64) {
        (self.0).retain(|it| (it.end.and_then(|it| it.dated_ms)).is_none_or(|ms| ms > time_ms));
    }

    /// Each with whether it starts a block.
    fn words(&mut self) -> impl Iterator<Item = (&mut Word, bool)> {
        (self.0.iter_mut()).flat_map(|Block { start, end }| {
            end.iter_mut().map(|it| (it, false)).chain([(start, true)])
        })
    }
}

impl From<Stored> for Blocks {
    fn from(stored: Stored) -> Self {
        let word = |ms| Word {
            noted: Noted {
                unread_ms: ms,
                ..Noted::default()
            },
            dated_ms: Some(ms),
        };
        let block = |start_ms, end_ms: Option<u64>| Block {
            start: word(start_ms),
            end: end_ms.map(word),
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
    let hidden = [9, 10, 19, 20, 49, 50]
        .map(|ms| blocks.surely_cover(|_, start_ms| start_ms <= ms, |_, end_ms| ms < end_ms));
    assert_eq!(hidden, [false, true, true, false, false, true]);
    assert!(blocks.is_in_force());
}
