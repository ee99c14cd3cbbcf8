//! Two agents, alike, on a host that limits each one's whole process. One sends to 100,000 people, and the other
//! sends nothing. Neither the public pages nor their offers may tell them apart.
//!
//! Each test takes minutes, and needs a release build and three cores that run nothing else:
//!
//!     cargo test --release --features slow --test twins -- --ignored --test-threads 1 --nocapture

mod host;
#[allow(dead_code, reason = "the other programs use the rest")]
#[path = "../processes/support/mod.rs"]
mod support;
mod twin;

use std::thread::sleep;
use std::time::{Duration, Instant};

use lantern_agent::{Audience, Draft};
use lantern_cluster::{Cluster, Plan};
use lantern_phone::Client;
use lantern_protocol::{Bucket, CHANNEL_MEMBERS, CertifiedPage, PaceFor, Settings};

use host::{Host, Limit};
use twin::Twin;

const PEOPLE: usize = 100_000;
const BUCKETS: u16 = 16;
const CHANNELS: usize = PEOPLE.div_ceil(CHANNEL_MEMBERS as usize * BUCKETS as usize);
const PAGE: Duration = Duration::from_secs(4);
const TIMEOUT: Duration = Duration::from_secs(60);
const LONGEST_SURGE: Duration = Duration::from_secs(900);
const LONGEST_LONE_WAIT: Duration = Duration::from_secs(10);
/// What two silent twins may differ by: in the part of their columns that is absent, and in the time of the median
/// offer and of the slowest tenth.
const NOISE_ABSENT: f64 = 0.01;
const NOISE_MS: [u64; 2] = [3, 10];

/// The part of each twin's columns that the pages from these on mark absent.
fn absent(relay: &mut Client, firsts: &[u64]) -> [f64; 2] {
    let (mut marks, mut pages) = ([0; 2], 0);
    for (bucket, (first, end)) in firsts.iter().zip(next_pages(relay)).enumerate() {
        for number in *first..end {
            let page = relay.get(&format!("/v1/buckets/{bucket}/pages/{number}"));
            let places = CertifiedPage::decode(page.unwrap()).unwrap().page.places;
            let places = places.expect("pages are placed at the light pace");
            for column in (0..2 * CHANNELS).filter(|it| places.is_absent(*it)) {
                marks[column / CHANNELS] += 1;
            }
            pages += 1;
        }
    }
    marks.map(|it| f64::from(it) / (pages * CHANNELS) as f64)
}

fn next_pages(relay: &mut Client) -> Vec<u64> {
    Vec::from_iter((0..BUCKETS).map(|it| relay.head(Bucket(it)).unwrap().next))
}

fn plan() -> Plan {
    let mut settings = Settings::sized_for(6, 600_000);
    (settings.buckets, settings.shards, settings.pace) = (BUCKETS, BUCKETS, 2 * CHANNELS as u16);
    (settings.pace_for, settings.page_rounds) = (PaceFor::Light, Some(2));
    Plan {
        settings,
        relays: 6,
        lanes: vec![CHANNELS as u16; 2],
    }
}

fn assert_alike(limit: Limit) {
    let (folder, mut host) = (support::folder(), Host::new(limit));
    let mut cluster = Cluster::found(support::LANTERN, folder.path(), plan()).unwrap();
    let dirs = [0, 1].map(|it| twin::create(&cluster, it, folder.path()));
    host.start_relays(&mut cluster);
    let mut twins = dirs.map(|it| Twin::start(&mut host, &it));
    host.impose();
    sleep(6 * PAGE);
    let directory = &cluster.federation().directory;
    let relay = || Client::new(&directory.relays[0], TIMEOUT);
    let (firsts, began) = (next_pages(&mut relay()), Instant::now());
    let sizes = twins.each_ref().map(|it| it.status().traffic.offer_sizes);

    let surge = twins[0].send(Draft {
        to: Audience::Everyone,
        text: "The water is off in your building until six.".into(),
        ..Draft::default()
    });
    println!("accepted after {:.1?}", began.elapsed());
    let lone = twins[0].time_lone_alert();
    while !twins[0].has_saved(&surge) {
        assert!(began.elapsed() < LONGEST_SURGE, "the surge is stuck");
        twins.iter_mut().for_each(|it| it.note_offers(directory));
        sleep(PAGE / 2);
    }
    println!(
        "saved after {:.0?}, a lone alert after {lone:.1?}",
        began.elapsed()
    );

    let absent = absent(&mut relay(), &firsts);
    let times_ms = twins.each_ref().map(Twin::offer_times_ms);
    let later_sizes = twins.each_ref().map(|it| it.status().traffic.offer_sizes);
    println!("absent {absent:.3?}, times {times_ms:?} ms, sizes {later_sizes:?}");
    assert!((absent[0] - absent[1]).abs() <= NOISE_ABSENT);
    assert!((0..2).all(|it| times_ms[0][it].abs_diff(times_ms[1][it]) <= NOISE_MS[it]));
    assert!((sizes.iter().chain(&later_sizes)).all(|it| it.len() == 1));
    assert!(lone <= LONGEST_LONE_WAIT);
}

#[test]
#[ignore = "it needs cores of its own"]
fn a_surge_does_not_show_beside_busy_neighbours() {
    assert_alike(Limit::Neighbours(12));
}

#[test]
#[ignore = "it needs cores of its own"]
fn a_surge_does_not_show_under_a_quota() {
    assert_alike(Limit::Quota {
        cores: 0.05,
        memory_mib: None,
    });
}

#[test]
#[ignore = "it needs cores of its own"]
fn a_surge_does_not_show_in_a_container_with_little_memory() {
    assert_alike(Limit::Quota {
        cores: 0.1,
        memory_mib: Some(192),
    });
}
