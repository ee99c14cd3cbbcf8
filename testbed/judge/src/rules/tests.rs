//! Each rule fails on a record with one fault planted in it, and none on the record without.

use lantern_workload::Kind;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::reach::majority_windows;
use super::*;
use crate::record::*;
use crate::{Report, Run, Verdict};

fn sound() -> Record {
    let page = |relay, number| Page {
        relay,
        bucket: 0,
        number,
        round: 100 + number,
        directory: 1,
        bytes: 900,
        sha256: [number as u8; 32],
        authentic: Some(true),
    };
    let recipients = vec![Recipient::new(7, Some(0), Outcome::Saved(3_000))];
    let (text_sha256, at_ms) = ([1; 32], Some(4_000));
    Record {
        replicas: vec![vec![0, 1, 2, 3, 4]],
        sends: vec![Send {
            organizer: 0,
            at_ms: 1_000,
            kind: Kind::Vote,
            text_sha256,
            recipients,
        }],
        shown: vec![Shown {
            send: Some(0),
            member: 7,
            organizer: Some(0),
            kind: Some(Kind::Vote),
            text_sha256,
            at_ms,
        }],
        served: vec![page(0, 19)],
        logs: (0..5)
            .flat_map(|relay| (0..20).map(move |number| page(relay, number)))
            .collect(),
        cursors: [(7, vec![vec![1, 2], vec![5]])].into(),
        ..Record::default()
    }
}

fn broken(change: impl FnOnce(&mut Record)) -> Vec<Promise> {
    let mut record = sound();
    change(&mut record);
    let failed = judge(&record)
        .into_iter()
        .filter(|finding| finding.violations > 0);
    let mut promises: Vec<_> = failed.map(|finding| finding.promise).collect();
    promises.dedup();
    promises
}

fn outage(kind: OutageKind, relays: &[usize], from_ms: u64, to_ms: u64) -> Outage {
    Outage {
        nodes: relays.iter().map(|&relay| Node::Relay(relay)).collect(),
        kind,
        from_ms,
        to_ms,
    }
}

#[test]
fn a_sound_record_passes() {
    assert_eq!(broken(|_| ()), []);
}

#[test]
fn a_declared_rule_that_saw_no_case_fails_the_run() {
    let report = |record: Record| Report {
        runs: vec![Run::judged("test", &record, &[Rule::Timely])],
    };
    assert!(report(sound()).passed());
    let mut untimed = sound();
    untimed.shown[0].at_ms = None;
    for report in [untimed, Record::default()].map(report) {
        assert!(!report.passed() && report.verdict(Promise::Saved) == Verdict::NoCases);
    }
}

#[test]
fn a_phone_goes_without_only_if_it_never_again_reaches_a_majority() {
    let lost = |kind, from_ms, to_ms| {
        broken(|record| {
            record.shown.clear();
            (record.outages).push(outage(kind, &[0, 1, 2], from_ms, to_ms));
        }) == [Promise::Saved]
    };
    assert!(!lost(OutageKind::Killed, 12_999, u64::MAX));
    assert!(lost(OutageKind::Killed, 13_000, u64::MAX));
    assert!(lost(OutageKind::Killed, 3_001, 1_000_000));
    assert!(lost(OutageKind::Hindered, 0, u64::MAX));
}

#[test]
fn loss_doubling_and_lateness_break_the_first_promise() {
    assert_eq!(broken(|r| r.shown.clear()), [Promise::Saved]);
    assert_eq!(
        broken(|r| r.shown.push(r.shown[0].clone())),
        [Promise::Saved]
    );
    assert_eq!(
        broken(|r| r.shown[0].at_ms = Some(13_001)),
        [Promise::Saved]
    );
    assert_eq!(
        broken(|r| r.logs.retain(|page| page.number < 19)),
        [Promise::Saved]
    );
}

#[test]
fn a_follower_must_serve_the_replicas_newest_pages() {
    let serving = |number: usize, sha256| {
        broken(|record| {
            let page = |relay, bucket, like: usize| Page {
                relay,
                bucket,
                ..record.logs[like].clone()
            };
            let followed = Page {
                sha256,
                ..page(5, 0, number)
            };
            let other_log = page(5, 1, 0);
            record.replicas.push(vec![5]);
            record.served.push(followed);
            record.logs.push(other_log);
        })
    };
    assert_eq!(serving(19, [19; 32]), []);
    assert_eq!(serving(19, [0; 32]), [Promise::Order]);
    assert_eq!(serving(1, [1; 32]), [Promise::Order]);
}

