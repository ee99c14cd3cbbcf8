//! Random faults and restarts, judged against the promises.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use lantern_protocol::RelayId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, World};
use crate::{Event, Light, Reads, Source};

const ROUNDS: usize = 200;
const SEEDS_PER_WORLD: u64 = 20;
const PROMISED_MS: u64 = 10_000;
pub const FAULTS: [Fault; 15] = [
    Fault::Dead,
    Fault::Paused,
    Fault::Busy,
    Fault::Stale,
    Fault::Late { ms: 2000 },
    Fault::Late { ms: 20_000 },
    Fault::Trickles,
    Fault::Cuts,
    Fault::FlipsABit,
    Fault::SkipsAPage,
    Fault::ClaimsPruning,
    Fault::ClaimsMorePages,
    Fault::Frozen,
    Fault::OutOfTouch,
    Fault::Crowded,
];

pub struct Schedule {
    pub trial: Trial,
    /// No relay can be trusted to answer.
    outage: Range<u64>,
    online: Vec<Range<u64>>,
}

impl Schedule {
    /// Changing pairs of relays misbehave, and all six for one stretch.
    pub fn draw(world: &World, seed: u64) -> Self {
        let mut trial = Trial::new(world, seed);
        let rng = &mut trial.rng;
        let outage_ms = rng.random_range(BEGINS_MS..world.now_ms() - 100_000);
        let outage = outage_ms..outage_ms + rng.random_range(0..60_000);
        let relays = Vec::from_iter(world.local.directory.relays.iter().map(|relay| relay.id));
        for &relay in &relays {
            let fault = *[Fault::Dead, Fault::Paused, Fault::Busy]
                .choose(rng)
                .unwrap();
            trial.periods.push(FaultPeriod {
                relay,
                during: outage.clone(),
                fault,
            });
        }
        let mut at_ms = BEGINS_MS;
        while at_ms < world.now_ms() {
            let during = at_ms..at_ms + rng.random_range(1000..40_000);
            at_ms = during.end + PROMISED_MS;
            for &relay in relays.sample(rng, 2) {
                let (during, fault) = (during.clone(), *FAULTS.choose(rng).unwrap());
                trial.periods.push(FaultPeriod {
                    relay,
                    during,
                    fault,
                });
            }
        }
        let mut online = Vec::new();
        let mut at_ms = BEGINS_MS;
        while at_ms < world.now_ms() {
            at_ms += rng.random_range(0..2) * rng.random_range(0..120_000);
            let session = at_ms..at_ms + rng.random_range(100..120_000);
            at_ms = session.end;
            online.push(session);
        }
        online.push(at_ms..at_ms + 600_000);
        trial.phone_ahead_ms = *[0, 0, 0, 5000, -5000, 86_400_000, -86_400_000]
            .choose(rng)
            .unwrap();
        let doze = Reads::Doze {
            every: Duration::from_secs(20),
        };
        trial.reads = *[Reads::Stream, Reads::Stream, Reads::Poll, doze, Reads::Poll]
            .choose(rng)
            .unwrap();
        Self {
            trial,
            outage,
            online,
        }
    }

    pub fn play(&mut self, world: &World) {
        for session in &self.online {
            self.trial.run(world, session.clone(), 300);
        }
    }

    /// Returns the longest wait for a page, among those that the promise covers.
    fn judge(&self, world: &World) -> Result<u64, String> {
        let mut passed_ms = Vec::new();
        let mut shown = HashMap::new();

        for (at_ms, event) in &self.trial.events {
            match event {
                Event::Page(page) if page.head() == world.pages[passed_ms.len()].head => {
                    passed_ms.push(*at_ms);
                }
                Event::Shown(it) if shown.insert(it.alert.id, &it.alert.text).is_none() => {}
                Event::Switched {
                    from: Source::Relay(relay),
                    trouble,
                } if trouble.is_lie() && !self.has_lied(*relay, *at_ms) => {
                    return Err(format!("relay {relay} was accused wrongly: {trouble}"));
                }
                Event::Switched { .. } | Event::Directory(_) => {}
                // Replicas that lag can put the estimate out while the others are down.
                Event::WrongClock { .. } if self.trial.phone_ahead_ms.abs() > 10_000 => {}
                other => return Err(format!("unexpected {other:?}")),
            }
        }
        let saved = world.sent.iter().filter(|(_, sent)| sent.page.is_some());
        if shown != saved.map(|(id, sent)| (*id, &sent.text)).collect() {
            return Err("the inbox is not what was saved".into());
        }
        if passed_ms.len() != world.pages.len() {
            return Err(format!("the cursor stopped at {}", passed_ms.len()));
        }
        let saved_ms = world.pages.iter().map(|page| page.saved_ms);
        let promised = saved_ms
            .zip(passed_ms)
            .filter(|(saved_ms, _)| self.is_promised(*saved_ms));
        let waits = promised.map(|(saved_ms, passed_ms)| passed_ms - saved_ms);
        Ok(waits.max().unwrap_or(0))
    }

