//! A shard forks on real processes, and `fed repair` brings everyone back to one log.

use std::collections::BTreeSet;

use lantern_protocol::clock::now_ms;
use lantern_protocol::{Identity, RelayId, Repair, Shard};

use super::world::World;

fn start(world: &mut World, relays: &[RelayId]) {
    for relay in relays {
        let line = format!("relay --dir r{relay} run --runtime-dir r{relay}/memory");
        world.start(&format!("r{relay}"), &line);
    }
}

fn kill(world: &mut World, relays: &[RelayId]) {
    (relays.iter()).for_each(|relay| world.kill(&format!("r{relay}")));
}

/// Copies in place and leaves the anchor alone, so that the relay cannot tell.
fn copy_log(world: &World, from: &str, to: &str) {
    for name in ["data/shard-0/log", "data/shard-0/0.pages", "memory/shard-0"] {
        let to = world.path(to).join(name);
        std::fs::create_dir_all(to.parent().unwrap()).unwrap();
        std::fs::copy(world.path(from).join(name), to).unwrap();
    }
}

/// As a repair of a fork would, or one that release 0.3.0 signed.
#[test]
fn a_bare_majority_goes_on_through_a_repair() {
    let mut world = World::founded_earlier(5, 5, "--buckets 1");
    world.deliver("ana", "before");
    kill(&mut world, &[RelayId(3), RelayId(4)]);
    let last = world.pages(RelayId(0)).pop().unwrap();
    let (newest, header) = (world.newest(), last.page.header);
    let mut next = newest.successor(newest.settings.round_at(now_ms() + 2000));
    next.repairs = vec![Repair {
        shard: Shard(0),
        page: header.number.next(),
        last_round: Some(header.round),
        heads: vec![last.verify(&newest).unwrap()],
    }];
    next.voids_pages = vec![Shard(0)];
    let key = Identity::load(&world.path("federation/federation.key")).unwrap();
    world.store().save(&next.sign(&key).unwrap()).unwrap();
    world.ok("fed publish");
    world.wait_for_page_after(1);
    world.deliver("ana", "after");

    start(&mut world, &[RelayId(3), RelayId(4)]);
    world.wait_until_clean();
    world.deliver("ana", "whole");
    assert_eq!(world.inbox(), ["before", "after", "whole"]);
}

/// The liar serves one pair, forgets it, and serves the other. The witness restarts in between.
#[test]
fn after_a_fork_the_liar_is_named_and_the_alerts_of_both_branches_are_shown_once() {
    let mut world = World::founded_with(6, "--buckets 1");
    let newest = world.newest();
    let [liar, a, b, c, d, outsider] = newest.shards[0][..] else {
        unreachable!()
    };
    // One liar can fork five replicas, which earlier releases gave six relays.
    let mut next = newest.successor(newest.settings.round_at(now_ms() + 2000));
    (next.settings.replicas, next.shards) = (5, vec![vec![liar, a, b, c, d]]);
    let key = Identity::load(&world.path("federation/federation.key")).unwrap();
    world.store().save(&next.sign(&key).unwrap()).unwrap();
    world.ok("fed publish");
    world.wait_for_page_after(1);
    world.wait_for("the sixth to leave", || {
        !world.path(&format!("r{outsider}/data/shard-0")).exists()
    });
    let recovering = fork_and_repair(&mut world, &[liar], [a, b, c, d], &[outsider]);
    let repaired = world.newest();
    assert!(repaired.relay(liar).unwrap().retiring);
    // A newcomer has no log, so its place waits for a rebalance unless three others are sound.
    if recovering >= 2 && repaired.shards[0] == [liar, a, b, c, d] {
        // It stops before it would make four of the five, since it must ask.
        world.start("rebalance", "fed rebalance --in 1");
        world.wait_for("the step", || {
            world.newest().shards[0] != repaired.shards[0]
        });
        assert_eq!(world.newest().shards[0], [a, b, c, d, outsider]);
    } else {
        assert_eq!(repaired.shards[0], [outsider, a, b, c, d]);
    }
}

/// One liar cannot fork six, so here two forget together.
#[test]
fn after_a_fork_of_six_both_liars_are_named_and_the_alerts_of_both_branches_are_shown_once() {
    let mut world = World::founded_with(8, "--buckets 1");
    let held = world.newest().shards[0].clone();
    let outsiders = Vec::from_iter((0..8).map(RelayId).filter(|it| !held.contains(it)));
    let (liars, honest) = held.split_last_chunk().unwrap();
    fork_and_repair(&mut world, liars, *honest, &outsiders);
    let repaired = world.newest();
    assert!(liars.iter().all(|it| repaired.relay(*it).unwrap().retiring));
    // Their places may wait for a rebalance, so the four may be a bare majority.
    assert!(repaired.shards[0].ends_with(honest));
}

