//! One run of one of two neighbouring workloads, and what two observers make of it.
//!
//! Both observers know both workloads and every fault. To know what the other workload would have
//! claimed, the trial runs its agents too, and throws their shares away.

use std::collections::BTreeMap;

use lantern_protocol::{Directories, OrganizerId, Round};
use prio::field::Field64;
use rand::RngExt;

use super::network::{Faults, Network, Packet};
use lantern_budget::message::{self, Peer, Step};
use lantern_budget::{Claimant, Ledger, Terms, shares};

pub(super) const PERIODS: u64 = 12;
/// The period in which the second workload first has more than the first.
pub(super) const PARTING_PERIOD: u64 = 2;
/// The longest text, at which every notification claims its whole unit.
const TEXT_BYTES: u64 = 4096;
/// A relay crashes about every three minutes.
const FAULTS: Faults = Faults {
    crash: 0.01,
    lag: 0.02,
    loss: 0.005,
};
const AGENT_CRASH: f64 = 0.001;

/// `copies` alerts to `recipients` members each.
#[derive(Clone, Copy)]
pub(super) struct Alerts {
    pub period: u64,
    pub organizer: usize,
    pub copies: u64,
    pub recipients: u64,
}

#[derive(Default)]
pub(super) struct Outcome {
    /// The log-likelihood ratio, up to a factor, for someone who has one relay of every pair.
    pub relay_score: f64,
    /// The columns that one opener publishes just after the workloads part.
    pub pace_score: f64,
    pub crashes: u64,
    pub sums_opened: u64,
    pub sums_abandoned: u64,
}

struct Agent {
    ledger: Ledger,
    claimant: Claimant,
}

#[derive(Default)]
struct Seen {
    /// What each organizer claimed, in each workload.
    claims: BTreeMap<OrganizerId, [u64; 2]>,
    /// The noise of the pair's first relay.
    noise: i64,
    /// The part that arrived first.
    part: Option<Field64>,
}

struct Trial<'a> {
    network: Network<'a>,
    real: usize,
    /// Each organizer's agent in each workload.
    agents: Vec<[Agent; 2]>,
    /// Attempts in which agents have sent shares, until their sum is opened.
    attempts: BTreeMap<Round, Seen>,
    outcome: Outcome,
}

/// With `repeats`, agents claim every earlier alert again in every round.
pub(super) fn run(
    directories: &Directories,
    workloads: &[Vec<Alerts>; 2],
    real: usize,
    repeats: bool,
    seed: u64,
) -> Outcome {
    let terms = Terms::of(directories.latest()).expect("the audit has a budget");
    let sum_rounds = u64::from(terms.budget.sum_rounds);
    let agent = |device| Agent {
        ledger: Ledger::default(),
        claimant: Claimant::new(device),
    };
    let organizers = terms.directory.organizers.iter();
    let mut trial = Trial {
        network: Network::new(directories, Round(sum_rounds), FAULTS, seed),
        real,
        agents: organizers.map(|o| [o.card.signing; 2].map(agent)).collect(),
        attempts: BTreeMap::new(),
        outcome: Outcome::default(),
    };
    loop {
        if let Some(round) = trial.network.step() {
            let period = round.0 / sum_rounds - 1;
            if period == PERIODS {
                break;
            }
            if repeats || round.0.is_multiple_of(sum_rounds) {
                trial.accept(&terms, workloads, period, repeats);
            }
            trial.watch_pace(round, period);
            trial.crash_agents();
        }
        trial.send_shares();
        while let Some(packet) = trial.network.deliver() {
            trial.receive(packet);
        }
    }
    Outcome {
        crashes: trial.network.crashes,
        sums_abandoned: trial.attempts.len() as u64,
        ..trial.outcome
    }
}

impl Trial<'_> {
    fn accept(&mut self, terms: &Terms, workloads: &[Vec<Alerts>; 2], period: u64, repeats: bool) {
        for (world, workload) in workloads.iter().enumerate() {
            let due = |a: &&Alerts| a.period == period || (repeats && a.period < period);
            for alerts in workload.iter().filter(due) {
                let Agent { ledger, claimant } = &mut self.agents[alerts.organizer][world];
                let weight = alerts.copies * terms.weight(alerts.recipients, TEXT_BYTES);
                claimant.add(ledger.charge(terms, weight, self.network.now_ms));
            }
        }
    }

    fn watch_pace(&mut self, round: Round, period: u64) {
        if (PARTING_PERIOD..PARTING_PERIOD + 5).contains(&period) {
            let sums = self.network.relays[0].counter.sums();
            self.outcome.pace_score +=
                f64::from(sums.pace(self.network.directories.latest(), round));
        }
    }

    fn crash_agents(&mut self) {
        let organizers = &self.network.directories.latest().organizers;
        for (organizer, twins) in organizers.iter().zip(&mut self.agents) {
            if self.network.rng.random_bool(AGENT_CRASH) {
                (twins.iter_mut())
                    .for_each(|agent| agent.claimant = Claimant::new(organizer.card.signing));
            }
        }
    }

    fn send_shares(&mut self) {
        let (directories, now_ms) = (self.network.directories, self.network.now_ms);
        let attempt = directories.latest().settings.round_at(now_ms);
        for (id, twins) in (0..).map(OrganizerId).zip(&mut self.agents) {
            for (world, Agent { claimant, .. }) in twins.iter_mut().enumerate() {
                let before = claimant.pending();
                let Some(shares) = claimant.poll_shares(directories, now_ms, &mut self.network.rng)
                else {
                    continue;
                };
                let seen = self.attempts.entry(attempt).or_default();
                seen.claims.entry(id).or_default()[world] = before - claimant.pending();
                let altered = &self.network.relays[usize::from(shares[0].0.0)].counter;
                seen.noise = altered.own_noise(attempt).unwrap_or(0);
                for (to, bytes) in shares.into_iter().filter(|_| world == self.real) {
                    self.network.send(Packet::Share(id, to, bytes));
                }
            }
        }
    }

    fn receive(&mut self, packet: Packet) {
        let (directories, now_ms) = (self.network.directories, self.network.now_ms);
        match packet {
            Packet::Ready(from, to, bytes) => {
                for agent in &mut self.agents[to.0 as usize] {
                    (agent.claimant).handle_relay(directories, from, &bytes, now_ms);
                }
            }
            Packet::Peer(_, _, bytes) => {
                if let Some(Peer::Step { attempt, step }) = message::decode(&bytes)
                    && let Step::Part { counted, value } = step
                {
                    self.overhear(attempt, &counted, value.into());
                }
            }
            Packet::Share(..) => {}
        }
    }

    /// Opens a sum from its two parts, even if the relays never do, and takes one noise off it.
    fn overhear(&mut self, attempt: Round, counted: &[OrganizerId], part: Field64) {
        let Some(seen) = self.attempts.get_mut(&attempt) else {
            return;
        };
        let Some(other) = seen.part.replace(part) else {
            return;
        };
        let sum = shares::from_field(part + other) - seen.noise;
        let distance = |world: usize| {
            let claims = counted.iter().map(|id| seen.claims[id][world]);
            (sum - claims.sum::<u64>() as i64).abs()
        };
        self.outcome.relay_score += (distance(0) - distance(1)) as f64;
        self.outcome.sums_opened += 1;
        self.attempts.remove(&attempt);
    }
}
