//! A city's load of subscriptions on six real servers, each in a process of its own with its phones in another.
//!
//! Every relay is the front of as many subscriptions, and every answer is checked. Relay 0 is measured.
//! The others' phones have 16 subscriptions to a connection, which spares this machine and changes nothing
//! for relay 0. Its own make one handshake for each subscription, even where those share a connection.
//! With `--reads encrypted` the others have only the phones whose partner is relay 0, so that it alone has a full load.
//! Pages come from memory. Under `lantern-testbed lossy --`, relay 0's phones and partners have delay and loss.

mod crowd;
mod phone;
mod reader;
mod relay;

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Parser;
use lantern_fronts::{Archive, REPLICAS};
use lantern_protocol::Bucket;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde_json::Value;

const PAGE_GAP: Duration = Duration::from_secs(4);
const MINUTE_PAGES: u64 = 15;
const NIGHT_PAGES: u64 = 7200;

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value = "light")]
    reads: Reads,
    /// Relay 0 gets so many of the processors to itself.
    #[arg(long)]
    cores: Option<usize>,
    /// At each front.
    #[arg(long, default_value_t = 45_000)]
    subscriptions: usize,
    /// Connections at relay 0, which needs 2,500 more open files than that.
    #[arg(long, default_value_t = 41_667)]
    phones: usize,
    #[arg(long, default_value_t = 1000)]
    uplink_mbit: u64,
    #[arg(long, default_value_t = 32)]
    buckets: u16,
    #[arg(long, default_value_t = 543)]
    channels: u16,
    /// No page comes until all have subscribed, which makes a full relay ready sooner.
    #[arg(long)]
    calm_start: bool,
    /// For the steady load.
    #[arg(long, default_value_t = 8)]
    pages: u32,
    /// More phones come than relay 0 has time for. Those that it refuses come back when they are told to, and no
    /// scene is played.
    #[arg(long)]
    overload: bool,
    /// What is played after the steady load.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "minute,restart,hour,night")]
    scenes: Vec<Scene>,
    /// A scene that takes longer fails the run.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    patience: u64,
    /// How long phones keep opening in `morning`.
    #[arg(long, default_value_t = 300)]
    morning_seconds: u64,
    /// They take any pair of replicas. Otherwise they take their bucket's. Relays 0 and 1 are the first pair for a
    /// third of the buckets, and the second for another third.
    #[arg(long)]
    any_pairs: bool,
    /// What is missed in `hour`.
    #[arg(long, default_value_t = 900)]
    hour_pages: u64,
    /// Where the relays keep questions.
    #[arg(long, hide = true)]
    folder: Option<PathBuf>,
    #[arg(long, hide = true)]
    relay: Option<usize>,
    #[arg(long, hide = true)]
    crowd: Option<usize>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Reads {
    Light,
    Encrypted,
}

/// The pages that phones missed are made beforehand.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scene {
    /// A third of the phones return from a minute away.
    Minute,
    /// The same, each with a new question, as from a new address.
    Moved,
    /// All subscribe afresh at once and lack a page, as when the relays have restarted.
    Restart,
    /// A third return from an hour away.
    Hour,
    /// A few read a night on 10 Mbit/s.
    Night,
    /// One more phone reads a night on 20 Mbit/s. Then as many do as if a fifth opened in an hour.
    Morning,
    /// All wake once a minute, and follow no more. So it must be the last.
    Doze,
}

/// It answers each line with one.
struct Process(Child, Lines<BufReader<ChildStdout>>);

struct City {
    patience: Duration,
    crowds: Vec<Process>,
    relays: Vec<Process>,
}

