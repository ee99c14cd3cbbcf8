//! A block begins and ends when she says so, wherever the cursor is and whatever her clock says.

use lantern_protocol::Hash;

use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORGANIZER, SHARD, World};
use super::{Trial, skewed};
use crate::clock::Moment;
use crate::rows::Rows;
use crate::{AlertId, Light, Reads};

const HOUR_MS: i64 = 3_600_000;

/// Three alerts come while the phone is off. She blocks after the first, and may unblock after the second.
struct Absence {
    world: World,
    alerts: [AlertId; 3],
    reads: Reads,
}

impl Absence {
    fn at_both_paces() -> [Self; 2] {
        [Reads::Stream, Reads::Light(Light::default())].map(|reads| {
            let mut world = World::read_by(reads, |_| {});
            world.publish(20);
            let alerts = [(); 3].map(|()| {
                world.publish(10);
                let id = world.send(60);
                world.publish(10);
                id
            });
            world.publish(20);
            Self {
                world,
                alerts,
                reads,
            }
        })
    }

    /// The phone has been restarted since it last read. `moment` gives its clocks when she says each word.
    fn shown(&self, words: usize, ahead_ms: i64, moment: impl Fn(u64) -> Moment) -> [bool; 3] {
        let (world, mut trial) = (&self.world, Trial::new(&self.world, 0));
        (trial.reads, trial.phone_ahead_ms) = (self.reads, ahead_ms);
        trial.run(world, BEGINS_MS..world.pages[20].saved_ms, 0);
        trial.state.progress.moved.boot = Hash([2; 32]);
        trial.state.record.time.as_mut().unwrap().1.boot = Hash([2; 32]);
        trial.state.end_run();
        for (page, blocked) in [(40, true), (60, false)].into_iter().take(words) {
            let now = moment(world.pages[page].saved_ms);
            trial.state.set_blocked(ORGANIZER, blocked, now).unwrap();
            trial.state = Rows::of(&trial.state, 0).state().unwrap();
        }
        trial.run(world, world.pages[80].saved_ms..world.now_ms(), 0);
        assert!(trial.state.unjudged.is_empty());
        self.alerts.map(|it| trial.shown_ids().contains(&it))
    }
}

/// In a boot that ends before the phone reads again.
fn before_restart(true_ms: u64, ahead_ms: i64) -> Moment {
    Moment {
        boot: Hash([3; 32]),
        ..skewed(true_ms, ahead_ms)
    }
}

#[test]
fn a_phone_that_is_behind_skips_just_what_was_sent_during_the_block() {
    for absence in Absence::at_both_paces() {
        for ahead_ms in [0, HOUR_MS, -HOUR_MS] {
            for (words, right) in [(1, [true, false, false]), (2, [true, false, true])] {
                for (restarts, moment) in [skewed, before_restart].into_iter().enumerate() {
                    let shown = absence.shown(words, ahead_ms, |ms| moment(ms, ahead_ms));
                    assert_eq!(shown, right, "{:?} {ahead_ms} {restarts}", absence.reads);
                }
            }
        }
    }
}

#[test]
fn a_clock_that_was_wrong_only_when_she_gave_her_word_loses_no_wanted_alert() {
    for absence in Absence::at_both_paces() {
        for ahead_ms in [HOUR_MS, -HOUR_MS] {
            let shown = absence.shown(2, 0, |ms| skewed(ms, ahead_ms));
            assert_eq!(shown, [true, false, true], "{ahead_ms}");
            let [before, _, after] = absence.shown(2, 0, |ms| before_restart(ms, ahead_ms));
            assert!(before && after, "{ahead_ms}");
        }
    }
}

#[test]
#[should_panic(expected = "open bug: block-by-a-changed-clock")]
fn a_clock_that_was_a_little_slow_in_the_boot_in_which_she_blocked_loses_no_earlier_alert() {
    let [absence, _] = Absence::at_both_paces();
    let [early_ms, true_ms] = [25, 40].map(|it| absence.world.pages[it].saved_ms as i64);
    let is_shown = |ahead_ms| absence.shown(1, 0, |ms| before_restart(ms, ahead_ms))[0];
    assert!(is_shown(0));
    assert!(
        is_shown(early_ms - true_ms),
        "open bug: block-by-a-changed-clock"
    );
}

