//! `lantern check`.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use lantern_judge::Report;
use lantern_judge::replay::{self, Facts};
use lantern_phone::Choice;
use lantern_protocol::PaceFor;
use lantern_workload::Workload;

use crate::check::Options;
use crate::network::router::{self, Paths};
use anyhow::Context;

#[derive(clap::Args)]
pub struct Args {
    /// Scenarios (faults, privacy, overload, forgery, backlog, impostors, skipped-receipts, collusion, budget,
    /// liars, replicas, control), or faults such as `kill-leader+slow-disk,old-disk`. Default: all of them.
    only: Vec<String>,
    /// Judge the result of `lantern replay` instead of running anything.
    #[arg(long, num_args = 2, value_names = ["WORKLOAD", "RESULT"], conflicts_with = "only")]
    replay: Option<Vec<PathBuf>>,
    /// A new folder for the evidence. Default: check-SEED.
    #[arg(long)]
    out: Option<PathBuf>,
    /// Default: a random one.
    #[arg(long)]
    seed: Option<u32>,
    /// More than five adds mixed faults, privacy trials and a roster of 600,000.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(5..=600))]
    minutes: u16,
    /// Relays in each cluster. With five, a shard has four replicas, and otherwise six.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(5..=96))]
    relays: u16,
    /// Give each shard this many replicas instead, as smaller or earlier federations have.
    #[arg(long, value_parser = clap::value_parser!(u8).range(3..=5))]
    replicas: Option<u8>,
    /// The round in `privacy` and `collusion`. Longer rounds take fewer cores, and give fewer trials.
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u64).range(500..=4000))]
    trial_round_ms: u64,
    /// Scenarios to run at one time. Default: one for every two cores.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// Whom the pace is sized for [default: light, or whole with a budget]
    #[arg(long, value_parser = ["whole", "light"])]
    pace_for: Option<String>,
    /// How phones subscribe at the light pace [default: encrypted]
    #[arg(long, value_parser = ["light", "encrypted"])]
    reads: Option<String>,
    /// The federation's privacy budget.
    #[arg(long, default_value_t = 0.0)]
    epsilon: f64,
    /// Tell the relays this uplink, and with --lossy hold them to it.
    #[arg(long, value_name = "MBIT_PER_S")]
    uplink_mbit: Option<f64>,
    /// An earlier build with the same round and formats. Clusters start on it, and each restart upgrades a process.
    #[arg(long, value_name = "BINARY")]
    upgrade_from: Option<PathBuf>,
    /// Give every path 1,500-byte packets, a round trip of 40 to 80 ms, 1% loss and CUBIC.
    #[arg(long)]
    lossy: bool,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

/// Exits with 0 only if every run finished, no promise was broken and every control was caught.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = match args.replay.as_deref() {
        Some([workload, result]) => {
            let facts = Facts::read(result)?;
            let runs = vec![replay::judge(&Workload::read(workload)?, result, facts)?];
            Report { runs }
        }
        _ => check(&args)?,
    };
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => print!("{report}"),
    }
    Ok(ExitCode::from(u8::from(!report.passed())))
}

fn check(args: &Args) -> anyhow::Result<Report> {
    let pace_for = match args.pace_for.as_deref() {
        Some("whole") => PaceFor::Whole,
        None if args.epsilon != 0.0 => PaceFor::Whole,
        _ => PaceFor::Light,
    };
    anyhow::ensure!(
        pace_for == PaceFor::Whole || args.epsilon == 0.0,
        "the light pace has no budget"
    );
    let reads = match (args.reads.as_deref(), pace_for) {
        (Some("light"), _) | (None, PaceFor::Whole) => Choice::LightReads,
        _ => Choice::EncryptedReads,
    };
    anyhow::ensure!(
        pace_for == PaceFor::Light || reads == Choice::LightReads,
        "encrypted reads need --pace-for light"
    );
    if args.lossy {
        router::enter(Paths::Lossy)?;
    }
    let seed = args.seed.unwrap_or_else(rand::random);
    let folder = std::path::absolute(args.out.clone().unwrap_or(format!("check-{seed}").into()))?;
    fs::create_dir(&folder).with_context(|| {
        format!(
            "cannot create {}; name a new folder with --out",
            folder.display()
        )
    })?;
    eprintln!("Seed {seed}. The evidence goes to {}.", folder.display());
    let options = Options {
        lantern: crate::program::lantern()?,
        upgrade_from: (args.upgrade_from.as_ref().map(fs::canonicalize).transpose())
            .context("cannot find the binary to upgrade from")?,
        seed: seed.into(),
        minutes: args.minutes.into(),
        relays: args.relays,
        replicas: args.replicas,
        trial_round_ms: args.trial_round_ms,
        jobs: args.jobs.map_or(
            std::thread::available_parallelism()?.get().div_ceil(2),
            usize::from,
        ),
        epsilon: args.epsilon,
        uplink_mbit: args.uplink_mbit,
        pace_for,
        reads,
    };
    let report = crate::check::check(&options, &args.only, &folder)?;
    fs::write(folder.join("report.txt"), format!("Seed {seed}\n{report}"))?;
    Ok(report)
}
