//! The task that drives the relay's [`Core`]: it feeds it messages and the time, and carries out the result.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lantern_budget::Noise;
use lantern_link::{Acceptor, Dialler, Order, Sender, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{PublicKey, RelayId, Stretch, fresh};
use lantern_relay_core::{Core, Input, LOOK_EVERY_MS, Output};
use lantern_replica::{Proposal, Refusal};
use lantern_round::ToAgent;
use lantern_serve::Server;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::budget::SavedSums;
use crate::message::{Call, IN_ORDER};
use crate::operate::Counters;
use crate::peers::Peers;
use crate::shards::Shards;
use crate::versions::Versions;

/// Inputs handled between two looks at the clock.
const INPUT_BATCH: usize = 256;

pub enum Arrival {
    AgentLinked(PublicKey, Sender),
    Input(Input),
}

/// What the core is told of, and sends through.
pub struct Handles {
    pub me: RelayId,
    pub versions: Versions,
    pub peers: Peers,
    pub shards: Shards,
    pub sums: SavedSums,
    pub server: Arc<Server>,
    pub counters: Arc<Counters>,
    pub links: (Acceptor, Dialler),
}

struct Driver {
    handles: Handles,
    core: Core,
    agents: HashMap<PublicKey, Sender>,
    draws: JoinSet<Noise>,
    stretch: Stretch,
    looked: Instant,
}

pub async fn run(handles: Handles, mut arrivals: mpsc::Receiver<Arrival>) {
    let (me, sums) = (handles.me, handles.sums.get());
    let core = Core::new(
        me,
        handles.versions.get(),
        sums,
        now_ms(),
        &mut fresh::rng(),
    );
    let mut driver = Driver {
        handles,
        core,
        agents: HashMap::new(),
        draws: JoinSet::new(),
        stretch: Stretch::NONE,
        looked: Instant::now(),
    };
    let mut batch = Vec::new();
    loop {
        driver.look_around();
        batch.drain(..).for_each(|arrival| driver.take(arrival));
        let wake_ms = driver.core.handle_time(now_ms());
        while let Some(output) = driver.core.poll_output() {
            driver.carry_out(output);
        }
        (driver.handles.counters.agents).set(driver.agents.len() as i64);
        let sleep_ms = wake_ms.saturating_sub(now_ms()).min(LOOK_EVERY_MS);
        // No replica wakes it: the task would then queue behind every receipt that replicas have woken.
        tokio::select! {
            _ = arrivals.recv_many(&mut batch, INPUT_BATCH) => {}
            () = sleep(Duration::from_millis(sleep_ms)) => {}
        }
    }
}

impl Driver {
    fn look_around(&mut self) {
        let waits = self.handles.links.0.take_waits();
        let away = std::mem::replace(&mut self.looked, Instant::now()).elapsed();
        self.handle(Input::Waits {
            longest_ms: waits.longest.max(away).as_millis() as u64,
            backlog_ms: waits.backlog.as_millis() as u64,
        });
        let (held, behind) = (self.handles.shards.all(), self.core.behind_percent());
        (held.values()).for_each(|it| it.replica.set_slowness(self.stretch, behind));
        let held = held.into_iter();
        let statuses = held.map(|(shard, it)| (shard, it.replica.status()));
        self.handle(Input::Replicas(statuses.collect()));
        self.handle(Input::Directories(self.handles.versions.get()));
        self.handle(Input::Carried(self.handles.server.carried_percent()));
        // A finished draw wakes nothing, so that no frame's time shows how long it took.
        while let Some(Ok(noise)) = self.draws.try_join_next() {
            self.handle(Input::Noise(noise));
        }
    }

    fn take(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::AgentLinked(agent, link) => {
                self.agents.insert(agent, link);
                self.handle(Input::AgentLinked(agent));
            }
            Arrival::Input(input) => {
                if let Input::AgentUnlinked(agent) = &input {
                    self.agents.remove(agent);
                }
                self.handle(input);
            }
        }
    }

    fn handle(&mut self, input: Input) {
        self.core.handle(input, now_ms());
    }

    fn carry_out(&mut self, output: Output) {
        let handles = &self.handles;
        handles.counters.count(&output);
        match output {
            Output::Agent(agent, message) => {
                (self.agents.get(&agent)).map(|link| link.push(Order::Any, encode(&message)));
            }
            Output::Agents(message) => {
                let order = match message {
                    ToAgent::Budget(_) => IN_ORDER,
                    _ => Order::Any,
                };
                let frame = encode(&message);
                (self.agents.values()).for_each(|link| _ = link.push(order, frame.clone()));
            }
            Output::Budget(relay, message) => handles.peers.send(relay, &Call::Budget(message)),
            Output::Propose {
                shard,
                round,
                directory,
                pages: columns,
                placing,
            } => {
                let held = handles.shards.get(shard).ok_or(Refusal::NotLeader);
                let proposal = Proposal {
                    round,
                    directory,
                    columns,
                    attestation: None,
                    placing: Some(placing),
                };
                if let Err(refusal) = held.and_then(|it| it.replica.propose(proposal)) {
                    tracing::info!(%shard, %round, %refusal, "could not propose a round");
                    self.handle(Input::Refused(shard, round, refusal));
                }
            }
            Output::Draw(scale) => {
                (self.draws).spawn_blocking(move || scale.draw(&mut fresh::rng()));
            }
            Output::Sums(sums) => handles.sums.set(sums),
            Output::Stretch(stretch) => {
                match stretch.factor() {
                    1 => tracing::info!("the relay has enough processor time again"),
                    times => {
                        tracing::warn!(times, "short of processor time; waiting longer for all")
                    }
                }
                self.stretch = stretch;
                handles.links.0.set_stretch(stretch);
                handles.links.1.set_stretch(stretch);
                let behind = self.core.behind_percent();
                (handles.shards.all().values())
                    .for_each(|it| it.replica.set_slowness(stretch, behind));
            }
            Output::Ended {
                shard,
                round,
                failure,
                ..
            } => {
                failure.inspect(|cause| tracing::info!(%shard, %round, cause, "lost a round"));
            }
        }
    }
}
