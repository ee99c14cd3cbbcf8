//! A phone among 48 relays, any of which feeds its bucket.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;

use lantern_protocol::{PageNumber, RelayId};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Trial;
use super::faults::{Fault, FaultPeriod};
use super::world::{BEGINS_MS, ORDINARY, ORGANIZER, SHARD, World};
use crate::{Event, Light, Reads};

const RELAYS: u16 = 48;
const DOZE: Reads = Reads::Doze {
    every: Duration::from_secs(20),
};

type New = fn(&World, u64) -> Trial;

/// It asks a majority for the time. The dials of that are counted apart.
fn just_restarted(world: &World, seed: u64) -> Trial {
    let mut trial = Trial::new(world, seed);
    trial.link.opinions = Some(0);
    trial
}

/// Each test holds for the first run after a restart and for later ones, at the same bounds.
macro_rules! in_any_run {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn first() {
                super::$test(super::just_restarted);
            }

            #[test]
            fn later() {
                super::$test(super::Trial::with_trusted_clock);
            }
        }
    )*};
}

in_any_run! {
    phones_spread_over_all_relays_and_stay_on_one_connection,
    with_five_relays_silent_a_page_is_seconds_late_and_costs_one_handshake,
    a_lost_round_makes_no_phone_dial,
    ticks_cannot_hide_a_page_that_two_replicas_hide_too,
    a_stalled_shard_costs_each_phone_a_majoritys_handshakes_and_no_page_twice,
    a_saved_page_is_found_while_one_follower_alone_has_it,
    a_phone_that_reaches_nobody_dials_every_few_seconds_and_is_soon_back,
    a_relay_that_returns_has_most_of_its_phones_back_within_a_minute,
    a_phone_moves_when_asked_without_a_late_page_and_does_not_drift_back,
    a_change_of_network_draws_a_new_order,
    a_backlog_comes_newest_part_first_and_no_page_twice,
    a_backlog_that_is_withheld_holds_up_no_new_alert_and_causes_few_dials,
    a_phone_leaves_a_relay_that_withholds_its_backlog_within_a_minute,
    a_relay_cannot_pass_new_pages_off_as_backlog,
    lag_that_builds_up_on_every_relay_makes_no_phone_dial,
    a_phone_that_moves_in_the_middle_of_a_backlog_goes_on_with_it_and_accuses_nobody,
    a_phone_with_a_backlog_drifts_back_too,
}

fn city(pages: usize) -> World {
    let mut world = World::with_relays(RELAYS, 1, |_| {});
    world.publish(pages);
    world
}

fn all_relays() -> impl Iterator<Item = RelayId> {
    (0..RELAYS).map(RelayId)
}

/// The relay that a phone with this seed tries first.
fn first_choice(new: New, world: &World, seed: u64) -> RelayId {
    let mut trial = new(world, seed);
    trial.run(world, BEGINS_MS..BEGINS_MS + 1, 0);
    trial.link.dials[0].1
}

/// Times count from the world's beginning.
fn trial_with(
    new: New,
    world: &World,
    seed: u64,
    relays: impl IntoIterator<Item = RelayId>,
    (fault, during): (Fault, Range<u64>),
) -> Trial {
    let mut trial = new(world, seed);
    let during = BEGINS_MS + during.start..BEGINS_MS.saturating_add(during.end);
    let period = |relay| FaultPeriod {
        relay,
        during: during.clone(),
        fault,
    };
    trial.periods = relays.into_iter().map(period).collect();
    trial
}

fn run_to_the_end(trial: &mut Trial, world: &World) {
    trial.run(world, BEGINS_MS..world.now_ms() + 1000, 0);
    assert!(trial.link.opinions <= Some(world.local.directory.settings.majority()));
}

/// From the save of any page until the keeper had it. It must have had them all.
fn longest_wait_ms(world: &World, trial: &Trial) -> u64 {
    let wait_ms =
        |(page, number): (&super::world::Published, u64)| trial.read_ms[&number] - page.saved_ms;
    world.pages.iter().zip(0..).map(wait_ms).max().unwrap()
}

fn sender_at(trial: &Trial, at_ms: u64) -> RelayId {
    let senders = trial.link.senders.iter();
    senders
        .take_while(|it| it.0 <= BEGINS_MS + at_ms)
        .last()
        .unwrap()
        .1
}

