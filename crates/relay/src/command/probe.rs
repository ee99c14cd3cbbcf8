//! Asking a running relay for its status, without the phone library.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lantern_link::tls;
use lantern_protocol::{Bucket, RelayEntry};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::operate::Status;
use crate::visit::{self, TIMEOUT};

/// The status, and how long the request took after the handshake.
pub async fn status(relay: &RelayEntry) -> Result<(Status, Duration)> {
    tokio::time::timeout(TIMEOUT, ask(relay, "/v1/status")).await?
}

/// Whether the relay says that the bucket has had a page, as its replica or its follower.
pub async fn has_pages(relay: &RelayEntry, bucket: Bucket) -> bool {
    #[derive(Deserialize)]
    struct Head {
        next: u64,
    }
    let path = format!("/v1/buckets/{bucket}/head");
    let answer = tokio::time::timeout(TIMEOUT, ask(relay, &path)).await;
    matches!(answer, Ok(Ok((Head { next: 1.. }, _))))
}

async fn ask<T: DeserializeOwned>(relay: &RelayEntry, path: &str) -> Result<(T, Duration)> {
    let socket = TcpStream::connect(&relay.public_address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(tls::anonymous_client(relay.card.signing));
    let stream = connector.connect(tls::server_name(), socket).await?;
    let began = Instant::now();
    let answer = visit::get(stream, &relay.public_address, path, None).await?;
    let status = serde_json::from_slice(&visit::body(answer)?);
    Ok((status.context("its status is malformed")?, began.elapsed()))
}
