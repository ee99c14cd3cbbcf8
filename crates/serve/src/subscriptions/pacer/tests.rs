//! How the pacer shares out the uplink.

use std::ops::Range;

use lantern_feed::Network;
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
    let [partner, phone] =
        [Peer::Replica, Peer::Phone(Network(0))].map(|it| Arc::new(Outbox::new(it)));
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
fn a_fetch_is_answered_while_questions_come_as_fast_as_they_are_let_in() {
    let upload_us = limits::upload_us(QUESTION_BYTES, &Uplink);
    assert!(is_fetch_answered(4 * upload_us));
    assert!(is_fetch_answered(upload_us));
}

fn phone(network: u32) -> Arc<Outbox> {
    Arc::new(Outbox::new(Peer::Phone(Network(network))))
}

/// The bytes that leave for this peer before `bytes` have left in all.
fn sent_to(pacer: &Pacer, peer: &Arc<Outbox>, bytes: usize) -> usize {
    let (mut state, mut all, mut own) = (pacer.state.lock(), 0, 0);
    while all < bytes
        && let Some((_, outbox, frame)) = state.pop(true)
    {
        all += frame.len();
        own += frame.len() * usize::from(Arc::ptr_eq(&outbox, peer));
    }
    own
}

#[test]
fn one_networks_fetches_hold_up_neither_anothers_nor_the_work_on_them() {
    const FETCH_BYTES: usize = 1 << 20;
    let (pacer, other) = (Pacer::default(), phone(1));
    let greedy = Vec::from_iter((0..16).map(|_| phone(0)));
    pacer.send((greedy.iter()).map(|it| (Rank::Backlog, it, vec![0; FETCH_BYTES])));
    assert!(!pacer.state.lock().spare.has_enough_backlog());
    pacer.send((0..10).map(|_| (Rank::Backlog, &other, vec![0; 2000])));
    assert_eq!(sent_to(&pacer, &other, FETCH_BYTES + 20_000), 20_000);
}

#[test]
fn a_crowds_fetches_pause_the_work_on_more_and_leave_questions_their_part() {
    let (pacer, partner) = (Pacer::default(), Arc::new(Outbox::new(Peer::Replica)));
    let crowd = Vec::from_iter((0..100).map(phone));
    pacer.send((crowd.iter()).map(|it| (Rank::Backlog, it, vec![0; QUESTION_BYTES])));
    assert!(pacer.state.lock().spare.has_enough_backlog());
    pacer.send((0..100).map(|_| (Rank::Question, &partner, vec![0; QUESTION_BYTES])));
    assert_eq!(
        sent_to(&pacer, &partner, 100 * QUESTION_BYTES),
        50 * QUESTION_BYTES
    );
    assert!(!pacer.state.lock().spare.has_enough_backlog());
}

#[test]
fn an_endless_backlog_leaves_most_of_the_link_to_whole_readers_new_pages_and_still_moves() {
    const LINK_BYTES: usize = 10_000_000;
    let (pacer, outbox) = (Pacer::default(), phone(0));
    pacer.send((0..500).map(|_| (Rank::Backlog, &outbox, vec![0; LINK_BYTES / 500])));
    let (mut link, mut backlog, mut whole) = (Link::default(), 0, 0);
    // The link sends a byte each microsecond, and whole readers take all that is left of it.
    for now_us in (0..LINK_BYTES).step_by(TICK_US as usize) {
        backlog += (link.take(&mut pacer.state.lock(), now_us as f64, 1.0 / UPLINK_PART)).1;
        let left = now_us.saturating_sub(backlog + whole);
        link.make_way(0, left);
        whole += left;
    }
    assert!(whole > LINK_BYTES * 7 / 10, "whole readers got {whole}");
    assert!(backlog > LINK_BYTES / 5, "the backlog got {backlog}");
}

#[test]
fn a_leading_frame_goes_with_the_next_or_else_at_its_time() {
    use futures_util::FutureExt;
    use tokio::io::AsyncReadExt;

    let (outbox, mut writes) = (phone(0), Writes::default());
    let (near, mut far) = tokio::io::duplex(64);
    let writer = outbox.writer(near);
    let mut task = std::pin::pin!(writer.run(drop));
    assert!(task.as_mut().now_or_never().is_none());
    let mut after = |frame: Option<(Rank, u8)>, now_us| {
        let due = frame.map(|(rank, byte)| (rank, outbox.clone(), vec![byte]));
        writes.hand_over(Vec::from_iter(due), now_us);
        let mut bytes = Vec::new();
        far.read_buf(&mut bytes).now_or_never();
        (bytes, writes.wait(now_us))
    };
    let wait = Duration::from_micros(LEADING_WAIT_US);
    assert_eq!(after(Some((Rank::Leading, 1)), 0), (vec![], wait));
    assert_eq!(after(Some((Rank::New, 2)), 0).0, [1, 2]);
    assert_eq!(after(None, LEADING_WAIT_US), (vec![], Duration::MAX));
    assert!(
        after(Some((Rank::Leading, 3)), LEADING_WAIT_US)
            .0
            .is_empty()
    );
    assert_eq!(after(None, 2 * LEADING_WAIT_US).0, [3]);
}
