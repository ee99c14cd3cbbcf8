//! What every way of reading shares: whom to visit, how long to wait, and new directories.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use lantern_notification::LOOKBACK_PAGES;
use lantern_protocol::{
    Bucket, Directories, Header, PageNumber, Round, Settings, Shard, SignedDirectory, sizing,
};
use rand::Rng;

use super::clock::Clock;
use super::connections::Connections;
use super::opinions::Opinions;
use super::order::{Listed, Order};
use super::timetable::{Schedule, Timetable};
use crate::buffered::BufferedConnection;
use crate::chain::{Cursor, Link};
use crate::error::Trouble;
use crate::options::Reads;
use crate::pool::Pool;
use crate::report::{Choices, Report, Start};
use crate::transport::{Head, Network, Request, Source};

/// The time that a source gets to connect and to show a recent page.
const VISIT_MS: u64 = 3000;
/// The status with which a source says that a version is in a format that this release does not know.
pub(super) const LATER_FORMAT: u16 = 426;
const MAX_EDGE_PAGES: u64 = 16;

pub(super) type Reports = Rc<RefCell<Vec<Report>>>;

/// What a run reads with.
pub(crate) struct Resources {
    pub reads: Reads,
    /// Whether it reads from a cache, and from nowhere else.
    pub cached: bool,
    pub network: Box<dyn Network>,
    pub rng: Box<dyn Rng>,
    pub pool: Pool,
}

pub(super) struct Reading {
    pub(super) clock: Rc<Clock>,
    pub(super) connections: Connections,
    reports: Reports,
    pub(super) pool: Pool,
    pub(super) rng: Box<dyn Rng>,
    pub(super) reads: Reads,
    pub(super) cached: bool,
    pub(super) choices: Choices,
    pub(super) directories: Directories,
    pub(super) bucket: Bucket,
    pub(super) shard: Shard,
    /// How old the phone was at `began_ms`, when the run began.
    pub(super) age_ms: RangeInclusive<u64>,
    pub(super) began_ms: u64,
    pub(super) created_ms: u64,
    pub(super) first_day_ms: Option<u64>,
    pub(super) cursor: Option<Cursor>,
    /// The keeper's cursor at the start, which any pages before it must lead up to.
    pub(super) anchor: Option<Cursor>,
    /// Earlier pages are read only to hide where the keeper stood.
    pub(super) needed_from: u64,
    /// What is left of the search after an upgrade.
    pub(super) unsearched: Option<Range<u64>>,
    /// The newest page seen in this run.
    pub(super) newest: Option<Header>,
    /// Replicas prune a page in every round. So many of their oldest are taken to be gone, or a
    /// phone on a slow link would ask for each just too late, for ever.
    pub(super) edge_pages: u64,
    has_been_level: bool,
    pub(super) has_told_date: bool,
    pub(super) order: Order,
    pub(super) timetable: Timetable,
    /// The first page that shows the shard to be alive. `None` until the clock has been checked.
    pub(super) alive_from: Option<PageNumber>,
    /// If not, a relay that lags by as much as the clock is slow would seem to be on time.
    pub(super) trusts_clock: bool,
    /// The federation's time at `began_ms`, as earlier runs since the last restart knew it, or 0.
    pub(super) known_ms: u64,
    pub(super) opinions: Option<Opinions>,
    pub(super) recheck_ms: Option<u64>,
    /// Where the pages of the source being visited ended, and when it said so.
    announced: Option<(u64, u64)>,
    pub(super) source: Source,
    /// Times in a row that a directory which a page named did not come.
    directory_failures: u32,
    /// The newest version whose repairs the cursor has followed.
    repaired: u32,
    /// The page that did not extend the cursor, until another does.
    forked_at: Cell<Option<PageNumber>>,
}

