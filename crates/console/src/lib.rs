//! The organizer's web console, and spreadsheet import.
//!
//! The console is a static page in `web/`. It calls the agent's own HTTP routes, which are mounted
//! a second time under `/console`, behind a login where `/v1` has a token.

pub mod import;
mod login;
mod pages;
mod qr;

use axum::middleware;
use axum::routing::{get, post};
use axum::{Json, Router};
use lantern_agent::Agent;
use lantern_agent::http::{self, Server, Starter};

/// What to pass to [`Server::serve`]: the console, and import for holders of the token.
pub fn router(agent: &Agent, server: &Server) -> Router {
    let imports = import::routes(agent.clone());
    let api = http::routes(agent.clone())
        .merge(imports.clone())
        .route("/qr", post(qr::draw))
        .route("/draft-key", get(draft_key).with_state(agent.clone()));
    let console = pages::routes()
        .nest("/console", login::guard(agent.clone(), api))
        .layer(middleware::from_fn(pages::confine));
    console.nest("/v1", server.behind_token(agent, imports))
}

/// What to pass to [`Server::wait_for_passphrase`]: the same page, whose login then unlocks the agent.
pub fn locked_router(starter: Starter) -> Router {
    pages::routes()
        .nest("/console", login::locked(starter))
        .layer(middleware::from_fn(pages::confine))
}

/// The page seals unsent drafts with this before the browser stores them. Each login has her own.
async fn draft_key(agent: Agent) -> Result<Json<[u8; 32]>, lantern_agent::Error> {
    agent.console_key().await.map(Json)
}
