//! What a phone says of itself, and what must not stop it.

use lantern_protocol::{PageNumber, RelayId};

use super::faults::{Fault, FaultPeriod};
use super::scenarios::verified;
use super::storage::stored_phone;
use super::world::{BEGINS_MS, ORDINARY, ORGANIZER, SHARD, World};
use super::{Trial, at};
use crate::report::Report;
use crate::store::Store;
use crate::{Event, Light, OrganizerState, Reads};

fn pages_told(trial: &Trial) -> Vec<u64> {
    let number = |(_, event): &(_, Event)| match event {
        Event::Page(page) => Some(page.header().number.0),
        _ => None,
    };
    trial.events.iter().filter_map(number).collect()
}

#[test]
fn the_whole_read_after_waiting_tells_of_no_page_twice_even_if_it_is_stopped() {
    let mut world = World::new(1, |_| {});
    world.publish(700);
    let (mut trial, end_ms) = (Trial::new(&world, 0), world.now_ms());
    trial.run(&world, BEGINS_MS..end_ms, 0);
    trial.state.record.overflow = Some(PageNumber(700));
    let folder = tempfile::tempdir().unwrap();
    trial.state.begin_run(Reads::Stream, at(end_ms));
    assert!(trial.state.status(at(end_ms)).cut_off);
    trial.state.end_run();
    Store::create(folder.path(), &trial.state).unwrap();
    trial.state = Store::open(folder.path()).unwrap().1;
    world.publish(10);
    trial.run(&world, end_ms..world.now_ms(), 0);
    assert_eq!(pages_told(&trial), Vec::from_iter(0..710));
}

#[test]
fn a_deleted_alert_stays_deleted_while_its_page_waits_to_be_read_again() {
    let mut world = World::new(1, |_| {});
    let alert = world.send(ORDINARY);
    world.publish(5);
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    trial.state.delete(&[alert]).unwrap();
    trial.state.record.overflow = Some(PageNumber(3));
    world.round.0 += 31 * 86_400_000 / u64::from(world.local.directory.settings.round_ms);
    // The first run ends before it has read anything.
    for online_ms in [0, 20_000] {
        let from_ms = world.now_ms();
        world.publish(10);
        trial.run(&world, from_ms..from_ms + online_ms, 0);
        trial.state.end_run();
        assert_eq!(
            trial.state.status(at(world.now_ms())).cut_off,
            online_ms == 0
        );
        let folder = tempfile::tempdir().unwrap();
        Store::create(folder.path(), &trial.state).unwrap();
        trial.state = Store::open(folder.path()).unwrap().1;
    }
    assert_eq!(trial.shown_ids(), [alert]);
}

#[test]
fn revoked_is_said_only_while_it_holds_and_is_taken_back() {
    for reads in [Reads::Stream, Reads::Light(Light::default())] {
        let mut world = World::read_by(reads, |_| {});
        let listed = world.directories.latest().organizers.clone();
        let mut other = listed[0].clone();
        other.id.0 += 1;
        world.publish(5);
        world.amend(|directory| directory.organizers = vec![other]);
        world.publish(10);
        world.amend(|directory| directory.organizers = listed);
        world.publish(10);
        let back_ms = world.now_ms();
        world.publish(10);

        for (from_ms, expected) in [(BEGINS_MS, &["revoked", "enrolled"][..]), (back_ms, &[])] {
            let mut trial = Trial::new(&world, 0);
            trial.reads = reads;
            trial.run(&world, from_ms..world.now_ms(), 0);
            let said = trial.events.iter().filter_map(|(_, event)| match event {
                Event::Revoked { .. } => Some("revoked"),
                Event::Enrolment { .. } => Some("enrolled"),
                _ => None,
            });
            assert_eq!(Vec::from_iter(said), expected, "{reads:?}");
        }
    }
}

#[test]
fn a_second_person_who_was_never_accepted_makes_a_shared_phone_unhealthy() {
    let mut world = World::new(1, |_| {});
    world.publish(5);
    (world.member).enrol(ORGANIZER, world.pair.clone());
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    let status = trial.state.status(at(world.now_ms()));
    assert_eq!(status.organizers[0].state, OrganizerState::Waiting);
    assert!(!status.cut_off && !status.is_healthy());
}

