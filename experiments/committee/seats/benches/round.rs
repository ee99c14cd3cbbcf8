//! What one shard's round costs its four seats, with no network: `cargo bench -p lantern-committee`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use lantern_committee::{Class, Message, Output, Seat, split};
use lantern_local_federation::founding;
use lantern_protocol::committee::{Duty, Seats};
use lantern_protocol::{RecordFormat, Round, Selection, Settings, Shard};
use rand::RngExt;

const RELAYS: u16 = 48;
const ROUNDS: u64 = 20;

#[derive(Default)]
struct Cost {
    /// By all four seats, before and after offers close.
    work: [Duration; 2],
    bytes: BTreeMap<String, usize>,
}

fn drain(seats: &mut [Seat; 4], duty: &Duty, cost: &mut Cost, phase: usize) -> Option<Output> {
    let (started, mut flying, mut chosen) = (Instant::now(), VecDeque::new(), None);
    loop {
        for (from, seat) in duty.seats.0.into_iter().zip(seats.iter_mut()) {
            while let Some(output) = seat.poll_output() {
                match output {
                    Output::Send(to, message) => flying.push_back((from, to, message)),
                    Output::Chosen(..) => chosen = Some(output),
                    _ => {}
                }
            }
        }
        let Some((from, to, message)) = flying.pop_front() else {
            cost.work[phase] += started.elapsed();
            return chosen;
        };
        let kind = match &message {
            Message::Pieces(_) => "pieces passed on",
            _ if phase == 0 => "tables",
            _ => "choosing",
        };
        let bytes = postcard::experimental::serialized_size(&message).unwrap();
        *cost.bytes.entry(kind.into()).or_default() += bytes;
        seats[duty.seats.position(to).unwrap()].handle_message(from, message);
    }
}

fn measure(organizers: usize, lanes: u16, (pace, width): (u16, u16)) {
    let rng = &mut rand::rng();
    let mut settings = Settings {
        pace,
        selection: Some(Selection::Committee),
        ..Settings::sized_for(RELAYS, 600_000)
    };
    settings.set_columns(RecordFormat::Short, width);
    let addresses = Vec::from_iter((0..RELAYS).map(|n| (format!("r{n}:1"), format!("r{n}:2"))));
    let keys = founding::local(settings, &addresses, &vec![lanes; organizers], rng).unwrap();
    let (directory, mut cost) = (&keys.directory, Cost::default());
    // Shards 0 to 2 have 16 buckets between them, which is the mean.
    for (round, shard) in (0..3 * ROUNDS).map(|n| (Round(n), Shard(n as u16 % 3))) {
        let leader = directory.replicas(shard)[0];
        let mut helpers = directory.candidates(shard, round);
        helpers.retain(|relay| *relay != leader);
        let seats = Seats([leader, helpers[0], helpers[1], helpers[2]]);
        let duty = Duty {
            shard,
            round,
            directory: 1,
            seats,
            columns: pace,
        };
        let mut seats = seats.0.map(|relay| {
            let identity = Arc::new(keys.relays[usize::from(relay.0)].clone());
            Seat::new(directory, duty, (relay, identity), rng)
        });
        drain(&mut seats, &duty, &mut cost, 0);
        let column = Vec::from_iter((0..width).map(|_| rng.random()));
        for agent in directory.organizers.iter().map(|entry| entry.id) {
            let lane = |_, _| Some((Class::new(agent.0 as u8 % 15), &column[..]));
            let offers = split(directory, &duty, lanes, lane, rng);
            let started = Instant::now();
            for (seat, offer) in seats.iter_mut().zip(offers) {
                seat.handle_offer(agent, offer).unwrap();
            }
            cost.work[0] += started.elapsed();
        }
        seats.iter_mut().for_each(Seat::close);
        let Some(Output::Chosen(pages, _)) = drain(&mut seats, &duty, &mut cost, 1) else {
            panic!("the round failed");
        };
        assert!(pages.iter().all(|page| *page == column.repeat(pace.into())));
    }
    // A relay takes four seats in each round of 2 s.
    let rounds = 3.0 * ROUNDS as f64;
    let [before, after] = cost.work.map(|work| work.as_secs_f64() / rounds);
    let mbit = |bytes: &usize| *bytes as f64 * 8.0 / rounds / 2e6;
    let parts = Vec::from_iter(
        cost.bytes
            .iter()
            .map(|(kind, it)| format!("{kind} {:.1}", mbit(it))),
    );
    println!(
        "{organizers} x {lanes} lanes, {pace} x {width} bytes: a relay takes {:.3} core and sends {:.1} Mbit/s ({}); a seat works {:.1} ms after offers close",
        (before + after) / 2.0,
        mbit(&cost.bytes.values().sum()),
        parts.join(", "),
        after * 1000.0 / 4.0,
    );
}

fn main() {
    measure(346, 1, (15, 292));
    for organizers in [150, 300, 600] {
        measure(organizers, 2, (20, 224));
    }
}
