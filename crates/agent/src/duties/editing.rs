//! Changing the roster, and all that must follow from a change.

use crate::Result;
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::{Outbox, snapshot};
use crate::roster::{Changes, Edit};
use crate::store::Store;

/// Makes the changes together, or none of them.
pub fn edit<T>(
    dispatch: &mut Dispatch,
    books: &mut Books,
    change: impl FnOnce(&mut Edit) -> Result<T>,
) -> Result<T> {
    edit_with(dispatch, books, change, |_, _| Ok(()))
}

/// `also` writes in the same transaction.
pub fn edit_with<T>(
    dispatch: &mut Dispatch,
    books: &mut Books,
    change: impl FnOnce(&mut Edit) -> Result<T>,
    also: impl FnOnce(&Store, &Outbox) -> Result<()>,
) -> Result<T> {
    advance_serials(books);
    let mut edit = Edit::new(&mut books.roster, &books.store);
    if books.profile.unreviewed.is_some() {
        edit.doubt_slips()?;
    }
    let outcome = change(&mut edit)?;
    // Otherwise a crash would send the new phone what was saved for the one before.
    if edit.gives_a_phone() {
        books.outbox.flush(&books.store)?;
    }
    let removed = edit.removed();
    let changes = edit.commit_with(|| {
        snapshot::erase_people(&books.store, &removed)?;
        also(&books.store, &books.outbox)
    })?;
    follow(dispatch, books, &changes);
    Ok(outcome)
}

/// Commits a change outside the roster, and with it the note that backups lack it.
pub fn commit_other(
    dispatch: &mut Dispatch,
    books: &mut Books,
    is_removal: bool,
    write: impl FnOnce(&Store, &Outbox) -> Result<()>,
) -> Result<()> {
    let note = |edit: &mut Edit| {
        edit.note_other_change(is_removal);
        Ok(())
    };
    edit_with(dispatch, books, note, write)
}

/// Any store that has gone back needs a review, which ends with an edit. So that is stored too.
pub fn advance_serials(books: &mut Books) {
    let has_gone_back = books.profile.unreviewed.is_some();
    let now = books.clock.present();
    (books.roster).advance_serials(now.is_proved.then_some(now.ms), has_gone_back);
}

/// Every removal, opt-out, cut-off, new phone and change of details comes here once it is on
/// disk, and before anything more is signed.
pub fn follow(dispatch: &mut Dispatch, books: &mut Books, changes: &Changes) {
    books.compaction.is_wanted |= changes.is_removal;
    if changes.is_removal {
        books.outbox.values.clear();
    }
    if !changes.details.is_empty() || changes.has_new_roles {
        books.outbox.details_stamp = rand::random();
    }
    dispatch.attempt(books, |it, books| it.follow_roster(books, changes));
}
