//! What each link costs, under the traffic of one of a country's relays at the light pace.
//!
//! This process is the relay. One child is its 2,000 agents, with 120 links on each socket as an agent
//! has, and another is its 120 peers. In each page's time an agent's link carries an invite, an offer, a
//! receipt and two page numbers, and five peers get an entry. `AGENTS`, `ENTRY_BYTES` and `PAGES` in the
//! environment change that. It counts every packet in its network namespace, so give it one of its own:
//! see docs/links.md.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use lantern_link::{Acceptor, Credentials, Dialler, Link, Order, Sender, Traffic, bind, encode};
use lantern_protocol::Identity;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::time::sleep;

const PEERS: u64 = 120;
const FOLLOWERS: u64 = 5;
const PAGE_MS: u64 = 4000;
/// For every link to move to QUIC.
const WARM_UP_PAGES: u64 = 6;
/// From the start of a page's time.
const OFFER_MS: u64 = 1500;
const ENTRY_MS: u64 = 2000;
const RECEIPT_MS: u64 = 2600;

static ME: LazyLock<Credentials> =
    LazyLock::new(|| Credentials::new(&Identity::from_seed(&[1; 32])));
static START_MS: LazyLock<u64> = LazyLock::new(|| setting("START_MS", now_ms()));
static PAGES: LazyLock<u64> = LazyLock::new(|| setting("PAGES", 6));
/// How long each timed message took to reach this process.
static WAITS_MS: Mutex<Vec<u64>> = Mutex::new(Vec::new());
static LINKS: Mutex<Vec<Sender>> = Mutex::new(Vec::new());

#[derive(Serialize, Deserialize)]
struct Message {
    /// When it was due to leave, if it is timed.
    due_ms: Option<u64>,
    filling: Bytes,
}

/// What one end of a link sends in each page's time: when, how, how many bytes, and whether it is timed.
type Script = Vec<(u64, Order, u64, bool)>;

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

async fn sleep_until(at_ms: u64) {
    sleep(Duration::from_millis(at_ms.saturating_sub(now_ms()))).await;
}

async fn play(mut link: Link, script: Script) {
    LINKS.lock().push(link.sender.clone());
    let send = async {
        for page in (now_ms() - *START_MS) / PAGE_MS + 1..WARM_UP_PAGES + *PAGES {
            for &(offset_ms, order, bytes, is_timed) in &script {
                let due_ms = *START_MS + page * PAGE_MS + offset_ms;
                sleep_until(due_ms).await;
                let message = Message {
                    due_ms: (is_timed && page >= WARM_UP_PAGES).then_some(due_ms),
                    filling: vec![0; bytes as usize].into(),
                };
                link.sender.push(order, encode(&message));
            }
        }
    };
    let receive = async {
        while let Ok(Message { due_ms, .. }) = link.receiver.receive().await {
            WAITS_MS.lock().extend(due_ms.map(|it| now_ms() - it));
        }
    };
    tokio::join!(send, receive);
}

async fn serve(listener: TcpListener, acceptor: Acceptor) {
    let peers = std::sync::Arc::new(Mutex::new(0..));
    for nth in 0.. {
        let (tcp, _) = listener.accept().await.unwrap();
        let (acceptor, peers) = (acceptor.clone(), peers.clone());
        tokio::spawn(async move {
            let link = acceptor.accept(tcp).await.unwrap();
            let script = if link.peer == ME.identity().public_key() {
                link.carry(Traffic::Relay);
                let bytes = setting("ENTRY_BYTES", 1_100_000);
                let follows = peers.lock().next() < Some(FOLLOWERS);
                Vec::from_iter(follows.then_some((ENTRY_MS, Order::Within(1), bytes, true)))
            } else {
                vec![
                    (0, Order::Any, 16, false),
                    (300 + nth % 3 * 400, Order::Any, 4, false),
                    (RECEIPT_MS, Order::Within(1), 650, false),
                    (3000 + nth % 3 * 400, Order::Any, 4, false),
                ]
            };
            tokio::spawn(play(link, script));
        });
    }
}

