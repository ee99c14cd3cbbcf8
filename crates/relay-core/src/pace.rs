//! What rounds need to know of the rest of the relay: the time, the replicas and the pace.

use std::collections::BTreeMap;

use lantern_budget::Sums;
use lantern_protocol::sizing::MIN_COLUMNS;
use lantern_protocol::{Directory, Round, Shard, Stretch};
use lantern_replica::Status;

/// A stranger can make uplinks short, so they skip every second round at most.
pub const LEAST_CARRIED_PERCENT: u64 = 50;

pub(crate) struct Surroundings<'a> {
    pub now_ms: u64,
    pub replicas: &'a BTreeMap<Shard, Status>,
    pub sums: &'a Sums,
    /// How much of the full pace the federation's uplinks carry.
    pub carried_percent: u8,
    pub stretch: Stretch,
    /// All that agents sent up to this long ago has been taken in.
    pub backlog_ms: u64,
}

/// What a leader makes of a round's pace.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub columns: u16,
    /// The budget gives the round no page.
    pub rests: bool,
    /// The uplinks need the round left out.
    pub skips: bool,
}

impl Surroundings<'_> {
    /// How much later than usual an offer may be taken in, through no fault of the agent's.
    pub fn lag_ms(&self) -> u64 {
        self.stretch.extra_ms(Stretch::USUAL_LAG_MS) + self.backlog_ms
    }

    pub fn pace(&self, directory: &Directory, shard: Shard, round: Round) -> Pace {
        let (full, budgeted) = (directory.settings.pace, self.sums.pace(directory, round));
        let columns = budgeted.max(MIN_COLUMNS).min(full);
        let carried = u64::from(self.carried_percent) * u64::from(full) / u64::from(columns);
        Pace {
            columns,
            rests: budgeted == 0,
            // Only whole readers could fill the uplinks at the light pace, and they must delay nobody.
            skips: directory.settings.pace_for.is_whole()
                && skips(
                    carried.max(LEAST_CARRIED_PERCENT),
                    round.0 + u64::from(shard.0),
                ),
        }
    }
}

/// Whole rounds are left out, so that every page has one size. Odd indices go first, evenly, so
/// neighbouring shards take turns. A lower percentage leaves out all that a higher one does.
pub fn skips(percent: u64, index: u64) -> bool {
    u64::from((index as u8).reverse_bits()) * 100 >= percent * 256
}

#[cfg(test)]
mod tests {
    use super::skips;

    #[test]
    fn the_rounds_that_are_left_are_the_percentage_and_evenly_spread() {
        for percent in 13..=120 {
            let left = Vec::from_iter((0..512).filter(|index| !skips(percent, *index)));
            assert!((left.len() as u64 * 100).abs_diff(percent.min(100) * 512) <= 200);
            let longest = 100u64.div_ceil(percent).next_power_of_two();
            assert!(left.windows(2).all(|pair| pair[1] - pair[0] <= longest));
            assert!(left.iter().all(|index| !skips(percent + 1, *index)));
        }
    }
}
