//! The routes that a script's token opens. Every other is closed to it, and so is a new one.

use axum::extract::{MatchedPath, Request};

use crate::{Error, Result};

const FOR_SENDERS: [(&str, &str); 3] = [
    ("POST", "/v1/alerts"),
    ("GET", "/v1/alerts/{id}"),
    ("POST", "/v1/alerts/{id}/cancel"),
];

/// None gives an invitation or takes a reply, since a phone enrolled that way would read someone's alerts.
const FOR_KEEPERS: [(&str, &str); 13] = [
    ("GET", "/v1/people"),
    ("POST", "/v1/people"),
    ("DELETE", "/v1/people"),
    ("GET", "/v1/people/{id}"),
    ("GET", "/v1/people/{id}/sharers"),
    ("POST", "/v1/lookups"),
    ("GET", "/v1/groups"),
    ("GET", "/v1/fields"),
    ("GET", "/v1/fields/{name}"),
    ("POST", "/v1/imports"),
    ("POST", "/v1/imports/preview"),
    ("POST", "/v1/cut-offs"),
    ("POST", "/v1/opt-outs"),
];

pub fn check_route(sends: bool, request: &Request) -> Result<()> {
    let (open, purpose) = match sends {
        true => (
            &FOR_SENDERS[..],
            "sends, corrects and cancels its own alerts",
        ),
        false => (&FOR_KEEPERS[..], "keeps the roster"),
    };
    let path = request.extensions().get().map_or("", MatchedPath::as_str);
    match open.contains(&(request.method().as_str(), path)) {
        true => Ok(()),
        false => Err(Error::NotGranted(format!("do that; it only {purpose}"))),
    }
}
