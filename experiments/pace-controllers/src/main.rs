//! Prints a quiet day's megabytes and each workload's p99 wait in seconds, at ε = 1.
//!
//! With no argument: the product, and one change to it in each row. With `search`: for each rule,
//! the tuning with the shortest worst middle-sized load under each of three limits on data.

mod controller;
mod load;
mod model;

use lantern_protocol::{Budget, Directory, Identity, Settings};
use rayon::prelude::*;

use controller::{Rule, Tuning};
use load::Load;
use model::Design;

const RUNS: u64 = 64;

struct Row {
    quiet_mb: f64,
    p99_s: Vec<u64>,
    worst_middle_s: u64,
}

fn main() {
    let loads = load::all();
    let shipped = shipped();
    let settings = &shipped.directory.settings;
    println!(
        "{} columns of {} bytes at full pace",
        settings.pace, settings.column_bytes
    );
    println!(
        "design | quiet MB | worst middle | {}",
        Vec::from_iter(loads.iter().map(|load| load.name)).join(" | ")
    );
    let rows = match std::env::args().nth(1).as_deref() {
        Some("search") => search(&shipped, &loads),
        _ => variants(&shipped)
            .into_par_iter()
            .map(|(name, design)| (name.into(), measure(&design, &loads)))
            .collect(),
    };
    for (name, row) in rows {
        let waits = Vec::from_iter(row.p99_s.iter().map(u64::to_string)).join(" | ");
        println!(
            "{name} | {:.1} | {} | {waits}",
            row.quiet_mb, row.worst_middle_s
        );
    }
}

fn shipped() -> Design {
    let settings = Settings {
        budget: Some(Budget::new(1000)),
        selection: Some(lantern_protocol::Selection::Committee),
        ..Settings::sized_for(48, 600_000)
    };
    let federation = Identity::generate(&mut rand::rng());
    Design {
        directory: Directory::first(String::new(), &federation, settings, Vec::new(), Vec::new()),
        tuning: Tuning {
            rule: Rule::Shipped,
            threshold: 2.0,
            discount: 0.0,
            columns_per_unit: 2.0,
            drain_periods: 2.0,
        },
        noise: 1.0,
        kept_divisor: 2,
        allowance_per_alert: false,
        alarm: false,
    }
}

fn variants(shipped: &Design) -> Vec<(&'static str, Design)> {
    let with = |change: fn(&mut Design)| {
        let mut design = shipped.clone();
        design.tuning.rule = Rule::Queue;
        change(&mut design);
        design
    };
    fn budget(design: &mut Design) -> &mut Budget {
        design
            .directory
            .settings
            .budget
            .as_mut()
            .expect("the model has a budget")
    }
    vec![
        ("shipped", shipped.clone()),
        ("always full", with(|d| d.tuning.discount = -1000.0)),
        ("always the floor", with(|d| d.tuning.discount = 1e6)),
        (
            "a page in every round",
            with(|d| budget(d).floor_rounds = 1),
        ),
        ("a sum every 4 rounds", with(|d| budget(d).sum_rounds = 4)),
        ("a sum every 16 rounds", with(|d| budget(d).sum_rounds = 16)),
        ("a second, fast sum", with(|d| d.alarm = true)),
        (
            "one column for a unit",
            with(|d| d.tuning.columns_per_unit = 1.0),
        ),
        ("nothing kept back", with(|d| d.kept_divisor = u64::MAX)),
        ("a quarter kept back", with(|d| d.kept_divisor = 4)),
        (
            "allowance for each alert",
            with(|d| d.allowance_per_alert = true),
        ),
        ("1.1 exposures (blurred cap)", with(|d| d.noise = 0.55)),
        ("4 exposures (one retry)", with(|d| d.noise = 2.0)),
    ]
}

fn search(shipped: &Design, loads: &[Load]) -> Vec<(String, Row)> {
    let mut best = Vec::new();
    for rule in [
        Rule::Queue,
        Rule::Cusum,
        Rule::Threshold,
        Rule::AllOrNothing,
    ] {
        let mut designs = Vec::new();
        for threshold in [0.0, 1.0, 2.0, 3.0, 4.0, 6.0, 9.0] {
            for discount in [0.0, 0.25, 0.5, 1.0] {
                for drain_periods in [1.0, 2.0, 4.0] {
                    let tuning = Tuning {
                        rule,
                        threshold,
                        discount,
                        drain_periods,
                        ..shipped.tuning
                    };
                    designs.push(Design {
                        tuning,
                        ..shipped.clone()
                    });
                }
            }
        }
        let rows: Vec<Row> = designs
            .par_iter()
            .map(|design| measure(design, loads))
            .collect();
        for limit_mb in [20.0, 25.0, 30.0] {
            let cheap = designs
                .iter()
                .zip(&rows)
                .filter(|(_, row)| row.quiet_mb <= limit_mb);
            let shortest = cheap.min_by_key(|(_, row)| row.worst_middle_s);
            best.extend(
                shortest
                    .map(|(design, _)| (format!("{:?}", design.tuning), measure(design, loads))),
            );
        }
    }
    best
}

fn measure(design: &Design, loads: &[Load]) -> Row {
    let p99 = |load| {
        let mut waits =
            Vec::from_iter((0..RUNS).flat_map(|seed| model::waits_ms(design, load, seed)));
        let rank = waits.len() * 99 / 100;
        *waits.select_nth_unstable(rank).1 / 1000
    };
    let p99_s: Vec<u64> = loads.iter().map(p99).collect();
    let middle = loads.iter().zip(&p99_s).filter(|(load, _)| load.middle);
    Row {
        quiet_mb: model::quiet_day_mb(design),
        worst_middle_s: middle.map(|(_, s)| *s).max().unwrap_or(0),
        p99_s,
    }
}
