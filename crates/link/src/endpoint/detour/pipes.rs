//! Byte streams inside a link, beside its users' messages. The link's dialler opens them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use lantern_protocol::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::{Semaphore, mpsc};

use crate::endpoint::link::{Link, Sender};
use crate::session::{Fault, Order, Traffic, encode};

/// An end may send this many chunks that the other has not yet passed on.
pub const WINDOW_CHUNKS: usize = 32;
const CREDIT_CHUNKS: usize = WINDOW_CHUNKS / 4;

#[derive(Serialize, Deserialize)]
pub enum Step {
    /// To the relay with this key.
    Open(PublicKey),
    Chunk(Bytes),
    /// For [`CREDIT_CHUNKS`] more.
    Credit,
    Close,
}

pub struct Pipes {
    pub link: Sender,
    opened: AtomicU64,
    /// An entry stays until its task has ended, so this bounds the tasks too.
    ends: Mutex<HashMap<u64, End>>,
}

struct End {
    /// `None` once the peer has closed the pipe.
    chunks: Option<mpsc::Sender<Bytes>>,
    credit: Arc<Semaphore>,
}

impl Pipes {
    /// `answer` gets each pipe that the peer opens, and whom it is for.
    pub fn on(
        link: &mut Link,
        mut answer: impl FnMut(PublicKey, DuplexStream) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let pipes = Arc::new(Self {
            link: link.sender.clone(),
            opened: AtomicU64::new(0),
            ends: Mutex::default(),
        });
        let handler = pipes.clone();
        link.receiver.piped = Some(Box::new(move |frame| handler.handle(&frame, &mut answer)));
        pipes
    }

    /// `None` if the link has all the pipes that it may.
    pub fn open(self: &Arc<Self>, target: PublicKey) -> Option<DuplexStream> {
        self.start(self.opened.fetch_add(1, Ordering::Relaxed), Some(target))
    }

    fn handle(
        self: &Arc<Self>,
        frame: &[u8],
        answer: impl FnOnce(PublicKey, DuplexStream),
    ) -> Result<(), Fault> {
        let (pipe, step) = postcard::from_bytes(frame).or(Err(Fault::Malformed))?;
        if let Step::Open(target) = step {
            if let Some(stream) = self.start(pipe, None) {
                answer(target, stream);
            }
            return Ok(());
        }
        let most_bytes = chunk_bytes(self.link.traffic());
        let mut ends = self.ends.lock();
        let Some(end) = ends.get_mut(&pipe) else {
            return Ok(());
        };
        match (step, &end.chunks) {
            (Step::Chunk(chunk), _) if chunk.len() > most_bytes => return Err(Fault::TooLong),
            (Step::Chunk(chunk), Some(chunks)) => {
                if let Err(mpsc::error::TrySendError::Full(_)) = chunks.try_send(chunk) {
                    return Err(Fault::Malformed);
                }
            }
            (Step::Credit, _) if end.credit.available_permits() < WINDOW_CHUNKS => {
                end.credit.add_permits(CREDIT_CHUNKS);
            }
            (Step::Close, _) => end.chunks = None,
            _ => return Err(Fault::Malformed),
        }
        Ok(())
    }

    fn start(self: &Arc<Self>, pipe: u64, target: Option<PublicKey>) -> Option<DuplexStream> {
        let traffic = self.link.traffic();
        let mut ends = self.ends.lock();
        (ends.len() < most_pipes(traffic) && !ends.contains_key(&pipe)).then_some(())?;
        let (chunks, arriving) = mpsc::channel(WINDOW_CHUNKS);
        let credit = Arc::new(Semaphore::new(WINDOW_CHUNKS));
        let end = End {
            chunks: Some(chunks),
            credit: credit.clone(),
        };
        ends.insert(pipe, end);
        let ((theirs, ours), pipes) = (tokio::io::duplex(chunk_bytes(traffic)), self.clone());
        let life = async move {
            if let Some(target) = target {
                pipes.send(pipe, Step::Open(target)).await;
            }
            let (reader, writer) = tokio::io::split(ours);
            tokio::select! {
                _ = pipes.send_all(pipe, reader, &credit) => {}
                _ = pipes.pass_on(pipe, arriving, writer) => {}
            }
            pipes.send(pipe, Step::Close).await;
            pipes.ends.lock().remove(&pipe);
        };
        tokio::spawn(self.link.closed().run_until_cancelled_owned(life));
        Some(theirs)
    }

    async fn send_all(
        &self,
        pipe: u64,
        mut reader: impl AsyncReadExt + Unpin,
        credit: &Semaphore,
    ) -> Option<()> {
        let mut buffer = vec![0; chunk_bytes(self.link.traffic())];
        loop {
            let length = reader.read(&mut buffer).await.ok().filter(|it| *it > 0)?;
            credit.acquire().await.ok()?.forget();
            let chunk = Bytes::copy_from_slice(&buffer[..length]);
            self.send(pipe, Step::Chunk(chunk)).await;
        }
    }

    async fn pass_on(
        &self,
        pipe: u64,
        mut arriving: mpsc::Receiver<Bytes>,
        mut writer: impl AsyncWriteExt + Unpin,
    ) -> Option<()> {
        loop {
            for _ in 0..CREDIT_CHUNKS {
                writer.write_all(&arriving.recv().await?).await.ok()?;
            }
            self.send(pipe, Step::Credit).await;
        }
    }

    pub async fn send(&self, pipe: u64, step: Step) {
        let frame = encode(&(pipe, step));
        self.link.feed(Order::Piped(pipe as u8), frame).await;
    }
}

/// An agent's are within the least that a relay allows her messages.
fn chunk_bytes(traffic: Traffic) -> usize {
    match traffic {
        Traffic::Agent => 3 << 10,
        Traffic::Relay => 16 << 10,
    }
}

/// An agent needs one for each relay that shares a shard with the go-between, and that one for each agent.
pub fn most_pipes(traffic: Traffic) -> usize {
    match traffic {
        Traffic::Agent => 32,
        Traffic::Relay => 4096,
    }
}
