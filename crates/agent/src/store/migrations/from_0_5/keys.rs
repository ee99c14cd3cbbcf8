//! The record of erased keys, from release 0.5.0. Pairs keep their form until they enter an era.

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::rewrite;
use crate::store::vault::Vault;

const RATCHET: i64 = 53;

/// For each shard, its last page's number and time, and the jumps in its time.
type Logs = Vec<(u16, Option<(u64, u64)>, Vec<(u64, u64)>)>;

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    rewrite(db, vault, RATCHET, |_, old| without_logs(old))
}

fn without_logs(old: &[u8]) -> Option<Vec<u8>> {
    let (_, erased_before_ms): (Logs, u64) = postcard::from_bytes(old).ok()?;
    postcard::to_stdvec(&erased_before_ms).ok()
}

#[test]
fn only_the_latest_day_to_which_pairs_were_moved_is_kept() {
    let old = [1, 3, 1, 9, 100, 1, 5, 6, 42];
    assert_eq!(without_logs(&old).unwrap(), [42]);
}
