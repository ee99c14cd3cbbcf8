//! The administrator's clock is wrong, or those of all relays are.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use lantern_link::tls;
use lantern_protocol::clock::now_ms;
use lantern_protocol::{CertifiedPage, DAY_MS, RelayId};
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

/// Restarts the relays and the agent, and then puts their clocks ahead. The result mends them.
fn put_ahead(world: &mut World, ahead_s: i64) -> impl Fn() + use<> {
    world.deliver("ana", "before");
    let shim = |n: u8| Shim::new(&world.path(&format!("shim{n}")), n, 0).unwrap();
    let shims = Vec::from_iter((0..4).map(shim));
    let relays = &["r0", "r1", "r2"][..world.newest().relays.len()];
    for (&name, shim) in relays.iter().chain(&["ana"]).zip(&shims) {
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
    let set = move |error_s| {
        (shims.iter()).for_each(|it| it.set(Control::ClockOffsetS, error_s).unwrap())
    };
    set(ahead_s);
    let soon = world
        .newest()
        .settings
        .round_at(now_ms() + ahead_s as u64 * 1000);
    world.wait_for("a page from the future", || {
        world.newest_page().is_some_and(|it| it.round > soon)
    });
    world.deliver("ana", "meanwhile");
    move || set(0)
}

/// Up to an hour, and at least two minutes, that end well before midnight.
fn seconds_ahead_within_the_day() -> i64 {
    let left_s = || (DAY_MS - now_ms() % DAY_MS) / 1000;
    if left_s() < 300 {
        std::thread::sleep(std::time::Duration::from_secs(left_s() + 1));
    }
    (left_s() as i64 - 180).min(3_600)
}

fn assert_nothing_is_lost(world: &World, earlier: &[CertifiedPage], texts: &[&str]) {
    let mut shown = world.inbox();
    shown.sort();
    assert_eq!(shown, texts);
    let kept = world.pages(RelayId(0));
    assert!(kept.len() > earlier.len());
    assert!(earlier.iter().zip(&kept).all(|(a, b)| a.page == b.page));
}

#[test]
fn a_shard_whose_clocks_were_all_ahead_goes_on_by_itself() {
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, seconds_ahead_within_the_day());
    let earlier = world.pages(RelayId(0));
    mend();
    world.deliver("ana", "after");
    assert_nothing_is_lost(&world, &earlier, &["after", "before", "meanwhile"]);
    world.wait_for("a phone that is current", || {
        world.run("member --dir phone status").status.success()
    });
}

/// Retiring a relay closes the versions that listed it, which must not reach the pages from the future.
fn a_phone_reads_across(ahead_s: i64, bring_back: impl Fn(&World)) {
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, ahead_s);
    world.kill("phone");
    world.ok("org --dir ana send --wait --to m1 away");
    world.kill("ana");
    let earlier = world.pages(RelayId(0));
    mend();
    bring_back(&world);
    let last = earlier.last().unwrap().page.header.round;
    world.wait_for("a page of the present", || {
        world.newest_page().is_some_and(|it| it.round < last)
    });
    world.wait_until_clean();
    world.kill("r2");
    for line in ["retire-relay 2 --in 2", "publish", "rebalance --in 1"] {
        world.ok(&format!("fed {line}"));
    }
    world.start("phone", "member --dir phone run");
    world.wait_for("the alert of the future", || world.inbox().len() == 3);
    world.start("ana", "org --dir ana run --listen 127.0.0.1:0");
    world.wait_for("the agent", || {
        world.run("org --dir ana status").status.success()
    });
    world.deliver("ana", "after");
    assert_nothing_is_lost(&world, &earlier, &["after", "away", "before", "meanwhile"]);
}

#[test]
fn a_phone_that_was_away_reads_the_pages_of_clocks_that_were_ahead() {
    a_phone_reads_across(seconds_ahead_within_the_day(), |_| {});
}

#[test]
fn it_does_although_only_a_replica_that_copied_them_is_left() {
    let mut world = World::founded_with(2, "--buckets 1");
    let mend = put_ahead(&mut world, seconds_ahead_within_the_day());
    world.kill("phone");
    world.ok("org --dir ana send --wait --to m1 away");
    mend();
    world.ok("org --dir ana send --wait --to m1 back");
    for old in 0..2 {
        let new = old + 2;
        world.init_relay_of(new, &format!("c{old}"));
        world.ok(&format!(
            "fed replace-relay {old} r{new}/request.json --in 2"
        ));
        world.publish("");
        world.hand_directories_to(new);
        world.start_relay(new);
        world.rebalance();
        world.kill(&format!("r{old}"));
    }
    world.rebalance();
    world.ok("member --dir phone update federation/directories");
    world.start("phone", "member --dir phone run");
    world.wait_for("the alerts", || world.inbox().len() == 4);
}

