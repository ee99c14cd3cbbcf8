//! A relay can only remove load, and what that costs an alert.

use lantern_protocol::{Bucket, Round};
use lantern_round::ToAgent;
use lantern_sending::Trouble;
use lantern_simulation::Frame;

use super::altered::{Sending, catches, one_shard};
use super::*;

const SCHEDULE_ROUNDS: u64 = 90;

/// Cuts the world's relays off from each other and from the agents, or joins them again.
fn set_outage(world: &mut World, is_out: bool) {
    (0..world.keys.relays.len()).for_each(|it| world.cut_off(Party::Relay(it), is_out));
}

/// Returns once the relays have published a page again.
fn end_outage(world: &mut World) {
    set_outage(world, false);
    let pages = world.logs[&Bucket(0)].len();
    while world.logs[&Bucket(0)].len() == pages {
        world.run(100);
    }
}

/// No agent hears of a receipt, so nothing that she offers is ever saved.
fn withhold_receipts(world: &mut World) {
    for relay in (0..world.keys.relays.len() as u16).map(RelayId) {
        world.alter(
            relay,
            Sending(|to, frame| match frame {
                Frame::ToAgent(ToAgent::Receipt(_)) => Vec::new(),
                frame => vec![(to, frame)],
            }),
        );
    }
}

/// The same sends at the same times, whatever else is drawn.
fn play(seed: u64, mut meddle: impl FnMut(&mut World)) -> World {
    let (mut world, load) = (one_shard(seed), &mut StdRng::seed_from_u64(seed));
    for round in 0..SCHEDULE_ROUNDS {
        for agent in world.agents.iter_mut().filter(|_| round < 30) {
            if load.random_ratio(1, 12) {
                let priority = [Priority::Express, Priority::Urgent, Priority::Bulk];
                let (priority, people) =
                    (priority[load.random_range(0..3)], load.random_range(1..24));
                let text = noise(load.random_range(20..400), load);
                agent.send(&text, priority, 0..people, world.now_ms);
            }
        }
        meddle(&mut world);
        world.run(ROUND_MS);
    }
    world
}

/// Stalls, cuts, pauses, restarts and withheld receipts, at random.
fn meddle(world: &mut World, rng: &mut StdRng) {
    let (relay, agent) = (
        rng.random_range(0..7),
        rng.random_range(0..world.agents.len()),
    );
    let for_ms = rng.random_range(100..6 * ROUND_MS);
    match rng.random_range(0..24) {
        0 => (0..7).for_each(|it| world.pause(Party::Relay(it), 3 * for_ms)),
        1 => world.crash(Party::Relay(relay), for_ms),
        2 => world.crash(Party::Agent(agent), for_ms),
        3 => world.pause(Party::Agent(agent), for_ms),
        4 => withhold_receipts(world),
        5 => (0..7).for_each(|it| world.alter(RelayId(it), Sending(|to, it| vec![(to, it)]))),
        _ => {}
    }
}

/// The invariant, by itself. What an agent may offer is worked out from a second run, in which the
/// relays are dead from the start: so the timetables too must have heard nothing.
#[test]
fn no_schedule_makes_an_agent_offer_more_than_in_a_total_stall() {
    let keeps_to_timetables = |seed: u64| {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let meddled = play(seed, |world| meddle(world, rng));
        let stalled = play(seed, |world| set_outage(world, true));
        assert!(meddled.agents.iter().any(|it| !it.real.is_empty()));
        (meddled.agents.iter().zip(&stalled.agents)).all(|(agent, twin)| {
            let mut offers = agent.real.iter();
            offers.all(|(&(bucket, round), real)| *real <= twin.held(bucket, round))
        })
    };
    for_each_seed("0..6", |seed| assert!(keeps_to_timetables(seed)));
    planted::with(&[Flaw::TriesEveryRound], || {
        assert!(!(0..6).all(keeps_to_timetables), "the test is blind");
    });
}

