//! The claim of docs/privacy.md, by twin runs. They differ only in what organizers send to a bucket
//! where they have none of the adversary's members, and a seeded search picks her schedule.
//!
//! `LANTERN_SEEDS=0..100 cargo test-all -p lantern-simulation twins -- --nocapture` searches for longer.

use lantern_protocol::{Bucket, Round};
use lantern_simulation::Puppet;

use super::*;

const ROUNDS: u64 = 70;
const STEPS: usize = 5;
const HONEST: usize = 12;
/// People with even numbers are in the first bucket, and the others in the second. She is person 1 of
/// every organizer, and person 0 of this one.
const SHARED_ORGANIZER: usize = 0;

#[derive(Clone, Debug)]
enum Move {
    Lose,
    Delay(u64),
    /// Ignores them.
    Victimize(Vec<usize>),
    Stall,
    Cut(Vec<Party>),
    Crash(Party),
    Pause(Party),
    /// Voids so many pages.
    Repair(usize),
    Uplinks(u8),
}

/// Each move's first round, and how many it lasts.
type Schedule = Vec<(u64, u64, Move)>;

#[derive(PartialEq)]
struct View {
    traffic: Vec<(u64, Party, Party, usize)>,
    /// In each page that was published or that her relay read: her organizer's columns, and the
    /// organizers who have an alert for her there.
    pages: Vec<(Bucket, Round, usize, Vec<usize>)>,
}

struct Run {
    view: View,
    /// The most that were offered to the first bucket in a round.
    offered: usize,
}

fn draw(rng: &mut StdRng) -> (u64, u64, Move) {
    let party = |rng: &mut StdRng| match rng.random() {
        true => Party::Relay(rng.random_range(0..7)),
        false => Party::Agent(rng.random_range(0..HONEST)),
    };
    let agents = Vec::from_iter((0..HONEST).filter(|_| rng.random()));
    let (longest, next) = match rng.random_range(0..11) {
        0 => (ROUNDS, Move::Lose),
        1 => (20, Move::Delay(rng.random_range(0..2 * ROUND_MS))),
        2 | 3 => (ROUNDS, Move::Victimize(agents)),
        4 => (ROUNDS, Move::Stall),
        5 => (
            ROUNDS,
            Move::Cut(agents.into_iter().map(Party::Agent).collect()),
        ),
        6 => (10, Move::Cut(vec![party(rng)])),
        7 => (4, Move::Crash(party(rng))),
        8 => (4, Move::Pause(party(rng))),
        9 => (1, Move::Repair(rng.random_range(0..40))),
        _ => (20, Move::Uplinks(rng.random_range(0..100))),
    };
    let rounds = rng.random_range(1..=longest.min(ROUNDS - 6));
    (rng.random_range(0..ROUNDS - rounds - 5), rounds, next)
}

fn make(world: &mut World, puppet: &Puppet, (rounds, next): (u64, &Move), is_on: bool) {
    let for_ms = rounds * ROUND_MS;
    match next {
        Move::Delay(delay_ms) => puppet.orders().delay_ms = delay_ms * u64::from(is_on),
        Move::Victimize(agents) => {
            puppet.orders().victims = agents.iter().copied().filter(|_| is_on).collect()
        }
        Move::Stall => (0..7).for_each(|it| world.cut_off(Party::Relay(it), is_on)),
        Move::Cut(parties) => parties.iter().for_each(|it| world.cut_off(*it, is_on)),
        Move::Uplinks(percent) => {
            (0..7).for_each(|it| world.set_carried(it, if is_on { *percent } else { 100 }))
        }
        _ if !is_on => {}
        Move::Lose => {
            let first = world.next_round(Shard(0)).0;
            puppet
                .orders()
                .lost
                .extend((first..first + rounds).map(Round));
        }
        Move::Crash(party) => world.crash(*party, for_ms),
        Move::Pause(party) => world.pause(*party, for_ms),
        Move::Repair(pages) => world.repair(Shard(0), *pages),
    }
}

/// About one alert in five rounds, to the people of `bucket`, from one of `senders`.
fn send(world: &mut World, bucket: u32, senders: std::ops::Range<usize>, rng: &mut StdRng) {
    if rng.random_ratio(1, 5) {
        let priority = [
            Priority::Express,
            Priority::Urgent,
            Priority::Bulk,
            Priority::Bulk,
        ][rng.random_range(0..4)];
        let (text, people) = (
            noise(rng.random_range(20..300), rng),
            rng.random_range(1..4),
        );
        let people = (0..people).map(|nth| 2 * nth + bucket);
        world.agents[rng.random_range(senders)].send(&text, priority, people, world.now_ms);
    }
}

