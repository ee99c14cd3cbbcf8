//! Asking after an accepted alert, cancelling it and renewing it.

use super::forecast;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::{AlertId, AlertStatus, AlertsPage, AlertsQuery, Error, Result, State};

pub fn status(dispatch: &Dispatch, books: &Books, id: AlertId) -> Result<AlertStatus> {
    let (number, alert) = books.find(id)?;
    let mut status = books.checker().status(number, &alert)?;
    forecast::forecast(dispatch, books, &mut status)?;
    Ok(status)
}

pub fn page(dispatch: &Dispatch, books: &Books, query: &AlertsQuery) -> Result<AlertsPage> {
    let mut page = books.checker().page(query)?;
    (page.alerts.iter_mut()).try_for_each(|it| forecast::forecast(dispatch, books, it))?;
    Ok(page)
}

/// Stops what is unsent. Columns that are already offered may still be saved.
pub fn cancel(dispatch: &mut Dispatch, books: &mut Books, id: AlertId) -> Result<AlertStatus> {
    let (number, alert) = books.checker().find_cancellable(id)?;
    if let Some((State::Expired, ended_ms)) = alert.end {
        // If it expired by false clocks, a repair would otherwise send it.
        let cancel = |it: &mut Stored| it.end = Some((State::Cancelled, ended_ms));
        books.change_alert(number, cancel)?;
    }
    // On disk first, so that what is listed as cancelled never goes after a restart.
    if alert.is_open() {
        let cancelled = Stored {
            end: Some((State::Cancelled, books.ended_ms(&alert))),
            ..alert
        };
        let written = books
            .outbox
            .get(&books.store, number)
            .and_then(|_| (books.store).marked_transaction(|| books.store.put(number, &cancelled)));
        if written.is_err() && dispatch.held_back.insert(number, id) != Some(id) {
            dispatch.sender.cancel(id, books.clock.wall_ms());
        }
        written.map_err(|it| {
            it.despite("the alert is held back, and is cancelled once the disk takes writes; until then a restart may send it")
        })?;
    }
    dispatch.held_back.remove(&number);
    dispatch.end(books, number, State::Cancelled)?;
    dispatch.attempt(books, Dispatch::settle_doubts);
    // It would only narrow who may have it. The next flush reports a failure.
    let _unwritten = books.flush();
    status(dispatch, books, id)
}

/// One that has since been edited or corrected is left to that.
pub fn cancel_held_back(dispatch: &mut Dispatch, books: &mut Books) {
    for (number, id) in dispatch.held_back.clone() {
        if let Err(Error::Conflict(_) | Error::UnknownAlert) = cancel(dispatch, books, id) {
            dispatch.held_back.remove(&number);
        }
    }
}

/// Takes from the sender the removed writers' alerts that have started.
pub fn stop_orphans(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    for number in books.orphans.open(&books.outbox) {
        let alert = books.sound_alert(number)?;
        let is_going = |it: &Stored| books.orphans.holds(number, it) && it.state() == State::Queued;
        if let Some(alert) = alert.filter(is_going) {
            dispatch.sender.cancel(alert.id, books.clock.wall_ms());
        }
    }
    Ok(())
}

/// Lets an alert go that waits for her word. One that is queued goes as soon as it can anyway.
pub fn renew(
    dispatch: &mut Dispatch,
    books: &mut Books,
    id: AlertId,
    is_owner: bool,
) -> Result<AlertStatus> {
    let (number, alert) = books.find(id)?;
    if alert.id == id && books.orphans.holds(number, &alert) {
        is_owner.then_some(()).ok_or(Error::Forbidden)?;
        books.orphans.free(&books.store, number)?;
        match alert.state() {
            State::Scheduled => _ = books.outbox.starts.insert((alert.send_ms, number)),
            _ => dispatch.attempt(books, Dispatch::requeue),
        }
    } else if alert.id == id && books.outbox.undecided.contains(&(alert.send_ms, number)) {
        // It keeps its id, so a phone that has it from the old device drops it.
        let after_ms = books.inherited.takeover_ms.map_or(0, |it| it + 1);
        let send_ms = books.clock.now_ms().max(after_ms);
        books.change_alert(number, |it| (it.send_ms, it.waits.send) = (send_ms, None))?;
    } else if alert.state() != State::Queued {
        let reason = "only an alert that is being sent, or waits after a handover, can be renewed";
        return Err(Error::Conflict(reason.into()));
    }
    status(dispatch, books, id)
}
