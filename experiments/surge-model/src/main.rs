//! The waits of a workload with no network and no lost rounds. Real packers fill each organizer's
//! lanes, a page takes the best classes, and real readers check every notification.

mod bucket;
mod order;
mod room;
mod workload;

use std::path::PathBuf;

use clap::Parser;
use lantern_notification::Layout;
use lantern_protocol::RecordFormat;
use rayon::prelude::*;

use workload::Workload;

#[derive(Parser)]
pub struct Options {
    /// Folders written by `lantern workload --members 250000`.
    workloads: Vec<PathBuf>,
    #[arg(long, default_value = "3", value_parser = format)]
    format: RecordFormat,
    #[arg(long, default_value_t = 204)]
    width: usize,
    /// The bytes of columns in a page. The default is what 2,350 wire bytes a second leave.
    #[arg(long, default_value_t = 4528)]
    page_bytes: usize,
    /// Subset keys: each roster is cut into blocks of so many, and every subset of a block has a key.
    #[arg(long, conflicts_with = "keys")]
    blocks: Option<usize>,
    #[arg(long, default_value_t = 2)]
    least_lanes: usize,
    /// The most that an organizer has. Release 0.3.0 allowed 16.
    #[arg(long, default_value_t = 6)]
    most_lanes: usize,
    /// As in release 0.3.0, with no timetables.
    #[arg(long)]
    every_round: bool,
    /// A rival: this many columns of each page are kept for express alerts.
    #[arg(long, default_value_t = 0)]
    wall: usize,
    /// A rival: the other columns go by a rota that is weighted by roster, real or not.
    #[arg(long)]
    rota: bool,
    /// A rival: a secret number of columns, with this mean, are left empty.
    #[arg(long, default_value_t = 0)]
    dummies: usize,
    /// An alert that has a column in a page gains this many classes.
    #[arg(long, default_value_t = 2)]
    begun_classes: u8,
    /// From this many pages after that column, it goes just behind a fresh urgent alert.
    #[arg(long, default_value_t = 2)]
    pressing_pages: usize,
    /// From this many, an urgent one has a class of its own, for which two others are merged.
    #[arg(long, default_value_t = 1)]
    urgent_pages: usize,
    /// Packers are not told of pages, and so repeat nothing for phones that return.
    #[arg(long)]
    no_repeats: bool,
    /// Of an agent's offers, which come too late for their round.
    #[arg(long, default_value_t = 0)]
    absent_percent: u32,
    /// Each send goes to a standing group whose keys have been delivered.
    #[arg(long)]
    keys: bool,
    /// A file of texts, one a line, to use in place of the workload's.
    #[arg(long)]
    texts: Option<PathBuf>,
    #[arg(long, default_value = "product")]
    order: order::Order,
    /// Plan a passed-over column again if more has come for the bucket since.
    #[arg(long)]
    replan: bool,
    /// How many of the 32 buckets to play.
    #[arg(long, default_value_t = 32)]
    buckets: u16,
}

fn format(number: &str) -> anyhow::Result<RecordFormat> {
    RecordFormat::try_from(number.parse::<u8>()?).map_err(anyhow::Error::msg)
}

impl Options {
    fn layout(&self) -> Layout {
        Layout {
            format: self.format,
            column_bytes: self.width,
        }
    }

    fn pace(&self) -> usize {
        self.page_bytes / self.width
    }

    /// As `sizing::lanes`, for an eighth of the city.
    fn lanes(&self, roster: usize) -> usize {
        let wanted = (2 * roster * self.pace()).div_ceil(75_000);
        (wanted.next_power_of_two().max(self.least_lanes)).min(self.most_lanes)
    }
}

fn percentile(mut waits: Vec<f64>, share: f64) -> f64 {
    waits.sort_by(f64::total_cmp);
    waits[((waits.len() - 1) as f64 * share) as usize]
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    for folder in &options.workloads {
        let mut workload = Workload::read(folder, 32, options.buckets)?;
        if let Some(file) = &options.texts {
            let texts = std::fs::read_to_string(file)?;
            for (send, text) in workload.sends.iter_mut().zip(texts.lines().cycle()) {
                send.text = text.into();
            }
        }
        let directory = room::directory();
        let play = |number| bucket::play(&options, &workload, &directory, number);
        let played: Vec<_> = (0..options.buckets).into_par_iter().map(play).collect();
        let all = || played.iter().flat_map(|bucket| &bucket.waits);
        let shown = |share| percentile(all().map(|it| it.shown_s).collect(), share);
        let small = Vec::from_iter(all().filter(|it| it.organizer >= 150).map(|it| it.shown_s));
        let mean = |count: fn(&bucket::Played) -> usize| {
            played.iter().map(count).sum::<usize>() / played.len()
        };
        println!(
            "{:9} shown p50 {:5.1} p99 {:5.2} last {:5.1} | saved p99 {:5.1} | small {:5.1} | spans over 2 to 6 pages {:?} of {} | alerts {:3} columns {:4} showing {:4} lanes {}",
            folder.file_name().unwrap_or_default().to_string_lossy(),
            shown(0.5),
            shown(0.99),
            shown(1.0),
            percentile(all().map(|it| it.saved_s).collect(), 0.99),
            small.iter().sum::<f64>() / small.len() as f64,
            [2, 3, 4, 5, 6].map(|pages| all().filter(|it| it.span_pages > pages).count()),
            all().count(),
            mean(|it| it.alerts),
            mean(|it| it.columns),
            mean(|it| it.showing),
            workload
                .rosters
                .iter()
                .map(|it| options.lanes(it.len()))
                .sum::<usize>(),
        );
    }
    Ok(())
}
