//! What relays answer about a [`World`], each as well or as badly as it is told. Times are true ones.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lantern_protocol::feed::{self, RECENT_PAGES, Signal};
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_protocol::{Changes, Directories, Identity, RelayId};
use rand::RngExt;
use rand::rngs::StdRng;

use super::faults::{Fault, FaultPeriod};
use super::world::{Published, SHARD};
use crate::error::Trouble;

pub const ROUND_TRIP_MS: u64 = 60;
const RESPONSE_HEAD_BYTES: usize = 150;

pub struct Replicas {
    pub pages: Vec<Published>,
    pub directories: Directories,
    /// As in [`super::World`].
    pub published_ms: BTreeMap<u32, u64>,
    /// Those that serve other versions than the true ones.
    pub rivals: HashMap<RelayId, Directories>,
    pub identities: Vec<Identity>,
    /// Served in place of version 2, as by relays of a later release.
    pub later_file: Option<bytes::Bytes>,
    /// How long before it is in force a version is known.
    pub notice_ms: u64,
    pub periods: Vec<FaultPeriod>,
    pub rng: StdRng,
    /// The oldest page that honest replicas hold.
    pub first: u64,
    /// They drop each page as soon as the retention lets them.
    pub prunes: bool,
    /// The end of the run, up to which feeds are laid out.
    pub until_ms: u64,
    /// How far the answer in hand has got, and its parts so far.
    pub at_ms: u64,
    pub answer: Answer,
}

/// Each part with the time at which it is sent.
pub type Answer = VecDeque<(u64, Part)>;

pub enum Part {
    /// Bytes below the answer.
    Overhead(usize),
    Bytes(Bytes),
    Page(Bytes),
    Refused(Trouble),
    End,
    Fails(io::ErrorKind),
    Silence,
}

impl Replicas {
    /// To a request that arrives at `at_ms`.
    pub fn answer(&mut self, relay: RelayId, path: &str, at_ms: u64) -> Answer {
        self.at_ms = at_ms;
        let outcome = match self.fault(relay, at_ms) {
            Some(Fault::Dead) => {
                return [(at_ms, Part::Fails(io::ErrorKind::ConnectionRefused))].into();
            }
            Some(Fault::Paused) => return [(at_ms, Part::Silence)].into(),
            Some(Fault::Frozen) => {
                return [(at_ms, Part::Overhead(1)), (at_ms, Part::Silence)].into();
            }
            Some(Fault::Busy) => Err(Trouble::Busy(Duration::from_secs(1))),
            Some(Fault::Full) => Err(Trouble::Busy(Duration::from_secs(5))),
            _ => {
                (self.answer).push_back((at_ms, Part::Overhead(RESPONSE_HEAD_BYTES)));
                self.get(relay, path)
            }
        };
        let refusal = outcome.err().map(Part::Refused);
        let end = refusal.into_iter().chain([Part::End]);
        self.answer.extend(end.map(|part| (self.at_ms, part)));
        std::mem::take(&mut self.answer)
    }

    fn period(&self, relay: RelayId, at_ms: u64) -> Option<&FaultPeriod> {
        self.periods
            .iter()
            .find(|period| period.relay == relay && period.during.contains(&at_ms))
    }

    pub fn fault(&self, relay: RelayId, at_ms: u64) -> Option<Fault> {
        self.period(relay, at_ms).map(|period| period.fault)
    }

    /// When the relay has the page.
    pub fn arrival_ms(&self, relay: RelayId, page: u64) -> u64 {
        let Some(saved_ms) = self.pages.get(page as usize).map(|page| page.saved_ms) else {
            return u64::MAX;
        };
        let Some(FaultPeriod { fault, during, .. }) = self.period(relay, saved_ms) else {
            return saved_ms;
        };
        during.end.min(match fault {
            Fault::Stale | Fault::Paused | Fault::Frozen | Fault::OutOfTouch | Fault::CatchesUp => {
                u64::MAX
            }
            Fault::Late { ms } => saved_ms + ms,
            Fault::Creeps => saved_ms + (saved_ms - during.start) / 8,
            Fault::Trickles => 2 * saved_ms - during.start,
            _ => saved_ms,
        })
    }

    pub fn held(&self, relay: RelayId) -> Range<u64> {
        let period = self.period(relay, self.at_ms);
        let long_ago_ms = period.map_or(self.at_ms, |period| period.during.start);
        let sure = self
            .pages
            .partition_point(|page| page.saved_ms < long_ago_ms) as u64;
        let missing = (sure..).find(|page| self.arrival_ms(relay, *page) > self.at_ms);
        let (next, settings) = (missing.unwrap(), &self.directories.latest().settings);
        let kept = settings.retention_rounds.filter(|_| self.prunes);
        let first = kept.map_or(self.first, |pages| next.saturating_sub(pages + 1));
        match self.is_replica(relay) {
            true => first..next,
            false => first.max(next.saturating_sub(RECENT_PAGES))..next,
        }
    }

