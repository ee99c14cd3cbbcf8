//! `lantern replay`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use crate::network::router::{self, Paths};
use crate::replay::{self, Ending, Host, Part, Record, Setup, Stage, Summary, Times};
use anyhow::{Context, Result};
use lantern_protocol::Shard;
use lantern_workload::{Fault, FaultKind, Workload};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(subcommand_help_heading = "Steps of a replay across machines")]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    /// The folder with roster.csv and sends.jsonl.
    #[arg(required = true)]
    workload: Option<PathBuf>,
    /// The folder for the result.
    #[arg(long, required = true, value_name = "RESULT")]
    out: Option<PathBuf>,
    /// Keep the relays' folders and logs, in a folder inside the result.
    #[arg(long)]
    keep: bool,
    /// Give every path 1,500-byte packets, a round trip of 40 to 80 ms, 1% loss and CUBIC.
    #[arg(long)]
    lossy: bool,
    #[command(flatten)]
    ending: Ending,
    #[command(flatten)]
    setup: Setup,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Draw up a federation for these hosts, in a stage folder to copy to every machine.
    Prepare {
        #[command(flatten)]
        folders: Folders,
        /// One for each relay: NAME, for ports 7400 and 7401, or NAME:MESH_PORT:PUBLIC_PORT.
        #[arg(long, required = true, value_delimiter = ',')]
        hosts: Vec<Host>,
        #[command(flatten)]
        setup: Setup,
    },
    /// Run a part of the organizers, and write its record.
    Organizers(Player),
    /// Run a part of the phones, and write its record.
    Phones(Player),
    /// Run by a replay with --past.
    #[command(hide = true)]
    Past { stage: PathBuf, shard: u16 },
    /// Judge the records of all parts, and write the result.
    Merge {
        #[command(flatten)]
        folders: Folders,
        #[arg(long, value_name = "RESULT")]
        out: PathBuf,
        #[arg(required = true)]
        records: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
struct Folders {
    workload: PathBuf,
    /// The folder that `prepare` writes.
    #[arg(long)]
    stage: PathBuf,
}

#[derive(clap::Args)]
struct Player {
    #[command(flatten)]
    folders: Folders,
    #[arg(long, default_value = "0/1", value_name = "INDEX/COUNT")]
    part: Part,
    #[command(flatten)]
    times: Times,
    /// The record to write.
    #[arg(long, value_name = "RECORD")]
    out: PathBuf,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.step {
        None => whole(args).map(report),
        Some(Step::Prepare {
            folders,
            hosts,
            setup,
        }) => {
            let workload = Workload::read(&folders.workload)?;
            Stage::prepare(&workload, &folders.stage, &setup, &hosts)?;
            Ok(ExitCode::SUCCESS)
        }
        Some(Step::Organizers(player)) => player.play(replay::organizers::play),
        Some(Step::Phones(player)) => player.play(replay::phones::play),
        Some(Step::Past { stage, shard }) => {
            replay::past::fill(&stage, Shard(shard)).map(|()| ExitCode::SUCCESS)
        }
        Some(Step::Merge {
            folders,
            out,
            records,
        }) => {
            let records = records.iter().map(|path| Record::read(path));
            replay::merge(&folders.open()?, records.collect::<Result<_>>()?, &[], &out).map(report)
        }
    }
}

fn whole(args: Args) -> Result<Summary> {
    let (workload, out) = args.workload.zip(args.out).expect("clap requires both");
    let is_silenced =
        |fault: &Fault| matches!(fault.fault, FaultKind::Silence | FaultKind::PowerLoss);
    let has_silence = Workload::read_faults(&workload)?.iter().any(is_silenced);
    let is_routed = args.lossy || args.setup.full_uplinks || has_silence;
    if is_routed {
        router::enter([Paths::Perfect, Paths::Lossy][usize::from(args.lossy)])?;
    }
    fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let mut scratch = tempfile::Builder::new();
    let scratch = scratch
        .prefix("federation-")
        .disable_cleanup(args.keep)
        .tempdir_in(&out)?;
    let interrupted = lantern_cluster::catch_interrupts()?;
    let choices = (&args.setup, args.ending, is_routed);
    let folders = (scratch.path(), out.as_path());
    let summary = replay::conduct(
        &crate::program::lantern()?,
        &workload,
        choices,
        folders,
        &interrupted,
    )?;
    if is_routed {
        println!("{}", router::report());
    }
    Ok(summary)
}

fn report(summary: Summary) -> ExitCode {
    println!("{summary}");
    match summary.is_right() {
        true => ExitCode::SUCCESS,
        false => ExitCode::FAILURE,
    }
}

impl Folders {
    fn open(&self) -> Result<Stage> {
        Stage::open(Workload::read(&self.workload)?, &self.stage)
    }
}

impl Player {
    fn play(self, play: fn(Stage, Part, Times, &Path) -> Result<Record>) -> Result<ExitCode> {
        let stage = self.folders.open()?;
        play(stage, self.part, self.times, &self.folders.stage)?.write(&self.out)?;
        if self.times.start.is_some() {
            tracing::info!("wrote {}", self.out.display());
        }
        Ok(ExitCode::SUCCESS)
    }
}