    /// A subscriber cannot tell which of her replicas lied.
    fn has_lied(&self, relay: RelayId, at_ms: u64) -> bool {
        let is_light = matches!(self.trial.reads, Reads::Light(_));
        self.trial.periods.iter().any(|period| {
            let lies = matches!(
                period.fault,
                Fault::FlipsABit
                    | Fault::SkipsAPage
                    | Fault::ClaimsPruning
                    | Fault::ClaimsMorePages
            );
            let is_recent = (period.during.start - PROMISED_MS..period.during.end + PROMISED_MS)
                .contains(&at_ms);
            lies && is_recent && (is_light || period.relay == relay)
        })
    }

    /// The cursor is promised to keep up once the phone has had time for its backlog.
    fn is_promised(&self, saved_ms: u64) -> bool {
        let span = saved_ms - PROMISED_MS..saved_ms + PROMISED_MS + 300;
        self.online
            .iter()
            .any(|session| session.start <= span.start && span.end <= session.end)
            && (span.end <= self.outage.start || self.outage.end <= span.start)
            && self.trial.reads.pause().is_zero()
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn every_alert_is_shown_once_and_in_time_under_any_schedule() {
    let mut longest_ms = 0;
    let seeds: Vec<u64> = super::seeds(60).collect();
    for seeds in seeds.chunk_by(|a, b| a / SEEDS_PER_WORLD == b / SEEDS_PER_WORLD) {
        let world = World::busy(seeds[0] / SEEDS_PER_WORLD, ROUNDS, 0.15);
        for &seed in seeds {
            let mut schedule = Schedule::draw(&world, seed);
            schedule.play(&world);
            let verdict = schedule.judge(&world);
            longest_ms = longest_ms.max(verdict.unwrap_or_else(|why| panic!("seed {seed}: {why}")));
            assert!(
                longest_ms <= PROMISED_MS,
                "seed {seed}: a page took {longest_ms} ms"
            );
        }
    }
    println!("the longest wait for a page was {longest_ms} ms");
    assert!(longest_ms > 0, "no page was covered by the promise");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_subscriber_is_in_time_under_any_schedule() {
    let play = |seeds: &[u64]| {
        let reads = Reads::Light(Light::default());
        let world = World::read_by(reads, |_| {}).made_busy(ROUNDS, 0.15);
        for &seed in seeds {
            let mut schedule = Schedule::draw(&world, seed);
            schedule.trial.reads = reads;
            schedule.play(&world);
            let verdict = schedule.judge(&world);
            let wait_ms = verdict.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
            assert!(
                wait_ms <= PROMISED_MS,
                "seed {seed}: a page took {wait_ms} ms"
            );
        }
    };
    let seeds = Vec::from_iter(super::seeds(250));
    std::thread::scope(|scope| {
        (seeds.chunks(seeds.len().div_ceil(10))).for_each(|it| _ = scope.spawn(|| play(it)))
    });
}

#[test]
fn the_judge_catches_a_repeat_a_loss_and_a_gap() {
    let world = World::busy(0, 100, 0.15);
    let plant = |bug: fn(&mut Vec<(u64, Event)>, usize), at: fn(&Event) -> bool| {
        let mut schedule = Schedule::draw(&world, 0);
        schedule.trial.reads = Reads::Stream;
        schedule.play(&world);
        schedule.judge(&world).unwrap();
        let index = schedule
            .trial
            .events
            .iter()
            .position(|(_, event)| at(event))
            .unwrap();
        bug(&mut schedule.trial.events, index);
        assert!(schedule.judge(&world).is_err());
    };
    let is_alert = |event: &Event| matches!(event, Event::Shown(_));
    plant(|events, at| drop(events.remove(at)), is_alert);
    plant(
        |events, at| drop(events.remove(at)),
        |event| matches!(event, Event::Page(_)),
    );
    let repeat = |events: &mut Vec<(u64, Event)>, at: usize| {
        if let Event::Shown(alert) = &events[at].1 {
            events.push((0, Event::Shown(alert.clone())));
        }
    };
    plant(repeat, is_alert);
}
