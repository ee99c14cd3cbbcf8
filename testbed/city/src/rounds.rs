//! A stand-in for the rounds: certified pages on time, unless the pace or a fault leaves one out.

use std::sync::Arc;

use bytes::Bytes;
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, RelayId, Round, Shard,
};
use lantern_relay_core::{LEAST_CARRIED_PERCENT, skips};
use rand::rngs::StdRng;
use rand::{Rng, RngExt};

use crate::outcome::{Rounds as Counts, Sample};
use crate::scenario::Part;
use crate::world::{BEGINS_MS, PROMISED_MS, SETTLED_MS, Saved, World};

/// From a round's offers until its pages are saved.
const COMMIT_MS: u64 = 700;
/// The rounds within this time of a leader's death are lost.
const FAILOVER_MS: u64 = 3000;

pub struct Rounds<'a> {
    world: &'a World,
    /// By shard, with the surge's columns that are still to go.
    coming: Vec<(Round, u32)>,
    /// By bucket.
    heads: Vec<Hash>,
    pub counts: Counts,
    rng: StdRng,
}

impl<'a> Rounds<'a> {
    /// Writes the history.
    pub fn new(world: &'a World) -> Self {
        let (settings, scenario) = (world.settings(), &world.scenario);
        let first = settings.round_at(BEGINS_MS);
        let mut rounds = Self {
            world,
            coming: vec![(first, scenario.surge.1); settings.shards.into()],
            heads: vec![Hash::default(); settings.buckets.into()],
            counts: Counts::default(),
            rng: world.rng(0, 0),
        };
        for round in (first.0 - scenario.history_pages..first.0).map(Round) {
            for shard in settings.all_shards() {
                rounds.save(shard, round, settings.pace, 0);
            }
        }
        rounds
    }

    /// Returns the shards that have a new page. `relays` is what each last measured.
    pub fn step(&mut self, now_ms: u64, relays: &[Sample]) -> Vec<Shard> {
        let shards = self.world.settings().all_shards();
        let has_page = |shard: &Shard| {
            let round = &mut self.coming[usize::from(shard.0)].0;
            if self.world.directory().offer_time_ms(*shard, *round) + COMMIT_MS > BEGINS_MS + now_ms
            {
                return false;
            }
            let round = std::mem::replace(round, round.next());
            let columns = self.columns(*shard, round, now_ms, relays);
            columns
                .inspect(|it| self.save(*shard, round, *it, now_ms))
                .is_some()
        };
        shards.filter(has_page).collect()
    }

    fn columns(
        &mut self,
        shard: Shard,
        round: Round,
        now_ms: u64,
        relays: &[Sample],
    ) -> Option<u16> {
        let (world, scenario) = (self.world, &self.world.scenario);
        let settings = world.settings();
        let counted = u64::from(now_ms >= SETTLED_MS);
        self.counts.all += counted;
        let leader = world
            .voters(shard, now_ms.saturating_sub(FAILOVER_MS))
            .next();
        let has_leader = world.voters(shard, now_ms).any(|it| Some(it) == leader);
        let crawls = scenario.crawl.contains(&now_ms) && skips(12, round.0 + u64::from(shard.0));
        let is_lost = self.rng.random_bool(scenario.round_loss_rate) || crawls;
        if is_lost || !has_leader || !world.has_majority(shard, now_ms) {
            self.counts.lost += counted;
            return None;
        }
        if let Some(budget) = settings
            .budget
            .filter(|_| Some(now_ms) < scenario.rests_until_ms)
        {
            let has_page = round.0.is_multiple_of(budget.floor_rounds.into());
            return has_page.then_some(budget.floor_columns(settings));
        }
        let voters = world
            .voters(shard, now_ms)
            .map(|it| &relays[usize::from(it.0)]);
        let mut percents =
            Vec::from_iter(voters.map(|it| match scenario.lacks(Part::SharedPace) {
                true => it.load.carried_percent(),
                false => it.carried_percent,
            }));
        percents.sort_unstable();
        let deciding = if scenario.lacks(Part::SharedPace) {
            0
        } else {
            percents.len() / 2
        };
        let percent = u64::from(percents[deciding]).max(LEAST_CARRIED_PERCENT);
        if skips(percent, round.0 + u64::from(shard.0)) && !scenario.lacks(Part::Skipping) {
            self.counts.skipped += counted;
            return None;
        }
        Some(settings.pace)
    }

    fn save(&mut self, shard: Shard, round: Round, columns: u16, saved_ms: u64) {
        let world = self.world;
        let left = &mut self.coming[usize::from(shard.0)].1;
        let has_surge = saved_ms >= world.scenario.surge.0 + COMMIT_MS;
        let surge_columns = u32::from(has_surge) * u32::from(columns).min(*left);
        *left -= surge_columns;
        let place = (PageNumber(world.next_page(shard)), round);
        let buckets = world.settings().buckets_of(shard);
        let pages = buckets.map(|bucket| self.certify(bucket, place, columns));
        let has_time = |from_ms: &u64| {
            let mut times = (*from_ms..from_ms + PROMISED_MS).step_by(500);
            times.all(|at_ms| world.has_majority(shard, at_ms))
        };
        let mut starts = (saved_ms..world.scenario.duration_ms).step_by(100);
        let saved = Saved {
            pages: pages.collect(),
            round,
            saved_ms,
            promised_from_ms: starts.find(has_time).unwrap_or(world.scenario.duration_ms),
            sent_ms: (surge_columns > 0).then_some(world.scenario.surge.0),
            surge_columns,
        };
        (world.logs[usize::from(shard.0)].write()).push(Arc::new(saved));
    }

    fn certify(
        &mut self,
        bucket: Bucket,
        (number, round): (PageNumber, Round),
        columns: u16,
    ) -> Bytes {
        let (directory, shard) = (&self.world.local.directory, self.world.shard_of(bucket));
        let column_bytes = directory.settings.column_bytes;
        let mut body = vec![0; usize::from(columns) * usize::from(column_bytes)];
        self.rng.fill_bytes(&mut body);
        let head = &mut self.heads[usize::from(bucket.0)];
        let page = Page {
            header: Header {
                bucket,
                number,
                round,
                directory: directory.version,
                previous: *head,
            },
            column_bytes,
            body: body.into(),
            places: None,
        };
        *head = page.head(directory);
        let mut signers = directory.replicas(shard)[..directory.settings.majority()].to_vec();
        signers.sort();
        let keys = &self.world.local.relays;
        let sign = |id: RelayId| (id, Certificate::sign(&keys[usize::from(id.0)], head));
        let certificate = Certificate(signers.into_iter().map(sign).collect());
        let certificate = certificate.published(directory, shard, head);
        CertifiedPage { page, certificate }.encode()
    }
}