fn main() -> Result<()> {
    let mut options = Options::parse();
    match (options.relay, options.crowd) {
        (Some(index), _) => return relay::run(index, &options),
        (_, Some(index)) => return crowd::run(index, &options),
        _ => {}
    }
    let folder = tempfile::tempdir()?;
    options.folder = Some(folder.path().into());
    let start = |role| {
        Result::<Vec<_>>::from_iter(
            (0..REPLICAS).map(|index| Process::start((role, index), &options)),
        )
    };
    let mut city = City {
        patience: Duration::from_secs(options.patience),
        relays: start("--relay")?,
        crowds: start("--crowd")?,
    };
    let addresses = Value::from(ask(&mut city.relays, "address")?).to_string();
    ask(&mut city.relays, &addresses)?;
    ask(&mut city.crowds, &addresses)?;
    ask(&mut city.crowds, "leave 1 0")?;
    if options.overload {
        ask(&mut city.crowds, "return 0")?;
        for page in (0..options.pages).step_by(3) {
            city.publish(3)?;
            city.report(&format!("pages {page} to {}", page + 2))?;
        }
        return Ok(());
    }
    let gently = format!("return {}", options.subscriptions * 2 / 3);
    let title = "all subscribe, 1,500 a second at each front";
    if options.calm_start {
        city.calmly(title, &gently)?;
    } else {
        city.during(title, &gently, REPLICAS)?;
    }
    city.publish(options.pages)?;
    city.report("steady")?;
    for scene in &options.scenes {
        match scene {
            Scene::Minute => city.come_back(
                "a third return from a minute away",
                &options,
                (3, MINUTE_PAGES),
                "leave",
            )?,
            Scene::Moved => city.come_back(
                "a third return from a minute away, with new questions",
                &options,
                (3, MINUTE_PAGES),
                "move",
            )?,
            Scene::Restart => city.come_back("all subscribe afresh", &options, (1, 1), "leave")?,
            Scene::Hour => city.come_back(
                "a third return from long away",
                &options,
                (3, options.hour_pages),
                "leave",
            )?,
            Scene::Morning => {
                city.during("one phone opens after a night", "open", 1)?;
                city.during("a fifth open in an hour", "morning", REPLICAS)?;
            }
            Scene::Doze => {
                ask(&mut city.crowds, "leave 1 0")?;
                city.during("all doze", "doze", REPLICAS)?;
            }
            Scene::Night => {
                city.during("one phone reads a night on 10 Mbit/s", "night 1", 1)?;
                city.during(
                    "20 at each front do, starting over 2 s",
                    "night 20",
                    REPLICAS,
                )?;
            }
        }
    }
    Ok(())
}

impl Options {
    fn subscriptions_at(&self, front: usize) -> usize {
        match self.reads {
            Reads::Encrypted if front != 0 => self.subscriptions / (REPLICAS - 1),
            _ => self.subscriptions,
        }
    }

    fn morning_buckets(&self) -> u16 {
        match self.any_pairs {
            true => self.buckets,
            false => (2 * self.buckets.div_ceil(3)).min(self.buckets),
        }
    }

    /// Those that open at this front.
    fn morning_phones(&self, front: usize) -> u64 {
        let subscriptions = match self.any_pairs {
            true => self.subscriptions_at(front),
            false => self.subscriptions * usize::from(front < 2),
        };
        subscriptions as u64 * self.morning_seconds / 5 / 3600
    }

    /// Those that are there at the start.
    fn past_pages(&self, bucket: Bucket) -> u64 {
        let needed = |scene: &Scene| match scene {
            Scene::Night if bucket == Bucket(0) => NIGHT_PAGES,
            Scene::Morning if bucket.0 < self.morning_buckets() => NIGHT_PAGES,
            Scene::Hour => self.hour_pages,
            _ => MINUTE_PAGES,
        };
        self.scenes.iter().map(needed).max().unwrap_or(0)
    }

    /// What the bytes of a backlog need, in seconds of the whole uplink less what new pages take. A relay
    /// sends a sum for each of its own light subscriptions, and three times as many answers as a partner.
    fn floor_s(&self, one_in: usize, pages: u64) -> f64 {
        let in_packets = |bytes: f64| 8.0 * bytes * 1500.0 / 1448.0;
        let [new_bits, old_bits] = match self.reads {
            Reads::Light => [447.0 + 3.0 * 430.0; 2],
            Reads::Encrypted => [2425.0 + 20.0, 1280.0],
        }
        .map(|it| self.subscriptions as f64 * in_packets(it));
        let spare = self.uplink_mbit as f64 * 1e6 - new_bits / PAGE_GAP.as_secs_f64();
        pages as f64 * old_bits / one_in as f64 / spare
    }
}

