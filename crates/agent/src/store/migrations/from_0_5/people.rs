//! People and their notices, from release 0.5.0.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use crate::store::vault::Vault;

pub(super) fn convert(_db: &Transaction, _vault: &Vault) -> HookResult {
    Ok(())
}
