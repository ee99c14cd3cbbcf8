//! Starting and expiring alerts when their time has come, and not by a wrong clock.

use std::ops::Bound::{Excluded, Included};

use super::{handover, intake, waits};
use crate::books::Books;
use crate::books::clock::Certified;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::{Result, State};

/// Deadlines of each kind that one step deals with.
pub const DEADLINE_SLICE: usize = 2_000;

pub fn has_deadlines(dispatch: &Dispatch, books: &Books) -> bool {
    (books.clock.certified()).is_some_and(|now| due(dispatch, books, now).next().is_some())
        || handover::takeover_ms(dispatch, books).is_some()
        || misjudged_expiries(books).next().is_some()
        || dispatch.handoff.has_expired(books.clock.now_ms())
        || waits::waits_are_outdated(books)
        || waits::revisions_are_outdated(books)
}

/// The first alerts that are due to start, and then those that are due to expire.
fn due(dispatch: &Dispatch, books: &Books, now: Certified) -> impl Iterator<Item = u32> {
    let until = ..=(now.reached_ms(), u32::MAX);
    let starts = (books.outbox.starts.range(until))
        .filter(|it| !books.outbox.doubts.waiting.contains(it.1))
        .filter(|it| !dispatch.held_back.contains_key(&it.1));
    let may_start = !dispatch.paused && !books.inherited.awaits_takeover();
    let starts = starts.take(DEADLINE_SLICE * usize::from(may_start));
    let expiries = books.outbox.expiries.range(until).take(DEADLINE_SLICE);
    starts.chain(expiries).map(|(_, number)| *number)
}

pub fn meet_deadlines(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    waits::follow_waits(dispatch, books)?;
    if (books.outbox.doubts).is_due(dispatch.round(), books.clock.instant()) {
        dispatch.settle_doubts(books)?;
    }
    if let Some(takeover_ms) = handover::takeover_ms(dispatch, books) {
        handover::take_over(books, takeover_ms)?;
    }
    if let Some(now) = books.clock.certified() {
        start_and_expire(dispatch, books, now)?;
    }
    hold_lapsed(dispatch, books)
}

fn start_and_expire(dispatch: &mut Dispatch, books: &mut Books, now: Certified) -> Result<()> {
    let due = Vec::from_iter(due(dispatch, books, now));
    for &number in &due {
        let alert = books.alert(number)?;
        if alert.expires_ms.is_some_and(|it| it <= now.reached_ms()) {
            dispatch.end(books, number, State::Expired)?;
        } else if alert.state() == State::Scheduled
            && !handover::hold_inherited(books, number, &alert)
        {
            start(dispatch, books, number, &alert, now)?;
        }
    }
    match due.is_empty() {
        true => Ok(()),
        false => books.outbox.flush_ahead(&books.store),
    }
}

pub fn start(
    dispatch: &mut Dispatch,
    books: &mut Books,
    number: u32,
    alert: &Stored,
    now: Certified,
) -> Result<()> {
    let now_ms = now.reached_ms();
    let found = books.checker().looked_up(alert)?;
    let series = books.outbox.series_of(&books.store, alert)?;
    if intake::awaits_original(dispatch, books, &found, &series) {
        books.outbox.doubts.waiting.insert(number);
        return Ok(());
    }
    let is_empty = found.recipients().is_empty();
    let per_minute = dispatch.settings().express_per_minute;
    let dropped = (books.checker().owed_by_name(alert)?).difference_len(books.roster.enrolled());
    let started = books.changed(number, |alert| {
        *alert = found;
        if !is_empty || dropped > 0 {
            let express = !is_empty && dispatch.express.take(alert, per_minute, now_ms);
            alert.start(now_ms);
            alert.progress(|it| (it.express, it.dropped) = (express, dropped));
            series.thread(alert);
            alert.waits.send = None;
            dispatch.claims.note(alert);
        }
    })?;
    match is_empty {
        true => dispatch.end_unaddressed(books, number, alert),
        false => dispatch.enqueue(books, number, &started),
    }
}

/// The alerts that the sender has although the clock says that they have expired, or, if the clock
/// has been put back, that it lacks although they have not.
fn misjudged_expiries(books: &Books) -> impl Iterator<Item = (u64, u32)> {
    let (then, now) = (books.outbox.lapsed, (books.clock.now_ms(), u32::MAX));
    let between = (Excluded(then.min(now)), Included(then.max(now)));
    books.outbox.expiries.range(between).copied()
}

/// Until a receipt says whether they have expired, they neither go nor end.
fn hold_lapsed(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    let slice = Vec::from_iter(misjudged_expiries(books).take(DEADLINE_SLICE));
    let now = (books.clock.now_ms(), u32::MAX);
    if now < books.outbox.lapsed && !slice.is_empty() {
        return dispatch.requeue(books);
    }
    for &(_, number) in &slice {
        let id = books.alert(number)?.id;
        dispatch.sender.cancel(id, books.clock.wall_ms());
    }
    books.outbox.lapsed = slice.get(DEADLINE_SLICE - 1).copied().unwrap_or(now);
    Ok(())
}
