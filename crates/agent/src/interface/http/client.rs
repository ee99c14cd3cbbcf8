//! A blocking client of the agent that runs in a folder, or of any for which it has a script's token.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::http::{Method, Request, header};

use super::token::ENDPOINT_BYTES;
use super::{ENDPOINT_FILE, Endpoint, Problem, RELEASE};

/// Long enough to copy the largest store.
const TIMEOUT: Duration = Duration::from_secs(600);

pub struct Client {
    http: ureq::Agent,
    endpoint: Endpoint,
    /// The agent writes each new token over the old one there. A script has none.
    announcement: Option<File>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("no agent is running in {0}; start it with `lantern org run`")]
    NotRunning(PathBuf),
    #[error("{}", crate::Error::AnothersFile(.0.into()))]
    AnothersFile(PathBuf),
    #[error(
        "nothing was done: the running agent is release {0}, and this program is {RELEASE}; restart the agent with this program, or use the agent's own"
    )]
    OtherRelease(String),
    #[error("{}", .0.error)]
    Problem(Problem),
    #[error("the agent did not answer: {0}")]
    Transport(#[from] ureq::Error),
    #[error("the agent's answer makes no sense: {0}")]
    Malformed(#[from] serde_json::Error),
}

impl Client {
    pub fn open(dir: &Path) -> Result<Self, ClientError> {
        Self::with_timeout(dir, TIMEOUT)
    }

    pub fn with_timeout(dir: &Path, timeout: Duration) -> Result<Self, ClientError> {
        let held = |file: &File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        let path = dir.join(ENDPOINT_FILE);
        let file = match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return Err(ClientError::AnothersFile(path));
            }
            file => file.ok().filter(held),
        };
        let announcement = file.ok_or(ClientError::NotRunning(dir.into()))?;
        Ok(Self {
            endpoint: serde_json::from_reader(&announcement)?,
            announcement: Some(announcement),
            http: http(timeout),
        })
    }

    /// A script cannot read the agent's folder, so it takes the agent to be of this release.
    pub fn of_script(url: &str, token: &str) -> Self {
        Self {
            http: http(TIMEOUT),
            endpoint: Endpoint {
                url: url.trim_end_matches('/').into(),
                token: token.trim().into(),
                release: RELEASE.into(),
            },
            announcement: None,
        }
    }

    pub fn is_script(&self) -> bool {
        self.announcement.is_none()
    }

    /// `path` is relative to `/v1/`.
    pub fn get<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T, ClientError> {
        let query = serde_urlencoded::to_string(query).expect("a query is a flat record");
        parse(self.download(&format!("{path}?{query}"))?)
    }

    pub fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        parse(self.request(Method::POST, path, serde_json::to_vec(body)?)?)
    }

    pub fn put<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        parse(self.request(Method::PUT, path, serde_json::to_vec(body)?)?)
    }

    pub fn delete<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        parse(self.request(Method::DELETE, path, serde_json::to_vec(body)?)?)
    }

    /// Posts a file as it is.
    pub fn upload<T: DeserializeOwned>(&self, path: &str, file: Vec<u8>) -> Result<T, ClientError> {
        parse(self.request(Method::POST, path, file)?)
    }

    pub fn download(&self, path: &str) -> Result<impl Read + use<>, ClientError> {
        self.request(Method::GET, path, Vec::new())
    }

    /// For a file that a request makes.
    pub fn make_file<B: Serialize>(
        &self,
        path: &str,
        body: &B,
    ) -> Result<impl Read + use<B>, ClientError> {
        self.request(Method::POST, path, serde_json::to_vec(body)?)
    }

    fn request(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<impl Read + use<>, ClientError> {
        // Another release could act, and then give an answer that reads as a failure.
        if self.endpoint.release != RELEASE {
            return Err(ClientError::OtherRelease(self.endpoint.release.clone()));
        }
        // The token changes when a deputy is removed. Whoever can read the new one goes on with it.
        let cut_short = crate::Error::LoggedOut.to_string();
        // A backup that is noted twice counts once.
        let is_harmless = method == Method::GET || path.starts_with("backup/");
        let may_repeat = |it: &Problem| is_harmless || it.error != cut_short;
        loop {
            let token = self.token();
            match self.send(&method, path, &body, &token) {
                Err(ClientError::Problem(it))
                    if it.status == 401 && may_repeat(&it) && self.token() != token => {}
                outcome => return outcome,
            }
        }
    }

    /// Never that of a later run on another port, since any program may have taken the old one.
    fn token(&self) -> String {
        let mut bytes = [0; ENDPOINT_BYTES];
        let read = (self.announcement.as_ref()).and_then(|it| it.read_exact_at(&mut bytes, 0).ok());
        let now = read.and_then(|()| serde_json::from_slice::<Endpoint>(&bytes).ok());
        (now.filter(|it| it.url == self.endpoint.url))
            .map_or_else(|| self.endpoint.token.clone(), |it| it.token)
    }

    fn send(
        &self,
        method: &Method,
        path: &str,
        body: &[u8],
        token: &str,
    ) -> Result<impl Read + use<>, ClientError> {
        let request = Request::builder()
            .method(method)
            .uri(format!("{}/v1/{path}", self.endpoint.url))
            .header(header::AUTHORIZATION, format!("Bearer {token}"))
            .header(header::CONTENT_TYPE, "application/json");
        let response = self
            .http
            .run(request.body(body).map_err(ureq::Error::from)?)?;
        let (succeeded, body) = (
            response.status().is_success(),
            response.into_body().into_reader(),
        );
        match succeeded {
            true => Ok(body),
            false => Err(ClientError::Problem(parse(body)?)),
        }
    }
}

fn http(timeout: Duration) -> ureq::Agent {
    let config = ureq::Agent::config_builder()
        .proxy(None)
        .http_status_as_error(false)
        .timeout_global(Some(timeout));
    config.build().into()
}

fn parse<T: DeserializeOwned>(body: impl Read) -> Result<T, ClientError> {
    Ok(serde_json::from_reader(std::io::BufReader::new(body))?)
}