#[test]
fn a_repair_brings_back_a_shard_whose_clocks_were_days_ahead_and_voids_no_page() {
    a_phone_reads_across(3 * 86_400, |world| {
        world.wait_for("the advice", || {
            super::said(&world.run("fed status")).contains("from the future")
        });
        world.wait_for("the relay to say so too", || {
            let status = world.run("relay --dir r0 status");
            !status.status.success() && super::said(&status).contains("from the future")
        });
        assert!(
            world
                .ok("fed repair --yes --in 2")
                .contains("clocks were ahead")
        );
    });
}

fn stays_revoked(is_her_clock_ahead: bool) -> bool {
    const AHEAD_S: i64 = 3 * 86_400;
    let her_error_s = AHEAD_S * i64::from(is_her_clock_ahead);
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, AHEAD_S);
    let version = world.newest().version;
    for line in ["fed revoke 0 --in 2", "fed publish"] {
        with_clock(&world, her_error_s, line);
    }
    world.wait_for_page_after(version);
    mend();
    if her_error_s > 0 {
        world.wait_for("the advice", || {
            super::said(&world.run("fed status")).contains("from the future")
        });
        world.ok("fed repair --yes --in 2");
    }
    let directories = world.store().load().unwrap();
    directories.at_time(now_ms() + 10_000).organizers.is_empty()
}

#[test]
fn a_revocation_stands_when_clocks_that_were_ahead_are_mended() {
    assert!(stays_revoked(true));
}

#[test]
fn it_stands_without_a_repair_too() {
    assert!(stays_revoked(false));
}

/// It is signed and published by false clocks, which are mended before any page has named it.
#[test]
fn and_if_her_clock_was_as_far_ahead_as_theirs() {
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, 86_400);
    ["r1", "r2"].into_iter().for_each(|it| world.kill(it));
    // A little further, so that no delay can make hers seem slow.
    for line in ["fed revoke 0", "fed publish"] {
        with_clock(&world, 86_460, line);
    }
    mend();
    let directories = world.store().load().unwrap();
    let is_out = directories.at_time(now_ms() + 15_000).organizers.is_empty();
    assert!(is_out);
}

/// The relays' false time has passed a plan, and no page names the revocation.
fn revoke_beside_a_plan(is_named: bool) {
    let mut world = World::founded_with(3, "--buckets 1");
    let plan = |world: &World| {
        world.ok("fed --offline set --retention-days 9 --in 3600");
        world.run("fed publish");
    };
    let mend = put_ahead(&mut world, 86_400);
    let version = world.newest().version;
    if is_named {
        plan(&world);
        world.wait_for_page_after(version);
    }
    ["r1", "r2"].into_iter().for_each(|it| world.kill(it));
    if !is_named {
        plan(&world);
    }
    world.ok("fed revoke 0");
    world.run("fed publish");
    mend();
    if is_named {
        (1..3).for_each(|it| world.start_relay(it));
        world.wait_for("the advice", || {
            super::said(&world.run("fed status")).contains("from the future")
        });
        world.ok("fed repair --yes --in 2");
    }
    let directories = world.store().load().unwrap();
    let [soon, later] = [15_000, 3_700_000].map(|it| directories.at_time(now_ms() + it));
    assert!(soon.organizers.is_empty() && later.organizers.is_empty());
    assert_ne!(
        soon.settings.retention_rounds,
        later.settings.retention_rounds
    );
}

#[test]
fn a_revocation_does_not_wait_for_a_plan_that_only_false_clocks_had_passed() {
    revoke_beside_a_plan(false);
}

#[test]
fn nor_for_one_that_their_pages_had_named() {
    revoke_beside_a_plan(true);
}

#[test]
fn a_repair_keeps_a_revocation_that_false_clocks_had_almost_reached() {
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, 86_400);
    for line in ["fed revoke 0 --in 60", "fed publish"] {
        with_clock(&world, 86_460, line);
    }
    mend();
    world.wait_for("the advice", || {
        super::said(&world.run("fed status")).contains("from the future")
    });
    world.ok("fed repair --yes --in 2");
    let directories = world.store().load().unwrap();
    assert!(directories.at_time(now_ms() + 15_000).organizers.is_empty());
}

#[test]
fn a_repair_keeps_an_organizer_who_was_added_while_false_clocks_stopped_the_shard() {
    let mut world = World::founded_with(3, "--buckets 1");
    let mend = put_ahead(&mut world, 3 * 86_400);
    world.change("set --retention-days 30");
    mend();
    world.wait_for("the advice", || {
        super::said(&world.run("fed status")).contains("from the future")
    });
    world.ok("org --dir bo init --name Bo --roster 50");
    world.ok("fed add-organizer bo/request.json --yes --in 2");
    world.publish("--yes");
    world.ok("fed repair --yes --in 2");
    let listed = world.newest().organizers.len();
    assert_eq!(listed, 2);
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
