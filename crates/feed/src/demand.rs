//! Measuring what phones ask of the link to stay level, so that no one client can inflate it.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet, VecDeque};

use crate::credit::{Credit, Debts, Income, SLEEP_S};
use crate::load::Load;
use crate::queue::Network;
use crate::steady::SteadyBacklog;
use crate::uplink::Uplink;

/// One network counts for at most this part of the link, unless this many others ask as much. It may
/// take more while there is room. Either way, it takes six networks to fill the spare sixth of a link.
const NETWORK_AT_MOST: f64 = 1.0 / 32.0;
const OTHERS: usize = 5;
/// The spare sixth of a link absorbs less crowding than this, and no pace makes up for more than that.
const LEAST_CROWDING: f64 = 1.15;
const MOST_CROWDING: f64 = 2.0;
/// Phones that have lost their relay hold more than one feed for a while.
const SEEKING_TIMES: f64 = 1.25;
/// Their relay is known to be down only this much later, so a network that they may explain is not yet greedy.
const SPARED_S: f64 = 8.0;
/// While all that is asked takes no more of the link than this, every feed of a network waits as a phone.
const ROOMY: f64 = 0.9;
/// A greedy network asks for over this many times what it counts for. Large ones differ a little by chance.
const GREEDY_TIMES: u64 = 2;
/// Rates are averaged over about this time: two rounds, since the mesh's traffic comes in lumps.
const MEMORY_S: f64 = 4.0;
/// The most lag that is put down to lead-ins, and the least part of the link that works it off.
const MOST_LENT_S: f64 = 1.5;
const LEAST_SPARE: f64 = 0.02;
/// What backlog keeps of a full link, which works none of it off.
const BACKLOG_PART: f64 = 1.0 / 32.0;
/// Steady backlog is assured of this many times its rate, since it comes a bucket at a time, but of no
/// more than this part of the room that the counted networks leave.
const STEADY_TIMES: f64 = 3.0;
const STEADY_OF_SPARE: f64 = 0.9;
/// A carrier's dozing phones may take this much of what its others do.
const DOZING_PART: f64 = 0.4;
/// Whole backlogs are due while those of so many measurements, which outlast the 10 s, take at most this long
/// of the link, and new pages wait less than this. A crowd's would make everyone late.
const BACKLOG_WINDOW: usize = 12;
const MOST_BACKLOG_S: f64 = 4.0;
const MOST_LAG_MS: u32 = 2500;

#[derive(Default)]
pub(crate) struct Demand {
    networks: HashMap<Network, Asked>,
    mesh: Rate,
    /// What one network counted for at most, when last measured.
    most_bytes_per_s: u64,
    /// From [`crate::Outlook`].
    pub crowding: f64,
    /// What the link leaves beyond all that is counted, when last measured.
    spare_bytes_per_s: f64,
    /// For how long more has lately been asked than the link carries.
    overfull_s: f64,
    steady: SteadyBacklog,
    steady_bytes_per_s: u64,
    /// Of lead-ins, since the last measurement.
    lent_bytes: usize,
    /// The link's time that they have taken from new pages, and that its spare room has not made up.
    lent_s: f64,
    /// With that time.
    whole_lag_ms: u32,
    /// Whether all that is asked leaves the link some room.
    pub is_roomy: bool,
    /// Of backlogs that have credit, by measurement. The first are those since the last.
    credited: VecDeque<Credited>,
}

#[derive(Default)]
struct Credited {
    bytes: u64,
    /// The part of those that is for phones which say that they doze.
    dozing_bytes: u64,
}

#[derive(Default)]
struct Asked {
    streams: u32,
    pulls: Rate,
    /// The part of those that were lead-ins.
    lead_ins: Rate,
    /// Answers that waited as backlog.
    backlog: Rate,
    debts: Debts,
    /// The first pages of feeds for which it had no credit.
    redials: Rate,
    bytes_per_s: u64,
    /// As much of that as the link has room for.
    carried_bytes_per_s: f64,
    /// Of anything in the newest class, since the last measurement.
    waits: Waits,
}

impl Asked {
    /// `most` is what one network counts for.
    fn income(&self, most: f64) -> Income {
        Income {
            starts: most,
            backlogs: most.max(DOZING_PART * self.carried_bytes_per_s),
        }
    }

    fn borrow(&mut self, bytes: (u64, u64), feeds: (u32, f64), most: f64) -> Credit {
        self.debts.borrow(bytes, feeds, self.income(most))
    }

