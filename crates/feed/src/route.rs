//! What a request for a bucket's whole pages gets, as docs/http.md describes it.

use std::ops::Range;
use std::str::FromStr;

use lantern_protocol::feed::{self, RECENT_PAGES};
use serde::Serialize;

use crate::queue::Class;
use crate::refusal::{Refusal, Unavailable, within};

/// The most that a run of pages takes, but for its last page.
pub const RUN_BYTES: usize = 256 << 10;
/// What the head of an HTTP answer is counted as.
pub const RESPONSE_HEAD_BYTES: usize = 160;
/// The page intervals for which a request waits for a page that is about to be published.
pub const AWAITED_GAPS: u64 = 2;

#[derive(Clone, Debug, PartialEq)]
pub enum Ask {
    Feed(feed::Request),
    Stream { from: Option<u64>, chained: bool },
    Page(u64),
    Pages { from: u64, count: u64 },
    Head,
}

#[derive(Debug, PartialEq)]
pub enum Plan {
    /// Once these pages are in memory. A replica that has just started reads them back.
    Feed(feed::Request, Range<u64>),
    Stream {
        from: u64,
        chained: bool,
    },
    /// Sends the page when it is published, so that a poll costs one request a page.
    Await(u64),
    Page(u64, Class),
    /// As many of these as the uplink has room for, and at least one.
    Pages(Range<u64>, Class),
    Head(Head),
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Head {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    copying: bool,
    current: bool,
    first: u64,
    next: u64,
    #[serde(skip_serializing_if = "Clone::clone")]
    replica: bool,
}

/// The pages of a bucket that the relay can serve.
pub struct Held {
    pub numbers: Range<u64>,
    /// Otherwise they are only the recent ones, and a replica has those before.
    is_replica: bool,
    /// It is a replica whose copy is still empty, so older pages are yet to come.
    is_filling: bool,
    /// Some of those numbers are yet to be fetched.
    pub is_copying: bool,
    is_current: bool,
}

impl Ask {
    /// From the parts of a path after the bucket. `None` is some other route.
    pub fn parse(path: &[&str], query: &str) -> Result<Option<Self>, Refusal> {
        let from = || parameter(query, "from");
        Ok(Some(match path {
            ["feed"] => {
                let ends = |back| str::split_once(back, '-').unwrap_or_default();
                let (start, end) = text(query, "back").map_or(("0", "0"), ends);
                Self::Feed(feed::Request {
                    from: from()?,
                    newest: parameter(query, "newest")?.unwrap_or(1),
                    back: number(start)?..number(end)?,
                    dozes: parameter(query, "dozes")? == Some(1),
                })
            }
            ["stream"] => Self::Stream {
                from: from()?,
                chained: parameter(query, "chained")? == Some(1),
            },
            ["pages", page] => Self::Page(number(page)?),
            ["pages"] => match parameter(query, "count")?.unwrap_or(u64::MAX) {
                0 => return Err(Refusal::BadRequest("count must be at least 1".into())),
                count => Self::Pages {
                    from: from()?.unwrap_or(0),
                    count,
                },
            },
            ["head"] => Self::Head,
            _ => return Ok(None),
        }))
    }
}

impl Held {
    /// `archived` is what the relay's replica has, and `recent` what is in memory if the bucket exists.
    pub fn new(
        archived: Result<Range<u64>, Unavailable>,
        recent: Option<Range<u64>>,
        mut is_current: bool,
    ) -> Result<Self, Refusal> {
        let is_filling = archived == Err(Unavailable::CatchingUp);
        let (numbers, is_replica) = match (archived, recent) {
            (Err(Unavailable::NotHeld), Some(recent)) => (recent, false),
            // A relay that is to become a replica still follows the shard, and may be current by that alone.
            (Ok(archived), Some(recent)) if is_current && recent.end > archived.end => {
                is_current = recent.start <= archived.end;
                let end = if is_current { recent.end } else { archived.end };
                (archived.start..end, true)
            }
            // Once it is a replica it follows no more, but keeps those pages until its copy has them.
            (Ok(archived), Some(recent)) => (archived.start..archived.end.max(recent.end), true),
            (Err(Unavailable::CatchingUp), Some(recent)) if !recent.is_empty() => (recent, false),
            (archived, _) => (archived?, true),
        };
        match is_replica || !numbers.is_empty() || is_current {
            true => Ok(Self {
                numbers,
                is_replica,
                is_filling,
                is_copying: false,
                is_current,
            }),
            false => Err(Refusal::CatchingUp),
        }
    }

