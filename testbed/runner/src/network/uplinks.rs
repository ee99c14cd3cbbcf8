//! Relays' uplinks on the routed network: whose a packet is, how long it queues, and whether it is lost.
//!
//! All relays share one address, so a packet is a relay's if it comes from one of its ports, or from
//! the address that it dials from. A relay that goes through the proxy has the proxy bind that
//! address. One that does not dials an alias of its own, and the router swaps the packet's two
//! addresses, which leaves its checksums as they are.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lantern_protocol::RelayEntry;
use parking_lot::{Mutex, RwLock};

const MAX_HOSTS: u32 = 1024;
const FIRST_SOURCE: u32 = Ipv4Addr::new(127, 0, 4, 0).to_bits();
const FIRST_ALIAS: u32 = FIRST_SOURCE + MAX_HOSTS;
const ETHERNET_HEADER_BYTES: usize = 14;
/// A link passes this much at once, queues 100 ms more, and drops the rest.
const BURST_BYTES: f64 = 65_536.0;
const LONGEST_QUEUE: Duration = Duration::from_millis(100);

static HOSTS: LazyLock<RwLock<Hosts>> = LazyLock::new(RwLock::default);

#[derive(Default)]
struct Hosts {
    by_number: HashMap<u32, Arc<Uplink>>,
    by_port: HashMap<u16, Arc<Uplink>>,
}

/// A relay's machine. It is on the network until this is dropped.
pub struct Host {
    number: u32,
    ports: [u16; 2],
    uplink: Arc<Uplink>,
}

struct Uplink {
    bytes_per_s: Option<f64>,
    is_silent: AtomicBool,
    /// When the link will have sent all that it was given.
    idle_at: Mutex<Instant>,
}

impl Host {
    /// `None` is an uplink with no limit.
    pub fn of(relay: &RelayEntry, uplink_kbit: Option<u64>) -> Result<Self> {
        let port = |address: &str| address.parse().map(|it: SocketAddr| it.port());
        let ports = [port(&relay.mesh_address)?, port(&relay.public_address)?];
        Self::attach(ports, uplink_kbit)
    }

    fn attach(ports: [u16; 2], uplink_kbit: Option<u64>) -> Result<Self> {
        let uplink = Arc::new(Uplink {
            bytes_per_s: uplink_kbit.map(|kbit| kbit as f64 * 125.0),
            is_silent: false.into(),
            idle_at: Instant::now().into(),
        });
        let mut hosts = HOSTS.write();
        let number = (0..MAX_HOSTS).find(|number| !hosts.by_number.contains_key(number));
        let number = number.context("the network has too many relays")?;
        hosts.by_number.insert(number, uplink.clone());
        (hosts.by_port).extend(ports.map(|port| (port, uplink.clone())));
        Ok(Self {
            number,
            ports,
            uplink,
        })
    }

    /// The address from which the proxy dials for this relay.
    pub fn source(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(FIRST_SOURCE + self.number)
    }

    /// Where this relay dials another's mesh port.
    pub fn address_of(&self, peer: &Self) -> SocketAddr {
        (self.alias(), peer.ports[0]).into()
    }

    fn alias(&self) -> Ipv4Addr {
        Ipv4Addr::from_bits(FIRST_ALIAS + self.number)
    }

    /// While it is silent, every packet to or from the relay is lost.
    pub fn set_silent(&self, is_silent: bool) {
        self.uplink.is_silent.store(is_silent, Relaxed);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        let mut hosts = HOSTS.write();
        hosts.by_number.remove(&self.number);
        hosts.by_port.retain(|port, _| !self.ports.contains(port));
    }
}

impl Uplink {
    /// How long a packet queues. `None` if it is dropped.
    fn send(&self, packet_bytes: usize, now: Instant) -> Option<Duration> {
        let Some(bytes_per_s) = self.bytes_per_s else {
            return Some(Duration::ZERO);
        };
        let time = |bytes| Duration::from_secs_f64(bytes / bytes_per_s);
        let mut idle_at = self.idle_at.lock();
        let wait = (idle_at.saturating_duration_since(now)).saturating_sub(time(BURST_BYTES));
        (wait <= LONGEST_QUEUE).then(|| {
            *idle_at = now.max(*idle_at) + time((packet_bytes + ETHERNET_HEADER_BYTES) as f64);
            wait
        })
    }
}

