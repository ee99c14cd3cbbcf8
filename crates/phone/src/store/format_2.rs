//! The migration from what releases 0.3.0 and 0.4.0 stored.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::{format_3, table};
use crate::rows::Rows;

/// A copy that is not whole is left to be mended.
pub(super) fn migrate(transaction: &Transaction<'_>) -> HookResult {
    let mut old = Rows::default();
    table::read(transaction, false, &mut old)?;
    if let Some(generation) = old.generation().filter(|_| old.is_whole())
        && let Ok(mut state) = format_3::convert(old).state()
    {
        state.note_upgrade();
        table::write_afresh(transaction, &Rows::of(&state, generation))?;
    }
    Ok(())
}
