//! A leader that alone is short of processor time gives way, and a shortage that all share moves nobody.

use lantern_protocol::Stretch;

use super::scenarios::{Outcome, running_among};
use super::world::{ROUND_MS, World};
use crate::memory::disk::SharedDisk;
use crate::node::Node;

fn node(world: &mut World, index: usize) -> &mut Node<SharedDisk> {
    world.machines[index].node.as_mut().unwrap()
}

#[test]
fn a_leader_that_alone_is_behind_hands_over_at_once() -> Outcome {
    for replicas in [2, 3, 4, 6] {
        let mut world = running_among(replicas, 1);
        world.run_for(3_000)?;
        node(&mut world, 0).set_behind(60);
        world.run_until(1_500, "another", |it| it.leader() == Some(1))?;
        // It keeps up now that it does not lead, and that is no reason to take the lead back.
        node(&mut world, 0).set_behind(0);
        world.publish(40, 42 * ROUND_MS)?;
        assert_eq!(world.leader(), Some(1));
        world.settle()?;
    }
    Ok(())
}

#[test]
fn the_first_to_feel_a_shortage_that_all_share_keeps_the_lead() -> Outcome {
    for phase_ms in (0..1_000).step_by(200) {
        let mut world = running_among(6, 1);
        world.run_for(3_000 + phase_ms)?;
        let term = node(&mut world, 0).report().term;
        // The last reports that it has are from before the shortage.
        node(&mut world, 0).set_behind(100);
        (1..6).for_each(|index| node(&mut world, index).set_behind(30));
        world.publish(10, 12 * ROUND_MS)?;
        assert_eq!(node(&mut world, 0).report().term, term);
    }
    Ok(())
}

#[test]
fn a_slow_leader_that_steps_down_is_replaced_before_its_lease_ends() -> Outcome {
    let mut world = running_among(6, 1);
    (0..6).for_each(|index| node(&mut world, index).set_stretch(Stretch::MOST));
    world.run_for(5_000)?;
    node(&mut world, 0).step_down();
    // The lease alone takes 5.6 s.
    world.run_until(3_000, "another", |it| it.leader() == Some(1))?;
    Ok(())
}

#[test]
fn replicas_that_run_for_a_seventh_of_each_second_elect_a_leader_in_seconds() -> Outcome {
    let mut world = running_among(6, 1);
    (0..6).for_each(|index| node(&mut world, index).set_stretch(Stretch::MOST));
    world.run_for(5_000)?;
    node(&mut world, 0).step_down();
    for turn in 0..6 * 8 {
        world.machines[turn % 6].busy_until_ms = world.now_ms + 850;
        world.run_for(167)?;
    }
    assert_eq!(world.leader(), Some(1));
    Ok(())
}
