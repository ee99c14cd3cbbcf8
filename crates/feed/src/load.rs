//! What follows from the loads that relays report to each other: the pace, and who has too many phones.
//!
//! Relays are weighed by the directory and not by what they claim, and every figure is a quantile or
//! has a small cap, so no one relay moves it far. Backlog never lowers the pace.

use serde::{Deserialize, Serialize};

use crate::uplink::USABLE;

/// A pace that is lowered leaves this much of the room in use, so that queues shrink.
const FILL_WHEN_SHORT: f64 = 0.97;
/// A relay whose newest pages wait this long is short whatever its link says: of processor, perhaps.
/// With a skipped round, 2 s would make phones ask the replicas, which takes more of it.
const LAGGING_MS: u32 = 1500;
/// What a relay carries while it lags on a link that has room.
const LAGGING_PERCENT: u8 = 50;
/// A short relay's lag is worked off over this time. Leaders act about 4 s later, so less would oscillate.
const DRAIN_MS: f64 = 10_000.0;
/// A relay asks phones to move once it is this full, and this much fuller than most.
const FULL: f64 = 0.96;
const FULLER: f64 = 1.03;
/// Backlog has only what the newest pages leave, so 1% more phones make it take 6% longer. A relay that
/// owes this long of its link keeps closer to the others.
const BACKLOG_S: f64 = 0.25;
const FULLER_WITH_BACKLOG: f64 = 1.005;
/// One that owes more than others keeps enough more room to finish with them, or in this time if that is
/// later, but no less than this part of their fill.
const LEAST_BACKLOG_S: f64 = 10.0;
const EMPTIEST: f64 = 0.85;
/// While most relays owe this long of their links, they pass phones on to those that owe nothing. It
/// takes several moves to find one, so they aim at no more than this much less fill.
const WORTH_MOVING_S: f64 = 2.0;
const MOST_IDLE: f64 = 0.025;
/// Below this fill a backlog is soon sent, or a few large networks hide the true fill, which no move would then lower.
const BUSY: f64 = 0.5;
/// The part of its phones that a lagging relay counts as too many.
const LAGGING_SURPLUS: f64 = 0.1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// `None` has no limit.
    pub uplink_kbit: Option<u32>,
    /// What goes to relays and agents.
    pub mesh_kbit: u32,
    /// What the newest pages would take at the full pace.
    pub phones_kbit: u32,
    /// How long they wait, for a typical network.
    pub lag_ms: u32,
    /// The link's time that the backlog which it owes would take.
    pub owed_ms: u32,
    /// What large networks ask beyond what they count for.
    pub uncounted_kbit: u32,
}

impl Load {
    /// What the mesh leaves for phones.
    fn room_kbit(&self) -> f64 {
        let room = |link| (USABLE * f64::from(link) - f64::from(self.mesh_kbit)).max(1.0);
        self.uplink_kbit.map_or(f64::INFINITY, room)
    }

    /// The part of that which the newest pages take at the full pace.
    pub fn fill(&self) -> f64 {
        f64::from(self.phones_kbit) / self.room_kbit()
    }

    /// If every network counted for all that it asks.
    pub fn in_full(self) -> Self {
        Self {
            phones_kbit: self.phones_kbit.saturating_add(self.uncounted_kbit),
            uncounted_kbit: 0,
            ..self
        }
    }

    pub fn is_lagging(&self) -> bool {
        self.lag_ms >= LAGGING_MS
    }

    /// The percentage of rounds that it can carry at the full pace.
    pub fn carried_percent(&self) -> u8 {
        let fill = self.fill();
        if fill <= 1.0 && !self.is_lagging() {
            return 100;
        }
        if fill <= 1.0 {
            // Nothing says how much the processor carries, and a lag that lasts makes phones dial.
            return LAGGING_PERCENT;
        }
        (100.0 * (FILL_WHEN_SHORT / fill - f64::from(self.lag_ms) / DRAIN_MS)) as u8
    }
}

/// The percentage of rounds to publish: under 100 once over a third of the live relays by weight,
/// and at least two, cannot carry the newest pages.
pub(crate) fn carried_percent(live: &[(Load, u64)]) -> u8 {
    let carried = |(load, weight): &(Load, u64)| (load.carried_percent(), *weight);
    let mut carried: Vec<_> = live.iter().map(carried).collect();
    carried.sort_unstable();
    let second = carried
        .get(1)
        .or(carried.first())
        .map(|(percent, _)| *percent);
    quantile(carried, 1.0 / 3.0).max(second).unwrap_or(100)
}

