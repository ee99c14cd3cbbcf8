//! How many bytes a phone reads before a workload is delivered, with no network and no clock.
//!
//! Real packers contend for each page as they do in a round: every organizer offers its lanes, and
//! a random `pace` of the parcels is published, as under ticket format 1. Real readers then check
//! every notification.
//!
//! ```text
//! lantern workload citywide --out zipf
//! cargo run --release -p lantern-notification --example packing -- zipf
//! ```

mod batch;
mod workload;

use std::path::PathBuf;

use clap::Parser;
use lantern_protocol::{CertifiedPage, Settings, sizing};
use rayon::prelude::*;

use batch::Outcome;
use workload::Workload;

#[derive(Parser)]
struct Options {
    /// A folder written by `lantern workload`.
    workload: PathBuf,
    #[arg(long)]
    column_bytes: Option<u16>,
    #[arg(long)]
    pace: Option<u16>,
    #[arg(long)]
    parcel_buckets: Option<u16>,
    /// Give one lane for this many members on a roster, in place of the default tiers.
    #[arg(long)]
    roster_per_lane: Option<u32>,
    /// How many of the 256 buckets to play.
    #[arg(long, default_value_t = 16)]
    buckets: u16,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let mut settings = Settings::sized_for(48, 600_000);
    settings.column_bytes = options.column_bytes.unwrap_or(settings.column_bytes);
    settings.pace = options.pace.unwrap_or_else(|| sizing::pace(&settings));
    let shard_buckets = settings.buckets / settings.shards;
    let width = options
        .parcel_buckets
        .unwrap_or(settings.parcel_buckets)
        .min(shard_buckets);
    let batches = options.buckets.div_ceil(width);
    let workload = Workload::read(&options.workload, settings.buckets, batches * width)?;
    let lanes = |&roster: &u32| match options.roster_per_lane {
        Some(each) => roster.div_ceil(each).min(settings.pace.into()) as u16,
        None => sizing::lanes(&settings, roster),
    };
    let lanes: Vec<u16> = workload.rosters.iter().map(lanes).collect();
    let play = |index| {
        batch::play(
            &settings,
            &workload,
            &lanes,
            index * width..(index + 1) * width,
        )
    };
    let outcomes: Vec<Outcome> = (0..batches).into_par_iter().map(play).collect();

    let mut waits: Vec<u64> = outcomes
        .iter()
        .flat_map(|each| each.waits.clone())
        .collect();
    anyhow::ensure!(
        !waits.is_empty(),
        "the workload sends nothing to these buckets"
    );
    waits.sort_unstable();
    let page_bytes = CertifiedPage::wire_bytes(&settings, settings.pace) as f64;
    let rounds = |share: f64| waits[((waits.len() - 1) as f64 * share) as usize];
    let kb = |share| rounds(share) as f64 * page_bytes / 1000.0;
    let total = |field: fn(&Outcome) -> f64| outcomes.iter().map(field).sum::<f64>();
    let columns = total(|each| each.columns as f64) / f64::from(batches * width);
    println!(
        "width {} pace {} slots {} | real columns {:.0} KB | read by p50 {:.0} p99 {:.0} last {:.0} KB \
         | p99 {} rounds | draft {:.0} us | scan {:.1} ns a column | verify {:.0} us",
        settings.column_bytes,
        settings.pace,
        lanes.iter().sum::<u16>(),
        columns * f64::from(settings.column_bytes) / 1000.0,
        kb(0.5),
        kb(0.99),
        kb(1.0),
        rounds(0.99),
        total(|each| each.drafting.mean_s()) / f64::from(batches) * 1e6,
        total(|each| each.scanning.mean_s()) / f64::from(batches) * 1e9 / f64::from(settings.pace),
        total(|each| each.verifying.mean_s()) / f64::from(batches) * 1e6,
    );
    Ok(())
}
