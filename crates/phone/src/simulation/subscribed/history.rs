//! First pages, wrong clocks, pruning, forks, repairs and new replicas.

use lantern_protocol::{Identity, PageNumber, Repair, Round};

use super::*;
use crate::keeper::{Record, State};
use crate::simulation::skewed;
use crate::simulation::world::SHARD;

#[test]
pub fn a_new_phone_finds_its_first_page_and_the_time_with_no_whole_page() {
    let mut world = following(1);
    world.publish(300);
    let created_ms = world.now_ms();
    publish(&mut world, 50);
    let runs_ms = world.now_ms();
    publish(&mut world, 10);
    for ahead_ms in [
        0,
        4000,
        -4000,
        60_000,
        -60_000,
        86_400_000,
        400 * 86_400_000,
    ] {
        let mut trial = Trial::new(&world, 0);
        let record = Record::new(None, skewed(created_ms, ahead_ms));
        trial.state = State::light_reader(world.directories.clone(), world.member.clone(), record);
        trial.phone_ahead_ms = ahead_ms;
        trial.run(&world, runs_ms..world.now_ms(), 0);
        assert_eq!(
            (
                trial.shown().len(),
                trial.link.page_count,
                trial.sharings().len()
            ),
            (6, 0, 1),
            "{ahead_ms}"
        );
        assert!(
            trial.read_ms.len() as i64 <= 66 - ahead_ms.min(0) / 4000,
            "{} for {ahead_ms}",
            trial.read_ms.len()
        );
        assert!(
            matches!(trial.verdicts[..], [(at_ms, Event::Current)] if at_ms < runs_ms + 2000),
            "{ahead_ms}"
        );
        let known_ms = trial
            .state
            .clock(skewed(world.now_ms(), ahead_ms))
            .clock_ahead_ms();
        assert!(ahead_ms.abs() < 10_000 || known_ms.unwrap().abs_diff(ahead_ms) < 2000);
    }
}

#[test]
pub fn a_front_that_lags_by_as_much_as_the_clock_is_slow_does_not_pass_for_current() {
    let world = with_pages(1, 60);
    let from_ms = BEGINS_MS + 120_000;
    for seed in seeds(6) {
        let (mut trial, (front, partners)) = (Trial::new(&world, seed), first_team(&world, seed));
        trial.phone_ahead_ms = -60_000;
        trial
            .link
            .relays_ahead_ms
            .extend([(front, -60_000), (partners[0], -60_000)]);
        trial.suffer(front, Fault::Late { ms: 60_000 }, BEGINS_MS..u64::MAX);
        trial.run(&world, from_ms..world.now_ms(), 0);
        assert!(
            trial.longest_wait_ms(&world, from_ms..u64::MAX) <= PROMISED_MS,
            "{seed}"
        );
        assert!(!trial.seemed_current(trial.read_ms[&29] - 1));
    }
}

#[test]
pub fn only_pages_past_the_signed_retention_are_skipped() {
    let mut world = World::light(1, &[3], |settings| settings.retention_rounds = Some(600));
    publish(&mut world, 500);
    let back_ms = world.now_ms();
    world.publish(10);
    for (seed, liar) in (0..18).map(|it| (it / 6, RelayId(it as u16 % 6))) {
        let mut trial = Trial::new(&world, seed);
        trial.first_held = 200;
        trial.suffer(liar, Fault::ClaimsPruning, BEGINS_MS..u64::MAX);
        trial.run(&world, back_ms..world.now_ms(), 0);
        let pruned = trial.events.iter().filter_map(|(_, event)| match event {
            Event::Pruned(pages) => Some((pages.start, pages.end)),
            _ => None,
        });
        assert_eq!(
            (Vec::from_iter(pruned), trial.shown().len()),
            (vec![(0, 200)], 30),
            "{seed} {liar}"
        );
        assert!(trial.seemed_current(back_ms + PROMISED_MS), "{seed} {liar}");
    }
    let mut trial = Trial::new(&world, 0);
    trial.first_held = 250;
    trial.run(&world, back_ms..world.now_ms(), 0);
    assert_eq!(trial.state.next_page(), Some(PageNumber(0)));
    assert!(!trial.seemed_current(world.now_ms()));
}

#[test]
pub fn a_fork_stops_the_cursor_until_a_repair() {
    let (mut ours, mut theirs) = (with_pages(1, 20), with_pages(1, 20));
    ours.publish(10);
    publish(&mut theirs, 40);
    let mut trial = Trial::new(&ours, 0);
    trial.run_to_the_last_page(&ours);
    trial.run(&theirs, ours.now_ms()..theirs.now_ms(), 0);
    assert_eq!(trial.state.next_page(), Some(PageNumber(30)));
    assert!(trial.events.iter().any(|it| matches!(it.1, Event::Fork(_))));
    assert!(!trial.seemed_current(theirs.now_ms()));
    assert!(trial.sharings().len() < 20, "{}", trial.sharings().len());

    let (repair, repaired_ms) = (keeping_all(&theirs), theirs.now_ms());
    theirs.amend(|directory| directory.repairs.push(repair));
    publish(&mut theirs, 10);
    trial.run(&theirs, repaired_ms..theirs.now_ms(), 0);
    assert_eq!(trial.shown().len(), theirs.sent.len());
    assert!(trial.seemed_current(theirs.now_ms()));
}