/// The part of its phones that a relay should ask to move. None if the others are as full.
pub(crate) fn surplus(own: Load, live: &[(Load, u64)]) -> f64 {
    let median = |of: fn(&Load) -> u64| {
        let weighed = live.iter().map(|(load, weight)| (of(load), *weight));
        quantile(weighed.collect(), 0.5).unwrap_or(0)
    };
    let usual = median(|load| (1e3 * load.fill()) as u64) as f64 / 1e3;
    let [owed_s, usual_owed_s] =
        [own.owed_ms.into(), median(|load| load.owed_ms.into())].map(|ms| ms as f64 / 1e3);
    let per_s = ((1.0 - usual) / usual_owed_s.max(f64::EPSILON)).clamp(0.0, 1.0 / LEAST_BACKLOG_S);
    let idle = f64::from(usual_owed_s > WORTH_MOVING_S) * idle_part(live).min(MOST_IDLE);
    let to_finish = FULLER_WITH_BACKLOG * usual - idle - (owed_s - usual_owed_s) * per_s;
    let most = FULL.max(FULLER * usual);
    let most = match owed_s > BACKLOG_S {
        true if usual < BUSY => FULLER_WITH_BACKLOG * usual,
        true => to_finish.clamp(EMPTIEST * usual, most),
        false => most,
    };
    let too_full = 1.0 - most / own.fill();
    let lags_alone = own.is_lagging() && median(|load| load.is_lagging().into()) == 0;
    too_full.max(if lags_alone { LAGGING_SURPLUS } else { 0.0 })
}

/// The part of all links that relays without a backlog could still fill with others' phones.
fn idle_part(live: &[(Load, u64)]) -> f64 {
    let idle = live
        .iter()
        .filter(|(load, _)| f64::from(load.owed_ms) < 1e3 * BACKLOG_S);
    let room = idle.map(|(load, weight)| (FULL / FULLER - load.fill()).max(0.0) * *weight as f64);
    let all: u64 = live.iter().map(|(_, weight)| weight).sum();
    room.sum::<f64>() / all.max(1) as f64
}

/// How many of the live relays, largest first, could be lost before the rest cannot carry all phones.
pub fn spare_relays(live: &[Load]) -> usize {
    let phones_kbit: f64 = live
        .iter()
        .map(|load| f64::from(load.in_full().phones_kbit))
        .sum();
    let mut rooms: Vec<f64> = live.iter().map(Load::room_kbit).collect();
    rooms.sort_by(f64::total_cmp);
    let totals = rooms.iter().scan(0.0, |total, room| {
        *total += room;
        Some(*total)
    });
    (totals.filter(|total| *total >= phones_kbit).count()).saturating_sub(1)
}

/// The least value that, with all below it, has over this part of the weight.
pub(crate) fn quantile<T: Ord>(mut weighed: Vec<(T, u64)>, part: f64) -> Option<T> {
    weighed.sort_unstable();
    let total: u64 = weighed.iter().map(|(_, weight)| weight).sum();
    let mut below = 0;
    let passes = |(_, weight): &(T, u64)| {
        below += weight;
        below as f64 > part * total as f64
    };
    Some(weighed.into_iter().find(passes)?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A gigabit relay, with this many times its usual phones.
    fn relay(crowd: f64) -> (Load, u64) {
        let load = Load {
            uplink_kbit: Some(1_000_000),
            mesh_kbit: 25_000,
            phones_kbit: (819_000.0 * crowd) as u32,
            lag_ms: 40,
            ..Load::default()
        };
        (load, 1)
    }

    #[test]
    fn five_deaths_keep_the_pace_and_a_dark_third_lowers_it() {
        assert_eq!(carried_percent(&[relay(48.0 / 43.0); 43]), 100);
        assert_eq!(carried_percent(&[relay(1.5); 32]), 75);
        assert_eq!(spare_relays(&[relay(1.0).0; 48]), 7);
    }

    #[test]
    fn neither_a_third_of_the_relays_nor_any_one_lowers_the_pace() {
        let with_short = |short, all| {
            let crowds = (0..all).map(|index| relay(if index < short { 9.0 } else { 1.0 }));
            carried_percent(&Vec::from_iter(crowds))
        };
        let federations = [(16, 48), (1, 2), (17, 48), (1, 1)];
        assert_eq!(
            federations.map(|(short, all)| with_short(short, all) < 100),
            [false, false, true, true]
        );
    }

    #[test]
    fn phones_are_asked_to_move_only_if_others_have_more_room() {
        let moved = |own, others| (100.0 * surplus(relay(own).0, &[relay(others); 9])) as u8;
        assert_eq!(
            [moved(1.1, 0.5), moved(1.5, 1.5), moved(1.5, 1.0)],
            [0, 0, 24]
        );
        assert_eq!(surplus(Load::default(), &[]), 0.0);
    }

    #[test]
    fn a_relay_that_owes_more_backlog_than_others_keeps_more_room() {
        let owing = |crowd, owed_ms| Load {
            owed_ms,
            ..relay(crowd).0
        };
        let moved = |own, others| (100.0 * surplus(own, &[(others, 1); 9])) as u8;
        let others = owing(1.0, 9000);
        assert_eq!(moved(owing(1.05, 0), owing(1.0, 0)), 0);
        assert_eq!(moved(owing(1.05, 9000), others), 4);
        assert_eq!(moved(owing(1.05, 4500), others), 0);
        assert_eq!(moved(owing(1.0, 13_500), others), 8);
        assert_eq!(moved(owing(1.0, 90_000), others), 15);
        assert_eq!(moved(owing(0.1, 90_000), owing(0.1, 9000)), 0);
    }
}
