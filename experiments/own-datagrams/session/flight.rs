//! The packets in flight: which have arrived, which are lost, and when to ask (after RFC 9002).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::outgoing::FragmentId;
use super::packet::Arrivals;

/// A packet is lost once one sent this many later has arrived (RFC 9002, section 6.1.1).
const REORDERING_PACKETS: u32 = 3;
const ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(100);
/// A busy peer takes this long to answer however near it is, and probes would only add to its work.
const SHORTEST_PROBE_WAIT: Duration = Duration::from_millis(30);
/// How long the least round trip is believed, since routes change.
const LEAST_ROUND_TRIP_AGE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Sent {
    pub number: u32,
    pub at: Instant,
    pub bytes: usize,
    /// `None` for a ping.
    pub fragment: Option<FragmentId>,
    pub ack_now: bool,
    /// Whether half the window was in use.
    pub crowded: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Arrived,
    Lost,
}

#[derive(Default)]
pub struct Flight {
    /// Oldest first.
    packets: VecDeque<Sent>,
    bytes: usize,
    newest_acked: u32,
    pub round_trip: RoundTrip,
}

#[derive(Default)]
pub struct RoundTrip {
    smoothed: Option<Duration>,
    variation: Duration,
    latest: Duration,
    least: Option<(Duration, Instant)>,
}

impl Flight {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn packets(&self) -> impl DoubleEndedIterator<Item = &Sent> {
        self.packets.iter()
    }

    pub fn add(&mut self, sent: Sent) {
        self.bytes += sent.bytes;
        self.packets.push_back(sent);
    }

    /// Reports each packet whose fate the acknowledgement settles. False if it tells nothing new.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        arrivals: Arrivals,
        mut report: impl FnMut(&Sent, Fate, &RoundTrip),
    ) -> bool {
        let acked = |sent: &&Sent| arrivals.contains(sent.number);
        let sent_by_then = self
            .packets
            .partition_point(|it| it.number <= arrivals.newest);
        let Some(&newest) = self.packets.range(..sent_by_then).rfind(acked) else {
            return false;
        };
        if newest.number == arrivals.newest {
            self.round_trip.add(now, now - newest.at);
        }
        self.newest_acked = self.newest_acked.max(newest.number);
        let leeway = self.round_trip.smoothed() / 8;
        self.settle(&mut report, |sent| {
            let overtaken = sent.number.saturating_add(REORDERING_PACKETS) <= newest.number;
            match arrivals.contains(sent.number) {
                true => Some(Fate::Arrived),
                false => (overtaken || sent.at + leeway < newest.at).then_some(Fate::Lost),
            }
        });
        true
    }

    /// After a probe wait, whatever a later packet has passed is lost.
    pub fn give_up_overtaken(&mut self, mut report: impl FnMut(&Sent, Fate, &RoundTrip)) {
        let newest_acked = self.newest_acked;
        self.settle(&mut report, |sent| {
            (sent.number < newest_acked).then_some(Fate::Lost)
        });
    }

    /// Keeps the newest `most` packets.
    pub fn forget_old(&mut self, most: usize, mut forgotten: impl FnMut(&Sent)) {
        for sent in self
            .packets
            .drain(..self.packets.len().saturating_sub(most))
        {
            self.bytes -= sent.bytes;
            forgotten(&sent);
        }
    }

    fn settle(
        &mut self,
        report: &mut impl FnMut(&Sent, Fate, &RoundTrip),
        fate: impl Fn(&Sent) -> Option<Fate>,
    ) {
        self.packets.retain(|sent| {
            let Some(fate) = fate(sent) else { return true };
            self.bytes -= sent.bytes;
            report(sent, fate, &self.round_trip);
            false
        });
    }
}

impl RoundTrip {
    pub fn measured(&self) -> Option<Duration> {
        self.smoothed
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed.unwrap_or(ASSUMED_ROUND_TRIP)
    }

    /// How much longer the last trip took than the least.
    pub fn queueing(&self) -> Duration {
        (self.latest).saturating_sub(self.least.map_or(self.latest, |(least, _)| least))
    }

    /// Peers acknowledge without delay, so this can be little more than one trip.
    pub fn probe_wait(&self) -> Duration {
        let margin = (4 * self.variation).max(self.smoothed() / 4);
        (self.smoothed() + margin).max(SHORTEST_PROBE_WAIT)
    }

    /// RFC 9002, section 5.3.
    pub fn add(&mut self, now: Instant, sample: Duration) {
        self.latest = sample;
        let stands = |&(least, at): &_| least < sample && now - at < LEAST_ROUND_TRIP_AGE;
        self.least = self.least.filter(stands).or(Some((sample, now)));
        let before = self.smoothed.unwrap_or(sample);
        self.variation = (3 * self.variation + before.abs_diff(sample)) / 4;
        self.smoothed = Some((7 * before + sample) / 8);
    }
}
