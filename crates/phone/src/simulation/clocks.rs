//! Phones whose clocks are wrong, are corrected, or stand still while they sleep.

use std::collections::BTreeMap;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use lantern_notification::{Content, Leave, MemberCode, MemberKey, Pair, RATCHET_MS};
use lantern_protocol::PageNumber;

use super::faults::{Fault, FaultPeriod};
use super::scenarios::verified;
use super::world::{BEGINS_MS, ORGANIZER, SHARD, World};
use super::{Trial, at, skewed};
use crate::clock::Moment;
use crate::keeper::{Record, State};
use crate::report::Report;
use crate::{AlertId, Event, Kind, Light, Reads};

const HOUR_MS: i64 = 3_600_000;

fn every_way() -> [Reads; 4] {
    let every = Duration::from_secs(20);
    let light = Reads::Light(Light::default());
    [Reads::Stream, Reads::Poll, Reads::Doze { every }, light]
}

/// With a page in every round at either pace.
fn world_for(reads: Reads) -> World {
    World::read_by(reads, |it| it.page_rounds = it.page_rounds.and(Some(1)))
}

/// The time of day so long after the world began.
fn local(ms: i64) -> String {
    let time = Timestamp::from_millisecond(BEGINS_MS as i64 + ms).unwrap();
    let zoned = time.to_zoned(TimeZone::UTC);
    zoned.strftime("%H:%M").to_string()
}

