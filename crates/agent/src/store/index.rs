//! Alerts' numbers by their ids, which recipients know and so are stored only as keyed hashes.
//!
//! The tally has a sum of it too, which each start checks. From then on it is held in memory, since a
//! search of the file could not tell a write that was lost from an id that was never used.

use super::Store;
use super::lineage::rehash;
use super::tags::{TAG_TABLES, Tags, key, overwrite, sum, term, unite, visit};
use crate::error::Result;

impl Store {
    pub fn index_alert(&self, id: u64, number: u32) -> Result<()> {
        self.set_tag(&self.alert_tag(id), Some(number.into()))
    }

    pub fn unindex_alert(&self, id: u64) -> Result<()> {
        self.set_tag(&self.alert_tag(id), None)
    }

    fn set_tag(&self, tag: &[u8], number: Option<i64>) -> Result<()> {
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

    pub fn alert_number(&self, id: u64) -> Result<Option<u32>> {
        self.load_index()?;
        let number = self.proof.borrow().tag(key(&self.alert_tag(id)));
        Ok(number.map(|it| it as u32))
    }

    /// From a copy that adds up, or else from both, with the first on top.
    fn load_index(&self) -> Result<()> {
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

    pub(super) fn has_whole_index(&self) -> Result<bool> {
        Ok(self.index_adds_up(TAG_TABLES[0])? || self.index_adds_up(TAG_TABLES[1])?)
    }

    fn index_adds_up(&self, table: &str) -> Result<bool> {
        self.read_tally()?;
        self.read(|db| Ok(sum(db, &self.vault, table)? == self.proof.borrow().tally.index))
    }

    /// A copy that adds up replaces one that does not. If neither does, all their tags are kept.
    pub(super) fn reconcile_index(&self) -> Result<()> {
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

    fn alert_tag(&self, id: u64) -> Vec<u8> {
        let first = self.tag("alert index", &id.to_be_bytes())[..16].to_vec();
        (self.lineage.index_keys.iter()).fold(first, |tag, key| rehash(key, &tag))
    }
}
