//! How many cores real work may have, from what the process is seen to get. No I/O.

use std::collections::VecDeque;
use std::time::Duration;

/// Twelve seconds' worth. The host counts as busy only if it was for most of them, so that neither a hiccup nor
/// a short surge of her own does it.
const READINGS: usize = 24;
/// With fewer others on each core, a slice of real work holds the links up for some milliseconds at most.
const LEAST_NEIGHBOURS: f64 = 8.0;
/// A shorter turn on a core counts as this long. It waits as long as any other, and would overstate the neighbours.
const LEAST_TURN: Duration = Duration::from_micros(170);
/// If the gauge's own thread is held up for longer, that was a *stop* of the whole process.
const STOP: Duration = Duration::from_millis(100);
/// Stops that are closer together are one run. A run that is the process's own doing has ended by twice this.
const RUN_GAP: Duration = Duration::from_secs(3);
/// A run shows a quota once it has cost this much, in two stops or more.
const QUOTA_LOSS: Duration = Duration::from_millis(400);
/// A stall looks the same. So the first such run sets a budget only for this long, and the quota counts if the
/// stops come back within as long again.
const TRIAL: Duration = Duration::from_secs(8);
/// What it showed is forgotten once real work has wanted little of its budget for this long.
const FORGETTING: Duration = Duration::from_secs(15);
/// Until then it doubles in this time, in case the stops had another cause.
const DOUBLING_S: f64 = 120.0;
/// Real work gets so much of what the steady work leaves: of a quota that is stated, and of a share that is estimated.
const OF_STATED: f64 = 0.75;
const OF_ESTIMATED: f64 = 0.5;
/// A starved agent still sends. Real work always gets this much of a core, and this much of what the steady work takes.
const LEAST_CORES: f64 = 0.005;
const LEAST_OF_STEADY: f64 = 0.5;

#[derive(Clone, Copy)]
pub struct Reading {
    /// Since the last one.
    pub took: Duration,
    /// How much of that the gauge's thread was kept from running.
    pub stopped: Duration,
    /// The processor time of the whole process meanwhile, and of its real work.
    pub all: Duration,
    pub real: Duration,
    /// How long the links' threads ran, how long they waited for a core, and how many turns they had on one.
    pub links_ran: Duration,
    pub links_waited: Duration,
    pub links_turns: u32,
}

#[derive(Default)]
pub struct Gauge {
    /// How many threads run links. There is one, unless the process has several agents.
    pub threads: usize,
    /// The cores that the host says the process may have.
    pub quota: Option<f64>,
    /// Oldest first.
    readings: VecDeque<Reading>,
    run: Option<Run>,
    /// A quota that the host does not state, and for how long real work has wanted little of it.
    unstated: Option<(f64, Duration)>,
    /// Since a run first showed that quota, until a second has borne it out.
    on_trial: Option<Duration>,
}

/// Stops that follow each other.
#[derive(Default)]
struct Run {
    stops: usize,
    lost: Duration,
    took: Duration,
    all: Duration,
    real: Duration,
    since_stop: Duration,
    has_shown_quota: bool,
}

impl Gauge {
    pub fn handle_reading(&mut self, reading: Reading) {
        if self.readings.len() == READINGS {
            self.readings.pop_front();
        }
        self.readings.push_back(reading);
        let budget = reading.took.mul_f64(self.cores().unwrap_or(0.0));
        self.unstated = self.unstated.and_then(|(cores, idle)| {
            let idle = (idle + reading.took) * u32::from(reading.real < budget / 2);
            let growth = (reading.took.as_secs_f64() / DOUBLING_S).exp2();
            (idle < FORGETTING).then_some((cores * growth, idle))
        });
        self.on_trial = self.on_trial.map(|it| it + reading.took);
        self.unstated.take_if(|_| self.on_trial > Some(TRIAL));
        self.on_trial.take_if(|it| *it > 2 * TRIAL);
        self.follow_stops(reading);
    }

    /// `None` if there is no need for a budget.
    pub fn cores(&self) -> Option<f64> {
        let steady = self.median(|it| it.all.saturating_sub(it.real).div_duration_f64(it.took));
        let shares = [
            (self.quota, OF_STATED),
            (self.fair_share(), OF_ESTIMATED),
            (self.unstated.map(|it| it.0), OF_ESTIMATED),
        ];
        let left = |(share, part): (Option<f64>, f64)| Some((share? - steady) * part);
        let least = shares.into_iter().filter_map(left).reduce(f64::min)?;
        Some(least.max(LEAST_CORES).max(LEAST_OF_STEADY * steady))
    }

    pub fn is_busy(&self) -> bool {
        self.fair_share().is_some()
    }

    /// Beside `n` busy neighbours, a thread waits about `n` times as long as it works.
    fn fair_share(&self) -> Option<f64> {
        let ran = |it: &Reading| it.links_ran.max(LEAST_TURN * it.links_turns.max(1));
        let neighbours = self.median(|it| it.links_waited.div_duration_f64(ran(it)));
        let is_busy = neighbours >= LEAST_NEIGHBOURS && self.readings.len() > READINGS / 2;
        is_busy.then(|| self.threads.max(1) as f64 / (neighbours + 1.0))
    }

    fn median(&self, of: impl Fn(&Reading) -> f64) -> f64 {
        let mut all = Vec::from_iter(self.readings.iter().map(of));
        all.sort_by(f64::total_cmp);
        (all.get(all.len().saturating_sub(1) / 2).copied()).unwrap_or(0.0)
    }

