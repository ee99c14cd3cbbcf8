//! A surge that never lets up, and one fault after another.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use lantern_protocol::Shard;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::load::under_load;
use super::scripts::{Aim, Fault};
use crate::check::Options;
use crate::check::testbed::{
    Action, GROUPS, MARKER, Organizer, POLL, Shape, TIMEOUT, Testbed, group,
};
use crate::shim::{Control, Loss};
use crate::time::{now_ms, sleep_until_ms, wait_for};
use lantern_judge::Rule;
use lantern_judge::record::{Node, Outcome, Record};

pub const RULES: &[Rule] = &[
    Rule::Shown,
    Rule::Once,
    Rule::Timely,
    Rule::Kept,
    Rule::Agreed,
    Rule::Authentic,
    Rule::Unbroken,
    Rule::Whole,
    Rule::Genuine,
    Rule::Asked,
    Rule::PageSizes,
    Rule::Settled,
    Rule::Running,
    Rule::Clean,
    Rule::Random,
];

/// Enough waiting in each outbox to fill its lanes in every round.
const BACKLOG: usize = 150;
/// About how long the audience keys take before the first fault.
const KEYS_S: u64 = 15;

/// Faults that strike together.
pub type Episode = Vec<&'static Fault>;

pub fn shape(options: &Options) -> Shape {
    let (relays, round_ms) = (options.relays, 2_000);
    let peak = 600 * u32::from(relays);
    Shape {
        relays,
        round_ms,
        peak,
        organizers: 3,
        members: 300,
        extra_members: 0,
        phones: 8,
    }
}

