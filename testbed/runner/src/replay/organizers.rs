//! A part of the organizers: the product's agent for each, all in this process.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use lantern_agent::{Agent, Event, Lock, Options, Status};
use rayon::prelude::*;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::agent_process::{AgentProcess, PASSPHRASE};
use super::cues::{Clock, page_ms};
use super::following::{self, Awaited};
use super::ledger::Ledger;
use super::record::{Record, Seen, Sent, add_counts};
use super::roster::{Roster, draft};
use super::{Part, Stage, Times};
use lantern_workload::{Id, Workload};

/// How long agents may take to link to every relay before the workload starts without.
const LINK_TIMEOUT: Duration = Duration::from_secs(30);
/// How long their audience keys may take, at the ordinary pace and with no secret delay.
const KEYS_TIMEOUT: Duration = Duration::from_secs(1800);
const KEYS_POLL: Duration = Duration::from_millis(500);
/// Bounds the due sends that are handed over in one call.
const SENDS_AT_ONCE: usize = 2000;

/// Plays this part's sends. The agents keep their stores in a folder inside `scratch`.
pub fn play(stage: Stage, part: Part, times: Times, scratch: &Path) -> Result<Record> {
    let stage = Arc::new(stage);
    let stores = tempfile::tempdir_in(scratch)?;
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let ledger = Arc::new(Ledger::default());
    let ids = stage.workload.rosters.keys().copied().enumerate();
    let ids: Vec<_> = ids.filter(|(place, _)| part.has(*place)).collect();
    let start = |&(place, id): &(usize, Id)| {
        let dir = stores.path().join(place.to_string());
        Organizer::create(&stage, (place, id), dir, &ledger, runtime.handle())
    };
    let mut organizers: Vec<_> = ids.par_iter().map(start).collect::<Result<_>>()?;
    let warm_up_ms = warm_up(&stage, &mut organizers, times)?;
    let doomed = organizers.extract_if(.., |one| is_killed(&stage.workload, one.id));
    let processes = Result::<Vec<_>>::from_iter(doomed.map(|one| one.into_process(&stage, times)))?;
    let agents = organizers.into_iter().map(|one| (one.id, one.agent));
    let agents: HashMap<Id, Agent> = agents.collect();
    let queues = queues(&stage.workload, &ids.iter().map(|(_, id)| *id).collect());
    let awaited = |id| Awaited::new(&stage, id);
    let copies = ids.iter().map(|(_, id)| awaited(*id).count());
    ledger.await_answers(queues.values().map(Vec::len).chain(copies).sum());

    let clock = times.await_clock()?;
    let traffic = || -> Result<Vec<_>> {
        let of = |agent: &Agent| Ok((runtime.block_on(agent.status())?.traffic, Instant::now()));
        agents.values().map(of).collect()
    };
    clock.sleep_until_before_start(page_ms(&stage.directory().settings));
    let traffic_before = traffic()?;
    clock.sleep_until_before_start(0);
    let load = thread::scope(|scope| {
        let (workload, clock, ledger) = (&stage.workload, &clock, &ledger);
        let faults = processes
            .iter()
            .map(|it| scope.spawn(|| it.play_faults(workload, clock)));
        let mut threads = Vec::from_iter(faults);
        for it in &processes {
            let (stage, awaited) = (&*stage, awaited(it.organizer));
            threads.push(scope.spawn(move || it.watch(stage, awaited, clock, ledger)));
        }
        for (id, agent) in &agents {
            let (stage, agent) = (stage.clone(), agent.clone());
            runtime.spawn(awaited(*id).watch(stage, agent, clock.clone(), ledger.clone()));
        }
        for ((organizer, _), queue) in queues {
            if let Some(it) = processes.iter().find(|it| it.organizer == organizer) {
                threads
                    .push(scope.spawn(move || it.send_in_time((workload, &queue), clock, ledger)));
            } else {
                let (stage, agent) = (stage.clone(), agents[&organizer].clone());
                runtime.spawn(send_in_time(
                    stage,
                    queue,
                    agent,
                    clock.clone(),
                    ledger.clone(),
                ));
            }
        }
        let mut reported = 0;
        let load = clock.run_to_stop(|| ledger.report(times, &mut reported));
        let mut ends = threads
            .into_iter()
            .map(|it| it.join().expect("it does not panic"));
        ends.try_for_each(|end| end).map(|()| load)
    })?;

    let mut sent = Sent {
        load,
        warm_up_ms,
        ..Sent::default()
    };
    let counts = traffic_before.into_iter().zip(traffic()?);
    for (id, ((before, then), (traffic, now))) in agents.keys().zip(counts) {
        let rate = |before, after| (bytes(after) - bytes(before)) / (now - then).as_secs_f64();
        let offers = rate(&before.offer_sizes, &traffic.offer_sizes);
        let receipts = rate(&before.receipt_sizes, &traffic.receipt_sizes);
        sent.bytes_per_s.push((*id, [offers, receipts]));
        sent.offers_resized += traffic.offers_resized - before.offers_resized;
        add_counts(&mut sent.offer_bytes, &traffic.offer_sizes);
        add_counts(&mut sent.receipt_bytes, &traffic.receipt_sizes);
    }
    let stop = |agent: Agent| runtime.spawn(async move { agent.stop().await });
    for stopping in Vec::from_iter(agents.into_values().map(stop)) {
        runtime.block_on(stopping)?;
    }
    drop(runtime);
    sent.answers = ledger.answers(&stage.workload, &clock);
    Ok(Record {
        part,
        start_unix_ms: clock.start_unix_ms,
        seen: Seen::Organizers(sent),
    })
}