    pub fn latest_version(&self) -> u32 {
        let announced = self.directories.at_time(self.at_ms + self.notice_ms);
        let is_known = |version: &u32| match self.published_ms.get(version) {
            Some(published_ms) => *published_ms <= self.at_ms,
            None => *version <= announced.version,
        };
        let mut versions = 1..=self.directories.latest().version;
        versions.rfind(is_known).unwrap()
    }

    fn is_replica(&self, relay: RelayId) -> bool {
        self.directories.latest().replicas(SHARD).contains(&relay)
    }

    /// As the relay tells it.
    pub fn claimed(&self, relay: RelayId) -> Range<u64> {
        let held = self.held(relay);
        match self.fault(relay, self.at_ms) {
            Some(Fault::ClaimsPruning) => held.end.saturating_sub(1)..held.end,
            Some(Fault::ClaimsMorePages) => held.start..u64::MAX,
            _ => held,
        }
    }

    /// The backlog is sent at once, unless the relay withholds it.
    fn feed(&mut self, relay: RelayId, asked: &feed::Request) {
        let (now_ms, held, claimed) = (self.at_ms, self.held(relay), self.claimed(relay));
        let evicts = self.fault(relay, now_ms) == Some(Fault::Evicts);
        let in_memory = feed::pages_in_memory(if evicts { self.pages[0].bytes.len() } else { 0 });
        let first = claimed.start.max(held.end.saturating_sub(in_memory));
        let start = (held.end.saturating_sub(asked.newest).max(first)).max(asked.from.unwrap_or(0));
        let leaps = self.fault(relay, now_ms) == Some(Fault::Leaps);
        let start = start + 2 * u64::from(leaps);
        self.signal(
            relay,
            now_ms,
            Signal::Start {
                first,
                next: claimed.end,
            },
        );
        self.push_pages(relay, start..held.end, 0);
        if !leaps && self.fault(relay, now_ms) != Some(Fault::WithholdsBacklog) {
            let skipped = asked.from.unwrap_or(start)..start;
            let backlog = skipped.rev().chain(asked.back.clone().rev());
            for page in backlog
                .take_while(|page| *page >= first + u64::from(evicts))
                .filter(|page| *page < held.end)
            {
                self.push_pages(relay, page..page + 1, 0);
            }
        }
        let tick_ms = feed::tick_after_ms(&self.directories.latest().settings);
        let (mut next, mut last_ms, mut has_asked_to_move) = (held.end, now_ms, false);
        while last_ms < self.until_ms {
            let at_ms = self
                .arrival_ms(relay, next)
                .clamp(last_ms, last_ms + tick_ms);
            let fault = self.fault(relay, at_ms);
            if self.arrival_ms(relay, next) <= at_ms {
                if leaps && next < start {
                    self.signal(relay, at_ms, Signal::Tick { next });
                }
                let skip = if next > start { CONTEXT_BYTES } else { 0 };
                self.push_pages(relay, next.max(start)..next + 1, skip);
                next += 1;
            } else if !matches!(
                fault,
                Some(Fault::Paused | Fault::Frozen | Fault::OutOfTouch | Fault::NeverTicks)
            ) {
                self.signal(relay, at_ms, Signal::Tick { next });
            }
            if fault == Some(Fault::Crowded) && !std::mem::replace(&mut has_asked_to_move, true) {
                self.signal(relay, at_ms, Signal::Move);
            }
            last_ms = at_ms;
        }
        self.answer.push_back((now_ms, Part::Silence));
    }

    fn signal(&mut self, relay: RelayId, at_ms: u64, signal: Signal) {
        self.push(relay, at_ms, signal.encode().into(), Part::Bytes);
    }

    fn push(&mut self, relay: RelayId, at_ms: u64, bytes: Bytes, whole: fn(Bytes) -> Part) {
        let at = self.rng.random_range(0..bytes.len().max(1));
        match self.fault(relay, at_ms) {
            Some(Fault::Dead | Fault::Busy | Fault::Full) => self
                .answer
                .push_back((at_ms, Part::Fails(io::ErrorKind::ConnectionReset))),
            Some(Fault::Cuts) if self.rng.random_bool(0.5) => {
                self.answer
                    .push_back((at_ms, Part::Bytes(bytes.slice(..at))));
                let end = if self.rng.random() {
                    Part::Fails(io::ErrorKind::ConnectionReset)
                } else {
                    Part::Silence
                };
                self.answer.push_back((at_ms, end));
            }
            Some(Fault::FlipsABit) if !bytes.is_empty() && self.rng.random_bool(0.5) => {
                let mut altered = bytes.to_vec();
                altered[at] ^= 1 << self.rng.random_range(0..8);
                self.answer.push_back((at_ms, Part::Bytes(altered.into())));
            }
            _ => self.answer.push_back((at_ms, whole(bytes))),
        }
    }

    /// Pages that the relay has yet to get lose their first `live_skip` bytes.
    fn push_pages(&mut self, relay: RelayId, pages: Range<u64>, live_skip: usize) {
        for number in pages.start..pages.end.min(self.pages.len() as u64) {
            let at_ms = self.arrival_ms(relay, number).max(self.at_ms);
            if self.fault(relay, at_ms) != Some(Fault::SkipsAPage) || number % 3 != 0 {
                let skip = if at_ms > self.at_ms { live_skip } else { 0 };
                self.push(
                    relay,
                    at_ms,
                    self.pages[number as usize].bytes.slice(skip..),
                    Part::Page,
                );
            }
        }
    }

