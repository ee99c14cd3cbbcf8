//! What the mesh costs on relays' uplinks, and on an organizer's link.

use crate::{CertifiedPage, Directory, Hash, OrganizerEntry, RelayEntry, Settings, costs};

/// A TLS 1.3 record's header, type and tag, and the most that it carries.
const RECORD_HEADER_BYTES: usize = 22;
const RECORD_PAYLOAD_BYTES: usize = 16 << 10;
/// Ethernet, IP and TCP headers, and the payload that they carry at an MTU of 1,500.
const PACKET_HEADER_BYTES: usize = 66;
const PACKET_PAYLOAD_BYTES: usize = 1448;
pub const DEFAULT_UPLINK_MBIT: u32 = 1000;

/// One write, as TCP payload.
pub fn with_tls(bytes: usize) -> usize {
    bytes + RECORD_HEADER_BYTES * bytes.div_ceil(RECORD_PAYLOAD_BYTES)
}

/// One write, as the link carries it.
pub fn with_packets(bytes: usize) -> usize {
    let payload = with_tls(bytes);
    payload + PACKET_HEADER_BYTES * payload.div_ceil(PACKET_PAYLOAD_BYTES)
}

/// What one phone's stream takes of the link at the full pace.
pub fn stream_bytes_per_s(settings: &Settings) -> f64 {
    let page = with_packets(CertifiedPage::wire_bytes(settings, settings.pace));
    page as f64 * costs::pages_per_s(settings)
}

/// About what each relay sends to relays and agents: its part of seven copies of every offered column,
/// and one copy of every page for the followers. At the light pace it is only the replicas' copies.
pub fn mesh_kbit(directory: &Directory) -> u64 {
    let (settings, offered) = (&directory.settings, u64::from(directory.settings.pace));
    let relays = directory.relays.len().max(1) as u64;
    let columns = match directory.layout {
        Some(_) => (u64::from(settings.replicas - 1) * offered).div_ceil(relays),
        None => 7 * offered / relays + u64::from(settings.pace),
    };
    let round_bytes = columns * u64::from(settings.column_bytes) * u64::from(settings.buckets);
    8 * round_bytes / costs::page_ms(settings)
}

/// What an agent's links carry, day and night, in IP bytes a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AgentTraffic {
    pub up: f64,
    pub down: f64,
}

/// What a shard's round costs an agent beside her columns and the receipt's hashes: the invite, the
/// certificate, acknowledgements and packets' headers. journal/traffic.md itemizes them.
const ROUND: AgentTraffic = AgentTraffic {
    up: 340.0,
    down: 565.0,
};
/// Eight a round, however many shards there are.
const STAMPS: AgentTraffic = AgentTraffic {
    up: 770.0,
    down: 450.0,
};
/// Longer offers take more packets, each with its headers.
pub(crate) const UP_PER_BYTE: f64 = 1.045;
const MONTH_S: f64 = 30.0 * 86_400.0;

impl Directory {
    /// A relay's part of the phones is its weight over the sum of the working relays' weights. The
    /// weight is what the mesh leaves of its uplink, and at least a sixteenth of it.
    pub fn weight(&self, relay: &RelayEntry) -> u64 {
        let assumed = u64::from(DEFAULT_UPLINK_MBIT) * 1000;
        let kbit = self.uplink_kbit(relay).unwrap_or(assumed);
        (kbit.saturating_sub(mesh_kbit(self))).max(kbit.div_ceil(16))
    }
}

impl AgentTraffic {
    /// For an organizer who is listed so, at the full pace.
    pub fn of_listed(directory: &Directory, entry: &OrganizerEntry) -> Self {
        match directory.channels(entry.id) {
            Some(count) => Self::placing(
                &directory.settings,
                count.into(),
                directory.organizers.len(),
            ),
            None => Self::on_a_rota(
                &directory.settings,
                entry.lanes,
                directory.total_lanes(),
                directory.organizers.len(),
            ),
        }
    }

    /// Where so many organizers take turns with `all_lanes`.
    pub fn on_a_rota(settings: &Settings, lanes: u16, all_lanes: usize, organizers: usize) -> Self {
        let invited = (f64::from(settings.pace) / all_lanes as f64).min(1.0);
        Self::placing(settings, f64::from(lanes) * invited, organizers)
    }

    /// For one of so many organizers, who has `columns` of the mean page.
    pub fn placing(settings: &Settings, columns: f64, organizers: usize) -> Self {
        // Each shard's receipt has her offer's hash, its path and the root.
        let hashes = organizers.next_power_of_two().ilog2() as usize + 2;
        let hash_bytes = usize::from(settings.shards) * hashes * size_of::<Hash>();
        let (shards, hashes) = (f64::from(settings.shards), hash_bytes as f64);
        let offered = columns * f64::from(settings.buckets) * f64::from(settings.column_bytes);
        let (pages_per_s, rounds_per_s) = (
            costs::pages_per_s(settings),
            1000.0 / f64::from(settings.round_ms),
        );
        Self {
            up: pages_per_s * (shards * ROUND.up + offered * UP_PER_BYTE)
                + rounds_per_s * STAMPS.up,
            down: pages_per_s * (shards * ROUND.down + hashes) + rounds_per_s * STAMPS.down,
        }
    }
}

/// As in "1.00 Mbit/s up and 0.320 down, or 428 GB a month".
impl std::fmt::Display for AgentTraffic {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [up, down] = [self.up, self.down].map(|bytes| figure(bytes * 8.0 / 1e6));
        let month = figure((self.up + self.down) * MONTH_S / 1e9);
        write!(out, "{up} Mbit/s up and {down} down, or {month} GB a month")
    }
}

/// Three figures, so that rounding hides nothing of a small federation's costs.
pub fn figure(value: f64) -> String {
    let decimals = (2.0 - value.log10().floor()).clamp(0.0, 4.0) as usize;
    format!("{value:.decimals$}")
}
