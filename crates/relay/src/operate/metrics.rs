//! Prometheus metrics.

use std::sync::atomic::AtomicU64;

use lantern_relay_core::Output;
use lantern_replica::Role;
use lantern_round::ToAgent;
use lantern_serve::{Stats, SubscriptionCounts};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::status::{ShardStatus, Status};

type Label = [(&'static str, String); 1];

#[derive(Default)]
pub(crate) struct Counters {
    pub agents: Gauge,
    pub relays_over_tcp: Gauge,
    pub relays_by_detour: Gauge,
    pub mesh_sent_bytes: Counter,
    invites: Counter,
    refused: Family<Label, Counter>,
    proposed: Counter,
    sat: Counter,
    lost: Counter,
    /// From the offer time to the end of this relay's part.
    took_seconds: Counter<f64, AtomicU64>,
}

impl Counters {
    pub fn count(&self, output: &Output) {
        match output {
            Output::Agent(_, ToAgent::Invite(_)) => _ = self.invites.inc(),
            Output::Agent(_, ToAgent::Refused { refusal, .. }) => {
                let reason = [("reason", format!("{refusal:?}"))];
                self.refused.get_or_create(&reason).inc();
            }
            Output::Propose { .. } => _ = self.proposed.inc(),
            Output::Ended {
                took_ms, failure, ..
            } => {
                self.sat.inc();
                self.lost.inc_by(failure.is_some().into());
                self.took_seconds.inc_by(*took_ms as f64 / 1000.0);
            }
            _ => {}
        }
    }

    fn register(&self, registry: &mut Registry) {
        let counters = [
            ("invites", "Invites sent", &self.invites),
            ("rounds_sat", "Rounds begun as a leader", &self.sat),
            ("rounds_lost", "Those that did not finish", &self.lost),
            (
                "rounds_proposed",
                "Rounds finished as a leader",
                &self.proposed,
            ),
        ];
        for (name, help, counter) in counters {
            registry.register(name, help, counter.clone());
        }
        let took = self.took_seconds.clone();
        registry.register(
            "round_seconds",
            "Time that they took after the offer time",
            took,
        );
        let sent = self.mesh_sent_bytes.clone();
        registry.register("mesh_sent_bytes", "Bytes sent to relays and agents", sent);
        let over_tcp = self.relays_over_tcp.clone();
        registry.register(
            "relays_over_tcp",
            "Linked relays that UDP does not reach",
            over_tcp,
        );
        registry.register(
            "relays_by_detour",
            "Relays that are linked only through another",
            self.relays_by_detour.clone(),
        );
        registry.register("offers_refused", "Offers refused", self.refused.clone());
    }
}

pub(super) fn gather(counters: &Counters, status: &Status, phones: Stats) -> Registry {
    let mut registry = Registry::with_prefix("lantern");
    counters.register(&mut registry);
    register_uplink(&mut registry, phones);
    register_subscriptions(&mut registry, phones.subscriptions);
    register_gauges(&mut registry, status, phones.connections);
    register_shards(&mut registry, &status.shards);
    registry
}

fn register_uplink(registry: &mut Registry, phones: Stats) {
    let Stats { counts, load, .. } = phones;
    let counters = [
        (
            "served_bytes",
            "Bytes served to phones",
            counts.served_bytes,
        ),
        (
            "served_backlog_bytes",
            "Those that were backlog",
            counts.backlog_bytes,
        ),
        (
            "uplink_sent_bytes",
            "All bytes sent, with packets' headers",
            counts.wire_bytes,
        ),
        ("handshakes", "Handshakes with phones", counts.handshakes),
        ("phones_shed", "Phones told to come back later", phones.shed),
        (
            "phones_moved_on",
            "Phones asked to move",
            counts.asked_to_move,
        ),
    ];
    for (name, help, count) in counters {
        registry.register(name, help, ConstCounter::new(count));
    }
    let carried = f64::from(load.carried_percent()) / 100.0;
    let gauges = [
        ("pace_carried", "The part that the uplink carries", carried),
        (
            "uplink_fill",
            "What the newest pages take of the room that the mesh leaves",
            load.fill(),
        ),
        (
            "uplink_lag_seconds",
            "How long they wait",
            f64::from(load.lag_ms) / 1e3,
        ),
        (
            "backlog_bytes",
            "Backlog that phones are waiting for",
            counts.owed_bytes as f64,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_subscriptions(registry: &mut Registry, counts: SubscriptionCounts) {
    let gauges = [
        ("subscriptions", "Subscriptions as a front", counts.as_front),
        ("partners", "Replicas linked as partners", counts.partners),
        (
            "partner_shares",
            "Subscriptions as a partner",
            counts.as_partner,
        ),
        (
            "question_bytes",
            "Memory that encrypted reads' questions take",
            counts.question_bytes,
        ),
        (
            "stored_questions",
            "Questions on disk",
            counts.stored_questions,
        ),
        (
            "stored_question_bytes",
            "What they take there",
            counts.stored_question_bytes,
        ),
    ];
    for (name, help, count) in gauges {
        registry.register(name, help, ConstGauge::new(count as f64));
    }
    let fill = ConstGauge::new(counts.percent_full as f64 / 100.0);
    registry.register(
        "subscription_fill",
        "The part of their limit that subscriptions take",
        fill,
    );
    let counters = [
        (
            "subscription_refusals",
            "Requests refused at a limit",
            counts.refusals,
        ),
        (
            "partner_silences",
            "Times that a phone was told of a silent replica",
            counts.silences,
        ),
        (
            "partner_sent_bytes",
            "Bytes sent to other replicas for subscriptions",
            counts.partner_bytes,
        ),
    ];
    for (name, help, count) in counters {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_gauges(registry: &mut Registry, status: &Status, phones: u64) {
    let vitals = &status.vitals;
    let count = |number: u64| Some(number as f64);
    let gauges = [
        (
            "problems",
            "What /healthz finds wrong",
            count(status.problems.len() as u64),
        ),
        (
            "directory_version",
            "The newest version held",
            count(status.directory.into()),
        ),
        ("agents", "Agents linked", count(status.agents)),
        (
            "relays",
            "Other relays linked",
            count(vitals.relays_reached as u64),
        ),
        (
            "shards_followed",
            "Other shards whose newest pages are here",
            count(status.shards_followed as u64),
        ),
        ("phones", "Connections from phones", count(phones)),
        (
            "disk_free_bytes",
            "Room for logs",
            vitals.disk_free_bytes.and_then(count),
        ),
        (
            "disk_days",
            "Days until the disk is full",
            vitals.disk_days.and_then(count),
        ),
        (
            "clock_ahead_seconds",
            "Against the other relays",
            vitals.clock_ahead_ms.map(|ms| ms as f64 / 1e3),
        ),
    ];
    for (name, help, value) in gauges {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
}

fn register_shards(registry: &mut Registry, shards: &[ShardStatus]) {
    let mut per_shard = |name: &str, help: &str, read: fn(&ShardStatus) -> i64| {
        let family = Family::<Label, Gauge>::default();
        for shard in shards {
            let label = [("shard", shard.shard.to_string())];
            family.get_or_create(&label).set(read(shard));
        }
        registry.register(name, help, family);
    };
    per_shard("shard_next_page", "The number of the next page", |shard| {
        shard.replica.next_page.0 as i64
    });
    per_shard("shard_current", "1 if the replica is up to date", |shard| {
        shard.replica.current.into()
    });
    per_shard(
        "shard_missing_pages",
        "Pages still to be fetched",
        |shard| shard.replica.missing_pages as i64,
    );
    per_shard(
        "shard_repaired_pages",
        "Damaged pages replaced since the start",
        |shard| shard.replica.repaired_pages as i64,
    );
    per_shard("shard_leader", "1 if this relay leads the shard", |shard| {
        (shard.replica.role == Role::Leader).into()
    });
}
