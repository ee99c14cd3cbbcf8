//! Plays one case at any size. The whole city is `--phones 2000000 --buckets 256`.

use clap::Parser;
use lantern_city::{Case, Greed, Part, Size, run};

#[derive(Parser)]
struct Options {
    case: Case,
    #[command(flatten)]
    size: Size,
    /// Switches a part of the design off.
    #[arg(long)]
    without: Vec<Part>,
    /// Columns in a page.
    #[arg(long)]
    pace: Option<u16>,
    /// The surge's columns in each bucket. Standing groups need about 250.
    #[arg(long)]
    columns: Option<u32>,
    /// The sixths of the phones that are away, in a case where some are.
    #[arg(long, default_value_t = 2)]
    away_sixths: u32,
    /// Those that return count as back at once, and dial within this time.
    #[arg(long)]
    dials_within_ms: Option<u64>,
    /// The phones share so many source networks.
    #[arg(long)]
    networks: Option<u32>,
    /// Only so many phones in ten do.
    #[arg(long, default_value_t = 10)]
    sharing: u32,
    /// Half of the phones poll.
    #[arg(long)]
    half_poll: bool,
    /// Ends the run after so many seconds.
    #[arg(long)]
    seconds: Option<u64>,
    /// A tenth of the phones poll and a tenth doze, in any case.
    #[arg(long)]
    mixed: bool,
    /// The pages before the one that saves an alert in which it may begin.
    #[arg(long)]
    span: Option<u64>,
    /// So many phones in ten have just been restarted.
    #[arg(long, default_value_t = 0)]
    restarted: usize,
    /// Pages from before the start.
    #[arg(long)]
    history: Option<u64>,
    /// Leaves out the case's outages.
    #[arg(long)]
    no_outages: bool,
    /// The greedy client's connections to each relay.
    #[arg(long)]
    greedy: Option<u32>,
    /// Those pull, in a case that has no greedy client of its own.
    #[arg(long)]
    pulls: bool,
    /// Prints the relays' figures for every so many seconds.
    #[arg(long)]
    every: Option<usize>,
}

fn main() {
    let options = Options::parse();
    let mut scenario = options.case.scenario(options.size);
    (scenario.without, scenario.pace) = (options.without, options.pace);
    scenario.surge.1 = options.columns.unwrap_or(scenario.surge.1);
    scenario.away_sixths = options.away_sixths;
    scenario.dials_within_ms = options.dials_within_ms;
    scenario.networks = options.networks;
    scenario.sharing_tenths = options.sharing;
    scenario.is_half_polling = options.half_poll;
    scenario.duration_ms = options.seconds.map_or(scenario.duration_ms, |it| 1000 * it);
    scenario.is_mixed |= options.mixed;
    scenario.history_pages = options.history.unwrap_or(scenario.history_pages);
    scenario.outages.retain(|_| !options.no_outages);
    scenario.restarted_tenths = options.restarted;
    scenario.span_pages = options.span.unwrap_or(scenario.span_pages);
    let greed = scenario.greed.map_or(
        if options.pulls {
            Greed::Pulls
        } else {
            Greed::Streams
        },
        |it| it.0,
    );
    scenario.greed = (options.greedy.map(|each| (greed, each))).or(scenario.greed);
    let outcome = run(scenario.clone());
    for (second, relays) in (1..).zip(&outcome.seconds) {
        if options.every.is_some_and(|every| second % every == 0) {
            let up = relays.iter().filter(|it| it.mesh_bytes > 0);
            let link_kbit: u64 = up
                .clone()
                .filter_map(|it| it.load.uplink_kbit)
                .map(u64::from)
                .sum();
            println!(
                "{second} s: links {}% full, {}% carried, lag {} ms, {} to {} feeds, {} connections, {} handshakes",
                up.clone().map(|it| it.wire_bytes).sum::<u64>() * 100 / (125 * link_kbit).max(1),
                up.clone().map(|it| it.carried_percent).min().unwrap_or(0),
                up.clone().map(|it| it.load.lag_ms).max().unwrap_or(0),
                up.clone().map(|it| it.feeds).min().unwrap_or(0),
                up.clone().map(|it| it.feeds).max().unwrap_or(0),
                up.clone().map(|it| it.connections).sum::<u32>(),
                up.map(|it| it.handshakes).sum::<u32>(),
            );
        }
    }
    println!("{outcome}");
    for outage in &scenario.outages {
        let times = (outage.during.end + 1000..=scenario.duration_ms).step_by(1000);
        let after = times
            .into_iter()
            .position(|ms| outcome.fraction(&outage.relays, ms) >= 0.8);
        println!(
            "Those that were down had 80% of their part after {:?} s",
            after.map(|it| it + 1)
        );
    }
}
