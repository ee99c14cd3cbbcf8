//! The agent's health check and metrics. They have a port of their own, which takes no token and
//! leads to nothing else.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use axum::routing::get;
use lantern_agent::{Concern, Monitor, Vitals};
use lantern_process::door;
use lantern_relay::operate::{health_answer, metrics_answer};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

const TROUBLES: [(Concern, &str); 7] = [
    (Concern::SecondCopy, "second_copy"),
    (Concern::Clock, "clock"),
    (Concern::NoRelays, "no_relays"),
    (Concern::Starting, "starting"),
    (Concern::StalledShards, "stalled_shards"),
    (Concern::OffersRefused, "offers_refused"),
    (Concern::LeftOut, "left_out"),
];
const ONLY: &str = "This port serves only GET /healthz and GET /metrics.\n";

/// Serves for as long as the runtime lasts.
pub async fn start(address: SocketAddr) -> Result<Monitor> {
    let listener = TcpListener::bind(address).await;
    let listener =
        listener.with_context(|| format!("cannot listen on {address}; change --admin-listen"))?;
    let monitor = Monitor::default();
    let routes = Router::new()
        .route("/healthz", get(health))
        .route("/metrics", get(metrics))
        .fallback(async || (StatusCode::NOT_FOUND, ONLY))
        .method_not_allowed_fallback(async || (StatusCode::METHOD_NOT_ALLOWED, ONLY))
        .with_state(monitor.clone());
    tokio::spawn(async move { door::serve(&listener, routes).await });
    Ok(monitor)
}

fn problems(vitals: Option<&Vitals>) -> Vec<String> {
    let Some(vitals) = vitals else {
        return vec![
            "The agent is locked, so nothing is going out. Run `lantern org unlock`.".into(),
        ];
    };
    let review = (vitals.needs_review)
        .then_some("The agent sends nothing until it is reviewed. Run `lantern org review`.");
    let barred = vitals.is_barred.then_some(
        "The federation's directory does not let this agent send. `lantern org status` says why.",
    );
    let of_links = vitals.link_problems.iter().map(|it| it.text.as_str());
    let all = review.into_iter().chain(barred).chain(of_links);
    all.map(String::from).collect()
}

async fn health(State(monitor): State<Monitor>) -> Response {
    health_answer(&problems(monitor.vitals().as_ref()))
}

async fn metrics(State(monitor): State<Monitor>) -> Response {
    let vitals = monitor.vitals();
    let mut registry = Registry::with_prefix("lantern_agent");
    let mut gauge = |name: &str, help: &str, value: usize| {
        registry.register(name, help, ConstGauge::new(value as i64));
    };
    let (is_locked, found) = (vitals.is_none(), problems(vitals.as_ref()).len());
    gauge("locked", "1 until it is unlocked", is_locked.into());
    gauge("problems", "What /healthz finds wrong", found);
    if let Some(it) = vitals {
        let flags = [
            ("needs_review", "1 if it awaits a review", it.needs_review),
            ("barred", "1 if the directory stops it", it.is_barred),
            ("offering", "1 if it has offered lately", it.is_offering),
        ];
        for (name, help, is_so) in flags {
            gauge(name, help, is_so.into());
        }
        gauge("relays_linked", "Relays linked", it.relays_linked);
        let troubles = Family::<[(&str, &str); 1], Gauge>::default();
        for (kind, name) in TROUBLES {
            let is_so = it.link_problems.iter().any(|it| it.kind == kind);
            troubles.get_or_create(&[("kind", name)]).set(is_so.into());
        }
        registry.register("trouble", "1 if its links have that problem", troubles);
    }
    metrics_answer(&registry)
}