impl Reading {
    pub fn new(start: Start, resources: Resources, clock: Rc<Clock>, reports: Reports) -> Self {
        let shard = start.directories.latest().settings.shard_of(start.bucket);
        let cursor = start.cursor.map(|cursor| match cursor.previous {
            Some(_) if !start.has_lookback => with_lookback(cursor),
            _ => cursor,
        });
        let reached = start.cursor.map_or(Round(0), |it| it.round);
        let needed_from = cursor.map_or(0, |it| it.next.0);
        let cursor = cursor.map(|it| match start.goes_back {
            true => Cursor::well_before(it.next),
            false => it,
        });
        Self {
            age_ms: start.age_ms,
            began_ms: clock.now_ms.get(),
            connections: Connections::new(resources.network, clock.clone(), reached),
            clock,
            reports,
            pool: resources.pool,
            rng: resources.rng,
            reads: match (resources.reads, resources.reads.dozes_for()) {
                (_, Some(every)) => Reads::Doze { every },
                (Reads::Poll, _) => Reads::Poll,
                _ => Reads::Stream,
            },
            cached: resources.cached,
            shard: shard.expect("a member's bucket exists"),
            repaired: start.directories.latest().version,
            directories: start.directories,
            bucket: start.bucket,
            choices: start.choices,
            created_ms: start.created_ms,
            first_day_ms: start.first_day_ms,
            cursor,
            anchor: start.cursor,
            needed_from,
            unsearched: start.unsearched,
            newest: None,
            forked_at: Cell::default(),
            directory_failures: 0,
            edge_pages: 0,
            has_been_level: false,
            has_told_date: false,
            order: Order::default(),
            timetable: Timetable::default(),
            alive_from: None,
            trusts_clock: start.trusts_clock,
            known_ms: start.known_ms,
            opinions: None,
            recheck_ms: None,
            announced: None,
            source: Source::Cache,
        }
    }

    pub(super) fn now_ms(&self) -> u64 {
        self.clock.now_ms.get()
    }

    pub(super) fn federation_ms(&self) -> u64 {
        self.timetable.federation_ms(self.now_ms())
    }

    /// Changes whenever the reader waits or asks, after which a pass may have missed some news.
    pub(super) fn activity(&self) -> (u64, u64) {
        (self.clock.steps.get(), self.connections.requests)
    }

    pub(super) fn report(&self, report: Report) {
        self.reports.borrow_mut().push(report);
    }

    pub(super) fn follow_network(&mut self) {
        if self.clock.has_new_network.take() {
            if self.newest.is_some() {
                let why = io::Error::new(io::ErrorKind::ConnectionAborted, "the network changed");
                self.report(Report::Left(self.source, why.into()));
            }
            (self.opinions.iter_mut()).for_each(Opinions::hang_up);
            self.order = Order::default();
            self.connections.hang_up(None);
        }
    }

    pub(super) fn replicas(&self) -> Vec<Source> {
        self.order.replicas(self.now_ms())
    }

    pub(super) fn list_sources(&mut self) {
        self.order.set(self.sources(), &mut self.rng);
    }

    /// The relays in force, and those that will be. Until a page has shown the time, that is
    /// reckoned from the cursor's round, since the phone's clock could be anything.
    fn sources(&self) -> Vec<Listed> {
        if self.cached {
            return vec![Listed {
                source: Source::Cache,
                weight: 1,
                is_replica: true,
            }];
        }
        let settings = &self.directories.latest().settings;
        let now_ms = self.federation_ms();
        let since_ms = match (self.timetable.has_told(), self.anchor) {
            (false, Some(Cursor { round, .. })) if round > Round(0) => {
                settings.round_start_ms(round)
            }
            (false, _) => self.first_day_ms.unwrap_or(now_ms),
            (true, _) => now_ms,
        };
        let versions = self.directories.current_and_coming(since_ms);
        let mut listed = BTreeMap::<_, Listed>::new();
        for version in versions {
            for relay in &version.relays {
                let is_replica = version.replicas(self.shard).contains(&relay.id);
                // At the light pace only replicas hold a bucket.
                let follows =
                    version.settings.pace_for.is_whole() && !(relay.joining || relay.retiring);
                if is_replica || follows {
                    let (source, weight) = (Source::Relay(relay.id), version.weight(relay));
                    let first = Listed {
                        source,
                        weight,
                        is_replica,
                    };
                    listed.entry(relay.id).or_insert(first).is_replica |= is_replica;
                }
            }
        }
        listed.into_values().collect()
    }

    /// Rests the source, and tells the keeper why.
    pub(super) fn blame(&mut self, source: Source, trouble: Trouble) {
        (self.order).failed(source, &trouble, self.now_ms(), &mut self.rng);
        self.report(Report::Left(source, trouble));
    }

    /// The oldest page that is safe to ask of a replica which says that it holds those from `first`.
    pub(super) fn past_the_edge(&self, Head { first, next }: Head) -> u64 {
        match first {
            0 => 0,
            _ => (first.saturating_add(self.edge_pages)).min(next.saturating_sub(1).max(first)),
        }
    }

    pub(super) fn widen_the_edge(&mut self) {
        self.edge_pages = (2 * self.edge_pages).clamp(1, MAX_EDGE_PAGES);
    }

