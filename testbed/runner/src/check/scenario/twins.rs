//! Two clusters with the same settings, seed and faults run side by side on the same rounds. In each
//! trial a coin picks which gets which workload, so neither the machine's noise nor a quirk of one
//! cluster can pass for a leak.

use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::view::Viewer;
use crate::check::Options;
use crate::check::testbed::{Action, AgentClient, Cut, GROUPS, MARKER, NAME, Shape, Testbed};
use crate::time::{now_ms, sleep_until_ms};
use lantern_judge::Rule;
use lantern_judge::record::{Comparison, Node, Record, View};

pub const RULES: &[Rule] = &[Rule::Published, Rule::Sizes, Rule::Timing];

const FEWEST_TRIALS: usize = 25;
const MEMBERS: usize = 300;
/// Told any uplink, the twins get this one, and a crowd of phones on each relay that overfills it.
const THIN_UPLINK_MBIT: f64 = 0.1;
const CROWD: usize = 4;
/// Every so many trials both clusters suffer the same fault for one trial.
const FAULT_EVERY: usize = 20;

#[derive(Clone, Copy, PartialEq)]
enum Workload {
    Silence,
    /// Every organizer alerts every member.
    Surge,
    /// The same, with each member's name in the text.
    Merged,
    /// One organizer moves members between groups, and so delivers new audience keys.
    NewKeys,
    /// The last organizer alerts a very long roster, which keeps her agent signing.
    Huge,
    /// One alert to one member: by this organizer, to this of two buckets, after this many rounds.
    One(usize, usize, u64),
}

