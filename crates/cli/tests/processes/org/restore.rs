//! Backups, restores and handing over.

use std::path::PathBuf;

use lantern_agent::Concern;
use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::world::{World, healthy, problem, status, wait};
use crate::support::{assert_fails, kill};

fn backups(world: &World, folder: &str) -> Vec<PathBuf> {
    let files = world.path(folder).read_dir().unwrap();
    let paths = files.map(|it| it.unwrap().path());
    Vec::from_iter(paths.filter(|it| it.extension().is_some_and(|it| it == "backup")))
}

#[test]
fn no_backup_goes_to_the_bare_mount_point_of_a_stick_that_is_out() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let (stick, drawer) = (world.path("stick"), world.path("drawer"));
    std::fs::create_dir(&stick).unwrap();
    world.run("org --dir first settings --backup-folder stick", &[]);
    let first_ms = wait("a backup", || status(&client).backup.last_ms);
    // In one step, since a mount point is never missing.
    std::fs::create_dir(&drawer).unwrap();
    renameat_with(CWD, &stick, CWD, &drawer, RenameFlags::EXCHANGE).unwrap();
    let failure = || status(&client).backup.error;
    assert!(wait("the warning", failure).contains("its disk is out"));
    world.run("org --dir first add bo", &[]);
    world.run("org --dir first settings --erase-after-days 9", &[]);
    wait("the warning", failure);
    assert_eq!(status(&client).backup.last_ms, Some(first_ms));
    assert_eq!(stick.read_dir().unwrap().count(), 0);

    std::fs::rename(&drawer, &stick).unwrap();
    wait("the next backup", || failure().is_none().then_some(()));
    assert!(status(&client).backup.last_ms > Some(first_ms));
    std::fs::remove_file(&backups(&world, "stick")[0]).unwrap();
    wait("the deleted backup", || backups(&world, "stick").pop());
    kill(agent);
}

#[test]
fn a_restore_brings_back_nothing_that_was_undone() {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phones = ["ana", "bo"].map(|member| world.enrol("first", member));
    let invitation = world.run("org --dir first invite cy", &[]);
    world.run("org --dir first send --all --at 1h Cancelled", &[]);
    std::fs::create_dir(world.path("safe")).unwrap();
    world.run("org --dir first settings --backup-folder safe", &[]);
    let first_ms = wait("a backup", || status(&client).backup.last_ms);
    std::fs::copy(&backups(&world, "safe")[0], world.path("old.backup")).unwrap();
    world.run("org --dir first remove bo", &[]);
    wait("the next backup", || {
        let status = status(&client);
        (status.backup.last_ms > Some(first_ms) && status.warnings.is_empty()).then_some(())
    });
    kill(agent);

    assert_fails(
        world.attempt("org --dir spare restore first/agent.db", &[]),
        "not a backup",
    );
    let said = world.run("org --dir spare restore old.backup", &[]);
    assert!(said.contains("The backup is from 20"), "{said}");
    let (agent, client) = world.start("spare", &[]);
    problem(&client, Concern::NeedsReview);
    assert_eq!(world.failure("org --dir spare send --all Early", &[]).0, 3);
    let review = world.run("org --dir spare review", &[]);
    assert!(
        review.contains("| Cancelled") && review.contains("\ncy\n"),
        "{review}"
    );
    assert_fails(
        world.attempt("org --dir spare review --confirm", &[]),
        "needs a decision",
    );
    world.run("org --dir spare remove bo", &[]);
    world.run(
        "org --dir spare review --confirm --alerts cancel --withdraw cy",
        &[],
    );
    let (finder, reply) = world.join("finder", &invitation);
    assert_eq!(world.failure("org --dir spare accept", &[&reply]).0, 1);
    let sent = world.run("org --dir spare send --all --wait Restored", &[]);
    assert!(sent.contains("saved for 1 of 1"), "{sent}");
    world.shows("ana", &["Restored"]);
    assert_eq!(world.run("org --dir spare sent --open", &[]), "");
    phones.into_iter().chain([agent, finder]).for_each(kill);
}

