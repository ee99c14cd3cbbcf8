//! The public HTTP interface, as docs/http.md describes it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::{Method, Request};
use lantern_feed::route::{AWAITED_GAPS, Ask, Plan, RUN_BYTES, number, parameter};
use lantern_feed::{Class, Network, Pages, Refusal};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Bucket, feed};
use serde_json::json;
use tokio::time::timeout;

use crate::directory;
use crate::reply_drop::ReplyDrop;
use crate::response::{IMMUTABLE, NO_STORE, Response, binary, json, refusing};
use crate::shared::Shared;
use crate::subscriptions::{Caller, Subscriptions};
use crate::uploads::Uploads;

pub(crate) struct Routes {
    pub shared: Arc<Shared>,
    pub subscriptions: Subscriptions,
    uploads: Uploads,
    drop: ReplyDrop,
}

pub(crate) enum Answer {
    Response(Response, Class),
    Feed(Bucket, feed::Request),
    Stream {
        bucket: Bucket,
        from: u64,
        chained: bool,
    },
    Subscriptions(Caller),
}

impl Routes {
    pub fn new(shared: Arc<Shared>, subscriptions: Subscriptions) -> Self {
        Self {
            subscriptions,
            drop: ReplyDrop::open(shared.cache.source.drop_folder()),
            uploads: Uploads::new(shared.cache.source.clone()),
            shared,
        }
    }

    pub async fn answer(&self, request: Request<Incoming>, from: Network) -> Answer {
        route(self, request, from).await.unwrap_or_else(|refusal| {
            let is_limited = self.shared.load.lock().uplink_kbit.is_some();
            Answer::Response(refusing(&refusal, is_limited), Class::Newest)
        })
    }
}

/// HEAD takes the way of GET, and the body is left out when the answer is written.
async fn route(
    routes: &Routes,
    request: Request<Incoming>,
    from: Network,
) -> Result<Answer, Refusal> {
    let (shared, uploads) = (&routes.shared, &routes.uploads);
    let (head, body) = request.into_parts();
    let path: Vec<&str> = head.uri.path().split('/').skip(1).collect();
    let query = head.uri.query().unwrap_or("");
    let parameter = |name: &str| parameter(query, name);
    let source = &shared.cache.source;
    let method = match head.method {
        Method::HEAD => &Method::GET,
        ref other => other,
    };
    let response = match (method, path.as_slice()) {
        (&Method::GET, ["v1", "buckets", bucket, rest @ ..])
            if let Some(ask) = Ask::parse(rest, query)? =>
        {
            if matches!(ask, Ask::Feed(_)) {
                check_readable(shared, query)?;
            }
            return whole_pages(shared, number(bucket)?, ask).await;
        }
        (&Method::GET, ["v1", "buckets", bucket, "subscription"]) => {
            let wanted = (number(bucket)?, parameter("keys")? == Some(1));
            let caller = routes.subscriptions.admit_phone(wanted, &head.headers);
            return caller.map(Answer::Subscriptions);
        }
        (&Method::GET, ["v1", "partner"]) => {
            return (routes.subscriptions.admit_partner(&head.headers)).map(Answer::Subscriptions);
        }
        (&Method::GET, ["v1", "directory"]) => {
            binary(source.directories().latest().bytes().clone(), NO_STORE)
        }
        (&Method::GET, ["v1", "directory", version]) => {
            let as_changes = parameter("changes")? == Some(1);
            let readable = parameter("format")?.unwrap_or(u64::MAX);
            let body = directory::body(shared, number(version)?, as_changes.then_some(readable));
            binary(body?, IMMUTABLE)
        }
        (&Method::POST, ["v1", "directory"]) => {
            uploads.accept(body, from).await?;
            json(&json!({ "version": source.directories().latest().version }))
        }
        (&Method::POST, ["v1", "drop"]) => routes.drop.post(body, from).await?,
        (&Method::GET, ["v1", "drop"]) => {
            let mark = parameter("after")?.unwrap_or(0);
            let (response, class) = routes.drop.fetch(shared, mark).await?;
            return Ok(Answer::Response(response, class));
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

/// A phone would take pages of a later format for altered ones, and accuse every relay in turn.
fn check_readable(shared: &Shared, query: &str) -> Result<(), Refusal> {
    let directories = shared.cache.source.directories();
    let in_force = directories.at_time(now_ms()).settings.record_format;
    match parameter(query, "format")? {
        Some(readable) if readable < in_force as u64 => Err(Refusal::LaterFormat),
        _ => Ok(()),
    }
}

async fn whole_pages(shared: &Shared, bucket: Bucket, ask: Ask) -> Result<Answer, Refusal> {
    let (number, class) = match shared.cache.servable(bucket)?.plan(ask)? {
        Plan::Feed(request, wanted) => {
            if !wanted.is_empty() {
                shared.cache.recall(bucket, wanted).await;
            }
            return Ok(Answer::Feed(bucket, request));
        }
        Plan::Stream { from, chained } => {
            return Ok(Answer::Stream {
                bucket,
                from,
                chained,
            });
        }
        Plan::Head(head) => {
            let mut head = json!(head);
            if shared.load.lock().is_lagging() {
                head["lagging"] = true.into();
            }
            return Ok(Answer::Response(json(&head), Class::Newest));
        }
        Plan::Pages(numbers, class) => {
            let pages = read(shared, bucket, numbers, class).await?;
            return Ok(Answer::Response(binary(pages, NO_STORE), class));
        }
        Plan::Page(number, class) => (number, class),
        Plan::Await(number) => {
            (published(shared, bucket, number).await).ok_or(Refusal::NOT_YET)?;
            (number, Class::Newest)
        }
    };
    let page = match shared.cache.page(bucket, number) {
        Some(page) => page,
        None => read(shared, bucket, number..number + 1, class).await?,
    };
    Ok(Answer::Response(binary(page, IMMUTABLE), class))
}

async fn published(shared: &Shared, bucket: Bucket, number: u64) -> Option<()> {
    let directories = shared.cache.source.directories();
    let limit = Duration::from_millis(AWAITED_GAPS * directories.latest().settings.page_gap_ms());
    let mut recent = shared.cache.recent(bucket)?.subscribe();
    let published = recent.wait_for(|recent| recent.held().end > number);
    timeout(limit, published).await.ok()?.ok().map(drop)
}

async fn read(
    shared: &Shared,
    bucket: Bucket,
    Range { start, end }: Range<u64>,
    class: Class,
) -> Result<Bytes, Refusal> {
    let run_bytes = RUN_BYTES.min(shared.uplink.dispatcher().longest_run(class));
    let (room, run_bytes) = shared.reserve_run(run_bytes)?;
    match (shared.cache.run(bucket, start, end - start, run_bytes)).await {
        Ok((bytes, _)) => Ok(room.holding(bytes)),
        Err(_) => Err(shared.cache.servable(bucket)?.excuse(start)),
    }
}
