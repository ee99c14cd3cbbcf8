//! One route for each of [`Agent`]'s methods.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::middleware;
use axum::response::IntoResponse;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::problem::{self, Problem};
use super::{bodies, downloads};
use crate::outbox::submission::Submission;
use crate::roster::person::{check_batch, check_limit};
use crate::{
    Agent, AlertId, AlertsQuery, Answers, Decisions, Draft, Error, Grant, Lock, Login,
    NewPreferences, Others, PeopleQuery, Result, Shown, Upsert,
};

/// The worker answers between any two pieces of work, so one that takes longer is stuck.
const STATUS_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Invitations {
    pub ids: Vec<String>,
    #[serde(default)]
    pub renew: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CutOffs {
    pub ids: Vec<String>,
    pub others: Option<Others>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OptOuts {
    pub ids: Vec<String>,
    pub opted_out: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Erasure {
    Alerts(Vec<AlertId>),
    BeforeMs(u64),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewLogin {
    name: String,
    passphrase: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewDeputy {
    name: String,
    owner_passphrase: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewPassphrase {
    name: String,
    passphrase: String,
    new_passphrase: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewToken {
    name: String,
    may: Grant,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OldToken {
    name: String,
}

/// The agent, acting as the request's [`Login`] if it has one.
impl FromRequestParts<Agent> for Agent {
    type Rejection = Infallible;

    async fn from_request_parts(request: &mut Parts, agent: &Agent) -> Result<Self, Infallible> {
        Ok(agent.acting_as(request.extensions.remove::<Login>().unwrap_or_default()))
    }
}

/// The interface with no prefix and no authentication, for a caller that adds both. It may put a
/// [`Login`] among a request's extensions.
pub fn routes(agent: Agent) -> Router {
    Router::new()
        .route("/status", get(status))
        .route("/people", get(people).post(upsert).delete(remove))
        .route("/people/{id}", get(person))
        .route("/people/{id}/sharers", get(sharers))
        .route("/lookups", post(look_up))
        .route("/groups", get(groups))
        .route("/fields", get(fields))
        .route("/fields/{name}", get(values))
        .route("/invitations", post(invite).delete(withdraw))
        .route("/prints", post(print))
        .route("/prints/{print}", delete(take_back))
        .route("/cut-offs", post(cut_off))
        .route("/opt-outs", post(opt_out))
        .route(
            "/replies",
            get(replies).post(accept).delete(dismiss_replies),
        )
        .route("/previews", post(preview))
        .route("/alerts", get(alerts).post(send))
        .route("/alerts/batch", post(send_many))
        .route("/alerts/{id}", get(alert).put(edit))
        .route("/alerts/{id}/previews", post(preview_edit))
        .route("/alerts/{id}/cancel", post(cancel))
        .route("/alerts/{id}/release", post(release))
        .route("/alerts/{id}/renew", post(renew))
        .route("/backup", get(downloads::backup))
        .route("/backup/{ticket}/saved", post(backup_saved))
        .route("/exports/people", get(downloads::people))
        .route("/exports/invitations", post(downloads::invitations))
        .route("/exports/alerts", get(downloads::alerts))
        .route("/review", get(review).post(confirm))
        .route("/settings", get(preferences).put(set_preferences))
        .route("/erasures", post(erase))
        .route("/damage/dismiss", post(erase_damaged))
        .route("/logins", get(logins).post(set_login).delete(remove_logins))
        .route("/passphrase", post(change_passphrase))
        .route(
            "/deputies",
            get(deputies).post(name_deputy).delete(remove_deputies),
        )
        .route("/deputies/former", delete(forget_former_deputies))
        .route("/tokens", get(tokens).post(add_token).delete(revoke_tokens))
        .route("/tokens/renew", post(renew_token))
        .route("/device-key", post(request_device_key))
        .merge(super::following::routes())
        .fallback(StatusCode::NOT_FOUND)
        .layer(DefaultBodyLimit::disable())
        .layer(middleware::from_fn_with_state(
            Arc::default(),
            bodies::receive,
        ))
        .layer(middleware::map_response(problem::finish))
        .with_state(agent)
}

async fn status(agent: Agent) -> impl IntoResponse {
    let status = tokio::time::timeout(STATUS_TIMEOUT, agent.status()).await;
    status.unwrap_or(Err(Error::Unresponsive)).map(Json)
}

async fn people(agent: Agent, Query(query): Query<PeopleQuery>) -> impl IntoResponse {
    agent.people(query).await.map(Json)
}

#[derive(Deserialize)]
struct Answering {
    #[serde(default)]
    answers: Answers,
}

async fn upsert(
    agent: Agent,
    Query(Answering { answers }): Query<Answering>,
    Json(people): Json<Vec<Upsert>>,
) -> impl IntoResponse {
    agent.upsert_answering(people, answers.0).await.map(Json)
}

async fn remove(agent: Agent, Json(ids): Json<Vec<String>>) -> impl IntoResponse {
    agent.remove(ids).await.map(done)
}

async fn person(agent: Agent, Path(id): Path<String>) -> impl IntoResponse {
    agent.person(id).await.map(Json)
}

async fn sharers(agent: Agent, Path(id): Path<String>) -> impl IntoResponse {
    agent.sharers(id).await.map(Json)
}

async fn look_up(agent: Agent, Json(ids): Json<Vec<String>>) -> impl IntoResponse {
    check_limit(ids.len())?;
    agent.details(ids).await.map(Json)
}

async fn groups(agent: Agent) -> impl IntoResponse {
    agent.groups().await.map(Json)
}

async fn invite(agent: Agent, Json(wanted): Json<Invitations>) -> impl IntoResponse {
    agent.invite(wanted.ids, wanted.renew).await.map(Json)
}

async fn print(agent: Agent, Json(wanted): Json<Invitations>) -> impl IntoResponse {
    agent.print(wanted.ids, wanted.renew).await.map(Json)
}

async fn take_back(agent: Agent, Path(print): Path<u32>) -> impl IntoResponse {
    agent.take_back(print).await.map(Json)
}

async fn replies(agent: Agent) -> impl IntoResponse {
    agent.replies().await.map(Json)
}

async fn dismiss_replies(agent: Agent, Json(codes): Json<Vec<String>>) -> impl IntoResponse {
    agent.dismiss_replies(codes).await.map(done)
}

async fn accept(agent: Agent, Json(codes): Json<Vec<String>>) -> impl IntoResponse {
    agent.accept(codes).await.map(Json)
}

async fn preview(
    agent: Agent,
    Query(shown): Query<Shown>,
    Posted(draft): Posted,
) -> impl IntoResponse {
    agent.foresee(draft.into(), shown).await.map(Json)
}

async fn alerts(agent: Agent, Query(query): Query<AlertsQuery>) -> impl IntoResponse {
    agent.alerts(query).await.map(Json)
}

async fn send(agent: Agent, Posted(draft): Posted) -> impl IntoResponse {
    agent.send(draft).await.map(Json)
}

/// The drafts are counted first, since an empty one takes a hundred times its bytes once it is read.
async fn send_many(agent: Agent, Json(list): Json<Box<RawValue>>) -> Result<Json<Vec<Value>>> {
    let invalid = |it: JsonRejection| Error::Invalid(it.body_text());
    let Json(items) =
        Json::<Vec<IgnoredAny>>::from_bytes(list.get().as_bytes()).map_err(invalid)?;
    check_batch("drafts", items.len())?;
    let Json(mut drafts) =
        Json::<Vec<Draft>>::from_bytes(list.get().as_bytes()).map_err(invalid)?;
    if drafts.iter().any(|it| it.corrects.is_some()) {
        let Json(said) = Json::<Vec<Said>>::from_bytes(list.get().as_bytes()).map_err(invalid)?;
        (drafts.iter_mut().zip(said)).for_each(|(draft, said)| said.note(draft));
    }
    let outcomes = agent.send_many(drafts).await.into_iter();
    let describe = |outcome| match outcome {
        Ok(accepted) => json!(accepted),
        Err(error) => json!(Problem::from(error)),
    };
    Ok(Json(outcomes.map(describe).collect()))
}

async fn alert(agent: Agent, Path(id): Path<AlertId>) -> impl IntoResponse {
    agent.alert(id).await.map(Json)
}

async fn renew(agent: Agent, Path(id): Path<AlertId>) -> impl IntoResponse {
    agent.renew(id).await.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirming {
    confirm: Option<String>,
}

/// The body may be empty, which names nobody.
async fn release(
    agent: Agent,
    Path(id): Path<AlertId>,
    Query(Confirming { confirm }): Query<Confirming>,
    body: Bytes,
) -> impl IntoResponse {
    let people = (!body.is_empty())
        .then(|| Json::from_bytes(&body))
        .transpose();
    let people = people.map_err(|it| Error::Invalid(it.body_text()))?;
    let Json(people) = people.unwrap_or_default();
    agent.release(id, people, confirm).await.map(Json)
}

async fn cancel(agent: Agent, Path(id): Path<AlertId>) -> impl IntoResponse {
    agent.cancel(id).await.map(Json)
}

/// What a draft says of merging, which its own field cannot tell from saying nothing.
#[derive(Deserialize)]
struct Said {
    merge: Option<bool>,
}

impl Said {
    fn note(&self, draft: &mut Draft) {
        draft.is_literal = self.merge == Some(false);
    }
}

struct Posted(Draft);

impl<S: Send + Sync> FromRequest<S> for Posted {
    type Rejection = JsonRejection;

    async fn from_request(request: Request, state: &S) -> Result<Self, JsonRejection> {
        let Json(body) = Json::<Box<RawValue>>::from_request(request, state).await?;
        let Json(mut draft) = Json::<Draft>::from_bytes(body.get().as_bytes())?;
        if draft.corrects.is_some() {
            Json::<Said>::from_bytes(body.get().as_bytes())?.note(&mut draft);
        }
        Ok(Self(draft))
    }
}

/// A draft with no `to` keeps the alert's audience. One whose list has come out empty must not.
#[derive(serde::Deserialize)]
#[serde(try_from = "serde_json::Value")]
struct Edited {
    draft: Draft,
    keeps_urgent: bool,
    keeps_merge: bool,
    keeps_mark: bool,
}

impl Edited {
    /// The flags that it leaves out stay as the alert has them.
    async fn completed(mut self, agent: &Agent, id: AlertId) -> Result<Draft, crate::Error> {
        if self.keeps_urgent || self.keeps_merge || self.keeps_mark {
            let old = agent.alert(id).await?;
            self.draft.urgent |= self.keeps_urgent && old.urgent;
            self.draft.merge |= self.keeps_merge && old.merge;
            self.draft.pass_on |= self.keeps_mark && old.pass_on;
        }
        Ok(self.draft)
    }
}

impl TryFrom<serde_json::Value> for Edited {
    type Error = String;

    fn try_from(body: serde_json::Value) -> Result<Self, String> {
        let has_to = body.get("to").is_some();
        let [keeps_urgent, keeps_merge, keeps_mark] =
            ["urgent", "merge", "pass_on"].map(|it| body.get(it).is_none());
        let mut draft: Draft = serde_json::from_value(body).map_err(|it| it.to_string())?;
        draft.is_literal = !keeps_merge && !draft.merge;
        match has_to && draft.to.is_unset() {
            true => Err("`to` names nobody; leave it out to keep the alert's audience".into()),
            false => Ok(Self {
                draft,
                keeps_urgent,
                keeps_merge,
                keeps_mark,
            }),
        }
    }
}

async fn edit(
    agent: Agent,
    Path(id): Path<AlertId>,
    Json(edited): Json<Edited>,
) -> impl IntoResponse {
    let draft = edited.completed(&agent, id).await?;
    agent.edit(id, draft).await.map(Json)
}

async fn preview_edit(
    agent: Agent,
    Path(id): Path<AlertId>,
    Query(shown): Query<Shown>,
    Json(edited): Json<Edited>,
) -> impl IntoResponse {
    let draft = edited.completed(&agent, id).await?;
    agent
        .foresee(Submission::edit(id, draft), shown)
        .await
        .map(Json)
}

async fn fields(agent: Agent) -> impl IntoResponse {
    agent.fields().await.map(Json)
}

async fn values(agent: Agent, Path(name): Path<String>) -> impl IntoResponse {
    agent.values(name).await.map(Json)
}

async fn withdraw(agent: Agent, Json(ids): Json<Vec<String>>) -> impl IntoResponse {
    agent.withdraw_invitations(ids).await.map(done)
}

async fn cut_off(agent: Agent, Json(wanted): Json<CutOffs>) -> impl IntoResponse {
    let people = agent.cut_off(wanted.ids, wanted.others).await;
    people.map(|people| Json(json!({ "cut_off": people })))
}

async fn opt_out(agent: Agent, Json(wanted): Json<OptOuts>) -> impl IntoResponse {
    agent.opt_out(wanted.ids, wanted.opted_out).await.map(done)
}

async fn backup_saved(agent: Agent, Path(ticket): Path<u64>) -> impl IntoResponse {
    agent.backup_saved(ticket).await.map(done)
}

async fn review(agent: Agent) -> impl IntoResponse {
    agent.review().await.map(Json)
}

async fn confirm(agent: Agent, Json(decisions): Json<Decisions>) -> impl IntoResponse {
    agent.confirm(decisions).await.map(done)
}

async fn preferences(agent: Agent) -> impl IntoResponse {
    agent.preferences().await.map(Json)
}

async fn set_preferences(agent: Agent, Json(wanted): Json<NewPreferences>) -> impl IntoResponse {
    agent.set_preferences(wanted).await.map(Json)
}

async fn erase(agent: Agent, Json(wanted): Json<Erasure>) -> impl IntoResponse {
    let erased = match wanted {
        Erasure::Alerts(ids) => agent.erase(ids).await,
        Erasure::BeforeMs(before_ms) => agent.erase_before(before_ms).await,
    };
    erased.map(|erased| Json(json!({ "erased": erased })))
}

async fn erase_damaged(agent: Agent) -> impl IntoResponse {
    agent.erase_damaged().await.map(done)
}

async fn logins(agent: Agent) -> impl IntoResponse {
    agent.logins().map(Json)
}

async fn set_login(agent: Agent, Json(login): Json<NewLogin>) -> Result<Json<Value>> {
    let lock = Lock::new_passphrase(&login.passphrase)?;
    agent.set_login(login.name, lock).await.map(done)
}

async fn remove_logins(agent: Agent, Json(names): Json<Vec<String>>) -> impl IntoResponse {
    agent.remove_logins(names).await.map(done)
}

async fn change_passphrase(agent: Agent, Json(given): Json<NewPassphrase>) -> impl IntoResponse {
    let old = Lock::passphrase(&given.passphrase);
    let new = Lock::new_passphrase(&given.new_passphrase)?;
    (agent.change_passphrase(&given.name, old, new).await).map(done)
}

async fn deputies(agent: Agent) -> impl IntoResponse {
    agent.deputies().await.map(Json)
}

async fn name_deputy(agent: Agent, Json(given): Json<NewDeputy>) -> impl IntoResponse {
    let owner = Lock::passphrase(&given.owner_passphrase);
    agent.name_deputy(given.name, owner).await.map(done)
}

async fn remove_deputies(agent: Agent, Json(names): Json<Vec<String>>) -> impl IntoResponse {
    agent.remove_deputies(names).await.map(done)
}

async fn forget_former_deputies(agent: Agent) -> impl IntoResponse {
    agent.forget_former_deputies().await.map(done)
}

async fn tokens(agent: Agent) -> impl IntoResponse {
    agent.tokens().await.map(Json)
}

async fn add_token(agent: Agent, Json(given): Json<NewToken>) -> impl IntoResponse {
    agent.add_token(given.name, given.may).await.map(Json)
}

async fn renew_token(agent: Agent, Json(given): Json<OldToken>) -> impl IntoResponse {
    agent.renew_token(given.name).await.map(Json)
}

async fn revoke_tokens(agent: Agent, Json(names): Json<Vec<String>>) -> impl IntoResponse {
    agent.revoke_tokens(names).await.map(done)
}

async fn request_device_key(agent: Agent) -> impl IntoResponse {
    agent.request_device_key().await.map(Json)
}

fn done((): ()) -> Json<Value> {
    Json(json!({}))
}
