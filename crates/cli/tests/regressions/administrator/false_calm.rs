//! Open bugs in which the administrator is told that all is well, or is given no way on.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, thread};

use lantern_testbed::shim::Shim;

use super::{said, wait_until_stopped};
use crate::federation_world::World;
use crate::support::{socks, within};

const A_WHILE: Duration = Duration::from_secs(20);

/// The address of a proxy that holds all that its clients send for so many milliseconds.
fn slow_proxy(delay_ms: Arc<AtomicU64>) -> String {
    let [outer, inner] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [address, onward] = [&outer, &inner].map(|it| it.local_addr().unwrap());
    thread::spawn(move || {
        for client in inner.incoming().flatten() {
            thread::spawn(|| socks::serve(client, |_| true));
        }
    });
    thread::spawn(move || {
        for mut client in outer.incoming().flatten() {
            let mut server = TcpStream::connect(onward).unwrap();
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut from, &mut to));
            let (delay_ms, (held, due)) = (delay_ms.clone(), mpsc::channel());
            thread::spawn(move || {
                let mut bytes = [0; 1 << 16];
                while let Ok(count @ 1..) = client.read(&mut bytes) {
                    let at =
                        Instant::now() + Duration::from_millis(delay_ms.load(Ordering::Relaxed));
                    _ = held.send((at, bytes[..count].to_vec()));
                }
            });
            thread::spawn(move || {
                due.into_iter().try_for_each(|(at, bytes)| {
                    thread::sleep(at.saturating_duration_since(Instant::now()));
                    server.write_all(&bytes)
                })
            });
        }
    });
    address.to_string()
}

#[test]
#[should_panic(expected = "open bug: late-offers-count-as-sending")]
fn an_organizer_whose_offers_are_all_late_does_not_count_as_up() {
    let (mut world, delay_ms) = (World::founded_with(2, "--buckets 1"), Arc::default());
    let proxy = slow_proxy(Arc::clone(&delay_ms));
    world.kill("ana");
    world.start(
        "ana",
        &format!("org --dir ana run --listen 127.0.0.1:0 --proxy {proxy}"),
    );
    world.wait_for("her offers", || {
        world.run("org --dir ana status").status.success()
    });
    delay_ms.store(1_500, Ordering::Relaxed);
    world.wait_for("her complaint", || {
        !world.run("org --dir ana status").status.success()
    });
    thread::sleep(Duration::from_secs(12));
    let is_calm = || world.run("fed status").status.success().then_some(());
    assert!(
        within(A_WHILE, is_calm).is_none(),
        "open bug: late-offers-count-as-sending"
    );
}

#[test]
#[should_panic(expected = "open bug: outvoted-version-silences-agents")]
fn an_agent_that_took_an_outvoted_version_goes_on_after_the_next_change() {
    let mut world = World::founded_with(4, "--buckets 1");
    world.copy("federation", "other");
    (1..4).for_each(|relay| world.kill(&format!("r{relay}")));
    world.ok("fed --dir other set --retention-days 11 --in 2 --yes");
    world.ok("fed --dir other publish --yes");
    world.wait_for("the agent to take it", || {
        let status = world.run("org --dir ana status --json").stdout;
        serde_json::from_slice::<serde_json::Value>(&status).is_ok_and(|it| it["directory"] == 2)
    });
    world.kill("r0");
    (1..4).for_each(|relay| world.start_relay(relay));
    world.wait_for("the other relays", || {
        world.run("fed status --relays").status.code() == Some(1)
    });
    world.change("set --retention-days 9 --yes");
    world.hand_directories_to(0);
    world.start_relay(0);
    world.change("set --retention-days 8 --yes");
    world.run("org --dir ana send --to m1 after");
    let has_come = within(A_WHILE, || world.inbox().pop()).is_some();
    assert!(has_come, "open bug: outvoted-version-silences-agents");
}

