//! One of two twin clusters: its workloads, and what is seen of each trial.

use std::ops::Range;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lantern_judge::record::{Node, View};

use super::tally::{Due, Played, Sent};
use super::view::Viewer;
use crate::check::Options;
use crate::check::testbed::{
    Action, AgentClient, App, GROUPS, MARKER, NAME, Progress, Shape, Testbed,
};
use crate::shim::Control;
use crate::time::{now_ms, sleep_until_ms};

const MEMBERS: usize = 300;
/// Told any uplink, the twins get this one, and a crowd of phones on each relay that overfills it.
const THIN_UPLINK_MBIT: f64 = 0.1;
const CROWD: usize = 4;
const ROSTER_KEYS_TIMEOUT: Duration = Duration::from_secs(900);
/// An alert's few syncs still fit in a trial.
const SLOW_SYNC_MS: i64 = 100;
/// The most recipients that one run has.
const LONGEST_LIST: u64 = 512;
/// So many recipients fit in a column, and so many with their names, with room to spare.
const RECORDS_PER_COLUMN: u64 = 11;
const NAMES_PER_COLUMN: u64 = 3;
/// For a trial's text and its proof.
const TEXT_COLUMNS: u64 = 2;

/// What sets one pair of twins apart from the usual.
#[derive(Clone, Copy, PartialEq)]
pub enum Setting {
    /// The last organizer has so many more members, and makes no audience keys.
    Roster(usize),
    /// The same, and the trials begin once they all have her keys.
    KeyedRoster(usize),
    /// Agents and phones have slow disks. One recipient's app takes nothing until a trial is over, and
    /// the other's has gone.
    Hindered,
    /// The organizers' lanes would fill three pages.
    Crowded,
    /// The first organizer is a desk, and the others follow her.
    Following,
    /// The control: the wire holds back a busy agent's records for a moment.
    Leaky,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    Silence,
    /// Every organizer alerts every member.
    Surge,
    /// The same, with each member's name in the text.
    Merged,
    /// One organizer moves members between groups, and so delivers new audience keys.
    NewKeys,
    /// The last organizer alerts a very long roster, which keeps her agent signing.
    Huge,
    /// The desk alerts every member, and marks that. Every other organizer passes it on to them.
    PassedOn,
    /// One alert to one member: by this organizer, to this of two buckets, after this many rounds.
    One(usize, usize, u64),
}

pub struct Twin {
    pub testbed: Testbed,
    pub agents: Vec<AgentClient>,
    viewer: Viewer,
    /// Members with phones, in different buckets.
    members: [usize; 2],
    setting: Setting,
    pub trials: Vec<Played>,
}

impl Twin {
    /// Starts nothing.
    pub fn found(options: &Options, folder: &Path, setting: Setting) -> Result<Self> {
        let (peak, organizers, extra_members) = match setting {
            Setting::Roster(roster) => (2_400, 3, roster),
            // Larger pages get the keys out sooner.
            Setting::KeyedRoster(roster) => (12_000, 3, roster),
            Setting::Crowded => (2_400, 6, 0),
            Setting::Hindered | Setting::Following | Setting::Leaky => (2_400, 3, 0),
        };
        let shape = Shape {
            relays: options.relays,
            round_ms: options.trial_round_ms as u32,
            peak: peak * u32::from(options.relays),
            organizers,
            members: MEMBERS,
            extra_members,
            phones: options
                .uplink_mbit
                .map_or(4, |_| CROWD * usize::from(options.relays)),
        };
        let options = &Options {
            uplink_mbit: options.uplink_mbit.and(Some(THIN_UPLINK_MBIT)),
            ..options.clone()
        };
        let mut testbed = Testbed::found(options, folder, shape)?;
        // The long roster's keys would keep her agent signing for minutes, in "silence" too.
        testbed.keyless = (!matches!(setting, Setting::KeyedRoster(_))).then_some(2);
        let agents: Vec<AgentClient> = (0..shape.organizers)
            .map(|index| AgentClient::new(&testbed, index))
            .collect();
        let apart = (1..MEMBERS)
            .find(|&member| testbed.members.buckets[member] != testbed.members.buckets[0]);
        let members = [0, apart.context("all members share a bucket")?];
        if setting == Setting::Hindered {
            ensure!(members[1] < shape.phones, "all phones share a bucket");
            testbed.apps = members.into_iter().zip([App::slow()?, App::Gone]).collect();
        }
        Ok(Self {
            viewer: Viewer::default(),
            testbed,
            agents,
            members,
            setting,
            trials: Vec::new(),
        })
    }

