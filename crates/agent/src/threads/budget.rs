//! The budget of processor time for real work.
//!
//! A host may limit the whole process, by a quota or by sharing its cores among services. Real work could then use up
//! the time that the links need, whatever its priority, and late offers would show that she is sending. So a thread
//! [gauges](super::gauge) what the process can get, and real work spends a part of that in short slices. On a quiet machine
//! with no quota it never rests. Beside busy neighbours even those slices would shift the offers' times, so there cover
//! work spends whatever real work leaves. See journal/budget-for-real-work.md.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Once;
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::gauge::{Gauge, Reading};
use super::quota;

/// Real work is charged this often. A busy host makes the whole process wait many times as long after each slice.
const SLICE: Duration = Duration::from_micros(250);
/// Rests that are shorter are put off, and taken together.
const LEAST_REST: Duration = Duration::from_millis(2);
/// A step that could not be cut into slices holds up later alerts for no longer.
const LONGEST_REST: Duration = Duration::from_secs(1);
/// With shorter steps than this part of the usual, their commits would take most of the budget.
const LEAST_PART: f64 = 1.0 / 32.0;
const READING_PERIOD: Duration = Duration::from_millis(500);
const READINGS_FOR_A_QUOTA: usize = 8;

static ACCOUNT: Mutex<Account> = Mutex::new(Account::new());
/// The scheduler's counts for each thread that runs links.
static LINKS: Mutex<Vec<File>> = Mutex::new(Vec::new());

