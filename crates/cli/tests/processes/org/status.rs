//! The status names the true cause, and fails while there is one.

use lantern_agent::Concern;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::world::{World, healthy, problem, status, wait};
use crate::support::{assert_fails, create_agent, kill};

#[test]
fn an_outage_of_relays_is_blamed_on_them() {
    let mut world = World::new();
    let (agent, client) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    healthy(&client);
    world.run("org --dir first status", &[]);
    let bucket = lantern_phone::Phone::open(&world.path("ana"))
        .unwrap()
        .status()
        .bucket;
    let directory = &world.cluster.federation().directory;
    let shard = directory.settings.shard_of(bucket).unwrap();
    let replicas = directory.replicas(shard).to_vec();
    for relay in &replicas[..3] {
        world.cluster.kill(relay.0.into()).unwrap();
    }
    // Other shards that stall may be noticed a moment sooner.
    let names_hers = |text: &String| {
        let (shards, _) = text.split_once(", so").unwrap();
        shards.ends_with("any shard") || shards.contains(&shard.0.to_string())
    };
    let stalled = wait("her shard", || {
        Some(problem(&client, Concern::StalledShards).text).filter(names_hers)
    });
    assert!(stalled.contains("reaches 3 of 6 relays"), "{stalled}");
    assert_eq!(world.failure("org --dir first status", &[]).0, 1);
    let preview = world.run("org --dir first send --all --preview x", &[]);
    assert!(
        preview.contains("not all going out now, and 1 person must wait"),
        "{preview}"
    );
    for relay in &replicas[..3] {
        world.cluster.start(relay.0.into()).unwrap();
    }
    healthy(&client);
    [agent, phone].into_iter().for_each(kill);
}

#[test]
fn an_agent_that_hangs_fails_its_status() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    kill_process(Pid::from_child(&agent), Signal::STOP).unwrap();
    assert_fails(
        world.attempt("org --dir first status", &[]),
        "not answering",
    );
    kill(agent);
}

#[test]
fn two_copies_with_one_key_both_say_so() {
    let world = World::new();
    create_agent(&world.cluster, 0, &world.path("copy"));
    let copies = ["first", "copy"].map(|name| world.start(name, &[]));
    for (_, client) in &copies {
        problem(client, Concern::SecondCopy);
    }
    copies.into_iter().for_each(|(agent, _)| kill(agent));
}

/// A thousand people, and a ruined page in so many of the copies of one's row.
fn with_ruined_pages(copies: usize) -> World {
    let world = World::new();
    let (agent, client) = world.start("first", &[]);
    let people = Vec::from_iter((0..1000).map(|id| json!({"id": id.to_string()})));
    client.post::<Value>("people", &people).unwrap();
    kill(agent);
    let path = world.path("first/agent.db");
    let mut bytes = std::fs::read(&path).unwrap();
    // A leaf of SQLite's begins with 13, and ends with the end of a row.
    let leaves = || bytes.chunks(4096).filter(|page| page[0] == 13);
    // A person's cell has a short length, and then a place that begins with this byte.
    let has_only_people = |page: &[u8]| {
        let number = |at: usize| usize::from(u16::from_be_bytes([page[at], page[at + 1]]));
        (0..number(3)).all(|cell| page[number(8 + 2 * cell) + 1] == 0xc0)
    };
    let is_apart = |row: &&[u8]| {
        let mut holders = leaves().filter(|page| page.windows(16).any(|it| it == *row));
        holders.clone().count() == 2 && holders.all(has_only_people)
    };
    let rows = Vec::from_iter(leaves().map(|page| &page[4080..]).filter(is_apart));
    let row = rows[rows.len() * 3 / 4].to_vec();
    let pages = bytes.chunks_mut(4096);
    let holders = pages.filter(|page| page[0] == 13 && page.windows(16).any(|it| it == row));
    holders.take(copies).for_each(|page| page[..512].fill(0));
    std::fs::write(path, bytes).unwrap();
    world
}

#[test]
fn a_store_with_a_ruined_page_loses_nothing_and_says_so() {
    let world = with_ruined_pages(1);
    let (agent, client) = world.start("first", &[]);
    let status = status(&client);
    assert_eq!((status.people, status.needs_review), (1000, false));
    assert!(status.warnings[0].text.contains("nothing lost"));
    world.run("org --dir first backup first.backup", &[]);
    kill(agent);
}

#[test]
fn a_store_with_both_copies_of_a_page_ruined_goes_on_with_the_rest_and_says_so() {
    let world = with_ruined_pages(2);
    let (agent, client) = world.start("first", &[]);
    let status = status(&client);
    assert!((850..1000).contains(&status.people), "{status:?}");
    let lost = format!(
        "invited again: {} (someone added after",
        1000 - status.people
    );
    assert!(status.warnings[0].text.contains(&lost), "{status:?}");
    assert_fails(
        world.attempt("org --dir first backup first.backup", &[]),
        "repair",
    );
    world.run("org --dir first repair", &[]);
    world.run("org --dir first backup first.backup", &[]);
    kill(agent);
}

#[test]
fn an_agent_of_another_release_is_told_to_do_nothing() {
    let world = World::new();
    let (agent, _) = world.start("first", &[]);
    let phone = world.enrol("first", "ana");
    let path = world.path("first/endpoint.json");
    let announced = std::fs::read(&path).unwrap();
    let mut endpoint: Value = serde_json::from_slice(&announced).unwrap();
    for release in [json!("0.4.0"), json!("9.0.0")] {
        endpoint["release"] = release;
        std::fs::write(&path, endpoint.to_string()).unwrap();
        for command in [
            "send --all Twice",
            "remove ana",
            "backup first.backup",
            "status",
        ] {
            let output = world.attempt(&format!("org --dir first {command}"), &[]);
            assert_fails(output, "nothing was done: the running agent is release");
        }
    }
    std::fs::write(&path, announced).unwrap();
    world.run("org --dir first send --all --wait Once", &[]);
    world.shows("ana", &["Once"]);
    [agent, phone].into_iter().for_each(kill);
}