    /// Takes all the newer versions that `source` has. Nearly always there is none.
    pub(super) async fn look_for_directories(&mut self, source: Source) {
        while self.fetch_directory(source).await.is_ok() {}
    }

    pub(super) async fn fetch_directories(&mut self, up_to: u32) -> Result<(), Trouble> {
        while self.directories.latest().version < up_to {
            self.directory_failures += 1;
            self.fetch_directory(self.source).await?;
            self.directory_failures = 0;
            if self.directories.latest().version >= up_to {
                // No page names a change that is only announced, and the member may have to agree to it.
                self.look_for_directories(self.source).await;
            }
        }
        Ok(())
    }

    /// Ends the visit if a new version has repaired the shard, since the cursor may have to go back.
    pub(super) fn heed_repair(&self) -> Result<(), Trouble> {
        match self.directories.repairs(self.shard).next_back() {
            Some((by, _)) if by.version > self.repaired || self.is_stranded() => {
                Err(Trouble::NeedsDirectory(by.version))
            }
            _ => Ok(()),
        }
    }

    /// Whether the phone has met a fork in pages that the last repair has kept. No repair will then
    /// take it back, and its own branch goes no further.
    fn is_stranded(&self) -> bool {
        let repair = self.directories.repairs(self.shard).next_back();
        (self.forked_at.get().zip(repair)).is_some_and(|(page, (_, repair))| page < repair.page)
    }

    /// Goes back as the keeper does, and returns whether there was a new repair.
    pub(super) fn follow_repair(&mut self) -> bool {
        let versions = self.repaired + 1..=self.directories.latest().version;
        self.repaired = *versions.end();
        if let Some(repaired) = Cursor::repaired(&self.directories, self.bucket, versions) {
            let read = self.cursor.into_iter().chain(self.anchor);
            self.anchor =
                read.max_by_key(|it| it.next)
                    .map(|read| match read.next < repaired.next {
                        true => read,
                        false => repaired,
                    });
        } else if self.is_stranded() {
            // Nothing says where the branches parted, so it starts on the first day of its keys.
            (self.anchor, self.age_ms, self.created_ms) = (None, 0..=u64::MAX, 0);
        } else {
            return false;
        }
        self.cursor = self.anchor.map(with_lookback);
        self.forked_at.set(None);
        (self.newest, self.alive_from, self.opinions) = (None, None, None);
        // Void pages may have been from the future, so the time is learnt again.
        (self.timetable, self.known_ms) = (Timetable::default(), self.known_ms.min(self.began_ms));
        self.needed_from = 0;
        self.connections.hang_up(None);
        true
    }

