//! The public HTTP interface, as docs/http.md describes it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::header::RETRY_AFTER;
use hyper::{Method, Request};
use lantern_feed::{Class, Pages};
use lantern_protocol::{Bucket, feed};
use parking_lot::RwLock;
use serde_json::json;
use tokio::time::timeout;

use crate::cache::Held;
use crate::light::{self, Light};
use crate::response::{IMMUTABLE, NO_STORE, NOT_YET, Refusal, Response, binary, json};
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
    Response(Response, Class),
    Feed(Bucket, feed::Request),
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
            let slow_down = matches!(refusal, Refusal::CatchingUp)
                && self.shared.load.lock().uplink_kbit.is_some();
            let mut response = refusal.response();
            if slow_down {
                (response.headers_mut()).insert(RETRY_AFTER, LIMITED_RETRY_S.into());
            }
            Answer::Response(response, Class::Newest)
        })
    }
}

/// HEAD takes the way of GET, and the body is left out when the answer is written.
async fn route(routes: &Routes, request: Request<Incoming>) -> Result<Answer, Refusal> {
    let (shared, uploads) = (&routes.shared, &routes.uploads);
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    let text = |name: &str| {
        let mut pairs = head.uri.query().unwrap_or("").split('&');
        pairs.find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
    };
    let parameter = |name: &str| text(name).map(number::<u64>).transpose();
    let source = &shared.cache.source;
    let method = match head.method {
        Method::HEAD => &Method::GET,
        ref other => other,
    };
    let response = match (method, path.as_slice()) {
        (&Method::GET, ["v1", "buckets", bucket, "feed"]) => {
            let (start, end) =
                text("back").map_or(("0", "0"), |it| it.split_once('-').unwrap_or_default());
            let request = feed::Request {
                from: parameter("from")?,
                newest: parameter("newest")?.unwrap_or(1),
                back: number(start)?..number(end)?,
            };
            return feed(shared, number(bucket)?, request).await;
        }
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
            return one_page(shared, number(bucket)?, number(page)?).await;
        }
        (&Method::GET, ["v1", "buckets", bucket, "pages"]) => {
            let from = parameter("from")?.unwrap_or(0);
            let count = parameter("count")?.unwrap_or(u64::MAX);
            return pages(shared, number(bucket)?, from, count).await;
        }
        (&Method::GET, ["v1", "buckets", bucket, "head"]) => {
            let bucket = number(bucket)?;
            let Held {
                numbers,
                is_replica,
            } = shared.cache.servable(bucket)?;
            let current = source.is_current(bucket);
            let mut head =
                json!({ "first": numbers.start, "next": numbers.end, "current": current });
            if !is_replica {
                head["replica"] = false.into();
            }
            json(&head)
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
        (&Method::GET, ["v1", "status"]) => json(&source.status()),
        (&Method::GET, ["v1", "organizers", pass]) => {
            let contacts = pass.parse().ok().and_then(|pass| source.organizers(&pass));
            let contacts =
                contacts.ok_or(Refusal::NotFound("that is not the federation's pass"))?;
            json(&contacts)
        }
        _ => return Err(Refusal::NotFound("no such route")),
    };
    Ok(Answer::Response(response, Class::Newest))
}

/// A replica that has just started reads back as much of the backlog as its memory is for.
async fn feed(shared: &Shared, bucket: Bucket, request: feed::Request) -> Result<Answer, Refusal> {
    let Held { numbers, .. } = shared.cache.servable(bucket)?;
    let newest = numbers.end.saturating_sub(1);
    let backs = Some(request.back.start).filter(|_| !request.back.is_empty());
    let wanted = request.from.into_iter().chain(backs).fold(newest, u64::min);
    let oldest = numbers
        .end
        .saturating_sub(feed::RECENT_PAGES)
        .max(numbers.start);
    if !numbers.is_empty() {
        shared
            .cache
            .recall(bucket, wanted.max(oldest)..numbers.end)
            .await;
    }
    Ok(Answer::Feed(bucket, request))
}

fn stream(
    shared: &Shared,
    bucket: Bucket,
    from: Option<u64>,
    chained: bool,
) -> Result<Answer, Refusal> {
    let held = shared.cache.servable(bucket)?;
    let Range { start, end } = held.numbers;
    let from = from.unwrap_or(end.saturating_sub(1).max(start));
    if from >= end {
        shared.expect_more(bucket)?;
    }
    Ok(Answer::Stream {
        bucket,
        from: held.within(from)?,
        chained,
    })
}

/// Waits for a page that is about to be published, so that a poll costs one request a page.
async fn one_page(shared: &Shared, bucket: Bucket, number: u64) -> Result<Answer, Refusal> {
    let cache = &shared.cache;
    let held = cache.servable(bucket)?;
    if let Some(recent) = cache.recent(bucket)
        && held.within(number)? >= held.numbers.end
    {
        shared.expect_more(bucket)?;
        let gap_ms = cache.source.directories().latest().settings.page_gap_ms();
        let mut recent = recent.subscribe();
        let published = recent.wait_for(|recent| recent.held().end > number);
        if timeout(Duration::from_millis(2 * gap_ms), published)
            .await
            .is_err()
        {
            return Err(NOT_YET);
        }
    }
    let page = match cache.page(bucket, number) {
        Some(page) => page,
        None => read(shared, bucket, number, 1).await?.0,
    };
    Ok(Answer::Response(
        binary(page, IMMUTABLE),
        held.class_of(number),
    ))
}

async fn pages(shared: &Shared, bucket: Bucket, from: u64, count: u64) -> Result<Answer, Refusal> {
    if count == 0 {
        return Err(Refusal::BadRequest("count must be at least 1".into()));
    }
    let (pages, class) = read(shared, bucket, from, count).await?;
    Ok(Answer::Response(binary(pages, NO_STORE), class))
}

/// A certified page is right for ever, so it is served even while this relay is not current.
async fn read(
    shared: &Shared,
    bucket: Bucket,
    from: u64,
    count: u64,
) -> Result<(Bytes, Class), Refusal> {
    let class = shared.cache.servable(bucket)?.class_of(from);
    let run_bytes = RUN_BYTES.min(shared.uplink.dispatcher().longest_run(class));
    // When slow readers hold all the room, the others get shorter runs.
    let room = shared.try_reserve(run_bytes);
    let run_bytes = room.as_ref().map_or(OWN_BYTES, |_| run_bytes);
    match shared.cache.run(bucket, from, count, run_bytes).await {
        Ok((bytes, _)) => Ok((room.unwrap_or_default().holding(bytes), class)),
        Err(_) => {
            let held = shared.cache.servable(bucket)?;
            match held.within(from)? < held.numbers.end {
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
