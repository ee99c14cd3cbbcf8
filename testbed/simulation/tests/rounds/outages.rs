//! What an outage costs an alert, and what its organizer is told.

use lantern_protocol::Bucket;
use lantern_round::ToAgent;
use lantern_sending::Trouble;
use lantern_simulation::Frame;

use super::altered::{Sending, one_shard};
use super::*;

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

#[test]
fn after_an_outage_every_alert_goes_within_four_rounds() {
    for_each_seed("0..4", |seed| {
        let mut world = one_shard(seed);
        set_outage(&mut world, true);
        world.agents[0].send("Meeting on Friday", Priority::Bulk, [0], world.now_ms);
        world.agents[1].send("Bailiffs at six", Priority::Urgent, 0..12, world.now_ms);
        world.run((200 + seed) * ROUND_MS);
        end_outage(&mut world);
        assert!(world.drains_within(4 * ROUND_MS));
    });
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
    assert_eq!(troubles, [vec![Trouble::Stalled(vec![Shard(0)])], vec![]]);
}