    /// A certified page is right for ever, so it is served even while the relay is not current.
    pub fn plan(&self, ask: Ask) -> Result<Plan, Refusal> {
        let Range { start, end } = self.numbers;
        let newest = end.saturating_sub(1).max(start);
        Ok(match ask {
            Ask::Feed(request) => {
                let back = Some(request.back.start).filter(|_| !request.back.is_empty());
                let wanted = request.from.into_iter().chain(back).fold(newest, u64::min);
                let oldest = end.saturating_sub(RECENT_PAGES).max(start);
                Plan::Feed(request, wanted.max(oldest)..end)
            }
            Ask::Stream { from, chained } => {
                let from = from.unwrap_or(newest);
                self.expect(from)?;
                let from = self.within(from)?;
                Plan::Stream { from, chained }
            }
            Ask::Page(number) if self.within(number)? >= end => {
                self.expect(number)?;
                Plan::Await(number)
            }
            Ask::Page(number) => Plan::Page(number, self.class_of(number)),
            Ask::Pages { from, .. } if self.within(from)? >= end => {
                self.expect(from)?;
                return Err(Refusal::NOT_YET);
            }
            Ask::Pages { from, count } => {
                let numbers = from..from.saturating_add(count).min(end);
                Plan::Pages(numbers, self.class_of(from))
            }
            Ask::Head => Plan::Head(Head {
                copying: self.is_current && self.is_copying,
                current: self.is_current && !self.is_copying,
                first: start,
                next: end,
                replica: self.is_replica,
            }),
        })
    }

    /// Why a page that was planned could not be read after all.
    pub fn excuse(&self, number: u64) -> Refusal {
        self.within(number).err().unwrap_or(Refusal::CatchingUp)
    }

    pub fn class_of(&self, number: u64) -> Class {
        Class::of_age(self.numbers.end.saturating_sub(number))
    }

    fn within(&self, number: u64) -> Result<u64, Refusal> {
        match within(&self.numbers, number) {
            Err(Refusal::Pruned { .. }) if self.is_filling => Err(Refusal::CatchingUp),
            Err(Refusal::Pruned { .. }) if !self.is_replica => {
                Err(Refusal::NotFound("only a replica keeps that page"))
            }
            Err(_) if number >= self.numbers.end && !self.is_current => Err(Refusal::CatchingUp),
            outcome => outcome,
        }
    }

    /// Refuses to let a phone wait here for a page that may never come.
    pub fn expect(&self, number: u64) -> Result<(), Refusal> {
        match number < self.numbers.end || self.is_current {
            true => Ok(()),
            false => Err(Refusal::CatchingUp),
        }
    }
}

fn text<'a>(query: &'a str, name: &str) -> Option<&'a str> {
    (query.split('&')).find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

pub fn parameter(query: &str, name: &str) -> Result<Option<u64>, Refusal> {
    text(query, name).map(number).transpose()
}

pub fn number<T: FromStr>(text: &str) -> Result<T, Refusal> {
    (text.parse()).map_err(|_| Refusal::BadRequest("expected a number in range".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_replica_serves_the_pages_that_it_followed_until_its_copy_has_them() {
        for copy in [Err(Unavailable::CatchingUp), Ok(0..4), Ok(0..45)] {
            let held = Held::new(copy, Some(40..50), false).unwrap();
            assert_eq!(held.numbers.end, 50);
            assert!(matches!(held.plan(Ask::Page(49)), Ok(Plan::Page(49, _))));
            assert_eq!(held.plan(Ask::Page(50)), Err(Refusal::CatchingUp));
            assert_eq!(held.excuse(39), Refusal::CatchingUp);
        }
    }
}
