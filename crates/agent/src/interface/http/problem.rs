//! How a request fails.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};

use crate::{Affected, Departure, Error, Refusal};

/// The body of every answer that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Problem {
    pub status: u16,
    pub error: String,
    pub refusal: Option<Refusal>,
    /// Those whom it concerns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub people: Option<Affected>,
    /// What a change to the roster must say before it is made.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub departures: Vec<Departure>,
}

/// Puts axum's own refusals in the form of a [`Problem`], and keeps answers out of caches.
pub async fn finish(mut response: Response) -> Response {
    let status = response.status();
    let kind = response.headers().get(header::CONTENT_TYPE);
    if !status.is_success() && kind.is_none_or(|kind| kind != "application/json") {
        let text = axum::body::to_bytes(response.into_body(), 4096)
            .await
            .unwrap_or_default();
        let error = match text.is_empty() {
            true => status.to_string(),
            false => String::from_utf8_lossy(&text).into_owned(),
        };
        response = Problem::new(status, error).into_response();
    }
    let no_store = header::HeaderValue::from_static("no-store");
    response
        .headers_mut()
        .insert(header::CACHE_CONTROL, no_store);
    response
}

impl Problem {
    pub fn new(status: StatusCode, error: String) -> Self {
        Self {
            status: status.as_u16(),
            error,
            refusal: None,
            people: None,
            departures: Vec::new(),
        }
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let status = match &error {
            Error::PartlyDone { cause, .. }
                if matches!(**cause, Error::Refused(Refusal::DiskFull)) =>
            {
                let text = error.to_string();
                return Self {
                    error: text,
                    ..Self::from(*cause.clone())
                };
            }
            Error::Refused(Refusal::OutboxFull { .. } | Refusal::OverRate { .. })
            | Error::TooManyTries(_) => StatusCode::TOO_MANY_REQUESTS,
            Error::Refused(Refusal::DiskFull) => StatusCode::INSUFFICIENT_STORAGE,
            Error::Refused(_) | Error::Forbidden | Error::NotGranted(_) => StatusCode::FORBIDDEN,
            Error::Invalid(_) | Error::NotEnrolled(_) | Error::Unmergeable(_) => {
                StatusCode::UNPROCESSABLE_ENTITY
            }
            Error::UnknownPerson(_) | Error::UnknownGroup(_) | Error::UnknownAlert => {
                StatusCode::NOT_FOUND
            }
            Error::Locked => StatusCode::LOCKED,
            Error::WrongPassphrase | Error::LoggedOut | Error::BadToken => StatusCode::UNAUTHORIZED,
            Error::KeyReused
            | Error::Conflict(_)
            | Error::OwnerMustUnlock
            | Error::SharedPhone(_)
            | Error::Renamed(_)
            | Error::Departures(_) => StatusCode::CONFLICT,
            Error::Stopped | Error::Unresponsive | Error::Unheard => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let mut problem = Self::new(status, error.to_string());
        match error {
            Error::Refused(refusal) => problem.refusal = Some(refusal),
            Error::Unmergeable(people) | Error::SharedPhone(people) | Error::Renamed(people) => {
                problem.people = Some(people)
            }
            Error::Departures(all) => problem.departures = all,
            _ => {}
        }
        problem
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        (
            StatusCode::from_u16(self.status).unwrap_or_default(),
            Json(self),
        )
            .into_response()
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let wait = match self {
            Self::TooManyTries(seconds)
            | Self::Refused(Refusal::OverRate {
                wait_s: seconds, ..
            }) => Some([(header::RETRY_AFTER, seconds.to_string())]),
            _ => None,
        };
        (wait, Problem::from(self)).into_response()
    }
}