fn phones_spread_over_all_relays_and_stay_on_one_connection(new: New) {
    let world = city(60);
    let firsts: HashSet<_> = (0..400)
        .map(|seed| first_choice(new, &world, seed))
        .collect();
    assert_eq!(firsts.len(), usize::from(RELAYS));
    let mut trial = new(&world, 0);
    run_to_the_end(&mut trial, &world);
    assert_eq!((trial.link.dials.len(), trial.link.page_count), (1, 60));
}

fn with_five_relays_silent_a_page_is_seconds_late_and_costs_one_handshake(new: New) {
    let (world, mut waits_ms, mut dials) = (city(20), Vec::new(), 0);
    for seed in 0..300 {
        let (own, mut timetable_key) = (first_choice(new, &world, seed), new(&world, !seed).rng);
        let mut others = Vec::from_iter(all_relays().filter(|relay| *relay != own));
        others.shuffle(&mut timetable_key);
        let silent = others.into_iter().take(4).chain([own]);
        let from_ms = timetable_key.random_range(10_000..12_000);
        let mut trial = trial_with(
            new,
            &world,
            seed,
            silent,
            (Fault::Paused, from_ms..u64::MAX),
        );
        trial.run(&world, BEGINS_MS..BEGINS_MS + 19_900, 0);
        waits_ms
            .extend((5..8).map(|page| trial.read_ms[&page] - world.pages[page as usize].saved_ms));
        dials += trial.link.dials.len() - 1;
    }
    println!("{:?} ms at most, {dials} dials", waits_ms.iter().max());
    assert!(waits_ms.iter().all(|ms| *ms <= 3000) && dials < 345);
}

fn a_lost_round_makes_no_phone_dial(new: New) {
    let mut world = city(10);
    for _ in 0..10 {
        world.round = world.round.next();
        world.publish(1);
    }
    for reads in [Reads::Stream, Reads::Poll] {
        let mut trial = new(&world, 0);
        trial.reads = reads;
        run_to_the_end(&mut trial, &world);
        assert_eq!((trial.link.dials.len(), trial.read_ms.len()), (1, 20));
    }
}

fn ticks_cannot_hide_a_page_that_two_replicas_hide_too(new: New) {
    let world = city(30);
    let replicas = world.local.directory.replicas(SHARD);
    for seed in 0..40 {
        let own = first_choice(new, &world, seed);
        let others = replicas.iter().copied().filter(|relay| *relay != own);
        let liars = others
            .take(2 - usize::from(replicas.contains(&own)))
            .chain([own]);
        let mut trial = trial_with(new, &world, seed, liars, (Fault::Stale, 11_000..u64::MAX));
        run_to_the_end(&mut trial, &world);
        assert!(longest_wait_ms(&world, &trial) <= 7500, "seed {seed}");
    }
}

fn a_stalled_shard_costs_each_phone_a_majoritys_handshakes_and_no_page_twice(new: New) {
    let mut world = city(10);
    world.round.0 += 28;
    world.publish(5);
    for seed in 0..10 {
        let mut trial = new(&world, seed);
        run_to_the_end(&mut trial, &world);
        assert_eq!((trial.link.dials.len(), trial.link.page_count), (1 + 4, 15));
        assert!(longest_wait_ms(&world, &trial) < 100);
    }
}

fn a_saved_page_is_found_while_one_follower_alone_has_it(new: New) {
    let world = city(11);
    let replicas = world.local.directory.replicas(SHARD);
    let keeper = all_relays().find(|it| !replicas.contains(it)).unwrap();
    for (fault, within_ms) in [(Fault::Dead, 120_000), (Fault::OutOfTouch, 3_600_000)] {
        for seed in 0..3 {
            let others = all_relays().filter(|relay| *relay != keeper);
            let mut trial = trial_with(new, &world, seed, others, (fault, 19_000..u64::MAX));
            trial.run(&world, BEGINS_MS..BEGINS_MS + within_ms, 0);
            assert_eq!(trial.state.next_page(), Some(PageNumber(11)), "{fault:?}");
        }
    }
}

fn a_phone_that_reaches_nobody_dials_every_few_seconds_and_is_soon_back(new: New) {
    let world = city(100);
    for fault in [Fault::Dead, Fault::Paused, Fault::Busy] {
        let mut trial = trial_with(new, &world, 0, all_relays(), (fault, 20_000..140_000));
        run_to_the_end(&mut trial, &world);
        let dials = trial.link.dials.len();
        assert!(dials < 130, "{fault:?}: {dials}");
        assert!(trial.read_ms[&69] < BEGINS_MS + 145_000, "{fault:?}");
    }
}

