//! The app's files, served as packaging/nginx/app.conf serves them.

use std::path::Path;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, header};
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use tower_http::services::ServeDir;

const HEADERS: [(&str, &str); 4] = [
    ("cache-control", "no-cache"),
    (
        "content-security-policy",
        "script-src 'self' 'wasm-unsafe-eval'; frame-ancestors 'none'",
    ),
    ("strict-transport-security", "max-age=31536000"),
    ("x-content-type-options", "nosniff"),
];

/// `routes`, and the files at every other path.
pub fn site(routes: Router, app: &Path, directories: &Path) -> Router {
    routes
        .nest_service("/directories", ServeDir::new(directories))
        .fallback_service(ServeDir::new(app))
        .layer(from_fn(with_headers))
}

async fn with_headers(mut request: Request, next: Next) -> Response {
    // Both go by a file's date, which some tools make the same in every release.
    request.headers_mut().remove(header::IF_MODIFIED_SINCE);
    request.headers_mut().remove(header::IF_NONE_MATCH);
    let is_text = request.uri().path().starts_with("/directories/");
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.remove(header::ETAG);
    if is_text {
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("text/plain"));
    }
    for (name, value) in HEADERS {
        (headers.entry(name)).or_insert(HeaderValue::from_static(value));
    }
    response
}
