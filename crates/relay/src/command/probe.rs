//! Asking a running relay for its status, without the phone library.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::Request;
use hyper_util::rt::TokioIo;
use lantern_link::tls;
use lantern_protocol::{Bucket, RelayEntry};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::operate::Status;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STATUS_BYTES: usize = 1 << 20;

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
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let began = Instant::now();
    let request = Request::get(path).header("host", &relay.public_address);
    let answer = (sender.send_request(request.body(Empty::<Bytes>::new())?)).await?;
    ensure!(answer.status().is_success(), "{}", answer.status());
    let body = Limited::new(answer.into_body(), MAX_STATUS_BYTES).collect();
    let body = body.await.map_err(anyhow::Error::from_boxed)?.to_bytes();
    let status = serde_json::from_slice(&body).context("its status is malformed")?;
    Ok((status, began.elapsed()))
}
