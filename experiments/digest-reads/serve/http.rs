//! Digests and queries over plain HTTP.

use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Incoming};
use lantern_feed::{Refusal, within};
use lantern_protocol::Bucket;
use lantern_protocol::light::{MAX_QUERY_BYTES, MAX_RUN_PAGES, Query, Run};
use tokio::time::timeout;

use super::frames::BODY_LIMIT;
use super::frames::malformed;
use super::service::Light;
use crate::response::{Response, dated};

pub(crate) async fn digests(light: &Light, bucket: Bucket, from: u64) -> Result<Response, Refusal> {
    let held = light.shared.cache.source.pages(bucket)?;
    let numbers = within(&held, from)?..held.end.clamp(from, from + MAX_RUN_PAGES);
    let pages = light.sums.pages(bucket, numbers, held.end).await?;
    Ok(respond(Run::encode(&pages).0))
}

pub(crate) async fn columns(
    light: &Light,
    bucket: Bucket,
    body: Incoming,
) -> Result<Response, Refusal> {
    let length = (body.size_hint().exact()).filter(|bytes| *bytes <= MAX_QUERY_BYTES as u64);
    let _room = light
        .shared
        .reserve(length.ok_or_else(malformed)? as usize)?;
    let body = timeout(BODY_LIMIT, Limited::new(body, MAX_QUERY_BYTES).collect()).await;
    let body = body.ok().and_then(Result::ok).ok_or_else(malformed)?;
    let query = Query::decode(body.to_bytes());
    Ok(respond(light.sums.answer(bucket, query).await?))
}

/// Without other headers, which a light reader would pay for. A response with a query string and no
/// freshness is not cached.
fn respond(body: Bytes) -> Response {
    dated(body)
}
