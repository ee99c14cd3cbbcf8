//! Tokens take the new names of groups and fields that have been renamed, which they used to look up at each use.
//! Each also gains the number of its first alert, as zero, so that it keeps its alerts and its idempotency keys.

use std::collections::BTreeMap;

use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::super::rows::rewrite;
use crate::names::group_key;
use crate::store::vault::Vault;

const RENAMINGS: i64 = 42;
const TOKENS: i64 = 72;

/// The new names of groups and of fields, by the old ones' keys. Values come after them.
type Renamings = [BTreeMap<String, String>; 2];
/// Its name, and a grant of the first kind: groups, everyone, kinds, the rate and the field for texts.
type Sender = (
    String,
    u8,
    Vec<String>,
    (bool, Vec<u8>, u16),
    Option<String>,
);

pub(super) fn convert(db: &Transaction, vault: &Vault) -> HookResult {
    let mut renamings = Renamings::default();
    rewrite(db, vault, RENAMINGS, |_, row| {
        renamings = postcard::take_from_bytes(row).ok()?.0;
        None
    })?;
    rewrite(db, vault, TOKENS, |_, old| {
        let renamed = renamed(old, &renamings);
        Some([renamed.as_deref().unwrap_or(old), &[0]].concat())
    })
}

/// `None` for a token that keeps the roster.
fn renamed(old: &[u8], [groups, fields]: &Renamings) -> Option<Vec<u8>> {
    let (mut token, rest): (Sender, _) = postcard::take_from_bytes(old).ok()?;
    let follow = |name: &mut String, new: &BTreeMap<String, String>| {
        new.get(&group_key(name)).inspect(|it| name.clone_from(it));
    };
    token.2.iter_mut().for_each(|it| follow(it, groups));
    token.4.iter_mut().for_each(|it| follow(it, fields));
    (token.1 == 0).then(|| Some([&postcard::to_stdvec(&token).ok()?[..], rest].concat()))?
}