/// A name, whether the workloads differ in load, and the workloads.
type Pairing = (&'static str, bool, [Workload; 2]);

const ALERT: Workload = Workload::One(0, 0, 0);
const PAIRINGS: [Pairing; 8] = [
    (
        "a surge against silence",
        true,
        [Workload::Surge, Workload::Silence],
    ),
    (
        "a huge alert against silence",
        true,
        [Workload::Huge, Workload::Silence],
    ),
    ("one alert against none", false, [ALERT, Workload::Silence]),
    ("another time", false, [ALERT, Workload::One(0, 0, 2)]),
    ("another bucket", false, [ALERT, Workload::One(0, 1, 0)]),
    ("another organizer", false, [ALERT, Workload::One(1, 0, 0)]),
    (
        "merged texts against silence",
        true,
        [Workload::Merged, Workload::Silence],
    ),
    (
        "new audience keys against silence",
        false,
        [Workload::NewKeys, Workload::Silence],
    ),
];

struct Twin {
    testbed: Testbed,
    agents: Vec<AgentClient>,
    viewer: Viewer,
    /// Members with phones, in different buckets.
    members: [usize; 2],
    /// The control: the wire holds back a busy agent's records for a moment.
    leaky: bool,
    /// For each trial, the organizer and the id of each alert.
    alerts: Vec<Vec<(usize, String)>>,
}

/// Under a budget a surge shows by design, so only small alerts are compared.
pub fn run(options: &Options, folder: &Path, roster: usize) -> Result<Record> {
    let trials = options.trials(PAIRINGS.len()).max(FEWEST_TRIALS);
    let hidden = |pairing: &&Pairing| options.epsilon == 0.0 || !pairing.1;
    let pairings: Vec<Pairing> = PAIRINGS.iter().filter(hidden).copied().collect();
    compare(options, folder, &pairings, trials, roster, false)
}

pub fn leaky(options: &Options, folder: &Path) -> Result<Record> {
    let options = Options {
        relays: 6,
        ..options.clone()
    };
    compare(&options, folder, &[PAIRINGS[0], PAIRINGS[5]], 40, 0, true)
}

fn compare(
    options: &Options,
    folder: &Path,
    pairings: &[Pairing],
    trials: usize,
    roster: usize,
    leaky: bool,
) -> Result<Record> {
    let twin = |name| Twin::start(options, &folder.join(name), roster, leaky);
    let (left, right) = both(|| twin("left"), || twin("right"))?;
    let mut twins = [left, right];
    let comparison = |&(name, of_load, _): &Pairing| Comparison {
        name: name.into(),
        of_load,
        ..Comparison::default()
    };
    let mut comparisons: Vec<Comparison> = pairings.iter().map(comparison).collect();
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    for trial in 0..trials * pairings.len() {
        let index = trial % pairings.len();
        // A trial begins as the last one ends, unless that ran over by more than a moment.
        let round_ms = options.trial_round_ms;
        let start_ms = (now_ms() - round_ms / 2).next_multiple_of(round_ms);
        let faulty = trial % FAULT_EVERY == FAULT_EVERY - 1 && !leaky;
        let fault = faulty.then(|| fault(&mut rng, options.relays));
        let (coin, workloads) = (usize::from(rng.random::<bool>()), pairings[index].2);
        let play =
            |twin: &mut Twin, side: usize| twin.trial(workloads[side], start_ms, fault.as_ref());
        let [left, right] = &mut twins;
        let mut views: [View; 2] = both(|| play(left, coin), || play(right, 1 - coin))?.into();
        views.swap(0, coin);
        comparisons[index].trials.push(views);
    }
    for twin in &twins {
        for (trial, alerts) in twin.alerts.iter().enumerate() {
            let comparison = &mut comparisons[trial % pairings.len()];
            for (organizer, alert) in alerts {
                comparison.alerts += 1;
                comparison.alerts_published +=
                    usize::from(twin.agents[*organizer].saved(alert)? > 0);
            }
        }
    }
    // Links fall back to TCP without a word, and then their usual traffic would go unexamined.
    for channel in ["agent-0 to relays by Udp", "relays to relays by Udp"] {
        let mut views = comparisons.iter().flat_map(|one| one.trials.as_flattened());
        ensure!(
            views.all(|view| view.contains_key(channel)),
            "a trial saw nothing from {channel}"
        );
    }
    let [left, right] = twins.map(|twin| twin.testbed.stop());
    let failures = [left?.failures, right?.failures].concat();
    Ok(Record {
        comparisons,
        failures,
        ..Record::default()
    })
}

fn both<A, B: Send>(
    one: impl FnOnce() -> Result<A>,
    other: impl FnOnce() -> Result<B> + Send,
) -> Result<(A, B)> {
    thread::scope(|scope| {
        let other = scope.spawn(other);
        Ok((one()?, other.join().expect("a twin does not panic")?))
    })
}

/// A fault, and its end.
fn fault(rng: &mut ChaCha8Rng, relays: u16) -> [Action; 2] {
    let side = vec![Node::Relay(rng.random_range(0..relays).into())];
    let cut = Cut {
        side: side.clone(),
        inward: true,
        outward: true,
        clients: false,
    };
    match rng.random_range(0..3) {
        0 => [Action::Kill(side.clone()), Action::Start(side)],
        1 => [Action::Pause(side.clone()), Action::Resume(side)],
        _ => [Action::Cut(cut.clone()), Action::Heal(cut)],
    }
}

impl Twin {
    fn start(options: &Options, folder: &Path, roster: usize, leaky: bool) -> Result<Self> {
        let shape = Shape {
            relays: options.relays,
            round_ms: options.trial_round_ms as u32,
            peak: 2_400 * u32::from(options.relays),
            organizers: 3,
            members: MEMBERS,
            extra_members: roster,
            phones: options
                .uplink_mbit
                .map_or(4, |_| CROWD * usize::from(options.relays)),
        };
        let options = &Options {
            uplink_mbit: options.uplink_mbit.and(Some(THIN_UPLINK_MBIT)),
            ..options.clone()
        };
        let mut testbed = Testbed::found(options, folder, shape)?;
        // A light reader's usual tick is longer than a trial.
        testbed.phone_argument = options
            .light
            .then(|| format!("--tick-ms={}", 2 * options.trial_round_ms));
        // The long roster's keys would keep her agent signing for minutes, in "silence" too.
        testbed.keyless = Some(2);
        testbed.start_all()?;
        testbed.proxy.change(|rules| rules.watched = true);
        let agents: Vec<AgentClient> = (0..shape.organizers)
            .map(|index| AgentClient::new(&testbed, index))
            .collect();
        testbed.wait_for_keys(0..agents.len())?;
        let apart = (1..MEMBERS)
            .find(|&member| testbed.members.buckets[member] != testbed.members.buckets[0]);
        let members = [0, apart.context("all members share a bucket")?];
        Ok(Self {
            viewer: Viewer::default(),
            testbed,
            agents,
            members,
            leaky,
            alerts: Vec::new(),
        })
    }

    /// The view is taken on the clock, however long the agents take to answer.
    fn trial(
        &mut self,
        workload: Workload,
        start_ms: u64,
        fault: Option<&[Action; 2]>,
    ) -> Result<View> {
        let everyone: Vec<usize> = (0..MEMBERS).collect();
        let (senders, members, rounds) = match workload {
            Workload::Silence | Workload::NewKeys => (0..0, None, 0),
            Workload::Surge | Workload::Merged => (0..self.agents.len(), Some(&everyone[..]), 0),
            Workload::Huge => (2..3, None, 0),
            Workload::One(by, to, rounds) => (by..by + 1, Some(&self.members[to..=to]), rounds),
        };
        let delay = |sender| (Node::Agent(sender), Duration::from_millis(2));
        let delays = senders.clone().filter(|_| self.leaky).map(delay).collect();
        self.testbed.proxy.change(|rules| rules.delays = delays);
        let greeting = if workload == Workload::Merged {
            NAME
        } else {
            ""
        };
        let text = format!("{greeting}{}", MARKER.repeat(8));
        let round_ms = self.testbed.options.trial_round_ms;
        let end_ms = start_ms + self.testbed.options.trial_ms();
        let organize = || {
            sleep_until_ms(start_ms + rounds * round_ms);
            if workload == Workload::NewKeys {
                let group = GROUPS + self.alerts.len() % 2;
                (0..8).try_for_each(|_| {
                    self.agents[1].regroup(rand::random_range(0..MEMBERS), group)
                })?;
            }
            let (agents, key) = (&self.agents[senders.clone()], start_ms.to_string());
            let send = |agent: &AgentClient| agent.send(&key, members, &text)?.context("refused");
            let alerts: Vec<String> = agents.iter().map(send).collect::<Result<_>>()?;
            // What is still unsent near the end would blur the next trial.
            sleep_until_ms(end_ms - round_ms / 2);
            for (agent, alert) in agents.iter().zip(&alerts) {
                agent.cancel(alert)?;
            }
            Ok(senders.zip(alerts).collect())
        };
        let observe = || {
            fault
                .map(|[strike, _]| self.testbed.apply(strike))
                .transpose()?;
            sleep_until_ms(end_ms);
            let view = self.viewer.view(&mut self.testbed, start_ms, end_ms)?;
            fault.map(|[_, end]| self.testbed.apply(end)).transpose()?;
            Ok(view)
        };
        let (view, alerts) = both(observe, organize)?;
        self.alerts.push(alerts);
        Ok(view)
    }
}
