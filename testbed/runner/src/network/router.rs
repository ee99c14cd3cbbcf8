//! An ordinary wide-area network on one machine, for the kernel's own TCP and for UDP.
//!
//! In a network namespace of its own, packets within 127.0.0.0/16 are routed into a TUN device.
//! This process passes each through its sender's uplink, holds it for its path's delay, loses some,
//! and writes the rest back. That needs `unshare`, `ip` and `/dev/net/tun`, and neither root nor the
//! kernel's netem.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::RangeInclusive;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::nice;
use tun_rs::{DeviceBuilder, SyncDevice};

use super::uplinks;

const MTU: u16 = 1500;
const ROUND_TRIP_MS: RangeInclusive<u64> = 40..=80;
/// In each direction.
const LOSS: f64 = 0.01;

const DEVICE: &str = "lossy";
/// Set for the process that starts inside the new namespace.
const INSIDE: &str = "LANTERN_LOSSY_NAMESPACE";
/// Each of the device's queues has a thread. The kernel keeps a flow on one queue.
const CORES_PER_QUEUE: usize = 4;
/// Deep enough that a thread which is kept waiting adds delay and no loss.
const QUEUE_PACKETS: u32 = 30_000;
/// Packets that a thread reads before it sends those that are due.
const BATCH: usize = 256;
/// While it holds packets, a thread reads and writes this often.
const TICK_MS: u64 = 2;
/// In steps of niceness. A real network does not slow down when its hosts are busy, and one that did
/// would have them send again what is only waiting here.
const PRECEDENCE: i32 = 10;

/// Packets carried, and those of them that this process held more than [`LATE_MS`] too long.
static CARRIED: AtomicU64 = AtomicU64::new(0);
static LATE: AtomicU64 = AtomicU64::new(0);
const LATE_MS: u64 = 10;
static IS_MENDED: AtomicBool = AtomicBool::new(false);

/// What lies between the uplinks.
#[derive(Clone, Copy, PartialEq)]
pub enum Paths {
    Perfect,
    Lossy,
}

/// Says whether the machine kept up with the network.
pub fn report() -> String {
    let (carried, late) = (CARRIED.load(Relaxed), LATE.load(Relaxed));
    format!("network: {carried} packets, of which {late} were over {LATE_MS} ms late")
}

/// Ends all delay and loss, for work that is no longer measured. Uplinks and silences stay.
pub fn mend() {
    IS_MENDED.store(true, Relaxed);
}

/// Starts this program again in a new namespace. There this returns, and from then on loopback is
/// routed for the process and its children.
pub fn enter(paths: Paths) -> Result<()> {
    if env::var_os(INSIDE).is_none() {
        // Inside, all but the network's threads give this back. Without the right, they only yield.
        let _ = nice(-PRECEDENCE);
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--net"]).env(INSIDE, "1");
        let again = unshare
            .arg(env::current_exe()?)
            .args(env::args_os().skip(1));
        return Err(again.exec()).context("this network needs `unshare`, from util-linux");
    }
    // The rules below would break a machine's real network, whatever the variable says.
    let devices = fs::read_to_string("/proc/net/route")?;
    ensure!(
        devices.lines().count() <= 1,
        "{INSIDE} is set outside a new namespace"
    );
    let device = DeviceBuilder::new().name(DEVICE).mtu(MTU).multi_queue(true);
    let device = (device.build_sync()).context("this network needs /dev/net/tun")?;
    route_loopback_through_device()?;
    for _ in 1..thread::available_parallelism()?.get() / CORES_PER_QUEUE {
        spawn(device.try_clone()?, paths)?;
    }
    spawn(device, paths)?;
    // On Linux a nice value belongs to one thread, and passes to the threads and processes that it starts.
    nice(PRECEDENCE)?;
    Ok(())
}

