//! Format 12: what release 0.6.0 makes of a store of 0.5.0, one subject after another.
//!
//! Each subject reads rows with its own frozen copies of 0.5.0's types, and leaves a row that does
//! not open as it is. All of them share one transaction.

mod alerts;
mod groups;
mod keys;
mod people;
mod timetables;
mod whole;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use crate::store::vault::Vault;

/// A later subject reads what the earlier ones wrote.
pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let is_lost = whole::mend(db, vault)?;
    timetables::delete(db)?;
    keys::convert(db, vault)?;
    people::convert(db, vault)?;
    groups::convert(db, vault)?;
    alerts::convert(db, vault)?;
    Ok(whole::sum_up(db, vault, is_lost)?)
}
