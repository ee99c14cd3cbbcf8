//! The time by which keys are erased.
//!
//! Clocks that run ahead together get pages certified whose time has not come. A repair voids those,
//! and the true day's keys are then needed again. In a log such a time begins with a jump, as does the
//! end of an outage. So time that no pages cover counts only once pages have run on for a day.

use lantern_protocol::PageNumber;
use serde::{Deserialize, Serialize};

const HOUR_MS: u64 = 60 * 60 * 1000;
/// Long enough for people to notice false clocks and to repair the shard.
const DOUBTED_MS: u64 = 24 * HOUR_MS;
/// Jumps that come this soon after one count as part of it, which bounds their number.
const MERGED_MS: u64 = HOUR_MS;

/// Follows one shard's log. It need not be shown every page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogTime {
    last: Option<(PageNumber, u64)>,
    /// Those that do not count yet, the oldest first.
    jumps: Vec<Jump>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Jump {
    from_ms: u64,
    to_ms: u64,
}

impl LogTime {
    /// Returns the page's time, less the jumps that do not count yet. `gap_ms` is the most that
    /// lies between two pages of a shard that runs well.
    pub fn follow(&mut self, page: PageNumber, time_ms: u64, gap_ms: u64) -> u64 {
        // Pages are read again, and a repair goes back.
        self.jumps.retain_mut(|it| {
            it.to_ms = it.to_ms.min(time_ms);
            it.from_ms < it.to_ms
        });
        if let Some((last, last_ms)) = self.last.replace((page, time_ms)) {
            let covered_ms = page.0.saturating_sub(last.0).saturating_mul(gap_ms);
            self.add(last_ms.saturating_add(covered_ms), time_ms);
        }
        let (mut sure_ms, mut doubted) = (time_ms, 0);
        for jump in self.jumps.iter().rev() {
            if sure_ms.saturating_sub(jump.to_ms) >= DOUBTED_MS {
                break;
            }
            sure_ms -= jump.to_ms - jump.from_ms;
            doubted += 1;
        }
        self.jumps.drain(..self.jumps.len() - doubted);
        sure_ms
    }

    fn add(&mut self, from_ms: u64, to_ms: u64) {
        match self.jumps.last_mut() {
            _ if from_ms >= to_ms => {}
            Some(last) if from_ms - last.to_ms < MERGED_MS => last.to_ms += to_ms - from_ms,
            _ => self.jumps.push(Jump { from_ms, to_ms }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP_MS: u64 = 2000;
    const HOUR: u64 = HOUR_MS / GAP_MS;

    /// How far the result lags, for a page that is `late_ms` after its place in an unbroken log.
    fn lag(log: &mut LogTime, page: u64, late_ms: u64) -> u64 {
        let time_ms = 1000 * HOUR_MS + page * GAP_MS + late_ms;
        time_ms - log.follow(PageNumber(page), time_ms, GAP_MS)
    }

    #[test]
    fn an_unbroken_log_counts_at_once_however_little_of_it_is_seen() {
        let log = &mut LogTime::default();
        for page in [0, 1, 2, 500, 100, 9000 * HOUR] {
            assert_eq!(lag(log, page, 0), 0);
        }
    }

    #[test]
    fn a_jump_counts_once_pages_have_run_on_for_a_day() {
        for jump_ms in [GAP_MS, HOUR_MS, 10_000 * HOUR_MS] {
            let log = &mut LogTime::default();
            lag(log, 0, 0);
            for page in [1, 2, HOUR, 500, 24 * HOUR] {
                assert_eq!(lag(log, page, jump_ms), jump_ms);
            }
            assert_eq!(lag(log, 24 * HOUR + 1, jump_ms), 0);
        }
    }

    #[test]
    fn a_second_jump_does_not_bear_out_the_first() {
        let log = &mut LogTime::default();
        lag(log, 0, 0);
        lag(log, 1, HOUR_MS);
        assert_eq!(lag(log, 2 * HOUR, 100 * HOUR_MS), 100 * HOUR_MS);
    }

    #[test]
    fn a_repair_leaves_only_the_time_that_the_shard_stood_still() {
        let log = &mut LogTime::default();
        lag(log, 0, 0);
        (1..20).for_each(|page| _ = lag(log, page, 72 * HOUR_MS));
        assert_eq!(lag(log, 1, 60_000), 60_000);
    }

    #[test]
    fn rounds_that_are_missed_all_the_time_do_not_add_up_for_good() {
        let log = &mut LogTime::default();
        for missed in 0..10_000 {
            assert!(lag(log, missed * HOUR / 10, missed * GAP_MS) <= 250 * GAP_MS);
            assert!(log.jumps.len() <= 25);
        }
    }
}
