//! A source's connections to partners. Each carries the fetches of all readers who chose that partner.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lantern_link::{dial, tls};
use lantern_protocol::clock::now_ms;
use lantern_protocol::light::{Ask, Frame, Pass, Refused, Reply, UPGRADE};
use lantern_protocol::{Bucket, RelayEntry, RelayId, egress};
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, BufReader};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::frames::{IDLE_LIMIT, receive, send};
use super::sums::WAIT_LIMIT;
use crate::shared::Shared;

/// Lets the partner wait for a page, and still leaves the phone time to hear whose fault it was.
const ANSWER_LIMIT: Duration = WAIT_LIMIT.saturating_add(Duration::from_millis(200));
/// A link that owes answers and is silent for this long is made anew.
const SILENCE_LIMIT: Duration = Duration::from_secs(3);
/// Fetches gather for this long, so that they share a packet and a system call.
const LINGER: Duration = Duration::from_millis(10);
/// Fetches that wait to be sent, and as many that wait for their answers.
pub(super) const LINK_FETCHES: usize = 4096;
const NO_ANSWER: Refused = Refused {
    status: 502,
    retry_s: 0,
};

type Answer = oneshot::Sender<Result<Bytes, Refused>>;
type Owed = Mutex<HashMap<u64, Answer>>;

pub(super) struct Links {
    shared: Arc<Shared>,
    open: Mutex<HashMap<RelayId, mpsc::Sender<(Pass, Answer)>>>,
}

impl Links {
    pub fn new(shared: Arc<Shared>) -> Self {
        let open = Mutex::default();
        Self { shared, open }
    }

    /// The link gives the pass its id.
    pub async fn pass(&self, partner: RelayId, pass: Pass) -> Result<Bytes, Refused> {
        let (answer, answered) = oneshot::channel();
        let link = self.link(partner, pass.bucket).ok_or(NO_ANSWER)?;
        link.try_send((pass, answer)).or(Err(NO_ANSWER))?;
        let answer = timeout(ANSWER_LIMIT, answered).await;
        answer.ok().and_then(Result::ok).ok_or(NO_ANSWER)?
    }

    /// A reader can have this relay dial only a replica of the reader's own bucket.
    fn link(&self, partner: RelayId, bucket: Bucket) -> Option<mpsc::Sender<(Pass, Answer)>> {
        let mut open = self.open.lock();
        if let Some(link) = open.get(&partner).filter(|link| !link.is_closed()) {
            return Some(link.clone());
        }
        let directories = self.shared.cache.source.directories();
        let shard = directories.latest().settings.shard_of(bucket)?;
        let version = (directories.current_and_coming(now_ms()))
            .find(|version| version.replicas(shard).contains(&partner))?;
        let (link, passes) = mpsc::channel(LINK_FETCHES);
        tokio::spawn(carry(
            self.shared.clone(),
            version.relay(partner)?.clone(),
            bucket,
            passes,
        ));
        open.insert(partner, link.clone());
        Some(link)
    }
}

/// Whatever still waits when this ends gets no answer, and the next fetch opens a new link.
async fn carry(
    shared: Arc<Shared>,
    partner: RelayEntry,
    bucket: Bucket,
    passes: mpsc::Receiver<(Pass, Answer)>,
) -> io::Result<()> {
    let socket = dial::tcp(&partner.public_address, None, SILENCE_LIMIT).await?;
    let connector = TlsConnector::from(tls::anonymous_client(partner.card.signing));
    let stream = timeout(SILENCE_LIMIT, connector.connect(tls::server_name(), socket)).await??;
    let mut stream = BufReader::new(stream);
    timeout(SILENCE_LIMIT, upgrade(&mut stream, bucket)).await??;
    let (owed, (reading, writing)) = (Owed::default(), tokio::io::split(stream));
    tokio::select! {
        ended = ask(&shared, writing, passes, &owed) => ended,
        ended = tokio::task::coop::unconstrained(hear(reading, &owed)) => ended,
        ended = watch(&owed) => ended,
    }
}

async fn upgrade(
    stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
    bucket: Bucket,
) -> io::Result<()> {
    let request = format!(
        "GET /v1/buckets/{bucket}/light HTTP/1.1\r\nHost: lantern\r\n\
         Connection: upgrade\r\nUpgrade: {UPGRADE}\r\n\r\n"
    );
    send(stream, request.as_bytes()).await?;
    let (mut head, mut stream) = (Vec::new(), stream.take(1024));
    while !head.ends_with(b"\r\n\r\n") && stream.read_until(b'\n', &mut head).await? > 0 {}
    match head.starts_with(b"HTTP/1.1 101") {
        true => Ok(()),
        false => Err(io::ErrorKind::ConnectionRefused.into()),
    }
}

async fn ask(
    shared: &Shared,
    mut stream: impl AsyncWrite + Unpin,
    mut passes: mpsc::Receiver<(Pass, Answer)>,
    owed: &Owed,
) -> io::Result<()> {
    let mut ids = 0..;
    // It hangs up well before the partner would.
    while let Some(first) = timeout(IDLE_LIMIT / 2, passes.recv()).await? {
        sleep(LINGER).await;
        let (mut frames, others) = (Vec::new(), std::iter::from_fn(|| passes.try_recv().ok()));
        for ((pass, answer), id) in [first].into_iter().chain(others).zip(&mut ids) {
            let mut owed = owed.lock();
            if owed.len() < LINK_FETCHES {
                frames.extend(Ask::Pass(Pass { id, ..pass }).frame());
                owed.insert(id, answer);
            }
        }
        shared.uplink.make_way(egress::with_packets(frames.len()));
        send(&mut stream, &frames).await?;
    }
    Ok(())
}

async fn hear(mut stream: impl AsyncRead + Unpin, owed: &Owed) -> io::Result<()> {
    while let Reply::Passed(id, sums) = receive(&mut stream, Reply::MAX_BYTES).await? {
        // The reader may have gone.
        _ = owed.lock().remove(&id).map(|answer| answer.send(sums));
    }
    Err(io::ErrorKind::InvalidData.into())
}

/// Ends once a fetch has gone unanswered between two looks.
async fn watch(owed: &Owed) -> io::Result<()> {
    loop {
        let oldest = owed.lock().keys().min().copied();
        sleep(SILENCE_LIMIT).await;
        if oldest.is_some_and(|id| owed.lock().contains_key(&id)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
}
