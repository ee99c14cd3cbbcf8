//! The roles gain what the organizer has said of statuses, which is nothing yet. So the next import
//! asks about each value that 0.7.0 took for consent without knowing it.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::rewrite;
use crate::store::migrations::frozen::{IMPORT, ROLES};
use crate::store::vault::Vault;

/// An empty list is one zero. A staged slice has roles only at its end, and if it has none, nothing
/// reads that far.
pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let add = |_, old: &[u8]| Some([old, &[0]].concat());
    rewrite(db, vault, ROLES, add)?;
    rewrite(db, vault, IMPORT, add)
}
