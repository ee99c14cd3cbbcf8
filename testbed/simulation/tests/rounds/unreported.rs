//! What one relay may do without anyone being told: breaks 13 and on of journal/full-pages-review.md.

use lantern_relay_core::Output;
use lantern_round::{Invite, ToAgent};
use lantern_sending::Trouble;
use lantern_simulation::Frame;

use super::altered::{Deciding, Sending, one_shard};
use super::review::{follower, relays};
use super::*;

/// In place of a true invite, agent 0 gets one to a round that is far away.
fn misdate(to: Party, mut frame: Frame) -> Vec<(Party, Frame)> {
    if let (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(Invite { task, .. }))) =
        (to, &mut frame)
    {
        task.round.0 += 1000;
    }
    vec![(to, frame)]
}

/// The other relays' dropped invites stand for whatever keeps her out.
#[test]
fn break_13_one_relay_cannot_have_an_agent_blame_her_own_clock() {
    let mut world = one_shard(4);
    world.run(20 * ROUND_MS);
    for relay in relays(&world) {
        let dropping = Sending(|to, frame| match (to, &frame) {
            (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(_))) => Vec::new(),
            _ => vec![(to, frame)],
        });
        world.alter(relay, dropping);
    }
    world.alter(follower(&world), Sending(misdate));
    world.run(10 * ROUND_MS);
    let troubles = world.agents[0].troubles(world.now_ms);
    assert_eq!(troubles, [Trouble::Stalled(vec![Shard(0)])]);
}

#[test]
fn an_agent_whose_clock_is_wrong_says_so() {
    let mut world = one_shard(4);
    world.set_clock(Party::Agent(0), 60_000);
    world.run(2 * ROUND_MS);
    assert_eq!(world.agents[0].troubles(world.now_ms), [Trouble::Clock]);
}

/// It runs few rounds, so no offer is lost, and no gap is long enough for a stall.
#[test]
fn break_15_a_leader_that_runs_one_round_in_four_is_reported() {
    for (period, is_reported) in [(2, false), (3, true), (4, true)] {
        let mut world = one_shard(5);
        let idling = Deciding(move |output| {
            let round = match &output {
                Output::Agent(_, ToAgent::Invite(invite)) => invite.task.round(),
                Output::Propose { round, .. } => *round,
                _ => return vec![output],
            };
            Vec::from_iter((round.0 % period == 0).then_some(output))
        });
        world.alter(first_leader(&world), idling);
        world.run(15 * ROUND_MS);
        for _ in 0..20 {
            let slow = world.agents[0].slow_shards(world.now_ms);
            assert_eq!(slow, is_reported.then_some(vec![Shard(0)]));
            world.run(ROUND_MS);
        }
        let is_replaced = (0..150).any(|_| {
            let is_other = world.leader(Shard(0)) != Some(first_leader(&world));
            world.run(ROUND_MS);
            is_other
        });
        assert_eq!(is_replaced, is_reported, "one round in {period}");
    }
}

const DAY_MS: u64 = 86_400_000;

/// Agent 0 is invited to rounds of tomorrow.
fn postdate(to: Party, mut frame: Frame) -> Vec<(Party, Frame)> {
    if let (Party::Agent(0), Frame::ToAgent(ToAgent::Invite(Invite { task, .. }))) =
        (to, &mut frame)
    {
        task.round.0 += DAY_MS / ROUND_MS;
    }
    vec![(to, frame)]
}

/// The leader alone invites, so its clock and hers are enough.
#[test]
fn what_was_offered_in_a_round_of_tomorrow_goes_again_once_her_clock_is_set() {
    let plan = Plan {
        shards: 1,
        ..Plan::default()
    };
    let mut world = running(&plan, 6);
    let leader = first_leader(&world);
    world.alter(leader, Sending(postdate));
    world.set_clock(Party::Agent(0), DAY_MS as i64);
    world.agents[0].send("Meeting", Priority::Bulk, 0..24, world.now_ms);
    world.run(8 * ROUND_MS);
    let tomorrow = world.next_round(Shard(0)).0 + DAY_MS / ROUND_MS / 2;
    assert!(world.agents[0].real.keys().any(|it| it.1.0 > tomorrow));
    world.alter(leader, Sending(|to, frame| vec![(to, frame)]));
    world.set_clock(Party::Agent(0), 0);
    assert!(world.drains_within(10 * ROUND_MS));
    assert_saved_is_shown(&world);
}

/// While her clock is a day ahead, one relay invites her to a round of that day.
#[test]
fn break_16_a_round_that_was_taken_by_a_wrong_clock_does_not_silence_her() {
    for restarts in [true, false] {
        let plan = Plan {
            shards: 1,
            ..Plan::default()
        };
        let mut world = running(&plan, 6);
        let liar = first_leader(&world);
        world.alter(liar, Sending(postdate));
        world.set_clock(Party::Agent(0), DAY_MS as i64);
        world.run(8 * ROUND_MS);
        world.alter(liar, Sending(|to, frame| vec![(to, frame)]));
        world.set_clock(Party::Agent(0), 0);
        if restarts {
            world.crash(Party::Agent(0), ROUND_MS);
        }
        world.run(2 * ROUND_MS);
        assert!(lone_wait_ms(&mut world, 0) <= 3 * ROUND_MS, "{restarts}");
    }
}
