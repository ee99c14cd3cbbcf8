//! Three replicas reboot during a step whose newcomer is dead, and the advised commands end their wait.

use lantern_protocol::RelayId;

use super::said;
use crate::federation_world::World;

fn reboot_during_a_step(mut world: World, dead: RelayId) {
    world.deliver("ana", "before");
    let before = world.newest();
    world.ok("fed rebalance --offline --in 4 --yes");
    assert!(world.newest().shards[0].contains(&dead));
    world.kill(&format!("r{dead}"));
    world.ok("fed publish --yes");
    world.wait_until_in_force();
    let pages = world.pages(before.shards[0][0]);
    let voters = &before.shards[0];
    voters.iter().for_each(|it| world.kill(&format!("r{it}")));
    voters.iter().for_each(|it| world.start_relay(it.0.into()));

    world.wait_for("the advice", || {
        said(&world.run("fed status")).contains("wait for a successor")
    });
    world.refused("fed repair 0 --yes", &format!("retire-relay {dead}`"));
    world.ok(&format!("fed retire-relay {dead} --in 2 --yes"));
    world.rebalance();
    world.deliver("ana", "after");
    let kept = world.pages(world.newest().shards[0][0]);
    assert!(kept.len() > pages.len());
    assert!(pages.iter().zip(&kept).all(|(a, b)| a.page == b.page));
}

#[test]
fn retiring_a_dead_newcomer_ends_the_wait_after_a_power_cut_during_a_growth() {
    let mut world = World::founded_with(3, "--buckets 1");
    (3..5).for_each(|relay| world.init_relay(relay));
    world.change("add-relay r3/request.json r4/request.json");
    for relay in 3..5 {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    world.wait_until_clean();
    reboot_during_a_step(world, RelayId(3));
}

#[test]
fn retiring_a_dead_newcomer_ends_the_wait_after_a_power_cut_during_a_move() {
    let world = World::founded_earlier(4, 3, "--buckets 1");
    let voters = world.newest().shards[0].clone();
    world.change(&format!("retire-relay {}", voters[2]));
    let spare = (0..4).map(RelayId).find(|it| !voters.contains(it));
    reboot_during_a_step(world, spare.unwrap());
}
