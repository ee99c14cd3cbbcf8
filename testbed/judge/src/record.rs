//! What a run leaves for the judges: what clients sent and got back, what the replicas served, what
//! crossed the wire, and what the checker did to the cluster. Times are milliseconds on one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lantern_workload::{Absences, Id, Kind};
use serde::Serialize;

pub type Sha256 = [u8; 32];

/// A process of the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize)]
pub enum Node {
    Relay(usize),
    Agent(usize),
    /// The phone of the member with this number.
    Phone(usize),
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Node::Relay(index) => write!(f, "relay-{index}"),
            Node::Agent(index) => write!(f, "agent-{index}"),
            Node::Phone(index) => write!(f, "phone-{index}"),
        }
    }
}

#[derive(Default, Serialize)]
pub struct Record {
    /// The relays that hold each bucket.
    pub replicas: Vec<Vec<usize>>,
    /// The versions of the directory with ε above 0, under which the pace moves.
    pub budgeted: BTreeSet<u32>,
    /// The run ended at the light pace, where only replicas serve a bucket.
    pub has_no_followers: bool,
    pub sends: Vec<Send>,
    pub shown: Vec<Shown>,
    /// Pages that replicas and followers served while the run went on.
    pub served: Vec<Page>,
    /// Where the replicas said that their logs ended, while the run went on.
    pub heads: Vec<Head>,
    /// Every replica's whole log at the end.
    pub logs: Vec<Page>,
    /// For each phone and each of its processes, the pages that its cursor passed, in order.
    pub cursors: BTreeMap<usize, Vec<Vec<u64>>>,
    pub outages: Vec<Outage>,
    /// When a workload had members' phones offline.
    #[serde(skip)]
    pub absences: Absences,
    /// How long dozing phones sleep between wake-ups. Their 10 s start when they next pull.
    pub phone_sleep_ms: u64,
    /// Whose phones those are, unless they are everyone's.
    pub dozing: Option<BTreeSet<Id>>,
    /// Forks that phones reported, and errors that stopped them, where nobody lied to them.
    pub alarms: Option<Vec<String>>,
    /// Processes that died unasked or did not come back.
    pub failures: Vec<String>,
    /// Lies that a phone was told about its bucket's log.
    pub tamperings: Vec<Tampering>,
    /// Tricks that an altered relay played on an agent.
    pub tricks: Vec<Tampering>,
    pub comparisons: Vec<Comparison>,
    pub lookalikes: Vec<Lookalikes>,
    pub audit: Option<Audit>,
    pub overload: Option<Overload>,
    pub seizure: Seizure,
}

