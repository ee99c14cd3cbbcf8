//! Replicas that serve a [`World`] on a simulated clock, each as well or as badly as it is told.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use lantern_protocol::light::{
    Ask, Introduction, Key, Prepared, Query, Refused, Reply, Share, Ticket,
};
use lantern_protocol::page::CONTEXT_BYTES;
use lantern_protocol::{Bucket, Changes, Directories, RelayId};
use rand::RngExt;
use rand::rngs::StdRng;

use super::faults::{Fault, Spell};
use super::world::World;
use crate::transport::{Deadline, Transport};
use crate::{Source, Trouble};

const ROUND_TRIP_MS: u64 = 60;
const HANDSHAKE_BYTES: usize = 2000;
const RESPONSE_HEAD_BYTES: usize = 150;
/// What a source gives its partner.
const PARTNER_MS: u64 = 1600;
const SEGMENT_BYTES: usize = 1448;

/// Times are true ones, except through [`Transport`].
pub struct Replicas<'a> {
    pub world: &'a World,
    pub spells: &'a [Spell],
    pub rng: StdRng,
    pub clock: &'a std::cell::Cell<u64>,
    pub requests: &'a mut Vec<Request>,
    pub stop_ms: u64,
    pub phone_ahead_ms: i64,
    /// The oldest page that honest replicas hold.
    pub first: u64,
    pub link: &'a mut Link,
    pub deadline: Deadline,
    pub body: VecDeque<(u64, Piece)>,
}

/// The phone's share of the replicas' uplinks, which is the same at all of them.
#[derive(Default)]
pub struct Link {
    /// `None` for no limit.
    pub bytes_per_s: Option<u64>,
    /// When that limit ends.
    pub clears_ms: Option<u64>,
    pub carried_bytes: u64,
    /// Added to every round trip.
    pub detour_ms: u64,
    /// Replicas drop each page as soon as the retention lets them.
    pub prunes: bool,
    /// Whole pages that were asked for and held.
    pub page_count: usize,
    /// Until they are found out, replicas answer from these pages unless asked for a certificate.
    pub made_up: Vec<Arc<Prepared>>,
    open_to: Vec<RelayId>,
    introduction: Option<Introduction>,
    heard_ms: u64,
}

/// What a replica saw.
#[derive(Debug, PartialEq)]
pub struct Request {
    pub at_ms: u64,
    pub relay: RelayId,
    pub path: String,
    pub ask: Option<Ask>,
}

pub enum Piece {
    Bytes(Bytes),
    Reset,
    Silence,
}

