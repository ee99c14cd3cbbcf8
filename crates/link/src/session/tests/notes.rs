//! Notes from a relay, end 1, to an agent.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::path::{Path, address, wide_area};
use crate::session::*;

/// A note comes every 400 ms, and an offer goes after every fifth. Returns how many milliseconds each note took.
fn play(path: &mut Path, notes: u16) -> Vec<u128> {
    path.ends[0].delivered.clear();
    let began = path.now;
    for number in 0..notes {
        assert!(path.push_from(1, Order::Note, number.to_be_bytes().into()));
        path.run_ms(200);
        if number % 5 == 4 {
            path.push(Order::Any, vec![0; 1000]);
        }
        path.run_ms(200);
    }
    path.run_ms(if path.conditions.loss > 0.0 { 6000 } else { 0 });
    let mut delivered = std::mem::take(&mut path.ends[0].delivered);
    delivered.sort_by_key(|(_, note)| note.clone());
    assert_eq!(delivered.len(), usize::from(notes));
    let waits = delivered.iter().zip(0..);
    Vec::from_iter(waits.map(|((at, _), number)| (*at - began).as_millis() - 400 * number))
}

fn quiet_path() -> Path {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.ends.iter_mut().for_each(|end| end.trace.clear());
    path
}

#[test]
fn a_note_is_one_packet_and_gets_none_in_answer() {
    let mut path = quiet_path();
    assert!(play(&mut path, 100).iter().all(|ms| *ms == 30));
    let packets = path.ends.each_ref().map(|end| end.trace.len());
    // Twenty offers with their acknowledgements, and a change of keys at most.
    assert!(packets[0] <= 22 && packets[1] <= 122, "{packets:?}");
    assert_eq!(path.ends[1].session.stats().queued_bytes, 0);
}

#[test]
fn a_lost_note_comes_with_the_next() {
    let mut path = quiet_path();
    path.ends[1].lose = vec![0, 1];
    assert_eq!(play(&mut path, 5), [830, 430, 30, 30, 30]);
}

#[test]
fn a_lost_note_with_none_after_it_comes_in_three_seconds() {
    let mut path = quiet_path();
    path.ends[1].lose = vec![0];
    path.push_from(1, Order::Note, vec![1]);
    path.run_ms(3020);
    assert!(path.ends[0].delivered.is_empty());
    path.run_ms(20);
    assert_eq!(path.ends[0].delivered.len(), 1);
}

#[test]
fn notes_arrive_once_through_loss_and_changes_of_path() {
    for seed in 0..20 {
        let mut path = Path::new(seed, Traffic::Agent, wide_area(0.0));
        (path.conditions.duplication, path.conditions.jitter_ms) = (0.1, 40);
        path.conditions.loss = [0.03, 0.5, 1.0][seed as usize % 3];
        let waits = play(&mut path, 100);
        assert!(waits.iter().all(|ms| *ms < 4500), "seed {seed}: {waits:?}");
        let late = waits[20..].iter().filter(|ms| **ms > 500).count();
        assert!(late <= 2, "seed {seed}: {waits:?}");
    }
}

#[test]
fn a_path_that_drops_only_notes_gets_ever_fewer() {
    let mut path = quiet_path();
    path.ends[0].port.forget_notes();
    let waits = play(&mut path, 5000);
    assert!(waits.iter().all(|ms| *ms <= 3030));
    assert!(waits.iter().filter(|ms| **ms > 30).count() < 100);
}

#[test]
fn a_backlog_does_not_wait_for_a_note_to_be_confirmed() {
    let mut path = quiet_path();
    path.push_from(1, Order::Note, vec![1]);
    for _ in 0..10 {
        let backlog = vec![0; 100_000].into();
        assert!((path.ends[1].session).push(path.now, Room::Backlog, Order::Any, backlog));
        path.run_ms(200);
    }
    assert_eq!(path.ends[0].delivered.len(), 11);
}

#[test]
fn no_note_goes_to_an_address_that_the_handshake_did_not_prove() {
    let mut path = quiet_path();
    path.forged_source = Some(address(66));
    path.push(Order::Any, vec![0; 10]);
    path.run_ms(40);
    for _ in 0..30 {
        path.push_from(1, Order::Note, vec![0; 100]);
    }
    assert_eq!(path.ends[1].session.notes.next_wake(), None);
}

#[test]
fn a_note_that_is_altered_cut_or_replayed_is_not_taken() {
    let (mut path, mut rng) = (quiet_path(), ChaCha8Rng::seed_from_u64(0));
    let ([agent, relay], now, mut sealed) = (&mut path.ends, path.now, Vec::new());
    (relay.session).push(now, Room::Live, Order::Note, vec![7; 20].into());
    (relay.session).poll(now, Some(&mut relay.port), &mut |_, it| sealed = it.into());
    let (peer, local) = (relay.address, None);
    let mut opens = |datagram: &[u8]| {
        let sorted = agent.port.sort(now, Route { peer, local }, datagram);
        matches!(sorted, Some((_, Arrival(Kind::Notes(_)))))
    };
    for at in 0..sealed.len() {
        let mut altered = sealed.clone();
        altered[at] ^= rng.random_range(1..=u8::MAX);
        assert!(!opens(&altered) && !opens(&sealed[..at]));
    }
    assert!(opens(&sealed) && !opens(&sealed));
}
