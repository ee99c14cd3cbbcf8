//! A relay's account of itself. It is public, so that the administrator can see each shard's margin.

use lantern_protocol::clock::now_ms;
use lantern_protocol::{RelayId, Round, Shard};
use serde::{Deserialize, Serialize};

use super::Vitals;
use crate::node::Node;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub relay: RelayId,
    pub release: String,
    pub clock_ms: u64,
    /// The newest version held, which may not be in force yet.
    pub directory: u32,
    pub agents: u64,
    /// Under a budget, the recent sums that set the pace, by the round that starts their period.
    pub noisy_sums: Vec<(Round, i64)>,
    #[serde(flatten)]
    pub vitals: Vitals,
    pub shards: Vec<ShardStatus>,
    /// What is wrong and what to do about it. Empty when the relay is healthy.
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: Shard,
    #[serde(flatten)]
    pub replica: lantern_replica::Status,
}

impl Status {
    pub(crate) fn of(node: &Node) -> Self {
        let directories = node.directories();
        let newest = directories.latest();
        let held = node.shards.all();
        let lengths = held.values().map(|held| held.replica.archive().pages());
        let pages_held = lengths.map(|pages| pages.end - pages.start).min();
        let vitals = Vitals::measure(
            node.home.path(),
            newest,
            node.me,
            node.peers.clock_offsets_ms(),
            pages_held.unwrap_or(0),
        );

        let failed = vitals
            .findings(newest)
            .into_iter()
            .filter(|found| !found.ok);
        let mut problems: Vec<String> = failed.map(|found| found.detail).collect();
        if newest.relay(node.me).is_none() {
            problems.push("the newest directory no longer lists this relay".into());
        }
        problems.extend(newest.shards_held_by(node.me).filter_map(|shard| {
            let Some(held) = held.get(&shard) else {
                return Some(format!("shard {shard}: starting"));
            };
            Some(format!("shard {shard}: {}", held.problem()?))
        }));

        for (shard, held) in &held {
            problems.extend(held.replica.status().dissenters.iter().map(|relay| {
                format!("shard {shard}: relay {relay} signs other pages, so a replica has lied; tell the administrator")
            }));
        }

        let shards = held.iter().map(|(shard, held)| ShardStatus {
            shard: *shard,
            replica: held.replica.status(),
        });
        Self {
            relay: node.me,
            release: env!("CARGO_PKG_VERSION").into(),
            clock_ms: now_ms(),
            directory: newest.version,
            agents: node.counters.agents.get() as u64,
            noisy_sums: node.pacing.sums().iter().collect(),
            vitals,
            shards: shards.collect(),
            problems,
        }
    }
}
