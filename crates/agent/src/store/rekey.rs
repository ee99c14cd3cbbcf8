//! Giving the store a new key, so that the old one opens nothing that is stored from then on.

use std::sync::Arc;

use super::keyholders::Keyholders;
use super::lineage::{LINEAGE, NewKey, rehash};
use super::tags::TAG_TABLES;
use super::vault::{self, Vault};
use super::{Lock, Store, file, spares};
use crate::error::{Error, Result};

impl Store {
    /// Gives the store a new key, which the owner's `lock` opens. Deputies keep their passphrases.
    pub fn rekey(mut self, lock: &Lock) -> Result<Self> {
        self.make_sound()?;
        self.change_key(self.stored_keyholders()?, Some(lock), |_| Ok(()))?;
        // Otherwise the next start does it.
        let _no_room = self.compact();
        Ok(self)
    }

    /// If the list of deputies is lost, so that none could be removed, all are. It takes the owner's `lock`.
    pub fn drop_stray_slots(&mut self, lock: &Lock) -> Result<()> {
        if lock.deputy().is_some() || !self.has_stray_slots()? {
            return Ok(());
        }
        self.make_sound()?;
        self.change_key(self.stored_keyholders()?, Some(lock), |_| Ok(()))
    }

    /// Gives a running store a new key, for `holders`, in one transaction with what `also` writes.
    pub fn rekey_for(
        &mut self,
        holders: Keyholders,
        also: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        // The disk may have lost a write since the store was proved, and new sums would hide that.
        let had_lost = self.has_lost_write()?;
        self.proof.borrow_mut().is_current = false;
        self.make_sound()?;
        if self.has_lost_write()? && !had_lost {
            return Err(self.set_fault(Error::Unreadable));
        }
        self.sync_witness_next();
        self.change_key(Some(holders), None, also)
    }

    /// Every row is about to be taken at its word.
    fn make_sound(&self) -> Result<()> {
        self.check_structure()?;
        self.reconcile()?;
        self.write_mended()
    }

    fn change_key(
        &mut self,
        mut holders: Option<Keyholders>,
        lock: Option<&Lock>,
        also: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let (vault, index_key) = (Arc::new(Vault::generate()), vault::random_key());
        let mut lineage = self.lineage.clone();
        (lineage.tag_key).get_or_insert_with(|| self.vault.tag_key().clone());
        lineage.index_keys.push(index_key.clone());
        let wrapped =
            (holders.as_mut().unwrap_or(&mut Keyholders::default())).wrap(&vault, lock)?;
        self.begin()?;
        let old_tally = self.proof.borrow().tally.clone();
        let resealed = also(self).and_then(|()| {
            self.put(LINEAGE, &lineage)?;
            holders.iter().try_for_each(|it| self.put(0, it))?;
            self.mark_change_of_key()?;
            self.write(&|db| {
                db.execute("UPDATE vault SET wrapped_key = ?", [&wrapped])?;
                reseal(db, &self.vault, &vault)?;
                (TAG_TABLES.iter()).try_for_each(|table| rehash_index(db, table, &index_key))?;
                self.proof.borrow_mut().recount(db, &vault)
            })
        });
        // The commit seals the tally.
        let old_vault = std::mem::replace(&mut self.vault, vault.clone());
        let committed = self.finish(resealed);
        if committed.is_ok() || self.fault().is_some() {
            self.unsettled = Some(NewKey {
                vault,
                lineage: lineage.clone(),
                wrapped,
            });
        }
        if committed.is_err() {
            let proof = self.proof.get_mut();
            (self.vault, proof.tally, proof.is_current) = (old_vault, old_tally, false);
            return committed;
        }
        self.lineage = lineage;
        self.settle_key()
    }

    /// After a fault, takes whichever key the file turns out to have.
    fn settle_key(&mut self) -> Result<()> {
        let Some(new) = &self.unsettled else {
            return Ok(());
        };
        if new.wrapped == self.wrapped_key()? {
            (self.vault, self.lineage) = (new.vault.clone(), new.lineage.clone());
            self.renew_veils()?;
        }
        self.unsettled = None;
        Ok(())
    }

    /// Lifts the fault for an owner who reads everything again.
    pub fn clear_fault(&mut self) {
        self.lift_fault();
        let _another_fault = self.settle_key();
    }
}

/// A row that does not open stays as it is, and so is still reported.
fn reseal(db: &rusqlite::Connection, old: &Vault, new: &Vault) -> rusqlite::Result<()> {
    let mut places = db.prepare("SELECT place FROM rows")?;
    let places = places.query_map([], |row| row.get(0))?;
    for place in places.collect::<Result<Vec<i64>, _>>()? {
        if let Some(sound) = spares::choose(old, place, &spares::copies(db, place)?) {
            file::seal_row(db, new, place, sound.plain.to_vec())?;
        }
    }
    Ok(())
}

fn rehash_index(db: &rusqlite::Connection, table: &str, key: &[u8; 32]) -> rusqlite::Result<()> {
    let mut entries = db.prepare(&format!(
        "SELECT CAST(tag AS BLOB), CAST(alert AS INTEGER) FROM {table}"
    ))?;
    let entries = entries.query_map([], |row| row.try_into())?;
    let entries: Vec<(Vec<u8>, i64)> = entries.collect::<Result<_, _>>()?;
    db.execute(&format!("DELETE FROM {table}"), [])?;
    let mut insert = db.prepare(&format!("INSERT OR REPLACE INTO {table} VALUES (?, ?)"))?;
    (entries.iter())
        .try_for_each(|(tag, alert)| insert.execute((rehash(key, tag), alert)).map(drop))
}
