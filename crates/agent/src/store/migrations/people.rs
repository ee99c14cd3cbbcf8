//! People gain uids, and alerts name them by those in place of their ids.

use std::collections::HashMap;

use roaring::RoaringBitmap;
use rusqlite::Transaction;
use rusqlite_migration::HookResult;

use super::rows::rewrite;
use crate::store::migrations::frozen::{ALERTS, PEOPLE};
use crate::store::vault::Vault;

/// The variants for someone who is on the roster, and for an alert to a list of people.
const PRESENT: u8 = 1;
const LIST: u8 = 2;

/// An alert's id and fingerprint, which come before its audience.
type Head<'a> = (&'a str, [u8; 16]);
/// What lies between an alert's audience and its recipients.
type Middle<'a> = (
    (u8, bool, &'a str, bool),
    (u64, Option<u64>, Option<&'a str>),
    (u8, bool, Option<u64>),
);

/// Everyone's salt is zero, so that she has the same uid after an older backup is restored.
pub fn give_uids(db: &Transaction, vault: &Vault) -> HookResult {
    let mut holders = HashMap::new();
    rewrite(db, vault, PEOPLE, |number, plain| {
        let (id, _) = postcard::take_from_bytes::<&str>(plain.strip_prefix(&[PRESENT])?).ok()?;
        holders.insert(Box::from(id), number);
        Some([plain, &[0]].concat())
    })?;
    rewrite(db, vault, ALERTS, |_, plain| name_by_uid(plain, &holders))
}

/// An id's holder is the one who was named only if she is among the recipients. Any other id is
/// marked, so that it leads to nobody.
fn name_by_uid(plain: &[u8], holders: &HashMap<Box<str>, u32>) -> Option<Vec<u8>> {
    let (head, to) = postcard::take_from_bytes::<Head>(plain).ok()?;
    let (ids, rest) = postcard::take_from_bytes::<Vec<&str>>(to.strip_prefix(&[LIST])?).ok()?;
    let ((_, recipients), _) = postcard::take_from_bytes::<(Middle, RoaringBitmap)>(rest).ok()?;
    let uid = |id: &str| match holders.get(id).filter(|it| recipients.contains(**it)) {
        Some(number) => format!("uid:{number:08x}00000000"),
        None => format!("{id} (at the time)"),
    };
    let uids = Vec::from_iter(ids.into_iter().map(uid));
    Some([&postcard::to_stdvec(&(head, LIST, uids)).ok()?, rest].concat())
}