#[test]
fn a_phone_that_was_away_while_its_shard_moved_asks_the_new_replica_at_once() {
    let mut world = World::new(1, |settings| settings.replicas = 1);
    let old = world.directories.latest().replicas(SHARD)[0];
    world.publish(5);
    let alert = world.send(ORDINARY);
    world.publish(5);
    world.amend(|directory| directory.shards[0] = vec![RelayId((old.0 + 1) % 6)]);
    world.publish(300);
    let back_ms = world.now_ms();
    world.publish(5);
    for seed in 0..10 {
        let mut trial = Trial::with_trusted_clock(&world, seed);
        trial.run(&world, back_ms..world.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [alert], "seed {seed}");
    }
}

#[test]
fn a_light_reader_follows_the_directory_while_its_shard_has_one_replica_and_then_reads_on() {
    read_on_after_shrinking(&[5, 3, 1]);
    read_on_after_shrinking(&[6, 5, 3, 1]);
}

/// The shard has so many replicas in turn, and three again in the end.
fn read_on_after_shrinking(counts: &[usize]) {
    let mut world = World::light(1, &[3], |settings| settings.replicas = counts[0] as _);
    let all = world.directories.latest().replicas(SHARD).to_vec();
    let have = |replicas: &[RelayId], directory: &mut lantern_protocol::Directory| {
        (directory.settings.replicas, directory.shards[0]) = (replicas.len() as _, replicas.into());
    };
    world.publish(5);
    for &count in &counts[1..] {
        world.amend(|directory| have(&all[..count], directory));
        world.publish(1);
    }
    world.publish(5);
    let alone_ms = world.now_ms();
    for _ in 0..20 {
        world.amend(|directory| directory.name.push('!'));
        world.publish(1);
    }
    world.amend(|directory| have(&all[..3], directory));
    let alert = world.send(ORDINARY);
    world.publish(10);
    let mut trial = Trial::new(&world, 0);
    for version in world.directories.iter().take(counts.len()) {
        trial.state.directories.add(version.clone()).unwrap();
    }
    (trial.state.answer(crate::Choice::LightReads, at(alone_ms))).unwrap();
    trial.run(&world, alone_ms..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [alert]);
}

#[test]
fn through_a_proxy_a_dark_replica_makes_no_light_reader_late() {
    let mut world = World::light(1, &[3, 3], |_| {});
    world.publish(12);
    world.send(ORDINARY);
    world.publish(30);
    for &relay in world.local.directory.replicas(SHARD) {
        let mut trial = Trial::new(&world, 0);
        trial.link.proxy_ms = Some(200);
        trial.periods.push(FaultPeriod {
            relay,
            during: 0..u64::MAX,
            fault: Fault::Paused,
        });
        trial.run(&world, BEGINS_MS + 22_000..world.now_ms(), 0);
        assert!(trial.longest_alert_wait_ms(&world) <= 10_000, "{relay}");
    }
}

#[test]
fn a_proxy_that_is_slow_to_every_relay_gets_the_time_that_it_needs() {
    for reads in [Reads::Stream, Reads::Light(Light::default())] {
        let mut world = World::read_by(reads, |_| {});
        world.publish(200);
        let (alert, from_ms) = (world.send(ORDINARY), world.now_ms());
        world.publish(100);

        let mut trial = Trial::new(&world, 0);
        (trial.reads, trial.link.proxy_ms) = (reads, Some(12_000));
        trial.run(&world, from_ms..world.now_ms(), 0);
        assert_eq!(trial.shown_ids(), [alert], "{reads:?}");
        assert!(!trial.state.status(at(world.now_ms())).cut_off, "{reads:?}");
    }
}

#[test]
fn a_run_outlasts_a_folder_that_it_cannot_open_for_a_while() {
    let mut world = World::new(1, |_| {});
    world.send(ORDINARY);
    world.publish(1);
    let (folder, links) = (stored_phone(&world), tempfile::tempdir().unwrap());
    let link = links.path().join("phone");
    let point_at = |target: &std::path::Path| {
        _ = std::fs::remove_file(&link);
        std::os::unix::fs::symlink(target, &link).unwrap();
    };
    point_at(folder.path());
    let (mut store, mut state) = Store::open(&link).unwrap();
    state.begin_run(Reads::Stream, at(BEGINS_MS));
    point_at(&link);
    let (report, mut events) = (
        Report::Pages(vec![verified(&world, &world.pages[0].bytes)]),
        Vec::new(),
    );
    let apply = |state: &mut crate::keeper::State| state.apply(report, at(BEGINS_MS), &mut events);
    store.update(&mut state, true, apply).unwrap();
    assert!(matches!(events[0], Event::Shown(_)) && state.unstored.is_some());
    point_at(folder.path());
    store.update(&mut state, true, |_| Ok(())).unwrap();
    assert_eq!(Store::open(&link).unwrap().1.inbox.iter().len(), 1);
}

