//! The public HTTP interface, as docs/http.md describes it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::header::RETRY_AFTER;
use hyper::{Method, Request};
use lantern_protocol::Bucket;
use parking_lot::RwLock;
use serde_json::json;
use tokio::time::timeout;

use crate::light::{self, Light};
use crate::response::{IMMUTABLE, NO_STORE, NOT_YET, Refusal, Response, binary, json, within};
use crate::shared::{OWN_BYTES, Shared};
use crate::uploads::Uploads;

const RUN_BYTES: usize = 256 << 10;
/// Every phone of a stopped shard keeps asking, and each try takes a handshake of the uplink. Any longer
/// would cut into the 10 s once the shard is back.
const LIMITED_RETRY_S: u32 = 2;

pub(crate) struct Routes {
    pub shared: Arc<Shared>,
    light: RwLock<Arc<Light>>,
    uploads: Uploads,
}

pub(crate) enum Answer {
    Response(Response),
    /// Never waits for the uplink: the administrator needs it to publish a directory, or to see a fault.
    Status(Response),
    Stream {
        bucket: Bucket,
        from: u64,
        chained: bool,
    },
    /// The connection goes on with a light reader's frames.
    Light(Bucket),
}

impl Routes {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self {
            light: RwLock::new(Arc::new(Light::new(shared.clone()))),
            uploads: Uploads::new(shared.cache.source.clone()),
            shared,
        }
    }

    pub fn light(&self) -> Arc<Light> {
        self.light.read().clone()
    }

    /// Drops the pages that are kept for light readers.
    pub fn renew_light(&self) {
        *self.light.write() = Arc::new(Light::new(self.shared.clone()));
    }

    pub async fn answer(&self, request: Request<Incoming>) -> Answer {
        route(self, request).await.unwrap_or_else(|refusal| {
            let slow_down =
                matches!(refusal, Refusal::CatchingUp) && self.shared.uplink.is_limited();
            let mut response = refusal.response();
            if slow_down {
                (response.headers_mut()).insert(RETRY_AFTER, LIMITED_RETRY_S.into());
            }
            Answer::Response(response)
        })
    }
}

/// HEAD takes the way of GET, and the body is left out when the answer is written.
async fn route(routes: &Routes, request: Request<Incoming>) -> Result<Answer, Refusal> {
    let (shared, uploads) = (&routes.shared, &routes.uploads);
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    let parameter = |name: &str| {
        let mut pairs = head.uri.query().unwrap_or("").split('&');
        let value = pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='));
        value.map(number::<u64>).transpose()
    };
    let source = &shared.cache.source;
    let method = match head.method {
        Method::HEAD => &Method::GET,
        ref other => other,
    };
    let response = match (method, path.as_slice()) {
        (&Method::GET, ["v1", "buckets", bucket, "stream"]) => {
            let chained = parameter("chained")? == Some(1);
            return stream(shared, number(bucket)?, parameter("from")?, chained);
        }
        (&Method::GET, ["v1", "buckets", bucket, "light"]) => {
            let bucket = number(bucket)?;
            source.pages(bucket)?;
            return Ok(Answer::Light(bucket));
        }
        (&Method::GET, ["v1", "buckets", bucket, "pages", page]) => {
            one_page(shared, number(bucket)?, number(page)?).await?
        }
        (&Method::GET, ["v1", "buckets", bucket, "pages"]) => {
            let from = parameter("from")?.unwrap_or(0);
            let count = parameter("count")?.unwrap_or(u64::MAX);
            pages(shared, number(bucket)?, from, count).await?
        }
        (&Method::GET, ["v1", "buckets", bucket, "head"]) => {
            let bucket = number(bucket)?;
            let (held, current) = (source.pages(bucket)?, source.is_current(bucket));
            json(&json!({ "first": held.start, "next": held.end, "current": current }))
        }
        (&Method::GET, ["v1", "buckets", bucket, "digests"]) => {
            light::digests(
                &routes.light(),
                number(bucket)?,
                parameter("from")?.unwrap_or(0),
            )
            .await?
        }
        (&Method::POST, ["v1", "buckets", bucket, "columns"]) => {
            light::columns(&routes.light(), number(bucket)?, body).await?
        }
        (&Method::GET, ["v1", "directory"]) => {
            binary(source.directories().latest().bytes().clone(), NO_STORE)
        }
        (&Method::GET, ["v1", "directory", version]) => {
            let as_changes = parameter("changes")? == Some(1);
            let body = shared.cache.directory(number(version)?, as_changes);
            binary(body.ok_or(Refusal::NotFound("no such version"))?, IMMUTABLE)
        }
        (&Method::POST, ["v1", "directory"]) => {
            uploads.accept(body).await?;
            json(&json!({ "version": source.directories().latest().version }))
        }
        (&Method::GET, ["v1", "status"]) => return Ok(Answer::Status(json(&source.status()))),
        (&Method::GET, ["v1", "organizers", pass]) => {
            let contacts = pass.parse().ok().and_then(|pass| source.organizers(&pass));
            let contacts =
                contacts.ok_or(Refusal::NotFound("that is not the federation's pass"))?;
            return Ok(Answer::Status(json(&contacts)));
        }
        _ => return Err(Refusal::NotFound("no such route")),
    };
    Ok(Answer::Response(response))
}

