//! The relays, as the administrator reaches them: over HTTP in the program, and in memory in tests.

use std::ops::Range;
use std::sync::OnceLock;

use lantern_feed::Load;
use lantern_protocol::{
    Bucket, CertifiedPage, Directories, Hash, LastContact, PageNumber, Pass, PublicKey, RelayEntry,
    RelayId, Round, Shard, SignedDirectory,
};
use serde::Deserialize;

pub trait Network: Sync {
    /// This machine's clock.
    fn now_ms(&self) -> u64;
    fn dial(&self, relay: &RelayEntry) -> Box<dyn Connection + '_>;
    /// Looks as a browser would for what should be at that address.
    fn visit(&self, url: &str, site: Site) -> Result<Visit, Unheard>;
    /// Runs the jobs numbered up to `count`, so that dead relays cost one wait between them.
    fn at_once(&self, count: usize, job: &(dyn Fn(usize) + Sync));
}

#[derive(Clone, Copy)]
pub enum Site<'a> {
    /// A relay, for the app at this address if there is one.
    Relay(RelayId, Option<&'a str>),
    /// The app, of the federation with these directories.
    App(&'a Directories),
}

/// What was seen at a site that works.
#[derive(Clone, Copy)]
pub struct Visit {
    /// When its certificate expires, in Unix seconds.
    pub expiry: Option<i64>,
    /// At the app's site, the newest version in its copy of the directories.
    pub copied: Option<u32>,
}

pub trait Connection {
    fn report(&mut self) -> Result<Report, Unheard>;
    fn organizers(&mut self, pass: &Pass) -> Result<Vec<(PublicKey, LastContact)>, Unheard>;
    /// That version, or the newest.
    fn directory(&mut self, version: Option<u32>) -> Result<SignedDirectory, Unheard>;
    fn publish(&mut self, directory: &SignedDirectory) -> Result<(), Unheard>;
    /// The numbers of the pages that it claims to hold.
    fn held(&mut self, bucket: Bucket) -> Result<Range<u64>, Unheard>;
    fn page(&mut self, bucket: Bucket, number: PageNumber) -> Option<CertifiedPage>;
}

/// Why a relay gave no answer that can be used, in words that are safe to print.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unheard(pub String);

/// The part of a relay's `/v1/status` that matters here.
#[derive(Debug, Deserialize)]
pub struct Report {
    pub release: String,
    pub clock_ms: u64,
    /// The agents that are linked to it.
    #[serde(default)]
    pub agents: usize,
    pub peers: Vec<(RelayId, LastContact)>,
    /// The relays that it reaches only through another.
    #[serde(default)]
    pub detours: usize,
    #[serde(default)]
    pub lacks_connections: bool,
    pub disk_free_bytes: Option<u64>,
    pub disk_days: Option<u64>,
    pub shards: Vec<ReplicaReport>,
    /// The shards that it only follows, and of which it has seen two certified histories.
    #[serde(default)]
    pub forked: Vec<Shard>,
    pub load: Option<Load>,
    #[serde(default)]
    pub subscriptions: SubscriptionReport,
    pub problems: Vec<String>,
}

#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct SubscriptionReport {
    pub percent_full: u64,
    pub is_full: bool,
}

#[derive(Debug, Deserialize)]
pub struct ReplicaReport {
    pub shard: Shard,
    #[serde(default)]
    role: String,
    current: bool,
    #[serde(default)]
    copying: bool,
    pub leader: Option<RelayId>,
    pub next_page: u64,
    pub last_round: Option<Round>,
    pub latest_round: Option<Round>,
    pub voters: Vec<RelayId>,
    #[serde(default)]
    pub dissenters: Vec<RelayId>,
    /// The voters before, until a swap is finished.
    #[serde(default)]
    pub outgoing: Vec<RelayId>,
    pub missing_pages: u64,
    /// Certified pages that a lone replica's disk has forgotten.
    #[serde(default)]
    pub lost_pages: u64,
    /// Most of the shard's disks were lost.
    #[serde(default)]
    pub awaits_repair: bool,
    /// An agent has its receipt, and the shard has gone on without it.
    pub forgotten: Option<SavedPage>,
    pub dispute: Option<Dispute>,
    /// The version that its newest page names.
    pub page_directory: Option<u32>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct SavedPage {
    pub page: u64,
    pub round: Round,
}

/// What a replica says that it committed where others differ, and who sent it that.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Dispute {
    pub page: u64,
    pub hash: Hash,
    pub sent_by: Option<RelayId>,
}

impl ReplicaReport {
    /// Whether it has the newest pages, though perhaps not yet all older ones.
    pub fn keeps_up(&self) -> bool {
        self.current || self.copying
    }

    pub fn holds_every_page(&self) -> bool {
        self.current && self.missing_pages == 0
    }

    /// Whether it has shown that it holds all that it may have acknowledged.
    pub fn is_sound(&self) -> bool {
        self.role != "recovering"
    }
}

/// The answers keep the relays' order.
pub(crate) fn each<T: Send + Sync>(
    network: &dyn Network,
    relays: &[RelayEntry],
    ask: impl Fn(&mut dyn Connection) -> T + Sync,
) -> Vec<T> {
    at_once(network, relays, |relay| ask(&mut *network.dial(relay)))
}

pub(crate) fn at_once<I: Sync, T: Send + Sync>(
    network: &dyn Network,
    items: &[I],
    job: impl Fn(&I) -> T + Sync,
) -> Vec<T> {
    let answers = Vec::from_iter(items.iter().map(|_| OnceLock::new()));
    network.at_once(items.len(), &|index| {
        _ = answers[index].set(job(&items[index]))
    });
    Vec::from_iter(answers.into_iter().filter_map(OnceLock::into_inner))
}
