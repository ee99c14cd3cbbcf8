mod faults;
mod path;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use path::{Path, wide_area};

fn lengths(path: &Path) -> Vec<usize> {
    path.ends[1]
        .delivered
        .iter()
        .map(|(_, it)| it.len())
        .collect()
}

#[test]
fn every_message_arrives_once_and_in_its_order_whatever_the_path_does() {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let traffic = [Traffic::Agent, Traffic::Relay][seed as usize % 2];
        let mut path = Path::new(seed, traffic, wide_area(0.0));
        let mut sent: [Vec<Vec<u8>>; 3] = Default::default();
        for step in 0..200 {
            if rng.random_ratio(1, 15) {
                path.conditions.loss = [0.0, 0.01, 0.3, 1.0][rng.random_range(0..4)];
                path.conditions.jitter_ms = rng.random_range(0..40);
                path.conditions.duplication = rng.random_range(0.0..0.1);
                path.ends[1].reading = rng.random_ratio(3, 4);
            }
            let (sequence, bits) = (rng.random_range(0..3), rng.random_range(0..19));
            let mut message = vec![0; 1 + rng.random_range(0..1 << bits)];
            rng.fill_bytes(&mut message);
            message[0] = sequence;
            let order = [Order::Any, Order::Within(1), Order::Within(2)][usize::from(sequence)];
            if path.push(order, message.clone()) {
                sent[usize::from(sequence)].push(message);
            }
            path.run_ms(rng.random_range(0..200));
            path.ends[1].reading |= step % 15 == 0;
        }
        (path.conditions.loss, path.ends[1].reading) = (0.01, true);
        path.run_ms(60_000);
        let mut got: [Vec<Vec<u8>>; 3] = Default::default();
        for (_, message) in std::mem::take(&mut path.ends[1].delivered) {
            got[usize::from(message[0])].push(message);
        }
        sent[0].sort();
        got[0].sort();
        assert!(got == sent, "seed {seed}");
        assert_eq!(path.ends[0].session.stats().queued_bytes, 0, "seed {seed}");
        path.conditions = wide_area(0.0);
        path.run_ms(300_000);
        assert_eq!(path.over_udp(), [true; 2], "seed {seed}");
    }
}

#[test]
fn a_lost_packet_holds_up_only_its_own_sequence() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.lose(&[0]);
    let orders = [
        Order::Within(1),
        Order::Within(1),
        Order::Within(2),
        Order::Any,
    ];
    for (length, order) in orders.into_iter().enumerate() {
        path.push(order, vec![0; length]);
    }
    path.run_ms(30);
    assert_eq!(lengths(&path), [2, 3]);
    path.run_ms(90);
    assert_eq!(lengths(&path), [2, 3, 0, 1]);
}

#[test]
fn small_messages_overtake_bulk() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.0));
    for length in [1 << 20, 180_000, 25_000] {
        path.push(Order::Any, vec![0; length]);
    }
    path.run_ms(1000);
    assert_eq!(lengths(&path), [25_000, 180_000, 1 << 20]);
}

#[test]
fn a_lost_tail_costs_little_more_than_a_round_trip() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    (0..20).for_each(|_| _ = path.time_ms(200));
    path.lose(&[0]);
    let took_ms = path.time_ms(200);
    assert!(took_ms <= 30 + 75, "{took_ms}");
}

#[test]
fn a_countrys_entry_crosses_a_lossy_path_within_half_a_second() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.01));
    let times = Vec::from_iter((0..20).map(|_| path.time_ms(1_100_000)));
    assert!(times.iter().all(|ms| *ms < 500), "{times:?}");
}

#[test]
fn random_loss_costs_a_long_message_a_round_trip_and_seldom_more() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.01));
    let mut times = Vec::from_iter((0..100).map(|_| path.time_ms(180_000)));
    times.sort();
    assert!(times[94] < 120 && times[99] < 250, "{times:?}");
}

