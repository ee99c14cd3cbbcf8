//! The administrator's clock is wrong.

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
