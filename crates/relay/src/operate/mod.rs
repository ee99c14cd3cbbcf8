//! What a relay's volunteer can see: its status, its health and its metrics.
//!
//! Every figure here is the same in silence and in a surge. None looks inside an offer or a page.

mod browsers;
mod metrics;
mod status;
mod vitals;

use std::sync::Arc;

use axum::Router;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use lantern_serve::Server;
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;

pub(crate) use browsers::{Visits, visit_now};
pub(crate) use metrics::Counters;
pub(crate) use status::Monitor;
pub use status::{ShardStatus, Status};
pub use vitals::{Finding, Vitals};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What any of Lantern's programs answers at `/healthz`.
pub fn health_answer(problems: &[String]) -> Response {
    match problems {
        [] => "ok\n".into_response(),
        _ => (StatusCode::SERVICE_UNAVAILABLE, problems.join("\n") + "\n").into_response(),
    }
}

/// What any of them answers at `/metrics`.
pub fn metrics_answer(registry: &Registry) -> Response {
    let mut text = String::new();
    encode(&mut text, registry).expect("a string takes any text");
    ([(header::CONTENT_TYPE, OPEN_METRICS)], text).into_response()
}

pub(crate) async fn serve(
    socket: TcpListener,
    monitor: Arc<Monitor>,
    counters: Arc<Counters>,
    server: Arc<Server>,
) {
    let (for_health, for_status) = (monitor.clone(), monitor.clone());
    let health = async move || health_answer(&Status::of(&for_health).problems);
    let status = async move || axum::Json(Status::of(&for_status));
    let metrics = async move || {
        counters
            .relays_over_tcp
            .set(monitor.peers.over_tcp() as i64);
        (counters.relays_by_detour).set(monitor.peers.by_detour() as i64);
        let registry = metrics::gather(&counters, &Status::of(&monitor), server.stats());
        metrics_answer(&registry)
    };
    let routes = Router::new()
        .route("/healthz", get(health))
        .route("/status", get(status))
        .route("/metrics", get(metrics));
    lantern_process::door::serve(&socket, routes).await;
}
