//! The forms of an answer, and the reasons for giving none.

use std::ops::Range;

use bytes::Bytes;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use serde_json::json;

use crate::source::Unavailable;

/// How far past the newest page a request may wait, since another replica may be a little ahead.
const AHEAD_PAGES: u64 = 2;
pub(crate) const IMMUTABLE: &str = "public, max-age=31536000, immutable";
pub(crate) const NO_STORE: &str = "no-store";
pub(crate) const NOT_YET: Refusal = Refusal::NotFound("that page is not published yet");

pub(crate) type Response = hyper::Response<Full<Bytes>>;

/// Why a request gets no pages.
#[derive(Debug)]
pub(crate) enum Refusal {
    BadRequest(String),
    NotFound(&'static str),
    Pruned { first: u64 },
    CatchingUp,
    Overloaded,
}

/// Returns `number` if that page is held or about to be.
pub(crate) fn within(held: &Range<u64>, number: u64) -> Result<u64, Refusal> {
    if number < held.start {
        return Err(Refusal::Pruned { first: held.start });
    }
    match number <= held.end.saturating_add(AHEAD_PAGES) {
        true => Ok(number),
        false => Err(NOT_YET),
    }
}

pub(crate) fn binary(body: Bytes, cache: &'static str) -> Response {
    respond(body, "application/octet-stream", cache)
}

pub(crate) fn json(body: &serde_json::Value) -> Response {
    respond(body.to_string().into(), "application/json", NO_STORE)
}

fn respond(body: Bytes, kind: &'static str, cache: &'static str) -> Response {
    let mut response = Response::new(body.into());
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static(cache));
    response
}

impl From<Unavailable> for Refusal {
    fn from(cause: Unavailable) -> Self {
        match cause {
            Unavailable::NotHeld => Self::NotFound("this relay does not hold that bucket"),
            Unavailable::CatchingUp => Self::CatchingUp,
        }
    }
}

impl Refusal {
    /// With the seconds after which to try again, if that may help.
    pub fn status(&self) -> (StatusCode, Option<u8>) {
        match self {
            Self::BadRequest(_) => (StatusCode::BAD_REQUEST, None),
            Self::NotFound(_) => (StatusCode::NOT_FOUND, None),
            Self::Pruned { .. } => (StatusCode::GONE, None),
            Self::CatchingUp => (StatusCode::SERVICE_UNAVAILABLE, Some(1)),
            Self::Overloaded => (StatusCode::SERVICE_UNAVAILABLE, Some(5)),
        }
    }

    pub fn response(self) -> Response {
        let error = |cause: &str| json!({ "error": cause });
        let body = match &self {
            Self::BadRequest(cause) => error(cause),
            Self::NotFound(cause) => error(cause),
            Self::Pruned { first } => {
                json!({ "error": "that page has been pruned", "first": first })
            }
            Self::CatchingUp => error("this relay is catching up"),
            Self::Overloaded => error("this relay is full"),
        };
        let (status, retry_s) = self.status();
        let mut response = json(&body);
        *response.status_mut() = status;
        if let Some(seconds) = retry_s {
            response
                .headers_mut()
                .insert(RETRY_AFTER, u16::from(seconds).into());
        }
        response
    }
}
