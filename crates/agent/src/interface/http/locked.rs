//! What an agent serves while it waits for its passphrase, as a service does after a reboot.

use std::io;
use std::path::{Path, PathBuf};

use axum::extract::State;
use axum::routing::post;
use axum::{Json, Router};
use lantern_process::door;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::{Agent, Error, Lock, Options};

#[derive(Clone)]
struct Starter {
    dir: PathBuf,
    options: Options,
    started: mpsc::Sender<Agent>,
    /// Cancelled once this server takes no more connections.
    closed: CancellationToken,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unlock {
    passphrase: String,
}

/// Serves on `listener` until a request that passes `guard` has started the agent in `dir`.
pub async fn wait(
    listener: &TcpListener,
    guard: impl FnOnce(Router) -> Router,
    dir: &Path,
    options: Options,
) -> io::Result<Agent> {
    let (started, mut agent) = mpsc::channel(1);
    let closed = CancellationToken::new();
    let _closes = closed.clone().drop_guard();
    let starter = Starter {
        dir: dir.into(),
        options,
        started,
        closed,
    };
    let api = Router::new().route("/unlock", post(unlock).with_state(starter));
    let api = guard(api.fallback(async || Error::Locked));
    let page = async || {
        let text = "Lantern is waiting for its passphrase, and sends nothing until it has it.\n\n\
                    Run `lantern org unlock` in a terminal, and then load this page again.\n";
        (axum::http::StatusCode::SERVICE_UNAVAILABLE, text)
    };
    tokio::select! {
        never = door::serve(listener, Router::new().nest("/v1", api).fallback(page)) => match never {},
        agent = agent.recv() => agent.ok_or(io::ErrorKind::BrokenPipe.into()),
    }
}

async fn unlock(starter: State<Starter>, given: Json<Unlock>) -> Result<Json<Value>, Error> {
    let lock = Lock::passphrase(&given.passphrase);
    let agent = Agent::start(&starter.dir, &lock, starter.options.clone()).await?;
    starter.started.send(agent).await.or(Err(Error::Stopped))?;
    // Or the caller's next request could still be told that the agent is locked.
    starter.closed.cancelled().await;
    Ok(Json(json!({})))
}
