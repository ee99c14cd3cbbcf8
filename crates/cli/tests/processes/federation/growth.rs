//! A federation grows from 3 relays to 12 and shrinks to 6, while alerts flow and processes crash.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use lantern_protocol::NamingError;
use lantern_protocol::clock::now_ms;

use super::world::World;
use crate::support::{command, printed};

/// Runs `fed rebalance`, crashes it and a relay once it has signed a step, and runs it to its end.
fn rebalance_with_crashes(world: &mut World, relay: usize) {
    let version = world.newest().version;
    world.start("rebalance", "fed rebalance --in 1");
    world.wait_for_page_after(version);
    world.kill("rebalance");
    world.kill(&format!("r{relay}"));
    world.start_relay(relay);
    world.rebalance();
}

fn grow_and_shrink(world: &mut World) {
    (3..12).for_each(|relay| world.init_relay(relay));
    let requests: String = (3..12).map(|n| format!(" r{n}/request.json")).collect();
    world.change(&format!("add-relay{requests}"));
    for relay in 3..12 {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    rebalance_with_crashes(world, 3);
    let grown = world.newest();
    assert_eq!(grown.settings.replicas, 6);
    assert!(
        grown
            .relays
            .iter()
            .all(|it| grown.shards_held_by(it.id).count() > 0)
    );

    // All the founders leave, and one of them is dead already.
    world.kill("r0");
    world.change("retire-relay 0 1 2 3 4 5");
    rebalance_with_crashes(world, 6);
    (1..6).for_each(|relay| world.kill(&format!("r{relay}")));
}

#[test]
fn three_relays_become_twelve_and_then_six_others_with_nothing_lost() {
    let mut world = World::founded_with(3, "--buckets 3");
    world.deliver("ana", "first");
    world.kill("phone");
    world.copy("phone", "away");
    world.start("phone", "member --dir phone run");
    let first_pages = world.pages(world.newest().shards[0][0]);

    let (root, is_over) = (world.root.path().to_owned(), AtomicBool::new(false));
    let send = |number| {
        let line = format!("org --dir ana send --to m1 alert-{number}");
        printed(command(&root, &line).output().unwrap());
        std::thread::sleep(Duration::from_millis(500));
        format!("alert-{number}")
    };
    let mut sent: Vec<String> = std::thread::scope(|scope| {
        let numbers = (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
        let sender = scope.spawn(|| numbers.map(send).collect());
        let outcome =
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| grow_and_shrink(&mut world)));
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        sender.join().unwrap()
    });
    sent.push("first".into());
    sent.sort();

    let last = world.newest();
    assert_eq!((last.relays.len(), last.settings.replicas), (6, 6));
    for relay in &last.shards[0] {
        let copies = world.pages(*relay);
        assert!(copies.len() > first_pages.len());
        assert!(
            first_pages
                .iter()
                .zip(&copies)
                .all(|(a, b)| a.page == b.page)
        );
    }
    let (directories, now) = (
        world.store().load().unwrap(),
        last.settings.round_at(now_ms()),
    );
    assert_eq!(
        directories.named(1, now).err(),
        Some(NamingError::Closed(1))
    );

    let shows_all = |world: &World| {
        world.wait_for("every alert", || world.inbox().len() >= sent.len());
        let mut shown = world.inbox();
        shown.sort();
        assert_eq!(shown, sent);
    };
    shows_all(&world);

    // This copy of the phone has been away while every relay that it knew was replaced.
    world.kill("phone");
    fs::remove_dir_all(world.path("phone")).unwrap();
    fs::rename(world.path("away"), world.path("phone")).unwrap();
    world.ok("member --dir phone update federation/directories");
    world.start("phone", "member --dir phone run");
    shows_all(&world);
}

#[test]
fn one_replica_becomes_four_and_then_two_on_the_newcomers() {
    let mut world = World::founded_earlier(2, 1, "--buckets 1");
    world.deliver("ana", "one");
    (2..4).for_each(|relay| world.init_relay(relay));
    world.change("add-relay r2/request.json r3/request.json");
    for relay in 2..4 {
        world.hand_directories_to(relay);
        world.start_relay(relay);
    }
    world.rebalance();
    assert_eq!(world.newest().settings.replicas, 4);
    world.deliver("ana", "four");

    world.change("retire-relay 0 1");
    world.rebalance_with("--yes");
    assert_eq!(world.newest().settings.replicas, 2);
    (0..2).for_each(|relay| world.kill(&format!("r{relay}")));
    world.deliver("ana", "two");
    assert_eq!(
        world.pages(world.newest().shards[0][0])[0]
            .page
            .header
            .directory,
        1
    );
}
