//! The world where features meet: the product's agents, relays and phones, on one seeded clock and network.
//!
//! A seed plays a [life](life) of random [acts](acts) in a [town](town), and a [ledger](ledger) judges
//! what the phones show. `LANTERN_SEEDS=FIRST..END` chooses the seeds. A failure prints its story.

mod acts;
mod counter;
mod desk;
mod handset;
mod ledger;
mod life;
mod promptness;
mod system;
mod town;
mod wire;

use std::process::Command;

use life::{Counts, Life, Story};
use tempfile::TempDir;

const PASSED: &str = "passed with ";
/// Each fails on the agent of release 0.8.0, as journal/one-world.md records. Choose them anew when the acts change.
const SUITE: [u64; 6] = [0, 1, 39, 65, 247, 252];

/// On a new thread, whose clock and entropy it takes over.
#[test]
fn one_life() {
    let seed: u64 = std::env::var("LANTERN_LIFE").map_or(6, |it| it.parse().unwrap());
    let story = Story::default();
    // Made here, since on the life's thread its name would be the same in every process, and a clash draws
    // entropy. A real disk's syncs would take most of a life's time.
    let folder = TempDir::new_in("/dev/shm")
        .or_else(|_| TempDir::new())
        .unwrap();
    let (disks, told) = (folder.path().to_owned(), story.clone());
    match std::thread::spawn(move || Life::play(seed, &disks, told)).join() {
        Ok(outcome) => println!("{PASSED}{}", serde_json::to_string(&outcome).unwrap()),
        Err(panic) => {
            let said = panic.downcast_ref::<String>().map(String::as_str);
            let breach = said.or(panic.downcast_ref().copied()).unwrap_or("a panic");
            let (story, end) = (story.lock().join("\n"), seed + 1);
            panic!(
                "\n{story}\nseed {seed} fails: {breach}\nreplay with LANTERN_SEEDS={seed}..{end}"
            );
        }
    }
}

/// In a process of its own, so that no static that an earlier life has filled can change its course. Returns
/// its fingerprint too, or else its story.
fn play(seed: u64) -> Result<(Counts, u64), String> {
    let mut life = Command::new(std::env::current_exe().unwrap());
    life.args(["--exact", "one_life", "--nocapture"])
        .env("LANTERN_LIFE", seed.to_string());
    let output = life.env("RUST_BACKTRACE", "0").output().unwrap();
    let [said, story] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let outcome = said.lines().find_map(|it| it.split_once(PASSED));
    Ok(serde_json::from_str(outcome.ok_or(story)?.1).unwrap())
}

#[test]
fn each_member_gets_exactly_what_was_confirmed_for_her_once() {
    let seeds = std::env::var("LANTERN_SEEDS").map_or(SUITE.into(), |seeds| {
        let (first, end) = seeds.split_once("..").expect("LANTERN_SEEDS is FIRST..END");
        Vec::from_iter(first.parse().unwrap()..end.parse().unwrap())
    });
    let (mut totals, mut failed) = (Counts::new(), Vec::new());
    for seed in seeds {
        match play(seed) {
            Ok((counts, fingerprint)) => {
                println!("seed {seed} passes, with the fingerprint {fingerprint:016x}");
                (counts.into_iter()).for_each(|(kind, it)| *totals.entry(kind).or_default() += it);
            }
            Err(story) => {
                println!("{story}\n");
                failed.push(seed);
            }
        }
    }
    println!("{totals:?}");
    assert!(failed.is_empty(), "seeds {failed:?} fail");
    assert!(totals["owed"] > 0, "nothing was owed");
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(play(1).unwrap(), play(1).unwrap());
}
