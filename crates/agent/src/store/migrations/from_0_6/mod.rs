//! Format 13: what becomes of a store of release 0.6.0, one subject after another.
//!
//! Each subject reads rows with its own frozen copies of 0.6.0's types, and leaves a row that does
//! not open as it is. All of them share one transaction, and none may change the index of alerts.

mod enrolments;
mod roster;
mod upgraded;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::whole;
use crate::store::vault::Vault;

/// A later subject reads what the earlier ones wrote.
pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let tally = whole::prove(db, vault)?;
    roster::convert(db, vault)?;
    enrolments::convert(db, vault)?;
    upgraded::note(db, vault)?;
    Ok(whole::sum_up(db, vault, tally, 13)?)
}
