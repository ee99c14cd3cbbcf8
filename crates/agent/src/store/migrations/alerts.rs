//! What alerts gained in release 0.5.0.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::rows::rewrite;
use crate::store::migrations::frozen::ALERTS;
use crate::store::vault::Vault;

const OPEN_ALERTS: i64 = 9;

/// Alerts gain two empty waits and no former groups, and the list of open ones the stamp of the latest notice.
pub(super) fn give_waits(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, OPEN_ALERTS, |_, it| Some([it, &[0]].concat()))?;
    rewrite(db, vault, ALERTS, |_, it| Some([it, &[0; 4]].concat()))
}