#[test]
fn a_dozing_phone_has_one_sleep_longer() {
    let shown_at = |at_ms| broken(|r| (r.phone_sleep_ms, r.shown[0].at_ms) = (60_000, Some(at_ms)));
    assert_eq!(
        (shown_at(73_000), shown_at(73_001)),
        (vec![], vec![Promise::Saved])
    );
}

#[test]
fn another_phones_sleep_excuses_nothing() {
    let late_if_dozing = |member| {
        broken(|r| {
            (r.phone_sleep_ms, r.shown[0].at_ms) = (60_000, Some(13_001));
            r.dozing = Some([member].into());
        })
    };
    assert_eq!(
        (late_if_dozing(7), late_if_dozing(8)),
        (vec![], vec![Promise::Saved])
    );
}

#[test]
fn only_the_loss_of_a_majority_excuses_lateness() {
    let late = |relays: &'static [usize], shown_ms| {
        broken(|record| {
            record.shown[0].at_ms = Some(shown_ms);
            record
                .outages
                .push(outage(OutageKind::Wiped, relays, 3_500, 20_000));
        })
    };
    assert_eq!(late(&[0, 1], 14_000), [Promise::Saved]);
    assert_eq!(late(&[0, 1, 2], 30_000), []);
    assert_eq!(late(&[0, 1, 2], 30_001), [Promise::Saved]);
}

#[test]
fn a_replica_that_lost_its_disk_counts_once_three_peers_run() {
    let wiped = outage(OutageKind::Wiped, &[2], 20, 30);
    let outages = [outage(OutageKind::Killed, &[0, 1], 10, 50), wiped];
    assert_eq!(
        majority_windows(&outages, &[0, 1, 2, 3, 4]),
        [(0, 20), (50, u64::MAX)]
    );
}

#[test]
fn replicas_that_phones_can_reach_count_whatever_else_ails_them() {
    let outages = [outage(OutageKind::Hindered, &[0, 1, 2, 3], 10, 50)];
    assert_eq!(
        majority_windows(&outages, &[0, 1, 2, 3, 4]),
        [(0, u64::MAX)]
    );
}

#[test]
fn a_replica_that_kept_its_disk_counts_as_soon_as_it_runs() {
    let killed = |relays, from, to| outage(OutageKind::Killed, relays, from, to);
    let outages = [killed(&[0, 1], 10, 50), killed(&[2], 20, 30)];
    assert_eq!(
        majority_windows(&outages, &[0, 1, 2, 3, 4]),
        [(0, 20), (30, u64::MAX)]
    );
}

#[test]
fn forks_gaps_and_backward_cursors_break_the_second_promise() {
    assert_eq!(broken(|r| r.logs[25].sha256 = [99; 32]), [Promise::Order]);
    assert_eq!(broken(|r| r.served[0].sha256 = [99; 32]), [Promise::Order]);
    assert_eq!(
        broken(|r| r.logs[3].authentic = Some(false)),
        [Promise::Order]
    );
    assert_eq!(
        broken(|r| r.logs.retain(|page| page.number != 4)),
        [Promise::Order]
    );
    assert_eq!(
        broken(|r| r.logs.retain(|page| page.relay != 4)),
        [Promise::Order]
    );
    for runs in [vec![vec![3], vec![3]], vec![vec![3, 5]]] {
        assert_eq!(broken(|r| r.cursors = [(7, runs)].into()), [Promise::Order]);
    }
    let missed = Tampering {
        what: "a flipped bit".into(),
        detected: false,
    };
    assert_eq!(broken(|r| r.tamperings.push(missed)), [Promise::Order]);
}

#[test]
fn a_stale_answer_after_a_restart_breaks_the_second_promise() {
    let answering = |next| {
        broken(|record| {
            let head = |relay, at, next| Head {
                relay,
                bucket: 0,
                asked_ms: at,
                answered_ms: at,
                next,
            };
            record
                .outages
                .push(outage(OutageKind::Wiped, &[1], 100, 300));
            record.heads = vec![head(0, 200, 9), head(1, 400, next)];
        })
    };
    assert_eq!((answering(9), answering(8)), (vec![], vec![Promise::Order]));
}

#[test]
fn another_text_organizer_or_member_breaks_the_third_promise() {
    assert_eq!(
        broken(|r| r.shown[0].text_sha256 = [2; 32]),
        [Promise::Proof]
    );
    assert_eq!(
        broken(|r| r.shown[0].kind = Some(Kind::Safety)),
        [Promise::Proof]
    );
    let template_shown = |r: &mut Record| r.sends[0].recipients[0].merged_sha256 = Some([2; 32]);
    assert_eq!(broken(template_shown), [Promise::Proof]);
    assert_eq!(broken(|r| r.shown[0].organizer = Some(1)), [Promise::Proof]);
    assert_eq!(
        broken(|r| r.shown.push(Shown {
            member: 8,
            ..r.shown[0].clone()
        })),
        [Promise::Proof]
    );
}

