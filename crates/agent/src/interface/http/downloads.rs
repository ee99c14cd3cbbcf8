//! Answers that are files. Each holds a copy of the store or the roster on the disk, so few are
//! made at once, and one that is not read is given up.

use std::fs::File;
use std::io::{self, Read};
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::Query;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};

use crate::interface::spool::Spool;
use crate::{Agent, MailMerge, Result};

const PIECE_BYTES: usize = 64 << 10;
const LONGEST_PAUSE: Duration = Duration::from_secs(15);
/// Further downloads wait, with nothing made for them yet.
static UNDER_WAY: Semaphore = Semaphore::const_new(2);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ticket {
    ticket: Option<u64>,
}

/// What is downloaded, with the file that it lies in.
trait Download: Read + Send + 'static {
    fn file(&self) -> &File;
}

impl Download for File {
    fn file(&self) -> &File {
        self
    }
}

impl Download for Spool {
    fn file(&self) -> &File {
        &self.file
    }
}

/// It counts as a backup only with a ticket, and once that is said to be saved.
pub async fn backup(agent: Agent, Query(given): Query<Ticket>) -> Result<Response> {
    agent.check_owner()?;
    let make = async move {
        let (file, mark) = agent.make_backup().await?;
        Ok((file, move || {
            (given.ticket).inspect(|it| agent.hold_backup(*it, mark));
        }))
    };
    download("lantern-agent.backup", make).await
}

pub async fn people(agent: Agent) -> Result<Response> {
    let make = async { Ok((agent.export_people().await?, || ())) };
    download("people.xlsx", make).await
}

pub async fn invitations(agent: Agent, Json(wanted): Json<MailMerge>) -> Result<Response> {
    let make = async { Ok((agent.export_invitations(wanted).await?, || ())) };
    download("invitations.xlsx", make).await
}

pub async fn alerts(agent: Agent) -> Result<Response> {
    let make = async { Ok((agent.export_alerts().await?, || ())) };
    download("alerts.xlsx", make).await
}

/// `make` gives the file, and what to do when only its last piece is left to go.
async fn download<F: Download, D: FnOnce() + Send + 'static>(
    name: &str,
    make: impl Future<Output = Result<(F, D)>>,
) -> Result<Response> {
    let permit = UNDER_WAY.acquire().await;
    let (file, done) = make.await?;
    let length = file.file().metadata()?.len();
    let (sender, mut pieces) = mpsc::channel(1);
    // A body is not polled while its reader is stalled, so a task of its own keeps the time.
    tokio::spawn(async move {
        let _given_up = feed(file, length, sender, done).await;
        drop(permit);
    });
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (
            header::CONTENT_DISPOSITION,
            format!("attachment; filename={name}"),
        ),
        (header::CONTENT_LENGTH, length.to_string()),
    ];
    let body = stream::poll_fn(move |context| pieces.poll_recv(context));
    Ok((headers, Body::from_stream(body.map(Ok::<_, io::Error>))).into_response())
}

/// `None` if it ends early, which the reader sees as an answer that is cut short.
async fn feed(
    mut file: impl Download,
    mut left: u64,
    sender: mpsc::Sender<Bytes>,
    done: impl FnOnce(),
) -> Option<()> {
    loop {
        let room = tokio::time::timeout(LONGEST_PAUSE, sender.reserve());
        let room = room.await.ok()?.ok()?;
        let read = tokio::task::spawn_blocking(move || {
            let mut piece = vec![0; left.min(PIECE_BYTES as u64) as usize];
            (file.read_exact(&mut piece)).map(|()| (file, Bytes::from(piece)))
        });
        let piece;
        (file, piece) = read.await.ok()?.ok()?;
        left -= piece.len() as u64;
        if left == 0 {
            done();
            room.send(piece);
            return Some(());
        }
        room.send(piece);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unread_downloads_hold_two_files_for_a_while_and_count_for_nothing() {
        static DONE: AtomicU32 = AtomicU32::new(0);
        let start = || {
            download("file", async {
                let file = tempfile::tempfile()?;
                file.set_len(1 << 20)?;
                Ok((file, || _ = DONE.fetch_add(1, Relaxed)))
            })
        };
        let length = async |answer: Response| {
            let body = axum::body::to_bytes(answer.into_body(), usize::MAX).await;
            body.unwrap().len()
        };
        let began = tokio::time::Instant::now();
        let (unread, _also_unread) = (start().await.unwrap(), start().await.unwrap());
        let read = start().await.unwrap();
        assert!(began.elapsed() >= LONGEST_PAUSE);
        assert_eq!(length(read).await, 1 << 20);
        assert!(length(unread).await <= PIECE_BYTES);
        assert_eq!(DONE.load(Relaxed), 1);
    }
}
