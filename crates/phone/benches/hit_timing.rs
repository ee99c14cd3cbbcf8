//! How much an alert shifts what a server can time of a phone.
//!
//! `cargo bench -p lantern-phone --bench hit_timing`

#[path = "../tests/timing/cache.rs"]
mod cache;
#[allow(dead_code, reason = "the simulation uses the rest")]
#[path = "../src/simulation/world.rs"]
mod world;

#[path = "../src/simulation/recorded.rs"]
mod recorded;

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use cache::{history, run_once};
use lantern_phone::Member;

/// Prints the medians, and the chance that a run with alerts is the slower of a pair.
fn compare(what: &str, runs: usize, seconds: impl Fn(bool) -> f64) {
    let (mut without, mut with): (Vec<_>, Vec<_>) =
        (0..runs).map(|_| (seconds(false), seconds(true))).unzip();
    let slower = |hit: &f64| without.iter().filter(|miss| hit > miss).count();
    let chance = with.iter().map(slower).sum::<usize>() as f64 / (runs * runs) as f64;
    let [without, with] = [&mut without, &mut with].map(|all| {
        all.sort_by(f64::total_cmp);
        all[runs / 2] * 1e3
    });
    println!("{what}: {without:.3} ms without, {with:.3} ms with, slower in {chance:.2} of pairs");
}

fn main() {
    for app_ms in [0, 20] {
        let show = |_: &mpsc::Receiver<()>| thread::sleep(Duration::from_millis(app_ms));
        compare(&format!("hang-up, app takes {app_ms} ms"), 100, |hit| {
            let times = run_once(&history(1, |_| hit), 1, show);
            (times[1] - times[0]).as_secs_f64()
        });
        compare(&format!("backlog, app takes {app_ms} ms"), 40, |hit| {
            let times = run_once(&history(600, |page| hit && page % 100 == 50), 1, show);
            (times[599] - times[0]).as_secs_f64()
        });
    }
}
