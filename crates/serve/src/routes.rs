//! The public HTTP interface, as docs/http.md describes it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Method, Request, StatusCode};
use lantern_protocol::{Bucket, SignedDirectory};
use serde_json::json;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::{Shared, Unavailable, light};

/// All the bodies that slow phones may keep in memory.
pub(crate) const BUFFERS_KIB: usize = 128 << 10;
const RUN_BYTES: usize = 256 << 10;
const UPLOAD_LIMIT: Duration = Duration::from_secs(30);
/// How far past the newest page a request may wait, since another replica may be a little ahead.
const AHEAD_PAGES: u64 = 2;
/// Every phone of a stopped shard keeps asking, and each try takes a handshake of the uplink. Any longer
/// would cut into the 10 s once the shard is back.
const LIMITED_RETRY_S: u32 = 2;
const IMMUTABLE: &str = "public, max-age=31536000, immutable";
const NO_STORE: &str = "no-store";
const BINARY: &str = "application/octet-stream";

pub(crate) type Response = hyper::Response<Full<Bytes>>;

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

/// Why a request gets no pages.
#[derive(Debug)]
pub(crate) enum Refusal {
    BadRequest(String),
    NotFound(&'static str),
    Pruned { first: u64 },
    CatchingUp,
    Overloaded,
}

pub(crate) async fn answer(shared: &Shared, request: Request<Incoming>) -> Answer {
    let answer = route(shared, request).await;
    answer.unwrap_or_else(|refusal| {
        let slow_down = matches!(refusal, Refusal::CatchingUp) && shared.uplink.is_limited();
        let mut response = refusal.response();
        if slow_down {
            response
                .headers_mut()
                .insert(RETRY_AFTER, LIMITED_RETRY_S.into());
        }
        Answer::Response(response)
    })
}

pub(crate) fn overloaded() -> Response {
    Refusal::Overloaded.response()
}

async fn route(shared: &Shared, request: Request<Incoming>) -> Result<Answer, Refusal> {
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    let parameter = |name: &str| {
        let mut pairs = head.uri.query().unwrap_or("").split('&');
        let value = pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='));
        value.map(number::<u64>).transpose()
    };
    let source = &shared.shelf.source;
    let response = match (&head.method, path.as_slice()) {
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
            light::digests(shared, number(bucket)?, parameter("from")?.unwrap_or(0)).await?
        }
        (&Method::POST, ["v1", "buckets", bucket, "columns"]) => {
            light::columns(shared, number(bucket)?, body).await?
        }
        (&Method::GET, ["v1", "directory"]) => {
            binary(source.directories().latest().bytes().clone(), NO_STORE)
        }
        (&Method::GET, ["v1", "directory", version]) => {
            let as_changes = parameter("changes")? == Some(1);
            let body = shared.shelf.directory(number(version)?, as_changes);
            binary(body.ok_or(Refusal::NotFound("no such version"))?, IMMUTABLE)
        }
        (&Method::POST, ["v1", "directory"]) => accept_directory(shared, body).await?,
        (&Method::GET, ["v1", "status"]) => return Ok(Answer::Status(json(&source.status()))),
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
    let held = shared.shelf.source.pages(bucket)?;
    let from = from.unwrap_or(held.end.saturating_sub(1).max(held.start));
    if from >= held.end {
        expect_more(shared, bucket)?;
    }
    within(&held, from)?;
    Ok(Answer::Stream {
        bucket,
        from,
        chained,
    })
}

/// Refuses to let a phone wait here for pages that may never come.
pub(crate) fn expect_more(shared: &Shared, bucket: Bucket) -> Result<(), Refusal> {
    match shared.shelf.source.is_current(bucket) {
        true => Ok(()),
        false => Err(Refusal::CatchingUp),
    }
}

/// Waits for a page that is about to be published, so that a poll costs one request a page.
async fn one_page(shared: &Shared, bucket: Bucket, number: u64) -> Result<Response, Refusal> {
    let shelf = &shared.shelf;
    if let (Ok(held), Some(recent)) = (shelf.source.pages(bucket), shelf.recent(bucket))
        && within(&held, number)? >= held.end
    {
        expect_more(shared, bucket)?;
        let gap_ms = shelf.source.directories().latest().settings.page_gap_ms();
        let mut recent = recent.subscribe();
        let published = recent.wait_for(|recent| recent.end() > number);
        if timeout(Duration::from_millis(2 * gap_ms), published)
            .await
            .is_err()
        {
            return Err(NOT_YET);
        }
    }
    let page = match shelf.cached(bucket, number) {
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
    let mut room = reserve(shared, RUN_BYTES)?;
    let run_bytes = RUN_BYTES.min(shared.uplink.longest_run());
    match shared.shelf.run(bucket, from, count, run_bytes).await {
        Ok((bytes, _)) => {
            let _room = room.split((bytes.len() >> 10).min(room.num_permits()));
            Ok(Bytes::from_owner(Reserved { bytes, _room }))
        }
        Err(_) => {
            let held = shared.shelf.source.pages(bucket)?;
            match within(&held, from)? < held.end {
                true => Err(Refusal::CatchingUp),
                false => Err(NOT_YET),
            }
        }
    }
}

async fn accept_directory(shared: &Shared, body: Incoming) -> Result<Response, Refusal> {
    // Anyone may post, so the room is taken as the bytes arrive.
    let upload = async {
        let mut body = Limited::new(body, SignedDirectory::MAX_BYTES);
        let (mut file, mut room) = (Vec::new(), reserve(shared, 0)?);
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| Refusal::BadRequest(error.to_string()))?;
            let data = frame.into_data().unwrap_or_default();
            room.merge(reserve(shared, data.len())?);
            file.extend_from_slice(&data);
        }
        Ok::<_, Refusal>((file, room))
    };
    let (file, _room) = timeout(UPLOAD_LIMIT, upload)
        .await
        .map_err(|_| Refusal::BadRequest("the upload took too long".into()))??;
    let source = shared.shelf.source.clone();
    tokio::task::spawn_blocking(move || source.accept_directory(file.into()))
        .await
        .map_err(|_| Refusal::Overloaded)?
        .map_err(Refusal::BadRequest)?;
    let version = shared.shelf.source.directories().latest().version;
    Ok(json(&json!({ "version": version })))
}

const NOT_YET: Refusal = Refusal::NotFound("that page is not published yet");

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

pub(crate) fn reserve(shared: &Shared, bytes: usize) -> Result<OwnedSemaphorePermit, Refusal> {
    let kib = bytes.div_ceil(1024) as u32;
    let room = shared.buffers_kib.clone().try_acquire_many_owned(kib);
    room.map_err(|_| {
        shared.counters.count_shed();
        Refusal::Overloaded
    })
}

/// A body that keeps its share of [`BUFFERS_KIB`] until the phone has taken it.
struct Reserved {
    bytes: Vec<u8>,
    _room: Option<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Reserved {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn number<T: std::str::FromStr>(text: &str) -> Result<T, Refusal> {
    text.parse()
        .map_err(|_| Refusal::BadRequest("expected a number in range".into()))
}

fn binary(body: Bytes, cache: &'static str) -> Response {
    respond(body, BINARY, cache)
}

fn json(body: &serde_json::Value) -> Response {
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

    fn response(self) -> Response {
        let error = |cause: &str| json!({ "error": cause });
        let body = match &self {
            Self::BadRequest(cause) => error(cause),
            Self::NotFound(cause) => error(cause),
            Self::Pruned { first } => {
                json!({ "error": "that page has been pruned", "first": first })
            }
            Self::CatchingUp => error("this replica is catching up"),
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