fn keeping_all(world: &World) -> Repair {
    Repair {
        shard: SHARD,
        page: PageNumber(world.pages.len() as u64),
        last_round: Some(Round(world.round.0 - 2)),
        heads: vec![world.pages.last().unwrap().head],
    }
}

#[test]
pub fn a_repair_takes_a_running_phone_back_under_a_new_sharing() {
    let (mut void, mut repaired) = (with_pages(1, 20), with_pages(1, 20));
    void.publish(30);
    let (repair, repaired_ms) = (keeping_all(&repaired), void.now_ms() + 20_000);
    repaired.round = Round(void.round.0 + 10);
    repaired.amend(|directory| directory.repairs.push(repair));
    publish(&mut repaired, 10);
    let (mut trial, until_ms) = (Trial::new(&void, 0), repaired.now_ms());
    trial.repaired = Some((repaired_ms, repaired));
    trial.run(&void, BEGINS_MS..until_ms, 0);
    assert_eq!((trial.shown().len(), trial.sharings().len()), (3, 2));
    assert!(trial.shown()[2].0 < repaired_ms + PROMISED_MS && trial.seemed_current(until_ms));
}

#[test]
pub fn so_does_one_that_goes_back_to_a_page_of_the_whole_pace() {
    let [mut void, mut repaired] = [(); 2].map(|()| paces::at_the_whole_pace(20));
    let mut repair = keeping_all(&repaired);
    repair.last_round = Some(Round(repaired.round.0 - 1));
    for world in [&mut void, &mut repaired] {
        world.amend(crate::simulation::world::lay_out(3));
    }
    void.publish(20);
    let repaired_ms = void.now_ms() + 20_000;
    repaired.round = Round(void.round.0 + 10);
    repaired.amend(|directory| directory.repairs.push(repair));
    repaired.round.0 += 4;
    let saved_ms = repaired.now_ms();
    publish(&mut repaired, 10);
    let (mut trial, until_ms) = (paces::agreeing(&void, 0), repaired.now_ms());
    trial.repaired = Some((repaired_ms, repaired));
    trial.run(&void, BEGINS_MS..until_ms, 0);
    assert_eq!(trial.shown().len(), 3);
    assert!(trial.shown()[2].0 < saved_ms + PROMISED_MS && trial.seemed_current(until_ms));
}

#[test]
pub fn a_change_of_replicas_ends_the_sharing() {
    let mut world = with_pages(1, 10);
    let (successor, changed_ms) = (Identity::generate(&mut world.rng), world.now_ms());
    world.amend(|directory| {
        let mut relay = directory.relays.remove(0);
        (relay.id, relay.card) = (RelayId(6), successor.card());
        (directory.shards[0].iter_mut().filter(|it| it.0 == 0)).for_each(|it| *it = relay.id);
        directory.relays.push(relay);
    });
    world.local.relays.push(successor);
    publish(&mut world, 10);
    for seed in seeds(12) {
        let mut trial = Trial::new(&world, seed);
        trial.run_to_the_last_page(&world);
        trial.assert_has_all_once(&world);
        assert!(trial.longest_wait_ms(&world, 0..u64::MAX) <= PROMISED_MS);
        let last = trial.sharings().pop().unwrap();
        assert!(last.at_ms >= changed_ms && !last.team.contains(&RelayId(0)));
    }
}

#[test]
fn a_light_reader_does_not_wait_for_a_new_replica_that_has_not_started() {
    let mut world = World::with_organizers(2, &[3], 1, |settings| {
        crate::simulation::world::pace_for_light(settings);
        settings.replicas = 2;
    });
    publish(&mut world, 10);
    let (successor, newcomer) = (Identity::generate(&mut world.rng), RelayId(2));
    world.amend(|directory| {
        let mut relay = directory.relays.remove(0);
        (relay.id, relay.card) = (newcomer, successor.card());
        directory.shards[0] = vec![RelayId(1), newcomer];
        directory.relays.push(relay);
    });
    world.local.relays.push(successor);
    publish(&mut world, 10);
    let [whole, light] = [crate::Choice::WholeReads, crate::Choice::LightReads].map(|choice| {
        let mut trial = Trial::new(&world, 0);
        trial.state.agree(choice).unwrap();
        trial.suffer(newcomer, Fault::Dead, BEGINS_MS..u64::MAX);
        trial.run_to_the_last_page(&world);
        trial.shown().len()
    });
    assert_eq!(whole, world.sent.len());
    assert_eq!(light, whole);
}

#[test]
fn replicas_that_stayed_up_through_an_outage_are_fronts_again_when_it_ends() {
    let world = with_pages(1, 70);
    for (seed, down_ms) in seeds(6).flat_map(|it| [(it, 110_000), (it, 170_000)]) {
        let (mut trial, from_ms) = (Trial::new(&world, seed), BEGINS_MS + 20_000);
        let back_ms = from_ms + down_ms;
        for id in (0..3).map(RelayId) {
            trial.suffer(id, Fault::Dead, BEGINS_MS - 60_000..back_ms);
            trial.suffer(id, Fault::BlamesPartners, back_ms..u64::MAX);
        }
        trial.run(&world, from_ms..back_ms + PROMISED_MS, 0);
        let sharings = trial.sharings();
        let is_served = sharings.iter().any(|it| !it.is_direct && it.to.0 >= 3);
        assert!(is_served, "{seed} {down_ms}: {sharings:?}");
    }
}
