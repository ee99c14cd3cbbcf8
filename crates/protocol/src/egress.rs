//! What bytes sent to a phone cost on a relay's uplink.

use crate::{CertifiedPage, Directory, Selection, Settings};

/// A TLS 1.3 record's header, type and tag, and the most that it carries.
const RECORD_HEADER_BYTES: usize = 22;
const RECORD_PAYLOAD_BYTES: usize = 16 << 10;
/// Ethernet, IP and TCP headers, and the payload that they carry at an MTU of 1,500.
const PACKET_HEADER_BYTES: usize = 66;
const PACKET_PAYLOAD_BYTES: usize = 1448;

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
    page as f64 * 1000.0 / f64::from(settings.round_ms)
}

/// About what each relay sends to relays and agents: its part of six copies of every offered column,
/// and one copy of every page for the followers.
pub fn mesh_kbit(directory: &Directory) -> u64 {
    let (settings, lanes) = (
        &directory.settings,
        directory.organizers.iter().map(|it| it.lanes),
    );
    let offered = match directory.selection() {
        Selection::Committee => lanes.map(u64::from).sum(),
        Selection::Rota => u64::from(settings.pace),
    };
    let columns = 6 * offered / directory.relays.len().max(1) as u64 + u64::from(settings.pace);
    let round_bytes = columns * u64::from(settings.column_bytes) * u64::from(settings.buckets);
    8 * round_bytes / u64::from(settings.round_ms)
}