fn bytes(sizes: &BTreeMap<usize, u64>) -> f64 {
    let each = sizes.iter().map(|(size, count)| *size as u64 * count);
    each.sum::<u64>() as f64
}

/// Everything between enrolment and the start. Returns how long the audience keys took.
fn warm_up(stage: &Stage, organizers: &mut [Organizer], times: Times) -> Result<Option<u64>> {
    let relays = stage.directory().relays.len();
    let linked = |status: Status| status.traffic.relays_linked == relays;
    times.await_ready(LINK_TIMEOUT, || organizers.iter().all(|one| one.is(linked)));
    if let Some(first) = organizers.first() {
        let agents = Vec::from_iter(organizers.iter().map(|one| (one.id, &one.agent)));
        following::enrol(stage, &agents, first.runtime)?;
    }
    let (started, keyed) = (Instant::now(), |status: Status| {
        status.audience_keys.settled
    });
    let all_keyed = || {
        std::thread::sleep(KEYS_POLL);
        organizers.iter().all(|one| one.is(keyed))
    };
    let warm_up_ms = match stage.shared.cold {
        true => Some(0),
        false => (times.await_ready(KEYS_TIMEOUT, all_keyed))
            .then(|| started.elapsed().as_millis() as u64),
    };
    let change = |one: &Organizer| one.roster.make_changes(&one.agent);
    organizers.par_iter().try_for_each(change)?;
    if stage.shared.restart_agents {
        organizers.par_iter_mut().try_for_each(Organizer::restart)?;
    }
    let all_follow = || {
        let is_ready = organizers.iter().all(Organizer::follows_her_desks);
        thread::sleep(if is_ready { Duration::ZERO } else { KEYS_POLL });
        is_ready
    };
    times.await_ready(KEYS_TIMEOUT, all_follow);
    Ok(warm_up_ms)
}

struct Organizer<'a> {
    id: Id,
    agent: Agent,
    roster: Roster<'a>,
    dir: PathBuf,
    lock: Lock,
    options: Options,
    runtime: &'a Handle,
}

impl<'a> Organizer<'a> {
    /// Starts her agent in `dir`, and enrols her roster.
    fn create(
        stage: &'a Stage,
        (place, id): (usize, Id),
        dir: PathBuf,
        ledger: &Arc<Ledger>,
        runtime: &'a Handle,
    ) -> Result<Self> {
        let lock = match is_killed(&stage.workload, id) {
            true => Lock::passphrase(PASSPHRASE),
            false => Lock::key(rand::random()),
        };
        Agent::create(&dir, &stage.organizers[place], &stage.directories, &lock)?;
        let (events, received) = mpsc::unbounded_channel();
        runtime.spawn(note_saves(id, received, ledger.clone()));
        let options = Options {
            events: Some(events),
            fetches_drops: stage.shared.drops,
            key_delay: (!stage.shared.cold).then_some(Duration::ZERO),
            ..Options::default()
        };
        let agent = runtime.block_on(Agent::start(&dir, &lock, options.clone()))?;
        let roster = Roster::new(stage, place, id, runtime);
        roster.enrol(&agent)?;
        Ok(Self {
            id,
            agent,
            roster,
            dir,
            lock,
            options,
            runtime,
        })
    }

