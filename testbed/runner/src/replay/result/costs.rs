//! What relays and agents used while the workload played.

use std::collections::HashMap;

use lantern_workload::{Id, Workload};
use serde::Serialize;

use crate::replay::meter::{Load, Sending};
use crate::replay::options::PHONES_PER_RELAY;

const MIB: f64 = (1 << 20) as f64;

/// CPU and peak memory, as a mean for one relay or agent and for the process that used most.
#[derive(Debug, Serialize)]
pub struct Cost {
    pub mean_cores: f64,
    pub mean_mib: f64,
    pub process_max_cores: f64,
    pub process_max_mib: f64,
    pub mean_written_bytes_per_s: f64,
}

/// In Mbit/s, over the relays that ran throughout.
#[derive(Debug, Serialize)]
pub struct Uplink {
    pub mean: f64,
    pub max: f64,
}

/// One agent's messages, without invites and what links add.
#[derive(Debug, Serialize)]
pub struct AgentTraffic {
    pub members: usize,
    pub offer_bytes_per_s: f64,
    pub receipt_bytes_per_s: f64,
}

impl Cost {
    /// `count` relays or agents ran in these processes.
    pub fn new(processes: &[Load], count: usize) -> Self {
        let cores = processes.iter().map(Load::cores);
        let mib = (processes.iter()).map(|load| load.peak_memory_bytes as f64 / MIB);
        let written = processes.iter().map(Load::written_bytes_per_s);
        Self {
            mean_cores: cores.clone().sum::<f64>() / count.max(1) as f64,
            mean_mib: mib.clone().sum::<f64>() / count.max(1) as f64,
            process_max_cores: cores.fold(0.0, f64::max),
            process_max_mib: mib.fold(0.0, f64::max),
            mean_written_bytes_per_s: written.sum::<f64>() / count.max(1) as f64,
        }
    }
}

impl Uplink {
    pub fn new(relays: &[Load], bytes_per_s: fn(Sending) -> f64) -> Option<Self> {
        let rates = relays.iter().filter_map(|load| load.bytes_per_s);
        let rates = rates.map(|it| bytes_per_s(it) * 8e-6);
        Some(Self {
            max: rates.clone().reduce(f64::max)?,
            mean: rates.clone().sum::<f64>() / rates.count() as f64,
        })
    }
}

/// What partners sent to fronts, for each of so many phones.
pub fn partner_bytes_per_s(relays: &[Load], phones: usize) -> Option<f64> {
    let mbit = Uplink::new(relays, |it| it.to_fronts)?.mean;
    Some(mbit / 8e-6 * relays.len() as f64 / phones as f64)
}

/// A relay's mean Mbit/s, with the part that so many phones caused scaled up to a full share of them.
/// What all following agents read does not grow with the phones.
pub fn full_share_mbit_per_s(
    relays: &[Load],
    phones: f64,
    followers_bytes_per_s: f64,
) -> Option<f64> {
    let for_followers = followers_bytes_per_s * 8e-6 / relays.len() as f64;
    let fixed = Uplink::new(relays, |it| it.mesh)?.mean + for_followers;
    let for_phones = (Uplink::new(relays, |it| it.all)?.mean - fixed).max(0.0);
    Some(fixed + for_phones * (PHONES_PER_RELAY * relays.len() as u64) as f64 / phones)
}

/// How many average members cost as much as these members and so many phones with one organizer.
/// Live phones are drawn from recipients, who have more organizers than most.
pub fn as_average_members(
    workload: &Workload,
    members: impl Iterator<Item = Id>,
    others: usize,
    cost_with: impl Fn(usize) -> usize,
) -> f64 {
    let mut organizers: HashMap<Id, usize> = HashMap::new();
    for member in workload.rosters.values().flatten() {
        *organizers.entry(*member).or_default() += 1;
    }
    let cost = |organizers: &usize| cost_with(*organizers);
    let all: usize = organizers.values().map(cost).sum();
    let theirs: usize = members.filter_map(|it| organizers.get(&it)).map(cost).sum();
    (theirs + others * cost_with(1)) as f64 * organizers.len().max(1) as f64 / all.max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_phones_cause_grows_with_their_number() {
        let ran = Load {
            bytes_per_s: Some(Sending {
                all: 1_004_000.0,
                mesh: 1_000_000.0,
                to_fronts: 3_000.0,
            }),
            ..Load::default()
        };
        let relays = [ran, ran, Load::default()];
        assert_eq!(partner_bytes_per_s(&relays, 30).unwrap().round(), 300.0);
        let scaled = |followers| full_share_mbit_per_s(&relays, 30.0, followers).map(f64::round);
        assert_eq!([0.0, 9_000.0].map(scaled), [Some(141.0), Some(41.0)]);
        assert_eq!(full_share_mbit_per_s(&[], 30.0, 0.0), None);
    }

    #[test]
    fn a_member_of_many_organizers_counts_for_more() {
        let workload = Workload {
            rosters: [(0, vec![1, 2, 3, 4]), (1, vec![1, 2]), (2, vec![1])].into(),
            ..Workload::default()
        };
        let cost = |organizers: usize| organizers.div_ceil(2);
        assert_eq!(as_average_members(&workload, 1..=1, 0, cost), 1.6);
        assert_eq!(as_average_members(&workload, 1..=4, 0, cost), 4.0);
    }
}
