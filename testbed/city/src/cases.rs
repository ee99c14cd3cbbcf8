//! The cases that the design is held to.

use lantern_protocol::feed::SPAN_PAGES;
use lantern_protocol::{Directory, Shard};
use rand::seq::index;

use crate::scenario::{Greed, Outage, Scenario, Size};
use crate::world::World;

pub const SURGE_MS: u64 = 64_000;
/// The peak, 20 s into the surge. Relays return 35 s later.
pub const FAULTS_MS: u64 = SURGE_MS + 20_000;
const OUTAGE_MS: u64 = 35_000;
/// What a citywide alert to lists puts in a bucket, up to its slowest 1%.
const LIST_COLUMNS: u32 = 500;
/// More than a phone can read in a run, so any longer absence is the same.
const NIGHT_PAGES: u64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Case {
    Healthy,
    /// One round in twenty has no page.
    LostRounds,
    /// Five of 48 relays, such that every shard keeps a majority.
    FiveSilent,
    /// The same at ε = 1.
    Budget,
    /// A third of the phones are away for a minute, and one relay of 48 is silent.
    ThirdReturns,
    /// A third of the phones return from a night away.
    Night,
    Uneven,
    /// A third of the relays are silent for a minute.
    DarkSite,
    /// Three of one shard's replicas are silent.
    NoMajority,
    /// Every relay is down for 5 s.
    AllRestart,
    /// One client holds 500 feeds on each relay.
    GreedyStreams,
    GreedyPulls,
    /// Other ways of reading, and five of 48 silent.
    Mixed,
    /// Every relay has three quarters of the processor time that serving takes.
    Starved,
    /// For a minute, one round in eight has a page, and serving has 0.4 of a core.
    Crawl,
    /// One relay hides pages behind ticks and forged words.
    Liar,
    /// A sixth of the relays have half of it.
    SomeStarved,
}

impl Case {
    pub fn scenario(self, size: Size) -> Scenario {
        let mut it = Scenario {
            size,
            duration_ms: 180_000,
            history_pages: 0,
            pace: None,
            surge: (SURGE_MS, LIST_COLUMNS),
            rests_until_ms: None,
            round_loss_rate: 0.0,
            crawl: 0..0,
            has_liar: self == Self::Liar,
            outages: Vec::new(),
            absence: None,
            away_sixths: 2,
            dials_within_ms: None,
            restarted_tenths: 0,
            networks: None,
            sharing_tenths: 10,
            is_mixed: self == Self::Mixed,
            is_half_polling: false,
            span_pages: SPAN_PAGES,
            greed: None,
            starved: None,
            is_uneven: self == Self::Uneven,
            without: Vec::new(),
        };
        let world = World::new(it.clone());
        let outage = |relays: Vec<u16>, for_ms: u64| Outage {
            relays,
            during: FAULTS_MS..FAULTS_MS + for_ms,
            is_silent: self != Self::AllRestart,
        };
        let silent =
            |of_48: u16| outage(spared(&world, (of_48 * size.relays / 48).max(1)), OUTAGE_MS);
        match self {
            Self::Healthy | Self::Uneven | Self::Liar => {}
            Self::LostRounds => it.round_loss_rate = 0.05,
            Self::FiveSilent | Self::Mixed => it.outages.push(silent(5)),
            Self::Budget => {
                it.rests_until_ms = Some(SURGE_MS + 16_000);
                it.outages.push(silent(5));
            }
            Self::ThirdReturns => {
                (it.absence, it.duration_ms) = (Some(SURGE_MS - 40_000..FAULTS_MS), 270_000);
                it.outages.push(silent(1));
            }
            Self::Night => (it.absence, it.history_pages) = (Some(0..FAULTS_MS), NIGHT_PAGES),
            Self::DarkSite => {
                it.outages
                    .push(outage((0..size.relays).step_by(3).collect(), 60_000));
                it.duration_ms = 240_000;
            }
            Self::NoMajority => {
                let replicas = &world.directory().replicas(Shard(0))[..3];
                (it.outages).push(outage(replicas.iter().map(|id| id.0).collect(), OUTAGE_MS));
            }
            Self::AllRestart => it.outages.push(outage((0..size.relays).collect(), 5000)),
            Self::GreedyStreams => it.greed = Some((Greed::Streams, 500)),
            Self::GreedyPulls => it.greed = Some((Greed::Pulls, 500)),
            Self::Crawl => {
                (it.crawl, it.starved) = (SURGE_MS..SURGE_MS + 60_000, Some((size.relays, 0.4)))
            }
            Self::Starved => it.starved = Some((size.relays, 0.26)),
            Self::SomeStarved => it.starved = Some((size.relays / 6, 0.18)),
        }
        it
    }
}

/// So many relays at random, without which every shard still has a majority.
fn spared(world: &World, count: u16) -> Vec<u16> {
    let (directory, mut rng): (&Directory, _) = (world.directory(), world.rng(4, 0));
    loop {
        let drawn = index::sample(&mut rng, directory.relays.len(), count.into());
        let drawn = Vec::from_iter(drawn.into_iter().map(|index| index as u16));
        let left = |shard| {
            directory
                .replicas(shard)
                .iter()
                .filter(|id| !drawn.contains(&id.0))
                .count()
        };
        if (directory.settings.all_shards()).all(|it| left(it) >= directory.settings.majority()) {
            return drawn;
        }
    }
}