    fn is(&self, wanted: impl FnOnce(Status) -> bool) -> bool {
        self.runtime.block_on(self.agent.status()).is_ok_and(wanted)
    }

    fn follows_her_desks(&self) -> bool {
        (self.runtime.block_on(self.agent.following())).is_ok_and(|it| following::is_ready(&it))
    }

    fn into_process(self, stage: &Stage, times: Times) -> Result<AgentProcess> {
        self.runtime.block_on(self.agent.stop());
        let process = AgentProcess::start(self.id, self.dir, !stage.shared.cold)?;
        let relays = Some(stage.directory().relays.len());
        times.await_ready(LINK_TIMEOUT, || {
            process.relays_linked() == relays && process.follows_her_desks()
        });
        Ok(process)
    }

    fn restart(&mut self) -> Result<()> {
        self.runtime.block_on(self.agent.stop());
        let start = Agent::start(&self.dir, &self.lock, self.options.clone());
        self.agent = self.runtime.block_on(start)?;
        Ok(())
    }
}

fn is_killed(workload: &Workload, organizer: Id) -> bool {
    (workload.faults.iter()).any(|fault| fault.organizers.contains(&organizer))
}

/// Each agent's sends in time order. Urgent ones have a queue of their own, as an organizer would
/// not wait for a large upload before raising an alarm.
fn queues(workload: &Workload, organizers: &HashSet<Id>) -> HashMap<(Id, bool), Vec<usize>> {
    let mut queues: HashMap<_, Vec<_>> = HashMap::new();
    for (index, send) in workload.sends.iter().enumerate() {
        let is_for_anyone = workload.is_marked(send) || workload.audience(send).next().is_some();
        if organizers.contains(&send.organizer) && send.desk.is_none() && is_for_anyone {
            let queue = queues.entry((send.organizer, send.urgent));
            queue.or_default().push(index);
        }
    }
    for queue in queues.values_mut() {
        queue.sort_by_key(|index| workload.sends[*index].at_ms);
    }
    queues
}

async fn send_in_time(
    stage: Arc<Stage>,
    queue: Vec<usize>,
    agent: Agent,
    clock: Clock,
    ledger: Arc<Ledger>,
) {
    let workload = &stage.workload;
    let mut rest = queue.as_slice();
    while let Some(next) = rest.first() {
        tokio::time::sleep(clock.until(workload.sends[*next].at_ms)).await;
        let now_ms = clock.now_ms();
        let due = rest.partition_point(|index| workload.sends[*index].at_ms <= now_ms);
        let (due, later) = rest.split_at(due.clamp(1, SENDS_AT_ONCE));
        rest = later;
        let drafts = due
            .iter()
            .map(|index| draft(workload, &workload.sends[*index]));
        let answers = agent.send_many(drafts.collect()).await;
        for (index, answer) in due.iter().zip(answers) {
            ledger.note_answer(*index, answer.map_err(|error| reason(&error)));
        }
    }
}

/// The error with its numbers left out, so that like refusals are counted together.
fn reason(error: &lantern_agent::Error) -> String {
    let text = error.to_string();
    let words = text.split(' ');
    let plain = words.map(|word| {
        if word.starts_with(char::is_numeric) {
            "N"
        } else {
            word
        }
    });
    plain.collect::<Vec<_>>().join(" ")
}

async fn note_saves(
    organizer: Id,
    mut events: mpsc::UnboundedReceiver<Event>,
    ledger: Arc<Ledger>,
) {
    while let Some(event) = events.recv().await {
        if let Event::Saved {
            alert,
            people,
            at_ms,
        } = event
        {
            let members: Vec<Id> = people.iter().filter_map(|id| id.parse().ok()).collect();
            ledger.note_saved((organizer, alert.0), at_ms, members, people.len() as u64);
        }
    }
}
