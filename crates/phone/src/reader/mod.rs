//! Everything that the phone does on the network, decided from public data alone.
//!
//! The reader visits one source until it fails, and then the next. Time and bytes come through
//! [`Transport`], so that the simulation runs this same code.

mod congestion;
mod light;
mod patience;
mod rotation;
mod whole;

use std::io;
use std::ops::Range;
use std::time::Duration;

use lantern_protocol::light::Ask;
use lantern_protocol::{
    Bucket, Changes, Directories, Header, PageNumber, RelayEntry, RelayId, Shard, SignedDirectory,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use crate::chain::{ChainedDigest, Cursor};
use crate::{Trouble, VerifiedPage};
use congestion::Congestion;
pub(crate) use congestion::Deadline;
pub use light::Light;
pub(crate) use light::{ColumnId, Lane, Wanted, read_reply};
use patience::{Patience, VISIT_MS};
use rotation::Rotation;
pub use rotation::Source;
pub(crate) use whole::read_page;

/// How a phone gets its bucket's pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reads {
    /// One long response that carries each page as it is published.
    #[default]
    Stream,
    /// One request for each page, which any HTTP cache can answer.
    Poll,
    /// Disconnected between wake-ups. They come from [`crate::Control::push`], and from a simulated
    /// push that reaches the whole bucket at every multiple of `every`.
    Doze { every: Duration },
    /// Digests, and a few columns fetched privately. It trusts two replicas not to compare notes.
    Light(Light),
}

/// The pages that a source says it holds: `first` and up to, but not including, `next`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Head {
    pub first: u64,
    pub next: u64,
}

/// A clock, and one response at a time. Reading yields the current response's body.
pub(crate) trait Transport: io::Read {
    /// Unix time that never jumps.
    fn now_ms(&self) -> u64;
    /// Returns false once the run is stopped.
    fn sleep_until(&mut self, at_ms: u64) -> bool;
    /// Hangs up, and sleeps until `at_ms` or a push. Returns false once the run is stopped.
    fn doze_until(&mut self, at_ms: u64) -> bool;
    /// Bounds every later request and read.
    fn set_deadline(&mut self, deadline: Deadline);
    /// When bytes last came, even those of a handshake or of part of a TLS record.
    fn heard_ms(&self) -> u64;
    /// A GET.
    fn request(
        &mut self,
        directories: &Directories,
        source: Source,
        path: &str,
    ) -> Result<(), Trouble>;
    /// Sends a light reader's frame. The response is the reply, without its length.
    fn exchange(
        &mut self,
        directories: &Directories,
        source: Source,
        bucket: Bucket,
        ask: &Ask,
    ) -> Result<(), Trouble>;
    fn hang_up(&mut self);
}

/// What the reader tells the keeper, in order.
pub(crate) enum Report {
    /// Where a new phone starts.
    Placed(PageNumber),
    /// The next pages in order.
    Pages(Vec<VerifiedPage>),
    /// The newest pages, while there is still a backlog before them.
    Preview(Vec<VerifiedPage>),
    /// Pages from the cursor on that are past the federation's retention.
    Pruned(Range<u64>),
    /// A certified page that does not extend the cursor.
    Contradiction(VerifiedPage),
    /// The next digests, on one replica's word, and their columns that will be read in the open.
    Digests {
        lane: Lane,
        digests: Vec<ChainedDigest>,
        repeats: Vec<ColumnId>,
    },
    /// Verified columns, wanted or not, from a fetch over `pages`. A second replica holds those too.
    Columns {
        lane: Lane,
        columns: Vec<(ColumnId, Vec<u8>)>,
        pages: Range<PageNumber>,
    },
    /// For the first time in this run, the cursor has reached a source's newest page, and it is recent.
    Level,
    Directory(SignedDirectory),
    Left(Source, Trouble),
}

/// What a run starts from.
pub(crate) struct Start {
    pub directories: Directories,
    pub bucket: Bucket,
    pub cursor: Option<Cursor>,
    /// When the phone was set up, on its own clock.
    pub created_ms: u64,
    pub wanted: Wanted,
}

pub(crate) struct Reader<'a, T> {
    transport: T,
    report: &'a mut dyn FnMut(Report),
    rng: StdRng,
    reads: Reads,
    cached: bool,
    directories: Directories,
    bucket: Bucket,
    shard: Shard,
    created_ms: u64,
    cursor: Option<Cursor>,
    /// The newest page seen in this run.
    newest: Option<Header>,
    has_been_level: bool,
    rotation: Rotation,
    patience: Patience,
    congestion: Congestion,
    /// Where the pages of the source being visited ended, once it has said.
    announced: Option<u64>,
    source: Source,
    visit_began_ms: u64,
    light: light::Progress,
    wanted: Wanted,
}

