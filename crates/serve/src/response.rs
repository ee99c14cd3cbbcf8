//! The forms of an answer.

use std::time::SystemTime;

use bytes::Bytes;
use http_body_util::Full;
use hyper::StatusCode;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, DATE, HeaderValue, RETRY_AFTER};
use lantern_feed::Refusal;
use serde_json::json;

pub(crate) const IMMUTABLE: &str = "public, max-age=31536000, immutable";
pub(crate) const NO_STORE: &str = "no-store";

pub(crate) type Response = hyper::Response<Full<Bytes>>;

pub(crate) fn binary(body: Bytes, cache: &'static str) -> Response {
    respond(body, "application/octet-stream", cache)
}

pub(crate) fn json(body: &serde_json::Value) -> Response {
    respond(body.to_string().into(), "application/json", NO_STORE)
}

fn respond(body: Bytes, kind: &'static str, cache: &'static str) -> Response {
    let mut response = dated(body);
    let headers = response.headers_mut();
    headers.insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    headers.insert(CACHE_CONTROL, HeaderValue::from_static(cache));
    response
}

pub(crate) fn dated(body: Bytes) -> Response {
    let mut response = Response::new(body.into());
    (response.headers_mut()).insert(DATE, date().try_into().expect("a date is ASCII"));
    response
}

/// Phones judge their clocks by it. hyper's own would stand still after this clock is set back.
pub(crate) fn date() -> String {
    httpdate::fmt_http_date(SystemTime::now())
}

pub(crate) fn refusing(refusal: &Refusal, is_uplink_limited: bool) -> Response {
    let error = |cause: &str| json!({ "error": cause });
    let body = match refusal {
        Refusal::BadRequest(cause) => error(cause),
        Refusal::NotFound(cause) => error(cause),
        Refusal::Pruned { first } => {
            json!({ "error": "that page has been pruned", "first": first })
        }
        Refusal::LaterFormat => error("that needs a newer release"),
        Refusal::CatchingUp => error("this relay is catching up"),
        Refusal::Overloaded => error("this relay is full"),
    };
    let (status, retry_s) = refusal.status(is_uplink_limited);
    let mut response = json(&body);
    *response.status_mut() = StatusCode::from_u16(status).expect("a status has three digits");
    if let Some(seconds) = retry_s {
        (response.headers_mut()).insert(RETRY_AFTER, u16::from(seconds).into());
    }
    response
}