#[test]
#[should_panic(expected = "open bug: all-disks-lost-asks-no-repair")]
fn the_status_asks_for_a_repair_when_every_disk_is_empty() {
    let mut world = World::founded_with(2, "--buckets 1");
    for relay in ["r0", "r1"] {
        world.kill(relay);
        fs::remove_dir_all(world.path(relay).join("data")).unwrap();
    }
    (0..2).for_each(|relay| world.start_relay(relay));
    wait_until_stopped(&world);
    let advises = || {
        said(&world.run("fed status"))
            .contains("fed repair")
            .then_some(())
    };
    assert!(
        within(A_WHILE, advises).is_some(),
        "open bug: all-disks-lost-asks-no-repair"
    );
}

#[test]
#[should_panic(expected = "open bug: repair-hides-void-pages")]
fn phones_learn_that_a_repair_of_lost_disks_made_pages_void() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.kill("r2");
    world.deliver("ana", "lost");
    for name in ["ana", "r0", "r1"] {
        world.kill(name);
    }
    for relay in ["r0", "r1"] {
        fs::remove_dir_all(world.path(relay).join("data")).unwrap();
    }
    (0..3).for_each(|relay| world.start_relay(relay));
    world.wait_for("the advice", || {
        said(&world.run("fed status")).contains("empty or copied disks")
    });
    world.ok("fed repair --yes --in 2");
    let repair = world.newest();
    assert_eq!(repair.repairs.len(), 1);
    assert!(
        !repair.voids_pages.is_empty(),
        "open bug: repair-hides-void-pages"
    );
}

#[test]
#[should_panic(expected = "open bug: pair-cannot-keep-address")]
fn one_of_two_relays_is_replaced_at_its_own_address() {
    let mut world = World::founded_with(2, "--buckets 1");
    let old = world.newest().relays[0].clone();
    world.kill("r0");
    world.ok(&format!(
        "relay --dir r2 init --cooperative c0 --mesh-address {} --public-address {}",
        old.mesh_address, old.public_address
    ));
    let answer = said(&world.run("fed replace-relay 0 r2/request.json --yes"));
    assert!(
        !answer.contains("listed twice"),
        "open bug: pair-cannot-keep-address"
    );
}

/// The port of a proxy for [`Shim`]s, which lets them reach only these addresses.
fn firewall(open: Vec<String>) -> u16 {
    let listener = TcpListener::bind("0.0.0.0:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let pass = move |client: TcpStream| {
        let SocketAddr::V4(dialled) = client.local_addr().ok()? else {
            return None;
        };
        let wanted = format!("127.0.0.1:{}", dialled.ip().to_bits() as u16);
        let server = TcpStream::connect(open.iter().find(|it| **it == wanted)?).ok()?;
        let back = (server.try_clone().ok()?, client.try_clone().ok()?);
        for (mut from, mut to) in [(client, server), back] {
            to.set_nodelay(true).ok()?;
            thread::spawn(move || std::io::copy(&mut from, &mut to));
        }
        Some(())
    };
    thread::spawn(move || listener.incoming().flatten().filter_map(pass).count());
    port
}

#[test]
#[should_panic(expected = "open bug: status-misses-unreadable-shard")]
fn a_shard_whose_replicas_cannot_answer_a_question_together_is_not_well() {
    let mut world = World::founded_with(2, "--buckets 1 --pace-for light");
    let port = firewall(
        world
            .newest()
            .relays
            .iter()
            .map(|it| it.mesh_address.clone())
            .collect(),
    );
    for (node, name) in (1..).zip(["r0", "r1"]) {
        let shim = Shim::new(&world.path("shim"), node, port).unwrap();
        world.kill(name);
        world.start_with(name, &format!("relay --dir {name} run"), |it| {
            shim.preload(it)
        });
    }
    world.ok("org --dir ana send --to m1 saved --wait");
    thread::sleep(Duration::from_secs(12));
    let is_calm = || world.run("fed status").status.success().then_some(());
    assert!(
        within(A_WHILE, is_calm).is_none(),
        "open bug: status-misses-unreadable-shard"
    );
}
