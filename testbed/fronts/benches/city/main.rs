//! A city's load of subscriptions on six real servers, each in a process of its own with its phones in another.
//!
//! Every relay is the front of as many subscriptions, and every answer is checked. Relay 0 is measured.
//! The others' phones have 16 subscriptions to a connection, which spares this machine and changes nothing
//! for relay 0. Pages come from memory, and the network has no delay.

mod crowd;
mod relay;

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use lantern_fronts::{Archive, REPLICAS};
use lantern_protocol::Bucket;
use serde_json::Value;

const BUCKETS: u16 = 32;
const CHANNELS: u16 = 543;
const PAGE_GAP: Duration = Duration::from_secs(4);
const NIGHT_PAGES: u64 = 7200;

#[derive(Parser)]
struct Options {
    /// At each front.
    #[arg(long, default_value_t = 45_000)]
    subscriptions: usize,
    /// At relay 0. They share one address, so they need four thirds as many open files, and 2,500 more.
    #[arg(long, default_value_t = 41_667)]
    phones: usize,
    #[arg(long, default_value_t = 1000)]
    uplink_mbit: u64,
    /// For the steady load.
    #[arg(long, default_value_t = 8)]
    pages: u32,
    /// Leaves out the backlogs.
    #[arg(long)]
    steady: bool,
    #[arg(long, hide = true)]
    relay: Option<usize>,
    #[arg(long, hide = true)]
    crowd: Option<usize>,
    #[arg(long, hide = true)]
    bench: bool,
}

/// It answers each line with one.
struct Process(Child, Lines<BufReader<ChildStdout>>);

struct City {
    crowds: Vec<Process>,
    relays: Vec<Process>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    match (options.relay, options.crowd) {
        (Some(index), _) => return relay::run(index, &options),
        (_, Some(index)) => return crowd::run(index, &options),
        _ => {}
    }
    let start =
        |role| Result::<Vec<_>>::from_iter((0..REPLICAS).map(|index| Process::start(role, index)));
    let mut city = City {
        relays: start("--relay")?,
        crowds: start("--crowd")?,
    };
    let addresses = Value::from(ask(&mut city.relays, "address")?).to_string();
    ask(&mut city.relays, &addresses)?;
    ask(&mut city.crowds, &addresses)?;
    println!("all subscribe: {}", ask(&mut city.crowds, "join")?[0]);
    city.publish(2)?;
    city.report("warming up")?;
    city.publish(options.pages)?;
    city.report("steady")?;
    if options.steady {
        return Ok(());
    }
    ask(&mut city.crowds, "leave")?;
    city.publish(15)?;
    city.report("a third are away")?;
    city.during("a third return from a minute away", "return", REPLICAS)?;
    city.during("one phone reads a night on 10 Mbit/s", "night 1", 1)?;
    city.during(
        "20 at each front do, starting over 2 s",
        "night 20",
        REPLICAS,
    )
}

/// Bucket 0 has a night of pages.
fn archive(addresses: &str) -> Result<Archive> {
    let archive = Archive::new(&serde_json::from_str(addresses)?, BUCKETS, CHANNELS);
    (0..NIGHT_PAGES).for_each(|_| _ = archive.grow_bucket(Bucket(0)));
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

    /// Pages go on while so many of the crowds do as they are told.
    fn during(&mut self, title: &str, order: &str, crowds: usize) -> Result<()> {
        ask(&mut self.crowds[..crowds], order)?;
        while ask(&mut self.crowds, "busy")?.contains(&true.into()) {
            self.publish(1)?;
        }
        self.report(title)
    }

    fn report(&mut self, title: &str) -> Result<()> {
        let (relays, crowds) = (
            ask(&mut self.relays, "report")?,
            ask(&mut self.crowds, "report")?,
        );
        println!("{title}\n  relay:  {}\n  phones: {}", relays[0], crowds[0]);
        Ok(())
    }
}

impl Process {
    fn start(role: &str, index: usize) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(std::env::args().skip(1))
            .args([role, &index.to_string()]);
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let lines = BufReader::new(child.stdout.take().context("no output")?).lines();
        Ok(Self(child, lines))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