/// Returns how many honest replicas were recovering during the repair, after they had dropped unlocked entries.
fn fork_and_repair(
    world: &mut World,
    liars: &[RelayId],
    [a, b, c, d]: [RelayId; 4],
    outsiders: &[RelayId],
) -> usize {
    let with = |honest: &[RelayId]| [liars, honest, outsiders].concat();
    let (all, version) = (with(&[a, b, c, d]), world.newest().version);
    assert!(
        world
            .ok("fed repair 0")
            .contains("nothing was signed. That shard has not stopped")
    );
    assert_eq!(world.newest().version, version);
    kill(world, &all);
    start(world, &all);
    world.wait_until_clean();
    world.deliver("ana", "before");

    kill(world, &all);
    for liar in liars {
        copy_log(world, &format!("r{liar}"), &format!("forgotten{liar}"));
    }
    start(world, &with(&[a, b]));
    world.deliver("ana", "one");
    world.kill("phone");
    world.ok("org --dir ana send --to m1 --wait unread");
    let end = world.pages(a).len();
    world.wait_for("both to hold it", || world.pages(b).len() >= end);
    kill(world, &with(&[a, b]));

    for liar in liars {
        copy_log(world, &format!("forgotten{liar}"), &format!("r{liar}"));
    }
    start(world, &with(&[c, d]));
    world.wait_for("a longer branch", || world.pages(c).len() > end + 2);
    world.ok("org --dir ana send --to m1 --wait other");
    world.start("phone", "member --dir phone run");
    start(world, &[a, b]);
    // Either of them is enough for a dispute, while the other is still starting.
    world.wait_for("the first branch", || {
        [a, b].iter().all(|it| world.pages(*it).len() >= end)
    });
    world.wait_for("the dispute", || {
        String::from_utf8_lossy(&world.run("fed status").stdout).contains("fed repair")
    });
    let (one, other) = (world.pages(a), world.pages(c));
    let fork = one
        .iter()
        .zip(&other)
        .position(|(a, b)| a.page != b.page)
        .unwrap();

    world.refused("fed repair", "--yes");
    let log_of = |it| std::fs::read_to_string(world.path(&format!("r{it}.log"))).unwrap();
    let logs = || [a, b, c, d].map(log_of);
    let before = logs();
    let said = world.ok("fed repair --yes --in 2");
    let named = Vec::from_iter(
        BTreeSet::from_iter(liars)
            .into_iter()
            .map(RelayId::to_string),
    );
    let named = named.join(" ");
    assert!(
        said.contains(&format!("forked at page {fork}. Relay {named} signed both")),
        "{said}"
    );
    let was_recovering = |(before, after): &(String, String)| {
        after.rfind("taking back our last entries") > before.rfind("recovered")
    };
    let recovering = before
        .into_iter()
        .zip(logs())
        .filter(was_recovering)
        .count();
    kill(world, &[liars, &[c]].concat());
    start(world, &[c]);
    world.deliver("ana", "after");
    world.wait_for("every alert", || world.inbox().len() >= 5);
    let mut inbox = world.inbox();
    inbox.sort();
    assert_eq!(inbox, ["after", "before", "one", "other", "unread"]);

    // A replica that the majority did not need may still be on its old branch, however long.
    let has_repair = |relay| {
        let next = world.pages(relay).into_iter().nth(fork);
        next.is_some_and(|it| it.page.header.directory == version + 1)
    };
    world.wait_for("the repaired log", || has_repair(a));
    let log = world.pages(a);
    assert!(log[..fork].iter().zip(&one).all(|(a, b)| a.page == b.page));
    let replicas = world.newest().shards[0].clone().into_iter();
    for relay in replicas.filter(|it| !liars.contains(it)) {
        world.wait_for("one log", || {
            has_repair(relay) && world.pages(relay).len() >= log.len()
        });
        let held = world.pages(relay);
        assert!((held[..log.len()].iter().zip(&log)).all(|(a, b)| a.page == b.page));
    }
    assert!(world.ok("fed repair").contains("nothing was signed"));
    recovering
}
