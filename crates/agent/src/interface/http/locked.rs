//! What an agent serves while it waits for a passphrase, as a service does after a reboot.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router, middleware};
use lantern_process::door;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use super::problem;
use crate::interface::tries::Tries;
use crate::{Agent, Error, Lock, Options, Result};

/// Starts the agent that is waiting.
#[derive(Clone)]
pub struct Starter {
    dir: PathBuf,
    options: Options,
    /// Held during a try, since each takes 64 MiB.
    started: Arc<tokio::sync::Mutex<mpsc::Sender<Agent>>>,
    /// Cancelled once this server takes no more connections.
    closed: CancellationToken,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credentials {
    /// `None` for the owner.
    pub name: Option<String>,
    pub passphrase: String,
}

impl Starter {
    /// The caller must limit guesses. A start goes on if she hangs up.
    pub async fn unlock(&self, given: Credentials) -> Result<()> {
        let it = self.clone();
        let start = tokio::spawn(async move {
            let started = it.started.lock().await;
            if it.closed.is_cancelled() {
                return Err(is_unlocked());
            }
            let (name, lock) = (given.name.as_deref(), Lock::passphrase(&given.passphrase));
            let agent = Agent::start_as(&it.dir, name, lock, it.options).await?;
            started.send(agent).await.or(Err(Error::Stopped))?;
            // Or the caller's next request could still be told that the agent is locked.
            it.closed.cancelled().await;
            Ok(())
        });
        start.await.or(Err(Error::Stopped))?
    }
}

/// Serves on `listener` until a request that passes `guard`, or one to `extra`, has started the agent.
pub async fn wait(
    listener: &TcpListener,
    guard: impl FnOnce(Router) -> Router,
    (dir, options): (&Path, Options),
    extra: impl FnOnce(Starter) -> Router,
) -> io::Result<Agent> {
    let (started, mut agent) = mpsc::channel(1);
    let closed = CancellationToken::new();
    let _closes = closed.clone().drop_guard();
    let starter = Starter {
        dir: dir.into(),
        options,
        started: Arc::new(started.into()),
        closed,
    };
    let unlock = post(unlock).with_state((starter.clone(), Arc::default()));
    let api = (Router::new().route("/unlock", unlock))
        .fallback(async || Error::Locked)
        .layer(middleware::map_response(problem::finish));
    let routes = extra(starter).nest("/v1", guard(api));
    tokio::select! {
        never = door::serve(listener, routes.fallback(async || Error::Locked)) => match never {},
        agent = agent.recv() => agent.ok_or(io::ErrorKind::BrokenPipe.into()),
    }
}

async fn unlock(
    State((starter, tries)): State<(Starter, Arc<Mutex<Tries>>)>,
    Json(given): Json<Credentials>,
) -> Result<Json<Value>> {
    tries.lock().take(SystemTime::now())?;
    starter.unlock(given).await.map(|()| Json(json!({})))
}

/// The same route once the agent runs, by which the owner takes the token over from a deputy.
pub fn unlocked(agent: Agent) -> Router {
    let take_over = async |State(agent): State<Agent>, Json(given): Json<Credentials>| {
        given.name.map_or(Ok(()), |_| Err(is_unlocked()))?;
        let lock = Lock::passphrase(&given.passphrase);
        agent.unlock_as_owner(lock).await.map(|()| Json(json!({})))
    };
    (Router::new().route("/unlock", post(take_over).with_state(agent)))
        .route_layer(middleware::map_response(problem::finish))
}

fn is_unlocked() -> Error {
    Error::Conflict("the agent is unlocked already".into())
}
