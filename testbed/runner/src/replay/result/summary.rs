//! summary.json, and the few lines that a replay prints last. docs/replay.md defines each field.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lantern_protocol::{RelayId, Settings};
use lantern_workload::Id;
use serde::Serialize;

use crate::replay::Reads;
use crate::replay::meter::Load;

const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, Serialize)]
pub struct Summary {
    pub live_phones: usize,
    /// Members who were not live, and whose phone code ran on their bucket's pages afterwards.
    pub swept_members: usize,
    pub phone_wire_bytes_per_s: f64,
    pub phone_received_bytes_per_s: f64,
    pub radio_wake_ups_per_day: f64,
    /// Connections that live phones tried to make.
    pub phone_dials: u64,
    pub pace: u16,
    pub epsilon: f64,
    /// `None` if the clock started before all audience keys were delivered.
    pub warm_up_ms: Option<u64>,
    pub reads: Reads,
    pub phone_sleep_ms: u64,
    /// The live members whose phones sleep so long, unless all do.
    pub dozing_members: Option<BTreeSet<Id>>,
    pub seed: u64,
    pub start_unix_ms: u64,
    pub duration_ms: u64,
    #[serde(flatten)]
    pub counts: Counts,
    pub broken: Vec<String>,
    pub refusals: BTreeMap<String, usize>,
    pub alarms: Vec<String>,
    pub wait_all: Waits,
    pub wait_live: Waits,
    pub wait_lone_live: Waits,
    pub wait_urgent: Waits,
    pub wait_small_organizers: Waits,
    pub wait_saved: Waits,
    pub saved_to_shown: Waits,
    pub saved_online_to_shown: Waits,
    pub saved_online_to_shown_by_reads: BTreeMap<&'static str, Waits>,
    pub rounds: u64,
    pub lost_rounds: u64,
    pub unread_relays: BTreeSet<RelayId>,
    /// `None` when the relays ran on other machines.
    pub relay: Option<Cost>,
    pub relay_mesh_mbit_per_s: Option<Uplink>,
    pub agent: Cost,
    /// Of all agents together.
    pub agent_cores: f64,
    /// What the simulated phones took from the machine.
    pub phone_cores: f64,
    /// The sum of their processes' peaks, with the workload that each holds.
    pub phone_memory_bytes: u64,
    pub page_bytes: BTreeMap<usize, u64>,
    pub offer_bytes: BTreeMap<usize, u64>,
    pub receipt_bytes: BTreeMap<usize, u64>,
    pub settings: Settings,
    pub lanes: BTreeMap<String, u16>,
    /// Each bucket's relays.
    pub replicas: Vec<Vec<usize>>,
}

#[derive(Debug, Default, PartialEq, Serialize)]
pub struct Counts {
    pub notifications: usize,
    pub saved: usize,
    pub refused: usize,
    pub pending: usize,
    /// Shown by a live phone more than 10 s after it could have been.
    pub late: usize,
    /// Saved and not shown, by a phone that never again had a majority for 10 s.
    pub out_of_reach: usize,
    /// Saved and not shown, with no such excuse.
    pub missing: usize,
    pub doubled: usize,
    pub wrong_text: usize,
    pub unasked: usize,
    pub conflicting_pages: usize,
}

/// Nearest-rank percentiles. `None` is an infinite wait, or no wait at all if the count is 0.
#[derive(Debug, PartialEq, Serialize)]
pub struct Waits {
    pub count: usize,
    pub p50_ms: Option<u64>,
    pub p99_ms: Option<u64>,
    pub max_ms: Option<u64>,
}

/// CPU and peak memory, as a mean for one relay or agent and for the process that used most.
#[derive(Debug, Serialize)]
pub struct Cost {
    pub mean_cores: f64,
    pub mean_mib: f64,
    pub process_max_cores: f64,
    pub process_max_mib: f64,
}

/// What relays sent to agents and to each other.
#[derive(Debug, Serialize)]
pub struct Uplink {
    pub mean: f64,
    pub max: f64,
}

impl Uplink {
    pub fn new(relays: &[Load]) -> Option<Self> {
        let rates = relays.iter().filter_map(|load| load.mesh_mbit_per_s);
        Some(Self {
            max: rates.clone().reduce(f64::max)?,
            mean: rates.clone().sum::<f64>() / rates.count() as f64,
        })
    }
}

impl Waits {
    pub fn new(waits_ms: impl Iterator<Item = Option<u64>>) -> Self {
        let mut waits_ms: Vec<_> = waits_ms.collect();
        waits_ms.sort_unstable_by_key(|wait| wait.unwrap_or(u64::MAX));
        let count = waits_ms.len();
        let at = |percent: usize| waits_ms[(count * percent).div_ceil(100).checked_sub(1)?];
        Self {
            count,
            p50_ms: at(50),
            p99_ms: at(99),
            max_ms: at(100),
        }
    }
}