fn stream(
    shared: &Shared,
    bucket: Bucket,
    from: Option<u64>,
    chained: bool,
) -> Result<Answer, Refusal> {
    let held = shared.cache.source.pages(bucket)?;
    let from = from.unwrap_or(held.end.saturating_sub(1).max(held.start));
    if from >= held.end {
        shared.expect_more(bucket)?;
    }
    within(&held, from)?;
    Ok(Answer::Stream {
        bucket,
        from,
        chained,
    })
}

/// Waits for a page that is about to be published, so that a poll costs one request a page.
async fn one_page(shared: &Shared, bucket: Bucket, number: u64) -> Result<Response, Refusal> {
    let cache = &shared.cache;
    if let (Ok(held), Some(recent)) = (cache.source.pages(bucket), cache.recent(bucket))
        && within(&held, number)? >= held.end
    {
        shared.expect_more(bucket)?;
        let gap_ms = cache.source.directories().latest().settings.page_gap_ms();
        let mut recent = recent.subscribe();
        let published = recent.wait_for(|recent| recent.end() > number);
        if timeout(Duration::from_millis(2 * gap_ms), published)
            .await
            .is_err()
        {
            return Err(NOT_YET);
        }
    }
    let page = match cache.cached(bucket, number) {
        Some(page) => page,
        None => read(shared, bucket, number, 1).await?,
    };
    shared.counters.count_served(page.len());
    Ok(binary(page, IMMUTABLE))
}

async fn pages(
    shared: &Shared,
    bucket: Bucket,
    from: u64,
    count: u64,
) -> Result<Response, Refusal> {
    if count == 0 {
        return Err(Refusal::BadRequest("count must be at least 1".into()));
    }
    let pages = read(shared, bucket, from, count).await?;
    shared.counters.count_served(pages.len());
    Ok(binary(pages, NO_STORE))
}

/// A certified page is right for ever, so it is served even while this replica is not current.
async fn read(shared: &Shared, bucket: Bucket, from: u64, count: u64) -> Result<Bytes, Refusal> {
    // When slow readers hold all the room, the others get shorter runs.
    let room = shared.try_reserve(RUN_BYTES);
    let run_bytes = room.as_ref().map_or(OWN_BYTES, |_| RUN_BYTES);
    let run_bytes = run_bytes.min(shared.uplink.longest_run());
    match shared.cache.run(bucket, from, count, run_bytes).await {
        Ok((bytes, _)) => Ok(room.unwrap_or_default().holding(bytes)),
        Err(_) => {
            let held = shared.cache.source.pages(bucket)?;
            match within(&held, from)? < held.end {
                true => Err(Refusal::CatchingUp),
                false => Err(NOT_YET),
            }
        }
    }
}

fn number<T: std::str::FromStr>(text: &str) -> Result<T, Refusal> {
    text.parse()
        .map_err(|_| Refusal::BadRequest("expected a number in range".into()))
}
