//! One `lantern org run` process with a long roster sends to all of it through six real relays.
//!
//!     cargo build --release
//!     cargo bench -p lantern-agent --bench surge -- $PWD/target/release/lantern --load shared
//!
//! It measures the agent alone. `lantern replay` is what checks that phones get every alert.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use ed25519_dalek::SigningKey;
use lantern_agent::http::{Client, ClientError};
use lantern_agent::{
    Accepted, Agent, AlertStatus, Audience, Draft, Enrolment, Lock, Options, Person, Status,
};
use lantern_cluster::{Cluster, Plan, Usage};
use lantern_notification::Pair;
use lantern_protocol::{CHANNEL_MEMBERS, Directories, PaceFor, Settings, sizing};
use rand::RngExt;
use serde_json::Value;

const PASSPHRASE: &str = "a passphrase for a benchmark";
const POLL: Duration = Duration::from_millis(200);
const TEXT_BYTES: usize = 280;
const BATCH: usize = 5_000;
const SENDERS: usize = 32;

#[derive(Parser)]
struct Args {
    lantern: PathBuf,
    #[arg(long, default_value = "shared")]
    load: Load,
    #[arg(long, default_value_t = 600_000)]
    people: usize,
    /// How many times the whole load is submitted.
    #[arg(long, default_value_t = 1)]
    times: usize,
    /// Multiplies the default pace, to find the agent's own limit.
    #[arg(long, default_value_t = 1)]
    pace_factor: u16,
    /// Runs at the light pace, with a page every 4 s.
    #[arg(long, conflicts_with = "pace_factor")]
    light: bool,
    /// Kills the agent once the load is handed in, and starts it again.
    #[arg(long)]
    crash: bool,
    /// Sends no lone alerts, and tells the progress each second.
    #[arg(long)]
    alone: bool,
    /// The cores that the agent may use, as `taskset` takes them.
    #[arg(long, default_value = "0-3")]
    cores: String,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Load {
    /// One text for everyone.
    Shared,
    /// One alert with a merge field.
    Merged,
    /// The same, and then a new value of that field for everyone, while the alert keeps the old.
    Kept,
    /// An alert for each person, handed in by the thousand.
    Personal,
    /// An alert for each person, a request each, over 32 connections.
    Single,
}

fn main() -> Result<()> {
    let (args, root) = (Args::parse(), tempfile::tempdir()?);
    let mut settings = Settings::sized_for(6, 600_000);
    settings.pace *= args.pace_factor;
    let mut lanes = vec![sizing::lanes(&settings, 600_000)];
    if args.light {
        (settings.pace_for, settings.page_rounds) = (PaceFor::Light, Some(2));
        let each = CHANNEL_MEMBERS as usize * usize::from(settings.buckets);
        settings.pace = args.people.div_ceil(each).try_into()?;
        lanes[0] = settings.pace;
    }
    println!("pace {}, lanes {}", settings.pace, lanes[0]);
    let plan = Plan {
        settings,
        relays: 6,
        lanes,
    };
    let mut cluster = Cluster::found(&args.lantern, root.path(), plan)?;
    let dir = root.path().join("agent");
    enrol(&cluster, &dir, args.people)?;
    cluster.start_all()?;

    let mut command = Command::new("taskset");
    command.args(["-c", &args.cores]).arg(&args.lantern).args([
        "org",
        "run",
        "--listen",
        "127.0.0.1:0",
        "--dir",
    ]);
    command
        .arg(&dir)
        .env("LANTERN_PASSPHRASE", PASSPHRASE)
        .stdout(Stdio::null());
    let mut start = || -> Result<_> {
        let (started, agent) = (Instant::now(), cluster.spawn(&mut command)?);
        let answers = |it: &Client| it.get::<Status>("status", &()).is_ok();
        let client = wait(|| Ok(Client::open(&dir).ok().filter(answers)))?;
        println!("start: {:.1?}, {}", started.elapsed(), memory(agent.id())?);
        Ok((agent, client))
    };
    let (mut agent, mut client) = start()?;
    wait(|| Ok(client.get::<Status>("status", &())?.offering.then_some(())))?;

    let (mut started, mut cpu_ms) = (Instant::now(), Usage::of(agent.id()).cpu_ms);
    let (refused, held_up) = hand_in(&client, &args)?;
    println!(
        "handed in: {:.1?}, {refused} notifications refused, other requests held up {held_up:.1?}",
        started.elapsed()
    );
    if args.crash {
        agent.kill()?;
        agent.wait()?;
        (started, cpu_ms) = (Instant::now(), 0);
        (agent, client) = start()?;
    }
    let (pid, status) = (agent.id(), || client.get::<Status>("status", &()));
    while args.alone
        && let queued @ 1.. = status()?.queued
    {
        println!("{:.1?}: {queued} unsaved", started.elapsed());
        sleep(Duration::from_secs(1));
    }
    let mut lone = Vec::new();
    while status()?.queued > 0 {
        sleep(Duration::from_millis(rand::random_range(0..2000)));
        lone.push(lone_alert(&client, args.people)?);
        let Status {
            queued, traffic, ..
        } = status()?;
        println!(
            "{:.1?}: {queued} unsaved, rationed to {:?} lanes",
            started.elapsed(),
            traffic.lanes_in_use
        );
    }
    let cpu_s = (Usage::of(pid).cpu_ms - cpu_ms) as f64 / 1000.0;
    println!(
        "all saved: {:.1?} (within a lone alert's wait), {cpu_s:.1} CPU-s, {}",
        started.elapsed(),
        memory(pid)?
    );
    println!(
        "slowest of {} lone alerts: {:.1?}",
        lone.len(),
        lone.iter().max()
    );
    println!("offers refused: {:?}", status()?.traffic.offers_refused);
    println!(
        "store: {} MiB",
        dir.join("agent.db").metadata()?.len() >> 20
    );
    Ok(())
}

#[tokio::main]
async fn enrol(cluster: &Cluster, dir: &Path, people: usize) -> Result<()> {
    let (local, lock) = (cluster.federation(), Lock::passphrase(PASSPHRASE));
    Agent::create(
        dir,
        &local.organizers[0],
        &Directories::new(local.directory.clone())?,
        &lock,
    )?;
    let agent = Agent::start(dir, &lock, Options::default()).await?;
    let started = Instant::now();
    agent
        .upsert((0..people).map(|it| person(it, "Harbour")).collect())
        .await?;
    println!("import: {:.1?}", started.elapsed());
    let device = SigningKey::from_bytes(local.organizers[0].seed()).verifying_key();
    let now_ms = lantern_protocol::clock::now_ms();
    let pair = || Pair::from_shared_secret(&rand::random(), rand::random(), &device, now_ms);
    agent
        .enrol(
            (0..people)
                .map(|id| Enrolment {
                    id: id.to_string(),
                    pair: pair(),
                })
                .collect(),
        )
        .await?;
    agent.stop().await;
    Ok(())
}

fn draft(to: Audience) -> Draft {
    let letters = rand::rng().sample_iter(rand::distr::Alphanumeric);
    Draft {
        to,
        text: letters.take(TEXT_BYTES).map(char::from).collect(),
        ..Draft::default()
    }
}

fn merged(field: &str) -> Draft {
    let mut draft = draft(Audience::Everyone);
    draft.text.replace_range(..20, field);
    Draft {
        merge: true,
        ..draft
    }
}

fn person(id: usize, street: &str) -> Person {
    Person {
        id: id.to_string(),
        name: format!("Member Number {id}"),
        fields: [("address".into(), format!("{id} {street} Street, Flat 3B"))].into(),
        groups: [format!("ward {}", id % 50)].into(),
    }
}

fn move_everyone(client: &Client, people: usize) -> Result<()> {
    for first in (0..people).step_by(BATCH) {
        let moved = Vec::from_iter((first..people.min(first + BATCH)).map(|it| person(it, "Mill")));
        client.post::<Value>("people", &moved)?;
    }
    Ok(())
}

fn personal(id: usize) -> Draft {
    Draft {
        key: Some(rand::random::<u64>().to_string()),
        ..draft(Audience::People(vec![id.to_string()]))
    }
}

/// How many notifications were refused, and the longest that another request waited meanwhile.
fn hand_in(client: &Client, args: &Args) -> Result<(usize, Duration)> {
    scope(|scope| {
        let loads = (0..args.times).map(|_| submit(client, args.load, args.people));
        let sender = scope.spawn(move || loads.sum::<Result<usize>>());
        let mut longest = Duration::ZERO;
        while !sender.is_finished() {
            let asked = Instant::now();
            client.get::<Status>("status", &())?;
            longest = longest.max(asked.elapsed());
            sleep(POLL / 10);
        }
        Ok((sender.join().expect("a sender does not panic")?, longest))
    })
}

/// How many notifications were refused.
fn submit(client: &Client, load: Load, people: usize) -> Result<usize> {
    let send = |draft: Draft, recipients| match client.post::<Accepted>("alerts", &draft) {
        Err(ClientError::Problem(problem)) if problem.refusal.is_some() => Ok(recipients),
        outcome => Ok(outcome.map(|_| 0)?),
    };
    match load {
        Load::Shared => send(draft(Audience::Everyone), people),
        Load::Merged => send(merged("{{name}}"), people),
        Load::Kept => {
            let refused = send(merged("{{address}}"), people)?;
            move_everyone(client, people).map(|()| refused)
        }
        Load::Personal => {
            let batch = |first: usize| -> Result<usize> {
                let drafts: Vec<Draft> = (first..people.min(first + BATCH)).map(personal).collect();
                let outcomes: Vec<Value> = client.post("alerts/batch", &drafts)?;
                Ok(outcomes
                    .iter()
                    .filter(|outcome| outcome.get("refusal").is_some())
                    .count())
            };
            (0..people).step_by(BATCH).map(batch).sum()
        }
        Load::Single => scope(|scope| {
            let part = |first| {
                (first..people)
                    .step_by(SENDERS)
                    .map(|id| send(personal(id), 1))
                    .sum::<Result<usize>>()
            };
            let senders: Vec<_> = (0..SENDERS)
                .map(|first| scope.spawn(move || part(first)))
                .collect();
            senders
                .into_iter()
                .map(|sender| sender.join().expect("a sender does not panic"))
                .sum()
        }),
    }
}

fn lone_alert(client: &Client, people: usize) -> Result<Duration> {
    let started = Instant::now();
    let accepted: Accepted = client.post(
        "alerts",
        &Draft {
            urgent: true,
            ..personal(rand::random_range(0..people))
        },
    )?;
    let path = format!("alerts/{}", accepted.alert);
    wait(|| Ok((client.get::<AlertStatus>(&path, &())?.saved == 1).then(|| started.elapsed())))
}

fn wait<T>(mut ready: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let started = Instant::now();
    loop {
        if let Some(value) = ready()? {
            return Ok(value);
        }
        ensure!(
            started.elapsed() < Duration::from_secs(60),
            "the agent is stuck"
        );
        sleep(POLL);
    }
}

fn memory(pid: u32) -> Result<String> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let peak = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_kib: u64 = peak.context("no peak in /proc")?.trim().parse()?;
    Ok(format!("peak memory {} MiB", peak_kib / 1024))
}
