//! Empty Web Pushes (RFC 8030), signed as VAPID asks (RFC 8292). With no body there is nothing to encrypt.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING as ES256, EcdsaKeyPair, KeyPair};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{HeaderValue, RETRY_AFTER};
use hyper::{Request, Response, Uri};
use hyper_util::rt::TokioIo;
use lantern_link::dial;
use parking_lot::Mutex;
use serde_json::json;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use url::{Host, Position, Url};

use super::schedule::Outcome;

const MAX_ENDPOINT_BYTES: usize = 1024;
const MAX_ANSWER_BYTES: usize = 16 << 10;
const TIMEOUT: Duration = Duration::from_secs(10);
/// A router may forget a connection without a word.
const LONGEST_IDLE: Duration = Duration::from_secs(30);
/// Against a mistake in a `Retry-After`.
const LONGEST_WAIT_S: u64 = 86_400;
const TOKEN_LIFE_S: u64 = 12 * 3600;
const TOKEN_USE_S: u64 = 3600;

/// A push service as the administrator lists it: a scheme, a host and a port.
pub fn parse_service(text: &str) -> Result<Url> {
    let url = Url::parse(text).context("write it like https://push.example.org")?;
    let is_local = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        _ => false,
    };
    ensure!(
        url.scheme() == "https" || url.scheme() == "http" && is_local,
        "it must start with https://, unless it is a loopback address such as http://127.0.0.1:8080"
    );
    ensure!(
        url.as_str() == format!("{}/", url.origin().ascii_serialization()) && !text.contains('*'),
        "give one host and perhaps a port, with no path, user or wildcard"
    );
    Ok(url)
}

/// In its normal form, so that what is checked is what is stored and posted to.
pub fn parse_endpoint(text: &str) -> Result<Url> {
    let url = Url::parse(text).context("the endpoint is not a URL")?;
    ensure!(
        url.as_str().len() <= MAX_ENDPOINT_BYTES,
        "the endpoint is longer than {MAX_ENDPOINT_BYTES} bytes"
    );
    ensure!(
        matches!(url.scheme(), "https" | "http")
            && url.username().is_empty()
            && url.password().is_none()
            && url.fragment().is_none()
            && url.as_str().parse::<Uri>().is_ok(),
        "the endpoint must be a web address with no user, password or fragment"
    );
    Ok(url)
}

pub struct Signer {
    key: EcdsaKeyPair,
    contact: String,
}

impl Signer {
    pub fn new_key() -> Result<Vec<u8>> {
        let key = EcdsaKeyPair::generate(&ES256)?.to_pkcs8v1()?;
        Ok(key.as_ref().to_vec())
    }

    pub fn new(pkcs8: &[u8], contact: String) -> Result<Self> {
        let key = EcdsaKeyPair::from_pkcs8(&ES256, pkcs8).context("its key is damaged")?;
        Ok(Self { key, contact })
    }

    pub fn public_key(&self) -> String {
        BASE64.encode(self.key.public_key())
    }

    fn authorization(&self, audience: &str, now_s: u64) -> Result<HeaderValue> {
        let claims = json!({"aud": audience, "exp": now_s + TOKEN_LIFE_S, "sub": self.contact});
        let head = BASE64.encode(r#"{"typ":"JWT","alg":"ES256"}"#);
        let signed = format!("{head}.{}", BASE64.encode(claims.to_string()));
        let signature = BASE64.encode(self.key.sign(&SystemRandom::new(), signed.as_bytes())?);
        Ok(format!("vapid t={signed}.{signature}, k={}", self.public_key()).try_into()?)
    }
}

type Connection = SendRequest<Empty<Bytes>>;

/// It connects only to the address that the administrator listed. A stranger chooses just the path.
pub struct Service {
    url: Url,
    pub origin: String,
    signer: Arc<Signer>,
    tls: TlsConnector,
    token: Mutex<Option<(u64, HeaderValue)>>,
    idle: Mutex<Vec<(Instant, Connection)>>,
}

impl Service {
    pub fn new(url: Url, signer: Arc<Signer>, tls: TlsConnector) -> Self {
        Self {
            origin: url.origin().ascii_serialization(),
            url,
            signer,
            tls,
            token: Mutex::default(),
            idle: Mutex::default(),
        }
    }