/// The phone is set up at page 100, and an alert is saved at once. It first runs two minutes later.
fn first_run(created: impl Fn(u64) -> Moment, ahead_ms: i64, reads: Reads) -> usize {
    let mut world = world_for(reads);
    world.publish(100);
    let joined_ms = world.now_ms();
    let alert = world.send(100);
    world.publish(100);
    let mut trial = Trial::new(&world, 0);
    (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
    let record = Record::new(None, created(joined_ms));
    trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
    trial.run(&world, joined_ms + 120_000..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [alert], "{reads:?}");
    let is_page = |(_, event): &&(_, Event)| matches!(event, Event::Page(_));
    trial.events.iter().filter(is_page).count()
}

#[test]
fn a_new_phone_reads_everything_since_it_was_set_up_whatever_its_clock_says() {
    for ahead_ms in [0, 24 * HOUR_MS, -60_000] {
        let pages = first_run(|ms| skewed(ms, ahead_ms), ahead_ms, Reads::Stream);
        // A slow clock may have stood still since.
        let least = 100 + (-ahead_ms).max(0) as usize / 2000;
        assert!((least..least + 5).contains(&pages), "{pages}");
    }
    assert_eq!(
        first_run(|ms| skewed(ms, -24 * HOUR_MS), -24 * HOUR_MS, Reads::Stream),
        200
    );
}

#[test]
fn a_phone_whose_clocks_both_stood_still_before_its_first_run_loses_nothing() {
    for reads in every_way() {
        let just_before = |ms| skewed(ms + 119_000, -119_000);
        first_run(just_before, -119_000, reads);
    }
}

#[test]
fn a_phone_that_was_restarted_before_its_first_run_does_not_trust_keys_from_a_fast_clock() {
    let mut world = World::new(1, |_| {});
    let device = SigningKey::from_bytes(world.local.organizers[0].seed()).verifying_key();
    let (member, fast_ms) = (*world.pair.member(), BEGINS_MS + 3 * RATCHET_MS);
    world.pair = Pair::from_shared_secret(&[1; 32], member, &device, fast_ms);
    world.member.leave(ORGANIZER, None).unwrap();
    world.member.add_contact(ORGANIZER, world.pair.clone());
    let alert = world.send(100);
    world.publish(50);
    let mut trial = Trial::new(&world, 0);
    trial.state.record = Record::new(
        None,
        Moment {
            boot: Default::default(),
            ..at(BEGINS_MS)
        },
    );
    trial.state.progress.cursor = None;
    trial.run(&world, world.pages[40].saved_ms..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [alert]);
}

#[test]
fn a_clock_that_is_set_between_joining_and_the_first_run_loses_nothing() {
    for reads in every_way() {
        for (then_ms, now_ms) in [(HOUR_MS, 0), (-HOUR_MS, 0), (0, HOUR_MS), (0, -HOUR_MS)] {
            first_run(|ms| skewed(ms, then_ms), now_ms, reads);
        }
    }
}

#[test]
fn a_phone_that_was_restarted_before_its_first_run_reads_from_the_first_day_of_its_keys() {
    let other_boot = |ms| Moment {
        boot: Default::default(),
        ..skewed(ms, HOUR_MS)
    };
    assert_eq!(first_run(other_boot, 0, Reads::Stream), 200);
}

/// Of a phone that joins at page 1,500, with a slip that is so old.
fn first_page(days_old: u64, is_restarted: bool, posts_with_clock_ahead_ms: Option<u64>) -> u64 {
    let mut world = World::new(1, |it| it.round_ms = 60_000);
    let midnight_ms = (BEGINS_MS + RATCHET_MS).next_multiple_of(RATCHET_MS);
    world.round = (world.local.directory.settings).round_at(midnight_ms - 1_800_000);
    let device = SigningKey::from_bytes(world.local.organizers[0].seed()).verifying_key();
    let member = *world.pair.member();
    let printed_ms = midnight_ms + RATCHET_MS - days_old * RATCHET_MS;
    world.member.leave(ORGANIZER, None).unwrap();
    let pair = Pair::from_shared_secret(&[1; 32], member, &device, printed_ms);
    world.member.add_contact(ORGANIZER, pair);
    world.publish(25 * 60);
    let mut joined = at(world.now_ms());
    if is_restarted {
        joined.boot = Default::default();
    }
    world.publish(3);
    let mut trial = Trial::new(&world, 0);
    let record = Record::new(None, joined);
    trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
    if let Some(ahead_ms) = posts_with_clock_ahead_ms {
        trial.state.record.created.wall_ms += ahead_ms;
        let code = MemberCode::Leave(Leave::new(&MemberKey::from_seed([1; 32]), &world.pair));
        trial.state.postbag.add(ORGANIZER, code, None);
        let mut attempts = (trial.state).begin_posting(|_| true, joined, &mut world.rng);
        attempts[0].dated_ms = Some(joined.wall_ms);
        trial.state.finish_posting(attempts, joined);
        trial.state = crate::rows::Rows::of(&trial.state, 0).state().unwrap();
    }
    trial.run(&world, joined.wall_ms + 20_000..world.now_ms(), 0);
    let is_page = |(_, event): &&(_, Event)| matches!(event, Event::Page(_));
    trial.state.next_page().unwrap().0 - trial.events.iter().filter(is_page).count() as u64
}

#[test]
fn a_phone_that_posted_before_a_reboot_begins_where_she_joined_whatever_its_slip_and_clock() {
    for (days_old, ahead_ms) in [(0, 0), (1, 0), (0, 120_000), (1, 3_600_000)] {
        let first = first_page(days_old, true, Some(ahead_ms));
        assert!((1497..=1500).contains(&first), "{first}");
    }
}

#[test]
#[should_panic(expected = "open bug: slip-date-shows-after-reboot")]
fn a_new_phones_first_page_does_not_follow_the_day_of_her_slip() {
    assert_eq!(first_page(0, false, None), first_page(1, false, None));
    let [today, yesterday] = [0, 1].map(|it| first_page(it, true, None));
    assert_eq!(today, yesterday, "open bug: slip-date-shows-after-reboot");
}

#[test]
fn a_wrong_clock_is_named_and_neither_cuts_a_phone_off_nor_expires_its_alerts() {
    for reads in every_way() {
        let mut world = world_for(reads);
        world.publish(20);
        let expires_ms = Some(BEGINS_MS + 600_000);
        world.send_content(Content {
            expires_ms,
            ..Content::new(AlertId(1), Kind::Vote, BEGINS_MS, "At six")
        });
        world.publish(20);
        for ahead_ms in [HOUR_MS, -HOUR_MS, 30_000] {
            let mut trial = Trial::new(&world, 0);
            (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
            trial.run(&world, BEGINS_MS + 10_000..world.now_ms(), 0);
            let now = skewed(world.now_ms(), ahead_ms);
            let status = trial.state.status(now);
            assert!(trial.state.has_caught_up() && !status.cut_off, "{reads:?}");
            assert!(status.clock_ahead_ms.unwrap().abs_diff(ahead_ms) < 3000);
            assert!(!trial.state.entries(now)[0].expired);
            let corrected = trial.state.status(at(world.now_ms() + 60_000));
            assert_eq!((corrected.clock_ahead_ms, corrected.cut_off), (None, true));
        }
    }
}

#[test]
fn a_clock_that_is_a_few_seconds_out_never_cuts_a_phone_off() {
    for (seed, reads) in (0..).zip(every_way()) {
        let mut world = world_for(reads);
        world.publish(50);
        for ahead_ms in (-12_000..=12_000).step_by(750) {
            for new in [Trial::new, Trial::with_trusted_clock] {
                let mut trial = new(&world, seed);
                (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
                let from_ms = BEGINS_MS + 20_000 + ahead_ms.rem_euclid(2000) as u64;
                trial.run(&world, from_ms..world.now_ms(), 0);
                let said = &trial.verdicts[..];
                assert!(
                    matches!(said, [(_, Event::Current)]),
                    "{ahead_ms}, {reads:?}: {said:?}"
                );
            }
        }
    }
}

#[test]
fn a_stalled_shard_is_not_taken_for_a_fast_clock() {
    for reads in every_way() {
        let mut world = world_for(reads);
        world.publish(20);
        let mut trial = Trial::new(&world, 0);
        trial.reads = reads;
        let end_ms = world.now_ms() + 700_000;
        trial.run(&world, world.now_ms() + 600_000..end_ms, 0);
        let status = trial.state.status(at(end_ms));
        assert_eq!((status.clock_ahead_ms, status.cut_off), (None, true));
        assert!(!trial.state.has_caught_up());
    }
}

#[test]
fn a_slow_clock_does_not_hide_replicas_that_lag() {
    let mut world = World::new(1, |_| {});
    world.publish(60);
    let alert = world.send(100);
    world.publish(30);
    for seed in 0..10 {
        let mut trial = Trial::new(&world, seed);
        trial.phone_ahead_ms = -HOUR_MS;
        let late = |relay: &_| FaultPeriod {
            relay: *relay,
            during: 0..u64::MAX,
            fault: Fault::Late { ms: 40_000 },
        };
        trial.periods = world.local.directory.replicas(SHARD)[..2]
            .iter()
            .map(late)
            .collect();
        trial.run(&world, BEGINS_MS + 60_000..world.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [alert]);
        assert!(trial.shown()[0].0 < world.pages[60].saved_ms + 1000);
    }
}

#[test]
fn nor_does_one_that_is_slow_by_just_as_much_as_they_lag() {
    for (seed, reads) in (0..20).zip(every_way().into_iter().cycle()) {
        let mut world = world_for(reads);
        world.publish(60);
        let alert = world.send(100);
        world.publish(10);
        let mut trial = Trial::new(&world, seed);
        (trial.phone_ahead_ms, trial.reads) = (-40_000, reads);
        let late = |relay: &_| FaultPeriod {
            relay: *relay,
            during: 0..u64::MAX,
            fault: Fault::Late { ms: 40_000 },
        };
        trial.periods = Vec::from_iter(world.local.directory.replicas(SHARD)[..2].iter().map(late));
        let saved_ms = world.pages[60].saved_ms;
        trial.run(&world, saved_ms..saved_ms + 10_000, 0);
        assert_eq!(trial.shown_ids(), [alert], "seed {seed}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn relays_that_lag_while_the_others_are_down_never_make_a_right_clock_wrong() {
    let dozing = Reads::Light(Light::dozing(Duration::from_secs(20)));
    for (seed, reads) in (0..2).flat_map(|seed| {
        every_way()
            .into_iter()
            .chain([dozing])
            .map(move |it| (seed, it))
    }) {
        let mut world = world_for(reads);
        world.publish(200);
        let replicas = world.local.directory.replicas(SHARD);
        for from_ms in [0, BEGINS_MS + 100_000] {
            let mut trial = Trial::new(&world, seed);
            let fault = |relay: &lantern_protocol::RelayEntry| FaultPeriod {
                relay: relay.id,
                during: from_ms..BEGINS_MS + 300_000,
                fault: match replicas[..2].contains(&relay.id) {
                    true => Fault::Late { ms: 30_000 },
                    false => Fault::Dead,
                },
            };
            trial.periods = world.local.directory.relays.iter().map(fault).collect();
            trial.reads = reads;
            trial.run(&world, BEGINS_MS + 60_000..world.now_ms(), 0);
            let is_warning = |(_, event): &(_, Event)| matches!(event, Event::WrongClock { .. });
            assert!(!trial.events.iter().any(is_warning), "{reads:?}");
            assert!(!trial.state.status(at(world.now_ms())).cut_off, "{reads:?}");
        }
    }
}

#[test]
fn a_shard_that_saves_every_page_late_changes_nothing_that_a_phone_says_of_its_clock() {
    for (seed, reads) in (0..16).zip(every_way().into_iter().cycle()) {
        let mut world = world_for(reads);
        world.publish(150);
        (world.pages[40..].iter_mut()).for_each(|page| page.saved_ms += 18_000);
        let replicas = world.local.directory.replicas(SHARD);
        for (ahead_ms, relays_ms) in [(0, 0), (0, -60_000), (0, 60_000), (HOUR_MS, 60_000)] {
            let mut trial = Trial::new(&world, seed);
            (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
            trial.link.relays_ahead_ms = replicas[..2].iter().map(|it| (*it, relays_ms)).collect();
            // Half of them start while the shard is still quick.
            let from_ms = BEGINS_MS + [20_000, 140_000][seed as usize / 8];
            trial.run(&world, from_ms..world.now_ms(), 0);
            let case = format!("seed {seed}, {ahead_ms} ms, {relays_ms} ms");
            for (_, event) in &trial.events {
                if let Event::WrongClock { ahead_ms: said_ms } = event {
                    assert!(said_ms.abs_diff(ahead_ms) < 3000, "{case}: {said_ms}");
                }
            }
            let status = trial.state.status(skewed(world.now_ms(), ahead_ms));
            assert_eq!(status.clock_ahead_ms.is_some(), ahead_ms != 0, "{case}");
            let is_dozing = matches!(reads, Reads::Doze { .. });
            assert!(status.cut_off || is_dozing, "{case}");
        }
    }
}

#[test]
fn a_cache_that_lags_does_not_change_what_a_phone_knows_of_its_slow_clock() {
    let mut world = World::new(1, |_| {});
    world.publish(90);
    let mut trial = Trial::new(&world, 0);
    trial.phone_ahead_ms = -HOUR_MS;
    trial.run(&world, BEGINS_MS + 10_000..BEGINS_MS + 20_000, 0);
    let cache = world.local.directory.replicas(SHARD)[0];
    (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
    trial.periods.push(FaultPeriod {
        relay: cache,
        during: 0..u64::MAX,
        fault: Fault::Late { ms: 27_000 },
    });
    trial.run(&world, BEGINS_MS + 100_000..world.now_ms(), 0);
    let status = trial.state.status(skewed(world.now_ms(), -HOUR_MS));
    assert!(status.cut_off && status.next_page > Some(PageNumber(70)));
    assert!(status.clock_ahead_ms.unwrap().abs_diff(-HOUR_MS) < 3000);
}

#[test]
fn a_new_phone_whose_clock_is_weeks_slow_reads_from_the_first_day_of_its_keys() {
    let mut world = World::new(1, |settings| settings.round_ms = 60_000);
    let (joined, day_pages) = (world.round, RATCHET_MS as usize / 60_000);
    world.round.0 -= 4 * day_pages as u64;
    world.publish(4 * day_pages);
    assert_eq!(world.round, joined);
    let alert = world.send(100);
    world.publish(4);
    let slow_ms = -20 * 24 * HOUR_MS;
    let mut trial = Trial::new(&world, 0);
    let record = Record::new(None, skewed(BEGINS_MS, slow_ms));
    trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
    (trial.phone_ahead_ms, trial.first_held) = (slow_ms, day_pages as u64);
    trial.run(
        &world,
        world.pages[4 * day_pages + 1].saved_ms..world.now_ms(),
        0,
    );
    assert_eq!(trial.shown_ids(), [alert]);
    assert!(trial.state.has_caught_up() && trial.read_ms.len() < 2 * day_pages + 10);
}

#[test]
fn uptime_that_has_gained_does_not_cut_a_phone_off_behind_a_cache() {
    // With a right clock it may gain at any rate, and with a slow one as a crystal does.
    for (ahead_ms, age_ms) in [(0, 0), (-HOUR_MS, 5 * RATCHET_MS)] {
        let mut world = World::new(1, |_| {});
        world.publish(60);
        let mut trial = Trial::new(&world, 0);
        trial.phone_ahead_ms = ahead_ms;
        trial.run(&world, BEGINS_MS + 10_000..BEGINS_MS + 20_000, 0);
        let (then_ms, then) = trial.state.record.time.as_mut().unwrap();
        (*then_ms, then.wall_ms) = (*then_ms - age_ms, then.wall_ms - age_ms);
        then.uptime_ms -= age_ms + 22_000;
        let cache = world.local.directory.replicas(SHARD)[0];
        (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
        trial.run(&world, BEGINS_MS + 60_000..world.now_ms(), 0);
        let status = trial.state.status(skewed(world.now_ms(), ahead_ms));
        assert!(!status.cut_off, "{ahead_ms}");
        assert!(status.clock_ahead_ms.unwrap_or(0).abs_diff(ahead_ms) < 3000);
    }
}

#[test]
fn uptime_that_gains_during_a_run_does_not_cut_a_phone_off_behind_a_cache() {
    let mut world = World::new(1, |_| {});
    world.publish(200);
    // The wall clock is right throughout, or is set back by a minute.
    for set_back_ms in [0, 60_000] {
        let mut state = Trial::with_trusted_clock(&world, 0).state;
        state.begin_run(Reads::Poll, at(BEGINS_MS));
        (state.apply(Report::Level, at(BEGINS_MS), &mut Vec::new())).unwrap();
        for (page, number) in world.pages.iter().zip(0..) {
            let ahead_ms = if number < 190 { 0 } else { -set_back_ms };
            let mut now = skewed(page.saved_ms, ahead_ms);
            now.uptime_ms += 150 * number;
            let report = Report::Pages(vec![verified(&world, &page.bytes)]);
            state.apply(report, now, &mut Vec::new()).unwrap();
            let status = state.status(now);
            assert!(!status.cut_off, "page {number}");
            assert!(status.clock_ahead_ms.unwrap_or(0).abs_diff(ahead_ms) < 4000);
        }
    }
}

#[test]
fn an_alert_that_is_found_before_the_time_is_known_is_not_judged_by_a_wrong_clock() {
    for reads in every_way() {
        let mut world = world_for(reads);
        world.publish(20);
        for (id, lasts_ms) in [(1, 50_000), (2, HOUR_MS as u64)] {
            world.send_content(Content {
                expires_ms: Some(BEGINS_MS + lasts_ms),
                ..Content::new(AlertId(id), Kind::Vote, BEGINS_MS, "At six")
            });
        }
        world.publish(40);
        for ahead_ms in [0, 3 * HOUR_MS, -3 * HOUR_MS] {
            let mut trial = Trial::new(&world, 0);
            (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
            let hours = format!("{}-{}", local(HOUR_MS), local(-HOUR_MS));
            trial.state.preferences.quiet_hours = Some(hours.parse().unwrap());
            trial.run(&world, BEGINS_MS + 100_000..world.now_ms(), 0);
            let said = trial.events.iter().filter_map(|(_, event)| match event {
                Event::Shown(entry) => Some((entry.alert.id.0, entry.expired)),
                _ => None,
            });
            let said = BTreeMap::from_iter(said);
            assert_eq!(
                said,
                [(1, true), (2, false)].into(),
                "{reads:?}, {ahead_ms}"
            );
        }
    }
}

#[test]
fn uptime_that_has_gained_does_not_outweigh_a_clock_that_was_set_right_behind_a_cache() {
    let mut world = World::new(1, |_| {});
    world.publish(60);
    for then_ms in [-HOUR_MS, HOUR_MS] {
        let mut trial = Trial::new(&world, 0);
        trial.phone_ahead_ms = then_ms;
        trial.run(&world, BEGINS_MS + 10_000..BEGINS_MS + 20_000, 0);
        trial.state.record.time.as_mut().unwrap().1.uptime_ms -= 22_000;
        let cache = world.local.directory.replicas(SHARD)[0];
        (trial.phone_ahead_ms, trial.reads, trial.link.cache) = (0, Reads::Poll, Some(cache));
        trial.run(&world, BEGINS_MS + 60_000..world.now_ms(), 0);
        let status = trial.state.status(at(world.now_ms()));
        assert_eq!((status.cut_off, status.clock_ahead_ms), (false, None));
    }
}

#[test]
fn an_alert_that_is_found_before_the_time_is_known_is_not_judged_by_a_stale_page() {
    for reads in every_way() {
        let mut world = world_for(reads);
        world.publish(20);
        for (id, lasts_ms) in [(1, HOUR_MS), (2, 3 * HOUR_MS)] {
            world.send_content(Content {
                expires_ms: Some(BEGINS_MS + lasts_ms as u64),
                ..Content::new(AlertId(id), Kind::Vote, BEGINS_MS, "At six")
            });
        }
        world.publish(5);
        let from_ms = BEGINS_MS + 2 * HOUR_MS as u64;
        // Her quiet hours ended during the stall, or began during it.
        for (ahead_ms, quiet_ms, is_silent) in [
            (0, 0, false),
            (0, 2 * HOUR_MS, true),
            (3 * HOUR_MS, 0, false),
        ] {
            let mut trial = Trial::new(&world, 0);
            (trial.phone_ahead_ms, trial.reads) = (ahead_ms, reads);
            let [from, to] = [-HOUR_MS, HOUR_MS].map(|ms| local(quiet_ms + ms));
            trial.state.preferences.quiet_hours = Some(format!("{from}-{to}").parse().unwrap());
            trial.run(&world, from_ms..from_ms + 60_000, 0);
            let said = trial.events.iter().filter_map(|(_, event)| match event {
                Event::Shown(entry) => Some((entry.alert.id.0, (entry.expired, false))),
                Event::Silent(entry) => Some((entry.alert.id.0, (entry.expired, true))),
                _ => None,
            });
            let right = [(1, (true, is_silent)), (2, (false, is_silent))];
            let case = format!("{reads:?}, {ahead_ms}, {quiet_ms}");
            assert_eq!(BTreeMap::from_iter(said), right.into(), "{case}");
        }
    }
}

#[test]
fn uptime_that_gains_during_a_run_does_not_cut_off_a_phone_whose_clock_is_wrong() {
    let mut world = World::new(1, |_| {});
    world.publish(200);
    // The page that showed the time may have come later than all that follow.
    for (ahead_ms, late_ms) in [(60_000, 0), (-HOUR_MS, 0), (60_000, 1500)] {
        let (mut state, began) = (Trial::new(&world, 0).state, skewed(BEGINS_MS, ahead_ms));
        state.begin_run(Reads::Stream, began);
        let federation_ms = BEGINS_MS - late_ms;
        for report in [Report::Time { federation_ms }, Report::Level] {
            state.apply(report, began, &mut Vec::new()).unwrap();
        }
        for (page, number) in world.pages.iter().zip(0..) {
            let mut now = skewed(page.saved_ms, ahead_ms);
            now.uptime_ms += 150 * number;
            let report = Report::Pages(vec![verified(&world, &page.bytes)]);
            state.apply(report, now, &mut Vec::new()).unwrap();
            assert!(state.current_for_ms(now) > 2000, "page {number}");
            assert!(
                state
                    .clock(now)
                    .clock_ahead_ms()
                    .unwrap()
                    .abs_diff(ahead_ms)
                    < 3000
            );
        }
    }
}

/// Whether an alert that is kept for a minute is left, at such readings after a reboot with no network.
fn is_kept_after_a_reboot(uptime_ms: u64, later_by_clock_ms: u64) -> bool {
    let mut world = World::new(1, |_| {});
    world.send(100);
    world.publish(5);
    let mut trial = Trial::new(&world, 0);
    trial.state.preferences.keep_ms = Some(60_000);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    assert_eq!(trial.state.inbox.iter().len(), 1);
    trial.state.delete_old_alerts(Moment {
        boot: Default::default(),
        uptime_ms,
        wall_ms: BEGINS_MS + later_by_clock_ms,
    });
    trial.state.inbox.iter().len() == 1
}

#[test]
fn an_old_alert_is_deleted_after_a_reboot_without_a_network() {
    assert!(!is_kept_after_a_reboot(90_000, 120_000));
    assert!(is_kept_after_a_reboot(90_000, 30_000));
}

/// A limit that the threat model states: a clock that has jumped gives the same readings.
#[test]
fn the_time_for_which_a_phone_was_off_deletes_nothing_until_a_page_shows_it() {
    assert!(is_kept_after_a_reboot(10_000, 30 * RATCHET_MS));
}

#[test]
#[should_panic(expected = "open bug: fast-clock-behind-cache")]
fn a_fast_clock_does_not_cut_a_phone_off_behind_a_cache() {
    let mut world = World::new(1, |_| {});
    world.publish(60);
    let says_cut_off = |ahead_ms| {
        let mut trial = Trial::new(&world, 0);
        let cache = world.local.directory.replicas(SHARD)[0];
        (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
        trial.phone_ahead_ms = ahead_ms;
        let end_ms = world.pages[55].saved_ms;
        trial.run(&world, BEGINS_MS..end_ms, 0);
        assert!(trial.state.next_page() >= Some(PageNumber(54)));
        trial.state.status(skewed(end_ms, ahead_ms)).cut_off
    };
    assert!(!says_cut_off(0));
    assert!(!says_cut_off(30_000), "open bug: fast-clock-behind-cache");
}
