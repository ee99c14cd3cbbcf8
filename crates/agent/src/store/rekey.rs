//! Giving the store a new key, so that the old one opens nothing that is stored from then on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::index::TAG_TABLES;
use super::keyholders::Keyholders;
use super::vault::{self, Vault};
use super::{Lock, Row, Store, Table, file, spares};
use crate::error::Error;

/// Row 0 of its table is the device's key.
pub(super) const LINEAGE: u32 = 1;

/// What outlasts a change of key, since the values that were hashed are gone. It opens nothing.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// `None` while the store has its first key.
    tag_key: Option<Zeroizing<[u8; 32]>>,
    /// The index of alerts is not sealed, so each change hashes it once more, with one of these.
    index_keys: Vec<Zeroizing<[u8; 32]>>,
}

pub(super) struct NewKey {
    vault: Arc<Vault>,
    lineage: Lineage,
    wrapped: Vec<u8>,
}

impl Row for Lineage {
    const TABLE: Table = Table::Keys;
}

impl Store {
    /// A keyed hash that stays the same across restarts, restores and changes of key.
    pub fn tag(&self, purpose: &str, value: &[u8]) -> [u8; 32] {
        let key = self.lineage.tag_key.as_ref();
        vault::tag(key.unwrap_or(self.vault.tag_key()), purpose, value)
    }

    /// A key that changes with the store's.
    pub fn key_for(&self, purpose: &str, value: &[u8]) -> [u8; 32] {
        self.vault.tag(purpose, value)
    }

    pub(super) fn alert_tag(&self, id: u64) -> Vec<u8> {
        let first = self.tag("alert index", &id.to_be_bytes())[..16].to_vec();
        (self.lineage.index_keys.iter()).fold(first, |tag, key| rehash(key, &tag))
    }

    /// Gives the store a new key, which the owner's `lock` opens. Deputies keep their passphrases.
    pub fn rekey(mut self, lock: &Lock) -> Result<Self, Error> {
        self.make_sound()?;
        self.change_key(self.stored_keyholders()?, Some(lock), |_| Ok(()))?;
        // Otherwise the next start does it.
        let _no_room = self.compact();
        Ok(self)
    }

    /// If the list of deputies is lost, so that none could be removed, all are. It takes the owner's `lock`.
    pub fn drop_stray_slots(&mut self, lock: &Lock) -> Result<(), Error> {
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
        also: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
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
    fn make_sound(&self) -> Result<(), Error> {
        self.check_structure()?;
        self.reconcile()?;
        self.write_mended()
    }

    fn change_key(
        &mut self,
        mut holders: Option<Keyholders>,
        lock: Option<&Lock>,
        also: impl FnOnce(&Self) -> Result<(), Error>,
    ) -> Result<(), Error> {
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
    pub(super) fn settle_key(&mut self) -> Result<(), Error> {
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
}

/// A row that does not open stays as it is, and so is still reported.
fn reseal(db: &rusqlite::Connection, old: &Vault, new: &Vault) -> rusqlite::Result<()> {
    let mut places = db.prepare("SELECT place FROM rows")?;
    let places = places.query_map([], |row| row.get(0))?;
    for place in places.collect::<Result<Vec<i64>, _>>()? {
        if let Some(sound) = spares::choose(old, place, &spares::copies(db, place)?) {
            file::write_row(
                db,
                place,
                &new.seal(&place.to_be_bytes(), sound.plain.to_vec()),
            )?;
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

fn rehash(key: &[u8; 32], tag: &[u8]) -> Vec<u8> {
    vault::tag(key, "alert index", tag)[..16].to_vec()
}