    /// Between the start of its processes and the first trial.
    pub fn get_ready(&mut self) -> Result<()> {
        let testbed = &mut self.testbed;
        if let Setting::KeyedRoster(_) = self.setting {
            testbed.wait_for_keys_within(ROSTER_KEYS_TIMEOUT, 2..3)?;
        }
        if self.setting == Setting::Following {
            (self.agents[1..].iter()).try_for_each(|it| it.follow(&self.agents[0]))?;
        }
        testbed.wait_for_keys(0..self.agents.len())?;
        if self.setting == Setting::Hindered {
            let clients = [testbed.nodes(Node::Agent), testbed.nodes(Node::Phone)].concat();
            testbed.apply(&Action::Set(clients, Control::SyncDelayMs, SLOW_SYNC_MS))?;
        }
        testbed.proxy.change(|rules| rules.watched = true);
        Ok(())
    }

    /// How long both twins take, if this is the heavier of their workloads.
    pub fn trial_ms(&self, workload: Workload) -> u64 {
        let (options, directory) = (&self.testbed.options, self.testbed.directory());
        // A run saves nobody until it ends, so the trial goes on until one has.
        let (organizer, members, per_column) = match (self.setting, workload) {
            (Setting::Roster(more), Workload::Huge) => (2, MEMBERS + more, RECORDS_PER_COLUMN),
            (Setting::Hindered, Workload::Surge) => (0, MEMBERS, RECORDS_PER_COLUMN),
            (_, Workload::PassedOn) => (0, MEMBERS, RECORDS_PER_COLUMN),
            (_, Workload::Merged) => (0, MEMBERS, NAMES_PER_COLUMN),
            _ => (0, 0, 1),
        };
        let in_bucket = (members as u64).div_ceil(directory.settings.buckets.into());
        let run_rounds = match directory
            .layout
            .iter()
            .flat_map(|it| it.counts())
            .nth(organizer)
        {
            // Each channel gets one column of every page.
            Some((_, channels)) => {
                let in_run = in_bucket.div_ceil(channels.into()).min(LONGEST_LIST);
                let columns = in_run.div_ceil(per_column) + TEXT_COLUMNS * in_run.min(1);
                columns * directory.settings.page_rounds()
            }
            None if workload == Workload::Huge && members > 0 => {
                directory.shares()[0].rounds(LONGEST_LIST.div_ceil(per_column))
            }
            None => directory.shares()[0].rounds(in_bucket.div_ceil(per_column)),
        };
        // A slow disk takes half a trial to accept an alert, and a budget's floor often has no page in the other
        // half. Such trials go on until it is sure to have one.
        let budget = (directory.settings.budget).filter(|_| self.setting == Setting::Hindered);
        let floor_rounds = budget.map_or(0, |it| u64::from(it.floor_rounds) - 1);
        let hops = 1 + u64::from(workload == Workload::PassedOn);
        hops * options.trial_ms() + (run_rounds + floor_rounds) * options.trial_round_ms
    }

