//! Scheduled alerts that a new device has from a backup.
//!
//! Nothing tells it what the old device did with them. So those that are overdue at its first receipt
//! wait for the organizer to renew or cancel them, and the others are its own from then on.

use super::backups::Backups;
use super::review;
use crate::Result;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::status::{Concern, Finding};

/// A recovery of the federation's key can give a device its place back. It takes over like a new one,
/// after a review, since its roster is as stale as a backup's.
pub fn note_return(
    dispatch: &mut Dispatch,
    books: &mut Books,
    backups: &mut Backups,
) -> Result<()> {
    let rival = books
        .listing
        .last_rival(books.inherited.takeover_ms.is_some());
    if let Some(rival) = rival.filter(|it| *it > books.inherited.rival) {
        // This comes first, so that a crash in between finds the return again.
        review::ask_for_review(dispatch, books, backups, None)?;
        // The other device still has those that were cancelled here.
        let shared = &books.inherited.numbers | &books.outbox.open.numbers;
        books.inherited.share(&shared);
        books.inherited.rival = rival;
        // The next start would find the same.
        let _unwritten = books.store.put(0, &books.inherited);
    }
    Ok(())
}

/// The time, once a receipt has shown the takeover that alerts are waiting for.
pub fn takeover_ms(dispatch: &Dispatch, books: &Books) -> Option<u64> {
    let has_come =
        books.inherited.awaits_takeover() && books.listing.is_proved() && !dispatch.paused;
    Some(books.clock.certified().filter(|_| has_come)?.reached_ms())
}

/// The old device looked each audience up when its alert fell due, whatever was decided here. So
/// whoever is in an overdue one's audience now may have it. What is due later has reached nobody.
pub fn take_over(books: &mut Books, takeover_ms: u64) -> Result<()> {
    for number in books.inherited.numbers.clone() {
        if !books.outbox.has(&books.store, number)? {
            continue;
        }
        let alert = books.sound_alert(number)?;
        match alert.filter(|it| it.started_ms().is_none()) {
            Some(mut alert) if alert.send_ms <= takeover_ms => {
                alert.end = None;
                let audience = books.checker().audience_now(&alert)?;
                books.doubt(number, audience)?;
            }
            Some(_) => drop(books.clear_doubts(number)?),
            None => {}
        }
    }
    books.inherited.takeover_ms = Some(takeover_ms);
    books.inherited.rival = (books.listing.last_rival(true))
        .unwrap_or(0)
        .max(books.inherited.rival);
    // A full disk must not stop what was accepted. The next start would only hold more.
    let flushed = books.flush();
    let _unwritten = flushed.and_then(|()| books.store.put(0, &books.inherited));
    Ok(())
}

/// Keeps back a due alert that waits for her word, and returns whether it did.
pub fn hold_inherited(books: &mut Books, number: u32, alert: &Stored) -> bool {
    let is_inherited = books.inherited.was_overdue(number, alert.send_ms);
    if is_inherited {
        books.outbox.undecided.insert((alert.send_ms, number));
    }
    let is_held = is_inherited || books.orphans.holds(number, alert);
    if is_held {
        books.outbox.starts.remove(&(alert.send_ms, number));
    }
    is_held
}

pub fn undecided(books: &Books) -> Option<Finding> {
    let (_, number) = books.outbox.undecided.first()?;
    let alert = books.alert(*number).ok()?;
    let text = format!(
        "Scheduled alerts that fell due before this device took over, and wait for you: {}. The old device may have sent, edited or cancelled them, so ask, and cancel or renew each. The first, {}, was due on",
        books.outbox.undecided.len(),
        alert.id,
    );
    Some(Finding::new(Concern::Handover, text).at(Some(alert.send_ms)))
}