    /// A carrier's phones redial too, but for far less than their new pages take.
    fn with_redials(&self) -> u64 {
        self.bytes_per_s.max(self.redials.bytes_per_s as u64)
    }
}

#[derive(Default)]
struct Waits {
    count: u64,
    total_us: u64,
    longest_us: u64,
}

impl Waits {
    /// The longest of many phones' waits would make a relay seem short sooner for serving carriers.
    fn of_a_phone_us(self, streams: u32) -> Option<u64> {
        let mean_us = self.total_us.checked_div(self.count)?;
        Some(if streams > 1 {
            mean_us
        } else {
            self.longest_us
        })
    }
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

    pub fn add_pull(&mut self, network: Network, wire_bytes: usize, is_lead_in: bool) {
        let asked = self.networks.entry(network).or_default();
        asked.pulls.new_bytes += wire_bytes;
        asked.lead_ins.new_bytes += if is_lead_in { wire_bytes } else { 0 };
    }

    /// Notes an answer that has gone as backlog. Returns whether the network takes more of those, and of
    /// new pages, than it counts for.
    pub fn add_pulled_backlog(&mut self, network: Network, wire_bytes: usize) -> bool {
        let asked = self.networks.entry(network).or_default();
        asked.backlog.new_bytes += wire_bytes;
        asked.bytes_per_s + asked.backlog.bytes_per_s as u64 > self.most_bytes_per_s
    }

    /// Whether the network pulls far more than it counts for, and mostly lead-ins.
    /// A carrier's phones may poll for as much, but those that stayed ask for the newest page.
    pub fn pulls_mostly_lead_ins(&self, network: Network) -> bool {
        let most = self.most_bytes_per_s.saturating_mul(GREEDY_TIMES);
        (self.networks.get(&network)).is_some_and(|it| {
            let pulls = it.pulls.bytes_per_s;
            pulls > most as f64 && it.lead_ins.bytes_per_s > pulls / 2.0
        })
    }

    /// For a new feed, with the wire bytes of its first pages and lead-in, and of all its backlog.
    pub fn add_feed(
        &mut self,
        (network, dozes): (Network, bool),
        bytes @ (start_bytes, backlog_bytes): (u64, u64),
        uplink: &Uplink,
        stream_bytes_per_s: f64,
    ) -> Credit {
        let most = self.most(uplink);
        let asked = self.networks.entry(network).or_default();
        let credit = asked.borrow(bytes, (asked.streams, stream_bytes_per_s), most);
        match credit {
            Credit::None => asked.redials.new_bytes += start_bytes as usize,
            Credit::LeadIn => {}
            Credit::All => self.add_credited(backlog_bytes, dozes),
        }
        // Room that is kept for backlog which is hurried anyway would go to others, on top of it.
        if credit < Credit::All {
            self.steady.add(network, backlog_bytes);
        }
        credit
    }

    /// Whether this answer of recent backlog may wait as new pages do. A phone that has just woken pulls
    /// what its relay lacks, or polls.
    pub fn hurries_pull(
        &mut self,
        (network, wire_bytes): (Network, usize),
        uplink: &Uplink,
        stream_bytes_per_s: f64,
    ) -> bool {
        let (most, has_room) = (
            self.most(uplink),
            self.has_room_for_backlog((network, false), uplink),
        );
        let asked = self.networks.entry(network).or_default();
        let bytes = (0, wire_bytes as u64);
        let is_hurried =
            has_room && asked.borrow(bytes, (0, stream_bytes_per_s), most) == Credit::All;
        if is_hurried {
            self.add_credited(bytes.1, false);
            self.add_lead_in(wire_bytes);
        }
        is_hurried
    }

    /// Whether the network has credit for this answer, which is part of a lead-in, and the link has time
    /// to lend. It must make no feed late.
    pub fn hurries_lead_in(
        &mut self,
        (network, wire_bytes): (Network, usize),
        uplink: &Uplink,
        stream_bytes_per_s: f64,
    ) -> bool {
        let lent_bytes = (self.lent_bytes + wire_bytes) as f64;
        if (uplink.bytes_per_s()).is_some_and(|link| self.lent_s + lent_bytes / link > MOST_LENT_S)
        {
            return false;
        }
        let most = self.most(uplink);
        let asked = self.networks.entry(network).or_default();
        let feeds = (asked.streams, stream_bytes_per_s);
        let is_hurried = asked.borrow((wire_bytes as u64, 0), feeds, most) > Credit::None;
        if is_hurried {
            self.add_lead_in(wire_bytes);
        }
        is_hurried
    }