    /// The view is taken on the clock, however long the agents take to answer.
    pub fn trial(
        &mut self,
        workload: Workload,
        (start_ms, end_ms): (u64, u64),
        fault: Option<&[Action; 2]>,
    ) -> Result<View> {
        let everyone: Vec<usize> = (0..MEMBERS).collect();
        let (senders, members, rounds) = match workload {
            Workload::Silence | Workload::NewKeys => (0..0, None, 0),
            Workload::Surge | Workload::Merged => (0..self.agents.len(), Some(&everyone[..]), 0),
            Workload::Huge => (2..3, None, 0),
            Workload::PassedOn => (0..1, None, 0),
            Workload::One(by, to, rounds) => (by..by + 1, Some(&self.members[to..=to]), rounds),
        };
        self.testbed.apps.values().try_for_each(App::catch_up)?;
        let is_leaky = self.setting == Setting::Leaky;
        let delay = |sender| (Node::Agent(sender), Duration::from_millis(2));
        let delays = senders.clone().filter(|_| is_leaky).map(delay).collect();
        self.testbed.proxy.change(|rules| rules.delays = delays);
        let greeting = if workload == Workload::Merged {
            NAME
        } else {
            ""
        };
        let text = format!("{greeting}{}", MARKER.repeat(8));
        let round_ms = self.testbed.options.trial_round_ms;
        let organize = || {
            sleep_until_ms(start_ms + rounds * round_ms);
            let new_keys = (workload == Workload::NewKeys).then_some(1);
            if let Some(organizer) = new_keys {
                let group = GROUPS + self.trials.len() % 2;
                (0..8).try_for_each(|_| {
                    self.agents[organizer].regroup(rand::random_range(0..MEMBERS), group)
                })?;
            }
            let send = |organizer: usize| {
                let agent = &self.agents[organizer];
                let due = match (self.setting, workload) {
                    (Setting::KeyedRoster(_), _) => Due::Cohort(agent.progress()?.cohort_records),
                    _ => Due::Member,
                };
                let id = match workload {
                    Workload::PassedOn => agent.send_marked(&start_ms.to_string(), &text)?,
                    _ => agent.send(&start_ms.to_string(), members, &text)?,
                };
                let id = id.context("refused")?;
                Ok(Sent { organizer, id, due })
            };
            let mut alerts = at_once(senders, send)?;
            sleep_until_ms(end_ms - round_ms / 2);
            if workload == Workload::PassedOn {
                // One that comes too late counts as unpublished, and must not spill into the next trial.
                let copy = |organizer: usize| {
                    let (id, due) = (self.agents[organizer].copy_of(&alerts[0].id)?, Due::Member);
                    Ok(Sent { organizer, id, due })
                };
                let copies = at_once(1..self.agents.len(), copy)?;
                alerts.extend(copies);
            }
            Ok(Played {
                progress: quieten(&self.agents, &alerts)?,
                quiet_ms: now_ms(),
                start_ms,
                end_ms,
                alerts,
                new_keys,
            })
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
        let (view, played) = both(observe, organize)?;
        self.trials.push(played);
        Ok(view)
    }
}

/// Notes how far each agent has got, and cancels what is unsent, which would blur the next trial.
fn quieten(agents: &[AgentClient], alerts: &[Sent]) -> Result<Vec<Progress>> {
    at_once(0..agents.len(), |organizer| {
        let progress = agents[organizer].progress()?;
        let mut hers = alerts.iter().filter(|it| it.organizer == organizer);
        hers.try_for_each(|it| agents[organizer].cancel(&it.id))?;
        Ok(progress)
    })
}

/// In turn, the last organizer on a slow disk would miss her trial.
fn at_once<T: Send>(
    organizers: Range<usize>,
    each: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let each = &each;
    thread::scope(|scope| {
        let all = Vec::from_iter(organizers.map(|it| scope.spawn(move || each(it))));
        let joined = all.into_iter().map(|it| it.join());
        joined
            .map(|it| it.expect("a twin does not panic"))
            .collect()
    })
}

/// A trial begins as the last one ends, unless that ran over by more than a moment. It never begins before
/// the last one's alerts were cancelled.
pub fn next_trial_ms(twins: [&Twin; 2]) -> u64 {
    let round_ms = twins[0].testbed.options.trial_round_ms;
    let quiet = (twins.iter()).filter_map(|it| Some(it.trials.last()?.quiet_ms));
    (quiet.fold(now_ms() - round_ms / 2, u64::max)).next_multiple_of(round_ms)
}

pub fn both<A, B: Send>(
    one: impl FnOnce() -> Result<A>,
    other: impl FnOnce() -> Result<B> + Send,
) -> Result<(A, B)> {
    thread::scope(|scope| {
        let other = scope.spawn(other);
        Ok((one()?, other.join().expect("a twin does not panic")?))
    })
}