#[test]
fn a_phone_that_never_learns_the_time_shows_what_was_sent_outside_the_block() {
    let [Absence { world, alerts, .. }, _] = Absence::at_both_paces();
    for ahead_ms in [30_000, HOUR_MS] {
        let mut trial = Trial::new(&world, 0);
        let cache = world.local.directory.replicas(SHARD)[0];
        (trial.reads, trial.link.cache, trial.phone_ahead_ms) =
            (Reads::Poll, Some(cache), ahead_ms);
        for (page, blocked) in [(40, true), (60, false)] {
            let now = skewed(world.pages[page].saved_ms, ahead_ms);
            trial.state.set_blocked(ORGANIZER, blocked, now).unwrap();
        }
        trial.run(&world, world.pages[80].saved_ms..world.now_ms(), 0);
        let [before, _, after] = alerts.map(|it| trial.shown_ids().contains(&it));
        assert!(before && after, "{ahead_ms}");
    }
}

#[test]
fn a_fast_clock_behind_a_cache_does_not_put_a_block_off() {
    let [Absence { world, alerts, .. }, _] = Absence::at_both_paces();
    for ahead_ms in [30_000, HOUR_MS] {
        for (words, right) in [(1, [true, false, false]), (2, [true, false, true])] {
            let mut trial = Trial::new(&world, 0);
            let cache = world.local.directory.replicas(SHARD)[0];
            (trial.reads, trial.link.cache, trial.phone_ahead_ms) =
                (Reads::Poll, Some(cache), ahead_ms);
            for (page, blocked) in [(40, true), (60, false)].into_iter().take(words) {
                let now = skewed(world.pages[page].saved_ms, ahead_ms);
                trial.state.set_blocked(ORGANIZER, blocked, now).unwrap();
            }
            trial.run(&world, world.pages[80].saved_ms..world.now_ms(), 0);
            let shown = alerts.map(|it| trial.shown_ids().contains(&it));
            assert_eq!(shown, right, "{ahead_ms} {words}");
        }
    }
}

/// She blocks after the first alert, and then reads through a cache that lags by so much. With
/// `was_ahead_ms`, that was her clock's error, and the phone is restarted just before it reads.
fn shown_behind_cache(was_ahead_ms: Option<i64>, ahead_ms: i64, lag_ms: u64) -> [bool; 3] {
    let [Absence { world, alerts, .. }, _] = Absence::at_both_paces();
    let mut trial = Trial::new(&world, 0);
    let cache = world.local.directory.replicas(SHARD)[0];
    (trial.reads, trial.link.cache, trial.phone_ahead_ms) = (Reads::Poll, Some(cache), ahead_ms);
    trial.periods.push(FaultPeriod {
        relay: cache,
        during: 0..u64::MAX,
        fault: Fault::Late { ms: lag_ms },
    });
    let true_ms = world.pages[40].saved_ms;
    let now = was_ahead_ms.map_or(skewed(true_ms, ahead_ms), |ms| Moment {
        uptime_ms: world.pages[80].saved_ms,
        ..before_restart(true_ms, ms)
    });
    trial.state.set_blocked(ORGANIZER, true, now).unwrap();
    trial.run(&world, world.pages[80].saved_ms..world.now_ms(), 0);
    assert!(trial.state.next_page().unwrap().0 > 60);
    alerts.map(|it| trial.shown_ids().contains(&it))
}

#[test]
fn behind_a_cache_a_clock_that_became_fast_at_a_restart_hides_no_earlier_alert() {
    assert!(shown_behind_cache(Some(0), 40_000, 0)[0]);
}

#[test]
#[should_panic(expected = "open bug: block-behind-cache")]
fn behind_a_cache_a_block_by_a_fast_clock_outlasts_a_restart() {
    let shown = |ahead_ms| shown_behind_cache(Some(ahead_ms), ahead_ms, 0);
    assert_eq!(shown(0), [true, false, false]);
    assert!(!shown(40_000)[1], "open bug: block-behind-cache");
}

#[test]
#[should_panic(expected = "open bug: block-behind-cache")]
fn behind_a_cache_that_lags_an_alert_from_before_a_block_is_shown() {
    assert_eq!(shown_behind_cache(None, 0, 0), [true, false, false]);
    let [is_shown, ..] = shown_behind_cache(None, 0, 40_000);
    assert!(is_shown, "open bug: block-behind-cache");
}
