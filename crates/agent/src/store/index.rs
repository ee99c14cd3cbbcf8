//! Alerts' numbers by their ids, which recipients know and so are stored only as keyed hashes.
//!
//! The tally has a sum of it too, which each start checks. A search asks both copies, and its caller
//! checks the answers against the alerts' rows.

use rusqlite::{Connection, OptionalExtension};

use super::Store;
use super::vault::Vault;
use crate::error::Error;

pub(super) const TAG_TABLES: [&str; 2] = ["alert_tags", "spare_tags"];

impl Store {
    pub fn index_alert(&self, id: u64, number: u32) -> Result<(), Error> {
        self.set_tag(&self.alert_tag(id), Some(number.into()))
    }

    pub fn unindex_alert(&self, id: u64) -> Result<(), Error> {
        self.set_tag(&self.alert_tag(id), None)
    }

    fn set_tag(&self, tag: &[u8], number: Option<i64>) -> Result<(), Error> {
        let term = |it: Option<i64>| it.map_or(0, |it| term(&self.vault, tag, it));
        self.write(&|db| {
            let mut old = None;
            for table in TAG_TABLES {
                let sql = format!("DELETE FROM {table} WHERE tag = ? RETURNING alert");
                let found = (db.prepare_cached(&sql)?).query_row([tag], |row| number_in(row, 0));
                old = old.or(found.optional()?);
                if let Some(number) = number {
                    let sql = format!("INSERT INTO {table} VALUES (?, ?)");
                    db.prepare_cached(&sql)?.execute((tag, number))?;
                }
            }
            (self.proof.borrow_mut()).add_to_index(term(number).wrapping_sub(term(old)));
            Ok(())
        })
    }

    /// What each copy gives for the id.
    pub fn alert_numbers(&self, id: u64) -> Result<Vec<u32>, Error> {
        let sql = "
            SELECT CAST(alert AS INTEGER) FROM alert_tags WHERE tag = ?1
            UNION SELECT CAST(alert AS INTEGER) FROM spare_tags WHERE tag = ?1";
        self.read(|db| {
            let mut statement = db.prepare_cached(sql)?;
            let found = statement.query_map([self.alert_tag(id)], |row| row.get(0))?;
            let found: Vec<Option<i64>> = found.collect::<Result<_, _>>()?;
            Ok(found.into_iter().flatten().map(|it| it as u32).collect())
        })
    }

    pub(super) fn has_whole_index(&self) -> Result<bool, Error> {
        Ok(self.index_adds_up(TAG_TABLES[0])? || self.index_adds_up(TAG_TABLES[1])?)
    }

    fn index_adds_up(&self, table: &str) -> Result<bool, Error> {
        self.read_tally()?;
        self.read(|db| Ok(sum(db, &self.vault, table)? == self.proof.borrow().tally.index))
    }

    /// A copy that adds up replaces one that does not. If neither does, all their tags are kept.
    pub(super) fn reconcile_index(&self) -> Result<(), Error> {
        let [first, second] = TAG_TABLES;
        // Searches ask both copies, so a full disk can leave it for another start.
        let mend = |from, to| {
            self.note_mended();
            let _unwritten = self.write(&|db| overwrite(db, from, to));
            Ok(())
        };
        match (self.index_adds_up(first)?, self.index_adds_up(second)?) {
            (true, true) => Ok(()),
            (true, false) => mend(first, second),
            (false, true) => mend(second, first),
            (false, false) => {
                self.note_lost_write()?;
                self.transaction(|| {
                    self.write(&|db| unite(db).and_then(|()| overwrite(db, first, second)))?;
                    let found = self.read(|db| Ok(sum(db, &self.vault, first)?))?;
                    let expected = self.proof.borrow().tally.index;
                    (self.proof.borrow_mut()).add_to_index(found.wrapping_sub(expected));
                    self.write_tally()
                })
            }
        }
    }
}

pub(super) fn sum(db: &Connection, vault: &Vault, table: &str) -> rusqlite::Result<u64> {
    let mut statement = db.prepare(&format!("SELECT tag, alert FROM {table}"))?;
    let mut terms = statement.query_map([], |row| {
        let tag = row.get_ref(0)?.as_blob().unwrap_or_default();
        Ok(term(vault, tag, number_in(row, 1)?))
    })?;
    terms.try_fold(0u64, |sum, term| Ok(sum.wrapping_add(term?)))
}

/// Gives each copy the tags that only the other has.
pub(super) fn unite(db: &Connection) -> rusqlite::Result<()> {
    let [first, second] = TAG_TABLES;
    db.execute_batch(&format!(
        "INSERT OR IGNORE INTO {first} SELECT * FROM {second};
         INSERT OR IGNORE INTO {second} SELECT * FROM {first}"
    ))
}

fn overwrite(db: &Connection, from: &str, to: &str) -> rusqlite::Result<()> {
    db.execute_batch(&format!(
        "DELETE FROM {to}; INSERT OR IGNORE INTO {to} SELECT * FROM {from}"
    ))
}

/// The number's complement is no row's place.
fn term(vault: &Vault, tag: &[u8], number: i64) -> u64 {
    vault.term(!number, tag)
}

/// A flipped bit can make it anything but a number.
fn number_in(row: &rusqlite::Row, column: usize) -> rusqlite::Result<i64> {
    Ok(row.get_ref(column)?.as_i64().unwrap_or(i64::MAX))
}