impl<'a, T: Transport> Reader<'a, T> {
    pub fn new(
        start: Start,
        reads: Reads,
        cached: bool,
        transport: T,
        rng: StdRng,
        report: &'a mut dyn FnMut(Report),
    ) -> Self {
        let shard = start.directories.latest().settings.shard_of(start.bucket);
        Self {
            transport,
            report,
            rng,
            reads,
            cached,
            shard: shard.expect("a member's bucket exists"),
            directories: start.directories,
            bucket: start.bucket,
            created_ms: start.created_ms,
            cursor: start.cursor,
            newest: None,
            has_been_level: false,
            rotation: Rotation::default(),
            patience: Patience::new(),
            congestion: Congestion::default(),
            announced: None,
            source: Source::Cache,
            visit_began_ms: 0,
            light: light::Progress::default(),
            wanted: start.wanted,
        }
    }

    /// Returns when the run is stopped.
    pub fn run(mut self) {
        while self.begin_visit() {
            let outcome = match self.reads {
                Reads::Stream => self.catch_up().and_then(|_| self.stream()),
                Reads::Poll => self.catch_up().and_then(|_| self.poll()),
                Reads::Doze { every } => self.catch_up().and_then(|head| self.doze(head, every)),
                Reads::Light(light) => self.read_light(light),
            };
            let outcome = match outcome {
                Err(Trouble::NeedsDirectory(_)) => self.fetch_directory(self.source),
                outcome => outcome,
            };
            if let Err(trouble) = outcome {
                self.leave(self.source, trouble);
            }
        }
    }

    fn begin_visit(&mut self) -> bool {
        self.rotation.set(self.sources(), &mut self.rng);
        let best = self.rotation.best(self.transport.now_ms(), |_| true);
        let (source, at_ms) = best.expect("a shard has a replica");
        let running = self.transport.sleep_until(at_ms);
        self.source = source;
        self.announced = None;
        self.visit_began_ms = self.transport.now_ms();
        self.renew_deadline();
        running
    }

    /// The replicas in force, and those of a later version, which may have taken over already if
    /// the phone's clock is slow.
    fn sources(&self) -> Vec<Source> {
        if self.cached {
            return vec![Source::Cache];
        }
        let in_force = self.directories.at_time(self.transport.now_ms());
        let mut replicas = in_force.replicas(self.shard).to_vec();
        replicas.extend(self.directories.latest().replicas(self.shard));
        replicas.sort();
        replicas.dedup();
        replicas.into_iter().map(Source::Relay).collect()
    }

    fn leave(&mut self, source: Source, trouble: Trouble) {
        self.transport.hang_up();
        let now_ms = self.transport.now_ms();
        if !self.transport.sleep_until(now_ms) {
            return;
        }
        self.rotation
            .failed(source, &trouble, now_ms, &mut self.rng);
        if self.was_slow(&trouble) {
            self.congestion.left_slow_source();
        }
        let not_held = matches!(trouble, Trouble::Status(404));
        (self.report)(Report::Left(source, trouble));
        let toured = self.patience.source_failed(self.rotation.len());
        if not_held {
            // It may have handed the shard over under a directory that the phone has not seen.
            let _ = self.fetch_directory(source);
        } else if toured && !self.cached {
            self.look_for_new_replicas();
        }
    }

    /// Whether the source ran out of time with something to send, rather than falling silent for
    /// want of pages.
    fn was_slow(&self, trouble: &Trouble) -> bool {
        let timed_out = matches!(trouble, Trouble::Unreachable(error) if error.kind() == io::ErrorKind::TimedOut);
        let heard_ms = self.transport.heard_ms();
        let fell_behind = self.patience.failures() == 0 && heard_ms > self.patience.due_ms();
        timed_out && heard_ms > self.visit_began_ms && (fell_behind || self.is_behind_source())
    }

    /// After a long absence all the replicas that the phone knows may be gone. Any relay can say so.
    fn look_for_new_replicas(&mut self) {
        // A silent relay costs a whole visit, so short outages do without.
        const TOURS: usize = 8;
        if self
            .patience
            .failures()
            .is_multiple_of(TOURS * self.rotation.len())
            && let Some(relay) = self.directories.latest().relays.choose(&mut self.rng)
        {
            // Nearly always there is no newer version.
            let _ = self.fetch_directory(Source::Relay(relay.id));
        }
    }