/// The source and destination ports of an IPv4 packet of TCP or UDP.
pub(super) fn ports(packet: &[u8]) -> Option<[u16; 2]> {
    let header_bytes = 4 * usize::from(packet.first()? & 15);
    let [a, b, c, d] = *packet.get(header_bytes..)?.first_chunk()?;
    Some([u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d])])
}

/// Passes a packet through its sender's uplink, and returns how long it queues. `None` if it is lost.
pub(super) fn pass(packet: &mut [u8], now: Instant) -> Option<Duration> {
    let (ports, bytes) = (ports(packet)?, packet.len());
    let addresses = packet.get_mut(12..20)?;
    let [source, destination] = [0, 4].map(|at| {
        let address = addresses[at..].first_chunk().expect("there are 8 bytes");
        u32::from_be_bytes(*address)
    });
    let hosts = HOSTS.read();
    let numbered = |address: u32, first| hosts.by_number.get(&address.checked_sub(first)?);
    let alias = numbered(destination, FIRST_ALIAS);
    if alias.is_some() {
        addresses.rotate_left(4);
    }
    let [sender, receiver] =
        [(source, ports[0]), (destination, ports[1])].map(|(address, port)| {
            let is_relays = address < FIRST_SOURCE || alias.is_some();
            let listener = hosts.by_port.get(&port).filter(|_| is_relays);
            listener.or(numbered(address, FIRST_SOURCE)).or(alias)
        });
    let mut ends = sender.into_iter().chain(receiver);
    if ends.any(|end| end.is_silent.load(Relaxed)) {
        return None;
    }
    sender.map_or(Some(Duration::ZERO), |uplink| uplink.send(bytes, now))
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAYS: Ipv4Addr = Ipv4Addr::LOCALHOST;

    fn packet(from: (Ipv4Addr, u16), to: (Ipv4Addr, u16)) -> Vec<u8> {
        let mut packet = vec![0x45; 12];
        packet.extend([from.0, to.0].iter().flat_map(Ipv4Addr::octets));
        packet.extend([from.1, to.1].into_iter().flat_map(u16::to_be_bytes));
        packet.resize(1486, 0);
        packet
    }

    #[test]
    fn a_full_uplink_queues_and_then_drops_all_that_its_relay_sends() {
        let relay = Host::attach([1, 2], Some(12_000)).unwrap();
        let now = Instant::now();
        let senders = [
            ((RELAYS, 2), (RELAYS, 40_000)),
            ((RELAYS, 40_000), (relay.alias(), 9)),
            ((relay.source(), 40_000), (RELAYS, 9)),
        ];
        let sent = senders.iter().cycle().take(300);
        let waits = Vec::from_iter(sent.filter_map(|&(from, to)| pass(&mut packet(from, to), now)));
        // A packet takes a millisecond, and 43 of them fit in the burst.
        assert_eq!(waits.len(), 144);
        let inward = pass(&mut packet((RELAYS, 40_000), (RELAYS, 2)), now);
        assert_eq!(inward, Some(Duration::ZERO));
    }

    #[test]
    fn a_silent_relay_hears_no_answer_to_a_link_that_it_dialled() {
        let [caller, _callee] = [[3, 4], [5, 6]].map(|ports| Host::attach(ports, None).unwrap());
        let mut call = packet((RELAYS, 40_000), (caller.alias(), 5));
        assert!(pass(&mut call, Instant::now()).is_some());
        assert_eq!(call, packet((caller.alias(), 40_000), (RELAYS, 5)));
        let answer = packet((RELAYS, 5), (caller.alias(), 40_000));
        assert!(pass(&mut answer.clone(), Instant::now()).is_some());
        caller.set_silent(true);
        assert!(pass(&mut answer.clone(), Instant::now()).is_none());
    }
}