    /// The path and query, if the endpoint is this service's.
    pub fn path_of<'a>(&self, endpoint: &'a str) -> Option<&'a str> {
        (endpoint.strip_prefix(&self.origin)).filter(|it| it.starts_with('/'))
    }

    /// It has no `Topic`, since Google's service lets only one such push through in three minutes.
    pub async fn push(&self, endpoint: &str, period_s: u32) -> Result<Response<()>> {
        let path = self.path_of(endpoint).context("it is another service's")?;
        let request = Request::post(path)
            .header("host", &self.url[Position::BeforeHost..Position::AfterPort])
            .header("authorization", self.token()?)
            .header("content-length", 0)
            .header("ttl", period_s)
            .header("urgency", "high")
            .body(Empty::new())?;
        let answer = tokio::time::timeout(TIMEOUT, async {
            // The service may have just closed it.
            if let Some(connection) = self.reuse()
                && let Ok(answer) = self.exchange(connection, request.clone()).await
            {
                return Ok(answer);
            }
            self.exchange(self.connect().await?, request).await
        });
        answer.await.ok().context("it does not answer in time")?
    }

    fn token(&self) -> Result<HeaderValue> {
        let now_s = UNIX_EPOCH.elapsed()?.as_secs();
        let mut held = self.token.lock();
        match &*held {
            Some((made_s, token)) if now_s.abs_diff(*made_s) < TOKEN_USE_S => Ok(token.clone()),
            _ => {
                let token = self.signer.authorization(&self.origin, now_s)?;
                Ok(held.insert((now_s, token)).1.clone())
            }
        }
    }

    fn reuse(&self) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let stale = idle.partition_point(|it| it.0.elapsed() > LONGEST_IDLE);
        idle.drain(..stale);
        idle.pop().map(|it| it.1)
    }

    async fn connect(&self) -> Result<Connection> {
        let host = self.url.host_str().context("it has no host")?;
        let port = (self.url.port_or_known_default()).context("it has no port")?;
        let socket = dial::tcp(&format!("{host}:{port}"), None, TIMEOUT).await?;
        let host = host.trim_matches(['[', ']']);
        match self.url.scheme() {
            "http" => speak_http(socket).await,
            _ => {
                speak_http(
                    self.tls
                        .connect(host.to_owned().try_into()?, socket)
                        .await?,
                )
                .await
            }
        }
    }

    async fn exchange(
        &self,
        mut connection: Connection,
        request: Request<Empty<Bytes>>,
    ) -> Result<Response<()>> {
        connection.ready().await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
        if Limited::new(body, MAX_ANSWER_BYTES).collect().await.is_ok() {
            self.idle.lock().push((Instant::now(), connection));
        }
        Ok(Response::from_parts(head, ()))
    }
}

async fn speak_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Connection> {
    let (sender, connection) = handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// A redirect is a failure like any other.
pub fn outcome(answer: &Response<()>, now: SystemTime) -> Outcome {
    let wait = answer.headers().get(RETRY_AFTER).and_then(|value| {
        let text = value.to_str().ok()?;
        let until = || {
            httpdate::parse_http_date(text)
                .ok()?
                .duration_since(now)
                .ok()
        };
        let wait = text.parse().ok().map(Duration::from_secs).or_else(until)?;
        Some(wait.min(Duration::from_secs(LONGEST_WAIT_S)))
    });
    match (answer.status().as_u16(), wait) {
        (200..300, _) => Outcome::Taken,
        (404 | 410, _) => Outcome::Ended,
        (503, Some(wait)) => Outcome::ServiceWait(wait),
        (_, Some(wait)) => Outcome::Wait(wait),
        (_, None) => Outcome::Failed,
    }
}