#[test]
fn the_window_outlasts_idleness_and_random_loss() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.01));
    for _ in 0..100 {
        path.conditions.loss = 0.01;
        path.time_ms(180_000);
        path.conditions.loss = 0.0;
        let took_ms = path.time_ms(180_000);
        assert!(took_ms < 60, "{took_ms}");
    }
}

#[test]
fn a_bottleneck_is_filled_and_not_flooded() {
    for (bits_per_s, loss, queue_ms) in [(10_000_000, 0.01, 50), (1_000_000, 0.03, 200)] {
        let mut path = Path::new(0, Traffic::Relay, wide_area(loss));
        path.conditions.bottleneck = Some((bits_per_s, Duration::from_millis(queue_ms)));
        for _ in 0..600 {
            (0..10).for_each(|_| _ = path.push(Order::Any, vec![0; 20_000]));
            path.run_ms(100);
            assert!(path.over_udp()[0]);
        }
        let carried =
            8.0 * 20_000.0 * path.ends[1].delivered.len() as f64 / 60.0 / bits_per_s as f64;
        let overflowed = path.overflows as f64 / path.ends[0].trace.len() as f64;
        assert!(carried > 0.75 && overflowed < 0.1, "{carried} {overflowed}");
    }
}

#[test]
fn packets_do_not_depend_on_what_messages_hold() {
    let trace = |fill: u8| {
        let mut path = Path::new(5, Traffic::Relay, wide_area(0.03));
        let before = path.ends[0].trace.len();
        for length in (0..100_000).step_by(3333) {
            path.push(Order::Any, (0..length).map(|at| at as u8 & fill).collect());
            path.run_ms(50);
        }
        std::mem::take(&mut path.ends[0].trace).split_off(before)
    };
    assert_eq!(trace(0), trace(0xff));
}

#[test]
fn a_reader_that_stalls_holds_a_bounded_number_of_bytes_at_each_end() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.ends[1].reading = false;
    let mut taken = 0;
    for _ in 0..1000 {
        taken += usize::from(path.push(Order::Any, vec![0; 10_000]));
        path.run_ms(20);
    }
    // The sender's queue, quinn's receive window and the reader's queue hold 1 MiB each.
    assert!(taken * 10_000 <= (3 << 20) + 20_000, "{taken}");
    assert!(path.over_udp()[0]);
    assert!((path.ends[0].session).push(path.now, Room::Backlog, Order::Any, Bytes::new()));
    path.ends[1].reading = true;
    path.run_ms(10_000);
    assert_eq!(path.ends[1].delivered.len(), taken + 1);
}

#[test]
fn a_peer_that_withholds_one_message_cannot_pile_up_others() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    let (now, session) = (path.now, &mut path.ends[1].session);
    session.limit_messages(10_000);
    let taken = (2..10_000).take_while(|&number| {
        let frame = TcpFrame::Message(
            Header {
                stretch: Default::default(),
                number,
                back: 1,
                is_piped: false,
            },
            vec![0; 10_000].into(),
        );
        session.handle_tcp(now, None, frame);
        session.poll_message() == Ok(None)
    });
    assert!(taken.count() * 10_000 < 7 << 20);
    assert_eq!(session.poll_message(), Err(Fault::Malformed));
}

#[test]
fn a_message_that_is_too_long_ends_the_link() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.ends[1].session.limit_messages(10_000);
    path.time_ms(10_000);
    path.push(Order::Any, vec![0; 10_001]);
    path.run_ms(100);
    assert_eq!(path.ends[1].fault.unwrap().1, Fault::TooLong);
}

#[test]
fn an_offer_and_its_acknowledgement_cost_few_bytes() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.ends.iter_mut().for_each(|end| end.trace.clear());
    for _ in 0..1000 {
        path.push(Order::Any, vec![0; 1000]);
        path.run_ms(500);
    }
    let ip_bytes = |at: usize| {
        path.ends[at]
            .trace
            .iter()
            .map(|it| it.1 + 28)
            .sum::<usize>()
            / 1000
    };
    assert!(
        ip_bytes(0) <= 1000 + 70 && ip_bytes(1) <= 58,
        "{} {}",
        ip_bytes(0),
        ip_bytes(1)
    );
}