fn route_loopback_through_device() -> Result<()> {
    for setting in ["route_localnet", "accept_local"] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{DEVICE}/{setting}"), "1")?;
    }
    for scope in ["all", DEVICE] {
        fs::write(format!("/proc/sys/net/ipv4/conf/{scope}/rp_filter"), "0")?;
    }
    [
        "link set lo up",
        &format!("link set {DEVICE} txqueuelen {QUEUE_PACKETS}"),
        &format!("route add default dev {DEVICE} src 127.0.0.1 congctl cubic table 1"),
        // `iif lo` means sent from here. A socket that is not bound has no source yet.
        "rule add pref 1 iif lo from 127.0.0.0/16 to 127.0.0.0/16 table 1",
        "rule add pref 2 iif lo from 0.0.0.0/32 to 127.0.0.0/16 table 1",
        "rule add pref 3 table local",
        "rule delete pref 0",
    ]
    .into_iter()
    .try_for_each(ip)
}

fn ip(words: &str) -> Result<()> {
    let output = Command::new("ip").args(words.split(' ')).output();
    let output = output.context("this network needs `ip`, from iproute2")?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`ip {words}`: {complaint}");
    Ok(())
}

fn spawn(queue: SyncDevice, paths: Paths) -> Result<()> {
    queue.set_nonblocking(true)?;
    let run = move || carry(&queue, paths).expect("the network's device stays open");
    thread::Builder::new().name("router".into()).spawn(run)?;
    Ok(())
}

fn carry(queue: &SyncDevice, paths: Paths) -> io::Result<()> {
    let (started, mut rng) = (Instant::now(), rand::rng());
    let now_ms = || started.elapsed().as_millis() as u64;
    let mut held: BTreeMap<u64, Vec<Vec<u8>>> = BTreeMap::new();
    let (mut buffer, mut is_drained) = ([0; MTU as usize], true);
    loop {
        while let Some(due) = held.first_entry().filter(|due| *due.key() <= now_ms()) {
            let (due_ms, packets) = due.remove_entry();
            CARRIED.fetch_add(packets.len() as u64, Relaxed);
            if now_ms() > due_ms + LATE_MS {
                LATE.fetch_add(packets.len() as u64, Relaxed);
            }
            for packet in packets {
                queue.send(&packet)?;
            }
        }
        if held.is_empty() {
            // A signal only ends the wait early.
            let _ = poll(&mut [PollFd::new(queue, PollFlags::IN)], None);
        } else if is_drained {
            // Waking for each packet would cost this thread and the sender more than carrying it does.
            let tick = Duration::from_millis((now_ms() + 1).next_multiple_of(TICK_MS));
            thread::sleep(tick.saturating_sub(started.elapsed()));
        }
        is_drained = false;
        for _ in 0..BATCH {
            let packet = match queue.recv(&mut buffer) {
                Ok(length) => &mut buffer[..length],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    is_drained = true;
                    break;
                }
                Err(error) => return Err(error),
            };
            let Some(queued) = uplinks::pass(packet, Instant::now()) else {
                continue;
            };
            let path_ms = match paths {
                Paths::Perfect => 0,
                Paths::Lossy if IS_MENDED.load(Relaxed) => 0,
                Paths::Lossy if rng.random_bool(LOSS) => continue,
                // On average a packet waits half a tick to be read, and half to be written.
                Paths::Lossy => 1 + round_trip_ms(packet) / 2 - TICK_MS / 2,
            };
            let due_ms = (started.elapsed() + queued).as_millis() as u64 + path_ms;
            held.entry(due_ms).or_default().push(packet.into());
        }
    }
}

/// Each pair of ports is a path, with the same delay both ways for as long as it lasts.
fn round_trip_ms(packet: &[u8]) -> u64 {
    let [from, to] = uplinks::ports(packet).unwrap_or_default();
    let mut path = DefaultHasher::new();
    (from.min(to), from.max(to)).hash(&mut path);
    ROUND_TRIP_MS.start() + path.finish() % (ROUND_TRIP_MS.end() - ROUND_TRIP_MS.start())
}
