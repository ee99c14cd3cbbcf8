//! The routes for following desks.

use axum::extract::Path;
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use lantern_protocol::OrganizerId;
use serde::{Deserialize, Serialize};

use crate::{Agent, AlertId, Error, Result, Rule};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Follow {
    pub invitation: String,
    /// With none, a desk that she follows keeps its rule, and a new one gets the default.
    pub rule: Option<Rule>,
    /// A desk that she follows keeps its rule all the same.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_rule: bool,
}

type Version = Path<(OrganizerId, String)>;

pub(super) fn routes() -> Router<Agent> {
    Router::new()
        .route("/following", get(following).post(follow))
        .route("/following/{desk}", put(change).delete(unfollow))
        .route("/following/{desk}/alerts/{id}/approve", post(approve))
        .route("/following/{desk}/alerts/{id}/drop", post(drop_waiting))
}

async fn following(agent: Agent) -> impl IntoResponse {
    agent.following().await.map(Json)
}

async fn follow(agent: Agent, Json(given): Json<Follow>) -> impl IntoResponse {
    let followed = match given.rule {
        Some(rule) if !given.keeps_rule => agent.follow(given.invitation, rule).await,
        rule => {
            agent
                .follow_or_renew(given.invitation, rule.unwrap_or_default())
                .await
        }
    };
    followed.map(Json)
}

async fn change(
    agent: Agent,
    Path(desk): Path<OrganizerId>,
    Json(rule): Json<Rule>,
) -> impl IntoResponse {
    agent.change_rule(desk, rule).await.map(Json)
}

async fn unfollow(agent: Agent, Path(desk): Path<OrganizerId>) -> impl IntoResponse {
    agent.unfollow(desk).await.map(Json)
}

async fn approve(agent: Agent, Path((desk, id)): Version) -> impl IntoResponse {
    agent.approve(desk, alert_id(&id)?).await.map(Json)
}

async fn drop_waiting(agent: Agent, Path((desk, id)): Version) -> impl IntoResponse {
    agent.drop_waiting(desk, alert_id(&id)?).await.map(Json)
}

fn alert_id(text: &str) -> Result<AlertId> {
    let invalid = |_| {
        Error::Invalid(format!(
            "{text:?} is no alert's id, which has 16 hex digits"
        ))
    };
    text.parse().map_err(invalid)
}
