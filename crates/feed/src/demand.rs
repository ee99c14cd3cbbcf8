//! Measuring what phones ask of the link to stay level, so that no one client can inflate it.

use std::collections::HashMap;

use crate::load::Load;
use crate::queue::Network;
use crate::uplink::Uplink;

/// One network counts for at most this part of the link. It may take more while there is room.
const NETWORK_AT_MOST: f64 = 1.0 / 32.0;
/// Rates are averaged over about this time: two rounds, since the mesh's traffic comes in lumps.
const MEMORY_S: f64 = 4.0;

#[derive(Default)]
pub(crate) struct Demand {
    networks: HashMap<Network, Asked>,
    mesh: Rate,
}

#[derive(Default)]
struct Asked {
    streams: u32,
    pulls: Rate,
    /// Of anything in the newest class, since the last measurement.
    longest_wait_us: Option<u64>,
}

#[derive(Default)]
struct Rate {
    bytes_per_s: f64,
    new_bytes: usize,
}

impl Rate {
    fn update(&mut self, elapsed_s: f64) -> f64 {
        let new_bytes = std::mem::take(&mut self.new_bytes) as f64;
        self.bytes_per_s = (self.bytes_per_s * MEMORY_S + new_bytes) / (MEMORY_S + elapsed_s);
        self.bytes_per_s
    }
}

impl Demand {
    pub fn add_streams(&mut self, network: Network, change: i32) {
        let streams = &mut self.networks.entry(network).or_default().streams;
        *streams = streams.saturating_add_signed(change);
    }

    pub fn add_pull(&mut self, network: Network, wire_bytes: usize) {
        self.networks.entry(network).or_default().pulls.new_bytes += wire_bytes;
    }

    pub fn add_mesh(&mut self, wire_bytes: usize) {
        self.mesh.new_bytes += wire_bytes;
    }

    pub fn add_wait(&mut self, network: Network, wait_us: u64) {
        let longest = &mut self.networks.entry(network).or_default().longest_wait_us;
        *longest = Some(wait_us).max(*longest);
    }

    /// `stream_bytes_per_s` is what one stream takes at the full pace.
    pub fn measure(&mut self, uplink: &Uplink, stream_bytes_per_s: f64, elapsed_s: f64) -> Load {
        let most = (uplink.bytes_per_s()).map_or(f64::MAX, |link| link * NETWORK_AT_MOST);
        // On a link so thin that one phone passes the limit, each still counts as a phone.
        let most = most.max(stream_bytes_per_s);
        let (mut bytes_per_s, mut waits) = (0, Vec::new());
        self.networks.retain(|_, asked| {
            let streams = f64::from(asked.streams) * stream_bytes_per_s;
            let counted = most.min(streams + asked.pulls.update(elapsed_s)) as u64;
            bytes_per_s += counted;
            waits.extend(asked.longest_wait_us.take().map(|wait| (wait, counted + 1)));
            counted > 0
        });
        let kbit = |bytes_per_s: u64| (bytes_per_s / 125).try_into().unwrap_or(u32::MAX);
        Load {
            uplink_kbit: uplink.kbit.map(|link| link.try_into().unwrap_or(u32::MAX)),
            mesh_kbit: kbit(self.mesh.update(elapsed_s) as u64),
            phones_kbit: kbit(bytes_per_s),
            lag_ms: (crate::load::quantile(waits, 0.5).unwrap_or(0) / 1000) as u32,
        }
    }
}
