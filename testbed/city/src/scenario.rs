//! What a run is to play. Times count from its start.

use std::ops::Range;

/// Lantern Mutual's, on a gigabit each. A smaller city has uplinks and processors in proportion.
pub(crate) const PHONES_PER_RELAY: f64 = 41_667.0;

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    #[arg(long, default_value_t = 48)]
    pub relays: u16,
    /// Each relay verifies every bucket's pages, so a small city is quicker with few.
    #[arg(long, default_value_t = 48)]
    pub buckets: u16,
    #[arg(long, default_value_t = 48_000)]
    pub phones: u32,
    /// Each draws its own coins, so their number is part of the seed.
    #[arg(long, default_value_t = 1)]
    pub threads: u16,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub size: Size,
    pub duration_ms: u64,
    /// Pages from before the start, which only the phones that are away lack.
    pub history_pages: u64,
    /// Columns in a page, if not the default.
    pub pace: Option<u16>,
    /// The surge's start, and the columns that it puts in each bucket.
    pub surge: (u64, u32),
    /// With a budget, when the pace leaves its rest.
    pub rests_until_ms: Option<u64>,
    /// Of the rounds that no fault explains.
    pub round_loss_rate: f64,
    /// When slow rounds leave only one page in eight.
    pub crawl: Range<u64>,
    /// From the surge on, relay 0 hides new pages, ticks, and signs every replica's word itself.
    pub has_liar: bool,
    pub outages: Vec<Outage>,
    /// When so many sixths of the phones are away.
    pub absence: Option<Range<u64>>,
    pub away_sixths: u32,
    /// They all count as back at once, and dial within this time, as when a tower is slow to admit them.
    pub dials_within_ms: Option<u64>,
    /// So many phones in ten have just been restarted, and ask a majority for the time.
    pub restarted_tenths: usize,
    /// The phones share so many source networks, as behind carriers. Otherwise each has its own.
    pub networks: Option<u32>,
    /// Only so many phones in ten do.
    pub sharing_tenths: u32,
    /// A tenth of the phones poll, and a tenth doze.
    pub is_mixed: bool,
    /// Half of the phones poll.
    pub is_half_polling: bool,
    /// An alert may begin so many pages before the one that saves it.
    pub span_pages: u64,
    /// One client's connections to each relay, from the surge on.
    pub greed: Option<(Greed, u32)>,
    /// So many relays have only this part of a core for serving, from the surge on. It takes 0.35.
    pub starved: Option<(u16, f64)>,
    /// Every fourth relay has 30% of the usual uplink, and the others make it up.
    pub is_uneven: bool,
    pub without: Vec<Part>,
}

#[derive(Clone, Debug)]
pub struct Outage {
    pub relays: Vec<u16>,
    pub during: Range<u64>,
    /// Otherwise its machine resets connections.
    pub is_silent: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Greed {
    Streams,
    /// Each asks for the newest pages again as soon as it has them.
    Pulls,
}

/// A part of the design, which the simulation's shell can undo.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Part {
    /// Every dial reaches one of the bucket's replicas.
    Following,
    /// Ticks never reach a phone.
    Ticks,
    /// Replicas give no word that a quiet shard has no newer page.
    Words,
    /// A phone that lacks over five pages is refused while a second of backlog waits.
    Queueing,
    /// A feed sends its pages in order.
    NewestFirst,
    /// Each connection counts as a network.
    Fairness,
    /// No relay asks phones to move.
    Moves,
    /// The directory gives every relay the same uplink.
    Weights,
    /// A shard skips rounds when any of its own replicas is short.
    SharedPace,
    /// No round is skipped.
    Skipping,
}

impl Scenario {
    pub(crate) fn lacks(&self, part: Part) -> bool {
        self.without.contains(&part)
    }

    /// Of a real relay's phones.
    pub(crate) fn scale(&self) -> f64 {
        f64::from(self.size.phones) / f64::from(self.size.relays) / PHONES_PER_RELAY
    }

    pub(crate) fn outage(&self, relay: u16, at_ms: u64) -> Option<&Outage> {
        let hits = |it: &&Outage| it.during.contains(&at_ms) && it.relays.contains(&relay);
        self.outages.iter().find(hits)
    }
}
