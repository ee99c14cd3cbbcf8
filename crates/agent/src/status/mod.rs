//! How an agent is doing.

mod finding;
mod monitor;
mod traffic;

use std::path::PathBuf;

use lantern_protocol::{OrganizerId, PublicKey};
use serde::{Deserialize, Serialize};

pub use finding::{Concern, Finding};
pub use lantern_sending::{Outage, ShardTraffic, Traffic};
pub(crate) use monitor::{Bars, Signs};
pub use monitor::{Monitor, Vitals};
pub(crate) use traffic::{link_problems, slow_shards, stopped_shards};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub federation: String,
    /// The version in force.
    pub directory: u32,
    pub device: PublicKey,
    /// `None` while the directory in force does not list this device.
    pub organizer: Option<Organizer>,
    /// Whether the agent has made an offer in the last few rounds.
    pub offering: bool,
    pub sending: Sending,
    /// Why alerts are not all going out. Empty when they are.
    pub problems: Vec<Finding>,
    /// What else the organizer should put right.
    pub warnings: Vec<Finding>,
    /// It was restored from a backup, and offers only cover until that is reviewed.
    pub needs_review: bool,
    /// The SOCKS5 proxy that every link goes through.
    pub proxy: Option<String>,
    pub traffic: Traffic,
    pub people: u64,
    pub enrolled: u64,
    /// Rises whenever anyone on the roster changes, even if those counts do not.
    pub roster_edits: u64,
    /// Notifications that are accepted and not yet saved, scheduled ones included.
    pub queued: u64,
    pub scheduled: u64,
    pub outbox_bound: u64,
    /// Columns with a part of an alert that have been saved since the agent started. A long list
    /// saves nobody until its run ends, so this shows progress sooner than `queued`.
    pub columns_saved: u64,
    /// When the round of the latest of them began.
    pub last_column_ms: Option<u64>,
    pub audience_keys: AudienceKeys,
    /// `None` at ε = 0.
    pub budget: Option<crate::Spending>,
    pub backup: BackupStatus,
    /// The latest times when the agent made no offers, oldest first.
    pub outages: Vec<Outage>,
}

/// Which alerts are going out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sending {
    All,
    Some,
    None,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Organizer {
    pub id: OrganizerId,
    pub name: String,
    /// The most columns that she has in a page. At the light pace those are her channels.
    pub lanes: u16,
    /// What those lanes take of her internet connection, in words.
    pub needs: String,
}

/// The keys with which an alert to everyone, or to a standing group, is shown sooner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AudienceKeys {
    /// Cohorts whose members all have their key, and cohorts whose key is on its way.
    pub cohorts: u64,
    pub delivering: u64,
    /// Every change to the roster has been followed, and nothing is left to deliver.
    pub settled: bool,
    /// Cohorts' records of alerts that have been saved since the agent started.
    pub records_saved: u64,
    /// Keys that have been saved since then, one for each member who was given one.
    pub keys_saved: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupStatus {
    /// Where automatic backups go.
    pub folder: Option<PathBuf>,
    pub last_ms: Option<u64>,
    /// Why the last automatic one failed.
    pub error: Option<String>,
}
