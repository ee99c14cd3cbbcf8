//! Visiting a federation's web addresses as a browser would, through whatever web server stands there.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::header::{ACCESS_CONTROL_ALLOW_ORIGIN, ORIGIN};
use hyper::{HeaderMap, Request, Response, Uri};
use hyper_util::rt::TokioIo;
use lantern_link::dial;
use lantern_protocol::{Directories, RelayId, SignedDirectory};
use serde::Deserialize;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};
use x509_parser::parse_x509_certificate;

pub(crate) const TIMEOUT: Duration = Duration::from_secs(5);

/// When a site's certificate expires, in Unix seconds. Plain HTTP has none.
pub type Expiry = Option<i64>;

/// Whether that relay answers at the web address, and lets the app at `app_address` read the answer.
/// With `via`, it connects there instead of to the address's host.
pub fn relay(
    id: RelayId,
    web_address: &str,
    via: Option<&str>,
    app_address: Option<&str>,
) -> Result<Expiry> {
    #[derive(Deserialize)]
    struct Who {
        relay: RelayId,
    }
    let origin = app_address.map(origin).transpose()?;
    let (answer, expiry) = browse(&format!("{web_address}/v1/status"), via, origin.as_deref())?;
    let is_readable = origin.is_none_or(|it| allows(answer.headers(), &it));
    let Who { relay } = serde_json::from_slice(&body(answer)?).context("no relay answers there")?;
    ensure!(relay == id, "relay {relay} answers there");
    ensure!(
        is_readable,
        "its answers need exactly one Access-Control-Allow-Origin header, which must allow the app"
    );
    Ok(expiry)
}

/// Whether the app's site has a front page, and a copy of `directories` beside it. Also gives the copy's
/// newest version.
pub fn app(app_address: &str, directories: &Directories) -> Result<(Expiry, u32)> {
    let (front, expiry) = browse(&format!("{app_address}/"), None, None)?;
    let front = front.status();
    ensure!(front.is_success() || front.is_redirection(), "{front}");
    let ask = |version: u32| {
        let path = format!("directories/{version}.directory");
        let answer = browse(&format!("{app_address}/{path}"), None, None);
        answer.map(|it| it.0).context(path)
    };
    let is_ours = |file: Bytes, version| {
        let ours = directories.version(version).map(|it| it.id());
        SignedDirectory::parse(file).is_ok_and(|it| Some(it.id()) == ours)
    };
    let path = "directories/1.directory";
    let first = body(ask(1)?).context(path)?;
    ensure!(is_ours(first, 1), "its {path} is not this federation's");
    let has = |version| Ok(body(ask(version)?).is_ok_and(|it| is_ours(it, version)));
    Ok((expiry, newest_held(directories.latest().version, has)?))
}

/// By halving, since a federation may have thousands of versions. Version 1 is known to be held.
fn newest_held(latest: u32, has: impl Fn(u32) -> Result<bool>) -> Result<u32> {
    let (mut held, mut at_most, mut next) = (1, latest, latest);
    while held < at_most {
        match has(next)? {
            true => held = next,
            false => at_most = next - 1,
        }
        next = held + (at_most - held).div_ceil(2);
    }
    Ok(held)
}

/// As a browser names the site.
fn origin(address: &str) -> Result<String> {
    let url: Uri = address.to_ascii_lowercase().parse()?;
    let scheme = url.scheme_str().context("it has no scheme")?;
    let authority = url.authority().context("it has no host")?.as_str();
    let usual_port = if scheme == "http" { ":80" } else { ":443" };
    let authority = authority.strip_suffix(usual_port).unwrap_or(authority);
    Ok(format!("{scheme}://{authority}"))
}

/// Browsers refuse two such headers, as when a web server adds its own to the relay's.
fn allows(headers: &HeaderMap, origin: &str) -> bool {
    let allowed = Vec::from_iter(headers.get_all(ACCESS_CONTROL_ALLOW_ORIGIN));
    matches!(allowed[..], [only] if only == "*" || only == origin)
}

/// Blocks for up to [`TIMEOUT`].
fn browse(url: &str, via: Option<&str>, origin: Option<&str>) -> Result<(Response<Bytes>, Expiry)> {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build()?;
    let answer =
        runtime.block_on(async { tokio::time::timeout(TIMEOUT, fetch(url, via, origin)).await });
    // A lookup of the name may still hang.
    runtime.shutdown_background();
    answer.ok().context("it does not answer in time")?
}

async fn fetch(
    url: &str,
    via: Option<&str>,
    origin: Option<&str>,
) -> Result<(Response<Bytes>, Expiry)> {
    let url: Uri = url.parse()?;
    let authority = url.authority().context("it has no host")?;
    let host = authority.host().trim_matches(['[', ']']);
    let is_plain = url.scheme_str() == Some("http");
    let port = (authority.port_u16()).unwrap_or(if is_plain { 80 } else { 443 });
    let own = format!("{}:{port}", authority.host());
    let socket = dial::tcp_afresh(via.unwrap_or(&own), TIMEOUT).await?;
    if is_plain {
        return Ok((
            get(socket, authority.as_str(), url.path(), origin).await?,
            None,
        ));
    }
    let stream = web_connector().connect(host.to_owned().try_into()?, socket);
    let stream = stream.await?;
    let own = (stream.get_ref().1.peer_certificates()).and_then(|chain| chain.first());
    let parsed = own.and_then(|it| parse_x509_certificate(it).ok());
    let expiry = parsed.map(|(_, it)| it.validity().not_after.timestamp());
    let answer = get(stream, authority.as_str(), url.path(), origin).await?;
    Ok((answer, expiry))
}

/// Trusts Mozilla's authorities, as browsers do, and the machine's.
pub fn web_connector() -> TlsConnector {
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
    origin: Option<&str>,
) -> Result<Response<Bytes>> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    let mut request = Request::get(path).header("host", host);
    if let Some(origin) = origin {
        request = request.header(ORIGIN, origin);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_version_of_a_copy_is_found() {
        for latest in 1..20 {
            for held in 1..=latest {
                assert_eq!(newest_held(latest, |it| Ok(it <= held)).unwrap(), held);
            }
        }
    }

    #[test]
    fn the_app_needs_exactly_one_header_that_allows_it() {
        let app = origin("https://App.example.org:443/lantern").unwrap();
        let passes = |values: &[&str]| {
            let header = |it: &&str| (ACCESS_CONTROL_ALLOW_ORIGIN, it.parse().unwrap());
            allows(&values.iter().map(header).collect(), &app)
        };
        assert!(passes(&["*"]) && passes(&["https://app.example.org"]));
        assert!(!passes(&[]) && !passes(&["*", "*"]) && !passes(&["https://example.org"]));
    }
}
