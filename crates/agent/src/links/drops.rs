//! Fetching every relay's drop on a clock. Nothing here has a key, or waits for what has one.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::Request;
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper_util::rt::TokioIo;
use lantern_link::dial::{self, Proxy};
use lantern_link::tls;
use lantern_protocol::reply_drop::{Batch, CAPACITY, FEW_REPLIES, KEPT_DAYS, PATH, Relays};
use lantern_protocol::{Directories, Hash, PublicKey, RelayEntry, RelayId};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, timeout};
use tokio_rustls::TlsConnector;

use crate::now_ms;
use crate::store::{Row, Table};

const CONNECT_LIMIT: Duration = Duration::from_secs(10);
const FETCH_LIMIT: Duration = Duration::from_secs(120);
/// A relay may give a whole drop at once, and then one more reply in each such time. That is twice
/// what an honest one can take in.
const REPLY_GAP: Duration = Duration::from_secs(KEPT_DAYS * 86_400 / 2 / CAPACITY as u64);

/// How far each relay's drop has been read.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Marks(pub BTreeMap<RelayId, u64>);

impl Row for Marks {
    const TABLE: Table = Table::DropMarks;
}

/// A relay's answer, even one with no reply in it.
pub struct Fetch {
    pub relay: RelayId,
    pub batch: Batch,
    pub began: Instant,
    pub ended: Instant,
    pub relays: Arc<Relays>,
}

pub type Fetched = UnboundedReceiver<Fetch>;
type Failure = Box<dyn Error + Send + Sync>;

pub struct Drops {
    device: PublicKey,
    proxy: Option<Proxy>,
    first_marks: Marks,
    fetched: UnboundedSender<Fetch>,
    relays: watch::Sender<Arc<Relays>>,
    /// When `relays` was last worked out.
    version_and_day: (u32, u64),
    /// By relay and address. Dropping a set ends its task.
    fetchers: BTreeMap<(RelayId, String), JoinSet<()>>,
}

struct Fetcher {
    relay: RelayEntry,
    relays: watch::Receiver<Arc<Relays>>,
    proxy: Option<Proxy>,
    mark: u64,
    connection: Option<(SendRequest<String>, JoinSet<hyper::Result<()>>)>,
}

/// The time by which all that a relay has given would have been due.
struct Ration(Instant);

impl Drops {
    pub fn new(device: PublicKey, proxy: Option<Proxy>, first_marks: Marks) -> (Self, Fetched) {
        let (fetched, receiver) = unbounded_channel();
        let fetchers = BTreeMap::new();
        (
            Self {
                device,
                proxy,
                first_marks,
                fetched,
                relays: watch::Sender::default(),
                version_and_day: (0, 0),
                fetchers,
            },
            receiver,
        )
    }

    pub fn follow(&mut self, directories: &Directories, unix_ms: u64) {
        let directory = directories.at_time(unix_ms);
        let seen = (directory.version, unix_ms / 86_400_000);
        if std::mem::replace(&mut self.version_and_day, seen) == seen {
            return;
        }
        // About one request a second. A relay closes a connection that is idle for a minute.
        let period = Duration::from_secs(directory.relays.len().clamp(5, 45) as u64);
        self.relays
            .send_replace(Arc::new(Relays::at(directories, unix_ms)));
        let mut old = std::mem::take(&mut self.fetchers);
        for relay in &directory.relays {
            let key = (relay.id, relay.public_address.clone());
            let task = old.remove(&key).unwrap_or_else(|| {
                let fetcher = Fetcher {
                    relay: relay.clone(),
                    relays: self.relays.subscribe(),
                    proxy: self.proxy.clone(),
                    mark: self.first_marks.0.get(&relay.id).copied().unwrap_or(0),
                    connection: None,
                };
                let first = first_fetch(&self.device, relay, period);
                JoinSet::from_iter([fetcher.run(first, period, self.fetched.clone())])
            });
            self.fetchers.insert(key, task);
        }
    }
}

/// Each agent has its own moment in the period for each relay, which anyone can work out.
fn first_fetch(device: &PublicKey, relay: &RelayEntry, period: Duration) -> Instant {
    let hash = Hash::of(&[&device.0, &relay.card.signing.0]).0;
    let wait_ms = (u64::from_be_bytes(hash.as_chunks().0[0]).wrapping_sub(now_ms()))
        % period.as_millis() as u64;
    Instant::now() + Duration::from_millis(wait_ms)
}

impl Fetch {
    /// Whether the relay has now given all that it held when the fetch began.
    pub fn has_reached_the_end(&self) -> bool {
        self.batch.replies.len() < FEW_REPLIES
    }
}

impl Fetcher {
    async fn run(mut self, first: Instant, period: Duration, fetched: UnboundedSender<Fetch>) {
        let mut ration = Ration(Instant::now());
        let mut clock = interval_at(first, period);
        clock.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let now = clock.tick().await;
            if !ration.allows(now) {
                continue;
            }
            let began = Instant::now();
            match timeout(FETCH_LIMIT, self.fetch())
                .await
                .unwrap_or_else(|late| Err(late.into()))
            {
                Ok(batch) => {
                    ration.spend(batch.replies.len(), now);
                    self.mark = batch.mark;
                    _ = fetched.send(Fetch {
                        relay: self.relay.id,
                        batch,
                        began,
                        ended: Instant::now(),
                        relays: self.relays.borrow().clone(),
                    });
                }
                Err(error) => tracing::debug!(relay = %self.relay.id, %error, "no drop"),
            }
        }
    }

    async fn fetch(&mut self) -> Result<Batch, Failure> {
        let (mut sender, driver) = match self.connection.take().filter(|it| it.0.is_ready()) {
            Some(open) => open,
            None => {
                let socket = dial::tcp(
                    &self.relay.public_address,
                    self.proxy.as_ref(),
                    CONNECT_LIMIT,
                )
                .await?;
                let connector = TlsConnector::from(tls::anonymous_client(self.relay.card.signing));
                let stream = connector.connect(tls::server_name(), socket).await?;
                let (sender, driver) = handshake(TokioIo::new(stream)).await?;
                (sender, JoinSet::from_iter([driver]))
            }
        };
        let request = Request::get(format!("{PATH}?after={}", self.mark)).header("host", "lantern");
        let (head, body) = sender
            .send_request(request.body(String::new())?)
            .await?
            .into_parts();
        let body = Limited::new(body, Batch::MAX_BYTES)
            .collect()
            .await?
            .to_bytes();
        self.connection = Some((sender, driver));
        let batch = Batch::decode(&body).filter(|_| head.status.is_success());
        Ok(batch.ok_or_else(|| format!("no batch came, with status {}", head.status))?)
    }
}

impl Ration {
    fn allows(&self, now: Instant) -> bool {
        self.0 <= now + REPLY_GAP * CAPACITY as u32
    }

    fn spend(&mut self, replies: usize, now: Instant) {
        self.0 = self.0.max(now) + REPLY_GAP * replies as u32;
    }
}

#[test]
fn a_relay_that_never_runs_out_gives_about_three_drops_in_its_first_week() {
    use lantern_protocol::reply_drop::BATCH_REPLIES;
    let start = Instant::now();
    let (mut ration, mut given) = (Ration(start), 0);
    for now in (0..KEPT_DAYS * 86_400)
        .step_by(5)
        .map(|it| start + Duration::from_secs(it))
    {
        if ration.allows(now) {
            ration.spend(BATCH_REPLIES, now);
            given += BATCH_REPLIES;
        }
    }
    assert!(given.abs_diff(3 * CAPACITY) < 2 * BATCH_REPLIES, "{given}");
}