/// Makes so many links from one socket.
async fn dial(address: String, traffic: Traffic, links: u64) {
    let me = match traffic {
        Traffic::Relay => ME.clone(),
        Traffic::Agent => Credentials::new(&Identity::from_seed(&[2; 32])),
    };
    let dialler = Dialler::new(&me, None, None);
    for _ in 0..links {
        let (dialler, address) = (dialler.clone(), address.clone());
        tokio::spawn(async move {
            let link = dialler.connect(&address, ME.identity().public_key()).await;
            let link = link.unwrap();
            link.carry(traffic);
            let script = match traffic {
                Traffic::Relay => [0, 2000].map(|at_ms| (at_ms, Order::Any, 8, false)).into(),
                Traffic::Agent => vec![(OFFER_MS, Order::Any, 550, true)],
            };
            tokio::spawn(play(link, script));
        });
        sleep(Duration::from_millis(50)).await;
    }
}

fn resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, rest) = status.split_once("RssAnon:").unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

/// This process's processor time in µs, and the IP bytes that the namespace has received.
async fn counts_at(page: u64) -> [f64; 2] {
    sleep_until(*START_MS + page * PAGE_MS).await;
    let spent = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let devices = std::fs::read_to_string("/proc/net/dev").unwrap();
    let rows = devices.lines().filter_map(|it| it.split_once(':'));
    let bytes = rows.filter_map(|(_, row)| row.split_whitespace().next()?.parse::<f64>().ok());
    [spent.as_secs_f64() * 1e6, bytes.sum()]
}

/// Returns the namespace's bytes in each page's time. A message that is missing counts as for ever.
async fn report(who: &str, expected_each_page: u64, idle_kib: f64) -> f64 {
    let from = counts_at(WARM_UP_PAGES).await;
    let to = counts_at(WARM_UP_PAGES + *PAGES).await;
    let [spent_us, bytes] = [0, 1].map(|at| (to[at] - from[at]) / *PAGES as f64);
    let links = LINKS.lock().len() as f64;
    let on_quic = LINKS.lock().iter().filter(|it| it.stats().over_udp).count();
    let (each_us, each_kib) = (spent_us / links, (resident_kib() - idle_kib) / links);
    sleep(Duration::from_millis(PAGE_MS)).await;
    let mut waits_ms = WAITS_MS.lock();
    waits_ms.sort();
    let mut line = format!(
        "{who}: {on_quic} of {links} links on QUIC, each {each_us:.0} µs a page and {each_kib:.0} KiB"
    );
    if expected_each_page > 0 {
        for percent in [50, 99] {
            let wait = waits_ms.get((expected_each_page * *PAGES * percent / 100) as usize);
            let wait = wait.map_or("never".into(), |ms| format!("{ms} ms"));
            line += &format!("; p{percent} {wait}");
        }
    }
    println!("{line}");
    bytes
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (agents, idle_kib) = (setting("AGENTS", 2000), resident_kib());
    let words = Vec::from_iter(std::env::args().skip(1));
    match &words[..] {
        [who, address] if who == "agents" => {
            for first in (0..agents).step_by(PEERS as usize) {
                let links = PEERS.min(agents - first);
                tokio::spawn(dial(address.clone(), Traffic::Agent, links));
            }
            report("agents", 0, idle_kib).await;
        }
        [who, address] if who == "peers" => {
            tokio::spawn(dial(address.clone(), Traffic::Relay, PEERS));
            report("peers, and entries", FOLLOWERS, idle_kib).await;
        }
        _ => {
            let listener = bind::tcp(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
            let address = listener.local_addr().unwrap();
            let acceptor = Acceptor::with_udp(&ME, bind::udp(address).unwrap(), None).unwrap();
            tokio::spawn(serve(TcpListener::from_std(listener).unwrap(), acceptor));
            let children = ["agents", "peers"].map(|who| {
                let mut child = Command::new(std::env::current_exe().unwrap());
                child.args([who, &address.to_string()]);
                child.env("START_MS", START_MS.to_string()).spawn().unwrap()
            });
            let bytes = report("the relay, and offers", agents, idle_kib).await;
            for mut child in children {
                assert!(child.wait().unwrap().success());
            }
            println!("network: {:.0} kB a page", bytes / 1e3);
        }
    }
}
