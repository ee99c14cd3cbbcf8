//! When an organizer may offer a real column.
//!
//! Each column that an alert needs has a *timetable*: the rounds in which it has a *try*. All of them
//! are fixed at the send time, from her listed lanes, her earlier timetables and her device's key.
//! **Nothing here is ever told of a receipt, an invite or the pace**, so nothing that a relay does can
//! make her offer more than she would in a total stall. journal/timetables.md has the measurements.

use std::collections::BTreeMap;
use std::time::Duration;

use ed25519_dalek::SigningKey;
use lantern_notification::{Priority, Role};
use lantern_protocol::{Bucket, Directory, Hash, Round};
use serde::{Deserialize, Serialize};

/// A window lasts this fraction of its timetable's age, in whole rounds and at least one.
const AGE_DIVISOR: u64 = 8;
const LONGEST_WINDOW: Duration = Duration::from_secs(240);
/// Nobody waits for a key, so its first windows are this long.
const KEY_WINDOW: Duration = Duration::from_secs(60);
/// People schedule alerts for the same few times, so those start with windows of this many rounds.
const ROUND_TIME_WINDOW_ROUNDS: u16 = 15;
const ROUND_TIME_MS: u64 = 300_000;
/// For this long, what shows an express or urgent alert has a try every three or four rounds.
const PRESSING_FOR: Duration = Duration::from_secs(3600);
/// The fraction of rounds that have one, times 2³². It is 1 in 3.618, which no simple fraction is near,
/// so the tries never all fall on the rounds that a low pace skips.
const PRESSING_STEP: u32 = 1_187_099_760;
/// Shorter windows than this already have more tries.
const PRESSING_WINDOW_ROUNDS: u64 = 3;
/// A clock that has gone back by more than this was wrong, and so are its bookings.
const CLOCK_SLACK_MS: u64 = 60_000;

/// A column's place among one organizer's. Each rank has a queue of its own, and waits for no later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rank {
    Express,
    Urgent,
    Text,
    /// Own records that follow a cohort's.
    Following,
    Key,
}

/// How close together a timetable's first tries are.
#[derive(Clone, Copy, Debug)]
pub enum Opening {
    /// One in every round.
    Prompt,
    /// For an alert that was scheduled and is not urgent. If its time is a round one, such as the hour,
    /// it has one try in each half minute: many organizers' would otherwise fill the same pages.
    Scheduled,
    /// For a key that has waited a secret time with this mean.
    Key(Duration),
}

/// So many columns of one rank in one bucket.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    pub bucket: Bucket,
    pub rank: Rank,
    pub columns: u32,
}

/// All the timetables of one alert, or of one column of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetables {
    pub send_ms: u64,
    lanes: u16,
    /// In rounds.
    least_window: u16,
    /// In order of bucket.
    runs: Vec<Run>,
}

/// Timetables that fall due one after another, as many in a round as she has lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    bucket: Bucket,
    rank: Rank,
    /// The first one's place, counted in lanes from the first offer after the send time.
    first: u32,
    columns: u32,
}

/// Where each of an organizer's queues ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookings {
    /// A round, and how many of its lanes are taken.
    ends: BTreeMap<(Bucket, Rank), (Round, u16)>,
    latest_ms: u64,
}

/// One alert's timetables in one bucket.
#[derive(Clone)]
pub struct Tries {
    start: Round,
    lanes: u16,
    /// In rounds.
    least_window: u16,
    runs: Box<[Run]>,
}

/// What draws an organizer's secret rounds. It is the same after a restart or a restore.
#[derive(Clone)]
pub struct TimetableKey {
    secret: Hash,
    round_ms: u64,
}

impl Rank {
    pub(crate) const ALL: [Self; 5] = [
        Self::Express,
        Self::Urgent,
        Self::Text,
        Self::Following,
        Self::Key,
    ];

    pub fn of(role: Role, priority: Priority) -> Self {
        match (role, priority) {
            (Role::Mark, _) | (Role::Show, Priority::Express) => Self::Express,
            (Role::Show, Priority::Urgent) => Self::Urgent,
            (Role::Show, Priority::Bulk) => Self::Text,
            (Role::Follow, _) => Self::Following,
            (Role::Key, _) => Self::Key,
        }
    }