impl Replicas<'_> {
    fn spell(&self, relay: RelayId, at_ms: u64) -> Option<&Spell> {
        self.spells
            .iter()
            .find(|spell| spell.relay == relay && spell.during.contains(&at_ms))
    }

    fn fault(&self, relay: RelayId, at_ms: u64) -> Option<Fault> {
        self.spell(relay, at_ms).map(|spell| spell.fault)
    }

    /// When the relay has the page.
    fn arrival_ms(&self, relay: RelayId, page: u64) -> u64 {
        let Some(saved_ms) = self
            .world
            .pages
            .get(page as usize)
            .map(|page| page.saved_ms)
        else {
            return u64::MAX;
        };
        let Some(Spell { fault, during, .. }) = self.spell(relay, saved_ms) else {
            return saved_ms;
        };
        during.end.min(match fault {
            Fault::Stale | Fault::Paused => u64::MAX,
            Fault::Late { ms } => saved_ms + ms,
            Fault::Trickles => 2 * saved_ms - during.start,
            _ => saved_ms,
        })
    }

    fn held(&self, relay: RelayId) -> Range<u64> {
        // No fault holds a page back for longer than this.
        let long_ago_ms = self.clock.get() - 120_000;
        let sure = self
            .world
            .pages
            .partition_point(|page| page.saved_ms < long_ago_ms) as u64;
        let missing = (sure..).find(|page| self.arrival_ms(relay, *page) > self.clock.get());
        let (next, settings) = (missing.unwrap(), &self.world.local.directory.settings);
        let kept = settings.retention_rounds.filter(|_| self.link.prunes);
        kept.map_or(self.first, |pages| next.saturating_sub(pages + 1))..next
    }

    /// Fails if the deadline or the end of the run comes first.
    fn wait_until(&mut self, at_ms: u64) -> io::Result<()> {
        let limit_ms = self
            .true_ms(self.deadline.given(self.heard_ms()))
            .min(self.stop_ms);
        self.clock.set(self.clock.get().max(at_ms.min(limit_ms)));
        if self.clock.get() >= limit_ms {
            Err(io::ErrorKind::TimedOut.into())
        } else {
            Ok(())
        }
    }

    fn carry(&mut self, bytes: usize) -> io::Result<()> {
        for offset in (0..bytes).step_by(SEGMENT_BYTES) {
            let segment = (bytes - offset).min(SEGMENT_BYTES) as u64;
            self.link.carried_bytes += segment;
            let takes_ms = self
                .link
                .bytes_per_s
                .filter(|_| self.link.clears_ms.is_none_or(|ms| self.clock.get() < ms))
                .map_or(0, |rate| (1000 * segment).div_ceil(rate));
            self.wait_until(self.clock.get() + takes_ms)?;
            self.link.heard_ms = self.clock.get();
        }
        Ok(())
    }

    fn push(&mut self, relay: RelayId, at_ms: u64, bytes: Bytes) {
        let at = self.rng.random_range(0..bytes.len().max(1));
        match self.fault(relay, at_ms) {
            Some(Fault::Dead | Fault::Busy) => self.body.push_back((at_ms, Piece::Reset)),
            Some(Fault::Cuts) if self.rng.random_bool(0.5) => {
                self.body
                    .push_back((at_ms, Piece::Bytes(bytes.slice(..at))));
                let end = if self.rng.random() {
                    Piece::Reset
                } else {
                    Piece::Silence
                };
                self.body.push_back((at_ms, end));
            }
            Some(Fault::FlipsABit) if !bytes.is_empty() && self.rng.random_bool(0.5) => {
                let mut altered = bytes.to_vec();
                altered[at] ^= 1 << self.rng.random_range(0..8);
                self.body.push_back((at_ms, Piece::Bytes(altered.into())));
            }
            _ => self.body.push_back((at_ms, Piece::Bytes(bytes))),
        }
    }

    /// Pages that the relay has yet to get lose their first `live_skip` bytes.
    fn push_pages(&mut self, relay: RelayId, pages: Range<u64>, live_skip: usize) {
        for number in pages.start..pages.end.min(self.world.pages.len() as u64) {
            let at_ms = self.arrival_ms(relay, number).max(self.clock.get());
            self.link.page_count += 1;
            if self.fault(relay, at_ms) != Some(Fault::SkipsAPage) || number % 3 != 0 {
                let skip = if at_ms > self.clock.get() {
                    live_skip
                } else {
                    0
                };
                self.push(
                    relay,
                    at_ms,
                    self.world.pages[number as usize].bytes.slice(skip..),
                );
            }
        }
    }

    fn answer(&mut self, relay: RelayId, path: &str) -> Result<(), Trouble> {
        let (now_ms, held) = (self.clock.get(), self.held(relay));
        let words: Vec<&str> = path.split(['/', '?', '&', '=']).skip(2).collect();
        let number = |word: &str| word.parse::<u64>().unwrap();
        let kept = |word: &str| match number(word) {
            page if page < held.start => Err(Trouble::Status(410)),
            page => Ok(page),
        };
        match words[..] {
            ["directory", version, "changes", "1"] => {
                let (directories, version) = (&self.world.directories, number(version) as u32);
                let next = directories.version(version).ok_or(Trouble::Status(404))?;
                let changes = Changes::between(directories.version(version - 1).unwrap(), next);
                let mut json = String::from_utf8(changes.unwrap().encode()).unwrap();
                if self.fault(relay, now_ms) == Some(Fault::UnusableChanges) {
                    json = json.replace("\"peak\":", "\"peak\":1");
                }
                self.push(relay, now_ms, json.into());
            }
            ["directory", version] => {
                let directory = self.world.directories.version(number(version) as u32);
                self.push(
                    relay,
                    now_ms,
                    directory.ok_or(Trouble::Status(404))?.bytes().clone(),
                );
            }
            ["buckets", _, "head"] => {
                let (first, next) = match self.fault(relay, now_ms) {
                    Some(Fault::ClaimsPruning) => (held.end.saturating_sub(1), held.end),
                    Some(Fault::ClaimsMorePages) => (held.start, u64::MAX),
                    _ => (held.start, held.end),
                };
                self.push(
                    relay,
                    now_ms,
                    format!(r#"{{"first":{first},"next":{next}}}"#).into(),
                );
            }
            ["buckets", _, "stream", "from", from, "chained", "1"] => {
                self.push_pages(relay, kept(from)?..u64::MAX, CONTEXT_BYTES);
                self.body.push_back((now_ms, Piece::Silence));
            }
            ["buckets", _, "pages", page] if number(page) < self.world.pages.len() as u64 => {
                self.push_pages(relay, kept(page)?..number(page) + 1, 0);
            }
            ["buckets", _, "pages", "from", from, "count", count] if number(from) < held.end => {
                let count = number(count).min(self.rng.random_range(1..50));
                self.push_pages(relay, kept(from)?..held.end.min(number(from) + count), 0);
            }
            _ => return Err(Trouble::Status(404)),
        }
        Ok(())
    }

    /// What a replica has of these pages, once it has waited a second for them.
    fn pages_of(
        &mut self,
        relay: RelayId,
        pages: Range<u64>,
        lies: bool,
    ) -> Result<Vec<Arc<Prepared>>, Trouble> {
        if pages.end > self.held(relay).end {
            let arrival_ms = self.arrival_ms(relay, pages.end - 1);
            self.wait_until(arrival_ms.min(self.clock.get() + 1000))?;
        }
        let held = self.held(relay);
        match pages {
            _ if pages.start < held.start => Err(Trouble::Status(410)),
            _ if pages.end > held.end => Err(Trouble::Busy(Duration::from_secs(1))),
            _ if lies && !self.link.made_up.is_empty() => {
                Ok(self.link.made_up[pages.start as usize..pages.end as usize].to_vec())
            }
            _ => Ok(self.prepared(pages)),
        }
    }

    fn sums(&mut self, relay: RelayId, query: Option<Query>) -> Result<Bytes, Trouble> {
        let query = query.unwrap();
        let pages = self.pages_of(relay, query.pages(), true)?;
        query.answer(&pages).ok_or(Trouble::Status(400))
    }

    fn partners_sums(&mut self, partner: RelayId, query: Option<Query>) -> Result<Bytes, Trouble> {
        self.wait_until(self.clock.get() + ROUND_TRIP_MS)?;
        match self.fault(partner, self.clock.get()) {
            Some(Fault::Dead | Fault::Busy) => Err(Trouble::Status(502)),
            Some(Fault::Paused | Fault::Cuts) => {
                self.wait_until(self.clock.get() + PARTNER_MS)?;
                Err(Trouble::Status(502))
            }
            Some(Fault::FlipsABit) => {
                Ok(self.sums(partner, query)?.iter().map(|it| it ^ 1).collect())
            }
            _ => self.sums(partner, query),
        }
    }

    /// A ticket is its own key here.
    fn reply(&mut self, relay: RelayId, ask: &Ask) -> Result<Reply, Trouble> {
        Ok(match ask.clone() {
            Ask::Follow(follow) => {
                let next = self.held(relay).end;
                let span = follow.span(next).ok_or(Trouble::Status(400))?;
                let pages = self.pages_of(relay, span, !follow.check)?;
                if follow.check && follow.from > 40 {
                    self.link.made_up.clear();
                }
                let (digests, sent) = follow.answer(&pages, usize::MAX);
                Reply::Digests {
                    digests,
                    more: follow.from + (sent as u64) < next,
                    current: true,
                }
            }
            Ask::Fetch(new, fetch) => {
                let known = new.or(self.link.introduction).unwrap();
                let counter = known.counter + 1;
                self.link.introduction = Some(Introduction { counter, ..known });
                let shares = Share::both(known.key, Key(known.ticket.0), known.counter);
                let [own, other] = shares.map(|share| Query::private(fetch.clone(), share));
                let own = self.sums(relay, own)?;
                match self.partners_sums(known.partner, other) {
                    Ok(other)
                        if self.fault(relay, self.clock.get()) != Some(Fault::BlamesPartners) =>
                    {
                        Reply::Sums(own.iter().zip(other).map(|(a, b)| a ^ b).collect())
                    }
                    _ => Reply::PartnerRefused(Refused {
                        status: 502,
                        retry_s: 0,
                    }),
                }
            }
            Ask::Read(read) => Reply::Sums(self.sums(relay, read.query())?),
            Ask::Meet => {
                let secret = self.rng.random();
                Reply::Met(Ticket(secret), Key(secret))
            }
            Ask::Pass(_) => panic!("only a replica passes a fetch on"),
        })
    }

    /// Notes a request, and takes it to the replica.
    fn reach(&mut self, source: Source, path: &str, ask: Option<&Ask>) -> Result<RelayId, Trouble> {
        let Source::Relay(relay) = source else {
            panic!("the simulation has no cache");
        };
        self.requests.push(Request {
            at_ms: self.clock.get(),
            relay,
            path: path.into(),
            ask: ask.cloned(),
        });
        self.body.clear();
        self.wait_until(self.clock.get() + ROUND_TRIP_MS + self.link.detour_ms)?;
        match self.fault(relay, self.clock.get()) {
            Some(Fault::Dead) => Err(io::Error::from(io::ErrorKind::ConnectionRefused))?,
            Some(Fault::Paused) => self.wait_until(u64::MAX)?,
            Some(Fault::Busy) => Err(Trouble::Busy(Duration::from_secs(1)))?,
            _ if self.link.open_to.contains(&relay) => {}
            _ => {
                self.link.open_to.push(relay);
                self.carry(HANDSHAKE_BYTES)?;
            }
        }
        Ok(relay)
    }

    fn prepared(&self, pages: Range<u64>) -> Vec<Arc<Prepared>> {
        pages
            .map(|page| self.world.pages[page as usize].prepared.clone())
            .collect()
    }

    fn true_ms(&self, phone_ms: u64) -> u64 {
        phone_ms.saturating_add_signed(-self.phone_ahead_ms)
    }
}

