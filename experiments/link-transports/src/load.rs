//! A federation's traffic without its cryptography, over any transport.
//!
//! This process runs the relays, a thread each, and a child runs all the agents. In each round, each
//! shard's committee prepares, takes offers, forwards them, makes seven trips and commits. The chain
//! is timed from the close of offers to the commit. Every message's length is checked.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const RELAYS: u16 = 48;
const FIRST_PORT: u16 = 7400;
const ROUND_MS: u64 = 2000;
const LINKING_MS: u64 = 12_000;
const DIALLED_AT_ONCE: usize = 12;
const WARM_UP_ROUNDS: u64 = 5;
/// From the start of a shard's round.
const INVITE_MS: u64 = 300;
const OFFER_MS: u64 = 600;
const CLOSE_MS: u64 = 800;
const RECEIPT_MS: u64 = 1400;
/// The forward, which each seat sends to the next, and then the trips, which each sends to all.
const STEP_BYTES: [usize; 8] = [180_000, 10_000, 1000, 4000, 4000, 8000, 25_000, 25_000];

pub type Outlet = Arc<dyn Fn(Bytes) + Send + Sync>;

pub trait Transport: Clone + Send + Sync + 'static {
    type Dialler: Send + Sync;
    type Link: Link;
    fn dialler(&self) -> Self::Dialler;
    fn dial(
        from: &Self::Dialler,
        to: SocketAddr,
    ) -> impl Future<Output = io::Result<Self::Link>> + Send;
    fn listen(self, at: SocketAddr, accepted: Arc<dyn Fn(Self::Link) + Send + Sync>);
}

pub trait Link: Send + 'static {
    fn outlet(&self, between_relays: bool) -> Outlet;
    fn receive(&mut self) -> impl Future<Output = Option<Bytes>> + Send;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Kind {
    RelayHello,
    AgentHello,
    Filler,
    Offer,
    Step(usize),
    Append,
    Appended,
}

/// A shard's round, counted across all shards.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Duty(u64);

#[derive(Clone, Copy)]
struct Plan {
    agents: usize,
    rounds: u64,
    start_ms: u64,
}

#[derive(Default)]
struct Relay {
    me: u16,
    relays: HashMap<u16, Outlet>,
    agents: Vec<Outlet>,
    heard: HashMap<(Duty, Kind), usize>,
    next_step: HashMap<Duty, usize>,
    chains_ms: Vec<u64>,
    offers_ms: Vec<u64>,
}

impl Duty {
    fn seats(self) -> Vec<u16> {
        let leader = (self.0 % u64::from(RELAYS)) as u16;
        let others = (0..RELAYS).filter(|relay| *relay != leader);
        let helpers = others.sample(&mut ChaCha8Rng::seed_from_u64(self.0), 3);
        [vec![leader], helpers].concat()
    }

    fn is_measured(self) -> bool {
        self.0 >= WARM_UP_ROUNDS * u64::from(RELAYS)
    }
}

impl Plan {
    fn duties(self) -> impl Iterator<Item = Duty> {
        (0..(WARM_UP_ROUNDS + self.rounds) * u64::from(RELAYS)).map(Duty)
    }

    fn at_ms(self, duty: Duty, offset_ms: u64) -> u64 {
        self.start_ms + duty.0 * ROUND_MS / u64::from(RELAYS) + offset_ms
    }

    /// This process's cores over the measured rounds.
    fn cores(self, mut at_each_end: impl FnMut()) -> f64 {
        let [from, to] = [WARM_UP_ROUNDS, WARM_UP_ROUNDS + self.rounds].map(|rounds| {
            std::thread::sleep(until(self.start_ms + rounds * ROUND_MS));
            at_each_end();
            Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap()
        });
        (to - from).as_secs_f64() / self.seconds()
    }