    /// Fetches the version after the newest that the phone has, and perhaps more.
    async fn fetch_directory(&mut self, source: Source) -> Result<(), Trouble> {
        for as_changes in [true, false] {
            let answer = self.get_next_directory(source, as_changes).await;
            if self.take_directory(answer, as_changes)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns false if the changes will not do, so that the whole file is needed.
    pub(super) fn take_directory(
        &mut self,
        answer: Result<Vec<u8>, Trouble>,
        as_changes: bool,
    ) -> Result<bool, Trouble> {
        let parsed = match answer {
            // Only the file has the federation's word for that.
            Err(Trouble::Status(LATER_FORMAT)) if as_changes => return Ok(false),
            answer => self.pool.next_directory(&self.directories, answer?),
        };
        match parsed {
            // A later release may have signed fields that this one would leave out.
            Err(_) if as_changes => return Ok(false),
            Err(Trouble::TooOld(format)) => self.report(Report::LaterFormat(format)),
            _ => {}
        }
        (parsed?.into_iter()).try_for_each(|it| self.add_directory(it))?;
        Ok(true)
    }

    fn add_directory(&mut self, directory: SignedDirectory) -> Result<(), Trouble> {
        if !self.directories.add(directory.clone())? {
            return Err(Trouble::Malformed);
        }
        self.clock.version.set(directory.version);
        self.report(Report::Directory(directory));
        // The shard may have moved.
        self.list_sources();
        Ok(())
    }

    pub(super) fn take_offered_directories(&mut self) {
        if let Some(offered) = self.clock.offered.take() {
            // Those that it has are refused.
            (offered.iter()).for_each(|version| _ = self.add_directory(version.clone()));
        }
    }

    async fn get_next_directory(
        &mut self,
        source: Source,
        as_changes: bool,
    ) -> Result<Vec<u8>, Trouble> {
        // Every phone asks at once, so an answer may have to queue.
        let allowed_ms = VISIT_MS << self.directory_failures.saturating_sub(1).min(3);
        let path = self.next_directory_path(as_changes);
        self.connections
            .get(&self.directories, source, &path, allowed_ms)
            .await
    }

    pub(super) fn next_directory_path(&self, as_changes: bool) -> String {
        let version = self.directories.latest().version + 1;
        match as_changes {
            true => format!(
                "/v1/directory/{version}?changes=1&format={}",
                sizing::FORMAT as u8
            ),
            false => format!("/v1/directory/{version}"),
        }
    }

    /// Outside any dialogue.
    pub(super) fn get_on(
        &mut self,
        kept: Option<BufferedConnection>,
        source: Source,
        path_in_bucket: &str,
    ) -> BufferedConnection {
        let path = format!("/v1/buckets/{}/{path_in_bucket}", self.bucket);
        (self.connections).send_on(kept, &self.directories, source, Request::Get(&path))
    }

    /// Those in force. The latest version may only be announced.
    pub(super) fn settings(&self) -> &Settings {
        match self.newest {
            Some(page) => &self.directories.at(page.round).settings,
            None => &self.directories.at_time(self.federation_ms()).settings,
        }
    }

    pub(super) fn announce(&mut self, next: u64) {
        self.announced = Some((next, self.now_ms()));
    }

    pub(super) fn next(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.next.0)
    }

    /// Moves `cursor` across `link`, which must also agree with where the keeper's stood.
    pub(super) fn extend(&self, cursor: &mut Cursor, link: &Link) -> Result<(), Trouble> {
        let anchor = self.anchor.filter(|it| it.next == link.header.number);
        let agrees = anchor.map_or(Ok(()), |mut anchor| anchor.advance(link));
        let extended = agrees.and_then(|()| cursor.advance(link));
        let is_forked = matches!(extended, Err(Trouble::Forked));
        self.forked_at.set(is_forked.then_some(link.header.number));
        extended
    }

    /// Call it when the cursor has reached a source's newest page. Returns whether that is recent.
    pub(super) fn report_if_level(&mut self) -> bool {
        let is_level = self.timetable.has_told() && !self.is_overdue();
        if is_level && !std::mem::replace(&mut self.has_been_level, true) {
            self.report(Report::Level);
        }
        is_level
    }

    pub(super) fn saw(&mut self, header: &Header) {
        if (self.newest).is_some_and(|newest| newest.number >= header.number) {
            return;
        }
        (self.newest, self.connections.reached) = (Some(*header), header.round);
        let now_ms = self.now_ms();
        (self.opinions.iter_mut()).for_each(|it| it.add((*header, now_ms)));
        let on_time = self.timetable.saw_page(self.schedule(header), now_ms);
        if on_time && self.bears_out_the_clock(header) {
            self.tell_the_time();
        }
    }

    /// A stalled shard and a full link both look like a fast clock. A page that is newer than the
    /// replicas' newest was rules out the one, and its coming just after a head the other.
    fn bears_out_the_clock(&self, page: &Header) -> bool {
        let gap_ms = self.directories.at(page.round).settings.page_gap_ms();
        let is_fresh = self.announced.is_some_and(|(next, at_ms)| {
            page.number.next().0 >= next && self.now_ms() <= at_ms + VISIT_MS + gap_ms
        });
        self.alive_from.is_none_or(|first| first <= page.number)
            && (is_fresh || !self.timetable.seems_fast())
    }

    pub(super) fn schedule(&self, page: &Header) -> Schedule {
        Schedule::of(self.directories.at(page.round), self.shard, page)
    }

    pub(super) fn is_overdue(&self) -> bool {
        self.now_ms() >= self.timetable.overdue_ms()
    }

    /// Sleeps until a push, real or simulated.
    pub(super) async fn await_push(&mut self, every_ms: u64) {
        // Buckets are woken one after another, so that a relay does not meet all its phones at once.
        let buckets = u64::from(self.directories.latest().settings.buckets);
        let phase_ms = every_ms / buckets * u64::from(self.bucket.0);
        let now_ms = self.now_ms();
        let since_ms = now_ms.saturating_sub(phase_ms) % every_ms;
        self.clock
            .doze_until(now_ms.saturating_add(every_ms - since_ms))
            .await
    }
}

/// A record's text may lie before it.
fn with_lookback(cursor: Cursor) -> Cursor {
    Cursor::starting_at(PageNumber(cursor.next.0.saturating_sub(LOOKBACK_PAGES)))
}
