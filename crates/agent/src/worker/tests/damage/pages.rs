//! A disk that drops writes of whole pages, under an organizer who has since changed her mind.

use rand::RngExt;

use super::super::*;
use crate::{AlertDecision, Decisions};

const PAGE: usize = 4096;

/// `LANTERN_HARMS=600 cargo test-all -p lantern-agent whichever_pages -- --nocapture` prints the counts.
#[test]
fn whichever_pages_are_stale_nothing_undone_is_sent_unasked_and_she_can_go_on() {
    let mut bench = Bench::new(60);
    bench.drain();
    let wrong = bench.sent(to_all("wrong"));
    let path = bench.dir.path().join("agent.db");
    let old = std::fs::read(&path).unwrap();
    bench.worker().cancel(wrong).unwrap();
    bench.worker().remove(vec!["7".into()]).unwrap();
    let newcomer = bench.pair("new".into());
    bench.worker().enrol(vec![newcomer]).unwrap();
    bench.sent(to_all("right"));
    bench.worker = None;
    let new = std::fs::read(&path).unwrap();
    let differs = |at: &usize| old[*at..][..PAGE] != new[*at..][..PAGE];
    // A first page that is stale with all the others is the whole file, which is the witness's matter.
    let written = Vec::from_iter((PAGE..old.len()).step_by(PAGE).filter(differs));
    let mut outcomes = BTreeMap::<bool, u32>::new();
    for trial in 0..std::env::var("LANTERN_HARMS").map_or(40, |it| it.parse().unwrap()) {
        let (mut bytes, share) = (new.clone(), [0.1, 0.3, 0.6, 0.9][trial % 4]);
        for at in written.iter().filter(|_| bench.rng.random_bool(share)) {
            bytes[*at..][..PAGE].copy_from_slice(&old[*at..][..PAGE]);
        }
        std::fs::write(&path, bytes).unwrap();
        if bench.try_restart().is_err() {
            bench.worker = None;
            crate::interface::start::salvage(bench.dir.path(), &Lock::key(LOCK)).unwrap();
            bench.restart();
        }
        let needs_review = bench.status().needs_review;
        if needs_review {
            assert!(bench.send(to_all("early")).is_err() && bench.backup().is_err());
            let decisions = Decisions {
                other_alerts: Some(AlertDecision::Cancel),
                ..Default::default()
            };
            bench.worker().confirm(decisions).unwrap();
            bench.worker().erase_damaged().unwrap();
            bench.restart();
            assert!(!bench.status().needs_review, "trial {trial}");
        } else {
            assert_eq!(bench.alert(wrong).state, crate::State::Cancelled);
            assert!(bench.worker().person("7").is_err() && bench.worker().person("new").is_ok());
            assert_eq!(bench.status().queued, 60, "trial {trial}");
        }
        let text = format!("after {trial}");
        bench.sent(to("0", &text));
        bench.drain();
        assert_eq!(
            (bench.phones_with(&text), bench.phones_with("wrong")),
            (1, 0)
        );
        assert!(bench.backup().is_ok(), "trial {trial}");
        *outcomes.entry(needs_review).or_default() += 1;
        bench.worker = None;
    }
    println!("by whether a review was needed: {outcomes:?}");
    assert_eq!(outcomes.len(), 2);
}
