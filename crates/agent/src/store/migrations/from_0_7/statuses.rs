//! The roles gain what the organizer has said of statuses, which is nothing yet. So the next import
//! asks about each value that 0.7.0 took for consent without knowing it.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::extend_roles;
use crate::store::vault::Vault;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    extend_roles(db, vault)
}
