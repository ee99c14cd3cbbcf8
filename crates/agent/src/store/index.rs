//! Alerts' numbers by their ids, which recipients know and so are stored only as keyed hashes.
//!
//! The tally has a sum of it too, which each start checks. From then on it is held in memory, since a
//! search of the file could not tell a write that was lost from an id that was never used.

use std::collections::BTreeMap;

use rusqlite::Connection;

use super::Store;
use super::vault::Vault;
use crate::error::Error;

pub(super) const TAG_TABLES: [&str; 2] = ["alert_tags", "spare_tags"];

pub(super) type Tag = [u8; 16];
pub(super) type Tags = BTreeMap<Tag, i64>;

impl Store {
    pub fn index_alert(&self, id: u64, number: u32) -> Result<(), Error> {
        self.set_tag(&self.alert_tag(id), Some(number.into()))
    }

    pub fn unindex_alert(&self, id: u64) -> Result<(), Error> {
        self.set_tag(&self.alert_tag(id), None)
    }

    fn set_tag(&self, tag: &[u8], number: Option<i64>) -> Result<(), Error> {
        let term = |it: Option<i64>| it.map_or(0, |it| term(&self.vault, tag, it));
        self.load_index()?;
        self.write(&|db| {
            for table in TAG_TABLES {
                let sql = format!("DELETE FROM {table} WHERE tag = ?");
                db.prepare_cached(&sql)?.execute([tag])?;
                if let Some(number) = number {
                    let sql = format!("INSERT INTO {table} VALUES (?, ?)");
                    db.prepare_cached(&sql)?.execute((tag, number))?;
                }
            }
            let mut proof = self.proof.borrow_mut();
            let old = proof.set_tag(key(tag), number);
            proof.add_to_index(term(number).wrapping_sub(term(old)));
            Ok(())
        })
    }

    pub fn alert_number(&self, id: u64) -> Result<Option<u32>, Error> {
        self.load_index()?;
        let number = self.proof.borrow().tag(key(&self.alert_tag(id)));
        Ok(number.map(|it| it as u32))
    }

    /// From a copy that adds up, or else from both, with the first on top.
    fn load_index(&self) -> Result<(), Error> {
        self.read_tally()?;
        if self.proof.borrow().tags.is_some() {
            return Ok(());
        }
        let [first, second] = TAG_TABLES;
        let tables: &[_] = match () {
            () if self.index_adds_up(first)? => &[first],
            () if self.index_adds_up(second)? => &[second],
            () => &[second, first],
        };
        let mut tags = Tags::new();
        for table in tables {
            self.read(|db| Ok(visit(db, table, |tag, it| _ = tags.insert(key(tag), it))?))?;
        }
        self.proof.borrow_mut().tags = Some(tags);
        Ok(())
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
        self.load_index()?;
        // A full disk can leave it for another start.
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
                self.proof.borrow_mut().tags = None;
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
    let mut sum = 0u64;
    visit(db, table, |tag, number| {
        sum = sum.wrapping_add(term(vault, tag, number));
    })?;
    Ok(sum)
}

/// A flipped bit can give a tag or a number any type.
fn visit(db: &Connection, table: &str, mut visit: impl FnMut(&[u8], i64)) -> rusqlite::Result<()> {
    let mut statement = db.prepare(&format!("SELECT tag, alert FROM {table}"))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (tag, number) = (row.get_ref(0)?.as_blob(), row.get_ref(1)?.as_i64());
        visit(tag.unwrap_or_default(), number.unwrap_or(i64::MAX));
    }
    Ok(())
}

/// Only a damaged tag has another length.
fn key(tag: &[u8]) -> Tag {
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

fn overwrite(db: &Connection, from: &str, to: &str) -> rusqlite::Result<()> {
    db.execute_batch(&format!(
        "DELETE FROM {to}; INSERT OR IGNORE INTO {to} SELECT * FROM {from}"
    ))
}

/// The number's complement is no row's place.
fn term(vault: &Vault, tag: &[u8], number: i64) -> u64 {
    vault.term(!number, tag)
}
