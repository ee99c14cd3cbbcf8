//! The relays, as the administrator reaches them: over HTTP in the program, and in memory in tests.

use std::ops::Range;

use lantern_protocol::{
    Bucket, CertifiedPage, Hash, PageNumber, RelayEntry, RelayId, Round, Shard, SignedDirectory,
};
use serde::Deserialize;

pub trait Network: Sync {
    /// This machine's clock.
    fn now_ms(&self) -> u64;
    fn dial(&self, relay: &RelayEntry) -> Box<dyn Connection + '_>;
}

pub trait Connection {
    fn report(&mut self) -> Result<Report, Unheard>;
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
    pub shards: Vec<ReplicaReport>,
    pub problems: Vec<String>,
}

#[derive(Debug, Deserialize)]
pub struct ReplicaReport {
    pub shard: Shard,
    pub current: bool,
    pub leader: Option<RelayId>,
    pub next_page: u64,
    pub last_round: Option<Round>,
    pub voters: Vec<RelayId>,
    #[serde(default)]
    pub dissenters: Vec<RelayId>,
    /// The voters before, until a swap is finished.
    #[serde(default)]
    pub outgoing: Vec<RelayId>,
    pub missing_pages: Option<u64>,
    pub dispute: Option<Dispute>,
    /// The version that its newest page names.
    pub page_directory: Option<u32>,
}

/// What a replica says that it committed where others differ, and who sent it that.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Dispute {
    pub page: u64,
    pub hash: Hash,
    pub sent_by: Option<RelayId>,
}

impl Report {
    /// Releases up to 0.2.0 know only long records, and do not count the pages that they lack.
    pub fn is_of_an_old_release(&self) -> bool {
        self.shards.iter().any(|it| it.missing_pages.is_none())
    }
}

/// Asks them all at once, so that dead relays cost one wait between them. Answers keep their order.
pub(crate) fn each<T: Send>(
    network: &dyn Network,
    relays: &[RelayEntry],
    ask: impl Fn(&mut dyn Connection) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let ask = &ask;
        let start = |relay| scope.spawn(move || ask(&mut *network.dial(relay)));
        let threads: Vec<_> = relays.iter().map(start).collect();
        let answers = threads.into_iter().map(|thread| thread.join());
        answers
            .map(|answer| answer.expect("asking does not panic"))
            .collect()
    })
}
