//! The administrator's folder is copied, lost and stolen.

use std::fs;

use lantern_protocol::Directories;

use super::world::World;

/// The newest version that a phone would get from any of the folder's runs.
fn newest_in_runs(world: &World) -> Option<u32> {
    let held = world.store().load().unwrap();
    let after = |known: u32| {
        let run = fs::read(world.store().run_path(known + 1)).ok()?;
        let known = held.iter().take(known as usize).cloned().map(Ok);
        let read = Directories::from_versions(known).unwrap().read_run(&run);
        Some(read.last()?.version)
    };
    (1..=held.latest().version).filter_map(after).max()
}

#[test]
fn a_version_that_she_deletes_unpublished_reaches_no_phone_through_the_folder() {
    let world = World::founded(2);
    world.change("set --app-address https://a.example");
    assert_eq!(newest_in_runs(&world), Some(2));
    world.ok("fed revoke 0");
    fs::remove_file(world.store().path(3)).unwrap();
    assert_eq!(newest_in_runs(&world), Some(2));

    for mends in ["fed publish", "fed fetch"] {
        fs::write(world.store().run_path(2), "damaged").unwrap();
        world.ok(mends);
        assert_eq!(newest_in_runs(&world), Some(2), "{mends}");
    }
}

#[test]
fn a_stale_copy_of_the_folder_catches_up_or_says_that_it_must() {
    let world = World::founded(4);
    for copy in ["stale", "airgapped"] {
        world.copy("federation", copy);
    }
    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");

    assert_eq!(world.run("fed --dir stale status").status.code(), Some(1));
    assert!(world.ok("fed --dir stale show").contains("Bo"));

    world.ok("fed --dir airgapped --offline revoke 0 --in 0");
    world.ok("fed --dir airgapped --offline set --retention-days 9 --in 0");
    world.refused("fed --dir airgapped publish", "another version 2");
    assert_eq!(
        world.run("fed --dir airgapped status").status.code(),
        Some(1)
    );
    let shown = world.ok("fed --dir airgapped show");
    assert!(
        shown.contains("Ana") && shown.contains("NEVER take effect"),
        "{shown}"
    );
    let fetched = world.ok("fed --dir airgapped fetch");
    assert!(
        fetched.contains("again:\n  organizer 0, Ana, is shut out"),
        "{fetched}"
    );
    world.ok("fed --dir airgapped status --relays");

    world.ok("fed --dir stale revoke 0 --in 2");
    world.ok("fed --dir stale publish");
    world.wait_for_page_after(2);
    let shown = world.ok("fed show");
    assert!(shown.contains("Bo") && !shown.contains("Ana"), "{shown}");
}

#[test]
fn the_key_is_rotated_stolen_lost_and_recovered_and_nobody_enrols_again() {
    let mut world = World::founded_with(4, "--buckets 2 --recovery-key first.key");
    world.kill("phone");
    world.copy("federation", "old");
    world.ok("fed set --retention-days 30 --in 86400");
    world.change("rotate-key");
    assert!(world.ok("fed show").contains("retention_rounds"));
    world.refused("fed --dir old revoke 0", "has been replaced");
    world.refused("fed recovery-key second.key", "--replace");
    world.change("recovery-key second.key --replace first.key");
    let trusted = world
        .store()
        .load()
        .unwrap()
        .at_time(lantern_protocol::clock::now_ms())
        .version;
    world.ok("org --dir ana send --wait --to m1 rotated");

    fs::rename(world.path("federation"), world.path("thief")).unwrap();
    world.ok("org --dir eve init --name Eve --roster 5");
    for line in [
        "add-organizer eve/request.json --in 0",
        "rotate-key --in 0",
        "revoke 0 --in 600",
        "publish",
    ] {
        world.ok(&format!("fed --dir thief {line}"));
    }

    let known = lantern_protocol::SignedDirectory::read(&world.path("old/directories/1.directory"));
    let relay = known.unwrap().relays[1].clone();
    world.refused("fed fetch", "--from");
    world.ok(&format!(
        "fed fetch --from {} --relay-key {}",
        relay.public_address, relay.card.signing
    ));
    world.refused("fed recover first.key", "not the recovery key");
    world.change(&format!(
        "recover second.key --back-to {trusted} --list-again 0"
    ));
    let shown = world.ok("fed show");
    assert!(
        !shown.contains("Eve") && !shown.contains("Planned"),
        "{shown}"
    );
    world.refused("fed --dir thief revoke 0", "has been replaced");

    world.change("set --retention-days 20");
    world.start("phone", "member --dir phone run");
    world.deliver("ana", "recovered");
    assert_eq!(world.inbox(), ["rotated", "recovered"]);
}

#[test]
fn a_recovery_lets_no_revoked_laptop_back_in_unless_she_names_it() {
    let mut world = World::founded_with(4, "--buckets 1 --recovery-key safe.key");
    world.ok("org --dir bo init --name Bo --roster 50");
    world.change("add-organizer bo/request.json");
    world.start_agent("bo");
    world.enrol("bo");
    for line in ["revoke 0 --in 4", "publish", "recover safe.key", "publish"] {
        world.ok(&format!("fed {line}"));
    }
    world.wait_for_page_after(3);
    world.run("org --dir ana send --to m1 thief");
    world.deliver("bo", "recovered");

    let said = world.ok("fed recover safe.key --back-to 2 --in 2");
    assert!(said.contains("--list-again 0"), "{said}");
    world.ok("fed publish");
    world.wait_for_page_after(4);
    world.deliver("bo", "undone");
    assert_eq!(world.inbox(), ["recovered", "undone"]);

    world.change("recover safe.key --back-to 2 --list-again 0");
    world.deliver("ana", "found");
}

#[test]
fn a_rotation_that_was_cut_short_is_finished_by_the_next_change() {
    let mut world = World::new();
    (0..2).for_each(|relay| world.init_relay(relay));
    world.ok("org --dir ana init --name Ana --roster 5");
    world.ok("fed init");
    world.ok("fed found --name M r0/request.json r1/request.json ana/request.json");
    world.ok("fed rotate-key");
    let keys = world.newest().keys();
    let path = |name: &dyn std::fmt::Display| world.path(&format!("federation/{name}.key"));
    // Between the two renames, and then before both.
    for both in [false, true] {
        fs::rename(path(&"federation"), path(&keys.signing)).unwrap();
        if both {
            fs::rename(path(&keys.signed_by), path(&"federation")).unwrap();
        }
        world.ok("fed set --retention-days 3");
        assert_eq!(world.newest().keys().signed_by, keys.signing);
    }
}
