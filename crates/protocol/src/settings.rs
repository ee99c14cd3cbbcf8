//! The public numbers that a federation chooses, and what follows from them.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::lanes::MIN_COLUMNS;
use crate::{Bucket, Budget, Round, Shard};

/// Keys change at midnight UTC.
pub const DAY_MS: u64 = 86_400_000;

/// Room for a page's header and a certificate of seven replicas.
const PAGE_OVERHEAD_BYTES: usize = 384;

/// Settings of a federation. Some never change: see [`Settings::fixed`].
///
/// Phones rebuild a directory's JSON to check its signature, so a field that an earlier release did
/// not write must be left out when it has that release's value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub buckets: u16,
    pub shards: u16,
    /// Relays that hold each shard.
    pub replicas: u8,
    pub round_ms: u32,
    pub column_bytes: u16,
    /// Before record format 4, how much of each column's start a page's head hashes apart.
    pub digest_bytes: u16,
    /// Only in versions that releases up to 0.2.0 signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parcel_buckets: Option<u16>,
    /// Notifications in two minutes that the pace was sized for.
    pub peak: u32,
    /// Columns in a page: always at ε = 0, and at most under a budget.
    pub pace: u16,
    /// Notifications that one organizer may send express in a minute.
    pub express_per_minute: u32,
    /// Likewise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket_format: Option<u8>,
    /// Relays may drop pages older than this. `None` keeps them for ever.
    pub retention_rounds: Option<u64>,
    /// `None` is ε = 0.
    pub budget: Option<Budget>,
    #[serde(default, skip_serializing_if = "RecordFormat::is_long")]
    pub record_format: RecordFormat,
    /// Nothing acts on it. Releases up to 0.5.0 could choose columns in another way than the rota.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub selection: Option<String>,
    /// The uplink that the pace was fitted to, and that a relay assumes unless it is told its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_mbit: Option<u32>,
    /// The phones that the uplinks were sized for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub members: Option<u64>,
    /// Read it through [`Settings::page_lag_ms`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page_lag_ms: Option<u32>,
    #[serde(default, skip_serializing_if = "PaceFor::is_whole")]
    pub pace_for: PaceFor,
    /// Only at the light pace. Read it through [`Settings::page_rounds`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page_rounds: Option<u16>,
}

/// The way of reading that pages are sized for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaceFor {
    /// Organizers take turns in small pages, which phones read whole. It trusts nobody.
    #[default]
    Whole,
    /// Every page has a column for every channel, and a phone subscribes to its own.
    Light,
}

impl PaceFor {
    pub fn is_whole(&self) -> bool {
        *self == Self::Whole
    }
}

/// How a column's records are laid out. A page has the format of the version that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub enum RecordFormat {
    /// A record holds its pseudonym.
    #[default]
    Long = 1,
    /// A record encodes its pseudonym.
    Short = 2,
    /// As `Short`, but many records can share one record's place in a proof, and texts are shorter.
    Bundled = 3,
    /// The columns of `Bundled`, with the messages and keys of release 0.6.0. Agents write no other.
    Revised = 4,
}

impl RecordFormat {
    fn is_long(&self) -> bool {
        *self == Self::Long
    }
}

impl TryFrom<u8> for RecordFormat {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        let mut known = [Self::Long, Self::Short, Self::Bundled, Self::Revised].into_iter();
        let format = known.find(|format| *format as u8 == number);
        format.ok_or("this release knows record formats 1 to 4")
    }
}

impl From<RecordFormat> for u8 {
    fn from(format: RecordFormat) -> Self {
        format as u8
    }
}

impl Settings {
    /// Bounds a page, and so what any reader must buffer.
    pub const MAX_PAGE_COLUMN_BYTES: usize = 1 << 20;
    /// Bounds one round of one shard, which replicas pass on as one message.
    pub const MAX_ROUND_BYTES: usize = 3 << 20;

    /// A member's bucket: the first eight bytes of a hash of the public key, modulo the count.
    pub fn bucket_of(&self, member_key: &[u8; 32]) -> Bucket {
        let hash = Sha256::new_with_prefix(b"lantern bucket\0")
            .chain_update(member_key)
            .finalize();
        let number = u64::from_be_bytes(*hash.first_chunk().expect("SHA-256 has 32 bytes"));
        Bucket((number % u64::from(self.buckets)) as u16)
    }

    /// `None` if there is no such bucket.
    pub fn shard_of(&self, bucket: Bucket) -> Option<Shard> {
        let shard = u32::from(bucket.0) * u32::from(self.shards) / u32::from(self.buckets);
        (bucket.0 < self.buckets).then_some(Shard(shard as u16))
    }

    pub fn all_shards(&self) -> impl ExactSizeIterator<Item = Shard> + Clone + use<> {
        (0..self.shards).map(Shard)
    }

    /// The shard's buckets, which are consecutive. Empty if there is no such shard.
    pub fn buckets_of(
        &self,
        shard: Shard,
    ) -> impl ExactSizeIterator<Item = Bucket> + Clone + use<> {
        let first = |shard: u16| {
            let shard = u32::from(shard.min(self.shards));
            (shard * u32::from(self.buckets)).div_ceil(self.shards.into()) as u16
        };
        (first(shard.0)..first(shard.0.saturating_add(1))).map(Bucket)
    }

    /// Whether its pages can only be read. Agents hold their alerts meanwhile.
    pub fn has_old_records(&self) -> bool {
        self.record_format < RecordFormat::Revised
    }