    fn add_credited(&mut self, wire_bytes: u64, dozes: bool) {
        if self.credited.is_empty() {
            self.credited.push_front(Credited::default());
        }
        self.credited[0].bytes += wire_bytes;
        self.credited[0].dozing_bytes += u64::from(dozes) * wire_bytes;
    }

    /// Whether the link can carry a phone's backlog within the 10 s, with all others like it that have
    /// credit. A crowd does not count against dozing phones, which take no more than if they streamed.
    pub fn has_room_for_backlog(&self, (network, dozes): (Network, bool), uplink: &Uplink) -> bool {
        let alike = |it: &Credited| if dozes { it.dozing_bytes } else { it.bytes };
        let bytes = self.credited.iter().map(alike).sum::<u64>() as f64;
        let is_crowd = (self.networks.get(&network)).is_some_and(|it| it.debts.is_crowd());
        self.whole_lag_ms < MOST_LAG_MS
            && (dozes || !is_crowd)
            && (uplink.bytes_per_s()).is_some_and(|link| bytes <= MOST_BACKLOG_S * link)
    }

    /// What one network counts for at most, also before the first measurement.
    fn most(&self, uplink: &Uplink) -> f64 {
        let most = (uplink.bytes_per_s()).map_or(f64::MAX, |link| link * NETWORK_AT_MOST);
        most.max(self.most_bytes_per_s as f64)
    }

    pub fn add_lead_in(&mut self, wire_bytes: usize) {
        self.lent_bytes += wire_bytes;
    }

    pub fn add_mesh(&mut self, wire_bytes: usize) {
        self.mesh.new_bytes += wire_bytes;
    }

    pub fn add_wait(&mut self, network: Network, wait_us: u64) {
        let waits = &mut self.networks.entry(network).or_default().waits;
        waits.count += 1;
        waits.total_us += wait_us;
        waits.longest_us = waits.longest_us.max(wait_us);
    }

    /// `stream_bytes_per_s` is what one stream takes at the full pace.
    pub fn measure(&mut self, uplink: &Uplink, stream_bytes_per_s: f64, elapsed_s: f64) -> Load {
        let most = (uplink.bytes_per_s()).map_or(f64::MAX, |link| link * NETWORK_AT_MOST);
        let earned = self.most(uplink);
        self.credited.truncate(BACKLOG_WINDOW);
        self.credited.push_front(Credited::default());
        let mut asked = Vec::with_capacity(self.networks.len());
        self.networks.retain(|_, network| {
            let streams = f64::from(network.streams) * stream_bytes_per_s;
            let bytes_per_s = (streams + network.pulls.update(elapsed_s)) as u64;
            network.bytes_per_s = bytes_per_s;
            network.carried_bytes_per_s = (bytes_per_s as f64).min(earned + self.spare_bytes_per_s);
            network.lead_ins.update(elapsed_s);
            let wait_us = std::mem::take(&mut network.waits).of_a_phone_us(network.streams);
            asked.push((Reverse(bytes_per_s), wait_us));
            let others = network.backlog.update(elapsed_s) + network.redials.update(elapsed_s);
            network.debts.repay(network.income(earned), elapsed_s)
                || others >= 1.0
                || bytes_per_s > 0
        });
        let all_bytes_per_s: u64 = asked.iter().map(|(Reverse(it), _)| it).sum();
        let in_full = Load {
            uplink_kbit: uplink.kbit.map(|link| link.try_into().unwrap_or(u32::MAX)),
            mesh_kbit: kbit(self.mesh.update(elapsed_s) as u64),
            phones_kbit: kbit(all_bytes_per_s),
            ..Load::default()
        };
        let others = OTHERS * usize::from(!self.is_explained(in_full));
        let shared = (asked.len() > others).then(|| asked.select_nth_unstable(others).1.0.0);
        let most = (most as u64).max(shared.unwrap_or(0));
        self.most_bytes_per_s = most;
        let asked = (asked.into_iter()).map(|(Reverse(bytes_per_s), wait)| (bytes_per_s, wait));
        let bytes_per_s = asked.clone().map(|(asked, _)| asked.min(most)).sum();
        // On a full link, one that asks for more than it counts for may be waiting only behind itself.
        let waits = (asked.filter(|(asked, _)| *asked <= most || in_full.fill() <= ROOMY))
            .filter_map(|(asked, wait)| Some((wait?, asked.min(most) + 1)))
            .collect();
        let one_phone_bytes = (SLEEP_S * stream_bytes_per_s) as u64;
        self.steady_bytes_per_s = self.steady.measure((most, one_phone_bytes), elapsed_s);
        let mut load = Load {
            phones_kbit: kbit(bytes_per_s),
            lag_ms: (crate::load::quantile(waits, 0.5).unwrap_or(0) / 1000) as u32,
            uncounted_kbit: kbit(all_bytes_per_s - bytes_per_s),
            ..in_full
        };
        self.spare_bytes_per_s = (1.0 - load.fill()).max(0.0) * uplink.bytes_per_s().unwrap_or(0.0);
        let per_s = if in_full.fill() > 1.0 { 1.0 } else { -0.25 };
        self.overfull_s = (self.overfull_s + per_s * elapsed_s).clamp(0.0, SPARED_S);
        self.whole_lag_ms = load.lag_ms;
        let credited: u64 = self.credited.iter().map(|it| it.bytes).sum();
        let steady = Load {
            phones_kbit: kbit(self.steady_bytes_per_s + credited / BACKLOG_WINDOW as u64),
            ..load
        };
        self.is_roomy = self.fill(load, Asked::with_redials) + steady.fill() <= ROOMY;
        // Backlog never lowers the pace.
        let lent_bytes = std::mem::take(&mut self.lent_bytes) as f64;
        let lent_s = self.lent_s + (uplink.bytes_per_s()).map_or(0.0, |link| lent_bytes / link);
        let repaid_s = LEAST_SPARE.max(1.0 - load.fill() - BACKLOG_PART) * elapsed_s;
        self.lent_s = (lent_s - repaid_s).clamp(0.0, MOST_LENT_S);
        load.lag_ms = load.lag_ms.saturating_sub((1e3 * self.lent_s) as u32);
        load
    }

