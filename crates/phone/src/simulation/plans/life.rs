//! An administrator plans, publishes late and withdraws, while a phone joins, crashes and stays away.
//!
//! `LANTERN_SEEDS=A..B cargo test-all -p lantern-phone plans::life` runs those lives.

use std::collections::HashSet;
use std::time::Duration;

use lantern_notification::RATCHET_MS;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::simulation::seeds;
use crate::simulation::world::SHARD;
use crate::{Light, Reads};

const STEPS: usize = 14;
const LONG_RUN_MS: u64 = 120_000;
/// An alert may begin so many pages before the one that completes it.
const ALERT_PAGES: usize = 2;

struct Life {
    rng: StdRng,
    world: World,
    phone: Option<Trial>,
}

impl Life {
    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        *among.choose(&mut self.rng).unwrap()
    }

    fn administer(&mut self) {
        let in_rounds = self.pick(&[1, 10, 60, 300]);
        let is_light = self.world.directories.latest().layout.is_some();
        let (rounds, channels) = (self.pick(&[1, 2, 4]), self.pick(&[3, 5]));
        let retention = self.pick(&[None, Some(400), Some(900)]);
        match self.rng.random_range(0..8) {
            0 | 1 if is_light => self.world.plan(in_rounds, to_whole),
            2 if is_light => self.world.plan(in_rounds, every(rounds)),
            0..=3 => self.world.plan(in_rounds, lay_out(channels)),
            4 => self.world.plan(in_rounds, keeping(retention)),
            5 | 6 => self.world.withdraw(),
            _ => {}
        }
    }

    fn step(&mut self) {
        let from_ms = self.world.now_ms();
        self.administer();
        for _ in 0..2 {
            if self.rng.random_bool(0.4) {
                self.world.publish_plans();
            }
            let pages = self.pick(&[3, 5, 20, 90]);
            match self.phone {
                Some(_) => drop(self.world.alert_in(pages)),
                None => self.world.publish(pages),
            }
        }
        if self.phone.is_some() && self.rng.random_bool(0.4) {
            let until_ms = from_ms.saturating_add(self.pick(&[700, 1500, 20_000, u64::MAX]));
            self.run(from_ms, until_ms.min(self.world.now_ms()));
        }
    }

    fn join(&mut self) {
        let ahead_ms = self.pick(&[0, 0, -60_000, 9 * RATCHET_MS as i64]);
        let mut created = skewed(self.world.now_ms(), ahead_ms);
        if self.rng.random_bool(0.3) {
            created.boot = Default::default();
        }
        let mut phone = Trial::joining(&self.world, self.rng.random(), created);
        phone.phone_ahead_ms = ahead_ms;
        self.phone = Some(phone);
    }

    fn choose_reads(&mut self) {
        let every = Duration::from_secs(20);
        let reads = self.pick(&[
            Reads::Stream,
            Reads::Poll,
            Reads::Doze { every },
            Reads::Light(Light::default()),
        ]);
        let (phone, cache) = (
            self.phone.as_mut().unwrap(),
            self.world.local.directory.replicas(SHARD)[0],
        );
        // A cache cannot put a wrong clock right.
        let is_cached = self.rng.random_bool(0.2)
            && phone.phone_ahead_ms == 0
            && !matches!(reads, Reads::Light(_));
        (phone.reads, phone.link.cache) = (reads, is_cached.then_some(cache));
    }

    fn run(&mut self, from_ms: u64, until_ms: u64) {
        self.choose_reads();
        let (world, phone) = (&self.world, self.phone.as_mut().unwrap());
        phone.first_held = world.first_kept_at(from_ms);
        // By hand she may get versions that no relay has.
        if self.rng.random_bool(0.2) {
            phone.state.add_directories(&world.directories).unwrap();
        }
        phone.run(world, from_ms..until_ms, 0);
        let status = phone.state.status(skewed(until_ms, phone.phone_ahead_ms));
        let was_current = (from_ms..until_ms)
            .step_by(1000)
            .any(|ms| phone.seemed_current(ms));
        assert!(
            until_ms < from_ms + LONG_RUN_MS || was_current || status.pace.question.is_some(),
            "a long run got nowhere, and asks nothing: {status:?}"
        );
        phone.verdicts.clear();
        assert_claims_no_more_than_it_has(world, phone);
        match self.rng.random() {
            true => phone.crash(),
            false => phone.state.end_run(),
        }
        if self.rng.random() {
            self.answer();
        }
    }

    /// Returns whether there was a question.
    fn answer(&mut self) -> bool {
        let at_light = self.pick(&[Choice::LightReads, Choice::LightReads, Choice::WholeReads]);
        let phone = self.phone.as_mut().unwrap();
        let Some(question) = phone.status(&self.world).pace.question else {
            return false;
        };
        let choice = match (question.light, phone.link.cache) {
            (None, _) => Choice::WholePace,
            (Some(_), Some(_)) => Choice::WholeReads,
            (Some(_), None) => at_light,
        };
        phone.answer(&self.world, choice);
        true
    }

    /// She answers whatever she is asked, and her phone is left to run.
    fn settle(&mut self) {
        self.world.publish_plans();
        self.choose_reads();
        for _ in 0..STEPS {
            let (world, phone) = (&mut self.world, self.phone.as_mut().unwrap());
            phone.first_held = world.first_kept_at(world.now_ms());
            let version = world.in_force().version;
            let from_ms = world.now_ms();
            world.publish(70);
            phone.run(world, from_ms..world.now_ms(), 0);
            let is_settled =
                version == world.in_force().version && phone.status(world).pace.question.is_none();
            // A dozing phone is current only while its run lasts.
            if !is_settled || phone.reads.dozes_for().is_none() {
                phone.state.end_run();
            }
            assert_claims_no_more_than_it_has(world, phone);
            if !self.answer() && is_settled {
                break;
            }
        }
    }
}

/// Every alert that was saved by the time that the status names was shown once, or is gone and said to be.
fn assert_claims_no_more_than_it_has(world: &World, phone: &Trial) {
    let (status, shown) = (phone.status(world), phone.shown_ids());
    assert_eq!(HashSet::<_>::from_iter(&shown).len(), shown.len());
    let first_kept = world.first_kept_at(world.now_ms()) as usize;
    for (id, sent) in &world.sent {
        let page = sent.page.unwrap();
        let is_gone = page < first_kept + ALERT_PAGES && status.pruned_pages > 0;
        assert!(
            shown.contains(id) || is_gone || Some(world.pages[page].saved_ms) > status.as_of_ms,
            "the alert in page {page} was passed by: {status:?}"
        );
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_phone_gets_every_alert_that_relays_keep_whatever_became_of_the_plans() {
    for seed in seeds(60) {
        println!("seed {seed}");
        let mut life = Life {
            rng: StdRng::seed_from_u64(seed),
            world: if seed % 2 == 0 { whole() } else { light() },
            phone: None,
        };
        life.world.publish(5);
        let joins = life.rng.random_range(0..STEPS / 2);
        for step in 0..STEPS {
            if step == joins {
                life.join();
            }
            life.step();
        }
        life.settle();
        life.phone.unwrap().assert_is_well(&life.world, &[]);
    }
}