/// One alert, as its organizer handed it in.
#[derive(Clone, Serialize)]
pub struct Send {
    pub organizer: Id,
    pub at_ms: u64,
    pub kind: Kind,
    #[serde(with = "hex")]
    pub text_sha256: Sha256,
    pub recipients: Vec<Recipient>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Recipient {
    pub member: Id,
    pub bucket: Option<usize>,
    pub outcome: Outcome,
    /// Of her own text, if the send's is a template.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub merged_sha256: Option<Sha256>,
}

impl Recipient {
    pub fn new(member: Id, bucket: Option<usize>, outcome: Outcome) -> Self {
        Self {
            member,
            bucket,
            outcome,
            merged_sha256: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Outcome {
    /// The agent reported it saved at this time.
    Saved(u64),
    Refused,
    /// Accepted, and never saved.
    Pending,
    /// Neither accepted nor refused.
    Unanswered,
    /// The checker tampered with it on the way, so it need not arrive.
    Tampered,
}

/// An alert that a phone showed.
#[derive(Clone, Serialize)]
pub struct Shown {
    /// An index into `sends`, if it belongs to any.
    pub send: Option<usize>,
    pub member: Id,
    pub organizer: Option<Id>,
    pub kind: Option<Kind>,
    #[serde(with = "hex")]
    pub text_sha256: Sha256,
    /// Known for live phones only. Other members' pages are scanned after the run.
    pub at_ms: Option<u64>,
}

#[derive(Clone, Serialize)]
pub struct Page {
    pub relay: usize,
    pub bucket: usize,
    pub number: u64,
    pub round: u64,
    pub directory: u32,
    pub bytes: usize,
    /// Covers what all replicas must agree on.
    #[serde(with = "hex")]
    pub sha256: Sha256,
    /// Whether its certificate and its link to the page before hold, where that is known.
    pub authentic: Option<bool>,
}

#[derive(Clone, Serialize)]
pub struct Head {
    pub relay: usize,
    pub bucket: usize,
    pub asked_ms: u64,
    pub answered_ms: u64,
    /// The number of the next page.
    pub next: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Outage {
    pub nodes: Vec<Node>,
    pub kind: OutageKind,
    pub from_ms: u64,
    /// `u64::MAX` if it outlasted the run.
    pub to_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum OutageKind {
    /// Dead, and back with a disk that has lost what it had synced. It has to get that from its peers.
    Wiped,
    /// Dead, by a crash or a power cut. It owes its pages as soon as it runs again.
    Killed,
    /// Alive, and out of phones' reach.
    Stalled,
    /// With a slow or full disk or a wrong clock, or cut off from other relays alone. Phones reach it, so
    /// this excuses no delay.
    Hindered,
}

#[derive(Serialize)]
pub struct Tampering {
    pub what: String,
    pub detected: bool,
}

/// Two clusters side by side. In each trial a coin picks which gets one workload and which the other.
#[derive(Default, Serialize)]
pub struct Comparison {
    pub name: String,
    /// Whether the workloads differ in load, or else in who notifies whom and when.
    pub of_load: bool,
    /// For each trial: what was seen of the cluster with the first workload, then of the other.
    pub trials: Vec<[View; 2]>,
    /// The alerts or changes of keys that were handed in, and those that got out in their trial.
    pub alerts: usize,
    pub alerts_published: usize,
    /// How often an agent that was to be silent in a trial had a column of an alert in its rounds.
    pub spills: usize,
}

/// What colluding replicas noted in two simulated runs with the same coins, which differ in one secret.
#[derive(Serialize)]
pub struct Lookalikes {
    pub name: String,
    pub notes: [Vec<String>; 2],
}

/// What an observer of all relays saw in one trial: for each channel (a kind of link, the disks, a
/// log line or a metric), the events of each size.
pub type View = BTreeMap<String, BTreeMap<u64, Events>>;

#[derive(Clone, Copy, Default, Serialize)]
pub struct Events {
    pub count: f64,
    /// The median time since the last tick of the round's public schedule.
    pub phase_us: f64,
}

/// The budget's own audit of the pace code, in simulation.
#[derive(Serialize)]
pub struct Audit {
    pub hours: u32,
    pub stated_epsilon: f64,
    /// With 95% confidence.
    pub lower_bound: f64,
}

#[derive(Default, Serialize)]
pub struct Overload {
    /// When the load or the flood was on.
    pub from_ms: u64,
    pub to_ms: u64,
    /// Resident memory in MiB: each process's peak.
    pub memory_mib: Vec<(Node, u64)>,
    /// When each organizer's count of saved notifications rose.
    pub progress_ms: BTreeMap<usize, Vec<u64>>,
    /// The sends that went to one person.
    pub lone_sends: Vec<usize>,
    /// The status and `Retry-After` of the answers to flooding phones, counted.
    pub flood_answers: Vec<(u16, bool, u64)>,
    pub round_ms: u64,
}

/// What a search of the relays' disks, logs, metrics and memory turned up.
#[derive(Default, Serialize)]
pub struct Seizure {
    pub bytes_searched: u64,
    pub secrets_found: Vec<String>,
    pub columns: u64,
    /// Aligned 16-byte blocks that occur twice in all published columns.
    pub repeated_blocks: u64,
    /// How often each byte value occurs in them.
    pub byte_counts: Vec<u64>,
}
