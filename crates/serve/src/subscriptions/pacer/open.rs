//! Bugs of the pacer that are still open.

use std::ops::Range;

use lantern_front::{Now, Replica, limits};
use lantern_protocol::{Bucket, Directories, Word};

use super::*;

const UPLINK_KBIT: u64 = 20_000;
const QUESTION_BYTES: usize = 38_000;

/// A relay of which only the uplink matters.
struct Uplink;

impl Replica for Uplink {
    fn uplink_kbit(&self) -> Option<u64> {
        Some(UPLINK_KBIT)
    }

    fn now(&self) -> Now {
        unreachable!()
    }

    fn directories(&self) -> &Directories {
        unreachable!()
    }

    fn pages(&self, _: Bucket) -> Option<Range<u64>> {
        None
    }

    fn is_current(&self, _: Bucket) -> bool {
        true
    }

    fn words(&self, _: Bucket) -> Vec<Word> {
        Vec::new()
    }

    fn share_bytes(&self) -> usize {
        0
    }
}

/// Whether the answer to a fetch leaves within 10 s, while a question comes so often.
fn is_fetch_answered(upload_us: u64) -> bool {
    const FETCH_US: u64 = 1_000_000;
    let [partner, phone] = [Peer::Replica, Peer::Phone].map(|it| Arc::new(Outbox::new(it)));
    let (pacer, mut link, mut uploaded_us) = (Pacer::default(), Link::default(), 0);
    let byte_us = 8000.0 / (UPLINK_PART * UPLINK_KBIT as f64);
    let mut ticks = (0..FETCH_US + 10_000_000).step_by(TICK_US as usize);
    ticks.any(|now_us| {
        while uploaded_us <= now_us {
            pacer.send([(Rank::Question, &partner, vec![0; QUESTION_BYTES])].into_iter());
            uploaded_us += upload_us;
        }
        if now_us == FETCH_US {
            pacer.send([(Rank::Backlog, &phone, vec![0; 2000])].into_iter());
        }
        let (due, _) = link.take(&mut pacer.state.lock(), now_us as f64, byte_us);
        due.iter().any(|it| it.0 == Rank::Backlog)
    })
}

#[test]
#[should_panic(expected = "open bug: uploads-starve-fetches")]
fn a_fetch_is_answered_while_questions_come_as_fast_as_they_are_let_in() {
    let upload_us = limits::upload_us(QUESTION_BYTES, &Uplink);
    assert!(is_fetch_answered(4 * upload_us));
    assert!(
        is_fetch_answered(upload_us),
        "open bug: uploads-starve-fetches"
    );
}
