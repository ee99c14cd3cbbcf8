//! What all threads share: the scenario, the federation and the shards' logs.

use std::sync::Arc;

use bytes::Bytes;
use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Budget, Directories, Directory, RelayId, Round, Settings, Shard, sizing,
};
use parking_lot::RwLock;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::scenario::{Part, Scenario};

/// The Unix time of the start.
pub const BEGINS_MS: u64 = 20_000 * 86_400_000 + 43_200_000;
/// Everyone is stepped this often, and hears what was sent before.
pub const TICK_MS: u64 = 20;
/// Phones start one after another, and waits count for pages that are saved after this.
pub const SETTLED_MS: u64 = 20_000;
pub const PROMISED_MS: u64 = 10_000;
/// From a relay's start until its replicas have recovered.
pub const RECOVERY_MS: u64 = 3000;
const UPLINK_KBIT: f64 = 1e6;
/// What a real relay sends to its followers, which does not shrink with the phones.
const FOLLOWERS_KBIT: f64 = 4800.0;
const REAL_BUCKETS: f64 = 256.0;
const SMALL_UPLINK: f64 = 0.3;

pub struct World {
    pub scenario: Scenario,
    pub local: Local,
    pub directories: Arc<Directories>,
    /// By shard. They grow only between ticks.
    pub logs: Vec<RwLock<Vec<Arc<Saved>>>>,
}

/// One round of a shard.
pub struct Saved {
    /// One for each bucket.
    pub pages: Vec<Bytes>,
    pub round: Round,
    /// 0 in the history.
    pub saved_ms: u64,
    /// When the first unbroken 10 s with a majority begins.
    pub promised_from_ms: u64,
    /// When the surge was sent, if the page has some of it, and how much.
    pub sent_ms: Option<u64>,
    pub surge_columns: u32,
}

impl World {
    pub fn new(scenario: Scenario) -> Self {
        let size = scenario.size;
        let mut settings = Settings::sized_for(size.relays, 600_000);
        (settings.buckets, settings.shards) = (size.buckets, size.buckets.min(size.relays));
        settings.pace = scenario.pace.unwrap_or_else(usual_pace);
        settings.budget = scenario.rests_until_ms.map(|_| Budget::new(1000));
        let addresses = vec![("unused:1".to_owned(), "unused:2".to_owned()); size.relays.into()];
        let mut rng = StdRng::seed_from_u64(size.seed);
        let mut local = founding::local(settings, &addresses, &[1], &mut rng).expect("sound sizes");
        let mut directory = Directory::clone(&local.directory);
        for relay in &mut directory.relays {
            let listed = if scenario.lacks(Part::Weights) {
                RelayId(0)
            } else {
                relay.id
            };
            relay.uplink_kbit = Some(uplink_kbit(&scenario, listed) as u32);
        }
        local.directory = directory.sign(&local.federation).expect("sound uplinks");
        let directories = Directories::new(local.directory.clone()).expect("a first version");
        let shards = local.directory.settings.all_shards();
        Self {
            logs: shards.map(|_| RwLock::default()).collect(),
            directories: Arc::new(directories),
            scenario,
            local,
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.local.directory
    }

    pub fn settings(&self) -> &Settings {
        &self.directory().settings
    }

    pub fn uplink_kbit(&self, relay: RelayId) -> u64 {
        uplink_kbit(&self.scenario, relay)
    }

    pub fn shard_of(&self, bucket: Bucket) -> Shard {
        self.settings().shard_of(bucket).expect("the bucket exists")
    }

    pub fn next_page(&self, shard: Shard) -> u64 {
        self.logs[usize::from(shard.0)].read().len() as u64
    }

    pub fn saved(&self, shard: Shard, number: u64) -> Arc<Saved> {
        self.logs[usize::from(shard.0)].read()[number as usize].clone()
    }

    pub fn page(&self, bucket: Bucket, number: u64) -> Bytes {
        self.saved(self.shard_of(bucket), number).pages[self.place(bucket)].clone()
    }

    fn place(&self, bucket: Bucket) -> usize {
        let mut buckets = self.settings().buckets_of(self.shard_of(bucket));
        (buckets.position(|it| it == bucket)).expect("it is in its shard")
    }

    /// Those that are up and have recovered. The first leads.
    pub fn voters(&self, shard: Shard, at_ms: u64) -> impl Iterator<Item = RelayId> {
        let times = [at_ms, at_ms.saturating_sub(RECOVERY_MS)];
        let is_up = move |id: &RelayId| {
            times
                .iter()
                .all(|ms| self.scenario.outage(id.0, *ms).is_none())
        };
        let replicas = self.directory().replicas(shard);
        replicas.iter().copied().filter(is_up)
    }

    pub fn has_majority(&self, shard: Shard, at_ms: u64) -> bool {
        self.voters(shard, at_ms).count() >= self.settings().majority()
    }

    /// Coins of their own for each purpose and party.
    pub fn rng(&self, purpose: u64, party: u16) -> StdRng {
        StdRng::seed_from_u64(self.scenario.size.seed << 24 | purpose << 16 | u64::from(party))
    }
}

/// What `fed found` fits to the real city's uplinks.
fn usual_pace() -> u16 {
    let city = Settings {
        uplink_mbit: Some(sizing::DEFAULT_UPLINK_MBIT),
        members: Some(2_000_000),
        ..Settings::sized_for(48, 600_000)
    };
    sizing::fitting_pace(&city, 48, city.pace)
}

fn uplink_kbit(scenario: &Scenario, relay: RelayId) -> u64 {
    let part = match (scenario.is_uneven, relay.0 % 4) {
        (false, _) => 1.0,
        (true, 3) => SMALL_UPLINK,
        (true, _) => (4.0 - SMALL_UPLINK) / 3.0,
    };
    let size = scenario.size;
    let followers = (f64::from(size.relays) - 5.0) / f64::from(size.relays) * 48.0 / 43.0;
    let followers_kbit = FOLLOWERS_KBIT * followers * f64::from(size.buckets) / REAL_BUCKETS;
    (part * scenario.scale() * (UPLINK_KBIT - FOLLOWERS_KBIT) + followers_kbit) as u64
}
