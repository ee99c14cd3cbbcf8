mod path;

use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::packet::{Header, Place};
use super::*;
use path::{Conditions, Path, SECRET};

fn wide_area(loss: f64) -> Conditions {
    Conditions {
        one_way_ms: 30,
        loss,
        ..Conditions::default()
    }
}

fn lengths(path: &Path) -> Vec<usize> {
    path.delivered.iter().map(|(_, it)| it.len()).collect()
}

#[test]
fn every_message_arrives_once_and_in_its_order_whatever_the_path_does() {
    for seed in 0..60 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let traffic = [Traffic::Agent, Traffic::Relay][seed as usize % 2];
        let mut path = Path::new(seed, traffic, wide_area(0.0));
        let mut sent: [Vec<Vec<u8>>; 3] = Default::default();
        for _ in 0..200 {
            if rng.random_ratio(1, 15) {
                path.conditions.loss = [0.0, 0.01, 0.3, 1.0][rng.random_range(0..4)];
                path.conditions.jitter_ms = rng.random_range(0..40);
                path.conditions.duplication = rng.random_range(0.0..0.1);
                path.reading = rng.random_ratio(3, 4);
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
        }
        (path.conditions.loss, path.reading) = (0.01, true);
        path.run_ms(60_000);
        let mut got: [Vec<Vec<u8>>; 3] = Default::default();
        for (_, message) in path.delivered {
            got[usize::from(message[0])].push(message);
        }
        sent[0].sort();
        got[0].sort();
        assert!(got == sent, "seed {seed}");
        let stats = path.ends[0].stats();
        assert_eq!(
            (stats.queued_bytes, stats.over_udp),
            (0, true),
            "seed {seed}"
        );
        assert_eq!(path.ends[0].next_wake(), None, "seed {seed}");
    }
}

#[test]
fn a_lost_packet_holds_up_only_its_own_sequence() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.lose_next = 1;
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
    path.run_ms(60);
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
    path.lose_next = 1;
    assert_eq!(path.time_ms(200), 30 + 75);
}

#[test]
fn parity_spares_relays_the_round_trip() {
    for (length, lost) in [(30, 1), (5_000, 2), (25_000, 3)] {
        let mut path = Path::new(0, Traffic::Relay, wide_area(0.0));
        path.lose_next = lost;
        assert_eq!(path.time_ms(length), 30, "{length}");
    }
}

#[test]
fn a_path_that_loses_nothing_gets_no_parity() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.0));
    path.time_ms(1 << 20);
    path.trace.clear();
    path.time_ms(1000);
    assert_eq!(path.trace.len(), 1);
}

#[test]
fn the_window_outlasts_idleness_and_random_loss() {
    let mut path = Path::new(0, Traffic::Relay, wide_area(0.01));
    let mut times: Vec<u128> = (0..100).map(|_| path.time_ms(180_000)).collect();
    times.sort();
    assert!(times[94] < 60, "{times:?}");
}

#[test]
fn a_bottleneck_is_filled_and_not_flooded() {
    for (bits_per_s, loss, queue_ms) in [(10_000_000, 0.01, 50), (1_000_000, 0.03, 200)] {
        let mut path = Path::new(0, Traffic::Relay, wide_area(loss));
        path.conditions.bottleneck = Some((bits_per_s, Duration::from_millis(queue_ms)));
        for _ in 0..600 {
            (0..10).for_each(|_| _ = path.push(Order::Any, vec![0; 20_000]));
            path.run_ms(100);
            assert!(path.ends[0].stats().over_udp);
        }
        let carried = 8.0 * 20_000.0 * path.delivered.len() as f64 / 60.0 / bits_per_s as f64;
        let overflowed = path.overflows as f64 / path.trace.len() as f64;
        assert!(carried > 0.75 && overflowed < 0.1, "{carried} {overflowed}");
    }
}

#[test]
fn messages_move_to_the_stream_while_datagrams_are_blocked() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(1.0));
    assert_eq!(path.time_ms(5000), 30);
    assert_eq!(
        path.ends[0].stats().round_trip,
        Some(Duration::from_millis(60))
    );
    path.conditions.loss = 0.0;
    path.run_ms(6000);
    assert!(path.ends[0].stats().over_udp);
    path.conditions.loss = 1.0;
    assert!(path.time_ms(5000) < 1600);
    assert!(!path.ends[0].stats().over_udp);
}

