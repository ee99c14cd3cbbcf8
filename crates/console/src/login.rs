//! The login: the agent's passphrase, or a named login's, buys a session.
//!
//! A session has two secrets, and every request needs both. Scripts cannot read the cookie, but a
//! browser sends it to every port of this machine. The token, which the page keeps and sends in a
//! header, is private to this port and cannot be attached by another site.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::{DefaultBodyLimit, Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use lantern_agent::http::{Caller, Credentials, Problem, Starter, Tries};
use lantern_agent::{Agent, Error, Lock, Login};
use lantern_protocol::fresh;
use parking_lot::Mutex;
use rand::RngExt;
use serde_json::json;
use subtle::ConstantTimeEq;

mod account;

const TOKEN_HEADER: &str = "x-lantern-session";
/// By the wall clock, which unlike the monotonic one runs on while a laptop sleeps.
const SESSION_LIFE: Duration = Duration::from_secs(12 * 3600);
/// Of one person. A further login ends her oldest session, and nobody else's.
const MAX_SESSIONS: usize = 16;
/// Far more than a new passphrase can need, since releases up to 0.3 took one of any length.
const MAX_LOGIN_BYTES: usize = 128 << 10;

struct Gate {
    agent: Agent,
    /// Distinct for each agent, because agents on one machine share a cookie jar.
    cookie_name: String,
    sessions: Mutex<Sessions>,
    guesses: Guesses,
}

/// The tries of other accounts on this machine, and those of the agent's own.
#[derive(Default)]
struct Guesses([Mutex<Tries>; 2]);

#[derive(Default)]
struct Sessions(VecDeque<Session>);

#[derive(Clone)]
struct Session {
    cookie: String,
    token: String,
    ends: SystemTime,
    login: Login,
    /// Requests that are under way lose their right with it.
    _held: Arc<()>,
}

/// Puts `api` behind a login, and adds `/login`, `/logout` and `/session`.
pub fn guard(agent: Agent, api: Router) -> Router {
    let gate = Arc::new(Gate {
        agent,
        cookie_name: format!("lantern-{:08x}", fresh::rng().random::<u32>()),
        sessions: Mutex::default(),
        guesses: Guesses::default(),
    });
    let login = post(login).layer(DefaultBodyLimit::max(MAX_LOGIN_BYTES));
    api.route("/logout", post(logout).with_state(gate.clone()))
        .route("/session", get(session))
        .layer(middleware::from_fn_with_state(gate.clone(), admit))
        .route("/login", login.with_state(gate))
}

/// `/unlock`, for an agent that is waiting.
pub fn locked(starter: Starter) -> Router {
    let unlock = post(unlock).layer(DefaultBodyLimit::max(MAX_LOGIN_BYTES));
    Router::new().route("/unlock", unlock.with_state((starter, Arc::default())))
}

async fn unlock(
    State((starter, guesses)): State<(Starter, Arc<Guesses>)>,
    Extension(caller): Extension<Caller>,
    Json(given): Json<Credentials>,
) -> Result<impl IntoResponse, Error> {
    guesses.take(caller).await?;
    starter.unlock(given).await.map(|()| Json(json!({})))
}

async fn login(
    gate: State<Arc<Gate>>,
    headers: HeaderMap,
    Extension(caller): Extension<Caller>,
    given: Json<Credentials>,
) -> Result<Response, Error> {
    let tries = gate.guesses.take(caller).await?;
    let lock = Lock::passphrase(&given.passphrase);
    let login = gate.agent.log_in(given.name.as_deref(), lock).await;
    // A conflict is told only to someone whose passphrase was right.
    if matches!(login, Ok(_) | Err(Error::Conflict(_))) {
        tries.lock().succeed(given.name.is_none());
    }
    let login = login?;
    let Session { cookie, token, .. } = gate.sessions.lock().open(
        login,
        cookie(&headers, &gate.cookie_name),
        SystemTime::now(),
    );
    let name = &gate.cookie_name;
    let cookie = format!("{name}={cookie}; Path=/console; HttpOnly; SameSite=Strict");
    let answer = Json(json!({ "token": token }));
    Ok(([(header::SET_COOKIE, cookie)], answer).into_response())
}

