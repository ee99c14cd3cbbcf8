//! A model of a morning on six relays that are all busy. See README.md.
use std::collections::BTreeMap;

const RUNS: usize = 4;
const BLOCKS: usize = 56;
const TICK: u64 = 10;

fn setting(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

struct Random(u64);
impl Random {
    fn unit(&mut self) -> f64 {
        self.0 = self
            .0
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }
}

struct Phone {
    bucket: usize,
    opened: u64,
    began: u64,
    pair: [usize; 2],
    leaves: Option<u64>,
    /// For each block, the runs that she has, and the fetch that is out.
    blocks: Vec<(usize, Option<usize>)>,
    window: usize,
    run_ms: f64,
    trip: u64,
    link_free: u64,
    back: u64,
    done: bool,
    wakes: u64,
    /// When she joined the circular scan, and the departure of the last block that she asked for.
    joined: Option<u64>,
    place: u64,
}

struct Fetch {
    phone: usize,
    block: usize,
    since: u64,
    /// When her backlog began, or when the block departs if she keeps her place.
    rank: u64,
    next: [usize; 2],
    ended: bool,
    /// When the phone knows that it has ended.
    known: u64,
}

/// Bucket, block from the newest, and run.
type Spot = (usize, usize, usize);
type Reader = (usize, usize);

#[derive(Default)]
struct Relay {
    /// Readers, the oldest fetch, and the oldest backlog.
    spots: BTreeMap<Spot, (Vec<Reader>, u64, u64)>,
    jobs: Vec<(f64, Spot, Vec<Reader>)>,
    taken: u64,
    readers: u64,
}

fn queue(relay: &mut Relay, fetches: &[Fetch], phones: &[Phone], reader: Reader) {
    let (fetch, phone) = (&fetches[reader.0], &phones[fetches[reader.0].phone]);
    let spot = (phone.bucket, fetch.block, fetch.next[reader.1]);
    let all = relay
        .spots
        .entry(spot)
        .or_insert((vec![], u64::MAX, u64::MAX));
    all.0.push(reader);
    (all.1, all.2) = (all.1.min(fetch.since), all.2.min(fetch.rank));
}

fn end(fetch: &mut Fetch, phone: &mut Phone, now: u64) {
    let (runs, had) = (
        fetch.next[0].min(fetch.next[1]),
        &mut phone.blocks[fetch.block].0,
    );
    let new = runs.saturating_sub(*had);
    *had += new;
    phone.link_free = phone.link_free.max(now) + (new as f64 * phone.run_ms) as u64;
    (fetch.ended, fetch.known) = (true, phone.link_free + phone.trip);
    phone.wakes = phone.wakes.min(fetch.known);
    phone.leaves = phone
        .leaves
        .map(|it| (it + 96 * new as u64).min(now + 8300));
}

fn main() {
    let [prepare, own, live] =
        [("PREPARE_S", 11.0), ("PHONE_S", 0.3), ("LIVE_CORES", 1.6)].map(|it| setting(it.0, it.1));
    let [
        period,
        train_ms,
        train_wait,
        gather,
        share,
        order,
        slow,
        minutes,
        rate,
    ] = [
        ("PERIOD_MS", 90e3),
        ("TRAIN_MS", 45e3),
        ("TRAIN_WAIT_MS", 20e3),
        ("GATHER_MS", 0.0),
        ("SHARE", 4.0),
        ("ORDER", 0.0),
        ("SLOWEST_MBIT", 20.0),
        ("MINUTES", 30.0),
        ("PERCENT", 100.0),
    ]
    .map(|it| setting(it.0, it.1) as u64);
    let wait = setting("WAIT_MS", 5e3) as u64;
    let [wheel, step, ahead, idle] = [
        ("WHEEL", 0.0),
        ("STEP_MS", 3e3),
        ("AHEAD", 4.0),
        ("IDLE", 0.0),
    ]
    .map(|it| setting(it.0, it.1) as u64);
    let departure = |bucket: usize, block: usize, after: u64| {
        let (whole, phase) = (wheel * step, block as u64 * step + bucket as u64 * 7919);
        after + (phase + 1000 * whole - after) % whole
    };
    let [most_lag, near_wait, lone_steps] = [
        ("MOST_LAG_MS", 0.0),
        ("NEAR_WAIT_MS", 28e3),
        ("LONE_STEPS", 8.0),
    ]
    .map(|it| setting(it.0, it.1) as u64);
    let keeps_place = most_lag > 0;
    let hold = setting("HOLD_MS", 0.0) as u64;
    let mut random = Random(setting("SEED", 1.0) as u64);
    let orders = Vec::from_iter((0..4).map(|_| {
        let mut order = Vec::from_iter((0..6).map(|it| (random.unit().to_bits(), it)));
        order.sort();
        order
    }));
    let pair = |bucket: usize, nth: usize| {
        [0, 1].map(|it| orders[bucket / 8][(2 * (bucket % 8 + nth) + it) % 6].1)
    };
    let since_departure = |bucket: usize, now: u64| {
        (now + ((u64::from((bucket as u16).wrapping_mul(40_503)) * period) >> 16)) % period
    };
    let (mut phones, mut fetches, mut active, mut waits) =
        (Vec::<Phone>::new(), Vec::<Fetch>::new(), vec![], vec![]);
    let mut relays: [Relay; 6] = Default::default();
    let mut now = 100_000;
    let closing = now + minutes * 60_000;
    while now < closing || !active.is_empty() && now < closing + 400_000 {
        now += TICK;
        if now < closing
            && random.unit() < 32.0 * 0.434 * rate as f64 / 100.0 * TICK as f64 / 1000.0
        {
            let bucket = (32.0 * random.unit()) as usize;
            let mbit = if slow == 20 {
                20.0
            } else {
                slow as f64 * (100.0 / slow as f64).powf(random.unit())
            };
            let run_ms = 41e3 * 8.0 / mbit / 1e3;
            active.push(phones.len());
            phones.push(Phone {
                bucket,
                opened: now,
                began: now,
                pair: pair(bucket, 0),
                leaves: Some(now + 8300),
                blocks: vec![(0, None); BLOCKS],
                window: ((500.0 / run_ms) as usize).clamp(1, 8),
                run_ms,
                trip: 30 + (120.0 * random.unit()) as u64,
                link_free: 0,
                back: 0,
                done: false,
                wakes: 0,
                joined: None,
                place: 0,
            });
        }
        for &index in active.iter().filter(|_| now % 40 == 0) {
            let phone = &mut phones[index];
            if phone.wakes > now || phone.done {
                continue;
            }
            if phone.leaves.take_if(|it| *it <= now).is_some() {
                (phone.pair, phone.began, phone.back) = (pair(phone.bucket, 1), now, 0);
                phone.place = 0;
                (phone.blocks.iter_mut().filter_map(|it| it.1.take()))
                    .for_each(|it| fetches[it].ended = true);
            }
            phone.blocks.iter_mut().for_each(|it| {
                _ =
                    it.1.take_if(|it| fetches[*it].ended && fetches[*it].known <= now)
            });
            let known = phone
                .blocks
                .iter()
                .filter_map(|it| it.1)
                .filter(|it| fetches[*it].ended)
                .map(|it| fetches[it].known);
            phone.wakes = known
                .chain(phone.leaves)
                .chain(Some(phone.back).filter(|it| *it > now))
                .fold(now + 1000, u64::min);
            let mut out = phone.blocks.iter().filter(|it| it.1.is_some()).count();
            if out == 0 && phone.blocks.iter().all(|it| it.0 == RUNS) {
                phone.done = true;
                waits.push(now - phone.opened);
            }
            let mut blocks = Vec::from_iter((0..BLOCKS).filter(|it| phone.blocks[*it].0 < RUNS));
            if wheel > 0 && phone.leaves.is_none() {
                phone.joined.take_if(|_| !keeps_place || phone.back > now);
                let joined = *phone.joined.get_or_insert(now.max(phone.back));
                blocks.sort_by_cached_key(|it| departure(phone.bucket, *it, joined + 1000));
                phone.window = phone.window.min(ahead as usize);
            }
            for block in blocks {
                let phone = &mut phones[index];
                if let (had @ ..RUNS, None) = phone.blocks[block]
                    && out < phone.window
                    && phone.back <= now
                {
                    (out, phone.blocks[block].1) = (out + 1, Some(fetches.len()));
                    if keeps_place {
                        let place = Some(phone.place).filter(|it| now < it + most_lag);
                        let after = place.unwrap_or(now).min(now - step);
                        phone.place = departure(phone.bucket, block, after);
                    }
                    fetches.push(Fetch {
                        rank: if keeps_place {
                            phone.place
                        } else {
                            phone.began
                        },
                        phone: index,
                        block,
                        since: now,
                        next: [had; 2],
                        ended: false,
                        known: 0,
                    });
                    for (side, relay) in phone.pair.into_iter().enumerate() {
                        queue(
                            &mut relays[relay],
                            &fetches,
                            &phones,
                            (fetches.len() - 1, side),
                        );
                    }
                }
            }
        }
        if now % 1000 == 0 {
            active.retain(|it| !phones[*it].done);
        }
        let sinces: [u64; 32] = std::array::from_fn(|it| since_departure(it, now));
        for relay in &mut relays {
            let aboard = |spot: &Spot, began: u64| {
                let since = sinces[spot.0];
                since < train_ms && began + since <= now + 2000
            };
            let is_crowded = relay.spots.len() > 32;
            if now % 200 == 0 && is_crowded && wheel > 0 {
                let is_late = |spot: &Spot, since: u64, rank: u64| {
                    let due = if keeps_place {
                        rank
                    } else {
                        departure(spot.0, spot.1, since)
                    };
                    since
                        + if due < since + 20_000 {
                            near_wait
                        } else {
                            wait
                        }
                        < now
                };
                for (spot, all) in Vec::from_iter(
                    relay
                        .spots
                        .extract_if(.., |spot, it| is_late(spot, it.1, it.2)),
                ) {
                    for reader in all.0 {
                        let fetch = &mut fetches[reader.0];
                        if !fetch.ended && is_late(&spot, fetch.since, fetch.rank) {
                            end(fetch, &mut phones[fetch.phone], now);
                            phones[fetch.phone].back = now + step;
                        } else if !fetch.ended {
                            queue(relay, &fetches, &phones, reader);
                        }
                    }
                }
            } else if now % 100 == 0 && is_crowded && wheel == 0 {
                let late = |spot: &Spot, began| {
                    now.saturating_sub(if aboard(spot, began) {
                        train_wait
                    } else {
                        wait
                    })
                };
                for (spot, all) in Vec::from_iter(
                    relay
                        .spots
                        .extract_if(.., |spot, it| it.1 < late(spot, it.2)),
                ) {
                    for reader in all.0 {
                        let fetch = &mut fetches[reader.0];
                        if !fetch.ended && fetch.since < late(&spot, all.2) {
                            end(fetch, &mut phones[fetch.phone], now);
                            phones[fetch.phone].back = now + period - since_departure(spot.0, now);
                        } else if !fetch.ended {
                            queue(relay, &fetches, &phones, reader);
                        }
                    }
                }
            }
            // New pages take all four cores for a part of every four seconds.
            if ((now % 4000) as f64) < live * 1000.0 {
                continue;
            }
            relay.jobs.iter_mut().for_each(|it| it.0 -= TICK as f64);
            for (_, _, readers) in
                Vec::from_iter(relay.jobs.extract_if(.., |it| it.0 < TICK as f64 / 2.0))
            {
                for reader in readers {
                    let fetch = &mut fetches[reader.0];
                    fetch.next[reader.1] += 1;
                    match (fetch.ended, fetch.next) {
                        (false, [RUNS, RUNS]) => end(fetch, &mut phones[fetch.phone], now),
                        (false, next) if next[reader.1] < RUNS => {
                            queue(relay, &fetches, &phones, reader)
                        }
                        _ => {}
                    }
                }
            }
            while relay.jobs.len() < 4 {
                let trains = relay
                    .spots
                    .iter()
                    .take_while(|_| order < 5 && wheel == 0)
                    .filter(|(spot, it)| aboard(spot, it.2));
                let (mut oldest, mut fullest) = ([u64::MAX; 32], [0; 32]);
                for (spot, it) in trains {
                    (oldest[spot.0], fullest[spot.0]) = (
                        oldest[spot.0].min(it.2),
                        fullest[spot.0].max(it.0.len() as u64),
                    );
                }
                let first = oldest.iter().min().copied();
                let ready = relay
                    .spots
                    .iter()
                    .filter(|(_, it)| !is_crowded || it.1 + gather <= now);
                let key = |(spot, it): &(&Spot, &(Vec<Reader>, u64, u64))| {
                    let (readers, is_aboard) = (it.0.len() as u64, aboard(spot, it.2));
                    let worth = 1024 * (1 + now - it.1) * readers / (32 + readers);
                    let is_body = is_aboard && share * readers >= fullest[spot.0];
                    let is_due = is_aboard && (is_body || it.1 + hold <= now);
                    let (seniority, newness) = (
                        u64::MAX - oldest[spot.0],
                        (BLOCKS * RUNS - spot.1 * RUNS - spot.2) as u64,
                    );
                    match order {
                        _ if keeps_place && it.2 > now => {
                            let live = it.0.iter().filter(|it| !fetches[it.0].ended);
                            let ages = live.map(|it| 1 + now - phones[fetches[it.0].phone].began);
                            let (oldest, all) =
                                (ages.clone().max().unwrap_or(0), ages.sum::<u64>());
                            let spare = match idle {
                                1 => oldest,
                                2 if relay.taken % 8 != 1 => oldest,
                                3 => 1024 * all / (32 + readers),
                                4 => readers,
                                _ => worth,
                            };
                            (0, spare, worth)
                        }
                        _ if keeps_place => {
                            (1, (now - it.2).min((lone_steps + readers) * step), worth)
                        }
                        _ if wheel > 0 => match (departure(spot.0, spot.1, it.1), idle) {
                            (due, _) if due <= now => {
                                (1, 1024 * (1 + now - due) * readers / (32 + readers), 0)
                            }
                            (_, 0) => (0, worth, 0),
                            (due, 1) => (0, u64::MAX - due, 0),
                            _ => (0, readers, newness),
                        },
                        0 => (
                            u64::from(is_aboard && Some(oldest[spot.0]) == first),
                            0,
                            worth,
                        ),
                        1 => (seniority * u64::from(is_aboard), 0, worth),
                        2 => (
                            seniority * u64::from(is_aboard),
                            newness * u64::from(is_aboard),
                            worth,
                        ),
                        3 => (
                            seniority * u64::from(is_due),
                            newness * u64::from(is_body),
                            worth,
                        ),
                        4 => (
                            seniority * u64::from(is_body),
                            newness * u64::from(is_body),
                            worth,
                        ),
                        6 => (u64::MAX - it.2, newness, 0),
                        7 => ((1 + now - it.2) * readers / (share + readers), newness, 0),
                        8 => (
                            u64::from(is_aboard),
                            (1 + now - it.2) * readers / (share + readers),
                            newness,
                        ),
                        9 => (u64::from(is_aboard), 0, worth),
                        10 => (u64::from(is_aboard), 0, worth * readers.min(share)),
                        _ => (0, 0, worth),
                    }
                };
                let in_turn = (relay.taken % 16 == 15)
                    .then(|| relay.spots.iter().min_by_key(|it| it.1.1))
                    .flatten();
                let Some(&spot) = in_turn.or_else(|| ready.max_by_key(key)).map(|it| it.0) else {
                    break;
                };
                let mut readers = relay.spots.remove(&spot).unwrap().0;
                readers.retain(|it| !fetches[it.0].ended);
                for reader in readers.split_off(readers.len().min(128)) {
                    queue(relay, &fetches, &phones, reader);
                }
                if !readers.is_empty() {
                    (relay.taken, relay.readers) =
                        (relay.taken + 1, relay.readers + readers.len() as u64);
                    relay.jobs.push((
                        (prepare + own * readers.len() as f64) * 1000.0 / 225.0,
                        spot,
                        readers,
                    ));
                }
            }
        }
    }
    waits.extend(active.iter().map(|it| now - phones[*it].opened));
    waits.sort();
    let at = |percent: usize| waits[(waits.len() - 1) * percent / 100] / 1000;
    let [taken, readers] = relays
        .iter()
        .fold([0, 0], |all, it| [all[0] + it.taken, all[1] + it.readers]);
    print!(
        "{}; {}; {} s ({} unfinished, {} to a job)",
        at(50),
        at(99),
        at(100),
        active.len(),
        readers / taken
    );
}
