//! The two tables that hold the [index of alerts](super::index).

use std::collections::BTreeMap;

use rusqlite::Connection;

use super::vault::Vault;

pub(super) const TAG_TABLES: [&str; 2] = ["alert_tags", "spare_tags"];

pub(super) type Tag = [u8; 16];

pub(super) type Tags = BTreeMap<Tag, i64>;

pub(super) fn sum(db: &Connection, vault: &Vault, table: &str) -> rusqlite::Result<u64> {
    let mut sum = 0u64;
    visit(db, table, |tag, number| {
        sum = sum.wrapping_add(term(vault, tag, number));
    })?;
    Ok(sum)
}

/// A flipped bit can give a tag or a number any type.
pub(super) fn visit(
    db: &Connection,
    table: &str,
    mut visit: impl FnMut(&[u8], i64),
) -> rusqlite::Result<()> {
    let mut statement = db.prepare(&format!("SELECT tag, alert FROM {table}"))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (tag, number) = (row.get_ref(0)?.as_blob(), row.get_ref(1)?.as_i64());
        visit(tag.unwrap_or_default(), number.unwrap_or(i64::MAX));
    }
    Ok(())
}

/// Only a damaged tag has another length.
pub(super) fn key(tag: &[u8]) -> Tag {
    tag.try_into().unwrap_or_default()
}

/// Gives each copy the tags that only the other has.
pub(super) fn unite(db: &Connection) -> rusqlite::Result<()> {
    let [first, second] = TAG_TABLES;
    db.execute_batch(&format!(
        "INSERT OR IGNORE INTO {first} SELECT * FROM {second};
         INSERT OR IGNORE INTO {second} SELECT * FROM {first}"
    ))
}

pub(super) fn overwrite(db: &Connection, from: &str, to: &str) -> rusqlite::Result<()> {
    db.execute_batch(&format!(
        "DELETE FROM {to}; INSERT OR IGNORE INTO {to} SELECT * FROM {from}"
    ))
}

/// The number's complement is no row's place.
pub(super) fn term(vault: &Vault, tag: &[u8], number: i64) -> u64 {
    vault.term(!number, tag)
}
