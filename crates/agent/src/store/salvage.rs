//! Rebuilding a file whose own structure is damaged.
//!
//! All that can be read of both copies goes into a sound file of the same format, which must then
//! [prove](super::proof) itself like any other.

mod first_page;
mod reach;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use rusqlite::Connection;

use super::file::{is_sound, sound_table};
use super::lineage::LINEAGE;
use super::opening::{newest_key, wrapped_keys};
use super::spares::{self, ROW_TABLES};
use super::tags::TAG_TABLES;
use super::vault::Vault;
use super::{Lock, Store, file, migrations, slots, staging, tally};
use crate::error::{Error, Result};
use reach::Copier;

/// The first format that has a tally.
const SUMMED: u32 = 12;

impl Store {
    /// The rebuilt store takes the old one's place only if `adjust` accepts it.
    pub fn salvage(
        dir: &Path,
        lock: &Lock,
        adjust: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let path = file::find(dir)?;
        let (db, _copy) = first_page::most_readable(&path)?;
        let (vault, mut wrapped) = newest_key(&db, lock)?;
        if !slots::are_in(&wrapped) {
            wrapped = vault.wrap(lock);
        }
        replace_file(&db, &path, (vault.into(), &wrapped), adjust)
    }

    /// For a running agent that keeps failing to read part of its file. It refuses to lose a row.
    pub fn rebuild(&mut self, adjust: impl FnOnce(&Self) -> Result<()>) -> Result<()> {
        self.reconnect()?;
        self.clear_fault();
        if self.check_structure().is_ok() {
            return Ok(());
        }
        let wrapped = wrapped_keys(&self.db).find(|it| slots::is_whole(it));
        let key = (self.vault.clone(), &wrapped.ok_or(Error::Unreadable)?[..]);
        let known = self.proof.borrow().tally.clone();
        let replaced = replace_file(&self.db, &self.path, key, |new| {
            let found = new.proof.borrow().tally.clone();
            let is_whole = !found.is_lost && (1..=u8::MAX).all(|it| found.sum(it) == known.sum(it));
            is_whole.then_some(()).ok_or(Error::Unreadable)?;
            adjust(new)
        });
        self.reconnect()?;
        self.clear_fault();
        replaced.map(|()| self.note_mended())
    }

    /// If it fails, so does every read and write, which must not go to a file that has lost its name.
    fn reconnect(&mut self) -> Result<()> {
        self.db = Connection::open_in_memory()?;
        self.db = file::connect(&self.path)?;
        Ok(())
    }
}

fn replace_file(
    old: &Connection,
    path: &Path,
    (vault, wrapped): (Arc<Vault>, &[u8]),
    adjust: impl FnOnce(&Store) -> Result<()>,
) -> Result<()> {
    let (dir, format) = (path.with_file_name("."), migrations::format(old)?);
    let copy = staging::stage(&dir)?;
    let mut db = file::connect(copy.path())?;
    // A migration would stop at the damage or pass over rows, so it is given a sound file.
    migrations::apply_through(&mut db, &vault, format)?;
    let has_spares = spares::exist(old)?;
    if has_spares {
        spares::complete(&db)?;
    }
    let to = db.transaction()?;
    to.pragma_update(None, tally::HEADER, tally::header(old)?)?;
    copy_rows(old, &to, &vault, &ROW_TABLES[..1 + usize::from(has_spares)])?;
    for table in TAG_TABLES {
        if to.table_exists(None, table)? {
            copy_tags(old, &to, table)?;
        }
    }
    to.commit()?;
    let mut new = Store::with_key(db, copy.path(), vault, wrapped)?;
    // With no sum, only one sound copy of two shows that nothing is missing.
    if format < SUMMED && !(has_spares && sound_table(old).is_some()) {
        new.note_lost_write()?;
    }
    new.reconcile()?;
    new.lineage = new.find(LINEAGE)?.unwrap_or_default();
    new.transaction(|| adjust(&new).and_then(|()| new.write_tally()))?;
    drop(new);
    copy.persist(path).map_err(|it| it.error)?;
    Ok(File::open(dir)?.sync_all()?)
}

/// A sound copy goes first, and fills the gaps in a broken one.
fn copy_rows(from: &Connection, to: &Connection, vault: &Vault, tables: &[&str]) -> Result<()> {
    let mut tables = Vec::from_iter(tables.iter().map(|it| (*it, is_sound(from, it))));
    tables.sort_by_key(|(_, is_sound)| !is_sound);
    to.execute("DELETE FROM rows", [])?;
    for ((table, is_sound), target) in tables.into_iter().zip(ROW_TABLES) {
        let copier = Copier {
            from: (from, table),
            to: (to, target),
            vault,
        };
        if is_sound {
            to.execute(&format!("DELETE FROM {target}"), [])?;
            copier.copy_all()?;
        } else {
            copier.copy_reachable()?;
        }
    }
    Ok(())
}

fn copy_tags(from: &Connection, to: &Connection, table: &str) -> Result<()> {
    for order in ["ASC", "DESC"] {
        let mut statement = from.prepare(&format!("SELECT * FROM {table} ORDER BY tag {order}"))?;
        let tags = statement.query_map([], |row| <(Vec<u8>, i64)>::try_from(row))?;
        for tag in tags.map_while(Result::ok) {
            to.execute(&format!("INSERT OR IGNORE INTO {table} VALUES (?, ?)"), tag)?;
        }
    }
    Ok(())
}
