//! Measuring what phones ask of the link to stay level, so that no one client can inflate it.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use crate::load::Load;
use crate::queue::Network;
use crate::steady::SteadyBacklog;
use crate::uplink::Uplink;

/// One network counts for at most this part of the link, unless this many others ask as much. It may
/// take more while there is room. Either way, it takes six networks to fill the spare sixth of a link.
const NETWORK_AT_MOST: f64 = 1.0 / 32.0;
const OTHERS: usize = 5;
/// A greedy network asks for over this many times what it counts for. Large ones differ a little by chance.
const GREEDY_TIMES: u64 = 2;
/// Rates are averaged over about this time: two rounds, since the mesh's traffic comes in lumps.
const MEMORY_S: f64 = 4.0;
/// The most lag that is put down to lead-ins, and the least part of the link that works it off.
const MOST_LENT_S: f64 = 1.5;
const LEAST_SPARE: f64 = 0.05;
/// Steady backlog is assured of this many times its rate, since it comes a bucket at a time, but of no
/// more than this part of the room that the counted networks leave.
const STEADY_TIMES: f64 = 3.0;
const STEADY_OF_SPARE: f64 = 0.9;
/// The longest sleep of a dozing phone that always counts in full.
const SLEEP_S: f64 = 120.0;

#[derive(Default)]
pub(crate) struct Demand {
    networks: HashMap<Network, Asked>,
    mesh: Rate,
    /// What one network counted for at most, when last measured.
    most_bytes_per_s: u64,
    steady: SteadyBacklog,
    steady_bytes_per_s: u64,
    /// Of lead-ins, since the last measurement.
    lent_bytes: usize,
    /// The link's time that they have taken from new pages, and that its spare room has not made up.
    lent_s: f64,
}

#[derive(Default)]
struct Asked {
    streams: u32,
    pulls: Rate,
    /// Answers that waited as backlog.
    backlog: Rate,
    bytes_per_s: u64,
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

    /// Notes an answer that has gone as backlog. Returns whether the network takes more of those, and of
    /// new pages, than it counts for.
    pub fn add_pulled_backlog(&mut self, network: Network, wire_bytes: usize) -> bool {
        let asked = self.networks.entry(network).or_default();
        asked.backlog.new_bytes += wire_bytes;
        asked.bytes_per_s + asked.backlog.bytes_per_s as u64 > self.most_bytes_per_s
    }

    pub fn add_backlog(&mut self, network: Network, wire_bytes: u64) {
        self.steady.add(network, wire_bytes);
    }

    pub fn add_lead_in(&mut self, wire_bytes: usize) {
        self.lent_bytes += wire_bytes;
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
        let mut asked = Vec::with_capacity(self.networks.len());
        self.networks.retain(|_, network| {
            let streams = f64::from(network.streams) * stream_bytes_per_s;
            let bytes_per_s = (streams + network.pulls.update(elapsed_s)) as u64;
            network.bytes_per_s = bytes_per_s;
            asked.push((Reverse(bytes_per_s), network.longest_wait_us.take()));
            network.backlog.update(elapsed_s) >= 1.0 || bytes_per_s > 0
        });
        let shared = (asked.len() > OTHERS).then(|| asked.select_nth_unstable(OTHERS).1.0.0);
        let most = (most as u64).max(shared.unwrap_or(0));
        self.most_bytes_per_s = most;
        let asked = (asked.into_iter()).map(|(Reverse(bytes_per_s), wait)| (bytes_per_s, wait));
        let bytes_per_s = asked.clone().map(|(asked, _)| asked.min(most)).sum();
        // One that asks for more than it counts for may be waiting only behind itself.
        let waits = (asked.filter(|(asked, _)| *asked <= most))
            .filter_map(|(asked, wait)| Some((wait?, asked + 1)))
            .collect();
        let one_phone_bytes = (SLEEP_S * stream_bytes_per_s) as u64;
        self.steady_bytes_per_s = self.steady.measure((most, one_phone_bytes), elapsed_s);
        let mut load = Load {
            uplink_kbit: uplink.kbit.map(|link| link.try_into().unwrap_or(u32::MAX)),
            mesh_kbit: kbit(self.mesh.update(elapsed_s) as u64),
            phones_kbit: kbit(bytes_per_s),
            lag_ms: (crate::load::quantile(waits, 0.5).unwrap_or(0) / 1000) as u32,
        };
        // Backlog never lowers the pace.
        let lent_bytes = std::mem::take(&mut self.lent_bytes) as f64;
        let lent_s = self.lent_s + (uplink.bytes_per_s()).map_or(0.0, |link| lent_bytes / link);
        let repaid_s = LEAST_SPARE.max(1.0 - load.fill()) * elapsed_s;
        self.lent_s = (lent_s - repaid_s).clamp(0.0, MOST_LENT_S);
        load.lag_ms = load.lag_ms.saturating_sub((1e3 * self.lent_s) as u32);
        load
    }

    /// The part of the room that recent backlog keeps while new pages wait. Only networks that ask for
    /// more than they count for go short by it.
    pub fn steady_part(&self, load: Load) -> f64 {
        let phones_kbit = kbit(self.steady_bytes_per_s);
        let steady = Load {
            phones_kbit,
            ..load
        }
        .fill();
        (STEADY_TIMES * steady).min(STEADY_OF_SPARE * (1.0 - load.fill()))
    }

    /// The networks that ask for far more than they count for, if the link cannot carry all that is asked.
    /// While it can, they may be a carrier's phones, whose new pages matter more than anyone's backlog.
    pub fn greedy(&self, load: Load) -> HashSet<Network> {
        let phones_kbit = kbit(self.networks.values().map(|it| it.bytes_per_s).sum());
        if (Load {
            phones_kbit,
            ..load
        })
        .fill()
            <= 1.0
        {
            return HashSet::new();
        }
        let most = self.most_bytes_per_s.saturating_mul(GREEDY_TIMES);
        let greedy = self.networks.iter().filter(|(_, it)| it.bytes_per_s > most);
        greedy.map(|(network, _)| *network).collect()
    }
}

fn kbit(bytes_per_s: u64) -> u32 {
    (bytes_per_s / 125).try_into().unwrap_or(u32::MAX)
}
