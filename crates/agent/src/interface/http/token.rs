//! The token: announcing it in the agent's folder, checking it and changing it.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use lantern_process::door::Caller;
use lantern_protocol::{files, fresh};
use parking_lot::Mutex;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::{Problem, scripts};
use crate::tokens::PREFIX;
use crate::{Agent, Error};

pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
pub const ENDPOINT_FILE: &str = "endpoint.json";
/// The file is padded to one length, so that it can be overwritten in place.
pub const ENDPOINT_BYTES: usize = 256;
/// A token ends only by changing.
const NO_END: Duration = Duration::from_secs(u32::MAX as u64);

/// How to reach a running agent. Whoever can read it from the agent's folder acts as the one who
/// unlocked it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Endpoint {
    pub url: String,
    pub token: String,
    /// The release that the agent runs.
    pub release: String,
}

/// Requests that are under way lose their right when the second part is dropped.
pub struct Token(Mutex<(Endpoint, Arc<()>)>);

impl Endpoint {
    fn new(url: String) -> Self {
        Self {
            url,
            token: hex::encode(fresh::rng().random::<[u8; 32]>()),
            release: RELEASE.into(),
        }
    }

    fn to_file(&self) -> Vec<u8> {
        let text = serde_json::to_string(self).expect("it is plain data");
        format!("{text:ENDPOINT_BYTES$}").into()
    }
}

impl Token {
    /// Also gives the announcement, which is locked for as long as it is open.
    pub fn announce(dir: &Path, url: String) -> io::Result<(Self, File)> {
        let (path, endpoint) = (dir.join(ENDPOINT_FILE), Endpoint::new(url));
        // On a full disk.
        files::replace(&path, &endpoint.to_file()).or_else(|error| {
            let mut earlier = OpenOptions::new().write(true).open(&path).or(Err(error))?;
            earlier.write_all(&endpoint.to_file())
        })?;
        // On NFS, an exclusive lock needs a file that is open for writing.
        let announcement = OpenOptions::new().write(true).open(path)?;
        announcement.lock()?;
        Ok((Self(Mutex::new((endpoint, Arc::default()))), announcement))
    }

    pub fn endpoint(&self) -> Endpoint {
        self.0.lock().0.clone()
    }

    pub fn renew(&self, announcement: &File) {
        let mut current = self.0.lock();
        *current = (Endpoint::new(current.0.url.clone()), Arc::default());
        if let Err(error) = announcement.write_all_at(&current.0.to_file(), 0) {
            tracing::error!(%error, "only the console can be used until the agent is restarted");
        }
    }

    fn check(&self, request: &Request) -> Result<Arc<()>, Problem> {
        let (endpoint, held) = &*self.0.lock();
        if bearer(request).is_some_and(|given| given.ct_eq(endpoint.token.as_bytes()).into()) {
            request.extensions().get().map(Caller::vouch);
            return Ok(held.clone());
        }
        let advice =
            format!("send `Authorization: Bearer TOKEN`, with the token in {ENDPOINT_FILE}");
        Err(Problem::new(StatusCode::UNAUTHORIZED, advice))
    }
}

fn bearer(request: &Request) -> Option<&[u8]> {
    let given = request.headers().get(header::AUTHORIZATION)?;
    let (scheme, token) = given.as_bytes().split_at_checked("Bearer ".len())?;
    (scheme.eq_ignore_ascii_case(b"Bearer ")).then(|| token.trim_ascii_start())
}

fn scripts_secret(request: &Request) -> Option<Vec<u8>> {
    let secret = bearer(request).filter(|it| it.starts_with(PREFIX.as_bytes()));
    secret.map(Vec::from)
}

/// For routes that act as nobody. Whatever looks like a script's secret gets `for_scripts`, unchecked: a
/// locked agent cannot read the hashes, and a 401 would tell a good script to give up.
pub async fn require(
    State((token, for_scripts)): State<(Arc<Token>, Error)>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    scripts_secret(&request).map_or(Ok(()), |_| Err(for_scripts))?;
    token.check(&request)?;
    Ok(next.run(request).await)
}

/// Gives the request the token's login.
pub async fn admit(
    State((token, agent)): State<(Arc<Token>, Agent)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if let Some(secret) = scripts_secret(&request) {
        let login = agent.scripts_login(&secret).await?;
        request.extensions().get().map(Caller::vouch);
        let sends = login.script.as_ref().is_some_and(|it| it.sends);
        scripts::check_route(sends, &request)?;
        request.extensions_mut().insert(login);
        return Ok(next.run(request).await);
    }
    // In this order, or a deputy's token could get the rights of the one that replaces it.
    let (login, held) = (agent.tokens_login(), token.check(&request)?);
    let advice = "the deputy who unlocked the agent is one no longer, so its owner must run `lantern org unlock`";
    let login = login.ok_or_else(|| Problem::new(StatusCode::UNAUTHORIZED, advice.into()))?;
    (request.extensions_mut()).insert(login.during(&held, SystemTime::now() + NO_END));
    drop(held);
    Ok(next.run(request).await)
}

#[test]
fn the_scheme_has_no_case() {
    for (given, is_taken) in [("bearer t", true), ("BEARER  t", true), ("Bearert", false)] {
        let request = Request::builder().header(header::AUTHORIZATION, given);
        let request = request.body(axum::body::Body::empty()).unwrap();
        assert_eq!(bearer(&request), is_taken.then_some(&b"t"[..]));
    }
}
