//! When a phone could reach a majority of its bucket, from the faults alone.

use lantern_workload::Id;

use crate::record::{Node, Outage, OutageKind, Record};

/// A saved notification is shown within this much unbroken reach.
pub const DELIVERY_MS: u64 = 10_000;

/// The stretches of time, in order, in which phones can reach a majority of `replicas`.
///
/// One that has lost its disk counts again once it runs beside a majority of the others, since
/// until then there may be nobody who has a saved page.
pub fn majority_windows(outages: &[Outage], replicas: &[usize]) -> Vec<(u64, u64)> {
    let majority = replicas.len() / 2 + 1;
    let mut changes: Vec<u64> = outages.iter().flat_map(|o| [o.from_ms, o.to_ms]).collect();
    changes.extend([0, u64::MAX]);
    changes.sort_unstable();
    changes.dedup();
    let mut recovering = vec![false; replicas.len()];
    let mut windows: Vec<(u64, u64)> = Vec::new();
    for &[from, to] in changes.array_windows() {
        let active: Vec<_> = outages
            .iter()
            .filter(|o| o.from_ms <= from && from < o.to_ms)
            .collect();
        let is_under = |index: usize, kinds: &[OutageKind]| {
            let node = Node::Relay(replicas[index]);
            (active.iter()).any(|it| kinds.contains(&it.kind) && it.nodes.contains(&node))
        };
        let stops = [OutageKind::Wiped, OutageKind::Killed, OutageKind::Stalled];
        let reached = Vec::from_iter((0..replicas.len()).filter(|it| !is_under(*it, &stops)));
        for (index, recovering) in recovering.iter_mut().enumerate() {
            let has_peers = reached.contains(&index) && reached.len() > majority;
            *recovering = is_under(index, &[OutageKind::Wiped]) || (*recovering && !has_peers);
        }
        if reached.iter().filter(|it| !recovering[**it]).count() >= majority {
            match windows.last_mut() {
                Some(last) if last.1 == from => last.1 = to,
                _ => windows.push((from, to)),
            }
        }
    }
    windows
}

pub struct Reach<'a> {
    record: &'a Record,
    by_bucket: Vec<Vec<(u64, u64)>>,
}

impl<'a> Reach<'a> {
    pub fn of(record: &'a Record) -> Self {
        let windows = |replicas: &Vec<usize>| majority_windows(&record.outages, replicas);
        Self {
            record,
            by_bucket: record.replicas.iter().map(windows).collect(),
        }
    }

    /// The end of the first 10 s after `saved_ms` in which the phone runs and has a majority
    /// throughout, if there is one. Where the bucket is unknown, every bucket must have one.
    pub fn deadline(&self, member: Id, bucket: Option<usize>, saved_ms: u64) -> Option<u64> {
        let buckets = bucket.map_or(&self.by_bucket[..], |bucket| {
            &self.by_bucket[bucket..=bucket]
        });
        let is_hers = |node: &Node| matches!(*node, Node::Phone(phone) if phone as Id == member);
        let faults = (self.record.outages.iter()).filter(|outage| outage.nodes.iter().any(is_hers));
        let phone_away = (faults.map(|outage| outage.from_ms..outage.to_ms))
            .chain(self.record.absences.of_member(member).iter().cloned());
        let mut starts: Vec<u64> = buckets.iter().flatten().map(|window| window.0).collect();
        starts.extend(phone_away.clone().map(|away| away.end));
        let dozes = (self.record.dozing.as_ref()).is_none_or(|it| it.contains(&member));
        let sleep_ms = u64::from(dozes) * self.record.phone_sleep_ms;
        let stretches = starts.into_iter().filter_map(|start| {
            let start = start.max(saved_ms);
            Some((start, start.checked_add(DELIVERY_MS + sleep_ms)?))
        });
        let unbroken = |&(start, end): &(u64, u64)| {
            let covers = |window: &(u64, u64)| window.0 <= start && end <= window.1;
            buckets.iter().all(|windows| windows.iter().any(covers))
                && phone_away
                    .clone()
                    .all(|away| away.end <= start || end <= away.start)
        };
        stretches.filter(unbroken).map(|(_, end)| end).min()
    }
}