fn a_relay_that_returns_has_most_of_its_phones_back_within_a_minute(new: New) {
    let world = city(75);
    let is_back = |seed: &u64| {
        let own = first_choice(new, &world, *seed);
        let mut trial = trial_with(new, &world, *seed, [own], (Fault::Paused, 50_000..85_000));
        run_to_the_end(&mut trial, &world);
        assert!(sender_at(&trial, 84_000) != own && longest_wait_ms(&world, &trial) < 2000);
        sender_at(&trial, 145_000) == own
    };
    let back = (0..100).filter(is_back).count();
    assert!(back >= 80, "{back} of 100");
}

fn a_phone_moves_when_asked_without_a_late_page_and_does_not_drift_back(new: New) {
    let world = city(100);
    for seed in 0..10 {
        let own = first_choice(new, &world, seed);
        let mut trial = trial_with(new, &world, seed, [own], (Fault::Crowded, 20_000..30_000));
        run_to_the_end(&mut trial, &world);
        assert!(sender_at(&trial, 23_000) != own && longest_wait_ms(&world, &trial) < 100);
        assert_eq!((trial.link.dials.len(), trial.link.page_count), (2, 100));
    }
}

fn a_change_of_network_draws_a_new_order(new: New) {
    let world = city(10);
    let stays = |seed: &u64| {
        let mut trial = new(&world, *seed);
        trial.moves_ms = Some(BEGINS_MS + 9000);
        run_to_the_end(&mut trial, &world);
        assert_eq!((trial.link.dials.len(), trial.read_ms.len()), (2, 10));
        trial.link.dials[0].1 == trial.link.dials[1].1
    };
    assert!((1..15).contains(&(0..300).filter(stays).count()));
}

fn a_backlog_comes_newest_part_first_and_no_page_twice(new: New) {
    for away in [30, 700] {
        let mut world = city(0);
        let alerts = [away - 12, 10, 2].map(|pages| {
            let alert = world.send_after(30, ORDINARY);
            world.publish(pages + 4);
            alert
        });
        let back_ms = world.now_ms();
        world.publish(5);
        for reads in [Reads::Stream, Reads::Poll, DOZE] {
            let mut trial = new(&world, 0);
            trial.reads = reads;
            trial.run(&world, back_ms..world.now_ms(), 0);
            let shown = Vec::from_iter(trial.shown_ids().into_iter().rev());
            assert_eq!(shown, alerts, "{reads:?}");
            let passed = trial.events.iter().filter_map(|(_, event)| match event {
                Event::Page(page) => Some(page.header().number.0),
                _ => None,
            });
            assert!(passed.eq(0..trial.link.page_count as u64), "{reads:?}");
        }
    }
}

fn a_backlog_that_is_withheld_holds_up_no_new_alert_and_causes_few_dials(new: New) {
    let mut world = city(60);
    let back_ms = world.now_ms();
    world.publish(5);
    let alert = world.send_after(64, ORDINARY);
    world.publish(60);
    let mut trial = trial_with(
        new,
        &world,
        0,
        all_relays(),
        (Fault::WithholdsBacklog, 0..200_000),
    );
    trial.run(&world, back_ms..world.now_ms() + 60_000, 0);
    let dials = trial.link.dials.iter();
    assert!(dials.clone().filter(|it| it.0 < back_ms + 30_000).count() == 1);
    assert!(dials.filter(|it| it.0 < back_ms + 80_000).count() <= 3);
    let saved_ms = world.pages[world.sent[&alert].page.unwrap()].saved_ms;
    assert!(trial.shown()[0].0 < saved_ms + 200);
    assert_eq!(trial.state.next_page(), Some(PageNumber(125)));
}

