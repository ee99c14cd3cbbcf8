//! Records with planted mistakes must give a result in which the judge finds each.

use std::fs;

use lantern_local_federation::founding;
use lantern_protocol::{Bucket, Directories, OrganizerId, RelayId, Settings};
use lantern_workload::Kind;
use sha2::{Digest, Sha256};

use super::*;
use crate::members::Population;
use crate::replay::Reads;
use crate::replay::options::{PaceFor, Shared};
use crate::replay::record::{Alert, Answer, Member};
use lantern_workload::{Fault, FaultKind, Id, PhoneEvent, PhoneState, Recipients, Send, Workload};

const ALERT: u64 = 77;

struct Run {
    stage: Stage,
    sent: Sent,
    received: Received,
}

/// Organizer -5 sends "hello" at 100 ms to members 1 and 2, and to 9, who is not on her roster.
fn stage() -> Stage {
    let mut settings = Settings::sized_for(4, 10);
    (settings.buckets, settings.shards, settings.replicas) = (1, 1, 3);
    let addresses = vec![(String::new(), String::new()); 4];
    let federation = founding::local(settings, &addresses, &[1], &mut rand::rng()).unwrap();
    let send = Send {
        desk: None,
        line: 3,
        at_ms: 100,
        organizer: -5,
        to: Recipients::Members(vec![1, 2, 9]),
        kind: Kind::Vote,
        urgent: false,
        text: "hello".into(),
        merge: false,
        groups: Vec::new(),
        translations: Default::default(),
    };
    Stage {
        root: Default::default(),
        workload: Workload {
            rosters: [(-5, vec![1, 2, 3])].into(),
            sends: vec![send],
            ..Workload::default()
        },
        directories: Directories::new(federation.directory).unwrap(),
        shared: Shared {
            phones: 1,
            seed: 1,
            pace_for: PaceFor::Whole,
            reads: Reads::Whole,
            greedy: 0,
            bystanders: 1,
            cold: false,
            restart_agents: false,
            past: 0,
            drops: false,
        },
        population: Population::new(1, 0),
        organizers: federation.organizers,
    }
}

fn honest_run() -> Run {
    let answer = Answer {
        send: 0,
        alert: Ok(ALERT),
        saved: vec![(900, vec![1, 2])],
    };
    let alert = Alert {
        organizer: OrganizerId(0),
        writer: None,
        id: ALERT,
        kind: Kind::Vote,
        text_sha256: Sha256::digest("hello").into(),
    };
    let member = |id: Id, shown| Member {
        id,
        bucket: Bucket(0),
        live: id == 1,
        shown,
    };
    let page = |(relay, page)| PageRow {
        relay: RelayId(relay),
        bucket: Bucket(0),
        page,
        round: page + 1,
        bytes: 100,
        sha256: [page as u8; 32],
        directory: 1,
    };
    Run {
        stage: stage(),
        sent: Sent {
            answers: vec![answer],
            ..Sent::default()
        },
        received: Received {
            alerts: vec![alert],
            members: vec![
                member(1, vec![(850, 0)]),
                member(2, vec![(1100, 0)]),
                member(3, vec![]),
            ],
            pages: [(0, 0), (0, 1), (1, 0), (1, 1), (2, 0), (2, 1)]
                .map(page)
                .into(),
            ..Received::default()
        },
    }
}

fn record(seen: Seen) -> Record {
    Record {
        part: Part { index: 0, count: 1 },
        start_unix_ms: 0,
        seen,
    }
}

/// The summary, and deliveries.csv with the hash shortened.
fn verdict(plant: impl FnOnce(&mut Run)) -> (Summary, String) {
    let mut run = honest_run();
    plant(&mut run);
    let records = [Seen::Organizers(run.sent), Seen::Phones(run.received)].map(record);
    let out = tempfile::tempdir().unwrap();
    let summary = merge(&run.stage, records.into(), &[], out.path()).unwrap();
    let rows = fs::read_to_string(out.path().join("deliveries.csv")).unwrap();
    (
        summary,
        rows.replace(&hex::encode(Sha256::digest("hello")), "HASH"),
    )
}

fn wrong(plant: impl FnOnce(&mut Run)) -> (Counts, String) {
    let (summary, rows) = verdict(plant);
    assert!(!summary.is_right());
    (summary.counts, rows)
}

#[test]
fn an_honest_run_has_a_row_for_each_notification() {
    let (summary, rows) = verdict(|_| ());
    assert!(summary.is_right());
    assert_eq!(
        rows,
        "send,member,outcome,saved_ms,shown_ms,text_sha256,live,bucket,kind,organizer\n\
         3,1,saved,900,850,HASH,1,0,vote,-5\n\
         3,2,saved,900,1100,HASH,0,0,vote,-5\n\
         3,9,refused,,,,0,,,-5\n"
    );
    assert_eq!(
        (summary.wait_all.p50_ms, summary.wait_all.p99_ms),
        (Some(1000), None)
    );
    assert_eq!(summary.wait_live.p99_ms, Some(750));
    assert_eq!(summary.saved_to_shown.max_ms, Some(200));
}

#[test]
fn a_saved_notification_that_was_never_shown_is_missing() {
    assert_eq!(
        wrong(|run| run.received.members[1].shown.clear()).0.missing,
        1
    );
}

