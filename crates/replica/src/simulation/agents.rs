//! A rota whose agents reach only some replicas, which reach only some of each other.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::checker::Violation;
use super::scenarios::{Outcome, running_among};
use super::stars::{cut, cut_around_a_majority};
use super::world::World;
use super::{assert_each_passes, seeds};
use crate::Role;

/// Links the first organizers' agents, each to these replicas and no others.
fn link(world: &mut World, agents: &[&[usize]]) {
    let organizers = &world.directories.latest().organizers;
    assert!(agents.len() <= organizers.len());
    for (index, machine) in world.machines.iter_mut().enumerate() {
        let linked = organizers.iter().zip(agents);
        let linked = linked.filter(|(_, reached)| reached.contains(&index));
        let keys = BTreeSet::from_iter(linked.map(|(it, _)| it.card.signing));
        if let Some(node) = &mut machine.node {
            node.set_agents(Arc::new(keys));
        }
    }
}

/// Who leads in turn, and for how many pages.
fn turns(world: &mut World, duration_ms: u64) -> Result<Vec<(usize, u64)>, Violation> {
    let mut turns: Vec<(usize, u64)> = Vec::new();
    for _ in 0..duration_ms / 250 {
        let before = world.checker.pages();
        world.run_for(250)?;
        let pages = world.checker.pages() - before;
        let leads = |it: &usize| world.status(*it).is_some_and(|it| it.role == Role::Leader);
        match (world.listed().into_iter().find(leads), turns.last_mut()) {
            (Some(leader), Some(last)) if last.0 == leader => last.1 += pages,
            (Some(leader), _) => turns.push((leader, pages)),
            (None, _) => {}
        }
    }
    Ok(turns)
}

fn settles_on_one_of(world: &mut World, wanted: &[usize], within_ms: u64) -> Outcome {
    let before = turns(world, within_ms)?;
    let after = turns(world, 30_000)?;
    let served = after.iter().filter(|it| wanted.contains(&it.0));
    match served.map(|it| it.1).sum::<u64>() >= 50 {
        true => Ok(()),
        false => Err(Violation::Stuck(format!(
            "{before:?}, then {after:?}, for {wanted:?} with cuts {:?}",
            world.network.cut
        ))),
    }
}

#[test]
fn a_leader_that_has_lost_the_agent_and_a_replica_gives_way() -> Outcome {
    let mut world = running_among(6, 1);
    cut(&mut world, 0, 1);
    link(&mut world, &[&[1, 3, 4, 5]]);
    settles_on_one_of(&mut world, &[1, 3, 4, 5], 12_000)
}

/// A majority reach each other and the agent. Any other link may be cut.
#[test]
fn an_agent_that_reaches_a_connected_majority_is_served() {
    assert_each_passes(seeds(), |seed| {
        let count = [3, 5, 6][seed as usize % 3];
        let mut world = running_among(count as u8, seed);
        let sound = cut_around_a_majority(&mut world, count);
        link(&mut world, &[&sound]);
        settles_on_one_of(&mut world, &sound, 40_000)
    });
}

#[test]
fn the_leader_stays_when_an_agent_goes_off_or_one_replica_claims_her() -> Outcome {
    let mut world = running_among(6, 1);
    (4..6).for_each(|it| world.kill(it));
    for reached in [&[0, 1, 2, 3][..], &[3], &[]] {
        link(&mut world, &[reached]);
        let turns = turns(&mut world, 30_000)?;
        assert!(matches!(turns[..], [(0, _)]), "{reached:?}: {turns:?}");
    }
    Ok(())
}

/// Only replica 5 has every agent, and it reaches too few to be elected.
#[test]
fn leaders_that_lack_an_agent_do_not_give_way_to_one_that_cannot_lead() {
    assert_each_passes(0..8, |seed| {
        let mut world = running_among(6, seed);
        world.amend(|next| {
            for n in 1..3 {
                let elsewhere = World::new(seed + 100 * n as u64, 1, None).directories;
                let mut entry = elsewhere.latest().organizers[0].clone();
                (entry.id.0, entry.name) = (entry.id.0 + n, format!("Another {n}"));
                next.organizers.push(entry);
            }
        });
        (2..5).for_each(|other| cut(&mut world, 5, other));
        link(
            &mut world,
            &[&[2, 3, 4, 5], &[0, 1, 4, 5], &[0, 1, 2, 3, 5]],
        );
        let turns = turns(&mut world, 90_000)?;
        let pages = |by: &[usize]| -> u64 {
            let led = turns.iter().filter(|it| by.contains(&it.0));
            led.map(|it| it.1).sum()
        };
        match pages(&[0, 1, 2, 3, 4]) >= 170 && pages(&[2, 3, 4]).min(pages(&[0, 1, 4])) >= 30 {
            true => Ok(()),
            false => Err(Violation::Stuck(format!("{turns:?}"))),
        }
    });
}

#[test]
#[should_panic(expected = "open bug: agent-reaches-a-minority")]
fn an_agent_that_reaches_only_two_followers_is_served() {
    let mut world = running_among(6, 1);
    link(&mut world, &[&[4, 5]]);
    let turns = turns(&mut world, 60_000).unwrap();
    assert!(turns.iter().any(|it| it.1 > 0), "{turns:?}");
    let is_served = turns.iter().any(|it| it.0 >= 4 && it.1 > 0);
    assert!(is_served, "open bug: agent-reaches-a-minority");
}
