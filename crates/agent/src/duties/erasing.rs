//! Erasing alerts: those that the organizer names, and old ones a slice at a time.

use std::ops::ControlFlow;
use std::time::{Duration, Instant};

use super::backups::DAY_MS;
use super::{editing, following};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::following::Follower;
use crate::outbox::Stored;
use crate::threads;
use crate::{AlertId, Error, Result};

const ERASE_INTERVAL: Duration = Duration::from_secs(3600);

/// Alerts that one step looks at.
const ERASE_SLICE: usize = 2_000;

/// A pass over the alerts that erases those that are older than the organizer keeps.
#[derive(Default)]
pub struct Erasing {
    next: u32,
    not_before: Option<Instant>,
}

impl Erasing {
    pub fn is_due(&self, Books { profile, clock, .. }: &Books) -> bool {
        profile.preferences.erase_after_days.is_some()
            && clock.certified().is_some()
            && clock.has_reached(self.not_before)
    }

    /// Erases the next slice. If that fails, the next pass has them.
    pub fn step(&mut self, books: &mut Books, follower: &mut Follower) -> Result<()> {
        let Some(now) = books.clock.certified() else {
            return Ok(());
        };
        let days = books
            .profile
            .preferences
            .erase_after_days
            .unwrap_or(u16::MAX);
        let before_ms = now.reached_ms().saturating_sub(u64::from(days) * DAY_MS);
        let (old, next) = old_slice(books, before_ms, self.next)?;
        self.next = next.unwrap_or(0);
        self.not_before = next
            .is_none()
            .then(|| books.clock.instant() + ERASE_INTERVAL);
        if !old.is_empty() {
            catch_up_follow_ups(books)?;
            following::note_erasure(books, follower, &old)?;
            (books.store).transaction(|| books.outbox.erase(&books.store, old))?;
            books.compaction.is_wanted = true;
        }
        Ok(())
    }
}

/// Some alerts with their numbers, and where to look for more.
type Slice = (Vec<(u32, Stored)>, Option<u32>);

fn old_slice(books: &mut Books, before_ms: u64, from: u32) -> Result<Slice> {
    books.flush()?;
    let (mut old, mut read, mut next) = (Vec::new(), 0, None);
    let most = threads::slice(ERASE_SLICE);
    books.store.scan(from, |number, alert: Option<Stored>| {
        if read == most {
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

/// An alert for another's recipients has only its own row once that is erased.
fn catch_up_follow_ups(books: &mut Books) -> Result<()> {
    for number in books.outbox.starts.clone().into_iter().map(|it| it.1) {
        if let Some(alert) = books.sound_alert(number)?
            && let Some(now) = books.checker().caught_up(&alert)?
        {
            books.change(number, |it| *it = now)?;
        }
    }
    books.flush()
}

/// Erases these alerts, or none if one is still open.
pub fn erase(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    ids: &[AlertId],
) -> Result<u64> {
    let find = |id: &AlertId| match books.find(*id)? {
        (_, alert) if alert.is_open() => Err(Error::Conflict(format!(
            "alert {id} has not ended; cancel it first"
        ))),
        found => Ok(found),
    };
    let alerts: std::collections::BTreeMap<_, _> =
        ids.iter().map(find).collect::<Result<_, _>>()?;
    erase_found(dispatch, books, follower, alerts.into_iter().collect())
}

fn erase_found(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    alerts: Vec<(u32, Stored)>,
) -> Result<u64> {
    let count = alerts.len() as u64;
    if count > 0 {
        catch_up_follow_ups(books)?;
        following::note_erasure(books, follower, &alerts)?;
        editing::commit_other(dispatch, books, true, |store, outbox| {
            outbox.erase(store, alerts)
        })?;
    }
    Ok(count)
}

/// For the organizer's own call. Returns how many were erased, and where to go on from.
pub fn erase_before(
    dispatch: &mut Dispatch,
    books: &mut Books,
    follower: &mut Follower,
    before_ms: u64,
    from: u32,
) -> Result<(u64, Option<u32>)> {
    let (old, next) = old_slice(books, before_ms, from)?;
    Ok((erase_found(dispatch, books, follower, old)?, next))
}
