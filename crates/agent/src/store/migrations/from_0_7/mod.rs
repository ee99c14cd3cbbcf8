//! Format 14: what becomes of a store of release 0.7.0, one subject after another.
//!
//! Each subject reads rows with its own frozen copies of 0.7.0's types, and leaves a row that does
//! not open as it is. All of them share one transaction, and none may change the index of alerts.
//! A new store comes this way too, while it is empty.

pub(super) mod frozen;
mod passing;
mod snapshots;
mod statuses;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::whole;
use crate::store::vault::Vault;

/// A later subject reads what the earlier ones wrote.
pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let tally = whole::prove(db, vault)?;
    snapshots::convert(db, vault)?;
    statuses::convert(db, vault)?;
    passing::convert(db, vault)?;
    Ok(whole::sum_up(db, vault, tally, 14)?)
}