#[test]
fn relays_see_the_same_of_a_whole_reader_whether_or_not_anything_is_for_her() {
    let world = World::busy(0, 200, 0.1);
    for (seed, reads) in (0..12).zip([Reads::Stream, Reads::Poll, DOZE].into_iter().cycle()) {
        let [busy, idle] = [false, true].map(|leaves| {
            let mut schedule = super::schedules::Schedule::draw(&world, seed);
            schedule.trial.reads = reads;
            if leaves {
                schedule.trial.state.member.leave(ORGANIZER, None).unwrap();
            }
            schedule.play(&world);
            schedule.trial
        });
        assert!(!busy.shown().is_empty() && idle.shown().is_empty());
        assert_eq!(
            (busy.requests, busy.link.dials),
            (idle.requests, idle.link.dials)
        );
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn relays_see_the_same_of_a_phone_whether_or_not_she_has_blocked_the_organizer() {
    let lights = [Light::default(), Light::dozing(Duration::from_secs(20))].map(Reads::Light);
    let ways = [Reads::Stream, Reads::Poll, DOZE, lights[0], lights[1]];
    for (seed, reads) in (0..15).zip(ways.into_iter().cycle()) {
        let world = World::read_by(reads, |_| {}).made_busy(200, 0.1);
        let [open, blocked] = [false, true].map(|blocks| {
            let mut schedule = super::schedules::Schedule::draw(&world, seed);
            schedule.trial.reads = reads;
            (schedule
                .trial
                .state
                .member
                .set_blocked(ORGANIZER, None, blocks))
            .unwrap();
            schedule.play(&world);
            schedule.trial
        });
        assert!(!open.shown().is_empty() && blocked.shown().is_empty());
        assert!(open.requests == blocked.requests, "seed {seed}");
        assert!(open.link.frames == blocked.link.frames, "seed {seed}");
        assert_eq!(open.link.dials, blocked.link.dials);
        assert_eq!(open.link.carried_bytes, blocked.link.carried_bytes);
    }
}

fn a_phone_leaves_a_relay_that_withholds_its_backlog_within_a_minute(new: New) {
    let world = city(100);
    for seed in 0..10 {
        let own = first_choice(new, &world, seed);
        let mut trial = trial_with(
            new,
            &world,
            seed,
            [own],
            (Fault::WithholdsBacklog, 0..u64::MAX),
        );
        trial.run(&world, BEGINS_MS + 60_000..BEGINS_MS + 121_000, 0);
        assert_eq!(trial.state.next_page(), Some(PageNumber(61)));
    }
}

fn a_relay_cannot_pass_new_pages_off_as_backlog(new: New) {
    let world = city(60);
    for seed in 0..20 {
        let own = first_choice(new, &world, seed);
        let pause = (Fault::Paused, 20_000 + 100 * seed..u64::MAX);
        let mut control = trial_with(new, &world, seed, [own], pause);
        run_to_the_end(&mut control, &world);
        let second = control.link.dials[1].1;
        let mut trial = trial_with(new, &world, seed, [second], (Fault::Leaps, 0..u64::MAX));
        trial.periods.extend(control.periods);
        run_to_the_end(&mut trial, &world);
        let wait_ms = longest_wait_ms(&world, &trial);
        assert!(wait_ms < 6000, "seed {seed}: {wait_ms} ms");
    }
}

fn lag_that_builds_up_on_every_relay_makes_no_phone_dial(new: New) {
    let mut world = city(30);
    for (page, lag_ms) in world.pages[10..]
        .iter_mut()
        .zip([700, 2000, 3300, 3500, 2400, 1000])
    {
        page.saved_ms += lag_ms;
    }
    let mut trial = trial_with(
        new,
        &world,
        0,
        all_relays(),
        (Fault::NeverTicks, 0..u64::MAX),
    );
    run_to_the_end(&mut trial, &world);
    assert_eq!(trial.link.dials.len(), 1);
}

fn a_phone_that_moves_in_the_middle_of_a_backlog_goes_on_with_it_and_accuses_nobody(new: New) {
    let world = city(60);
    let mut trial = new(&world, 0);
    (trial.link.bytes_per_s, trial.moves_ms) = (Some(20_000), Some(BEGINS_MS + 61_000));
    trial.run(&world, BEGINS_MS + 60_300..world.now_ms(), 0);
    assert_eq!((trial.link.dials.len(), trial.link.page_count), (2, 60));
    assert_eq!(trial.state.next_page(), Some(PageNumber(60)));
}

fn a_phone_with_a_backlog_drifts_back_too(new: New) {
    let world = city(260);
    let replicas = world.local.directory.replicas(SHARD);
    let is_on_follower = |seed: &u64| !replicas.contains(&first_choice(new, &world, *seed));
    let seed = (0..).find(is_on_follower).unwrap();
    let own = first_choice(new, &world, seed);
    let mut trial = trial_with(new, &world, seed, [own], (Fault::Paused, 0..410_000));
    // Only they have the oldest pages.
    let dead = trial_with(
        new,
        &world,
        seed,
        replicas.to_vec(),
        (Fault::Dead, 0..u64::MAX),
    );
    trial.periods.extend(dead.periods);
    trial.run(&world, BEGINS_MS + 400_000..world.now_ms(), 0);
    assert_eq!(trial.state.next_page(), Some(PageNumber(0)));
    assert_eq!(sender_at(&trial, 519_000), own);
}