fn archive(addresses: &str, options: &Options) -> Result<Archive> {
    let mut archive = Archive::new(
        &serde_json::from_str(addresses)?,
        options.buckets,
        options.channels,
    );
    archive.signs = options.reads == Reads::Encrypted;
    for bucket in (0..options.buckets).map(Bucket) {
        (0..options.past_pages(bucket)).for_each(|_| _ = archive.grow_bucket(bucket));
    }
    Ok(archive)
}

fn ask(processes: &mut [Process], line: &str) -> Result<Vec<Value>> {
    for Process(child, _) in processes.iter_mut() {
        writeln!(child.stdin.as_ref().context("no input")?, "{line}")?;
    }
    let answer = |it: &mut Process| {
        Ok(serde_json::from_str(
            &it.1.next().context("a process ended")??,
        )?)
    };
    processes.iter_mut().map(answer).collect()
}

impl City {
    fn publish(&mut self, pages: u32) -> Result<()> {
        for _ in 0..pages {
            let began = Instant::now();
            ask(&mut self.crowds, "page")?;
            ask(&mut self.relays, "page")?;
            std::thread::sleep(PAGE_GAP.saturating_sub(began.elapsed()));
        }
        Ok(())
    }

    /// One phone in so many hangs up, and returns lacking these pages.
    fn come_back(
        &mut self,
        title: &str,
        options: &Options,
        (one_in, pages): (usize, u64),
        how: &str,
    ) -> Result<()> {
        ask(&mut self.crowds, &format!("{how} {one_in} {pages}"))?;
        ask(&mut self.relays, "report")?;
        self.during(title, "return 0", REPLICAS)?;
        println!(
            "  {pages} pages' bytes need {:.1} s",
            options.floor_s(one_in, pages)
        );
        Ok(())
    }

    fn calmly(&mut self, title: &str, order: &str) -> Result<()> {
        ask(&mut self.crowds, order)?;
        let began = Instant::now();
        while ask(&mut self.crowds, "busy")?.contains(&true.into())
            && began.elapsed() < self.patience
        {
            std::thread::sleep(PAGE_GAP);
        }
        // A phone hears that she follows before her partner has the question.
        std::thread::sleep(2 * PAGE_GAP);
        self.during(title, "busy", 0)
    }

    /// Pages go on while so many of the crowds do as they are told.
    fn during(&mut self, title: &str, order: &str, crowds: usize) -> Result<()> {
        ask(&mut self.crowds[..crowds], order)?;
        let began = Instant::now();
        std::thread::sleep(PAGE_GAP / 4);
        self.publish(1)?;
        while ask(&mut self.crowds, "busy")?.contains(&true.into()) {
            if began.elapsed() > self.patience {
                self.report(title)?;
                bail!("the phones have not caught up");
            }
            self.publish(1)?;
        }
        self.report(title)
    }

    fn report(&mut self, title: &str) -> Result<()> {
        let (relays, crowds) = (
            ask(&mut self.relays, "report")?,
            ask(&mut self.crowds, "report")?,
        );
        let slowest =
            |name: &str| Vec::from_iter(crowds.iter().filter_map(|it| it[name]["max"].as_u64()));
        println!("{title}\n  relay:  {}\n  phones: {}", relays[0], crowds[0]);
        println!(
            "  slowest at each front: new page {:?}, caught up {:?}",
            slowest("new_page_ms"),
            slowest("caught_up_ms")
        );
        Ok(())
    }
}

impl Process {
    fn start((role, index): (&str, usize), options: &Options) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args().skip(1))
            .args([role, &index.to_string(), "--folder"])
            .args(&options.folder);
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        if let Some(cores) = options.cores {
            let (allowed, mut given) = (sched_getaffinity(None)?, CpuSet::new());
            let all = (0..CpuSet::MAX_CPU)
                .filter(|it| allowed.is_set(*it))
                .enumerate();
            let is_measured = (role, index) == ("--relay", 0);
            all.filter(|(nth, _)| (*nth < cores) == is_measured)
                .for_each(|(_, it)| given.set(it));
            // It starts no thread before it has been told the addresses.
            sched_setaffinity(Some(Pid::from_child(&child)), &given)?;
        }
        let lines = BufReader::new(child.stdout.take().context("no output")?).lines();
        Ok(Self(child, lines))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
