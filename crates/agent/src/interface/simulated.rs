//! An agent that its caller steps, with no thread or socket of its own.

use std::path::Path;
use std::sync::atomic::Ordering;

use lantern_phone::Network;
use lantern_protocol::{Directories, RelayId, fresh};
use lantern_round::{ToAgent, ToRelay};
use lantern_sending::{Links, Notice, Now, Output, Transport};
use tokio::sync::mpsc::Receiver;

use super::Agent;
use crate::links::Stamper;
use crate::links::reading::Reading;
use crate::threads::SIMULATED_UPTIME_MS;
use crate::worker::{Job, Queues, Worker};
use crate::{Error, Lock, Options, Result, now_ms};

/// The real store, worker and links' decisions. Dropping it is a crash.
///
/// It reads the system's clocks and entropy, but for the uptime, so a simulation must stand in for those.
/// It neither fetches from the drops nor posts to them, and keeps no files beside its store.
pub struct SimulatedAgent {
    agent: Agent,
    worker: Box<Worker>,
    queues: Queues<Receiver<Job>>,
    links: Links,
    stamper: Stamper,
    reading: Reading,
    notices: Vec<Notice>,
    started_ms: u64,
}

impl SimulatedAgent {
    /// For all agents on this thread. Call it before any is opened, and whenever the time moves.
    pub fn set_uptime(ms: u64) {
        SIMULATED_UPTIME_MS.set(Some(ms));
    }

    pub fn open(dir: &Path, lock: &Lock, options: Options) -> Result<Self> {
        let (agent, parts, mut begun) = Agent::open(dir, lock, options)?;
        let (links, stamper) = parts.links.into_decisions();
        let mut simulated = Self {
            agent,
            reading: Reading::new(parts.worker.follower.line().clone()),
            worker: parts.worker,
            queues: parts.queues,
            links,
            stamper,
            notices: Vec::new(),
            started_ms: uptime_ms(),
        };
        simulated.work();
        begun.try_recv().or(Err(Error::Stopped))??;
        Ok(simulated)
    }

    /// Its calls are answered by [`Self::work`].
    pub fn agent(&self) -> Agent {
        self.agent.clone()
    }

    /// The agent as the holder of a script's token meets it, but for the limits on routes.
    pub async fn as_script(agent: Agent, secret: String) -> Result<Agent> {
        Ok(agent.acting_as(agent.scripts_login(secret.as_bytes()).await?))
    }

    /// One pass of the worker. Returns whether there was anything to do.
    pub fn work(&mut self) -> bool {
        (self.worker).turn(&mut self.queues, self.notices.drain(..))
    }

    /// The versions whose relays it dials. `None` while it may dial nobody.
    pub fn dials(&self) -> Option<&Directories> {
        let may_dial = self.links.shared().may_dial.load(Ordering::Relaxed);
        may_dial.then(|| self.links.directories())
    }

    pub fn handle_linked(&mut self, relay: RelayId) {
        self.links.handle_linked(relay);
    }

    pub fn handle_unlinked(&mut self, relay: RelayId) {
        self.stamper.handle_loss(relay);
        self.links.handle_unlinked(relay);
    }

    pub fn handle_frame(&mut self, relay: RelayId, frame: ToAgent, wires: &impl Transport) {
        match frame {
            ToAgent::Welcome { stamp } => self.stamper.handle_welcome(relay, stamp, wires),
            frame => self.links.handle_frame(relay, frame, wires, self.now()),
        }
    }

    /// Runs the links' timers, and returns all that they have to send.
    pub fn poll(&mut self, wires: &impl Transport) -> Vec<(RelayId, ToRelay)> {
        while self.links.poll(wires, self.now(), &mut fresh::rng()) {}
        let mut frames = Vec::new();
        while let Some(output) = self.links.next_output() {
            match output {
                Output::Frame(to, frame) | Output::Offer(to, frame) => frames.push((to, frame)),
                Output::Notice(notice) => self.notices.push(notice),
                Output::Tick => frames.extend(self.stamper.tick(wires)),
            }
        }
        frames
    }

    /// Steps the reader with which it follows desks.
    pub fn read(&mut self, network: impl Network + 'static) {
        if self.dials().is_some() {
            let new_run = || (Box::new(network) as _, Box::new(fresh::rng()) as _);
            self.reading.step((now_ms(), now_ms()), new_run);
        }
    }

    fn now(&self) -> Now {
        Now {
            unix_ms: now_ms(),
            steady_ms: uptime_ms() - self.started_ms,
        }
    }
}

fn uptime_ms() -> u64 {
    SIMULATED_UPTIME_MS.get().expect("the uptime has been set")
}
