//! An older copy of the agent's folder is put back, and no relay knows of what it lacks.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use crate::org_world::{World, healthy, status};
use crate::support::kill;

/// What the agent keeps, and what witnesses it.
const FOLDERS: [&str; 2] = ["first", "state"];

fn copy(world: &World, from: &str, to: &str) {
    let mut cp = Command::new("cp");
    cp.arg("-aT").args([world.path(from), world.path(to)]);
    assert!(cp.status().unwrap().success());
}

/// As a backup program does.
fn put_back(world: &World, folder: &str) {
    fs::remove_dir_all(world.path(folder)).unwrap();
    copy(world, &format!("{folder}.old"), folder);
}

/// As a disk's snapshot does: each file is the same file, with its old bytes.
fn roll_back(world: &World) {
    FOLDERS
        .into_iter()
        .for_each(|it| copy(world, &format!("{it}.old"), it));
}

/// Copies are taken. She then sets a proxy, through which no relay answers, and cuts off a phone.
fn changed_unheard() -> World {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    [world.enrol("first", "ana"), agent]
        .into_iter()
        .for_each(kill);
    FOLDERS
        .into_iter()
        .for_each(|it| copy(&world, it, &format!("{it}.old")));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let (agent, _) = world.start("first", &["--proxy", &address]);
    world.run("org --dir first cut-off ana", &[]);
    kill(agent);
    world
}

/// Whether the agent needs a review, and whether it has dialled a relay.
fn after_start(world: &World) -> (bool, bool) {
    let (agent, client) = world.start("first", &[]);
    world.run("org --dir first add someone", &[]);
    if !status(&client).needs_review {
        healthy(&client);
    }
    // An agent dials at its first tick.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let status = status(&client);
    kill(agent);
    (status.needs_review, status.traffic.relays > 0)
}

#[test]
fn a_folder_that_is_put_back_needs_a_review_and_dials_nobody() {
    let world = changed_unheard();
    put_back(&world, "first");
    assert_eq!(after_start(&world), (true, false));
    assert_eq!(after_start(&world), (true, false));

    // With the whole home folder, and then on another computer.
    FOLDERS.into_iter().for_each(|it| put_back(&world, it));
    assert_eq!(after_start(&world), (true, false));
    put_back(&world, "first");
    fs::remove_dir_all(world.path("state")).unwrap();
    assert_eq!(after_start(&world), (true, false));
}

#[test]
fn a_copy_that_lacks_only_the_proxy_dials_nobody() {
    let world = World::new();
    assert_eq!(after_start(&world), (false, true));
    copy(&world, "first", "first.old");
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    kill(world.start("first", &["--proxy", &address]).0);
    put_back(&world, "first");
    assert_eq!(after_start(&world), (true, false));
}

#[test]
fn a_copy_that_lacks_nothing_needs_no_review() {
    let world = World::new();
    assert_eq!(after_start(&world), (false, true));
    copy(&world, "first", "first.old");
    put_back(&world, "first");
    assert_eq!(after_start(&world), (false, true));
}

#[test]
fn a_whole_disk_that_is_rolled_back_heeds_a_proxy_that_is_given_again() {
    let world = changed_unheard();
    roll_back(&world);
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    let (agent, client) = world.start("first", &["--proxy", &address]);
    proxy.accept().unwrap();
    assert_eq!(status(&client).traffic.relays_linked, 0);
    kill(agent);
}

#[test]
#[should_panic(expected = "open bug: disk-snapshot")]
fn a_whole_disk_that_is_rolled_back_unheard_keeps_a_cut_off_or_asks() {
    let world = changed_unheard();
    roll_back(&world);
    let (needs_review, _) = after_start(&world);
    let (agent, client) = world.start("first", &[]);
    let enrolled = status(&client).enrolled;
    kill(agent);
    assert!(needs_review || enrolled == 0, "open bug: disk-snapshot");
}

#[test]
fn an_old_store_that_is_written_over_the_new_needs_a_review_though_the_witness_is_gone() {
    let world = changed_unheard();
    roll_back(&world);
    fs::remove_dir_all(world.path("state")).unwrap();
    assert_eq!(after_start(&world), (true, false));
}
