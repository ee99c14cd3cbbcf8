//! The shard's time: the median of its replicas' wall clocks, so that one wrong clock decides
//! nothing. It only limits how far ahead a round may be and who should lead, never safety.

use std::collections::{BTreeMap, BTreeSet};

use lantern_protocol::{RelayId, Round};

/// A reading older than this is left out.
const READING_LIFE_MS: u64 = 5_000;
/// A clock is off only if it stays off for this long: after a pause, queued messages look late.
const OFF_AFTER_MS: u64 = 3_000;

/// The moment of an input.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Now {
    /// From a clock that never jumps. All timers use it.
    pub steady_ms: u64,
    /// Since the Unix epoch, and possibly wrong.
    pub wall_ms: u64,
}

impl Now {
    /// What the wall clock that gave this reading shows at `now`.
    fn wall_ms_at(self, now: Now) -> u64 {
        self.wall_ms.saturating_add(now.steady_ms - self.steady_ms)
    }
}

#[derive(Default)]
pub(crate) struct ShardClock {
    /// Each peer's wall clock against our steady one, so that a jump of our own moves no reading.
    readings: BTreeMap<RelayId, Now>,
    off_since_ms: Option<u64>,
    /// Our clock has been level with a majority's since the start.
    pub was_right: bool,
    /// The peers whose clocks have reached half of all since the start.
    kept_up: BTreeSet<RelayId>,
    /// The latest time that two clocks have ever reached together.
    seconded: Option<Now>,
    /// The latest time that a committed round has shown. One that is committed late shows less.
    logged: Option<Now>,
    last_round: Option<Round>,
}

impl ShardClock {
    pub fn observe(&mut self, peer: RelayId, wall_ms: u64, now: Now) {
        self.readings.insert(peer, Now { wall_ms, ..now });
    }

    /// The median. Of two middle readings it takes the one nearer to our own clock.
    pub fn wall_ms(&self, now: Now) -> u64 {
        let times = self.times_ms(now);
        now.wall_ms
            .clamp(times[(times.len() - 1) / 2], times[times.len() / 2])
    }

    /// The latest time that at least `clocks` clocks have reached, or 0 if fewer are known.
    pub fn reached_ms(&self, clocks: usize, now: Now) -> u64 {
        self.times_ms(now)
            .into_iter()
            .nth_back(clocks - 1)
            .unwrap_or(0)
    }

    /// The latest time that at least `clocks` replicas would take a round of. One whose clock has been slow
    /// since the start goes by the others', since no log shows how long a reboot took.
    pub fn taken_ms(&self, clocks: usize, now: Now) -> u64 {
        let most_ms = self.most_ms(now);
        let taken_ms = |(peer, reading): (&RelayId, &Now)| match self.kept_up.contains(peer) {
            true => reading.wall_ms_at(now),
            false => reading.wall_ms_at(now).max(most_ms),
        };
        let mut times = Vec::from_iter(self.readings.iter().map(taken_ms).chain([now.wall_ms]));
        times.sort_unstable();
        times.into_iter().nth_back(clocks - 1).unwrap_or(0)
    }

    /// The latest time that over half of the known clocks have reached.
    fn most_ms(&self, now: Now) -> u64 {
        self.reached_ms(self.readings.len().div_ceil(2) + 1, now)
    }

    /// The earliest time that at least `clocks` clocks have not passed, or the end of time if fewer are known.
    pub fn unpassed_ms(&self, clocks: usize, now: Now) -> u64 {
        self.times_ms(now)
            .get(clocks - 1)
            .copied()
            .unwrap_or(u64::MAX)
    }

    /// The latest that it may be without taking one peer's word: by our own clock, or by any two.
    /// It outlives the readings, so that a replica goes on when its clock jumps back.
    pub fn credible_ms(&self, now: Now) -> u64 {
        now.wall_ms.max(self.seconded_ms(now))
    }

    pub fn inherit(&mut self, wall_ms: u64, now: Now) {
        self.logged = Some(Now { wall_ms, ..now });
        self.seconded = self.logged;
    }

    /// `wall_ms` is the time by the last committed round.
    pub fn note_logged(&mut self, round: Option<Round>, wall_ms: u64, now: Now) {
        let has_gone_back = round < std::mem::replace(&mut self.last_round, round);
        if has_gone_back || wall_ms > self.logged_ms(now) {
            self.logged = Some(Now { wall_ms, ..now });
        }
    }

    /// It runs a thousandth slow, so that a steady clock which runs fast never takes it ahead.
    pub fn logged_ms(&self, now: Now) -> u64 {
        let aged = |then: Now| then.wall_ms_at(now) - (now.steady_ms - then.steady_ms) / 1_000;
        self.logged.map_or(0, aged)
    }

    pub fn seconded_ms(&self, now: Now) -> u64 {
        let earlier = self.seconded.map_or(0, |then| then.wall_ms_at(now));
        earlier.max(self.reached_ms(2, now))
    }

    pub fn tick(&mut self, now: Now, tolerance_ms: u64, majority: usize) {
        self.readings
            .retain(|_, reading| now.steady_ms - reading.steady_ms < READING_LIFE_MS);
        let wall_ms = self.seconded_ms(now);
        self.seconded = Some(Now { wall_ms, ..now });
        let off = self.wall_ms(now).abs_diff(now.wall_ms) > tolerance_ms;
        self.was_right |= !off && self.readings.len() + 1 >= majority.max(2);
        if self.readings.len() + 1 >= majority {
            // In a tie it takes the later half, since one that has kept up counts for good.
            let half_ms = self.reached_ms(self.readings.len() / 2 + 1, now);
            let least_ms = half_ms.saturating_sub(tolerance_ms);
            let level = (self.readings.iter()).filter(|it| it.1.wall_ms_at(now) >= least_ms);
            self.kept_up.extend(level.map(|it| *it.0));
        }
        self.off_since_ms = off.then(|| self.off_since_ms.unwrap_or(now.steady_ms));
    }

    /// Whether our own clock is too far from the shard's for this relay to keep a leader's times.
    pub fn is_off(&self, now: Now) -> bool {
        self.off_since_ms
            .is_some_and(|since_ms| now.steady_ms - since_ms >= OFF_AFTER_MS)
    }

    /// Whether `peer`'s clock looks that far off now, seconds before it would say so itself.
    pub fn looks_off(&self, peer: RelayId, now: Now, tolerance_ms: u64) -> bool {
        let off =
            |reading: &Now| reading.wall_ms_at(now).abs_diff(self.wall_ms(now)) > tolerance_ms;
        self.readings.get(&peer).is_some_and(off)
    }

    fn times_ms(&self, now: Now) -> Vec<u64> {
        let aged = |reading: &Now| reading.wall_ms_at(now);
        let mut times: Vec<u64> = self.readings.values().chain([&now]).map(aged).collect();
        times.sort_unstable();
        times
    }
}