    fn get(&mut self, relay: RelayId, path: &str) -> Result<(), Trouble> {
        let (now_ms, held) = (self.at_ms, self.held(relay));
        let words: Vec<&str> = path.split(['/', '?', '&', '=']).skip(2).collect();
        let number = |word: &str| word.parse::<u64>().unwrap();
        let gone = if self.is_replica(relay) { 410 } else { 404 };
        let kept = |word: &str| match number(word) {
            page if page < held.start => Err(Trouble::Status(gone)),
            page => Ok(page),
        };
        let catches_up = self.fault(relay, now_ms) == Some(Fault::CatchesUp);
        let stalls = matches!(self.fault(relay, now_ms), Some(Fault::Spoils { stalls_audits, .. }) if stalls_audits);
        let busy = Err(Trouble::Busy(Duration::from_secs(1)));
        match words[..] {
            ["buckets", _, "subscription"]
                if self
                    .directories
                    .at_time(now_ms)
                    .replicas(SHARD)
                    .contains(&relay) => {}
            ["buckets", _, "pages", ..] if stalls => self.answer.push_back((now_ms, Part::Silence)),
            ["buckets", _, "pages", ..]
                if matches!(
                    self.fault(relay, now_ms),
                    Some(Fault::RefusesPages | Fault::SpoilsAndRefuses(_))
                ) =>
            {
                return busy;
            }
            ["buckets", _, "feed", ..] if catches_up => return busy,
            ["buckets", _, "pages", page] if catches_up && number(page) >= held.end => return busy,
            ["directory", "2", ref query @ ..] if self.later_file.is_some() => {
                let file = self.later_file.clone().filter(|_| query.is_empty());
                self.push(
                    relay,
                    now_ms,
                    file.ok_or(Trouble::Status(426))?,
                    Part::Bytes,
                );
            }
            ["directory", version, ..] if self.rivals.contains_key(&relay) => {
                let rival = self.rivals[&relay].version(number(version) as u32);
                let file = rival.ok_or(Trouble::Status(404))?.file();
                self.push(relay, now_ms, file, Part::Bytes);
            }
            ["directory", version, ..] if number(version) > self.latest_version().into() => {
                return Err(Trouble::Status(404));
            }
            ["directory", version, "changes", "1", "format", _] => {
                let (directories, version) = (&self.directories, number(version) as u32);
                let next = directories.version(version).ok_or(Trouble::Status(404))?;
                let changes = Changes::between(directories.version(version - 1).unwrap(), next);
                let mut json = String::from_utf8(changes.unwrap().encode()).unwrap();
                if self.fault(relay, now_ms) == Some(Fault::UnusableChanges) {
                    json = json.replace("\"peak\":", "\"peak\":1");
                }
                self.push(relay, now_ms, json.into(), Part::Bytes);
            }
            ["directory", version] => {
                let directory = self.directories.version(number(version) as u32);
                self.push(
                    relay,
                    now_ms,
                    directory.ok_or(Trouble::Status(404))?.bytes().clone(),
                    Part::Bytes,
                );
            }
            ["buckets", _, "head"] => {
                let Range { start, end } = self.claimed(relay);
                let current = !catches_up && self.fault(relay, now_ms) != Some(Fault::OutOfTouch);
                let head = format!(r#"{{"first":{start},"next":{end},"current":{current}}}"#);
                self.push(relay, now_ms, head.into(), Part::Bytes);
            }
            ["buckets", _, "feed", "newest", newest, ref rest @ ..] => {
                let value = |name| rest.chunks(2).find(|it| it[0] == name).map(|it| it[1]);
                let back = value("back").and_then(|back| back.split_once('-'));
                let asked = feed::Request {
                    from: value("from").map(number),
                    newest: number(newest),
                    back: back.map_or(0..0, |(from, to)| number(from)..number(to)),
                    dozes: value("dozes").is_some(),
                };
                self.feed(relay, &asked);
            }
            ["buckets", _, "pages", page] => {
                let limit_ms = now_ms + 2 * self.directories.latest().settings.page_gap_ms();
                if self.arrival_ms(relay, kept(page)?) > limit_ms {
                    self.at_ms = limit_ms;
                    if matches!(
                        self.fault(relay, limit_ms),
                        Some(Fault::Paused | Fault::Frozen)
                    ) {
                        self.answer.push_back((limit_ms, Part::Silence));
                    }
                    return Err(Trouble::Status(404));
                }
                self.push_pages(relay, number(page)..number(page) + 1, 0);
            }
            ["buckets", _, "pages", "from", from, "count", count] if number(from) < held.end => {
                let count = number(count).min(self.rng.random_range(1..50));
                self.push_pages(relay, kept(from)?..held.end.min(number(from) + count), 0);
            }
            _ => return Err(Trouble::Status(404)),
        }
        Ok(())
    }
}