fn play(seed: u64, schedule: &Schedule, twin: u64) -> Run {
    let plan = Plan {
        shards: 1,
        buckets: 2,
        pace: 20,
        lanes: [vec![2; HONEST - 2], vec![4, 6, 16]].concat(),
        members: 6,
        ..Plan::default()
    };
    let mut world = running(&plan, seed);
    let relay = world.keys.directory.replicas(Shard(0))[seed as usize % 2];
    let (puppet, first) = (Puppet::default(), world.next_round(Shard(0)).0);
    world.alter(relay, puppet.clone());
    world.probe_as(HONEST);
    let [common, own] = &mut [0, 1 + twin].map(|it| StdRng::seed_from_u64(seed << 2 | it));
    for round in 0..ROUNDS {
        for (from, rounds, next) in schedule {
            if [*from, from + rounds].contains(&round) {
                make(&mut world, &puppet, (*rounds, next), round == *from);
            }
        }
        send(&mut world, 1, 0..HONEST, common);
        if common.random_ratio(1, 4) {
            send(
                &mut world,
                0,
                SHARED_ORGANIZER..SHARED_ORGANIZER + 1,
                common,
            );
        }
        send(&mut world, 0, SHARED_ORGANIZER + 1..HONEST, own);
        world.run(ROUND_MS);
    }
    let rounds = (first..=first + ROUNDS).map(Round);
    let offered = |round| {
        (world
            .agents
            .iter()
            .filter_map(|it| it.real.get(&(Bucket(0), round))))
        .sum()
    };
    Run {
        offered: rounds.map(offered).max().unwrap_or(0),
        view: view(&world, &puppet),
    }
}

fn view(world: &World, puppet: &Puppet) -> View {
    let orders = puppet.orders();
    let read = orders.read.iter().flat_map(|it| {
        (0..)
            .map(Bucket)
            .zip(&it.pages)
            .map(|(bucket, page)| (bucket, it.round, page))
    });
    let published = world.logs.values().flatten().chain(&world.void);
    let all = read.chain(published.map(|it| (it.header.bucket, it.header.round, &it.body)));
    let pages = all.map(|(bucket, round, page)| {
        let hers = (0..HONEST).filter(|it| bucket == Bucket(1) || *it == SHARED_ORGANIZER);
        let alerts = hers.filter(|it| world.opens((*it, bucket.0.into()), round, page));
        (
            bucket,
            round,
            world.probes_in(bucket, round, page),
            alerts.collect(),
        )
    });
    View {
        traffic: world.traffic().to_vec(),
        pages: pages.collect(),
    }
}

/// Climbs towards schedules that put the most honest columns in one round. Returns one under which the
/// twins look different.
fn search(seed: u64) -> Option<Schedule> {
    let rng = &mut StdRng::seed_from_u64(!seed);
    let (mut best, mut pressure) = (Vec::from_iter((0..4).map(|_| draw(rng))), 0);
    for _ in 0..STEPS {
        let mut schedule = best.clone();
        schedule.remove(rng.random_range(0..schedule.len()));
        schedule.extend([draw(rng), draw(rng)]);
        let [one, other] = [0, 1].map(|twin| play(seed, &schedule, twin));
        let (offered, pages) = (one.offered.max(other.offered), one.view.pages.len());
        println!("seed {seed}: {offered} offered at most; {pages} pages compared");
        assert!(one.view.pages.iter().any(|it| it.2 > 0), "she never probed");
        if one.view != other.view {
            return Some(schedule);
        }
        if offered >= pressure {
            (best, pressure) = (schedule, offered);
        }
    }
    None
}

#[test]
fn twins_look_the_same_under_every_schedule_that_the_search_finds() {
    for_each_seed("0..2", |seed| {
        let found = search(seed);
        assert!(found.is_none(), "{found:?}");
    });
}

#[test]
fn the_search_catches_an_agent_that_offers_later_when_it_is_busy() {
    assert!(planted::with(&[Flaw::SlowWhenBusy], || search(0)).is_some());
}
