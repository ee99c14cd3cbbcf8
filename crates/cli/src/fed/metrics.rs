//! `lantern fed status --serve`: the status as Prometheus metrics. packaging/prometheus has rules for them.
//!
//! Surveys keep their own clock, so a scrape never waits for a silent relay and costs the relays nothing.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::routing::get;
use lantern_federation::Folder;
use lantern_federation::browsers::SiteHealth;
use lantern_federation::contact::OrganizerHealth;
use lantern_federation::health::{Health, RelayHealth, ShardHealth};
use lantern_protocol::clock::now_ms;
use lantern_relay::operate::metrics_answer;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::http::Http;
use crate::terminal::plain;

type Labels = Vec<(&'static str, String)>;
/// A name, its help, and its value for one of several things, if that has one.
type Measure<T> = (&'static str, &'static str, fn(&T) -> Option<i64>);

pub fn serve(folder: &Folder, address: SocketAddr, pause: Duration) -> Result<Infallible> {
    lantern_process::run_as_service();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build()?;
    let listener = runtime.block_on(TcpListener::bind(address));
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let address = listener.local_addr()?;

    let survey = || Health::take(folder, &Http).map(|it| gather(&it, now_ms()));
    let (publish, newest) = watch::channel(survey()?);
    let metrics = async move || metrics_answer(&newest.borrow());
    let routes = Router::new().route("/metrics", get(metrics));
    runtime.spawn(async move { lantern_process::door::serve(&listener, routes).await });
    lantern_process::announce(&format!("Serving http://{address}/metrics"));
    loop {
        std::thread::sleep(pause);
        match survey().context("no survey, so the metrics grow stale") {
            Ok(registry) => _ = publish.send_replace(registry),
            Err(error) => tracing::warn!("{error:#}"),
        }
    }
}

/// Anew each time, so that whatever has left the directory leaves the metrics too.
fn gather(health: &Health, now_ms: u64) -> Registry {
    let mut registry = Registry::with_prefix("lantern_fed");
    let totals = [
        (
            "survey_timestamp_seconds",
            "When the last survey ended",
            count(now_ms / 1000),
        ),
        (
            "exit_code",
            "What `lantern fed status` would exit with",
            health.exit_code().into(),
        ),
        (
            "organizers_unable",
            "Organizers who can send nothing",
            count(health.cannot_send),
        ),
        (
            "app_cut_off_shards",
            "Shards that the app cannot read",
            count(health.web.cut_off.len()),
        ),
        (
            "app_copy_stale",
            "1 if the site's directories lead to no relay",
            health.web.has_stale_copy.into(),
        ),
    ];
    for (name, help, value) in totals {
        registry.register(name, help, ConstGauge::<i64>::new(value));
    }
    register(&mut registry, &health.shards, SHARDS, |it| {
        vec![("shard", it.shard.to_string())]
    });
    register(&mut registry, &health.relays, RELAYS, |it| {
        vec![("relay", it.relay.to_string())]
    });
    register(&mut registry, &health.web.sites, SITES, |it| {
        let site = it.relay.map_or("app".into(), |id| format!("relay {id}"));
        vec![("site", site), ("address", plain(&it.address))]
    });
    let organizers = health.organizers.as_deref().unwrap_or_default();
    register(&mut registry, organizers, ORGANIZERS, |it| {
        vec![
            ("organizer", it.organizer.to_string()),
            ("name", plain(&it.name)),
        ]
    });
    registry
}

const SHARDS: &[Measure<ShardHealth>] = &[
    ("shard_stopped", "1 if it makes no pages", |it| {
        Some(it.stopped.is_some().into())
    }),
    ("shard_margin", "How many more relays can fail", |it| {
        Some(it.margin.into())
    }),
    (
        "shard_missing_replicas",
        "Down, behind or not voting",
        |it| Some(count(it.missing.len())),
    ),
];

const RELAYS: &[Measure<RelayHealth>] = &[
    ("relay_up", "1 if it answers", |it| Some(it.answers.into())),
    ("relay_disk_days", "Days until its disk is full", |it| {
        it.disk_days.map(count)
    }),
    ("relay_disk_free_bytes", "Room for its logs", |it| {
        it.disk_free_bytes.map(count)
    }),
];

const SITES: &[Measure<SiteHealth>] = &[
    ("site_up", "1 if a browser can use it", |it| {
        Some(it.works.into())
    }),
    (
        "site_certificate_expiry_timestamp_seconds",
        "When its certificate expires",
        |it| it.expiry,
    ),
];

const ORGANIZERS: &[Measure<OrganizerHealth>] =
    &[("organizer_can_send", "1 if her agent makes offers", |it| {
        Some(it.problem.is_none().into())
    })];

fn register<T>(
    registry: &mut Registry,
    all: &[T],
    measures: &[Measure<T>],
    labels: fn(&T) -> Labels,
) {
    for (name, help, read) in measures {
        let family = Family::<Labels, Gauge>::default();
        for one in all {
            if let Some(value) = read(one) {
                family.get_or_create(&labels(one)).set(value);
            }
        }
        registry.register(*name, *help, family);
    }
}

/// A relay may report any number.
fn count(number: impl TryInto<i64>) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use lantern_protocol::OrganizerId;
    use prometheus_client::encoding::text::encode;

    use super::*;

    #[test]
    fn a_name_stays_inside_its_label() {
        let organizer = OrganizerHealth {
            organizer: OrganizerId(7),
            name: "Zoë \\\"} 1\nup 0".into(),
            release: None,
            last_contact_ms: None,
            problem: Some("off"),
        };
        let health = Health {
            problems: Vec::new(),
            relays: Vec::new(),
            shards: Vec::new(),
            web: Default::default(),
            spare_relays: None,
            organizers: Some(vec![organizer]),
            cannot_send: 1,
            has_old_records: false,
            safer_replicas: None,
        };
        let line = r#"lantern_fed_organizer_can_send{organizer="7",name="Zoë \\\"} 1 up 0"} 0"#;
        let mut text = String::new();
        encode(&mut text, &gather(&health, 0)).unwrap();
        assert!(text.lines().any(|it| it == line), "{text}");
    }
}