    /// The phones that a network's new pages wait as. If it were always one, then whenever the link lagged,
    /// the largest networks would bear all of the lag, and a lead-in would pass only a few of their pages.
    pub fn phones(&self, network: Network, uplink: &Uplink, stream_bytes_per_s: f64) -> u32 {
        let Some(asked) = self
            .networks
            .get(&network)
            .filter(|_| uplink.kbit.is_some())
        else {
            return 1;
        };
        let measured = if self.is_roomy { asked.bytes_per_s } else { 0 };
        let most = self.most(uplink).max(measured as f64) / stream_bytes_per_s;
        asked.streams.min(most as u32).max(1)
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
    /// What one network's redials ask for counts against no other.
    pub fn greedy(&self, load: Load) -> HashSet<Network> {
        let most = self.most_bytes_per_s.saturating_mul(GREEDY_TIMES);
        let is_overfull = self.fill(load, |it| it.bytes_per_s) > 1.0;
        let is_overfull_with_redials = self.fill(load, Asked::with_redials) > 1.0;
        let greedy = self.networks.iter().filter(|(_, it)| {
            let redials = it.with_redials() > it.bytes_per_s;
            let is_spared = self.overfull_s < SPARED_S
                && (it.bytes_per_s as f64) < MOST_CROWDING * it.carried_bytes_per_s;
            it.with_redials() > most
                && (is_overfull && !is_spared || redials && is_overfull_with_redials)
        });
        greedy.map(|(network, _)| *network).collect()
    }

    /// Whether it asks for more than it counts for.
    pub fn is_large(&self, network: Network) -> bool {
        (self.networks.get(&network)).is_some_and(|it| it.bytes_per_s > self.most_bytes_per_s)
    }

    /// Whether the loss of other relays accounts for all that is asked. Every network then counts in full.
    fn is_explained(&self, in_full: Load) -> bool {
        self.crowding > LEAST_CROWDING
            && in_full.fill() <= SEEKING_TIMES * self.crowding.min(MOST_CROWDING)
    }

    /// If every network counted in full.
    fn fill(&self, load: Load, asked: impl Fn(&Asked) -> u64) -> f64 {
        let phones_kbit = kbit(self.networks.values().map(asked).sum());
        Load {
            phones_kbit,
            ..load
        }
        .fill()
    }
}

fn kbit(bytes_per_s: u64) -> u32 {
    (bytes_per_s / 125).try_into().unwrap_or(u32::MAX)
}