    /// How soon it must be signed.
    pub(crate) fn priority(self) -> Priority {
        match self {
            Self::Express => Priority::Express,
            Self::Urgent => Priority::Urgent,
            Self::Text | Self::Following | Self::Key => Priority::Bulk,
        }
    }
}

impl Opening {
    /// The first window's length, in rounds.
    pub fn least_window(self, send_ms: u64, round_ms: u64) -> u16 {
        match self {
            Self::Scheduled if send_ms.is_multiple_of(ROUND_TIME_MS) => ROUND_TIME_WINDOW_ROUNDS,
            Self::Prompt | Self::Scheduled => 1,
            Self::Key(mean_delay) => {
                let rounds = rounds_in(KEY_WINDOW.min(mean_delay), round_ms);
                rounds.try_into().unwrap_or(u16::MAX)
            }
        }
    }
}

impl Bookings {
    /// For what never expires. A bucket's needs must come in order of rank.
    pub fn book(
        &mut self,
        directory: &Directory,
        listed_lanes: u16,
        start: (u64, Opening),
        needs: impl IntoIterator<Item = Need>,
    ) -> Timetables {
        self.book_until(directory, listed_lanes, start, None, needs)
    }

    /// What comes later waits for none of its places that are after `expires_ms`.
    pub fn book_until(
        &mut self,
        directory: &Directory,
        listed_lanes: u16,
        (send_ms, opening): (u64, Opening),
        expires_ms: Option<u64>,
        needs: impl IntoIterator<Item = Need>,
    ) -> Timetables {
        self.latest_ms = self.latest_ms.max(send_ms);
        let run = |need: Need| Run {
            bucket: need.bucket,
            rank: need.rank,
            first: u32::MAX,
            columns: need.columns,
        };
        let mut booked = Timetables {
            send_ms,
            lanes: directory.counted_lanes(listed_lanes).max(1),
            least_window: opening.least_window(send_ms, directory.settings.round_ms.into()),
            runs: Vec::from_iter(needs.into_iter().filter(|it| it.columns > 0).map(run)),
        };
        booked.runs.sort_by_key(|it| it.bucket);
        self.seat(directory, &mut booked, send_ms, expires_ms);
        booked
    }

    /// Moves what is not yet due into the places that have been [released](Timetables::release). Nothing
    /// moves back. Give it every alert that has places to come, with its expiry, whether or not it is
    /// saved, since a relay decides that.
    pub fn close_up<'a>(
        &mut self,
        directory: &Directory,
        now_ms: u64,
        all: impl IntoIterator<Item = (&'a mut Timetables, Option<u64>)>,
    ) {
        self.ends.retain(|(_, rank), _| *rank == Rank::Key);
        let mut all = Vec::from_iter(all);
        all.retain(|it| it.0.send_ms <= now_ms + CLOCK_SLACK_MS);
        all.sort_by_key(|it| it.0.send_ms);
        for (booked, expires_ms) in all {
            self.seat(directory, booked, now_ms, expires_ms);
        }
    }

