//! Import over HTTP: the body is the file, and the query holds the options.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use futures_util::StreamExt;
use lantern_agent::Agent;
use lantern_agent::http::Problem;
use lantern_agent::http::aside;
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::blocks::OnRoster;
use super::options::Choices;
use super::previews::Previews;
use super::{Error, MAX_FILE_BYTES, Options, Report, file, roster};

/// An upload that stalls would keep out every other.
const UPLOAD_IDLE: Duration = Duration::from_secs(15);
const LONGEST_UPLOAD: Duration = Duration::from_secs(300);

#[derive(Clone)]
struct Importer {
    agent: Agent,
    /// One file is in memory at a time. The others wait, unread.
    lock: Arc<Mutex<Previews>>,
}

pub fn routes(agent: Agent) -> Router {
    let lock = Arc::default();
    Router::new()
        .route("/imports", post(import))
        .route("/imports/preview", post(preview))
        .with_state(Importer { agent, lock })
}

async fn import(importer: State<Importer>, request: Request) -> Result<Json<Report>, Problem> {
    let (report, outcome) = importer.0.run(request, true).await?;
    outcome?;
    Ok(Json(report))
}

/// Succeeds even for a file with a problem, since its columns are what the organizer chooses from.
async fn preview(importer: State<Importer>, request: Request) -> Result<Json<Report>, Problem> {
    let (mut report, outcome) = importer.0.run(request, false).await?;
    report.problem = outcome.err().map(|error| error.to_string());
    Ok(Json(report))
}

impl Importer {
    async fn run(
        mut self,
        request: Request,
        write: bool,
    ) -> Result<(Report, Result<(), Error>), Problem> {
        let options: Options = serde_html_form::from_str(request.uri().query().unwrap_or_default())
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
        if request.body().size_hint().lower() > MAX_FILE_BYTES as u64 {
            return Err(Error::file_too_large().into());
        }
        let login = request.extensions().get().cloned();
        self.agent = self.agent.acting_as(login.unwrap_or_default());
        let lock = self.lock.lock_owned().await;
        let file = timeout(LONGEST_UPLOAD, receive(request.into_body()));
        let file = file.await.map_err(stalled)??;
        let (groups, roles) = (self.agent.groups().await?, self.agent.roles().await?);
        // On a thread of its own, an import also finishes when its caller hangs up.
        let work = aside(move || {
            let (mut previews, mut report) = (lock, Report::new(&options));
            let choices = Choices {
                options: &options,
                roles: &roles,
            };
            let on_roster: OnRoster =
                &|ids| Ok(Handle::current().block_on(self.agent.details(ids))?);
            let list = file::read_onto(file, choices, &groups, on_roster, &mut report);
            let outcome = Handle::current().block_on(async {
                roster::import(&self.agent, list?, write, &mut report, &mut previews).await
            });
            (report, outcome)
        });
        Ok(work.await?)
    }
}

/// Collecting a body's pieces before joining them, as axum does, would hold the file twice.
async fn receive(body: Body) -> Result<Vec<u8>, Problem> {
    let mut file = Vec::new();
    (file.try_reserve_exact(body.size_hint().lower() as usize)).map_err(Error::from)?;
    let mut pieces = body.into_data_stream();
    while let Some(piece) = timeout(UPLOAD_IDLE, pieces.next()).await.map_err(stalled)? {
        let piece = piece.map_err(|it| Problem::new(StatusCode::BAD_REQUEST, it.to_string()))?;
        if file.len() + piece.len() > MAX_FILE_BYTES {
            return Err(Error::file_too_large().into());
        }
        file.try_reserve(piece.len()).map_err(Error::from)?;
        file.extend_from_slice(&piece);
    }
    Ok(file)
}

fn stalled(_: tokio::time::error::Elapsed) -> Problem {
    Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload stalled".into())
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::Agent(error) => error.into(),
            Error::TooLarge(_) => Self::new(StatusCode::PAYLOAD_TOO_LARGE, error.to_string()),
            _ => Self::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()),
        }
    }
}
