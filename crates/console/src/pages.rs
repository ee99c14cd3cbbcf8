//! The console's files, and the rules that keep other websites away from it.

use std::net::IpAddr;

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use lantern_agent::http::Problem;

const HEADERS: [(&str, &str); 6] = [
    // Trusted types make the browser refuse to parse any string as markup, so text stays text.
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
         require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
];

macro_rules! files {
    ($($kind:literal: $($name:literal),+;)+) => {
        [$($((concat!("/", $name), $kind, include_str!(concat!("../web/", $name)))),+),+]
    };
}

pub fn routes() -> Router {
    let files = files! {
        "text/css": "console.css";
        "image/svg+xml": "icon.svg";
        "text/javascript": "api.js", "audience.js", "decide.js", "departures.js", "deputies.js",
            "dom.js", "drafts.js", "enrol.js", "import-doubts.js", "import-report.js", "import.js", "joined.js",
            "following.js", "mail-merge.js", "main.js",
            "merge.js", "mix.js", "people.js", "person-conflict.js", "person.js", "review.js",
            "send-conflict.js", "send-form.js", "send-preview.js", "send-values.js", "send.js",
            "sent.js", "settings.js", "status.js", "texts.js", "time.js", "tokens.js", "values.js",
            "versions.js";
    };
    let index = ("/", "text/html", include_str!("../web/index.html"));
    let add = |router: Router, (path, kind, text): (&str, &str, &'static str)| {
        let kind = [(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))];
        router.route(path, get((kind, text)))
    };
    files.into_iter().chain([index]).fold(Router::new(), add)
}

pub async fn confine(request: Request, next: Next) -> Response {
    let mut response = match is_own(request.headers()) {
        true => next.run(request).await,
        false => {
            let advice = "open the console at the address that `lantern org run` prints";
            Problem::new(StatusCode::FORBIDDEN, advice.into()).into_response()
        }
    };
    for (name, value) in HEADERS {
        let value = HeaderValue::from_static(value);
        response.headers_mut().insert(name, value);
    }
    response
}

/// A website can point a name of its own at this machine (DNS rebinding), so no name but
/// `localhost` is served. A browser names the calling site in `Origin` on all that changes state.
fn is_own(headers: &HeaderMap) -> bool {
    let host = headers.get(header::HOST);
    let Some(host) = host.and_then(|host| Authority::try_from(host.as_bytes()).ok()) else {
        return false;
    };
    let name = host.host().trim_matches(['[', ']']);
    let origin = headers.get(header::ORIGIN);
    (name == "localhost" || name.parse::<IpAddr>().is_ok())
        && origin.is_none_or(|origin| *origin == format!("http://{host}"))
}
