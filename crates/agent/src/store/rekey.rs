//! Giving the store a new key, so that the old one opens nothing that is stored from then on.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::index::TAG_TABLES;
use super::vault::{self, Vault};
use super::{Lock, Row, Store, Table, file, spares};
use crate::error::Error;

/// Row 0 of its table is the device's key.
pub(super) const LINEAGE: u32 = 1;

/// What outlasts a change of key, since the values that were hashed are gone. It opens nothing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// `None` while the store has its first key.
    tag_key: Option<Zeroizing<[u8; 32]>>,
    /// The index of alerts is not sealed, so each change hashes it once more, with one of these.
    index_keys: Vec<Zeroizing<[u8; 32]>>,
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

    /// Seals every row under a new key, and that under `lock`, in one transaction.
    pub fn rekey(mut self, lock: &Lock) -> Result<Self, Error> {
        self.check_structure()?;
        self.reconcile()?;
        // Every row is about to be taken at its word.
        self.write_mended()?;
        let (new, index_key) = (Vault::generate(), vault::random_key());
        let mut lineage = std::mem::take(&mut self.lineage);
        (lineage.tag_key).get_or_insert_with(|| self.vault.tag_key().clone());
        lineage.index_keys.push(index_key.clone());
        let wrapped = new.wrap(lock);
        self.begin()?;
        let resealed = self.put(LINEAGE, &lineage).and_then(|()| {
            self.mark_change_of_key()?;
            self.write(&|db| {
                db.execute("UPDATE vault SET wrapped_key = ?", [&wrapped])?;
                reseal(db, &self.vault, &new)?;
                (TAG_TABLES.iter()).try_for_each(|table| rehash_index(db, table, &index_key))?;
                self.proof.borrow_mut().recount(db, &new)
            })
        });
        // The commit seals the tally.
        (self.vault, self.lineage) = (new.into(), lineage);
        self.finish(resealed)?;
        // Otherwise the next start does it.
        let _no_room = self.compact();
        Ok(self)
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
