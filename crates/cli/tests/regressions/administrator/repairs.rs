//! No repair, and no old disk, costs a saved page.

use std::fs;
use std::time::Duration;

use lantern_phone::Client;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{Bucket, Hash, Identity, PageNumber, RelayId, Repair, Shard};
use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

use super::{said, wait_until_stopped};
use crate::federation_world::World;

const PATIENCE: Duration = Duration::from_secs(30);

/// Two relays, an alert that is saved, and the one replica that releases up to 0.5.0 gave their shard.
fn lone() -> (World, RelayId) {
    let world = World::founded_earlier(2, 1, "--buckets 1");
    world.deliver("ana", "before");
    let replica = world.newest().shards[0][0];
    (world, replica)
}

#[test]
fn a_repair_is_refused_while_a_lone_replicas_successor_has_not_copied_the_log() {
    let (mut world, old) = lone();
    world.init_relay_of(2, &format!("c{old}"));
    world.ok(&format!("fed replace-relay {old} r2/request.json --in 2"));
    world.ok("fed publish");
    world.hand_directories_to(2);
    world.start("r2", "relay --dir r2 run --mesh-listen 127.0.0.1:0");
    wait_until_stopped(&world);
    world.wait_for("the newcomer", || {
        said(&world.run("relay --dir r2 status")).contains("shard 0")
    });
    let pages = world.pages(old);
    world.refused("fed repair 0 --yes", "have yet to copy");
    world.kill(&format!("r{old}"));
    world.refused("fed repair 0 --yes", "may hold later pages");
    assert_eq!(world.newest().version, 2);

    world.kill("r2");
    world.start_relay(2);
    world.start_relay(old.0.into());
    world.deliver("ana", "after");
    world.wait_for("the copy", || world.pages(RelayId(2)).len() > pages.len());
    let copied = world.pages(RelayId(2));
    assert!(pages.iter().zip(&copied).all(|(a, b)| a.page == b.page));
}

#[test]
fn neither_publish_nor_a_relay_lets_a_repair_void_pages_without_a_fork() {
    let world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    let newest = world.newest();
    let mut next = newest.successor(newest.settings.round_at(now_ms() + 2000));
    next.repairs = vec![Repair {
        shard: Shard(0),
        page: PageNumber(0),
        last_round: None,
        heads: vec![Hash::default()],
    }];
    let key = Identity::load(&world.path("federation/federation.key")).unwrap();
    let next = next.sign(&key).unwrap();
    world.store().save(&next).unwrap();
    world.refused("fed publish --yes", "could make saved pages void");
    for relay in &newest.relays {
        world.wait_for("a page", || !world.pages(relay.id).is_empty());
        let mut client = Client::new(relay, PATIENCE);
        assert!(client.post("/v1/directory", next.bytes()).is_err());
        assert_eq!(client.get("/v1/directory").unwrap(), newest.bytes());
    }
}

/// Stops the replica's relay, and keeps a copy of its disk while it goes on to save "saved".
fn save_after_a_snapshot(world: &mut World, replica: RelayId) {
    let name = format!("r{replica}");
    world.kill(&name);
    world.copy(&format!("{name}/data"), "snapshot");
    world.start_relay(replica.0.into());
    world.deliver("ana", "saved");
    let (other, end) = (RelayId(1 - replica.0), world.pages(replica).len());
    world.wait_for("the follower", || world.pages(other).len() >= end);
}

fn put_the_snapshot_back(world: &mut World, replica: RelayId) {
    let data = world.path(&format!("r{replica}/data"));
    fs::remove_dir_all(&data).unwrap();
    fs::rename(world.path("snapshot"), data).unwrap();
    world.start_relay(replica.0.into());
}

#[test]
fn a_lone_replica_with_an_old_disk_takes_its_pages_back_from_the_other_relay() {
    let (mut world, replica) = lone();
    save_after_a_snapshot(&mut world, replica);
    world.kill(&format!("r{replica}"));
    let pages = world.pages(RelayId(1 - replica.0));
    put_the_snapshot_back(&mut world, replica);
    world.wait_for("new pages", || world.pages(replica).len() > pages.len());
    let now = world.pages(replica);
    assert!(pages.iter().zip(&now).all(|(a, b)| a.page == b.page));
    world.deliver("ana", "after");
}

#[test]
fn with_the_pages_gone_from_both_it_waits_and_a_repair_says_what_is_lost() {
    let (mut world, replica) = lone();
    save_after_a_snapshot(&mut world, replica);
    let other = 1 - replica.0;
    let end = world.pages(replica).len();
    world.wait_for("more pages", || world.pages(RelayId(other)).len() > end + 2);
    world.kill(&format!("r{replica}"));
    world.kill(&format!("r{other}"));
    world.start_relay(other.into());
    put_the_snapshot_back(&mut world, replica);
    world.wait_for("the warning", || {
        said(&world.run("fed status")).contains("its disk is old")
    });
    world.refused("fed repair 0", "become void");
    let printed = world.ok("fed repair 0 --yes --in 2");
    assert!(printed.contains("have lost pages") && !printed.contains("makes 0 "));
    world.deliver("ana", "after");
    assert_eq!(world.inbox(), ["before", "saved", "after"]);
}

/// The replica forks as a liar would: even its bookmark goes back, so it asks nobody.
#[test]
fn a_fork_that_only_a_follower_saw_is_found_however_late() {
    let (mut world, replica) = lone();
    let name = format!("r{replica}");
    let run = format!("relay --dir {name} run --runtime-dir {name}/memory");
    let copy = |world: &World, from: &str, to: &str| {
        for file in ["data/shard-0/log", "data/shard-0/0.pages", "memory/shard-0"] {
            let to = world.path(to).join(file);
            fs::create_dir_all(to.parent().unwrap()).unwrap();
            fs::copy(world.path(from).join(file), to).unwrap();
        }
    };
    world.kill(&name);
    world.start(&name, &run);
    world.deliver("ana", "sound");
    world.kill(&name);
    copy(&world, &name, "forgotten");
    world.start(&name, &run);
    world.deliver("ana", "one");
    let end = world.pages(replica).len() + 2;
    world.wait_for("the follower", || {
        world.pages(RelayId(1 - replica.0)).len() >= end
    });
    world.kill(&name);
    world.kill("phone");
    copy(&world, "forgotten", &name);
    world.start(&name, &run);
    world.wait_for("a longer branch", || world.pages(replica).len() > end + 20);
    let printed = world.ok("fed repair 0 --yes --in 2");
    assert!(printed.contains("forked at page"), "{printed}");
    world.start("phone", "member --dir phone run");
    world.deliver("ana", "after");
    assert!(world.path(&format!("{name}/data/shard-0.void")).exists());
}

#[test]
#[should_panic(expected = "open bug: old-pages-without-files")]
fn old_pages_are_served_while_no_file_can_be_opened() {
    let (mut world, replica) = lone();
    let name = format!("r{replica}");
    world.wait_for("pages", || world.pages(replica).len() > 20);
    world.kill("phone");
    world.kill(&name);
    world.start_relay(replica.0.into());
    world.wait_until_clean();
    let mut client = Client::new(world.newest().relay(replica).unwrap(), PATIENCE);
    client.get("/v1/buckets/0/pages/1").unwrap();
    let limit = Rlimit {
        current: Some(3),
        ..getrlimit(Resource::Nofile)
    };
    prlimit(Some(world.pid(&name)), Resource::Nofile, limit).unwrap();
    client.head(Bucket(0)).unwrap();
    let page = client.get("/v1/buckets/0/pages/0");
    assert!(page.is_ok(), "open bug: old-pages-without-files");
}