impl Transport for Replicas<'_> {
    fn now_ms(&self) -> u64 {
        self.clock.get().saturating_add_signed(self.phone_ahead_ms)
    }

    fn sleep_until(&mut self, at_ms: u64) -> bool {
        self.clock
            .set(self.clock.get().max(self.true_ms(at_ms).min(self.stop_ms)));
        self.clock.get() < self.stop_ms
    }

    fn doze_until(&mut self, at_ms: u64) -> bool {
        self.sleep_until(at_ms)
    }

    fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = deadline;
    }

    fn heard_ms(&self) -> u64 {
        self.link
            .heard_ms
            .saturating_add_signed(self.phone_ahead_ms)
    }

    fn request(&mut self, _: &Directories, source: Source, path: &str) -> Result<(), Trouble> {
        let relay = self.reach(source, path, None)?;
        self.link.introduction = None;
        self.carry(RESPONSE_HEAD_BYTES)?;
        self.answer(relay, path)
    }

    fn exchange(
        &mut self,
        _: &Directories,
        source: Source,
        _: Bucket,
        ask: &Ask,
    ) -> Result<(), Trouble> {
        let relay = self.reach(source, "", Some(ask))?;
        let reply = postcard::to_stdvec(&self.reply(relay, ask)?).unwrap();
        self.push(relay, self.clock.get(), reply.into());
        Ok(())
    }

    fn hang_up(&mut self, kept: Option<Source>) {
        (self.link.open_to).retain(|relay| Some(Source::Relay(*relay)) == kept);
        self.link.introduction = None;
        self.body.clear();
    }
}

impl io::Read for Replicas<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some((at_ms, piece)) = self.body.pop_front() {
            self.wait_until(at_ms)?;
            match piece {
                Piece::Reset => return Err(io::ErrorKind::ConnectionReset.into()),
                Piece::Silence => self.wait_until(u64::MAX)?,
                Piece::Bytes(bytes) if bytes.is_empty() => {}
                Piece::Bytes(mut bytes) => {
                    let length = buffer.len().min(bytes.len());
                    self.carry(length)?;
                    bytes.copy_to_slice(&mut buffer[..length]);
                    self.body.push_front((at_ms, Piece::Bytes(bytes)));
                    return Ok(length);
                }
            }
        }
        Ok(0)
    }
}