#[test]
fn a_second_showing_gets_a_second_row() {
    let (counts, rows) = wrong(|run| run.received.members[0].shown.push((2000, 0)));
    assert_eq!(counts.doubled, 1);
    assert!(rows.ends_with("3,1,saved,900,2000,HASH,1,0,vote,-5\n"));
}

#[test]
fn another_text_or_kind_is_wrong() {
    assert_eq!(
        wrong(|run| run.received.alerts[0].text_sha256[0] ^= 1)
            .0
            .wrong_text,
        2
    );
    assert_eq!(
        wrong(|run| run.received.alerts[0].kind = Kind::Safety)
            .0
            .wrong_text,
        2
    );
}

#[test]
fn showings_to_a_bystander_or_of_an_unknown_alert_are_unasked() {
    let (counts, rows) = wrong(|run| run.received.members[2].shown.push((2000, 0)));
    assert_eq!(counts.unasked, 1);
    assert!(rows.ends_with("3,3,,,2000,HASH,0,0,vote,-5\n"));
    assert_eq!(
        wrong(|run| run.received.alerts[0].organizer.0 = 1)
            .0
            .unasked,
        2
    );
}

#[test]
fn forks_and_gaps_in_a_log_conflict() {
    assert_eq!(
        wrong(|run| run.received.pages[3].sha256[0] ^= 1)
            .0
            .conflicting_pages,
        1
    );
    assert_eq!(
        wrong(|run| _ = run.received.pages.remove(2))
            .0
            .conflicting_pages,
        1
    );
}

#[test]
fn an_offer_may_change_size_only_after_a_fault() {
    assert!(!verdict(|run| run.sent.offers_resized = 1).0.is_right());
    let (summary, _) = verdict(|run| {
        run.sent.offers_resized = 1;
        run.stage.workload.faults.push(Fault {
            at_ms: 950,
            fault: FaultKind::Pause,
            relays: vec![0],
            organizers: Vec::new(),
        });
    });
    assert!(summary.is_right());
}

#[test]
fn only_an_offline_phone_or_a_lost_majority_excuses_a_missing_notification() {
    let offline = |run: &mut Run| {
        run.stage.workload.phone_events.push(PhoneEvent {
            at_ms: 0,
            members: vec![2],
            state: PhoneState::Offline,
        });
    };
    let no_majority = |run: &mut Run| {
        run.stage.workload.faults.push(Fault {
            at_ms: 950,
            fault: FaultKind::Kill,
            relays: vec![0, 1],
            organizers: Vec::new(),
        });
    };
    let excuses: [&dyn Fn(&mut Run); 2] = [&offline, &no_majority];
    for excuse in excuses {
        let (summary, _) = verdict(|run| {
            run.received.members[1].shown.clear();
            excuse(run);
        });
        assert!(summary.is_right());
        assert_eq!(summary.counts.out_of_reach, 1);
    }
}

#[test]
fn under_dozing_swept_members_are_as_late_as_live_phones() {
    let (_, rows) = verdict(|run| {
        run.stage.shared.reads = Reads::LightDoze;
        run.received.members[0].shown[0].0 = 5900;
        run.received.with_whole_reads = vec![((1, ALERT), 900)];
    });
    assert!(rows.contains("3,2,saved,900,6100,"), "{rows}");
}

#[test]
fn what_is_late_or_pending_breaks_a_promise() {
    assert_eq!(verdict(|_| ()).0.broken, [""; 0]);
    let late = verdict(|run| run.received.members[0].shown[0].0 = 10_901).0;
    assert!(late.counts.late == 1 && late.broken[0].contains("in 10 s"));
    let pending = verdict(|run| run.sent.answers[0].saved[0].1.truncate(1)).0;
    assert!(pending.counts.pending == 1 && pending.broken[0].contains("saved or refused"));
}

#[test]
fn a_phone_is_current_once_it_has_a_page_from_after_the_outage() {
    let current_ms = |steps: &[(u64, u64)]| {
        let (summary, _) = verdict(|run| {
            let fault = |(at_ms, fault)| Fault {
                at_ms,
                fault,
                relays: vec![0, 1],
                organizers: Vec::new(),
            };
            let faults = [(2_000, FaultKind::Kill), (20_000, FaultKind::Restart)];
            run.stage.workload.faults = faults.map(fault).into();
            let start_ms = record(Seen::Organizers(Sent::default())).start_unix_ms;
            let round = |made_ms| {
                run.stage
                    .directory()
                    .settings
                    .round_at(start_ms + made_ms)
                    .0
            };
            let steps = steps
                .iter()
                .map(|(at_ms, made_ms)| (start_ms + at_ms, round(made_ms)));
            run.received.cursors = vec![(1, Bucket(0), steps.collect())];
        });
        summary.recovery.phone_current.max_ms
    };
    assert_eq!(current_ms(&[(21_000, 1_000)]), None);
    assert_eq!(
        current_ms(&[(21_000, 1_000), (27_000, 26_000)]),
        Some(7_000)
    );
}

#[test]
fn a_missing_record_is_an_error() {
    let run = honest_run();
    let out = tempfile::tempdir().unwrap();
    let records = vec![record(Seen::Organizers(run.sent))];
    let error = merge(&run.stage, records, &[], out.path()).unwrap_err();
    assert!(error.to_string().contains("phones"));
}