#[test]
fn an_alert_that_is_never_saved_is_offered_less_and_less_even_after_a_restart() {
    catches(Flaw::TriesEveryRound, || {
        let mut world = one_shard(1);
        withhold_receipts(&mut world);
        world.agents[0].send("Bailiffs at six", Priority::Express, [0], world.now_ms);
        world.run(40 * ROUND_MS);
        world.crash(Party::Agent(0), ROUND_MS);
        let first = world.keys.directory.settings.round_at(world.now_ms).0 + 8;
        world.run(48 * ROUND_MS);
        let offers = (first..first + 40).map(|it| (Bucket(0), Round(it)));
        let offers = offers.filter(|it| world.agents[0].real.contains_key(it));
        (10..=12).contains(&offers.count())
    });
}

#[test]
fn after_an_outage_an_urgent_alert_goes_within_four_rounds_and_another_when_she_was_told() {
    for_each_seed("0..4", |seed| {
        let mut world = one_shard(seed);
        set_outage(&mut world, true);
        world.agents[0].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
        world.agents[1].send("Bailiffs at six", Priority::Urgent, 0..12, world.now_ms);
        world.run((200 + seed) * ROUND_MS);
        end_outage(&mut world);
        let expected_ms = world.agents[0].expected_ms(0, world.now_ms).unwrap();
        world.run(4 * ROUND_MS);
        assert!(world.agents[1].fates.values().all(|it| it.1.is_some()));
        assert!(world.drains_within(60 * ROUND_MS));
        let saved_ms = world.agents[0].fates.values().next().unwrap().1.unwrap();
        assert!(
            saved_ms.abs_diff(expected_ms) < ROUND_MS,
            "{saved_ms} {expected_ms}"
        );
    });
}

#[test]
fn a_new_alert_does_not_wait_for_one_that_an_outage_has_slowed() {
    let mut world = one_shard(2);
    set_outage(&mut world, true);
    let text = noise(900, &mut StdRng::seed_from_u64(2));
    world.agents[0].send(&text, Priority::Bulk, 0..24, world.now_ms);
    world.run(400 * ROUND_MS);
    end_outage(&mut world);
    world.agents[0].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
    world.run(2 * ROUND_MS);
    let saved = Vec::from_iter(world.agents[0].fates.values().map(|it| it.1.is_some()));
    assert!(saved[24] && saved.contains(&false), "{saved:?}");
}

/// However seldom the relays need to lose a page for it.
#[test]
fn an_alert_that_is_held_is_reported_from_ten_seconds_on() {
    let mut world = one_shard(3);
    withhold_receipts(&mut world);
    world.agents[0].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
    world.run(6 * ROUND_MS);
    for _ in 0..60 {
        assert_eq!(
            [0, 1].map(|it| world.agents[it].overdue(world.now_ms)),
            [1, 0]
        );
        world.run(ROUND_MS);
    }
}

#[test]
fn an_agent_reports_a_run_of_pages_without_her() {
    let mut world = one_shard(4);
    world.run(20 * ROUND_MS);
    assert_eq!(world.agents[0].troubles(world.now_ms), []);
    for relay in (0..7).map(RelayId) {
        world.alter(
            relay,
            Sending(|to, frame| match (to, &frame) {
                (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(_))) => Vec::new(),
                _ => vec![(to, frame)],
            }),
        );
    }
    world.run(5 * ROUND_MS);
    let troubles = [0, 1].map(|it| world.agents[it].troubles(world.now_ms));
    assert_eq!(troubles, [vec![Trouble::LeftOut(vec![Shard(0)])], vec![]]);
}

#[test]
fn a_restarted_agent_refuses_every_round_that_she_may_have_offered_in() {
    let mut world = one_shard(5);
    let last = world.agents[0].offered.last().unwrap().round();
    world.agents[0].offered.clear();
    world.crash(Party::Agent(0), 10);
    world.run(8 * ROUND_MS);
    let rounds = world.agents[0].offered[0].round().0 - last.0;
    assert!((4..=7).contains(&rounds), "{rounds}");
}
