//! The drop's two routes. All its work takes turns on one blocking thread, and its long answers wait
//! for the uplink as a backlog does, so a flood holds up no page.

mod shelf;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use hyper::body::Incoming;
use lantern_feed::{Class, Network, Refusal};
use lantern_protocol::reply_drop::{Batch, FEW_REPLIES, SEALED_BYTES, Sealed};
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::response::{NO_STORE, Response, binary, json};
use crate::shared::Shared;
use shelf::{Refused, Shelf};

const UPLOAD_LIMIT: Duration = Duration::from_secs(10);

pub(crate) struct ReplyDrop(Option<Arc<Mutex<Shelf>>>);

impl ReplyDrop {
    /// Blocks on the disk.
    pub fn open(folder: Option<PathBuf>) -> Self {
        Self(folder.map(|it| Arc::new(Shelf::open(it, Instant::now()).into())))
    }

    pub async fn post(&self, body: Incoming, from: Network) -> Result<Response, Refusal> {
        let body = timeout(UPLOAD_LIMIT, Limited::new(body, SEALED_BYTES).collect()).await;
        let sealed = (body.ok().and_then(Result::ok))
            .and_then(|it| Sealed::try_from(&it.to_bytes()[..]).ok())
            .ok_or_else(|| {
                Refusal::BadRequest(format!("a sealed reply has {SEALED_BYTES} bytes"))
            })?;
        let (status, error) = match self.with(move |it| it.add(sealed, from)).await? {
            Ok(()) => return Ok(json(&json!({}))),
            Err(Refused::Share) => (
                StatusCode::TOO_MANY_REQUESTS,
                "your network has used its share of this drop",
            ),
            Err(Refused::Full) => (StatusCode::INSUFFICIENT_STORAGE, "this drop is full"),
            Err(Refused::Disk) => (
                StatusCode::INSUFFICIENT_STORAGE,
                "this drop cannot be written",
            ),
        };
        let error = format!("{error}; try another relay, or carry the code by hand");
        let mut response = json(&json!({ "error": error }));
        *response.status_mut() = status;
        Ok(response)
    }

    pub async fn fetch(&self, shared: &Shared, mark: u64) -> Result<(Response, Class), Refusal> {
        let longest = shared.uplink.dispatcher().longest_run(Class::Old);
        let (room, bytes) = shared.reserve_run(Batch::MAX_BYTES.min(longest))?;
        let count = (bytes / SEALED_BYTES).max(FEW_REPLIES);
        let batch = self.with(move |it| it.after(mark, count)).await?;
        let class = match batch.replies.len() {
            ..=FEW_REPLIES => Class::Newest,
            _ => Class::Old,
        };
        Ok((binary(room.holding(batch.encode()), NO_STORE), class))
    }

    async fn with<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Shelf) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let shelf = self
            .0
            .clone()
            .ok_or(Refusal::NotFound("there is no drop here"))?;
        let mut shelf = shelf.lock_owned().await;
        let done = tokio::task::spawn_blocking(move || {
            shelf.handle_time(Instant::now());
            work(&mut shelf)
        });
        done.await.or(Err(Refusal::Overloaded))
    }
}