#[test]
fn work_left_open_or_starved_breaks_the_fifth_promise() {
    for outcome in [Outcome::Pending, Outcome::Unanswered, Outcome::Refused] {
        assert_eq!(
            broken(|r| r.sends[0].recipients[0].outcome = outcome),
            [Promise::Refusal]
        );
    }
    let overloaded = |change: fn(&mut Overload)| {
        let (from_ms, to_ms) = (200_000, 240_000);
        let mut overload = Overload {
            from_ms,
            to_ms,
            round_ms: 2_000,
            ..Overload::default()
        };
        change(&mut overload);
        broken(|record| record.overload = Some(overload))
    };
    assert_eq!(overloaded(|o| o.lone_sends.push(0)), []);
    assert_eq!(
        overloaded(|o| o.memory_mib.push((Node::Agent(0), 2_000))),
        [Promise::Refusal]
    );
    assert_eq!(
        overloaded(|o| o.progress_ms = [(0, vec![201_000])].into()),
        [Promise::Refusal]
    );
    assert_eq!(
        overloaded(|o| o.flood_answers.push((503, false, 1))),
        [Promise::Refusal]
    );
    assert_eq!(overloaded(|o| o.to_ms = 260_000), [Promise::Refusal]);
}

/// Thirty trials of 200 noisy channels, with `leak` applied to the first workload's view.
fn compared(seed: u64, leak: fn(&mut View)) -> Vec<Promise> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut view = || -> View {
        let mut events = || Events {
            count: 4.0,
            phase_us: rng.random_range(0.0..1_000.0),
        };
        (0..200)
            .map(|channel| (channel.to_string(), [(100, events())].into()))
            .collect()
    };
    let mut trials: Vec<[View; 2]> = (0..30).map(|_| [view(), view()]).collect();
    trials.iter_mut().for_each(|[first, _]| leak(first));
    broken(|r| {
        r.comparisons.push(Comparison {
            name: "test".into(),
            of_load: true,
            trials,
            alerts: 30,
            alerts_published: 30,
            ..Comparison::default()
        })
    })
}

#[test]
fn twins_of_which_neither_or_both_sent_prove_nothing() {
    let tallied = |alerts, alerts_published, spills| {
        broken(|r| {
            r.comparisons.push(Comparison {
                alerts,
                alerts_published,
                spills,
                ..Comparison::default()
            })
        })
    };
    assert_eq!(tallied(30, 15, 0), []);
    for (alerts, published, spills) in [(30, 14, 0), (30, 0, 0), (0, 0, 0), (30, 30, 1)] {
        assert_eq!(tallied(alerts, published, spills), [Promise::Seizure]);
    }
}

#[test]
fn one_leaky_channel_among_200_breaks_the_fourth_promise() {
    for seed in 0..5 {
        assert_eq!(compared(seed, |_| ()), []);
        let late = |view: &mut View| {
            view.get_mut("7").unwrap().get_mut(&100).unwrap().phase_us += 1_000.0;
        };
        assert_eq!(compared(seed, late), [Promise::Traffic]);
    }
    let longer = |view: &mut View| {
        view.get_mut("7").unwrap().insert(101, Events::default());
    };
    assert_eq!(compared(0, longer), [Promise::Traffic]);
    assert_eq!(broken(|r| r.logs[3].bytes += 1), [Promise::Traffic]);
}

#[test]
fn a_secret_or_a_pattern_at_a_relay_breaks_the_sixth_promise() {
    let seized = |change: fn(&mut Seizure)| {
        let byte_counts = vec![1_000; 256];
        let mut seizure = Seizure {
            bytes_searched: 1,
            columns: 1,
            byte_counts,
            ..Seizure::default()
        };
        change(&mut seizure);
        broken(|record| record.seizure = seizure)
    };
    assert_eq!(seized(|_| ()), []);
    assert_eq!(
        seized(|s| s.secrets_found.push("a text".into())),
        [Promise::Seizure]
    );
    assert_eq!(seized(|s| s.byte_counts[0] = 2_000), [Promise::Seizure]);
    assert_eq!(seized(|s| s.repeated_blocks = 1), [Promise::Seizure]);
}