impl Cost {
    /// `count` relays or agents ran in these processes.
    pub fn new(processes: &[Load], count: usize) -> Self {
        let cores = processes.iter().map(Load::cores);
        let mib = (processes.iter()).map(|load| load.peak_memory_bytes as f64 / MIB);
        Self {
            mean_cores: cores.clone().sum::<f64>() / count.max(1) as f64,
            mean_mib: mib.clone().sum::<f64>() / count.max(1) as f64,
            process_max_cores: cores.fold(0.0, f64::max),
            process_max_mib: mib.fold(0.0, f64::max),
        }
    }
}

impl Summary {
    /// Whether no answer was wrong. What was late or is pending breaks a promise, and is no answer.
    pub fn is_right(&self) -> bool {
        let counts = &self.counts;
        let wrong = counts.missing + counts.doubled + counts.wrong_text + counts.unasked;
        wrong + counts.conflicting_pages + self.alarms.len() == 0
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = &self.counts;
        writeln!(
            f,
            "{} notifications: saved {}, refused {}, pending {}, late {}, out of reach {}",
            counts.notifications,
            counts.saved,
            counts.refused,
            counts.pending,
            counts.late,
            counts.out_of_reach
        )?;
        writeln!(
            f,
            "{}: missing {}, doubled {}, wrong text {}, unasked {}, conflicting pages {}, alarms {}",
            if self.is_right() { "right" } else { "WRONG" },
            counts.missing,
            counts.doubled,
            counts.wrong_text,
            counts.unasked,
            counts.conflicting_pages,
            self.alarms.len(),
        )?;
        (self.broken.iter()).try_for_each(|rule| writeln!(f, "BROKEN: {rule}"))?;
        match self.warm_up_ms {
            Some(ms) => writeln!(f, "warm-up: {:.1} s", ms as f64 / 1000.0)?,
            None => writeln!(f, "warm-up: NOT FINISHED")?,
        }
        writeln!(f, "wait, all: {}", self.wait_all)?;
        writeln!(f, "wait, live: {}", self.wait_live)?;
        writeln!(f, "wait, lone: {}", self.wait_lone_live)?;
        writeln!(f, "wait, other urgent: {}", self.wait_urgent)?;
        writeln!(f, "wait, small organizers: {}", self.wait_small_organizers)?;
        writeln!(f, "until saved: {}", self.wait_saved)?;
        writeln!(f, "saved to shown: {}", self.saved_to_shown)?;
        writeln!(f, "the same, while online: {}", self.saved_online_to_shown)?;
        let by_reads = &self.saved_online_to_shown_by_reads;
        for (reads, waits) in by_reads.iter().filter(|_| by_reads.len() > 1) {
            writeln!(f, "  {reads}: {waits}")?;
        }
        writeln!(
            f,
            "{} live phones: {:.0} wire bytes/s each; pace {}; {} of {} rounds left no page",
            self.live_phones, self.phone_wire_bytes_per_s, self.pace, self.lost_rounds, self.rounds
        )?;
        writeln!(
            f,
            "a phone's day: {:.1} MB, {:.0} wake-ups of the radio",
            self.phone_wire_bytes_per_s * 0.0864,
            self.radio_wake_ups_per_day
        )?;
        if let Some(relay) = &self.relay {
            writeln!(f, "relay: {relay}")?;
        }
        if let Some(Uplink { mean, max }) = self.relay_mesh_mbit_per_s {
            writeln!(
                f,
                "relay's mesh uplink: mean {mean:.1} Mbit/s, most {max:.1}"
            )?;
        }
        writeln!(
            f,
            "agent: {}; {:.2} cores in all",
            self.agent, self.agent_cores
        )?;
        write!(
            f,
            "sizes: pages {}; offers {}; receipts {}",
            sizes(&self.page_bytes),
            sizes(&self.offer_bytes),
            sizes(&self.receipt_bytes)
        )
    }
}

fn sizes(counts: &BTreeMap<usize, u64>) -> String {
    let sizes: Vec<_> = counts.keys().map(usize::to_string).collect();
    match sizes.as_slice() {
        [] => "none".into(),
        [least, .., most] if sizes.len() > 16 => format!("{} from {least} to {most}", sizes.len()),
        _ => sizes.join(" "),
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.count == 0 {
            return f.write_str("none");
        }
        let seconds = |wait: Option<u64>| wait.map_or(f64::INFINITY, |ms| ms as f64 / 1000.0);
        let [p50, p99, max] = [self.p50_ms, self.p99_ms, self.max_ms].map(seconds);
        let count = self.count;
        write!(
            f,
            "p50 {p50:.2} s, p99 {p99:.2} s, max {max:.2} s, of {count}"
        )
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "mean {:.3} cores, {:.1} MiB; largest process {:.2} cores, {:.0} MiB",
            self.mean_cores, self.mean_mib, self.process_max_cores, self.process_max_mib
        )
    }
}
