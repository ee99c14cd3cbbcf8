//! Visiting a federation's web addresses as a browser would, through whatever web server stands there.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use lantern_protocol::{RelayId, SignedDirectory};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// Whether that relay answers at the web address. With `via`, it connects there instead of to the address's host.
pub fn relay(id: RelayId, web_address: &str, via: Option<&str>) -> Result<()> {
    #[derive(Deserialize)]
    struct Who {
        relay: RelayId,
    }
    let status = body(browse(&format!("{web_address}/v1/status"), via)?)?;
    let Who { relay } = serde_json::from_slice(&status).context("no relay answers there")?;
    ensure!(relay == id, "relay {relay} answers there");
    Ok(())
}

/// Whether the app's site has a front page, and the federation's `first` directory beside it.
pub fn app(app_address: &str, first: &SignedDirectory) -> Result<()> {
    let front = browse(&format!("{app_address}/"), None)?.status();
    ensure!(front.is_success() || front.is_redirection(), "{front}");
    let path = "directories/1.directory";
    let file = browse(&format!("{app_address}/{path}"), None).and_then(body);
    let is_ours = SignedDirectory::parse(file.context(path)?).is_ok_and(|it| it.id() == first.id());
    ensure!(is_ours, "its {path} is not this federation's");
    Ok(())
}

/// Blocks for up to [`TIMEOUT`].
fn browse(url: &str, via: Option<&str>) -> Result<Response<Bytes>> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let answer = runtime.block_on(async { tokio::time::timeout(TIMEOUT, fetch(url, via)).await });
    // A lookup of the name may still hang.
    runtime.shutdown_background();
    answer.ok().context("it does not answer in time")?
}

async fn fetch(url: &str, via: Option<&str>) -> Result<Response<Bytes>> {
    let url: Uri = url.parse()?;
    let authority = url.authority().context("it has no host")?;
    let host = authority.host().trim_matches(['[', ']']);
    let is_plain = url.scheme_str() == Some("http");
    let port = (authority.port_u16()).unwrap_or(if is_plain { 80 } else { 443 });
    let socket = match via {
        Some(address) => TcpStream::connect(address).await?,
        None => TcpStream::connect((host, port)).await?,
    };
    if is_plain {
        return get(socket, authority.as_str(), url.path()).await;
    }
    let stream = web_connector().connect(host.to_owned().try_into()?, socket);
    get(stream.await?, authority.as_str(), url.path()).await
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

pub(crate) async fn get(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    host: &str,
    path: &str,
) -> Result<Response<Bytes>> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let request = Request::get(path).header("host", host);
    let answer = (sender.send_request(request.body(Empty::<Bytes>::new())?)).await?;
    let (head, body) = answer.into_parts();
    let body = Limited::new(body, SignedDirectory::MAX_BYTES).collect();
    let body = body.await.map_err(anyhow::Error::from_boxed)?.to_bytes();
    Ok(Response::from_parts(head, body))
}

pub(crate) fn body(answer: Response<Bytes>) -> Result<Bytes> {
    ensure!(answer.status().is_success(), "{}", answer.status());
    Ok(answer.into_body())
}
