//! Organizers and settings change while alerts flow.

use lantern_protocol::Round;
use lantern_protocol::clock::now_ms;

use super::world::World;
use crate::support::printed;

fn join(world: &mut World, folder: &str, name: &str) {
    world.ok(&format!(
        "org --dir {folder} init --name {name} --roster 50"
    ));
    world.change(&format!("add-organizer {folder}/request.json"));
    world.start_agent(folder);
    world.enrol(folder);
}

#[test]
fn organizers_come_and_go_and_a_stolen_laptop_is_shut_out() {
    let mut world = World::founded(6);
    world.deliver("ana", "first");

    join(&mut world, "bo", "Bo");
    world.deliver("bo", "newcomer");

    world.ok("org --dir ana backup ana.backup");
    world.change("revoke 0");
    world.run("org --dir ana send --to m1 thief");
    world.deliver("bo", "meanwhile");

    world.refused("fed replace-organizer 0 ana/request.json", "new keys");
    world.ok("org --dir ana2 restore ana.backup --new-device");
    world.change("replace-organizer 0 ana2/request.json");
    world.start_agent("ana2");
    world.deliver("ana2", "recovered");
    assert_eq!(
        world.inbox(),
        ["first", "newcomer", "meanwhile", "recovered"]
    );
}

#[test]
fn a_revocation_overtakes_plans_and_a_plan_can_be_withdrawn() {
    let mut world = World::founded(6);
    join(&mut world, "bo", "Bo");

    world.ok("fed set --retention-days 30 --in 86400");
    world.ok("org --dir cy init --name Cy --roster 1");
    world.ok("fed add-organizer cy/request.json --in 90000");
    assert!(world.ok("fed show").contains("NOT PUBLISHED: version 6"));
    world.ok("fed publish");
    world.deliver("bo", "before");

    world.change("revoke 0");
    world.run("org --dir ana send --to m1 thief");
    world.deliver("bo", "meanwhile");
    assert_eq!(world.inbox(), ["before", "meanwhile"]);
    let shown = world.ok("fed show");
    let (in_force, planned) = shown.split_once("Planned for").unwrap();
    assert!(
        in_force.contains("version 7") && !shown.contains("Ana"),
        "{shown}"
    );
    assert!(
        planned.contains("version 8:\n  retention_rounds"),
        "{shown}"
    );
    assert!(
        planned.contains("version 9:\n  Cy is organizer 2"),
        "{shown}"
    );

    world.refused("fed withdraw 3", "not planned");
    world.change("withdraw 9");
    let shown = world.ok("fed show");
    assert!(
        shown.contains("retention_rounds") && !shown.contains("Cy"),
        "{shown}"
    );

    // A withdrawn revocation's time passes, and nothing happens.
    let (mut name, mut delay_s) = ("bo".to_owned(), 6);
    let due = loop {
        if let Some(due) = revoke_and_withdraw(&world, &name, delay_s) {
            break due;
        }
        // This machine was too slow, so she was rightly shut out. Another takes her part.
        assert!(delay_s < 120, "no withdrawal took effect in time");
        (name, delay_s) = (format!("di{delay_s}"), 3 * delay_s);
        join(&mut world, &name, &name);
    };
    world.wait_for("its time", || {
        world.newest_page().is_some_and(|it| it.round > due)
    });
    world.deliver(&name, "after");
}

/// Publishes a revocation, and then its withdrawal. Returns when it was due, unless that came first.
fn revoke_and_withdraw(world: &World, name: &str, delay_s: u32) -> Option<Round> {
    let newest = world.newest();
    let mut organizers = newest.organizers.iter();
    let id = (organizers
        .find(|it| it.name.eq_ignore_ascii_case(name))
        .unwrap())
    .id;
    world.ok(&format!("fed revoke {id} --in {delay_s}"));
    let (directories, version) = (world.store().load().unwrap(), newest.version + 1);
    let due = directories.version(version).unwrap().activation;
    let is_in_time = || now_ms() < newest.settings.round_start_ms(due);
    world.ok("fed publish");
    for line in [&format!("fed withdraw {version} --in 2"), "fed publish"] {
        let output = world.run(line);
        if !output.status.success() && !is_in_time() {
            world.ok("fed publish --yes");
            return None;
        }
        printed(output);
    }
    let is_published_in_time = is_in_time();
    world.wait_for_page_after(directories.latest().version);
    is_published_in_time.then_some(due)
}

#[test]
fn a_change_of_device_cannot_be_planned_or_withdrawn_and_outlives_a_planned_revocation() {
    let mut world = World::founded(4);
    world.ok("org --dir ana backup ana.backup");
    world.ok("org --dir ana2 restore ana.backup --new-device");
    let before = world.newest().organizers[0].clone();
    let replace = "fed replace-organizer 0 ana2/request.json";
    world.refused(&format!("{replace} --in 86400"), "cannot be planned");
    world.ok("fed revoke 0 --in 86400");
    world.ok("fed publish");
    world.deliver("ana", "today");

    world.ok(replace);
    world.refused("fed withdraw 3", "cannot be withdrawn");
    world.ok("fed publish");
    let after = world.newest();
    assert_eq!(
        (after.version, after.organizers[0].lanes),
        (3, before.lanes)
    );
    assert_ne!(after.organizers[0].card, before.card);
    world.start_agent("ana2");
    world.deliver("ana2", "handed-over");
    world.refused("fed replace-organizer 0 ana/request.json", "new keys");
}

#[test]
fn resizing_gives_notice_can_be_withdrawn_and_never_changes_a_device() {
    let world = World::founded(4);
    let before = world.newest().organizers[0].clone();
    world.ok("org --dir ana backup ana.backup");
    world.ok("org --dir ana2 restore ana.backup --new-device");
    world.refused(
        "fed resize-organizer 0 ana2/request.json",
        "replace-organizer 0",
    );
    world.ok("org --dir copy restore ana.backup");
    world.ok("org --dir copy request --name Tenants --roster 600000");
    world.refused(
        "fed replace-organizer 0 copy/request.json",
        "resize-organizer 0",
    );

    world.refused("fed resize-organizer 0 copy/request.json", "would fill");
    world.ok("fed resize-organizer 0 copy/request.json --yes");
    let planned = world.newest();
    let (entry, starts_ms) = (
        &planned.organizers[0],
        planned.settings.round_start_ms(planned.activation),
    );
    assert!(starts_ms > now_ms());
    assert_eq!((entry.card, entry.name.as_str()), (before.card, "Tenants"));
    assert!(entry.lanes > before.lanes);
    world.change("withdraw 2");
    assert_eq!(world.newest().organizers[0], before);
}
