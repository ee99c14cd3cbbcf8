//! What every part of the reader is given: the directory, the relays, the time and the phone's coins.
//!
//! It knows nothing of which pages the phone has or wants.

mod pages;
mod versions;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lantern_protocol::{Bucket, Directories, Header, Settings, Shard, SignedDirectory};
use rand::Rng;

use super::audits::Audits;
use super::clock::Clock;
use super::connections::Connections;
use super::edge::{Edge, Proof};
use super::order::{Listed, Order};
use super::repairs::Repairs;
use super::time::timetable::{Schedule, Timetable};
use crate::buffered::{BufferedConnection, Lead};
use crate::error::Trouble;
use crate::options::Reads;
use crate::pool::Pool;
use crate::report::{Choices, Report, Start};
use crate::transport::{Network, Request, Source};
pub(super) use versions::directory_path;

/// The status with which a source says that a version is in a format that this release does not know.
pub(super) const LATER_FORMAT: u16 = 426;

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

/// What stays the same for a whole run.
pub(super) struct Setup {
    pub bucket: Bucket,
    pub shard: Shard,
    pub choices: Choices,
    pub reads: Reads,
    pub cached: bool,
    pub pool: Pool,
    pub began_ms: u64,
    /// As [`Start::goes_back`].
    pub hides_place: bool,
}

pub(super) struct Reading {
    pub setup: Setup,
    pub clock: Rc<Clock>,
    pub rng: Box<dyn Rng>,
    pub directories: Directories,
    /// The first of them that no relay has been seen to have.
    pub unconfirmed: Option<u32>,
    pub repairs: Repairs,
    pub timetable: Timetable,
    pub connections: Connections,
    pub order: Order,
    pub edge: Edge,
    pub audits: Audits,
    reports: Reports,
    /// Times in a row that a directory which a page named did not come.
    directory_failures: u32,
}

impl Reading {
    /// `past_ms` is a time that has surely come.
    pub fn new(
        start: Start,
        resources: Resources,
        past_ms: Option<u64>,
        clock: Rc<Clock>,
        reports: Reports,
    ) -> Self {
        let shard = start.directories.latest().settings.shard_of(start.bucket);
        let shard = shard.expect("a member's bucket exists");
        let reached = start.cursor.map(|it| it.round).unwrap_or_default();
        let mut choices = start.choices;
        choices.consent = choices.consent.following(choices.followed.len());
        Self {
            setup: Setup {
                bucket: start.bucket,
                shard,
                choices,
                reads: resources.reads,
                cached: resources.cached,
                pool: resources.pool,
                began_ms: clock.now_ms.get(),
                hides_place: start.goes_back,
            },
            connections: Connections::new(resources.network, clock.clone(), reached),
            clock,
            rng: resources.rng,
            repairs: Repairs::new(&start.directories, shard),
            directories: start.directories,
            unconfirmed: start.unconfirmed,
            timetable: Timetable::new(start.trusts_clock, start.known_ms, past_ms),
            order: Order::default(),
            edge: Edge::default(),
            audits: start.audits,
            reports,
            directory_failures: 0,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.clock.now_ms.get()
    }

    pub fn federation_ms(&self) -> u64 {
        self.timetable.federation_ms(self.now_ms())
    }

    /// Changes whenever the reader waits or asks, after which a pass may have missed some news.
    pub fn activity(&self) -> (u64, u64) {
        (self.clock.steps.get(), self.connections.requests)
    }

    pub fn report(&self, report: Report) {
        self.reports.borrow_mut().push(report);
    }

    pub fn report_audits(&self) {
        self.report(Report::Audits(self.audits.clone()));
    }

    pub fn replicas(&self) -> Vec<Source> {
        self.order.replicas(self.now_ms())
    }

    pub fn list_sources(&mut self) {
        self.order.set(self.sources(), &mut self.rng);
    }

    /// The relays in force, and those that will be.
    fn sources(&self) -> Vec<Listed> {
        if self.setup.cached {
            return vec![Listed {
                source: Source::Cache,
                weight: 1,
                is_replica: true,
            }];
        }
        let since_ms = self.timetable.earliest_ms(self.now_ms());
        let versions = self.directories.current_and_coming(since_ms);
        let mut listed = BTreeMap::<_, Listed>::new();
        for version in versions {
            for relay in &version.relays {
                let is_replica = version.replicas(self.setup.shard).contains(&relay.id);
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
    pub fn blame(&mut self, source: Source, trouble: Trouble) {
        (self.order).failed(source, &trouble, self.now_ms(), &mut self.rng);
        self.report(Report::Left(source, trouble));
    }

    /// Outside any dialogue.
    pub fn get_on(
        &mut self,
        kept: Option<BufferedConnection>,
        source: Source,
        path_in_bucket: &str,
    ) -> BufferedConnection {
        let path = format!("/v1/buckets/{}/{path_in_bucket}", self.setup.bucket);
        (self.connections).send_on(kept, &self.directories, source, Request::Get(&path))
    }

    /// Those in force. The latest version may only be announced.
    pub fn settings(&self) -> &Settings {
        match self.newest() {
            Some(page) => &self.named_by(&page).settings,
            None => &self.directories.at_time(self.federation_ms()).settings,
        }
    }

    /// For a page that has been verified.
    pub fn named_by(&self, page: &Header) -> &SignedDirectory {
        (self.directories.version(page.directory)).expect("it was verified under that version")
    }

    pub fn time_ms(&self, page: &Header) -> u64 {
        self.named_by(page).settings.round_start_ms(page.round)
    }

    pub fn schedule(&self, page: &Header) -> Schedule {
        Schedule::of(self.named_by(page), self.setup.shard, page)
    }

    pub fn is_overdue(&self) -> bool {
        self.now_ms() >= self.timetable.overdue_ms()
    }

    /// The newest page seen.
    pub fn newest(&self) -> Option<Header> {
        self.timetable.newest()
    }

    /// Notes a verified page that is newer than any before. Returns whether it came on time.
    pub fn saw_page(&mut self, header: &Header) -> bool {
        self.connections.reached = header.round;
        self.timetable
            .saw_page(*header, self.schedule(header), self.now_ms())
    }

    /// For the alerts that are found before the time is known. A delay can only make it too early.
    pub fn tell_the_date(&mut self, lead: Option<Lead>) {
        let now_ms = self.now_ms();
        if let Some(source_ms) = lead.and_then(|it| self.timetable.first_date_ms(it, now_ms)) {
            self.report(Report::Dated { source_ms });
        }
    }

    /// Fails if a new version has repaired the shard, since the cursor may have to go back.
    pub fn heed_repair(&self) -> Result<(), Trouble> {
        (self.repairs.pending(&self.directories))
            .map_or(Ok(()), |it| Err(Trouble::NeedsDirectory(it)))
    }

    /// A source's word is not enough to skip pages: its oldest page must be certified, and so old
    /// that a signed retention has let everything before it go.
    pub fn prove_pruned_before(
        &self,
        oldest: &Header,
        later: impl IntoIterator<Item = Header>,
    ) -> Proof {
        let mut later = Vec::from_iter(later.into_iter().chain(self.newest()));
        later.sort_by_key(|it| it.number);
        self.edge.prove(&self.directories, oldest, &later)
    }

    /// For a word on pruning that no page bears out. A phone that reads no new pages cannot tell that it is false.
    pub fn withheld(&self) -> Trouble {
        self.newest()
            .map_or(Trouble::Status(410), |_| Trouble::Withheld)
    }
}
