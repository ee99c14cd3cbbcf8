//! The administrator's clock is wrong, or those of all relays are.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use lantern_link::tls;
use lantern_protocol::RelayId;
use lantern_protocol::clock::now_ms;
use lantern_testbed::shim::{Control, Shim};

use crate::federation_world::World;
use crate::support::{command, printed};

fn with_clock(world: &World, error_s: i64, line: &str) -> String {
    let shim = Shim::new(&world.path("shim"), 0, 0).unwrap();
    shim.set(Control::ClockOffsetS, error_s).unwrap();
    let mut command = command(&world.root, line);
    shim.preload(&mut command);
    printed(command.output().unwrap())
}

#[test]
fn retiring_a_dead_relay_by_a_slow_clock_closes_no_true_page() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    world.kill("r2");
    for line in ["retire-relay 2 --in 2", "publish", "rebalance --in 1"] {
        with_clock(&world, -15, &format!("fed {line}"));
    }
    let directories = world.store().load().unwrap();
    assert!(directories.latest().oldest_named.is_some());
    let pages = world.pages(directories.latest().shards[0][0]);
    assert!(!pages.is_empty() && directories.latest().relay(RelayId(2)).is_none());
    for header in pages.iter().map(|it| it.page.header) {
        directories.named(header.directory, header.round).unwrap();
    }
}

#[test]
fn a_fast_clock_delays_no_revocation_online_or_offline() {
    for offline in ["", "--offline"] {
        let world = World::founded_with(2, "--buckets 1");
        with_clock(&world, 18_000, &format!("fed {offline} revoke 0"));
        let newest = world.newest();
        assert!(newest.settings.round_start_ms(newest.activation) < now_ms() + 11_000);
        let published = with_clock(&world, 18_000, "fed publish");
        assert!(published.contains("Version 2 takes effect"), "{published}");
    }
}

#[test]
fn a_repair_brings_back_a_shard_whose_clocks_were_all_ahead_and_no_alert_is_lost() {
    let mut world = World::founded_with(3, "--buckets 1");
    world.deliver("ana", "before");
    let shim = |n: u8| Shim::new(&world.path(&format!("shim{n}")), n, 0).unwrap();
    let shims = Vec::from_iter((0..4).map(shim));
    for (name, shim) in ["r0", "r1", "r2", "ana"].into_iter().zip(&shims) {
        let line = match name {
            "ana" => "org --dir ana run --listen 127.0.0.1:0".into(),
            _ => format!("relay --dir {name} run"),
        };
        world.kill(name);
        world.start_with(name, &line, |it| shim.preload(it));
    }
    world.wait_for("the agent", || {
        world.run("org --dir ana status").status.success()
    });
    let set =
        |error_s| (shims.iter()).for_each(|it| it.set(Control::ClockOffsetS, error_s).unwrap());
    let true_pages = world.pages(RelayId(0));
    set(3_600);
    let soon = world.newest().settings.round_at(now_ms() + 600_000);
    world.wait_for("a page from the future", || {
        world.newest_page().is_some_and(|it| it.round > soon)
    });
    world.deliver("ana", "meanwhile");
    world.kill("phone");
    set(0);
    world.wait_for("the advice", || {
        super::said(&world.run("fed status")).contains("from the future")
    });
    assert!(
        world
            .ok("fed repair --yes --in 2")
            .contains("clocks were ahead")
    );
    world.start("phone", "member --dir phone run");
    world.deliver("ana", "after");
    let mut shown = world.inbox();
    shown.sort();
    assert_eq!(shown, ["after", "before", "meanwhile"]);
    let kept = world.pages(RelayId(0));
    assert!(kept.len() > true_pages.len());
    assert!(true_pages.iter().zip(&kept).all(|(a, b)| a.page == b.page));
}

#[test]
fn a_relays_date_goes_back_with_its_clock() {
    let mut world = World::founded_with(2, "--buckets 1");
    let shim = Shim::new(&world.path("shim"), 0, 0).unwrap();
    world.kill("r0");
    world.start_with("r0", "relay --dir r0 run", |it| shim.preload(it));
    let relay = world.newest().relays[0].clone();
    world.wait_until_clean();
    for hours in [24, 0] {
        shim.set(Control::ClockOffsetS, hours * 3600).unwrap();
        // Enough to come to one thread both times.
        for path in ["status", "buckets/0/digests?from=0"].repeat(50) {
            let config = tls::anonymous_client(relay.card.signing);
            let session = rustls::ClientConnection::new(config, tls::server_name()).unwrap();
            let socket = TcpStream::connect(&relay.public_address).unwrap();
            let mut stream = rustls::StreamOwned::new(session, socket);
            write!(stream, "GET /v1/{path} HTTP/1.1\r\n\r\n").unwrap();
            let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
            let date =
                lines.find_map(|it| jiff::fmt::rfc2822::parse(it.strip_prefix("date: ")?).ok());
            let ahead_ms = date.unwrap().timestamp().as_millisecond() - now_ms() as i64;
            assert_eq!((ahead_ms + 1_800_000) / 3_600_000, hours);
        }
    }
}
