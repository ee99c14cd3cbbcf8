//! Stands between agents and relays with the relays' keys, and so reads what each relay is sent.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use lantern_link::{Acceptor, Credentials, Link, Sender, connect};
use lantern_local_federation::founding::Local;
use lantern_protocol::{CertifiedReceipt, Columns, RelayEntry, RelayId, Round, Shard};
use lantern_round::{Invite, Offer, ToAgent, ToRelay};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep_until};

use crate::check::testbed::{Testbed, mesh_listener};
use crate::network::INTERCEPTOR;
use crate::time::now_ms;

/// An offer, as one relay got it.
#[derive(Clone)]
pub struct Arrival {
    pub agent: usize,
    pub columns: Bytes,
}

pub type Arrivals = BTreeMap<(Shard, Round), Vec<Arrival>>;
/// How many the relays sent for each round.
pub type Invites = BTreeMap<(Shard, Round), u32>;

/// What the relays behind the interceptor do differently.
#[derive(Clone, Copy)]
pub struct Meddling {
    /// Whether the leader ignores this agent's offer in this round.
    pub ignores: fn(usize, Round) -> bool,
    /// What becomes of this relay's receipt to this agent for this round.
    pub receipt: fn(RelayId, usize, Round) -> Fate,
}

pub enum Fate {
    Sent,
    /// It is sent half a round after the offers for this round.
    HeldUntil(Round),
    Withheld,
}

/// Changes the columns of an agent's offer that is due at this time, before any relay has them.
pub type Flaw = Box<dyn FnMut(usize, u64, &mut Bytes) + Send>;

pub struct Interceptor {
    shared: Arc<Shared>,
    pub runtime: Runtime,
}

struct Shared {
    federation: Local,
    meddling: Option<Meddling>,
    flaw: Mutex<Option<Flaw>>,
    links: Mutex<HashMap<(RelayId, usize), Sender>>,
    arrivals: Mutex<Arrivals>,
    invites: Mutex<Invites>,
}

impl Interceptor {
    /// With no `meddling` there are no relays behind it, and agents hear only what [`Self::send`] says.
    pub fn start(testbed: &Testbed, meddling: Option<Meddling>) -> Result<Self> {
        let runtime = Runtime::new()?;
        let shared = Arc::new(Shared {
            federation: testbed.cluster.federation().clone(),
            meddling,
            flaw: Mutex::default(),
            links: Mutex::default(),
            arrivals: Mutex::default(),
            invites: Mutex::default(),
        });
        for (entry, identity) in testbed
            .directory()
            .relays
            .iter()
            .zip(&shared.federation.relays)
        {
            let address = (INTERCEPTOR, mesh_listener(entry)?.port());
            let listener = runtime.block_on(TcpListener::bind(address))?;
            let me = Credentials::new(identity);
            let (shared, entry) = (shared.clone(), entry.clone());
            runtime.spawn(async move {
                let acceptor = Acceptor::new(&me);
                while let Ok((socket, _)) = listener.accept().await {
                    if let Ok(link) = acceptor.accept(socket).await {
                        tokio::spawn(shared.clone().serve(entry.clone(), link));
                    }
                }
            });
        }
        testbed.proxy.change(|rules| rules.intercepted = true);
        Ok(Self { shared, runtime })
    }

    /// Whether the agent has linked to every relay since the last [`Self::forget_links`].
    pub fn is_linked(&self, agent: usize) -> bool {
        let (links, relays) = (
            self.shared.links.lock(),
            &self.shared.federation.directory.relays,
        );
        relays
            .iter()
            .all(|relay| links.contains_key(&(relay.id, agent)))
    }

    pub fn forget_links(&self) {
        self.shared.links.lock().clear();
    }

    pub fn send(&self, from: RelayId, agent: usize, frame: &ToAgent) {
        let link = self.shared.links.lock().get(&(from, agent)).cloned();
        // An agent may hang up on a relay that lies.
        let _ = link.map(|mut link| self.runtime.block_on(link.send(frame)));
    }

    pub fn plant(&self, flaw: Flaw) {
        *self.shared.flaw.lock() = Some(flaw);
    }

    pub fn take_arrivals(&self) -> Arrivals {
        std::mem::take(&mut self.shared.arrivals.lock())
    }

    pub fn take_invites(&self) -> Invites {
        std::mem::take(&mut self.shared.invites.lock())
    }
}

impl Shared {
    async fn serve(self: Arc<Self>, relay: RelayEntry, mut near: Link) -> Result<()> {
        let organizers = &self.federation.organizers;
        let agent = organizers
            .iter()
            .position(|one| one.public_key() == near.peer);
        let agent = agent.context("a stranger")?;
        (self.links.lock()).insert((relay.id, agent), near.sender.clone());
        let Some(meddling) = self.meddling else {
            loop {
                self.note(agent, &mut near.receiver.receive().await?);
            }
        };
        let (address, me) = (mesh_listener(&relay)?, Credentials::new(&organizers[agent]));
        let mut far = connect(&address.to_string(), &me, relay.card.signing).await?;
        let mut held = VecDeque::new();
        loop {
            let due = held.front().map(|(due, _)| *due);
            tokio::select! {
                frame = near.receiver.receive() => {
                    let mut frame = frame?;
                    if self.note(agent, &mut frame) {
                        far.sender.send(&frame).await?;
                    }
                }
                frame = far.receiver.receive() => {
                    let frame = frame?;
                    if let ToAgent::Invite(Invite { task, .. }) = &frame {
                        *self.invites.lock().entry((task.shard(), task.round())).or_default() += 1;
                    }
                    let ToAgent::Receipt(CertifiedReceipt { receipt, .. }) = &frame else {
                        near.sender.send(&frame).await?;
                        continue;
                    };
                    match (meddling.receipt)(relay.id, agent, receipt.round) {
                        Fate::Sent => near.sender.send(&frame).await?,
                        Fate::HeldUntil(round) => {
                            let wait = self.wait_past(receipt.shard, round);
                            held.push_back((Instant::now() + wait, frame));
                            held.make_contiguous().sort_by_key(|(due, _)| *due);
                        }
                        Fate::Withheld => {}
                    }
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    near.sender.send(&held.pop_front().context("nothing is held")?.1).await?;
                }
            }
        }
    }

    fn wait_past(&self, shard: Shard, round: Round) -> Duration {
        let directory = &self.federation.directory;
        let due_ms =
            directory.offer_time_ms(shard, round) + u64::from(directory.settings.round_ms) / 2;
        Duration::from_millis(due_ms.saturating_sub(now_ms()))
    }

    /// Returns whether the frame goes on.
    fn note(&self, agent: usize, frame: &mut ToRelay) -> bool {
        let &mut ToRelay::Offer {
            shard,
            round,
            offer: Offer::Columns(ref mut bytes) | Offer::Channels(Columns { ref mut bytes, .. }),
        } = frame
        else {
            return true;
        };
        if let Some(flaw) = &mut *self.flaw.lock() {
            flaw(
                agent,
                self.federation.directory.offer_time_ms(shard, round),
                bytes,
            );
        }
        let columns = bytes.clone();
        (self.arrivals.lock().entry((shard, round)).or_default()).push(Arrival { agent, columns });
        !self.meddling.is_some_and(|how| (how.ignores)(agent, round))
    }
}