#[test]
fn packets_do_not_depend_on_what_messages_hold() {
    let trace = |fill: u8| {
        let mut path = Path::new(5, Traffic::Relay, wide_area(0.03));
        for length in (0..100_000).step_by(3333) {
            path.push(Order::Any, (0..length).map(|at| at as u8 & fill).collect());
            path.run_ms(50);
        }
        path.trace
    };
    assert_eq!(trace(0), trace(0xff));
}

#[test]
fn a_reader_that_stalls_holds_a_bounded_number_of_bytes_at_each_end() {
    let mut path = Path::new(0, Traffic::Agent, wide_area(0.0));
    path.reading = false;
    let mut taken = 0;
    for _ in 0..1000 {
        taken += usize::from(path.push(Order::Any, vec![0; 10_000]));
        path.run_ms(20);
    }
    assert!(taken * 10_000 <= (2 << 20) + 20_000, "{taken}");
    assert!(path.ends[0].stats().over_udp);
    assert!(path.ends[0].push(Room::Backlog, Order::Any, Bytes::new()));
    path.reading = true;
    path.run_ms(10_000);
    assert_eq!(path.delivered.len(), taken + 1);
}

fn sealed(number: u32, header: Header, place: Place, bytes: &[u8]) -> Vec<u8> {
    let (mut out, ack_now) = (Datagrams::default(), true);
    let frame = Frame::Fragment {
        header,
        place,
        ack_now,
        bytes,
    };
    Keys::new(&SECRET, Side::Dialler).seal(number, &frame, &mut out);
    out.runs(1).next().unwrap().0.to_vec()
}

fn fragment(id: u32, after: u32, length: u32, block: u16, index: u8) -> Vec<u8> {
    sealed(
        id,
        Header { id, after, length },
        Place { block, index },
        b"hi",
    )
}

#[test]
fn altered_repeated_and_reflected_datagrams_are_ignored() {
    let (now, genuine) = (Instant::now(), fragment(1, 0, 2, 0, 0));
    let mut session = Session::new(&SECRET, Side::Acceptor, now);
    for at in 0..genuine.len() {
        let mut altered = genuine.clone();
        altered[at] ^= 1;
        assert!(!session.handle_datagram(now, &mut altered));
        assert!(!session.handle_datagram(now, &mut genuine.clone()[..at]));
    }
    assert!(!Session::new(&SECRET, Side::Dialler, now).handle_datagram(now, &mut genuine.clone()));
    assert!(session.handle_datagram(now, &mut genuine.clone()));
    assert!(!session.handle_datagram(now, &mut genuine.clone()));
    assert_eq!(session.poll_message(), Ok(Some(b"hi".to_vec())));
    assert_eq!(session.poll_message(), Ok(None));
}

#[test]
fn a_fragment_that_fits_no_message_ends_the_link() {
    for (mut datagram, fault) in [
        (fragment(1, 0, 101, 0, 0), Fault::TooLong),
        (fragment(1, 1, 2, 0, 0), Fault::Malformed),
        (fragment(1, 0, 50, 0, 0), Fault::Malformed),
        (fragment(1, 0, 2, 1, 0), Fault::Malformed),
        (fragment(1, 0, 2, 0, 1), Fault::Malformed),
    ] {
        let mut session = Session::new(&SECRET, Side::Acceptor, Instant::now());
        session.limit_messages(100);
        session.handle_datagram(Instant::now(), &mut datagram);
        assert_eq!(session.poll_message(), Err(fault));
    }
}

#[test]
fn a_peer_that_withholds_one_message_cannot_pile_up_others() {
    let now = Instant::now();
    let mut session = Session::new(&SECRET, Side::Acceptor, now);
    for id in 2..20_000 {
        session.handle_datagram(now, &mut fragment(id, 1, 2, 0, 0));
    }
    assert_eq!(session.arrivals.newest, 8192);
}