    /// A hypervisor's cap shows only once the process has run into it. It stops real work again and again, and ends
    /// when that rests. Stops that go on all the same have another cause.
    fn follow_stops(&mut self, reading: Reading) {
        let is_stop = reading.stopped > STOP;
        if !is_stop && self.run.is_none() {
            return;
        }
        let run = self.run.get_or_insert_default();
        (run.took, run.all) = (run.took + reading.took, run.all + reading.all);
        run.real += reading.real;
        if !is_stop {
            run.since_stop += reading.took;
            self.run.take_if(|it| it.since_stop > RUN_GAP);
            return;
        }
        (run.stops, run.since_stop) = (run.stops + 1, Duration::ZERO);
        run.lost += reading.stopped;
        let is_quota = run.stops > 1 && run.lost >= QUOTA_LOSS && run.real > run.all / 2;
        if run.took > 2 * RUN_GAP {
            self.unstated = None;
        } else if is_quota && run.took <= RUN_GAP {
            if !std::mem::replace(&mut run.has_shown_quota, true) {
                let is_first = self.on_trial.is_none() && self.unstated.is_none();
                self.on_trial = is_first.then_some(Duration::ZERO);
            }
            self.unstated = Some((run.all.div_duration_f64(run.took), Duration::ZERO));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many readings, each with a stop of this length and this much real work. The steady work takes 1% of a core.
    fn read(gauge: &mut Gauge, count: usize, stopped_ms: u64, real_ms: u64) -> Option<f64> {
        (0..count).for_each(|_| gauge.handle_reading(reading(stopped_ms, real_ms, 0)));
        gauge.cores()
    }

    fn read_beside(gauge: &mut Gauge, count: usize, neighbours: u32) -> Option<f64> {
        (0..count).for_each(|_| gauge.handle_reading(reading(0, 0, neighbours)));
        gauge.cores()
    }

    fn reading(stopped_ms: u64, real_ms: u64, neighbours: u32) -> Reading {
        let [stopped, real] = [stopped_ms, real_ms].map(Duration::from_millis);
        let took = Duration::from_millis(500) + stopped;
        Reading {
            took,
            stopped,
            all: real + took / 100,
            real,
            links_ran: took / 100,
            links_waited: took / 100 * neighbours,
            links_turns: 25,
        }
    }

    fn quiet() -> Gauge {
        let mut gauge = Gauge::default();
        assert_eq!(read(&mut gauge, 100, 0, 0), None);
        gauge
    }

    #[test]
    fn a_quiet_machine_has_no_budget_through_a_surge_a_pause_or_a_busy_moment() {
        let gauge = &mut quiet();
        for (count, stopped_ms) in [(100, 0), (1, 30_000), (10, 0), (1, 900), (30, 0)] {
            assert_eq!(read(gauge, count, stopped_ms, 8000), None);
        }
        assert_eq!(read_beside(gauge, READINGS / 2, 40), None);
    }

    #[test]
    fn a_stated_quota_sets_the_budget_before_any_work() {
        let gauge = &mut quiet();
        gauge.quota = Some(0.05);
        assert!((gauge.cores().unwrap() - 0.03).abs() < 1e-6);
    }

    #[test]
    fn so_do_busy_neighbours_until_they_have_gone() {
        let gauge = &mut quiet();
        let cores = read_beside(gauge, READINGS, 20).unwrap();
        assert!((0.015..0.02).contains(&cores), "{cores}");
        assert_eq!(read(gauge, READINGS / 2, 0, 0), None);
    }

    #[test]
    fn a_starved_agent_still_has_some() {
        assert!(read_beside(&mut quiet(), READINGS, 200) >= Some(LEAST_CORES));
    }

    #[test]
    fn a_quota_that_is_not_stated_is_kept_to_until_the_work_ends_once_its_stops_have_come_back() {
        let gauge = &mut quiet();
        let cores = read(gauge, 2, 500, 40).unwrap();
        assert!((cores - 0.02).abs() < 1e-6, "{cores}");
        assert_eq!(read(gauge, 17, 0, 10), None);
        assert_eq!(read(gauge, 2, 500, 40), Some(cores));
        assert!(read(gauge, 100, 0, 10).unwrap() < 0.04);
        assert_eq!(read(gauge, 31, 0, 0), None);
    }

    #[test]
    fn two_pauses_in_her_work_slow_it_for_some_seconds_at_most() {
        let gauge = &mut quiet();
        for _ in 0..3 {
            read(gauge, 2, 900, 100);
            assert_eq!(read(gauge, 17, 0, 20), None);
            assert_eq!(read(gauge, 20, 0, 500), None);
        }
    }

    #[test]
    fn stops_that_her_work_does_not_cause_leave_no_budget_behind() {
        for real_ms in [0, 40] {
            let gauge = &mut quiet();
            read(gauge, 45, 500, real_ms);
            assert_eq!(read(gauge, READINGS / 2, 0, real_ms), None);
        }
    }

    #[test]
    #[should_panic(expected = "open bug: offers-show-a-surge")]
    fn a_cap_with_a_short_period_sets_a_budget() {
        let cores = read(&mut quiet(), 6, 90, 30);
        assert!(cores.is_some(), "open bug: offers-show-a-surge");
    }

    #[test]
    #[should_panic(expected = "open bug: offers-show-a-surge")]
    fn so_do_six_busy_neighbours() {
        let cores = read_beside(&mut quiet(), READINGS, 6);
        assert!(cores.is_some(), "open bug: offers-show-a-surge");
    }
}
