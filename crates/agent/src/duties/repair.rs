//! Sending again what a shard's repair has made void, or its disks have lost. Phones drop whatever they had already.

use std::ops::Range;

use lantern_protocol::{Round, Shard};
use roaring::{MultiOps, RoaringBitmap};

use super::false_times;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::{Stored, series};
use crate::roster::{Edit, former_buckets};
use crate::{Result, State};

/// More than this machine's clock can differ from the relays' while it is sending.
const CLOCK_SLACK_MS: u64 = 60_000;

pub fn has_unread_repairs(books: &Books) -> bool {
    books.profile.repaired_through < books.listing.directories.latest().version
}

/// The versions are marked as read last, so a crash on the way only repeats it.
pub fn follow_repairs(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    let unread =
        (books.listing.directories.iter()).filter(|it| it.version > books.profile.repaired_through);
    let repairs = Vec::from_iter(unread.flat_map(|by| {
        (by.repairs.iter()).map(|it| (it.clone(), by.voids_pages.contains(&it.shard)))
    }));
    if !repairs.is_empty() {
        // Receipts that have been heard and not counted may be of void pages too.
        dispatch.settle(books)?;
        false_times::undo_false_times(books, &void_times(books))?;
        books.clock.handle_repair();
        let reopened = repairs.iter().try_for_each(|(repair, voids)| {
            reopen(dispatch, books, repair.shard, repair.last_round, *voids)
        });
        dispatch.attempt(books, Dispatch::requeue);
        reopened?;
        books.flush()?;
    }
    let latest = books.listing.directories.latest().version;
    (books.profile).change(&books.store, |it| it.repaired_through = latest)
}

/// For each unread repair, from the last true page to the repair.
fn void_times(books: &Books) -> Vec<Range<u64>> {
    let unread = (books.listing.directories.iter()).skip(books.profile.repaired_through as usize);
    Vec::from_iter(unread.filter_map(|by| {
        let last = by.repairs.iter().map(|it| it.last_round).min()?;
        let start_ms = |round| by.settings.round_start_ms(round);
        Some(last.map_or(0, start_ms)..start_ms(by.activation))
    }))
}

/// Void pages may have had false times, so only a later receipt expires what is queued again.
pub fn reopen(
    dispatch: &mut Dispatch,
    books: &mut Books,
    shard: Shard,
    after: Option<Round>,
    voids_pages: bool,
) -> Result<()> {
    let settings = dispatch.settings();
    let since_ms = after.map_or(0, |round| settings.round_start_ms(round));
    let buckets = Vec::from_iter(settings.buckets_of(shard));
    let gone = former_buckets::may_have_left(&books.roster, &books.store, &buckets)?;
    let is_there = |it: &u32| {
        gone.contains(*it) || (books.roster.bucket(*it)).is_some_and(|it| buckets.contains(&it))
    };
    series::unsave_erased(&books.store, is_there)?;
    let is_recent = |it: &Stored| (it.ended_ms()).is_none_or(|ms| ms + CLOCK_SLACK_MS >= since_ms);
    let void = books.store.select(|alert: Stored| {
        let saved = is_recent(&alert).then(|| alert.saved())?;
        Some(RoaringBitmap::from_iter(saved.iter().filter(is_there))).filter(|it| !it.is_empty())
    })?;
    for (number, people) in void {
        unsave(dispatch, books, number, people)?;
    }
    books.flush()?;
    dispatch.keys.handle_repair(&buckets, books.clock.instant());
    dispatch.keys.flush(&books.store)?;
    let told_ms = since_ms.saturating_sub(CLOCK_SLACK_MS);
    Edit::new(&mut books.roster, &books.store).tell_again(&buckets, told_ms, voids_pages)
}

/// The alert no longer counts as saved for these, who only may have it. It goes to them again unless it was
/// cancelled, replaced or has expired, or a newer version has put it right for them.
fn unsave(
    dispatch: &mut Dispatch,
    books: &mut Books,
    number: u32,
    people: RoaringBitmap,
) -> Result<()> {
    let alert = books.alert(number)?;
    let series = books.outbox.series_of(&books.store, &alert)?;
    let stands = matches!(alert.state(), State::Queued | State::Saved);
    let newer = || series.after(alert.id).filter(|it| stands && it.stands());
    let corrected = newer().map(|it| &it.holders).union() & &people;
    let enrolled = alert.recipients() & books.roster.enrolled();
    let is_replaced = corrected == *alert.recipients()
        || !corrected.is_empty() && newer().any(|it| enrolled.is_subset(&it.holders));
    let alert = books.changed(number, |alert| {
        alert.progress(|it| {
            it.unsave(&people);
            if !is_replaced {
                it.leave_out(&corrected, corrected.clone());
            }
        });
        alert.end.take_if(|_| stands);
    })?;
    books.outbox.doubts.handle_reopened(number, &alert);
    if is_replaced {
        dispatch.end(books, number, State::Replaced)?;
    } else if !stands {
        books.outbox.doubts.handle_end(number, &alert);
    }
    Ok(())
}
