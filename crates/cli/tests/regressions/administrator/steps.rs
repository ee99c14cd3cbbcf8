//! The documented steps finish, and say what is true.

use std::time::Duration;

use lantern_protocol::RelayId;
use lantern_protocol::clock::now_ms;

use super::said;
use crate::federation_world::World;
use crate::support::within;

#[test]
fn a_change_of_keys_is_never_said_to_be_withdrawn() {
    let world = World::founded_with(2, "--buckets 1");
    let signed = world.ok("fed recovery-key new.key --in 86400");
    assert!(signed.contains("keys change as soon as this is published"));
    world.refused("fed withdraw 2", "cannot be withdrawn");
    world.ok("fed set --retention-days 9 --in 3600");
    let withdrawn = world.ok("fed withdraw 3");
    assert!(!withdrawn.contains("recovery key"), "{withdrawn}");
}

#[test]
fn nor_is_a_revocation_that_another_plan_still_makes() {
    let world = World::founded_with(2, "--buckets 1");
    world.ok("fed revoke 0 --in 86400");
    world.ok("fed revoke 0 --in 3600");
    let said = world.ok("fed withdraw 3");
    assert!(
        said.contains("will still happen") && !said.contains("not happen"),
        "{said}"
    );
}

#[test]
fn a_relay_counts_no_more_peers_than_are_listed() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.init_relay(3);
    world.ok("fed add-relay r3/request.json --in 600");
    world.publish("");
    world.hand_directories_to(3);
    world.start_relay(3);
    // Nothing shows when the newcomer has linked, so the count must stay right for a while.
    let status = || said(&world.run("relay status --dir r0"));
    world.wait_for("its peers", || {
        status().contains("of 2 other relays answer")
    });
    for _ in 0..10 {
        std::thread::sleep(Duration::from_secs(1));
        assert!(!status().contains("3 of 2"));
    }
}

#[test]
fn rebalance_does_not_wait_for_next_weeks_relay() {
    let mut world = World::founded_with(4, "--buckets 1");
    world.init_relay(4);
    world.ok("fed add-relay r4/request.json --in 604800");
    world.ok("fed publish");
    let dead = world.newest().shards[0][1];
    world.kill(&format!("r{dead}"));
    world.ok(&format!("fed retire-relay {dead} --in 2"));
    world.start("rebalance", "fed rebalance --in 1");
    let log = world.path("rebalance.log");
    world.wait_for("the last step", || {
        std::fs::read_to_string(&log)
            .unwrap()
            .contains("Run this again then")
    });
    let directories = world.store().load().unwrap();
    let in_force = directories.at_time(now_ms());
    assert!(in_force.relay(dead).is_none() && in_force.relays.len() == 3);
    assert_eq!(directories.latest().relays.len(), 4);
}

#[test]
fn a_change_before_the_launch_does_not_keep_the_federation_from_starting() {
    let mut world = World::new();
    (0..3).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 500");
    world.ok("fed init");
    let requests = "r0/request.json r1/request.json r2/request.json ana/request.json";
    world.ok(&format!(
        "fed found --name Mutual --pace-for whole --round-ms 500 {requests}"
    ));
    world.ok("fed recovery-key recovery.key --in 1");
    for relay in 0..3 {
        world.hand_directories_to(relay);
        world.ok(&format!("relay --dir r{relay} found"));
        world.start_relay(relay);
    }
    world.wait_until_clean();

    world.wait_for("pages", || !world.pages(RelayId(0)).is_empty());
    world.kill("r2");
    std::fs::remove_dir_all(world.path("r2/data")).unwrap();
    world.refused("relay --dir r2 found", "past its founding");
}

