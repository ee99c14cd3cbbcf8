use lantern_local_federation::founding::{self, Local};
use lantern_protocol::{
    Bucket, Certificate, CertifiedPage, Hash, Header, Page, PageNumber, Repair, Settings,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::Recent;

const SHARD: Shard = Shard(0);
const ROUND_MS: u64 = 2000;
const DELAY_MS: u64 = 30;

/// One shard of two buckets, its six replicas, and one follower.
struct World {
    local: Local,
    directories: Arc<Directories>,
    relays: Vec<Follower>,
    follower: RelayId,
    log: Vec<Vec<Bytes>>,
    heads: Vec<Hash>,
    served: Recent,
    in_flight: VecDeque<(u64, RelayId, RelayId, Message)>,
    silent: Vec<RelayId>,
    loss: f64,
    pages_received: usize,
    rng: StdRng,
    now_ms: u64,
}

impl World {
    fn new(seed: u64) -> Self {
        let settings = Settings {
            buckets: 2,
            shards: 1,
            ..Settings::sized_for(7, 1)
        };
        let (addresses, mut rng) = (vec![Default::default(); 7], StdRng::seed_from_u64(seed));
        let local = founding::local(settings, &addresses, &[1], &mut rng).unwrap();
        let directories = Arc::new(Directories::new(local.directory.clone()).unwrap());
        let relay = |id| Follower::new(RelayId(id), directories.clone());
        let follower = followers(&local.directory, SHARD).next().unwrap();
        Self {
            relays: (0..7).map(relay).collect(),
            follower,
            local,
            directories,
            log: Vec::new(),
            heads: vec![Hash::default(); 2],
            served: Recent::default(),
            in_flight: VecDeque::new(),
            silent: Vec::new(),
            loss: 0.0,
            pages_received: 0,
            rng,
            now_ms: 100 * ROUND_MS,
        }
    }

    fn replicas(&self) -> Vec<RelayId> {
        self.local.directory.replicas(SHARD).to_vec()
    }

    fn source(&self) -> RelayId {
        source(&self.local.directory, SHARD, self.follower)
    }

    fn follower(&mut self) -> &mut Follower {
        &mut self.relays[usize::from(self.follower.0)]
    }

    fn page(&mut self, bucket: usize, signers: usize) -> Bytes {
        let directory = self.directories.latest();
        let column_bytes = directory.settings.column_bytes;
        let page = Page {
            header: Header {
                bucket: Bucket(bucket as u16),
                number: PageNumber(self.log.len() as u64),
                round: Round(self.now_ms / ROUND_MS),
                directory: directory.version,
                previous: self.heads[bucket],
            },
            column_bytes,
            body: vec![self.rng.random(); 4 * usize::from(column_bytes)].into(),
            places: None,
        };
        let head = page.head(directory);
        let sign = |id: &RelayId| {
            (
                *id,
                Certificate::sign(&self.local.relays[usize::from(id.0)], &head),
            )
        };
        let mut signatures = Vec::from_iter(self.replicas().iter().take(signers).map(sign));
        signatures.sort_by_key(|(id, _)| *id);
        self.heads[bucket] = head;
        let certificate = Certificate(signatures).published(directory, SHARD, &head);
        CertifiedPage { page, certificate }.encode()
    }

    fn certify(&mut self) {
        let pages = vec![self.page(0, 4), self.page(1, 4)];
        let place = (self.log.len() as u64, Round(self.now_ms / ROUND_MS));
        for replica in self.replicas() {
            let relay = &mut self.relays[usize::from(replica.0)];
            relay.handle_certified(SHARD, place, pages.clone(), self.now_ms);
        }
        self.log.push(pages);
    }

    fn run(&mut self, time_ms: u64) {
        for _ in 0..time_ms / 10 {
            while let Some((_, from, to, message)) =
                self.in_flight.pop_front_if(|it| it.0 <= self.now_ms)
            {
                self.pages_received += usize::from(matches!(message, Message::Pages(_)));
                self.relays[usize::from(to.0)].handle_message(from, SHARD, message, self.now_ms);
            }
            for me in 0..7 {
                self.relays[me].handle_time(|_| Some(self.log.len() as u64), self.now_ms);
                while let Some(output) = self.relays[me].poll() {
                    self.carry_out(RelayId(me as u16), output);
                }
            }
            self.now_ms += 10;
        }
    }

    fn carry_out(&mut self, me: RelayId, output: Output) {
        match output {
            Output::Send(to, _, message) => self.send(me, to, message),
            Output::Read(to, _, numbers) => {
                let held = numbers
                    .rev()
                    .filter_map(|it| self.log.get(it as usize).cloned());
                Vec::from_iter(held)
                    .into_iter()
                    .for_each(|it| self.send(me, to, Message::Pages(it)));
            }
            Output::Publish(_, number, pages) => _ = self.served.insert(number, pages[1].clone()),
            Output::Void(_) => self.served = Recent::default(),
        }
    }

    fn send(&mut self, from: RelayId, to: RelayId, message: Message) {
        if !self.silent.contains(&from)
            && !self.silent.contains(&to)
            && !self.rng.random_bool(self.loss)
        {
            (self.in_flight).push_back((self.now_ms + DELAY_MS, from, to, message));
        }
    }

    fn run_rounds(&mut self, rounds: u64) {
        for _ in 0..rounds {
            self.certify();
            self.run(ROUND_MS);
        }
    }

    /// Runs a round, and returns how long its page took.
    fn timed_round(&mut self) -> u64 {
        self.certify();
        let began_ms = self.now_ms;
        while self.served.held().end < self.log.len() as u64 && self.now_ms < began_ms + ROUND_MS {
            self.run(10);
        }
        let took_ms = self.now_ms - began_ms;
        self.run(ROUND_MS - took_ms);
        took_ms - 10
    }

    fn assert_serves(&self, numbers: Range<u64>) {
        assert_eq!(self.served.held(), numbers);
        (numbers.clone())
            .for_each(|it| assert_eq!(self.served.get(it), Some(&self.log[it as usize][1])));
    }

    fn is_current(&mut self) -> bool {
        let now_ms = self.now_ms;
        self.follower().is_current(SHARD, now_ms)
    }
}

#[test]
fn each_page_crosses_once_and_a_silent_source_costs_one_trip() {
    let mut world = World::new(1);
    assert_eq!([(); 3].map(|()| world.timed_round()), [DELAY_MS; 3]);
    world.silent.push(world.source());
    assert_eq!([(); 3].map(|()| world.timed_round()), [290, 90, 90]);
    world.silent.clear();
    assert_eq!([(); 3].map(|()| world.timed_round()), [DELAY_MS; 3]);
    world.assert_serves(0..9);
    assert!(world.pages_received <= 10);
}

#[test]
fn a_follower_that_starts_late_serves_the_newest_first_and_fills_its_memory() {
    let mut world = World::new(2);
    world.silent.push(world.follower);
    world.run_rounds(200);
    world.silent.clear();
    world.run(1000);
    world.assert_serves(194..200);
    world.run_rounds(60);
    world.assert_serves(100..260);
}

#[test]
fn it_is_current_only_while_a_majority_speaks_with_or_without_pages() {
    let mut world = World::new(3);
    world.run_rounds(2);
    for (silent, is_current) in [(0, true), (2, true), (3, false), (0, true)] {
        world.silent = world.replicas()[..silent].to_vec();
        world.run(3 * ROUND_MS);
        assert_eq!(world.is_current(), is_current, "{silent} silent");
    }
}

#[test]
fn a_clock_that_is_set_back_keeps_no_silent_replica_in_touch() {
    let mut world = World::new(3);
    world.run_rounds(2);
    world.run(100);
    assert!(world.is_current());
    world.silent = world.replicas();
    world.now_ms -= 100 * ROUND_MS;
    world.run(3 * ROUND_MS);
    assert!(!world.is_current());
}

#[test]
fn lost_messages_and_silent_relays_cost_only_time() {
    for seed in 0..10 {
        let mut world = World::new(seed);
        world.loss = 0.3;
        for _ in 0..12 {
            world.silent =
                Vec::from_iter((0..7).map(RelayId).filter(|_| world.rng.random_bool(0.3)));
            let rounds = world.rng.random_range(1..8);
            world.run_rounds(rounds);
            world.assert_serves(world.served.held());
        }
        (world.silent, world.loss) = (Vec::new(), 0.0);
        world.run_rounds(40);
        world.assert_serves(0..world.log.len() as u64);
        assert_eq!(world.follower().forked().count(), 0, "seed {seed}");
    }
}

#[test]
fn a_lying_source_gets_nothing_served_and_holds_nothing_up_for_long() {
    let mut world = World::new(4);
    world.run_rounds(2);
    let (liar, heads) = (world.source(), world.heads.clone());
    world.silent.push(liar);
    for _ in 0..5 {
        let heads_before = world.heads.clone();
        let unsigned = vec![world.page(0, 3), world.page(1, 3)];
        world.heads = heads_before;
        let swapped = world.log[1].iter().rev().cloned().collect();
        let now_ms = world.now_ms;
        let lies = [
            Message::Pages(unsigned),
            Message::Pages(swapped),
            Message::Has { next: u64::MAX },
        ];
        lies.into_iter()
            .for_each(|lie| world.follower().handle_message(liar, SHARD, lie, now_ms));
        assert!(world.timed_round() < 1000);
    }
    assert_ne!(world.heads, heads);
    world.assert_serves(0..7);
}

#[test]
fn a_fork_is_reported_and_a_repair_drops_what_it_voids() {
    let mut world = World::new(5);
    world.run_rounds(3);
    let (kept, last_round) = (world.heads.clone(), Round(world.now_ms / ROUND_MS - 1));
    world.run_rounds(2);
    let void = world.log.split_off(3);
    world.heads = kept.clone();
    world.run_rounds(1);
    assert_eq!(Vec::from_iter(world.follower().forked()), [SHARD]);
    // Its branch is the evidence, however long the administrator takes.
    world.run_rounds(30);
    assert_eq!(world.served.held(), 0..5);
    assert!(!world.is_current());

    let mut next = world
        .local
        .directory
        .taking_effect(Round(world.now_ms / ROUND_MS));
    next.version = 2;
    next.repairs = vec![Repair {
        shard: SHARD,
        page: PageNumber(3),
        last_round: Some(last_round),
        heads: kept.clone(),
    }];
    let mut directories = Directories::clone(&world.directories);
    directories
        .add(next.sign(&world.local.federation).unwrap())
        .unwrap();
    world.directories = Arc::new(directories);
    (world.relays.iter_mut()).for_each(|it| it.handle_directories(world.directories.clone()));
    world.log.truncate(3);
    world.heads = kept;
    world.send(
        world.source(),
        world.follower,
        Message::Pages(void[1].clone()),
    );
    world.run(100);
    assert!(world.served.held().is_empty());
    world.run_rounds(2);
    world.assert_serves(0..5);
    assert_eq!(world.follower().forked().count(), 0);
}

#[test]
fn a_relay_cannot_make_a_replica_send_much() {
    let mut world = World::new(6);
    world.run_rounds(10);
    world.pages_received = 0;
    (0..100).for_each(|_| world.send(world.follower, world.source(), Message::Want(0..8)));
    world.send(
        world.follower,
        world.replicas()[4],
        Message::Want(0..u64::MAX),
    );
    world.run(1000);
    assert_eq!(world.pages_received as u64, WANTED_AT_ONCE);
}

#[test]
fn at_the_light_pace_a_relay_hears_only_the_numbers_and_afterwards_follows_again() {
    let mut world = World::new(1);
    let amend = |world: &mut World, change: fn(&mut Directory)| {
        let mut next = world
            .directories
            .latest()
            .successor(Round(world.now_ms / ROUND_MS));
        change(&mut next);
        let signed = next.sign(&world.local.federation).unwrap();
        Arc::make_mut(&mut world.directories).add(signed).unwrap();
        (world.relays.iter_mut()).for_each(|it| it.handle_directories(world.directories.clone()));
    };
    world.run_rounds(5);
    world.assert_serves(0..5);
    amend(&mut world, |it| it.lay_out(1, 32).unwrap());
    world.pages_received = 0;
    world.run_rounds(20);
    assert_eq!(world.pages_received, 0);
    assert!(world.served.held().is_empty() && !world.is_current());
    assert_eq!(world.follower().next_page(SHARD), Some(25));
    amend(&mut world, Directory::pace_for_whole);
    world.run_rounds(5);
    world.assert_serves(25..30);
    assert!(world.is_current());
}
