//! What an agent does and says when her turns are far apart.

use std::time::Duration;

use lantern_agent::{Concern, Status};
use lantern_protocol::clock::now_ms;
use lantern_testbed::shim::Control;
use rand::distr::Alphanumeric;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::world::{ROUND_MS, Rota};
use crate::support::within;

fn offers(status: &Status) -> u64 {
    status.traffic.offer_sizes.values().sum()
}

#[test]
fn a_slow_disk_costs_no_turn() {
    let rota = Rota::new(23, true);
    rota.shim.set(Control::SyncDelayMs, 1500).unwrap();
    let before = offers(&rota.status());
    rota.wait("three more turns", |it| offers(it) >= before + 3);
}

#[test]
fn a_dead_shard_is_reported_long_before_her_next_turn_is_overdue() {
    let mut rota = Rota::new(299, false);
    (0..4).for_each(|relay| rota.cluster.kill(relay).unwrap());
    let is_stalled = || {
        let mut problems = rota.status().problems.into_iter();
        problems.find(|it| it.kind == Concern::StalledShards)
    };
    // A whole cycle is 150 s.
    assert!(within(Duration::from_secs(60), is_stalled).is_some());
}

#[test]
fn estimates_count_the_turns() {
    let mut rota = Rota::new(59, false);
    let cycle_ms = 60 * ROUND_MS;
    let preview = rota.json("send --to m --preview Soon");
    assert!(preview["estimated_ms"].as_u64().unwrap() >= cycle_ms);

    // With no relay left, it stays queued.
    (0..6).for_each(|relay| rota.cluster.kill(relay).unwrap());
    let sent_ms = now_ms();
    let sent = rota.json("send --to m Soon");
    let alert = rota.json(&format!("sent {}", sent["alert"].as_str().unwrap()));
    assert!(alert["expected_ms"].as_u64().unwrap() >= sent_ms + cycle_ms - ROUND_MS);
}

#[test]
fn a_phone_that_returns_between_the_pieces_of_an_alert_shows_it() {
    let rota = Rota::new(7, true);
    let letters = StdRng::seed_from_u64(1).sample_iter(Alphanumeric).take(500);
    let text = String::from_iter(letters.map(char::from));
    let before = offers(&rota.status());
    rota.json(&format!("send --to m {text}"));
    rota.wait("two turns", |it| offers(it) >= before + 2);
    rota.run("member run --once --dir m");
    rota.wait("the last piece", |it| it.queued == 0);
    let shows = || {
        rota.run("member run --once --dir m");
        rota.run("member inbox --dir m")
            .contains(&text)
            .then_some(())
    };
    assert!(within(Duration::from_secs(60), shows).is_some());
}

#[test]
fn an_alert_in_several_channels_is_shown_once_on_each_phone_across_a_crash() {
    let mut rota = Rota::light();
    let phones = ["a", "b", "c", "d"];
    for phone in phones {
        let invitation = rota.run(&format!("org --dir o0 invite {phone}"));
        let join = format!(
            "member join --by-hand --light-reads --dir {phone} --federation directories {invitation}"
        );
        rota.run(&format!("org --dir o0 accept {}", rota.run(&join)));
    }
    let letters = StdRng::seed_from_u64(1).sample_iter(Alphanumeric).take(900);
    let text = String::from_iter(letters.map(char::from));
    let before = offers(&rota.status());
    rota.json(&format!("send --all {text}"));
    rota.wait("two pages", |it| offers(it) >= before + 2);
    rota.crash_agent();
    rota.wait("the last piece", |it| it.queued == 0);
    for phone in phones {
        let shown = || {
            rota.run(&format!("member run --once --dir {phone}"));
            let inbox = rota.run(&format!("member inbox --dir {phone}"));
            Some(inbox.matches(&text).count()).filter(|it| *it > 0)
        };
        assert_eq!(within(Duration::from_secs(60), shown), Some(1));
    }
}

/// The status waits for the disk too, so the relays
/// are stopped before it is asked.
#[test]
fn a_disk_that_stalls_costs_no_offer() {
    let mut rota = Rota::new(0, false);
    let before = rota.status();
    rota.shim.set(Control::SyncDelayMs, 15_000).unwrap();
    let past_any_lease_ms = now_ms() + 13_000;
    std::thread::sleep(Duration::from_secs(40));
    (0..6).for_each(|relay| rota.cluster.kill(relay).unwrap());
    rota.shim.set(Control::SyncDelayMs, 0).unwrap();
    let after = rota.status();
    assert!(after.traffic.last_offer_ms > Some(past_any_lease_ms));
    // Every round is her turn. A crowded machine loses a few.
    let pages = |it: &Status| it.traffic.receipt_sizes.values().sum::<u64>();
    let (made, pages) = (
        offers(&after) - offers(&before),
        pages(&after) - pages(&before),
    );
    assert!(10 * made >= 8 * pages, "{made} offers for {pages} pages");
}
