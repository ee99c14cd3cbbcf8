//! The task that drives the relay's [`Rounds`]: it feeds them messages and the time, and carries out
//! the result.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lantern_link::{Order, Sender, encode};
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Identity, PublicKey, RelayId, Round, Shard, fresh};
use lantern_replica::Role;
use lantern_round::relay::{Leadership, Output, Rounds, Surroundings, ToPeer};
use lantern_round::{Offer, Refusal};
use lantern_serve::Server;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::budget::Pacing;
use crate::message::Call;
use crate::operate::Counters;
use crate::peers::Peers;
use crate::shards::{Shards, explain};
use crate::versions::Versions;

/// The wall clock can jump, so no sleep is longer than this.
const LONGEST_SLEEP_MS: u64 = 500;
/// Inputs handled between two looks at the clock.
const INPUT_BATCH: usize = 256;

pub enum Input {
    AgentLinked(PublicKey, Sender),
    AgentUnlinked(PublicKey),
    Offer(PublicKey, Shard, Round, Offer),
    Peer(RelayId, ToPeer),
    PeerDown(RelayId),
}

/// What rounds read and send through.
pub struct Handles {
    pub me: RelayId,
    pub identity: Arc<Identity>,
    pub versions: Versions,
    pub peers: Peers,
    pub shards: Shards,
    pub pacing: Pacing,
    pub server: Arc<Server>,
    pub counters: Arc<Counters>,
}

struct Driver {
    handles: Handles,
    rounds: Rounds,
    agents: HashMap<PublicKey, Sender>,
}

pub async fn run(handles: Handles, mut inputs: mpsc::Receiver<Input>) {
    let rounds = Rounds::new(
        handles.me,
        handles.identity.clone(),
        handles.versions.get(),
        now_ms(),
    );
    let mut driver = Driver {
        handles,
        rounds,
        agents: HashMap::new(),
    };
    let mut batch = Vec::new();
    loop {
        driver
            .rounds
            .handle_directories(driver.handles.versions.get());
        batch.drain(..).for_each(|input| driver.handle(input));
        let wake_ms = driver
            .rounds
            .handle_time(&driver.handles, &mut fresh::rng());
        while let Some(output) = driver.rounds.poll_output() {
            driver.carry_out(output);
        }
        driver
            .handles
            .counters
            .agents
            .set(driver.agents.len() as i64);
        let sleep_ms = wake_ms.map_or(u64::MAX, |wake_ms| wake_ms.saturating_sub(now_ms()));
        tokio::select! {
            _ = inputs.recv_many(&mut batch, INPUT_BATCH) => {}
            () = driver.handles.shards.may_lead() => {}
            () = sleep(Duration::from_millis(sleep_ms.min(LONGEST_SLEEP_MS))) => {}
        }
    }
}

impl Driver {
    fn handle(&mut self, input: Input) {
        match input {
            Input::AgentLinked(agent, link) => {
                self.agents.insert(agent, link);
                self.rounds.handle_linked(agent, now_ms());
            }
            Input::AgentUnlinked(agent) => {
                self.agents.remove(&agent);
                self.rounds.handle_unlinked(&agent);
            }
            Input::Offer(agent, shard, round, offer) => {
                self.rounds.handle_offer(agent, shard, round, offer)
            }
            Input::Peer(relay, message) => {
                (self.rounds).handle_peer(relay, message, &self.handles, &mut fresh::rng())
            }
            Input::PeerDown(relay) => self.rounds.handle_peer_down(relay),
        }
    }

    fn carry_out(&mut self, output: Output) {
        let handles = &self.handles;
        handles.counters.count(&output);
        match output {
            Output::Agent(agent, message) => {
                (self.agents.get(&agent)).map(|link| link.push(Order::Any, encode(&message)));
            }
            Output::Agents(message) => {
                let frame = encode(&message);
                self.agents
                    .values()
                    .for_each(|link| _ = link.push(Order::Any, frame.clone()));
            }
            Output::Peer(relay, message) => handles.peers.send(relay, &Call::Round(message)),
            Output::Propose {
                shard,
                round,
                pages,
                attestation,
            } => {
                let held = handles.shards.get(shard).ok_or(Refusal::NotAReplica);
                let attestation = attestation.map(|boxed| *boxed);
                let proposed = held.and_then(|it| {
                    it.replica
                        .propose(round, pages, attestation)
                        .map_err(explain)
                });
                if let Err(refusal) = proposed {
                    tracing::info!(%shard, %round, %refusal, "could not propose a round");
                    self.rounds.handle_refusal(shard, round, refusal);
                }
            }
            Output::Resign(shard) => {
                tracing::warn!(%shard, "resigning after lost rounds; check the clock and links");
                handles
                    .shards
                    .get(shard)
                    .inspect(|held| held.replica.resign());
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

impl Surroundings for Handles {
    fn now_ms(&self) -> u64 {
        now_ms()
    }

    fn leading(&self) -> Vec<(Shard, Leadership)> {
        let statuses =
            (self.shards.all().into_iter()).map(|(shard, it)| (shard, it.replica.status()));
        let leading = statuses.filter(|(_, status)| status.role == Role::Leader);
        Vec::from_iter(leading.map(|(shard, status)| {
            let (last_committed, can_commit) = (status.last_round, status.refusal.is_none());
            (
                shard,
                Leadership {
                    last_committed,
                    can_commit,
                },
            )
        }))
    }

    /// The pace, unless two replicas' uplinks cannot carry it. One that is short can move its phones to
    /// the others, and so no one relay slows a shard.
    fn columns(&self, shard: Shard, round: Round) -> u16 {
        let directories = self.versions.get();
        let directory = directories.at(round);
        let replicas = directory.replicas(shard);
        let mut shares = self.peers.shares(replicas);
        shares.extend(
            replicas
                .contains(&self.me)
                .then(|| self.server.stats().share),
        );
        shares.sort();
        let pace = directory.settings.pace;
        let second = shares.get(usize::from(replicas.len() > 1));
        let carried = second.map_or(pace, |share| share.columns(pace, round.0));
        self.pacing.pace(&directories, round).min(carried)
    }
}
