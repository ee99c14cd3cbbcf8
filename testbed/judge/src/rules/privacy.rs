//! Promises 4 and 6: nothing that a relay sees or keeps depends on real traffic.

use std::collections::BTreeMap;

use super::classifier::classify;
use super::{Finding, Promise, Rule};
use crate::record::{Audit, Comparison, Lookalikes, Record, Seizure};

/// A result counts as a leak when luck would give it less often than this.
const FALSE_ALARM: f64 = 0.0005;
/// With fewer trials even a perfect lean of one feature among 1,000 could be luck.
const FEWEST_TRIALS: usize = 22;
/// A size is routine once it has occurred in this many trials.
const ROUTINE_TRIALS: usize = 16;
/// The chi-square of 256 uniform counts passes this about once in ten million.
const UNIFORM_BYTES: f64 = 390.0;

pub fn judge(record: &Record) -> Vec<Finding> {
    let mut findings = vec![page_sizes(record)];
    for comparison in &record.comparisons {
        findings.extend([published, sizes, timing].map(|rule| rule(comparison)));
    }
    if let Some(Audit {
        hours,
        stated_epsilon,
        lower_bound,
    }) = record.audit
    {
        let figures =
            format!("{hours} simulated hours show ε ≥ {lower_bound:.2}, of {stated_epsilon}");
        let mut finding = Finding::new(Rule::Audit).noting(figures);
        finding.case(lower_bound <= stated_epsilon, || {
            "the budget is exceeded".into()
        });
        findings.push(finding);
    }
    let mut wary = Finding::new(Rule::Wary);
    for trick in &record.tricks {
        wary.case(trick.detected, || trick.what.clone());
    }
    let mut alike = Finding::new(Rule::Alike);
    for Lookalikes {
        name,
        notes: [one, other],
    } in &record.lookalikes
    {
        alike.case(one == other, || {
            let line = one.iter().zip(other).take_while(|(a, b)| a == b).count();
            format!("{name}: {:?} against {:?}", one.get(line), other.get(line))
        });
    }
    findings.extend([wary, alike]);
    findings.extend(seizure(&record.seizure));
    findings
}

/// A new directory may set another pace. A budget moves it, for all of a shard's buckets at once.
/// A full uplink never does.
fn page_sizes(record: &Record) -> Finding {
    let scope = match !record.budgeted.is_empty() {
        true => "in each shard and round if the pace moves",
        false => "whatever the load",
    };
    let mut finding = Finding::new(Rule::PageSizes).noting(scope);
    let mut sizes = BTreeMap::new();
    for page in &record.logs {
        let moves = record.budgeted.contains(&page.directory);
        let peers = moves.then(|| (&record.replicas[page.bucket], page.round));
        let size = *sizes.entry((page.directory, peers)).or_insert(page.bytes);
        finding.case(page.bytes == size, || {
            let (number, bucket, bytes) = (page.number, page.bucket, page.bytes);
            format!("page {number} of bucket {bucket} has {bytes} bytes, not {size}")
        });
    }
    finding
}

fn of_twins(rule: Rule, comparison: &Comparison) -> Finding {
    let mut finding = Finding::new(rule);
    finding.rule = format!("{}: {}", comparison.name, finding.rule);
    if !comparison.of_load {
        finding.promise = Promise::Seizure;
    }
    finding
}

/// Two clusters in which nothing real got out would look alike, and show nothing. So would two that both sent.
fn published(comparison: &Comparison) -> Finding {
    let Comparison {
        alerts,
        alerts_published,
        spills,
        ..
    } = comparison;
    let mut finding =
        of_twins(Rule::Published, comparison).noting(format!("{alerts_published} of {alerts}"));
    finding.case(2 * alerts_published >= *alerts.max(&1), || {
        "the machine may be too busy".into()
    });
    finding.case(*spills == 0, || {
        format!("{spills} went on into a trial in which their agent was to be silent")
    });
    finding
}

/// Every size that is part of the routine with one workload must occur with the other. Elections
/// and reconnections bring rare sizes to one cluster alone; if those follow the workload, the sign
/// tests find it.
fn sizes(comparison: &Comparison) -> Finding {
    let mut finding = of_twins(Rule::Sizes, comparison);
    let mut trials_with: BTreeMap<(&str, u64), [usize; 2]> = BTreeMap::new();
    for (side, view) in comparison
        .trials
        .iter()
        .flat_map(|views| views.iter().enumerate())
    {
        for (channel, sizes) in view {
            for size in sizes.keys() {
                trials_with.entry((channel, *size)).or_default()[side] += 1;
            }
        }
    }
    for ((channel, size), [first, second]) in trials_with {
        finding.case(
            first.min(second) > 0 || first + second < ROUTINE_TRIALS,
            || {
                format!(
                    "{channel}: size {size} came with one workload only, {} times",
                    first + second
                )
            },
        );
    }
    finding
}

fn timing(comparison: &Comparison) -> Finding {
    let score = classify(&comparison.trials);
    let (right, guesses) = (score.right, score.guesses);
    let mut finding =
        of_twins(Rule::Timing, comparison).noting(format!("{right} of {guesses} guessed"));
    if comparison.trials.len() >= FEWEST_TRIALS {
        let chance = coin_tail(right, guesses);
        finding.case(chance >= FALSE_ALARM, || {
            format!("the classifier wins, p = {chance:.1e}")
        });
        for (feature, lean) in &score.features {
            let chance = 2.0 * coin_tail(lean.up.max(lean.down), lean.up + lean.down);
            finding.case(chance * score.features.len() as f64 >= FALSE_ALARM, || {
                format!(
                    "{feature}: greater in {} trials, less in {}",
                    lean.up, lean.down
                )
            });
        }
    }
    finding
}

/// The chance of at least `heads` in `tosses` of a fair coin.
fn coin_tail(heads: u64, tosses: u64) -> f64 {
    let mut log_probability = -(tosses as f64) * 2f64.ln();
    let mut total = 0.0;
    for tails in 0..=tosses - heads {
        total += log_probability.exp();
        log_probability += ((tosses - tails) as f64 / (tails + 1) as f64).ln();
    }
    total
}

fn seizure(seizure: &Seizure) -> [Finding; 2] {
    let mib = seizure.bytes_searched >> 20;
    let mut clean =
        Finding::new(Rule::Clean).noting(format!("{mib} MiB of disks, logs and memory"));
    if seizure.bytes_searched > 0 {
        clean.case(seizure.secrets_found.is_empty(), || {
            seizure.secrets_found.join("; ")
        });
    }
    let mut random = Finding::new(Rule::Random).noting(format!("{} columns", seizure.columns));
    if seizure.columns > 0 {
        let expected = seizure.byte_counts.iter().sum::<u64>() as f64 / 256.0;
        let deviation = |&count: &u64| (count as f64 - expected).powi(2) / expected;
        let chi_square: f64 = seizure.byte_counts.iter().map(deviation).sum();
        random.case(chi_square < UNIFORM_BYTES, || {
            format!("chi-square {chi_square:.0}")
        });
        let repeats = seizure.repeated_blocks;
        random.case(repeats == 0, || {
            format!("{repeats} blocks of 16 bytes occur twice")
        });
    }
    [clean, random]
}
