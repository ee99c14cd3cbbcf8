//! Format 15: what becomes of a store of release 0.8.0, one subject after another.
//!
//! Each subject reads rows with its own frozen copies of 0.8.0's types, and leaves a row that does
//! not open as it is. All of them share one transaction, and none may change the index of alerts.
//! A new store comes this way too, while it is empty.

mod following;
mod invitations;
mod tokens;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::{rows, whole};
use crate::store::vault::Vault;

/// A later subject reads what the earlier ones wrote.
pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let tally = whole::prove(db, vault)?;
    following::convert(db, vault)?;
    invitations::convert(db, vault)?;
    tokens::convert(db, vault)?;
    // No heading is yet known as one that may differ from an earlier one.
    rows::extend_roles(db, vault)?;
    // Nor is any known as another's new title.
    rows::extend_roles(db, vault)?;
    Ok(whole::sum_up(db, vault, tally, 15)?)
}