    /// Fetches the version after the newest that the phone has.
    fn fetch_directory(&mut self, source: Source) -> Result<(), Trouble> {
        let answer = self.get_next_directory(source, "?changes=1")?;
        let rebuilt = Changes::apply(&answer, self.directories.latest());
        let directory = match rebuilt.or_else(|_| SignedDirectory::parse(answer.into())) {
            Ok(directory) => directory,
            // A later release may have signed fields that this one would leave out.
            Err(_) => SignedDirectory::parse(self.get_next_directory(source, "")?.into())?,
        };
        if !self.directories.add(directory.clone())? {
            return Err(Trouble::Malformed);
        }
        (self.report)(Report::Directory(directory));
        Ok(())
    }

    fn get_next_directory(&mut self, source: Source, query: &str) -> Result<Vec<u8>, Trouble> {
        let version = self.directories.latest().version + 1;
        self.allow_one_exchange();
        let path = format!("/v1/directory/{version}{query}");
        self.transport.request(&self.directories, source, &path)?;
        read_body(&mut self.transport, SignedDirectory::MAX_BYTES)
    }

    fn get(&mut self, path_in_bucket: &str) -> Result<(), Trouble> {
        let path = format!("/v1/buckets/{}/{path_in_bucket}", self.bucket);
        self.transport
            .request(&self.directories, self.source, &path)
    }

    fn head(&mut self) -> Result<Head, Trouble> {
        self.get("head")?;
        let head = Head::read(&mut self.transport)?;
        self.announced = Some(head.next);
        Ok(head)
    }

    fn report_if_level(&mut self) {
        if !self.has_been_level && !self.is_behind_source() && !self.is_overdue() {
            self.has_been_level = true;
            (self.report)(Report::Level);
        }
    }

    fn saw(&mut self, header: &Header) {
        if self
            .newest
            .is_some_and(|newest| newest.number >= header.number)
        {
            return;
        }
        self.newest = Some(*header);
        let now_ms = self.transport.now_ms();
        let directory = self.directories.at(header.round);
        let on_time = self.patience.saw_page(
            directory.offer_time_ms(self.shard, header.round),
            directory.settings.page_gap_ms(),
            now_ms,
        );
        let had_time = now_ms > self.visit_began_ms + VISIT_MS;
        // To a fast clock every page is late, but catching up at once shows that the link is fine.
        match on_time || (!had_time && !self.is_behind_source()) {
            true => self.congestion.saw_timely_page(),
            false => self.congestion.saw_late_page(had_time),
        }
    }

    fn renew_deadline(&mut self) {
        let at_ms = self
            .patience
            .overdue_ms()
            .max(self.visit_began_ms + VISIT_MS);
        self.transport.set_deadline(self.congestion.deadline(at_ms));
    }

    fn allow_one_exchange(&mut self) {
        let at_ms = self.transport.now_ms() + VISIT_MS;
        self.transport.set_deadline(self.congestion.deadline(at_ms));
    }

    fn is_behind_source(&self) -> bool {
        self.announced.is_none_or(|end| self.next() < end)
    }

    fn is_overdue(&self) -> bool {
        self.transport.now_ms() >= self.patience.overdue_ms()
    }
}

impl Reads {
    /// How long the phone goes without reading on purpose.
    pub(crate) fn pause(self) -> Duration {
        match self {
            Self::Stream | Self::Poll => Duration::ZERO,
            Self::Doze { every } => every,
            Self::Light(light) => light.tick,
        }
    }
}

impl Head {
    pub(crate) fn read(body: &mut impl io::Read) -> Result<Self, Trouble> {
        serde_json::from_slice(&read_body(body, 1024)?).or(Err(Trouble::Malformed))
    }
}

/// The relay as the newest version that lists it has it.
pub(crate) fn relay_entry(directories: &Directories, id: RelayId) -> Option<&RelayEntry> {
    directories
        .iter()
        .rev()
        .find_map(|version| version.relay(id))
}

pub(crate) fn read_body(body: &mut impl io::Read, max_bytes: usize) -> Result<Vec<u8>, Trouble> {
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut io::Read::take(body, max_bytes as u64 + 1), &mut bytes)?;
    if bytes.len() > max_bytes {
        Err(Trouble::Malformed)
    } else {
        Ok(bytes)
    }
}
