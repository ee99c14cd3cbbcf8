//! Networks and peers that go wrong.

use super::path::{Path, address, wide_area};
use crate::session::*;

/// An agent's link: a short message comes and an offer goes, twice a second. Returns how many
/// milliseconds each offer took.
fn play_rounds(path: &mut Path, seconds: u8) -> Vec<u128> {
    path.ends[1].delivered.clear();
    let began = path.now;
    for number in 0..2 * seconds {
        path.push_from(1, Order::Any, vec![0; 100]);
        path.push(Order::Any, vec![number; 2400]);
        path.run_ms(500);
    }
    path.run_ms(3000);
    path.ends[1]
        .delivered
        .sort_by_key(|(_, message)| message[0]);
    assert_eq!(path.ends[1].delivered.len(), 2 * usize::from(seconds));
    let waits = path.ends[1].delivered.iter().zip(0..);
    waits
        .map(|((at, _), number)| (*at - began).as_millis() - 500 * number)
        .collect()
}

#[test]
fn with_half_of_udp_lost_messages_move_to_tcp_and_come_back_when_it_heals() {
    for seed in 0..30 {
        let mut path = Path::new(seed, Traffic::Agent, wide_area(0.0));
        path.conditions.loss = 0.5;
        let waits = play_rounds(&mut path, 60);
        let late = |waits: &[u128]| waits.iter().filter(|ms| **ms > 200).count();
        assert!(waits.iter().all(|ms| *ms < 1500), "seed {seed}: {waits:?}");
        assert!(late(&waits[8..]) <= 2, "seed {seed}: {waits:?}");
        path.conditions.loss = 0.0;
        path.run_ms(150_000);
        assert_eq!(path.over_udp(), [true; 2], "seed {seed}");
    }
}

#[test]
fn ordinary_loss_moves_nothing_to_tcp() {
    for seed in 0..10 {
        let mut path = Path::new(seed, Traffic::Agent, wide_area(0.0));
        path.conditions.loss = 0.03;
        for _ in 0..10 {
            play_rounds(&mut path, 2);
            assert_eq!(path.over_udp(), [true; 2], "seed {seed}");
        }
    }
}

#[test]
fn when_the_mtu_shrinks_messages_move_to_tcp_within_a_second_and_stay() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.conditions.mtu = Some(1000);
    let waits = play_rounds(&mut path, 60);
    assert!(
        waits[0] < 1000 && waits[2..].iter().all(|ms| *ms == 30),
        "{waits:?}"
    );
}

#[test]
fn blocked_udp_delays_nothing_and_is_seldom_tried() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(1.0));
    assert!(play_rounds(&mut path, 60).iter().all(|ms| *ms == 30));
    path.run_ms(3_600_000);
    let bytes: usize = path.ends[0].trace.iter().map(|it| it.1).sum();
    assert!(bytes < 300_000, "{bytes}");
}

#[test]
fn what_an_agent_gives_to_tcp_counts_as_queued_until_it_has_arrived() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(1.0));
    let queued = |path: &Path| path.ends[0].session.stats().queued_bytes;
    path.conditions.holds_tcp = true;
    for bytes in [2400, 4800] {
        path.push(Order::Any, vec![0; 2400]);
        path.run_ms(500);
        assert_eq!(queued(&path), bytes);
    }
    path.conditions.holds_tcp = false;
    path.run_ms(200);
    assert_eq!((queued(&path), path.ends[1].delivered.len()), (0, 2));
}

#[test]
fn a_short_outage_of_both_paths_leaves_the_link_on_quic() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    (path.conditions.loss, path.conditions.holds_tcp) = (1.0, true);
    path.push(Order::Any, vec![0; 2400]);
    path.run_ms(3000);
    path.conditions = wide_area(0.0);
    path.run_ms(300);
    assert_eq!(path.ends[1].delivered.len(), 1);
    assert_eq!(path.over_udp(), [true; 2]);
}

#[test]
fn an_agent_with_a_new_address_is_reached_there_within_two_seconds() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    (path.ends[0].address, path.conditions.holds_tcp) = (address(9), true);
    for _ in 0..4 {
        path.push_from(1, Order::Any, vec![0; 100]);
        path.run_ms(500);
    }
    assert_eq!(path.ends[0].delivered.len(), 4);
}

#[test]
fn an_address_that_does_not_answer_gets_at_most_three_times_what_came_from_it() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.ends.iter_mut().for_each(|end| end.trace.clear());
    path.forged_source = Some(address(66));
    for _ in 0..40 {
        path.push(Order::Any, vec![0; 10]);
        path.push_from(1, Order::Any, vec![0; 100_000]);
        path.run_ms(50);
    }
    let forged: usize = path.ends[0].trace.iter().map(|it| it.1).sum();
    let to_victim = path.ends[1].trace.iter().filter(|it| it.2 == address(66));
    let reflected: usize = to_victim.map(|it| it.1).sum();
    assert!(
        (1..=3 * forged + MAX_DATAGRAM_BYTES).contains(&reflected),
        "{forged} {reflected}"
    );
}

#[test]
fn a_ticket_is_no_use_with_another_key() {
    let mut path = Path::unstarted(0, Traffic::Agent, wide_area(0.0), 7);
    for _ in 0..100 {
        path.run_ms(100);
        assert!(!path.over_udp()[1]);
    }
    assert_eq!(path.time_ms(100), 30);
}

#[test]
fn a_hung_peer_is_dropped_and_little_is_kept_for_it() {
    for (hung, limit_s) in [(0, 10), (1, 5)] {
        let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
        let hung_at = path.now;
        path.ends[hung].hangs = true;
        for _ in 0..1200 {
            path.push_from(1 - hung, Order::Any, vec![0; 10_000]);
            path.run_ms(10);
            assert!(path.ends[1 - hung].session.stats().queued_bytes <= 1 << 20);
        }
        let (at, fault) = path.ends[1 - hung].fault.unwrap();
        assert_eq!(fault, Fault::Silent);
        assert!(at - hung_at <= Duration::from_secs(limit_s));
    }
}

#[test]
fn an_idle_link_lives_through_hours_and_their_changes_of_key() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    let began = path.ends[0].session.quic.as_ref().unwrap().began;
    for _ in 0..3 {
        let keyed_at = path.ends[0].session.quic.as_ref().unwrap().keyed_at;
        path.run_ms(3_602_000);
        assert_eq!(path.time_ms(2400), 30);
        let quic = path.ends[0].session.quic.as_ref().unwrap();
        assert!(quic.began == began && quic.keyed_at > keyed_at);
    }
}

#[test]
fn a_flood_of_tickets_gets_a_handshake_every_two_seconds() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    let mut handshakes = std::collections::BTreeSet::new();
    for number in 0..200 {
        let (end, ticket) = (&mut path.ends[0], TcpFrame::Ticket([number; 16]));
        (end.session).handle_tcp(path.now, Some(&mut end.port), ticket);
        path.run_ms(50);
        handshakes.extend(path.ends[0].session.quic.as_ref().map(|it| it.began));
    }
    assert!((4..=6).contains(&handshakes.len()), "{}", handshakes.len());
}