#[test]
fn a_cache_that_lags_makes_a_phone_neither_current_nor_its_clock_wrong() {
    let mut world = World::new(1, |_| {});
    world.publish(60);
    for lag_ms in [0, 40_000] {
        let mut trial = Trial::new(&world, 0);
        let cache = world.local.directory.replicas(SHARD)[0];
        (trial.reads, trial.link.cache) = (Reads::Poll, Some(cache));
        trial.periods.push(FaultPeriod {
            relay: cache,
            during: 0..u64::MAX,
            fault: Fault::Late { ms: lag_ms },
        });
        trial.run(&world, BEGINS_MS + 60_000..world.now_ms(), 0);
        let status = trial.state.status(at(world.now_ms()));
        assert!(status.next_page > Some(PageNumber(35)));
        assert_eq!((status.cut_off, status.clock_ahead_ms), (lag_ms > 0, None));
    }
}

#[test]
fn a_running_phone_follows_directories_that_came_by_hand() {
    let mut world = World::new(1, |settings| settings.replicas = 1);
    let known = world.local.directory.relays.clone();
    let identity = lantern_protocol::Identity::generate(&mut world.rng);
    let mut newcomer = known[0].clone();
    (newcomer.id, newcomer.card) = (RelayId(6), identity.card());
    world.local.relays.push(identity);
    world.publish(5);
    world.amend(|directory| {
        directory.shards[0] = vec![newcomer.id];
        directory.relays.push(newcomer);
    });
    let alert = world.send(ORDINARY);
    world.publish(30);
    let gone = known.iter().map(|relay| FaultPeriod {
        relay: relay.id,
        during: 0..u64::MAX,
        fault: Fault::Dead,
    });
    let mut trial = Trial::with_trusted_clock(&world, 0);
    let updated_ms = BEGINS_MS + 40_000;
    (trial.periods, trial.updated_ms) = (gone.collect(), Some(updated_ms));
    trial.run(&world, BEGINS_MS + 20_000..world.now_ms(), 0);
    assert_eq!(trial.shown_ids(), [alert]);
    assert!(trial.shown()[0].0 > updated_ms);
}

#[test]
fn under_a_budget_a_phone_is_cut_off_once_the_soonest_next_page_may_be_late() {
    let mut world = World::new(1, |it| {
        it.budget = Some(lantern_protocol::Budget::new(1000))
    });
    world.publish(10);
    let mut trial = Trial::new(&world, 0);
    trial.run(&world, BEGINS_MS..world.now_ms(), 0);
    world.publish(3);
    let is_cut_off = |ms| trial.state.status(at(ms)).cut_off;
    assert!(!is_cut_off(world.pages[12].saved_ms + 3000));
    assert!(is_cut_off(world.pages[10].saved_ms + 10_500));
}

#[test]
fn dozing_excuses_old_pages_only_while_the_run_lasts() {
    let mut world = World::new(1, |_| {});
    world.publish(1);
    let (now, later) = (at(world.now_ms()), at(world.now_ms() + 20_000));
    let every = std::time::Duration::from_secs(3600);
    for is_killed in [false, true] {
        let folder = stored_phone(&world);
        let is_cut_off = || Store::open(folder.path()).unwrap().1.status(later).cut_off;
        let (mut store, mut state) = Store::open(folder.path()).unwrap();
        let lock = store.lock_for_run().unwrap();
        state.begin_run(Reads::Doze { every }, now);
        let report = Report::Pages(vec![verified(&world, &world.pages[0].bytes)]);
        state.apply(report, now, &mut Vec::new()).unwrap();
        state.checkpoint();
        store.update(&mut state, true, |_| Ok(())).unwrap();
        lock.publish(state.own_run_status().unwrap());
        assert!(!state.status(later).cut_off && !is_cut_off());
        if !is_killed {
            state.end_run();
            store.update(&mut state, true, |_| Ok(())).unwrap();
            assert!(state.status(later).cut_off);
        }
        drop(lock);
        assert!(is_cut_off());
    }
}
