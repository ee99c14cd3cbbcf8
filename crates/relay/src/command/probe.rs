//! Asking a running relay for its status, without the phone library.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Request, Uri};
use hyper_util::rt::TokioIo;
use lantern_link::tls;
use lantern_protocol::{Bucket, RelayEntry};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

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

/// Asks as a browser would, through whatever web server stands in front of the relay.
pub async fn as_a_browser(web_address: &str) -> Result<()> {
    let url = format!("{web_address}/v1/status").parse()?;
    tokio::time::timeout(TIMEOUT, browse(url)).await?
}

async fn browse(url: Uri) -> Result<()> {
    let authority = url.authority().context("it has no host")?;
    let (host, is_plain) = (
        authority.host().trim_matches(['[', ']']),
        url.scheme_str() == Some("http"),
    );
    let port = authority
        .port_u16()
        .unwrap_or(if is_plain { 80 } else { 443 });
    let socket = TcpStream::connect((host, port)).await?;
    let answer = match is_plain {
        true => get::<Status>(socket, authority.as_str(), url.path()).await,
        false => {
            let stream = web_connector().connect(host.to_owned().try_into()?, socket);
            get(stream.await?, authority.as_str(), url.path()).await
        }
    };
    answer.map(drop)
}

/// Trusts Mozilla's authorities, as browsers do, and the machine's.
fn web_connector() -> TlsConnector {
    let mut roots = RootCertStore::from_iter(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let mut config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_root_certificates(roots)
            .with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".into()];
    Arc::new(config).into()
}

async fn ask<T: DeserializeOwned>(relay: &RelayEntry, path: &str) -> Result<(T, Duration)> {
    let socket = TcpStream::connect(&relay.public_address).await?;
    socket.set_nodelay(true)?;
    let connector = TlsConnector::from(tls::anonymous_client(relay.card.signing));
    let stream = connector.connect(tls::server_name(), socket).await?;
    get(stream, &relay.public_address, path).await
}

async fn get<T: DeserializeOwned>(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    host: &str,
    path: &str,
) -> Result<(T, Duration)> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let began = Instant::now();
    let request = Request::get(path).header("host", host);
    let answer = (sender.send_request(request.body(Empty::<Bytes>::new())?)).await?;
    ensure!(answer.status().is_success(), "{}", answer.status());
    let body = Limited::new(answer.into_body(), MAX_STATUS_BYTES).collect();
    let body = body.await.map_err(anyhow::Error::from_boxed)?.to_bytes();
    let status = serde_json::from_slice(&body).context("its status is malformed")?;
    Ok((status, began.elapsed()))
}