    /// Brings each run up to the end of its queue, or to `from_ms`, and makes the queue end after it.
    fn seat(
        &mut self,
        directory: &Directory,
        booked: &mut Timetables,
        from_ms: u64,
        expires_ms: Option<u64>,
    ) {
        for nth in 0..booked.runs.len() {
            let Run { bucket, rank, .. } = booked.runs[nth];
            let (start, lanes) = (booked.start(directory, bucket), u64::from(booked.lanes));
            let ahead = self.ends.range((bucket, Rank::Express)..=(bucket, rank));
            let free = ahead.filter_map(|(_, (round, taken))| {
                Some(round.0.checked_sub(start.0)? * lanes + lanes.min((*taken).into()))
            });
            let free = free.fold(booked.places_before(directory, bucket, from_ms), u64::max);
            let run = &mut booked.runs[nth];
            run.first = run.first.min(free.try_into().unwrap_or(u32::MAX));
            let lapse = |ms| {
                (
                    directory.next_round(shard_of(directory, bucket), ms).next(),
                    0,
                )
            };
            let own = place(start, booked.lanes, run.end());
            let own = expires_ms.map_or(own, |ms| own.min(lapse(ms)));
            let end = self.ends.entry((bucket, rank)).or_insert(own);
            *end = own.max(*end);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Forgets the queues that have run out, which would tell whoever seized the store when she sent.
    /// Returns whether there were any.
    pub fn forget_past(&mut self, directory: &Directory, now_ms: u64) -> bool {
        let before = self.ends.len();
        let past = (directory.settings).round_at(now_ms.saturating_sub(CLOCK_SLACK_MS));
        self.ends.retain(|_, (round, _)| *round >= past);
        self.latest_ms *= u64::from(!self.ends.is_empty());
        self.ends.len() < before
    }

    /// Call it before booking. A clock that was far ahead must not hold up what comes after it is set.
    pub fn handle_time(&mut self, now_ms: u64) {
        if now_ms + CLOCK_SLACK_MS < self.latest_ms {
            *self = Self::default();
        }
    }
}

impl Timetables {
    /// A bucket that a recipient has moved to since the send time gets one timetable, due at once.
    pub fn tries(&self, directory: &Directory, bucket: Bucket) -> Tries {
        let runs = &self.runs[self.runs.partition_point(|it| it.bucket < bucket)..];
        let mut runs = Vec::from_iter(runs.iter().copied().take_while(|it| it.bucket == bucket));
        if runs.is_empty() {
            runs.push(Run {
                bucket,
                rank: Rank::Text,
                first: 0,
                columns: 1,
            });
        }
        Tries {
            start: self.start(directory, bucket),
            lanes: self.lanes,
            least_window: self.least_window,
            runs: runs.into(),
        }
    }

    /// Gives up the places that are not yet due, and returns whether there were any. The organizer has
    /// cancelled, corrected or renewed the alert. Call it whether or not that is saved.
    pub fn release(&mut self, directory: &Directory, now_ms: u64) -> bool {
        let due = |run: &Run| {
            let due = self.places_before(directory, run.bucket, now_ms);
            let columns = due.min(run.end()).saturating_sub(run.first.into()) as u32;
            (columns > 0).then_some(Run { columns, ..*run })
        };
        let runs = Vec::from_iter(self.runs.iter().filter_map(due));
        std::mem::replace(&mut self.runs, runs) != self.runs
    }

    pub fn has_places_after(&self, directory: &Directory, now_ms: u64) -> bool {
        (self.runs.iter()).any(|it| it.end() > self.places_before(directory, it.bucket, now_ms))
    }

    /// How many places there are between the send time and the next offer after `time_ms`.
    fn places_before(&self, directory: &Directory, bucket: Bucket, time_ms: u64) -> u64 {
        let next = directory.next_round(shard_of(directory, bucket), time_ms);
        next.0.saturating_sub(self.start(directory, bucket).0) * u64::from(self.lanes)
    }

    fn start(&self, directory: &Directory, bucket: Bucket) -> Round {
        directory.next_round(shard_of(directory, bucket), self.send_ms)
    }
}

impl Run {
    fn places(&self) -> std::ops::Range<u64> {
        self.first.into()..self.end()
    }

    fn end(&self) -> u64 {
        u64::from(self.first) + u64::from(self.columns)
    }
}

impl Tries {
    /// How many tries there are in `round`, or her lanes if that is fewer.
    ///
    /// A clock that is fast puts the send time after rounds that are still to come. Those count as the first.
    pub fn in_round(&self, timetable_key: &TimetableKey, round: Round) -> usize {
        let (round, lanes) = (round.max(self.start), u64::from(self.lanes));
        let due = (round.0 - self.start.0 + 1).saturating_mul(lanes);
        // The youngest have the most tries.
        let timetables = (self.runs.iter().rev()).flat_map(|run| {
            let places = run.places().start..run.end().min(due);
            places.rev().map(move |nth| (run, nth))
        });
        let tries =
            timetables.filter(|(run, nth)| self.next_try(timetable_key, run, *nth, round) == round);
        tries.take(self.lanes.into()).count()
    }

    /// The round by which there will have been so many tries, counting from `round`. It may be late
    /// while timetables are young, since only each one's next two are counted.
    pub(crate) fn reach(&self, timetable_key: &TimetableKey, round: Round, count: usize) -> Round {
        let two = |run, nth| {
            let next = self.next_try(timetable_key, run, nth, round);
            [next, self.next_try(timetable_key, run, nth, next.next())]
        };
        let timetables = (self.runs.iter()).flat_map(|run| run.places().map(move |nth| (run, nth)));
        let mut tries = Vec::from_iter(timetables.flat_map(|(run, nth)| two(run, nth)));
        let nth = count.clamp(1, tries.len()) - 1;
        *tries.select_nth_unstable(nth).1
    }

    /// The round in which the last of them falls due.
    pub(crate) fn last_due(&self) -> Round {
        let end = self.runs.iter().map(Run::end).max().unwrap_or(1);
        place(self.start, self.lanes, end - 1).0
    }

    /// The first round.
    pub fn start(&self) -> Round {
        self.start
    }

    /// Those that follow a cohort's record, or all the others.
    pub(crate) fn columns(&self, following: bool) -> u64 {
        let runs = (self.runs.iter()).filter(|it| (it.rank == Rank::Following) == following);
        runs.map(|it| u64::from(it.columns)).sum()
    }

    /// The first try of the `nth` timetable in `round` or after it.
    fn next_try(&self, timetable_key: &TimetableKey, run: &Run, nth: u64, round: Round) -> Round {
        let (due, lane) = place(self.start, self.lanes, nth);
        let draw = |window: u64| timetable_key.draw(run, (due, lane), window);
        let least = u64::from(self.least_window);
        let longest = rounds_in(LONGEST_WINDOW, timetable_key.round_ms).max(least);
        let pressing = match run.rank {
            Rank::Express | Rank::Urgent if least == 1 => {
                rounds_in(PRESSING_FOR, timetable_key.round_ms)
            }
            _ => 0,
        };
        let mut age = round.0.saturating_sub(due.0);
        loop {
            let (opens, rounds) = window(age, least, longest);
            let is_pressing = opens < pressing && rounds >= PRESSING_WINDOW_ROUNDS;
            let next = match rounds {
                1 => age,
                _ if is_pressing => {
                    let turned = (age as u32).wrapping_mul(PRESSING_STEP);
                    let phase = (draw(0) as u32).wrapping_add(turned);
                    let wait = (1 << 32) + u64::from(PRESSING_STEP) - 1 - u64::from(phase);
                    age + (wait % (1 << 32)) / u64::from(PRESSING_STEP)
                }
                _ => opens + draw(opens) % rounds,
            };
            if (age..opens + rounds).contains(&next) {
                return Round(due.0 + next);
            }
            age = opens + rounds;
        }
    }
}

impl TimetableKey {
    pub fn new(device: &SigningKey, directory: &Directory) -> Self {
        Self {
            secret: Hash::of(&[b"lantern timetables\0", device.as_bytes()]),
            round_ms: directory.settings.round_ms.into(),
        }
    }

    /// It depends on nothing outside the bucket.
    fn draw(&self, run: &Run, (due, lane): (Round, u16), window: u64) -> u64 {
        let drawn = Hash::of(&[
            &self.secret.0,
            &run.bucket.0.to_be_bytes(),
            &[run.rank as u8],
            &due.0.to_be_bytes(),
            &lane.to_be_bytes(),
            &window.to_be_bytes(),
        ]);
        u64::from_be_bytes(*drawn.0.first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The age at which the window that holds `age` opens, and its length. All are in rounds.
fn window(age: u64, least: u64, longest: u64) -> (u64, u64) {
    let mut opens = 0;
    loop {
        let rounds = (opens / AGE_DIVISOR).clamp(least, longest);
        // Windows have this length until the timetable's age is that many times one more.
        let grows = match rounds < longest {
            true => (rounds + 1) * AGE_DIVISOR,
            false => u64::MAX,
        };
        let later = (grows - opens).div_ceil(rounds);
        match (age - opens) / rounds {
            nth if nth < later => return (opens + nth * rounds, rounds),
            _ => opens += later * rounds,
        }
    }
}

/// The round and the lane of the `nth` place from `start`.
fn place(start: Round, lanes: u16, nth: u64) -> (Round, u16) {
    let lanes = u64::from(lanes);
    (Round(start.0 + nth / lanes), (nth % lanes) as u16)
}

fn rounds_in(time: Duration, round_ms: u64) -> u64 {
    (time.as_millis() as u64 / round_ms).max(1)
}

fn shard_of(directory: &Directory, bucket: Bucket) -> lantern_protocol::Shard {
    (directory.settings.shard_of(bucket)).expect("the layout never changes")
}