#[test]
fn a_volunteer_who_is_later_than_another_shards_first_page_can_still_found() {
    let mut world = World::new();
    (0..4).for_each(|relay| world.init_relay_of(relay, &format!("c{}", relay % 2)));
    world.ok("org --dir ana init --name Ana --roster 500");
    world.ok("fed init");
    let relays: String = (0..4).map(|n| format!("r{n}/request.json ")).collect();
    world.ok(&format!(
        "fed found --name Mutual --pace-for whole --buckets 4 --round-ms 500 {relays} ana/request.json"
    ));
    world.ok("fed recovery-key recovery.key --in 1");
    let mut order = [0, 1, 2, 3];
    order.sort_by_key(|it| !world.newest().shards[0].contains(&RelayId(*it as u16)));
    for relay in order {
        if relay == order[3] {
            world.wait_for("pages", || !world.pages(RelayId(0)).is_empty());
        }
        world.hand_directories_to(relay);
        world.ok(&format!("relay --dir r{relay} found"));
        world.start_relay(relay);
    }
    world.wait_until_clean();
}

#[test]
fn a_relay_listens_on_the_ports_that_are_in_force() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.init_relay(1);
    world.ok("fed replace-relay 1 r1/request.json --in 3600");
    world.ok("fed publish");
    world.kill("r1");
    world.start_relay(1);
    world.wait_until_clean();
    assert!(said(&world.run("relay --dir r1 status")).contains("directory version 2"));

    world.change("replace-relay 1 r1/request.json");
    world.wait_until_clean();
}

#[test]
fn after_growth_one_relays_key_certifies_nothing() {
    let mut world = World::founded_earlier(2, 1, "--buckets 1");
    world.init_relay(2);
    world.change("add-relay r2/request.json");
    world.hand_directories_to(2);
    world.start_relay(2);
    world.rebalance();
    let directories = world.store().load().unwrap();
    assert!(
        directories
            .named(1, directories.latest().activation)
            .is_err()
    );
}

#[test]
fn an_organizer_who_was_given_a_version_that_is_set_aside_takes_the_true_folder() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.copy("federation", "safe");
    world.change("set --retention-days 90");
    world.ok("org --dir bea init --name Bea --roster 100");
    world.ok("fed --dir safe --offline add-organizer bea/request.json --in 1");
    world.ok("org --dir bea join safe/directories");
    world.change("add-organizer bea/request.json");
    world.ok("org --dir bea join federation/directories");
    world.refused("org --dir bea join safe/directories", "different directory");
    world.start_agent("bea");
}

#[test]
fn the_units_admin_address_can_be_overridden() {
    let mut world = World::founded_with(2, "--buckets 1");
    world.kill("r1");
    let flags = "--admin-listen 127.0.0.1:0 --admin-listen 127.0.0.1:0";
    world.start("r1", &format!("relay --dir r1 run {flags}"));
    world.wait_until_clean();
}

#[test]
fn a_plan_does_not_take_a_majority_that_the_shard_still_has() {
    let dies_before_the_plan = |delay_s: u32| {
        let mut world = World::founded_with(3, "--buckets 1");
        world.init_relay_of(3, "c0");
        world.ok(&format!(
            "fed replace-relay 0 r3/request.json --in {delay_s}"
        ));
        world.ok("fed publish");
        // The newcomer never starts. Relays 0 and 2 are a majority of the voters throughout.
        world.kill("r1");
        let plan = world.newest();
        (plan.settings.round_at(now_ms()) < plan.activation).then_some(world)
    };
    // A slow machine needs more notice.
    let world = [5, 20, 80]
        .into_iter()
        .find_map(dies_before_the_plan)
        .unwrap();
    let activation = world.newest().activation;
    world.wait_for("its time", || {
        world.newest().settings.round_at(now_ms()) > activation
    });
    let has_gone_on = || world.newest_page().filter(|it| it.round > activation);
    let went_on = within(Duration::from_secs(15), has_gone_on).is_some();
    assert!(went_on);
}

#[test]
fn a_recovery_keeps_a_revocation_that_a_doubtful_version_withdrew() {
    let world = World::founded_with(2, "--buckets 1 --recovery-key safe.key");
    for line in ["set --retention-days 90", "revoke 0 --in 600", "withdraw 3"] {
        world.ok(&format!("fed --offline {line} --yes"));
    }
    let said = world.ok("fed --offline recover safe.key --back-to 1");
    assert!(
        world.newest().organizers.is_empty() && said.contains("--list-again 0"),
        "{said}"
    );
}

