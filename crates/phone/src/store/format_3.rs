//! The migration from what release 0.5.0 stored.
//!
//! A row whose shape has changed has a new key. So [`convert`] leaves alone what an earlier step has
//! written in today's shapes, and no row that is salvaged is read in the wrong one.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::rows::Rows;
use super::table;

pub(super) fn migrate(transaction: &Transaction<'_>) -> HookResult {
    let mut old = Rows::default();
    table::read(transaction, false, &mut old)?;
    let new = convert(old.clone());
    if new != old {
        table::write_afresh(transaction, &new)?;
    }
    Ok(())
}

/// The rows that a damaged copy still has are converted too, and it stays damaged.
pub(super) fn convert(mut rows: Rows) -> Rows {
    let generation = rows.generation().filter(|_| rows.is_whole());
    // Each change of shape is one call here, which takes out old rows and puts in new ones.
    if let Some(generation) = generation {
        rows.seal(generation);
    }
    rows
}