#[test]
fn a_folder_that_is_copied_back_asks_for_a_review_and_a_crash_does_not() {
    let mut world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phones = ["ana", "bo"].map(|member| world.enrol("first", member));
    std::fs::create_dir(world.path("safe")).unwrap();
    world.run("org --dir first settings --backup-folder safe", &[]);
    wait("a backup", || status(&client).backup.last_ms);
    // A store notes its time only once the relays have answered, which an alert waits for too.
    world.run("org --dir first send --to ana --wait First", &[]);
    kill(agent);
    let roll_back = world.snapshot("first");

    let (agent, client) = world.start("first", &[]);
    let first_ms = status(&client).backup.last_ms;
    world.run("org --dir first remove bo", &[]);
    world.run("org --dir first send --all --wait Crashed", &[]);
    wait("the next backup", || {
        let status = status(&client);
        (status.backup.last_ms > first_ms && status.warnings.is_empty()).then_some(())
    });
    kill(agent);
    let newer = backups(&world, "safe").remove(0);
    let newer_bytes = std::fs::read(&newer).unwrap();

    // Only the relays are left to tell.
    roll_back();
    world.cluster.kill(0).unwrap();
    let (agent, client) = world.start("first", &[]);
    // It is refused, or waits for the review.
    world.attempt("org --dir first send --all Early", &[]);
    assert!(problem(&client, Concern::NeedsReview).at_ms.is_some());
    kill(agent);
    let (agent, client) = world.start("first", &[]);
    problem(&client, Concern::NeedsReview);
    world.run("org --dir first remove bo", &[]);
    world.run("org --dir first review --confirm --alerts cancel", &[]);
    world.run("org --dir first send --all --wait Reviewed", &[]);
    world.shows("ana", &["First", "Crashed", "Reviewed"]);
    world.shows("bo", &[]);
    wait("a backup", || backups(&world, "safe").get(1).cloned());
    assert_eq!(std::fs::read(&newer).unwrap(), newer_bytes);
    phones.into_iter().chain([agent]).for_each(kill);
}

#[test]
fn a_backup_from_before_the_proxy_dials_nothing_until_she_says_how() {
    let world = World::new();
    world.run("org --dir first backup early.backup", &[]);
    world.run("org --dir spare restore early.backup", &[]);
    let (agent, client) = world.start("spare", &[]);
    assert!(world.run("org --dir spare review", &[]).contains("--proxy"));
    // By the time that a later agent is offering, this one would have dialled.
    let (other, other_client) = world.start("first", &[]);
    healthy(&other_client);
    let waiting = status(&client);
    assert_eq!((waiting.traffic.relays, waiting.problems.len()), (0, 1));
    [agent, other].into_iter().for_each(kill);

    let (agent, client) = world.start("spare", &["--proxy", "none"]);
    wait("offers", || status(&client).offering.then_some(()));
    kill(agent);
}

#[test]
fn a_successor_takes_over_even_after_the_wrong_command() {
    let world = World::new();
    let (first, first_client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    world.run("org --dir first backup first.backup", &[]);
    world.run("org --dir next restore first.backup --new-device", &[]);
    let (next, client) = world.start("next", &[]);
    world.run("org --dir next review --confirm", &[]);
    healthy(&first_client);

    world.run("fed add-organizer next/request.json --yes --in 2", &[]);
    world.run("fed publish", &[]);
    assert!(
        problem(&client, Concern::WrongEntry)
            .text
            .contains("replace-organizer 0")
    );
    assert_eq!(
        world.failure("org --dir next send --all Unreadable", &[]).0,
        3
    );

    world.run("org --dir first send --all --wait Before", &[]);
    world.run("fed replace-organizer 0 next/request.json", &[]);
    world.run("fed publish", &[]);
    healthy(&client);
    world.run("org --dir next send --all --wait After", &[]);
    problem(&first_client, Concern::NotListed);
    assert_eq!(world.failure("org --dir first send --all Late", &[]).0, 3);
    world.shows("ana", &["Before", "After"]);
    [first, next, phone].into_iter().for_each(kill);
}

#[test]
fn a_successor_corrects_an_inherited_alert_only_once_she_has_taken_over() {
    let world = World::new();
    let (first, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let alert = world.run("org --dir first send --all --at 2h Monday", &[]);
    let alert = alert.split(' ').nth(1).unwrap().to_owned();
    world.run("org --dir first backup first.backup", &[]);
    world.run("org --dir next restore first.backup --new-device", &[]);
    let (next, client) = world.start("next", &[]);
    world.run("org --dir next review --confirm --alerts send", &[]);
    let correct = || world.attempt("org --dir next send Tuesday --corrects", &[&alert]);
    assert!(!correct().status.success());

    world.run("fed replace-organizer 0 next/request.json", &[]);
    world.run("fed publish", &[]);
    healthy(&client);
    wait("the takeover", || correct().status.success().then_some(()));
    [first, next, phone].into_iter().for_each(kill);
}