#[test]
fn an_organizer_whose_listing_was_withdrawn_gets_the_same_id_again() {
    let world = World::founded_with(2, "--buckets 1");
    for name in ["bo", "cy"] {
        world.ok(&format!("org --dir {name} init --name {name} --roster 50"));
    }
    for line in [
        "add-organizer bo/request.json --in 600",
        "withdraw 3",
        "add-organizer cy/request.json bo/request.json",
    ] {
        world.ok(&format!("fed --offline {line}"));
    }
    let newest = world.newest();
    let listed = newest.organizers.iter().map(|it| (it.id.0, &*it.name));
    assert_eq!(Vec::from_iter(listed), [(0, "Ana"), (1, "bo"), (2, "cy")]);
}

#[test]
fn a_key_that_is_offline_closes_the_versions_of_a_replaced_relay() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.init_relay_of(3, "c0");
    world.ok("fed --offline replace-relay 0 r3/request.json --in 2");
    world.publish("");
    let said = world.ok("fed --offline rebalance");
    assert!(said.contains("can still certify"), "{said}");
    world.hand_directories_to(3);
    world.start_relay(3);
    world.wait_for("the closing", || {
        world.run("fed status");
        world.ok("fed --offline rebalance --in 2");
        world.newest().oldest_named == Some(2)
    });
    world.publish("");
    world.wait_for_page_after(2);
    world.deliver("ana", "after");
}

#[test]
fn a_change_that_cuts_off_the_app_asks_first_and_fails_the_status() {
    let mut world = World::founded_with(3, "--buckets 1");
    let [a, b] = [0, 1].map(|it| world.newest().relays[it].public_address.clone());
    world.change(&format!(
        "set --app-address https://{a} --web-address 0=https://{a} --web-address 1=https://{b}"
    ));
    world.init_relay_of(3, "c0");
    let replace = "fed replace-relay 0 r3/request.json --in 2";
    world.refused(replace, "app would be cut off");
    let signed = world.ok(&format!("{replace} --yes"));
    assert!(signed.contains("relay 3 has no web address"), "{signed}");
    world.publish("");
    world.wait_for("the problem", || {
        said(&world.run("fed status")).contains("Careful: the app stays cut off")
    });
}

#[test]
fn a_replacement_can_be_given_its_web_address_at_once() {
    let mut world = World::founded_with(3, "--buckets 1");
    let url = format!("https://{}", world.newest().relays[0].public_address);
    world.change(&format!("set --app-address {url} --web-address 0={url}"));
    world.init_relay_of(3, "c0");
    let signed = world.ok(&format!(
        "fed replace-relay 0 r3/request.json --web-address {url}/new"
    ));
    assert!(!signed.contains("no web address"), "{signed}");
    assert_eq!(
        world.newest().relays[2].web_address,
        Some(format!("{url}/new"))
    );
}

#[test]
fn a_planned_shrink_is_dropped_once_another_relay_has_come() {
    let mut world = World::founded_with(4, "--buckets 1");
    world.change("retire-relay 3 --yes");
    world.ok("fed --offline rebalance --in 604800 --yes");
    assert_eq!(world.newest().settings.replicas, 3);
    world.init_relay(4);
    world.change("add-relay r4/request.json");
    assert_eq!(world.newest().settings.replicas, 4);
}

#[test]
fn a_rebalance_closes_old_versions_and_ends_although_a_replacement_is_planned() {
    let mut world = World::founded_with(3, "--buckets 1");
    for (old, new, delay_s) in [(1, 4, 604_800), (0, 3, 2)] {
        world.init_relay_of(new, &format!("c{old}"));
        world.ok(&format!(
            "fed replace-relay {old} r{new}/request.json --in {delay_s}"
        ));
        world.publish("");
    }
    for relay in [3, 4] {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    world.rebalance();
    assert!(world.newest().oldest_named >= Some(3));
}
