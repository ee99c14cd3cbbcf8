//! Each alert gains whether it is marked or passed on, and each person whether she is a following agent.
//! None is.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::rewrite;
use crate::store::migrations::frozen::{ALERTS, PEOPLE, PRESENT};
use crate::store::vault::Vault;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let add = |old: &[u8]| [old, &[0]].concat();
    rewrite(db, vault, ALERTS, |_, old| Some(add(old)))?;
    rewrite(db, vault, PEOPLE, |_, old| {
        old.starts_with(&[PRESENT]).then(|| add(old))
    })
}
