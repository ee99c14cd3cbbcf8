//! Erasing old alerts a slice at a time, and writing the file afresh afterwards.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use super::backups::DAY_MS;
use super::clock::{Clock, Stopwatch};
use crate::Error;
use crate::outbox::{Outbox, Stored};
use crate::profile::Profile;
use crate::store::Store;

pub(super) const ERASE_INTERVAL: Duration = Duration::from_secs(3600);

/// Alerts that one step looks at.
pub(super) const ERASE_SLICE: usize = 2_000;

/// A pass over the alerts that erases those that are older than the organizer keeps.
#[derive(Default)]
pub struct Erasing {
    pub(super) next: u32,
    pub(super) not_before: Option<Instant>,
}

#[derive(Default)]
pub struct Compaction {
    /// Something has been erased, of which pieces may be left in the file.
    pub is_wanted: bool,
    pub(super) not_before: Option<Instant>,
}

impl Erasing {
    pub fn is_due(&self, profile: &Profile, clock: &Clock) -> bool {
        profile.preferences.erase_after_days.is_some()
            && clock.certified().is_some()
            && clock.has_reached(self.not_before)
    }

    /// The next slice of alerts to erase. If that fails, the next pass has them.
    pub(super) fn step(
        &mut self,
        (store, outbox): (&Store, &mut Outbox),
        profile: &Profile,
        clock: &Clock,
    ) -> Result<Vec<(u32, Stored)>, Error> {
        let Some(now) = clock.certified() else {
            return Ok(Vec::new());
        };
        let days = profile.preferences.erase_after_days.unwrap_or(u16::MAX);
        let before_ms = now.reached_ms().saturating_sub(u64::from(days) * DAY_MS);
        let (old, next) = old_slice((store, outbox), before_ms, self.next)?;
        self.next = next.unwrap_or(0);
        self.not_before = next.is_none().then(|| clock.instant() + ERASE_INTERVAL);
        Ok(old)
    }
}

/// Longer than a citywide alert takes.
const POSTPONEMENT: Duration = Duration::from_secs(300);

impl Compaction {
    pub fn is_due(&self, clock: &Clock) -> bool {
        self.is_wanted && clock.has_reached(self.not_before)
    }

    /// Nothing is sealed while it runs, so it lets what a start has found queued go first.
    pub fn postpone(&mut self, clock: &Clock) {
        self.not_before = Some(clock.instant() + POSTPONEMENT);
    }

    /// Alerts wait while it runs, so it takes a thousandth of the time at most. It needs room for a
    /// copy of the store, and nothing else stops if there is none.
    pub fn run(&mut self, store: &Store, clock: &Clock) {
        let stopwatch = Stopwatch::start();
        let compacted = store.compact();
        self.is_wanted = compacted.is_err();
        self.not_before = Some(clock.instant() + 1000 * stopwatch.elapsed());
        compacted
            .unwrap_or_else(|error| tracing::warn!(%error, "pieces of erased rows may remain"));
    }
}

/// Some alerts with their numbers, and where to look for more.
type Slice = (Vec<(u32, Stored)>, Option<u32>);

pub(super) fn old_slice(
    (store, outbox): (&Store, &mut Outbox),
    before_ms: u64,
    from: u32,
) -> Result<Slice, Error> {
    outbox.flush(store)?;
    let (mut old, mut read, mut next) = (Vec::new(), 0, None);
    store.scan(from, |number, alert: Option<Stored>| {
        if read == ERASE_SLICE {
            next = Some(number);
            return ControlFlow::Break(());
        }
        read += 1;
        let is_old = |it: &Stored| it.ended_ms().is_some_and(|ended_ms| ended_ms < before_ms);
        old.extend(alert.filter(is_old).map(|alert| (number, alert)));
        ControlFlow::Continue(())
    })?;
    Ok((old, next))
}
