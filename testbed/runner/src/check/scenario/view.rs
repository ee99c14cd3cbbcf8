//! Sums up what an observer of all relays saw in a stretch of time: links, disks, logs and metrics.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::check::testbed::Testbed;
use lantern_judge::record::{Events, Node, View};

#[derive(Default)]
pub struct Viewer {
    /// Events that came after the last view's end: time, channel and size.
    later: Vec<(u64, String, u64)>,
    logs_read: BTreeMap<Node, usize>,
    metrics: BTreeMap<(usize, String), f64>,
}

impl Viewer {
    pub fn view(&mut self, testbed: &mut Testbed, from_ms: u64, to_ms: u64) -> Result<View> {
        let settings = &testbed.directory().settings;
        let (round_us, shards) = (
            u64::from(settings.round_ms) * 1000,
            u64::from(settings.shards),
        );
        let clock = |at_us| tick(at_us, round_us, shards);
        // Metrics have no times, and the agents' writes below take longer to read after an alert.
        let mut view = View::new();
        self.add_logs_and_metrics(testbed, &mut view)?;
        let mut events = std::mem::take(&mut self.later);
        for crossing in testbed.proxy.take_crossings() {
            let (at_us, bytes) = (crossing.at_us, crossing.bytes as u64);
            let (from, to) = (pooled(crossing.from), pooled(crossing.to));
            let channel = format!("{from} to {to} by {:?}", crossing.transport);
            if matches!(crossing.from, Node::Agent(_)) {
                events.push((
                    at_us,
                    format!("{channel} in tick {}", clock(at_us).0),
                    bytes,
                ));
                events.push((at_us, "agents to relays".into(), bytes));
            }
            events.push((at_us, channel, bytes));
        }
        for (node, shim) in &mut testbed.shims {
            let writes = shim
                .journal
                .new_writes()?
                .into_iter()
                .filter(|_| matches!(node, Node::Relay(_)));
            events.extend(writes.map(|(at_us, bytes)| (at_us, "disks".into(), bytes)));
        }
        self.later = events
            .extract_if(.., |event| event.0 >= to_ms * 1000)
            .collect();
        let mut phases: BTreeMap<(String, u64), Vec<u64>> = BTreeMap::new();
        for (at_us, channel, bytes) in events.into_iter().filter(|event| event.0 >= from_ms * 1000)
        {
            phases
                .entry((channel, bytes))
                .or_default()
                .push(clock(at_us).1);
        }
        for ((channel, bytes), mut phases) in phases {
            phases.sort_unstable();
            let events = Events {
                count: phases.len() as f64,
                phase_us: phases[phases.len() / 2] as f64,
            };
            view.entry(channel).or_default().insert(bytes, events);
        }
        Ok(view)
    }

    /// A kind of log line or a metric is a channel, whose count is how much it grew.
    fn add_logs_and_metrics(&mut self, testbed: &Testbed, view: &mut View) -> Result<()> {
        let mut add = |channel, count| add(view, channel, count);
        for relay in 0..testbed.directory().relays.len() {
            let log = std::fs::read(testbed.log(Node::Relay(relay)))?;
            let read = self
                .logs_read
                .insert(Node::Relay(relay), log.len())
                .unwrap_or(0);
            for line in String::from_utf8_lossy(&log[read..]).lines() {
                add(
                    format!("log `{}`", line.replace(|c: char| c.is_ascii_digit(), "")),
                    1.0,
                );
            }
            if testbed.is_out(Node::Relay(relay)) {
                continue;
            }
            // One that has just started may not answer yet.
            let metrics = testbed.admin(relay, "/metrics").unwrap_or_default();
            for (name, value) in metrics.lines().filter_map(|line| line.rsplit_once(' ')) {
                let Ok(value) = value.parse::<f64>() else {
                    continue;
                };
                let before = self
                    .metrics
                    .insert((relay, name.into()), value)
                    .unwrap_or(value);
                add(format!("metric {name}"), value - before);
            }
        }
        Ok(())
    }
}

/// Each shard has a tick of the round. This is the tick and the time since it began. It begins well
/// before the offer time, or an offer that was a little late would pass for a very early one.
fn tick(at_us: u64, round_us: u64, shards: u64) -> (u64, u64) {
    let at_us = at_us + round_us / shards / 4;
    (
        at_us % round_us * shards / round_us,
        at_us * shards % round_us / shards,
    )
}

/// For a channel that has no sizes or times.
pub fn add(view: &mut View, channel: String, count: f64) {
    view.entry(channel).or_default().entry(0).or_default().count += count;
}

fn pooled(node: Node) -> String {
    if matches!(node, Node::Relay(_)) {
        "relays".into()
    } else {
        node.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_across_the_offer_time_is_seen_as_a_delay() {
        let [early, late] = [1_099_000, 1_101_000].map(|at_us| tick(at_us, 500_000, 5));
        assert_eq!((late.0, late.1), (early.0, early.1 + 2_000));
    }
}
