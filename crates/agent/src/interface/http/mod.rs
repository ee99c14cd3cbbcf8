//! The agent's local HTTP interface, which docs/agent-api.md describes.

mod bodies;
mod client;
mod downloads;
mod locked;
mod problem;
mod routes;

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use lantern_process::door;
use lantern_protocol::{files, fresh};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::net::TcpListener;

use crate::{Agent, Options};
pub use bodies::MAX_BODY_BYTES;
pub use client::{Client, ClientError};
pub use door::Caller;
pub use problem::Problem;
pub use routes::{CutOffs, Erasure, Invitations, OptOuts, routes};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
const ENDPOINT_FILE: &str = "endpoint.json";
/// The file is padded to one length, so that it can be overwritten in place on a full disk.
const ENDPOINT_BYTES: usize = 256;

/// How to reach a running agent. Whoever can read it from the agent's folder acts as the organizer.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub token: String,
    /// The release that the agent runs. Up to 0.3.0 it did not say.
    pub release: Option<String>,
}

pub struct Server {
    listener: TcpListener,
    endpoint: Endpoint,
    /// Locked while the server lives, so that clients never send the token to a port that another
    /// program has since taken.
    _announcement: File,
}

impl Server {
    /// Listens, and announces a fresh token in the agent's folder.
    pub async fn bind(dir: &Path, address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let mut local = listener.local_addr()?;
        match local.ip() {
            ip if ip == Ipv4Addr::UNSPECIFIED => local.set_ip(Ipv4Addr::LOCALHOST.into()),
            ip if ip == Ipv6Addr::UNSPECIFIED => local.set_ip(Ipv6Addr::LOCALHOST.into()),
            _ => {}
        }
        let endpoint = Endpoint {
            url: format!("http://{local}"),
            token: hex::encode(fresh::rng().random::<[u8; 32]>()),
            release: Some(RELEASE.into()),
        };
        let path = dir.join(ENDPOINT_FILE);
        let text = format!("{:ENDPOINT_BYTES$}", serde_json::to_string(&endpoint)?);
        files::replace(&path, text.as_bytes()).or_else(|error| {
            let mut earlier = OpenOptions::new().write(true).open(&path).or(Err(error))?;
            earlier.write_all(text.as_bytes())
        })?;
        // On NFS, an exclusive lock needs a file that is open for writing.
        let announcement = OpenOptions::new().write(true).open(path)?;
        announcement.lock()?;
        Ok(Self {
            listener,
            endpoint,
            _announcement: announcement,
        })
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// Lets only those who have the token reach `routes`.
    pub fn behind_token(&self, routes: Router) -> Router {
        let token: Arc<str> = self.endpoint.token.as_str().into();
        routes.layer(middleware::from_fn_with_state(token, authenticate))
    }

    /// Says so to every caller, until a holder of the token has started the agent in `dir`.
    pub async fn wait_for_passphrase(&self, dir: &Path, options: Options) -> io::Result<Agent> {
        locked::wait(&self.listener, |api| self.behind_token(api), dir, options).await
    }

    /// Serves `/v1` behind the token, and `extra`, which must guard itself, until it is dropped.
    pub async fn serve(self, agent: Agent, extra: Router) -> io::Result<()> {
        let api = self.behind_token(routes(agent));
        match door::serve(&self.listener, extra.nest("/v1", api)).await {}
    }
}

async fn authenticate(State(token): State<Arc<str>>, request: Request, next: Next) -> Response {
    let given = request.headers().get(header::AUTHORIZATION);
    let given = given.and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if given.is_some_and(|given| given.ct_eq(token.as_bytes()).into()) {
        request.extensions().get().map(Caller::vouch);
        return next.run(request).await;
    }
    let advice = format!("send `Authorization: Bearer TOKEN`, with the token in {ENDPOINT_FILE}");
    Problem::new(StatusCode::UNAUTHORIZED, advice).into_response()
}