/// Ends all her sessions, so that it also shuts out a browser that was left open elsewhere.
async fn logout(gate: State<Arc<Gate>>, login: Extension<Login>) -> impl IntoResponse {
    (gate.sessions.lock().0).retain(|it| it.login.name() != login.name());
    Json(json!({}))
}

async fn session(login: Extension<Login>) -> impl IntoResponse {
    Json(json!({ "name": login.name() }))
}

async fn admit(gate: State<Arc<Gate>>, mut request: Request, next: Next) -> Response {
    let find = |(cookie, token)| gate.sessions.lock().find(cookie, token, SystemTime::now());
    let login = secrets(request.headers(), &gate.cookie_name).and_then(find);
    let Some(login) = login.filter(|it| gate.agent.is_current(it)) else {
        return Problem::new(StatusCode::UNAUTHORIZED, "log in first".into()).into_response();
    };
    request.extensions().get().map(Caller::vouch);
    request.extensions_mut().insert(login);
    next.run(request).await
}

/// The cookie and the token.
fn secrets<'a>(headers: &'a HeaderMap, name: &str) -> Option<(&'a [u8], &'a [u8])> {
    cookie(headers, name).zip(headers.get(TOKEN_HEADER).map(|it| it.as_bytes()))
}

fn cookie<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a [u8]> {
    let cookies = headers.get(header::COOKIE)?.as_bytes();
    let mut cookies = cookies.split(|byte| *byte == b';').map(<[u8]>::trim_ascii);
    cookies.find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="))
}

impl Guesses {
    /// Counts a try, and gives the count that it is in.
    async fn take(&self, caller: Caller) -> Result<&Mutex<Tries>, Error> {
        // A program of the agent's own account has no need to guess, since it can read the token.
        let tries = &self.0[usize::from(account::is_ours(caller).await)];
        tries.lock().take(SystemTime::now()).map(|()| tries)
    }
}

impl Sessions {
    /// A browser's tabs share one cookie, so one that a session is using stays.
    fn open(&mut self, login: Login, sent: Option<&[u8]>, now: SystemTime) -> Session {
        let secret = || hex::encode(fresh::rng().random::<[u8; 32]>());
        let is_sent = |it: &&String| sent.is_some_and(|sent| sent.ct_eq(it.as_bytes()).into());
        let in_use = self.0.iter().map(|it| &it.cookie).find(is_sent);
        let (held, ends) = (Arc::new(()), now + SESSION_LIFE);
        let session = Session {
            cookie: in_use.cloned().unwrap_or_else(secret),
            token: secret(),
            ends,
            login: login.during(&held, ends),
            _held: held,
        };
        let mut hers = 0;
        self.0.retain(|it| {
            let is_hers = it.login.name() == session.login.name();
            hers += usize::from(is_hers);
            now < it.ends && (!is_hers || hers < MAX_SESSIONS)
        });
        self.0.push_front(session.clone());
        session
    }

    fn find(&self, cookie: &[u8], token: &[u8], now: SystemTime) -> Option<Login> {
        let mut live = self.0.iter().filter(|it| now < it.ends);
        let session = live.find(|it| {
            (cookie.ct_eq(it.cookie.as_bytes()) & token.ct_eq(it.token.as_bytes())).into()
        });
        session.map(|it| it.login.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    #[test]
    fn a_session_needs_both_its_secrets_and_ends() {
        let mut sessions = Sessions::default();
        let (first, second) = (
            sessions.open(Login::default(), None, at(0)),
            sessions.open(Login::default(), None, at(0)),
        );
        let (cookie, token) = (first.cookie.as_bytes(), first.token.as_bytes());
        assert!(sessions.find(cookie, token, at(1)).is_some());
        assert!(
            sessions
                .find(cookie, second.token.as_bytes(), at(1))
                .is_none()
        );
        assert!(sessions.find(cookie, token, at(0) + SESSION_LIFE).is_none());
        (1..MAX_SESSIONS).for_each(|_| drop(sessions.open(Login::default(), None, at(0))));
        assert!(sessions.find(cookie, token, at(1)).is_none());
    }
}