    pub fn majority(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }

    pub fn round_at(&self, unix_ms: u64) -> Round {
        Round(unix_ms / u64::from(self.round_ms))
    }

    /// Whether a shard whose clocks were ahead may go on from `last` with this earlier round. Phones erase
    /// their keys by the day, so it never goes back over midnight. For a few seconds it only waits.
    pub fn may_go_back(&self, last: Round, round: Round) -> bool {
        const LEAST_MS: u64 = 10_000;
        let (last_ms, ms) = (self.round_start_ms(last), self.round_start_ms(round));
        last_ms.saturating_sub(ms) > LEAST_MS.max(4 * u64::from(self.round_ms))
            && last_ms / DAY_MS == ms / DAY_MS
    }

    pub fn round_start_ms(&self, round: Round) -> u64 {
        round.0.saturating_mul(self.round_ms.into())
    }

    /// The rounds from one page to the next.
    pub fn page_rounds(&self) -> u64 {
        self.page_rounds.unwrap_or(1).into()
    }

    /// The longest time between two pages of a healthy shard.
    pub fn page_gap_ms(&self) -> u64 {
        let rounds = (self.budget).map_or(self.page_rounds(), |budget| budget.floor_rounds.into());
        u64::from(self.round_ms) * rounds
    }

    /// How long after a round's offer time a phone should allow for its page.
    pub fn page_lag_ms(&self) -> u32 {
        self.page_lag_ms.unwrap_or(self.round_ms)
    }

    /// The most columns that the bounds on a page and on a shard's round allow.
    pub fn most_columns(&self) -> usize {
        let in_a_round = Self::MAX_ROUND_BYTES / self.buckets_of(Shard(0)).len().max(1);
        let bytes = in_a_round.saturating_sub(PAGE_OVERHEAD_BYTES);
        bytes.min(Self::MAX_PAGE_COLUMN_BYTES) / usize::from(self.column_bytes)
    }

    /// What no later version of the directory may change.
    pub(crate) fn fixed(&self) -> impl PartialEq + use<> {
        (self.buckets, self.shards, self.round_ms)
    }

    /// Names the first rule that the settings break.
    pub(crate) fn check(&self) -> Result<(), &'static str> {
        let page_bytes = usize::from(self.pace) * usize::from(self.column_bytes);
        self.budget.map_or(Ok(()), |budget| budget.check(self))?;
        let shard_buckets = usize::from(self.buckets.div_ceil(self.shards.max(1)));
        let digest_bytes = digest_bytes_of(self.record_format, self.column_bytes);
        let rules = [
            (
                (1..=self.buckets).contains(&self.shards),
                "there must be from one shard to one for each bucket",
            ),
            (
                (1..=7).contains(&self.replicas),
                "a shard has from 1 to 7 replicas",
            ),
            (
                (200..=60_000).contains(&self.round_ms),
                "a round lasts from 200 to 60,000 ms",
            ),
            (
                (128..=1024).contains(&self.column_bytes),
                "a column has from 128 to 1,024 bytes",
            ),
            (
                self.digest_bytes == digest_bytes,
                "the digest's length must be the one that the column's width gives",
            ),
            (
                (1..=Self::MAX_PAGE_COLUMN_BYTES).contains(&page_bytes),
                "the pace must give a page of from one column to 1 MiB",
            ),
            (
                shard_buckets * (page_bytes + PAGE_OVERHEAD_BYTES) <= Self::MAX_ROUND_BYTES,
                "a shard's pages of one round would pass 3 MiB; lower the pace or add relays",
            ),
            (
                self.retention_rounds != Some(0),
                "retention must be at least one round",
            ),
            (
                self.uplink_mbit != Some(0),
                "the uplink must be at least 1 Mbit/s",
            ),
            (
                (1..=60_000).contains(&self.page_lag_ms()),
                "a page's lag is from 1 to 60,000 ms",
            ),
        ];
        rules
            .iter()
            .find(|(holds, _)| !holds)
            .map_or(Ok(()), |(_, rule)| Err(rule))
    }
}

impl Budget {
    /// The fewest columns in a page.
    pub fn floor_columns(&self, settings: &Settings) -> u16 {
        self.floor_pace.max(MIN_COLUMNS).min(settings.pace)
    }

    fn check(&self, settings: &Settings) -> Result<(), &'static str> {
        if self.epsilon_milli == 0 || self.cap_epsilon == 0 {
            return Err("ε and its cap must be above zero");
        }
        if !(1..=settings.pace.max(MIN_COLUMNS)).contains(&self.floor_pace)
            || self.floor_rounds == 0
        {
            return Err("the floor must be above zero and at most the pace");
        }
        if !(2..=64).contains(&self.sum_rounds) {
            return Err("a sum covers from 2 to 64 rounds");
        }
        Ok(())
    }
}

/// The start of a column that holds all its tags, and as much of its salt as they depend on.
pub fn digest_bytes_of(format: RecordFormat, column_bytes: u16) -> u16 {
    match format {
        RecordFormat::Long => 8 + 2 * (column_bytes.saturating_sub(46) / 34 + 2),
        RecordFormat::Short => 8 + 2 * (column_bytes.saturating_sub(59) / 18).min(31),
        // A bundle's nonce, and three bytes for every two of its records.
        RecordFormat::Bundled | RecordFormat::Revised => {
            6 + 3 * (column_bytes.saturating_add(16) / 33).min(16)
        }
    }
}
