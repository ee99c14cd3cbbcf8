//! The core's inputs, and the budget's counter beside the rounds.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use lantern_budget::{Counter, Noise, Outgoing, Recipient, Sums};
use lantern_protocol::{Directories, PublicKey, RelayId, Round, Shard, Stretch};
use lantern_replica::Status;
use lantern_round::{Offer, Refusal, ToAgent};
use rand::CryptoRng;

use crate::lag::Lag;
use crate::output::Output;
use crate::pace::Surroundings;
use crate::rounds::Rounds;

/// Keys and ids are those that a link has proved.
pub enum Input {
    Directories(Arc<Directories>),
    /// Of every replica that this relay runs.
    Replicas(BTreeMap<Shard, Status>),
    /// The percentage of the full pace that the federation's uplinks carry. Under 100, rounds are
    /// skipped, and at most every second one.
    Carried(u8),
    /// The longest that an input or a timer has waited since the last of these, or that the relay has gone
    /// without [a look](crate::LOOK_EVERY_MS), and how long the oldest frame from an agent has been waiting.
    Waits {
        longest_ms: u64,
        backlog_ms: u64,
    },
    AgentLinked(PublicKey),
    AgentUnlinked(PublicKey),
    Offer(PublicKey, Shard, Round, Offer),
    AgentBudget(PublicKey, Bytes),
    PeerBudget(RelayId, Bytes),
    /// The replica would not take the round's pages.
    Refused(Shard, Round, lantern_replica::Refusal),
    Noise(Noise),
}

/// Call [`Self::handle`] for each input, [`Self::handle_time`] after each batch of them and when the
/// time that it returned has come, and then drain [`Self::poll_output`]. Give it the time twice a second
/// at least, or it takes the relay to have been paused.
pub struct Core {
    me: RelayId,
    directories: Arc<Directories>,
    replicas: BTreeMap<Shard, Status>,
    carried_percent: u8,
    lag: Lag,
    stretch: Stretch,
    backlog_ms: u64,
    rounds: Rounds,
    counter: Counter,
    /// The round whose start the counter was last told of.
    counted: Option<Round>,
    announced: Sums,
    outputs: VecDeque<Output>,
}

impl Core {
    /// Saved `sums` let a surge go on after every relay has been down.
    pub fn new(
        me: RelayId,
        directories: Arc<Directories>,
        sums: Sums,
        now_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Self {
        Self {
            me,
            rounds: Rounds::new(me, directories.clone(), now_ms),
            directories,
            replicas: BTreeMap::new(),
            carried_percent: 100,
            lag: Lag::default(),
            stretch: Stretch::NONE,
            backlog_ms: 0,
            counter: Counter::new(me, sums.clone(), rng),
            counted: None,
            announced: sums,
            outputs: VecDeque::new(),
        }
    }

    pub fn handle(&mut self, input: Input, now_ms: u64) {
        match input {
            Input::Directories(directories) => {
                self.rounds.handle_directories(directories.clone());
                self.directories = directories;
            }
            Input::Replicas(replicas) => self.replicas = replicas,
            Input::Carried(percent) => self.carried_percent = percent,
            Input::Waits {
                longest_ms,
                backlog_ms,
            } => {
                self.lag.note(longest_ms, now_ms);
                self.backlog_ms = backlog_ms;
                if std::mem::replace(&mut self.stretch, self.lag.stretch()) != self.stretch {
                    self.outputs.push_back(Output::Stretch(self.stretch));
                }
            }
            Input::AgentLinked(agent) => self.rounds.handle_linked(agent, now_ms),
            Input::AgentUnlinked(agent) => self.rounds.handle_unlinked(&agent),
            Input::Offer(agent, shard, round, offer) => {
                (self.rounds).handle_offer(agent, (shard, round), offer, self.stretch);
            }
            Input::AgentBudget(agent, message) => {
                if let Some(entry) = self.directories.at_time(now_ms).organizer_with_key(&agent) {
                    (self.counter).handle_agent(&self.directories, entry.id, &message);
                }
            }
            Input::PeerBudget(from, message) => {
                let outgoing =
                    (self.counter).handle_relay(&self.directories, from, &message, now_ms);
                self.send_budget(outgoing, now_ms);
            }
            Input::Refused(shard, round, cause) => {
                self.rounds.handle_refusal(shard, round);
                (self.outputs).push_back(Output::lost((shard, round), explain(cause)));
            }
            Input::Noise(noise) => self.counter.handle_noise(noise),
        }
    }

    /// Returns when to call it again at the latest.
    pub fn handle_time(&mut self, now_ms: u64) -> u64 {
        let settings = &self.directories.latest().settings;
        let round = settings.round_at(now_ms);
        let next_round_ms = settings.round_start_ms(round.next());
        let before = self.counted.replace(round);
        if before != Some(round) {
            // A relay that starts within a round sits that one out.
            if before.is_some() {
                let outgoing = self.counter.handle_round(&self.directories, now_ms);
                self.send_budget(outgoing, now_ms);
            }
            let wanted = self.counter.wanted_noise(&self.directories, now_ms);
            self.outputs.extend(wanted.map(Output::Draw));
        }
        let wake_ms = self.rounds.handle_time(&Surroundings {
            now_ms,
            replicas: &self.replicas,
            sums: self.counter.sums(),
            carried_percent: self.carried_percent,
            stretch: self.stretch,
            backlog_ms: self.backlog_ms,
        });
        wake_ms.map_or(next_round_ms, |wake_ms| wake_ms.min(next_round_ms))
    }

    /// For how much of the last seconds the relay has kept something waiting. Pass it on to the replicas.
    pub fn behind_percent(&self) -> u8 {
        self.lag.behind_percent()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        (self.rounds.poll_output()).or_else(|| self.outputs.pop_front())
    }

    fn send_budget(&mut self, outgoing: Vec<Outgoing>, now_ms: u64) {
        for Outgoing { to, bytes } in outgoing {
            let message = Bytes::from(bytes);
            match to {
                Recipient::Relay(relay) => self.outputs.push_back(Output::Budget(relay, message)),
                Recipient::OtherRelays => {
                    let relays = self.directories.at_time(now_ms).relays.iter();
                    let others = relays.filter(|relay| relay.id != self.me);
                    (self.outputs).extend(others.map(|it| Output::Budget(it.id, message.clone())));
                }
                Recipient::Agents => {
                    (self.outputs).push_back(Output::Agents(ToAgent::Budget(message)));
                }
            }
        }
        if self.announced != *self.counter.sums() {
            self.announced = self.counter.sums().clone();
            (self.outputs).push_back(Output::Sums(self.announced.clone()));
        }
    }
}

/// A replica's refusal, as agents are told it. It is about the round, and never about one offer.
fn explain(cause: lantern_replica::Refusal) -> Refusal {
    use lantern_replica::Refusal as Cause;
    match cause {
        Cause::NotLeader | Cause::NoMajority => Refusal::NoMajority,
        Cause::Recovering => Refusal::CatchingUp,
        Cause::DiskFull => Refusal::DiskFull,
        Cause::Overloaded | Cause::Stuck => Refusal::Overloaded,
        Cause::StaleRound | Cause::FutureRound | Cause::Malformed => Refusal::Aborted,
    }
}