thread_local! {
    /// On a thread for real work: when it was last charged, and the processor time that it had used by then.
    static CHARGED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

struct Account {
    /// `None` while real work may take all that it can get.
    cores: Option<f64>,
    needs_cover: bool,
    spent: Duration,
    /// The part of that which was cover work.
    cover: Duration,
    /// When the budget will have paid for it all.
    paid_at: Option<Instant>,
}

impl Account {
    const fn new() -> Self {
        Self {
            cores: None,
            needs_cover: false,
            spent: Duration::ZERO,
            cover: Duration::ZERO,
            paid_at: None,
        }
    }

    /// Returns how long the thread must rest. No more than a slice is saved up.
    fn charge(&mut self, spent: Duration, now: Instant) -> Duration {
        self.spent += spent;
        let Some(cores) = self.cores else {
            return Duration::ZERO;
        };
        let began = now
            .checked_sub(SLICE.div_f64(cores.min(1.0)))
            .unwrap_or(now);
        let from = self.paid_at.map_or(began, |it| it.max(began));
        let paid_at = (from + spent.div_f64(cores)).min(now + LONGEST_REST);
        self.paid_at.insert(paid_at).saturating_duration_since(now)
    }

    /// How long until the budget has a slice that real work has not taken.
    fn cover_due(&self, now: Instant) -> Duration {
        match self.cores.filter(|_| self.needs_cover) {
            None => READING_PERIOD,
            Some(cores) => (self.paid_at).map_or(Duration::ZERO, |it| {
                (it + SLICE.div_f64(cores)).saturating_duration_since(now)
            }),
        }
    }
}

/// Rests if real work is ahead of its budget. Call it in any loop that grows with a roster or an alert, holding no
/// lock that the links take. It does nothing on a thread that is not for real work.
pub fn pace() {
    let Some((_, before)) = CHARGED.get().filter(|it| it.0.elapsed() >= SLICE) else {
        return;
    };
    let used = used(ClockId::ThreadCPUTime);
    let rest = ACCOUNT.lock().charge(used - before, Instant::now());
    if rest >= LEAST_REST {
        sleep(rest);
    }
    CHARGED.set(Some((Instant::now(), used)));
}

/// From now on, the calling thread's time counts against the budget.
pub fn charge_this_thread() {
    CHARGED.set(Some((Instant::now(), used(ClockId::ThreadCPUTime))));
}

/// Whether real work has less than one core, so that more threads would only make its slices longer.
pub fn is_short() -> bool {
    ACCOUNT.lock().cores.is_some_and(|it| it < 1.0)
}

/// How many items a step should take that takes `usual` on a quiet machine. A lone alert may have to wait for one step,
/// rests included.
pub fn slice(usual: usize) -> usize {
    let part = ACCOUNT.lock().cores.unwrap_or(1.0).clamp(LEAST_PART, 1.0);
    (usual as f64 * part).ceil() as usize
}

/// The calling thread runs links. Its waits for a core are gauged from now on, by threads that take its priority.
pub fn watch_this_thread() {
    static STARTED: Once = Once::new();
    (LINKS.lock()).extend(File::open("/proc/thread-self/schedstat"));
    STARTED.call_once(|| {
        let started = [("agent-gauge", keep_budget as fn()), ("agent-cover", cover)]
            .map(|(name, work)| Builder::new().name(name.into()).spawn(work));
        assert!(started.iter().all(Result::is_ok), "threads can be started");
    });
}

fn keep_budget() {
    let (mut gauge, mut last) = (Gauge::default(), Totals::read());
    loop {
        gauge.quota = quota::cores(Path::new("/"));
        for _ in 0..READINGS_FOR_A_QUOTA {
            let (cores, needs_cover) = (gauge.cores(), gauge.is_busy());
            let mut account = ACCOUNT.lock();
            (account.cores, account.needs_cover) = (cores, needs_cover);
            drop(account);
            sleep(READING_PERIOD);
            let before = std::mem::replace(&mut last, Totals::read());
            gauge.threads = LINKS.lock().len();
            gauge.handle_reading(last.since(&before));
        }
    }
}

fn cover() {
    super::lower_priority();
    let mut before = used(ClockId::ThreadCPUTime);
    loop {
        let wait = ACCOUNT.lock().cover_due(Instant::now());
        if !wait.is_zero() {
            sleep(wait);
            continue;
        }
        let until = used(ClockId::ThreadCPUTime) + SLICE;
        while used(ClockId::ThreadCPUTime) < until {}
        let spent = until - std::mem::replace(&mut before, until);
        let mut account = ACCOUNT.lock();
        account.cover += spent;
        account.charge(spent, Instant::now());
    }
}

/// Since the process began, and without cover work.
struct Totals {
    at: Instant,
    all: Duration,
    real: Duration,
    /// The nanoseconds for which the links' threads have run and have waited for a core, and their turns on one.
    links: [u64; 3],
}

impl Totals {
    fn read() -> Self {
        let mut links = [0; 3];
        for file in LINKS.lock().iter() {
            let mut text = [0; 64];
            let length = file.read_at(&mut text, 0).unwrap_or(0);
            let counts = str::from_utf8(&text[..length]).unwrap_or_default();
            for (sum, count) in links.iter_mut().zip(counts.split_whitespace()) {
                *sum += count.parse().unwrap_or(0);
            }
        }
        let (all, account) = (used(ClockId::ProcessCPUTime), ACCOUNT.lock());
        Self {
            at: Instant::now(),
            all: all.saturating_sub(account.cover),
            real: account.spent - account.cover,
            links,
        }
    }

    fn since(&self, before: &Self) -> Reading {
        let [ran, waited, turns] =
            [0, 1, 2].map(|it| self.links[it].saturating_sub(before.links[it]));
        Reading {
            took: self.at - before.at,
            stopped: (self.at - before.at).saturating_sub(READING_PERIOD),
            all: self.all.saturating_sub(before.all),
            real: self.real - before.real,
            links_ran: Duration::from_nanos(ran),
            links_waited: Duration::from_nanos(waited),
            links_turns: turns as u32,
        }
    }
}

fn used(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a second's work takes in steps of this length, after an idle hour.
    fn time_taken(cores: Option<f64>, step: Duration) -> f64 {
        let (began, mut account) = (Instant::now() + Duration::from_secs(3600), Account::new());
        (account.cores, account.paid_at) = (cores, Some(Instant::now()));
        let mut now = began;
        while account.spent < Duration::from_secs(1) {
            now += step;
            let rest = account.charge(step, now);
            now += rest * u32::from(rest >= LEAST_REST);
        }
        (now - began).as_secs_f64()
    }

    #[test]
    fn real_work_takes_its_budget_and_no_more_however_long_it_was_idle() {
        for cores in [0.005, 0.1, 0.6] {
            let got = 1.0 / time_taken(Some(cores), SLICE);
            assert!((got / cores - 1.0).abs() < 0.01, "{got} of {cores}");
        }
    }

    #[test]
    fn it_never_rests_on_a_quiet_machine_or_within_a_wide_quota() {
        assert_eq!([None, Some(3.0)].map(|it| time_taken(it, SLICE)), [1.0; 2]);
    }

    #[test]
    fn beside_neighbours_cover_work_spends_just_what_real_work_leaves() {
        let (began, mut account) = (Instant::now(), Account::new());
        (account.cores, account.needs_cover) = (Some(0.01), true);
        let mut real_due = began;
        for (second, is_sending) in [(1, false), (2, true), (3, false)] {
            let (spent, mut covered) = (account.spent, 0);
            for now in
                (1000 * second..1000 * second + 1000).map(|it| began + Duration::from_millis(it))
            {
                if is_sending && now >= real_due {
                    real_due = now + account.charge(SLICE, now);
                } else if account.cover_due(now).is_zero() {
                    account.charge(SLICE, now);
                    covered += 1;
                }
            }
            assert!((account.spent - spent).abs_diff(40 * SLICE) <= 2 * SLICE);
            assert_eq!(covered == 0, is_sending);
        }
    }

    #[test]
    fn a_long_step_holds_up_the_next_for_a_second_at_most() {
        assert_eq!(time_taken(Some(0.005), Duration::from_secs(1)), 2.0);
    }
}
