//! Keeping waits and revisions true when this machine's clock is set.

use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::clock_setting::ClockSetting;
use crate::{Result, State};

pub fn waits_are_outdated(books: &Books) -> bool {
    let stands = |then: ClockSetting| {
        let now = books.clock.basis();
        now.is_unproved() && then.step_ms(now.setting).is_none()
    };
    !books.outbox.with_waits.is_empty() && !books.outbox.followed.is_some_and(stands)
}

pub fn revisions_are_outdated(books: &Books) -> bool {
    let stands = |then: ClockSetting| {
        let now = books.clock.present();
        !now.is_proved && then.step_ms(now.setting).is_none()
    };
    // Nothing is sent meanwhile, and a review must still find those that no receipt can date.
    let may_be_asked = books.store.is_in_doubt() || books.profile.unreviewed.is_some();
    if may_be_asked && books.clock.present().is_proved {
        return false;
    }
    !books.outbox.unproved.is_empty() && !books.outbox.unproved_followed.is_some_and(stands)
}

fn follow_revisions(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    let (now, is_restored) = (books.clock.present(), books.profile.unreviewed.is_some());
    if books.outbox.unproved.is_empty() {
        books.outbox.unproved_followed = Some(now.setting);
    }
    if !revisions_are_outdated(books) {
        return Ok(());
    }
    let mut is_signed_wrongly = false;
    for number in books.outbox.unproved.clone() {
        is_signed_wrongly |= books.change(number, |alert| {
            let before = alert.revision.number();
            if is_restored {
                alert.revision.forget_claim(now);
            }
            alert.revision.follow(now);
            alert.revision.number() != before && alert.state() == State::Queued
        })?;
    }
    if is_signed_wrongly {
        dispatch.requeue(books)?;
    }
    books.outbox.unproved_followed = Some(now.setting);
    Ok(())
}

/// Moves the times that were counted from a clock that has since been set.
pub fn follow_waits(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    follow_revisions(dispatch, books)?;
    let now = books.clock.basis();
    if books.outbox.with_waits.is_empty() {
        books.outbox.followed = Some(now.setting);
    }
    if !waits_are_outdated(books) {
        return Ok(());
    }
    let mut is_signed_wrongly = false;
    for number in books.outbox.with_waits.clone() {
        is_signed_wrongly |= books.change(number, |alert| {
            alert.follow_clock(now) && alert.state() == State::Queued
        })?;
    }
    books.outbox.followed = Some(now.setting);
    match is_signed_wrongly {
        true => dispatch.requeue(books),
        false => Ok(()),
    }
}
