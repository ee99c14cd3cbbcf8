//! Telling phones that they are enrolled, or no longer are.

use super::editing;
use crate::Result;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::Stored;
use crate::roster::Edit;

/// Notices go in batches of this many, two at most at a time, so that an alert waits behind few.
const NOTICE_BATCH: usize = 256;

pub fn owes_notices(dispatch: &Dispatch, books: &Books) -> bool {
    !dispatch.paused
        && books.clock.certified().is_some()
        && !books.roster.summary.untold.is_empty()
        && books.outbox.counts.notices <= NOTICE_BATCH as u64 + books.outbox.count_held()
}

/// Notices claim nothing under a budget, and go at whatever pace there is.
pub fn queue_notices(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    let Some(now) = books.clock.certified() else {
        return Ok(());
    };
    let (number, now_ms) = (books.outbox.open.next_number, books.clock.now_ms());
    let id = books.checker().new_id(&number.to_be_bytes());
    let mut notice = Stored::new(id, String::new(), now_ms);
    editing::advance_serials(books);
    let mut edit = Edit::new(&mut books.roster, &books.store);
    notice.is_notice = true;
    notice.replan(|it| it.expected = edit.take_untold(NOTICE_BATCH, now.present_ms()));
    // Phones rank by its stamp the end of a pair that an older release took off the roster.
    notice.start(now.present_ms().max(books.outbox.open.notice_ms + 1));
    edit.commit_with(|| books.store.put(number, &notice))?;
    books.outbox.count(number, &notice);
    dispatch.resume(books, number, notice)
}