/// Two faults drawn at random, of which at most one destroys data.
pub fn mixed(faults: &[&'static Fault], rng: &mut ChaCha8Rng) -> Episode {
    let harmless: Vec<&Fault> = faults
        .iter()
        .copied()
        .filter(|fault| !fault.destroys)
        .collect();
    faults
        .choose(rng)
        .copied()
        .into_iter()
        .chain(harmless.choose(rng).copied())
        .collect()
}

pub fn run(options: &Options, folder: &Path, episodes: &[Episode]) -> Result<Record> {
    let shape = shape(options);
    let mut testbed = Testbed::found(options, folder, shape)?;
    let names: String = episodes.iter().flatten().map(|fault| fault.name).collect();
    let mut rng = ChaCha8Rng::from_seed(lantern_judge::sha256(
        format!("{} {names}", options.seed).as_bytes(),
    ));
    // Pair secrets change at midnight.
    testbed.bring_midnight(KEYS_S + rng.random_range(10..=10 + 10 * episodes.len() as u64))?;
    testbed.start_all()?;
    if options.subscribes() {
        testbed.subscribe()?;
    }
    testbed.wait_for_keys(0..shape.organizers)?;
    let organizers = under_load(
        &mut testbed,
        || surge(shape),
        |testbed| {
            thread::sleep(Duration::from_secs(4));
            for episode in episodes {
                let name = episode
                    .iter()
                    .map(|fault| fault.name)
                    .collect::<Vec<_>>()
                    .join("+");
                tracing::info!(
                    "{}: {name}",
                    folder.file_name().unwrap_or_default().display()
                );
                testbed.note(&name)?;
                play(testbed, episode, &mut rng)?;
                if let Err(error) = testbed.wait_until_current() {
                    testbed
                        .record
                        .failures
                        .push(format!("no recovery from {name} {error:#}"));
                    break;
                }
            }
            Ok(())
        },
    )?;
    ensure!(
        organizers.iter().any(|one| one.used_cohorts),
        "no alert went by an audience key"
    );
    testbed.seize_relays()?;
    testbed.stop()
}

/// The control: every disk lies about its syncs and then loses power, and a relay logs a text.
pub fn lying_disks(options: &Options, folder: &Path) -> Result<Record> {
    let shape = Shape {
        relays: 6,
        phones: 2,
        ..shape(options)
    };
    let mut testbed = Testbed::found(options, folder, shape)?;
    testbed.start_all()?;
    let [is_lying, is_saved] = &[(); 2].map(|()| AtomicBool::new(false));
    // An agent sends again what it had accepted before the lies, and a live phone keeps what it has shown.
    // So only an alert that is accepted and saved meanwhile, for a member without a phone, is sure to be lost.
    let habit = || {
        let (mut surge, mut doomed) = (surge(shape), None);
        move |organizer: &mut Organizer| {
            surge(organizer);
            if doomed.is_none() && is_lying.load(Relaxed) {
                doomed = Some(organizer.sends.len());
                organizer.write([shape.phones], 100);
            }
            let outcome = doomed.map(|it| organizer.sends[it].recipients[0].outcome);
            is_saved.fetch_or(matches!(outcome, Some(Outcome::Saved(_))), Relaxed);
        }
    };
    under_load(&mut testbed, habit, |testbed| {
        let nodes = [testbed.nodes(Node::Relay), testbed.nodes(Node::Agent)].concat();
        thread::sleep(Duration::from_secs(4));
        testbed.apply(&Action::Set(nodes.clone(), Control::IgnoreSync, 1))?;
        is_lying.store(true, Relaxed);
        thread::sleep(Duration::from_secs(12));
        wait_for(TIMEOUT, || {
            ensure!(
                is_saved.load(Relaxed),
                "nothing was saved on the lying disks"
            );
            Ok(())
        })?;
        testbed.apply(&Action::LosePower(nodes.clone(), Loss::Clean))?;
        testbed.apply(&Action::Set(nodes.clone(), Control::IgnoreSync, 0))?;
        testbed.apply(&Action::Start(nodes))?;
        thread::sleep(Duration::from_secs(20));
        Ok(())
    })?;
    std::fs::write(testbed.disk(Node::Relay(0)).join("debug.txt"), MARKER)?;
    testbed.seize_relays()?;
    testbed.stop()
}

/// Keeps the outbox busy with alerts to many: plain and merged, to standing groups and to lists
/// made on the spot. It also sends one to a live phone every second or so, and now and then moves
/// someone to another group.
pub fn surge(shape: Shape) -> impl FnMut(&mut Organizer) {
    move |organizer| {
        // Lone alerts can keep her backlog full, and then few others are drawn.
        if organizer.sends.is_empty() {
            organizer.write(group(0, shape), 280);
        }
        if organizer.backlog() < BACKLOG {
            let mut members: BTreeSet<usize> = (0..shape.phones).collect();
            members.extend((0..40).map(|_| organizer.rng.random_range(0..shape.members)));
            // Only a list with many members in one bucket has its records in several columns.
            if organizer.rng.random_ratio(1, 3) {
                let phone = organizer.rng.random_range(0..shape.phones);
                members.extend(organizer.bucket_of(phone));
            }
            let text_bytes = *[60, 280, 280, 280, 1_500]
                .choose(&mut organizer.rng)
                .unwrap_or(&280);
            // Odd groups have no live phones.
            let number = 2 * organizer.rng.random_range(0..GROUPS.div_ceil(2));
            match organizer.rng.random_range(0..6) {
                0 => organizer.write_merged(members, text_bytes),
                1 => organizer.write_merged(group(number, shape), text_bytes),
                2 | 3 => organizer.write(group(number, shape), text_bytes),
                _ => organizer.write(members, text_bytes),
            }
        }
        if organizer.rng.random_ratio(1, 100) {
            let member = organizer.rng.random_range(0..shape.members);
            // Her agent may be down.
            let _ = (organizer.agent).regroup(member, organizer.rng.random_range(0..GROUPS));
        }
        if organizer.backlog() < 2 * BACKLOG && organizer.rng.random_ratio(1, 6) {
            let member = organizer.rng.random_range(0..shape.phones);
            organizer.write([member], 100);
        }
    }
}

/// Aims at the shard of a live phone, and starts as the agents offer to it.
fn play(testbed: &mut Testbed, episode: &Episode, rng: &mut ChaCha8Rng) -> Result<()> {
    let phones = testbed.nodes(Node::Phone);
    let bucket = testbed.members.buckets[rng.random_range(0..phones.len())];
    let shard = Shard(bucket as u16);
    let mut replicas = testbed.record.replicas[bucket].clone();
    replicas.sort_by_cached_key(|&relay| !leads(testbed, relay, shard));
    let directories = testbed.history.get();
    let directory = directories.latest();
    let round = directory.next_round(shard, now_ms() + testbed.ahead_ms());
    let start_ms = directory.offer_time_ms(shard, round) - testbed.ahead_ms();
    let mut aim = Aim {
        round_ms: directory.settings.round_ms.into(),
        relays: testbed.nodes(Node::Relay),
        agents: testbed.nodes(Node::Agent),
        rng: ChaCha8Rng::from_rng(rng),
        replicas,
        phones,
    };
    let mut script: Vec<_> = episode
        .iter()
        .flat_map(|fault| (fault.script)(&mut aim))
        .collect();
    script.sort_by_key(|(at_ms, _)| *at_ms);
    for (at_ms, action) in script {
        while now_ms() + 2 * POLL.as_millis() as u64 <= start_ms + at_ms {
            testbed.agree_to_paces()?;
            thread::sleep(POLL);
        }
        sleep_until_ms(start_ms + at_ms);
        testbed.revive()?;
        testbed.apply(&action)?;
    }
    Ok(())
}

fn leads(testbed: &Testbed, relay: usize, shard: Shard) -> bool {
    let status = testbed.admin(relay, "/status").unwrap_or_default();
    let status: serde_json::Value = serde_json::from_str(&status).unwrap_or_default();
    let mut shards = status["shards"].as_array().into_iter().flatten();
    let id = testbed.history.relay_on(relay).id.0;
    shards.any(|held| held["shard"] == shard.0 && held["leader"] == id)
}
