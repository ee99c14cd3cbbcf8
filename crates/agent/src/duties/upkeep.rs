//! Keeping the store: its settings, its old keys, and clearing damage.

use lantern_budget::Ledger;

use super::backups::Backups;
use super::erasing::Erasing;
use super::{editing, logins};
use crate::books::Books;
use crate::dispatch::Dispatch;
use crate::outbox::{Stored, snapshot};
use crate::sending::budget;
use crate::{Preferences, Result};

pub fn step_ratchet(books: &mut Books) -> Result<()> {
    let stepped = (books.ratchet).step(&mut books.roster, &books.store, &books.listing.device);
    stepped.map(|has_erased| books.compaction.is_wanted |= has_erased)
}

pub fn compact(dispatch: &mut Dispatch, books: &mut Books) -> Result<()> {
    if logins::renew_key(dispatch, books).is_ok() {
        books.compaction.run(&books.store, &books.clock);
    }
    Ok(())
}

pub fn set_preferences(
    books: &mut Books,
    backups: &mut Backups,
    erasing: &mut Erasing,
    preferences: Preferences,
) -> Result<()> {
    (books.profile).change(&books.store, |it| it.preferences = preferences)?;
    // What a thread is still doing is for the earlier folder.
    (*backups, *erasing) = Default::default();
    Ok(())
}

/// Erases every row that cannot be read, so that backups work again.
pub fn erase_damaged(
    dispatch: &mut Dispatch,
    books: &mut Books,
    backups: &mut Backups,
) -> Result<()> {
    books.store.find_damage()?;
    let (mut open, mut profile) = (books.outbox.open.clone(), books.profile.clone());
    for number in books.store.damaged::<Stored>() {
        open.numbers.remove(number);
    }
    let has_gap =
        std::mem::take(&mut profile.salvaged) || !books.store.damaged::<Ledger>().is_empty();
    editing::edit_with(
        dispatch,
        books,
        |edit| edit.erase_damaged(),
        |store, _| {
            if has_gap {
                budget::note_gap(store, None)?;
            }
            store.put(0, &open)?;
            store.put(0, &profile)?;
            store.erase_damaged()?;
            snapshot::sweep(store)
        },
    )
    // Rows that were written and then undone are damaged again.
    .inspect_err(|_| drop(books.store.find_damage()))?;
    (books.outbox.open.numbers, books.profile) =
        (&books.outbox.open.numbers & open.numbers, profile);
    if has_gap {
        dispatch.claims.handle_gap();
    }
    books.store.forget_damage();
    backups.try_again();
    dispatch.attempt(books, Dispatch::requeue);
    Ok(())
}
