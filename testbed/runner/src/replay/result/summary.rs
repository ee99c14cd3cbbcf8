//! summary.json, and the few lines that a replay prints last. docs/replay.md defines each field.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use lantern_protocol::{RelayId, Settings};
use lantern_workload::Id;
use serde::Serialize;

use super::costs::{AgentTraffic, Cost, Uplink};
use super::recovery::Recovery;
use super::waits::Waits;
use crate::replay::options::{PaceFor, Reads};

/// The agent whose traffic is printed has about this many members in a bucket: 6,000 in a city.
const USUAL_MEMBERS: f64 = 6000.0 / 256.0;

#[derive(Debug, Serialize)]
pub struct Summary {
    /// Those of each bucket that were made ahead of the clock.
    pub past_pages: u64,
    pub recovery: Recovery,
    pub live_phones: usize,
    /// Members who were not live, and whose phone code ran on their bucket's pages afterwards.
    pub swept_members: usize,
    pub phone_wire_bytes_per_s: f64,
    pub phone_received_bytes_per_s: f64,
    /// Of the live phones that have one or two organizers.
    pub usual_phone_wire_bytes_per_s: f64,
    /// What partners sent to fronts, for each phone. `None` when the relays ran on other machines.
    pub partner_bytes_per_s: Option<f64>,
    pub radio_wake_ups_per_day: f64,
    /// Connections that live phones tried to make.
    pub phone_dials: u64,
    pub pace: u16,
    pub pace_for: PaceFor,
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
    pub wait_surge_live: Waits,
    pub wait_lone_live: Waits,
    pub wait_lone_live_by_columns: BTreeMap<usize, Waits>,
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
    pub relay_mbit_per_s: Option<Uplink>,
    /// Scaled from this run's phones.
    pub relay_full_share_mbit_per_s: Option<f64>,
    /// How fast the pages that a relay holds grow.
    pub relay_page_bytes_per_s: f64,
    pub agent: Cost,
    /// By organizer.
    pub agent_traffic: BTreeMap<String, AgentTraffic>,
    /// Of all agents together.
    pub agent_cores: f64,
    /// What the simulated phones took from the machine.
    pub phone_cores: f64,
    /// The sum of their processes' peaks, with the workload that each holds.
    pub phone_memory_bytes: u64,
    pub page_bytes: BTreeMap<usize, u64>,
    pub offer_bytes: BTreeMap<usize, u64>,
    /// Offers that had another size than their shard's last, with no fault or privacy budget to explain it.
    pub offers_resized: u64,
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

impl Summary {
    /// Whether no answer was wrong, and no offer's size could show a send. What was late or is pending breaks a promise, and is no answer.
    pub fn is_right(&self) -> bool {
        let counts = &self.counts;
        let wrong = counts.missing + counts.doubled + counts.wrong_text + counts.unasked;
        wrong + counts.conflicting_pages + self.alarms.len() == 0 && self.offers_resized == 0
    }

    /// The main figures in one line, which is printed last.
    fn in_short(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [live, all] = [&self.wait_surge_live, &self.wait_all].map(|it| seconds(it.p99_ms));
        write!(f, "p99 s:")?;
        if self.wait_surge_live.count > 0 {
            write!(f, " live {live:.1},")?;
        }
        match self.wait_all.count {
            0 => write!(f, " none")?,
            _ => write!(f, " all {all:.1}")?,
        }
        for (columns, waits) in self.wait_lone_live_by_columns.range(..=2) {
            write!(f, ", lone/{columns} {:.1}", seconds(waits.p99_ms))?;
        }
        if let longest @ Some(_) = self.saved_online_to_shown.max_ms {
            write!(f, " | saved to shown {:.1} s", seconds(longest))?;
        }
        let megabytes = self.usual_phone_wire_bytes_per_s * 0.0864;
        let gigabytes = self.relay_page_bytes_per_s * 86.4e-6;
        write!(f, " | phone {megabytes:.1} MB/day | relay")?;
        if let (Some(relay), Some(sent), Some(full)) = (
            &self.relay,
            &self.relay_mbit_per_s,
            self.relay_full_share_mbit_per_s,
        ) {
            let (mbit, cores, mib) = (sent.mean, relay.mean_cores, relay.mean_mib);
            write!(
                f,
                " {mbit:.1} Mbit/s (scaled {full:.0}), {cores:.2} cores, {mib:.0} MiB,"
            )?;
        }
        write!(f, " {gigabytes:.1} GB/day")?;
        let usual = (USUAL_MEMBERS * f64::from(self.settings.buckets)) as usize;
        if let Some(agent) =
            (self.agent_traffic.values()).min_by_key(|it| it.members.abs_diff(usual))
        {
            let [up, down] =
                [agent.offer_bytes_per_s, agent.receipt_bytes_per_s].map(|it| it * 8e-6);
            write!(
                f,
                " | agent of {} up {up:.3}, down {down:.3} Mbit/s",
                agent.members
            )?;
        }
        let verdict = match (self.is_right(), &self.broken[..], self.counts.refused) {
            (false, ..) => "WRONG",
            (true, [_, ..], _) => "BROKEN",
            (true, [], 1..) => "right, with refusals",
            (true, [], 0) => "right",
        };
        write!(f, " | {verdict}")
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
        if let offers @ 1.. = self.offers_resized {
            writeln!(f, "WRONG: {offers} offers changed size with no fault")?;
        }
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
        if let pages @ 1.. = self.past_pages {
            writeln!(
                f,
                "made ahead of the clock: {pages} pages of cover in each bucket"
            )?;
        }
        write!(f, "{}", self.recovery)?;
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
        writeln!(
            f,
            "sizes: pages {}; offers {}; receipts {}",
            sizes(&self.page_bytes),
            sizes(&self.offer_bytes),
            sizes(&self.receipt_bytes)
        )?;
        self.in_short(f)
    }
}

fn seconds(wait_ms: Option<u64>) -> f64 {
    wait_ms.map_or(f64::INFINITY, |ms| ms as f64 / 1000.0)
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