    fn seconds(self) -> f64 {
        (self.rounds * ROUND_MS) as f64 / 1e3
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn until(at_ms: u64) -> Duration {
    Duration::from_millis(at_ms.saturating_sub(now_ms()))
}

fn address(relay: u16) -> SocketAddr {
    ([127, 0, 0, 1], FIRST_PORT + relay).into()
}

fn message(kind: Kind, duty: Duty, length: usize) -> Bytes {
    let mut bytes = postcard::to_stdvec(&(kind, duty, length)).unwrap();
    bytes.resize(length, 0);
    bytes.into()
}

fn parse(message: &[u8]) -> (Kind, Duty) {
    let (kind, duty, length): (_, _, usize) = postcard::from_bytes(message).unwrap();
    assert_eq!(message.len(), length);
    (kind, duty)
}

impl Relay {
    fn send(&self, to: &[u16], kind: Kind, duty: Duty, length: usize) {
        let message = message(kind, duty, length);
        (to.iter().filter_map(|relay| self.relays.get(relay))).for_each(|it| it(message.clone()));
    }

    fn tell_agents(&self, duty: Duty, length: usize) {
        let message = message(Kind::Filler, duty, length);
        self.agents.iter().for_each(|agent| agent(message.clone()));
    }

    /// The other seats, beginning with the next.
    fn others(&self, duty: Duty) -> Vec<u16> {
        let seats = duty.seats().into_iter().cycle();
        seats
            .skip_while(|it| *it != self.me)
            .skip(1)
            .take(3)
            .collect()
    }

    fn handle(&mut self, plan: Plan, kind: Kind, duty: Duty) {
        let heard = self.heard.entry((duty, kind)).or_default();
        *heard += 1;
        let since = |offset_ms| now_ms().saturating_sub(plan.at_ms(duty, offset_ms));
        match kind {
            Kind::Offer if duty.is_measured() => self.offers_ms.push(since(OFFER_MS)),
            Kind::Appended if *heard == 2 && duty.is_measured() => {
                self.chains_ms.push(since(CLOSE_MS))
            }
            Kind::Append => self.send(&duty.seats()[..1], Kind::Appended, duty, 100),
            Kind::Step(_) => self.advance(duty),
            _ => {}
        }
    }

    fn advance(&mut self, duty: Duty) {
        let heard = |step| (duty, Kind::Step(step));
        let senders = |step| if step == 0 { 1 } else { 3 };
        while let Some(&step) = self.next_step.get(&duty)
            && (step == 0 || self.heard.get(&heard(step - 1)) == Some(&senders(step - 1)))
        {
            let others = self.others(duty);
            self.next_step.insert(duty, step + 1);
            match STEP_BYTES.get(step) {
                Some(&bytes) => self.send(&others[..senders(step)], Kind::Step(step), duty, bytes),
                None if duty.seats()[0] == self.me => {
                    self.send(&others, Kind::Append, duty, 25_000)
                }
                None => {}
            }
        }
    }
}

async fn take_seat(relay: Arc<Mutex<Relay>>, plan: Plan, duty: Duty, seat: usize) {
    let next = relay.lock().others(duty)[0];
    for offset_ms in [0, INVITE_MS, CLOSE_MS, RECEIPT_MS] {
        sleep(until(plan.at_ms(duty, offset_ms))).await;
        let mut relay = relay.lock();
        if offset_ms <= INVITE_MS {
            relay.send(&[next], Kind::Filler, duty, 70_000);
        }
        match offset_ms {
            INVITE_MS if seat < 3 => relay.tell_agents(duty, 30),
            RECEIPT_MS if seat < 2 => relay.tell_agents(duty, 1500),
            CLOSE_MS => {
                relay.next_step.insert(duty, 0);
                relay.advance(duty);
            }
            _ => {}
        }
    }
}

/// Dials until it succeeds, and drains the link.
async fn link<T: Transport>(dialler: &T::Dialler, to: u16, hello: Kind) -> Outlet {
    loop {
        if let Ok(mut link) = T::dial(dialler, address(to)).await {
            let outlet = link.outlet(hello == Kind::RelayHello);
            outlet(message(hello, Duty(0), 30));
            tokio::spawn(async move {
                while let Some(message) = link.receive().await {
                    parse(&message);
                }
            });
            return outlet;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

async fn serve(relay: Arc<Mutex<Relay>>, plan: Plan, mut link: impl Link) {
    while let Some(message) = link.receive().await {
        match parse(&message) {
            (Kind::RelayHello, _) => drop(link.outlet(true)),
            (Kind::AgentHello, _) => relay.lock().agents.push(link.outlet(false)),
            (Kind::Filler, _) => {}
            (kind, duty) => relay.lock().handle(plan, kind, duty),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_relay<T: Transport>(transport: T, plan: Plan, relay: Arc<Mutex<Relay>>) {
    let (me, served, dialler) = (relay.lock().me, relay.clone(), transport.dialler());
    let accepted = move |link| drop(tokio::spawn(serve(served.clone(), plan, link)));
    transport.listen(address(me), Arc::new(accepted));
    let link = async |to| (to, link::<T>(&dialler, to, Kind::RelayHello).await);
    let links = futures_util::future::join_all((0..RELAYS).filter(|to| *to != me).map(link)).await;
    relay.lock().relays.extend(links);
    for duty in plan.duties() {
        if let Some(seat) = duty.seats().iter().position(|it| *it == me) {
            tokio::spawn(take_seat(relay.clone(), plan, duty, seat));
        }
    }
    std::future::pending().await
}

async fn run_agent<T: Transport>(transport: T, plan: Plan, seats: Arc<Vec<Vec<u16>>>) {
    let dialler = transport.dialler();
    let links = stream::iter(0..RELAYS).map(|to| link::<T>(&dialler, to, Kind::AgentHello));
    let links: Vec<Outlet> = links.buffered(DIALLED_AT_ONCE).collect().await;
    for (duty, seats) in plan.duties().zip(seats.iter()) {
        sleep(until(plan.at_ms(duty, OFFER_MS))).await;
        for (seat, length) in seats.iter().zip([1800, 1800, 200, 200]) {
            links[usize::from(*seat)](message(Kind::Offer, duty, length));
        }
    }
    std::future::pending().await
}

/// The IP packets and bytes that this network namespace has received.
fn network_counts() -> [f64; 2] {
    let devices = std::fs::read_to_string("/proc/net/dev").unwrap();
    let rows = devices
        .lines()
        .filter_map(|line| Some(line.split_once(':')?.1));
    let column = |at| {
        rows.clone()
            .map(move |row| row.split_whitespace().nth(at).unwrap())
    };
    [1, 0].map(|at| column(at).map(|count| count.parse::<f64>().unwrap()).sum())
}

/// Whatever is missing counts as for ever.
fn print_waits(name: &str, mut waits_ms: Vec<u64>, expected: usize) {
    waits_ms.sort();
    let at = |fraction: f64| waits_ms.get((fraction * expected as f64) as usize);
    let [p50, p99, p999] =
        [0.5, 0.99, 0.999].map(|it| at(it).map_or("never".into(), u64::to_string));
    let count = waits_ms.len();
    println!("{name}: p50 {p50} ms, p99 {p99} ms, p99.9 {p999} ms; {count} of {expected}");
}

/// `AGENTS` and `ROUNDS` in the environment set the size.
pub fn run(transport: impl Transport) {
    let number = |name| {
        std::env::var(name)
            .ok()
            .map(|it| it.parse::<u64>().unwrap())
    };
    let plan = Plan {
        agents: number("AGENTS").unwrap_or(300) as usize,
        rounds: number("ROUNDS").unwrap_or(25),
        start_ms: number("AGENTS_START_MS").unwrap_or(now_ms() + LINKING_MS),
    };
    match number("AGENTS_START_MS") {
        Some(_) => run_agents(&transport, plan),
        None => run_relays(&transport, plan),
    }
    std::process::exit(0);
}

fn run_agents(transport: &impl Transport, plan: Plan) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let seats = Arc::new(plan.duties().map(Duty::seats).collect::<Vec<_>>());
    for _ in 0..plan.agents {
        runtime.spawn(run_agent(transport.clone(), plan, seats.clone()));
    }
    println!("all agents: {:.2} cores", plan.cores(|| {}));
    std::thread::sleep(Duration::from_millis(4 * ROUND_MS));
    runtime.shutdown_background();
}

fn run_relays(transport: &impl Transport, plan: Plan) {
    let start = |me| {
        let relay = Arc::new(Mutex::new(Relay {
            me,
            ..Relay::default()
        }));
        let (transport, shared) = (transport.clone(), relay.clone());
        std::thread::spawn(move || run_relay(transport, plan, shared));
        relay
    };
    let relays: Vec<_> = (0..RELAYS).map(start).collect();
    let mut agents = Command::new(std::env::current_exe().unwrap());
    agents.args(std::env::args().skip(1));
    let mut agents = agents
        .env("AGENTS_START_MS", plan.start_ms.to_string())
        .spawn()
        .unwrap();
    let mut counts = Vec::new();
    let cores = plan.cores(|| counts.push(network_counts())) / f64::from(RELAYS);
    assert!(agents.wait().unwrap().success());
    let [packets, bytes] = [0, 1].map(|at| (counts[1][at] - counts[0][at]) / plan.seconds());
    println!("a relay: {cores:.3} cores");
    println!(
        "network: {packets:.0} packets/s, {:.0} Mbit/s",
        bytes * 8e-6
    );
    let all = |of: fn(&Relay) -> Vec<u64>| relays.iter().flat_map(|it| of(&it.lock())).collect();
    let duties = plan.rounds as usize * usize::from(RELAYS);
    print_waits(
        "offers",
        all(|it| it.offers_ms.clone()),
        4 * duties * plan.agents,
    );
    print_waits("chains", all(|it| it.chains_ms.clone()), duties);
}
